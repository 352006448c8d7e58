//! Packs that a takeover could not find: which files need them, and giving them up.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use tessera_chunking::{Hash, Sha256};
use tessera_metadata::Key;
use tessera_runtime::Throttle;
use tessera_store::{Manifest, PackRecord, RepositoryId, Retired, Root};

use crate::manifest::needs_of;
use crate::run::RECORDS_AT_ONCE;
use crate::{Collector, DamagedFile, Result};

impl Collector {
    /// Every file that needs one of `packs`, repository by repository.
    pub async fn files_needing(&self, packs: &BTreeSet<Hash>) -> Result<Vec<DamagedFile>> {
        if packs.is_empty() {
            return Ok(Vec::new());
        }
        let metadata = self.store.metadata();
        let roots = stream::iter(metadata.partitions())
            .flat_map(|partition| metadata.scan_all(Key::<Root>::new(partition)));
        let findings = roots.err_into().map_ok(|(key, root)| async move {
            Ok::<_, crate::Error>((
                Root::identify(&key),
                self.first_needed(&root.value.manifest, packs).await?,
            ))
        });
        let mut findings = findings.try_buffer_unordered(RECORDS_AT_ONCE).boxed();
        let mut harmed = BTreeMap::<RepositoryId, BTreeMap<Sha256, Hash>>::new();
        while let Some(((repository, sha256), pack)) = findings.try_next().await? {
            if let Some(pack) = pack {
                harmed.entry(repository).or_default().insert(sha256, pack);
            }
        }
        let mut named = Vec::new();
        for (repository, files) in harmed {
            if metadata.get(&repository.key::<Retired>()).await?.is_none() {
                named.extend(self.name_files(repository, files).await?);
            }
        }
        Ok(named)
    }

    /// Marks packs as damaged. No upload reuses them then, a new upload of a file heals it, and any
    /// object of theirs that turns up is kept for as long as a file needs it.
    pub async fn give_up(&self, packs: &BTreeSet<Hash>) -> Result<()> {
        let (store, metadata) = (&self.store, self.store.metadata());
        let mark = |pack| async move {
            if let Some(record) = metadata.get(&PackRecord::key(metadata, pack)).await? {
                store.report_damage(pack, &record.value.object).await?;
            }
            Ok(())
        };
        stream::iter(packs).map(Ok).try_for_each_concurrent(RECORDS_AT_ONCE, mark).await
    }

    async fn first_needed(
        &self,
        manifest: &Manifest,
        packs: &BTreeSet<Hash>,
    ) -> Result<Option<Hash>> {
        if let Manifest::Paged(pack) = manifest
            && packs.contains(pack)
        {
            return Ok(Some(*pack));
        }
        // A file whose manifest was swept had been purged, and needs nothing.
        let needs =
            needs_of(&self.store, manifest, &Throttle::new(None)).await?.unwrap_or_default();
        Ok(needs.chunks.into_keys().find(|pack| packs.contains(pack)))
    }

    async fn name_files(
        &self,
        id: RepositoryId,
        files: BTreeMap<Sha256, Hash>,
    ) -> Result<Vec<DamagedFile>> {
        let name = self.catalog.name_of(id).await?;
        let repository = name.map_or_else(|| id.to_string(), |name| name.to_string());
        let paths = self.catalog.paths_of(id, &files.keys().copied().collect::<Vec<_>>()).await?;
        let named = files.into_iter().map(|(sha256, pack)| DamagedFile {
            repository: repository.clone(),
            sha256,
            reference: paths.get(&sha256).map(|(found, _)| found.short().to_owned()),
            path: paths.get(&sha256).map(|(_, path)| path.clone()),
            problem: format!("pack {pack} was not found"),
        });
        Ok(named.collect())
    }
}
