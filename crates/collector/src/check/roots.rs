//! Compares roots with the records of their packs, and names those that are not whole.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt};
use tessera_chunking::{Hash, Sha256};
use tessera_formats::{ChunkSet, MAX_PACK_CHUNKS};
use tessera_metadata::{Key, Partition, Versioned};
use tessera_store::{Manifest, PackRecord, RepositoryId, Retired, Root};

use super::{Check, Damage, DamagedFile, NAMED_FILES};
use crate::Result;
use crate::manifest::{Needs, needs_of};
use crate::partitions::RECORDS_AT_ONCE;

/// The most damaged files that a partition's record names. It must fit a transaction.
const RECORDED_PER_PARTITION: usize = 200;

struct Finding {
    repository: RepositoryId,
    sha256: Sha256,
    problem: String,
}

/// What is wrong with a root.
struct Problem {
    text: String,
    /// The pack that fails it, and the chunks that it needs from that pack.
    lacking: Option<(Hash, ChunkSet)>,
}

#[tessera_runtime::boxed]
impl Check<'_> {
    /// Checks a partition's roots, and records the result. Returns how many there were, too.
    pub(super) async fn roots_in(&self, partition: Partition) -> Result<(u64, Damage)> {
        let roots = self.metadata().scan_all(Key::<Root>::new(partition)).err_into();
        let verdicts = roots.map_ok(|(key, root)| self.root(key, root));
        let mut verdicts = verdicts.try_buffered(RECORDS_AT_ONCE).boxed();
        let (mut files, mut damage, mut findings) = (0, Damage::default(), Vec::new());
        while let Some(finding) = verdicts.try_next().await? {
            files += 1;
            damage.count += u64::from(finding.is_some());
            findings.extend(finding.filter(|_| findings.len() < NAMED_FILES));
        }
        for findings in findings.chunk_by(|a, b| a.repository == b.repository) {
            damage.files.extend(self.name(findings).await?);
        }

        let key = Key::<Damage>::new(partition);
        let first = damage.files.iter().take(RECORDED_PER_PARTITION).cloned().collect();
        let record = Damage { count: damage.count, files: first };
        if self.metadata().get(&key).await?.map(|known| known.value).unwrap_or_default() != record {
            self.metadata().put(&key, &record).await?;
        }
        Ok((files, damage))
    }

    async fn root(&self, key: Key<Root>, mut root: Versioned<Root>) -> Result<Option<Finding>> {
        let (repository, sha256) = Root::identify(&key);
        let mut tried = BTreeSet::new();
        while let Some(Problem { text: problem, lacking }) =
            self.problem(&sha256, &root.value).await?
        {
            // It may have been purged and swept, or healed, while we were looking.
            let keys = (&key, repository.key::<Retired>());
            let (now, retired) = self.metadata().get_together(keys).await?;
            match (now, retired.filter(|it| !it.value.is_fence)) {
                (None, _) | (_, Some(_)) => break,
                (Some(now), None) if now.version != root.version => root = now,
                (Some(_), None) => match lacking {
                    // Another root's check may have recovered the pack, so we look again either way.
                    Some((pack, needed)) if tried.insert(pack) => {
                        self.recover_for_root(&pack, &needed).await?
                    }
                    _ => return Ok(Some(Finding { repository, sha256, problem })),
                },
            }
        }
        Ok(None)
    }

    async fn problem(&self, sha256: &Sha256, root: &Root) -> Result<Option<Problem>> {
        if let Manifest::Embedded(bytes) = &root.manifest {
            let problem = Problem { text: "its bytes have changed".into(), lacking: None };
            return Ok((Sha256::of(bytes) != *sha256).then_some(problem));
        }
        let needs = match needs_of(&self.collector.store, &root.manifest, self.throttle).await? {
            Ok(Needs { chunks, cost }) => {
                self.effort.add_records(1 + chunks.len() as u64);
                self.effort.add_requests(cost.manifests, cost.manifest_bytes);
                chunks
            }
            Err(lacking) => {
                let (pack, all) = (lacking.pack(), ChunkSet::all(MAX_PACK_CHUNKS));
                let text = format!("manifest {pack} cannot be read");
                return Ok(Some(Problem { text, lacking: Some((pack, all)) }));
            }
        };
        let keys: Vec<_> =
            needs.keys().map(|pack| PackRecord::key(self.metadata(), pack)).collect();
        for ((pack, chunks), record) in needs.iter().zip(self.metadata().get_many(&keys).await?) {
            let lost = self.lost_among(*pack, chunks, record).await?;
            if lost > 0 {
                let text = format!("{lost} of its chunks in pack {pack} cannot be read");
                return Ok(Some(Problem { text, lacking: Some((*pack, chunks.clone())) }));
            }
        }
        Ok(None)
    }

    /// Recovers chunks that a root needs and that no record promises. The first pass has already
    /// tried those that a record does promise.
    async fn recover_for_root(&self, pack: &Hash, needed: &ChunkSet) -> Result<()> {
        let record = self.metadata().get(&PackRecord::key(self.metadata(), pack)).await?;
        let is_promised = record.is_some_and(|Versioned { value: record, .. }| {
            record.present.contains_all(&needed.intersection(&record.all_chunks()))
        });
        if !is_promised {
            self.recover(pack, needed).await?;
        }
        Ok(())
    }

    /// A damaged pack harms only the files that need the chunks that are lost.
    async fn lost_among(
        &self,
        pack: Hash,
        needed: &ChunkSet,
        mut record: Option<Versioned<PackRecord>>,
    ) -> Result<usize> {
        while let Some(seen) = record {
            if !seen.value.damaged {
                return Ok(needed.difference(&seen.value.present).len());
            }
            let sound = seen.value.present.difference(&self.lost_chunks(pack, &seen).await?);
            record = self.metadata().get(&PackRecord::key(self.metadata(), &pack)).await?;
            if record.as_ref().is_some_and(|now| now.version == seen.version) {
                return Ok(needed.difference(&sound).len());
            }
        }
        Ok(needed.len())
    }

    /// Puts the findings in one repository into its users' terms.
    async fn name(&self, findings: &[Finding]) -> Result<Vec<DamagedFile>> {
        let (catalog, id) = (&self.collector.catalog, findings[0].repository);
        let name =
            catalog.name_of(id).await?.map_or_else(|| id.to_string(), |name| name.to_string());
        let files: Vec<_> = findings.iter().map(|finding| finding.sha256).collect();
        let paths = catalog.paths_of(id, &files).await?;
        let named = findings.iter().map(|Finding { sha256, problem, .. }| DamagedFile {
            repository: name.clone(),
            sha256: *sha256,
            reference: paths.get(sha256).map(|(found, _)| found.short().to_owned()),
            path: paths.get(sha256).map(|(_, path)| path.clone()),
            problem: problem.clone(),
        });
        Ok(named.collect())
    }
}
