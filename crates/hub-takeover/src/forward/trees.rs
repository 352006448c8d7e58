//! Listings of the legacy hub's folders, read to their last page and kept in memory.
//!
//! The legacy hub's pages are in an order of its own, so one of our pages can be given only once
//! the whole folder has been read. A commit's tree never changes, so it is kept. But a listing may
//! have come back short, so it is reused only once two readings have agreed, and the hub's other
//! routes have not contradicted them.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::TryStreamExt;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use tessera_catalog::{CommitId, RepositoryName};
use tessera_legacy::{
    self as legacy, Absent, Credential, Folder, LegacyHub, ListingCrossCheck, all_pages,
    second_opinion,
};
use tessera_runtime::Loader;
use tessera_runtime::phase::{Phase, timed};

use tessera_hub::Result;

const CACHED_LISTINGS: usize = 64;
const CACHED_BYTES: u64 = 256 << 20;
/// Roughly what an entry takes in memory, besides its path.
const ENTRY_BYTES: usize = 160;

/// Entries by their [sort keys](tessera_catalog::Entry::sort_key). `None` is a folder.
pub(super) type Listing = BTreeMap<String, Option<legacy::File>>;

#[derive(Clone, PartialEq, Eq, Hash)]
struct Key {
    name: RepositoryName,
    legacy_id: String,
    commit: CommitId,
    folder: String,
    recursive: bool,
}

#[derive(Clone)]
struct Cached {
    listing: Arc<Listing>,
    /// Whether the reading before this one gave the same.
    is_confirmed: bool,
}

#[derive(Clone)]
struct BySize;

impl Weighter<Key, Cached> for BySize {
    fn weight(&self, _: &Key, Cached { listing, .. }: &Cached) -> u64 {
        (4 * ENTRY_BYTES + listing.keys().map(|path| path.len() + ENTRY_BYTES).sum::<usize>())
            as u64
    }
}

pub(super) struct Trees(Loader<Key, Cached, BySize>);

#[tessera_runtime::boxed]
impl Trees {
    pub(super) fn new() -> Self {
        Self(Cache::with_weighter(CACHED_LISTINGS, CACHED_BYTES, BySize).into())
    }

    /// What a folder holds at `theirs.commit`: nothing, if there is no such folder or commit. The
    /// legacy hub must just have shown `theirs` to this caller, who may therefore see the listing.
    pub(super) async fn list(
        &self,
        hub: &Arc<dyn LegacyHub>,
        credential: &Credential,
        theirs: &legacy::Repository,
        folder: Folder<'_>,
    ) -> Result<Arc<Listing>> {
        let Some(commit) = theirs.commit else { return Ok(Arc::default()) };
        let key = Key {
            name: theirs.name.clone(),
            legacy_id: theirs.id.clone(),
            commit,
            folder: folder.path.to_owned(),
            recursive: folder.recursive,
        };
        let earlier = self.0.remove_if(&key, |cached| !cached.is_confirmed).map(|it| it.1);
        let read = |hub: Arc<dyn LegacyHub>, credential, key: Key, earlier: Option<Cached>| async move {
            let folder = Folder { path: &key.folder, recursive: key.recursive };
            let entries =
                all_pages(|cursor| hub.tree(&credential, &key.name, commit, folder, cursor));
            let listing = Arc::new(arrange(entries.try_collect().await?, folder));
            // An empty one costs little to read again, and a hub that is wrong may give it for long.
            let mut is_confirmed =
                !listing.is_empty() && earlier.as_ref().is_some_and(|it| it.listing == listing);
            if is_confirmed {
                let files = listing.iter().filter_map(|(path, file)| Some((&**path, (*file)?)));
                let opinion = second_opinion(&*hub, &key.name, commit, folder, files.collect());
                is_confirmed =
                    opinion.await.is_ok_and(|opinion| opinion != ListingCrossCheck::Disagrees);
            }
            Ok::<_, legacy::Error>(Cached { listing, is_confirmed })
        };
        let read = || read(hub.clone(), credential.clone(), key.clone(), earlier.clone());
        match timed(Phase::OtherRequest, self.0.get_or_load_charged(&key, read)).await {
            Err(error) if error.absent() == Some(Absent::Entry) && !folder.path.is_empty() => {
                Ok(Arc::default())
            }
            cached => Ok(cached?.listing),
        }
    }
}

/// Gives the entries that the catalog would. There, a folder exists only if it has a file.
fn arrange(entries: Vec<legacy::Entry>, folder: Folder<'_>) -> Listing {
    let prefix = if folder.path.is_empty() { String::new() } else { format!("{}/", folder.path) };
    let mut listing = Listing::new();
    for legacy::Entry { path, file, .. } in
        entries.into_iter().filter(|it| it.path.starts_with(&prefix))
    {
        if file.is_some() {
            let ends =
                path.match_indices('/').map(|(at, _)| at + 1).filter(|end| *end > prefix.len());
            listing.extend(ends.map(|end| (path[..end].to_owned(), None)));
            listing.insert(path, file);
        } else if !folder.recursive {
            listing.insert(format!("{path}/"), None);
        }
    }
    listing
}
