//! Decides whether a member whose disk is marked as new may found its group.
//!
//! The mark alone proves nothing: an image of the disk that was taken before the first start brings
//! it back, and the member would then vote with an empty log.
//!
//! Invariant (saved): a member founds its group only after each of the other two has reported, while
//! this one was stopped, that it too is marked and has never run. If our disk is the bad one, theirs
//! are good, so the group had acknowledged nothing. Otherwise the member counts as having an empty disk.

use futures::future;
use tokio::time::sleep;

use super::report::{Report, Stage};
use super::{Peer, RETRY_INTERVAL};

/// Returns once both others have been seen with a mark.
pub(super) async fn wait_for_marks(group: &str, others: &[Peer; 2]) {
    wait_for_each(group, others, |stage| matches!(stage, Some(Stage::Marked | Stage::Founding)))
        .await;
}

/// Returns once neither of the others still needs to see our report, which ends when etcd starts.
pub(super) async fn wait_until_seen(group: &str, others: &[Peer; 2]) {
    wait_for_each(group, others, |stage| stage != Some(Stage::Marked)).await;
}

async fn wait_for_each(group: &str, others: &[Peer; 2], is_done: impl Fn(Option<Stage>) -> bool) {
    let wait_for = async |other| {
        while !is_done(Report::fetch(group, other).await.map(|report| report.stage)) {
            sleep(RETRY_INTERVAL / 4).await;
        }
    };
    future::join_all(others.iter().map(wait_for)).await;
}
