//! Reads a manifest whole, in one request and past every cache.
//!
//! Readers' caches would hide damage from a check, and a mark would empty them of all that is hot.

use std::collections::BTreeMap;

use bytes::Bytes;
use tessera_chunking::Hash;
use tessera_formats::{ChunkSet, Index, Page, Table};
use tessera_runtime::{Throttle, background};
use tessera_store::{Manifest, PackReader, PackRecord, Store};

use crate::steps::REQUEST_BYTES;
use crate::{MarkCost, Result};

/// The chunks that a file needs, those that hold its manifest included.
#[derive(Default)]
pub(crate) struct Needs {
    pub(crate) chunks: BTreeMap<Hash, ChunkSet>,
    pub(crate) cost: MarkCost,
}

/// Why a manifest could not be read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Lacking {
    /// By its record, or for want of one, it is not all there: not yet, or not any more.
    NotStored(Hash),
    /// Its record says that it is there, and it cannot be read. The record now says that too.
    Damaged(Hash),
}

impl Lacking {
    pub(crate) fn pack(self) -> Hash {
        let (Self::NotStored(pack) | Self::Damaged(pack)) = self;
        pack
    }
}

impl Needs {
    fn add(&mut self, page: &Page) {
        for run in page.runs() {
            self.chunks.entry(run.pack).or_default().insert_range(run.chunks());
        }
        self.cost.runs += page.runs().len() as u64;
    }
}

/// What a manifest needs. The outer error is an engine's, and the inner one the manifest's.
pub(crate) async fn needs_of(
    store: &Store,
    manifest: &Manifest,
    throttle: &Throttle,
) -> Result<Result<Needs, Lacking>> {
    let mut needs = Needs::default();
    match manifest {
        Manifest::Embedded(_) => {}
        Manifest::Inline(page) => needs.add(page),
        Manifest::Paged(pack) => return fetch(store, *pack, throttle).await,
    }
    Ok(Ok(needs))
}

async fn fetch(store: &Store, pack: Hash, throttle: &Throttle) -> Result<Result<Needs, Lacking>> {
    let key = PackRecord::key(store.metadata(), &pack);
    let mut failed: Option<PackRecord> = None;
    loop {
        let record = store.metadata().get(&key).await?.map(|record| record.value);
        let Some(record) = record.filter(has_every_chunk) else {
            return Ok(Err(Lacking::NotStored(pack)));
        };
        // Objects that their record still names were not replaced while we were reading them.
        if failed.is_some_and(|failed| failed.copies().eq(record.copies())) {
            store.report_damage(&pack, &record).await?;
            return Ok(Err(Lacking::Damaged(pack)));
        }
        throttle.admit(record.object_bytes.max(REQUEST_BYTES)).await;
        let parse = |table, object| parse(pack, table, object);
        if let Some(needs) = store.parse_pack(pack, &record, parse).await? {
            return Ok(Ok(needs));
        }
        failed = Some(record);
    }
}

fn has_every_chunk(record: &PackRecord) -> bool {
    record.present == record.all_chunks()
}

async fn parse(pack: Hash, table: Table, object: Bytes) -> Option<Needs> {
    let chunks = PackReader::of_object(&table, &object, &table.present()).sound_chunks().await;
    let mut needs = background(move || {
        let mut needs = Needs::default();
        for (number, _) in Index::parse(chunks.get(&Index::CHUNK)?).ok()?.pages() {
            needs.add(&Page::parse(chunks.get(&number)?).ok()?);
        }
        Some(needs)
    })
    .await?;
    needs.chunks.insert(pack, table.present());
    (needs.cost.manifests, needs.cost.manifest_bytes) = (1, object.len() as u64);
    Some(needs)
}
