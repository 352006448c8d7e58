//! Where a file's chunks lay when its root was written, so that a short cold read waits for the
//! object store once.
//!
//! Without this a reader asks for the pack's record, then for its table, and then for the chunks.
//! With it, the reader asks at once for the table and for the bytes where the chunks should be.
//!
//! Only a manifest that lies in its root has locations. A larger file's reader first fetches its pages.
//!
//! Invariant (exact): a location is only a hint. The table must have the pack's hash, and each chunk
//! its checksum. Whatever fails or is missed here is read in the ordinary way afterwards.

use std::ops::Range;
use std::time::Duration;

use futures::future::{join, join_all};
use serde::{Deserialize, Serialize};
use tessera_chunking::{Hash, MAX_CHUNK_BYTES};
use tessera_formats::Table;
use tessera_objects::ObjectKey;
use tokio::time::{Instant, timeout};

use super::due::Due;
use super::{Form, OpenPack};
use crate::manifest::PlacedRun;
use crate::{Manifest, Root, Store};

/// More would make the root large.
const MOST_OBJECTS: usize = 16;
/// A longer read is quicker in the ordinary way, which sends its first bytes while it fetches more.
const SHORT_BYTES: u64 = 512 << 10;
/// The pack may have moved since, and the cell that it left may be stalled. Every other reader of
/// the pack on this node waits too, so the pack's record is asked after this long.
const PATIENCE: Duration = Duration::from_secs(1);

/// The locations of the runs of a manifest that lies in its root. Empty for any other.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Locations {
    /// Each object, with the length of its table.
    objects: Vec<(ObjectKey, u32)>,
    /// For each run, its place in `objects` and its stored bytes.
    runs: Vec<Option<(u8, Range<u32>)>>,
}

impl Store {
    /// The locations that this node knows without asking an engine.
    pub(crate) fn locate_runs(&self, manifest: &Manifest) -> Locations {
        let Manifest::Inline(page) = manifest else { return Locations::default() };
        let mut objects: Vec<(ObjectKey, u32)> = Vec::new();
        let runs = page.runs().iter().map(|run| {
            let pack = self.0.reading.packs.peek(&run.pack)?;
            let all = pack.table.entries();
            let entries = all.get(run.first as usize..(run.first + run.count) as usize)?;
            let known = objects.iter().position(|(object, _)| *object == pack.object);
            let place = known.or_else(|| {
                (objects.len() < MOST_OBJECTS).then(|| {
                    objects.push((pack.object.clone(), Table::bytes_for(all.len() as u32)));
                    objects.len() - 1
                })
            })?;
            Some((place as u8, entries[0].stored.start as u32..entries.last()?.stored.end as u32))
        });
        let runs = runs.collect();
        Locations { objects, runs }
    }

    /// Without steering, the keeper of an object's blocks probably has them, and is asked instead.
    pub(super) fn locations_to_use(
        &self,
        root: &Root,
        range: &Range<u64>,
    ) -> Option<Box<Locations>> {
        let helps = range.end - range.start <= SHORT_BYTES && self.blocks().are_downloads_steered();
        helps.then(|| Box::new(root.locations.clone()))
    }

    /// Brings into the cache those chunks of `range` whose packs' tables it lacks.
    pub(super) async fn read_by_locations(
        &self,
        (manifest, locations): (&Manifest, &Locations),
        range: Range<u64>,
        form: Form,
    ) {
        let Manifest::Inline(page) = manifest else { return };
        let (mut start, mut reads) = (0, Vec::new());
        for (&run, location) in page.runs().iter().zip(&locations.runs) {
            let placed = PlacedRun { start, run };
            start = placed.end();
            let wanted = range.start.max(placed.start)..range.end.min(placed.end());
            if let Some((place, stored)) = location
                && let Some(object) = locations.objects.get(usize::from(*place))
                && !wanted.is_empty()
                && run.repeat == 1
                && self.0.reading.packs.peek(&run.pack).is_none()
            {
                let within = wanted.start - placed.start..wanted.end - placed.start;
                let span = estimate(stored, run.bytes, within);
                let shortcut = async move {
                    let (cell, bytes) = (object.0.cell, 3 * (span.end - span.start));
                    let read = self.read_located(run.pack, object, span, form);
                    self.0
                        .reading
                        .fetching
                        .memory
                        .run(cell, bytes, &Due::new(Instant::now()), read)
                        .await
                };
                reads.push(async move { self.open_by(&run.pack, shortcut).await.ok() });
            }
        }
        join_all(reads).await;
    }

    /// Fetches a pack's table and `span` together, and caches the chunks that lie within `span`.
    async fn read_located(
        &self,
        pack: Hash,
        (object, table_bytes): &(ObjectKey, u32),
        span: Range<u64>,
        form: Form,
    ) -> Option<OpenPack> {
        let reading = &self.0.reading;
        let get = |range| self.blocks().get_uncached(object, range);
        self.0.metrics.fetches.inc_by(2);
        let both = join(get(0..u64::from(*table_bytes)), get(span.clone()));
        let (table, bytes) = timeout(PATIENCE, both).await.ok()?;
        let table = Table::parse(&table.ok()?).ok().filter(|it| it.pack_hash() == pack)?;
        let bytes = bytes.ok()?;
        for entry in table.entries().iter().filter(|entry| entry.is_present()) {
            if span.start <= entry.stored.start && entry.stored.end <= span.end {
                let at = (entry.stored.start - span.start) as usize;
                let kept = form.keep(entry, bytes.get(at..at + entry.span().len())?).ok()?;
                self.0.metrics.missed_bytes.inc_by(entry.plain_bytes.into());
                reading.chunks.insert(entry.hash, kept);
            }
        }
        Some(OpenPack::new(pack, object.clone(), table))
    }
}

/// The stored bytes that should hold the whole chunks around `within` of a run, if all of the run
/// is compressed about equally.
fn estimate(stored: &Range<u32>, plain_bytes: u32, within: Range<u64>) -> Range<u64> {
    let plain_bytes = u64::from(plain_bytes);
    let margin = MAX_CHUNK_BYTES as u64 + plain_bytes / 1024;
    let scale = |at: u64| u64::from(stored.start) + at * stored.len() as u64 / plain_bytes;
    scale(within.start.saturating_sub(margin))..scale(plain_bytes.min(within.end + margin))
}
