//! What the operator does during a run, through the real command line and any node.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use lab_cluster::Operator;
use rand::seq::IndexedRandom;
use serde_json::Value;
use tokio::time::{Instant, sleep, timeout};

use crate::history::{Recorder, Switch};

const RETRY_INTERVAL: Duration = Duration::from_millis(500);
const ORDER_PATIENCE: Duration = Duration::from_secs(5);
/// A collection that takes longer is left to its fate, and another starts beside it.
const COLLECTION_PATIENCE: Duration = Duration::from_secs(60);
/// How long the store may take to work again once faults have stopped.
const RECOVERY_PATIENCE: Duration = Duration::from_secs(120);
/// How long migration may take to finish once faults have stopped.
pub(crate) const MIGRATION_PATIENCE: Duration = Duration::from_secs(300);

/// The operator, with a way into every node.
pub struct Operators {
    nodes: Vec<Operator>,
    collections: AtomicU64,
    sweeps: AtomicU64,
}

impl Operators {
    /// With no addresses, the operator does nothing.
    pub fn new(admin_urls: &[String], token: &str) -> Self {
        let operator = |url: &String| Operator { admin_url: url.clone(), token: token.to_owned() };
        let nodes = admin_urls.iter().map(operator).collect();
        Self { nodes, collections: AtomicU64::new(0), sweeps: AtomicU64::new(0) }
    }

    /// How many collections have finished, and how many packs they swept or compacted.
    pub fn collected(&self) -> (u64, u64) {
        (self.collections.load(Ordering::Relaxed), self.sweeps.load(Ordering::Relaxed))
    }

    /// Collects with no grace, again and again. Faults make many collections fail.
    pub(crate) async fn keep_collecting(&self) {
        loop {
            if !matches!(timeout(COLLECTION_PATIENCE, self.collect()).await, Ok(Ok(()))) {
                sleep(RETRY_INTERVAL).await;
            }
        }
    }

    pub(crate) async fn collect(&self) -> Result<()> {
        let report =
            self.any()?.json(&["gc", "run", "--grace", "0s", "--max-delete", "unlimited"]).await?;
        let swept = count(&report, "/swept_packs")? + count(&report, "/compacted_packs")?;
        self.collections.fetch_add(1, Ordering::Relaxed);
        self.sweeps.fetch_add(swept, Ordering::Relaxed);
        Ok(())
    }

    /// Adds a repository to the migration, trying until a node agrees.
    pub(crate) async fn migrate(&self, repository: &str) {
        while let Ok(operator) = self.any()
            && operator.run(&["migrate", "start", "--repository", repository]).await.is_err()
        {
            sleep(RETRY_INTERVAL).await;
        }
    }

    /// Asks who has authority over a repository until it is switched, and records the answers.
    /// `order` runs after the first question, and is to begin the migration.
    pub(crate) async fn watch_switch(
        &self,
        repository: &str,
        recorder: &Recorder,
        order: impl Future<Output = ()>,
    ) {
        let (mut legacy_us, mut order) = (None, Some(order));
        while let Ok(operator) = self.any() {
            let (asked_us, question) = (recorder.now_us(), ["migrate", "status", repository]);
            if let Ok(Ok(status)) = timeout(ORDER_PATIENCE, operator.json(&question)).await {
                if status["stage"] == "switched" {
                    let (repository, switched_us) = (repository.to_owned(), recorder.now_us());
                    return recorder.switch(Switch { repository, legacy_us, switched_us });
                }
                legacy_us = Some(asked_us);
            }
            match order.take() {
                Some(order) => order.await,
                None => sleep(RETRY_INTERVAL).await,
            }
        }
    }

    /// Limits migration, pauses it, and lets it run free, again and again. Faults lose some orders.
    pub(crate) async fn keep_throttling(&self, rate: &str) {
        let orders: [(&[&str], u64); 4] = [
            (&["migrate", "rate", rate], 20),
            (&["migrate", "pause"], 1),
            (&["migrate", "resume"], 4),
            (&["migrate", "rate", "unlimited"], 8),
        ];
        for (order, seconds) in orders.into_iter().cycle() {
            if let Ok(operator) = self.any() {
                _ = timeout(ORDER_PATIENCE, operator.run(order)).await;
            }
            sleep(Duration::from_secs(seconds)).await;
        }
    }

    /// Migrates all that is left, and verifies it.
    pub(crate) async fn finish_migration(&self) -> Result<()> {
        self.any()?.run(&["migrate", "rate", "unlimited"]).await?;
        self.any()?.run(&["migrate", "resume"]).await?;
        let finished = timeout(MIGRATION_PATIENCE, self.any()?.migrate()).await;
        finished.context("migration did not finish, although every fault is healed")?
    }

    /// Waits until a whole collection succeeds, which needs both engines.
    pub(crate) async fn wait_until_healthy(&self) -> Result<()> {
        let deadline = Instant::now() + RECOVERY_PATIENCE;
        while let Err(error) = self.collect().await {
            if Instant::now() > deadline {
                return Err(error.context("the store did not recover from its faults"));
            }
            sleep(RETRY_INTERVAL).await;
        }
        Ok(())
    }

    /// How many repositories have switched.
    pub(crate) async fn switched(&self) -> Result<u64> {
        count(&self.any()?.json(&["migrate", "status"]).await?, "/repositories/switched")
    }

    pub(crate) async fn run(&self, arguments: &[&str]) -> Result<()> {
        self.any()?.run(arguments).await.map(drop)
    }

    pub(crate) async fn check_all_data(&self) -> Result<()> {
        self.run(&["check", "--read-data"]).await
    }

    fn any(&self) -> Result<&Operator> {
        self.nodes.choose(&mut rand::rng()).context("no admin address was given")
    }
}

fn count(report: &Value, pointer: &str) -> Result<u64> {
    report
        .pointer(pointer)
        .and_then(Value::as_u64)
        .with_context(|| format!("no {pointer} in {report}"))
}
