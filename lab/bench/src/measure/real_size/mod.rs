//! What a user waits for with files of their real size: each client, up and down, beside MinIO.
//!
//! Each client gets a new store. Clients are timed from outside, with their start-up and with empty
//! caches of their own. *Cold* means restarted servers whose files are not in the kernel's cache.
//! Whatever is uploaded is downloaded and compared.

mod clients;
mod files;
mod sites;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use lab_data::{Recipe, format_bytes, parse_bytes};
use tempfile::TempDir;

use self::clients::Client;
use self::files::Files;
use self::sites::{Conditions, Site, Storage};
use super::programs::processor_seconds_of_children;
use super::table::Table;
use crate::processes::{TESSERA, free_disk_bytes};

const SHARED_PERCENT: u8 = 90;
const PEAK_MIB: f64 = 512.0;
/// A pack's table is read with its chunks, and so are short gaps between those.
const READINGS_OF_THE_STORED_FILE: f64 = 1.02;
/// The file, its download, and three compressed copies on own disks.
const DISK_PER_BYTE: f64 = 4.5;

#[derive(Debug, clap::Args)]
pub(super) struct Args {
    /// The size of the large file. A run needs 4.5 times that on disk.
    #[arg(long, default_value = "10GB", value_parser = parse_bytes)]
    size: u64,
    /// How many small files there are, of 20 to 80 kB.
    #[arg(long, value_name = "N", default_value_t = 3000, value_parser = clap::value_parser!(u32).range(1..))]
    files: u32,
    /// Where the node keeps its objects.
    #[arg(long, value_delimiter = ',', default_value = "directory,far,disks")]
    storage: Vec<Storage>,
    /// The clients to try. Those of S3 are tried on MinIO too.
    #[arg(long, value_delimiter = ',', default_value = "s5cmd,aws,tessera,hf-xet,hf,lfs")]
    clients: Vec<Client>,
    /// What to transfer.
    #[arg(long, value_delimiter = ',', default_value = "large,small,before-the-switch")]
    cases: Vec<Case>,
    /// Makes only the transfers that the targets for speed need.
    #[arg(long)]
    targets_only: bool,
    /// The round trip to the far bucket.
    #[arg(long, value_name = "TIME", default_value = "30ms", value_parser = humantime::parse_duration)]
    round_trip: Duration,
    /// What each own disk moves in a second.
    #[arg(long, value_name = "SIZE", default_value = "200MB", value_parser = parse_bytes)]
    disk_speed: u64,
    /// Where clients write what they download, if not beside the servers' files.
    #[arg(long, value_name = "DIR", default_value_os_t = std::env::temp_dir())]
    downloads: PathBuf,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
enum Case {
    /// One checkpoint, and then the next, of which a tenth has changed.
    Large,
    /// A folder of small files.
    Small,
    /// The checkpoint, sent to a legacy hub by itself and through a gateway.
    BeforeTheSwitch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    Up,
    ColdDown,
    WarmDown,
    /// The next checkpoint, to a cold store.
    NextUp,
}

/// What one transfer took.
#[derive(Clone, Copy)]
struct Sample {
    seconds: f64,
    /// From the object store, by the node.
    fetched_bytes: f64,
    stored_bytes: f64,
}

struct Run {
    args: Args,
    table: Table,
    /// The seconds of each transfer with MinIO, on the storage that is being tried.
    minio: BTreeMap<(Case, Client, Step), f64>,
}

pub(super) async fn run(mut args: Args) -> Result<Table> {
    let needed = (args.size as f64 * DISK_PER_BYTE) as u64;
    ensure!(
        free_disk_bytes()? >= needed,
        "this needs {} of disk: lower --size, or set TMPDIR",
        format_bytes(needed)
    );
    ensure!(args.disk_speed > 0, "--disk-speed must be more than nothing");
    args.clients.sort();
    let chain = Recipe { shared_percent: SHARED_PERCENT, ..Recipe::new(rand::random(), args.size) };
    let mut run = Run { args, table: Table::default(), minio: BTreeMap::new() };
    for case in run.args.cases.clone() {
        let mut files = match case {
            Case::Small => Files::small(run.args.files)?,
            Case::Large | Case::BeforeTheSwitch => Files::large(chain)?,
        };
        if case == Case::BeforeTheSwitch {
            run.before_the_switch(&files).await?;
            continue;
        }
        for storage in run.args.storage.clone() {
            run.minio.clear();
            for client in run.args.clients.clone() {
                if !run.args.targets_only || is_needed_for_targets(storage, case, client) {
                    run.try_client((storage, case, client), &mut files).await?;
                }
            }
        }
    }
    Ok(run.table)
}

fn is_needed_for_targets(storage: Storage, case: Case, client: Client) -> bool {
    matches!(
        (storage, case, client),
        (Storage::Far, _, Client::S5cmd | Client::Tessera)
            | (Storage::Far, Case::Large, Client::Aws)
            | (Storage::Disks, Case::Large, Client::Tessera)
    )
}

impl Run {
    async fn try_client(
        &mut self,
        (storage, case, client): (Storage, Case, Client),
        files: &mut Files,
    ) -> Result<()> {
        let Args { round_trip, disk_speed, targets_only, .. } = self.args;
        let conditions = Conditions { storage, round_trip, disk_speed };
        let mut steps = vec![Step::Up, Step::ColdDown];
        steps.extend((!targets_only).then_some(Step::WarmDown));
        let name = |server, step| format!("{storage:?}, {case:?}, {client:?}, {server}: {step:?}");
        if client.speaks_s3() {
            let mut site = Site::minio(conditions).await?;
            for &step in &steps {
                let name = name("MinIO", step);
                let seconds = self.time(&name, &mut site, (client, step), files).await?.seconds;
                self.minio.insert((case, client, step), seconds);
            }
        }
        if targets_only && client == Client::S5cmd {
            return Ok(());
        }
        steps.extend((case == Case::Large && client.sends_chunks()).then_some(Step::NextUp));
        let (mut site, mut stored_bytes) = (Site::node(conditions).await?, 0.0);
        for step in steps {
            if step == Step::NextUp {
                files.turn_to(1)?;
            }
            let name = name("Tessera", step);
            let sample = self.time(&name, &mut site, (client, step), files).await?;
            stored_bytes = sample.stored_bytes.max(stored_bytes);
            self.judge(&name, (storage, case, client, step), sample, stored_bytes);
            if step == Step::NextUp {
                self.transfer(&site, (client, Step::WarmDown), files).await?;
                files.turn_to(0)?;
            }
        }
        Ok(())
    }

    /// Adds the ratios of one transfer with Tessera, and their targets.
    fn judge(
        &mut self,
        name: &str,
        what @ (_, case, client, step): (Storage, Case, Client, Step),
        sample: Sample,
        stored_bytes: f64,
    ) {
        // MinIO is sent all of the next checkpoint, and its quickest client stands for those that it lacks.
        let their_step = if step == Step::NextUp { Step::Up } else { step };
        let their_client = if client.speaks_s3() { client } else { Client::S5cmd };
        if let Some(theirs) = self.minio.get(&(case, their_client, their_step)) {
            let figure = self.table.add(name, "seconds / MinIO's", sample.seconds / theirs);
            match what {
                (Storage::Far, Case::Large, Client::Aws, Step::Up) => figure.at_most(1.2),
                (Storage::Far, _, Client::Tessera, Step::NextUp) => figure.at_most(0.5),
                (Storage::Far, Case::Small, Client::Tessera, Step::Up | Step::ColdDown) => {
                    figure.at_most(1.0)
                }
                _ => {}
            }
        }
        // Disk servers read a new pack back themselves, and otherwise the node does.
        let read_back = if what.0 == Storage::Disks { 0.0 } else { sample.stored_bytes };
        let readings = (sample.fetched_bytes - read_back) / stored_bytes;
        let figure = self.table.add(name, "readings, besides new packs' read-back", readings);
        if let (.., Client::Tessera, Step::NextUp) = what {
            figure.at_most(READINGS_OF_THE_STORED_FILE);
        }
        if let (Storage::Disks, Case::Large, Client::Tessera, Step::ColdDown) = what {
            let speed = stored_bytes / sample.seconds / self.args.disk_speed as f64;
            self.table.add(name, "stored bytes a second / one disk's", speed).at_least(2.0);
        }
    }

    async fn before_the_switch(&mut self, files: &Files) -> Result<()> {
        let name = |client, server| format!("Before the switch, {client:?}, {server}: Up");
        let (client, mut site) = (Client::Hf, Site::legacy_hub().await?);
        let alone = name(client, "the legacy hub alone");
        let alone = self.time(&alone, &mut site, (client, Step::Up), files).await?.seconds;
        drop(site);
        let others = [Client::HfXet, Client::Tessera].into_iter();
        let others = others.filter(|it| !self.args.targets_only && self.args.clients.contains(it));
        for client in Vec::from_iter([client].into_iter().chain(others)) {
            let (name, mut site) = (name(client, "through a gateway"), Site::gateway().await?);
            let seconds = self.time(&name, &mut site, (client, Step::Up), files).await?.seconds;
            let figure = self.table.add(&name, "seconds / the legacy hub's", seconds / alone);
            if client == Client::Hf {
                figure.at_most(1.3);
            }
            self.transfer(&site, (Client::Lfs, Step::WarmDown), files).await?;
            site.bypass_gateway();
            self.transfer(&site, (Client::Lfs, Step::WarmDown), files).await?;
        }
        Ok(())
    }

    async fn time(
        &mut self,
        name: &str,
        site: &mut Site,
        (client, step): (Client, Step),
        files: &Files,
    ) -> Result<Sample> {
        if matches!(step, Step::ColdDown | Step::NextUp) {
            site.make_cold().await?;
        }
        let before = site.metrics().await?;
        let (outcome, used) = site.server().meter(self.transfer(site, (client, step), files)).await;
        let (seconds, client_seconds) = outcome.with_context(|| name.to_owned())?;
        eprintln!("{name}: {seconds:.2} s");
        self.table.add(name, "seconds", seconds);
        self.table.add(name, "MB/s", files.bytes() as f64 / 1e6 / seconds);
        self.table.add(name, "processor seconds of the client", client_seconds);
        self.table.add(name, "processor seconds of the server", used.values().sum());
        if used.contains_key(TESSERA) {
            let [peak, cached] =
                site.memory_bytes().await?.map(|it| it as f64 / f64::from(1 << 20));
            self.table.add(name, "the node's peak memory, MiB", peak);
            self.table
                .add(name, "that, less the chunks in its cache", peak - cached)
                .at_most(PEAK_MIB);
        }
        let counted = site.metrics().await?.since(&before);
        let [fetched_bytes, stored_bytes] =
            ["fetched bytes", "store_stored_bytes"].map(|name| counted.get(name));
        Ok(Sample { seconds, fetched_bytes, stored_bytes })
    }

    /// The seconds that a client takes, and its processor seconds.
    async fn transfer(
        &self,
        site: &Site,
        (client, step): (Client, Step),
        files: &Files,
    ) -> Result<(f64, f64)> {
        let (home, into) = (TempDir::new()?, TempDir::new_in(&self.args.downloads)?);
        let is_upload = matches!(step, Step::Up | Step::NextUp);
        let mut command = match is_upload {
            true => client.upload(&site.door, home.path(), files)?,
            false => client.download(&site.door, home.path(), files, into.path())?,
        };
        let (began, used_before) = (Instant::now(), processor_seconds_of_children()?);
        tokio::task::spawn_blocking(move || lab_tools::run(&mut command)).await??;
        let took = (began.elapsed().as_secs_f64(), processor_seconds_of_children()? - used_before);
        if !is_upload {
            files.compare(into.path())?;
        }
        Ok(took)
    }
}
