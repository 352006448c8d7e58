//! Counts the requests to the hub's API, and serves no more of them a second than it is told to.
//!
//! Signed URLs are left out of both, since a real hub's lead to a bucket.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep_until};

#[derive(Default)]
pub(crate) struct Requests {
    by_route: Mutex<BTreeMap<String, u64>>,
    /// What has been sent of large files.
    pub(crate) sent_bytes: AtomicU64,
    /// The bodies of its answers under `/api/`, and of git's packs.
    pub(crate) api_bytes: AtomicU64,
    /// When the requests that have arrived so far will all have been served.
    busy_until: Mutex<Option<Instant>>,
}

impl Requests {
    /// Counts a request, and waits for its turn. Requests are served one at a time in their order of
    /// arrival, so a hub that is asked too much falls further and further behind.
    pub(crate) async fn admit(&self, path: &str, per_second: Option<u32>) {
        let Some(route) = route_of(path) else { return };
        *self.by_route.lock().entry(route.to_owned()).or_default() += 1;
        let Some(per_second) = per_second else { return };
        let served_at = {
            let (mut busy_until, now) = (self.busy_until.lock(), Instant::now());
            let start = busy_until.map_or(now, |until| until.max(now));
            *busy_until.insert(start + Duration::from_secs(1) / per_second.max(1))
        };
        sleep_until(served_at).await;
    }

    /// The counts, if `path` asks for some. A real hub has no such routes.
    pub(crate) fn report(&self, path: &str) -> Option<Value> {
        match path {
            "/laboratory/requests" => Some(json!(*self.by_route.lock())),
            "/laboratory/sent-bytes" => Some(json!(self.sent_bytes.load(Ordering::Relaxed))),
            "/laboratory/api-bytes" => Some(json!(self.api_bytes.load(Ordering::Relaxed))),
            _ => None,
        }
    }
}

fn route_of(path: &str) -> Option<&str> {
    let segments: Vec<_> = path.split('/').skip(1).collect();
    Some(match segments[..] {
        ["storage", ..] => return None,
        ["api", "models" | "datasets"] => "listing",
        ["api", "models" | "datasets", _, _] => "repository",
        ["api", "models" | "datasets", _, _, route, ..] | ["api", route, ..] => route,
        [.., "lfs", "objects", route] => route,
        ["datasets", _, _, route, ..] | [_, _, route, ..] => route,
        _ => "other",
    })
}
