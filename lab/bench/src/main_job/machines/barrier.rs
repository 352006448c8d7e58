//! Keeps the machines of a benchmark in step, and gathers their records.
//!
//! Each machine reports that it has finished a step, and waits until all have. Every machine
//! already knows the steps, so the barrier tells it nothing but when to go on, or that one failed.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use axum::extract::{DefaultBodyLimit, State};
use axum::{Json, Router, routing};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::main_job::record::Record;

/// How long the other machines may take to start.
const PATIENCE: Duration = Duration::from_secs(120);

#[derive(Serialize, Deserialize)]
struct Arrival {
    step: u32,
    /// What this machine recorded in the step, or why it failed.
    outcome: Result<Vec<Record>, String>,
}

#[derive(Default)]
struct Progress {
    arrivals: BTreeMap<u32, usize>,
    records: Vec<Record>,
    failure: Option<String>,
}

/// One machine's place at the barrier.
pub(super) struct Barrier {
    url: String,
    http: reqwest::Client,
    step: u32,
    /// Present on the machine that holds the barrier.
    progress: Option<Arc<watch::Sender<Progress>>>,
}

impl Barrier {
    /// The barrier at `address`, for `count` machines. This machine holds it if `is_here`.
    pub(super) async fn new(address: SocketAddr, count: usize, is_here: bool) -> Result<Self> {
        let progress = is_here.then(|| Arc::new(watch::Sender::default()));
        if let Some(progress) = &progress {
            let router = Router::new().route("/", routing::post(arrive));
            let router = router.layer(DefaultBodyLimit::disable());
            let listener = tokio::net::TcpListener::bind(address).await?;
            let server = axum::serve(listener, router.with_state((progress.clone(), count)));
            tokio::spawn(server.into_future());
        }
        let http = reqwest::Client::builder().no_proxy().build()?;
        Ok(Self { url: format!("http://{address}/"), http, step: 0, progress })
    }

    /// Reports this machine's outcome of a step, and waits for the others. Fails if any did.
    pub(super) async fn wait(&mut self, outcome: Result<Vec<Record>>) -> Result<()> {
        self.step += 1;
        let outcome = outcome.map_err(|error| format!("{error:#}"));
        let (arrival, began) = (Arrival { step: self.step, outcome }, Instant::now());
        let answer = loop {
            match self.http.post(&self.url).json(&arrival).send().await {
                Err(error) if error.is_connect() && began.elapsed() < PATIENCE => {
                    sleep(Duration::from_millis(500)).await
                }
                answer => break answer.context("the operator's machine does not answer")?,
            }
        };
        answer.json::<Result<(), String>>().await?.map_err(|failure| anyhow!(failure))
    }

    /// On the machine that holds the barrier: the records that have arrived since the last call.
    pub(super) fn take_records(&self) -> Vec<Record> {
        let mut records = Vec::new();
        if let Some(progress) = &self.progress {
            progress.send_modify(|progress| records = std::mem::take(&mut progress.records));
        }
        records
    }
}

async fn arrive(
    State((progress, count)): State<(Arc<watch::Sender<Progress>>, usize)>,
    Json(Arrival { step, outcome }): Json<Arrival>,
) -> Json<Result<(), String>> {
    progress.send_modify(|progress| {
        *progress.arrivals.entry(step).or_default() += 1;
        match outcome {
            Ok(records) => progress.records.extend(records),
            Err(failure) => _ = progress.failure.get_or_insert(failure),
        }
    });
    let is_over = |it: &Progress| it.failure.is_some() || it.arrivals[&step] == count;
    let failure = progress.subscribe().wait_for(is_over).await.map(|it| it.failure.clone());
    Json(failure.expect("the sender is held here").map_or(Ok(()), Err))
}
