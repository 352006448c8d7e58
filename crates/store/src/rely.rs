//! The writer's half of collection: pin, then check, then commit (`models/gc.pml`).
//!
//! Invariant (reachable): a root is written only while a pin stands that was written before every
//! one of its packs was checked. The collector condemns before it looks for pins, and a writer pins
//! before it looks for condemned chunks, so one of them always sees the other.
//!
//! Every root is made here, whoever sends the file. The types carry the order: only
//! [`Store::secure`] makes a [`Secured`], and only a `Secured` becomes a root.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use tessera_chunking::{Hash, Sha256};
use tessera_formats::{ChunkSet, Pack};
use tessera_metadata::{Key, Transaction, Version, Versioned};
use tessera_runtime::{ErrorKind, Timestamp, fault, random};

use crate::manifest::Draft;
use crate::{
    Error, FileHashAlias, FileId, PackRecord, Pin, Pinned, Published, Purged, Purges, RepositoryId,
    Result, Retired, Root, Store, UploadId,
};

/// How many records are rescued at once.
const RESCUES_AT_ONCE: usize = 16;

/// On whose behalf a file is written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Origin {
    /// A user, who may bring a purged file back.
    #[default]
    User,
    /// A user whose commit has not been made yet, and may be refused. It must not.
    Draft,
    /// Migration, which must not either.
    Import,
}

/// A file that is pinned, and whose chunks were all found present after that.
#[must_use]
pub(crate) struct Secured {
    repository: RepositoryId,
    pub(crate) root: Root,
    /// A file that lies wholly in its root needs no pin.
    pin: Option<(Key<Pin>, Version)>,
}

impl Store {
    /// Steps 1 and 2: pins a manifest, secures it, and then checks every pack in it.
    pub(crate) async fn secure(
        &self,
        repository: RepositoryId,
        upload: UploadId,
        draft: Draft,
    ) -> Result<Secured> {
        if draft.root.manifest.is_embedded() {
            return Ok(Secured { repository, root: draft.root, pin: None });
        }
        let key = Pin::key(repository, upload, &random());
        let check_first = fault::planted("BUG_CHECK_BEFORE_PIN");
        if check_first {
            self.check_draft(&draft).await?;
        }
        let version = self.pin(&key, Pinned::Manifest(draft.root.manifest.clone())).await?;
        fault::gate("after-pin").await;
        if !check_first && let Err(error) = self.check_draft(&draft).await {
            self.unpin(&[key]).await;
            return Err(error);
        }
        fault::gate("after-check").await;
        Ok(Secured { repository, root: draft.root, pin: Some((key, version)) })
    }

    async fn check_draft(&self, draft: &Draft) -> Result<()> {
        // A mark skips a pin whose manifest has no record, so the manifest must come first.
        match &draft.pages {
            Some(pages) => self.store_pinned(pages).await?,
            None => self.check(&self.own_chunks(&draft.root.manifest).await?).await?,
        }
        if let Some(pack) = &draft.last_pack {
            self.store_pinned(pack).await?;
        }
        self.check(&self.listed_chunks(&draft.root.manifest).await?).await
    }

    /// Checks that chunks of pinned packs are present, and rescues those that are condemned.
    async fn check(&self, needed: &BTreeMap<Hash, ChunkSet>) -> Result<()> {
        let records = self.pack_records(needed.keys()).await?;
        let mut rescues = Vec::new();
        for ((pack, chunks), record) in needed.iter().zip(records) {
            if !record.is_some_and(|record| record.usable().contains_all(chunks)) {
                rescues.push(async move {
                    match self.patiently(|| self.rescue(pack, chunks)).await? {
                        Rescue::Safe => Ok(()),
                        Rescue::TooLate(_) => Err(Error::Gone { pack: *pack }),
                    }
                });
            }
        }
        stream::iter(rescues).buffer_unordered(RESCUES_AT_ONCE).try_collect().await
    }

    /// Checks pinned packs that a write could do without: of each that is sound, the chunks that
    /// need no rescue. Leaving the others condemned keeps a mere candidate from reviving garbage.
    pub(crate) async fn usable(&self, packs: &[Hash]) -> Result<Vec<(Hash, ChunkSet)>> {
        let records = packs.iter().zip(self.pack_records(packs).await?);
        let sound = records
            .filter_map(|(pack, record)| Some((*pack, record.filter(|record| !record.damaged)?)));
        Ok(sound.map(|(pack, record)| (pack, record.usable())).collect())
    }

    async fn rescue(&self, pack: &Hash, chunks: &ChunkSet) -> Result<Rescue> {
        let key = PackRecord::key(self.metadata(), pack);
        loop {
            let mut record = match self.metadata().get(&key).await? {
                Some(found) if !found.value.damaged && found.value.present.contains_all(chunks) => {
                    found
                }
                other => return Ok(Rescue::TooLate(other)),
            };
            if record.value.usable().contains_all(chunks) || fault::planted("BUG_NO_RESCUE") {
                return Ok(Rescue::Safe);
            }
            record.value.condemned = record.value.condemned.difference(chunks);
            let mut transaction = Transaction::new(key.partition());
            transaction.require(&key, Some(record.version));
            transaction.put(&key, &record.value);
            if self.commit(transaction).await?.is_some() {
                return Ok(Rescue::Safe);
            }
        }
    }

    async fn rescue_inspected(&self, pack: &Hash, chunks: &ChunkSet) -> Result<Rescue> {
        match self.rescue(pack, chunks).await? {
            Rescue::Safe if !self.inspect(&[(*pack, chunks.clone())].into()).await? => {
                let key = PackRecord::key(self.metadata(), pack);
                Ok(Rescue::TooLate(self.metadata().get(&key).await?))
            }
            rescue => Ok(rescue),
        }
    }

    /// Checks a pinned pack whose bytes are at hand, and stores it if any of it is missing.
    pub(crate) async fn store_pinned(&self, pack: &Pack) -> Result<()> {
        let all = pack.table.present();
        self.patiently(|| async {
            let mut staged = None;
            while let Rescue::TooLate(replaced) = self.rescue_inspected(&pack.hash, &all).await? {
                let candidate = match staged.take() {
                    Some(candidate) => candidate,
                    None => self.stage(pack).await?,
                };
                match self.publish(&candidate, replaced.as_ref()).await? {
                    Published::Yes => {
                        self.remember_table(pack.hash, candidate.record.object, pack.table.clone());
                        return Ok(());
                    }
                    Published::RecordChanged => staged = Some(candidate),
                    // The collector has taken it for a stray, and will delete it.
                    Published::Cancelled => {}
                    Published::Unreadable => {
                        let error = Error::not_read_back(&candidate.record.object);
                        self.discard(candidate).await;
                        return Err(error);
                    }
                }
            }
            if let Some(loser) = staged {
                self.discard(loser).await;
            }
            Ok::<_, Error>(())
        })
        .await
    }

    /// Step 3: turns the pin into a root, if it still stands. The caller has verified `sha256`.
    ///
    /// If the file has a root already, that one is kept and returned, unless it needs healing.
    pub(crate) async fn make_root(
        &self,
        secured: Secured,
        sha256: &Sha256,
        origin: Origin,
    ) -> Result<Root> {
        let made = self.patiently(|| self.try_make_root(&secured, sha256, origin)).await;
        if made.is_err() {
            self.abandon(secured).await;
        }
        made
    }

    async fn try_make_root(
        &self,
        secured: &Secured,
        sha256: &Sha256,
        origin: Origin,
    ) -> Result<Root> {
        let repository = secured.repository;
        let (key, tombstone) = (Root::key(repository, sha256), Purged::key(repository, sha256));
        let retired = repository.key::<Retired>();
        let look = || self.metadata().get_together((&key, &tombstone, &retired));
        loop {
            let (earlier, purged, deleted) = look().await?;
            if deleted.is_some() {
                return Err(Error::Retired);
            }
            // A purged inline file comes back only after its commit, whose draft was refused if
            // there was no room.
            let is_committed = purged.is_some() && secured.root.inline && origin == Origin::User;
            let mut room = None;
            if earlier.is_none() && origin != Origin::Import && !is_committed {
                room = Some(self.reserve(repository, secured.root.size).await?);
            }
            if purged.is_some() && origin != Origin::User {
                return Err(Error::Purged { sha256: *sha256 });
            }
            let mut root = secured.root.clone();
            if let Some(Versioned { value: earlier, .. }) = &earlier {
                if origin != Origin::Import && earlier.manifest != root.manifest {
                    self.inspect_file(earlier).await?;
                }
                if self.heal(earlier, &secured.root).await? {
                    root.manifest = earlier.manifest.clone();
                    root.file_hash = earlier.file_hash;
                    root.is_cut_here = earlier.is_cut_here;
                }
                root.created = earlier.created;
                root.inline &= earlier.inline;
            }
            // The chunks that the file had until now will be swept, although it lives on.
            if earlier.as_ref().map_or(purged.is_some(), |it| it.value.manifest != root.manifest) {
                self.log_replacement(FileId { repository, sha256: *sha256 }, &root).await?;
            }

            let mut transaction = Transaction::new(repository.partition());
            self.require_alive(&mut transaction, repository);
            let seen = (version_of(&earlier), version_of(&purged));
            transaction.require(&key, seen.0);
            transaction.require(&tombstone, seen.1);
            transaction.put(&key, &root);
            if let Some((pin, version)) = &secured.pin {
                if !fault::planted("BUG_COMMIT_UNFENCED") {
                    transaction.require(pin, Some(*version));
                }
                transaction.delete(pin);
            }
            if purged.is_some() {
                transaction.delete(&tombstone);
                transaction.put(&repository.key(), &Purges);
            }
            if !root.inline {
                // Old Xet clients cut differently, so the root that is kept may have another hash.
                for file_hash in BTreeSet::from([root.file_hash, secured.root.file_hash]) {
                    let alias = FileHashAlias::key(repository, &file_hash);
                    transaction.put(&alias, &FileHashAlias { sha256: *sha256 });
                }
            }
            match self.commit(transaction).await {
                Ok(Some(_)) => {
                    if let Some(room) = room {
                        room.spend().await;
                    }
                    return Ok(root);
                }
                Ok(None) => {}
                // Whether or not ours landed, the upload can be ordered just before an upload, a
                // purge or a deletion that has happened since. Writing again would undo that purge.
                Err(error) if error.kind() == ErrorKind::OutcomeUnknown => {
                    let Ok((now, purged, deleted)) = look().await else { return Err(error) };
                    if deleted.is_none() && (version_of(&now), version_of(&purged)) == seen {
                        return Err(error);
                    }
                    return match (now.filter(|_| deleted.is_none()), origin) {
                        (Some(now), _) if root.inline || !now.value.inline => Ok(now.value),
                        (None, Origin::User | Origin::Draft) => Ok(root),
                        _ => Err(error),
                    };
                }
                Err(error) => return Err(error),
            }
            if let Some((pin, version)) = &secured.pin
                && let (now, None) = self.metadata().get_together((pin, &retired)).await?
                && now.is_none_or(|now| now.version != *version)
            {
                return Err(Error::UploadEnded);
            }
        }
    }

    /// Gives up a file that will not become a root.
    pub(crate) async fn abandon(&self, secured: Secured) {
        if let Some((pin, _)) = secured.pin {
            self.unpin(&[pin]).await;
        }
    }

    /// Gives `to` a file of `from`, sharing its chunks. The caller has checked the right to read it.
    pub async fn copy(
        &self,
        from: RepositoryId,
        to: RepositoryId,
        sha256: &Sha256,
    ) -> Result<Root> {
        let missing = Error::NoRoot { sha256: *sha256 };
        let source = self.patiently(|| self.root(from, sha256)).await?.ok_or(missing)?;
        fault::gate("copy-after-source").await;
        let root = Root { created: Timestamp::now(), ..source };
        // The source's root protects nothing: it may be purged at any moment.
        let secured = if fault::planted("BUG_COPY_UNCHECKED") {
            Secured { repository: to, root, pin: None }
        } else {
            self.secure(to, UploadId::random(), Draft::of(root)).await?
        };
        self.make_root(secured, sha256, Origin::User).await
    }
}

fn version_of<R>(record: &Option<Versioned<R>>) -> Option<Version> {
    record.as_ref().map(|record| record.version)
}

enum Rescue {
    /// The chunks are present and not condemned.
    Safe,
    /// Some are gone or damaged. This is the record, if there still is one.
    TooLate(Option<Versioned<PackRecord>>),
}
