//! Shallow clones of a random history get the same commits from Tessera as from git's own server.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::rngs::StdRng;

use crate::{Fresh, any, for_seeds};

const COMMITS: u64 = 16;
const BRANCHES: [&str; 3] = ["main", "dev", "old"];

fn date(commit: u64) -> u64 {
    1_500_000_000 + commit * 100
}

/// A script that makes and pushes a history with merges.
fn random_history(dice: &mut StdRng) -> String {
    let mut script = String::from("git checkout -q --detach\n");
    for number in 0..COMMITS {
        let count = if number == 0 { 0 } else { any(dice, &[1, 1, 1, 2]) };
        let parents = (0..count).map(|_| dice.random_range(number.saturating_sub(3)..number));
        let parents = String::from_iter(parents.map(|parent| format!("-p $c{parent} ")));
        script += &format!(
            "echo {number} > file; git add file; export GIT_COMMITTER_DATE='{} +0000'
            c{number}=$(git commit-tree {parents} -m {number} $(git write-tree))\n",
            date(number)
        );
    }
    for (branch, earliest) in BRANCHES.iter().zip([COMMITS - 1, COMMITS / 2, 0]) {
        script += &format!("git branch -f {branch} $c{}\n", dice.random_range(earliest..COMMITS));
    }
    script + "git push -qf origin " + &BRANCHES.join(" ")
}

fn random_limit(dice: &mut StdRng) -> String {
    match dice.random_range(0..5) {
        0 => "--shallow-exclude=old".into(),
        1 => format!("--shallow-since={}", date(dice.random_range(0..COMMITS))),
        _ => format!("--depth={}", dice.random_range(1..5)),
    }
}

fn random_fetch(dice: &mut StdRng) -> String {
    let limit = match dice.random_range(0..8) {
        0 => "$(test -e .git/shallow && echo --unshallow)".into(),
        1 => String::new(),
        2..5 => format!("--deepen={}", dice.random_range(1..4)),
        _ => random_limit(dice),
    };
    let branch = any(dice, &BRANCHES);
    format!("fetch -q {limit} origin +{branch}:refs/remotes/origin/{branch}")
}

/// Takes a step in the clone `copy`, and returns each `BRANCH:TITLE` that it then has.
async fn take(it: &Fresh, copy: &str, step: &str) -> Result<BTreeSet<String>> {
    let script = format!(
        "ours=$(git remote get-url origin); gits=file://$PWD; mkdir -p ../{copy}; cd ../{copy}
        url=${copy}; git {step}; git fsck --no-dangling >&2
        for ref in $(git for-each-ref --format='%(refname)' refs/remotes | grep -v HEAD); do
            git log --format=${{ref##*/}}:%s $ref
        done | xargs"
    );
    Ok(it.clone.run(&script).await?.split(' ').map(String::from).collect())
}

#[tokio::test]
async fn shallow_clones_get_what_gits_own_server_gives() -> Result<()> {
    for_seeds(6, async |mut dice| {
        let (it, mut compared) = (Fresh::start().await?, 0);
        let history = random_history(&mut dice);
        it.clone.run(&history).await?;
        for _ in 0..8 {
            let protocol = any(&mut dice, &[0, 2]);
            let reset =
                format!("rm -rf ../ours ../gits; git config --global protocol.version {protocol}");
            it.clone.run(&reset).await?;
            let mut steps = vec![format!("clone -q {} -b main $url .", random_limit(&mut dice))];
            steps.extend((0..4).map(|_| random_fetch(&mut dice)));
            for (number, step) in steps.iter().enumerate() {
                // Git refuses some steps, such as one that selects no commit.
                let Ok(gits) = take(&it, "gits", step).await else { break };
                let story =
                    || format!("{:?} by protocol {protocol}, of\n{history}", &steps[..=number]);
                let ours = take(&it, "ours", step).await.with_context(story)?;
                // A limit by date or ref makes git mark ends behind a merge that is one too. We leave those out,
                // since a clone would later claim to have them, so ours may keep more.
                let may_keep_more = number > 0 && steps[..=number].concat().contains("--shallow-");
                let is_alike = if may_keep_more { ours.is_superset(&gits) } else { ours == gits };
                ensure!(is_alike, "{ours:?}\nand not\n{gits:?}\nafter {}", story());
                compared += 1;
            }
        }
        ensure!(compared > 0, "git refused every step");
        Ok(())
    })
    .await
    .map(drop)
}
