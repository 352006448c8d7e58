//! Looks at each member of a group for what an operator must put right, and keeps the roster current.
//!
//! No promise rests on how often this runs, because every answer is judged as it arrives. It runs
//! when a node starts, when an answer was refused, and for a health probe. Otherwise a node inspects
//! about one group a minute, however many there are.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future;
use tessera_runtime::random;
use tokio::time::{Instant, sleep, timeout};

use super::answer::Answer;
use super::divergence::Dispute;
use super::group::{Freshness, Group};
use super::member::Failure;
use super::roster::{self, GROUP_SIZE, Roster};
use crate::Error;

const INTERVAL: Duration = Duration::from_secs(60);
const LEAST_INTERVAL: Duration = Duration::from_millis(200);

/// The interval grows from this to [`INTERVAL`] as a problem lasts.
const FIRST_INTERVAL_WHILE_UNSOUND: Duration = Duration::from_secs(5);

/// A member that takes longer is left out.
const PATIENCE: Duration = Duration::from_millis(750);

/// What one member has shown of itself.
struct Look {
    id: u64,
    is_roster_outdated: bool,
    problem: Option<Error>,
}

/// Inspects one of so many `groups` for ever.
pub(super) async fn keep_inspecting(group: Arc<Group>, groups: usize) -> Infallible {
    let mut unsound_since: Option<Instant> = None;
    // Each group gets a random turn, so that neither groups nor nodes fall into step.
    let period = INTERVAL.mul_f64(groups as f64);
    let mut interval = period.mul_f64(random());
    loop {
        if let Some(since) = unsound_since {
            sleep((since.elapsed() / 4).clamp(FIRST_INTERVAL_WHILE_UNSOUND, INTERVAL)).await;
        } else {
            sleep(LEAST_INTERVAL).await;
            let _ = timeout(interval, group.attention.notified()).await;
        }
        let problems = renew_and_inspect(&group).await;
        problems.iter().for_each(|problem| tracing::error!(group = group.number(), "{problem}"));
        unsound_since = (!problems.is_empty()).then(|| unsound_since.unwrap_or_else(Instant::now));
        interval = period;
    }
}

/// What is wrong with the group now. It also renews the roster, which takes a few writes.
pub(super) async fn renew_and_inspect(group: &Group) -> Vec<Error> {
    let (problems, is_roster_outdated) = look_at_all(group).await;
    if is_roster_outdated {
        roster::renew(&group.members, Some(&group.joined)).await;
    }
    problems
}

/// What is wrong with the group now.
pub(super) async fn inspect(group: &Group) -> Vec<Error> {
    look_at_all(group).await.0
}

/// The group's problems, and whether its roster is out of date.
async fn look_at_all(group: &Group) -> (Vec<Error>, bool) {
    let places = 0..group.members.len();
    let looks = places.map(|place| timeout(PATIENCE, look_at(group, place)));
    // The read tells this node how far the group has come, even if it has no other use for it.
    let read = timeout(PATIENCE, group.read(Vec::new(), Freshness::Linearizable, Duration::ZERO));
    let (looks, _) = tokio::join!(future::join_all(looks), read);
    let looks = Vec::from_iter(looks.into_iter().map(|look| look.ok().flatten()));

    let (mut problems, mut ids) = (Vec::new(), Vec::new());
    let sound = looks.iter().flatten().filter(|look| look.problem.is_none()).count();
    let is_roster_outdated = looks.iter().flatten().any(|look| look.is_roster_outdated);
    for (member, look) in group.members.iter().zip(looks) {
        let Some(Look { id, problem, .. }) = look else {
            if member.is_down() {
                problems.push(Error::MemberDown { group: group.number(), url: member.url() });
            }
            continue;
        };
        match problem {
            // The group has lost nothing if the other two have come far enough.
            Some(Error::WentBack { group }) if sound >= 2 => {
                problems.push(Error::MembersDisagree { group, suspects: member.url() });
            }
            None if ids.contains(&id) => {
                problems.push(misconfigured(group, "two of its URLs lead to the same member"));
            }
            None => ids.push(id),
            Some(problem) => problems.push(problem),
        }
    }
    problems.extend(group.disputes.all().iter().map(|dispute| disagreement(group, dispute)));
    problems.sort_by_key(Error::to_string);
    problems.dedup_by_key(|problem| problem.to_string());
    group.metrics.set_problems(group.number(), problems.len());
    (problems, is_roster_outdated)
}

pub(super) fn disagreement(group: &Group, dispute: &Dispute) -> Error {
    let urls: Vec<_> = dispute.iter().map(|(place, _)| group.members[*place].url()).collect();
    Error::MembersDisagree { group: group.number(), suspects: urls.join(" or ") }
}

/// `None` if the member does not answer.
async fn look_at(group: &Group, place: usize) -> Option<Look> {
    let (member, joined, floor) = (&group.members[place], &group.joined, group.joined.floor());
    let own_copy = member.txn(joined.of_own_copy([]));
    let (answer, status, ids) = tokio::try_join!(own_copy, member.status(), member.ids()).ok()?;
    let (answer, url, ids) = (Answer::new(place, answer), member.url(), Roster(ids));
    let is_roster_outdated = Roster::is_outdated(answer.state.roster.as_ref(), &ids);
    let look = |problem| Some(Look { id: answer.member_id, is_roster_outdated, problem });
    if answer.cluster_id != joined.cluster_id {
        return look(Some(misconfigured(group, &format!("{url} leads to another etcd cluster"))));
    }
    // A member that is below the floor with nothing left to apply may have lost writes. A request
    // through the log finds that out.
    let is_idle = status.raft_applied_index >= status.raft_index;
    if (!answer.succeeded || (answer.state.progress < floor && is_idle))
        && let Err(Failure::Disowned(error)) = group.send(place, Vec::new()).await
    {
        return look(Some(error));
    }
    if ids.0.len() > GROUP_SIZE {
        let cause = format!("it has {} members; remove all but the guards' three", ids.0.len());
        return look(Some(misconfigured(group, &cause)));
    }
    group.disputes.keep_among(&ids);
    group.metrics.set_used_bytes(group.number(), status.db_size_in_use);
    let over_quota = Error::OverQuota { group: group.number() };
    look(match status.errors.iter().find(|error| error.contains("alarm:")) {
        None => answer.state.exceeded_quota.map(|_| over_quota),
        Some(alarm) if alarm.contains("NOSPACE") => Some(over_quota),
        Some(alarm) => Some(Error::DamagedStore { cause: format!("{url} reports {alarm}") }),
    })
}

fn misconfigured(group: &Group, cause: &str) -> Error {
    Error::Misconfigured { cause: format!("etcd group {}: {cause}", group.number()) }
}
