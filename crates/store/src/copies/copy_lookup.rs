//! Finds another object with the same bytes, for a read that is late.
//!
//! Tables, locations and cached blocks all name the one object that their maker knew, which is often
//! from before there was a second. So a twin is looked up by that name, and only when it is needed.
//!
//! Invariant (exact): a twin is only a hint. Its bytes are checked like any others.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use quick_cache::sync::Cache;
use tessera_cache::Source;
use tessera_metadata::Metadata;
use tessera_objects::{NoDeleting, ObjectKey, Objects, Result};
use tokio::time::{Instant, timeout};

use crate::{Intent, PackRecord, StoredLayout};

/// A read does not wait longer than this for the metadata, since it can do without.
const PATIENCE: Duration = Duration::from_secs(1);
const REMEMBERED_OBJECTS: usize = 4096;
const REMEMBERED_FOR: Duration = Duration::from_secs(10);

pub(crate) struct Twins {
    metadata: Metadata,
    objects: Objects<NoDeleting>,
    found: Cache<ObjectKey, (ObjectKey, Instant)>,
}

impl Twins {
    pub(crate) fn new(metadata: Metadata, objects: Objects<NoDeleting>) -> Self {
        Self { metadata, objects, found: Cache::new(REMEMBERED_OBJECTS) }
    }

    /// Reads `object`, or a twin that its pack's record names now.
    pub(crate) fn get_named<'a>(
        &'a self,
        object: &'a ObjectKey,
        range: Range<u64>,
    ) -> BoxFuture<'a, Result<Bytes>> {
        self.get_with(object, range, false, move || self.look_up(object)).boxed()
    }

    async fn get_with<F: Future<Output = Option<ObjectKey>>>(
        &self,
        object: &ObjectKey,
        range: Range<u64>,
        may_decline: bool,
        twin: impl Fn() -> F,
    ) -> Result<Bytes> {
        if !self.objects.has_cell(object.cell) {
            // It may have been added a moment ago.
            Box::pin(StoredLayout::follow(&self.metadata, &self.objects)).await.ok();
        }
        match self.objects.layout().has_copied() {
            true => Box::pin(self.objects.get_either(object, range, may_decline, twin)).await,
            false => self.objects.offer_get(object, range, may_decline).await,
        }
    }

    async fn recall(&self, object: &ObjectKey) -> Option<ObjectKey> {
        if let Some((twin, at)) = self.found.get(object)
            && at.elapsed() < REMEMBERED_FOR
        {
            return Some(twin);
        }
        let twin = self.look_up(object).await?;
        self.found.insert(object.clone(), (twin.clone(), Instant::now()));
        Some(twin)
    }

    async fn look_up(&self, object: &ObjectKey) -> Option<ObjectKey> {
        let key = PackRecord::key(&self.metadata, &Intent::pack_of(object)?);
        let record = timeout(PATIENCE, self.metadata.get(&key)).await.ok()?.ok()??.value;
        let twins = record.copies().filter(|it| *it != object && Intent::are_twins(it, object));
        let prefers_other = |one: &'_ ObjectKey, other: &'_ ObjectKey| {
            one.cell == object.cell || self.objects.is_better(other.cell, one.cell)
        };
        twins.reduce(|one, other| if prefers_other(one, other) { other } else { one }).cloned()
    }
}

impl Source for Twins {
    fn get<'a>(
        &'a self,
        object: &'a ObjectKey,
        range: Range<u64>,
        may_decline: bool,
    ) -> BoxFuture<'a, Result<Bytes>> {
        self.get_with(object, range, may_decline, move || self.recall(object)).boxed()
    }
}
