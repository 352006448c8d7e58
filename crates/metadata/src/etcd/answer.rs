//! What a member answers: the results that were asked for, who gave them, and the group's state.
//!
//! Every request ends by reading the few keys that describe the group itself. So each answer carries
//! what is needed to judge it, at no cost in round trips.

use bytes::Bytes;

use super::checkpoints::Claim;
use super::roster::Roster;
use super::wire::{RequestOp, ResponseOp, TxnResponse};

/// Holds the group's [label](super::label).
pub(super) const LABEL_KEY: Bytes = Bytes::from_static(b"label");

/// Put by every batch of commits that puts anything, so etcd's count of its versions measures the
/// group's progress. Unlike a revision, that count cannot go back when a member crashes.
pub(super) const PROGRESS_KEY: Bytes = Bytes::from_static(b"quota");

/// Present from a refusal by etcd's [alarm](super::alarm) until the first write after that has ended.
pub(super) const ALARM_KEY: Bytes = Bytes::from_static(b"refused");

/// Holds the [`Roster`].
pub(super) const ROSTER_KEY: Bytes = Bytes::from_static(b"roster");

/// Holds the group's [quota](super::quota), while that is used up.
pub(super) const FULL_KEY: Bytes = Bytes::from_static(b"space-exceeded");

/// Put by every batch that puts [stamps](super::stamps).
pub(super) const STAMPED_KEY: Bytes = Bytes::from_static(b"stamped");

/// Present once the group has been found to have lost writes. It then refuses every request.
pub(super) const STOPPED_KEY: Bytes = Bytes::from_static(b"stopped");

/// The latest [`Claim`].
pub(super) const WITNESSED_KEY: Bytes = Bytes::from_static(b"witnessed");

/// The keys above, except for the label, lie in this range, and no others do.
const STATE_KEYS: [Bytes; 2] = [Bytes::from_static(b"q"), Bytes::from_static(b"x")];

/// One member's answer to one request.
#[derive(Clone, Debug, Default)]
pub(super) struct Answer {
    /// The place, in the node's list, of the URL that was asked.
    pub(super) place: usize,
    pub(super) cluster_id: u64,
    pub(super) member_id: u64,
    pub(super) revision: i64,
    pub(super) term: u64,
    /// Whether the request's conditions held.
    pub(super) succeeded: bool,
    pub(super) results: Vec<ResponseOp>,
    pub(super) state: State,
}

/// The group's own keys, as the member had them when it answered.
#[derive(Clone, Debug, Default)]
pub(super) struct State {
    pub(super) progress: u64,
    /// How many of the revisions so far have stamps.
    pub(super) stamped: i64,
    pub(super) claim: Claim,
    /// The quota in bytes, if the group is marked as full.
    pub(super) exceeded_quota: Option<i64>,
    pub(super) has_alarm_mark: bool,
    /// `None` in a group that only version 0.1 has used.
    pub(super) roster: Option<Roster>,
}

impl Answer {
    /// Adds the read of the group's state, with which both branches of every request must end.
    pub(super) fn with_state(mut operations: Vec<RequestOp>) -> Vec<RequestOp> {
        let [start, end] = STATE_KEYS;
        operations.push(RequestOp::range(start, end, 0));
        operations
    }

    pub(super) fn new(place: usize, response: TxnResponse) -> Self {
        let TxnResponse { header, succeeded, responses: mut results } = response;
        let (header, mut state) = (header.unwrap_or_default(), State::default());
        for found in results.pop().and_then(|last| last.range).unwrap_or_default().kvs {
            if found.key == PROGRESS_KEY {
                state.progress = found.version.unsigned_abs();
            } else if found.key == WITNESSED_KEY {
                state.claim = Claim::decode(&found.value).unwrap_or_default();
            } else if found.key == STAMPED_KEY {
                state.stamped = found.version;
            } else if found.key == FULL_KEY {
                state.exceeded_quota = found.value.try_into().ok().map(i64::from_be_bytes);
            } else if found.key == ALARM_KEY {
                state.has_alarm_mark = true;
            } else if found.key == ROSTER_KEY {
                state.roster = Some(Roster::decode(&found.value));
            }
        }
        Self {
            place,
            cluster_id: header.cluster_id,
            member_id: header.member_id,
            revision: header.revision,
            term: header.raft_term,
            succeeded,
            results,
            state,
        }
    }

    /// Whether the roster in this answer names the member that gave it.
    pub(super) fn is_on_roster(&self) -> bool {
        self.state.roster.as_ref().is_none_or(|roster| roster.0.contains(&self.member_id))
    }

    /// The value that the first result found, if it read one key.
    pub(super) fn first_value(&self) -> Option<&[u8]> {
        Some(&self.results.first()?.range.as_ref()?.kvs.first()?.value)
    }
}
