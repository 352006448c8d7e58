//! The operator's commands.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_buckets::{Layout, Stage};
use tessera_catalog::RepositoryName;
use tessera_keyspace::Selection as KeySelection;
use tessera_metadata::{FormatLevel, Key, Metadata, Record};
use tessera_migration::{
    EVERY_REPOSITORY, Extent, Goal, HOME, Orders, Plan, Remaining, RepositoryStatus, Selection,
    Status, Verification, Waivable, Waiver,
};
use tessera_runtime::Timestamp;
use tokio::time::timeout;

use crate::attachment::set_released;
use crate::legacy::Error as LegacyError;
use crate::{BucketTakeover, Error, Reason, Result};

const HEALTH_PATIENCE: Duration = Duration::from_secs(3);

/// The number of the last order that was a start, and no waiver.
#[derive(Serialize, Deserialize)]
struct LastStart(u64);

impl Record for LastStart {
    const TABLE: &'static str = tessera_metadata::table!("s3-start", First);
}

pub(crate) async fn last_start(metadata: &Metadata) -> Result<u64> {
    Ok(metadata.get(&Key::<LastStart>::new(HOME)).await?.map_or(0, |it| it.value.0))
}

/// Whether a selection has any repository of the bucket whose root this is.
pub(crate) fn concerns(selection: &Selection, root: &RepositoryName) -> bool {
    selection.covers(root) || selection.repositories.iter().any(|it| it.without_prefix() == *root)
}

#[tessera_runtime::boxed]
impl BucketTakeover {
    /// Pausing, and the limits.
    pub fn orders(&self) -> &Orders {
        &self.orders
    }

    /// Samples the selected repositories. `limit` is the rate that the operator has in mind.
    pub async fn plan(&self, selection: &Selection, limit: Option<u64>) -> Result<Plan> {
        self.planner.plan(selection, limit.or(self.orders.current().await?.bytes_per_second)).await
    }

    /// Gives the selected repositories a goal, retries those that are blocked, and has those that are
    /// switched fetch any key that they lack.
    ///
    /// It is the operator's word that nobody uses the legacy buckets but through gateways.
    pub async fn start(&self, selection: &Selection, goal: Goal) -> Result<()> {
        // An older worker would freeze without trying the key, or marking the old objects.
        self.metadata.require_format(FormatLevel::FIVE).await?;
        let begun = self.begun_by(selection).await?;
        // A released bucket that still answers is looked through again, and so is needed until the next `verify`.
        for layout in self.layouts.iter() {
            if self.reporter.is_given_up(layout).await? && self.ask(layout).await.is_ok() {
                set_released(&self.metadata, std::slice::from_ref(layout), false).await?;
            }
        }
        let order = self.orders.give(selection, goal, |control, transaction| {
            control.started.get_or_insert_with(Timestamp::now);
            control.listings_asked += 1;
            transaction.put(&Key::new(HOME), &LastStart(control.listings_asked));
        });
        order.await?;
        // This comes second, so that a bucket that was added later is not taken by an earlier order.
        for layout in begun {
            layout.advance(Stage::Started).await?;
        }
        Ok(self.orders.change(|_, _| ()).await.map(drop)?)
    }

    /// The buckets that a start may begin. No order from before a bucket's first start may switch it.
    async fn begun_by(&self, selection: &Selection) -> Result<Vec<&Layout>> {
        let (control, mut begun) = (self.orders.current().await?, Vec::new());
        for layout in self.layouts.iter() {
            // A prefix ends in a slash, so no order can name this one.
            let any_other = layout.name_of("other");
            let is_switched_unasked = layout.stage().await? == Stage::Attached
                && !selection.covers(&any_other)
                && control.goals.of(&any_other) == Some(Goal::Switch);
            if !is_switched_unasked {
                begun.push(layout);
            } else if concerns(selection, &layout.root.name) {
                return Err(Error::Refused(format!(
                    "an earlier start would switch the rest of the bucket {}: replace it first, \
                     with `tessera migrate start --no-switch`",
                    layout.bucket
                )));
            }
        }
        Ok(begun)
    }

    /// Waives a reason for one repository or with `*` for all, or takes that back.
    pub async fn set_waived(
        &self,
        repository: &str,
        reason: Reason,
        is_waived: bool,
    ) -> Result<()> {
        let subject = match repository {
            EVERY_REPOSITORY if reason.extent() == Extent::AnyRepositories => repository.to_owned(),
            EVERY_REPOSITORY => {
                let why = format!("{} is waived for one repository at a time", reason.name());
                return Err(Error::Refused(why));
            }
            _ => {
                self.subject(&repository.parse().map_err(tessera_migration::Error::from)?, reason)
                    .await?
            }
        };
        let waiver = is_waived.then(|| Waiver { shown: Vec::new(), legacy_ids: None });
        self.waivers.set(&subject, reason, waiver.as_ref()).await?;
        Ok(self.orders.change(|control, _| control.listings_asked += 1).await.map(drop)?)
    }

    /// The name under which a repository's reason is waived.
    async fn subject(&self, name: &RepositoryName, reason: Reason) -> Result<String> {
        let root = self.reporter.root_of(name).await?;
        Ok(if reason.is_of_bucket() { &root } else { name }.to_string())
    }

    /// The whole takeover, with the share of one account or of all.
    pub async fn status(&self, account: Option<&str>) -> Result<Status> {
        self.reporter.status(account).await
    }

    /// Who has authority over one repository, and what blocks its switch.
    pub async fn repository_status(&self, name: &RepositoryName) -> Result<RepositoryStatus> {
        self.reporter.repository(name).await
    }

    /// Whether the selected repositories have reached their goals.
    pub async fn remaining(&self, selection: &Selection) -> Result<Remaining> {
        self.reporter.remaining(selection).await
    }

    /// Makes the workers verify the selected repositories, and returns the number of that round.
    /// The `inventory` names keys that must be imported, as `BUCKET/KEY`.
    pub async fn begin_verification(
        &self,
        selection: &Selection,
        inventory: &[String],
    ) -> Result<u64> {
        self.verifier.begin(selection, inventory).await
    }

    /// The outcome of a round, once it has one.
    pub async fn verification(&self, round: u64) -> Result<Option<Verification>> {
        self.verifier.outcome(round).await
    }

    /// Why this node cannot use a legacy bucket that the store still needs, if it cannot.
    pub async fn unreachable(&self) -> Option<String> {
        for layout in self.layouts.iter() {
            if self.reporter.is_given_up(layout).await.unwrap_or(true) {
                continue;
            }
            if let Err(error) = self.ask(layout).await {
                return Some(format!("{}: {error}", layout.bucket));
            }
        }
        None
    }

    /// Fails unless a legacy bucket answers soon.
    async fn ask(&self, layout: &Layout) -> Result<(), LegacyError> {
        let page = self.legacy.server.list(&layout.bucket, KeySelection::default(), None, 1);
        let late = |_| Err(LegacyError::Unreachable("it does not answer".into()));
        timeout(HEALTH_PATIENCE, page).await.unwrap_or_else(late).map(drop)
    }
}
