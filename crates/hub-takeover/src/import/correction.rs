//! Brings refs into line with commits whose files `verify` has corrected.
//!
//! A ref holds a copy of its commit's tree id, so that a read needs only one record. A correction
//! changes the commit first, and every round of `verify` then looks at every ref. So a round that
//! was interrupted between the two steps is completed by the next.
//!
//! Invariant (kept): no ref is moved to another commit.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use tessera_catalog::{Commit, Head, ImportedRef, Ref, RefName, RefsWritten};
use tessera_metadata::{Metadata, Record, Transaction, Versioned};
use tessera_store::RepositoryId;

use super::RepositoryImporter;
use crate::{Error, Result};

/// Returns the branches that users have committed to since they were imported with a wrong tree.
/// Those later commits were made from that tree, and are not changed.
pub(crate) async fn correct_refs(
    importer: &RepositoryImporter,
    repository: RepositoryId,
) -> Result<Vec<(RefName, Head)>> {
    let metadata = &importer.metadata;
    correct(metadata, repository, |Ref(head)| head.as_mut()).await?;
    let corrected = correct(metadata, repository, |ImportedRef(_, head, ..)| Some(head)).await?;
    if corrected.is_empty() {
        return Ok(Vec::new());
    }
    let now = BTreeMap::from_iter(importer.catalog.refs(repository).await?);
    let corrected = corrected.into_iter().map(|ImportedRef(name, head, ..)| (name, head));
    Ok(corrected.filter(|(name, head)| now.get(name).is_some_and(|now| now != head)).collect())
}

/// Corrects the head in each record of one table, and returns the records that were wrong.
async fn correct<R: Record + Send + 'static>(
    metadata: &Metadata,
    repository: RepositoryId,
    head_in: fn(&mut R) -> Option<&mut Head>,
) -> Result<Vec<R>> {
    let mut records: Vec<_> = metadata.scan_all(repository.key::<R>()).try_collect().await?;
    records.retain_mut(|(_, record)| head_in(&mut record.value).is_some());
    let heads = records.iter_mut().filter_map(|(_, record)| head_in(&mut record.value));
    let keys: Vec<_> = heads.map(|head| Commit::key(repository, head.commit)).collect();
    let (commits, mut corrected) = (metadata.get_many(&keys).await?, Vec::new());
    for ((key, Versioned { mut value, version }), commit) in records.into_iter().zip(commits) {
        let (Some(head), Some(commit)) = (head_in(&mut value), commit) else { continue };
        if head.tree != commit.value.tree {
            head.tree = commit.value.tree;
            let mut transaction = Transaction::new(key.partition());
            transaction.require(&key, Some(version));
            transaction.put(&key, &value);
            // It keeps its count of the refs that an import has yet to write.
            let written = metadata.get(&repository.key::<RefsWritten>()).await?;
            transaction
                .require(&repository.key::<RefsWritten>(), written.as_ref().map(|it| it.version));
            transaction.put(&repository.key(), &written.map(|it| it.value).unwrap_or_default());
            if !metadata.commit(transaction).await?.is_committed() {
                return Err(Error::Contended);
            }
            corrected.push(value);
        }
    }
    Ok(corrected)
}
