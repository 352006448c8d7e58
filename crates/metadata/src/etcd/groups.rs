//! The groups that a node is connected to, which follow the store's [group list](super::group_list).
//!
//! Invariant (reachable): a group that is added while the node runs is compared with the witness before
//! it is used, as the others were when the node started.

use std::convert::Infallible;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, future, stream};
use parking_lot::RwLock;
use tokio::sync::{Mutex, Notify};
use tokio::time::{Instant, sleep};

use super::EtcdSettings;
use super::checkpoints::Checkpoints;
use super::group_list::{GroupList, GroupState};
use super::lanes::Lanes;
use super::metrics::Metrics;
use super::neighbours::{self, Neighbours};
use crate::{Error, ProgressWitness, Result, Versioned};

/// After this long, a call that has no answer makes the node ask whether its group has been retired.
const PATIENCE: Duration = Duration::from_millis(250);

/// While a group is down, all the nodes together must not overload the first with that question.
const LEAST_INTERVAL_OF_DOUBT: Duration = Duration::from_secs(5);

/// Each comparison with the witness takes a connection of its own, and all nodes may be starting.
const COMPARED_AT_ONCE: usize = 8;

pub(super) struct Groups {
    pub(super) settings: EtcdSettings,
    pub(super) metrics: Metrics,
    pub(super) first: Arc<Lanes>,
    pub(super) witness: OnceLock<Arc<dyn ProgressWitness>>,
    /// By number. A retired group leaves a gap.
    all: RwLock<Vec<Option<Arc<Lanes>>>>,
    changing: Mutex<()>,
    may_be_outdated: Notify,
    doubted_at: RwLock<Option<Instant>>,
}

#[tessera_runtime::boxed]
impl Groups {
    /// Reaches the first group. [`Self::refresh`] reaches the others.
    pub(super) async fn of_first(settings: EtcdSettings) -> Result<Self> {
        let metrics = Metrics::default();
        let first =
            Lanes::open(settings.join_first().await?, settings.groups.len(), &settings, &metrics)
                .await?;
        let (witness, changing, may_be_outdated, doubted_at) = Default::default();
        let all = RwLock::new(vec![Some(first.clone())]);
        Ok(Self { settings, metrics, first, witness, all, changing, may_be_outdated, doubted_at })
    }

    /// How many groups there have ever been.
    pub(super) fn count(&self) -> usize {
        self.all.read().len()
    }

    /// All that are not retired.
    pub(super) fn live(&self) -> Vec<Arc<Lanes>> {
        self.all.read().iter().flatten().cloned().collect()
    }

    /// `None` if it is retired, or not yet known.
    pub(super) fn get(&self, number: usize) -> Option<Arc<Lanes>> {
        self.all.read().get(number.checked_sub(1)?)?.clone()
    }

    /// Joins the groups that have been added, and leaves those that are retired. Returns the group list.
    pub(super) async fn refresh(&self) -> Result<Option<Versioned<GroupList>>> {
        let stored = self.first.get(&GroupList::key()).await?;
        let founders = self.first.group.joined.founders;
        let list = self.settings.group_list(stored.clone(), founders)?;
        for number in list.numbers(&[GroupState::Retired]) {
            if self.all.write().get_mut(number - 1).and_then(Option::take).is_some() {
                self.metrics.forget(number);
            }
        }
        let _turn = self.changing.lock().await;
        let new = self.count() + 1..=list.0.len();
        let joins = Vec::from_iter(new.map(|number| self.join(number, &list)));
        let joined = future::try_join_all(joins).await?;
        // A group's first write must already say how far the others have come.
        let groups = self.live().into_iter().chain(joined.iter().flatten().cloned());
        Neighbours::introduce(&Vec::from_iter(groups.map(|lanes| lanes.group.clone())));
        self.all.write().extend(joined);
        Ok(stored)
    }

    async fn join(&self, number: usize, list: &GroupList) -> Result<Option<Arc<Lanes>>> {
        let (listed, of) = (&list.0[number - 1], list.0.len());
        if listed.state == GroupState::Retired {
            return Ok(None);
        }
        let first = &self.first.group;
        self.settings.check_not_copied(number, list, (&first.members, &first.joined)).await?;
        // A node that runs already has seen the group added to its own store.
        if self.witness.get().is_none() {
            self.settings.check_same_cells(number, list)?;
        }
        let joined = self.settings.join(number, listed, first.joined.founders).await?;
        let lanes = Lanes::open(joined, of, &self.settings, &self.metrics).await?;
        if let Some(witness) = self.witness.get() {
            lanes.checkpoints(witness).compare_at_start().await?;
            lanes.keep_informing(witness);
        }
        Ok(Some(lanes))
    }

    /// Has the group list read again, in the background.
    pub(super) fn refresh_soon(&self) {
        self.may_be_outdated.notify_one();
    }

    fn refresh_unless_recent(&self) {
        let mut doubted_at = self.doubted_at.write();
        if doubted_at.is_none_or(|at| at.elapsed() >= LEAST_INTERVAL_OF_DOUBT) {
            *doubted_at = Some(Instant::now());
            self.refresh_soon();
        }
    }

    pub(super) async fn keep_refreshing(&self) -> Infallible {
        loop {
            self.may_be_outdated.notified().await;
            if let Err(error) = self.refresh().await {
                tracing::warn!(%error, "this node's list of etcd groups may be out of date");
            }
            sleep(PATIENCE).await;
        }
    }

    /// Gives a call up if its group turns out to be retired, since that may never answer again.
    pub(super) async fn unless_retired<T>(
        &self,
        lanes: &Lanes,
        call: impl Future<Output = Result<T>>,
    ) -> Result<Option<T>> {
        if lanes.number() == 1 {
            return call.await.map(Some);
        }
        let retired = async {
            while self.get(lanes.number()).is_some() {
                sleep(PATIENCE).await;
                self.refresh_unless_recent();
            }
        };
        let answer = tokio::select! {
            biased;
            answer = call => answer,
            () = retired => return Ok(None),
        };
        // A retired group's URLs may already lead to a new one.
        if let Err(Error::Misconfigured { .. }) = answer
            && Box::pin(self.refresh()).await.is_ok()
            && self.get(lanes.number()).is_none()
        {
            return Ok(None);
        }
        answer.map(Some)
    }

    /// Fails if any group is behind the witness, this node's disk, or what the others remember of it.
    pub(super) async fn use_witness(&self, witness: Arc<dyn ProgressWitness>) -> Result<()> {
        let _turn = self.changing.lock().await;
        let live = self.live();
        let checkpoints = Vec::from_iter(live.iter().map(|lanes| lanes.checkpoints(&witness)));
        let comparisons = Vec::from_iter(checkpoints.iter().map(|it| it.compare_at_start()));
        stream::iter(comparisons).buffer_unordered(COMPARED_AT_ONCE).try_collect::<()>().await?;
        neighbours::compare(&Vec::from_iter(live.iter().map(|lanes| lanes.group.clone()))).await?;
        live.iter().for_each(|lanes| lanes.keep_informing(&witness));
        assert!(self.witness.set(witness).is_ok(), "an engine has one witness");
        Ok(())
    }

    /// One for each group, if there is a witness.
    pub(super) fn checkpoints(&self) -> Vec<Checkpoints> {
        let Some(witness) = self.witness.get() else { return Vec::new() };
        self.live().iter().map(|lanes| lanes.checkpoints(witness)).collect()
    }
}
