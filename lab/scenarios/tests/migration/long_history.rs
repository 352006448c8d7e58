//! A long history of a large tree costs the legacy hub what its commits change.

use anyhow::{Result, ensure};
use lab_cluster::{LEGACY_TOKEN, Liar, Lie};
use lab_legacy_hub::{GitBackedHub, GitRepository, Options};
use serde_json::{Value, json};

use crate::real_hub::{ID, Site};
use crate::world::{ensure_file, texts};

const STEPS: usize = 40;

/// Each step adds a folder to over a thousand files. One is merged from a side branch.
async fn training_run() -> Result<(Site, Liar, GitRepository, Vec<String>, tempfile::TempDir)> {
    let folder = tempfile::tempdir()?;
    let users = vec!["ada:hf_ada".parse()?];
    let hub =
        GitBackedHub::start_with(Options { users, ..Options::new(folder.path(), LEGACY_TOKEN) })?;
    let (git, liar) = (hub.create(ID)?, Liar::in_front_of(&hub.url).await?);
    (0..1100).fold(git.commit("main"), |it, n| it.text(&format!("{n}.txt"), "the same")).make()?;
    let mut steps = Vec::new();
    for step in 0..STEPS {
        let (name, mut commit) = (format!("step-{step}"), git.commit("main"));
        if step == STEPS / 2 {
            git.set_ref("refs/heads/side", &steps[3] as &String)?;
            steps.push(git.commit("side").text("side/note", "aside").make()?);
            commit = git.commit("main").merge("side");
        }
        let commit = commit
            .large(&format!("{name}/weights.bin"), name.as_bytes())
            .text(&format!("{name}/note"), &name);
        steps.push(commit.link("latest", &name).delete(&format!("{step}.txt")).make()?);
    }
    Ok((Site::through(&liar.url, hub).await?, liar, git, steps, folder))
}

async fn ensure_files_of(site: &Site, git: &GitRepository, commits: &[String]) -> Result<()> {
    for commit in commits {
        let tree = site.ada.list(&format!("/api/models/{ID}/tree/{commit}?recursive=true")).await?;
        let files = tree.into_iter().filter(|it| it["type"] == "file").collect::<Value>();
        let mut ours = texts(&files, "oid");
        let theirs = git.git(&["ls-tree", "-r", "--object-only", commit])?;
        let mut theirs = Vec::from_iter(theirs.lines());
        ours.sort();
        theirs.sort();
        ensure!(ours == theirs, "commit {commit} has other files than git's");
    }
    Ok(())
}

#[tokio::test]
async fn only_the_ends_of_a_history_that_adds_folders_are_listed() -> Result<()> {
    let (mut site, liar, git, steps, _folder) = training_run().await?;
    let listings =
        liar.tell(Lie::late(std::time::Duration::ZERO).only(|_, path| path.contains("/tree/")));
    site.finish_migrating().await?;
    // One listing of every commit would take two pages for each.
    ensure!(listings.times() < 2 * STEPS as u64, "{} pages were listed", listings.times());
    ensure_files_of(&site, &git, &steps).await?;
    ensure_file(&site.model, &steps[30], "step-29/weights.bin", b"step-29").await?;
    site.node.operator.run(&["check"]).await.map(drop)
}

#[tokio::test]
async fn a_commit_whose_changes_the_api_denies_is_listed() -> Result<()> {
    let (mut site, liar, git, steps, _folder) = training_run().await?;
    let denied = format!("/paths-info/{}", steps[30]);
    let denials =
        liar.tell(Lie::edit(move |_, path| path.ends_with(&denied), |it| *it = json!([])));
    site.finish_migrating().await?;
    ensure!(denials.times() > 0);
    ensure_files_of(&site, &git, &steps[29..33]).await
}
