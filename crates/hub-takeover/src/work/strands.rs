//! The job of copying one strand.

use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use tessera_catalog::RepositoryName;
use tessera_metadata::Transaction;
use tessera_store::{RepositoryId, Retired};
use tokio::time::Instant;

use super::{Ending, HeldJob, Task, Urgency};
use crate::import::{Course, IfRooted, Strand, StrandId, Wanted};
use crate::{Error, Migration, Result};

/// After this long a strand goes back into the queue, between two files, if others are waiting for a turn.
const QUANTUM: Duration = Duration::from_secs(10);
/// A worker that is short of work divides a strand that would otherwise last this much longer.
const WORTH_DIVIDING: Duration = Duration::from_secs(4);
/// A job says how many bytes it has left after a file, but no more often than this.
const REPORT_INTERVAL: Duration = Duration::from_secs(2);

#[tessera_runtime::boxed]
impl Migration {
    pub(super) async fn copy_strand(
        &self,
        lease: &HeldJob,
        name: &RepositoryName,
        repository: RepositoryId,
        id: StrandId,
    ) -> Result<Ending> {
        let key = Strand::key(repository, id);
        let strand = self.metadata.get(&key).await?;
        let is_alive = self.catalog.find(repository).await?.is_some();
        if let Some(strand) = strand.filter(|_| is_alive) {
            match self.copy_for_a_while(lease, name, repository, strand.value).await {
                Ok(Ending::Done) => {}
                Err(error) if error.is_overtaken() => {
                    // If the legacy repository has gone, this sets ours aside, and so ends the job.
                    self.names.reconcile(name).await?;
                    return Err(error);
                }
                unfinished => return unfinished,
            }
        }
        // A repository that is set aside needs its strands again if it returns.
        if !is_alive && self.metadata.get(&repository.key::<Retired>()).await?.is_none() {
            return Ok(Ending::Done);
        }
        let strands = self.metadata.scan(&repository.key::<Strand>(), None, 2).await?;
        let is_last = is_alive && strands.iter().all(|(other, _)| *other == key);
        let mut transaction = Transaction::new(key.partition());
        transaction.delete(&key);
        if is_last {
            self.queue.enqueue(&mut transaction, Task::Repository(name.clone()));
        }
        // Two that end together each see the other. So their jobs stay until they have looked again.
        if !(is_last && self.queue.finish_with(lease, &transaction).await?) {
            let _unconditional = self.metadata.commit(transaction).await?;
        }
        if is_last {
            lease.hand_on(Task::Repository(name.clone()));
        } else if is_alive && !self.importer.has_strands(repository).await? {
            self.queue.look_again(name).await?;
        }
        Ok(Ending::Done)
    }

    async fn copy_for_a_while(
        &self,
        lease: &HeldJob,
        name: &RepositoryName,
        repository: RepositoryId,
        strand: Strand,
    ) -> Result<Ending> {
        let began = Instant::now();
        let lacking = self.importer.lacking(repository, strand.files.clone()).await?;
        let (small, rest) = lacking.into_iter().partition(Wanted::is_small);
        let mut bad = match self.importer.copy_files(name, repository, small, IfRooted::Skip).await
        {
            Err(Error::BadFiles(named)) => named,
            copied => copied.map(|()| Vec::new())?,
        };
        let mut course = Course::new(&strand, rest);
        let (at_first, mut left) = (course.bytes(), course.bytes());
        let mut reported = began;
        loop {
            // The newest file goes first in any case, and shows how long the rest will take.
            let is_long = left < at_first
                && began.elapsed().mul_f64(left as f64 / (at_first - left) as f64) > WORTH_DIVIDING;
            let should_divide =
                is_long && bad.is_empty() && self.wants_work.load(Ordering::Relaxed);
            if should_divide && let Some(parts) = course.divided() {
                for part in parts {
                    self.importer
                        .store_strand(name, repository, &part, course.bytes_in(&part))
                        .await?;
                }
                self.metrics.divided_strands.inc();
                return Ok(Ending::Done);
            }
            let preferred = lease.demand().or(course.middle().filter(|_| should_divide));
            let Some(file) = course.next(preferred) else { break };
            // A turn that has met a bad file goes on, or it would meet only that one every time.
            if began.elapsed() > QUANTUM
                && bad.is_empty()
                && !self.wants_work.load(Ordering::Relaxed)
            {
                return Ok(Ending::After(Duration::ZERO));
            }
            // A pull may last far longer than its mark, so haste lasts to the end of the file.
            let highest = Mutex::new(Urgency::Ordinary);
            let haste = || {
                let mut highest = highest.lock();
                *highest = lease.urgency().max(*highest);
                *highest
            };
            match self.importer.copy_large(name, repository, &file, &haste, IfRooted::Skip).await {
                Err(Error::BadFiles(named)) => bad.extend(named),
                copied => left -= copied.map(|()| file.object.size)?,
            }
            if left == 0 || reported.elapsed() < REPORT_INTERVAL {
                continue;
            }
            reported = Instant::now();
            self.queue
                .amend(lease, |mut job| {
                    if let Task::Strand { bytes_left, .. } = &mut job.task {
                        *bytes_left = left;
                    }
                    Some(job)
                })
                .await?;
        }
        if bad.is_empty() { Ok(Ending::Done) } else { Err(Error::BadFiles(bad)) }
    }
}
