//! Large files that the legacy hub cannot give, and that the operator gives up by waiving `missing-file`.
//!
//! Invariant (kept): a waiver covers only the files that were being named when it was given. Each is
//! tried once more, and gets its tombstone only after the switch. Until then the hub may find it again,
//! and afterwards `verify` asks for it.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use tessera_catalog::{MissingFile, RepositoryName};
use tessera_chunking::{Sha256, Sha256Hasher};
use tessera_legacy::Object;
use tessera_metadata::{MAX_OPERATIONS, Transaction};
use tessera_store::{DeclaredFile, Origin, RepositoryId, Root, WriteOptions};

use crate::import::RepositoryImporter;
use crate::import::outage::serves_other_files;
use crate::{Obstacle, Reason, Result};

const ASKED_AT_ONCE: usize = 8;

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

    /// What speaks against leaving them behind: the hub has one after all, or it serves nothing, as
    /// when its storage is not mounted. `name` is the repository's on the hub.
    pub(crate) async fn doubts(&self, name: &RepositoryName) -> Result<Vec<Obstacle>> {
        let files = self.all().await?;
        let Some(&first) = files.first() else { return Ok(Vec::new()) };
        let mut doubts = Vec::from_iter(self.found(name, &files).await?.iter().map(|it| {
            format!(
                "{} was given up, and the legacy hub serves it again. `tessera migrate waive {name} \
                 missing-file --withdraw` copies it",
                it.sha256
            )
        }));
        if doubts.is_empty() && !serves_other_files(&self.importer.lookups, name, first).await {
            doubts.push(format!(
                "{} files were given up, but the legacy hub serves no other either: see that its \
                 storage is mounted",
                files.len()
            ));
        }
        Ok(Vec::from_iter(doubts.into_iter().map(|it| Obstacle::new(Reason::MissingFile, it))))
    }

    /// Copies those that the hub serves again, in place of their tombstones. Returns whether there were any.
    pub(crate) async fn fetch_found(&self, name: &RepositoryName) -> Result<bool> {
        let found = self.found(name, &self.all().await?).await?;
        for &object in &found {
            let claim = DeclaredFile { size: object.size, sha256: Some(object.sha256) };
            let options = WriteOptions { like: Vec::new(), origin: Origin::User, inline: false };
            let body = self.importer.legacy.download(name, object, 0..object.size);
            self.importer.store.write(self.repository, claim, options, body).await?;
        }
        Ok(!found.is_empty())
    }

    /// Those of these files for which the hub gives the right bytes.
    async fn found(&self, name: &RepositoryName, files: &[Sha256]) -> Result<Vec<Object>> {
        let hub = &self.importer.legacy;
        let offered = files.iter().zip(hub.sizes(name, files).await?);
        let offered = offered.filter_map(|(&sha256, size)| Some(Object { sha256, size: size? }));
        let reads = stream::iter(Vec::from_iter(offered)).map(|object| async move {
            let (mut body, mut hasher) =
                (hub.download(name, object, 0..object.size), Sha256Hasher::new());
            while let Some(piece) = body.try_next().await.ok()? {
                hasher.update(&piece);
            }
            (hasher.finish() == object.sha256).then_some(object)
        });
        Ok(reads.buffered(ASKED_AT_ONCE).filter_map(std::future::ready).boxed().collect().await)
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
