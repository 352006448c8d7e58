//! What the check of a pinned pack does: it rescues condemned chunks, and stores a pack that is missing.
//!
//! Making a pack's first record counts as its check, since a new record has nothing condemned.
//!
//! Invariant (saved): if the layout asks for two copies, a pack is published with both, unless no second
//! cell takes it. So no upload that reuses the pack can be acknowledged sooner either.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tessera_chunking::Hash;
use tessera_formats::{ChunkSet, Pack};
use tessera_metadata::{Transaction, Versioned};
use tessera_runtime::{ErrorKind, fault};

use super::UploadRecords;
use crate::manifest::Draft;
use crate::provenance::Provenance;
use crate::publish::Announced;
use crate::unresponsive_cells::Waiting;
use crate::{Error, PackRecord, Published, Result};

/// How many records are rescued at once.
const RESCUES_AT_ONCE: usize = 16;

enum Rescue {
    /// The chunks are present and not condemned.
    Safe,
    /// Some are gone or damaged. This is the record, if there still is one.
    TooLate(Option<Versioned<PackRecord>>),
}

#[tessera_runtime::boxed]
impl UploadRecords {
    /// Checks that chunks of pinned packs are present, and rescues those that are condemned.
    ///
    /// An upload can send again what lies in a damaged pack. A copy cannot, so it is refused only
    /// if the damage is to chunks of its own.
    pub(super) async fn check(
        &self,
        draft: &Draft,
        needed: &BTreeMap<Hash, ChunkSet>,
    ) -> Result<()> {
        let records = self.store.pack_records(needed.keys()).await?;
        if draft.keeps_damage {
            return Box::pin(self.rescue_what_is_present(needed, records)).await;
        }
        let mut rescues = Vec::new();
        for ((pack, chunks), record) in needed.iter().zip(records) {
            if !record.as_ref().is_some_and(|record| record.usable().contains_all(chunks)) {
                let despite_damage = draft.is_a_copy && record.is_some_and(|it| it.damaged);
                rescues.push(async move {
                    let rescue = self.store.patiently(|| self.rescue(pack, chunks, despite_damage));
                    if let Rescue::TooLate(_) = rescue.await? {
                        return Err(Error::Gone { pack: *pack });
                    }
                    let inspection =
                        self.store.inspect_pack(pack, chunks, Waiting::ForWritableCells, None);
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
            if let Rescue::TooLate(_) =
                self.store.patiently(|| self.rescue(pack, &present, true)).await?
            {
                return Err(Error::Gone { pack: *pack });
            }
        }
        Ok(())
    }

    async fn rescue(&self, pack: &Hash, chunks: &ChunkSet, despite_damage: bool) -> Result<Rescue> {
        let key = PackRecord::key(self.store.metadata(), pack);
        let has_them =
            |it: &PackRecord| (despite_damage || !it.damaged) && it.present.contains_all(chunks);
        loop {
            let mut record = match self.store.metadata().get(&key).await? {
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
            if self.store.commit(transaction).await?.is_some() {
                return Ok(Rescue::Safe);
            }
        }
    }

    async fn rescue_inspected(&self, pack: &Hash, chunks: &ChunkSet) -> Result<Rescue> {
        // Its bucket may fail this one object for good. The whole pack is at hand to replace it.
        let is_readable = async {
            let all = [(*pack, chunks.clone())].into();
            let inspection =
                self.store.0.late_packs.unless_late(Some(pack), Box::pin(self.store.inspect(&all)));
            match inspection.await.unwrap_or(Ok(false)) {
                Err(error @ Error::Objects(_)) if error.kind() == ErrorKind::Retry => Ok(false),
                inspected => inspected,
            }
        };
        match self.rescue(pack, chunks, false).await? {
            Rescue::Safe if !is_readable.await? => {
                let key = PackRecord::key(self.store.metadata(), pack);
                Ok(Rescue::TooLate(self.store.metadata().get(&key).await?))
            }
            rescue => Ok(rescue),
        }
    }

    /// Checks a pinned pack whose bytes are at hand, and stores it if any of it is missing. If it
    /// was `announced` as new, its record is not read unless it turns out to have one.
    ///
    /// It calls `written` when nothing is left to do but the commit of the record.
    pub(super) async fn store_pinned(
        &self,
        pack: &Pack,
        (announced, provenance): (Option<Announced>, Provenance),
        written: &(dyn Fn() + Sync),
    ) -> Result<()> {
        let (announced, provenance) = match self.store.provenance_if_moved(provenance) {
            Some(renewed) => (None, renewed),
            None => (announced, provenance),
        };
        let bytes = pack.parts.iter().map(|part| part.len() as u64).sum();
        let admission = match self.is_charged {
            true => self.store.admit_pack(self.repository, bytes).await,
            false => Ok(()),
        };
        // Only its record says whether it is new, and so whether that refusal holds.
        let announced = announced.filter(|_| admission.is_ok());
        // Its object counts before it is written, since it stays for a while even if this is dropped.
        let is_counted = AtomicBool::new(!self.is_charged);
        let stage = |announced| {
            if !is_counted.swap(true, Relaxed) {
                self.store.note_unfinished(self.repository, bytes);
            }
            self.store.stage_announced(pack, announced)
        };
        let (all, announced) = (pack.table.present(), Mutex::new(announced));
        self.store
            .patiently(|| async {
                let mut staged = None;
                loop {
                    let announced = announced.lock().take();
                    let (mut candidate, replaced) = match announced {
                        Some(announced) => (stage(announced).await?, None),
                        None => {
                            match (self.rescue_inspected(&pack.hash, &all).await?, staged.take()) {
                                (Rescue::Safe, None) => return Ok::<_, Error>(()),
                                (Rescue::Safe, Some(loser)) => {
                                    self.store.discard(loser).await;
                                    if self.is_charged {
                                        self.store.note_finished(self.repository, bytes);
                                    }
                                    return Ok(());
                                }
                                (Rescue::TooLate(replaced), Some(candidate)) => {
                                    (candidate, replaced)
                                }
                                (Rescue::TooLate(replaced), None) => {
                                    if admission.is_err() {
                                        self.store.admit_pack(self.repository, bytes).await?;
                                    }
                                    let announced =
                                        self.store.announce_anyway(pack, provenance).await?;
                                    (stage(announced).await?, replaced)
                                }
                            }
                        }
                    };
                    Box::pin(self.store.add_second_copy(&mut candidate, pack)).await?;
                    written();
                    match self.store.publish(&candidate, replaced.as_ref()).await? {
                        Published::Yes => {
                            self.store.remember_table(
                                pack.hash,
                                candidate.record.object,
                                pack.table.clone(),
                            );
                            return Ok(());
                        }
                        Published::RecordChanged => staged = Some(candidate),
                        // The collector has taken it for a stray, and will delete it.
                        Published::Cancelled => {}
                        Published::Unreadable => {
                            let error = Error::not_read_back(&candidate.record.object);
                            self.store.discard(candidate).await;
                            return Err(error);
                        }
                    }
                }
            })
            .await
    }
}
