//! Makes a member sync its database now.
//!
//! etcd has no call for that. But it syncs before it sends a snapshot, so one is asked for, and dropped
//! once it begins.
//!
//! A member reuses no page of its database while a snapshot is open, so it must end one by itself if we
//! freeze. With TLS, etcd ignores the deadline of an answer that nobody reads. So the snapshot is then asked
//! for through the member's JSON gateway, which runs in etcd's own process and cancels the call in time.

use std::time::Duration;

use futures::future::try_join_all;
use parking_lot::Mutex;

use super::member::{Failure, Member};

const SNAPSHOT: &str = "/etcdserverpb.Maintenance/Snapshot";
const SNAPSHOT_BY_GATEWAY: &str = "/v3/maintenance/snapshot";

/// It has a connection of its own, on which the member may send almost nothing ahead.
pub struct Syncer {
    member: Member,
    narrow: Mutex<Option<Member>>,
}

#[tessera_runtime::boxed]
impl Syncer {
    /// It follows the `member` if that moves.
    pub fn of(member: Member) -> Self {
        Self { member, narrow: Mutex::default() }
    }

    /// Returns once the member has synced. It lets go of the snapshot after `patience`, even if we are frozen.
    pub async fn sync(&self, patience: Duration) -> Result<(), Failure> {
        self.sync_at_once(1, patience).await
    }

    /// The same, and the member most likely frees its buffer of unsynced puts, which it copies for every read.
    ///
    /// It does that only at a sync that follows another with no write between. So two are asked for together,
    /// and the second waits for the lock ahead of the next write.
    pub async fn sync_and_shrink(&self, patience: Duration) -> Result<(), Failure> {
        self.sync_at_once(2, patience).await
    }

    async fn sync_at_once(&self, times: usize, patience: Duration) -> Result<(), Failure> {
        let narrow = match self.narrow.lock().take().filter(|it| it.url() == self.member.url()) {
            Some(narrow) => narrow,
            None => self.member.with_narrow_window().map_err(Failure::Refused)?,
        };
        let sync = async |_| match narrow.has_tls() {
            true => narrow.begin_stream_by_gateway(SNAPSHOT_BY_GATEWAY, patience).await,
            false => narrow.begin_stream(SNAPSHOT, patience).await,
        };
        try_join_all((0..times).map(sync)).await?;
        *self.narrow.lock() = Some(narrow);
        Ok(())
    }
}
