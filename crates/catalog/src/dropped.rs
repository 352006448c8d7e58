//! What a squash has *dropped*: once a repository has had one, every commit and file that no ref reaches.
//!
//! Invariant (fresh): nothing is called dropped but on refs that were read for that question. What was reached
//! is remembered while [`MayHaveDropped`] keeps its version, since refs lose nothing in that time.

use std::sync::Arc;

use quick_cache::Weighter;
use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::{Record, Version};
use tessera_store::{Purges, RepositoryId};

use crate::{Catalog, CommitId, Reached, Repository, Result, Snapshot};

/// Written by a squash, and from then on rewritten whenever a ref is made, deleted or pushed.
#[derive(Serialize, Deserialize)]
pub(crate) struct MayHaveDropped;

impl Record for MayHaveDropped {
    const TABLE: &'static str =
        tessera_metadata::table!("may-have-dropped", WithRepository(Copied));
}

/// A repository, the version of that record, and that of its [`Purges`], which changes if a commit's tree is corrected.
pub(crate) type Moment = (RepositoryId, Version, Option<Version>);

/// Weighs what a repository's refs reach in the cache.
#[derive(Clone)]
pub(crate) struct ByBytes;

impl Weighter<Moment, Arc<Reached>> for ByBytes {
    fn weight(&self, _: &Moment, reached: &Arc<Reached>) -> u64 {
        reached.bytes() as u64 + 128
    }
}

#[tessera_runtime::boxed]
impl Catalog {
    /// Whether a commit of a snapshot's repository is dropped. Only a snapshot that was named by its id can tell.
    pub async fn is_dropped(&self, snapshot: &Snapshot, commit: CommitId) -> Result<bool> {
        let Some(version) = snapshot.may_have_dropped else { return Ok(false) };
        let moment = (snapshot.repository, version, snapshot.purges);
        let is_enough = |it: &Reached| it.has_commit(commit);
        Ok(!self.reached_at(moment, &is_enough).await?.has_commit(commit))
    }

    /// Those of these files that are dropped, or that the repository lacks if it has had a squash.
    pub async fn dropped_among(&self, of: &Repository, files: &[Sha256]) -> Result<Vec<Sha256>> {
        if !of.was_squashed {
            return Ok(Vec::new());
        }
        let keys = (of.id.key::<MayHaveDropped>(), of.id.key::<Purges>());
        let (Some(dropped), purges) = self.metadata.get_together(keys).await? else {
            return Ok(Vec::new());
        };
        let moment = (of.id, dropped.version, purges.map(|it| it.version));
        let is_enough = |it: &Reached| files.iter().all(|file| it.files.contains(file));
        let mut reached = self.reached_at(moment, &is_enough).await?;
        if !is_enough(&reached) && !reached.short.is_empty() {
            tessera_runtime::charge(reached.bytes()).await;
            let Reached { files, short, .. } = Arc::make_mut(&mut reached);
            files.extend(self.pointed_to_by_inline(of.id, std::mem::take(short)).await?);
            self.memory.reached.insert(moment, reached.clone());
        }
        Ok(files.iter().copied().filter(|file| !reached.files.contains(file)).collect())
    }

    /// What the refs have reached since that moment. Unless what is remembered `is_enough`, that is all they reach now.
    async fn reached_at(
        &self,
        moment @ (repository, ..): Moment,
        is_enough: &(dyn Fn(&Reached) -> bool + Sync),
    ) -> Result<Arc<Reached>> {
        let load = || {
            let catalog = self.clone();
            async move {
                let refs = catalog.refs(repository).await?;
                catalog.reach(repository, &refs, Reached::default()).await.map(|it| Arc::new(it.0))
            }
        };
        let known = self.memory.reached.get_or_load_charged(&moment, load).await?;
        if is_enough(&known) {
            return Ok(known);
        }
        let refs = self.refs(repository).await?;
        if refs.iter().all(|(_, head)| known.has_commit(head.commit)) {
            return Ok(known);
        }
        tessera_runtime::charge(known.bytes()).await;
        let reached = Arc::new(self.reach(repository, &refs, Arc::unwrap_or_clone(known)).await?.0);
        self.memory.reached.insert(moment, reached.clone());
        Ok(reached)
    }
}
