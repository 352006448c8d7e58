//! Small objects in which a store keeps facts about itself outside its metadata.
//!
//! Markers are kept under `markers/TOPIC/EPOCH/`. A store therefore sees only the markers of its
//! own epoch, and begins with none after a restore. Those that a restore is meant to read are kept
//! under `markers/TOPIC/`. All are left out of [`Objects::list`], so the collector never takes one
//! for a stray.

use bytes::Bytes;
use futures::TryStreamExt;

use crate::spare_room::put_even_if_full;
use crate::{Cell, Error, NoDeleting, ObjectKey, Objects, Place, Result};

/// No caller's object has a name that starts like this.
pub(crate) const MARKERS: &str = "markers/";

/// The markers of one topic in one [`Place`].
///
/// As with any object, a `put` or `remove` that failed may still take effect at any later time. So
/// a marker whose content changes should get a new name each time.
#[derive(Clone, Debug)]
pub struct Markers {
    objects: Objects<NoDeleting>,
    cell: Cell,
    folder: String,
}

#[tessera_runtime::boxed]
impl Markers {
    pub(crate) fn new(objects: Objects<NoDeleting>, place: Place, folder: String) -> Self {
        Self { objects, cell: place.cell(), folder }
    }

    /// Stores a marker, durably by the time that it returns.
    pub async fn put(&self, name: &str, content: Bytes) -> Result<()> {
        let bucket = self.objects.owned_bucket(self.cell).await?;
        bucket.put(&format!("{}{name}", self.folder), content.into()).await
    }

    /// Like [`Self::put`], for an entry that takes something away. It may use the cell's spare room.
    pub async fn put_even_if_full(&self, name: &str, content: Bytes) -> Result<()> {
        let bucket = self.objects.owned_bucket(self.cell).await?;
        put_even_if_full(&*bucket, &format!("{}{name}", self.folder), content).await
    }

    /// Stores an entry of a lasting log. Where packs have two copies, it tries another cell too.
    pub async fn put_with_copy(&self, name: &str, content: Bytes) -> Result<()> {
        self.put(name, content.clone()).await?;
        self.objects.copy_new_entry(self.cell, &format!("{}{name}", self.folder), content).await;
        Ok(())
    }

    /// Stores a marker that others write too. A request that fails is not sent again, because it
    /// could then replace what they have written meanwhile.
    pub async fn replace(&self, name: &str, content: Bytes) -> Result<()> {
        let bucket = self.objects.owned_bucket(self.cell).await?;
        bucket.put_without_retries(&format!("{}{name}", self.folder), content.into()).await
    }

    /// A marker's content, if there is such a marker.
    pub async fn get(&self, name: &str) -> Result<Option<Bytes>> {
        let name = format!("{}{name}", self.folder);
        self.objects.get_unless_absent(&ObjectKey { cell: self.cell, name }).await
    }

    /// Like [`Self::get`], for a caller who loses nothing by believing one 404.
    pub async fn get_if_found(&self, name: &str) -> Result<Option<Bytes>> {
        let bucket = self.objects.owned_bucket(self.cell).await?;
        match bucket.get(&format!("{}{name}", self.folder), 0..u64::MAX).await {
            Err(Error::NotFound { .. }) => Ok(None),
            read => read.map(Some),
        }
    }

    /// The names of all the markers, in order.
    pub async fn list(&self) -> Result<Vec<String>> {
        self.list_starting_with("").await
    }

    /// The same, of those whose names start with `prefix`.
    pub async fn list_starting_with(&self, prefix: &str) -> Result<Vec<String>> {
        let bucket = self.objects.owned_bucket(self.cell).await?;
        let listing = bucket.list(&format!("{}{prefix}", self.folder));
        let names = listing.map_ok(|(name, _)| name[self.folder.len()..].to_owned());
        let mut names: Vec<_> = names.try_collect().await?;
        names.sort();
        Ok(names)
    }

    /// Removes a marker, if there is one.
    pub async fn remove(&self, name: &str) -> Result<()> {
        let bucket = self.objects.owned_bucket(self.cell).await?;
        bucket.delete(&format!("{}{name}", self.folder)).await
    }
}
