//! What a node knows of the group that it has joined, and whether an answer is from that group.
//!
//! Invariant (fresh, reachable): an answer through the log counts only if it comes from a member on
//! the [roster](super::roster) of the cluster that the node joined, which bears the same [label](super::label), is
//! not stopped, and has come at least as far as this node has ever seen it come. The last three are
//! conditions of the request itself. So a group that was wiped, swapped or put back to old disks
//! applies no write, and gives errors and never "no such record".

use std::collections::HashMap;
use std::sync::atomic::{AtomicU8, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future;
use tokio::time::{Instant, sleep, timeout};

use super::alarm;
use super::answer::{Answer, LABEL_KEY, PROGRESS_KEY, STOPPED_KEY};
use super::backoff::pause;
use super::label::Label;
use super::member::{Failure, Member};
use super::runs::Run;
use super::settings::EtcdSettings;
use super::wire::{Compare, Relation, RequestOp, TxnRequest};
use crate::{Error, FormatLevel, Result};

const NEVER_KEY: Bytes = Bytes::from_static(b"never");

/// How long a member first gets to answer a node that is joining. It doubles with each round.
const FIRST_PATIENCE: Duration = Duration::from_millis(500);

const LEAST_PAUSE: Duration = Duration::from_millis(50);

pub(super) struct Joined {
    /// The group's place in the list of groups, from 1.
    pub(super) number: usize,
    /// How many groups the store began with.
    pub(super) founders: usize,
    pub(super) cluster_id: u64,
    label: Label,
    pub(super) has_label: Vec<Compare>,
    /// The highest format level that the group is known to have.
    level: AtomicU8,
    /// The most progress that the group is known to have made.
    floor: AtomicU64,
    pub(super) run: Run,
}

impl Joined {
    /// Takes what [`identify_within`] has returned, and checks that the group has this `place`.
    pub(super) fn new(
        (cluster_id, label): (u64, String),
        number: usize,
        place: &str,
        founders: usize,
    ) -> Result<Self> {
        let Some(label) = Label::parse(label.as_bytes(), place) else {
            let cause = format!("{place} calls itself \"{label}\"; restore the first settings");
            return Err(Error::Misconfigured { cause });
        };
        label.level.known()?;
        let (has_label, level) = (label.conditions(), label.level.0.into());
        let (floor, run) = (AtomicU64::new(0), Run::new(number));
        Ok(Self { number, founders, cluster_id, label, has_label, level, floor, run })
    }

    /// Whether `label` is this group's, at any format level.
    pub(super) fn bears(&self, label: &str) -> bool {
        self.label.level_in(label.as_bytes()).is_some()
    }

    /// The newest random part of the group's label.
    pub(super) fn label_id(&self) -> &str {
        self.label.id.split_once('.').map_or(&self.label.id, |(newest, _)| newest)
    }

    /// How the label begins of a group that is added to this one, the first.
    pub(super) fn place_of_added(&self, number: usize) -> String {
        place_of_added(number, &self.label.id)
    }

    /// How `label` begins, if it is of a group that was added to this one under any of its ids.
    pub(super) fn place_in(&self, label: &str, number: usize) -> Option<String> {
        let mut places = self.label.ids().map(|id| place_of_added(number, id));
        places.find(|place| Label::parse(label.as_bytes(), place).is_some())
    }

    /// Whether the group is known to have reached this format level.
    pub(super) fn has_level(&self, level: FormatLevel) -> bool {
        self.level.load(Relaxed) >= level.0
    }

    pub(super) fn note_level(&self, level: FormatLevel) {
        self.level.fetch_max(level.0, Relaxed);
    }

    /// Runs `puts` if the group has reached this format level. The result says whether it has.
    pub(super) fn if_at_level(&self, level: FormatLevel, puts: Vec<RequestOp>) -> RequestOp {
        let compare =
            Vec::from_iter((!self.has_level(level)).then(|| self.label.is_at_least(level)));
        RequestOp::txn(TxnRequest { compare, success: puts, failure: Vec::new() })
    }

    /// The format level in an answer whose first result is this group's label.
    pub(super) fn level_in(&self, answer: &Answer) -> Option<FormatLevel> {
        self.label.level_in(answer.first_value()?)
    }

    /// Gives the group the newest format level. The put is nested, so that a full group takes it.
    pub(super) fn raising_level(&self) -> RequestOp {
        RequestOp::nested(vec![self.label.put()])
    }

    pub(super) fn floor(&self) -> u64 {
        self.floor.load(Relaxed)
    }

    /// Notes that the group has once made this much progress. One member's word is not enough for
    /// that, because a count that is too high would stop a sound group.
    pub(super) fn raise_floor(&self, progress: u64) {
        self.floor.fetch_max(progress, Relaxed);
    }

    /// A request that each member answers from its own copy, however far behind that is.
    pub(super) fn of_own_copy(&self, reads: impl IntoIterator<Item = RequestOp>) -> TxnRequest {
        let own = |reads| Answer::with_state(reads).into_iter().map(RequestOp::of_own_copy);
        TxnRequest {
            compare: self.has_label_and([Compare::absent(STOPPED_KEY)]),
            success: own(reads.into_iter().collect()).collect(),
            failure: own(Vec::new()).collect(),
        }
    }

    /// Whether an answer [from a member's own copy](Self::of_own_copy) is of our group.
    pub(super) fn owns(&self, answer: &Answer) -> bool {
        answer.succeeded && answer.cluster_id == self.cluster_id
    }

    /// A request that passes through the log, and runs only in a group that has lost nothing.
    pub(super) fn through_log(&self, operations: Vec<RequestOp>) -> TxnRequest {
        let floor = self.floor();
        let has_reached = Compare::versions(PROGRESS_KEY, Relation::Greater, floor as i64 - 1);
        let may_run =
            || [Compare::absent(STOPPED_KEY)].into_iter().chain(alarm::condition_for(&operations));
        // The mark keeps out the nodes that have not seen the loss, and whose writes would hide it.
        // It is on the group's own disks, so it goes away when the right disks are put back.
        let stop_if_behind = TxnRequest {
            compare: self.has_label_and(may_run()),
            success: vec![RequestOp::put(STOPPED_KEY, Bytes::new())],
            failure: Vec::new(),
        };
        TxnRequest {
            compare: self.has_label_and(may_run().chain([has_reached, self.run.is_whole()])),
            success: Answer::with_state(operations),
            // A write in either branch is also what sends a request through the log.
            failure: Answer::with_state(vec![
                RequestOp::get(LABEL_KEY),
                RequestOp::txn(stop_if_behind),
            ]),
        }
    }

    /// Judges the answer to a request that went [through the log](Self::through_log).
    pub(super) fn judge(&self, answer: &Answer, url: &str) -> Result<(), Failure> {
        if answer.cluster_id != self.cluster_id {
            return Err(Failure::NotTaken(format!("{url} leads to another etcd cluster")));
        }
        if !answer.succeeded {
            return Err(Failure::Disowned(match self.level_in(answer).map(FormatLevel::known) {
                Some(Ok(_)) => Error::WentBack { group: self.number },
                Some(Err(newer)) => newer,
                None => {
                    let cause = "an etcd group was wiped or swapped while this node ran".into();
                    Error::Misconfigured { cause }
                }
            }));
        }
        if !answer.is_on_roster() {
            return Err(Failure::InDoubt(format!("{url} is not one of the group's three members")));
        }
        Ok(())
    }

    /// The first request lets a stopped group go on, under a new label that keeps out every node that
    /// knew the old. The second undoes that.
    pub(super) fn relabelling(&self, is_stopped: bool) -> [TxnRequest; 2] {
        let successor = self.label.successor();
        let mut as_it_was = vec![RequestOp::put(LABEL_KEY, self.label.to_string().into())];
        as_it_was.extend(is_stopped.then(|| RequestOp::put(STOPPED_KEY, Bytes::new())));
        [
            unjudged(&self.has_label, vec![successor.put(), RequestOp::delete(STOPPED_KEY)]),
            unjudged(&successor.conditions(), as_it_was),
        ]
    }

    fn has_label_and(&self, others: impl IntoIterator<Item = Compare>) -> Vec<Compare> {
        self.has_label.iter().cloned().chain(others).collect()
    }
}

fn place_of_added(number: usize, first_id: &str) -> String {
    format!("etcd group {number} added to {first_id}")
}

/// A request through the log that runs in any state of the group, and through any member.
pub(super) fn unjudged(has_label: &[Compare], operations: Vec<RequestOp>) -> TxnRequest {
    TxnRequest {
        compare: has_label.to_vec(),
        success: Answer::with_state(operations),
        failure: Answer::with_state(vec![RequestOp::delete(NEVER_KEY)]),
    }
}

/// The members' cluster id and label. A new group is first labelled with its `place` in the list of groups,
/// if the `settings` allow that.
pub(super) async fn identify_within(
    settings: &EtcdSettings,
    members: &[Member],
    place: &str,
    deadline: Duration,
) -> Result<(u64, String)> {
    let (began, mut patience) = (Instant::now(), FIRST_PATIENCE);
    loop {
        match identify(settings, members, place, patience).await {
            Err(Error::Unavailable { .. }) if began.elapsed() < deadline => {
                sleep(pause(began, LEAST_PAUSE)).await
            }
            identity => return identity,
        }
        patience = (2 * patience).min(deadline / 4);
    }
}

/// The cluster id and the label that two members give, or that the only one does.
async fn identify(
    settings: &EtcdSettings,
    members: &[Member],
    place: &str,
    patience: Duration,
) -> Result<(u64, String)> {
    // A group that is full refuses any request with a put in it, so the first has none.
    let mut answers = labels(members, RequestOp::delete(NEVER_KEY), patience).await?;
    if answers.iter().all(|(_, label)| label.is_none()) {
        if settings.joins_only {
            let cause = format!("there is no store in {place} yet; `tessera init` makes one");
            return Err(Error::Misconfigured { cause });
        }
        answers = labels(members, Label::random(place).put(), patience).await?;
    }
    let (first, ids) = (answers[0].0, answers.iter().map(|(cluster_id, _)| *cluster_id));
    if ids.clone().any(|id| id != first) {
        let cause = format!("the URLs of {place} lead to different etcd clusters");
        return Err(Error::Misconfigured { cause });
    }
    let is_confirmed = |label: &&String| {
        answers.iter().filter(|(_, other)| other.as_ref() == Some(label)).count()
            >= members.len().min(2)
    };
    let label = answers.iter().filter_map(|(_, label)| label.as_ref()).find(is_confirmed);
    let cause = format!("no two members of {place} give the same label");
    label.map(|label| (first, label.clone())).ok_or(Error::Unavailable { cause })
}

/// The cluster id and label from each member that answers. One with no label runs `otherwise`.
async fn labels(
    members: &[Member],
    otherwise: RequestOp,
    patience: Duration,
) -> Result<Vec<(u64, Option<String>)>> {
    let request = TxnRequest {
        compare: vec![Compare::absent(LABEL_KEY)],
        success: vec![otherwise],
        failure: Answer::with_state(vec![RequestOp::get(LABEL_KEY)]),
    };
    let calls = members.iter().map(|member| timeout(patience, member.txn(request.clone())));
    let (mut answers, mut cause) = (Vec::new(), "no member answered".to_owned());
    let mut urls = HashMap::new();
    for (place, call) in future::join_all(calls).await.into_iter().enumerate() {
        match call {
            Ok(Ok(response)) => {
                let answer = Answer::new(place, response);
                let url = members[place].url();
                // No second member would ever confirm a read, so waiting could not help.
                if let Some(other) = urls.insert((answer.cluster_id, answer.member_id), url.clone())
                {
                    let cause = format!(
                        "{other} and {url} lead to the same member of etcd; name each member once"
                    );
                    return Err(Error::Misconfigured { cause });
                }
                let label = answer.first_value().map(|label| String::from_utf8_lossy(label).into());
                answers.push((answer.cluster_id, label));
            }
            Ok(Err(Failure::Refused(error) | Failure::Disowned(error))) => return Err(error),
            Ok(Err(Failure::NotTaken(why) | Failure::InDoubt(why))) => cause = why,
            Err(_) => {}
        }
    }
    if answers.len() < members.len().min(2) {
        Err(Error::Unavailable { cause })
    } else {
        Ok(answers)
    }
}
