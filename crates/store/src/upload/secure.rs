//! Steps 1 and 2: pin, and then check.
//!
//! Invariant (reachable): a [`Secured`] has, for each of its packs, a pin that was written before that
//! pack was checked.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::FutureExt;
use parking_lot::Mutex;
use tessera_chunking::Hash;
use tessera_formats::{ChunkSet, Pack};
use tessera_metadata::{Key, Transaction, Version, Versioned};
use tessera_runtime::{fault, random};
use tokio::sync::Notify;

use super::checked::CheckedPin;
use super::{UploadRecords, version_of};
use crate::manifest::Draft;
use crate::provenance::Provenance;
use crate::publish::Announced;
use crate::read::LocatedPack;
use crate::{Error, Manifest, PackRecord, Pin, Pinned, Result, Root};

/// A file that is pinned, and whose chunks were all found present after that.
#[must_use]
#[derive(Clone, Debug)]
pub(crate) struct Secured {
    pub(super) upload: UploadRecords,
    pub(crate) root: Root,
    /// The pins that must still stand. A file that lies wholly in its root needs none.
    pins: Vec<(Key<Pin>, Version)>,
    /// The one of them that was written for this file alone, if any was needed.
    pub(crate) own_pin: Option<Key<Pin>>,
    pub(super) is_a_copy: bool,
    /// Whether the quota counts its bytes already, as the parts from which it was joined.
    pub(crate) has_room: bool,
    /// The earlier root's manifest that has been read back, and whether it was sound. If each attempt to
    /// commit did that again, the next would be as likely to conflict.
    pub(super) inspected: Arc<Mutex<Option<(Manifest, bool)>>>,
}

#[tessera_runtime::boxed]
impl Secured {
    pub(crate) fn unpinned(upload: UploadRecords, draft: &Draft) -> Self {
        let (root, is_a_copy) = (draft.root.clone(), draft.is_a_copy);
        Self {
            upload,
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
        self.require_pins_in(transaction);
        self.own_pin.clone().inspect(|pin| transaction.delete(pin))
    }

    pub(crate) fn require_pins_in(&self, transaction: &mut Transaction) {
        if !fault::planted("BUG_COMMIT_UNFENCED") {
            self.pins.iter().for_each(|(pin, version)| transaction.require(pin, Some(*version)));
        }
    }

    pub(crate) fn pin_keys(&self) -> Vec<Key<Pin>> {
        self.pins.iter().map(|(key, _)| key.clone()).collect()
    }

    /// Whether these records of its pins, in order, are the ones that it wrote.
    pub(crate) fn is_pinned_by(&self, now: &[Option<Versioned<Pin>>]) -> bool {
        self.pins.iter().zip(now).all(|((_, version), now)| version_of(now) == Some(*version))
    }

    /// Gives up a file that will not become a root.
    pub(crate) async fn abandon(self) {
        self.upload.store.unpin(self.own_pin.as_slice()).await;
    }
}

#[tessera_runtime::boxed]
impl UploadRecords {
    /// Steps 1 and 2 for a whole file: pins its manifest, stores its last packs, and checks every
    /// other. Packs that the upload has checked already need no new pin. They are checked again
    /// all the same, since no pin keeps a pack from being found damaged.
    pub(crate) async fn secure(&self, draft: Draft) -> Result<Secured> {
        let mut secured = Secured::unpinned(self.clone(), &draft);
        if draft.root.manifest.is_embedded() {
            return Ok(secured);
        }
        // The packs of a paged manifest can be listed only once it is stored.
        let (mut listed, mut is_covered, checked) = (None, false, self.checked.lock().clone());
        if matches!(draft.root.manifest, Manifest::Inline(_)) {
            let mut unpinned = listed.insert(self.stored_chunks(&draft).await?).clone();
            secured.pins = checked.cover(&mut unpinned);
            is_covered = draft.last_pack.is_none() && unpinned.is_empty();
        }
        let check_first = fault::planted("BUG_CHECK_BEFORE_PIN");
        let provenance = self.store.provenance_before_pin(self.repository);
        if check_first {
            self.check_draft(&draft, None, None, provenance).await?;
        }
        let mut announced = None;
        if !is_covered {
            let key = Pin::key(self.repository, self.id, &random());
            let pin = self.pin(&key, Pinned::Manifest(draft.root.manifest.clone()));
            let announce = async {
                self.store.announce_if_new(draft.last_pack.as_ref()?, None, provenance).await
            };
            let version;
            (version, announced) = futures::join!(pin, announce);
            secured.pins.push((key.clone(), version?));
            secured.own_pin = Some(key);
        }
        fault::gate("after-pin").await;
        if !check_first
            && let Err(error) = self.check_draft(&draft, announced, listed, provenance).await
        {
            secured.abandon().await;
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
            Some(pages) => self.store_pinned(pages, (None, provenance), &|| ()).await?,
            None => self.check(draft, &self.store.own_chunks(&draft.root.manifest).await?).await?,
        }
        // Damage may be found while the last pack is written, so the others are checked only after that.
        let written = Notify::new();
        let store = async {
            if let Some(pack) = &draft.last_pack {
                self.store_pinned(pack, (announced, provenance), &|| written.notify_one()).await?;
            }
            written.notify_one();
            Ok::<_, Error>(())
        };
        let check = async {
            written.notified().await;
            match listed {
                Some(listed) => self.check(draft, &listed).await,
                None => self.check(draft, &self.stored_chunks(draft).await?).await,
            }
        };
        futures::try_join!(store, check.map(Ok))?.1
    }

    /// The chunks that a draft lists, apart from those of the pack that it has yet to store.
    async fn stored_chunks(&self, draft: &Draft) -> Result<BTreeMap<Hash, ChunkSet>> {
        let mut listed = self.store.listed_chunks(&draft.root.manifest).await?;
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
    ) -> Result<()> {
        let (with_pin, along) = along.unzip();
        let check_first = fault::planted("BUG_CHECK_BEFORE_PIN");
        let provenance = self.store.provenance_before_pin(self.repository);
        if check_first {
            self.store_pinned(pack, (None, provenance), &|| ()).await?;
        }
        let pins = [(&key, &Pin::of(Pinned::Packs(vec![pack.hash])))];
        let pin = self.pin_in(with_pin.unwrap_or(Transaction::new(key.partition())), &pins);
        let (version, announced) =
            futures::join!(pin, self.store.announce_if_new(pack, along.as_ref(), provenance));
        let version = version?;
        if let (Some(along), None) = (along, &announced) {
            self.store.patiently(|| self.store.commit(along.clone())).await?;
        }
        if !check_first {
            self.store_pinned(pack, (announced, provenance), &|| ()).await?;
        }
        let chunks = [(pack.hash, pack.table.present())].into();
        self.checked.lock().add(CheckedPin::new(key, version, chunks));
        Ok(())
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
    ) -> Result<BTreeMap<Hash, PackRecord>> {
        let (key, Pin { pinned: Pinned::Packs(packs), .. }) = pins[0] else {
            unreachable!("a manifest is pinned by `secure`")
        };
        let check = async {
            let along = along.unwrap_or(Transaction::new(key.partition()));
            Ok::<_, Error>((self.pin_in(along, pins).await?, self.store.pack_records(packs).await?))
        };
        let ((version, records), answered) =
            futures::try_join!(check, self.store.load_located(located).boxed().map(Ok))?;
        let (mut sound, mut unasked): (BTreeMap<_, _>, _) = (packs.iter().zip(records))
            .filter_map(|(pack, record)| Some((*pack, record.filter(|record| !record.damaged)?)))
            .partition(|(_, record)| answered.contains(&record.object.cell));
        self.store.leave_out_silent(&mut unasked).await;
        sound.extend(unasked);
        let usable = sound.iter().map(|(pack, record)| (*pack, record.usable())).collect();
        let mut checked = CheckedPin::new(key.clone(), version, usable);
        checked.objects.extend(sound.values().flat_map(PackRecord::copies).cloned());
        self.checked.lock().add(checked);
        Ok(sound)
    }
}
