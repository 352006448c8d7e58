//! Everything small and slow: a crowd asks more of a node and its disks than they can carry.
//!
//! Nothing may hang, work must go on, and all must recover once the crowd has gone.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use lab_cluster::{ADMIN_TOKEN, DiskServers, Node};
use lab_driver::{Client, Edit, Error, Protocol, Repository};
use lab_scenarios::files::{MIB, ensure_same, noise};
use lab_scenarios::{GitClone, ensure_file, eventually};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::timeout;

use crate::{any, for_seeds};

const CLIENTS: u64 = 60;
/// For so long, each client begins a new request as soon as its last has ended.
const LOAD: Duration = Duration::from_secs(12);
/// The disks need about a second for any one request.
const LONGEST_LULL: Duration = Duration::from_secs(20);
const CODE: &str = "ada/code";
const SMALL_PARTS: &str = "--upload-part-size=1MiB";

/// Each is given in half of the runs, since one limit can shield the next.
const LEAST: [&str; 7] = [
    "--read-memory=1MiB",
    "--read-depth=256KiB",
    "--read-ahead=256KiB",
    "--upload-memory=1MiB",
    SMALL_PARTS,
    "--request-memory=16MiB",
    "--cache-disk=4MiB",
];

/// An acknowledged file, by the repository that has it and the seed of its bytes.
type Saved = (u64, u64);

struct Crowd {
    node: Node,
    disks_can_fill: bool,
    saved: Mutex<Vec<Saved>>,
    /// The pushes that were told to try again, or whose connection timed out in the queue.
    put_off: AtomicUsize,
    /// The bytes of all pushes that were begun.
    offered: AtomicUsize,
    /// When a request last ended as it should.
    last_answer: Mutex<Instant>,
}

fn bytes(seed: u64) -> Vec<u8> {
    noise(seed, MIB / 2 + seed as usize % (2 * MIB))
}

impl Crowd {
    fn model(&self, number: u64) -> Repository {
        Client::new(&self.node.url).token(ADMIN_TOKEN).model(&format!("team{}/model", number % 4))
    }

    async fn push(&self, number: u64, seed: u64, protocol: Protocol) -> Result<()> {
        self.offered.fetch_add(bytes(seed).len(), Ordering::Relaxed);
        match self.model(number).push(protocol, "main", &seed.to_string(), bytes(seed)).await {
            Ok(_) => self.saved.lock().push((number, seed)),
            Err(error) if self.disks_can_fill && error.status() == Some(507) => {}
            Err(error) if error.status() == Some(503) || matches!(error, Error::Lost(_)) => {
                self.put_off.fetch_add(1, Ordering::Relaxed);
                return Ok(());
            }
            Err(error) => bail!("a push by {protocol}: {error}"),
        }
        *self.last_answer.lock() = Instant::now();
        Ok(())
    }

    async fn pull(&self, (number, seed): Saved, start: usize, protocol: Protocol) -> Result<()> {
        let (model, path) = (self.model(number), seed.to_string());
        let got = model.pull_range(protocol, "main", &path, start as u64..u64::MAX).await;
        ensure_same(&got.context(protocol)?, &bytes(seed)[start..])
    }

    async fn request(&self, number: u64, dice: &mut StdRng) -> Result<()> {
        let (protocol, earlier) = (any(dice, &Protocol::BOTH), any(dice, &self.saved.lock()));
        match dice.random_range(0..12) {
            0..7 => return self.push(number, dice.random::<u32>().into(), protocol).await,
            7..11 => self.pull(earlier, dice.random_range(0..MIB / 2), protocol).await?,
            _ => _ = GitClone::new(&self.node, CODE, ADMIN_TOKEN, "").await?,
        }
        *self.last_answer.lock() = Instant::now();
        Ok(())
    }

    /// One client in five hangs up early.
    async fn client(&self, number: u64, mut dice: StdRng) -> Result<()> {
        let began = Instant::now();
        while began.elapsed() < LOAD {
            let hangs_up = number.is_multiple_of(5);
            let patience = if hangs_up { dice.random_range(10..3000) } else { 300_000 };
            match timeout(Duration::from_millis(patience), self.request(number, &mut dice)).await {
                Ok(outcome) => outcome?,
                Err(_) => ensure!(hangs_up, "a request hangs"),
            }
        }
        Ok(())
    }

    /// Files that go in parts take turns, and so end together. With those, each new pack on the disks is work too.
    async fn until_work_stands_still(&self, disks_with_parts: Option<&DiskServers>) {
        let mut most_packs = 0;
        while self.last_answer.lock().elapsed() < LONGEST_LULL {
            tokio::time::sleep(Duration::from_secs(1)).await;
            let packs = disks_with_parts
                .map_or(0, |disks| pack_files(disks).map_or(0, |it| it.concat().len()));
            if packs > most_packs {
                (most_packs, *self.last_answer.lock()) = (packs, Instant::now());
            }
        }
    }
}

/// Those of each disk, as its server sees it.
fn pack_files(disks: &DiskServers) -> Result<Vec<Vec<PathBuf>>> {
    let mut found = vec![Vec::new(); disks.servers.len()];
    for (number, server) in disks.servers.iter().enumerate() {
        let disk = format!("/proc/{}/root{}", server.pid(), disks.disk(number).display());
        for volume in fs::read_dir(format!("{disk}/volumes"))? {
            for file in fs::read_dir(volume?.path())? {
                found[number].push(file?.path());
            }
        }
    }
    Ok(found)
}

/// Once the store says that no volume is short, three disks have the start and the end of each of these files.
async fn ensure_three_copies(node: &Node, disks: &DiskServers, files: &[Saved]) -> Result<()> {
    eventually("no volume is short", async || {
        let list = node.operator.json(&["disks", "list"]).await?;
        Ok(list["short_of_copies"] == 0 && list["moving"] == 0)
    })
    .await?;
    let mut held = Vec::new();
    for files in pack_files(disks)? {
        held.push(files.iter().map(fs::read).collect::<Result<Vec<_>, _>>()?.concat());
    }
    for bytes in files.iter().map(|file| bytes(file.1)) {
        for sample in [&bytes[..16], &bytes[bytes.len() - 16..]] {
            let copies =
                held.iter().filter(|it| memchr::memmem::find(it, sample).is_some()).count();
            ensure!(copies >= 3, "a file of {} bytes has {copies} copies", bytes.len());
        }
    }
    Ok(())
}

async fn slow_disks() -> Result<DiskServers> {
    let mut disks = DiskServers::start(4).await?;
    let library = disks.disk(0).with_extension("so");
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/random/slow_disk.c");
    lab_tools::run(Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library))?;
    for server in &mut disks.servers {
        server.launch = server.launch.clone().env("LD_PRELOAD", &library);
        server.restart().await?;
    }
    Ok(disks)
}

async fn overload(mut dice: StdRng, disks_can_fill: bool) -> Result<()> {
    let mut disks = slow_disks().await?;
    if disks_can_fill {
        disks.make_small(48 * MIB).await?;
    }
    let least = Vec::from_iter(LEAST.into_iter().filter(|_| dice.random()));
    let node = disks.node().args(&["--cache-memory=1MiB"]).args(&least).start().await?;
    let code = Client::new(&node.url).token(ADMIN_TOKEN).model(CODE);
    code.create(false).await?;
    let sources = Vec::from_iter((0..40).map(|seed| (seed.to_string(), noise(seed, 20_000))));
    let edits = sources.iter().map(|(path, bytes)| Edit::Inline(path, bytes));
    code.commit("main", &Vec::from_iter(edits)).await?;
    let (saved, put_off, offered) = Default::default();
    let crowd =
        Crowd { node, disks_can_fill, saved, put_off, offered, last_answer: Instant::now().into() };
    for number in 0..4 {
        crowd.model(number).create(false).await?;
        crowd.push(number, number, Protocol::WholeFile).await?;
    }

    let clients = (0..CLIENTS).map(|number| crowd.client(number, StdRng::from_rng(&mut dice)));
    tokio::select! {
        outcome = try_join_all(clients) => outcome.with_context(|| format!("with {least:?}"))?,
        () = crowd.until_work_stands_still(least.contains(&SMALL_PARTS).then_some(&disks)) => bail!("work stands still, with {least:?}"),
    };
    let (saved, put_off) = (crowd.saved.lock().len(), crowd.put_off.load(Ordering::Relaxed));
    ensure!(saved > put_off, "{saved} pushes were saved and {put_off} put off, with {least:?}");
    // Packs that are written again and again are no work.
    let sizes = pack_files(&disks)?.concat().into_iter().filter_map(|it| it.metadata().ok());
    let (stored, offered) =
        (sizes.map(|it| it.len() as usize).sum::<usize>(), crowd.offered.load(Ordering::Relaxed));
    eprintln!("the disks have {stored} bytes of {offered} that were offered");
    ensure!(stored <= 4 * offered, "three copies of {offered} bytes take {stored}, with {least:?}");

    // Half of it is deleted, which must make room again.
    for number in [0, 1] {
        crowd.model(number).delete().await?;
    }
    for _ in 0..2 {
        crowd.node.operator.run(&["gc", "run", "--grace", "0s"]).await?;
    }
    let model = crowd.model(2);
    let push = async || Ok(model.push(Protocol::Xet, "main", "last", bytes(9)).await.is_ok());
    eventually("a push succeeds", push).await?;
    ensure_file(&model, "main", "last", &bytes(9)).await?;
    let kept = Vec::from_iter(crowd.saved.lock().iter().copied().filter(|it| it.0 % 4 >= 2));
    try_join_all(kept.iter().map(|file| crowd.pull(*file, 0, Protocol::WholeFile))).await?;
    ensure_three_copies(&crowd.node, &disks, &kept).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn work_goes_on_in_a_crowd_with_little_memory_and_slow_disks() -> Result<()> {
    for_seeds(3, async |dice| overload(dice, false).await).await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn work_goes_on_in_a_crowd_that_fills_its_slow_disks() -> Result<()> {
    for_seeds(2, async |dice| overload(dice, true).await).await.map(drop)
}
