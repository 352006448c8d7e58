//! One round of the scrub, in a store that has lost objects in every partition.

use std::sync::Arc;
use std::time::Duration;

use futures::future;
use tessera_objects::Bucket;
use tessera_runtime::Throttle;
use tokio::time::{sleep, timeout};

use super::counted::Counted;
use super::simulate;

const INTERVAL: Duration = Duration::from_secs(30 * 24 * 3600);
const WORKERS: usize = 20;

/// What one round did.
#[derive(Debug)]
pub struct Scrubbed {
    /// How often the average root was checked. Without damage that is once.
    pub passes_over_roots: f64,
    /// The files whose objects were removed.
    pub lost_files: u64,
    /// The files that the scrub reports.
    pub reported_files: u64,
}

/// Twenty workers scrub a store of so many files, of which a quarter are lost. One scan of a
/// partition's roots takes `scan_time`. After an hour, a worker that has died loses its partition.
pub fn scrub_with_damage(files: u32, scan_time: Duration) -> Scrubbed {
    simulate(async {
        let engines = Arc::new(Counted::default());
        engines.fill(files).await;
        let mut lost_files = 0;
        for name in engines.objects().await.iter().step_by(4) {
            engines.bucket.delete(name).await.expect("no faults");
            lost_files += 1;
        }
        let (collector, throttle) = (engines.collector(), Throttle::default());
        // A new store waits one interval from the first look.
        collector.scrub_if_due(INTERVAL, &throttle).await.expect("no faults");
        sleep(INTERVAL).await;

        engines.take();
        *engines.root_scan_time.lock() = scan_time;
        let work = async |_| loop {
            if !collector.scrub_if_due(INTERVAL, &throttle).await.expect("no faults") {
                sleep(Duration::from_secs(600)).await;
            }
        };
        timeout(INTERVAL / 10, future::join_all((0..WORKERS).map(work))).await.ok();
        Scrubbed {
            passes_over_roots: engines.take().scanned_roots as f64 / f64::from(files),
            lost_files,
            reported_files: collector.known_damage().await.expect("no faults").count,
        }
    })
}
