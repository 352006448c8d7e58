//! Which commits keep their large files when a repository is pruned, and its standing rule.

use std::num::NonZeroU32;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_metadata::{Record, Transaction};
use tessera_runtime::Timestamp;
use tessera_store::{RepositoryId, Retired};

use crate::{Catalog, Error, FileAdded, MAX_ATTEMPTS, Repository, Result};

/// What is kept besides the heads of all refs. A commit is kept if either part says so.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Retention {
    /// So many of each branch's newest commits.
    pub keep_last: Option<NonZeroU32>,
    /// Every commit that a branch has moved to or from in so many days.
    pub keep_days: Option<NonZeroU32>,
}

impl Retention {
    /// Refuses one that says nothing, since that is more likely a slip than a wish to keep only heads.
    pub fn check(self) -> Result<()> {
        (self != Self::default()).then_some(()).ok_or(Error::NothingKept)
    }

    pub(crate) fn is_recent(self, date: Timestamp) -> bool {
        let span = self.keep_days.map(|days| Duration::from_hours(24 * u64::from(days.get())));
        span.is_some_and(|span| date.age() < span)
    }
}

/// The retention rule by which a repository is pruned periodically. A removed rule stays as `None`, so that
/// no lost write can land late.
#[derive(Serialize, Deserialize)]
pub struct StandingRule(pub Option<Retention>);

impl Record for StandingRule {
    const TABLE: &'static str = tessera_metadata::table!("prune-rule", WithRepository(Rebuilt));
    const VISIBLE: bool = true;
}

#[tessera_runtime::boxed]
impl Catalog {
    /// A repository's standing rule.
    pub async fn standing_rule(&self, repository: RepositoryId) -> Result<Option<Retention>> {
        Ok(self.metadata.get(&repository.key::<StandingRule>()).await?.and_then(|it| it.value.0))
    }

    /// Sets or removes it. Once this has returned, the earlier rule takes nothing more.
    pub async fn set_standing_rule(
        &self,
        repository: &Repository,
        rule: Option<Retention>,
    ) -> Result<()> {
        rule.map(Retention::check).transpose()?;
        let (id, key) = (repository.id, repository.id.key::<StandingRule>());
        for _ in 0..MAX_ATTEMPTS {
            let (seen, None) = self.metadata.get_together((&key, id.key::<Retired>())).await?
            else {
                return Err(repository.not_found());
            };
            let mut transaction = Transaction::new(id.partition());
            self.store.require_alive(&mut transaction, id);
            transaction.require(&key, seen.map(|seen| seen.version));
            transaction.put(&key, &StandingRule(rule));
            FileAdded::note_any(&mut transaction, id);
            if self.metadata.commit(transaction).await?.is_committed() {
                return Ok(());
            }
        }
        Err(Error::Contended)
    }
}
