//! Refuses writes to a group that has reached its quota, except for the work that makes room.
//!
//! The leader's guard marks the group as full while etcd itself still has room. Every answer shows that
//! mark. A purge, a deletion and a collection each store a few records before they remove any. So work
//! to which the [reserve](tessera_runtime::Reserve) is open has an *overdraft*, and ignores the mark.
//! The copying of packs may borrow the first quarter of that.
//!
//! If etcd's own quota is reached all the same, etcd 3.4 still takes puts in a nested transaction. So
//! the batches that use the overdraft have no others.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future;
use tokio::time::timeout;

use super::answer::{Answer, FULL_KEY};
use super::group::{Freshness, Group};
use super::member::{Failure, Member};
use super::wire::{RequestOp, TxnRequest};
use crate::{Error, Result};

/// How much one process may write to a full group to make room. It keeps a user who purges without end from
/// filling the members' disks.
pub const OVERDRAFT_BYTES: usize = 256 << 20;
/// The rest is left for a collection.
const LOAN_BYTES: usize = OVERDRAFT_BYTES / 4;

const STATUS_PATIENCE: Duration = Duration::from_secs(1);

/// What one process knows of one group's quota.
#[derive(Default)]
pub(super) struct Quota {
    /// Whether the latest batch's answer had the mark.
    was_full: AtomicBool,
    /// The bytes sent on the overdraft since the group was last seen to have room.
    overdrawn: AtomicUsize,
}

#[tessera_runtime::boxed]
impl Quota {
    /// Whether so many more bytes may be sent on the overdraft.
    pub(super) fn overdraw(&self, bytes: usize) -> bool {
        self.overdrawn.fetch_add(bytes, Relaxed) + bytes <= OVERDRAFT_BYTES
    }

    /// Fails if the group is full. It sends a request only if the group was full before.
    pub(super) async fn check(&self, group: &Group) -> Result<()> {
        let is_full = self.was_full.load(Relaxed) && is_over_quota_by(group, 0).await?;
        if is_full { Err(Error::Full) } else { Ok(()) }
    }

    /// Whether the group is full, and there is some of the loan left. Other processes borrow too, so
    /// the group's size counts as well.
    pub(super) async fn lends(&self, group: &Group) -> Result<bool> {
        Ok(self.was_full.load(Relaxed)
            && self.overdrawn.load(Relaxed) < LOAN_BYTES
            && !is_over_quota_by(group, LOAN_BYTES as i64).await?)
    }

    /// Takes the answer to a batch that put something.
    pub(super) fn note(&self, answer: &Answer, used_overdraft: bool) {
        let is_full = answer.state.exceeded_quota.is_some();
        self.was_full.store(is_full, Relaxed);
        if !used_overdraft && !is_full {
            self.overdrawn.store(0, Relaxed);
        }
    }
}

async fn is_over_quota_by(group: &Group, bytes: i64) -> Result<bool> {
    let answer = group.read(Vec::new(), Freshness::Linearizable, Duration::ZERO).await?;
    let Some(quota) = answer.state.exceeded_quota else { return Ok(false) };
    // The guard removes the mark only a moment after room has been made. It goes by the leader's size,
    // and a follower's may be seconds old.
    let of_leader = group.members.iter().map(|member| {
        Box::pin(async move { member.status().await.ok().filter(|it| it.is_leader()).ok_or(()) })
    });
    let status = timeout(STATUS_PATIENCE, future::select_ok(of_leader)).await;
    Ok(!matches!(status, Ok(Ok((status, _))) if status.db_size_in_use - bytes < quota))
}

/// Marks the group with the `quota` that it has exceeded, or clears the mark, unless it is already so.
#[tessera_runtime::boxed]
pub async fn mark_full(member: &Member, quota: Option<i64>) -> Result<(), Failure> {
    let request = |operation| TxnRequest { success: vec![operation], ..TxnRequest::default() };
    let shown = member.txn(request(RequestOp::get(FULL_KEY).of_own_copy())).await?;
    let shown = shown.responses.iter().find_map(|result| result.found().first());
    let mark = quota.map(|quota| Bytes::copy_from_slice(&quota.to_be_bytes()));
    if shown.map(|shown| &shown.value[..]) == mark.as_deref() {
        return Ok(());
    }
    let put = |mark| RequestOp::nested(vec![RequestOp::put(FULL_KEY, mark)]);
    member.txn(request(mark.map_or(RequestOp::delete(FULL_KEY), put))).await.map(drop)
}
