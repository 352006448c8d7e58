//! Marks the group as full before etcd's own quota is reached.
//!
//! At its own quota, etcd 3.5.33 and later refuse every request that has a put, and so also the purges
//! and collections that would make room. So etcd gets a higher quota than the operator's. The leader's
//! guard keeps a mark in the group while the operator's is used up, and nodes then refuse other writes.

use std::convert::Infallible;
use std::time::Duration;

use tessera_metadata::etcd_member::{Member, OVERDRAFT_BYTES, mark_full};
use tokio::time::{sleep, timeout};

use crate::membership::{STEP_TIMEOUT, status};
use crate::{Error, Result};

const FLAG: &str = "quota-backend-bytes";
const DEFAULT_BYTES: i64 = 8 << 30;
const CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// How many bytes of its database a group may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Quota(i64);

impl Quota {
    /// The last quota among the operator's flags for etcd, in any spelling that etcd takes.
    pub(crate) fn from_flags(flags: &[String]) -> Result<Self> {
        let words = Vec::from_iter(flags.iter().flat_map(|flag| flag.splitn(2, '=')));
        let given = words.windows(2).rfind(|pair| pair[0].trim_start_matches('-') == FLAG);
        let Some(given) = given else { return Ok(Self(DEFAULT_BYTES)) };
        let bytes = given[1].parse().ok().filter(|bytes| *bytes > 0);
        bytes.map(Self).ok_or_else(|| Error::invalid(format!("give --{FLAG} a number above zero")))
    }

    /// Gives etcd a quarter more, for the work that makes room. That work goes on past the quota of etcd 3.4, but a
    /// later `release` must have room for all of it, however small the group.
    pub(crate) fn etcd_flag(self, release: &[u32]) -> String {
        let least = if release >= [3, 5].as_slice() { 2 * OVERDRAFT_BYTES as i64 } else { 0 };
        format!("--{FLAG}={}", self.0.saturating_add(least.max(self.0 / 4)))
    }

    /// Only the leader's guard sets the mark, because the members' databases differ in size.
    pub(crate) async fn enforce(self, own: &Member) -> Infallible {
        loop {
            sleep(CHECK_INTERVAL).await;
            if let Ok(status) = status(own).await
                && status.is_leader()
            {
                let exceeded = (status.db_size_in_use >= self.0).then_some(self.0);
                // If it fails, the next check tries again.
                let _ = timeout(STEP_TIMEOUT, mark_full(own, exceeded)).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn quota(flags: &str) -> Option<Quota> {
        Quota::from_flags(&Vec::from_iter(flags.split(' ').map(String::from))).ok()
    }

    #[test]
    fn a_small_group_of_a_later_etcd_has_room_for_the_work_that_frees_it() {
        let flag = |mib: i64| format!("--{FLAG}={}", mib << 20);
        assert_eq!(Quota(100 << 20).etcd_flag(&[3, 5, 33]), flag(612));
        assert_eq!(Quota(100 << 20).etcd_flag(&[3, 4, 23]), flag(125));
        assert_eq!(Quota(8 << 30).etcd_flag(&[3, 6, 0]), flag(10 << 10));
    }

    #[test]
    fn the_operators_quota_is_found_however_it_is_spelt() {
        assert_eq!(quota("--snapshot-count=10"), Some(Quota(DEFAULT_BYTES)));
        assert_eq!(quota("--quota-backend-bytes=8 --pre-vote"), Some(Quota(8)));
        assert_eq!(quota("--quota-backend-bytes=8 -quota-backend-bytes 12"), Some(Quota(12)));
        assert_eq!(quota("--quota-backend-bytes=8GiB"), None);
    }
}
