//! Standing rules: setting them, and the rounds in which some worker applies them all.
//!
//! Until a store has had its first rule, its workers only wait for the signal, and make no call.

use std::time::Duration;

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_accounts::Caller;
use tessera_catalog::{RepositoryName, Retention, Sought, StandingRule};
use tessera_collector::Job;
use tessera_hub::{Error as HubError, PruneRequester};
use tessera_jobs::{Lease, RecurringJob, Signal, Timestamped};
use tessera_metadata::{Key, Metadata, Partition, Record, Transaction};
use tessera_runtime::Timestamp;
use tessera_store::RepositoryId;
use tokio::time::sleep;

use crate::{Pruner, Result};

const AFTER_A_FAILURE: Duration = Duration::from_secs(5);

/// Says that some repository may have a rule. It is written before the first one, and stays.
#[derive(Serialize, Deserialize)]
struct RulesExist;

impl Record for RulesExist {
    const TABLE: &'static str = tessera_metadata::table!("prune-rules-exist", First);
    const REPEATABLE: bool = true;
}

/// When a worker last began a round, or was still in one.
#[derive(Serialize, Deserialize)]
struct Round(Timestamp);

impl Record for Round {
    const TABLE: &'static str = tessera_metadata::table!("prune-round", First);
    const REPEATABLE: bool = true;
}

impl Timestamped for Round {
    fn now() -> Self {
        Self(Timestamp::now())
    }

    fn date(&self) -> Timestamp {
        self.0
    }
}

#[tessera_runtime::boxed]
impl Pruner {
    /// Gives a repository a standing rule, or with none removes it. This takes no file yet.
    pub async fn set_rule(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        rule: Option<Retention>,
    ) -> Result<()> {
        let repository = self.hub.open_to_prune(caller, name).await?;
        if rule.is_some() && !self.may_have_rules().await? {
            let mut transaction = Transaction::new(Partition(0));
            transaction.put(&Key::new(Partition(0)), &RulesExist);
            let _unconditional = Signal::commit(self.metadata(), transaction).await?;
        }
        Ok(self.hub.set_standing_rule(&repository, rule).await?)
    }

    /// Takes turns with other workers at applying all rules once in each `interval`, until it is dropped.
    pub async fn keep_pruning(self, interval: Duration, mut signal: Signal) {
        loop {
            match self.may_have_rules().await {
                Ok(true) => break,
                Ok(false) => signal.raised().await,
                Err(_) => sleep(AFTER_A_FAILURE).await,
            }
        }
        // An operator who pauses collection wants nothing to go.
        let job = RecurringJob { name: "pruning", ..self.collector.recurring(Job::Collection) };
        job.repeat(interval, || self.apply_rules_if_due(interval)).await;
        std::future::pending().await
    }

    async fn apply_rules_if_due(&self, interval: Duration) -> Result<bool> {
        let turn = Lease::<Round>::take_if_due(self.metadata(), Key::new(Partition(0)), interval);
        let Some(lease) = turn.await? else { return Ok(false) };
        lease.renew_during(self.apply_rules()).await.map(|()| true)
    }

    /// One round. A repository that fails does not hold up the others.
    pub async fn apply_rules(&self) -> Result<()> {
        let mut rules = self.metadata().scan_table::<StandingRule>();
        while let Some((key, rule)) = rules.try_next().await? {
            let Some(rule) = rule.value.0 else { continue };
            if self.are_rules_paused().await? {
                break;
            }
            let repository = RepositoryId::leading(key.suffix()).expect("it is the key");
            if let Err(error) = Box::pin(self.apply(repository, rule)).await {
                tracing::warn!(%repository, %error, "a standing rule waits for the next round");
            }
        }
        Ok(())
    }

    pub(crate) async fn are_rules_paused(&self) -> Result<bool> {
        // A restored store may have a rule that was removed, and lack a tag that was made.
        let is_held = self.metadata().hold().await?.is_some();
        Ok(is_held || self.collector.pace(Job::Collection).await?.paused)
    }

    async fn apply(&self, repository: RepositoryId, rule: Retention) -> Result<(), HubError> {
        let Some(found) = self.hub.catalog().find(repository).await? else { return Ok(()) };
        let caller = &Caller::for_standing_orders();
        let sought = Sought { history: Some(rule), uploaded_before: None };
        let plan =
            self.hub.plan_prune(caller, &found.name, sought, PruneRequester::StandingRule).await?;
        self.carry_out(caller, "prune by the standing rule", plan).await.map(drop)
    }

    async fn may_have_rules(&self) -> Result<bool> {
        Ok(self.metadata().get(&Key::<RulesExist>::new(Partition(0))).await?.is_some())
    }

    fn metadata(&self) -> &Metadata {
        self.hub.store().metadata()
    }
}
