//! Strikes the processes of a stage, repairs them, and records when.

mod cells;
pub(crate) mod disk;
mod groups;
pub(crate) mod holders;
mod lies;
mod mistakes;
pub(crate) mod network;
mod orders;
mod overload;
mod plan;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::{OptionFuture, join_all};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rustix::process::Signal;
use tokio::sync::RwLock;
use tokio::time::{Instant, sleep};

use self::disk::Disk;
use self::network::Network;
pub use self::plan::Kind;
use crate::history::{Fault, Recorder, address_of};
use crate::stage::{Member, Role, Stage, sandbox};

/// A process notices a change of its clock file within this time.
const CLOCK_LAG: Duration = Duration::from_secs(3);
const CLOCK_JUMPS: [&str; 6] = ["+90s", "-90s", "+2h", "-2h", "+40d", "-40d"];

/// The source of all faults.
pub(crate) struct Nemesis<'a> {
    stage: &'a Stage,
    recorder: &'a Recorder,
    kinds: Vec<Kind>,
    network: Option<Network>,
    /// By data directory, which the nodes of an embedded store share.
    disks: BTreeMap<PathBuf, Disk>,
    /// When a fault that is in progress on a member finished damaging the only copy of packs.
    damaged_us: Mutex<BTreeMap<String, u64>>,
    /// A fault that strikes everything holds this alone.
    turn: RwLock<()>,
    /// For each etcd group. It is not founded again while one of its members is struck.
    group_turns: Vec<tokio::sync::Mutex<()>>,
    /// The storage daemon or disk server whose disk was damaged first, in any round.
    bad_disk: OnceLock<String>,
}

impl<'a> Nemesis<'a> {
    /// Gets ready for these kinds of fault, or for those of them that the machine allows. Nothing on the
    /// stage may have started yet.
    pub(crate) async fn prepare(
        stage: &'a Stage,
        recorder: &'a Recorder,
        mut kinds: Vec<Kind>,
    ) -> Result<Self> {
        let tools = lab_tools::saboteurs()?;
        let has_loop_devices = std::path::Path::new("/dev/loop-control").exists();
        kinds.retain(|kind| {
            let needs_root = kind.needs_own_network() || kind.needs_own_disks();
            let possible =
                !needs_root || sandbox::inside() && (has_loop_devices || !kind.needs_own_disks());
            if !possible {
                eprintln!(
                    "leaving out {}: it needs root, namespaces and loop devices",
                    kind.name()
                );
            }
            possible
        });
        let struck_by = |kind: Kind| {
            stage
                .members
                .iter()
                .filter(move |member| kind.applies(member.role, stage.is_embedded()))
        };
        let groups = stage.cluster().map_or(0, |cluster| cluster.etcd_group_count());
        let mut nemesis = Self {
            stage,
            recorder,
            kinds,
            network: None,
            disks: BTreeMap::new(),
            damaged_us: Mutex::default(),
            bad_disk: OnceLock::new(),
            turn: RwLock::new(()),
            group_turns: (0..groups).map(|_| Default::default()).collect(),
        };
        if nemesis.kinds.iter().any(|kind| kind.needs_own_disks()) {
            for member in struck_by(Kind::PowerLoss) {
                if let Entry::Vacant(entry) = nemesis.disks.entry(member.data.clone()) {
                    let image = stage.control_file(member, "image");
                    entry.insert(Disk::create(&member.data, image, &tools).await?);
                }
            }
        }
        if nemesis.kinds.contains(&Kind::ClockJump) {
            struck_by(Kind::ClockJump).try_for_each(|member| nemesis.set_clock(member, "+0"))?;
        }
        if nemesis.kinds.iter().any(|kind| kind.needs_own_network()) {
            let names = stage.members.iter().map(|member| member.name.clone()).collect();
            nemesis.network = Some(Network::start(names, &stage.folder, &tools).await?);
        }
        Ok(nemesis)
    }

    /// Strikes until `end`, and returns once everything is repaired.
    pub(crate) async fn run(&self, seed: u64, end: Instant) -> Result<()> {
        let mut seeds = StdRng::seed_from_u64(!seed);
        let lanes = plan::LANES.map(|roles| self.lane(roles, StdRng::from_rng(&mut seeds), end));
        let regrouping = self.keep_regrouping(StdRng::from_rng(&mut seeds), end);
        let (struck, regrouped) = tokio::join!(join_all(lanes), regrouping);
        struck.into_iter().chain([regrouped]).collect()
    }

    /// Deals from a shuffled deck, so that every fault comes once before any comes twice.
    async fn lane(&self, roles: &[Role], mut random: StdRng, end: Instant) -> Result<()> {
        let mut deck = Vec::new();
        for &role in roles.iter().filter(|&&role| !self.stage.with_role(role).is_empty()) {
            let kinds =
                self.kinds.iter().filter(|kind| kind.applies(role, self.stage.is_embedded()));
            deck.extend(kinds.map(|&kind| (kind, role)));
        }
        deck.shuffle(&mut random);
        // A disk can be refilled long after its daemon serves again, so all damage goes to one.
        let keepers = [Role::Osd, Role::Disk].map(|role| self.stage.with_role(role)).concat();
        let bad_disk = keepers.choose(&mut random).copied();
        for &(kind, role) in deck.iter().cycle() {
            // Nodes have the most kinds of fault, and a fault elsewhere tends to stall them all.
            let longest_rest_s = if matches!(role, Role::Node | Role::Disk) { 4.0 } else { 14.0 };
            let rested =
                Instant::now() + Duration::from_secs_f64(random.random_range(1.0..longest_rest_s));
            if rested >= end {
                break;
            }
            tokio::time::sleep_until(rested).await;
            let member = match bad_disk {
                Some(disk) if role == disk.role && kind.needs_the_bad_disk(role) => {
                    let bad = self.bad_disk.get_or_init(|| disk.name.clone());
                    self.stage.members.iter().find(|it| it.name == *bad).expect("it is a member")
                }
                _ => *self.stage.with_role(role).choose(&mut random).expect("the role is present"),
            };
            self.inflict(kind, member, &mut random).await?;
        }
        Ok(())
    }

    /// Cuts all power once more, if this machine can and the run has blackouts.
    pub(crate) async fn black_out(&self, seed: u64) -> Result<()> {
        if !self.kinds.contains(&Kind::Blackout) {
            return Ok(());
        }
        let node = self.stage.with_role(Role::Node)[0];
        self.inflict(Kind::Blackout, node, &mut StdRng::seed_from_u64(seed)).await
    }

    /// Strikes, repairs, and records the fault.
    async fn inflict(&self, kind: Kind, member: &Member, random: &mut StdRng) -> Result<()> {
        let _turn = match kind.strikes_everything() {
            true => (Some(self.turn.write().await), None),
            false => (None, Some(self.turn.read().await)),
        };
        let group_turn = self.stage.etcd_group_of(member).map(|it| self.group_turns[it].lock());
        let _group_turn = OptionFuture::from(group_turn).await;
        self.expect_running(member).await?;
        let (role, target) = match kind.strikes_everything() {
            _ if kind.is_hidden() => ("operator".to_owned(), "a cell".to_owned()),
            true => ("all".to_owned(), "everything".to_owned()),
            false if kind.strikes_two_disks() => ("two-disks".to_owned(), member.name.clone()),
            false => (member.role.name().to_owned(), member.name.clone()),
        };
        eprintln!("  {} of {target}", kind.name());
        let start_us = self.recorder.now_us();
        let struck = self.strike(kind, member, random).await;
        let end_us = self.recorder.now_us();
        let damaged_us = self.damaged_us.lock().remove(&member.name);
        self.recorder.fault(Fault {
            kind: kind.name(),
            role,
            target,
            servers: self.gateways_struck(kind, member),
            start_us,
            end_us,
            damaged_us,
        });
        struck.with_context(|| format!("{} of {}", kind.name(), member.name))
    }

    /// The nodes of an embedded store share one disk, so a fault of that disk strikes them all.
    /// A node that is started by mistake is no gateway of the run, and so excuses nothing.
    /// Nor does an overload, in which only the crowd's downloads may be slow.
    fn gateways_struck(&self, kind: Kind, member: &Member) -> Vec<String> {
        if matches!(kind, Kind::EmptyBucket | Kind::CopiedStore | Kind::Overload) {
            return Vec::new();
        }
        let strikes_the_disk =
            kind.needs_own_disks() || kind.damages_a_disk() || kind == Kind::FrozenThroughRestore;
        let is_struck = |node: &Member| {
            node.name == member.name || strikes_the_disk && node.data == member.data
        };
        let gateways =
            self.stage.with_role(Role::Node).into_iter().zip(&self.stage.access.gateways);
        gateways.filter(|(node, _)| is_struck(node)).map(|(_, url)| address_of(url)).collect()
    }

    /// An engine may give up under another's fault, for its supervisor to restart. A node may not.
    pub(crate) async fn expect_running(&self, member: &Member) -> Result<()> {
        if self.stage.pid(member).is_none() {
            ensure!(member.role != Role::Node, "{} ended by itself: see its log", member.name);
            self.stage.revive(&[member]).await?;
        }
        Ok(())
    }

    async fn strike(&self, kind: Kind, member: &Member, random: &mut StdRng) -> Result<()> {
        let stage = self.stage;
        let brief = Duration::from_secs_f64(random.random_range(0.0..3.0));
        let long = Duration::from_secs_f64(random.random_range(2.0..15.0));
        match kind {
            Kind::Restart => stage.drain(member).await?,
            Kind::Kill => {
                stage.kill(&[member]).await?;
                sleep(brief).await;
            }
            Kind::Pause => {
                stage.signal(member, Signal::STOP);
                sleep(long).await;
                stage.signal(member, Signal::CONT);
            }
            Kind::Partition | Kind::OneWayPartition => {
                let network = self.network.as_ref().expect("it was prepared");
                let links = self.links(kind, member, random).into_iter();
                let links = Vec::from_iter(links.map(|(from, to)| (&*from.name, &*to.name)));
                network.cut(&member.name, &links).await?;
                sleep(long).await;
                network.heal(&member.name).await?;
            }
            Kind::OldDisk => {
                let snapshot = stage.control_file(member, "snapshot");
                if member.role == Role::Disk {
                    holders::await_repair(stage).await?;
                }
                copy_while_frozen(stage, member, &snapshot).await?;
                if member.role == Role::Osd {
                    // Only a copy from before the daemon's last start is promised to be noticed.
                    stage.kill(&[member]).await?;
                    stage.revive(&[member]).await?;
                }
                sleep(long / 2).await;
                stage.kill(&[member]).await?;
                disk::copy(&snapshot, &member.data).await?;
                disk::empty(&snapshot).await?;
            }
            Kind::EmptyDisk if member.role == Role::Disk => {
                holders::lose_one(stage, member).await?
            }
            Kind::EmptyDisk => {
                stage.kill(&[member]).await?;
                disk::empty(&member.data).await?;
            }
            Kind::NewAddress => {
                stage.kill(&[member]).await?;
                disk::empty(&member.data).await?;
                stage.cluster().context("it is in no cluster")?.change_address(&member.name)?;
                stage.revive(&[member]).await?;
            }
            Kind::Regroup => unreachable!("it is in no deck"),
            Kind::FullDisk => self.fill_disk(member, long / 2).await?,
            Kind::FlippedBits if stage.is_embedded() => {
                // These are the only copies, so the bits flip back. Meanwhile they must neither
                // be served nor spread.
                let flips = disk::rot(&member.data.join("objects"), random);
                self.damaged_us.lock().insert(member.name.clone(), self.recorder.now_us());
                sleep(long / 2).await;
                flips.iter().for_each(|(path, offset)| _ = disk::flip(path, *offset));
            }
            Kind::FlippedBits if member.role == Role::Node => {
                disk::rot(&member.data, random);
                sleep(brief).await;
            }
            Kind::FlippedBits => {
                // It serves from the bad disk, which is then replaced, lest two be bad at once.
                disk::rot(&member.data, random);
                sleep(long).await;
                if member.role == Role::Disk {
                    return holders::lose_one(stage, member).await;
                }
                stage.kill(&[member]).await?;
                disk::empty(&member.data).await?;
            }
            Kind::ClonedDisk => holders::run_a_clone(stage, member, long).await?,
            Kind::WrongKeys => holders::mistype_keys(stage, member, long).await?,
            Kind::SwappedDisks => {
                holders::swap(stage, [member, holders::another(stage, member, random)], long)
                    .await?
            }
            Kind::TwoDisksLost | Kind::LossDuringRepair => {
                let both = [member, holders::another(stage, member, random)];
                holders::lose_two(stage, both, kind == Kind::TwoDisksLost, random).await?
            }
            Kind::ClockJump => {
                self.set_clock(member, CLOCK_JUMPS.choose(random).expect("there are jumps"))?;
                sleep(long).await;
                self.set_clock(member, "+0")?;
                sleep(CLOCK_LAG).await;
            }
            Kind::PowerLoss => self.lose_power(&self.users_of_disk(member), brief).await?,
            Kind::Blackout => self.lose_power(&Vec::from_iter(&stage.members), brief).await?,
            Kind::Overload => {
                let nodes = stage.with_role(Role::Node).into_iter();
                let mut gateways = nodes.zip(&stage.access.gateways);
                let (_, url) = gateways.find(|it| it.0.name == member.name).expect("it is a node");
                overload::crowd(url, &stage.access.outsider_token, self.kinds == [kind]).await?
            }
            Kind::FalseDenial
            | Kind::StaleRefs
            | Kind::EmptyRefs
            | Kind::ShiftedPages
            | Kind::EmptyHub
            | Kind::LostRole
            | Kind::ShortTrees
            | Kind::ShiftedTrees
            | Kind::StaleTrees => lies::tell(stage, kind, long / 2).await?,
            Kind::EmptyBucket => mistakes::give_an_empty_bucket(stage).await?,
            Kind::CopiedStore => mistakes::collect_from_a_copy(stage, long / 2).await?,
            Kind::FrozenThroughRestore => mistakes::restore_around(stage, member, long / 4).await?,
            Kind::Restore => mistakes::restore_cluster(stage).await?,
            Kind::CellOutage => cells::black_out(stage, member, 2 * long).await?,
            Kind::CellDrain => cells::drain(stage, member, long).await?,
            Kind::LostCell => cells::destroy_last(stage).await?,
        }
        if matches!(kind, Kind::Kill | Kind::Restart | Kind::OldDisk | Kind::EmptyDisk) {
            stage.revive(&[member]).await?;
        }
        self.expect_running(member).await
    }

    /// The directions in which packets are to be lost.
    fn links(
        &self,
        kind: Kind,
        member: &'a Member,
        random: &mut StdRng,
    ) -> Vec<(&'a Member, &'a Member)> {
        let share = if random.random_bool(0.6) { 1.0 } else { 0.5 };
        let outward = random.random();
        let mut links = Vec::new();
        for other in self.stage.members.iter().filter(|other| other.name != member.name) {
            if random.random_bool(share) {
                links.extend((kind == Kind::Partition || outward).then_some((member, other)));
                links.extend((kind == Kind::Partition || !outward).then_some((other, member)));
            }
        }
        links
    }

    async fn fill_disk(&self, member: &Member, length: Duration) -> Result<()> {
        let (disk, end) = (&self.disks[&member.data], Instant::now() + length);
        // Whatever is freed meanwhile is taken too.
        while Instant::now() < end {
            disk.fill()?;
            sleep(Duration::from_millis(200)).await;
        }
        disk.make_room()
    }

    fn set_clock(&self, member: &Member, offset: &str) -> Result<()> {
        let draft = self.stage.control_file(member, "draft");
        std::fs::write(&draft, offset)?;
        Ok(std::fs::rename(draft, self.stage.control_file(member, "clock"))?)
    }

    async fn lose_power(&self, members: &[&Member], outage: Duration) -> Result<()> {
        let hit = self
            .disks
            .iter()
            .filter(|(data, _)| members.iter().any(|member| member.data == **data));
        // The processes stop first, for none would live to see the errors of a dead disk.
        self.stage.kill(members).await?;
        for (_, disk) in hit {
            disk.cut_power()?;
            disk.restore_power().await?;
        }
        sleep(outage).await;
        self.stage.revive(members).await
    }

    fn users_of_disk(&self, member: &Member) -> Vec<&'a Member> {
        self.stage.members.iter().filter(|other| other.data == member.data).collect()
    }
}

/// Copies a member's disk as it is at one instant.
async fn copy_while_frozen(stage: &Stage, member: &Member, to: &Path) -> Result<()> {
    stage.signal(member, Signal::STOP);
    // The process takes a moment to stop.
    sleep(Duration::from_millis(200)).await;
    let copied = disk::copy(&member.data, to).await;
    stage.signal(member, Signal::CONT);
    copied
}
