//! `tessera push` and the API's preupload leave out exactly what git ignores.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use lab_driver::Edit;
use rand::Rng;
use rand::rngs::StdRng;
use serde_json::json;
use tokio::process::Command;

use crate::{Fresh, any, for_seeds};

const FOLDERS: [&str; 5] = ["", "a/", "a/b/", "c d/", "x.log.d/"];
const NAMES: [&str; 12] =
    ["x.log", "y.log", "X.LOG", "x", "é", "x y", "[x]", "{x,y}", "#x", "!x", "x ", "x\\y"];
const PIECES: &str = r"*|**|**/|/**|/|/|x|x|a|a/|b|c d|.log|*.log|?|[xy]|[!x]|[^x]|[a-|[[:upper:]]|]|{x,y}|{|\[x]|\#x|\!x|\ |\\|\|#|é| ";

fn random_rules(dice: &mut StdRng) -> String {
    let pieces = Vec::from_iter(PIECES.split('|'));
    let mut text = String::from(if dice.random_ratio(1, 8) { "\u{feff}" } else { "" });
    for _ in 0..dice.random_range(1..8) {
        text += if dice.random_ratio(1, 4) { "!" } else { "" };
        for _ in 0..dice.random_range(1..4) {
            text += any(dice, &pieces);
        }
        text += any(dice, &["\n", "\n", "\n", "\r\n", " \n", "\t\n"]);
    }
    if dice.random_ratio(1, 4) { text.trim_end_matches('\n').to_owned() } else { text }
}

/// The files of a folder that git would add.
async fn kept_by_git(it: &Fresh, folder: &str) -> Result<BTreeSet<String>> {
    let list = format!("cd {folder}; git init -q; git ls-files -zo --exclude-standard; rm -r .git");
    Ok(it.clone.run(&list).await?.split_terminator('\0').map(String::from).collect())
}

async fn kept_by_a_push(it: &Fresh, folder: &str) -> Result<BTreeSet<String>> {
    let model = it.model.client().model(&format!("ada/{folder}"));
    let mut push = Command::new(lab_cluster::binary("tessera")?);
    push.args(["push", model.id()]).arg(it.clone.path(folder));
    push.env("TESSERA_URL", &it.node.url).env("TESSERA_TOKEN", &it.token);
    let output = push.env("XDG_CACHE_HOME", it.clone.path("cache")).output().await?;
    if String::from_utf8_lossy(&output.stderr).contains("is ignored: pass --no-ignore") {
        return Ok(BTreeSet::new());
    }
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let files = model.tree("main").await?.into_iter().filter(|entry| entry["type"] == "file");
    Ok(files.filter_map(|entry| entry["path"].as_str().map(String::from)).collect())
}

/// Preupload obeys only the top folder's rules, as the Hub's does.
async fn kept_by_preupload(it: &Fresh, rules: &str, paths: &[String]) -> Result<BTreeSet<String>> {
    it.model.commit("main", &[Edit::Inline(".gitignore", rules.as_bytes())]).await?;
    let files = paths.iter().map(|path| json!({ "path": path, "size": 1, "sample": "eA==" }));
    let request = json!({ "files": Vec::from_iter(files) });
    let answer = it.model.client().post(&it.model.api("preupload/main"), &request).await?;
    let files = answer["files"].as_array().into_iter().flatten();
    let kept = files.filter(|file| file["shouldIgnore"] == false);
    Ok(kept.filter_map(|file| file["path"].as_str().map(String::from)).collect())
}

fn ensure_alike(ours: &BTreeSet<String>, gits: &BTreeSet<String>, story: &str) -> Result<()> {
    let differences = ours.symmetric_difference(gits).filter(|it| !it.ends_with(".gitignore"));
    let differences = Vec::from_iter(differences.map(|path| (path, ours.contains(path))));
    ensure!(differences.is_empty(), "{story}, and keeps these, or does not: {differences:?}");
    Ok(())
}

#[tokio::test]
async fn a_push_and_preupload_ignore_what_git_does() -> Result<()> {
    let paths = FOLDERS.iter().flat_map(|folder| NAMES.map(|name| format!("{folder}{name}")));
    let paths = Vec::from_iter(paths);
    for_seeds(3, async |mut dice| {
        let it = Fresh::start().await?;
        for round in 0..20 {
            let (folder, top) = (format!("round-{round}"), random_rules(&mut dice));
            for path in &paths {
                it.write(&format!("{folder}/{path}"), "x")?;
            }
            it.write(&format!("{folder}/.gitignore"), &top)?;
            let ours = kept_by_preupload(&it, &top, &paths).await?;
            ensure_alike(
                &ours,
                &kept_by_git(&it, &folder).await?,
                &format!("preupload has {top:?}"),
            )?;

            let (inner, rules) = (any(&mut dice, &FOLDERS[1..]), random_rules(&mut dice));
            it.write(&format!("{folder}/{inner}.gitignore"), &rules)?;
            let story = format!("a push has {top:?} and in {inner} {rules:?}");
            let ours = kept_by_a_push(&it, &folder).await?;
            ensure_alike(&ours, &kept_by_git(&it, &folder).await?, &story)?;
        }
        Ok(())
    })
    .await
    .map(drop)
}
