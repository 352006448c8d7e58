//! What the operator has asked for: one record that every node reads.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tessera_catalog::RepositoryName;
use tessera_metadata::{Key, Partition, Record, Transaction};
use tessera_runtime::Timestamp;
use tokio::time::Instant;

use crate::work::{Purpose, QUEUED_AT_ONCE, Task};
use crate::{Error, MAX_ATTEMPTS, Migration, Result};

/// Where the few records that belong to no repository are kept.
pub(crate) const HOME: Partition = Partition(0);

/// How long a node goes on with old orders, at most. It is less where there are few workers.
const CONTROL_LIFETIME: Duration = Duration::from_secs(2);

/// The operator's standing orders, and the milestones of the whole migration.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Control {
    /// When the operator said that all writes pass through gateways. It is never unset.
    pub(crate) started: Option<Timestamp>,
    pub(crate) paused: bool,
    /// For all nodes together.
    pub(crate) bytes_per_second: Option<u64>,
    pub(crate) goals: Goals,
    /// How many listings of the legacy hub have been asked for.
    pub(crate) listings_asked: u64,
    /// The last of them that ran to its end.
    pub(crate) listings_done: u64,
    /// The same two counts for `verify`, which lists it again.
    pub(crate) rounds_asked: u64,
    pub(crate) rounds_listed: u64,
    /// Whether the last round that was asked for covers every repository.
    pub(crate) round_is_whole: bool,
    /// When `verify` found that no repository that it saw needs the legacy hub, unless it has failed since.
    pub(crate) verified: Option<Timestamp>,
    /// When any of this last changed. Time that was lost before then is not made up for.
    pub(crate) changed: Timestamp,
    /// Unused. It keeps its place, since records are positional.
    pub(crate) _unused: bool,
    /// Whether every listing that ran to its end was empty, as that of a hub without its disk is.
    pub(crate) listed_nothing: bool,
    /// To the legacy hub's API, for all workers together.
    pub(crate) requests_per_second: Option<u64>,
    /// Whether the last `verify` said that the legacy hub can be turned off. Earlier releases said
    /// so on less evidence, and in their records this reads as false.
    pub(crate) is_released: bool,
}

impl Record for Control {
    const TABLE: &'static str = "migration";
}

impl Control {
    pub(crate) fn is_working(&self) -> bool {
        self.started.is_some() && !self.paused
    }

    /// Whether every repository made before the start, or through a gateway, has a record.
    pub(crate) fn estate_is_known(&self) -> bool {
        self.listings_done > 0
    }

    /// Whether the workers' listing bears out the legacy hub's denial of a name with no record.
    pub(crate) fn listing_is_believed(&self) -> bool {
        self.estate_is_known() && !self.listed_nothing || self.verified.is_some()
    }

    /// Whether `verify` has said that the legacy hub can be turned off. It is then asked no more.
    pub(crate) fn hub_is_released(&self) -> bool {
        self.verified.is_some() && self.is_released
    }
}

/// How far a repository is to be taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Goal {
    /// Copy everything, but leave authority with the legacy hub.
    Convert,
    /// Copy everything, and take authority.
    Switch,
}

/// The narrowest rule that covers a repository decides its goal.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Goals {
    everything: Option<Goal>,
    accounts: BTreeMap<String, Goal>,
    repositories: BTreeMap<RepositoryName, Goal>,
}

impl Goals {
    pub(crate) fn of(&self, name: &RepositoryName) -> Option<Goal> {
        let narrow = self.repositories.get(name).or_else(|| self.accounts.get(name.owner()));
        narrow.copied().or(self.everything)
    }

    pub(crate) fn switch_everything(&self) -> bool {
        let mut narrow = self.accounts.values().chain(self.repositories.values());
        self.everything == Some(Goal::Switch) && narrow.all(|goal| *goal == Goal::Switch)
    }

    /// Whether some order concerns each account and repository that `selection` names.
    pub(crate) fn concern(&self, selection: &Selection) -> bool {
        let has_order = |account: &String| {
            self.everything.is_some()
                || self.accounts.contains_key(account)
                || self.repositories.keys().any(|name| name.owner() == account)
        };
        selection.accounts.iter().all(has_order)
            && selection.repositories.iter().all(|name| self.of(name).is_some())
    }

    pub(crate) fn names(&self, name: &RepositoryName) -> bool {
        self.repositories.contains_key(name)
    }

    /// The newest order wins, so it removes the narrower rules that it covers.
    fn set(&mut self, selection: &Selection, goal: Goal) {
        if selection.is_everything() {
            *self = Self { everything: Some(goal), ..Self::default() };
        }
        self.repositories.retain(|name, _| !selection.covers(name));
        self.accounts.extend(selection.accounts.iter().map(|account| (account.clone(), goal)));
        self.repositories.extend(selection.repositories.iter().map(|name| (name.clone(), goal)));
    }
}

/// Some repositories. Naming none means all of them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Selection {
    /// Every repository of these users and organisations.
    pub accounts: Vec<String>,
    /// These repositories.
    pub repositories: Vec<RepositoryName>,
}

impl Selection {
    /// Whether it names nothing, and so means everything.
    pub(crate) fn is_everything(&self) -> bool {
        self.accounts.is_empty() && self.repositories.is_empty()
    }

    pub(crate) fn covers(&self, name: &RepositoryName) -> bool {
        self.is_everything()
            || self.accounts.iter().any(|account| account == name.owner())
            || self.repositories.contains(name)
    }

    /// The same for a name as `KIND/OWNER/NAME`, which Tessera may be unable to serve.
    pub(crate) fn covers_text(&self, name: &str) -> bool {
        match name.parse() {
            Ok(name) => self.covers(&name),
            Err(_) => {
                let owner = name.split('/').nth(1);
                self.is_everything() || self.accounts.iter().any(|it| Some(&**it) == owner)
            }
        }
    }
}

impl Migration {
    /// Gives the selected repositories a goal, and leaves the others theirs.
    ///
    /// The first call is the operator's word that all writes now pass through gateways. Any call
    /// also retries those of its repositories that are blocked.
    pub async fn start(&self, selection: &Selection, goal: Goal) -> Result<()> {
        if self.current_control().await?.started.is_none() {
            self.preflight().await?;
        }
        self.change_control(|control, transaction| {
            let first = control.started.is_none();
            control.started.get_or_insert_with(Timestamp::now);
            control.goals.set(selection, goal);
            if first || selection.is_everything() || !selection.accounts.is_empty() {
                control.listings_asked += 1;
                self.enqueue(
                    transaction,
                    Task::first_page(Purpose::Migrate { listing: control.listings_asked }),
                );
            }
        })
        .await?;
        let tasks = selection.repositories.iter().cloned().map(Task::Repository);
        let queueing = stream::iter(tasks.collect::<Vec<_>>()).map(|task| self.submit(task));
        queueing.buffered(QUEUED_AT_ONCE).boxed().try_collect::<()>().await?;
        let partitions = selection.repositories.iter().map(|name| self.partition_of(name));
        self.announce(partitions.collect()).await
    }

    /// Stops or resumes all copying and switching. Clients are served as before.
    pub async fn set_paused(&self, paused: bool) -> Result<()> {
        self.change_control(|control, _| control.paused = paused).await.map(drop)
    }

    /// Limits what all workers together read from the legacy hub, at once. `None` is no limit.
    pub async fn set_rate(&self, bytes_per_second: Option<u64>) -> Result<()> {
        self.change_control(|control, _| control.bytes_per_second = bytes_per_second)
            .await
            .map(drop)
    }

    /// Limits the requests that all workers together make to the legacy hub's API. `None` leaves
    /// that to the hub's speed alone.
    pub async fn set_request_rate(&self, per_second: Option<NonZeroU64>) -> Result<()> {
        self.change_control(|control, _| control.requests_per_second = per_second.map(u64::from))
            .await
            .map(drop)
    }

    /// Whether `verify` has found that the legacy hub can be turned off, so that it may well be.
    pub async fn is_verified(&self) -> Result<bool> {
        Ok(self.recent_control().await?.verified.is_some())
    }

    /// Whether `migrate start` has been given by now. Once it has, this reads nothing.
    pub async fn is_started(&self) -> Result<bool> {
        let is_known = self.control.lock().as_ref().is_some_and(|it| it.0.started.is_some());
        Ok(is_known || self.current_control().await?.started.is_some())
    }

    /// The orders as they were a moment ago.
    pub(crate) async fn recent_control(&self) -> Result<Arc<Control>> {
        let (cached, lifetime) =
            (self.control.lock().clone(), self.poll_interval().min(CONTROL_LIFETIME));
        match cached {
            Some((control, read_at)) if read_at.elapsed() < lifetime => Ok(control),
            _ => self.current_control().await,
        }
    }

    /// The orders, by a linearizable read.
    pub(crate) async fn current_control(&self) -> Result<Arc<Control>> {
        let read_at = Instant::now();
        let found = self.metadata.get(&Key::<Control>::new(HOME)).await?;
        let control = Arc::new(found.map(|found| found.value).unwrap_or_default());
        let mut cached = self.control.lock();
        if cached.as_ref().is_none_or(|(_, cached_at)| *cached_at <= read_at) {
            *cached = Some((control.clone(), read_at));
        }
        Ok(control)
    }

    pub(crate) async fn change_control(
        &self,
        change: impl Fn(&mut Control, &mut Transaction),
    ) -> Result<Control> {
        let key = Key::<Control>::new(HOME);
        for _ in 0..MAX_ATTEMPTS {
            let seen = self.metadata.get(&key).await?;
            let mut transaction = Transaction::new(HOME);
            transaction.require(&key, seen.as_ref().map(|seen| seen.version));
            let mut control = seen.map(|seen| seen.value).unwrap_or_default();
            change(&mut control, &mut transaction);
            control.changed = Timestamp::now();
            transaction.put(&key, &control);
            if self.metadata.commit(transaction).await?.is_committed() {
                self.current_control().await?;
                self.news.notify_one();
                return Ok(control);
            }
        }
        Err(Error::Contended)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_verdict_of_an_earlier_release_does_not_release_the_hub() {
        let verified = Control { verified: Some(Timestamp(1)), ..Control::default() };
        assert!(!verified.hub_is_released());
    }

    #[test]
    fn orders_add_up_and_the_newest_wins() {
        let name = |text: &str| text.parse::<RepositoryName>().unwrap();
        let goals_of = |goals: &Goals| ["a/x", "a/y", "b/x"].map(|text| goals.of(&name(text)));
        let (convert, switch) = (Some(Goal::Convert), Some(Goal::Switch));
        let one = Selection { repositories: vec![name("a/x")], ..Selection::default() };
        let account = Selection { accounts: vec!["a".into()], ..Selection::default() };

        let mut goals = Goals::default();
        goals.set(&account, Goal::Convert);
        goals.set(&one, Goal::Switch);
        assert_eq!(goals_of(&goals), [switch, convert, None]);
        goals.set(&Selection::default(), Goal::Switch);
        assert_eq!(goals_of(&goals), [switch, switch, switch]);
        goals.set(&one, Goal::Switch);
        goals.set(&account, Goal::Convert);
        assert_eq!(goals_of(&goals), [convert, convert, switch]);
    }
}
