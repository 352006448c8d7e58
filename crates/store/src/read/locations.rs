//! Where a file's chunks lay when its root was written, so that a short cold read waits for the
//! object store once.
//!
//! Without this a reader asks for the pack's record, then for its table, and then for the chunks.
//! With it, the reader asks at once for the table and for the bytes where the chunks should be.
//!
//! Only a manifest that lies in its root has locations. A larger file's first reader fetches the
//! start of its manifest's pack in one request, and works a location out from the pack's record.
//!
//! Invariant (exact): a location is only a hint. The table must have the pack's hash, and each chunk
//! its checksum. Whatever fails or is missed here is read in the ordinary way afterwards.

use std::ops::Range;
use std::time::Duration;

use futures::future::{join, join_all};
use serde::{Deserialize, Serialize};
use tessera_cache::Span;
use tessera_chunking::{Hash, MAX_CHUNK_BYTES};
use tessera_formats::{Run, Table};
use tessera_objects::ObjectKey;
use tessera_runtime::phase::{Phase, timed};
use tokio::time::{Instant, timeout};

use super::due::Due;
use super::open::Route;
use super::{Form, OpenPack};
use crate::manifest::PlacedRun;
use crate::{Manifest, PackRecord, Result, Root, Store};

/// More would make the root large.
const MOST_OBJECTS: usize = 16;
/// A longer read is quicker in the ordinary way, which sends its first bytes while it fetches more.
const SHORT_BYTES: u64 = 512 << 10;
/// So much of a long manifest is fetched with its table. It describes some 6,000 runs.
const MANIFEST_START_BYTES: u64 = 256 << 10;
/// The pack may have moved since, and the cell that it left may be stalled. Every other reader of
/// the pack on this node waits too, so the pack's record is asked after this long.
const PATIENCE: Duration = Duration::from_secs(1);

/// Where one run should be.
#[derive(Clone)]
struct Location {
    object: ObjectKey,
    table_bytes: u32,
    stored: Range<u32>,
}

impl Location {
    /// A record gives the sizes of its whole pack only, so it can place a run at either end of that.
    fn by_record(record: PackRecord, run: &Run) -> Option<Self> {
        let PackRecord { object, object_bytes, table_bytes, plain_bytes, present, .. } = record;
        let (chunks, end) = (present.len() as u32, u32::try_from(object_bytes).ok()?);
        let all_stored = u64::from(end.checked_sub(table_bytes)?);
        let length = (all_stored * u64::from(run.bytes)).checked_div(plain_bytes)?.min(all_stored);
        let stored = match run.chunks() {
            _ if Table::bytes_for(chunks) != table_bytes => return None,
            Range { start: 0, .. } => table_bytes..table_bytes + length as u32,
            numbers if numbers.end == chunks => end - length as u32..end,
            _ => return None,
        };
        Some(Self { object, table_bytes, stored })
    }
}

impl Locations {
    fn of(&self, manifest: &Manifest, run: &Run) -> Option<Location> {
        let Manifest::Inline(page) = manifest else { return None };
        let number = page.runs().iter().position(|it| it == run)?;
        let (place, stored) = self.runs.get(number)?.clone()?;
        let (object, table_bytes) = self.objects.get(usize::from(place))?.clone();
        Some(Location { object, table_bytes, stored })
    }
}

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
        let runs = self.first_runs(manifest, range.clone(), MOST_OBJECTS).await.unwrap_or_default();
        let is_cold = |it: &PlacedRun| self.0.reading.packs.peek(&it.run.pack).is_none();
        let reads = runs.into_iter().filter(|it| it.run.repeat == 1 && is_cold(it)).map(|placed| {
            let PlacedRun { start, run } = placed;
            let within = range.start.saturating_sub(start)..range.end.min(placed.end()) - start;
            let shortcut = async move {
                let location = match locations.of(manifest, &run) {
                    Some(location) => location,
                    None => {
                        let record = self.glance_at(&run.pack).await?;
                        match Location::by_record(record.clone(), &run) {
                            Some(location) => location,
                            None => return self.read_start(run.pack, record, 0).await,
                        }
                    }
                };
                let span = estimate(&location.stored, run.bytes, within);
                let (cell, bytes) = (location.object.cell, 3 * (span.end - span.start));
                let read = self.read_located(run.pack, location, span, form);
                self.0
                    .reading
                    .fetching
                    .memory
                    .run(cell, bytes, &Due::new(Instant::now()), read)
                    .await
            };
            async move { self.open_by(&run.pack, shortcut).await.ok() }
        });
        join_all(reads).await;
    }

    /// Opens a manifest's pack, and brings its index and first pages into the cache with its table.
    pub(crate) async fn open_manifest(&self, pack: &Hash) -> Result<()> {
        let shortcut = async {
            self.read_start(*pack, self.glance_at(pack).await?, MANIFEST_START_BYTES).await
        };
        timed(Phase::Table, self.open_by(pack, shortcut)).await.map(drop)
    }

    /// Fetches a pack's table and up to `more_bytes` of its chunks, in one request.
    async fn read_start(
        &self,
        pack: Hash,
        record: PackRecord,
        more_bytes: u64,
    ) -> Option<OpenPack> {
        let PackRecord { object, object_bytes, table_bytes, .. } = record;
        let range = 0..object_bytes.min(u64::from(table_bytes) + more_bytes);
        let span = Span { object, object_bytes, range };
        let bytes = self.fetch_span(&span, Route::Cached).await.ok()?.concat();
        self.keep_located((pack, span.object), &bytes, (0, &bytes), Form::Plain)
    }

    /// Fetches a pack's table and `span` together.
    async fn read_located(
        &self,
        pack: Hash,
        Location { object, table_bytes, .. }: Location,
        span: Range<u64>,
        form: Form,
    ) -> Option<OpenPack> {
        let get = |range| self.blocks().get_uncached(&object, range);
        self.0.metrics.fetches.inc_by(2);
        let both = join(get(0..u64::from(table_bytes)), get(span.clone()));
        let (table, bytes) = timeout(PATIENCE, both).await.ok()?;
        self.keep_located((pack, object), &table.ok()?, (span.start, &bytes.ok()?), form)
    }

    /// Checks a pack's table, and caches the chunks that lie within `bytes`, which are from `start`.
    fn keep_located(
        &self,
        (pack, object): (Hash, ObjectKey),
        table: &[u8],
        (start, bytes): (u64, &[u8]),
        form: Form,
    ) -> Option<OpenPack> {
        let table = Table::parse(table).ok().filter(|it| it.pack_hash() == pack)?;
        for entry in table.entries().iter().filter(|entry| entry.is_present()) {
            if start <= entry.stored.start && entry.stored.end <= start + bytes.len() as u64 {
                let at = (entry.stored.start - start) as usize;
                let kept = form.keep(entry, &bytes[at..at + entry.span().len()]).ok()?;
                self.0.metrics.missed_bytes.inc_by(entry.plain_bytes.into());
                self.0.reading.chunks.insert(entry.hash, kept);
            }
        }
        Some(OpenPack::new(pack, object, table))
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
