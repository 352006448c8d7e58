//! How long a pack takes to store on disks of limited speed, while others are being stored.
//!
//! The real code chooses the volumes and sends the writes, in virtual time. The disks are stand-ins that keep no
//! bytes. Each has an allowance for writing and one for reading, which are renewed ten times a second as a
//! throttled machine's are, and serves in order of arrival. Packs have the sizes that the main job gives them.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::future::try_join_all;
use lab_data::{Dice, parse_bytes};
use tessera_disk::{
    COPIES, Connector, Description, Disk, DiskId, DiskRecord, Error, Fill, Line, Load, Reply,
    Request, Site, Space,
};
use tessera_metadata::{MemoryEngine, Metadata};
use tessera_objects::{Bucket, MemoryBucket, Payload};
use tessera_runtime::simulation;
use tessera_volumes::Volumes;
use tokio::time::{Instant, sleep, sleep_until};

use super::table::Table;

const RENEWAL: Duration = Duration::from_millis(100);
const ALLOWANCE_BYTES: u64 = 10 << 20;
const STEP_BYTES: u64 = 4 << 20;
const ROUND_TRIP: Duration = Duration::from_millis(4);
/// A writer's link, which a pack's three copies share.
const LINK_BYTES_PER_SECOND: f64 = 200e6;
/// Files have 1 to 200 MB, of which a quarter is new, and that shrinks by 30%.
const PACK_BYTES: [u64; 2] = [175_000, 35_000_000];
const SHORT_PACK_BYTES: u64 = 3_000_000;

#[derive(Debug, clap::Args)]
pub(super) struct Args {
    /// How many disks there are, each a machine.
    #[arg(long, default_value_t = 26, value_parser = clap::value_parser!(u64).range(3..))]
    disks: u64,
    /// What each disk is sent in a second, of the 100 MiB that it can write.
    #[arg(long, default_value = "15MB,30MB", value_delimiter = ',', value_parser = parse_bytes)]
    rates: Vec<u64>,
    /// How many packs are stored at each rate.
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u64).range(100..))]
    packs: u64,
    /// Decides all that is random.
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

pub(super) fn run(args: Args) -> Result<Table> {
    super::on_own_thread(move || {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.enable_time().start_paused(true).build()?.block_on(async {
            let (_world, mut table) = (simulation::enter(args.seed, None), Table::default());
            for (&rate, tells_load) in args.rates.iter().flat_map(|it| [(it, false), (it, true)]) {
                let steering = if tells_load { "steered" } else { "disks that always seem idle" };
                let case = format!("{} MB/s, {steering}", rate / 1_000_000);
                let (short, long): (Vec<_>, _) = (store_all(&args, rate, tells_load).await?)
                    .into_iter()
                    .partition(|(bytes, _)| *bytes < SHORT_PACK_BYTES);
                let mean = short.iter().map(|it| it.1).sum::<f64>() / short.len() as f64;
                table.add(&case, "under 3 MB: mean, ms", mean);
                table.add(&case, "p90", quantile(&short, 0.9));
                table.add(&case, "p99", quantile(&short, 0.99));
                table.add(&case, "larger: median, ms", quantile(&long, 0.5));
                table.add(&case, "their p90", quantile(&long, 0.9));
                table.add(&case, "their p99", quantile(&long, 0.99));
            }
            Ok(table)
        })
    })
}

fn quantile(packs: &[(u64, f64)], share: f64) -> f64 {
    let mut times = Vec::from_iter(packs.iter().map(|it| it.1));
    times.sort_by(f64::total_cmp);
    times.get((times.len() as f64 * share) as usize).copied().unwrap_or(f64::NAN)
}

/// Each pack's length, and the milliseconds from the choice of its volume until it was stored.
async fn store_all(args: &Args, rate: u64, tells_load: bool) -> Result<Vec<(u64, f64)>> {
    let (metadata, _) = Metadata::open(Arc::new(MemoryEngine::default()), 16).await?;
    metadata.raise_format_level().await?;
    let mut disks = BTreeMap::new();
    for number in 1..=args.disks {
        let (machine, zone) = (number.to_string(), (number % COPIES as u64).to_string());
        let record = DiskRecord {
            site: Site { machine, zone, ..Site::default() },
            space: Space { total_bytes: 1 << 40, free_bytes: 1 << 40 },
            logged_address: Some(String::new()),
            ..DiskRecord::new(DiskId(number))
        };
        metadata.put(&DiskRecord::key(record.id), &record).await?;
        let [writing, reading] = [(); 2].map(|()| Allowance(Mutex::new((Instant::now(), 0))));
        let disk = StandIn {
            id: record.id,
            tells_load,
            incoming_bytes: AtomicU64::new(0),
            writing,
            reading,
        };
        disks.insert(record.id, Arc::new(disk));
    }
    let places = Arc::new(MemoryBucket::default());
    let node = Volumes::new(metadata, Arc::new(Disks(disks)), places, Default::default());

    let ([least, most], mut dice) = (PACK_BYTES, Dice::new(args.seed, 0));
    let sizes = Vec::from_iter((0..args.packs).map(|_| dice.log_uniform(least, most)));
    let seconds = (sizes.iter().sum::<u64>() * COPIES as u64) as f64 / (rate * args.disks) as f64;
    let zeros = Bytes::from(vec![0; most as usize]);
    let writes = sizes.into_iter().enumerate().map(|(number, bytes)| {
        let (node, pack) = (node.clone(), zeros.slice(..bytes as usize));
        let start = Instant::now() + Duration::from_secs_f64(seconds * dice.fraction());
        tokio::spawn(async move {
            sleep_until(start).await;
            let volume = node.choose_volume().await?.context("no volume")?;
            node.put(&format!("00/{number}-vol.{volume}-0"), pack.into()).await?;
            Ok((bytes, start.elapsed().as_secs_f64() * 1e3))
        })
    });
    try_join_all(writes).await?.into_iter().collect()
}

struct Disks(BTreeMap<DiskId, Arc<StandIn>>);

impl Connector for Disks {
    fn connect(&self, record: &DiskRecord) -> Arc<dyn Disk> {
        self.0[&record.id].clone()
    }
}

struct StandIn {
    id: DiskId,
    tells_load: bool,
    incoming_bytes: AtomicU64,
    writing: Allowance,
    reading: Allowance,
}

/// The start of the last period that has been drawn on, and how much of it.
struct Allowance(Mutex<(Instant, u64)>);

impl Allowance {
    async fn spend(&self, bytes: u64) {
        for start in (0..bytes).step_by(STEP_BYTES as usize) {
            sleep_until(self.book(STEP_BYTES.min(bytes - start))).await;
        }
    }

    fn book(&self, bytes: u64) -> Instant {
        let (period, spent) = &mut *self.0.lock().expect("nothing panics");
        if period.elapsed() >= RENEWAL {
            (*period, *spent) = (Instant::now(), 0);
        }
        *spent += bytes;
        if *spent > ALLOWANCE_BYTES {
            (*period, *spent) = (*period + RENEWAL, *spent - ALLOWANCE_BYTES);
        }
        *period
    }

    fn is_spent(&self) -> bool {
        self.0.lock().expect("nothing panics").0 > Instant::now()
    }
}

#[tessera_runtime::boxed]
impl Line for StandIn {
    async fn call(&self, request: Request, _: Payload) -> tessera_disk::Result<(Reply, Payload)> {
        sleep(ROUND_TRIP / 2).await;
        let reply = match request {
            Request::Load { .. } if !self.tells_load => Reply::Load(Load::default()),
            Request::Load { .. } => Reply::Load(Load {
                write_bytes: self.incoming_bytes.load(Relaxed),
                is_behind_with_reads: self.reading.is_spent(),
                is_sealed: false,
            }),
            Request::Put { summary, is_read_back, .. } => {
                self.incoming_bytes.fetch_add(summary.bytes, Relaxed);
                let sent_bytes = (summary.bytes * COPIES as u64) as f64;
                sleep(Duration::from_secs_f64(sent_bytes / LINK_BYTES_PER_SECOND)).await;
                self.writing.spend(summary.bytes).await;
                // Every holder reads its label.
                self.reading.spend(if is_read_back { summary.bytes } else { 1 }).await;
                self.incoming_bytes.fetch_sub(summary.bytes, Relaxed);
                Reply::Fill(Fill::default())
            }
            Request::Describe => {
                let (store, epoch, marks, site, space, start) = Default::default();
                let (id, is_proved) = (self.id, true);
                Reply::Description(Description {
                    id,
                    store,
                    epoch,
                    marks,
                    site,
                    space,
                    is_proved,
                    start,
                })
            }
            other => return Err(Error::invalid(format!("a writer makes no {}", other.name()))),
        };
        sleep(ROUND_TRIP / 2).await;
        Ok((reply, Payload::new()))
    }
}
