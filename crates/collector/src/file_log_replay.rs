//! What the [file log](FileEvent) says became of each file, as a store that takes the cells over reads it.
//!
//! Invariant (saved): a purge or a deletion explains an unreadable file only if it came after the
//! store's records were made, and nothing has undone it since.
//!
//! An upload undoes a purge, and so does a takeover that keeps the file. Each is logged. An entry may
//! be missing, so each also leaves a sign in the metadata: a root that is newer than the purge, or the
//! epoch from which the log applies. A takeover by an earlier release left neither, so that release's
//! entries count only if they are later than the records.
//!
//! A file's undelete is logged as an upload is. A repository's makes another incarnation, its heir, and a
//! file then counts as removed only if the heir has lost it too. What happens after a rename counts under the
//! earlier names as well, since the records may have any of them.

use std::collections::HashMap;
use std::hash::Hash;

use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Partition, Record};
use tessera_objects::Error as ObjectsError;
use tessera_runtime::Timestamp;
use tessera_store::{FileEvent, FileId, Moment, RepositoryId, Root, Store};

use crate::Result;

/// The epoch at which this store last took the cells over. Whatever earlier epochs removed is
/// either gone from its records too, or was brought back then.
#[derive(Serialize, Deserialize)]
struct SettledBefore(u64);

impl Record for SettledBefore {
    const TABLE: &'static str = tessera_metadata::table!("settled-before", First);
}

fn key() -> Key<SettledBefore> {
    Key::new(Partition(0))
}

/// The latest event of each kind for each file, and all the roots that uploads gave it.
#[derive(Default)]
pub(crate) struct FileEvents {
    purged: HashMap<FileId, Moment>,
    deleted: HashMap<RepositoryId, Moment>,
    revived: HashMap<FileId, Moment>,
    revived_in_root: HashMap<FileId, Moment>,
    replaced: HashMap<FileId, Vec<Root>>,
    /// Each with the epoch of its undelete. One that was never named has been deleted, or will be.
    heirs: HashMap<RepositoryId, Vec<(RepositoryId, u64)>>,
    /// The times of the purges that uploads have undone.
    undone: Vec<(FileId, Timestamp)>,
    settled_before: u64,
    date_of_records: Timestamp,
}

#[tessera_runtime::boxed]
impl FileEvents {
    pub(crate) async fn read(store: &Store) -> Result<Self> {
        let settled_before = store.metadata().get(&key()).await?.map_or(0, |it| it.value.0);
        let date_of_records = store.metadata().date_of_records().await?.unwrap_or_default();
        let mut fates = Self { settled_before, date_of_records, ..Self::default() };
        let events = store.logged_file_events().await?;
        let earlier = HashMap::<_, _>::from_iter(events.iter().filter_map(|(_, it)| match it {
            FileEvent::Renamed(old, new) => Some((*new, *old)),
            _ => None,
        }));
        for (logged, mut event) in events {
            while let Some(old) = earlier.get(event.subject()) {
                fates.add(logged, event.clone());
                *event.subject() = *old;
            }
            fates.add(logged, event);
        }
        Ok(fates)
    }

    fn add(&mut self, logged: Moment, event: FileEvent) {
        match event {
            FileEvent::Purged(file, at) => advance(&mut self.purged, file, Moment { at, ..logged }),
            FileEvent::Deleted(repository) => advance(&mut self.deleted, repository, logged),
            FileEvent::Revived(file, at) => {
                self.undone.push((file, at));
                advance(&mut self.revived, file, Moment { at, ..logged })
            }
            FileEvent::RevivedInRoot(file, at) => {
                self.undone.push((file, at));
                advance(&mut self.revived_in_root, file, logged.max(Moment { at, ..logged }))
            }
            FileEvent::Undeleted(deleted, heir) => {
                self.heirs.entry(deleted).or_default().push((heir, logged.epoch))
            }
            FileEvent::Renamed(..) => {}
            FileEvent::Replaced(file, root) => {
                advance(&mut self.revived, file, logged);
                self.replaced.entry(file).or_default().push(root);
            }
        }
    }

    /// The roots that uploads have given a file.
    pub(crate) fn replacements(&self, file: FileId) -> Vec<&Root> {
        let later = self.in_heirs(file, 0).flat_map(|file| self.replacements(file));
        self.replaced.get(&file).into_iter().flatten().chain(later).collect()
    }

    fn in_heirs(&self, file: FileId, since_epoch: u64) -> impl Iterator<Item = FileId> {
        let heirs = self.heirs.get(&file.repository).into_iter().flatten();
        heirs
            .filter(move |(_, epoch)| *epoch >= since_epoch)
            .map(move |&(repository, _)| FileId { repository, ..file })
    }

    /// Each purge that was undone, by its time, unless the file is known to have been purged again.
    pub(crate) fn undone_purges(&self) -> impl Iterator<Item = (FileId, Timestamp)> {
        self.undone.iter().copied().filter(|(file, _)| {
            self.purged.get(file) <= self.revived.get(file).max(self.revived_in_root.get(file))
        })
    }

    /// Whether the file that has this root in our records was purged or deleted afterwards, for good.
    pub(crate) fn was_removed(&self, file: FileId, root: &Root) -> bool {
        let removals = [self.purged.get(&file), self.deleted.get(&file.repository)];
        removals.into_iter().flatten().any(|removal| {
            removal.epoch >= self.settled_before
                && removal.at > root.created
                && (!removal.lacks_epoch || removal.at > self.date_of_records)
                && self.revived.get(&file).is_none_or(|revival| removal > revival)
                && self.in_heirs(file, removal.epoch).all(|file| self.was_removed(file, root))
        })
    }

    /// Ends a takeover's use of the log. The files that it has `revived` were removed, and stay.
    pub(crate) async fn settle(store: &Store, revived: &[FileId]) -> Result<()> {
        for files in revived.chunks(FileEvent::PER_ENTRY) {
            let events = files.iter().map(|file| FileEvent::Revived(*file, Timestamp::default()));
            match store.log_file_events(&events.collect::<Vec<_>>()).await {
                Err(ObjectsError::Full) => break,
                written => written?,
            }
        }
        let (metadata, epoch) = (store.metadata(), store.objects().owner().epoch);
        loop {
            let seen = metadata.get(&key()).await?;
            if seen.as_ref().is_some_and(|seen| seen.value.0 >= epoch) {
                return Ok(());
            }
            let version = seen.map(|seen| seen.version);
            if metadata.put_if(&key(), version, &SettledBefore(epoch)).await?.is_committed() {
                return Ok(());
            }
        }
    }
}

fn advance<K: Eq + Hash>(latest: &mut HashMap<K, Moment>, key: K, moment: Moment) {
    let known = latest.entry(key).or_default();
    *known = moment.max(*known);
}
