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
//! earlier names as well, since the records may have any of them. A store that was restored from an older
//! backup goes on under an earlier name, so what it undoes there is undone under the later ones too, and in their heirs.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::hash::Hash;

use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Partition, Record};
use tessera_objects::Error as ObjectsError;
use tessera_runtime::Timestamp;
use tessera_store::{
    FileEvent, FileId, LoggedEvents, Moment, Removal, Removed, RepositoryId, Root, Store,
};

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
    /// For each incarnation, the purges of its files and their undoings.
    pasts: BTreeMap<RepositoryId, BTreeMap<Sha256, Past>>,
    /// The incarnation that each renamed one had been.
    earlier: HashMap<RepositoryId, RepositoryId>,
    /// The heirs that are known to have got their names.
    named: BTreeSet<RepositoryId>,
    /// The last epoch whose takeover kept removed files of each incarnation.
    kept: HashMap<RepositoryId, u64>,
    /// What was asked for in each incarnation, or under a later name.
    requests: BTreeMap<RepositoryId, Vec<(Moment, Removal)>>,
    /// The lasting entries that cannot be read.
    pub(crate) damaged: Vec<String>,
    settled_before: u64,
    date_of_records: Timestamp,
}

/// The last tombstone of one file that each kind of event names. A file's tombstones and roots are each
/// dated after the one that they replace, so no clock decides their order.
#[derive(Clone, Copy, Default)]
pub(crate) struct Past {
    /// By any means, as the collector logs it.
    pub(crate) purged: Option<Moment>,
    /// By name.
    pub(crate) asked: Option<Moment>,
    pub(crate) pruned: Option<Moment>,
    /// It was about to come back.
    pub(crate) tried: Option<Moment>,
    /// It has come back.
    pub(crate) returned: Option<Moment>,
}

impl Past {
    fn and(self, other: Self) -> Self {
        Self {
            purged: self.purged.max(other.purged),
            asked: self.asked.max(other.asked),
            pruned: self.pruned.max(other.pruned),
            tried: self.tried.max(other.tried),
            returned: self.returned.max(other.returned),
        }
    }
}

/// Whether a removal still stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Standing {
    #[default]
    No,
    /// Its undoing was begun, and nothing says how that ended.
    Doubtful,
    Yes,
}

#[tessera_runtime::boxed]
impl FileEvents {
    pub(crate) async fn read(store: &Store) -> Result<Self> {
        let settled_before = store.metadata().get(&key()).await?.map_or(0, |it| it.value.0);
        let date_of_records = store.metadata().date_of_records().await?.unwrap_or_default();
        let LoggedEvents { events, damaged } = store.logged_file_events().await?;
        let mut fates = Self { settled_before, date_of_records, damaged, ..Self::default() };
        fates.earlier = HashMap::from_iter(events.iter().filter_map(|(_, it)| match it {
            FileEvent::Renamed(old, new) => Some((*new, *old)),
            _ => None,
        }));
        for (logged, mut event) in events {
            while let Some(&old) = fates.earlier.get(event.subject()) {
                fates.add(logged, event.clone());
                *event.subject() = old;
            }
            fates.add(logged, event);
        }
        let heirs = fates.heirs.iter().flat_map(|(old, all)| all.iter().map(|it| (it.0, *old)));
        let mut forebears = BTreeMap::from_iter(heirs);
        // An undelete is also listed under the earlier names of the deleted one, so any of those may be here.
        forebears.extend(&fates.earlier);
        for &id in forebears.keys() {
            let line = std::iter::successors(Some(id), |it| forebears.get(it).copied());
            fates.pass_on_returns(id, line.last().unwrap_or(id));
        }
        Ok(fates)
    }

    /// An incarnation before its first rename. All that happened under any later name counts there.
    fn first(&self, id: RepositoryId) -> RepositoryId {
        self.earlier.get(&id).map_or(id, |old| self.first(*old))
    }

    /// Undoes the purges from an incarnation if a later store brought the file back in another that descends
    /// from the `first`, by renames or undeletes, and nobody has purged it since in any.
    fn pass_on_returns(&mut self, id: RepositoryId, first: RepositoryId) {
        let Some(own) = self.pasts.get(&id).cloned() else { return };
        let all = self.pasts_in(first);
        for (sha256, own) in own {
            let (Some(purge), Past { purged, tried, returned, .. }) = (own.purged, all[&sha256])
            else {
                continue;
            };
            let undoes = |it: &Moment| it.epoch > purge.epoch && Some(*it) >= purged;
            let (tried, returned) = (tried.filter(undoes), returned.filter(undoes));
            let [file, theirs] = [id, first].map(|repository| FileId { repository, sha256 });
            self.note(file, Past { tried, returned, ..Past::default() });
            // The file's earlier chunks may have been swept, so only a logged root explains it again.
            let roots = Vec::from_iter(self.replacements(theirs).into_iter().cloned());
            if let Some(revival) = returned.filter(|_| !roots.is_empty()) {
                advance(&mut self.revived, file, revival);
                self.replaced.insert(file, roots);
            }
        }
    }

    fn add(&mut self, logged: Moment, event: FileEvent) {
        let (none, of) = (Past::default(), |at| Some(Moment { at, ..logged }));
        match event {
            FileEvent::Purged(file, at) => {
                self.note(file, Past { purged: of(at), ..none });
                advance(&mut self.purged, file, Moment { at, ..logged })
            }
            FileEvent::Removed(removal) => {
                let repository = removal.repository;
                match &removal.what {
                    Removed::Purged(files) | Removed::Pruned(files) => {
                        for &(sha256, at) in files {
                            let past = match removal.what {
                                Removed::Pruned(_) => Past { pruned: of(at), ..none },
                                _ => Past { asked: of(at), ..none },
                            };
                            self.note(FileId { repository, sha256 }, past);
                            self.add(logged, FileEvent::Purged(FileId { repository, sha256 }, at));
                        }
                    }
                    Removed::Repository | Removed::LegacyRepository => {
                        self.add(logged, FileEvent::Deleted(repository))
                    }
                    Removed::History(_) => {}
                }
                self.requests.entry(repository).or_default().push((logged, *removal));
            }
            FileEvent::Pruned(file, at) => {
                self.note(file, Past { pruned: of(at), ..none });
                self.add(logged, FileEvent::Purged(file, at))
            }
            FileEvent::Returned(file, at) => self.note(file, Past { returned: of(at), ..none }),
            FileEvent::Named(heir) => _ = self.named.insert(heir),
            FileEvent::Deleted(repository) => advance(&mut self.deleted, repository, logged),
            FileEvent::Revived(file, at) => {
                self.note(file, Past { tried: of(at), ..none });
                // Only a takeover names no tombstone.
                if at == Timestamp::default() {
                    self.note(file, Past { returned: of(at), ..none });
                    let kept = self.kept.entry(file.repository).or_default();
                    *kept = logged.epoch.max(*kept);
                }
                self.undone.push((file, at));
                advance(&mut self.revived, file, Moment { at, ..logged })
            }
            FileEvent::RevivedInRoot(file, at) => {
                self.note(file, Past { tried: of(at), ..none });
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

    fn note(&mut self, file: FileId, event: Past) {
        let past = self.pasts.entry(file.repository).or_default().entry(file.sha256).or_default();
        *past = past.and(event);
    }

    /// Every incarnation from which the log removes anything, under each of its earlier ids too.
    pub(crate) fn subjects(&self) -> BTreeSet<RepositoryId> {
        self.pasts.keys().chain(self.deleted.keys()).chain(self.requests.keys()).copied().collect()
    }

    /// An incarnation, and those as which it was undeleted.
    fn with_heirs(&self, id: RepositoryId) -> Vec<RepositoryId> {
        let heirs = self.heirs.get(&id).into_iter().flatten();
        heirs.flat_map(|(heir, _)| self.with_heirs(*heir)).chain([id]).collect()
    }

    /// What became of each file that was purged from an incarnation or its heirs.
    pub(crate) fn pasts_in(&self, id: RepositoryId) -> BTreeMap<Sha256, Past> {
        let mut all = BTreeMap::<_, Past>::new();
        for (sha256, past) in self.with_heirs(id).iter().flat_map(|it| self.pasts.get(it)).flatten()
        {
            all.entry(*sha256).and_modify(|known| *known = known.and(*past)).or_insert(*past);
        }
        all
    }

    /// The files that a prune has taken from an incarnation, and nobody has named in a purge.
    pub(crate) fn pruned_from(&self, id: RepositoryId) -> impl Iterator<Item = FileId> {
        let pruned = self
            .pasts_in(id)
            .into_iter()
            .filter(|(_, it)| it.pruned > it.returned && it.asked <= it.returned);
        pruned.map(move |(sha256, _)| FileId { repository: id, sha256 })
    }

    /// What was asked for in an incarnation or its heirs since this store last took the cells over.
    pub(crate) fn requests_in(&self, id: RepositoryId) -> Vec<(Moment, Removal)> {
        let ids = self.with_heirs(id);
        let all = ids.iter().flat_map(|it| self.requests.get(it)).flatten();
        all.filter(|it| self.is_unsettled(&it.0)).cloned().collect()
    }

    /// Whether an incarnation was deleted, and so was each as which it came back.
    pub(crate) fn deletion_of(&self, id: RepositoryId) -> Standing {
        let is_kept = |it: &Moment| self.kept.get(&id).is_some_and(|epoch| *epoch > it.epoch);
        let Some(deletion) =
            self.deleted.get(&id).filter(|it| self.is_unsettled(it) && !is_kept(it))
        else {
            return Standing::No;
        };
        let requests = self.requests.get(&id).into_iter().flatten();
        let asked = requests.filter(|it| it.1.what.is_a_deletion()).map(|it| it.0.epoch).max();
        // Release 0.4 logged an undone deletion again in later epochs, so only a request dates it.
        let (is_asked, epoch) = (asked.is_some(), asked.unwrap_or(deletion.epoch));
        let heirs = self.heirs.get(&id).into_iter().flatten().filter(|it| it.1 >= epoch);
        // A later store may have repeated the deletion under an earlier name, and then undone it.
        let first = self.first(id);
        let last_deletion = self.deleted.get(&first).map_or(0, |it| it.epoch);
        let others = self.heirs.get(&first).into_iter().flatten();
        let heirs = heirs.chain(others.filter(|it| it.1 > deletion.epoch && it.1 >= last_deletion));
        let of_heir = |&(heir, _): &(_, u64)| match self.deleted.contains_key(&heir) {
            true => self.deletion_of(heir),
            // An earlier release logged no request, and confirmed no undelete.
            false if self.named.contains(&heir) || !is_asked => Standing::No,
            false => Standing::Doubtful,
        };
        heirs.map(of_heir).min().unwrap_or(Standing::Yes)
    }

    /// Whether a removal may have come after the records were made.
    pub(crate) fn is_unsettled(&self, removal: &Moment) -> bool {
        removal.epoch >= self.settled_before
            && (!removal.lacks_epoch || removal.at > self.date_of_records)
    }

    /// Whether a store logged it that took the cells over after the one whose records these are.
    pub(crate) fn is_of_a_later_store(&self, logged: &Moment) -> bool {
        logged.epoch > self.settled_before
    }

    /// Whether an undelete of an incarnation was begun, or a takeover kept its removed files.
    pub(crate) fn was_ever_brought_back(&self, id: RepositoryId) -> bool {
        self.heirs.contains_key(&id) || self.kept.contains_key(&id)
    }

    /// Whether the records were made before this, by the clocks.
    pub(crate) fn is_later_than_records(&self, logged: Moment) -> bool {
        logged.at > self.date_of_records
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
            self.is_unsettled(removal)
                && removal.at > root.created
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
