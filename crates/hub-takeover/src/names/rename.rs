//! What happens to our copy of a repository when the legacy hub renames it before its switch.
//!
//! A repository's records lie in the partition of its name, so the new name gets a new incarnation,
//! which is migrated afresh, and the old one is set aside. The old name becomes an alias
//! (`aliases.rs`), and purges follow by `purge/index.rs`.
//!
//! Invariant (kept): a commit that the old copy has, or has acknowledged, is imported into the new
//! one too, even if no ref reaches it. The old copy is found by the hub's `_id`, since either name may
//! have been used again. If a commit came too late for the switch, `verify` imports it.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt};
use tessera_catalog::{
    Acknowledged, CarriedChange, Catalog, Commit, CommitId, ForwardedCommit, PlannedMarker,
    RefChange, RefName, Repository, RepositoryName,
};
use tessera_metadata::{MAX_OPERATIONS, Metadata, Transaction, Versioned};
use tessera_migration::is_legacy;
use tessera_store::{RepositoryId, Store};

use super::NameRecords;
use crate::names::listing::listed_name;
use crate::recover::set_aside::Former;
use crate::refs::early_tags::is_still_owed;
use crate::refs::listing_check::label;
use crate::refs::marker::plan_marker;
use crate::switch::progress::ProgressRecords;
use crate::{Error, OldCopies, Result};

#[tessera_runtime::boxed]
impl NameRecords {
    /// Sets aside each copy that still has one of this repository's old names, because nobody has
    /// asked for that name since the rename. Returns all the copies that are set aside under those.
    pub(crate) async fn settle_old_names(
        &self,
        repository: &Repository,
    ) -> Result<Vec<RepositoryId>> {
        let copies = OldCopies::new(&self.store, &self.catalog);
        let names = copies.names(repository).await?;
        if names.is_empty() {
            return Ok(Vec::new());
        }
        // Another repository may have taken such a name, and a fault there is no reason to wait.
        let is_copy = |old: Repository| {
            is_legacy(&old) && old.authority.legacy_id() == repository.authority.legacy_id()
        };
        for name in names {
            if self.catalog.lookup(&name).await?.is_some_and(is_copy) {
                match self.reconcile(&name).await {
                    Ok(_) | Err(Error::OtherIncarnation(_)) => {}
                    Err(error) => return Err(error),
                }
            }
        }
        copies.of(repository).await
    }

    /// Whether a repository that has left this name is missing under its later names too. A rename
    /// then no longer explains why the hub denies this one.
    pub(crate) async fn may_be_renamed_back(&self, name: &RepositoryName) -> Result<bool> {
        for Versioned { value: former, version } in self.formers.of(name).await? {
            let copy = Repository { name: name.clone(), record: former.record.clone(), version };
            if !former.deleted
                && !self.settle_old_names(&copy).await?.is_empty()
                && successor_of(&self.store, &self.catalog, &former).await?.is_none()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Carries over a copy that is about to be dropped. If its old name has been used again, no
    /// redirect has led to the new one.
    pub(crate) async fn carry_over_before_drop(
        &self,
        old: &Former,
        hub_is_gone: bool,
    ) -> Result<()> {
        let legacy_id = old.legacy_id();
        if !hub_is_gone
            && self.renamed_copy(old).await?.is_none()
            && let Some(name) = listed_name(&self.lookups, &old.name, legacy_id).await?
        {
            match self.reconcile(&name).await {
                Err(Error::OtherIncarnation(_)) => return Err(Error::SuccessorHasNoCopy(name)),
                adopted => drop(adopted?),
            }
        }
        let Some(new) = self.renamed_copy(old).await?.filter(is_legacy) else { return Ok(()) };
        self.carry_over(old.record.id, &new).await?;
        if self.metadata.get(&old.record.id.key::<PlannedMarker>()).await?.is_some() {
            plan_marker(&self.store, new.id).await?;
        }
        self.inherit_ref_changes(old.record.id, new.id).await?;
        self.inherit_forwarded_marks(old.record.id, new.id).await
    }

    /// Without them, a ref would seem to have gone backwards (`refs/listing_check.rs`).
    async fn inherit_ref_changes(&self, old: RepositoryId, successor: RepositoryId) -> Result<()> {
        for batch in
            Vec::from_iter(known_changes(&self.metadata, old).await?).chunks(MAX_OPERATIONS)
        {
            let mut transaction = Transaction::new(successor.partition());
            self.store.require_alive(&mut transaction, successor);
            for (origin, change) in batch {
                transaction.put(&successor.key().with(origin), &CarriedChange(change.clone()));
            }
            let _deleted_if_it_conflicts = self.metadata.commit(transaction).await?;
        }
        Ok(())
    }

    /// Without its mark, a commit would count as a direct push (`purge/tombstones.rs`).
    async fn inherit_forwarded_marks(
        &self,
        old: RepositoryId,
        successor: RepositoryId,
    ) -> Result<()> {
        let marks = self.metadata.scan_all(old.key::<ForwardedCommit>());
        let keys: Vec<_> = marks.map_ok(|(key, _)| key).try_collect().await?;
        for batch in keys.chunks(MAX_OPERATIONS) {
            let mut transaction = Transaction::new(successor.partition());
            self.store.require_alive(&mut transaction, successor);
            for key in batch {
                let commit = &key.suffix()[size_of::<RepositoryId>()..];
                transaction.put(&successor.key().with(commit), &ForwardedCommit);
            }
            let _deleted_if_it_conflicts = self.metadata.commit(transaction).await?;
        }
        Ok(())
    }

    /// The live repository that has a copy's `_id` under another name.
    async fn renamed_copy(&self, old: &Former) -> Result<Option<Repository>> {
        let (copies, legacy_id) = (OldCopies::new(&self.store, &self.catalog), old.legacy_id());
        for name in copies.other_names(legacy_id, &old.name).await? {
            let now = self.catalog.lookup(&name).await?;
            let now = now.filter(|it| !it.deleted && it.authority.legacy_id() == Some(legacy_id));
            if now.is_some() {
                return Ok(now);
            }
        }
        Ok(None)
    }

    /// Makes the import of `new` take in the commits, tags' messages and listings of a copy that it has left under an old name.
    pub(crate) async fn carry_over(&self, old: RepositoryId, new: &Repository) -> Result<()> {
        self.catalog.inherit_tag_messages(old, new.id).await?;
        self.catalog.inherit_listings(old, new.id).await?;
        self.pinned_commits.inherit_pins(old, new.id).await?;
        let commits = BTreeSet::from_iter(self.commits_to_carry(old, new).await?);
        // A commit keeps the refs that had it, so that a stale listing cannot take it from them.
        let mut records = BTreeSet::from_iter(commits.iter().map(|it| (*it, label(*it))));
        records.extend(self.refs_to_carry(old).await?.filter(|it| commits.contains(&it.0)));
        self.write_log.want_commits(new.id, records).await
    }

    /// Where gateways have seen an old copy's refs, but for the places from which they have moved a
    /// tag. The new copy has no record of that move, and would hold the tag to both places.
    async fn refs_to_carry(
        &self,
        old: RepositoryId,
    ) -> Result<impl Iterator<Item = (CommitId, RefName)> + use<>> {
        let seen = self.metadata.scan_all(old.key::<Acknowledged>());
        let seen: Vec<_> =
            seen.map_ok(|(_, it)| (it.value.commit, it.value.name)).try_collect().await?;
        let has_tags = seen.iter().any(|(_, name)| matches!(name, RefName::Tag(_)));
        let changes =
            if has_tags { self.write_log.ref_changes(old, None).await? } else { Vec::new() };
        let (mut left, kept): (Vec<_>, Vec<_>) = seen.into_iter().partition(|(commit, name)| {
            matches!(name, RefName::Tag(_)) && !is_still_owed(name, *commit, &changes)
        });
        // A tag that has no other place must still be tested, since its deletion may have failed.
        left.retain(|(_, tag)| kept.iter().all(|(_, name)| name != tag));
        Ok(kept.into_iter().chain(left))
    }

    /// The newest of an old copy's commits that `new` has not stored.
    pub(crate) async fn commits_to_carry(
        &self,
        old: RepositoryId,
        new: &Repository,
    ) -> Result<Vec<CommitId>> {
        not_carried(&self.metadata, old, new.id).await
    }
}

async fn not_carried(
    metadata: &Metadata,
    old: RepositoryId,
    new: RepositoryId,
) -> Result<Vec<CommitId>> {
    let commits = newest_commits(metadata, old).await?;
    let keys: Vec<_> = commits.iter().map(|commit| Commit::key(new, *commit)).collect();
    let stored = commits.into_iter().zip(metadata.get_many(&keys).await?);
    Ok(stored.filter_map(|(commit, stored)| stored.is_none().then_some(commit)).collect())
}

/// The ref changes that a copy has recorded or inherited, by the keys under which they were first recorded.
pub(crate) async fn known_changes(
    metadata: &Metadata,
    copy: RepositoryId,
) -> Result<BTreeMap<Vec<u8>, RefChange>> {
    let own = metadata.scan_all(copy.key::<RefChange>());
    let own = own.map_ok(|(key, it)| (key.suffix().to_vec(), it.value));
    let inherited = (metadata.scan_all(copy.key::<CarriedChange>()))
        .map_ok(|(key, it)| (key.suffix()[size_of::<RepositoryId>()..].to_vec(), it.value.0));
    Ok(own.chain(inherited).boxed().try_collect().await?)
}

/// What has become of a copy's repository under another name.
enum Successor {
    Unswitched,
    /// It may have been renamed or deleted here since. A deleted one owes no commit.
    Switched {
        has_every_commit: bool,
    },
}

/// It goes by the hub's `_id`, since any of the names may lead elsewhere by now. This needs no hub.
async fn successor_of(
    store: &Store,
    catalog: &Catalog,
    copy: &Former,
) -> Result<Option<Successor>> {
    let (metadata, legacy_id, mut found) = (store.metadata(), copy.legacy_id(), None);
    let progress = ProgressRecords { metadata: metadata.clone(), catalog: catalog.clone() };
    for name in OldCopies::new(store, catalog).other_names(legacy_id, &copy.name).await? {
        let Some(holder) = catalog.lookup(&name).await? else { continue };
        if is_legacy(&holder) && holder.authority.legacy_id() == Some(legacy_id) {
            found = Some(Successor::Unswitched);
        } else if holder.authority.is_switched()
            && let Some(switched) = progress.of(&name).await?.filter(|it| it.legacy_id == legacy_id)
        {
            let has_every_commit = match catalog.follow(switched.repository).await? {
                Some(now) => not_carried(metadata, copy.record.id, now.id).await?.is_empty(),
                None => true,
            };
            return Ok(Some(Successor::Switched { has_every_commit }));
        }
    }
    Ok(found)
}

/// Whether a copy's repository has switched under another name, with all its commits.
pub(crate) async fn is_superseded(store: &Store, catalog: &Catalog, copy: &Former) -> Result<bool> {
    let successor = successor_of(store, catalog, copy).await?;
    Ok(matches!(successor, Some(Successor::Switched { has_every_commit: true })))
}

/// If the hub redirects the name of `old`, records that, and gives the new name its record and its
/// job. The listing of the hub may be long over, and then nothing else would find that name.
pub(crate) async fn follow_rename(names: &NameRecords, old: &Repository) -> Result<()> {
    // Version 0.1 did not file names under the hub's ids.
    let (copies, legacy_id) =
        (OldCopies::new(&names.store, &names.catalog), old.authority.legacy_id());
    copies.add_name(legacy_id.unwrap_or_default(), &old.name).await?;
    let Some(alias) = names.aliases.learn(&old.name).await? else { return Ok(()) };
    let is_the_same = |new: &Repository| is_legacy(new) && new.authority.legacy_id() == legacy_id;
    let mut new = names.catalog.lookup(&alias.to).await?;
    if new.as_ref().is_none_or(|new| new.deleted) {
        new = Box::pin(names.reconcile(&alias.to)).await?;
    }
    // Its job does this too, but the operator may have dropped the old copy by then.
    match new.filter(is_the_same) {
        Some(new) => names.carry_over(old.id, &new).await,
        None => Ok(()),
    }
}

/// Whether a copy that is set aside was renamed, and holds no commit that the new name has lost.
pub(crate) async fn was_renamed(names: &NameRecords, former: &Former) -> Result<bool> {
    // An id alone shows no rename, since a hub that has lost its disk may give it out again. So the hub
    // must have redirected the old name, unless another repository has taken that.
    if !former.found_elsewhere
        && names.catalog.aliases(&former.name).await?.latest().is_none()
        && names.catalog.lookup(&former.name).await?.is_none_or(|it| it.id == former.record.id)
    {
        return Ok(false);
    }
    match successor_of(&names.store, &names.catalog, former).await? {
        Some(Successor::Switched { has_every_commit }) => Ok(has_every_commit),
        // Until the new name has switched, it fails `verify` itself.
        Some(Successor::Unswitched) => Ok(true),
        None => Ok(former.found_elsewhere || leads_elsewhere(names, former).await?),
    }
}

/// Whether the renames that begin at a copy's name end at another. An alias outlasts the copy under
/// that one, which the operator may have dropped.
async fn leads_elsewhere(names: &NameRecords, former: &Former) -> Result<bool> {
    let (mut name, mut passed) = (former.name.clone(), BTreeSet::new());
    loop {
        let aliases = names.catalog.aliases(&name).await?;
        match aliases.latest().filter(|it| it.legacy_id == former.legacy_id()) {
            Some(next) if passed.insert(name.clone()) => name = next.to.clone(),
            _ => return Ok(name != former.name),
        }
    }
}

/// The commits from which all that a copy has stored or acknowledged can be reached.
async fn newest_commits(metadata: &Metadata, repository: RepositoryId) -> Result<Vec<CommitId>> {
    // An acknowledged commit's record is deleted once the commit is stored, so these come first.
    let acknowledged = metadata.scan_all(repository.key::<Acknowledged>());
    let mut commits: BTreeSet<_> =
        acknowledged.map_ok(|(_, it)| it.value.commit).try_collect().await?;
    let (mut stored, mut reached) =
        (metadata.scan_all(repository.key::<Commit>()), BTreeSet::new());
    while let Some((key, commit)) = stored.try_next().await? {
        commits.insert(Commit::id_in(&key));
        reached.extend(commit.value.ancestors());
    }
    Ok(commits.difference(&reached).copied().collect())
}
