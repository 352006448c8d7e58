//! The contract between Tessera and whatever keeps its metadata.
//!
//! Invariant (fresh): every call is linearizable. It takes effect at one instant after it began,
//! so an engine may gather waiting calls into a batch, but never adds one to a batch in flight.
//!
//! Invariant (saved): a commit is reported only once it would survive a loss of power.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, future};
use prometheus_client::registry::Registry;
use serde::{Deserialize, Serialize};

use crate::{EtcdEngine, FormatLevel, Position, ProgressWitness, Result};

/// The most keys in one read; and the most conditions, and the most writes, in one transaction.
pub const MAX_OPERATIONS: usize = 500;

/// The most bytes of keys and values in one transaction.
pub const MAX_BYTES: usize = 1 << 20;

/// The unit of atomicity. A store has a fixed number of them, and no call spans two.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Partition(pub u16);

/// Names the attempt that wrote a record. Its writer draws it at random, so it is never reused,
/// even after a delete or a restore, and says nothing about order.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Version(pub [u8; 16]);

impl Version {
    /// A version that nothing has had before.
    pub fn random() -> Self {
        Self(tessera_runtime::random())
    }
}

impl fmt::Debug for Version {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", u128::from_be_bytes(self.0))
    }
}

/// What is stored under a key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// The version of the change that put it.
    pub version: Version,
    /// The bytes that it put.
    pub value: Bytes,
}

/// Some entries with their keys, in order.
pub type Page = Vec<(Bytes, Entry)>;

/// One attempt at a transaction.
#[derive(Clone, Debug)]
pub struct Change {
    /// Stored with every value that this attempt puts.
    pub version: Version,
    /// Keys and the version that each must have; `None` demands that the key be absent.
    pub conditions: Vec<(Bytes, Option<Version>)>,
    /// Distinct keys and their new values; `None` deletes.
    pub writes: Vec<(Bytes, Option<Bytes>)>,
}

impl Change {
    /// The size that [`MAX_BYTES`] limits.
    pub fn bytes(&self) -> usize {
        let conditions = self.conditions.iter().map(|(key, _)| key.len());
        let writes = self.writes.iter();
        let writes = writes.map(|(key, value)| key.len() + value.as_ref().map_or(0, Bytes::len));
        conditions.chain(writes).sum()
    }
}

/// What became of a [`Change`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Every condition held, and every write is durable.
    Committed,
    /// A condition failed, and nothing was written.
    Conflict,
    /// It may have been applied, or may yet be, at any later time when its conditions hold.
    Unknown,
}

/// A transactional, ordered map of bytes for each partition.
///
/// Callers keep within [`MAX_OPERATIONS`] and [`MAX_BYTES`]. Dropping a call does not cancel it.
#[tessera_runtime::boxed]
pub trait Engine: Send + Sync + 'static {
    /// The entries under `keys`, in the same order, all as of one instant.
    async fn get_many(&self, partition: Partition, keys: Vec<Bytes>) -> Result<Vec<Option<Entry>>>;

    /// The first `limit` entries in `range`, in order of key, all as of one instant. It returns
    /// fewer only if there are no more.
    async fn scan(
        &self,
        partition: Partition,
        range: Range<Bytes>,
        limit: usize,
    ) -> Result<Vec<(Bytes, Entry)>>;

    /// Every entry in `range`, in order of key and all as of one instant, a page at a time. A backup
    /// reads whole partitions this way, so that no request is large however large they are.
    fn scan_pages(&self, partition: Partition, range: Range<Bytes>) -> BoxStream<'_, Result<Page>> {
        stream::once(self.scan(partition, range, usize::MAX)).boxed()
    }

    /// [`Self::scan`] in each of `partitions`, with a `limit` above zero. They may be of different instants.
    async fn scan_each(
        &self,
        partitions: &[Partition],
        range: Range<Bytes>,
        limit: usize,
    ) -> Result<Vec<Page>> {
        future::try_join_all(partitions.iter().map(|it| self.scan(*it, range.clone(), limit))).await
    }

    /// For as many of the first partitions as there are groups that fail apart, how long that partition's
    /// group has been called without answering.
    fn group_silences(&self) -> Vec<Duration> {
        vec![Duration::ZERO]
    }

    /// The number, counted from 1, of the group in which this process last saw a partition.
    fn group_of(&self, partition: Partition) -> usize {
        usize::from(partition.0) % self.group_silences().len() + 1
    }

    /// The etcd engine that this is, or is built on.
    fn as_etcd(&self) -> Option<&EtcdEngine> {
        None
    }

    /// Applies all of `change` or none of it. An error means that it was not applied and never
    /// will be; any doubt is [`Verdict::Unknown`]. The one exception is etcd's: it applies the
    /// changes that fill it, and then says that it is full. That is passed on if no put of theirs shows.
    async fn commit(&self, partition: Partition, change: Change) -> Result<Verdict>;

    /// The same store through cheaper reads, if it has any, which may be of any earlier instant.
    /// Nothing is committed through it.
    fn glancing(&self) -> Option<Arc<dyn Engine>> {
        None
    }

    /// The level that the whole store has reached. An engine that no other release can open is
    /// always at the newest.
    async fn format_level(&self) -> Result<FormatLevel> {
        Ok(FormatLevel::NEWEST)
    }

    /// Raises the level to the newest. After a failure, it may be called again.
    async fn raise_format_level(&self) -> Result<()> {
        Ok(())
    }

    /// Fails if the engine is behind what `witness` has seen of it, and from then on keeps the
    /// witness informed. A node calls this once, before its first commit.
    async fn use_witness(&self, _witness: Arc<dyn ProgressWitness>) -> Result<()> {
        Ok(())
    }

    /// Fails unless the engine holds every write that is known to have been acknowledged, and its
    /// replicas agree. When it succeeds, the reads that ended before it began can be relied on.
    async fn confirm_current(&self) -> Result<()> {
        Ok(())
    }

    /// Fails if a clone of the store is in use. When it succeeds, no clone that lacks the commits
    /// made so far will ever pass [`Self::confirm_current`] after making a commit of its own.
    async fn exclude_clones(&self) -> Result<()> {
        Ok(())
    }

    /// How far this process has come in writing to a partition, if the engine counts that.
    fn position(&self, _partition: Partition) -> Option<Position> {
        None
    }

    /// Whether the engine has every commit that `position` covers.
    async fn has_reached(&self, _position: Position) -> Result<bool> {
        Ok(true)
    }

    /// Reads all of the engine's own structures, and fails if any is damaged. It takes long.
    async fn check_structure(&self) -> Result<()> {
        Ok(())
    }

    /// Fails if replicas may have agreed on an answer because they share their damage. It takes long.
    async fn check_replicas(&self) -> Result<()> {
        Ok(())
    }

    /// What an operator must put right, although calls may still succeed.
    async fn problems(&self) -> Vec<String> {
        Vec::new()
    }

    /// Adds whatever the engine counts.
    fn register_metrics(&self, _registry: &mut Registry) {}
}
