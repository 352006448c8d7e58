//! The list, kept in the group itself, of the members whose answers count.
//!
//! A read is fresh only if its members overlap with those that confirmed each write.
//! etcd's own list of members cannot ensure that, because an answer does not show when it changes.
//!
//! Invariant (fresh): an answer counts only if the roster in that same answer names its member, and a
//! roster names at most three. A member is replaced in two steps: first it is removed, and only when
//! both of the others have shown that shorter roster is its successor added. So by the time that
//! the successor can confirm anything, neither of them agrees with the member that was removed.
//! `models/pairs-roster.pml` checks this, and `models/roster.pml` does for unanimous reads.
//!
//! If two members have left since the roster was written, the third may be down, so the roster is
//! rewritten in one step. That assumes that neither of the two still answers.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use futures::future;
use tokio::time::timeout;

use super::answer::{Answer, ROSTER_KEY};
use super::group_identity::{Joined, unjudged};
use super::member::Member;
use super::wire::{Compare, Relation, RequestOp, TxnRequest};

/// A member that takes longer is left out.
const PATIENCE: Duration = Duration::from_secs(1);

/// The two steps of a replacement, and one more in case another node was taking them too.
const MOST_STEPS: usize = 3;

/// The guard runs groups of no other size.
pub(super) const GROUP_SIZE: usize = 3;

/// A set of etcd's member ids. etcd never uses an id twice.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Roster(pub(super) BTreeSet<u64>);

impl Roster {
    pub(super) fn decode(bytes: &[u8]) -> Self {
        Self(bytes.as_chunks().0.iter().copied().map(u64::from_be_bytes).collect())
    }

    pub(super) fn encode(&self) -> Bytes {
        self.0.iter().flat_map(|id| id.to_be_bytes()).collect()
    }

    /// The next step from the roster that the members `shown_by` have shown towards the `members` that
    /// etcd has now. `None` if there is none to take, or if another member must show it first.
    fn next(shown: Option<&Self>, shown_by: &Self, members: &Self) -> Option<Self> {
        if !Self::is_outdated(shown, members) {
            return None;
        }
        let Some(shown) = shown else { return Some(members.clone()) };
        let remaining = Self(&shown.0 & &members.0);
        if remaining.0.len() < GROUP_SIZE - 1 {
            Some(members.clone())
        } else if remaining != *shown {
            Some(remaining)
        } else {
            shown.0.is_subset(&shown_by.0).then(|| members.clone())
        }
    }

    /// Whether the roster should change, now that etcd has these `members`.
    pub(super) fn is_outdated(shown: Option<&Self>, members: &Self) -> bool {
        members.0.len() == GROUP_SIZE && shown != Some(members)
    }
}

/// Brings a group's roster, if it has one, into line with etcd's own list of members.
#[tessera_runtime::boxed]
pub async fn renew_roster(members: &[Member]) {
    renew(members, None).await;
}

/// The same for a node, which checks that the members are of the group that it has `joined`, and
/// writes the first roster too.
pub(super) async fn renew(members: &[Member], joined: Option<&Joined>) {
    for _ in 0..MOST_STEPS {
        if step(members, joined).await.is_none() {
            break;
        }
    }
}

/// `None` if no step could be taken.
async fn step(members: &[Member], joined: Option<&Joined>) -> Option<()> {
    let has_label = joined.map_or(&[][..], |joined| &joined.has_label);
    let send = async |place: usize, operations| {
        let call = members[place].txn(unjudged(has_label, operations));
        let answer = Answer::new(place, timeout(PATIENCE, call).await.ok()?.ok()?);
        joined.map_or(answer.state.roster.is_some(), |it| it.owns(&answer)).then_some(answer)
    };
    let answers = future::join_all((0..members.len()).map(|place| send(place, Vec::new()))).await;
    let answers = Vec::from_iter(answers.into_iter().flatten());
    let latest = answers.iter().max_by_key(|answer| answer.revision)?;
    // The request has passed through the log, so this list is no older than the roster.
    let ids = Roster(timeout(PATIENCE, members[latest.place].ids()).await.ok()?.ok()?);
    let shown = latest.state.roster.as_ref();
    let shown_by = answers.iter().filter(|answer| answer.state.roster.as_ref() == shown);
    let next = Roster::next(shown, &Roster(shown_by.map(|it| it.member_id).collect()), &ids)?;
    let is_unchanged = shown.map_or(Compare::absent(ROSTER_KEY), |shown| {
        Compare::value(ROSTER_KEY, Relation::Equal, shown.encode())
    });
    let success = vec![RequestOp::put(ROSTER_KEY, next.encode())];
    let put = TxnRequest { compare: vec![is_unchanged], success, failure: Vec::new() };
    send(latest.place, vec![RequestOp::txn(put)]).await.map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn next(shown: &[u64], shown_by: &[u64], members: &[u64]) -> Option<Vec<u64>> {
        let [shown, shown_by, members] =
            [shown, shown_by, members].map(|ids| Roster(ids.iter().copied().collect()));
        let next = Roster::next(Some(&Roster::decode(&shown.encode())), &shown_by, &members);
        next.map(|next| next.0.into_iter().collect())
    }

    #[test]
    fn a_successor_is_added_only_after_both_old_members_have_shown_the_removal() {
        assert_eq!(next(&[1, 2, 3], &[4], &[2, 3, 4]), Some(vec![2, 3]));
        assert_eq!(next(&[2, 3], &[2, 4], &[2, 3, 4]), None);
        assert_eq!(next(&[2, 3], &[2, 3], &[2, 3, 4]), Some(vec![2, 3, 4]));
        assert_eq!(next(&[2, 3, 4], &[2], &[2, 3, 4]), None);
    }

    #[test]
    fn a_fourth_member_is_never_added() {
        assert_eq!(next(&[1, 2, 3], &[1], &[1, 2, 3, 4]), None);
        assert_eq!(next(&[2, 3], &[2, 3], &[2, 3, 4, 5]), None);
    }

    #[test]
    fn the_roster_does_not_wait_for_the_last_of_the_old_members() {
        assert_eq!(next(&[1, 2, 3], &[4], &[3, 4, 5]), Some(vec![3, 4, 5]));
    }
}
