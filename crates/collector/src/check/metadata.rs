//! Checks the metadata itself: the engine's structures, every record's checksum, and the catalog.

use futures::{StreamExt, TryStreamExt, stream};
use tessera_catalog::Flaw;
use tessera_metadata::Partition;

use super::{Check, CheckReport, Damage, DamagedFile, NAMED_FILES, PARTITIONS_AT_ONCE};
use crate::Result;
use crate::steps::patiently;

#[tessera_runtime::boxed]
impl Check<'_> {
    /// Damage to the engine or to a record is an error, because nothing read afterwards could be
    /// trusted. What the catalog lacks is reported.
    pub(super) async fn all_metadata(&self) -> Result<CheckReport> {
        let (settings, metadata) = (&self.collector.settings, self.metadata());
        let done = self.progress.lock().sound_metadata.clone();
        if done.is_empty() {
            patiently(settings, || async { Ok(metadata.check_structure().await?) }).await?;
        }
        let in_partition = |partition| patiently(settings, move || self.metadata_in(partition));
        let all: Vec<_> =
            metadata.partitions().filter(|it| !done.contains(it)).map(in_partition).collect();
        let mut findings = stream::iter(all).buffered(PARTITIONS_AT_ONCE);
        let mut report = CheckReport::default();
        while let Some((damage, broken_refs)) = findings.try_next().await? {
            report.damage.add(damage);
            let room = NAMED_FILES - report.broken_refs.len();
            report.broken_refs.extend(broken_refs.into_iter().take(room));
        }
        // Every record has now been read, so replicas that differ have been seen to.
        patiently(settings, || async { Ok(metadata.confirm_current().await?) }).await?;
        Ok(report)
    }

    async fn metadata_in(&self, partition: Partition) -> Result<(Damage, Vec<String>)> {
        self.effort.add_records(self.metadata().check_records(partition).await?);
        let (mut files, mut broken_refs) = (Vec::new(), Vec::new());
        for (repository, name, flaw) in self.collector.catalog.check(partition).await? {
            let mut broken = |what| broken_refs.push(format!("{repository} {name}: {what}"));
            match flaw {
                Flaw::NoCommit(commit) => broken(format!("commit {commit} is missing")),
                Flaw::NoTree(commit) => broken(format!("the tree of {commit} is incomplete")),
                Flaw::BadGitObject(id) => broken(format!("git object {id} is missing or damaged")),
                Flaw::Undercounted(key) => {
                    broken(format!("the file of {key:?} counts too few keys"))
                }
                Flaw::NoRoot { path, sha256 } => files.push(DamagedFile {
                    repository,
                    sha256,
                    reference: Some(name.short().to_owned()),
                    path: Some(path),
                    problem: "it has no root, and was not purged".into(),
                }),
            }
        }
        if files.is_empty() && broken_refs.is_empty() {
            self.progress.lock().sound_metadata.insert(partition);
            self.save_if_due().await;
        }
        Ok((Damage { count: files.len() as u64, files }, broken_refs))
    }
}
