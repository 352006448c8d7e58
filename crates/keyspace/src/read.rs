//! Reading and listing keys. One whose file has been purged is left out of every answer.
//!
//! Invariant (fresh): every read is linearizable, and nothing is cached.

use std::collections::BTreeSet;

use futures::{TryStreamExt, future};
use tessera_chunking::Sha256;
use tessera_metadata::{Version, Versioned};
use tessera_runtime::charge;
use tessera_store::{Error as StoreError, Purges, Retired};

use crate::window::{Window, beyond};
use crate::{
    Custody, Error, Held, KeyRecord, Keyspace, LastWrite, Object, OpenEpoch, Provenance, Result,
};

/// A scan that follows a leap reads so many records, and each after it twice as many.
const FIRST_RECORDS: usize = 16;
const MOST_RECORDS: usize = 512;
/// Most listings need no more scans than this, and those reach to the end of the prefix.
const WIDE_SCANS: usize = 3;
/// What an entry takes apart from its text, and how often that is copied, on the way to a reply.
const ENTRY_BYTES: usize = 1024;
const COPIES_OF_TEXT: usize = 8;

/// Which keys to list.
#[derive(Clone, Copy, Debug, Default)]
pub struct Selection<'a> {
    /// Only those that begin with this.
    pub prefix: &'a str,
    /// Unless it is empty, keys that have it after the prefix are listed as one, up to and with it.
    pub delimiter: &'a str,
    /// Only entries that sort after this.
    pub after: &'a str,
}

impl Selection<'_> {
    /// The common prefix under which a key that begins with [`Self::prefix`] is listed, if any.
    pub fn common_prefix<'k>(&self, key: &'k str) -> Option<&'k str> {
        let rest = key.strip_prefix(self.prefix).filter(|_| !self.delimiter.is_empty())?;
        Some(&key[..self.prefix.len() + rest.find(self.delimiter)? + self.delimiter.len()])
    }
}

/// One entry of a listing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listed<T = Object> {
    /// A key, or a common prefix.
    pub name: String,
    /// `None` for a common prefix.
    pub item: Option<T>,
}

impl Listed {
    /// The memory that one with this name takes on the way to a reply.
    pub fn charged_bytes(name: &str) -> usize {
        ENTRY_BYTES + COPIES_OF_TEXT * name.len()
    }
}

/// A key as it was read.
pub(crate) struct Seen {
    pub(crate) version: Option<Version>,
    /// What its record names, which counts for that file's root whether or not it `is_purged`.
    pub(crate) named: Option<Object>,
    pub(crate) is_purged: bool,
    pub(crate) is_copy: bool,
    pub(crate) is_imported: bool,
}

impl Seen {
    pub(crate) fn object(&self) -> Option<&Object> {
        self.named.as_ref().filter(|_| !self.is_purged && !self.is_copy)
    }

    /// Whether it has a record, apart from a copy.
    pub(crate) fn is_recorded(&self) -> bool {
        self.version.is_some() && !self.is_copy
    }

    pub(crate) fn held(&self, custody: Custody) -> Held {
        match custody >= Custody::Switched || self.is_recorded() {
            true => Held::Known(self.object().cloned()),
            false => Held::Unknown(self.named.clone().filter(|_| !self.is_purged)),
        }
    }
}

/// What was read of the whole repository, together with some keys.
pub(crate) struct State {
    pub(crate) open: Versioned<OpenEpoch>,
    pub(crate) custody: Option<Versioned<Custody>>,
    /// Present if any of its files has ever been purged. Each purge changes it.
    pub(crate) purges: Option<Version>,
}

impl State {
    pub(crate) fn custody(&self) -> Custody {
        Custody::of(self.custody.as_ref())
    }
}

#[tessera_runtime::boxed]
impl Keyspace {
    /// What a key names.
    pub async fn get(&self, key: &str) -> Result<Option<Object>> {
        match self.look(&[key]).await?.1.remove(0) {
            Held::Known(object) => Ok(object),
            Held::Unknown(_) => Err(Error::NotSwitched),
        }
    }

    /// The last change of any key.
    pub async fn last_write(&self) -> Result<Versioned<LastWrite>> {
        let keys = (self.repository.key::<LastWrite>(), self.repository.key::<Retired>());
        match self.metadata().get_together(keys).await? {
            (Some(last), None) => Ok(last),
            _ => Err(StoreError::Retired.into()),
        }
    }

    pub(crate) async fn read(&self, keys: &[&str]) -> Result<(Vec<Seen>, State)> {
        let (records, state) = self.read_records(keys).await?;
        let objects = records.iter().map(|record| record.as_ref()?.value.0.as_ref());
        let purged = self.are_purged(Vec::from_iter(objects), state.purges.is_some()).await?;
        let seen = records.into_iter().zip(purged).map(|(record, is_purged)| {
            let is = |provenance| record.as_ref().is_some_and(|it| it.value.1 == provenance);
            let (is_copy, is_imported) = (is(Provenance::Copied), is(Provenance::Imported));
            let (version, named) = record.map(|it| (it.version, it.value.0)).unzip();
            Seen { version, named: named.flatten(), is_purged, is_copy, is_imported }
        });
        Ok((seen.collect(), state))
    }

    /// The first `limit` entries. Fewer means that there are no more.
    pub async fn list(&self, selection: Selection<'_>, limit: usize) -> Result<Vec<Listed>> {
        self.scan(selection, limit, false, &BTreeSet::new()).await
    }

    /// The same, of only the keys that have records. The caller answers for any others.
    pub async fn list_recorded(
        &self,
        selection: Selection<'_>,
        limit: usize,
    ) -> Result<Vec<Listed>> {
        self.scan(selection, limit, true, &BTreeSet::new()).await
    }

    /// The same for a caller that has these entries already. It leaves out the common prefixes among them,
    /// and whatever could not be one of the first `limit` of both.
    pub async fn list_recorded_beside(
        &self,
        selection: Selection<'_>,
        limit: usize,
        shown: &BTreeSet<String>,
    ) -> Result<Vec<Listed>> {
        self.scan(selection, limit, true, shown).await
    }

    async fn scan(
        &self,
        selection: Selection<'_>,
        limit: usize,
        mut records_suffice: bool,
        shown: &BTreeSet<String>,
    ) -> Result<Vec<Listed>> {
        let key = |name: &[u8]| KeyRecord::key(self.repository, "").with(name);
        let until = shown.iter().nth(limit.saturating_sub(1));
        let mut after = match selection.common_prefix(selection.after) {
            Some(common) => beyond(common.as_bytes()),
            None => selection.after.into(),
        };
        let (mut window, mut scans) = (Window::new(selection.prefix), 0);
        let mut wanted = if selection.delimiter.is_empty() { limit } else { FIRST_RECORDS };
        let mut entries = Vec::<Listed>::new();
        while entries.len() < limit {
            wanted = wanted.min(MOST_RECORDS);
            let (prefix, start) = (key(&window.prefix), key(&after));
            let page = self.metadata().scan(&prefix, Some(&start), wanted).await?;
            // This comes second, since the records of a deleted repository may be cleared at once.
            let (_, State { purges, custody, .. }) = self.read_records(&[]).await?;
            // The page may be from before the switch.
            if let Some(custody) = custody.filter(|_| !records_suffice) {
                records_suffice = custody.value >= Custody::Switched;
                records_suffice.then_some(()).ok_or(Error::NotSwitched)?;
                continue;
            }
            let objects = Vec::from_iter(page.iter().map(|(_, record)| record.value.0.as_ref()));
            let purged = self.are_purged(objects, purges.is_some()).await?;
            let (is_last, before, mut used) = (page.len() < wanted, after.clone(), 0);
            for ((place, record), is_purged) in page.into_iter().zip(purged) {
                let name = KeyRecord::name_in(&place);
                if place <= key(&after) || entries.len() == limit {
                    continue;
                }
                let common = selection.common_prefix(&name);
                if until.is_some_and(|until| common.unwrap_or(&name) > until.as_str()) {
                    return Ok(entries);
                }
                (after, used) = (name.clone().into(), used + 1);
                if let Some(common) = common.filter(|it| shown.contains(*it)) {
                    after = beyond(common.as_bytes());
                    continue;
                }
                let is_shown = !is_purged && record.value.1 != Provenance::Copied;
                let Some(object) = record.value.0.filter(|_| is_shown) else { continue };
                charge(Listed::charged_bytes(&name)).await;
                entries.push(match common {
                    Some(common) => {
                        after = beyond(common.as_bytes());
                        Listed { name: common.to_owned(), item: None }
                    }
                    // No listing shows the headers, which may be long.
                    None => Listed { name, item: Some(Object { headers: [].into(), ..object }) },
                });
            }
            scans += 1;
            if is_last {
                after = after.max(beyond(&window.prefix));
                if !window.widen() {
                    break;
                }
            } else {
                wanted = FIRST_RECORDS.max(2 * used);
                if scans >= WIDE_SCANS {
                    window.narrow(&before, &after);
                }
            }
        }
        Ok(entries)
    }

    /// Every key that names one of these files, with that file. This reads all the keys.
    pub async fn keys_of(
        &self,
        files: &BTreeSet<Sha256>,
    ) -> tessera_metadata::Result<Vec<(String, Sha256)>> {
        let custody = Custody::of(self.metadata().get(&self.custody_key()).await?.as_ref());
        // A copy that is left after the switch is of a key that had gone.
        self.search(files, custody < Custody::Switched).await
    }

    /// Those of them for which the legacy bucket does not answer.
    pub async fn recorded_keys_of(
        &self,
        files: &BTreeSet<Sha256>,
    ) -> tessera_metadata::Result<Vec<String>> {
        Ok(self.search(files, false).await?.into_iter().map(|(key, _)| key).collect())
    }

    async fn search(
        &self,
        files: &BTreeSet<Sha256>,
        copies_count: bool,
    ) -> tessera_metadata::Result<Vec<(String, Sha256)>> {
        let records = self.metadata().scan_all(self.repository.key::<KeyRecord>());
        let records = records.try_filter(|(_, record)| {
            future::ready(record.value.1 != Provenance::Copied || copies_count)
        });
        let named = records.try_filter_map(|(place, record)| {
            let file = record.value.0.map(|it| it.sha256).filter(|it| files.contains(it));
            future::ok(file.map(|file| (KeyRecord::name_in(&place), file)))
        });
        named.try_collect().await
    }

    async fn read_records(
        &self,
        keys: &[&str],
    ) -> Result<(Vec<Option<Versioned<KeyRecord>>>, State)> {
        let repository = self.repository;
        let keys = Vec::from_iter(keys.iter().map(|key| KeyRecord::key(repository, key)));
        let (purges, retired) = (repository.key::<Purges>(), repository.key::<Retired>());
        let keys = (keys, purges, retired, repository.key::<OpenEpoch>(), self.custody_key());
        match self.metadata().get_together(keys).await? {
            (records, purges, None, Some(open), custody) => {
                Ok((records, State { open, custody, purges: purges.map(|it| it.version) }))
            }
            _ => Err(StoreError::Retired.into()),
        }
    }

    async fn are_purged(&self, objects: Vec<Option<&Object>>, any: bool) -> Result<Vec<bool>> {
        if !any {
            return Ok(vec![false; objects.len()]);
        }
        let files = objects.iter().map(|object| object.map(|it| it.sha256).unwrap_or_default());
        Ok(self.store.purged(self.repository, &Vec::from_iter(files)).await?)
    }
}
