//! The files that a prune has taken. Their commits still list them, so no copy of one looks whole.
//!
//! Invariant (saved): a tag is made only if none of its files has been pruned, and on condition that
//! no prune has come since it looked (`models/prune.pml`).

use std::collections::{BTreeMap, BTreeSet};

use tessera_chunking::Sha256;
use tessera_runtime::charge;
use tessera_store::{PurgeKind, RepositoryId};

use crate::{Catalog, Error, File, Result, Snapshot, TreeId};

#[tessera_runtime::boxed]
impl Catalog {
    /// Which of a snapshot's files, that have just been found `absent`, were pruned. If one has come back since,
    /// nothing says any more why it was absent, and the read must be repeated.
    pub async fn pruned_among(
        &self,
        snapshot: &Snapshot,
        mut absent: Vec<File>,
    ) -> Result<BTreeSet<Sha256>> {
        absent.retain(|file| file.lfs && !snapshot.head.tree.is_of_keys());
        let files = Vec::from_iter(absent.iter().map(|file| file.sha256));
        let kinds = self.store.purge_kinds(snapshot.repository, &files).await?;
        let with = |kind| files.iter().zip(&kinds).filter(move |it| *it.1 == kind).map(|it| *it.0);
        let roots = self.store.roots(snapshot.repository, &Vec::from_iter(with(None))).await?;
        match roots.iter().any(Option::is_some) {
            true => Err(Error::Contended),
            false => Ok(with(Some(PurgeKind::Prune)).collect()),
        }
    }

    /// The large files that a clone of these trees needs, each with a path. An inline pointer counts as its file.
    pub async fn large_files_in(
        &self,
        repository: RepositoryId,
        trees: Vec<TreeId>,
    ) -> Result<BTreeMap<Sha256, String>> {
        let (mut large, mut short, mut seen) = (BTreeMap::new(), BTreeMap::new(), BTreeSet::new());
        for tree in trees {
            let mut bytes = 0;
            let note = |path: &str, file: &File| {
                if file.lfs || file.may_be_a_pointer() {
                    bytes += path.len() + 2 * size_of::<Sha256>();
                    if file.lfs { &mut large } else { &mut short }
                        .insert(file.sha256, path.to_owned());
                }
            };
            self.tree(repository, tree).visit_unseen(&mut seen, usize::MAX, note).await?;
            charge(bytes).await;
        }
        let pointers = self.inline_pointers(repository, short.keys().copied().collect()).await?;
        large.extend(pointers.into_iter().filter_map(|it| Some((it.1, short.remove(&it.0)?))));
        Ok(large)
    }

    /// Refuses a tree that has lost a file to a prune.
    pub(crate) async fn require_unpruned(
        &self,
        repository: RepositoryId,
        tree: TreeId,
    ) -> Result<()> {
        let paths = self.large_files_in(repository, vec![tree]).await?;
        let files = Vec::from_iter(paths.keys().copied());
        let kinds = self.store.purge_kinds(repository, &files).await?;
        match paths.into_iter().zip(kinds).find(|(_, kind)| *kind == Some(PurgeKind::Prune)) {
            Some(((sha256, path), _)) => Err(Error::TagOfPruned { path, sha256 }),
            None => Ok(()),
        }
    }
}
