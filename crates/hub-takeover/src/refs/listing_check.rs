//! Compares a listing of the legacy hub's refs with what is known of them, so that a stale or empty
//! reply can neither move a ref back, nor delete one, nor bring a deleted one back.
//!
//! After `migrate start` every write passes through a gateway. So a ref keeps every commit that it
//! has once reached, until a gateway forwards its deletion. We know of such commits from earlier
//! imports and from acknowledged writes (`authority/write_log.rs`). Gateways count a ref's deletions as they
//! begin and as they end, and each record holds the count that had *ended* when it was made. If no
//! more than that have ever *begun*, the ref has not been deleted since, and the record holds. A deleted
//! ref is known to be absent in the same way, by counting creations.
//!
//! A write from before the start may have been undone on the hub directly, so its record proves
//! nothing by itself. Where a listing disagrees with one, the record holds unless the hub shows that
//! the write was really undone: for a branch by the way in which it refuses a commit
//! (`branch_head.rs`), and for a tag by the way in which it refuses a branch (`early_tags.rs`).
//! A record from before a restore is doubted in the same way (`after_restore.rs`). So is an import by
//! version 0.1, which kept no record of the deletions that it forwarded, and a record that a rename has
//! carried over, or whose ref has been deleted or made under another of the repository's names.
//!
//! Invariant (kept): refs are imported only from a listing that agrees with every record that
//! still holds, unless the operator waives the difference (`models/switch.pml`).

use std::collections::{BTreeMap, BTreeSet};

use futures::TryStreamExt;
use tessera_catalog::{
    Acknowledged, CommitId, Head, RefChange, RefName, RefsWritten, Repository, RepositoryName,
};
use tessera_legacy::{Absent, Credential, is_marker};
use tessera_metadata::{Key, MAX_OPERATIONS, Transaction};
use tessera_runtime::fault;
use tessera_store::RepositoryId;

use super::RefChecks;
use crate::import::{Import, Occasion};
use crate::names::rename::known_changes;
use crate::refs::after_restore::Forgotten;
use crate::refs::early_tags::was_made_again;
use crate::switch::many_refs::{ImportedRefs, scan_imported};
use crate::switch::waiver::require_waived;
use crate::{Error, MAX_ATTEMPTS, Obstacle, OldCopies, Reason, Result};

/// The legacy hub's refs, with what was known of them before they were listed.
pub(crate) struct Listing {
    pub(crate) refs: Vec<(RefName, CommitId)>,
    /// The branches of `marker.rs`, which are not among `refs`.
    pub(crate) markers: Vec<RefName>,
    pub(crate) imported: ImportedRefs,
    acknowledged: Vec<(Key<Acknowledged>, Acknowledged)>,
    changes: Vec<RefChange>,
}

/// Where each ref of a listing stands.
pub(crate) type Heads<'a> = BTreeMap<&'a RefName, Head>;

pub(crate) fn by_name(heads: &[(RefName, Head)]) -> Heads<'_> {
    heads.iter().map(|(name, head)| (name, *head)).collect()
}

/// Whether a ref's short name is also that of another.
pub(crate) fn is_both_branch_and_tag(heads: &Heads<'_>, name: &RefName) -> bool {
    let kinds = [RefName::Branch, RefName::Tag].map(|kind| kind(name.short().to_owned()));
    kinds.iter().any(|other| other != name && heads.contains_key(other))
}

/// Not every hub knows full names, so one is used only where the short one may mean another ref.
pub(crate) fn revision_for(heads: &Heads<'_>, name: &RefName) -> String {
    match is_both_branch_and_tag(heads, name) {
        true => name.to_string(),
        false => name.short().to_owned(),
    }
}

/// Takes the place of a ref's name, for a commit that no ref need reach.
pub(crate) fn label(commit: CommitId) -> RefName {
    RefName::Branch(commit.to_string())
}

/// What the operator is told of an acknowledged commit that the hub denies.
pub(crate) fn lost(commit: CommitId) -> String {
    format!("the legacy hub has lost commit {commit}")
}

fn listed_again(name: &RefName) -> String {
    format!("{name} is listed again, although it was deleted")
}

/// The creations and the deletions of each ref. The flag is true for creations.
struct Counts<'a>(BTreeMap<(&'a RefName, bool), u64>);

impl<'a> Counts<'a> {
    fn of(changes: impl IntoIterator<Item = &'a RefChange>) -> Self {
        let mut counts = BTreeMap::new();
        for change in changes {
            *counts.entry((&change.name, change.creates)).or_default() += 1;
        }
        Self(counts)
    }

    fn creations(&self, name: &'a RefName) -> u64 {
        self.0.get(&(name, true)).copied().unwrap_or(0)
    }

    fn deletions(&self, name: &'a RefName) -> u64 {
        self.0.get(&(name, false)).copied().unwrap_or(0)
    }
}

impl Listing {
    /// How many deletions of each ref had ended before the listing.
    pub(crate) fn deletions_ended(&self) -> BTreeMap<&RefName, u64> {
        let ended = Counts::of(self.changes.iter().filter(|it| it.ended && !it.creates));
        ended.0.into_iter().map(|((name, _), count)| (name, count)).collect()
    }
}

#[tessera_runtime::boxed]
impl RefChecks {
    /// Reads our records first, so that the listing must show all that they describe.
    pub(crate) async fn list_refs(&self, seen: &Repository) -> Result<Listing> {
        self.list_refs_after(seen, scan_imported(&self.metadata, seen.id)).await
    }

    /// The same, with another way to read the imported refs.
    pub(crate) async fn list_refs_after(
        &self,
        seen: &Repository,
        imported: impl Future<Output = Result<ImportedRefs>>,
    ) -> Result<Listing> {
        let acknowledged = self.metadata.scan_all(seen.id.key::<Acknowledged>());
        let acknowledged = acknowledged.map_ok(|(key, found)| (key, found.value));
        let (imported, acknowledged, changes) = tokio::try_join!(biased;
            imported,
            acknowledged.err_into().try_collect(),
            self.write_log.ref_changes(seen.id, None),
        )?;
        let mut refs = self.legacy.refs_and_markers(&Credential::Operator, &seen.name).await?;
        let markers = refs.extract_if(.., |it| is_marker(&it.0)).map(|it| it.0).collect();
        Ok(Listing { refs, markers, imported, acknowledged, changes })
    }

    /// Imports the acknowledged commits that no ref reaches, and fails if the listing has gone
    /// backwards. `heads` are the listing's refs, whose history has been imported.
    pub(crate) async fn check_listing(
        &self,
        seen: &Repository,
        occasion: Occasion,
        listing: &Listing,
        heads: &[(RefName, Head)],
    ) -> Result<()> {
        let mut details = Vec::new();
        for commit in BTreeSet::from_iter(listing.acknowledged.iter().map(|it| it.1.commit)) {
            if !fault::planted("BUG_ONLY_REFS_IMPORTED")
                && !self.import_by_id(seen, occasion, commit).await?
            {
                details.push(lost(commit));
            }
        }
        // A deletion that began during the listing may explain it, so only a first difference
        // makes it worth reading the changes again. A forced push is recorded only after it has landed.
        if !self.differences(seen, listing, heads, &listing.changes, &[]).await?.is_empty() {
            self.pending_writes.await_passed_writes(&seen.name).await?;
            let changes = self.write_log.ref_changes(seen.id, None).await?;
            let renamed = self.changes_under_other_names(seen).await?;
            details.extend(self.differences(seen, listing, heads, &changes, &renamed).await?);
        }
        self.refuse_going_backwards(&seen.name, details).await
    }

    async fn changes_under_other_names(&self, seen: &Repository) -> Result<Vec<RefChange>> {
        let mut changes = known_changes(&self.metadata, seen.id).await?;
        for copy in OldCopies::new(&self.store, &self.catalog).of(seen).await? {
            changes.extend(known_changes(&self.metadata, copy).await?);
        }
        changes.retain(|origin, _| !origin.starts_with(seen.id.key::<RefChange>().suffix()));
        Ok(changes.into_values().collect())
    }

    /// Fails unless the default branch reaches the commit that the hub called its head *before* the
    /// listing. That comes from another route, so it catches a false listing even if we know nothing else.
    pub(crate) async fn check_described_head(
        &self,
        seen: &Repository,
        described: Option<CommitId>,
        heads: &[(RefName, Head)],
    ) -> Result<()> {
        let Some(commit) = described else { return Ok(()) };
        let (heads, main) = (by_name(heads), RefName::main());
        let wanted = BTreeSet::from([commit]);
        if self.unreached(seen.id, heads.get(&main).copied(), &wanted).await?.is_empty() {
            return Ok(());
        }
        // The hub does not say which branch is the default, so any will do if `main` truly lacks it.
        let other = self.head_by_another_route(seen, &heads, &main).await?;
        if self.only_listing_lacks(seen, heads.get(&main), other, vec![commit]).await?.is_empty() {
            for (_, head) in heads.iter().filter(|(name, _)| matches!(name, RefName::Branch(_))) {
                if self.ref_records.reaches(seen.id, *head, commit).await? {
                    return Ok(());
                }
            }
        }
        let detail = format!(
            "the legacy hub calls {commit} its head, but lists no default branch that has it"
        );
        self.refuse_going_backwards(&seen.name, vec![detail]).await
    }

    /// Deletes the records of commits that a checked listing has shown, once its refs are written.
    /// The imported refs now stand for them, and a seal has only the newest few left to check.
    pub(crate) async fn forget_acknowledged(&self, listing: &Listing) -> Result<()> {
        for batch in listing.acknowledged.chunks(MAX_OPERATIONS) {
            let mut transaction = Transaction::new(batch[0].0.partition());
            batch.iter().for_each(|(key, _)| transaction.delete(key));
            let _unconditional = self.metadata.commit(transaction).await?;
        }
        Ok(())
    }

    /// Imports the acknowledged commits, as the switch will, whether or not a ref still reaches them.
    pub(crate) async fn import_acknowledged(&self, seen: &Repository) -> Result<()> {
        let records = self.metadata.scan_all(seen.id.key::<Acknowledged>());
        let commits: BTreeSet<_> = records.map_ok(|(_, it)| it.value.commit).try_collect().await?;
        for commit in commits {
            self.import_by_id(seen, Occasion::Late, commit).await?;
        }
        Ok(())
    }

    /// Imports a commit with its history, unless we have it. False if the legacy hub denies it.
    pub(crate) async fn import_by_id(
        &self,
        seen: &Repository,
        occasion: Occasion,
        commit: CommitId,
    ) -> Result<bool> {
        if self.catalog.commit_by_id(seen.id, commit).await?.is_some() {
            return Ok(true);
        }
        let import = |tip| async move {
            Import::new(&self.importer, seen, occasion).history(&[(label(tip), tip)]).await
        };
        match import(commit).await {
            Err(Error::Legacy(error)) if error.absent() == Some(Absent::Revision) => Ok(false),
            // Earlier releases recorded a deleted annotated tag by the tag's own id.
            Err(broken @ Error::BrokenHistory(_)) => {
                match self.lookups.commit_there(&seen.name, &commit.to_string()).await? {
                    Some(tagged) if tagged != commit => import(tagged).await.map(|_| true),
                    _ => Err(broken),
                }
            }
            imported => imported.map(|_| true),
        }
    }

    /// Each way in which `heads` contradict a record that still holds, given all these `changes`.
    ///
    /// Each copy counts its own changes. So nothing says whether one from under another name, which is
    /// among `renamed`, came before a record or after it. The hub is then probed.
    async fn differences(
        &self,
        seen: &Repository,
        listing: &Listing,
        heads: &[(RefName, Head)],
        changes: &[RefChange],
        renamed: &[RefChange],
    ) -> Result<Vec<String>> {
        let (repository, begun, heads) = (seen.id, Counts::of(changes), by_name(heads));
        let all_changes = &[renamed, changes].concat();
        let (ever, elsewhere) = (Counts::of(all_changes), Counts::of(renamed));
        // A deletion since the start ends all that was known of its ref from before.
        let since_start = Counts::of(changes.iter().filter(|it| it.creations_ended.is_some()));
        let imported = listing.imported.values().map(|it| &it.value);
        // The hub itself rewrites and deletes the refs that are neither branches nor tags.
        let imported = imported.filter(|it| !matches!(it.0, RefName::Other(_)));
        let imported = imported.filter(|_| !fault::planted("BUG_IMPORT_FORGOTTEN"));
        let imported = imported.map(|it| (&it.0, it.1.commit, Some(it.2), it.3));
        let acknowledged = listing.acknowledged.iter().map(|(_, it)| it);
        let acknowledged =
            acknowledged.map(|it| (&it.name, it.commit, it.deletions_ended, it.epoch));

        let [mut owed, mut early, mut restored] =
            [(); 3].map(|()| BTreeMap::<&RefName, BTreeSet<_>>::new());
        let (forgotten, mut epochs) = (&Forgotten::new(), BTreeMap::new());
        for (name, commit, deletions_ended, epoch) in imported.chain(acknowledged) {
            let holds = match deletions_ended {
                Some(_) if fault::planted("BUG_ANY_DELETION_EXCUSES") => begun.deletions(name) == 0,
                Some(ended) => begun.deletions(name) == ended,
                // Before the start, a ref may have been deleted or rewritten directly. But a `main`
                // that has merely fallen behind is far more likely to be a stale answer.
                None if *name == RefName::main() && ever.deletions(name) == 0 => {
                    self.is_behind(repository, heads.get(name).copied(), commit).await?
                }
                None => false,
            };
            if holds && elsewhere.deletions(name) > 0 {
                early.entry(name).or_default().insert(commit);
            } else if holds && self.is_restored(epoch) {
                restored.entry(name).or_default().insert(commit);
                let newest = epochs.entry((name, commit)).or_insert(epoch);
                *newest = epoch.max(*newest);
            } else if holds {
                owed.entry(name).or_default().insert(commit);
            } else if deletions_ended.is_none()
                && since_start.deletions(name) == 0
                && *name != label(commit)
                && !fault::planted("BUG_EARLY_WRITE_IGNORED")
            {
                early.entry(name).or_default().insert(commit);
            }
        }
        let mut found = BTreeSet::new();
        for (name, commits) in early {
            // A record that has outlasted a deletion since the start is not explained by it.
            let explaining = if since_start.deletions(name) == 0 { changes } else { &[] };
            let lacking = self.not_undone(seen, &heads, name, &commits, explaining).await?;
            if lacking.is_empty() && matches!(name, RefName::Tag(_)) {
                let doubt = self.doubt_early_tag(&seen.name, &heads, (name, &commits), all_changes);
                found.extend(Box::pin(doubt).await?);
                if heads.contains_key(name)
                    && renamed.iter().any(|it| it.name == *name && it.ended && !it.creates)
                    && !was_made_again(name, &heads, all_changes)
                    && Box::pin(self.truly_has_tag(&seen.name, &heads, name)).await? != Some(true)
                {
                    found.insert(listed_again(name));
                }
            }
            for commit in lacking {
                owed.entry(name).or_default().insert(commit);
            }
        }
        for (name, commits) in restored {
            let missing = self.unreached(repository, heads.get(name).copied(), &commits).await?;
            let Some(epoch) = missing.iter().map(|it| epochs[&(name, *it)]).max() else { continue };
            let log = Some((forgotten, epoch));
            if Box::pin(self.outlasts_restore(seen, &heads, (name, &commits), log)).await? {
                owed.entry(name).or_default().extend(commits);
            }
        }
        for (name, commits) in &owed {
            let missing = self.unreached(repository, heads.get(name).copied(), commits).await?;
            // Nothing tells a tag that was moved from one that a stale replica shows where it stood.
            let is_listed_tag = matches!(name, RefName::Tag(_)) && heads.contains_key(name);
            if !missing.is_empty()
                && !is_listed_tag
                && self.only_first_release_knew(seen, listing, name).await?
                && !Box::pin(self.outlasts_restore(seen, &heads, (name, commits), None)).await?
            {
                continue;
            }
            found.extend(missing.first().map(|newest| match missing.len() {
                1 => format!("{name} no longer has commit {newest}"),
                count => format!("{name} no longer has {count} commits, the newest being {newest}"),
            }));
        }
        for change @ RefChange { name, creates, ended, creations_ended, epoch, .. } in
            &listing.changes
        {
            // A hub may let a commit create its branch, and then that commit is owed.
            let is_back =
                heads.contains_key(name) && !owed.contains_key(name) && *name != RefName::main();
            let is_gone = match creations_ended {
                _ if *creates || !*ended || !is_back => false,
                Some(ended) if *ended != begun.creations(name) => false,
                Some(_) if elsewhere.creations(name) > 0 => {
                    self.is_absent_there(seen, &heads, name, all_changes).await?
                }
                Some(_) if !self.is_restored(*epoch) => true,
                Some(_) => {
                    self.is_absent_there(seen, &heads, name, changes).await?
                        || Box::pin(self.deletion_outlasts_restore(seen, change, forgotten)).await?
                }
                None if since_start.deletions(name) > 0 => false,
                None => self.is_absent_there(seen, &heads, name, all_changes).await?,
            };
            if is_gone {
                found.insert(listed_again(name));
            }
        }
        Ok(found.into_iter().collect())
    }

    /// Whether all that is known of a ref was imported by version 0.1.
    async fn only_first_release_knew(
        &self,
        seen: &Repository,
        listing: &Listing,
        name: &RefName,
    ) -> Result<bool> {
        Ok(listing.acknowledged.iter().all(|(_, it)| it.name != *name)
            && self.metadata.get(&seen.id.key::<RefsWritten>()).await?.is_none()
            && self.catalog.was_made_by_first_release(seen.id).await?)
    }

    /// Those of these commits from before the start that a ref lacks in the listing, unless the hub
    /// shows that the ref has really lost them.
    pub(crate) async fn not_undone(
        &self,
        seen: &Repository,
        heads: &Heads<'_>,
        name: &RefName,
        commits: &BTreeSet<CommitId>,
        changes: &[RefChange],
    ) -> Result<Vec<CommitId>> {
        let listed = heads.get(name);
        let missing = self.unreached(seen.id, listed.copied(), commits).await?;
        let Some(&newest) = missing.first() else { return Ok(missing) };
        let deleted_it =
            |it: &RefChange| !it.creates && it.name == *name && it.commit == Some(newest);
        let branch = match name {
            RefName::Branch(branch) if !changes.iter().any(deleted_it) => branch,
            _ => {
                let other = self.head_by_another_route(seen, heads, name).await?;
                return self.only_listing_lacks(seen, listed, other, missing).await;
            }
        };
        let mut said = listed.map(|head| head.commit);
        for _ in 0..MAX_ATTEMPTS {
            let is_true = match said {
                Some(head) => self.truly_stands_at(&seen.name, branch, head).await?,
                None => self.truly_lacks(&seen.name, branch).await?,
            };
            if is_true {
                return self.only_listing_lacks(seen, listed, said, missing).await;
            }
            // The branch may simply have moved since it was read.
            let again = self.head_by_another_route(seen, heads, name).await?;
            if std::mem::replace(&mut said, again) == again {
                return Ok(missing);
            }
        }
        Err(Error::Contended)
    }

    /// Those of the commits that a ref is `missing` in the listing, newest first, which it has if
    /// it stands at `other`.
    async fn only_listing_lacks(
        &self,
        seen: &Repository,
        listed: Option<&Head>,
        other: Option<CommitId>,
        mut missing: Vec<CommitId>,
    ) -> Result<Vec<CommitId>> {
        let log = match (other, missing.last()) {
            (Some(head), Some(&oldest)) if listed.is_none_or(|listed| listed.commit != head) => {
                self.lookups.log_down_to(&seen.name, &head.to_string(), oldest).await?
            }
            _ => BTreeSet::new(),
        };
        missing.retain(|commit| log.contains(commit));
        Ok(missing)
    }

    /// Whether the hub denies a ref that it lists. A tag that it cannot be asked about is doubted.
    async fn is_absent_there(
        &self,
        seen: &Repository,
        heads: &Heads<'_>,
        name: &RefName,
        changes: &[RefChange],
    ) -> Result<bool> {
        Ok(self.head_by_another_route(seen, heads, name).await?.is_none()
            || match name {
                RefName::Branch(branch) => self.truly_lacks(&seen.name, branch).await?,
                _ => {
                    let is_there = Box::pin(self.truly_has_tag(&seen.name, heads, name)).await?;
                    !is_there.unwrap_or_else(|| was_made_again(name, heads, changes))
                }
            })
    }

    /// Where the hub says that a ref stands, when it is asked for that one alone.
    pub(crate) async fn head_by_another_route(
        &self,
        seen: &Repository,
        heads: &Heads<'_>,
        name: &RefName,
    ) -> Result<Option<CommitId>> {
        self.lookups.commit_there(&seen.name, &revision_for(heads, name)).await
    }

    /// Whether a ref is missing, or stands at an ancestor of `commit`.
    async fn is_behind(
        &self,
        repository: RepositoryId,
        head: Option<Head>,
        commit: CommitId,
    ) -> Result<bool> {
        match (head, self.catalog.commit_by_id(repository, commit).await?) {
            (Some(head), Some(later)) if later.height > head.height => {
                self.ref_records.reaches(repository, later.head(commit), head.commit).await
            }
            _ => Ok(head.is_none()),
        }
    }

    /// Those of these commits that `head` does not reach, newest first.
    pub(crate) async fn unreached(
        &self,
        repository: RepositoryId,
        head: Option<Head>,
        commits: &BTreeSet<CommitId>,
    ) -> Result<Vec<CommitId>> {
        let (mut stored, mut missing) = (Vec::new(), Vec::new());
        for &id in commits.iter().filter(|id| head.is_none_or(|head| head.commit != **id)) {
            match self.catalog.commit_by_id(repository, id).await? {
                Some(commit) => stored.push(commit.head(id)),
                None => missing.push(id),
            }
        }
        stored.sort_by_key(|it| std::cmp::Reverse(it.height));
        // Each search starts from the last commit that was found, so a line is walked only once.
        let mut nearest = head;
        for wanted in stored {
            let mut is_reached = false;
            for from in [nearest, head.filter(|_| nearest != head)].into_iter().flatten() {
                is_reached =
                    is_reached || self.ref_records.reaches(repository, from, wanted.commit).await?;
            }
            match is_reached {
                true => nearest = Some(wanted),
                false => missing.push(wanted.commit),
            }
        }
        Ok(missing)
    }

    pub(super) async fn refuse_going_backwards(
        &self,
        name: &RepositoryName,
        details: Vec<String>,
    ) -> Result<()> {
        if fault::planted("BUG_LISTING_BELIEVED") {
            return Ok(());
        }
        let obstacles = details.into_iter().map(|it| Obstacle::new(Reason::WentBackwards, it));
        require_waived(&self.waivers, name, obstacles.collect()).await
    }
}
