//! What a write does before it can place its first window: it chooses the earlier files to look in, and pins them.
//!
//! That takes several trips to the metadata, during which the body arrives and is cut.

use std::sync::OnceLock;

use tessera_chunking::Sha256;
use tokio::sync::mpsc;

use super::cut::Cut;
use super::finder::{MAX_SOURCES, RECENT_SOURCES};
use super::windows::Windows;
use super::{DeclaredFile, Writer};
use crate::upload::RootSnapshot;
use crate::{FileId, RepositoryId, Result, Root, Store};

/// What is known of a file before its first byte.
#[derive(Clone, Copy)]
pub(super) struct Beginning<'a> {
    pub(super) claim: DeclaredFile,
    /// Files of the same repository that it probably resembles.
    pub(super) like: &'a [Sha256],
    /// Tells the cutting which file that is likeliest to be.
    pub(super) predecessor: &'a OnceLock<Root>,
}

#[tessera_runtime::boxed]
impl Writer<'_> {
    /// Places the first chunks of a write, up to the last of `cut`. Returns what the making of its root will need.
    pub(super) async fn place_from_start(
        &mut self,
        Beginning { claim, like, predecessor }: Beginning<'_>,
        cut: mpsc::Receiver<Cut>,
    ) -> Result<RootSnapshot> {
        let (store, repository) = (self.store, self.finder.repository());
        let of_account = async {
            if like.is_empty() { store.of_account_if_needed(repository).await } else { None }
        };
        let (read, of_account) =
            futures::join!(store.read_for_a_write(repository, claim, like), of_account);
        let (snapshot, roots) = read?;
        if like.is_empty() {
            self.finder.roots_at_hand = roots;
        } else {
            roots.first().inspect(|(_, root)| _ = predecessor.set(root.clone()));
            self.finder.begin_with(roots, &mut self.known).await?;
        }
        let mut windows = Windows::new(cut);
        // A silent sender causes no more work than this.
        if windows.receive().await {
            let recent = snapshot.recent.clone().map(|recent| recent.value).unwrap_or_default();
            self.finder.begin_with_recent((recent, of_account), &mut self.known).await?;
        }
        if let Some(root) = self.finder.own_sources().into_iter().next() {
            predecessor.get_or_init(|| root);
        }
        self.place_all(windows).await.map(|()| snapshot)
    }
}

impl Store {
    /// Reads, in one call, what the making of the root will need and the roots of the files `like`.
    /// If none is given, those are the files that the finder will probably choose.
    async fn read_for_a_write(
        &self,
        repository: RepositoryId,
        claim: DeclaredFile,
        like: &[Sha256],
    ) -> Result<(RootSnapshot, Vec<(FileId, Root)>)> {
        // If no SHA-256 is stated, only the repository's recent files are of use.
        let file = FileId { repository, sha256: claim.sha256.unwrap_or(Sha256([0; 32])) };
        let likely = self.likely_recent(repository).resembling(claim.size);
        let likely = Vec::from_iter(likely.take(RECENT_SOURCES).map(|it| it.sha256));
        let like = if like.is_empty() { &likely } else { like };
        let like = &like[..like.len().min(MAX_SOURCES)];
        let keys: Vec<_> = like.iter().map(|sha256| Root::key(repository, sha256)).collect();
        let (snapshot, roots) = self.patiently(|| self.snapshot(file, &keys)).await?;
        let found = like.iter().zip(roots);
        let found =
            found.filter_map(|(&sha256, root)| Some((FileId { repository, sha256 }, root?.value)));
        Ok((snapshot, found.collect()))
    }
}
