//! Where a file's chunks lay when its root was written, so that a cold read waits for the object
//! store once.
//!
//! Without this a reader asks for each pack's record, then for its table, and then for the chunks.
//! With it, the reader asks at once for the table and for the bytes where the chunks should be.
//!
//! Only the runs of a manifest that lies in its root have locations. A longer manifest has one of its
//! own, and its reader works those of its runs out from their packs' records.
//!
//! Invariant (exact): a location is only a hint. The table must have the pack's hash, and each chunk
//! its checksum. Whatever fails or is missed here is read in the ordinary way afterwards.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tessera_cache::Span;
use tessera_chunking::Hash;
use tessera_formats::{Run, Table};
use tessera_objects::ObjectKey;
use tessera_runtime::phase::{Phase, timed};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use super::fetch::neighbours;
use super::guess::{Guess, estimate};
use super::open::Route;
use super::plan::{MAX_PIECES, keep_few_packs};
use super::{Form, OpenPack, PackReader};
use crate::manifest::PlacedRun;
use crate::{Manifest, PackRecord, Result, Root, Store};

/// More would make the root large.
const MOST_OBJECTS: usize = 16;
/// Chunks that end this soon after their table come in one request with it.
const WITH_TABLE_BYTES: u64 = 512 << 10;
/// So much of a long manifest is fetched with its table. It describes some 6,000 runs.
const MANIFEST_START_BYTES: u64 = 256 << 10;
/// The pack may have moved since, and the cell that it left may be stalled. Every other reader of
/// the pack on this node waits too, so the pack's record is asked after this long.
const PATIENCE: Duration = Duration::from_secs(1);

/// Where some chunks of a pack should be.
#[derive(Clone)]
struct Location {
    object: ObjectKey,
    table_bytes: u32,
    stored: Range<u32>,
}

/// A record gives the sizes of its whole pack only, so it can place a run at either end of that.
fn place_by_record(record: &PackRecord, run: &Run) -> Option<Range<u32>> {
    let PackRecord { object_bytes, table_bytes, plain_bytes, .. } = *record;
    let (chunks, end) = (record.present.len() as u32, u32::try_from(object_bytes).ok()?);
    let all_stored = u64::from(end.checked_sub(table_bytes)?);
    let length = (all_stored * u64::from(run.bytes)).checked_div(plain_bytes)?.min(all_stored);
    match run.chunks() {
        _ if chunks != record.chunk_count() => None,
        Range { start: 0, .. } => Some(table_bytes..table_bytes + length as u32),
        numbers if numbers.end == chunks => Some(end - length as u32..end),
        _ => None,
    }
}

impl Locations {
    fn of(&self, manifest: &Manifest, run: &Run) -> Option<Location> {
        let Manifest::Inline(page) = manifest else { return None };
        self.numbered(page.runs().iter().position(|it| it == run)?)
    }

    fn numbered(&self, number: usize) -> Option<Location> {
        let (place, stored) = self.runs.get(number)?.clone()?;
        let (object, table_bytes) = self.objects.get(usize::from(place))?.clone();
        Some(Location { object, table_bytes, stored })
    }
}

/// The locations of the runs of a manifest that lies in its root, or that of a longer manifest itself.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Locations {
    /// Each object, with the length of its table.
    pub(super) objects: Vec<(ObjectKey, u32)>,
    /// For each run, its place in `objects` and its stored bytes.
    runs: Vec<Option<(u8, Range<u32>)>>,
}

#[tessera_runtime::boxed]
impl Store {
    /// The locations that this node knows without asking an engine.
    pub(crate) fn locate_runs(&self, manifest: &Manifest) -> Locations {
        let runs: Vec<_> = match manifest {
            Manifest::Embedded(_) => Vec::new(),
            Manifest::Inline(page) => {
                page.runs().iter().map(|it| (it.pack, Some(it.chunks()))).collect()
            }
            Manifest::Paged(pack) => vec![(*pack, None)],
        };
        let mut objects: Vec<(ObjectKey, u32)> = Vec::new();
        let runs = runs.into_iter().map(|(pack, chunks)| {
            let pack = self.0.reading.packs.peek(&pack)?;
            let all = pack.table.entries();
            let entries =
                chunks.map_or(Some(all), |it| all.get(it.start as usize..it.end as usize))?;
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
    pub(super) fn locations_to_use(&self, root: &Root) -> Option<Arc<Locations>> {
        self.blocks().are_downloads_steered().then(|| Arc::new(root.locations.clone()))
    }

    /// Loads the tables that a plan of `range` lacks. If the chunks are `due`, it asks for those
    /// meanwhile. Keep the guesses until they have been requested.
    pub(super) async fn open_located(
        &self,
        (manifest, locations): (&Manifest, &Locations),
        range: Range<u64>,
        due: Option<Instant>,
    ) -> Result<Vec<Arc<Guess>>> {
        let mut runs = self.first_runs(manifest, range.clone(), MAX_PIECES).await?;
        keep_few_packs(&mut runs);
        let mut cold = BTreeMap::<Hash, Vec<PlacedRun>>::new();
        for placed in
            runs.into_iter().filter(|it| self.0.reading.packs.peek(&it.run.pack).is_none())
        {
            cold.entry(placed.run.pack).or_default().push(placed);
        }
        let range = &range;
        let openings = cold.into_iter().map(|(pack, runs)| async move {
            let places = Vec::from_iter(runs.iter().map(|it| locations.of(manifest, &it.run)));
            let ((sender, mut guesses), range) = (oneshot::channel(), range.clone());
            let shortcut = |store: Self| async move {
                let (object, table_bytes, spans) = store.find(&runs, &places, &range).await?;
                let begin = |at| {
                    spans
                        .into_iter()
                        .map_while(|span| Guess::begin(&store, &object, span, at))
                        .collect()
                };
                let begun: Vec<_> = due.map(begin).unwrap_or_default();
                let table = async {
                    match begun.first().filter(|first| first.covers(&(0..table_bytes))) {
                        Some(first) => first.get(0..table_bytes).await,
                        None => {
                            store.0.metrics.fetches.inc();
                            store.blocks().get_unless_crowded(&object, 0..table_bytes).await.ok()
                        }
                    }
                };
                let table = Table::of_pack(pack, &timeout(PATIENCE, table).await.ok()??)?;
                let open = OpenPack::new(pack, object, table).with_guesses(&begun);
                sender.send(begun).ok();
                Some(open)
            };
            Box::pin(timed(Phase::Table, self.open_by(&pack, shortcut))).await?;
            Result::<_>::Ok(guesses.try_recv().unwrap_or_default())
        });
        Ok(try_join_all(Vec::from_iter(openings)).await?.concat())
    }

    /// For some runs of one pack: its object, the length of its table, and the requests that should
    /// bring their chunks in `range`.
    async fn find(
        &self,
        runs: &[PlacedRun],
        places: &[Option<Location>],
        range: &Range<u64>,
    ) -> Option<(ObjectKey, u64, Vec<Range<u64>>)> {
        let (object, table_bytes, record) = match places[0].clone() {
            Some(Location { object, table_bytes, .. }) => (object, table_bytes, None),
            None => {
                let record = self.glance_at(&runs[0].run.pack).await?;
                (record.object.clone(), record.table_bytes, Some(record))
            }
        };
        let spans = runs.iter().zip(places).filter(|(it, _)| it.run.repeat == 1);
        let spans = spans.filter_map(|(placed, place)| {
            let PlacedRun { start, run } = placed;
            let stored = match &record {
                Some(record) => place_by_record(record, run)?,
                None => place.as_ref()?.stored.clone(),
            };
            let within = range.start.saturating_sub(*start)..range.end.min(placed.end()) - start;
            Some((estimate(&stored, run.bytes, within), ())).filter(|(span, ())| !span.is_empty())
        });
        let mut spans = Vec::from_iter(spans);
        spans.sort_unstable_by_key(|(span, ())| span.start);
        let mut spans = Vec::from_iter(neighbours(spans).into_iter().map(|(span, _)| span));
        let table_bytes = u64::from(table_bytes);
        let near = spans.partition_point(|span| span.end <= table_bytes + WITH_TABLE_BYTES);
        if near > 0 {
            spans.drain(..near - 1);
            spans[0].start = 0;
        }
        Some((object, table_bytes, spans))
    }

    /// Opens a long manifest's pack, and brings its index and first pages into the cache with its table.
    pub(crate) async fn open_manifest(&self, pack: &Hash, locations: &Locations) -> Result<()> {
        let (pack, place) = (*pack, locations.numbered(0));
        let shortcut = |store: Self| async move {
            let (object, table_bytes, object_bytes) = match place {
                Some(it) => (it.object, it.table_bytes, it.stored.end.into()),
                None => store
                    .glance_at(&pack)
                    .await
                    .map(|it| (it.object, it.table_bytes, it.object_bytes))?,
            };
            let range = 0..(u64::from(table_bytes) + MANIFEST_START_BYTES).min(object_bytes);
            let span = Span { object, object_bytes, range };
            let pieces =
                timeout(PATIENCE, store.fetch_span(&span, Route::Cached)).await.ok()?.ok()?;
            let start = bytes::Bytes::from(pieces.concat());
            let table = Table::of_pack(pack, &start)?;
            let reader = PackReader::of_object(&table, &start, &table.present());
            for (number, chunk) in reader.for_cache(Form::Plain).await {
                let entry = &table.entries()[number as usize];
                store.0.metrics.missed_bytes.inc_by(entry.plain_bytes.into());
                store.0.reading.chunks.insert(entry.hash, chunk.ok()?);
            }
            Some(OpenPack::new(pack, span.object, table))
        };
        timed(Phase::Table, self.open_by(&pack, shortcut)).await.map(drop)
    }
}
