//! A node's part in the [list of running nodes](crate::membership): reading it, and owning it.
//!
//! The read that it makes each second also brings the signal of new orders, and shows that the
//! metadata store answers. An idle node makes no other call as often.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use tessera_jobs::{SignalReader, answering_partitions};
use tessera_metadata::{FormatLevel, Metadata, Partition, Version};
use tessera_runtime::{fault, random};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::membership::{Edition, Member, Members, Published};
use crate::{Admin, NodeState, Result, Upgrade};

const POLL: Duration = Duration::from_secs(1);
/// For how long a read that succeeded shows that the store answers, from when it began.
const POLL_LIFETIME: Duration = Duration::from_millis(2500);
/// How often the owner reads the heartbeats. In a small cluster, a node that changes does so itself.
const SURVEY_WHEN_SMALL: Duration = Duration::from_secs(5);
const SURVEY_WHEN_LARGE: Duration = Duration::from_secs(2);
/// How long a node of a large cluster leaves the owner to correct the list.
const OWNERS_TIME: Duration = Duration::from_millis(2900);
/// How often a node looks at the owner's heartbeat.
const OWNER_CHECK: Duration = Duration::from_secs(10);
/// How long nodes get to move their heartbeats out of a group that has failed.
const TIME_TO_MOVE: Duration = Duration::from_secs(20);
/// Beside nodes of an older release, each reads every heartbeat. So a large cluster looks less often.
const PAUSE_PER_NODE: Duration = Duration::from_millis(100);

/// What this node knows of the list.
pub(crate) struct MembershipWatch {
    published: watch::Sender<Published>,
    /// When the last read of the edition that succeeded began.
    polled_at: Mutex<Option<Instant>>,
    /// Since when this node's surveys have lacked a partition.
    incomplete_since: Mutex<Option<Instant>>,
    /// Told when this node has stored a heartbeat.
    pub(crate) heartbeats: Notify,
    known_gateways: Gauge,
}

impl MembershipWatch {
    pub(crate) fn new(registry: &mut Registry) -> Self {
        let (published, polled_at, incomplete_since, heartbeats, known_gateways) =
            Default::default();
        let new = Self { published, polled_at, incomplete_since, heartbeats, known_gateways };
        let help = "The gateways that this node takes to be running, itself included";
        registry.register("known_gateways", help, new.known_gateways.clone());
        new
    }

    pub(crate) fn members(&self) -> Arc<Members> {
        self.published.borrow().members.clone()
    }

    fn current(&self) -> Published {
        self.published.borrow().clone()
    }

    /// Lists that are not published all have the first edition.
    fn adopt(&self, list: Published) {
        self.published.send_if_modified(|current| {
            let is_later = list.edition > current.edition
                || list.edition == current.edition && list.members != current.members;
            if is_later {
                self.known_gateways.set(list.members.gateways().count() as i64);
                *current = list;
            }
            is_later
        });
    }

    async fn fetch(&self, metadata: &Metadata, partition: Partition) -> Result<()> {
        Published::read(metadata, partition).await.map(|list| self.adopt(list))
    }
}

/// Waits for new lists.
pub struct MemberUpdates(watch::Receiver<Published>);

#[tessera_runtime::boxed]
impl MemberUpdates {
    /// The list as it is now.
    pub fn current(&self) -> Arc<Members> {
        self.0.borrow().members.clone()
    }

    /// The list, once it is another than this last returned.
    pub async fn next(&mut self) -> Arc<Members> {
        self.0.changed().await.expect("a node outlives its tasks");
        self.0.borrow_and_update().members.clone()
    }
}

#[tessera_runtime::boxed]
impl Admin {
    /// The running nodes, as this one last heard.
    pub fn members(&self) -> Arc<Members> {
        self.0.following.members()
    }

    /// Every later list.
    pub fn member_updates(&self) -> MemberUpdates {
        MemberUpdates(self.0.following.published.subscribe())
    }

    /// Whether the metadata store has just answered. It turns false by itself if the store is slow,
    /// or if this node's tasks do not run.
    pub fn has_metadata_answered(&self) -> bool {
        self.0.following.polled_at.lock().is_some_and(|at| at.elapsed() < POLL_LIFETIME)
    }

    /// Follows the list of nodes and the signal, until it is dropped.
    pub async fn follow(self, signals: SignalReader, upgrade: Upgrade) {
        let keep_list =
            async { tokio::join!(Ownership::new(&self).keep(), self.finish_upgrade(upgrade)) };
        tokio::join!(self.keep_polling(signals), keep_list, self.keep_probing_silent_groups());
    }

    async fn keep_polling(&self, mut signals: SignalReader) {
        let (metadata, following) = (self.store.metadata(), &self.0.following);
        loop {
            let began = Instant::now();
            fault::gate("availability-before-read").await;
            let poll = timeout(POLL_LIFETIME, signals.read_with::<Edition>()).await;
            if let Ok(Ok((partition, edition))) = poll {
                if edition.is_some_and(|it| it.value > following.current().edition) {
                    let fetch = timeout(POLL_LIFETIME, following.fetch(metadata, partition));
                    let _the_next_poll_tries_again = fetch.await;
                }
                *following.polled_at.lock() = Some(began);
            }
            sleep_until(began + POLL).await;
        }
    }

    /// Only a call can show that a group answers again, and most calls avoid a silent one.
    async fn keep_probing_silent_groups(&self) {
        loop {
            sleep(POLL).await;
            for partition in self.store.metadata().silent_groups() {
                let _the_engine_notes_an_answer = self.read_from(partition).await;
            }
        }
    }

    /// A heartbeat may lie in any control partition, so all of them must answer.
    async fn finish_upgrade(&self, mut upgrade: Upgrade) {
        while !self.store.metadata().has_format(FormatLevel::NEWEST).await.unwrap_or(false) {
            match self.survey().await {
                Ok(survey) if survey.is_complete() => {
                    if let Err(error) = upgrade.observe(&survey.nodes).await {
                        tracing::warn!(%error, "the format level has not risen yet");
                    }
                }
                _ => upgrade.restart_wait(),
            }
            sleep(POLL + PAUSE_PER_NODE * self.members().all.len() as u32).await;
        }
        while let Err(error) = self.catalog.finish_upgrade().await {
            tracing::warn!(%error, "the upgrade of the repositories has not finished yet");
            sleep(OWNER_CHECK).await;
        }
        while let Err(error) = self.pruner.finish_upgrade().await {
            tracing::warn!(%error, "the upgrade of the pruned files has not finished yet");
            sleep(OWNER_CHECK).await;
        }
    }

    /// Reads the heartbeats, and publishes the list if that changes it or `takes_over`.
    pub(crate) async fn publish_members(&self, takes_over: bool) -> Result<()> {
        let (metadata, following) = (self.store.metadata(), &self.0.following);
        let (earlier, survey) = (following.current(), self.survey().await?);
        let mut members = Members::of(&survey.nodes);
        let is_outage_new = {
            let mut since = following.incomplete_since.lock();
            *since = (!survey.is_complete()).then(|| since.unwrap_or_else(Instant::now));
            since.is_some_and(|since| since.elapsed() < TIME_TO_MOVE)
        };
        let unseen = |it: &&Member| is_outage_new && survey.may_lack(metadata, &it.name);
        members.all.extend(earlier.members.all.iter().filter(unseen).cloned());
        members.all.sort_by(|one, other| one.name.cmp(&other.name));
        self.0.history.add(&survey.nodes);
        if members == *earlier.members && !takes_over {
            return Ok(());
        }
        let edition = Edition { number: earlier.edition.number + 1, owner: self.name() };
        let list = Published { edition, members: Arc::new(members) };
        if list.write(metadata).await? {
            following.adopt(list);
            return Ok(());
        }
        following.fetch(metadata, answering_partitions(metadata)[0]).await
    }

    pub(crate) fn owns_members(&self) -> bool {
        self.0.following.current().edition.owner == self.name()
    }

    /// Takes this node out of the list, unless the owner of a large one will.
    pub(crate) async fn publish_departure(&self) -> Result<()> {
        let Published { edition, members } = self.0.following.current();
        if edition.number > 0 && (members.is_small() || self.owns_members()) {
            self.publish_members(false).await?;
        }
        Ok(())
    }
}

/// Decides when this node reads the heartbeats, and when it takes the list over.
struct Ownership<'a> {
    admin: &'a Admin,
    surveyed_at: Instant,
    /// The edition that is wrong about this node, and since when.
    wrong: Option<(Edition, Instant)>,
    next_check_at: Instant,
    owners_heartbeat: Option<Version>,
}

impl<'a> Ownership<'a> {
    fn new(admin: &'a Admin) -> Self {
        let next_check_at = Instant::now() + OWNER_CHECK.mul_f64(random::<f64>());
        let surveyed_at = Instant::now();
        Self { admin, surveyed_at, wrong: None, next_check_at, owners_heartbeat: None }
    }

    async fn keep(mut self) {
        let following = &self.admin.0.following;
        while !self.admin.has_metadata_answered() {
            sleep(POLL / 100).await;
        }
        loop {
            let edition = following.current().edition;
            if let Err(error) = self.step().await {
                tracing::debug!(%error, "cannot bring the list of nodes up to date");
            }
            // A node that lost a race to publish tries again soon.
            let has_lost = self.wrong.is_some() && following.current().edition != edition;
            let pause = if has_lost { POLL.mul_f64(random::<f64>() / 4.0) } else { POLL };
            let _either = timeout(pause, following.heartbeats.notified()).await;
        }
    }

    async fn step(&mut self) -> Result<()> {
        let (admin, name) = (self.admin, self.admin.name());
        let Published { edition, members } = admin.0.following.current();
        let Some(stored) = admin.stored_heartbeat() else { return Ok(()) };
        let is_owner = edition.owner == name;
        let is_wrong = members.get(&name) != Member::of(&stored).as_ref();
        let wrong = self.wrong.take().filter(|(earlier, _)| *earlier == edition);
        self.wrong = is_wrong.then(|| wrong.unwrap_or((edition.clone(), Instant::now())));
        let has_waited = |(_, since): &(_, Instant)| {
            members.is_small() || is_owner || since.elapsed() >= OWNERS_TIME
        };
        let interval = if members.is_small() { SURVEY_WHEN_SMALL } else { SURVEY_WHEN_LARGE };
        // An owner that has left names itself no more, and the first member follows it.
        let is_heir = members.get(&edition.owner).is_none()
            && members.all.first().is_some_and(|first| first.name == name);
        let takes_over = is_heir || !is_owner && self.has_owner_stopped(&edition.owner).await?;
        if takes_over
            || self.wrong.as_ref().is_some_and(has_waited)
            || is_owner && self.surveyed_at.elapsed() >= interval
        {
            self.surveyed_at = Instant::now();
            admin.publish_members(takes_over).await?;
        }
        Ok(())
    }

    /// The version must have stood still too, so that a node with a fast clock takes nothing over.
    async fn has_owner_stopped(&mut self, owner: &str) -> Result<bool> {
        if Instant::now() < self.next_check_at {
            return Ok(false);
        }
        self.next_check_at = Instant::now() + OWNER_CHECK;
        let Some(heartbeat) = self.admin.heartbeat_of(owner).await? else { return Ok(true) };
        let is_unchanged =
            self.owners_heartbeat.replace(heartbeat.version) == Some(heartbeat.version);
        Ok(is_unchanged && heartbeat.value.judged().state == NodeState::Silent)
    }
}
