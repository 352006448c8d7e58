//! The writer's half of collection: pin, then check, then commit (`models/gc.pml`).
//!
//! Invariant (reachable): a root is written only if, for each of its packs, a pin stands that was
//! written before that pack was checked. The collector condemns before it looks for pins, and a writer pins
//! before it looks for condemned chunks, so one of them always sees the other.
//!
//! Making a pack's first record counts as its check, since a new record has nothing condemned.
//!
//! Every root is made here or in `inline_roots.rs`. The types carry the order: only
//! [`Store::secure`] makes a [`Secured`], and only a `Secured` becomes a root.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tessera_chunking::{Hash, Sha256};
use tessera_formats::{ChunkSet, Pack};
use tessera_metadata::{Key, Keys, Transaction, Version, Versioned};
use tessera_runtime::{ErrorKind, Timestamp, fault, random};
use tokio::time::{Instant, timeout};

use crate::checked_pins::{Checked, CheckedPin, RECENT};
use crate::manifest::Draft;
use crate::provenance::Provenance;
use crate::publish::Announced;
use crate::purge::TICK;
use crate::quota::Reservation;
use crate::read::{Keep, LocatedPack};
use crate::unresponsive_cells::Waiting;
use crate::{
    Count, Counted, Error, FileHashAlias, FileId, Manifest, PackRecord, Pin, Pinned, Published,
    Purged, Purges, Recent, RepositoryId, Result, Retired, Root, Store, UploadId, UploadedAgain,
};

/// How many records are rescued at once.
const RESCUES_AT_ONCE: usize = 16;
/// How often a file is secured if a timer keeps ending its upload.
const MAX_SECURINGS: usize = 3;
/// git-lfs waits 30 s after its last byte, so an earlier copy of its file is read for no longer.
const LONGEST_INSPECTION: Duration = Duration::from_secs(10);
/// An upload that has more pins drops the rest afterwards.
pub(crate) const PINS_DROPPED_WITH_A_ROOT: usize = 256;

/// On whose behalf a file is written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Origin {
    /// A user, who may bring a purged file back.
    #[default]
    User,
    /// A user whose commit has not been made yet, and may be refused. It must not, and gives no
    /// new file a root: see [`Store::write_unrooted`].
    Draft,
    /// Migration, which must not either.
    Import,
}

/// A file that is pinned, and whose chunks were all found present after that.
#[must_use]
#[derive(Clone, Debug)]
pub(crate) struct Secured {
    repository: RepositoryId,
    pub(crate) root: Root,
    /// The pins that must still stand. A file that lies wholly in its root needs none.
    pins: Vec<(Key<Pin>, Version)>,
    /// The one of them that was written for this file alone, if any was needed.
    pub(crate) own_pin: Option<Key<Pin>>,
    is_a_copy: bool,
    /// Whether the quota counts its bytes already, as the parts from which it was joined.
    pub(crate) has_room: bool,
    /// The earlier root's manifest that has been read back, and whether it was sound. If each attempt to
    /// commit did that again, the next would be as likely to conflict.
    inspected: Arc<Mutex<Option<(Manifest, bool)>>>,
}

impl Secured {
    pub(crate) fn unpinned(repository: RepositoryId, draft: &Draft) -> Self {
        let (root, is_a_copy) = (draft.root.clone(), draft.is_a_copy);
        Self {
            repository,
            root,
            pins: Vec::new(),
            own_pin: None,
            is_a_copy,
            has_room: false,
            inspected: Arc::default(),
        }
    }

    /// Makes the transaction that writes its root require its pins and drop its own, which is returned.
    pub(crate) fn consume_pins_in(&self, transaction: &mut Transaction) -> Option<Key<Pin>> {
        if !fault::planted("BUG_COMMIT_UNFENCED") {
            self.pins.iter().for_each(|(pin, version)| transaction.require(pin, Some(*version)));
        }
        self.own_pin.clone().inspect(|pin| transaction.delete(pin))
    }

    pub(crate) fn pin_keys(&self) -> Vec<Key<Pin>> {
        self.pins.iter().map(|(key, _)| key.clone()).collect()
    }

    /// Whether these records of its pins, in order, are the ones that it wrote.
    pub(crate) fn is_pinned_by(&self, now: &[Option<Versioned<Pin>>]) -> bool {
        self.pins.iter().zip(now).all(|((_, version), now)| version_of(now) == Some(*version))
    }
}

/// The records on which the making of a root depends, as they were at one moment of its request.
pub(crate) struct RootSnapshot {
    pub(crate) earlier: Option<Versioned<Root>>,
    purged: Option<Versioned<Purged>>,
    pub(crate) is_deleted: bool,
    pub(crate) recent: Option<Versioned<Recent>>,
    is_counted: bool,
    pub(crate) count: Option<Versioned<Count>>,
    at: Instant,
}

impl RootSnapshot {
    pub(crate) fn has_root(&self) -> bool {
        self.earlier.is_some()
    }

    fn versions(&self) -> (Option<Version>, Option<Version>) {
        (version_of(&self.earlier), version_of(&self.purged))
    }
}

/// What a writer has at hand that lets [`Store::make_root`] make fewer calls.
#[derive(Default)]
pub(crate) struct Ending {
    /// What it read when it began.
    pub(crate) snapshot: Option<RootSnapshot>,
    /// Deletions in the repository's partition, which are made together with the root.
    pub(crate) tidying: Option<Transaction>,
}

#[tessera_runtime::boxed]
impl Store {
    /// Steps 1 and 2 for a whole file: pins its manifest, stores its last packs, and checks every
    /// other. Packs that the upload has `checked` already need no new pin. They are checked again
    /// all the same, since no pin keeps a pack from being found damaged.
    pub(crate) async fn secure(
        &self,
        (repository, upload): (RepositoryId, UploadId),
        draft: Draft,
        checked: &Checked,
    ) -> Result<Secured> {
        let mut secured = Secured::unpinned(repository, &draft);
        if draft.root.manifest.is_embedded() {
            return Ok(secured);
        }
        // The packs of a paged manifest can be listed only once it is stored.
        let (mut listed, mut is_covered) = (None, false);
        if matches!(draft.root.manifest, Manifest::Inline(_)) {
            let mut unpinned = listed.insert(self.stored_chunks(&draft).await?).clone();
            secured.pins = checked.cover(&mut unpinned);
            is_covered = draft.last_pack.is_none() && unpinned.is_empty();
        }
        let check_first = fault::planted("BUG_CHECK_BEFORE_PIN");
        let provenance = self.provenance_before_pin(repository);
        if check_first {
            self.check_draft(&draft, None, None, provenance).await?;
        }
        let mut announced = None;
        if !is_covered {
            let key = Pin::key(repository, upload, &random());
            let pin = self.pin(&key, Pinned::Manifest(draft.root.manifest.clone()));
            let announce =
                async { self.announce_if_new(draft.last_pack.as_ref()?, None, provenance).await };
            let version;
            (version, announced) = futures::join!(pin, announce);
            secured.pins.push((key.clone(), version?));
            secured.own_pin = Some(key);
        }
        fault::gate("after-pin").await;
        if !check_first
            && let Err(error) = self.check_draft(&draft, announced, listed, provenance).await
        {
            self.abandon(secured).await;
            return Err(error);
        }
        fault::gate("after-check").await;
        Ok(secured)
    }

    async fn check_draft(
        &self,
        draft: &Draft,
        announced: Option<Announced>,
        listed: Option<BTreeMap<Hash, ChunkSet>>,
        provenance: Provenance,
    ) -> Result<()> {
        // A mark skips a pin whose manifest has no record, so the manifest must come first.
        match &draft.pages {
            Some(pages) => self.store_pinned(pages, None, provenance).await?,
            None => self.check(draft, &self.own_chunks(&draft.root.manifest).await?).await?,
        }
        if let Some(pack) = &draft.last_pack {
            self.store_pinned(pack, announced, provenance).await?;
        }
        match listed {
            Some(listed) => self.check(draft, &listed).await,
            None => self.check(draft, &self.stored_chunks(draft).await?).await,
        }
    }

    /// The chunks that a draft lists, apart from those of the pack that it has yet to store.
    async fn stored_chunks(&self, draft: &Draft) -> Result<BTreeMap<Hash, ChunkSet>> {
        let mut listed = self.listed_chunks(&draft.root.manifest).await?;
        draft.last_pack.iter().for_each(|pack| drop(listed.remove(&pack.hash)));
        Ok(listed)
    }

    /// Steps 1 and 2 for a pack whose bytes are at hand. `along` are writes in the pin's and in
    /// the pack's partition, which have been made too when this succeeds.
    pub(crate) async fn pin_and_store(
        &self,
        key: Key<Pin>,
        pack: &Pack,
        along: Option<(Transaction, Transaction)>,
    ) -> Result<CheckedPin> {
        let (with_pin, along) = along.unzip();
        let check_first = fault::planted("BUG_CHECK_BEFORE_PIN");
        let repository = RepositoryId::leading(key.suffix()).expect("made by Pin::key");
        let provenance = self.provenance_before_pin(repository);
        if check_first {
            self.store_pinned(pack, None, provenance).await?;
        }
        let pins = [(&key, &Pin::of(Pinned::Packs(vec![pack.hash])))];
        let pin = self.pin_in(with_pin.unwrap_or(Transaction::new(key.partition())), &pins);
        let (version, announced) =
            futures::join!(pin, self.announce_if_new(pack, along.as_ref(), provenance));
        let version = version?;
        if let (Some(along), None) = (along, &announced) {
            self.patiently(|| self.commit(along.clone())).await?;
        }
        if !check_first {
            self.store_pinned(pack, announced, provenance).await?;
        }
        Ok(CheckedPin::new(key, version, [(pack.hash, pack.table.present())].into()))
    }

    /// Steps 1 and 2 for packs that a write could do without: those of the first of `pins`. Returns
    /// the record of each that is sound, and whose cell answers. Its condemned chunks are not rescued
    /// and may not be used, so that a mere candidate does not revive garbage. `along` is written with the pins.
    ///
    /// Meanwhile it loads the tables of the packs that have been `located`.
    pub(crate) async fn pin_and_check(
        &self,
        pins: &[(&Key<Pin>, &Pin)],
        along: Option<Transaction>,
        located: &[LocatedPack],
    ) -> Result<(CheckedPin, BTreeMap<Hash, PackRecord>)> {
        let (key, Pin { pinned: Pinned::Packs(packs), .. }) = pins[0] else {
            unreachable!("a manifest is pinned by `secure`")
        };
        let check = async {
            let along = along.unwrap_or(Transaction::new(key.partition()));
            Ok::<_, Error>((self.pin_in(along, pins).await?, self.pack_records(packs).await?))
        };
        let ((version, records), answered) =
            futures::try_join!(check, self.load_located(located).boxed().map(Ok))?;
        let (mut sound, mut unasked): (BTreeMap<_, _>, _) = (packs.iter().zip(records))
            .filter_map(|(pack, record)| Some((*pack, record.filter(|record| !record.damaged)?)))
            .partition(|(_, record)| answered.contains(&record.object.cell));
        self.leave_out_silent(&mut unasked).await;
        sound.extend(unasked);
        let usable = sound.iter().map(|(pack, record)| (*pack, record.usable())).collect();
        let mut checked = CheckedPin::new(key.clone(), version, usable);
        checked.objects.extend(sound.values().flat_map(PackRecord::copies).cloned());
        Ok((checked, sound))
    }

    /// Checks that chunks of pinned packs are present, and rescues those that are condemned.
    ///
    /// An upload can send again what lies in a damaged pack. A copy cannot, so it is refused only
    /// if the damage is to chunks of its own.
    async fn check(&self, draft: &Draft, needed: &BTreeMap<Hash, ChunkSet>) -> Result<()> {
        let records = self.pack_records(needed.keys()).await?;
        if draft.keeps_damage {
            return Box::pin(self.rescue_what_is_present(needed, records)).await;
        }
        let mut rescues = Vec::new();
        for ((pack, chunks), record) in needed.iter().zip(records) {
            if !record.as_ref().is_some_and(|record| record.usable().contains_all(chunks)) {
                let despite_damage = draft.is_a_copy && record.is_some_and(|it| it.damaged);
                rescues.push(async move {
                    let rescue = self.patiently(|| self.rescue(pack, chunks, despite_damage));
                    if let Rescue::TooLate(_) = rescue.await? {
                        return Err(Error::Gone { pack: *pack });
                    }
                    let inspection = self.inspect_pack(
                        pack,
                        chunks,
                        Waiting::ForWritableCells,
                        None,
                        Keep::Nothing,
                    );
                    match despite_damage && !Box::pin(inspection).await? {
                        true => Err(Error::damaged(pack, "it does not read back")),
                        false => Ok(()),
                    }
                });
            }
        }
        stream::iter(rescues).buffer_unordered(RESCUES_AT_ONCE).try_collect().await
    }

    async fn rescue_what_is_present(
        &self,
        needed: &BTreeMap<Hash, ChunkSet>,
        records: Vec<Option<PackRecord>>,
    ) -> Result<()> {
        for ((pack, chunks), record) in needed.iter().zip(records) {
            let Some(present) = record.map(|it| it.present.intersection(chunks)) else { continue };
            if let Rescue::TooLate(_) = self.patiently(|| self.rescue(pack, &present, true)).await?
            {
                return Err(Error::Gone { pack: *pack });
            }
        }
        Ok(())
    }

    async fn rescue(&self, pack: &Hash, chunks: &ChunkSet, despite_damage: bool) -> Result<Rescue> {
        let key = PackRecord::key(self.metadata(), pack);
        let has_them =
            |it: &PackRecord| (despite_damage || !it.damaged) && it.present.contains_all(chunks);
        loop {
            let mut record = match self.metadata().get(&key).await? {
                Some(found) if has_them(&found.value) => found,
                other => return Ok(Rescue::TooLate(other)),
            };
            let is_condemned = !record.value.condemned.intersection(chunks).is_empty();
            if !is_condemned || fault::planted("BUG_NO_RESCUE") {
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
        // Its bucket may fail this one object for good. The whole pack is at hand to replace it.
        let is_readable = async {
            let all = [(*pack, chunks.clone())].into();
            let inspection =
                self.0.late_packs.unless_late(Some(pack), Box::pin(self.inspect(&all)));
            match inspection.await.unwrap_or(Ok(false)) {
                Err(error @ Error::Objects(_)) if error.kind() == ErrorKind::Retry => Ok(false),
                inspected => inspected,
            }
        };
        match self.rescue(pack, chunks, false).await? {
            Rescue::Safe if !is_readable.await? => {
                let key = PackRecord::key(self.metadata(), pack);
                Ok(Rescue::TooLate(self.metadata().get(&key).await?))
            }
            rescue => Ok(rescue),
        }
    }

    /// Checks a pinned pack whose bytes are at hand, and stores it if any of it is missing. If it
    /// was `announced` as new, its record is not read unless it turns out to have one.
    async fn store_pinned(
        &self,
        pack: &Pack,
        announced: Option<Announced>,
        provenance: Provenance,
    ) -> Result<()> {
        let (announced, provenance) = match self.provenance_if_moved(provenance) {
            Some(renewed) => (None, renewed),
            None => (announced, provenance),
        };
        let (all, announced) = (pack.table.present(), Mutex::new(announced));
        self.patiently(|| async {
            let mut staged = None;
            loop {
                let announced = announced.lock().take();
                let (mut candidate, replaced) = match announced {
                    Some(announced) => (self.stage_announced(pack, announced).await?, None),
                    None => match (self.rescue_inspected(&pack.hash, &all).await?, staged.take()) {
                        (Rescue::Safe, None) => return Ok::<_, Error>(()),
                        (Rescue::Safe, Some(loser)) => {
                            self.discard(loser).await;
                            return Ok(());
                        }
                        (Rescue::TooLate(replaced), Some(candidate)) => (candidate, replaced),
                        (Rescue::TooLate(replaced), None) => {
                            let announced = self.announce_anyway(pack, provenance).await?;
                            (self.stage_announced(pack, announced).await?, replaced)
                        }
                    },
                };
                if let Some(replaced) = &replaced {
                    let second = self.match_copies(&mut candidate, pack, Some(&replaced.value));
                    let _the_old_copies_wait_in_the_trash = Box::pin(second).await;
                }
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
        })
        .await
    }

    /// Reads what [`Self::make_root`] needs, and with it any `others` of the same partition.
    pub(crate) async fn snapshot<K: Keys>(
        &self,
        file: FileId,
        others: K,
    ) -> Result<(RootSnapshot, K::Records)> {
        let (FileId { repository, sha256 }, at) = (file, Instant::now());
        let (root, tombstone) = (Root::key(repository, &sha256), Purged::key(repository, &sha256));
        let of_file = (root, tombstone, Count::key(file));
        let of_repository =
            (repository.key::<Retired>(), repository.key::<Recent>(), repository.key::<Counted>());
        let ((earlier, purged, count), (retired, recent, counted), others) =
            self.metadata().get_together((of_file, of_repository, others)).await?;
        let (is_deleted, is_counted) = (retired.is_some(), counted.is_some());
        Ok((RootSnapshot { earlier, purged, is_deleted, recent, is_counted, count, at }, others))
    }

    /// Step 3: makes a root, if the pins still stand. The caller has verified `sha256`.
    ///
    /// If the file has a root already, that one is kept and returned, unless it needs healing. If a
    /// pin has gone, the file is secured again, since its chunks may well be there still.
    pub(crate) async fn make_root(
        &self,
        mut secured: Secured,
        (sha256, origin): (&Sha256, Origin),
        ending: Ending,
    ) -> Result<Root> {
        let (repository, ending) = (secured.repository, Mutex::new(ending));
        let file = FileId { repository, sha256: *sha256 };
        for attempt in 1.. {
            match self.patiently(|| self.try_make_root(&secured, file, origin, &ending)).await {
                Ok(root) => {
                    // If the transaction's answer was lost, this may or may not have been done.
                    if let Some(tidying) = ending.into_inner().tidying.filter(|it| !it.is_empty()) {
                        self.commit(tidying).await.ok();
                    }
                    if root.manifest.is_embedded() {
                        return Ok(root);
                    }
                    // The root stands, so a caller that started again could undo a later purge.
                    return match self.exclude_clones().await {
                        Err(error) if error.kind() == ErrorKind::Retry => {
                            Err(tessera_metadata::Error::Unsettled.into())
                        }
                        excluded => excluded.map(|()| root),
                    };
                }
                Err(error) => {
                    let (root, is_a_copy) = (secured.root.clone(), secured.is_a_copy);
                    let again = async {
                        let draft = match error {
                            Error::UploadEnded if attempt < MAX_SECURINGS => Draft::of(root),
                            Error::NeedsPack => Draft::packed(root)?,
                            error => return Err(error),
                        };
                        let upload = (repository, UploadId::random());
                        self.secure(upload, Draft { is_a_copy, ..draft }, &Checked::default()).await
                    };
                    // The pin that has gone may be another, so its own must stand until the next does.
                    let again = Box::pin(again).await;
                    self.abandon(secured).await;
                    secured = again?;
                }
            }
        }
        unreachable!("the last attempt returns")
    }

    /// Keeps a clone of an embedded store from deleting the chunks of the roots made so far. Call it
    /// between finding or making a root, and telling a client that its file is saved.
    pub async fn exclude_clones(&self) -> Result<()> {
        self.patiently(|| self.metadata().exclude_clones()).await
    }

    async fn try_make_root(
        &self,
        secured: &Secured,
        file: FileId,
        origin: Origin,
        ending: &Mutex<Ending>,
    ) -> Result<Root> {
        let pins = secured.pin_keys();
        // Only the usual case is tried on what was read earlier: a new file, which nothing refuses.
        let mut early = ending.lock().snapshot.take().filter(|snapshot| {
            snapshot.versions() == (None, None)
                && !snapshot.is_deleted
                && snapshot.at.elapsed() < RECENT
        });
        for attempt in 1.. {
            let snapshot = match early.take() {
                Some(snapshot) => snapshot,
                None => match self.snapshot(file, &pins).await? {
                    (RootSnapshot { is_deleted: true, .. }, _) => return Err(Error::Retired),
                    (_, now) if attempt > 1 && !secured.is_pinned_by(&now) => {
                        return Err(Error::UploadEnded);
                    }
                    (snapshot, _) => snapshot,
                },
            };
            let (mut transaction, root, mut room) =
                self.root_transaction(secured, file, origin, &snapshot).await?;
            ending.lock().tidying.iter().for_each(|tidying| transaction.include(tidying));
            if snapshot.is_counted && origin != Origin::Draft {
                Count::add_upload(
                    &mut transaction,
                    file,
                    snapshot.count.as_ref(),
                    snapshot.has_root(),
                );
            }
            let seen = snapshot.versions();
            Recent::note(&mut transaction, snapshot.recent, (file, root.size), origin, attempt);
            room.stake();
            match self.commit(transaction).await {
                Ok(Some(_)) => {
                    ending.lock().tidying = None;
                    room.settle(true).await;
                    self.log_returns(snapshot.purged.map(|it| (file, it.value.at))).await;
                    return Ok(root);
                }
                Ok(None) => room.settle(false).await,
                // Whether or not ours landed, the upload can be ordered just before an upload, a
                // purge or a deletion that has happened since. Writing again would undo that purge.
                Err(error) if error.kind() == ErrorKind::OutcomeUnknown => {
                    let Ok((now, _)) = self.snapshot(file, None::<Key<Pin>>).await else {
                        return Err(error);
                    };
                    if !now.is_deleted && now.versions() == seen {
                        return Err(error);
                    }
                    return match (now.earlier.filter(|_| !now.is_deleted), origin) {
                        (Some(now), _) if root.inline || !now.value.inline => Ok(now.value),
                        (None, Origin::User | Origin::Draft) => Ok(root),
                        _ => Err(error),
                    };
                }
                Err(error) => return Err(error),
            }
        }
        unreachable!("the attempts never run out")
    }

    /// The transaction that gives a file its root on condition of `snapshot`, that root, and its room
    /// in the quota.
    pub(crate) async fn root_transaction(
        &self,
        secured: &Secured,
        file: FileId,
        origin: Origin,
        snapshot: &RootSnapshot,
    ) -> Result<(Transaction, Root, Reservation)> {
        let FileId { repository, ref sha256 } = file;
        let (key, tombstone) = (Root::key(repository, sha256), Purged::key(repository, sha256));
        let (seen, RootSnapshot { earlier, purged, .. }) = (snapshot.versions(), snapshot);
        let mut room = Reservation::default();
        if earlier.is_none() && origin != Origin::Import && !secured.has_room {
            room = self.reserve(repository, &[(secured.root.size, Some(*sha256))]).await?;
        }
        if purged.is_some() && origin != Origin::User {
            return Err(Error::Purged { sha256: *sha256 });
        }
        let mut root = secured.root.clone();
        if let Some(Versioned { value: earlier, .. }) = earlier {
            if self.may_keep(earlier, secured).await? {
                root.manifest = earlier.manifest.clone();
                root.file_hash = earlier.file_hash;
                root.is_cut_here = earlier.is_cut_here;
            } else if root.manifest.is_embedded() {
                return Err(Error::NeedsPack);
            }
            root.created = earlier.created;
            root.inline &= earlier.inline;
        }
        purged.iter().for_each(|it| root.created = root.created.max(it.value.at + TICK));
        root.locations = self.locate_runs(&root.manifest);
        // The chunks that the file had until now will be swept, although it lives on.
        if earlier.as_ref().map_or(purged.is_some(), |it| it.value.manifest != root.manifest) {
            let tombstone = purged.as_ref().map(|it| &it.value);
            self.log_replacement(file, &root, tombstone).await?;
        }
        if purged.is_some() {
            self.mark_return(file).await?;
        }

        let mut transaction = Transaction::new(repository.partition());
        self.require_alive(&mut transaction, repository);
        transaction.require(&key, seen.0);
        transaction.require(&tombstone, seen.1);
        transaction.put(&key, &root);
        secured.consume_pins_in(&mut transaction);
        if purged.is_some() {
            transaction.delete(&tombstone);
        }
        let is_an_upload = origin == Origin::User && !secured.is_a_copy && !secured.root.inline;
        if is_an_upload && !snapshot.is_counted && seen != (None, None) {
            UploadedAgain::note(&mut transaction, file, root.size);
        }
        // Gateways remember a file's hash for as long as this record's version stands.
        if purged.is_some()
            || earlier.as_ref().is_some_and(|it| it.value.file_hash != root.file_hash)
        {
            transaction.put(&repository.key(), &Purges);
        }
        if !root.inline {
            // Old Xet clients cut differently, so the root that is kept may have another hash.
            for file_hash in BTreeSet::from([root.file_hash, secured.root.file_hash]) {
                let alias = FileHashAlias::key(repository, &file_hash);
                transaction.put(&alias, &FileHashAlias { sha256: *sha256 });
            }
        }
        Ok((transaction, root, room))
    }

    /// Whether a file's `earlier` root is known to be as good as the new one. It is healed if need be.
    async fn may_keep(&self, earlier: &Root, new: &Secured) -> Result<bool> {
        let is_whole = self.heal(earlier, &new.root).await?;
        if !is_whole || earlier.manifest == new.root.manifest {
            return Ok(is_whole);
        }
        let inspected = new.inspected.lock().clone();
        let is_sound = match inspected {
            Some((manifest, is_sound)) if manifest == earlier.manifest => is_sound,
            _ => timeout(LONGEST_INSPECTION, self.inspect_file(earlier))
                .await
                .unwrap_or(Ok(false))?,
        };
        *new.inspected.lock() = Some((earlier.manifest.clone(), is_sound));
        if is_sound {
            return Ok(true);
        }
        // A copy may not have been read back either, so it replaces only what is known to be damaged.
        Ok(self.heal(earlier, &new.root).await? && new.is_a_copy)
    }

    /// Gives up a file that will not become a root.
    pub(crate) async fn abandon(&self, secured: Secured) {
        self.unpin(secured.own_pin.as_slice()).await;
    }

    /// Gives `to` a file of `from`, sharing its chunks. The caller has checked the right to read it,
    /// and has called [`Self::inspect_before_copying`].
    pub async fn copy(
        &self,
        from: RepositoryId,
        to: RepositoryId,
        sha256: &Sha256,
    ) -> Result<Root> {
        let missing = Error::NoRoot { sha256: *sha256 };
        let source = self.patiently(|| self.root(from, sha256)).await?.ok_or(missing)?;
        fault::gate("copy-after-source").await;
        // To write the root again would undo a purge that has come since it was read.
        if from == to {
            return self.exclude_clones().await.map(|()| source);
        }
        let root = Root { created: Timestamp::now(), ..source };
        let draft = Draft { is_a_copy: true, ..Draft::of(root) };
        // The source's root protects nothing: it may be purged at any moment.
        let secured = if fault::planted("BUG_COPY_UNCHECKED") {
            Secured::unpinned(to, &draft)
        } else {
            self.secure((to, UploadId::random()), draft, &Checked::default()).await?
        };
        self.make_root(secured, (sha256, Origin::User), Ending::default()).await
    }

    /// Like [`Self::copy`], for a repository that takes the place of `from`. A damaged file stays as it is.
    pub async fn carry_over(
        &self,
        from: RepositoryId,
        to: RepositoryId,
        sha256: &Sha256,
    ) -> Result<Root> {
        let source = || async {
            let root = self.patiently(|| self.root(from, sha256)).await?;
            root.ok_or(Error::NoRoot { sha256: *sha256 })
        };
        loop {
            match self.copy(from, to, sha256).boxed().await {
                Err(Error::Damaged { .. } | Error::Gone { .. }) => {}
                copied => return copied,
            }
            let root = Root { created: Timestamp::now(), ..source().await? };
            let draft = Draft { is_a_copy: true, keeps_damage: true, ..Draft::of(root) };
            let (upload, checked) = ((to, UploadId::random()), Checked::default());
            let secured = self.secure(upload, draft, &checked).boxed().await?;
            // Chunks that a file still needs are missing only by damage. Others may have been swept.
            if source().await.is_ok_and(|now| now.manifest == secured.root.manifest) {
                let rooting = self.make_root(secured, (sha256, Origin::User), Ending::default());
                return rooting.boxed().await;
            }
            self.abandon(secured).await;
        }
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
