//! Imports commits, oldest first, keeping their ids, dates, authors and ETags.
//!
//! `ancestry.rs` finds the commits and their parents, and `trees.rs` lists their files. The hub's
//! API cannot say what a commit changed, so each one's files are compared with its parent's.
//!
//! Invariant (kept): no commit that a worker stores takes effect after the switch.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use tessera_catalog::{
    BlobId, Commit, CommitId, Edit, File, Head, IndexedFromStart, LateCommit, PointerLength,
    RefName, Repository, TagObject, TreeId,
};
use tessera_legacy::{self as legacy, Files, Object, fits_a_url};
use tessera_metadata::{Transaction, Version};
use tessera_migration::is_legacy;
use tessera_store::Purges;

use super::ancestry::{Ancestry, Lineage};
use super::oversized::{cut_text, is_too_long, long_path, record_bytes};
use super::tags::AnnotatedTags;
use super::trees::Trees;
use super::{Import, Occasion, REQUESTS_AT_ONCE, Wanted};
use crate::switch::waiver::require_waived;
use crate::work::Urgency;
use crate::{Error, MAX_ATTEMPTS, Result};

/// How many commits and changes are held in memory before they are stored. Strands are planned a
/// batch at a time, so a large batch deduplicates best.
const BATCH_ITEMS: usize = 100_000;
/// Under a seal, a small one soon shows whether the seal still stands.
const SEALED_BATCH_ITEMS: usize = 256;
/// Commits share a transaction, or writers would outrun the import wherever a sync is slow.
const COMMITS_TOGETHER: usize = 64;
const MESSAGE_BYTES_TOGETHER: usize = 128 << 10;

pub(crate) struct Imported {
    /// What each ref stands for here.
    pub(crate) heads: Vec<(RefName, Head)>,
    /// The refs for which the hub shows no commit. They are not among `heads`.
    pub(crate) broken_refs: Vec<RefName>,
    pub(crate) new_commits: usize,
    /// The files of those commits, added up.
    pub(crate) listed_files: usize,
}

/// A commit that has yet to be stored.
struct Pending {
    commit: legacy::Commit,
    lineage: Lineage,
    /// A ref that reaches it, if one is known.
    reached_by: Option<RefName>,
    /// `None` deletes a path.
    changes: Vec<(String, Option<legacy::File>)>,
}

impl Pending {
    fn message_bytes(&self) -> usize {
        record_bytes(&self.commit, &self.lineage)
    }
}

/// What storing has learnt so far.
struct Stored {
    heads: BTreeMap<CommitId, Head>,
    /// The latest known version of the repository's record.
    version: Version,
    /// Whether the repository is known to have no commit yet.
    has_no_commit: bool,
}

#[tessera_runtime::boxed]
impl Import<'_> {
    /// Imports every commit that these refs reach, and secures every file that is wanted.
    pub(crate) async fn history(mut self, refs: &[(RefName, CommitId)]) -> Result<Imported> {
        let (importer, repository) = (self.importer, self.repository);
        let mut ancestry = Ancestry::new(&*importer.legacy, &importer.metadata, repository);
        let (tags, reached_by) = self.find_commits(refs, &mut ancestry).await?;
        let (unseen, heads) = ancestry.finish();
        let new_commits = unseen.len();
        let stored_before = heads.clone();
        let mut stored = Stored { heads, version: repository.version, has_no_commit: false };
        if new_commits > 0 && stored_before.is_empty() {
            let commits = repository.id.key::<Commit>();
            stored.has_no_commit = importer.metadata.scan(&commits, None, 1).await?.is_empty();
        }
        let edges = unseen.iter().map(|(commit, lineage)| (commit.id, lineage.parent)).collect();
        let mut trees = Trees::new(importer, (repository, self.occasion), &stored_before, edges);

        let limit =
            if self.occasion == Occasion::Sealed { SEALED_BATCH_ITEMS } else { BATCH_ITEMS };
        let (mut batch, mut items, mut listed_files) = (Vec::new(), 0, 0);
        for (place, (mut commit, lineage)) in unseen.into_iter().enumerate() {
            let (before, after) = trees.next().await?;
            let cuts = [cut_text(&mut commit, &lineage), long_path(commit.id, &after)];
            require_waived(
                &importer.waivers,
                &repository.name,
                cuts.into_iter().flatten().collect(),
            )
            .await?;
            let changes = self.compare(&before, &after);
            listed_files += after.len();
            items += 1 + changes.len();
            let reached_by = reached_by.get(place).map(|&name| name.clone());
            batch.push(Pending { commit, lineage, reached_by, changes });
            if items >= limit {
                self.store_batch(std::mem::take(&mut batch), &mut stored).await?;
                items = 0;
            }
        }
        self.wanted.extend(self.objects.drain(..).map(Wanted::from));
        self.store_batch(batch, &mut stored).await?;

        for objects in tags.new.chunks(COMMITS_TOGETHER) {
            let mut writes = Transaction::new(repository.id.partition());
            for (id, object, version) in objects {
                let key = TagObject::key(repository.id, *id);
                writes.require(&key, *version);
                writes.put(&key, object);
            }
            tessera_runtime::fault::gate("worker-before-tag-objects").await;
            // They say what the listing showed, so like refs they may not land once a seal has been made.
            match repository.authority.is_switched() {
                true => importer.store.require_alive(&mut writes, repository.id),
                false => {
                    let name = importer.catalog.name_key(&repository.name);
                    writes.require(&name, Some(repository.version));
                }
            }
            if !importer.metadata.commit(writes).await?.is_committed() {
                return Err(Error::Overtaken);
            }
        }

        let (broken, refs): (Vec<_>, Vec<_>) =
            refs.iter().partition(|it| tags.broken.contains(&it.1));
        let heads = refs.iter().map(|(name, id)| (name.clone(), stored.heads[&tags.peel(*id)]));
        let broken_refs = broken.into_iter().map(|(name, _)| name.clone()).collect();
        Ok(Imported { heads: heads.collect(), broken_refs, new_commits, listed_files })
    }

    /// Stores a commit again with these files, and secures those that it lacked. The refs that stand
    /// at it must be [corrected](super::correct_refs) afterwards.
    pub(crate) async fn replace_files(
        mut self,
        id: CommitId,
        old: Commit,
        files: &Files,
    ) -> Result<()> {
        assert!(self.occasion == Occasion::Correction, "nodes would go on using the old tree");
        let (catalog, repository) = (&self.importer.catalog, self.repository);
        let Commit { parent, height, title, message, authors, date, merge, .. } = old;
        let mut stored =
            Stored { heads: BTreeMap::new(), version: repository.version, has_no_commit: false };
        let mut before = Files::new();
        if let Some(parent) = parent {
            let commit = catalog.commit_by_id(repository.id, parent).await?;
            let head = commit.ok_or(Error::Overtaken)?.head(parent);
            stored.heads.insert(parent, head);
            let files = catalog.tree(repository.id, head.tree).files("", "", usize::MAX).await?;
            before.extend(files.into_iter().map(|(path, file)| (path, file.into())));
        }
        let commit = legacy::Commit { id, title, message, date, authors };
        let (lineage, changes) = (Lineage { parent, height, merge }, self.compare(&before, files));
        self.store_batch(vec![Pending { commit, lineage, reached_by: None, changes }], &mut stored)
            .await
    }

    /// Finds every commit that the refs reach: `main`'s first, then other branches', then the rest.
    /// Also returns, for each new commit in order, the ref through which it was found.
    async fn find_commits<'a>(
        &self,
        refs: &'a [(RefName, CommitId)],
        ancestry: &mut Ancestry<'_>,
    ) -> Result<(AnnotatedTags, Vec<&'a RefName>)> {
        ancestry.unknown(&refs.iter().map(|(_, id)| *id).collect::<Vec<_>>()).await?;
        let (mut branches, tags): (Vec<_>, Vec<_>) =
            refs.iter().partition(|(name, _)| matches!(name, RefName::Branch(_)));
        branches.sort_by_key(|(name, _)| *name != RefName::main());
        let mut reached_by = Vec::new();
        for (name, id) in branches {
            ancestry.add(*id).await?;
            reached_by.resize(ancestry.new_commits(), name);
        }
        let annotated =
            AnnotatedTags::find(&self.importer.metadata, self.repository.id, refs, ancestry)
                .await?;
        let sound = tags.iter().filter(|(_, id)| !annotated.broken.contains(id));
        let tagged: Vec<_> = sound.clone().map(|(_, id)| annotated.peel(*id)).collect();
        let names: BTreeMap<_, _> = sound.map(|&(name, id)| (annotated.peel(*id), name)).collect();
        for id in ancestry.unknown(&tagged).await? {
            ancestry.add(id).await?;
            reached_by.resize(ancestry.new_commits(), names[&id]);
        }
        Ok((annotated, reached_by))
    }

    /// What changed from `before` to `after`. New large files become wanted.
    fn compare(&mut self, before: &Files, after: &Files) -> Vec<(String, Option<legacy::File>)> {
        let mut before: BTreeMap<&str, _> =
            before.iter().map(|(path, file)| (&**path, file)).collect();
        let mut changes = Vec::new();
        for (path, file) in after {
            let old = before.remove(&**path);
            if old != Some(file) && !is_too_long(path) {
                changes.push((path.clone(), Some(*file)));
                self.wanted.extend(file.sha256.map(|sha256| Wanted {
                    object: Object { sha256, size: file.size },
                    path: path.clone(),
                    like: old.and_then(|old| old.sha256).into_iter().collect(),
                }));
            }
        }
        changes.extend(before.into_keys().map(|path| (path.to_owned(), None)));
        changes
    }

    async fn store_batch(&mut self, batch: Vec<Pending>, stored: &mut Stored) -> Result<()> {
        // A listing does not say which incarnation it is of, and commit ids may repeat in the next.
        // An id is never reused, so if the name has ours now, it had it during every listing.
        if !batch.is_empty() {
            let theirs = self.importer.legacy.repository(&self.repository.name).await?;
            if self.repository.authority.legacy_id() != Some(&theirs.id) {
                return Err(Error::Overtaken);
            }
        }
        self.secure_wanted().await?;
        let inline = self.copy_inline_files(&batch).await?;
        self.store_pointer_lengths(&batch, stored).await?;
        let mut batch = batch.into_iter().peekable();
        while let Some(first) = batch.next() {
            let (mut bytes, mut together) = (first.message_bytes(), vec![first]);
            while let Some(next) = batch.next_if(|next| {
                bytes += next.message_bytes();
                together.len() < COMMITS_TOGETHER && bytes <= MESSAGE_BYTES_TOGETHER
            }) {
                together.push(next);
            }
            self.store_commits(together, &inline, stored).await?;
        }
        // What was stored survives the break, but there is no point in going on.
        if self.occasion == Occasion::Sealed && stored.version != self.repository.version {
            return Err(Error::Overtaken);
        }
        Ok(())
    }

    async fn store_pointer_lengths(&self, batch: &[Pending], stored: &mut Stored) -> Result<()> {
        let unusual = batch.iter().flat_map(|pending| &pending.changes).filter_map(|(_, file)| {
            let legacy::File { blob, size, sha256, pointer_bytes } = (*file)?;
            let is_unusual = File { sha256: sha256?, size, blob, lfs: true }.has_unusual_pointer();
            is_unusual.then_some((blob, PointerLength(pointer_bytes?)))
        });
        let unusual = Vec::from_iter(BTreeMap::from_iter(unusual));
        for lengths in unusual.chunks(COMMITS_TOGETHER) {
            let mut writes = Transaction::new(self.repository.id.partition());
            for (blob, length) in lengths {
                writes.put(&PointerLength::key(self.repository.id, *blob), length);
            }
            self.store(writes, stored).await?;
        }
        Ok(())
    }

    async fn copy_inline_files(&self, batch: &[Pending]) -> Result<BTreeMap<BlobId, File>> {
        let mut places = BTreeMap::<BlobId, (CommitId, String, u64)>::new();
        for Pending { commit, changes, .. } in batch {
            for (path, file) in changes {
                if let Some(legacy::File { blob, sha256: None, size, .. }) = file
                    && places.get(blob).is_none_or(|(_, other, _)| !fits_a_url(other))
                {
                    places.insert(*blob, (commit.id, path.clone(), *size));
                }
            }
        }
        let (importer, repository) = (self.importer, self.repository);
        let paced = self.occasion == Occasion::Backlog;
        let copy = |(blob, (commit, path, size)): (BlobId, (CommitId, String, u64))| async move {
            let file = match fits_a_url(&path) {
                true => importer.copy_inline(repository, commit, &path, blob).await?,
                false => importer.leave_behind(repository, &path, blob, size).await?,
            };
            if paced {
                importer.pacer.pace(file.size, Urgency::Ordinary).await;
            }
            Ok((blob, file))
        };
        stream::iter(places).map(copy).buffered(REQUESTS_AT_ONCE).boxed().try_collect().await
    }

    async fn store_commits(
        &self,
        together: Vec<Pending>,
        inline: &BTreeMap<BlobId, File>,
        stored: &mut Stored,
    ) -> Result<()> {
        let (importer, repository) = (self.importer, self.repository);
        let mut tree = importer.catalog.tree(repository.id, TreeId::default());
        let mut commits = Vec::new();
        let now = tessera_catalog::Arrival::Imported(tessera_runtime::Timestamp::now());
        let arrival = importer.catalog.recordable(now).await?;
        let is_long = together[0].message_bytes() > MESSAGE_BYTES_TOGETHER;
        for Pending { commit, lineage, reached_by, changes } in together {
            let (Lineage { parent, height, merge }, edit) = (lineage, edit_of(changes, inline));
            tree.turn_to(parent.map(|parent| stored.heads[&parent].tree).unwrap_or_default());
            tree.apply(&edit).await?;
            let legacy::Commit { id, title, message, date, authors, .. } = commit;
            let commit = Commit {
                parent,
                height,
                tree: tree.id(),
                title,
                message,
                authors,
                date,
                merge,
                arrival,
            };
            stored.heads.insert(id, commit.head(id));
            commits.push((id, commit, reached_by, edit));
        }
        let mut writes = tree.save().await?;
        for (id, _, reached_by, edit) in &commits {
            let reached_by = reached_by.as_ref();
            importer.catalog.index_paths(&mut writes, repository.id, *id, reached_by, edit).await?;
        }
        if is_long {
            let rest = std::mem::replace(&mut writes, Transaction::new(repository.id.partition()));
            self.store(rest, stored).await?;
        }
        if std::mem::take(&mut stored.has_no_commit) {
            writes.put(&repository.id.key(), &IndexedFromStart);
        }
        for (id, commit, ..) in &commits {
            commit.put(&mut writes, repository.id, *id);
            if self.occasion == Occasion::Late && repository.authority.is_switched() {
                writes.put(&LateCommit::key(repository.id, *id), &LateCommit::Imported);
            }
        }
        if self.occasion == Occasion::Correction {
            // Nodes cache a commit's tree only for as long as this record keeps its version.
            writes.put(&repository.id.key(), &Purges);
        }
        self.store(writes, stored).await?;
        importer.metrics.imported_commits.inc_by(commits.len() as u64);
        Ok(())
    }

    /// Makes these writes, unless the repository has switched or gone since the import began.
    async fn store(&self, mut writes: Transaction, stored: &mut Stored) -> Result<()> {
        let (importer, repository) = (self.importer, self.repository);
        // This import began after the switch. Its repository may have another name here than on
        // the hub (`recover/shadowed.rs`), and only a deletion can overtake it.
        if repository.authority.is_switched() {
            importer.store.require_alive(&mut writes, repository.id);
            let is_stored = importer.metadata.commit(writes).await?.is_committed();
            return is_stored.then_some(()).ok_or(Error::Overtaken);
        }
        for _ in 0..MAX_ATTEMPTS {
            let mut transaction = writes.clone();
            transaction.require(&importer.catalog.name_key(&repository.name), Some(stored.version));
            if importer.metadata.commit(transaction).await?.is_committed() {
                return Ok(());
            }
            // A seal that was made or broken meanwhile does not matter. A switch does.
            let still_ours = |now: &Repository| now.id == repository.id && is_legacy(now);
            let now = importer.catalog.lookup(&repository.name).await?;
            stored.version = now.filter(still_ours).ok_or(Error::Overtaken)?.version;
        }
        Err(Error::Contended)
    }
}

fn edit_of(changes: Vec<(String, Option<legacy::File>)>, inline: &BTreeMap<BlobId, File>) -> Edit {
    let mut edit = Edit::default();
    for (path, file) in changes {
        match file {
            None => edit.delete(path),
            Some(legacy::File { blob, size, sha256: Some(sha256), .. }) => {
                edit.put(path, File { sha256, size, blob, lfs: true });
            }
            Some(file) => edit.put(path, inline[&file.blob]),
        }
    }
    edit
}
