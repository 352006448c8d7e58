//! A commit's claim to go next on its branch. Whatever could refuse that commit waits for it.
//!
//! Invariant: while a claim stands, no other commit moves its branch, nobody deletes the branch, and no file
//! of the repository is purged. Anyone who has waited for too long breaks it, by a transaction, and a purge
//! that has waited its turn overrules it. No file depends on a claim: a commit checks everything again.

use std::collections::BTreeSet;
use std::sync::OnceLock;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Record, Transaction, Versioned};
use tessera_runtime::phase::{Phase, timed};
use tokio::time::{Instant, sleep};

use crate::{RepositoryId, Result, Store};

const POLL: Duration = Duration::from_millis(25);
/// How long a purge also waits for commits that have claimed since it came.
const FAIR_WAIT: Duration = Duration::from_secs(5);

/// One commit's claim to be a branch's next. The commit removes it as it moves the branch.
#[derive(Serialize, Deserialize)]
pub struct CommitPriority {
    /// The commit's id.
    pub commit: [u8; 20],
    /// How long to wait for it. Whoever waits counts this for itself, so no clock need be right.
    pub wait: Duration,
}

impl Record for CommitPriority {
    const TABLE: &'static str = tessera_metadata::table!("precedence", WithRepository(Left));
}

impl CommitPriority {
    /// Where a branch's claim is.
    pub fn key(repository: RepositoryId, branch: &str) -> Key<Self> {
        repository.key().with(branch)
    }
}

/// Rewritten with every claim in a repository. A purge is made on condition of its version.
#[derive(Serialize, Deserialize)]
pub struct Claimed;

impl Record for Claimed {
    const TABLE: &'static str = tessera_metadata::table!("claimed", WithRepository(Left));
}

/// A purge's place among claims: since when it has waited, and the commits whose claims it found then.
#[derive(Default)]
pub struct Queue(OnceLock<(Instant, BTreeSet<[u8; 20]>)>);

/// Whether a purge may go ahead, given the commits' claims in its repository.
pub(crate) enum Way {
    /// There are none.
    Clear,
    /// It has waited, and must look again.
    Given,
    /// It goes ahead in spite of them.
    Forced,
}

#[tessera_runtime::boxed]
impl Store {
    /// Waits until a claim has ended or been renewed, or else breaks it.
    pub async fn give_way(
        &self,
        key: &Key<CommitPriority>,
        claim: &Versioned<CommitPriority>,
    ) -> Result<()> {
        let until = Instant::now() + claim.value.wait;
        while Instant::now() < until {
            timed(Phase::OtherRequest, sleep(POLL)).await;
            if self.metadata().get(key).await?.is_none_or(|now| now.version != claim.version) {
                return Ok(());
            }
        }
        let mut transaction = Transaction::new(key.partition());
        transaction.require(key, Some(claim.version));
        transaction.delete(key);
        // The caller reads the claim again, and so finds out what came of this.
        let outcome = self.metadata().commit(transaction).await;
        Ok(outcome.map(drop).map_err(tessera_metadata::Error::repeatable)?)
    }

    /// The same for every claim in a repository.
    ///
    /// The claims of several branches can overlap for ever. So after [`FAIR_WAIT`] a purge waits only
    /// for the commits that were there before it.
    pub(crate) async fn give_way_to_all(
        &self,
        repository: RepositoryId,
        queue: &Queue,
    ) -> Result<Way> {
        let scan = self.metadata().scan_all(repository.key::<CommitPriority>());
        let claims: Vec<_> = scan.try_collect().await?;
        if claims.is_empty() {
            return Ok(Way::Clear);
        }
        let commits = BTreeSet::from_iter(claims.iter().map(|(_, claim)| claim.value.commit));
        let (since, ahead) = queue.0.get_or_init(|| (Instant::now(), commits.clone()));
        if since.elapsed() >= FAIR_WAIT && ahead.is_disjoint(&commits) {
            return Ok(Way::Forced);
        }
        try_join_all(claims.iter().map(|(key, claim)| self.give_way(key, claim))).await?;
        Ok(Way::Given)
    }
}
