//! Brings a duplicate that a purge has overtaken up to a later instant of its source.
//!
//! Invariant (saved): the copy gets the refs and the tombstones of one instant, and every other file that
//! those refs reach. A try fails only if such a file is purged before it has been copied. Each try copies
//! only what the refs have gained since the last, so steady purges do not starve it.

use std::collections::BTreeSet;
use std::mem::take;

use futures::stream;
use tessera_catalog::{Commit, CopiedRefs, Error as CatalogError, PurgedFiles, Reached};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, MAX_OPERATIONS};
use tessera_runtime::fault;
use tokio::sync::Mutex;

use crate::pending_copy::{PendingCopy, repeat};
use crate::{Hub, Result};

/// What is kept from try to try.
#[derive(Default)]
struct Progress {
    reached: Reached,
    /// Those of its files that the copy is not known to have.
    lacking: BTreeSet<Sha256>,
}

#[tessera_runtime::boxed]
impl PendingCopy<'_> {
    /// Returns the refs and the commits to copy. Unless it `takes_all`, it takes only what refs reach.
    pub(crate) async fn catch_up(&self, takes_all: bool) -> Result<(CopiedRefs, Vec<Key<Commit>>)> {
        let store = &self.hub.store;
        let progress = Mutex::new(Progress::default());
        let (refs, purged) =
            repeat(|| async { self.copy_newest_files(&mut *progress.lock().await).await }).await?;
        let (commits, only) = self.commits_and_files(&refs, takes_all).await?;
        repeat(|| async {
            self.copy_roots(only.as_ref()).await?;
            self.purge(purged.all()).await?;
            // A commit that no ref reaches may name a file that has been purged since.
            let later = self.not_yet_purged(&self.purged_in_source().await?).await?;
            store.purge_unless_stored(self.id, &later).await?;
            // Those tombstones have yet to get their kinds.
            let stored = BTreeSet::from_iter(self.not_yet_purged(&later).await?);
            self.purge(&Vec::from_iter(later.into_iter().filter(|it| !stored.contains(it)))).await
        })
        .await?;
        Ok((refs, commits))
    }

    async fn copy_newest_files(
        &self,
        progress: &mut Progress,
    ) -> Result<(CopiedRefs, PurgedFiles)> {
        let (Hub { store, catalog, .. }, source) = (self.hub, self.source);
        let (refs, purged) = catalog.refs_and_purged_files(source).await?;
        fault::gate("duplicate-catching-up").await;
        let (reached, new) = catalog
            .reach_through_pointers(source, &refs.heads, take(&mut progress.reached))
            .await?;
        progress.reached = reached;
        progress.lacking.extend(new);
        let wanted =
            Vec::from_iter(progress.lacking.iter().copied().filter(|it| !purged.contains(it)));
        let mut gone = Vec::new();
        for batch in wanted.chunks(MAX_OPERATIONS) {
            let missing = self.copy_unless_there(batch).await?;
            batch.iter().for_each(|sha256| _ = progress.lacking.remove(sha256));
            progress.lacking.extend(&missing);
            gone.extend(missing);
        }
        if store.purged(source, &gone).await?.contains(&true)
            || !store.versions_of_returned(source, &gone).await?.is_empty()
        {
            return Err(CatalogError::Contended.into());
        }
        Ok((refs, purged))
    }

    /// Returns the files that neither the copy nor its source has.
    async fn copy_unless_there(&self, files: &[Sha256]) -> Result<Vec<Sha256>> {
        let store = &self.hub.store;
        let copies = files.iter().zip(store.roots(self.id, files).await?);
        let files = Vec::from_iter(copies.filter_map(|(it, copy)| copy.is_none().then_some(*it)));
        let roots = files.iter().zip(store.roots(self.source, &files).await?);
        let roots = Vec::from_iter(roots.filter_map(|(sha256, root)| Some(Ok((*sha256, root?)))));
        store.inspect_before_copying(self.source, self.id, stream::iter(roots)).await?;
        self.hub.copy_roots(self.source, self.id, &files, self.keeps_damage).await
    }
}
