//! The driver and the legacy hub's stand-in, each as the other's check.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use lab_data::Recipe;
use lab_driver::Protocol::{WholeFile, Xet};
use lab_driver::{Client, Content, Edit, Error, Repository};
use lab_legacy_hub::{LegacyHub, Mirrors, Options, SeedFile, Seeder};
use tempfile::tempdir;

/// Starts a hub with short pages and small parts, and gives Ada's view of `ada/model`.
async fn start(data: &Path, adjust: impl FnOnce(&mut Options)) -> Result<(LegacyHub, Repository)> {
    let mut options = Options::new(data, "operator");
    options.users = vec!["ada:ada-token".parse()?, "bob:bob-token".parse()?];
    (options.page_size, options.multipart_threshold, options.part_size) = (2, 2 << 20, 1 << 20);
    adjust(&mut options);
    let hub = LegacyHub::start(options).await?;
    let model = Client::new(&hub.url()).token("ada-token").model("ada/model");
    Ok((hub, model))
}

fn status<T>(result: lab_driver::Result<T>) -> Option<u16> {
    result.err()?.status()
}

#[tokio::test]
async fn what_was_acknowledged_survives_a_crash_in_mid_write() -> Result<()> {
    let (first, second) = (tempdir()?, tempdir()?);
    let (_hub, model) = start(first.path(), |_| {}).await?;
    model.create(false).await?;
    let files = [("whole.bin", 1 << 20), ("a/b/in parts.bin", 5 << 20)];
    for (path, size) in files {
        model.push(WholeFile, "main", path, Recipe::new(1, size)).await?;
    }
    model.create_branch("old/one", "main").await?;
    model.commit("main", &[Edit::Inline("note", b"hello"), Edit::DeleteFolder("a/")]).await?;

    let journal = std::fs::read(first.path().join("journal.ndjson"))?;
    std::fs::write(second.path().join("journal.ndjson"), [&journal, &b"{\"Del"[..]].concat())?;
    std::fs::rename(first.path().join("objects"), second.path().join("objects"))?;
    let (_hub, again) = start(second.path(), |_| {}).await?;
    for (path, size) in files {
        assert!(
            again.pull(WholeFile, "old/one", path).await? == Recipe::new(1, size).build().to_vec()
        );
    }
    assert_eq!(again.pull_range(WholeFile, "main", "note", 1..4).await?, b"ell");
    assert_eq!(again.commits("main").await?, model.commits("main").await?);
    assert_eq!((again.tree("old/one").await?.len(), again.tree("main").await?.len()), (5, 3));
    Ok(())
}

#[tokio::test]
async fn each_mistake_gets_its_own_status() -> Result<()> {
    let data = tempdir()?;
    let (hub, model) = start(data.path(), |_| {}).await?;
    model.create(true).await?;
    let pointer = Content::from(vec![1; 100]).pointer().await;
    assert_eq!(status(model.create(true).await), Some(409));
    assert_eq!(
        status(model.upload(WholeFile, "main", &pointer, &vec![2; 100].into()).await),
        Some(400)
    );
    assert_eq!(status(model.commit("main", &[Edit::Large("a", &pointer)]).await), Some(400));
    assert_eq!(status(model.commit("main", &[Edit::Delete("a")]).await), Some(404));
    assert_eq!(status(model.commit_after("main", Some(&"0".repeat(40)), "", &[]).await), Some(412));
    assert_eq!(status(model.push(Xet, "main", "a", vec![1]).await), Some(404));
    let anonymous = Client::new(&hub.url());
    assert_eq!(status(anonymous.model("ada/model").refs().await), Some(401));
    assert_eq!(status(anonymous.token("bob-token").model("ada/model").refs().await), Some(404));
    assert_eq!(status(anonymous.token("operator").model("ada/model").refs().await), None);
    Ok(())
}

#[tokio::test]
async fn a_request_whose_sender_gave_up_still_takes_effect() -> Result<()> {
    let data = tempdir()?;
    let delay = Duration::from_millis(500);
    let (_hub, model) = start(data.path(), |options| options.trouble.delay = Some(delay)).await?;
    model.create(false).await?;
    model.create_tag("v1", "main").await?;
    tokio::time::timeout(delay / 2, model.delete_tag("v1")).await.ok();
    for _ in 0..20 {
        if model.info("v1").await.is_err_and(|error| error.code() == Some("RevisionNotFound")) {
            return Ok(());
        }
    }
    panic!("the tag was never deleted");
}

#[tokio::test]
async fn a_mirror_serves_seeded_files_and_a_cut_body_is_an_error() -> Result<()> {
    let (data, empty) = (tempdir()?, tempdir()?);
    let recipe = Recipe::new(2, 3 << 20);
    let mut seeder = Seeder::open(data.path())?;
    seeder.create("ada/model", false)?;
    seeder.commit("ada/model", "Seed", [("a.bin".into(), SeedFile::generated(recipe))])?;
    seeder.add_small_repositories(4, 0)?;
    seeder.finish()?;
    let (mirror, _) = start(empty.path(), |options| options.trouble.cut_rate = 1.0).await?;
    let (hub, model) = start(data.path(), |options| options.mirrors = vec![mirror.url()]).await?;
    assert_eq!(Client::new(&hub.url()).list("/api/models").await?.len(), 5);

    let mut file = model.resolve("main", "a.bin").await?;
    assert!(matches!(model.read(WholeFile, &file, 0..file.size).await, Err(Error::Lost(_))));
    file.url = file.url.replace(&mirror.url(), &hub.url());
    assert!(model.read(WholeFile, &file, 9..u64::MAX).await? == recipe.build().read(9..file.size));
    Ok(())
}

#[tokio::test]
async fn a_mirror_hashes_and_receives_an_expected_file_and_a_dead_one_is_left_out() -> Result<()> {
    let (data, empty) = (tempdir()?, tempdir()?);
    let (mirror, _) = start(empty.path(), |_| {}).await?;
    let closed = tokio::net::TcpListener::bind("127.0.0.1:0").await?.local_addr()?;
    let urls = vec![format!("http://{closed}"), mirror.url()];
    let recipes: Vec<_> = (0..8).map(|seed| Recipe::new(seed, 1 << 20)).collect();
    let mut seeder = Seeder::open(data.path())?;
    seeder.create("ada/model", false)?;
    for file in Mirrors::new(&urls)?.hash("operator", &recipes).await {
        seeder.expect(file)?;
    }
    seeder.finish()?;
    let (_hub, model) = start(data.path(), |options| options.mirrors = urls).await?;

    for recipe in recipes {
        let (content, bytes) = (lab_driver::Content::from(recipe), recipe.build().to_vec());
        let pointer = content.pointer().await;
        let actions = loop {
            let actions = model.batch_upload(&pointer).await?.expect("it is not held yet");
            if !actions.upload_url().contains(&closed.to_string()) {
                break actions;
            }
        };
        assert!(actions.upload_url().starts_with(&mirror.url()));
        let mut flipped = bytes.clone();
        flipped[700_000] ^= 1;
        for wrong in [flipped, bytes[..1000].to_vec(), [&bytes[..], &[0]].concat()] {
            let refusal = model.client().put(&actions, &pointer, &wrong.into()).await.unwrap_err();
            assert_eq!(refusal.status(), Some(400));
        }
        assert!(model.batch_download(&pointer).await.is_err());
        model.client().put(&actions, &pointer, &content).await?;
        let file = model.batch_download(&pointer).await?;
        assert!(model.read(WholeFile, &file, 0..file.size).await? == bytes);
    }
    for folder in [&data, &empty] {
        assert_eq!(folder.path().join("objects").read_dir()?.count(), 0);
    }
    Ok(())
}
