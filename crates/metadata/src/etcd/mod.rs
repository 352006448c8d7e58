//! The engine for clusters: partitions dealt out over independent etcd groups.
//!
//! A call waits in a [`lane`], and travels in one of the [`batches`]. Its [`group`] sends writes to the
//! [`leader`], or else to any [`member`] that answers. Reads are answered by [`pairs`] of members that show
//! equal [`stamps`]. If no two agree, a read is [`unanimous`] or goes through the log. Every retry has a
//! [`backoff`]. All of this is safe only if every start of a member passes its guard (`tessera-etcd-guard`).
//!
//! No [`answer`] is trusted as it stands. It must be from the group that the node has joined ([`group_identity`]),
//! and from a member on its [`roster`], and a second member must [`confirm`] what one has read.
//! The [`receipts`] of two members must agree on what became of a commit.
//! Where they differ, [`checksums`] decide the [`disputes`] that counting cannot.
//! [`checkpoints`] keep each group's progress outside it, [`runs`] count each process's writes, a
//! [`fence`] stops those that it has given up on, and [`inspection`] tells the operator.
//! [`neighbours`] keep [`sightings`] of each other's progress. A group at its [`quota`] takes only the work that makes room.

mod answer;
mod backoff;
mod batcher;
pub(crate) mod batches;
mod checkpoints;
pub(crate) mod checksums;
mod confirm;
mod divergence;
mod fence;
mod group;
mod group_identity;
mod inspection;
mod label;
mod leader;
pub(crate) mod member;
mod metrics;
mod multi_scan;
mod neighbours;
mod pages;
mod pairs;
pub(crate) mod quota;
mod receipts;
pub(crate) mod roster;
mod runs;
mod stamps;
mod unanimous;
mod watermarks;
pub mod wire;

use std::collections::HashSet;
use std::convert::Infallible;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use serde::{Deserialize, Serialize};
use tessera_runtime::Reserve;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout, timeout_at};

use self::batcher::Lane;
use self::batches::{Commits, Gets, Scans, Terms};
use self::checkpoints::Checkpoints;
use self::group::{Freshness, Group};
use self::group_identity::Joined;
pub use self::member::EtcdTls;
use self::member::Member;
use self::metrics::Metrics;
use self::neighbours::Neighbours;
use self::runs::Run;
use crate::engine::{Change, Engine, Entry, Page, Verdict};
use crate::{BucketedEngine, Error, FormatLevel, Partition, Position, ProgressWitness, Result};

/// How long a group may take: many elections, or a restart of all its members.
const DEADLINE: Duration = Duration::from_secs(20);

/// The same with the wait in a lane. It is longer, so that the group's own error is reported.
const CALL_DEADLINE: Duration = Duration::from_secs(22);

/// Where the etcd groups are.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EtcdSettings {
    /// The client URLs of each group's members. The number and order of groups never change.
    pub groups: Vec<Vec<String>>,
    /// Tables to keep [several records to a key](BucketedEngine). The list never changes.
    // At 6.25 million records, a member took 2.8 GiB in place of 5.5, and restarted in 14 s in
    // place of 102. It is off because a small store gains nothing, and it costs a quarter of the
    // swaps and a third more disk. Name `pack` and `hint` when creating a store whose groups will
    // hold millions of records (journal/metadata-size.md).
    #[serde(default)]
    pub bucketed_tables: Vec<String>,
    /// Needed for `https://` URLs.
    // It keeps whoever reaches etcd's ports from reading and changing the metadata. It is off
    // because only the operator has certificates. Set it, and the guards' too, unless that network
    // is private. Its cost was not measured (journal/bugs/plain_peer_ports_pass_for_tls.md).
    pub tls: Option<EtcdTls>,
    /// Whether a read asks the third member at once, and not only when one of two is late.
    // It took a quarter off the p90 of a pull's wait for metadata. It costs etcd half as much again for
    // each read, so only front gateways set it (journal/short-pulls.md).
    #[serde(skip)]
    pub asks_all_members: bool,
}

impl EtcdSettings {
    /// Fails if a group is empty, a URL is repeated, or a URL or a TLS file cannot be used. It sends nothing.
    pub fn check(&self) -> Result<()> {
        if self.groups.is_empty() || self.groups.iter().any(Vec::is_empty) {
            let cause = "name at least one etcd group, and a member of each".into();
            return Err(Error::Misconfigured { cause });
        }
        let mut seen = HashSet::new();
        if let Some(url) = self.groups.iter().flatten().find(|url| !seen.insert(*url)) {
            let cause = format!("the etcd groups name {url} more than once; name each member once");
            return Err(Error::Misconfigured { cause });
        }
        let mut urls = self.groups.iter().flatten();
        urls.try_for_each(|url| Member::new(url, self.tls.as_ref()).map(drop))
    }

    async fn join(&self, number: usize) -> Result<(Vec<Member>, Joined)> {
        let count = self.groups.len();
        let Some(urls) = number.checked_sub(1).and_then(|place| self.groups.get(place)) else {
            let cause = format!("the etcd groups are numbered from 1 to {count}");
            return Err(Error::Misconfigured { cause });
        };
        let members = urls.iter().map(|url| Member::new(url, self.tls.as_ref()));
        let members: Vec<_> = members.collect::<Result<_>>()?;
        let bucketing: String =
            self.bucketed_tables.iter().map(|table| format!(" bucketing {table}")).collect();
        let place = format!("etcd group {number} of {count}{bucketing}");
        let joined = Joined::join(&members, number, &place, Run::new(number), DEADLINE).await?;
        Ok((members, joined))
    }
}

/// An [`Engine`] on etcd. Partition `p` lives in group `p` modulo the number of groups.
#[derive(Clone)]
pub struct EtcdEngine {
    groups: Arc<[Lanes]>,
    freshness: Freshness,
    metrics: Metrics,
    has_newest_format: Arc<AtomicBool>,
    witness: Arc<OnceLock<Arc<dyn ProgressWitness>>>,
    /// The tasks that look after each group. They end when the engine is dropped.
    background: Arc<Mutex<JoinSet<Infallible>>>,
}

/// Reads do not queue behind commits, nor gets behind scans.
struct Lanes {
    group: Arc<Group>,
    gets: Arc<Lane<Gets>>,
    /// Work in the background reads hundreds of records at once, and no request should wait for those.
    background_gets: Arc<Lane<Gets>>,
    scans: Arc<Lane<Scans>>,
    commits: Arc<Lane<Commits>>,
}

impl EtcdEngine {
    /// Reaches every group, and checks that each has the place and the format that it had at first,
    /// has no more than three members, and is all that its URLs lead to.
    pub async fn connect(settings: EtcdSettings) -> Result<Arc<dyn Engine>> {
        settings.check()?;
        let metrics = Metrics::default();
        let join = async |number: usize| {
            let (members, joined) = settings.join(number).await?;
            let group = Arc::new(Group::new(members, joined, DEADLINE, metrics.clone()));
            if settings.asks_all_members {
                group.pairs.ask_all_at_once();
            }
            let mut problems = inspection::renew_and_inspect(&group).await.into_iter();
            group.read(Vec::new(), Freshness::Linearizable, Duration::ZERO).await?;
            let is_bearable = |problem: &Error| {
                matches!(
                    problem,
                    Error::OverQuota { .. }
                        | Error::MembersDisagree { .. }
                        | Error::MemberDown { .. }
                )
            };
            if let Some(problem) = problems.find(|problem| !is_bearable(problem)) {
                return Err(problem);
            }
            Ok(Lanes {
                gets: Lane::new(group.clone(), metrics.gets.clone()),
                background_gets: Lane::new(group.clone(), metrics.gets.clone()),
                scans: Lane::new(group.clone(), metrics.scans.clone()),
                commits: Lane::new(group.clone(), metrics.commits.clone()),
                group,
            })
        };
        let groups = future::try_join_all((1..=settings.groups.len()).map(join)).await?;
        let inspect =
            |lanes: &Lanes| inspection::keep_inspecting(lanes.group.clone(), groups.len());
        let mut background: JoinSet<_> = groups.iter().map(inspect).collect();
        background.extend(groups.iter().map(|lanes| leader::keep_following(lanes.group.clone())));
        background
            .extend(groups.iter().map(|lanes| divergence::keep_deciding(lanes.group.clone())));
        let engine = Self {
            background: Arc::new(Mutex::new(background)),
            groups: groups.into(),
            freshness: Freshness::Linearizable,
            metrics,
            has_newest_format: Arc::default(),
            witness: Arc::default(),
        };
        Neighbours::introduce(&engine.all_groups());
        Ok(Arc::new(BucketedEngine::new(Arc::new(engine), &settings.bucketed_tables)))
    }

    /// Lets the group with this `number`, counted from 1, answer again although it has lost writes.
    /// Nodes that are running can no longer use it. A node that starts will stop it again, unless the
    /// store has meanwhile been given a new witness.
    pub async fn accept_loss(settings: &EtcdSettings, number: usize) -> Result<()> {
        let (members, joined) = settings.join(number).await?;
        let request = joined.relabelling();
        let calls = members.iter().map(|member| Box::pin(member.txn(request.clone())));
        match timeout(DEADLINE, future::select_ok(calls)).await {
            Ok(Ok(_)) => Ok(()),
            _ => Err(too_slow()),
        }
    }

    fn checkpoints(&self, witness: &Arc<dyn ProgressWitness>) -> Vec<Checkpoints> {
        let of =
            |lanes: &Lanes| Checkpoints { group: lanes.group.clone(), witness: witness.clone() };
        self.groups.iter().map(of).collect()
    }

    fn all_groups(&self) -> Vec<Arc<Group>> {
        self.groups.iter().map(|lanes| lanes.group.clone()).collect()
    }

    fn lanes(&self, partition: Partition) -> &Lanes {
        &self.groups[usize::from(partition.0) % self.groups.len()]
    }
}

#[async_trait]
impl Engine for EtcdEngine {
    async fn get_many(&self, partition: Partition, keys: Vec<Bytes>) -> Result<Vec<Option<Entry>>> {
        let Lanes { gets, background_gets, .. } = self.lanes(partition);
        let lane = if tessera_runtime::phase::is_in_request() { gets } else { background_gets };
        let call = lane.call((partition, keys, self.freshness));
        timeout(CALL_DEADLINE, call).await.map_err(|_| too_slow())??
    }

    async fn scan(
        &self,
        partition: Partition,
        range: Range<Bytes>,
        limit: usize,
    ) -> Result<Vec<(Bytes, Entry)>> {
        // To etcd, a limit of zero is no limit.
        if limit == 0 {
            return Ok(Vec::new());
        }
        let call = self.lanes(partition).scans.call((partition, range, limit, self.freshness));
        timeout(CALL_DEADLINE, call).await.map_err(|_| too_slow())??
    }

    fn scan_pages(&self, partition: Partition, range: Range<Bytes>) -> BoxStream<'_, Result<Page>> {
        pages::pages(&self.lanes(partition).group, partition, range)
    }

    async fn scan_each(
        &self,
        partitions: &[Partition],
        range: Range<Bytes>,
        limit: usize,
    ) -> Result<Vec<Page>> {
        let scans = multi_scan::scan_each(self, partitions, range, limit);
        timeout(CALL_DEADLINE, scans).await.map_err(|_| too_slow())?
    }

    /// A group needs most of its members, so it is as silent as the middle one.
    fn group_silences(&self) -> Vec<Duration> {
        let middle = |Lanes { group, .. }: &Lanes| {
            let mut silences = Vec::from_iter(group.members.iter().map(Member::silence));
            *silences.select_nth_unstable(group.members.len() / 2).1
        };
        self.groups.iter().map(middle).collect()
    }

    async fn commit(&self, partition: Partition, change: Change) -> Result<Verdict> {
        let Lanes { group, commits, .. } = self.lanes(partition);
        let (fence, change) = (&group.joined.run.fence, Arc::new(change));
        let deadline = Instant::now() + CALL_DEADLINE;
        loop {
            let round = fence.round();
            let terms = Terms { round, makes_room: Reserve::is_open() };
            let call = timeout_at(deadline, commits.call((partition, change.clone(), terms)));
            if let Some(verdict) = call.await.unwrap_or(Ok(Some(Verdict::Unknown)))? {
                if verdict == Verdict::Unknown {
                    fence.end(round);
                }
                return Ok(verdict);
            }
        }
    }

    fn glancing(&self) -> Option<Arc<dyn Engine>> {
        Some(Arc::new(Self { freshness: Freshness::Stale, ..self.clone() }))
    }

    async fn format_level(&self) -> Result<FormatLevel> {
        let mut lowest = FormatLevel::NEWEST;
        if self.has_newest_format.load(Relaxed) {
            return Ok(lowest);
        }
        for Lanes { group, .. } in self.groups.iter() {
            lowest = lowest.min(group.format_level().await?);
            if lowest == FormatLevel::ONE {
                break;
            }
        }
        self.has_newest_format.fetch_or(lowest == FormatLevel::NEWEST, Relaxed);
        Ok(lowest)
    }

    /// The first group has the heartbeats. So if this stops halfway, the older nodes fall silent, and
    /// another node does the rest.
    async fn raise_format_level(&self) -> Result<()> {
        for Lanes { group, .. } in self.groups.iter() {
            group.write(vec![group.joined.raising_level()]).await?;
            if group.format_level().await? < FormatLevel::NEWEST {
                return Err(Error::Unsettled.repeatable());
            }
        }
        Ok(())
    }

    async fn use_witness(&self, witness: Arc<dyn ProgressWitness>) -> Result<()> {
        let checkpoints = self.checkpoints(&witness);
        future::try_join_all(checkpoints.iter().map(Checkpoints::compare)).await?;
        future::try_join_all(checkpoints.iter().map(Checkpoints::compare_with_own_disk)).await?;
        neighbours::compare(&self.all_groups()).await?;
        assert!(self.witness.set(witness).is_ok(), "an engine has one witness");
        self.background.lock().extend(checkpoints.iter().map(|it| it.run_file().keep_writing()));
        self.background.lock().extend(checkpoints.into_iter().map(Checkpoints::keep_publishing));
        Ok(())
    }

    async fn confirm_current(&self) -> Result<()> {
        if let Some(witness) = self.witness.get() {
            future::try_join_all(self.checkpoints(witness).iter().map(Checkpoints::compare))
                .await?;
        }
        for Lanes { group, .. } in self.groups.iter() {
            if let Some(dispute) = group.disputes.all().first() {
                return Err(inspection::disagreement(group, dispute));
            }
        }
        Ok(())
    }

    async fn check_replicas(&self) -> Result<()> {
        let checks = self.groups.iter().map(|lanes| checksums::find_two_sound(&lanes.group));
        future::try_join_all(checks).await.map(drop)
    }

    fn position(&self, partition: Partition) -> Option<Position> {
        Some(self.lanes(partition).group.joined.run.position())
    }

    async fn has_reached(&self, position @ Position { run, .. }: Position) -> Result<bool> {
        let mut groups = self.groups.iter().map(|lanes| &lanes.group);
        let Some(group) = groups.find(|group| group.number() == runs::group_of(run)) else {
            return Ok(false);
        };
        runs::has_reached(group, position).await
    }

    async fn problems(&self) -> Vec<String> {
        let inspections = self.groups.iter().map(|lanes| inspection::inspect(&lanes.group));
        future::join_all(inspections).await.iter().flatten().map(Error::to_string).collect()
    }

    fn register_metrics(&self, registry: &mut Registry) {
        self.metrics.register(registry);
    }
}

fn too_slow() -> Error {
    Error::Unavailable { cause: "etcd did not answer in time".into() }
}
