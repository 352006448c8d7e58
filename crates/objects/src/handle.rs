//! The handle through which everyone reaches objects.

use std::fmt;
use std::marker::PhantomData;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryFutureExt, TryStreamExt, future};
use prometheus_client::registry::Registry;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::deletions::DELETIONS;
use crate::health::{Health, Slowest};
use crate::hedge::{Budget, Pulse};
use crate::markers::MARKERS;
use crate::metrics::Metrics;
use crate::owner::CLAIMS;
use crate::standing::Standing;
use crate::{Bucket, BucketId, CellBucket, Error, MemoryBucket, Owner, Payload, Result};

/// Longer than it takes for a cell to count as stalled, so that a second try goes elsewhere.
const OUTRUN_AFTER: Duration = Duration::from_secs(4);
/// A large write gets longer, because sending it twice would cost more.
const OUTRUN_BYTES_PER_SECOND: u64 = 2 << 20;

/// A bucket's place in the list of buckets. It never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Cell(pub u16);

/// Where an object is. A key is written once, and never again after its object is deleted.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ObjectKey {
    /// The cell that holds it.
    pub cell: Cell,
    /// Its name there, as [`Bucket`] allows.
    pub name: String,
}

impl fmt::Display for ObjectKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.cell.0, self.name)
    }
}

/// Marks the handle that was made from the buckets. It is the only kind that has a `delete` method.
#[derive(Clone, Copy, Debug)]
pub enum MayDelete {}

/// Marks a handle that can read, write and list objects, but has no way to delete one.
#[derive(Clone, Copy, Debug)]
pub enum NoDeleting {}

/// The object store. Clones are cheap, and share their buckets.
#[derive(Clone)]
pub struct Objects<Rights = MayDelete> {
    rights: PhantomData<Rights>,
    owner: Owner,
    /// Whether the buckets are asked who owns them.
    checks_claims: bool,
    cells: Arc<[CellState]>,
    /// The cells that take new objects.
    writable: Arc<[Cell]>,
    /// A cell that holds objects of the store, and is not among `cells`.
    left_out: Arc<OnceLock<Cell>>,
    hedges: Arc<Budget>,
    metrics: Arc<Metrics>,
}

struct CellState {
    bucket: Arc<dyn Bucket>,
    standing: Standing,
    health: Health,
    pulse: Pulse,
}

impl Objects {
    /// Numbers `buckets` as cells, from zero. It takes on trust that `owner` owns them, as a
    /// simulation may. A node gets its handle from the crate `ownership`.
    pub fn new(owner: Owner, buckets: Vec<Arc<dyn Bucket>>) -> Self {
        assert!(!buckets.is_empty(), "a store has at least one cell");
        let count = u16::try_from(buckets.len()).expect("cells are numbered in 16 bits");
        let slowest = Slowest::default();
        let cell = |bucket| CellState {
            bucket,
            standing: Standing::default(),
            health: Health::new(slowest.clone()),
            pulse: Pulse::default(),
        };
        Self {
            rights: PhantomData,
            owner,
            checks_claims: false,
            cells: buckets.into_iter().map(cell).collect(),
            writable: (0..count).map(Cell).collect(),
            left_out: Arc::default(),
            hedges: Arc::default(),
            metrics: Arc::new(Metrics::new()),
        }
    }

    /// One empty cell that forgets everything when dropped.
    pub fn in_memory() -> Self {
        Self::new(Owner::default(), vec![Arc::new(MemoryBucket::default())])
    }

    /// Uses a cell only once it has been [registered](Self::expect_bucket), and its bucket has
    /// confirmed our claim.
    #[must_use]
    pub fn checking_claims(self) -> Self {
        Self { checks_claims: true, ..self }
    }

    /// Sends new objects to these cells only. The others are full, or so new that some nodes
    /// could not read from them yet.
    pub fn writing_to(self, cells: Vec<Cell>) -> Result<Self> {
        if cells.is_empty() {
            return Err(Error::Misconfigured { cause: "no cell is writable".into() });
        }
        cells.iter().try_for_each(|&cell| self.state(cell).map(drop))?;
        Ok(Self { writable: cells.into(), ..self })
    }

    /// Removes an object, if there is one. Only `Store::delete` in the store calls this, and it
    /// first [announces](Self::announce) every object that holds a pack.
    pub async fn delete(&self, key: &ObjectKey) -> Result<()> {
        let (state, began) = (self.state(key.cell)?, Instant::now());
        let result =
            self.confirm_once(key.cell).and_then(|()| state.bucket.delete(&key.name)).await;
        self.metrics.record(
            key.cell,
            "delete",
            began,
            result.as_ref().map(|()| 0).map_err(Error::kind),
        );
        result
    }
}

impl<Rights: Clone + Send + Sync + 'static> Objects<Rights> {
    /// A handle to the same cells that cannot delete.
    pub fn without_deleting(&self) -> Objects<NoDeleting> {
        let Self { rights: _, owner, checks_claims, cells, writable, left_out, hedges, metrics } =
            self.clone();
        Objects {
            rights: PhantomData,
            owner,
            checks_claims,
            cells,
            writable,
            left_out,
            hedges,
            metrics,
        }
    }

    /// Says that the metadata lists `cell`, with this id for its bucket.
    pub fn expect_bucket(&self, cell: Cell, id: Option<BucketId>) -> Result<()> {
        self.state(cell).map(|state| state.standing.expect(id))
    }

    /// Whether this handle has been told that the metadata lists `cell`.
    pub fn expects(&self, cell: Cell) -> bool {
        self.state(cell).is_ok_and(|state| state.standing.is_expected())
    }

    /// The store on whose behalf this handle acts.
    pub fn owner(&self) -> Owner {
        self.owner
    }

    /// A cell's bucket, whoever owns it, in order to read and write claims.
    pub fn cell_bucket(&self, cell: Cell) -> Result<CellBucket> {
        Ok(CellBucket { store: self.owner.store, cell, bucket: self.state(cell)?.bucket.clone() })
    }

    /// Whether new objects may be sent to `cell`.
    pub fn is_writable(&self, cell: Cell) -> bool {
        self.writable.contains(&cell)
    }

    /// Whether a cell's bucket [keeps what is deleted](Bucket::is_versioned).
    pub fn is_versioned(&self, cell: Cell) -> bool {
        self.state(cell).is_ok_and(|state| state.bucket.is_versioned())
    }

    /// Whether this node's settings name `cell`.
    pub fn has_cell(&self, cell: Cell) -> bool {
        self.state(cell).is_ok()
    }

    /// Says that the store has an object in `cell`.
    pub fn note_cell_in_use(&self, cell: Cell) {
        if !self.has_cell(cell) {
            self.left_out.get_or_init(|| cell);
        }
    }

    /// Fails if this node has learned of an object in a cell that it lacks. It sends no request.
    pub fn check_none_left_out(&self) -> Result<()> {
        self.left_out.get().map_or(Ok(()), |cell| Err(Error::UnknownCell { cell: cell.0 }))
    }

    /// Every cell, in order.
    pub fn cells(&self) -> impl ExactSizeIterator<Item = Cell> + Clone + use<Rights> {
        (0..self.cells.len() as u16).map(Cell)
    }

    /// A cell for a new object: the less busy of two that are not stalled, if there are any such.
    ///
    /// A cell is as slow as its slowest disk. Chosen blindly, the slowest cell would come to hold
    /// every writer, and set the pace of all the others.
    pub fn choose_cell(&self) -> Cell {
        let flowing: Vec<_> =
            self.writable.iter().copied().filter(|&cell| !self.is_stalled(cell)).collect();
        let choice = if flowing.is_empty() { &*self.writable } else { &flowing };
        let draw = || choice[tessera_runtime::random::<u32>() as usize % choice.len()];
        let burden = |cell: &Cell| self.cells[usize::from(cell.0)].health.writes_in_flight();
        std::cmp::min_by_key(draw(), draw(), burden)
    }

    /// Whether `cell` is stalled while another could take its writes.
    pub fn is_outrun(&self, cell: Cell) -> bool {
        self.is_stalled(cell) && self.writable.iter().any(|&other| !self.is_stalled(other))
    }

    /// Returns once a write to `cell` that begins now had better start again elsewhere.
    pub async fn until_outrun(&self, cell: Cell, bytes: u64) {
        if *self.writable == [cell] {
            return future::pending().await;
        }
        tokio::time::sleep(OUTRUN_AFTER + Duration::from_secs(bytes / OUTRUN_BYTES_PER_SECOND))
            .await;
        while !self.is_outrun(cell) {
            tokio::time::sleep(OUTRUN_AFTER / 4).await;
        }
    }

    /// Whether this node's writes to a cell are hanging, or have lately failed.
    fn is_stalled(&self, cell: Cell) -> bool {
        self.state(cell).is_ok_and(|state| state.health.is_stalled())
    }

    /// Asks every bucket whether it still belongs to our store and epoch.
    pub async fn confirm_owner(&self) -> Result<()> {
        let answers = future::join_all(self.cells().map(|cell| self.confirm_cell(cell))).await;
        // A refusal matters more than a cell that happens to be down.
        let errors = answers.into_iter().filter_map(Result::err);
        errors.max_by_key(|error| !matches!(error, Error::Unavailable { .. })).map_or(Ok(()), Err)
    }

    /// Asks one bucket, in a request that begins now.
    pub async fn confirm_cell(&self, cell: Cell) -> Result<()> {
        let (state, bucket) = (self.state(cell)?, self.cell_bucket(cell)?);
        if self.checks_claims {
            state.standing.confirm(&bucket, self.owner.epoch).await?;
        }
        self.check_not_taken_over()
    }

    /// Like [`Self::confirm_cell`], but cheap enough for every node to repeat every few seconds.
    ///
    /// It reads our own claims, and lists the bucket only if one has gone. In Ceph a listing asks
    /// every storage daemon. It misses a takeover that has not yet removed our claim, so nothing may
    /// be deleted on its word.
    pub async fn recheck_cell(&self, cell: Cell) -> Result<()> {
        let (standing, bucket) = (&self.state(cell)?.standing, self.cell_bucket(cell)?);
        match self.checks_claims && standing.is_unchanged(&bucket, self.owner.epoch).await? {
            true => self.check_not_taken_over(),
            false => self.confirm_cell(cell).await,
        }
    }

    /// Fails if this node has seen a later epoch in any cell. It sends no request.
    pub fn check_not_taken_over(&self) -> Result<()> {
        match self.cells.iter().position(|state| state.standing.is_taken_over()) {
            Some(cell) => Err(Error::TakenOver { cell: cell as u16 }),
            None => Ok(()),
        }
    }

    /// Stores an object, durably by the time that it returns.
    pub async fn put(&self, key: &ObjectKey, payload: Payload) -> Result<()> {
        assert!(!is_reserved(&key.name), "{key} is reserved");
        let (state, began, size) =
            (self.state(key.cell)?, Instant::now(), payload.content_length());
        let watched = state.health.watch_write();
        let result =
            self.confirm_once(key.cell).and_then(|()| state.bucket.put(&key.name, payload)).await;
        watched.finish(result.is_ok());
        self.metrics.record(
            key.cell,
            "put",
            began,
            result.as_ref().map(|()| size).map_err(Error::kind),
        );
        result
    }

    /// Exactly the bytes of `range`. An object that ends sooner is reported as damaged. A slow
    /// request is sent again, within a budget.
    pub async fn get(&self, key: &ObjectKey, range: Range<u64>) -> Result<Bytes> {
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        self.note_cell_in_use(key.cell);
        let (state, first) = (self.state(key.cell)?, self.get_once(key, range.clone()));
        if !state.bucket.is_remote() {
            return first.await;
        }
        let again = async {
            self.metrics.note_hedge(key.cell);
            let bytes = Box::pin(self.get_once(key, range.clone())).await?;
            self.metrics.note_hedge_won(key.cell);
            Ok(bytes)
        };
        self.hedges.hedge(state.pulse.patience(range.end - range.start), first, again).await
    }

    async fn get_once(&self, key: &ObjectKey, range: Range<u64>) -> Result<Bytes> {
        let began = Instant::now();
        let bytes = self.get_up_to(key, range.clone()).await?;
        self.state(key.cell)?.pulse.note_answer(bytes.len() as u64, began.elapsed());
        if bytes.len() as u64 != range.end - range.start {
            return Err(Error::Truncated { name: key.to_string(), end: range.end });
        }
        Ok(bytes)
    }

    /// A whole object.
    pub async fn get_whole(&self, key: &ObjectKey) -> Result<Bytes> {
        self.get_up_to(key, 0..u64::MAX).await
    }

    /// Whether there is such an object.
    pub async fn exists(&self, key: &ObjectKey) -> Result<bool> {
        match self.get_up_to(key, 0..1).await {
            Err(Error::NotFound { .. }) => Ok(false),
            read => read.map(|_| true),
        }
    }

    /// An object's [stamp](Bucket::stamp), or `None` if the cell does not find it.
    pub async fn stamp(&self, key: &ObjectKey) -> Result<Option<String>> {
        let began = Instant::now();
        let result = self.state(key.cell)?.bucket.stamp(&key.name).await;
        self.metrics.record(
            key.cell,
            "get",
            began,
            result.as_ref().map(|_| 0).map_err(Error::kind),
        );
        match result {
            Err(Error::NotFound { .. }) => Ok(None),
            stamp => stamp.map(Some),
        }
    }

    /// The key and size of every object in a cell whose name starts with `prefix`, in no promised
    /// order. It confirms the cell's owner first, because what it lists may be taken for strays.
    pub fn list(&self, cell: Cell, prefix: &str) -> BoxStream<'static, Result<(ObjectKey, u64)>> {
        let (objects, prefix) = (self.clone(), prefix.to_owned());
        let listing = async move {
            objects.confirm_cell(cell).await?;
            Ok(objects.state(cell)?.bucket.list(&prefix))
        };
        listing
            .try_flatten_stream()
            .try_filter(|(name, _)| future::ready(!is_reserved(name)))
            .map_ok(move |(name, size)| (ObjectKey { cell, name }, size))
            .boxed()
    }

    /// Adds `objects_bytes`, `objects_failures` and `objects_seconds`, by cell and call, and counts of hedges.
    pub fn register_metrics(&self, registry: &mut Registry) {
        self.metrics.register(self.cells(), registry);
    }

    async fn get_up_to(&self, key: &ObjectKey, range: Range<u64>) -> Result<Bytes> {
        let began = Instant::now();
        self.note_cell_in_use(key.cell);
        let mut result = self.state(key.cell)?.bucket.get(&key.name, range).await;
        if let Err(Error::NotFound { .. }) = result {
            // That a wrong bucket lacks the object says nothing about the right one.
            result = self.confirm_once(key.cell).await.and(result);
        }
        self.metrics.record(
            key.cell,
            "get",
            began,
            result.as_ref().map(Bytes::len).map_err(Error::kind),
        );
        result
    }

    /// An object whose absence lets the caller go on. A 404 is believed only if a listing agrees.
    pub(crate) async fn get_unless_absent(&self, key: &ObjectKey) -> Result<Option<Bytes>> {
        let bucket = self.owned_bucket(key.cell).await?;
        match bucket.get(&key.name, 0..u64::MAX).await {
            Err(Error::NotFound { .. }) => {}
            read => return read.map(Some),
        }
        let is_it = |(name, _): (String, u64)| future::ready(name == key.name);
        match bucket.list(&key.name).try_any(is_it).await? {
            true => Err(Error::Unavailable { cause: format!("{key} is listed, but not found") }),
            false => Ok(None),
        }
    }

    /// A cell's bucket, once it has been found to be ours.
    pub(crate) async fn owned_bucket(&self, cell: Cell) -> Result<&dyn Bucket> {
        self.confirm_once(cell).await?;
        Ok(&*self.state(cell)?.bucket)
    }

    async fn confirm_once(&self, cell: Cell) -> Result<()> {
        if self.state(cell)?.standing.is_confirmed() {
            return self.check_not_taken_over();
        }
        self.confirm_cell(cell).await
    }

    fn state(&self, cell: Cell) -> Result<&CellState> {
        self.cells.get(usize::from(cell.0)).ok_or(Error::UnknownCell { cell: cell.0 })
    }
}

pub(crate) fn is_reserved(name: &str) -> bool {
    [CLAIMS, DELETIONS, MARKERS].iter().any(|folder| name.starts_with(folder))
}

impl<Rights> fmt::Debug for Objects<Rights> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Objects({} cells)", self.cells.len())
    }
}
