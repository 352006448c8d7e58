//! Repositories that would make a record too large, which no job could ever store.

use anyhow::{Result, ensure};
use lab_driver::{Content, Edit, Protocol};
use lab_legacy_hub::Quirks;
use lab_scenarios::eventually;
use lab_scenarios::files::noise;
use lab_scenarios::old_purges::purge_all_as_of_old;

use crate::real_hub::{ID, Site};
use crate::world::{World, ensure_file, ensure_refused, texts, write_note};

async fn until_status_says(site: &Site, words: &str) -> Result<()> {
    eventually(&format!("the status says {words:?}"), async || {
        Ok(site.migrate(&["status", ID]).await?["waiting_for"].to_string().contains(words))
    })
    .await
}

#[tokio::test]
async fn a_message_that_fits_no_record_is_cut_only_on_the_operators_word() -> Result<()> {
    let (mut site, git) = Site::start(Quirks::default()).await?;
    let message = |bytes: usize| format!("Add shards\n\nfirst {} last", "x".repeat(bytes));
    // This one fits a transaction, but not beside the nodes of its tree.
    let mut commit = git.commit("main").message(&message(1_000_000));
    for number in 0..100 {
        commit = commit.text(&format!("{}/{number}", "d".repeat(250)), number.to_string());
    }
    commit.make()?;
    git.commit("main").message(&message(1_100_000)).text("a", "a").make()?;
    site.migrate(&["start"]).await?;
    until_status_says(&site, "long-message: ").await?;

    site.migrate(&["waive", ID, "long-message"]).await?;
    site.finish_migrating().await?;
    let commits = site.ada.list(&format!("/api/models/{ID}/commits/main")).await?;
    let messages = texts(&commits.into(), "message");
    ensure!(messages[0].contains("first") && messages[0].contains("last"));
    ensure!(messages[0].len() < 1_000_000 && messages[1].len() > 1_000_000);
    Ok(())
}

#[tokio::test]
async fn many_large_files_with_long_paths_are_copied_or_named() -> Result<()> {
    let (mut site, git) = Site::start(Quirks::default()).await?;
    let folder = vec!["d".repeat(199); 12].join("/");
    let contents = Vec::from_iter((0..512).map(|number| noise(number, 100)));
    let mut commit = git.commit("main");
    for (number, bytes) in contents.iter().enumerate() {
        let sha256 = Content::from(&bytes[..]).pointer().await.sha256;
        commit = commit.pointer(&format!("{folder}/shard-{number}.bin"), &sha256, 100);
    }
    commit.make()?;
    site.migrate(&["start"]).await?;
    until_status_says(&site, ".bin (SHA-256").await?;

    contents.iter().try_for_each(|bytes| git.upload(bytes).map(drop))?;
    site.finish_migrating().await?;
    ensure_file(&site.model, "main", &format!("{folder}/shard-7.bin"), &contents[7]).await
}

#[tokio::test]
async fn paths_that_fit_no_tree_are_left_out_only_on_the_operators_word() -> Result<()> {
    let mut world = World::start().await?;
    let model = world.old_model(ID).await?;
    let paths = Vec::from_iter((0..32).map(|number| format!("{}{number}", "p".repeat(40_000))));
    let edits = Vec::from_iter(paths.iter().map(|path| Edit::Inline(path, b"x")));
    world.direct(ID).commit("main", &edits).await?;
    world.direct(ID).commit("main", &[Edit::Delete(&paths[0]), Edit::Inline("a", b"a")]).await?;
    world.migrate(&["start"]).await?;
    world.blocked_by("long-path").await?;

    world.migrate(&["waive", ID, "long-path"]).await?;
    world.wait().await?;
    ensure!(world.migrate(&["verify"]).await?["waived"].to_string().contains("long-path: "));
    world.migrate(&["waive", ID, "long-path", "--withdraw"]).await?;
    ensure_refused(world.migrate(&["verify"]).await, &["long-path: "])?;
    world.migrate(&["waive", ID, "long-path"]).await?;
    world.turn_off().await?;
    ensure_file(&model, "main", "a", b"a").await
}

#[tokio::test]
async fn verify_ends_although_a_repository_lacks_thousands_of_files() -> Result<()> {
    let (site, git) = Site::start(Quirks::default()).await?;
    let mut commit = git.commit("main");
    for number in 0..1200 {
        let path = format!("{}/{number}.jpg", vec!["d".repeat(199); 4].join("/"));
        commit = commit.pointer(&path, &format!("{number:064}"), 500_000);
    }
    commit.make()?;
    site.migrate(&["start"]).await?;
    eventually("each strand has named its files", async || {
        let status = site.migrate(&["status", ID]).await?;
        Ok(status["waiting_for"].as_array().is_some_and(|lines| lines.len() > 390))
    })
    .await?;
    ensure_refused(site.migrate(&["verify"]).await, &["is not switched", ".jpg"])
}

#[tokio::test]
async fn thousands_of_obstacles_are_shown_and_waived_as_one() -> Result<()> {
    let (mut site, git) = Site::start(Quirks::default()).await?;
    let (mut commit, mut hashes) = (git.commit("main"), Vec::new());
    for number in 0..1200 {
        let (path, bytes) = (vec!["d".repeat(199); 4].join("/"), noise(number, 100));
        hashes.push(git.upload(&bytes)?);
        commit = commit.pointer(&format!("{path}/{number}"), &hashes[number as usize], 100);
    }
    commit.make()?;
    purge_all_as_of_old(&site.node, &site.model, &hashes).await?;
    git.commit("main").text("README.md", "pushed directly").make()?;
    site.migrate(&["start"]).await?;
    until_status_says(&site, "pushed-after-purge: there are 1200").await?;

    site.migrate(&["waive", ID, "pushed-after-purge"]).await?;
    site.finish_migrating().await?;
    write_note(&site.model, "switched").await?;
    site.model.push(Protocol::WholeFile, "main", "new", noise(0, 200)).await?;
    Ok(())
}

#[tokio::test]
async fn many_refs_with_long_names_are_stored_a_few_at_a_time() -> Result<()> {
    let mut world = World::start().await?;
    world.old_model(ID).await?;
    for number in 0..30 {
        world.direct(ID).create_tag(&format!("{}{number}", "t".repeat(10_000)), "main").await?;
    }
    world.migrate(&["waive", ID, "ref-name"]).await?;
    world.migrate(&["start"]).await?;
    world.migrate(&["wait", "--timeout=120s"]).await?;
    world.turn_off().await.map(drop)
}
