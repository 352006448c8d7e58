//! Carries a visit's [`Progress`] between the operator's machine and the others.
//!
//! Every machine already knows the steps, so it is told only which is next, and who is absent.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Result};
use axum::extract::{DefaultBodyLimit, State};
use axum::{Json, Router, routing};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::progress::{Outcome, Progress, Turn};

/// How long the operator's machine may take to start, or to be started again.
const PATIENCE: Duration = Duration::from_secs(600);
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(2);
const CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// A machine that waits asks again after this long, and so notices a connection that is dead.
const LONGEST_WAIT: Duration = Duration::from_secs(10);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Serialize, Deserialize)]
struct Arrival {
    machine: String,
    /// The step that it has just taken, unless it has only just started.
    finished: Option<(usize, Outcome)>,
}

/// The operator's side.
pub(super) struct Holder {
    progress: Mutex<Progress>,
    advanced: Notify,
}

impl Holder {
    pub(super) async fn start(address: SocketAddr, progress: Progress) -> Result<Arc<Self>> {
        let holder = Arc::new(Self { progress: progress.into(), advanced: Notify::new() });
        let hear = async |State(it): State<Arc<Self>>, name: String| it.progress().hear(&name);
        let router = Router::new().route("/", routing::post(arrive));
        let router = router.route("/alive", routing::post(hear)).layer(DefaultBodyLimit::disable());
        let listener = tokio::net::TcpListener::bind(address).await?;
        tokio::spawn(axum::serve(listener, router.with_state(holder.clone())).into_future());
        let checker = holder.clone();
        tokio::spawn(async move {
            loop {
                sleep(CHECK_INTERVAL).await;
                if checker.progress().advance() {
                    checker.advanced.notify_waiters();
                }
            }
        });
        Ok(holder)
    }

    pub(super) fn progress(&self) -> MutexGuard<'_, Progress> {
        self.progress.lock().expect("nothing panics with the lock")
    }
}

async fn arrive(
    State(holder): State<Arc<Holder>>,
    Json(Arrival { machine, finished }): Json<Arrival>,
) -> Json<Option<Turn>> {
    let advanced = holder.advanced.notified();
    {
        let mut progress = holder.progress();
        progress.hear(&machine);
        if let Some((step, outcome)) = finished {
            progress.finish(&machine, step, outcome);
        }
        if let Some(turn) = progress.turn_for(&machine) {
            return Json(Some(turn));
        }
    }
    timeout(LONGEST_WAIT, advanced).await.ok();
    Json(holder.progress().turn_for(&machine))
}

/// One machine's side.
pub(super) struct Barrier {
    url: String,
    machine: String,
    http: reqwest::Client,
}

impl Barrier {
    /// Keeps telling the operator's machine, at `address`, that this one is alive.
    pub(super) fn join(address: SocketAddr, machine: &str) -> Result<Self> {
        let http = reqwest::Client::builder().tls_certs_only([]).no_proxy().build()?;
        let heartbeat = http.post(format!("http://{address}/alive")).body(machine.to_owned());
        let heartbeat = heartbeat.timeout(HEARTBEAT_INTERVAL * 2);
        tokio::spawn(async move {
            while let Some(heartbeat) = heartbeat.try_clone() {
                heartbeat.send().await.ok();
                sleep(HEARTBEAT_INTERVAL).await;
            }
        });
        Ok(Self { url: format!("http://{address}/"), machine: machine.into(), http })
    }

    /// Reports the step that this machine has `finished`, and waits for the next.
    pub(super) async fn next(&self, finished: Option<(usize, Outcome)>) -> Result<Turn> {
        let mut arrival = Arrival { machine: self.machine.clone(), finished };
        let mut heard = Instant::now();
        loop {
            let request = self.http.post(&self.url).timeout(REQUEST_TIMEOUT).json(&arrival);
            match async { request.send().await?.error_for_status()?.json().await }.await {
                Ok(Some(turn)) => return Ok(turn),
                Ok(None) => {
                    heard = Instant::now();
                    if let Some((_, Ok(delivered))) = &mut arrival.finished {
                        delivered.clear();
                    }
                }
                Err(_) if heard.elapsed() < PATIENCE => sleep(Duration::from_millis(500)).await,
                Err(error) => return Err(error).context("the operator's machine does not answer"),
            }
        }
    }
}
