//! Finds the purges and deletions that a store which takes the cells over has forgotten.
//!
//! Invariant (saved): a removal is repeated unasked only if it took effect, and nothing has begun to
//! undo it since (`models/removals.pml`). What is repeated can be undeleted, as the original could.

use std::collections::{BTreeSet, HashMap};

use futures::{StreamExt, TryStreamExt, stream};
use tessera_catalog::{CommitId, Repository, RepositoryName};
use tessera_chunking::Sha256;
use tessera_metadata::MAX_OPERATIONS;
use tessera_runtime::Timestamp;
use tessera_store::{Counted, Moment, Removal, Removed, RepositoryId, Retired, Squash};

use crate::file_log_replay::{FileEvents, Past, Standing};
use crate::partitions::RECORDS_AT_ONCE;
use crate::{Collector, Result};

/// What the records lack of one repository's removals.
#[derive(Debug, Default)]
pub struct Forgotten {
    /// Its name in the records, or else in the log.
    pub name: String,
    /// Its record, unless the records have it only under other ids, or not at all.
    pub ours: Option<Repository>,
    /// Its name's tombstone, if the records have it as deleted and it can be undeleted.
    pub undeletable: Option<Repository>,
    /// Its name and `_id` on the legacy hub, which may serve it again.
    pub on_the_hub: Option<(RepositoryName, String)>,
    /// The files to purge, in order.
    pub purged: Vec<Sha256>,
    /// Those to prune, in order.
    pub pruned: Vec<Sha256>,
    /// Purged files that the records never had. With a tombstone, an upload of one is logged as a return,
    /// which a restore of a later backup must know of.
    pub unrecorded: Vec<Sha256>,
    /// The squashes to repeat, each with the user who asked for it.
    pub squashes: Vec<(String, Squash)>,
    /// Whether to delete it.
    pub is_deleted: bool,
    /// Whether it had switched when it was deleted, so that the legacy hub still has it.
    pub outlives_on_the_hub: bool,
    /// Those of `purged` that may have come back.
    pub doubtful_files: Vec<Sha256>,
    /// Those of `purged` that a ref's head has, and for which no request is logged. Before format level
    /// five, a prune was logged in that way too.
    pub current_and_unasked: Vec<Sha256>,
    /// Whether it may have been undeleted.
    pub is_deletion_doubtful: bool,
    /// The requests that the audit log lacks, and when each was made.
    pub requests: Vec<(Timestamp, Removal)>,
    logged_as: Option<RepositoryId>,
}

impl Forgotten {
    /// Leaves the repository as the records have it. Its requests are still audited.
    pub fn bring_back(&mut self) {
        *self = Self { requests: std::mem::take(&mut self.requests), ..Self::default() };
    }

    /// Adds what was removed from the same repository under another id, unless that was undone under ours.
    fn absorb(&mut self, other: Self, fates: &FileEvents) {
        let [ours, theirs] = [&*self, &other]
            .map(|it| it.logged_as.map(|id| fates.pasts_in(id)).unwrap_or_default());
        let stands = |file: &Sha256| theirs[file].asked > ours.get(file).and_then(|it| it.returned);
        self.purged.extend(other.purged.into_iter().filter(stands));
        self.doubtful_files.extend(other.doubtful_files.into_iter().filter(stands));
        for files in [&mut self.purged, &mut self.doubtful_files] {
            files.sort_unstable();
            files.dedup();
        }
        if other.is_deleted && !self.is_deleted {
            let may_be_back = self.logged_as.is_some_and(|id| fates.was_ever_brought_back(id));
            (self.is_deleted, self.is_deletion_doubtful) =
                (true, other.is_deletion_doubtful || may_be_back);
        }
        self.outlives_on_the_hub |= other.outlives_on_the_hub;
        self.squashes.extend(other.squashes);
        self.requests.extend(other.requests);
    }

    /// Whether `copy` is of the same repository on the legacy hub.
    pub(crate) fn is_of(&self, copy: &Repository) -> bool {
        self.on_the_hub.as_ref().is_some_and(|(_, id)| copy.authority.legacy_id() == Some(id))
    }

    /// Whether it takes this file beyond doubt.
    pub(crate) fn removes(&self, file: &Sha256) -> bool {
        self.is_deleted && !self.is_deletion_doubtful
            || self.purged.binary_search(file).is_ok() && !self.doubtful_files.contains(file)
    }

    /// Whether there is any purge, prune or deletion to repeat.
    pub fn removes_anything(&self) -> bool {
        self.is_deleted || !self.purged.is_empty() || !self.pruned.is_empty()
    }
}

#[tessera_runtime::boxed]
impl Collector {
    /// It changes nothing, except that it settles a rename which the backup caught.
    pub(crate) async fn find_forgotten(&self, fates: &FileEvents) -> Result<Vec<Forgotten>> {
        let searches =
            Vec::from_iter(fates.subjects().into_iter().map(|id| self.forgotten_in(fates, id)));
        let mut all: Vec<_> =
            stream::iter(searches).buffered(RECORDS_AT_ONCE).try_collect().await?;
        // The log has a repository under each id that any store gave it, and the records have one at most.
        all.sort_by_key(|it| it.ours.as_ref().is_none_or(|ours| Some(ours.id) != it.logged_as));
        let (mut by_id, mut by_legacy_id) = (HashMap::new(), HashMap::new());
        let mut merged = Vec::<Forgotten>::new();
        for one in all {
            let (id, legacy_id) = (one.ours.as_ref().map(|it| it.id), legacy_id(&one));
            let known = match id {
                Some(id) => by_id.get(&id),
                None => legacy_id.as_ref().and_then(|it| by_legacy_id.get(it)),
            };
            match known.copied() {
                Some(place) => Forgotten::absorb(&mut merged[place], one, fates),
                None => {
                    by_id.extend(id.map(|id| (id, merged.len())));
                    by_legacy_id.extend(id.and(legacy_id).map(|id| (id, merged.len())));
                    merged.push(one);
                }
            }
        }
        let mut all = merged;
        all.retain(|it| {
            it.removes_anything() || !it.requests.is_empty() || !it.unrecorded.is_empty()
        });
        Ok(all)
    }

    async fn forgotten_in(&self, fates: &FileEvents, id: RepositoryId) -> Result<Forgotten> {
        let (metadata, mut requests) = (self.store.metadata(), fates.requests_in(id));
        let ours = self.catalog.find(id).await?;
        let mut found = Forgotten { ours, logged_as: Some(id), ..Forgotten::default() };
        let is_retired =
            found.ours.is_none() && metadata.get(&id.key::<Retired>()).await?.is_some();
        // A store that was restored from an older backup has gone on under an id that ours has left.
        if is_retired && requests.iter().any(|it| fates.is_of_a_later_store(&it.0)) {
            requests.retain(|it| fates.is_of_a_later_store(&it.0));
            found.ours = self.catalog.follow(id).await?;
        }
        for (_, removal) in &requests {
            found.name.clone_from(&removal.name);
            found.outlives_on_the_hub |= matches!(removal.what, Removed::Repository);
            found.on_the_hub =
                removal.on_the_hub.clone().and_then(|(name, id)| Some((name.parse().ok()?, id)));
        }
        if is_retired && found.ours.is_none() {
            self.find_purges_in_deleted(fates, id, &mut found).await?;
        }
        let recorded = found.ours.as_ref().or(found.undeletable.as_ref());
        recorded.iter().for_each(|it| found.name = it.name.to_string());
        for (_, Removal { by, what, .. }) in &requests {
            let Removed::History(squash) = what else { continue };
            let is_lacking = match recorded {
                Some(it) => !self.catalog.is_squash(it.id, CommitId(squash.commit)).await?,
                // Only the legacy hub can still serve it.
                None => found.on_the_hub.is_some() && !is_retired,
            };
            found.squashes.extend(is_lacking.then(|| (by.0.clone(), squash.clone())));
        }
        let is_switched = found.ours.as_ref().is_some_and(|it| it.authority.is_switched());
        let is_the_hubs = !is_switched && found.on_the_hub.is_some() && !is_retired;
        if is_switched || is_the_hubs {
            // A restore brings a bucket and its keys back, as it does any older version.
            let is_bucket = metadata.get(&id.key::<Counted>()).await?.is_some();
            self.find_purges(fates, (id, is_switched, is_bucket), &mut found).await?;
            // The collector also logs the ends of copies, which nobody has asked for.
            let is_asked = requests.iter().any(|(_, it)| it.what.is_a_deletion());
            let deletion = if !is_bucket && (is_switched && !is_retired || is_asked) {
                fates.deletion_of(id)
            } else {
                Standing::No
            };
            found.is_deleted = deletion != Standing::No;
            found.is_deletion_doubtful = deletion == Standing::Doubtful;
        }
        let is_lacking = found.removes_anything() || !found.squashes.is_empty();
        let is_new = |logged| is_lacking || fates.is_later_than_records(logged);
        let requests = requests.into_iter().filter(|it| is_new(it.0));
        found.requests = requests.map(|(logged, removal)| (logged.at, removal)).collect();
        Ok(found)
    }

    /// The records may have it as deleted, and lack its undelete and the purges that followed.
    async fn find_purges_in_deleted(
        &self,
        fates: &FileEvents,
        id: RepositoryId,
        found: &mut Forgotten,
    ) -> Result<()> {
        let deleted = self.catalog.follow_to_the_end(id).await?.filter(|it| it.deleted);
        let Some(deleted) = deleted else { return Ok(()) };
        let is_lacking = |asked: &Moment| {
            fates.is_unsettled(asked) && (deleted.id == id || fates.is_of_a_later_store(asked))
        };
        let standing = fates.pasts_in(id).into_iter().filter(|(_, it)| it.asked > it.returned);
        let (files, asked): (Vec<_>, Vec<_>) =
            standing.filter_map(|(file, it)| Some((file, it.asked.filter(is_lacking)?))).unzip();
        if !files.is_empty() {
            let roots = self.store.last_roots(deleted.id).await?;
            let gone = self.store.purged(deleted.id, &files).await?;
            for ((file, asked), is_gone) in files.into_iter().zip(asked).zip(gone) {
                let is_there = !is_gone && roots.get(&file).is_some_and(|it| asked.at > it.created);
                found.purged.extend(is_there.then_some(file));
            }
        }
        found.undeletable = Some(deleted);
        Ok(())
    }

    async fn find_purges(
        &self,
        fates: &FileEvents,
        (id, is_switched, is_bucket): (RepositoryId, bool, bool),
        found: &mut Forgotten,
    ) -> Result<()> {
        let pasts = Vec::from_iter(fates.pasts_in(id));
        let (logged_as, id) = (id, found.ours.as_ref().map_or(id, |it| it.id));
        let mut unasked = BTreeSet::new();
        for batch in pasts.chunks(MAX_OPERATIONS) {
            let files = Vec::from_iter(batch.iter().map(|it| it.0));
            let (roots, gone) =
                futures::try_join!(self.store.roots(id, &files), self.store.purged(id, &files))?;
            for ((&(sha256, past), root), is_gone) in batch.iter().zip(roots).zip(gone) {
                let Past { purged, asked, pruned, tried, returned } = past;
                // The legacy hub serves a file that has no root here.
                let is_of_ours = |it: Moment| match &root {
                    Some(root) if is_switched => it.at > root.created,
                    _ => !is_switched && !is_gone,
                };
                let stands = |event: Option<Moment>| {
                    event > returned
                        && event.is_some_and(|it| fates.is_unsettled(&it) && is_of_ours(it))
                };
                let may_be_back = tried >= purged;
                if id != logged_as && !asked.is_some_and(|it| fates.is_of_a_later_store(&it)) {
                    continue;
                }
                let is_unrecorded = is_switched && !is_bucket && root.is_none() && !is_gone;
                if is_unrecorded
                    && asked > returned
                    && asked.is_some_and(|it| fates.is_unsettled(&it))
                {
                    found.unrecorded.push(sha256);
                } else if stands(asked) {
                    // A key's return is not confirmed.
                    found.purged.extend((!may_be_back || !is_bucket).then_some(sha256));
                    found.doubtful_files.extend((may_be_back && !is_bucket).then_some(sha256));
                } else if stands(purged)
                    && is_switched
                    && id == logged_as
                    && !is_bucket
                    && !may_be_back
                {
                    if stands(pruned) { &mut found.pruned } else { &mut found.purged }.push(sha256);
                    unasked.extend((!stands(pruned)).then_some(sha256));
                }
            }
        }
        // The commits that outdated a file may be forgotten too, so that it is a current one again.
        if !found.pruned.is_empty() || !unasked.is_empty() {
            let heads = self.catalog.refs(id).await?.into_iter().map(|(_, head)| head.tree);
            let current = self.catalog.large_files_in(id, heads.collect()).await?;
            found.pruned.retain(|it| !current.contains_key(it));
            found.current_and_unasked.extend(unasked.iter().filter(|it| current.contains_key(it)));
        }
        Ok(())
    }
}

fn legacy_id(of: &Forgotten) -> Option<String> {
    of.on_the_hub.as_ref().map(|(_, id)| id.clone())
}
