//! The list, kept in the group itself, of the members whose answers count.
//!
//! A unanimous read is fresh only if it asks every member that could have acknowledged a write.
//! etcd's own list of members cannot ensure that, because an answer does not show when it changes.
//!
//! Invariant (fresh): an answer counts only if the roster in that same answer names its member, and a
//! roster names at most three. A member is replaced in two steps: first it is removed, and only when
//! one of the other two has shown that shorter roster is its successor added. So by the time that
//! the successor can acknowledge anything, a read of the old three is no longer unanimous.
//! `models/roster.pml` checks this.
//!
//! If two members have left since the roster was written, the third may be down, so the roster is
//! rewritten in one step. That assumes that two members which have left do not both still answer.

use std::collections::BTreeSet;

use bytes::Bytes;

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

    /// The next step from the roster that the member `shown_by` has shown towards the `members` that
    /// etcd has now. `None` if there is none to take, or if another member must show it first.
    pub(super) fn next(shown: Option<&Self>, shown_by: u64, members: &Self) -> Option<Self> {
        if members.0.len() != GROUP_SIZE || shown == Some(members) {
            return None;
        }
        let Some(shown) = shown else { return Some(members.clone()) };
        let remaining = Self(&shown.0 & &members.0);
        if remaining.0.len() < GROUP_SIZE - 1 {
            Some(members.clone())
        } else if remaining != *shown {
            Some(remaining)
        } else {
            shown.0.contains(&shown_by).then(|| members.clone())
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn next(shown: &[u64], shown_by: u64, members: &[u64]) -> Option<Vec<u64>> {
        let [shown, members] = [shown, members].map(|ids| Roster(ids.iter().copied().collect()));
        let next = Roster::next(Some(&Roster::decode(&shown.encode())), shown_by, &members);
        next.map(|next| next.0.into_iter().collect())
    }

    #[test]
    fn a_successor_is_added_only_after_an_old_member_has_shown_the_removal() {
        assert_eq!(next(&[1, 2, 3], 4, &[2, 3, 4]), Some(vec![2, 3]));
        assert_eq!(next(&[2, 3], 4, &[2, 3, 4]), None);
        assert_eq!(next(&[2, 3], 2, &[2, 3, 4]), Some(vec![2, 3, 4]));
        assert_eq!(next(&[2, 3, 4], 2, &[2, 3, 4]), None);
    }

    #[test]
    fn a_fourth_member_is_never_added() {
        assert_eq!(next(&[1, 2, 3], 1, &[1, 2, 3, 4]), None);
        assert_eq!(next(&[2, 3], 2, &[2, 3, 4, 5]), None);
    }

    #[test]
    fn the_roster_does_not_wait_for_the_last_of_the_old_members() {
        assert_eq!(next(&[1, 2, 3], 4, &[3, 4, 5]), Some(vec![3, 4, 5]));
    }
}
