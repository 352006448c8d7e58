//! The git-backed legacy hub behaves as git and the real Hub do. Tessera takes no part here.

use std::path::Path;

use anyhow::{Result, ensure};
use lab_driver::{Client, Edit};
use lab_legacy_hub::{GitBackedHub, Quirks};
use reqwest::Method;
use serde_json::Value;

fn start(quirks: Quirks) -> Result<(GitBackedHub, Client)> {
    let hub = GitBackedHub::start("operator", quirks)?;
    let client = Client::new(&hub.url).token("hf_ada");
    Ok((hub, client))
}

fn ids(commits: &[Value]) -> Vec<&str> {
    commits.iter().filter_map(|commit| commit["id"].as_str()).collect()
}

fn git(folder: &Path, arguments: &[&str]) -> Result<String> {
    let output = GitBackedHub::git_client(folder)?.args(arguments).output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?.trim().to_owned())
}

#[tokio::test]
async fn a_merge_is_listed_by_date_and_every_form_of_revision_is_resolved() -> Result<()> {
    let (hub, client) = start(Quirks { prefer_tags: true, ..Quirks::real_hub() })?;
    let (built, model) = (hub.create("ada/m")?, client.model("ada/m"));
    built.set_default_branch("trunk")?;
    let base = built.commit("trunk").text("a\tb\n", "base").date(100).make()?;
    let mine = built.commit("work").parent(&base).large("w.bin", b"weights").date(200).make()?;
    let theirs = built.commit("trunk").text("b", "theirs").date(300).make()?;
    let merge = built.commit("work").merge("trunk").make()?;
    let request = built.commit("refs/pr/1").parent(&base).make()?;
    let tag_object = built.annotated_tag("work", &mine)?;

    assert_eq!(ids(&model.commits(&merge).await?), [&merge, &theirs, &mine, &base]);
    assert_eq!(built.paths(&merge)?, ["a\tb\n", "b", "w.bin"]);
    assert_eq!(model.refs().await?["tags"][0]["targetCommit"], tag_object);
    assert_eq!(model.large_files().await?[0]["filename"], "w.bin");
    for (revision, commit) in [
        ("HEAD", &theirs),
        ("work", &mine),
        ("refs/heads/work", &merge),
        ("refs/pr/1", &request),
        (&tag_object, &mine),
        (&base[..7], &base),
    ] {
        assert_eq!(model.info(revision).await?["sha"], *commit, "{revision}");
    }
    for unknown in ["main", "trunk~1", &base[..6]] {
        assert!(model.info(unknown).await.is_err(), "{unknown}");
    }
    Ok(())
}

#[tokio::test]
async fn small_files_and_other_names_are_redirected_and_siblings_are_cut_short() -> Result<()> {
    let (mut hub, client) = start(Quirks::real_hub())?;
    let built = hub.create("ada/old")?;
    let many = (0..9).fold(built.commit("main"), |commit, n| commit.text(&format!("{n}"), "hi"));
    let commit = many.make()?;
    hub.rename("ada/old", "ada/new")?;

    let model = client.model("ada/new");
    assert_eq!(model.info("main").await?["siblings"].as_array().map(Vec::len), Some(5));
    assert_eq!(model.tree("main").await?.len(), 9);
    for (path, target) in [
        ("/ada/old/resolve/main/1", "/ada/new/resolve/main/1"),
        ("/api/models/ADA/New/refs", "/api/models/ada/new/refs"),
        ("/ada/new/resolve/main/1", &format!("/api/resolve-cache/models/ada/new/{commit}/1?")),
    ] {
        let reply = client.request(Method::HEAD, path).send().await?;
        let location = reply.headers()["location"].to_str()?;
        assert!(reply.status() == 307 && location.starts_with(target), "{path}: {reply:?}");
    }
    let cached = format!("/api/resolve-cache/models/ada/new/{commit}/1");
    assert_eq!(client.request(Method::GET, &cached).send().await?.text().await?, "hi");

    hub.turn_off();
    assert!(model.refs().await.is_err());
    Ok(())
}

#[tokio::test]
async fn git_and_the_api_see_each_others_commits() -> Result<()> {
    let (hub, client) = start(Quirks::real_hub())?;
    let model = client.model("ada/m");
    model.create(true).await?;
    let by_api = model.commit("main", &[Edit::Inline("notes/a.txt", b"first")]).await?;
    model.create_tag("v1", "main").await?;

    let folder = tempfile::tempdir()?;
    let url = |user: &str| hub.url.replace("//", &format!("//{user}:hf_{user}@")) + "/ada/m.git";
    assert!(git(folder.path(), &["clone", &url("bob"), "."]).is_err());
    git(folder.path(), &["clone", &url("ada"), "."])?;
    assert_eq!(git(folder.path(), &["rev-parse", "v1"])?, by_api);
    std::fs::write(folder.path().join("notes/a.txt"), "second")?;
    git(folder.path(), &["commit", "--all", "--message=Edit by hand"])?;
    git(folder.path(), &["push"])?;

    let by_git = git(folder.path(), &["rev-parse", "HEAD"])?;
    assert_eq!(ids(&model.commits("main").await?)[..2], [by_git, by_api]);
    model.delete_tag("v1").await?;
    assert!(model.info("v1").await.is_err());
    Ok(())
}
