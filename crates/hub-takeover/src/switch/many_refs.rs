//! Keeps a seal short for a repository with thousands of refs, by reading the imported ones before it.
//!
//! Invariant (kept): refs that were read before a seal are used only if [`RefsWritten`] has, under the
//! seal, the version that it had before they were read. Every transaction that changes an imported ref
//! writes that record. So they are just what a scan under the seal would give.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use tessera_catalog::{CommitId, Head, ImportedRef, RefName, RefsWritten};
use tessera_metadata::{Metadata, Version, Versioned};
use tessera_store::RepositoryId;

use crate::Result;

/// Fewer refs than this come in one page, which a seal can wait for.
pub(crate) const MANY_REFS: usize = 500;

type Refs<Target> = Vec<(RefName, Target)>;
pub(crate) type ImportedRefs = BTreeMap<RefName, Versioned<ImportedRef>>;

/// A repository's imported refs, read while it was not sealed.
pub(crate) struct EarlyRefs {
    repository: RepositoryId,
    refs: ImportedRefs,
    written: Option<Version>,
}

#[tessera_runtime::boxed]
impl EarlyRefs {
    pub(crate) async fn read(metadata: &Metadata, id: RepositoryId) -> Result<Self> {
        let written = version_written(metadata, id).await?;
        Ok(Self { repository: id, refs: scan_imported(metadata, id).await?, written })
    }

    /// The imported refs as they are now. They are read again only if one has been written.
    pub(crate) async fn now(self, metadata: &Metadata) -> Result<ImportedRefs> {
        match version_written(metadata, self.repository).await? == self.written {
            true => Ok(self.refs),
            false => scan_imported(metadata, self.repository).await,
        }
    }
}

pub(crate) async fn scan_imported(metadata: &Metadata, id: RepositoryId) -> Result<ImportedRefs> {
    let records = metadata.scan_all(id.key::<ImportedRef>());
    Ok(records.map_ok(|(_, found)| (found.value.0.clone(), found)).try_collect().await?)
}

/// Divides listed refs into those that stand where they were imported, and those that must be
/// imported. The first have their history here, so nothing need be looked up for them. A few refs
/// are all imported, which takes one read.
pub(crate) fn divide(
    listed: &[(RefName, CommitId)],
    imported: &ImportedRefs,
) -> (Refs<Head>, Refs<CommitId>) {
    if listed.len() < MANY_REFS {
        return (Vec::new(), listed.to_vec());
    }
    let (mut unmoved, mut others) = (Vec::new(), Vec::new());
    for (name, id) in listed {
        match imported.get(name).map(|it| it.value.1).filter(|head| head.commit == *id) {
            Some(head) => unmoved.push((name.clone(), head)),
            None => others.push((name.clone(), *id)),
        }
    }
    (unmoved, others)
}

async fn version_written(metadata: &Metadata, id: RepositoryId) -> Result<Option<Version>> {
    Ok(metadata.get(&id.key::<RefsWritten>()).await?.map(|found| found.version))
}
