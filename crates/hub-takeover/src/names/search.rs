//! Finds a repository that was renamed on the legacy hub directly, if no redirect has led us to it.
//!
//! Invariant (kept): an `_id` alone explains no denial, since a hub that has lost its disk may give it out
//! again. The repository must also have the copy's date of creation, and a commit that we know of it.

use std::time::Duration;

use tessera_catalog::{Repository, RepositoryName};
use tessera_legacy as legacy;
use tessera_metadata::{Transaction, Versioned};
use tessera_migration::is_legacy;
use tokio::time::{Instant, timeout};

use super::NameRecords;
use crate::names::listing::{MAX_SEARCHED, Search, search};
use crate::recover::set_aside::Former;
use crate::work::Task;
use crate::{Cause, Error, Result};

/// A client may be waiting, and each of its requests could bring about another search.
const LONGEST_SEARCH: Duration = Duration::from_secs(8);
const BETWEEN_SEARCHES: Duration = Duration::from_secs(10);
const ATTEMPTS: usize = 4;

#[tessera_runtime::boxed]
impl NameRecords {
    /// Looks for the repositories that have left a name without explanation, which `theirs` has now.
    /// Returns whether it has found any.
    pub(super) async fn search_for_denied(
        &self,
        tombstone: &Repository,
        theirs: Option<&legacy::Repository>,
    ) -> Result<bool> {
        let mut has_found = false;
        for former in self.formers.of(&tombstone.name).await? {
            let (copy, searched) = (&former.value, self.vain_searches.get(&former.version));
            if copy.deleted
                || copy.found_elsewhere
                || theirs.is_some_and(|it| it.id == copy.legacy_id())
                || searched.is_some_and(|at| at.elapsed() < BETWEEN_SEARCHES)
                || self.cause(copy).await? != Cause::Unexplained
            {
                continue;
            }
            match timeout(LONGEST_SEARCH, self.present_name(copy)).await {
                Ok(Ok(Some(name))) if name == copy.name => {}
                Ok(Ok(Some(name))) => {
                    self.follow_to(former, name).await?;
                    has_found = true;
                }
                // The denial stands.
                Ok(Ok(None) | Err(_)) | Err(_) => {
                    self.vain_searches.insert(former.version, Instant::now())
                }
            }
        }
        Ok(has_found)
    }

    async fn present_name(&self, copy: &Former) -> Result<Option<RepositoryName>> {
        let known = self.tombstones.known_head(copy.record.id).await?;
        let revision = known.map(|it| it.to_string()).unwrap_or_default();
        for _ in 0..ATTEMPTS {
            let name =
                match search(&self.lookups, &copy.name, copy.legacy_id(), MAX_SEARCHED).await? {
                    Search::Found(name) if name == copy.name => return Ok(Some(name)),
                    Search::Found(name) => name,
                    Search::Absent | Search::Inconclusive => return Ok(None),
                };
            match self.legacy.revision(&legacy::Credential::Operator, &name, &revision).await {
                Ok(theirs) if theirs.id == copy.legacy_id() => {
                    return Ok((theirs.created == copy.record.created_at).then_some(name));
                }
                Err(error) if error.absent() != Some(legacy::Absent::Repository) => {
                    return Err(error.into());
                }
                _renamed_again => {}
            }
        }
        Err(Error::Contended)
    }

    async fn follow_to(&self, former: Versioned<Former>, name: RepositoryName) -> Result<()> {
        // The job comes first, since the old name's no longer keeps the migration from ending.
        self.queue.submit(Task::Repository(name.clone())).await?;
        let copy = Former { found_elsewhere: true, ..former.value };
        let key = self.formers.key(&copy.name, copy.legacy_id());
        let mut transaction = Transaction::new(key.partition());
        transaction.require(&key, Some(former.version));
        transaction.put(&key, &copy);
        if !self.metadata.commit(transaction).await?.is_committed() {
            return Ok(());
        }
        self.queue.look_again(&copy.name).await?;
        match self.reconcile(&name).await {
            Ok(Some(new))
                if is_legacy(&new) && new.authority.legacy_id() == Some(copy.legacy_id()) =>
            {
                self.carry_over(copy.record.id, &new).await
            }
            Ok(_) | Err(Error::OtherIncarnation(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }
}
