//! Adds and retires etcd groups: the operator's orders, and the rounds of work that carry them out.
//!
//! An order only changes the [group list](super::group_list). A round compares that with where the
//! partitions are, so it needs no memory of earlier rounds, and may stop anywhere.
//!
//! Invariant (saved): an old copy is deleted, and a group is called retired, only after the witness has
//! heard of the moves that made it needless (`models/move_rollback.pml`).

use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, future};
use serde::{Deserialize, Serialize};
use tessera_runtime::{Reserve, fault};
use tokio::time::timeout;

use super::assignments::{self, Phase};
use super::batches::RECORD_KEYS;
use super::checkpoints::Checkpoints;
use super::group::Freshness;
use super::group_identity::identify_within;
use super::group_list::{CELL, GroupList, GroupState, Listed, RetiredRun};
use super::label::Label;
use super::lanes::Lanes;
use super::mover::{Mover, Replica};
use super::placement::Placement;
use super::plan::plan;
use super::roster::GROUP_SIZE;
use super::router::Router;
use super::wire::RequestOp;
use super::{EtcdEngine, EtcdSettings, pages, runs, too_slow};
use crate::{Error, MAX_OPERATIONS, Metadata, Partition, Result, Transaction, Version, Versioned};

const PARTITIONS_AT_ONCE: usize = 32;

/// After so many moves the old copies are deleted, so that a full group soon has room.
const MOVES_BETWEEN_CLEANUPS: usize = 256;

/// How long an operator waits for a group that does not answer.
const PATIENCE: Duration = Duration::from_secs(10);

/// One etcd group, as the operator sees it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GroupStatus {
    /// Counted from 1. No other group ever has it.
    pub number: usize,
    /// Its members' client URLs. Those of group 1 are as they were when it was listed.
    pub urls: Vec<String>,
    /// What is happening to it.
    pub state: GroupState,
    /// How many partitions it has.
    pub partitions: usize,
}

/// The groups of a store. An embedded store has none.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct EtcdGroups {
    /// Every group that it has had, in order.
    pub groups: Vec<GroupStatus>,
    /// How many partitions are not yet where they are to be.
    pub partitions_to_move: usize,
    /// Whether no group is joining or retiring.
    pub done: bool,
    /// What holds the moves up.
    pub problem: Option<String>,
}

/// Changes the etcd groups of one store.
#[derive(Clone)]
pub struct Regrouping {
    metadata: Metadata,
    router: Arc<Router>,
}

impl Metadata {
    /// `None` unless the store is on etcd.
    pub fn regrouping(&self) -> Option<Regrouping> {
        let EtcdEngine { router, .. } = self.engine().as_etcd()?;
        Some(Regrouping { metadata: self.clone(), router: router.clone() })
    }
}

#[tessera_runtime::boxed]
impl Regrouping {
    /// Lists the empty group at `urls`, unless it is listed already.
    pub async fn add(&self, urls: Vec<String>) -> Result<()> {
        let ((mut list, seen), groups) = (self.group_list().await?, &self.router.groups);
        let (first, number) = (&groups.first.group, list.0.len() + 1);
        if urls.len() != GROUP_SIZE {
            return Err(refusal(format!("give the client URLs of its {GROUP_SIZE} members")));
        }
        EtcdSettings { groups: vec![urls.clone()], ..groups.settings.clone() }
            .check()
            .map_err(refusal_for)?;
        let place_of = |number| first.joined.place_of_added(number);
        let place = place_of(number);
        let no_room = || refusal("the store has no more partitions than it has groups");
        let has_room = staying(&list).len() < self.metadata.partitions().len();
        // Other URLs stay, since running nodes name their entry in the address book after them.
        self.follow_moved_members(&mut list, |old| urls.contains(old));
        // To identify a new group labels it.
        if !has_room && !list.0.iter().any(|it| it.urls.iter().any(|url| urls.contains(url))) {
            return Err(no_room());
        }
        let members = groups.settings.members(&urls).await?;
        let (_, label) = identify_within(&groups.settings, &members, &place, PATIENCE)
            .await
            .map_err(refusal_for)?;
        if let Some(known) = groups.live().iter().find(|it| it.group.joined.bears(&label)) {
            return match list.0.get(known.number() - 1).map(|it| it.state) {
                Some(GroupState::Retiring) => Err(refusal(format!(
                    "that is group {}, which is being retired",
                    known.number()
                ))),
                _ => Ok(()),
            };
        }
        let in_use = || refusal("that group is or was in use; found a new one, on empty disks");
        // An order that failed may have labelled it for a number that another group has since got.
        let is_its = |place: &String| Label::parse(label.as_bytes(), place).is_some();
        let labelled = (2..=number).map(place_of).find(is_its).ok_or_else(in_use)?;
        if !has_room {
            return Err(no_room());
        }
        let listed = Listed { urls, place: labelled, state: GroupState::Joining };
        let joined = groups.settings.join(number, &listed, first.joined.founders).await?;
        let lanes = Lanes::open(joined, number, &groups.settings, &groups.metrics)
            .await
            .map_err(refusal_for)?;
        let reads =
            [RECORD_KEYS, assignments::KEYS].map(|keys| RequestOp::range(keys.start, keys.end, 1));
        let answer =
            lanes.group.read(reads.into(), Freshness::Linearizable, Duration::ZERO).await?;
        if answer.results.iter().any(|result| !result.found().is_empty()) {
            return Err(in_use());
        }
        if listed.place != place {
            lanes.group.write(vec![RequestOp::nested(vec![Label::random(&place).put()])]).await?;
        }
        list.0.push(Listed { place, ..listed });
        list.trust_from(&first.members);
        list.trust_with(&groups.settings.cell_addresses);
        fault::gate("group-before-listing").await;
        self.store(&list, seen).await
    }

    /// Orders that the group with this number be emptied for good, unless that was ordered before.
    pub async fn retire(&self, number: usize) -> Result<()> {
        let (mut list, seen) = self.group_list().await?;
        if number == 1 {
            return Err(refusal(
                "group 1 lists the others and must stay, but its members can be replaced",
            ));
        }
        if !(1..=list.0.len()).contains(&number) {
            return Err(refusal(format!("they are numbered from 1 to {}", list.0.len())));
        }
        if !staying(&list).contains(&number) {
            return Ok(());
        }
        list.0[number - 1].state = GroupState::Retiring;
        self.store(&list, seen).await
    }

    /// Every group that the store has had, and how many partitions are still to move.
    pub async fn status(&self) -> Result<EtcdGroups> {
        let (mut list, _) = self.group_list().await?;
        self.follow_moved_members(&mut list, |_| true);
        let read = timeout(PATIENCE, Placement::read(&self.router)).await;
        let problem = read.unwrap_or_else(|_| Err(too_slow())).err().map(|it| it.to_string());
        let (holders, done) = (self.holders(), !list.is_changing());
        let partitions_to_move = if done { 0 } else { plan(&holders, &staying(&list)).len() };
        let describe = |(number, Listed { mut urls, state, .. })| {
            urls.retain(|url: &String| !url.starts_with(CELL));
            urls.truncate(GROUP_SIZE);
            let partitions = holders.iter().filter(|it| **it == number).count();
            GroupStatus { number, urls, state, partitions }
        };
        let groups = (1..).zip(list.0).map(describe).collect();
        Ok(EtcdGroups { groups, partitions_to_move, done, problem })
    }

    /// Connects this process to new groups, and renews its routes unless the group list is as last `seen`.
    /// Calls would find all that out by themselves, more slowly. Returns whether an order is unfinished,
    /// or `None` if none was ever given.
    pub async fn follow(&self, seen: &mut Option<Version>) -> Result<Option<bool>> {
        let Some(Versioned { mut value, version }) = self.router.groups.refresh().await? else {
            return Ok(None);
        };
        // Nodes may reach the same cells by different names, and each must be able to start again.
        let settings = &self.router.groups.settings;
        if value.0.iter().skip(settings.groups.len()).any(|it| it.state != GroupState::Retired)
            && value.trust_with(&settings.cell_addresses)
        {
            self.store(&value, Some(version)).await.ok();
        }
        if *seen != Some(version) {
            Placement::read(&self.router).await?;
            *seen = Some(version);
        }
        Ok(Some(value.is_changing()))
    }

    /// Carries the orders out, and deletes what earlier rounds have left. It returns early if the
    /// orders change.
    pub async fn run_round(&self) -> Result<()> {
        let ((mut list, seen), mover) = (self.group_list().await?, &Mover::new(&self.router));
        self.clean_up(mover).await?;
        if !list.is_changing() {
            return Ok(());
        }
        // A record that two members have lost would be left behind.
        self.metadata.check_replicas().await?;
        // A first group that goes back to before the order knows nothing of it, so the witness must.
        self.tell_witness().await?;
        let moves = plan(&self.holders(), &staying(&list));
        for moves in moves.chunks(MOVES_BETWEEN_CLEANUPS) {
            run_all(moves.iter().map(|(partition, to)| mover.move_to(*partition, *to)).collect())
                .await?;
            self.clean_up(mover).await?;
            if self.group_list().await?.1 != seen {
                return Ok(());
            }
        }
        for number in list.numbers(&[GroupState::Retiring]) {
            let Some(lanes) = self.router.groups.get(number) else { return Ok(()) };
            let partitions = self.metadata.partitions();
            run_all(partitions.map(|it| Replica::close(lanes.clone(), it)).collect()).await?;
            self.keep_counts_of_runs(&lanes).await?;
            list.0[number - 1].state = GroupState::Retired;
        }
        for number in list.numbers(&[GroupState::Joining]) {
            list.0[number - 1].state = GroupState::Active;
        }
        self.tell_witness().await?;
        self.store(&list, seen).await
    }

    /// Ends every move that is under way, and deletes the copies that are not in use.
    async fn clean_up(&self, mover: &Mover<'_>) -> Result<()> {
        let (mut unsettled, mut unused) = (Vec::new(), Vec::new());
        for (partition, lanes, assignment) in Placement::read(&self.router).await?.assignments() {
            if !matches!(assignment.state, Phase::Serving | Phase::Empty | Phase::Closed) {
                unsettled.push(partition);
                if !assignment.answers_reads() {
                    unused.push(Replica { lanes: lanes.clone(), partition, assignment });
                }
            }
        }
        unsettled.dedup();
        run_all(unsettled.into_iter().map(|it| mover.settle(it)).collect()).await?;
        if !unused.is_empty() {
            self.tell_witness().await?;
        }
        run_all(unused.into_iter().map(|it| mover.clear(it)).collect()).await
    }

    /// Fails if any group has lost writes. Otherwise the witness now has all that this process has seen.
    async fn tell_witness(&self) -> Result<()> {
        self.metadata.confirm_current().await?;
        let checkpoints = self.router.groups.checkpoints();
        future::try_join_all(checkpoints.iter().map(Checkpoints::publish_now)).await.map(drop)
    }

    async fn keep_counts_of_runs(&self, lanes: &Lanes) -> Result<()> {
        let mut pages = pages::latest(&lanes.group, None, runs::KEYS);
        while let Some(page) = pages.try_next().await? {
            for keys in page.chunks(MAX_OPERATIONS) {
                let mut transaction = Transaction::new(Partition(0));
                for position in keys.iter().filter_map(runs::position_in) {
                    transaction.put(&RetiredRun::key(position.run), &RetiredRun(position.commits));
                }
                Reserve::open_to(self.metadata.commit(transaction)).await.map(drop)?;
            }
        }
        Ok(())
    }

    /// Gives the later groups their members' present URLs, in place of the outdated ones that `must_go`.
    /// All go if the settings have led elsewhere, since this may be a copy of a store, and they the original's.
    fn follow_moved_members(&self, list: &mut GroupList, must_go: impl Fn(&String) -> bool) {
        let groups = &self.router.groups;
        for (number, Listed { urls, .. }) in (1..).zip(&mut list.0).skip(1) {
            let Some(lanes) = groups.get(number) else { continue };
            let present = Vec::from_iter(
                lanes.group.members.iter().map(|it| [it.url(), it.advertised_url()]),
            );
            let unlisted = Vec::from_iter(
                present.iter().filter(|it| !it.iter().any(|url| urls.contains(url))),
            );
            let is_elsewhere =
                unlisted.len() == present.len() && number <= groups.settings.groups.len();
            let outdated = urls.iter_mut().filter(|url| !present.as_flattened().contains(url));
            for (url, [_, advertised]) in outdated.zip(&unlisted).filter(|(url, _)| must_go(url)) {
                url.clone_from(advertised);
            }
            if is_elsewhere {
                *urls = unlisted.iter().map(|[_, advertised]| advertised.clone()).collect();
            }
        }
    }

    /// The number of each partition's group, as of the last reading of the placement.
    fn holders(&self) -> Vec<usize> {
        self.metadata.partitions().map(|partition| self.router.route(partition).0).collect()
    }

    async fn group_list(&self) -> Result<(GroupList, Option<Version>)> {
        let groups = &self.router.groups;
        let stored = groups.refresh().await?;
        let version = stored.as_ref().map(|it| it.version);
        Ok((groups.settings.group_list(stored, groups.first.group.joined.founders)?, version))
    }

    async fn store(&self, list: &GroupList, seen: Option<Version>) -> Result<()> {
        let outcome = Reserve::open_to(self.metadata.put_if(&GroupList::key(), seen, list)).await?;
        let cause = "its list of groups was changed meanwhile".into();
        outcome.is_committed().then_some(()).ok_or(Error::Unavailable { cause })
    }
}

/// The numbers of the groups that are to have partitions.
fn staying(list: &GroupList) -> Vec<usize> {
    list.numbers(&[GroupState::Active, GroupState::Joining])
}

/// Runs a few steps at a time. After a failure it begins no more, and lets the others end, since a
/// move that is dropped may leave its partition frozen.
async fn run_all(steps: Vec<impl Future<Output = Result<()>>>) -> Result<()> {
    let (mut steps, mut outcome) = (steps.into_iter(), Ok(()));
    let mut running = FuturesUnordered::from_iter(steps.by_ref().take(PARTITIONS_AT_ONCE));
    while let Some(ended) = running.next().await {
        outcome = outcome.and(ended);
        running.extend(steps.next().filter(|_| outcome.is_ok()));
    }
    outcome
}

fn refusal(cause: impl Into<String>) -> Error {
    Error::RegroupingRefused { cause: cause.into() }
}

/// What is wrong with a group that is not ours yet is the order's fault, and not the store's.
fn refusal_for(error: Error) -> Error {
    match error {
        Error::Misconfigured { cause } => refusal(cause),
        Error::Unavailable { cause } => refusal(format!("the new group does not answer ({cause})")),
        error => error,
    }
}
