//! The log of blocked files, which is kept in the cells so that no restore lifts a block.
//!
//! An entry is named for the file's hash, and holds the reason. Its name has a random end, so that a
//! removal which arrives late cannot take the entry of a later block.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use futures::future;
use tessera_chunking::Sha256;
use tessera_objects::{DurableLog, Error as ObjectsError, Markers};
use tessera_runtime::{ErrorKind, random};
use tessera_store::{Blocklist, Store};

use crate::{Error, Result};

/// The log in this store's cells.
pub struct BlockLog<'a>(pub &'a Store);

#[tessera_runtime::boxed]
impl BlockLog<'_> {
    /// Logs a file that has been blocked, in every cell that takes the entry. One must.
    pub(crate) async fn add(&self, sha256: Sha256, reason: &str) -> Result<()> {
        let name = format!("{sha256}-{:016x}", random::<u64>());
        self.log().add(&name, reason).await.map_err(|cause| {
            let fix = format!(
                "the file is blocked, but no cell has logged that ({cause}), so restoring an \
                 earlier backup would lift the block; add it again"
            );
            Error::new(ErrorKind::Retry, fix)
        })
    }

    /// Removes a file's entries from every cell.
    /// Returns whether it had any.
    pub(crate) async fn remove(&self, sha256: Sha256) -> Result<bool, ObjectsError> {
        let was_logged = &AtomicBool::new(false);
        let remove = |part: Markers| async move {
            for name in part.list().await? {
                if file_in(&name) == Some(sha256) {
                    was_logged.store(true, Relaxed);
                    part.remove(&name).await?;
                }
            }
            Ok(())
        };
        // A worker may copy an entry to a cell that the first pass has left behind.
        for _ in 0..2 {
            let outcomes = future::join_all(self.log().parts().into_iter().map(remove)).await;
            outcomes.into_iter().collect::<Result<(), ObjectsError>>()?;
        }
        Ok(was_logged.load(Relaxed))
    }

    /// Blocks every logged file in a store that is being restored. Returns how many were not yet.
    pub async fn replay(&self) -> Result<usize> {
        let (blocklist, mut lacking) = (Blocklist(self.0.metadata()), BTreeMap::new());
        let known = blocklist.all().await?.into_iter();
        let complete = BTreeSet::from_iter(known.filter_map(|(it, is)| is.then_some(it.sha256)));
        for part in self.log().parts() {
            for name in part.list().await? {
                if let Some(sha256) = file_in(&name).filter(|it| !complete.contains(it)) {
                    lacking.insert(sha256, DurableLog::note_of(&part, &name).await);
                }
            }
        }
        for (sha256, reason) in &lacking {
            blocklist.set(*sha256, Some(reason.clone())).await?;
        }
        Ok(lacking.len())
    }

    fn log(&self) -> DurableLog<'_> {
        DurableLog { objects: self.0.objects(), topic: "blocks" }
    }
}

fn file_in(name: &str) -> Option<Sha256> {
    name.split_once('-')?.0.parse().ok()
}
