//! Large files that the legacy hub cannot give, and that the operator gives up by waiving `missing-file`.
//!
//! Invariant (kept): a waiver covers only the files that were being named when it was given. Each is
//! tried once more, and gets its tombstone only after the switch. Until then the hub may find it again.

use std::collections::BTreeSet;

use futures::TryStreamExt;
use tessera_catalog::MissingFile;
use tessera_chunking::Sha256;
use tessera_metadata::{FormatLevel, MAX_OPERATIONS, Transaction};
use tessera_store::{RepositoryId, Root};

use crate::import::RepositoryImporter;
use crate::{Reason, Result};

/// The missing files of one repository.
pub(crate) struct MissingFiles<'a> {
    importer: &'a RepositoryImporter,
    repository: RepositoryId,
}

#[tessera_runtime::boxed]
impl<'a> MissingFiles<'a> {
    pub(crate) fn of(importer: &'a RepositoryImporter, repository: RepositoryId) -> Self {
        Self { importer, repository }
    }

    /// Gives up the uncopied files that these problems name. Returns whether there were any.
    pub(crate) async fn give_up(&self, mut problems: Vec<String>) -> Result<bool> {
        let Self { importer, repository } = *self;
        importer.metadata.require_format(FormatLevel::TWO).await?;
        // The others may be a passing outage, so they are meant only if nothing else can be.
        let is_missing = |problem: &String| problem.starts_with(Reason::MissingFile.name());
        if problems.iter().any(is_missing) {
            problems.retain(is_missing);
        }
        // A small file is named before it has a strand, so only its problem tells of it.
        let mut files = BTreeSet::new();
        for sha256 in Vec::from_iter(problems.iter().filter_map(|problem| hash_in(problem))) {
            let root = importer.metadata.get(&Root::key(repository, &sha256)).await?;
            files.extend(root.is_none().then_some(sha256));
        }
        for batch in Vec::from_iter(&files).chunks(MAX_OPERATIONS) {
            let mut transaction = Transaction::new(repository.partition());
            importer.store.require_alive(&mut transaction, repository);
            for sha256 in batch {
                transaction.put(&MissingFile::key(repository, sha256), &MissingFile(**sha256));
            }
            let _deleted_if_it_conflicts = importer.metadata.commit(transaction).await?;
        }
        Ok(!files.is_empty())
    }

    /// Whether this file was given up, and has been neither copied nor uploaded since.
    pub(crate) async fn contains(&self, sha256: &Sha256) -> Result<bool> {
        let keys = (MissingFile::key(self.repository, sha256), Root::key(self.repository, sha256));
        Ok(matches!(self.importer.metadata.get_together(keys).await?, (Some(_), None)))
    }

    /// Every file of which that is true.
    pub(crate) async fn all(&self) -> Result<Vec<Sha256>> {
        let marks = self.importer.metadata.scan_all(self.repository.key::<MissingFile>());
        let mut files = Vec::new();
        for sha256 in marks.map_ok(|(_, file)| file.value.0).try_collect::<Vec<_>>().await? {
            files.extend(self.contains(&sha256).await?.then_some(sha256));
        }
        Ok(files)
    }

    /// Gives them tombstones, as if they had been purged. Call it only after the switch.
    pub(crate) async fn bury(&self) -> Result<()> {
        Ok(self.importer.store.purge_unless_stored(self.repository, &self.all().await?).await?)
    }
}

/// The hash that follows a file's path. It is the last, since the path may hold any text.
fn hash_in(problem: &str) -> Option<Sha256> {
    problem.rsplit_once(" (SHA-256 ")?.1.split_once(')')?.0.parse().ok()
}
