//! When a commit claims to go next. The store's [`CommitPriority`] says who then waits for it.
//!
//! A large commit takes longer than the gaps between other nodes' small ones, or between purges, and
//! would lose for ever. And one whose inline files do not all fit in its transaction must give them
//! their roots first, after which nothing should refuse it (`models/claim.pml`).

use std::time::Duration;

use tessera_chunking::Sha256;
use tessera_metadata::{Key, Transaction, Version};
use tessera_runtime::fault;
use tessera_store::{Claimed, CommitPriority, PinnedInlineFiles, RepositoryId};
use tokio::time::Instant;

use crate::{Catalog, Error, Proposal, Result};

/// A commit asks for precedence once it has lost twice, and has been trying for this long.
const FAIR_WAIT: Duration = Duration::from_secs(1);
/// Nobody waits longer for a claim that is not renewed, whose node may have died.
const LONGEST_WAIT: Duration = Duration::from_secs(20);

/// One commit's attempts at one branch.
pub(crate) struct Race<'a> {
    catalog: &'a Catalog,
    repository: RepositoryId,
    proposal: &'a Proposal,
    pub(crate) key: Key<CommitPriority>,
    began: Instant,
}

#[tessera_runtime::boxed]
impl<'a> Race<'a> {
    pub(crate) fn new(
        catalog: &'a Catalog,
        repository: RepositoryId,
        proposal: &'a Proposal,
    ) -> Self {
        let key = CommitPriority::key(repository, &proposal.branch);
        Self { catalog, repository, proposal, key, began: Instant::now() }
    }

    /// Asks for precedence if that is due, and nobody else has. The lost attempt `took` so long.
    pub(crate) async fn lose(&self, attempt: u32, took: Duration) {
        if attempt < 2 || self.began.elapsed() < FAIR_WAIT {
            return;
        }
        let mut transaction = self.conditions(None);
        self.claim(&mut transaction, (FAIR_WAIT + 3 * took).min(LONGEST_WAIT));
        self.catalog.metadata.commit(transaction).await.ok();
    }

    /// A transaction that requires the repository to be alive, and the branch's claim to be `seen`.
    fn conditions(&self, seen: Option<Version>) -> Transaction {
        let mut transaction = Transaction::new(self.repository.partition());
        self.catalog.store.require_alive(&mut transaction, self.repository);
        transaction.require(&self.key, seen);
        transaction
    }

    /// The same for an attempt that began with `own_claim`. It does not lose merely because that has
    /// been broken, or two slow commits could make each other lose for ever.
    pub(crate) async fn conditions_now(&self, own_claim: Option<Version>) -> Result<Transaction> {
        let is_broken =
            own_claim.is_some() && self.catalog.metadata.get(&self.key).await?.is_none();
        Ok(self.conditions(own_claim.filter(|_| !is_broken)))
    }

    /// Gives `files` their roots ahead of the commit, until a conflict. Returns whether it met none.
    ///
    /// The first of them come together with a claim, on the `conditions` of the commit itself. The
    /// rest come on condition of that claim, and renew it.
    pub(crate) async fn make_roots(
        &self,
        files: &[Sha256],
        conditions: Transaction,
    ) -> Result<bool> {
        let (Catalog { store, metadata, .. }, inline) = (self.catalog, &self.proposal.inline);
        let mut transaction = conditions;
        let files = self.without_purged(files).await?;
        for (number, batch) in files.chunks(PinnedInlineFiles::MAX_FILES).enumerate() {
            let roots = store.prepare_roots(self.repository, inline, batch).await?;
            transaction.include(roots.transaction());
            self.claim(&mut transaction, LONGEST_WAIT);
            fault::gate(if number == 0 { "commit-before-ref" } else { "commit-between-roots" })
                .await;
            let had_begun = inline.rooting.replace_begun(true);
            let claim = metadata.commit(transaction).await?.version();
            inline.rooting.replace_begun(had_begun || claim.is_some());
            store.end_return(roots, claim.is_some()).await;
            if claim.is_none() {
                return Ok(false);
            }
            transaction = self.conditions(claim);
        }
        Ok(true)
    }

    /// Leaves purged files to the commit's own transaction, so that they stay purged however the commit
    /// is broken off. Fails if that has no room for them.
    async fn without_purged(&self, files: &[Sha256]) -> Result<Vec<Sha256>> {
        let purged = self.catalog.store.purged(self.repository, files).await?;
        let count = purged.iter().filter(|is_purged| **is_purged).count();
        if count > PinnedInlineFiles::MAX_FILES {
            return Err(Error::TooManyReturns(count));
        }
        let files = files.iter().zip(purged).filter(|(_, is_purged)| !is_purged);
        Ok(files.map(|(sha256, _)| *sha256).collect())
    }

    fn claim(&self, transaction: &mut Transaction, wait: Duration) {
        transaction.put(&self.key, &CommitPriority { commit: self.proposal.id.0, wait });
        transaction.put(&self.repository.key(), &Claimed);
    }
}
