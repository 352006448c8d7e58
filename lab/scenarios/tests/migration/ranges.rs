//! Parts of a large file that is only on the legacy hub, which has no hash for them.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use lab_driver::{Protocol, Repository};
use lab_scenarios::files::{MIB, ensure_same, noise};
use lab_scenarios::{Kind, RealClient, User};

use crate::world::{ADA, WEIGHTS, World, counted};

const ID: &str = "ada/model";
const SIZE: usize = 20 * MIB + 17;
/// A gateway checks so long a file only for someone who is downloading it.
const HUGE_SIZE: usize = 257 * MIB;
const FLIPPED: usize = 5_000_000;

struct LargeFile {
    world: World,
    model: Repository,
    bytes: Vec<u8>,
    stored: PathBuf,
}

impl LargeFile {
    async fn start() -> Result<Self> {
        Self::of(SIZE).await
    }

    async fn of(size: usize) -> Result<Self> {
        let (world, bytes) = (World::start().await?, noise(1, size));
        let direct = world.direct(ID);
        direct.create(false).await?;
        let pushed = direct.push(Protocol::WholeFile, "main", WEIGHTS, bytes.clone()).await?;
        let stored = world.legacy.file(&pushed.pointer.sha256);
        Ok(Self { model: world.model(ID), world, bytes, stored })
    }

    /// A second call mends the file.
    fn flip_a_bit(&self) -> Result<()> {
        let mut stored = std::fs::read(&self.stored)?;
        stored[FLIPPED] ^= 1;
        Ok(std::fs::write(&self.stored, stored)?)
    }

    async fn ensure_range(&self, protocol: Protocol, start: usize, end: usize) -> Result<()> {
        let range = start as u64..end as u64;
        let got = self.model.pull_range(protocol, "main", WEIGHTS, range).await?;
        ensure_same(&got, &self.bytes[start..end])
    }

    async fn ensure_no_wrong_range(&self, protocol: Protocol) -> Result<()> {
        let range = FLIPPED as u64 - 9..FLIPPED as u64 + 9;
        let got = self.model.pull_range(protocol, "main", WEIGHTS, range).await;
        ensure!(got.is_err(), "{protocol} was given damaged bytes");
        Ok(())
    }
}

#[tokio::test]
async fn no_part_of_a_large_file_is_relayed_whose_damage_nobody_has_seen() -> Result<()> {
    for protocol in Protocol::BOTH {
        let file = LargeFile::start().await?;
        file.flip_a_bit()?;
        file.ensure_no_wrong_range(protocol).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_large_file_that_rots_after_its_check_gives_no_wrong_range() -> Result<()> {
    let file = LargeFile::start().await?;
    for (start, end) in
        [(0, 1), (MIB - 1, 3 * MIB + 1), (MIB, 2 * MIB), (SIZE - 20, SIZE), (1, SIZE)]
    {
        file.ensure_range(Protocol::WholeFile, start, end).await?;
    }
    file.flip_a_bit()?;
    for protocol in Protocol::BOTH {
        file.ensure_no_wrong_range(protocol).await?;
    }
    Ok(())
}

#[tokio::test]
async fn one_bad_transfer_does_not_block_the_ranges_of_a_sound_file() -> Result<()> {
    let file = LargeFile::start().await?;
    file.flip_a_bit()?;
    ensure!(file.model.pull(Protocol::WholeFile, "main", WEIGHTS).await.is_err());
    file.flip_a_bit()?;
    file.ensure_range(Protocol::Xet, 0, SIZE).await
}

#[tokio::test]
async fn a_start_with_damaged_bytes_is_not_resumed_once_the_file_is_healed() -> Result<()> {
    let file = LargeFile::start().await?;
    let LargeFile { world, model, bytes, stored } = &file;
    let user = User { endpoint: world.gateway.url.clone(), name: "ada".into(), token: ADA.into() };
    let curl = RealClient::new(Kind::Curl, &user)?;
    file.flip_a_bit()?;
    ensure!(curl.download(ID, WEIGHTS).await.is_err());
    let kept = &std::fs::read(stored)?[..10 * MIB];

    model.push(Protocol::WholeFile, "main", WEIGHTS, bytes.clone()).await?;
    ensure!(curl.resume(ID, WEIGHTS, kept).await.is_err(), "it kept the damaged bytes");
    world.switch_all().await?;
    ensure!(curl.resume(ID, WEIGHTS, kept).await.is_err(), "it kept the damaged bytes");
    ensure_same(&curl.download(ID, WEIGHTS).await?, bytes)?;
    file.ensure_range(Protocol::WholeFile, 10 * MIB, SIZE).await
}

#[tokio::test]
async fn a_huge_file_is_checked_for_a_download_and_not_for_a_glance_at_its_footer() -> Result<()> {
    let file = LargeFile::of(HUGE_SIZE).await?;
    file.flip_a_bit()?;
    file.ensure_range(Protocol::WholeFile, HUGE_SIZE - 100, HUGE_SIZE).await?;
    assert_eq!(counted(&file.world.gateway, "relayed_bytes").await?, 100);
    ensure!(file.model.pull(Protocol::Xet, "main", WEIGHTS).await.is_err(), "it was not checked");
    Ok(())
}

/// A known issue, and expected to fail: `journal/bugs/huge_file_ranges_unverified.md`.
#[tokio::test]
#[should_panic = "was given damaged bytes"]
async fn no_short_range_of_a_huge_file_is_wrong() {
    let file = LargeFile::of(HUGE_SIZE).await.unwrap();
    file.flip_a_bit().unwrap();
    file.ensure_no_wrong_range(Protocol::WholeFile).await.unwrap();
}
