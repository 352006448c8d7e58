//! Finds the legacy repositories whose commits a duplicate has.
//!
//! Nothing records a duplicate's source, but both have the same first commit. Only a repository with commits
//! that lack git's objects needs to know, so a node reads the sources' first commits when one does. If no
//! source has it, any repository may be the source whose commits are no longer stored, and the hub is asked.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::sync::Arc;

use futures::{TryStreamExt, stream};
use tessera_catalog::{Authority, Commit, CommitId, Repository, RepositoryName, RepositoryRecord};
use tessera_metadata::Metadata;
use tessera_runtime::Timestamp;
use tessera_store::RepositoryId;
use tokio::sync::Mutex;

use super::REQUESTS_AT_ONCE;
use crate::switch::progress::Progress;
use crate::{Error, Result};

/// One node's memory of them.
#[derive(Clone, Default)]
pub(crate) struct Sources(Arc<Mutex<Index>>);

#[derive(Default)]
struct Index {
    /// The duplicates that were made before this have their sources here.
    begun: Timestamp,
    by_first_commit: BTreeMap<CommitId, Vec<Source>>,
    /// Those that have no commits here.
    cleared: Vec<Source>,
}

/// A legacy repository, and its copy.
#[derive(Clone)]
struct Source {
    name: RepositoryName,
    legacy_id: String,
    copy: RepositoryId,
}

impl Source {
    /// A record by which the hub is asked about it on behalf of its `duplicate`.
    fn record(self, duplicate: &Repository) -> Repository {
        let authority = Authority::Switched { legacy_id: Some(self.legacy_id) };
        let record = RepositoryRecord { id: self.copy, authority, ..duplicate.record.clone() };
        Repository { name: self.name, record, version: duplicate.version }
    }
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
            let found = Vec::from_iter(found.flatten().cloned());
            Result::<_>::Ok(if found.is_empty() { index.cleared.clone() } else { found })
        });
        let sources = search.await.map_err(|_| Error::Overtaken)??;
        Ok(sources.into_iter().map(|source| source.record(ours)).collect())
    }
}

impl Index {
    async fn read(metadata: &Metadata) -> Result<Self> {
        let (begun, mut sources, mut named) = (Timestamp::now(), Vec::new(), BTreeSet::new());
        let mut records = metadata.scan_table::<RepositoryRecord>();
        while let Some((key, record)) = records.try_next().await? {
            let name = String::from_utf8_lossy(key.suffix()).parse()?;
            let it = Repository::read(&name, record).as_on_the_hub();
            let Some(legacy_id) = it.authority.legacy_id().map(str::to_owned) else { continue };
            named.insert(legacy_id.clone());
            if it.authority.is_switched() {
                sources.push(Source { copy: it.id, name: it.name, legacy_id });
            }
        }
        // These records outlast the reuse of a name.
        let mut copies = metadata.scan_table::<Progress>();
        while let Some((key, progress)) = copies.try_next().await? {
            let Progress { repository: copy, legacy_id, .. } = progress.value;
            if !named.contains(&legacy_id) {
                let name = String::from_utf8_lossy(key.suffix()).parse()?;
                sources.push(Source { name, legacy_id, copy });
            }
        }
        let index = &parking_lot::Mutex::new(Self { begun, ..Self::default() });
        let sources = stream::iter(sources.into_iter().map(Result::<_>::Ok));
        let noting = sources.try_for_each_concurrent(REQUESTS_AT_ONCE, |source| async move {
            let firsts = first_commits(metadata, source.copy).await?;
            let mut index = index.lock();
            index.cleared.extend(firsts.is_empty().then(|| source.clone()));
            for (first, _) in firsts {
                index.by_first_commit.entry(first).or_default().push(source.clone());
            }
            Ok(())
        });
        noting.await?;
        Ok(std::mem::take(&mut *index.lock()))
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
