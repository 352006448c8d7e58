//! A client that retries, behind a load balancer that probes.

use std::time::Duration;

use lab_driver::Client;
use reqwest::Method;
use tokio::time::{sleep, timeout};

const PROBE_INTERVAL: Duration = Duration::from_millis(500);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const PAUSE: Duration = Duration::from_millis(50);

/// Makes `attempt` at one gateway after another, until it succeeds. It waits for as long as the
/// gateway is alive, so impatience hides no stall behind it.
pub(super) async fn at_each<'a, T, F: Future<Output = lab_driver::Result<T>>>(
    gateways: &'a [Client],
    mut attempt: impl FnMut(&'a Client) -> F,
) -> T {
    for gateway in gateways.iter().cycle() {
        tokio::select! {
            outcome = attempt(gateway) => match outcome {
                Ok(answer) => return answer,
                Err(_) => sleep(PAUSE).await,
            },
            () = until_silent(gateway) => {}
        }
    }
    unreachable!("there is a gateway")
}

async fn until_silent(gateway: &Client) {
    loop {
        sleep(PROBE_INTERVAL).await;
        let probe = gateway.request(Method::GET, "/health/live").send();
        if timeout(PROBE_TIMEOUT, probe).await.is_err() {
            return;
        }
    }
}
