//! Clients that retry, behind a load balancer that probes.
//!
//! A client tries again after an error, or after a silence as long as `huggingface_hub` accepts,
//! which is the least of any stock client. It never leaves a gateway that is merely slow, so
//! impatience hides no stall. The balancer takes a gateway out when a probe fails, and closes the
//! connections that go through it. It cannot close those of a download that was steered elsewhere.

use std::sync::Arc;
use std::time::Duration;

use lab_driver::Client;
use reqwest::Method;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::waits;

const PROBE_INTERVAL: Duration = Duration::from_millis(500);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const READ_TIMEOUT: Duration = Duration::from_secs(10);
/// How long git-lfs waits before it tries again.
const PAUSE: Duration = Duration::from_millis(300);

/// Each gateway's URL, and whether it answered its latest probe. Clones share the probes.
#[derive(Clone)]
pub(super) struct Balancer(Arc<[(String, watch::Receiver<bool>)]>);

impl Balancer {
    /// Probes these gateways until the last clone is dropped.
    pub(super) fn start(gateways: &[String]) -> Self {
        let watch = |url: &String| {
            let (sender, is_up) = watch::channel(true);
            tokio::spawn(keep_probing(Client::new(url), sender));
            (url.clone(), is_up)
        };
        Self(gateways.iter().map(watch).collect())
    }

    /// Makes `attempt` at one gateway after another, from number `first` on, until it succeeds.
    pub(super) async fn insist<'a, T, F: Future<Output = lab_driver::Result<T>>>(
        &'a self,
        first: usize,
        mut attempt: impl FnMut(&'a str) -> F,
    ) -> T {
        for (url, is_up) in self.0.iter().cycle().skip(first % self.0.len()) {
            let mut is_up = is_up.clone();
            if !*is_up.borrow() && self.0.iter().any(|(_, other)| *other.borrow()) {
                continue;
            }
            tokio::select! {
                outcome = attempt(url) => if let Ok(answer) = outcome { return answer },
                _ = is_up.wait_for(|is_up| !is_up) => {}
                () = waits::until_silent_for(READ_TIMEOUT) => {}
            }
            sleep(PAUSE).await;
        }
        unreachable!("there is a gateway")
    }
}

async fn keep_probing(gateway: Client, is_up: watch::Sender<bool>) {
    while !is_up.is_closed() {
        let probe = gateway.request(Method::GET, "/health/live").send();
        is_up.send_replace(matches!(timeout(PROBE_TIMEOUT, probe).await, Ok(Ok(_))));
        sleep(PROBE_INTERVAL).await;
    }
}
