//! Sends a group's writes to its leader.
//!
//! A write through a follower waits for that follower too, and costs the group one more message each way.
//! Any member may take a write, so a wrong guess only costs time.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future;
use tokio::time::{sleep, timeout};

use super::group::Group;

const PATIENCE: Duration = Duration::from_secs(1);

/// A leader that fails our writes is not tried again for this long.
const REST: Duration = Duration::from_secs(3);

/// Looks for the leader whenever a write has passed through another member, or in a new term.
pub(super) async fn keep_following(group: Arc<Group>) -> Infallible {
    loop {
        group.leader_is_unknown.notified().await;
        let claims = group.members.iter().enumerate().map(|(place, member)| {
            Box::pin(async move {
                let status = member.status().await.ok().filter(|status| status.is_leader());
                let header = status.and_then(|status| status.header);
                header.map(|header| (place, header)).ok_or(())
            })
        });
        if let Ok(Ok(((place, header), _))) = timeout(PATIENCE, future::select_ok(claims)).await
            && header.cluster_id == group.joined.cluster_id
        {
            group.follow(place, header.raft_term);
        }
        sleep(REST).await;
    }
}

/// Whether the member at `place` still leads in `term`, as far as the members say within `time`. It
/// takes all of that time.
pub(super) async fn still_leads(
    group: &Group,
    (place, term): (usize, u64),
    time: Duration,
) -> bool {
    let statuses = group.members.iter().map(|member| timeout(time, member.status()));
    let (statuses, ()) = future::join(future::join_all(statuses), sleep(time)).await;
    let statuses = Vec::from_iter(statuses.into_iter().map(|status| status.ok()?.ok()));
    // A leader whose disk hangs does not learn that the others have chosen another.
    statuses[place].as_ref().is_some_and(|status| status.is_leader())
        && statuses.iter().flatten().all(|status| status.raft_term <= term)
}
