//! Looks at each member of a group for what an operator must put right, and keeps the roster current.
//!
//! No promise rests on how often this runs, because every answer is judged as it arrives. It runs
//! when a node starts, when an answer was refused, for a health probe, and otherwise once a minute.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future;
use tokio::time::{sleep, timeout};

use super::answer::{Answer, ROSTER_KEY};
use super::disputes::Dispute;
use super::group::{Freshness, Group};
use super::member::Failure;
use super::roster::{GROUP_SIZE, Roster};
use super::wire::{Compare, Relation, RequestOp, TxnRequest};
use crate::Error;

const INTERVAL: Duration = Duration::from_secs(60);
const INTERVAL_WHILE_UNSOUND: Duration = Duration::from_secs(5);
const LEAST_INTERVAL: Duration = Duration::from_millis(200);

/// A member that takes longer is left out.
const PATIENCE: Duration = Duration::from_millis(750);

/// A member that is silent for longer than a restart takes is reported: its group has none to spare.
const LONGEST_SILENCE: Duration = Duration::from_secs(10);

/// Renewing the roster takes several writes to the log.
const ROSTER_PATIENCE: Duration = Duration::from_secs(5);

pub(super) async fn keep_inspecting(group: Arc<Group>) -> Infallible {
    let mut is_sound = true;
    loop {
        if is_sound {
            sleep(LEAST_INTERVAL).await;
            let _ = timeout(INTERVAL, group.attention.notified()).await;
        } else {
            sleep(INTERVAL_WHILE_UNSOUND).await;
        }
        renew_roster(&group).await;
        let problems = inspect(&group).await;
        problems.iter().for_each(|problem| tracing::error!(group = group.number(), "{problem}"));
        is_sound = problems.is_empty();
    }
}

/// What is wrong with the group now.
pub(super) async fn inspect(group: &Group) -> Vec<Error> {
    let places = 0..group.members.len();
    let looks = places.map(|place| timeout(PATIENCE, look_at(group, place)));
    // The read tells this node how far the group has come, even if it has no other use for it.
    let read = timeout(PATIENCE, group.read(Vec::new(), Freshness::Linearizable, Duration::ZERO));
    let (looks, _) = tokio::join!(future::join_all(looks), read);

    let (mut problems, mut ids) = (Vec::new(), Vec::new());
    let sound = looks.iter().filter(|look| matches!(look, Ok(Some(Ok(_))))).count();
    for (member, look) in group.members.iter().zip(looks) {
        let Ok(Some(look)) = look else {
            if member.silence() >= LONGEST_SILENCE {
                problems
                    .push(Error::MemberDown { group: group.number(), url: member.url().into() });
            }
            continue;
        };
        match look {
            // The group has lost nothing if the other two have come far enough.
            Err(Error::WentBack { group }) if sound >= 2 => {
                problems.push(Error::MembersDisagree { group, suspects: member.url().into() });
            }
            Ok(id) if ids.contains(&id) => {
                problems.push(misconfigured(group, "two of its URLs lead to the same member"));
            }
            Ok(id) => ids.push(id),
            Err(problem) => problems.push(problem),
        }
    }
    problems.extend(group.disputes.all().iter().map(|dispute| disagreement(group, dispute)));
    problems.sort_by_key(Error::to_string);
    problems.dedup_by_key(|problem| problem.to_string());
    group.metrics.set_problems(group.number(), problems.len());
    problems
}

pub(super) fn disagreement(group: &Group, dispute: &Dispute) -> Error {
    let urls: Vec<_> = dispute.iter().map(|(place, _)| group.members[*place].url()).collect();
    Error::MembersDisagree { group: group.number(), suspects: urls.join(" or ") }
}

/// The member's id, or what is wrong with it or its group. `None` if it does not answer.
async fn look_at(group: &Group, place: usize) -> Option<Result<u64, Error>> {
    let (member, joined, floor) = (&group.members[place], &group.joined, group.joined.floor());
    let own_copy = member.txn(joined.of_own_copy([]));
    let (answer, (alarms, used_bytes), ids) =
        tokio::try_join!(own_copy, member.status(), member.ids()).ok()?;
    let (answer, url) = (Answer::new(place, answer), member.url());
    if answer.cluster_id != joined.cluster_id {
        return Some(Err(misconfigured(group, &format!("{url} leads to another etcd cluster"))));
    }
    // A member that only lags catches up with a request that passes through its log.
    if (!answer.succeeded || answer.state.progress < floor)
        && let Err(Failure::Disowned(error)) = group.send(place, Vec::new()).await
    {
        return Some(Err(error));
    }
    if ids.len() > GROUP_SIZE {
        let cause = format!("it has {} members; remove all but the guards' three", ids.len());
        return Some(Err(misconfigured(group, &cause)));
    }
    group.disputes.keep_among(&Roster(ids));
    group.metrics.set_used_bytes(group.number(), used_bytes);
    Some(match alarms.first() {
        None if answer.state.is_full => Err(Error::OverQuota { group: group.number() }),
        None => Ok(answer.member_id),
        Some(alarm) if alarm.contains("NOSPACE") => Err(Error::OverQuota { group: group.number() }),
        Some(alarm) => Err(Error::DamagedStore { cause: format!("{url} reports {alarm}") }),
    })
}

/// Brings the roster into line with etcd's own list of members, through whichever member can.
pub(super) async fn renew_roster(group: &Group) {
    let is_current = |place: usize| async move {
        let member = &group.members[place];
        let (answer, ids) =
            tokio::try_join!(member.txn(group.joined.of_own_copy([])), member.ids())?;
        let Answer { state, member_id, .. } = Answer::new(place, answer);
        Ok::<_, Failure>(Roster::next(state.roster.as_ref(), member_id, &Roster(ids)).is_none())
    };
    let looks = (0..group.members.len()).map(|place| timeout(PATIENCE, is_current(place)));
    let looks = future::join_all(looks).await;
    if looks.iter().all(|look| !matches!(look, Ok(Ok(false)))) {
        return;
    }
    // Of the two steps, the second must be taken through a member that was there before.
    let answering = (0..looks.len()).filter(|place| matches!(looks[*place], Ok(Ok(_))));
    for place in answering.clone().chain(answering) {
        let _ = timeout(ROSTER_PATIENCE, step_roster(group, place)).await;
    }
}

async fn step_roster(group: &Group, place: usize) -> Result<(), Failure> {
    let (member, joined) = (&group.members[place], &group.joined);
    // The request passes through the log, so the list that follows is no older than the roster.
    let answer = Answer::new(place, member.txn(joined.unjudged(Vec::new())).await?);
    let (shown, members) = (answer.state.roster.as_ref(), Roster(member.ids().await?));
    let Some(next) = Roster::next(shown, answer.member_id, &members) else { return Ok(()) };
    if joined.owns(&answer) {
        let is_unchanged = shown.map_or(Compare::absent(ROSTER_KEY), |shown| {
            Compare::value(ROSTER_KEY, Relation::Equal, shown.encode())
        });
        let success = vec![RequestOp::put(ROSTER_KEY, next.encode())];
        // etcd lets a nested put through even when the group is at its quota.
        let put = TxnRequest { compare: vec![is_unchanged], success, failure: Vec::new() };
        member.txn(joined.unjudged(vec![RequestOp::txn(put)])).await?;
    }
    Ok(())
}

fn misconfigured(group: &Group, cause: &str) -> Error {
    Error::Misconfigured { cause: format!("etcd group {}: {cause}", group.number()) }
}
