//! When a store's objects move from its directory to a bucket, only one of the two is ever the cell.

use anyhow::Result;
use lab_s3::{Fault, S3, Verb};
use lab_scenarios::eventually;
use lab_scenarios::files::{MIB, noise};
use tessera_chunking::Sha256;

use crate::{Site, Token, ensure_file, push, refused};

struct Move {
    old: Site,
    new: Site,
    bucket: S3,
    backup: String,
    source: String,
    token: Token,
}

impl Move {
    async fn prepare() -> Result<Self> {
        let bucket = S3::start().await?;
        let (old, new) = (Site::new(&[])?, Site::new(&[&bucket])?);
        let node = old.start().await?;
        push(&node, "file.bin", &noise(1, MIB)).await?;
        let (token, backup) = (Token::create(&node).await?, old.back_up().await?);
        let source = format!("--copy-objects-from={}", old.path("objects").display());
        Ok(Self { old, new, bucket, backup, source, token })
    }

    fn command(&self) -> [&str; 3] {
        ["restore", &self.backup, &self.source]
    }
}

async fn ensure_serves(site: &Site) -> Result<()> {
    ensure_file(&site.start().await?, "file.bin", &noise(1, MIB)).await
}

#[tokio::test]
async fn going_back_after_a_move_takes_the_bucket_and_keeps_what_was_revoked_there() -> Result<()> {
    let moving @ Move { old, new, bucket, token, .. } = &Move::prepare().await?;
    new.run(&moving.command()).await?;
    token.revoke(&new.start().await?).await?;

    refused(old.run(&["take-over"]).await, "were moved to a bucket")?;
    let another = S3::start().await?;
    refused(Site::new(&[&another])?.run(&moving.command()).await, "were moved to a bucket")?;
    ensure_serves(new).await?;

    old.configure("", &[bucket])?;
    old.run(&["take-over"]).await?;
    new.refuses_to_start("taken over").await?;
    ensure_serves(old).await?;
    token.ensure_refused(&old.start().await?).await
}

#[tokio::test]
async fn the_directory_serves_again_on_the_operators_word_that_the_bucket_is_lost() -> Result<()> {
    let moving = Move::prepare().await?;
    moving.new.run(&moving.command()).await?;
    moving.old.run(&["take-over", "--lost-cell=0"]).await?;
    moving.old.run(&["take-over"]).await?;
    ensure_serves(&moving.old).await
}

#[tokio::test]
async fn a_move_that_is_killed_before_its_end_leaves_the_cell_in_the_directory() -> Result<()> {
    let moving @ Move { old, new, backup, token, .. } = &Move::prepare().await?;
    new.kill_at("takeover-after-claims", &moving.command()).await?;
    old.run(&["take-over"]).await?;
    token.revoke(&old.start().await?).await?;

    refused(new.run(&["restore", backup]).await, "has not been finished")?;
    new.run(&moving.command()).await?;
    ensure_serves(new).await?;
    token.ensure_refused(&new.start().await?).await
}

#[tokio::test]
async fn a_move_that_is_killed_at_its_very_end_is_finished_by_the_same_command() -> Result<()> {
    let moving = Move::prepare().await?;
    moving.new.kill_at("takeover-after-abandoning", &moving.command()).await?;
    refused(moving.old.run(&["take-over"]).await, "were moved to a bucket")?;
    moving.new.run(&moving.command()).await?;
    moving.new.run(&["take-over"]).await?;
    ensure_serves(&moving.new).await
}

#[tokio::test]
async fn a_second_move_brings_back_no_block_that_was_lifted_since_the_first() -> Result<()> {
    let moving @ Move { old, new, .. } = &Move::prepare().await?;
    let [lifted, standing] = [1, 2].map(|seed| Sha256::of(&noise(seed, MIB)).to_string());
    for file in [&lifted, &standing] {
        old.start().await?.operator.run(&["block", "add", file]).await?;
    }
    new.kill_at("takeover-after-claims", &moving.command()).await?;
    old.run(&["take-over"]).await?;
    old.start().await?.operator.run(&["block", "remove", &lifted]).await?;

    new.run(&moving.command()).await?;
    let blocks = new.start().await?.operator.run(&["block", "list"]).await?;
    assert!(blocks.contains(&standing) && !blocks.contains(&lifted), "{blocks}");
    ensure_serves(new).await
}

#[tokio::test]
async fn a_move_that_has_left_a_probe_or_half_a_count_can_be_repeated() -> Result<()> {
    for (verb, failing, left) in
        [(Verb::Put, "/1-is", "/1-was"), (Verb::Delete, "/room/", "/room/")]
    {
        let moving @ Move { new, bucket, .. } = &Move::prepare().await?;
        bucket.misbehave(move |it| {
            (it.verb == verb && it.key.contains(failing)).then_some(Fault::Unavailable)
        });
        let mut command = new.command(&moving.command())?.spawn()?;
        let is_left = async || Ok(bucket.edit(|all| all.keys().any(|key| key.contains(left))));
        eventually("it has come that far", is_left).await?;
        command.kill().await?;
        bucket.behave();
        new.run(&moving.command()).await?;
        ensure_serves(new).await?;
    }
    Ok(())
}
