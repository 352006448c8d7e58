//! Purges the large files that only old commits name, and on request those that none does (`models/prune.pml`).
//!
//! Invariant (saved): at the instant that a file goes, no ref or kept commit holds it. A commit names it if
//! history is pruned, and none does if uploads are. Each batch is purged behind [`Fences`] that were read
//! before the refs were.

use std::collections::BTreeSet;

use futures::TryFutureExt;
use tessera_accounts::{Access, Caller};
use tessera_catalog::{
    Error as CatalogError, Outdated, OutdatedFile, Repository, RepositoryName, Retention, Sought,
};
use tessera_chunking::Sha256;
use tessera_metadata::FormatLevel;
use tessera_runtime::fault;
use tessera_store::{PurgeKind, Purged, Queue, Removed, RepositoryId};
use tokio::time::Instant;

use crate::fences::{Fences, LONGEST_RACING};
use crate::removal_log::{Requester, requester};
use crate::{Error, Hub, Result, Revocation, RevokedRightsLog, hold};

const ROOTS_AT_ONCE: usize = 500;

/// What started a prune: a request, or a standing rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PruneRequester {
    /// Somebody has just asked for it.
    Request,
    /// The repository's standing rule. The prune stops if that changes.
    StandingRule,
}

/// A prune that has been planned, and has purged nothing yet.
pub struct Prune {
    /// Where it takes place.
    pub repository: Repository,
    standing_rule: Option<Retention>,
    outdated: Outdated,
    /// The outdated files that have gone already.
    absent: Vec<Sha256>,
    by: Requester,
}

impl Prune {
    /// The most that it takes. It leaves any of these that is committed or tagged in time.
    pub fn files(&self) -> Vec<OutdatedFile> {
        self.outdated.files.values().cloned().collect()
    }

    /// The lengths of the uploads that no commit names, and that it was not asked to take.
    pub fn other_uploads(&self) -> &[u64] {
        &self.outdated.other_uploads
    }
}

#[tessera_runtime::boxed]
impl Hub {
    /// Opens a repository that the caller may prune.
    pub async fn open_to_prune(
        &self,
        caller: &Caller,
        name: &RepositoryName,
    ) -> Result<Repository> {
        let repository = self.open_irrevocably(caller, name).await?;
        // A recovery brings its refs one by one, and a later one may hold any file.
        let may_lack_refs = repository.grants.is_some() && self.may_still_import().await?;
        if !repository.authority.is_switched() || may_lack_refs {
            return Err(Error::NotYetSwitched(repository.name));
        }
        if hold(|| self.catalog.has_keys(name, repository.id)).await? {
            return Err(CatalogError::OnlyKeys.into());
        }
        // Older nodes would hide the pruned files, and tag their commits.
        let is_upgraded = self.store.metadata().require_format(FormatLevel::FIVE);
        is_upgraded.err_into::<CatalogError>().await?;
        Ok(repository)
    }

    /// A repository's standing rule, for one who may write to it.
    pub async fn standing_rule(
        &self,
        caller: &Caller,
        name: &RepositoryName,
    ) -> Result<Option<Retention>> {
        let repository = self.open(caller, name, Access::Write).await?;
        let rule = hold(|| self.catalog.standing_rule(repository.id)).await;
        self.fail_if_deleted(&repository, rule).await
    }

    /// Sets or removes the standing rule of a repository that was [opened](Self::open_to_prune) for that.
    /// No restore brings the earlier rule back.
    pub async fn set_standing_rule(
        &self,
        repository: &Repository,
        rule: Option<Retention>,
    ) -> Result<()> {
        rule.map(Retention::check).transpose()?;
        let earlier = hold(|| self.catalog.standing_rule(repository.id)).await?;
        let set = hold(|| self.catalog.set_standing_rule(repository, rule));
        // A removal that could not be logged is repeated, and then finds no rule.
        match rule.is_none() || earlier.is_some() {
            true => self.ending_rule_of(repository.id, set).await,
            false => set.await,
        }
    }

    /// Logs the end of a repository's standing rule, and then makes the `change` that ends it.
    pub(crate) async fn ending_rule_of(
        &self,
        id: RepositoryId,
        change: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let ids = hold(|| self.catalog.ids_so_far(id)).await?;
        let entries = Vec::from_iter(ids.into_iter().map(Revocation::PruneRule));
        RevokedRightsLog(&self.store).around(&entries, change).await
    }

    async fn may_still_import(&self) -> Result<bool> {
        match &self.takeover_records {
            Some(records) => hold(|| records.needs_upstream()).await,
            None => Ok(self.upstream().is_some()),
        }
    }

    /// Finds what a prune would take. It changes nothing.
    pub async fn plan_prune(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        sought: Sought,
        occasion: PruneRequester,
    ) -> Result<Prune> {
        sought.history.map(Retention::check).transpose()?;
        let repository = self.open_to_prune(caller, name).await?;
        let find = || self.find_prunable(&repository, sought, occasion);
        let (outdated, absent) = self.fail_if_deleted(&repository, hold(find).await).await?;
        let standing_rule = sought.history.filter(|_| occasion == PruneRequester::StandingRule);
        Ok(Prune { repository, standing_rule, outdated, absent, by: requester(caller) })
    }

    async fn find_prunable(
        &self,
        repository: &Repository,
        sought: Sought,
        occasion: PruneRequester,
    ) -> Result<(Outdated, Vec<Sha256>)> {
        // `migrate verify` imports a late commit first, and gives it a branch afterwards.
        let only_reached =
            repository.as_on_the_hub().is_from_the_hub() && self.may_still_import().await?;
        if only_reached && sought.uploaded_before.is_some() {
            return Err(Error::CommitsMayFollow(repository.name.clone()));
        }
        let (id, mut absent) = (repository.id, Vec::new());
        let mut outdated = self.catalog.find_outdated(id, sought, only_reached).await?;
        for batch in Vec::from_iter(outdated.files.keys().copied()).chunks(ROOTS_AT_ONCE) {
            let (roots, returned) =
                (self.store.roots(id, batch).await?, self.store.have_returned(id, batch).await?);
            for ((sha256, root), has_returned) in batch.iter().zip(roots).zip(returned) {
                let has_respite = has_returned && occasion == PruneRequester::StandingRule;
                let file = outdated.files.remove(sha256).expect("it was listed");
                absent.extend((root.is_none() && !file.is_uncommitted()).then_some(*sha256));
                let root = root.filter(|it| !it.inline);
                if let Some(root) = root.filter(|it| {
                    !has_respite || it.created.age() >= tessera_store::UploadedAgain::RESPITE
                }) {
                    // A legacy pointer may state another size, and fences go by the true one.
                    outdated.files.insert(*sha256, OutdatedFile { size: root.size, ..file });
                }
            }
        }
        Ok((outdated, absent))
    }

    /// Carries a prune out, and returns what it took. If it fails, it may have taken some files.
    /// One by a standing rule ends as soon as those rules are paused.
    pub async fn prune<F: Future<Output = bool>>(
        &self,
        prune: Prune,
        is_paused: impl Fn() -> F,
    ) -> Result<Vec<OutdatedFile>> {
        let (repository, mut taken) = (prune.repository.clone(), Vec::new());
        self.finish_interrupted(&prune).await?;
        // If the audit log did not say how these went, it is enough that this prune would have taken them.
        let restated =
            hold(|| self.store.restate(repository.id, &prune.absent, PurgeKind::Prune)).await;
        self.explain_by_deletion(&repository, restated).await?;
        let by = prune.by.clone();
        let outcome = self.purge_outdated(prune, is_paused, &mut taken).await;
        if !taken.is_empty() {
            fault::gate("prune-before-spreading").await;
            let files = Vec::from_iter(taken.iter().map(|file| file.sha256));
            let spread = self.spread_purge(&repository, &files).await;
            spread.and(self.log_tombstones((&repository, &by), &files, Removed::Pruned).await)?;
        }
        self.explain_by_deletion(&repository, outcome).await.map(|()| taken)
    }

    /// A prune that was killed has purged files, and told nobody. No later plan includes those.
    async fn finish_interrupted(&self, Prune { repository, absent, .. }: &Prune) -> Result<()> {
        let Some(upstream) = self.upstream() else { return Ok(()) };
        let theirs = repository.as_on_the_hub();
        let files = hold(|| upstream.unindexed_among(&theirs, absent)).await?;
        let tombstones = files.iter().zip(self.store.purged(repository.id, &files).await?);
        let files = Vec::from_iter(tombstones.filter_map(|(file, has)| has.then_some(*file)));
        if files.is_empty() { Ok(()) } else { self.spread_purge(repository, &files).await }
    }

    async fn purge_outdated<F: Future<Output = bool>>(
        &self,
        prune: Prune,
        is_paused: impl Fn() -> F,
        taken: &mut Vec<OutdatedFile>,
    ) -> Result<()> {
        let Prune { repository, standing_rule, mut outdated, .. } = prune;
        self.store
            .keep_remains(repository.id, &Vec::from_iter(outdated.files.keys().copied()))
            .await?;
        let (mut last_progress, mut queue) = (Instant::now(), Queue::default());
        while !outdated.files.is_empty() {
            if last_progress.elapsed() >= LONGEST_RACING {
                return Err(CatalogError::Contended.into());
            }
            let sizes = BTreeSet::from_iter(outdated.files.values().map(|file| file.size));
            let fences = Fences::read(&self.store, repository.id, sizes).await?;
            if standing_rule.is_some()
                && hold(|| self.catalog.standing_rule(repository.id)).await? != standing_rule
            {
                break;
            }
            if !fault::planted("BUG_SEARCH_BEFORE_FENCES") {
                outdated = hold(|| self.catalog.spare_held(outdated.clone())).await?;
            }
            while !outdated.files.is_empty() {
                let batch = outdated.files.values().take(Purged::AT_ONCE);
                let batch = Vec::from_iter(batch.map(|file| (file.sha256, file.size)));
                fault::gate("prune-before-tombstones").await;
                if standing_rule.is_some() && is_paused().await {
                    return Ok(());
                }
                if !fences.purge(&self.store, (&batch, PurgeKind::Prune), &queue).await? {
                    break;
                }
                taken.extend(batch.iter().filter_map(|(sha256, _)| outdated.files.remove(sha256)));
                (last_progress, queue) = (Instant::now(), Queue::default());
            }
        }
        Ok(())
    }
}
