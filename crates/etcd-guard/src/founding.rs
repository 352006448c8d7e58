//! Decides whether a member whose disk is marked as new may found its group.
//!
//! The mark alone proves nothing: an image of the disk that was taken before the first start brings
//! it back, and the member would then vote with an empty log.
//!
//! Invariant (saved): a member founds its group only after each of the other two has reported, while
//! this one was stopped, that it too is marked and has never run. If our disk is the bad one, theirs
//! are good, so the group had acknowledged nothing. Otherwise the member counts as having an empty disk.
//!
//! etcd derives its ids from the members' URLs and a token. Each guard draws a lot for that token, so that
//! no two foundings have the same [origin](crate::origin), not even from images of disks that were just marked.

use futures::future;
use tokio::time::sleep;

use crate::channel::Channel;
use crate::report::{Report, Stage};
use crate::{Peer, RETRY_INTERVAL};

/// How often a silent member is asked again before it is taken to be stopped or running.
const MAX_SILENCES: usize = 30;

/// Returns the sum of the others' lots, once both show a mark.
pub(crate) async fn wait_for_marks(channel: &Channel, [one, other]: &[Peer; 2]) -> u64 {
    let lot_of = async |peer| match Report::fetch(channel, peer).await?.stage {
        Stage::Marked(lot) | Stage::Founding(lot) => Some(lot),
        Stage::Unmarked => None,
    };
    loop {
        if let (Some(one), Some(other)) = future::join(lot_of(one), lot_of(other)).await {
            return one.wrapping_add(other);
        }
        sleep(RETRY_INTERVAL / 4).await;
    }
}

/// Returns once neither of the others still needs to see our report, which ends when etcd starts.
pub(crate) async fn wait_until_seen(channel: &Channel, others: &[Peer; 2]) {
    let wait_for = async |other| {
        // A member that is only slow may still need our report, and could never found without it.
        let mut silences = 0;
        loop {
            let report = Report::fetch_in_time(channel, other).await;
            silences = if report.is_err() { silences + 1 } else { 0 };
            let stage = report.ok().flatten().map(|report| report.stage);
            if !(1..MAX_SILENCES).contains(&silences) && !matches!(stage, Some(Stage::Marked(_))) {
                break;
            }
            sleep(RETRY_INTERVAL / 4).await;
        }
    };
    future::join_all(others.iter().map(wait_for)).await;
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_member_that_is_slow_to_report_is_asked_again() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let others = ["b", "c"].map(|name| format!("{name}={url},{url}").parse().unwrap());
        let channel = Channel::plain("group");
        let stay_silent = async {
            let mut connections = Vec::new();
            while connections.len() <= others.len() {
                connections.push(listener.accept().await.unwrap());
            }
        };
        tokio::select! {
            () = wait_until_seen(&channel, &others) => panic!("silence was taken for a start"),
            () = stay_silent => {}
        }
    }
}
