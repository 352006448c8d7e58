//! Of several branches at one commit, the legacy hub's default stays the default.

use anyhow::{Context, Result, ensure};
use lab_cluster::{LEGACY_TOKEN, Liar, Lie};
use lab_driver::Edit;
use lab_legacy_hub::{GitBackedHub, Quirks};
use lab_scenarios::eventually;

use crate::grants::GRANT_ADA;
use crate::real_hub::{ID, Site};
use crate::world::{ensure_file, ensure_refused, status, texts};

/// A hub on which a repository's default branch and one other stand at the same commit.
async fn twins(quirks: Quirks, default: &str, other: &str) -> Result<Site> {
    let (site, git) = Site::start(quirks).await?;
    git.set_default_branch(default)?;
    git.set_ref(&format!("refs/heads/{other}"), &git.commit(default).make()?)?;
    Ok(site)
}

async fn ensure_stays_default(mut site: Site, branch: &str) -> Result<()> {
    site.finish_migrating().await?;
    let commit = site.model.commit(branch, &[Edit::Inline("a", b"later")]).await?;
    let shown = site.ada.get(&format!("/api/models/{ID}")).await?;
    ensure!(shown["sha"] == commit, "{branch} is no longer the default");
    Ok(())
}

#[tokio::test]
async fn git_is_asked_which_of_two_branches_is_the_default() -> Result<()> {
    for (default, other) in [("trunk", "backup"), ("master", "main"), ("trunk", "main")] {
        ensure_stays_default(twins(Quirks::default(), default, other).await?, default).await?;
    }
    Ok(())
}

#[tokio::test]
async fn without_git_a_doubt_blocks_the_switch_until_a_commit_settles_it() -> Result<()> {
    ensure_blocks_without_git("backup").await?;
    ensure_blocks_without_git("main").await
}

async fn ensure_blocks_without_git(twin: &str) -> Result<()> {
    let quirks = Quirks { no_git_transport: true, ..Quirks::default() };
    let site = twins(quirks, "trunk", twin).await?;
    site.migrate(&["start"]).await?;
    eventually("the switch is blocked", async || {
        let status = site.migrate(&["status"]).await?;
        ensure!(status["phase"] == "running", "it switched on a guess");
        Ok(status["blocked"].to_string().contains("default-branch: "))
    })
    .await?;
    site.model.commit("trunk", &[Edit::Inline("a", b"first")]).await?;
    site.migrate(&["start", "--repository", ID]).await?;
    ensure_stays_default(site, "trunk").await
}

#[tokio::test]
async fn one_false_refusal_by_git_does_not_make_main_the_default() -> Result<()> {
    let hub = GitBackedHub::start(LEGACY_TOKEN, Quirks::default())?;
    let (git, liar) = (hub.create(ID)?, Liar::in_front_of(&hub.url).await?);
    git.set_default_branch("trunk")?;
    git.set_ref("refs/heads/main", &git.commit("trunk").make()?)?;
    let site = Site::through(&liar.url, hub).await?;
    // The import asks too, but it is the switch whose choice is for good.
    site.migrate(&["start", "--no-switch"]).await?;
    site.migrate(&["wait", "--timeout=3m"]).await?;
    let refusal = Lie::refuse(|_, path| path.ends_with("/info/refs"), 404, "RepoNotFound");
    let lying = liar.tell(refusal.once());
    ensure_stays_default(site, "trunk").await?;
    lying.told(1).await
}

#[tokio::test]
async fn a_copy_that_is_salvaged_or_recovered_keeps_its_default_branch() -> Result<()> {
    let hub = GitBackedHub::start(LEGACY_TOKEN, Quirks::default())?;
    hub.create("lab/other")?;
    let (git, liar) = (hub.create(ID)?, Liar::in_front_of(&hub.url).await?);
    git.set_ref("refs/heads/trunk", &git.commit("main").make()?)?;
    git.set_default_branch("trunk")?;
    let head = git.commit("trunk").text("a", "on trunk alone").make()?;
    let site = Site::through(&liar.url, hub).await?;
    let legacy_id = site.model.info("main").await?["_id"].as_str().context("no id")?.to_owned();
    site.migrate(&["start", "--no-switch"]).await?;
    site.migrate(&["wait", "--timeout=3m"]).await?;

    let lies = [Lie::no_repository(ID), Lie::unlisted(ID)].map(|it| liar.tell(it));
    site.migrate(&["salvage", ID, &legacy_id, GRANT_ADA]).await?;
    drop(lies);
    site.migrate(&["start"]).await?;
    site.migrate(&["wait", "--timeout=3m"]).await?;
    site.migrate(&["recover", ID, "ada/found", GRANT_ADA]).await?;
    for id in ["ada/found", ID] {
        ensure!(site.ada.get(&format!("/api/models/{id}")).await?["sha"] == head, "{id}");
    }
    Ok(())
}

#[tokio::test]
async fn a_recovered_repository_gains_no_main() -> Result<()> {
    let (site, other) = Site::start(Quirks::default()).await?;
    other.commit("main").make()?;
    site.migrate(&["start"]).await?;
    site.migrate(&["wait", "--timeout=3m"]).await?;
    site.ada.model("ada/hidden").create(false).await?;
    let git = site.hub.create("ada/hidden")?;
    git.commit("master").text("a", "on master").make()?;
    git.set_default_branch("master")?;

    site.migrate(&["recover", "ada/hidden", "ada/found", GRANT_ADA]).await?;
    let found = site.ada.model("ada/found");
    ensure!(texts(&found.refs().await?["branches"], "name") == ["master"]);
    ensure_file(&found, "HEAD", "a", b"on master").await
}

#[tokio::test]
async fn a_copy_that_the_hub_loses_just_before_its_switch_keeps_its_default_branch() -> Result<()> {
    let (site, git) = Site::start(Quirks::default()).await?;
    git.set_ref("refs/heads/trunk", &git.commit("main").make()?)?;
    git.set_default_branch("trunk")?;
    let head = git.commit("trunk").text("a", "on trunk alone").make()?;
    let legacy_id = site.model.info("main").await?["_id"].as_str().context("no id")?.to_owned();
    let sealing = site.node.gates.close("worker-before-seal")?;
    site.migrate(&["start"]).await?;
    sealing.reached().await?;
    site.model.at(&site.hub.url).delete().await?;
    site.migrate(&["salvage", ID, &legacy_id, GRANT_ADA]).await?;
    ensure!(site.ada.get(&format!("/api/models/{ID}")).await?["sha"] == head);
    Ok(())
}

#[tokio::test]
async fn an_early_tag_is_tested_on_the_branch_that_nobody_can_delete() -> Result<()> {
    let hub = GitBackedHub::start(LEGACY_TOKEN, Quirks::default())?;
    let (git, liar) = (hub.create(ID)?, Liar::in_front_of(&hub.url).await?);
    git.set_ref("refs/heads/trunk", &git.commit("main").make()?)?;
    git.set_default_branch("trunk")?;
    let site = Site::through(&liar.url, hub).await?;
    site.model.create_tag("v1", "trunk").await?;
    site.model.delete_tag("v1").await?;
    site.model.create_tag("v1", "trunk").await?;

    // Had `main` been deleted a moment ago, such a write would make it again.
    let writes = liar.tell(Lie::answer("/api/models/ada/model/branch/main", serde_json::json!({})));
    site.migrate(&["start"]).await?;
    site.migrate(&["wait", "--timeout=3m"]).await?;
    ensure!(writes.times() == 0, "the hub was asked to make `main`");
    Ok(())
}

#[tokio::test]
async fn a_default_branch_that_the_hub_cannot_name_is_set_after_the_switch() -> Result<()> {
    let quirks = Quirks { no_git_transport: true, ..Quirks::default() };
    let mut site = twins(quirks, "trunk", "main").await?;
    let (url, token) =
        (site.node.url.clone(), site.node.operator.run(&["token", "create", "ada"]).await?);
    let choose = async |branch| {
        let mut command = tokio::process::Command::new(lab_cluster::binary("tessera")?);
        command.env("TESSERA_URL", &url).env("TESSERA_TOKEN", token.trim());
        let output = command.args(["default-branch", ID, branch]).output().await?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    };
    ensure_refused(choose("trunk").await, &["has been migrated"])?;
    site.migrate(&["waive", ID, "default-branch"]).await?;
    site.finish_migrating().await?;
    let on_main = site.model.info("HEAD").await?["sha"].take();
    let on_trunk = site.model.commit("trunk", &[Edit::Inline("a", b"later")]).await?;
    ensure_refused(choose("missing").await, &["not found"])?;
    for (branch, head) in [("trunk", on_trunk.into()), ("main", on_main)] {
        choose(branch).await?;
        ensure!(site.ada.get(&format!("/api/models/{ID}")).await?["sha"] == head);
        ensure!(site.model.info("HEAD").await?["sha"] == head);
        ensure!(status(site.model.delete_branch(branch).await) == 400);
    }
    Ok(site.model.delete_branch("trunk").await?)
}

#[tokio::test]
async fn our_own_client_uses_the_default_branch_before_and_after_the_switch() -> Result<()> {
    for no_git_transport in [false, true] {
        let (mut site, git) = Site::start(Quirks { no_git_transport, ..Quirks::default() }).await?;
        let on_main = git.commit("main").make()?;
        git.set_ref("refs/heads/trunk", &on_main)?;
        git.set_default_branch("trunk")?;
        git.commit("trunk").text("a", "on trunk alone").make()?;
        let (url, folder) = (site.node.url.clone(), tempfile::tempdir()?);
        let token = site.node.operator.run(&["token", "create", "ada"]).await?;
        let tessera = async |arguments: &[&str]| {
            let mut command = tokio::process::Command::new(lab_cluster::binary("tessera")?);
            command.env("TESSERA_URL", &url).env("TESSERA_TOKEN", token.trim());
            let output = command.current_dir(&folder).args(arguments).output().await?;
            ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
            Ok(String::from_utf8(output.stdout)?)
        };
        for name in ["before", "after"] {
            std::fs::write(folder.path().join(name), name)?;
            tessera(&["push", ID, name]).await?;
            ensure_file(&site.model, "trunk", name, name.as_bytes()).await?;
            ensure!(site.model.info("main").await?["sha"] == on_main);
            ensure!(tessera(&["ls", ID]).await?.contains(name));
            ensure!(tessera(&["log", ID]).await?.contains(&format!("Push {name}")));
            tessera(&["pull", ID, "--to", "pulled"]).await?;
            ensure!(std::fs::read_to_string(folder.path().join("pulled").join(name))? == name);
            if name == "before" {
                site.finish_migrating().await?;
            }
        }
    }
    Ok(())
}
