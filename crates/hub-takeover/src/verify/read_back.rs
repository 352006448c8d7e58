//! Sees to it that each of a repository's files has been read back, and shares a large repository's
//! reading among workers.
//!
//! The job that compares the repository queues the files that lack a valid record as jobs of their
//! own, and waits for those. They leave nothing but records (`file_reader.rs`). The first job then
//! looks at the records again, and itself reads every file that still has none. So no verdict rests
//! on a queued job having run.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tessera_catalog::{CommitId, File, ReadBack, Repository};
use tessera_chunking::Sha256;
use tessera_legacy::Object;
use tessera_metadata::Transaction;
use tessera_runtime::fault;
use tessera_store::RepositoryId;
use tokio::time::{Instant, sleep};

use super::Verifier;
use super::file_reader::{FileReader, Reading};
use super::verdict::{Round, Verdict};
use crate::import::{IfRooted, Wanted};
use crate::keys::partition_of;
use crate::switch::missing_files::MissingFiles;
use crate::switch::waiver::Judged;
use crate::work::{QUEUED_AT_ONCE, Task};
use crate::{Error, Obstacle, Reason, Result};

const FILES_AT_ONCE: usize = 4;
/// The most files in one job, and for one [`FileReader`].
const BATCH_FILES: usize = 64;
/// A job gets files until it has this much, unless that would make more than [`USUAL_MOST_JOBS`].
const BATCH_BYTES: u64 = 8 << 20;
const USUAL_MOST_JOBS: u64 = 4096;
/// Up to this much is read on the spot, since jobs would cost more than they could save.
const ON_THE_SPOT_BYTES: u64 = 32 << 20;
const SHORTEST_POLL: Duration = Duration::from_millis(20);
const LONGEST_POLL: Duration = Duration::from_secs(5);

/// A file to read back, and one place at which the legacy hub has it.
#[derive(Clone)]
pub(super) struct Content {
    pub(super) path: String,
    pub(super) commit: Option<CommitId>,
    pub(super) file: File,
}

pub(super) type Contents = BTreeMap<Sha256, Content>;
/// What is wrong with each of some files.
pub(super) type Faults = BTreeMap<Sha256, String>;

#[tessera_runtime::boxed]
impl Verifier {
    /// A file that fails is copied again, while the legacy hub still has it.
    pub(super) async fn read_all_back(
        &self,
        ours: &Repository,
        contents: Contents,
        verdict: &mut Verdict,
    ) -> Result<()> {
        verdict.judged.extend(contents.keys().map(|sha256| (ours.id, *sha256)));
        let files = contents.values().map(|content| content.file).collect();
        for (sha256, mut fault) in self.find_faulty(ours, files, verdict).await? {
            let content = &contents[&sha256];
            if self.copy_again(ours, content).await.is_ok() {
                fault += "; it has now been copied again, so the next round may pass";
            }
            verdict.problems.push(format!("{} (SHA-256 {sha256}): {fault}", content.path));
        }
        Ok(())
    }

    /// Counts in `verdict` the files that are sound, and says what is wrong with the others.
    pub(super) async fn find_faulty(
        &self,
        ours: &Repository,
        mut left: Vec<File>,
        verdict: &mut Verdict,
    ) -> Result<Faults> {
        let round = self.round_record(verdict.round).await?;
        let is_large = |files: &[File]| bytes_of(files) > ON_THE_SPOT_BYTES;
        if is_large(&left) {
            // An interrupted attempt may have left jobs, which are still reading.
            self.await_read_backs(ours, &round).await?;
            left = self.without_valid_records(ours.id, left, &round, verdict).await?;
        }
        // Jobs give up during a long outage, so what is left is shared again for as long as that helps.
        let mut shared = usize::MAX;
        while is_large(&left) && left.len() < shared {
            shared = left.len();
            fault::gate("verify-before-sharing").await;
            self.queue_read_backs(ours, &left).await?;
            self.await_read_backs(ours, &round).await?;
            left = self.without_valid_records(ours.id, left, &round, verdict).await?;
        }
        let mut faults = Faults::new();
        for batch in left.chunks(BATCH_FILES) {
            faults.extend(self.read_here(ours, batch.to_vec(), &round, verdict).await?);
        }
        Ok(faults)
    }

    /// The job of reading a few files for whichever round is the latest. It reports nothing.
    pub(crate) async fn read_batch_back(
        &self,
        repository: RepositoryId,
        files: &[File],
    ) -> Result<()> {
        let round = self.round_record(self.orders.recent().await?.rounds_asked).await?;
        let reader = &FileReader::new(self, repository, &round);
        let are_small = files.iter().all(|file| file.size <= BATCH_BYTES / FILES_AT_ONCE as u64);
        let reads = stream::iter(files.to_vec()).map(|file| reader.read(file));
        let reads = reads.buffered(if are_small { FILES_AT_ONCE } else { 1 });
        reads.map_ok(drop).boxed().try_collect().await
    }

    /// Counts in `verdict` the files whose records vouch for them, and returns the others.
    async fn without_valid_records(
        &self,
        repository: RepositoryId,
        files: Vec<File>,
        round: &Round,
        verdict: &mut Verdict,
    ) -> Result<Vec<File>> {
        let mut left = Vec::new();
        for batch in files.chunks(BATCH_FILES) {
            let reader = &FileReader::new(self, repository, round);
            let keys: Vec<_> =
                batch.iter().map(|it| ReadBack::key(repository, it.sha256)).collect();
            let records = batch.iter().zip(self.metadata.get_many(&keys).await?);
            let checks = records.map(|(file, record)| async move {
                let Some(record) = record.map(|it| it.value) else { return Ok(None) };
                Ok::<_, Error>(reader.is_vouched_for(*file, &record).await?.then_some(record))
            });
            let checks = stream::iter(Vec::from_iter(checks)).buffered(FILES_AT_ONCE);
            let valid: Vec<_> = checks.boxed().try_collect().await?;
            for (file, record) in batch.iter().zip(valid) {
                match record {
                    Some(it) => verdict.add_file(file.size, round, it.round, it.began),
                    None => left.push(*file),
                }
            }
        }
        Ok(left)
    }

    async fn queue_read_backs(&self, ours: &Repository, files: &[File]) -> Result<()> {
        let partition = partition_of(&self.catalog, &ours.name);
        for batches in batches(files).chunks(QUEUED_AT_ONCE) {
            let mut transaction = Transaction::new(partition);
            for files in batches.iter().cloned() {
                let task = Task::ReadBack { name: ours.name.clone(), repository: ours.id, files };
                self.queue.enqueue(&mut transaction, task);
            }
            let _unconditional = self.metadata.commit(transaction).await?;
        }
        Ok(self.queue.announce([partition].into()).await?)
    }

    async fn await_read_backs(&self, ours: &Repository, round: &Round) -> Result<()> {
        let (began, jobs) = (Instant::now(), self.queue.read_backs_of(&ours.name));
        while !self.metadata.scan(&jobs, None, 1).await?.is_empty() {
            if self.orders.recent().await?.rounds_asked > round.number {
                return Err(Error::Superseded);
            }
            sleep((began.elapsed() / 32).clamp(SHORTEST_POLL, LONGEST_POLL)).await;
        }
        Ok(())
    }

    async fn read_here(
        &self,
        ours: &Repository,
        files: Vec<File>,
        round: &Round,
        verdict: &mut Verdict,
    ) -> Result<Faults> {
        let (reader, mut faults) = (&FileReader::new(self, ours.id, round), Faults::new());
        let reads = stream::iter(files.clone()).map(|file| reader.read(file));
        let readings: Vec<_> = reads.buffered(FILES_AT_ONCE).boxed().try_collect().await?;
        for (file, reading) in files.iter().zip(readings) {
            match reading {
                Reading::Sound(read_in, at) => verdict.add_file(file.size, round, read_in, at),
                Reading::Faulty(_)
                    if MissingFiles::of(&self.importer, ours.id).contains(&file.sha256).await? =>
                {
                    let detail = format!("the file with SHA-256 {} was not copied", file.sha256);
                    let waived = vec![Obstacle::new(Reason::MissingFile, detail)];
                    verdict.add(Judged { standing: Vec::new(), waived });
                }
                // A purge may come at any time, so it is looked for last.
                Reading::Faulty(_) if self.store.purged(ours.id, &[file.sha256]).await?[0] => {}
                Reading::Faulty(fault) => _ = faults.insert(file.sha256, fault),
            }
        }
        Ok(faults)
    }

    async fn copy_again(&self, ours: &Repository, content: &Content) -> Result<()> {
        let Content { path, commit, file } = content;
        if let Some(commit) = commit.filter(|_| !file.lfs) {
            return self.importer.copy_inline(ours, commit, path, file.blob).await.map(drop);
        }
        let object = Object { sha256: file.sha256, size: file.size };
        let wanted = Wanted { object, path: path.clone(), like: Vec::new() };
        self.importer.copy_files(&ours.name, ours.id, vec![wanted], IfRooted::Heal).await
    }
}

/// Sizes come from pointers, which may state any number.
fn bytes_of(files: &[File]) -> u64 {
    files.iter().fold(0, |sum, file| sum.saturating_add(file.size))
}

/// Divides files into jobs of about equal size. A file that is larger than that is a job by itself.
fn batches(files: &[File]) -> Vec<Vec<File>> {
    let most_bytes = BATCH_BYTES.max(bytes_of(files) / USUAL_MOST_JOBS);
    let (mut batches, mut bytes) = (Vec::<Vec<File>>::new(), 0u64);
    for file in files {
        bytes = bytes.saturating_add(file.size);
        match batches.last_mut() {
            Some(last) if last.len() < BATCH_FILES && bytes <= most_bytes => last.push(*file),
            _ => {
                batches.push(vec![*file]);
                bytes = file.size;
            }
        }
    }
    batches
}
