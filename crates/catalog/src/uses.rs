//! Finds each use of an object: a path at which the head of a branch, or a tag, has its bytes.

use std::collections::{BTreeMap, BTreeSet};

use tessera_chunking::Sha256;
use tessera_store::RepositoryId;

use crate::{Catalog, Digest, Head, RefName, Result};

/// Bounds what is recorded of a listing, for each object and token.
pub(crate) const MOST_USES: usize = 16;
/// After so many, other requests get the thread. Trees that have been read give it up by no wait of their own.
const USES_PER_TURN: usize = 256;

pub(crate) struct Use {
    pub(crate) digest: Digest,
    pub(crate) reference: RefName,
    pub(crate) path: String,
}

/// The uses of some objects. Of an object with many, the last one's digest stands for all the rest too, so
/// that any change among them looks like a new use.
#[derive(Default)]
pub struct Uses(pub(crate) BTreeMap<Sha256, Vec<Use>>);

impl Uses {
    /// Call it in the order of the refs' names.
    pub fn add(&mut self, sha256: Sha256, reference: &RefName, path: &str) {
        let uses = self.0.entry(sha256).or_default();
        let digest = Digest::of_place(&reference.to_string(), path);
        match uses.get_mut(MOST_USES - 1) {
            Some(last) => last.digest = last.digest.and(digest),
            None => uses.push(Use { digest, reference: reference.clone(), path: path.into() }),
        }
    }
}

#[tessera_runtime::boxed]
impl Catalog {
    pub(crate) async fn uses_of(
        &self,
        repository: RepositoryId,
        refs: &[(RefName, Head)],
        objects: &BTreeSet<Sha256>,
    ) -> Result<Uses> {
        let (mut uses, mut leaves) = (Uses::default(), BTreeMap::new());
        if objects.is_empty() {
            return Ok(uses);
        }
        let mut in_this_turn = 0;
        let refs = refs.iter().filter(|(name, _)| !matches!(name, RefName::Other(_)));
        for (name, tree) in BTreeMap::from_iter(refs.map(|(name, head)| (name, head.tree))) {
            let add = |path: &str, sha256| {
                in_this_turn += 1;
                uses.add(sha256, name, path);
            };
            self.tree(repository, tree).visit_each_of(objects, &mut leaves, add).await?;
            if in_this_turn >= USES_PER_TURN {
                in_this_turn = 0;
                tokio::task::yield_now().await;
            }
        }
        Ok(uses)
    }
}
