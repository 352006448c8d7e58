//! Room for files that are on their way to becoming roots.
//!
//! Room belongs to a file, and whoever reserves the same file shares it. So concurrent uploads of one file
//! need room once, and a commit can take room for all its files before it writes any of them.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use tokio::runtime::Handle;
use tokio::task::JoinHandle;
use tokio::time::timeout;

use super::ledger::{Balance, Ledger};
use super::{PATIENCE, Wanted};
use crate::{Error, RepositoryId, Result};

type File = (RepositoryId, Wanted);

/// The files of one account for which this node holds room.
#[derive(Default)]
pub(super) struct Reserved {
    rooms: HashMap<File, Room>,
    bytes: u64,
}

#[derive(Default)]
struct Room {
    /// None are left once the file has been stored.
    bytes: u64,
    holders: usize,
}

impl Reserved {
    fn missing_bytes(&self, file @ (_, (size, _)): &File) -> u64 {
        size - self.rooms.get(file).map_or(0, |room| room.bytes)
    }

    fn add(&mut self, file @ (_, (size, _)): File) {
        let room = self.rooms.entry(file).or_default();
        self.bytes += size - room.bytes;
        (room.bytes, room.holders) = (size, room.holders + 1);
    }

    fn remove(&mut self, file: &File, is_stored: bool) {
        let room = self.rooms.get_mut(file).expect("a room lasts as long as its holders");
        room.holders -= 1;
        if is_stored || room.holders == 0 {
            self.bytes -= std::mem::take(&mut room.bytes);
        }
        if room.holders == 0 {
            self.rooms.remove(file);
        }
    }
}

/// Room in an account's quota. It is given back when this is dropped, unless `stake` was called, since its
/// files may then have been stored.
#[derive(Default)]
#[must_use]
pub struct Reservation {
    /// There is none if the account has no quota.
    held: Option<(Arc<Ledger>, Vec<File>)>,
    is_at_stake: bool,
}

#[tessera_runtime::boxed]
impl Reservation {
    /// Takes room by the estimate, which may be too high.
    pub(super) fn take(
        ledger: &Arc<Ledger>,
        repository: RepositoryId,
        files: BTreeSet<Wanted>,
    ) -> Result<Self> {
        let Balance { quota, unreported_bytes, reserved, .. } = &mut *ledger.balance.lock();
        let Some(quota) = quota else { return Ok(Self::default()) };
        let files: Vec<_> = files.into_iter().map(|file| (repository, file)).collect();
        let needed =
            files.iter().map(|file| reserved.missing_bytes(file)).fold(0, u64::saturating_add);
        let used = quota.used_bytes + *unreported_bytes + reserved.bytes;
        if needed > quota.limit_bytes.saturating_sub(used) {
            let (account, limit) = (quota.account.as_str().into(), quota.limit_bytes);
            return Err(Error::OverQuota { account, limit, used, needed });
        }
        files.iter().for_each(|file| reserved.add(*file));
        Ok(Self { held: Some((ledger.clone(), files)), is_at_stake: false })
    }

    /// Call this before the transaction that makes the roots. That may take effect even if it fails
    /// or is dropped, so from here on the files count unless they are known not to have been stored.
    pub fn stake(&mut self) {
        self.is_at_stake = true;
    }

    /// Whether the account has a quota, and any file needs room in it.
    pub fn is_held(&self) -> bool {
        self.held.as_ref().is_some_and(|(_, files)| !files.is_empty())
    }

    /// Says whether the files have been given their roots.
    pub async fn settle(mut self, is_committed: bool) {
        if let Some(report) = self.end(is_committed) {
            timeout(PATIENCE, report).await.ok();
        }
    }

    /// A report has a task of its own, so that it goes on when nobody waits for it any longer.
    fn end(&mut self, is_stored: bool) -> Option<JoinHandle<Result<()>>> {
        let (ledger, files) = self.held.take()?;
        let mut balance = ledger.balance.lock();
        for file @ (_, (size, _)) in &files {
            balance.reserved.remove(file, is_stored);
            balance.unreported_bytes += if is_stored { *size } else { 0 };
        }
        let runtime =
            Handle::try_current().ok().filter(|_| is_stored && balance.is_report_due())?;
        drop(balance);
        Some(runtime.spawn(async move { ledger.report(Balance::is_report_due).await }))
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.end(self.is_at_stake);
    }
}
