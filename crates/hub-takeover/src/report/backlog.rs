//! Whether the workers have anything left to do, at a cost that does not grow with the estate.

use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::TryStreamExt;
use futures::future::try_join_all;
use tessera_catalog::Catalog;
use tessera_metadata::{Key, Metadata, Versioned};
use tessera_migration::{Orders, Remaining};

use crate::work::queue::{Queue, awaits_strands};
use crate::work::{Job, Task};
use crate::{Result, Selection};

/// Tells whether any work is left, from the queue alone.
pub(crate) struct Backlog {
    pub(crate) metadata: Metadata,
    pub(crate) catalog: Catalog,
    pub(crate) orders: Arc<Orders>,
    pub(crate) queue: Arc<Queue>,
}

#[tessera_runtime::boxed]
impl Backlog {
    /// Whether workers have anything left to do for the selected repositories.
    pub(crate) async fn remaining(&self, selection: &Selection) -> Result<Remaining> {
        // The listing is looked at first, since it queues jobs in every partition.
        let control = self.orders.current().await?;
        if control.started.is_none() {
            return Ok(Remaining::NotStarted);
        }
        // A repository that was selected by name was queued without a listing.
        let by_name = |name| control.goals.names(name);
        let needs_listing = selection.repositories.is_empty()
            || !selection.accounts.is_empty()
            || !selection.repositories.iter().all(by_name);
        if needs_listing && control.listings_done < control.listings_asked {
            return Ok(Remaining::Work);
        }
        let (has_work, has_blocked) = (AtomicBool::new(false), AtomicBool::new(false));
        let is_moving = |job: &Job| {
            has_work.fetch_or(is_work(job), Ordering::Relaxed);
            has_blocked.fetch_or(is_work(job) && job.is_blocked(), Ordering::Relaxed);
            is_work(job) && !job.is_blocked() && !awaits_strands(job)
        };
        if self.any_job(selection, &is_moving).await? {
            return Ok(Remaining::Work);
        }
        if has_blocked.into_inner() {
            return Ok(Remaining::Blocked);
        }
        if has_work.into_inner() {
            return Ok(Remaining::Work);
        }
        if let Some(error) = self.unmatched(selection, |_| false).await?.pop() {
            return Err(error);
        }
        Ok(if control.goals.concern(selection) {
            Remaining::Nothing
        } else {
            Remaining::NotStarted
        })
    }

    /// Whether any job of the selected repositories is `wanted`.
    pub(crate) async fn any_job(
        &self,
        selection: &Selection,
        wanted: &(dyn Fn(&Job) -> bool + Sync),
    ) -> Result<bool> {
        // What the keys of these jobs start with, in any partition.
        let mut parts = Vec::from_iter(selection.accounts.iter().map(|it| format!("{it}\0")));
        parts.extend(selection.is_everything().then(String::new));
        let mut queues =
            Vec::from_iter(selection.repositories.iter().map(|it| self.queue.jobs_of(it)));
        // While there is work, a queue on the notices usually answers.
        if let Some(noticed) = self.queue.noticed_partitions().await?.pop_first() {
            queues.extend(parts.iter().map(|part| Key::new(noticed).with(part)));
        }
        let is_wanted = move |(_, job): (_, Versioned<Job>)| ready(wanted(&job.value));
        let (mut queues, mut at_once) = (queues.into_iter().peekable(), 1);
        while queues.peek().is_some() {
            let looks = queues.by_ref().take(at_once);
            let looks = looks.map(|queue| self.metadata.scan_all(queue).try_any(is_wanted));
            if try_join_all(looks).await?.contains(&true) {
                return Ok(true);
            }
            at_once = self.queue.partitions_at_once().min(at_once * 8);
        }
        for part in parts {
            if self.metadata.scan_partitions(part).try_flatten().try_any(is_wanted).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

fn is_work(job: &Job) -> bool {
    matches!(job.task, Task::Repository(_) | Task::Strand { .. } | Task::Sweep { .. })
}
