//! The log of blocked files, which is kept in the cells so that no restore lifts a block.
//!
//! An entry is named for the file's hash, and holds the reason. Its name has a random end, so that a
//! removal which arrives late cannot take the entry of a later block. An entry that cannot be removed, as
//! by a gateway that lacks the disks' second key, is ended by another, which is named for it.

use std::collections::{BTreeMap, BTreeSet};

use futures::future;
use tessera_chunking::Sha256;
use tessera_metadata::FormatLevel;
use tessera_objects::{DurableLog, Markers};
use tessera_runtime::{ErrorKind, random};
use tessera_store::{Blocklist, Store};

use crate::{Error, Result};

/// Before the name of an entry, this says that its block was lifted.
const LIFTED: &str = "lifted.";

/// The log in this store's cells.
pub struct BlockLog<'a>(pub &'a Store);

#[tessera_runtime::boxed]
impl BlockLog<'_> {
    /// Logs a file that has been blocked, in every cell that takes the entry. One must.
    pub(crate) async fn add(&self, sha256: Sha256, reason: &str) -> Result<()> {
        let name = format!("{sha256}-{:016x}", random::<u64>());
        self.log().add_line(&name, reason).await.map_err(|cause| {
            let fix = format!(
                "the file is blocked, but no cell has logged that ({cause}), so restoring an \
                 earlier backup would lift the block; add it again"
            );
            Error::new(ErrorKind::Retry, fix)
        })
    }

    /// Ends a file's entries in every cell. Returns whether any stood.
    pub(crate) async fn remove(&self, sha256: Sha256) -> Result<bool> {
        let (mut was_logged, parts) = (false, self.log().parts());
        // A worker may copy an entry to a cell that the first pass has left behind.
        for _ in 0..2 {
            let lists = future::join_all(parts.iter().map(Markers::list)).await;
            let lifted = lifted_among(lists.iter().flatten().flatten());
            let entries = parts.iter().zip(&lists).flat_map(|(part, names)| {
                let names = names.iter().flatten().filter(|it| file_in(it) == Some(sha256));
                names.map(move |name| (part, name))
            });
            let entries = Vec::from_iter(entries);
            was_logged |= entries.iter().any(|(_, name)| !lifted.contains(*name));
            let outcomes = future::join_all(entries.iter().map(|it| it.0.remove(it.1))).await;
            let left =
                entries.iter().zip(outcomes).filter_map(|(it, end)| Some((it.1, end.err()?)));
            for (name, error) in BTreeMap::from_iter(left) {
                if !lifted.contains(name) && !self.note_lifting(name).await? {
                    return Err(error.into());
                }
            }
            lists.into_iter().try_for_each(|it| it.map(drop))?;
        }
        Ok(was_logged)
    }

    /// Returns whether a cell has taken it.
    async fn note_lifting(&self, entry: &str) -> Result<bool> {
        Ok(self.0.metadata().has_format(FormatLevel::SIX).await?
            && self.log().add_line(&format!("{LIFTED}{entry}"), "").await.is_ok())
    }

    /// Blocks every logged file in a store that is being restored. Returns how many were not yet.
    pub async fn replay(&self) -> Result<usize> {
        let (blocklist, mut lacking) = (Blocklist(self.0.metadata()), BTreeMap::new());
        let known = blocklist.all().await?.into_iter();
        let complete = BTreeSet::from_iter(known.filter_map(|(it, is)| is.then_some(it.sha256)));
        let parts = self.log().parts();
        let lists = future::try_join_all(parts.iter().map(Markers::list)).await?;
        let lifted = lifted_among(lists.iter().flatten());
        for (part, names) in parts.iter().zip(&lists) {
            for name in names.iter().filter(|it| !lifted.contains(*it)) {
                if let Some(sha256) = file_in(name).filter(|it| !complete.contains(it))
                    && lacking.get(&sha256).is_none_or(String::is_empty)
                {
                    lacking.insert(sha256, DurableLog::note_of(part, name).await);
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

/// The names of the entries that these have ended.
fn lifted_among<'a>(names: impl Iterator<Item = &'a String>) -> BTreeSet<String> {
    names.filter_map(|it| Some(it.strip_prefix(LIFTED)?.to_owned())).collect()
}

fn file_in(name: &str) -> Option<Sha256> {
    name.split_once('-')?.0.parse().ok()
}
