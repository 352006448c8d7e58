//! Keeps the metadata store's progress in the object store, where a rollback of the one does not
//! reach it.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, future};
use parking_lot::Mutex;
use tessera_metadata::{Error, ProgressWitness, Result};
use tessera_objects::{Error as ObjectsError, Markers, Objects};
use tokio::time::{Instant, timeout, timeout_at};

/// Two, so that one cell that is down neither stops the witness nor keeps a node from starting.
const CELLS: usize = 2;

const PATIENCE: Duration = Duration::from_secs(20);

/// How much longer the second cell gets once the first has answered.
const GRACE: Duration = Duration::from_millis(500);

/// How long a node that starts waits for the cells that it does not keep markers in.
const PATIENCE_WITH_OTHERS: Duration = Duration::from_secs(2);

/// Markers in the first cells that can be written to. A takeover begins with none.
pub(super) struct CellWitness {
    own: Vec<Markers>,
    /// The other cells. They have the latest markers if `write_cells` has just been changed, so
    /// they are asked too, but only the first time that each name is read.
    others: Vec<Markers>,
    read_before: Mutex<HashSet<String>>,
    /// Where notices are kept, in the same cells as `own`.
    notices: Vec<Markers>,
    place: Place,
    data: PathBuf,
}

/// Where the objects are, as seen from the node's data directory.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Place {
    /// In a directory on the same file system, so a clone of the disk has objects of its own.
    SameDisk,
    /// In a directory on another file system, which a clone of the disk might mount too.
    OtherDisk,
    S3,
}

impl CellWitness {
    pub(super) fn new(objects: &Objects, place: Place, data: PathBuf) -> Self {
        let own: Vec<_> =
            objects.cells().filter(|cell| objects.is_writable(*cell)).take(CELLS).collect();
        let markers = |cell| objects.markers(cell, "progress");
        Self {
            others: objects.cells().filter(|cell| !own.contains(cell)).map(markers).collect(),
            notices: own.iter().map(|cell| objects.markers(*cell, "notices")).collect(),
            own: own.into_iter().map(markers).collect(),
            read_before: Mutex::default(),
            place,
            data,
        }
    }
}

#[async_trait]
impl ProgressWitness for CellWitness {
    async fn read(&self, name: &str) -> Result<Vec<Bytes>> {
        let others = if self.read_before.lock().contains(name) { &[][..] } else { &self.others };
        let others = others.iter().map(|markers| timeout(PATIENCE_WITH_OTHERS, markers.get(name)));
        let own = at_least_one(self.own.iter().map(|markers| markers.get(name)).collect());
        let (own, others) = future::join(own, future::join_all(others)).await;
        let copies = own?.into_iter().chain(others.into_iter().flatten().flatten());
        self.read_before.lock().insert(name.to_owned());
        Ok(copies.flatten().collect())
    }

    async fn write(&self, name: &str, value: Bytes) -> Result<()> {
        let writes = self.own.iter().map(|markers| markers.replace(name, value.clone()));
        at_least_one(writes.collect()).await.map(drop)
    }

    fn is_local(&self) -> bool {
        self.place != Place::S3
    }

    fn is_shared(&self) -> bool {
        self.place != Place::SameDisk
    }

    async fn notices(&self) -> Result<Vec<String>> {
        Ok(at_least_one(self.notices.iter().map(Markers::list).collect()).await?.concat())
    }

    async fn post_notice(&self, name: &str) -> Result<Vec<String>> {
        let posts = self.notices.iter().map(|notices| post_and_list(notices, name));
        Ok(at_least_one(posts.collect()).await?.concat())
    }

    async fn remove_notice(&self, name: &str) -> Result<()> {
        let removals = self.notices.iter().map(|notices| notices.remove(name));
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
    mut calls: FuturesUnordered<impl Future<Output = tessera_objects::Result<T>>>,
) -> Result<Vec<T>> {
    let (mut deadline, mut answers) = (Instant::now() + PATIENCE, Vec::new());
    let mut cause = "no cell answered".to_owned();
    while let Ok(Some(answer)) = timeout_at(deadline, calls.next()).await {
        match answer {
            Ok(answer) => {
                answers.push(answer);
                deadline = Instant::now() + GRACE;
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
