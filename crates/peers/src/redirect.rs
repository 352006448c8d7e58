//! Sending a client to the gateway that keeps its repository, so that bytes make only one hop.
//!
//! A repository's checkpoints share chunks, so they belong in one cache. A popular one would swamp
//! its keeper, so a keeper that has had more than its share is passed over for the next in line.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Peers;

const FAIR_SHARE_TIMES: f64 = 1.25;
const MEMORY: Duration = Duration::from_secs(4);

/// The bytes that this node has lately sent each gateway's way.
pub(crate) struct Sent(Mutex<(Instant, HashMap<String, f64>)>);

impl Default for Sent {
    fn default() -> Self {
        Self(Mutex::new((Instant::now(), HashMap::new())))
    }
}

impl Peers {
    /// The URL of the gateway that should serve `bytes` of a repository.
    pub fn serving(&self, repository: u128, bytes: u64) -> Option<String> {
        let ranked = self.members.ranked(repository);
        let (faded_at, sent) = &mut *self.sent.0.lock();
        let fade =
            (-std::mem::replace(faded_at, Instant::now()).elapsed().div_duration_f64(MEMORY)).exp();
        sent.values_mut().for_each(|bytes| *bytes *= fade);
        let limit =
            FAIR_SHARE_TIMES * (sent.values().sum::<f64>() + bytes as f64) / ranked.len() as f64;
        let url = ranked.into_iter().find(|url| sent.get(url).is_none_or(|sent| *sent < limit))?;
        *sent.entry(url.clone()).or_default() += bytes as f64;
        Some(url)
    }
}
