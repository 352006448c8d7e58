//! Finds each use of an object: a path at which the head of a branch, or a tag, has its bytes.

use std::collections::{BTreeMap, BTreeSet};

use tessera_chunking::Sha256;
use tessera_store::RepositoryId;

use crate::{Catalog, Digest, Head, RefName, Result};

/// Bounds what is recorded of a listing, for each object and token.
pub(crate) const MOST_USES: usize = 16;

pub(crate) struct Use {
    pub(crate) digest: Digest,
    pub(crate) reference: RefName,
    pub(crate) path: String,
}

impl Catalog {
    /// The uses of these objects by `refs`. Of an object with over [`MOST_USES`], the last one's digest
    /// stands for all the rest too, so that any change among them looks like a new use.
    pub(crate) async fn uses_of(
        &self,
        repository: RepositoryId,
        refs: &[(RefName, Head)],
        objects: &BTreeSet<Sha256>,
    ) -> Result<BTreeMap<Sha256, Vec<Use>>> {
        let (mut all, mut leaves) = (BTreeMap::<_, Vec<Use>>::new(), BTreeMap::new());
        if objects.is_empty() {
            return Ok(all);
        }
        for (name, head) in refs.iter().filter(|(name, _)| !matches!(name, RefName::Other(_))) {
            let (tree, full_name) = (self.tree(repository, head.tree), name.to_string());
            tree.visit_each_of(objects, &mut leaves, |path, sha256| {
                let (uses, digest) =
                    (all.entry(sha256).or_default(), Digest::of_place(&full_name, path));
                match uses.get_mut(MOST_USES - 1) {
                    Some(last) => last.digest = last.digest.and(digest),
                    None => uses.push(Use { digest, reference: name.clone(), path: path.into() }),
                }
            })
            .await?;
        }
        Ok(all)
    }
}
