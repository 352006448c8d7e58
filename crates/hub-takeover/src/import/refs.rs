//! Writes imported refs, and remembers them as they stood at the switch.
//!
//! Invariant (kept): refs are written only on condition of the version that the repository's record
//! had before they were listed. Sealing changes that version, so no stalled worker can put older
//! refs in the place of those that the switch listed, and after the switch none can write at all.

use std::collections::{BTreeMap, BTreeSet};

use futures::TryStreamExt;
use tessera_catalog::{
    Catalog, CommitId, Head, ImportedRef, RefName, RefsWritten, Repository, TagObject,
};
use tessera_metadata::{MAX_BYTES, MAX_OPERATIONS, Metadata, Transaction, Version};
use tessera_runtime::fault;
use tessera_store::{RepositoryId, Store};

use crate::keys::epoch;
use crate::refs::listing_check::Listing;
use crate::{Error, Result};

/// A change spells its ref's name in one condition, two keys and one record.
const NAMES_PER_CHANGE: usize = 4;

/// The refs as they were imported.
pub(crate) struct RefRecords {
    pub(crate) metadata: Metadata,
    pub(crate) store: Store,
    pub(crate) catalog: Catalog,
}

#[tessera_runtime::boxed]
impl RefRecords {
    /// Makes these the repository's only refs. `seen` must have been read before they were listed,
    /// and the listing must have been checked (`RefChecks::check_listing`). A few writes may `also` be made on the
    /// same condition. They go with the last refs, or after them.
    pub(crate) async fn write_refs(
        &self,
        seen: &Repository,
        listing: &Listing,
        heads: Vec<(RefName, Head)>,
        also: Transaction,
    ) -> Result<()> {
        assert!(!seen.authority.is_switched(), "a switched repository's refs are its users'");
        let (mut old, deletions_ended) = (listing.imported.clone(), listing.deletions_ended());
        let (mut changes, epoch) = (Vec::new(), epoch(&self.store));
        for (name, head) in heads {
            let ended = deletions_ended.get(&name).copied().unwrap_or(0);
            let (old, new) = (old.remove(&name), ImportedRef(name.clone(), head, ended, epoch));
            let known = old.as_ref().map(|old| (old.value.1, old.value.2, old.value.3));
            if known != Some((head, ended, epoch)) {
                changes.push((name, old, Some(new)));
            }
        }
        changes.extend(old.into_iter().map(|(name, old)| (name, Some(old), None)));

        let (mut version, is_unfenced) = (seen.version, fault::planted("BUG_REFS_UNFENCED"));
        if is_unfenced {
            let now = self.catalog.lookup(&seen.name).await?;
            version =
                now.filter(|now| !now.authority.is_switched()).map_or(version, |now| now.version);
        }
        let longest = changes.iter().map(|(name, ..)| name.short().len()).max().unwrap_or(1);
        let that_fit = MAX_BYTES / 2 / (NAMES_PER_CHANGE * longest).max(1);
        let (mut to_come, mut also) =
            (changes.len() as u64, Some(also).filter(|it| !it.is_empty()));
        // A branch that moves also records the head that it leaves.
        let writes = if changes.iter().any(|(_, old, _)| old.is_some()) { 3 } else { 2 };
        for batch in changes.chunks(that_fit.clamp(1, (MAX_OPERATIONS - 2) / writes)) {
            let mut transaction = Transaction::new(seen.id.partition());
            transaction.require(&self.catalog.name_key(&seen.name), Some(version));
            to_come -= batch.len() as u64;
            transaction.put(&seen.id.key(), &RefsWritten { to_come });
            for (name, old, new) in batch {
                let key = ImportedRef::key(seen.id, name);
                // Another worker may have imported a newer head, which this was not compared with.
                if !is_unfenced {
                    transaction.require(&key, old.as_ref().map(|old| old.version));
                }
                if let (RefName::Branch(_), Some(old)) = (name, old)
                    && new.as_ref().is_none_or(|new| new.1.commit != old.value.1.commit)
                {
                    tessera_catalog::DeletedHead::note_passed(
                        &mut transaction,
                        seen.id,
                        old.value.1,
                    );
                }
                name.put(&mut transaction, seen.id, new.as_ref().map(|new| new.1));
                match new {
                    Some(new) => {
                        transaction.put(&key, new);
                        self.catalog.add_guide(&mut transaction, seen, name, new.1).await?;
                    }
                    None => transaction.delete(&key),
                }
            }
            let room = MAX_OPERATIONS - transaction.operations();
            also.take_if(|it| to_come == 0 && it.operations() <= room)
                .inspect(|it| transaction.include(it));
            if !self.metadata.commit(transaction).await?.is_committed() {
                return Err(Error::Overtaken);
            }
            fault::gate("worker-between-refs").await;
        }
        if let Some(mut also) = also {
            also.require(&self.catalog.name_key(&seen.name), Some(version));
            if !self.metadata.commit(also).await?.is_committed() {
                return Err(Error::Overtaken);
            }
        }
        self.detach_old_tag_objects(seen, version, listing).await
    }

    /// Takes from each tag object the names that the hub no longer lists with it. Such a tag may have
    /// been made again at the same commit. The object stays, since its id still names that commit.
    async fn detach_old_tag_objects(
        &self,
        seen: &Repository,
        version: Version,
        listing: &Listing,
    ) -> Result<()> {
        let listed: BTreeSet<_> = listing.refs.iter().map(|(name, id)| (name, *id)).collect();
        for (id, mut object) in self.catalog.tag_objects(seen.id).await? {
            let before = object.tags.len();
            object.tags.retain(|tag| listed.contains(&(tag, id)));
            if object.tags.len() < before {
                let mut transaction = Transaction::new(seen.id.partition());
                transaction.require(&self.catalog.name_key(&seen.name), Some(version));
                transaction.put(&TagObject::key(seen.id, id), &object);
                if !self.metadata.commit(transaction).await?.is_committed() {
                    return Err(Error::Overtaken);
                }
            }
        }
        Ok(())
    }

    pub(crate) async fn imported_ref(
        &self,
        repository: RepositoryId,
        name: &RefName,
    ) -> Result<Option<Head>> {
        Ok(self.metadata.get(&ImportedRef::key(repository, name)).await?.map(|found| found.value.1))
    }

    pub(crate) async fn imported_refs(
        &self,
        repository: RepositoryId,
    ) -> Result<BTreeMap<RefName, Head>> {
        let records = self.metadata.scan_all(repository.key::<ImportedRef>());
        Ok(records.map_ok(|(_, found)| (found.value.0, found.value.1)).try_collect().await?)
    }

    /// Whether `commit` is `head` or one of its ancestors.
    pub(crate) async fn reaches(
        &self,
        repository: RepositoryId,
        head: Head,
        commit: CommitId,
    ) -> Result<bool> {
        Ok(self.catalog.reaches(repository, head.commit, commit).await?)
    }
}
