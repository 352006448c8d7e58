//! Parts of a large file that is only on the legacy hub, which has no hash for them.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use lab_cluster::{Lie, Node};
use lab_driver::{Protocol, Repository};
use lab_scenarios::files::{MIB, ensure_same, noise};
use lab_scenarios::{Kind, RealClient, User};

use crate::world::{ADA, NOTE, Setup, WEIGHTS, World, counted, write_note};

const ID: &str = "ada/model";
const SIZE: usize = 20 * MIB + 17;
const HUGE_SIZE: usize = 257 * MIB;
/// A gateway then checks a huge file only for someone who is downloading it.
const SPARING: Setup = Setup { legacy: &[], nodes: &["--legacy-check-size=256MiB"], bug: None };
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
        Self::on(World::start().await?, size).await
    }

    async fn on(world: World, size: usize) -> Result<Self> {
        let bytes = noise(1, size);
        let direct = world.direct(ID);
        direct.create(false).await?;
        let pushed = direct.push(Protocol::WholeFile, "main", WEIGHTS, bytes.clone()).await?;
        let stored = world.legacy.file(&pushed.pointer.sha256);
        Ok(Self { model: world.model(ID), world, bytes, stored })
    }

    /// A second call mends the file.
    fn flip_a_bit(&self) -> Result<()> {
        let (stored, mut byte) = (File::options().read(true).write(true).open(&self.stored)?, [0]);
        stored.read_exact_at(&mut byte, FLIPPED as u64)?;
        Ok(stored.write_all_at(&[byte[0] ^ 1], FLIPPED as u64)?)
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
    let file = LargeFile::on(World::with(SPARING).await?, HUGE_SIZE).await?;
    file.flip_a_bit()?;
    file.ensure_range(Protocol::WholeFile, HUGE_SIZE - 100, HUGE_SIZE).await?;
    assert_eq!(counted(&file.world.gateway, "relayed_bytes").await?, 100);
    ensure!(file.model.pull(Protocol::Xet, "main", WEIGHTS).await.is_err(), "it was not checked");
    Ok(())
}

#[tokio::test]
async fn a_download_in_parts_does_not_end_until_a_slow_hub_has_sent_a_sound_file() -> Result<()> {
    const PART: usize = 8 * MIB;
    let download = async |is_damaged: bool| {
        let setup = Setup { legacy: &["--total-rate=4MB"], ..SPARING };
        let file = LargeFile::on(World::with(setup).await?, HUGE_SIZE).await?;
        if is_damaged {
            file.flip_a_bit()?;
        }
        let part = |start| file.ensure_range(Protocol::WholeFile, start, start + PART);
        try_join_all((1..8).map(|number| part(number * PART))).await?;
        let last = file.ensure_range(Protocol::Xet, HUGE_SIZE - MIB - PART, HUGE_SIZE).await;
        ensure!(last.is_err() == is_damaged, "the download ended with {last:?}");
        Ok(())
    };
    tokio::try_join!(download(false), download(true)).map(drop)
}

#[tokio::test]
async fn nor_does_it_end_if_its_last_part_comes_through_another_gateway() -> Result<()> {
    const PART: usize = 8 * MIB;
    let setup = Setup { legacy: &["--total-rate=4MB"], ..SPARING };
    let file = LargeFile::on(World::with(setup).await?, HUGE_SIZE).await?;
    let other = Node::options().legacy(&file.world.legacy.url).beside(&file.world.gateway);
    let other = other.args(SPARING.nodes).start().await?;
    file.flip_a_bit()?;
    let part = |start| file.ensure_range(Protocol::WholeFile, start, start + PART);
    try_join_all((1..8).map(|number| part(number * PART))).await?;
    let (model, end) = (file.model.at(&other.url), (HUGE_SIZE - PART) as u64..HUGE_SIZE as u64);
    let last = model.pull_range(Protocol::WholeFile, "main", WEIGHTS, end).await;
    ensure!(last.is_err(), "the download ended");
    Ok(())
}

#[tokio::test]
async fn a_reader_that_asks_for_all_the_rest_and_takes_a_little_does_not_wait_for_the_whole_file()
-> Result<()> {
    let setup = Setup { legacy: &["--total-rate=3MB"], ..SPARING };
    let file = LargeFile::on(World::with(setup).await?, HUGE_SIZE).await?;
    let url = format!("{}/{ID}/resolve/main/{WEIGHTS}", file.world.gateway.url);
    for start in (1..10).map(|number| number * MIB) {
        let request = reqwest::Client::new().get(&url).header("Range", format!("bytes={start}-"));
        let (mut response, mut taken) = (request.send().await?.error_for_status()?, Vec::new());
        while taken.len() < MIB {
            taken.extend(response.chunk().await?.context("it ended early")?);
        }
        ensure_same(&taken[..MIB], &file.bytes[start..start + MIB])?;
    }
    let relayed = counted(&file.world.gateway, "relayed_bytes").await?;
    ensure!(relayed < HUGE_SIZE as u64, "the hub sent {relayed} bytes");
    Ok(())
}

#[tokio::test]
async fn no_short_range_of_a_huge_file_is_wrong() -> Result<()> {
    let file = LargeFile::of(HUGE_SIZE).await?;
    file.flip_a_bit()?;
    file.ensure_no_wrong_range(Protocol::WholeFile).await
}

#[tokio::test]
async fn a_range_keeps_its_client_waiting_during_a_check_and_ends_only_if_it_was_sent_right()
-> Result<()> {
    let read = async |is_damaged: bool, is_damaged_meanwhile: bool| {
        let file = LargeFile::of(HUGE_SIZE).await?;
        if is_damaged {
            file.flip_a_bit()?;
        }
        let verdict = file.world.gateway.gates.close("reading-before-verdict")?;
        let url = format!("{}/{ID}/resolve/main/{WEIGHTS}", file.world.gateway.url);
        let get = |range: String| reqwest::Client::new().get(&url).header("Range", range).send();
        let first = async { get("bytes=0-99".into()).await?.bytes().await };
        let dripped = async {
            verdict.reached().await?;
            if is_damaged_meanwhile {
                file.flip_a_bit()?;
            }
            let mut response = get(format!("bytes={FLIPPED}-{}", FLIPPED + 9999)).await?;
            let start = response.chunk().await?.context("it ended early")?;
            if is_damaged_meanwhile {
                file.flip_a_bit()?;
            }
            verdict.open();
            anyhow::Ok([start, response.bytes().await?].concat())
        };
        match tokio::join!(first, dripped).1 {
            Ok(got) => ensure_same(&got, &file.bytes[FLIPPED..FLIPPED + 10_000])?,
            Err(error) => {
                ensure!(is_damaged || is_damaged_meanwhile, error);
                let resumed = get(format!("bytes={}-", FLIPPED + 1)).await?.status();
                ensure!(resumed == 412, "a resume after wrong bytes got {resumed}");
            }
        }
        Ok(())
    };
    tokio::try_join!(read(false, false), read(true, false), read(false, true)).map(drop)
}

/// A second error would put hf_xet to sleep for hours.
#[tokio::test]
async fn a_read_outlasts_an_outage_that_is_longer_than_the_connectors_patience() -> Result<()> {
    let LargeFile { mut world, model, bytes, .. } = LargeFile::start().await?;
    let resolved = model.resolve("main", WEIGHTS).await?;
    world.legacy.process.kill();
    let reads = [0..SIZE, MIB..2 * MIB].map(async |range| {
        let read = model.read(Protocol::WholeFile, &resolved, range.start as u64..range.end as u64);
        ensure_same(&read.await?, &bytes[range])
    });
    let outage = async {
        tokio::time::sleep(Duration::from_secs(26)).await;
        world.legacy.process.restart().await
    };
    tokio::try_join!(try_join_all(reads), outage).map(drop)
}

#[tokio::test]
async fn ranges_that_wait_for_the_legacy_hubs_bucket_hold_up_no_inline_file() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let (direct, model) = (world.direct(ID), world.model(ID));
    direct.create(false).await?;
    write_note(&direct, "inline").await?;
    let mut files = Vec::new();
    for number in 0..27 {
        let path = format!("{number}.bin");
        direct.push(Protocol::WholeFile, "main", &path, noise(number, 10 * MIB)).await?;
        files.push(model.resolve("main", &path).await?);
    }
    let outage = liar.tell(Lie::refuse(|_, path| path.starts_with("/storage/"), 503, ""));
    let ranges = files.iter().map(|file| model.read(Protocol::WholeFile, file, 0..100));
    let inline = async {
        outage.told(50).await?;
        ensure_same(&model.pull(Protocol::WholeFile, "main", NOTE).await?, b"inline")
    };
    tokio::select! {
        biased;
        ended = try_join_all(ranges) => anyhow::bail!("the ranges came first: {:?}", ended.err()),
        read = inline => read,
    }
}
