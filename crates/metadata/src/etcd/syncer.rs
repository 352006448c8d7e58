//! Makes a member sync its database now.
//!
//! etcd has no call for that. But it syncs before it sends a snapshot, so one is asked for, and dropped
//! once it begins.

use std::time::Duration;

use parking_lot::Mutex;

use super::member::{Failure, Member};

const SNAPSHOT: &str = "/etcdserverpb.Maintenance/Snapshot";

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
        let narrow = match self.narrow.lock().take().filter(|it| it.url() == self.member.url()) {
            Some(narrow) => narrow,
            None => self.member.with_narrow_window().map_err(Failure::Refused)?,
        };
        narrow.begin_stream(SNAPSHOT, patience).await?;
        *self.narrow.lock() = Some(narrow);
        Ok(())
    }
}
