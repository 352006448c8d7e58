//! Keeps the metadata store's progress in the object store, where a rollback of the one does not
//! reach it.
//!
//! A value is one object, which is cheap to read, but which a late write can put back. So each write
//! also leaves an *imprint*: an empty object with the value in its name, which goes once a greater one stands.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, future};
use parking_lot::Mutex;
use tessera_metadata::{Error, ProgressWitness, Result};
use tessera_objects::{Error as ObjectsError, Markers, NoDeleting, Objects, Place, Places};
use tokio::time::{Instant, timeout, timeout_at};

const PATIENCE: Duration = Duration::from_secs(20);

/// How much longer the other cells get once one has answered.
const GRACE: Duration = Duration::from_millis(500);

/// The same for a node that starts. The quickest cell may be a full one, whose markers are old.
const FIRST_GRACE: Duration = Duration::from_secs(2);

const PROGRESS: &str = "progress";
const IMPRINTS: &str = "imprints";
const NOTICES: &str = "notices";

/// Markers in every cell that can be written to, since any of them may be full or down. A takeover begins with none.
pub(super) struct CellWitness {
    objects: Objects<NoDeleting>,
    places: Places,
    /// The other cells have the latest markers if the writable ones have just changed. So they are
    /// asked too, but only the first time that each name is read from these.
    read_before: Mutex<HashSet<(Vec<Place>, String)>>,
    /// The imprints that this node has left or found, for each cell and name, and so must remove.
    known_imprints: Mutex<HashMap<(Place, String), BTreeSet<String>>>,
    /// What this node last read under each name. Its next write removes those imprints too, or else the
    /// last one of every node would stay.
    last_read: Mutex<HashMap<String, Vec<Bytes>>>,
    whereabouts: Whereabouts,
    data: PathBuf,
}

/// Where the objects are, as seen from the node's data directory.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Whereabouts {
    /// In a directory on the same file system, so a clone of the disk has objects of its own.
    SameDisk,
    /// In a directory on another file system, which a clone of the disk might mount too.
    OtherDisk,
    S3,
}

impl CellWitness {
    pub(super) fn new(objects: &Objects, whereabouts: Whereabouts, data: PathBuf) -> Self {
        Self {
            objects: objects.without_deleting(),
            places: objects.places(),
            read_before: Mutex::default(),
            known_imprints: Mutex::default(),
            last_read: Mutex::default(),
            whereabouts,
            data,
        }
    }

    fn own(&self, topic: &str) -> Vec<Markers> {
        self.places.writable().into_iter().map(|place| self.places.markers(place, topic)).collect()
    }

    async fn write_in(
        &self,
        place: Place,
        name: &str,
        value: Bytes,
    ) -> tessera_objects::Result<()> {
        let imprint_of = |value: &Bytes| format!("{name}.{}", hex::encode(value));
        let (imprints, new) = (self.places.markers(place, IMPRINTS), imprint_of(&value));
        let read = self.last_read.lock().get(name).cloned().unwrap_or_default();
        let replaced = read.iter().filter(|it| it.len() == value.len() && **it < value);
        let replaced = Vec::from_iter(replaced.map(imprint_of));
        self.places.markers(place, PROGRESS).replace(name, value).await?;
        self.with_imprints(place, name, |known| known.insert(new.clone()));
        imprints.put(&new, Bytes::new()).await?;
        let older = self.with_imprints(place, name, |known| {
            known.extend(replaced);
            let rest = known.split_off(&new);
            std::mem::replace(known, rest)
        });
        // This call is dropped soon after a quicker cell has answered. One that is left is listed later.
        tokio::spawn(async move {
            for imprint in older {
                if imprints.remove(&imprint).await.is_err() {
                    break;
                }
            }
        });
        Ok(())
    }

    async fn imprints_in(&self, place: Place, name: &str) -> tessera_objects::Result<Vec<Bytes>> {
        let (mut values, prefix) = (Vec::new(), format!("{name}."));
        for imprint in self.places.markers(place, IMPRINTS).list_starting_with(&prefix).await? {
            if let Some(Ok(value)) = imprint.strip_prefix(&prefix).map(hex::decode) {
                values.push(value.into());
                self.with_imprints(place, name, |known| known.insert(imprint));
            }
        }
        Ok(values)
    }

    fn with_imprints<T>(
        &self,
        place: Place,
        name: &str,
        act: impl FnOnce(&mut BTreeSet<String>) -> T,
    ) -> T {
        act(self.known_imprints.lock().entry((place, name.to_owned())).or_default())
    }
}

#[tessera_runtime::boxed]
impl ProgressWitness for CellWitness {
    async fn read(&self, name: &str) -> Result<Vec<Bytes>> {
        let (asked, own) = ((self.places.writable(), name.to_owned()), self.own(PROGRESS));
        let is_first = !self.read_before.lock().contains(&asked);
        let others = self.places.all().filter(|place| is_first && !asked.0.contains(place));
        let others = Vec::from_iter(others.map(|place| self.places.markers(place, PROGRESS)));
        let others = others.iter().map(|markers| timeout(FIRST_GRACE, markers.get(name)));
        let grace = if is_first { FIRST_GRACE } else { GRACE };
        let own = answers_within(grace, own.iter().map(|markers| markers.get(name)).collect());
        let (own, others) = future::join(own, future::join_all(others)).await;
        let copies = own?.into_iter().chain(others.into_iter().flatten().flatten());
        self.read_before.lock().insert(asked);
        let copies = Vec::from_iter(copies.flatten());
        self.last_read.lock().insert(name.to_owned(), copies.clone());
        Ok(copies)
    }

    async fn write(&self, name: &str, value: Bytes) -> Result<()> {
        let writes = self
            .places
            .writable()
            .into_iter()
            .map(|place| self.write_in(place, name, value.clone()));
        at_least_one(writes.collect()).await.map(drop)
    }

    async fn imprints(&self, name: &str) -> Result<Vec<Bytes>> {
        let listings =
            self.places.writable().into_iter().map(|place| self.imprints_in(place, name));
        Ok(at_least_one(listings.collect()).await?.concat())
    }

    fn is_local(&self) -> bool {
        self.whereabouts != Whereabouts::S3
    }

    fn is_shared(&self) -> bool {
        self.whereabouts != Whereabouts::SameDisk || self.objects.cells_ever().len() > 1
    }

    async fn notices(&self) -> Result<Vec<String>> {
        Ok(at_least_one(self.own(NOTICES).iter().map(Markers::list).collect()).await?.concat())
    }

    async fn post_notice(&self, name: &str) -> Result<Vec<String>> {
        let own = self.own(NOTICES);
        let posts = own.iter().map(|notices| post_and_list(notices, name));
        Ok(at_least_one(posts.collect()).await?.concat())
    }

    async fn remove_notice(&self, name: &str) -> Result<()> {
        let own = self.own(NOTICES);
        let removals = own.iter().map(|notices| notices.remove(name));
        at_least_one(removals.collect()).await.map(drop)
    }

    fn own_folder(&self) -> &Path {
        &self.data
    }
}

async fn post_and_list(notices: &Markers, name: &str) -> tessera_objects::Result<Vec<String>> {
    match notices.put(name, Bytes::new()).await {
        Err(ObjectsError::Full | ObjectsError::Misconfigured { .. }) => {
            return notices.list().await;
        }
        posted => posted?,
    }
    let names = notices.list().await?;
    // Only a later notice takes the place of ours, so a listing that has neither is out of date.
    if names.last().is_none_or(|last| last.as_str() < name) {
        let cause = "it does not list a notice that was just posted".into();
        return Err(ObjectsError::Unavailable { cause });
    }
    Ok(names)
}

async fn at_least_one<T>(
    calls: FuturesUnordered<impl Future<Output = tessera_objects::Result<T>>>,
) -> Result<Vec<T>> {
    answers_within(GRACE, calls).await
}

/// The first answer, and each that follows another within `grace`.
async fn answers_within<T>(
    grace: Duration,
    mut calls: FuturesUnordered<impl Future<Output = tessera_objects::Result<T>>>,
) -> Result<Vec<T>> {
    let (mut deadline, mut answers) = (Instant::now() + PATIENCE, Vec::new());
    let mut cause = "no cell answered".to_owned();
    while let Ok(Some(answer)) = timeout_at(deadline, calls.next()).await {
        match answer {
            Ok(answer) => {
                answers.push(answer);
                deadline = Instant::now() + grace;
            }
            Err(error) => cause = error.to_string(),
        }
    }
    if answers.is_empty() {
        let cause = format!("the record of its progress is out of reach: {cause}");
        return Err(Error::Unavailable { cause });
    }
    Ok(answers)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tessera_objects::{MemoryBucket, Owner};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn nodes_that_each_write_one_checkpoint_leave_one_imprint_in_all() {
        let bucket = Arc::new(MemoryBucket::default());
        let objects = Objects::new(Owner { store: 1, epoch: 0 }, vec![bucket]);
        let node = || CellWitness::new(&objects, Whereabouts::S3, PathBuf::new());
        for progress in 1..=20 {
            let node = node();
            node.read("group").await.unwrap();
            node.write("group", vec![progress].into()).await.unwrap();
        }
        tokio::time::sleep(PATIENCE).await;
        assert_eq!(node().imprints("group").await.unwrap(), [&[20][..]]);
    }
}
