//! How long repair takes in clusters of several sizes, and how likely they are to lose a volume.
//!
//! The real code chooses the triples and leads the repair, in virtual time. The disks are stand-ins that keep
//! no bytes and only take time. Each is a machine, and the machines are dealt to three zones.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tessera_disk::{
    COPIES, Connector, Description, Disk, DiskId, DiskRecord, DiskState, Error, Line, Mended,
    Reply, Request, Site, Space, VolumeRecord,
};
use tessera_metadata::{MemoryEngine, Metadata};
use tessera_objects::{Bucket, MemoryBucket, Payload};
use tessera_repair::{Need, Needs, Repair, Settings, Status};
use tessera_runtime::{random, simulation};
use tessera_volumes::Volumes;
use tokio::time::{Instant, sleep, sleep_until};

use super::table::Table;

const VOLUME_BYTES: u64 = 64 << 30;
/// A volume is copied in so many pieces.
const OBJECTS: u64 = 4;
/// What a disk can read, and what it can write.
const DISK_BYTES_PER_SECOND: u64 = 200_000_000;
/// The disks are filled to four fifths, in so many steps.
const FILLING_STEPS: usize = 20;
/// Copies go so many times as fast as they would, which spares rounds of planning. Times are scaled back.
const HASTE_WHEN_TIMED: u64 = 16;
const HASTE_OTHERWISE: u64 = 1000;
/// The share of the disks that fails in a year, and that which is lost at once.
const YEARLY_FAILURES: f64 = 0.02;
const LOST_AT_ONCE: f64 = 0.02;
const POLL: Duration = Duration::from_secs(5);
const PATIENCE: Duration = Duration::from_secs(30 * 86_400);

#[derive(Debug, clap::Args)]
pub(super) struct Args {
    /// The sizes of the clusters.
    #[arg(long, value_delimiter = ',', default_value = "6,25,100,650", value_parser = clap::value_parser!(u16).range(6..))]
    disks: Vec<u16>,
    /// How many volumes of 64 GiB a disk holds.
    #[arg(long, default_value_t = 290)]
    volumes_per_disk: usize,
    /// For how long disks fail and are replaced, before the triples are counted again.
    #[arg(long, default_value_t = 5)]
    years: u32,
    /// Decides all that is random.
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

#[derive(Clone)]
struct Cluster {
    metadata: Metadata,
    disk_bytes: u64,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    lost: BTreeSet<DiskId>,
    haste: u64,
    /// Until when each disk is reading or writing.
    busy_until: BTreeMap<DiskId, Instant>,
}

struct StandIn(Cluster, DiskId);

pub(super) fn run(args: Args) -> Result<Table> {
    super::on_own_thread(move || {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.enable_time().start_paused(true).build()?.block_on(async {
            let (_world, mut table) = (simulation::enter(args.seed, None), Table::default());
            for &disks in &args.disks {
                measure(disks.into(), &args, &mut table).await?;
            }
            Ok(table)
        })
    })
}

async fn measure(disks: usize, args: &Args, table: &mut Table) -> Result<()> {
    let volumes = disks * args.volumes_per_disk / COPIES;
    let case = &format!("{disks} disks, {volumes} volumes");
    let cluster = Cluster::filled(disks, args.volumes_per_disk).await?;
    table.add(case, "triples as written", cluster.triples().await?);
    cluster.settle().await?;
    let new_triples = cluster.triples().await?;
    table.add(case, "triples once evened out", new_triples);

    let (one_hours, one_bytes) = cluster.lose_and_replace(1, HASTE_WHEN_TIMED).await?;
    table.add(case, "one disk's repair, hours", one_hours);
    table.add(case, "its speed, GB/s", one_bytes / one_hours / 3600e9);
    let at_once = ((disks as f64 * LOST_AT_ONCE).round() as usize).max(1);
    let (hours, bytes) = cluster.lose_and_replace(at_once, HASTE_WHEN_TIMED).await?;
    table.add(case, "the repair of 2% at once, hours", hours);
    table.add(case, "the speed of that, GB/s", bytes / hours / 3600e9);
    for _ in 1..args.years {
        cluster.lose_and_replace(at_once, HASTE_OTHERWISE).await?;
    }
    let triples = cluster.triples().await?;
    table.add(case, "triples after the years", triples);

    let ways = |count: usize| (count * count.saturating_sub(1) * count.saturating_sub(2)) as f64;
    let loss = |triples: f64| -100.0 * (-triples * ways(at_once) / ways(disks)).exp_m1();
    table.add(case, "a loss from 2% at once when new, %", loss(new_triples));
    table.add(case, "the same after the years, %", loss(triples));
    // One of a triple's three disks fails, and then both others before the whole repair has ended.
    let exposed_years =
        (one_hours + Settings::default().repair_after.as_secs_f64() / 3600.0) / 8766.0;
    let yearly = triples * 3.0 * YEARLY_FAILURES * (YEARLY_FAILURES * exposed_years).powi(2);
    table.add(case, "losses one by one in a billion years", yearly * 1e9);
    Ok(())
}

impl Cluster {
    async fn filled(disks: usize, volumes_per_disk: usize) -> Result<Self> {
        let (metadata, _) = Metadata::open(Arc::new(MemoryEngine::default()), 16).await?;
        metadata.raise_format_level().await?;
        let disk_bytes = volumes_per_disk as u64 * VOLUME_BYTES * 5 / 4;
        let cluster = Self { metadata, disk_bytes, state: Arc::default() };
        for number in 0..disks {
            let (machine, zone) = (number.to_string(), (number % COPIES).to_string());
            cluster.add_disk(Site { machine, zone, ..Site::default() }).await?;
        }
        let metadata = &cluster.metadata;
        for _ in 0..FILLING_STEPS {
            let places = Arc::new(MemoryBucket::default());
            let node = Volumes::new(
                metadata.clone(),
                Arc::new(cluster.clone()),
                places,
                Default::default(),
            );
            for _ in 0..disks * volumes_per_disk / COPIES / FILLING_STEPS {
                // Each choice stands for a whole volume on that triple.
                let open = node.choose_volume().await?.context("no volume")?.parse()?;
                let open = VolumeRecord::read(metadata, open).await?.context("no record")?.value;
                let full = VolumeRecord::new(0, [0, 1, 2].map(|it| open.holders[it].disk)).next(0);
                metadata.put(&VolumeRecord::key(metadata, full.id), &full).await?;
            }
            cluster.report_space().await?;
        }
        Ok(cluster)
    }

    async fn add_disk(&self, site: Site) -> Result<()> {
        let space = Space { total_bytes: self.disk_bytes, free_bytes: self.disk_bytes };
        let new = DiskRecord::new(DiskId(random()));
        let record = DiskRecord { site, space, logged_address: Some(String::new()), ..new };
        Ok(self.metadata.put(&DiskRecord::key(record.id), &record).await?)
    }

    /// Open volumes count as empty.
    async fn report_space(&self) -> Result<()> {
        let mut used = BTreeMap::<_, u64>::new();
        for volume in
            VolumeRecord::all(&self.metadata).await?.iter().filter(|it| it.value.is_sealed)
        {
            volume.value.disks().for_each(|disk| *used.entry(disk).or_default() += VOLUME_BYTES);
        }
        for disk in DiskRecord::all(&self.metadata).await? {
            let free_bytes =
                self.disk_bytes.saturating_sub(used.get(&disk.id).copied().unwrap_or(0));
            DiskRecord::change(&self.metadata, disk.id, |it| it.space.free_bytes = free_bytes)
                .await?;
        }
        Ok(())
    }

    async fn triples(&self) -> Result<f64> {
        let volumes = VolumeRecord::all(&self.metadata).await?;
        let triples = volumes.iter().map(|it| BTreeSet::from_iter(it.value.disks()));
        Ok(BTreeSet::from_iter(triples).len() as f64)
    }

    /// Leads until the status has been so twice, and returns for how long it has been copying.
    async fn lead_until(&self, haste: u64, is_done: impl Fn(&Status) -> bool) -> Result<Duration> {
        self.state.lock().expect("nothing panics").haste = haste;
        let usual = Settings::default();
        let settings = Settings {
            repair_after: POLL * 6,
            repair_bytes_per_second: usual.repair_bytes_per_second * haste,
            scrub_interval: Duration::ZERO,
            ..usual
        };
        let (connector, needs) = (Arc::new(self.clone()), Arc::new(self.clone()));
        let repair = Repair::new(self.metadata.clone(), 0, connector, needs, settings);
        let watch = async {
            let (began, mut copying, mut turns_at_rest) = (Instant::now(), Duration::ZERO, 0);
            while turns_at_rest < 3 || began.elapsed() < 3 * settings.repair_after {
                sleep(POLL).await;
                let status = Status::read(&self.metadata).await?;
                copying += POLL * u32::from(status.survey.moving > 0 && !is_done(&status));
                turns_at_rest = if is_done(&status) { turns_at_rest + 1 } else { 0 };
                ensure!(began.elapsed() < PATIENCE, "it does not end: {:?}", status.survey);
                // Only evening out goes by the free space, and it overshoots if that is many copies old.
                if haste == HASTE_OTHERWISE {
                    self.report_space().await?;
                }
            }
            Ok(copying * haste as u32)
        };
        tokio::select! {
            () = repair.run() => unreachable!("it never returns"),
            copying = watch => copying,
        }
    }

    async fn settle(&self) -> Result<()> {
        self.lead_until(HASTE_OTHERWISE, |status| status.survey.moving == 0).await.map(drop)
    }

    /// Returns the hours and bytes of the repair. No two of the disks share a volume, since that needs an operator.
    async fn lose_and_replace(&self, count: usize, haste: u64) -> Result<(f64, f64)> {
        let mut disks = DiskRecord::all(&self.metadata).await?;
        disks.retain(|it| it.state == DiskState::Active);
        disks.sort_by_cached_key(|_| random::<u64>());
        let volumes = VolumeRecord::all(&self.metadata).await?;
        let (mut lost, mut partners, mut bytes) = (Vec::new(), BTreeSet::new(), 0);
        for disk in disks {
            if lost.len() < count && !partners.contains(&disk.id) {
                let held = volumes.iter().filter(|it| it.value.is_complete_on(disk.id));
                bytes += held.clone().count() as u64 * VOLUME_BYTES;
                partners.extend(held.flat_map(|it| it.value.disks()));
                lost.push(disk);
            }
        }
        self.state.lock().expect("nothing panics").lost.extend(lost.iter().map(|it| it.id));
        let took = self.lead_until(haste, |status| status.survey.short_of_copies == 0).await?;
        for disk in lost {
            DiskRecord::change(&self.metadata, disk.id, |it| it.state = DiskState::GivenUp).await?;
            self.add_disk(disk.site).await?;
        }
        self.settle().await?;
        Ok((took.as_secs_f64() / 3600.0, bytes as f64))
    }

    /// When a piece of this volume will have reached `target` from one of the holders.
    fn copied_at(&self, volume: &VolumeRecord, target: DiskId) -> Instant {
        let mut state = self.state.lock().expect("nothing panics");
        let sound =
            volume.holders.iter().filter(|it| it.is_complete && !state.lost.contains(&it.disk));
        let source = sound.min_by_key(|_| random::<u64>()).map(|it| it.disk);
        let speed = (DISK_BYTES_PER_SECOND * state.haste) as f64;
        let time = Duration::from_secs_f64((VOLUME_BYTES / OBJECTS) as f64 / speed);
        let book = |disk| {
            let until = state.busy_until.entry(disk).or_insert_with(Instant::now);
            *until = Instant::now().max(*until) + time;
            *until
        };
        source.into_iter().chain([target]).map(book).max().expect("there is a target")
    }
}

impl Connector for Cluster {
    fn connect(&self, record: &DiskRecord) -> Arc<dyn Disk> {
        Arc::new(StandIn(self.clone(), record.id))
    }
}

#[tessera_runtime::boxed]
impl Needs for Cluster {
    async fn need_of(&self, _: &str) -> tessera_disk::Result<Need> {
        Ok(Need::Live)
    }
}

#[tessera_runtime::boxed]
impl Line for StandIn {
    async fn call(&self, request: Request, _: Payload) -> tessera_disk::Result<(Reply, Payload)> {
        let &Self(ref cluster, id) = self;
        if cluster.state.lock().expect("nothing panics").lost.contains(&id) {
            return Err(Error::unavailable("it is lost"));
        }
        let record = async |volume| {
            let found = VolumeRecord::read(&cluster.metadata, volume).await?;
            found.map(|it| it.value).ok_or(Error::NotHeld { volume })
        };
        let reply = match request {
            Request::Describe => {
                let (store, epoch, site, space, start) = Default::default();
                Reply::Description(Description {
                    id,
                    store,
                    epoch,
                    marks: 0,
                    site,
                    space,
                    is_proved: true,
                    start,
                })
            }
            Request::Load { .. } => Reply::Load(Default::default()),
            Request::Follow { volume, .. } => Reply::Record(record(volume).await?),
            Request::List { volume, .. } => {
                let count = if record(volume).await?.is_complete_on(id) { OBJECTS } else { 0 };
                Reply::Listing(
                    (0..count).map(|it| (it.to_string(), VOLUME_BYTES / OBJECTS)).collect(),
                )
            }
            Request::Mend { volume, .. } => {
                sleep_until(cluster.copied_at(&record(volume).await?, id)).await;
                Reply::Mended(Mended::WasMissing)
            }
            other => return Err(Error::invalid(format!("a stand-in cannot {}", other.name()))),
        };
        Ok((reply, Payload::new()))
    }
}
