//! Decides whether other gateways may steer downloads to this one.
//!
//! A client that is redirected has no load balancer to protect it, so this is stricter than the
//! readiness probe, and quicker. Saying no costs little: the download is served by another gateway.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tessera_admin::Admin;
use tessera_ownership::Watch;
use tessera_runtime::fault;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// For how long a successful check counts, from when it began. So a node becomes unavailable by
/// itself if the metadata store is slow, or if the tasks that would serve a download do not run.
const CHECK_LIFETIME: Duration = Duration::from_millis(2500);

pub(super) struct Availability {
    admin: Admin,
    watch: Watch,
    /// When the last successful read of the metadata store began.
    checked_at: Mutex<Option<Instant>>,
}

impl Availability {
    pub(super) fn new(admin: Admin, watch: Watch) -> Arc<Self> {
        Arc::new(Self { admin, watch, checked_at: Mutex::default() })
    }

    /// Whether a download that came now would be served. It waits for nothing.
    pub(super) fn is_available(&self) -> bool {
        let checked_at = *self.checked_at.lock().expect("nothing panics while it is held");
        checked_at.is_some_and(|at| at.elapsed() < CHECK_LIFETIME)
            && self.admin.objection().is_none()
            && self.watch.is_freshly_confirmed()
    }

    /// Reads from the metadata store every second, until it is dropped.
    pub(super) async fn keep_checking(self: Arc<Self>) {
        loop {
            let began = Instant::now();
            fault::gate("availability-before-read").await;
            let checked_at = self.admin.reach_metadata().await.is_ok().then_some(began);
            *self.checked_at.lock().expect("nothing panics while it is held") = checked_at;
            tokio::time::sleep_until((began + CHECK_INTERVAL).into()).await;
        }
    }
}
