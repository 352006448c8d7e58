//! Accounts for every file of a store that has taken the cells over, after [`relink`](crate::relink).
//!
//! Invariant (saved): each root is found to have all its chunks, or is made whole from what the cells
//! hold, or the file log says that it was purged or deleted. Any other is reported as lost.
//!
//! That a pack was swept explains nothing. It is also swept when its file is healed into other packs,
//! and when the store that swept it was restored from a backup that did not have the file.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use futures::{StreamExt, TryStreamExt, stream};
use tessera_chunking::{Hash, Sha256};
use tessera_formats::{ChunkSet, MAX_PACK_CHUNKS};
use tessera_keyspace::Keyspace;
use tessera_metadata::{Key, Partition, Versioned};
use tessera_objects::{CellState, ObjectKey};
use tessera_runtime::Throttle;
use tessera_store::{
    Counted, FileId, Manifest, PackRecord, Part, PurgeKind, Remains, RepositoryId, Retired, Root,
    Store,
};
use tokio::sync::Mutex;

use crate::backups::disown_unfinished_backup;
use crate::file_log_replay::FileEvents;
use crate::manifest::needs_of;
use crate::partitions::RECORDS_AT_ONCE;
use crate::steps::each;
use crate::{Collector, DamagedFile, Forgotten, Result, TakeoverProgress};

/// How many packs are read or rewritten at once. Each may take 64 MiB twice.
const PACKS_AT_ONCE: usize = 8;

/// The files that did not have all their chunks where the metadata said.
#[derive(Debug, Default)]
pub struct Unreadable {
    /// How many were made whole again.
    pub recovered: u64,
    /// Those that have been purged or deleted since, and whose chunks are gone.
    pub removed: BTreeMap<RepositoryId, Vec<Sha256>>,
    /// The keys of S3 buckets that name those, each with its repository. They will be absent.
    pub absent_keys: Vec<(String, String)>,
    /// All the others, repository by repository.
    pub lost: Vec<DamagedFile>,
    /// The removals that the records lack, whether or not the chunks are gone.
    pub forgotten: Vec<Forgotten>,
    /// The entries of the file log that may hold more, or may undo some, and cannot be read.
    pub damaged_entries: Vec<String>,
    /// The files that have been purged or deleted since, and are whole.
    revived: Vec<FileId>,
    /// Those of `removed` that a prune took.
    pub pruned: HashSet<FileId>,
    removed_keys: BTreeMap<RepositoryId, Vec<String>>,
    damaged_packs: BTreeSet<Hash>,
    damaged_roots: Vec<Key<Root>>,
    /// Buckets serve downloads from remains, so those that have lost chunks must go.
    swept_remains: Vec<(RepositoryId, Versioned<Remains>)>,
    /// The upload of such a part has ended since. Its client must be told to send it again.
    swept_parts: Vec<Key<Part>>,
}

enum Verdict {
    Whole,
    Recovered,
    /// It needs this pack.
    Lost(Hash),
    DamagedRoot,
}

struct Search<'a> {
    store: &'a Store,
    fates: FileEvents,
    doubtful: &'a BTreeSet<Hash>,
    /// The chunks that each object could not supply when it was read. The work on a pack is done
    /// under the lock that its hash chooses, so that two files do not rewrite one pack at once.
    unread: [Mutex<HashMap<ObjectKey, ChunkSet>>; PACKS_AT_ONCE],
}

#[tessera_runtime::boxed]
impl Collector {
    /// Reads every root and manifest, and recovers what it can. Of the other packs it reads only
    /// those that are `doubtful` or marked as damaged, and those of files that were healed since.
    pub async fn find_unreadable(
        &self,
        doubtful: BTreeSet<Hash>,
        progress: &TakeoverProgress,
    ) -> Result<Unreadable> {
        let (store, metadata) = (&self.store, self.store.metadata());
        let fates = FileEvents::read(store).await?;
        self.doubt_undone_purges(&fates).await?;
        let search = &Search { store, fates, doubtful: &doubtful, unread: Default::default() };
        let mut found = Unreadable {
            forgotten: self.find_forgotten(&search.fates).await?,
            damaged_entries: search.fates.damaged.clone(),
            ..Unreadable::default()
        };
        let mut lost = BTreeMap::<RepositoryId, BTreeMap<Sha256, String>>::new();
        let whole = progress.done().whole_partitions.clone();
        for partition in metadata.partitions().filter(|it| !whole.contains(it)) {
            let roots = metadata.scan_past_damage(Key::<Root>::new(partition));
            let verdicts = roots.err_into().map_ok(|(key, root)| async move {
                let (repository, sha256) = Root::identify(&key);
                let file = FileId { repository, sha256 };
                let Some(root) = root else { return Ok((file, false, Verdict::DamagedRoot)) };
                let was_removed =
                    search.fates.was_removed(file, &root.value) && !search.is_retired(file).await?;
                Ok::<_, crate::Error>((file, was_removed, search.judge(file, root).await?))
            });
            let mut verdicts = verdicts.try_buffer_unordered(RECORDS_AT_ONCE).boxed();
            let mut is_whole = true;
            while let Some((file, was_removed, verdict)) = verdicts.try_next().await? {
                progress.effort.add_requests(1, 0);
                let FileId { repository, sha256 } = file;
                let is_kept = matches!(verdict, Verdict::Whole | Verdict::Recovered);
                found.revived.extend((is_kept && was_removed).then_some(file));
                is_whole &= is_kept && !was_removed;
                let mut lose =
                    |problem| lost.entry(repository).or_default().insert(sha256, problem);
                match verdict {
                    Verdict::Whole => {}
                    Verdict::Recovered => progress.done().recovered_files += 1,
                    Verdict::Lost(_) if was_removed => {
                        found.removed.entry(repository).or_default().push(sha256)
                    }
                    Verdict::Lost(pack) => _ = lose(format!("pack {pack} is missing or damaged")),
                    Verdict::DamagedRoot => {
                        found.damaged_roots.push(Root::key(repository, &sha256));
                        lose("its root is damaged".into());
                    }
                }
            }
            let swept = search.swept_remains(partition).await?;
            is_whole &= swept.is_empty();
            found.swept_remains.extend(swept);
            let swept = search.swept_parts(partition).await?;
            is_whole &= swept.is_empty();
            found.swept_parts.extend(swept);
            progress.done().whole_partitions.extend(is_whole.then_some(partition));
            progress.save_if_due().await?;
        }
        found.recovered = progress.done().recovered_files;
        // A copy that has been dropped since logs nothing, but its successor's removals are its own.
        for (repository, files) in &mut lost {
            let Some(ours) = self.catalog.find(*repository).await? else { continue };
            for later in found.forgotten.iter().filter(|it| it.is_of(&ours)) {
                let removed =
                    Vec::from_iter(files.extract_if(.., |it, _| later.removes(it)).map(|it| it.0));
                found.removed.entry(*repository).or_default().extend(removed);
            }
        }
        for (repository, files) in &found.removed {
            found.pruned.extend(search.fates.pruned_from(*repository));
            let files = files.iter().copied().collect();
            let keys = Keyspace::new(store, *repository).recorded_keys_of(&files).await?;
            let name = self.name_repository(*repository).await?;
            found.absent_keys.extend(keys.iter().map(|key| (name.clone(), key.clone())));
            found.removed_keys.insert(*repository, keys);
        }
        for (repository, files) in lost {
            found.lost.extend(self.name_files(repository, files).await?);
        }
        // No upload may reuse a pack that cannot be read, even if no file needs it now.
        for pack in &doubtful {
            if let Some(record) = metadata.get(&PackRecord::key(metadata, pack)).await?
                && !search.unread_of(pack, &record.value).await?.is_empty()
            {
                found.damaged_packs.insert(*pack);
            }
        }
        Ok(found)
    }

    /// Call it once the forgotten removals have been repeated, since it ends this store's use of the log.
    ///
    /// Purges the removed files again, deletes their keys, and marks the packs that could not be read as damaged. No
    /// upload reuses those then, a new upload of a lost file heals it, and any object of theirs that
    /// turns up is kept for as long as a file needs it.
    pub async fn give_up(&self, files: &Unreadable) -> Result<()> {
        let (store, metadata) = (&self.store, self.store.metadata());
        // A damaged root would stop every collection, and its file could not be uploaded again.
        for key in &files.damaged_roots {
            metadata.delete_damaged(key).await?;
        }
        let drop_remains = |(repository, remains)| async move {
            Ok(store.drop_remains(repository, remains).await?)
        };
        each(files.swept_remains.clone(), RECORDS_AT_ONCE, drop_remains).await?;
        let drop_part = |key| async move { Ok(metadata.delete(key).await?) };
        each(files.swept_parts.iter().collect(), RECORDS_AT_ONCE, drop_part).await?;
        for (repository, removed) in &files.removed {
            // This settles a rename that the backup caught, whose fence would refuse the purge.
            self.catalog.find(*repository).await?;
            let is_pruned = |&sha256: &Sha256| {
                files.pruned.contains(&FileId { repository: *repository, sha256 })
            };
            let (pruned, named): (Vec<_>, Vec<_>) = removed.iter().copied().partition(is_pruned);
            let prune = store.purge_as(*repository, &pruned, PurgeKind::Prune).await;
            match prune.and(store.purge(*repository, &named).await) {
                Err(tessera_store::Error::Retired) => continue,
                purged => purged?,
            }
            Keyspace::new(store, *repository).delete_swept(&files.removed_keys[repository]).await?;
        }
        let if_kept = |file: FileId| async move {
            Result::<_>::Ok(store.live_root(file).await?.map(|_| file))
        };
        let kept = stream::iter(files.revived.clone()).map(if_kept).buffered(RECORDS_AT_ONCE);
        let kept: Vec<_> = kept.try_filter_map(futures::future::ok).try_collect().await?;
        FileEvents::settle(store, &kept).await?;
        disown_unfinished_backup(metadata).await?;
        let mark = |pack| async move {
            let key = PackRecord::key(metadata, pack);
            let Some(record) = metadata.get(&key).await? else { return Ok(()) };
            let layout = store.objects().layout();
            let is_retired = |it: &ObjectKey| layout.of(it.cell).state == CellState::Retired;
            // No file needs it. The log does not show its sweep, since nothing is deleted from a retired cell.
            if files.lost.is_empty() && record.value.copies().all(is_retired) {
                return Ok(metadata.delete_if(&key, record.version).await.map(drop)?);
            }
            store.report_damage(pack, &record.value).await?;
            Ok(())
        };
        each(files.damaged_packs.iter().collect(), RECORDS_AT_ONCE, mark).await
    }

    async fn name_repository(&self, id: RepositoryId) -> Result<String> {
        Ok(self.catalog.name_of(id).await?.map_or_else(|| id.to_string(), |name| name.to_string()))
    }

    pub(crate) async fn name_files(
        &self,
        id: RepositoryId,
        files: BTreeMap<Sha256, String>,
    ) -> Result<Vec<DamagedFile>> {
        let repository = self.name_repository(id).await?;
        let paths = self.catalog.paths_of(id, &files.keys().copied().collect::<Vec<_>>()).await?;
        let named = files.into_iter().map(|(sha256, problem)| DamagedFile {
            repository: repository.clone(),
            sha256,
            reference: paths.get(&sha256).map(|(found, _)| found.short().to_owned()),
            path: paths.get(&sha256).map(|(_, path)| path.clone()),
            problem,
        });
        Ok(named.collect())
    }
}

impl Search<'_> {
    async fn judge(&self, file: FileId, root: Versioned<Root>) -> Result<Verdict> {
        let replacements = self.fates.replacements(file);
        // A file that was healed had been found damaged, and the records may be too old to say so.
        let (manifest, is_suspect) = (&root.value.manifest, !replacements.is_empty());
        let Some((pack, _)) = self.first_lacking(manifest, is_suspect).await? else {
            return Ok(Verdict::Whole);
        };
        if self.is_retired(file).await? {
            return Ok(Verdict::Whole);
        }
        if self.make_whole(manifest, is_suspect).await? {
            return Ok(Verdict::Recovered);
        }
        for replacement in replacements {
            if self.make_whole(&replacement.manifest, true).await? {
                self.store.repeat_replacement(file, &root, replacement).await?;
                return Ok(Verdict::Recovered);
            }
        }
        Ok(Verdict::Lost(pack))
    }

    /// The remains in a partition's buckets that no longer have all their chunks.
    async fn swept_remains(
        &self,
        partition: Partition,
    ) -> Result<Vec<(RepositoryId, Versioned<Remains>)>> {
        let metadata = self.store.metadata();
        let if_swept = |(key, remains): (Key<Remains>, Option<Versioned<Remains>>)| async move {
            let Some((repository, remains)) = RepositoryId::leading(key.suffix()).zip(remains)
            else {
                return Ok(None);
            };
            let is_swept = metadata.get(&repository.key::<Counted>()).await?.is_some()
                && self.first_lacking(&remains.value.root.manifest, false).await?.is_some();
            Ok(is_swept.then_some((repository, remains)))
        };
        let all = metadata.scan_past_damage(Key::<Remains>::new(partition)).err_into();
        let swept = all.map_ok(if_swept).try_buffer_unordered(RECORDS_AT_ONCE);
        swept.try_filter_map(futures::future::ok).try_collect().await
    }

    /// The parts of a partition's open uploads that cannot be made whole.
    async fn swept_parts(&self, partition: Partition) -> Result<Vec<Key<Part>>> {
        let if_swept = |(key, part): (Key<Part>, Option<Versioned<Part>>)| async move {
            let Some(part) = part else { return Ok(None) };
            Ok((!self.make_whole(part.value.manifest(), false).await?).then_some(key))
        };
        let all = self.store.metadata().scan_past_damage(Key::<Part>::new(partition)).err_into();
        let swept = all.map_ok(if_swept).try_buffer_unordered(RECORDS_AT_ONCE);
        swept.try_filter_map(futures::future::ok).try_collect().await
    }

    /// Whether our own records have the deletion of a file's repository, which then stays deleted.
    async fn is_retired(&self, file: FileId) -> Result<bool> {
        let retired = self.store.metadata().get(&file.repository.key::<Retired>()).await?;
        Ok(retired.is_some_and(|it| !it.value.is_fence))
    }

    /// Copies the chunks that a manifest lacks out of whichever objects have them.
    async fn make_whole(&self, manifest: &Manifest, is_suspect: bool) -> Result<bool> {
        let (mut tried, mut tried_again) = (BTreeSet::new(), BTreeSet::new());
        while let Some((pack, needed)) = self.first_lacking(manifest, is_suspect).await? {
            if tried.insert(pack) {
                let _turn = self.lock_of(&pack).lock().await;
                self.store.recover(&pack, &needed).await?;
            } else if tried_again.insert(pack) {
                Box::pin(self.recover_past_damage(&pack, &needed)).await?;
            } else {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// It keeps every chunk that has been read, since other files have been judged by those.
    async fn recover_past_damage(&self, pack: &Hash, needed: &ChunkSet) -> Result<()> {
        let metadata = self.store.metadata();
        let mut unread = self.lock_of(pack).lock().await;
        let Some(Versioned { value: record, .. }) =
            metadata.get(&PackRecord::key(metadata, pack)).await?
        else {
            return Ok(());
        };
        let sound = record.present.difference(&self.unread_by(&mut unread, pack, &record).await?);
        Ok(self.store.recover_past_damage(pack, &sound.union(needed)).await?)
    }

    /// A pack that fails a manifest, and the chunks that are needed from it.
    async fn first_lacking(
        &self,
        manifest: &Manifest,
        is_suspect: bool,
    ) -> Result<Option<(Hash, ChunkSet)>> {
        let needs = match needs_of(self.store, manifest, &Throttle::new(None)).await? {
            Ok(needs) => needs.chunks,
            Err(lacking) => return Ok(Some((lacking.pack(), ChunkSet::all(MAX_PACK_CHUNKS)))),
        };
        let metadata = self.store.metadata();
        let keys: Vec<_> = needs.keys().map(|pack| PackRecord::key(metadata, pack)).collect();
        for ((pack, needed), record) in needs.into_iter().zip(metadata.get_many(&keys).await?) {
            let sound = match record.map(|record| record.value) {
                None => ChunkSet::new(),
                Some(record) if is_suspect || record.damaged || self.doubtful.contains(&pack) => {
                    record.present.difference(&self.unread_of(&pack, &record).await?)
                }
                Some(record) => record.present,
            };
            if !sound.contains_all(&needed) {
                return Ok(Some((pack, needed)));
            }
        }
        Ok(None)
    }

    async fn unread_of(&self, pack: &Hash, record: &PackRecord) -> Result<ChunkSet> {
        self.unread_by(&mut *self.lock_of(pack).lock().await, pack, record).await
    }

    async fn unread_by(
        &self,
        unread: &mut HashMap<ObjectKey, ChunkSet>,
        pack: &Hash,
        record: &PackRecord,
    ) -> Result<ChunkSet> {
        if !unread.contains_key(&record.object) {
            unread.insert(record.object.clone(), self.store.unreadable_chunks(pack, record).await?);
        }
        Ok(unread[&record.object].clone())
    }

    fn lock_of(&self, pack: &Hash) -> &Mutex<HashMap<ObjectKey, ChunkSet>> {
        &self.unread[usize::from(pack.as_bytes()[0]) % PACKS_AT_ONCE]
    }
}
