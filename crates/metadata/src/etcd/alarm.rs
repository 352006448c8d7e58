//! Keeps a write that etcd's alarm has refused from taking effect later (`models/alarm.pml`).
//!
//! etcd 3.4 stores the end of its alarm at once, but notes how far it has applied its log only when a key
//! changes. So a member that crashes soon after an alarm may run the refused writes again, with no alarm.
//!
//! Invariant (saved): a refused write either comes before a change of a key, and is never run again, or
//! found the *mark*, and does nothing when it is. For that, a node that is refused puts the mark, and every
//! write that etcd might refuse requires its absence. A write that is turned away by the mark, and not by
//! etcd, shows that the alarm has ended. Its node then deletes the mark.

use bytes::Bytes;

use super::answer::ALARM_KEY;
use super::wire::{Compare, RequestOp, TxnRequest};

/// The condition for these `operations`, if the alarm would refuse them. It overlooks nested puts.
pub(super) fn condition_for(operations: &[RequestOp]) -> Option<Compare> {
    operations.iter().any(RequestOp::is_put).then(|| Compare::absent(ALARM_KEY))
}

pub(super) fn put_mark() -> RequestOp {
    let (compare, put) =
        (vec![Compare::absent(ALARM_KEY)], RequestOp::put(ALARM_KEY, Bytes::new()));
    RequestOp::txn(TxnRequest { compare, success: vec![put], failure: Vec::new() })
}

pub(super) fn delete_mark() -> RequestOp {
    RequestOp::delete(ALARM_KEY)
}
