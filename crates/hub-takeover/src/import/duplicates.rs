//! Finds the legacy repositories whose commits a duplicate has.
//!
//! Nothing records a duplicate's source, but both have the same first commit. Only a repository with commits
//! that lack git's objects needs to know, so a node reads the sources' first commits when one does.

use std::collections::BTreeMap;
use std::future::ready;
use std::sync::Arc;

use futures::TryStreamExt;
use tessera_catalog::{Commit, CommitId, Repository, RepositoryRecord};
use tessera_metadata::Metadata;
use tessera_runtime::Timestamp;
use tessera_store::RepositoryId;
use tokio::sync::Mutex;

use super::REQUESTS_AT_ONCE;
use crate::{Error, Result};

/// One node's memory of them.
#[derive(Clone, Default)]
pub(crate) struct Sources(Arc<Mutex<Index>>);

#[derive(Default)]
struct Index {
    /// The duplicates that were made before this have their sources here.
    begun: Timestamp,
    by_first_commit: BTreeMap<CommitId, Vec<Repository>>,
}

#[tessera_runtime::boxed]
impl Sources {
    /// The repositories that `ours` may have its commits from, as the hub knows them.
    pub(super) async fn of(
        &self,
        metadata: &Metadata,
        ours: &Repository,
    ) -> Result<Vec<Repository>> {
        let theirs = ours.as_on_the_hub();
        if theirs.authority.legacy_id().is_some() {
            return Ok(vec![theirs]);
        }
        let (firsts, made) = (first_commits(metadata, ours.id).await?, ours.created_at);
        // The commit with which it was created has that very time, so it is no duplicate.
        if firsts.is_empty() || firsts.iter().any(|it| it.1 == made) {
            return Ok(Vec::new());
        }
        let (index, metadata) = (self.0.clone(), metadata.clone());
        // The reading may outlast a request, and then serves the next.
        let search = tokio::spawn(async move {
            let mut index = index.lock().await;
            if index.begun <= made {
                *index = Index::read(&metadata).await?;
            }
            let found = firsts.iter().filter_map(|it| index.by_first_commit.get(&it.0));
            Ok(found.flatten().cloned().collect())
        });
        search.await.map_err(|_| Error::Overtaken)?
    }
}

impl Index {
    /// A deleted source counts for as long as its commits are stored.
    async fn read(metadata: &Metadata) -> Result<Self> {
        let (begun, found) =
            (Timestamp::now(), &parking_lot::Mutex::new(BTreeMap::<_, Vec<_>>::new()));
        let records = metadata.scan_table::<RepositoryRecord>().err_into::<Error>();
        let noting =
            records.try_for_each_concurrent(REQUESTS_AT_ONCE, |(key, record)| async move {
                let name = String::from_utf8_lossy(key.suffix()).parse()?;
                let source = Repository::read(&name, record).as_on_the_hub();
                if source.authority.is_switched() && source.authority.legacy_id().is_some() {
                    for (first, _) in first_commits(metadata, source.id).await? {
                        found.lock().entry(first).or_default().push(source.clone());
                    }
                }
                Ok(())
            });
        noting.await?;
        Ok(Self { begun, by_first_commit: std::mem::take(&mut *found.lock()) })
    }
}

/// The commits without a parent, with their dates.
#[tessera_runtime::boxed]
async fn first_commits(
    metadata: &Metadata,
    of: RepositoryId,
) -> Result<Vec<(CommitId, Timestamp)>> {
    let firsts =
        metadata.scan_all(of.key::<Commit>()).try_filter(|it| ready(it.1.value.parent.is_none()));
    Ok(firsts.map_ok(|(key, it)| (Commit::id_in(&key), it.value.date)).try_collect().await?)
}
