//! How far the migration has come, and what is in its way.

use std::future::ready;

use futures::TryStreamExt;
use futures::future::try_join_all;
use tessera_catalog::{Error as CatalogError, RepositoryName};
use tessera_metadata::{Key, Versioned};
use tessera_migration::{Phase, Remaining, RepositoryStatus, Stage, Status};

use super::census::Facts;
use crate::work::{Job, Task};
use crate::{Goal, Migration, Result, Selection};

const ACCOUNTS_SHOWN: usize = 50;

impl Migration {
    /// Whether workers have anything left to do for the selected repositories.
    pub async fn remaining(&self, selection: &Selection) -> Result<Remaining> {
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
        let is_moving = |job: &Job| is_work(job) && !job.is_blocked() && !job.awaits_strands();
        Ok(if !self.any_job(selection, is_work).await? {
            if let Some(error) = self.unmatched(selection, |_| false).await?.pop() {
                return Err(error);
            }
            if control.goals.concern(selection) {
                Remaining::Nothing
            } else {
                Remaining::NotStarted
            }
        } else if !self.any_job(selection, is_moving).await?
            && self.any_job(selection, |job| is_work(job) && job.is_blocked()).await?
        {
            Remaining::Blocked
        } else {
            Remaining::Work
        })
    }

    /// Whether any job of the selected repositories is `wanted`.
    pub(crate) async fn any_job(
        &self,
        selection: &Selection,
        wanted: fn(&Job) -> bool,
    ) -> Result<bool> {
        // What the keys of these jobs start with, in any partition.
        let mut parts = Vec::from_iter(selection.accounts.iter().map(|it| format!("{it}\0")));
        parts.extend(selection.is_everything().then(String::new));
        let mut queues = Vec::from_iter(selection.repositories.iter().map(|it| self.jobs_of(it)));
        // While there is work, a queue on the board usually answers.
        if let Some(noticed) = self.noticed_partitions().await?.pop_first() {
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
            at_once = self.partitions_at_once().min(at_once * 2);
        }
        for part in parts {
            if self.metadata.scan_partitions(part).try_flatten().try_any(is_wanted).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The whole migration, with the share of one account or of those with the most left to do.
    /// A large estate is counted afresh only with `recount`.
    pub async fn status(&self, account: Option<&str>, recount: bool) -> Result<Status> {
        let (remaining, control) =
            (self.remaining(&Selection::default()).await?, self.orders.current().await?);
        let census = self.census(remaining, &control, recount).await?;
        let total = census.total;
        let phase = match remaining {
            Remaining::NotStarted => Phase::NotStarted,
            Remaining::Work | Remaining::Blocked if control.paused => Phase::Paused,
            Remaining::Work | Remaining::Blocked => Phase::Running,
            Remaining::Nothing if total.unswitched() > 0 => Phase::Idle,
            Remaining::Nothing if control.hub_is_released() => Phase::Verified,
            Remaining::Nothing => Phase::Switched,
        };
        let (then, copied_then) = census.readings[0];
        let milliseconds = census.counted_at.0.saturating_sub(then.0).max(1);
        let rate =
            total.copied_bytes().saturating_sub(copied_then) as f64 * 1e3 / milliseconds as f64;
        let bytes_per_second = if phase == Phase::Running { rate as u64 } else { 0 };
        let unsized_bytes = total.legacy.saturating_mul(total.found_bytes / total.sized.max(1));
        let accounts =
            census.accounts.iter().filter(|it| account.is_none_or(|name| name == it.account));
        Ok(Status {
            phase,
            counted_at: census.counted_at,
            complete: census.complete,
            limit_bytes_per_second: control.bytes_per_second,
            limit_requests_per_second: control.requests_per_second,
            bytes_per_second,
            seconds_left: total
                .left_bytes
                .saturating_add(unsized_bytes)
                .checked_div(bytes_per_second),
            repositories: total,
            accounts: accounts.take(ACCOUNTS_SHOWN).cloned().collect(),
            blocked: census.blocked,
        })
    }

    /// Who has authority over one repository, and what blocks its switch.
    pub async fn repository_status(&self, name: &RepositoryName) -> Result<RepositoryStatus> {
        let record = match self.catalog.lookup(name).await? {
            Some(record) if !record.deleted => Some(record),
            seen => self.confirm(name, seen).await?.filter(|record| !record.deleted),
        };
        let record = record.ok_or_else(|| CatalogError::RepositoryNotFound(name.clone()))?;
        let (authority, progress) = (Some(record.record.authority), self.progress(name).await?);
        let mut facts = Facts { authority, progress, ..Facts::default() };
        let mut jobs = self.metadata.scan_all(self.jobs_of(name));
        while let Some((_, job)) = jobs.try_next().await? {
            facts.add_job(job.value);
        }
        let control = self.orders.current().await?;
        let (stage, goal) = (facts.stage(), control.goals.of(name));
        let switched = stage == Stage::Switched;
        let mut waiting_for = facts.problems;
        let mut note = |applies: bool, what: String| {
            waiting_for.extend((applies && !switched).then_some(what))
        };
        note(goal != Some(Goal::Switch), format!("`tessera migrate start --repository {name}`"));
        note(control.paused, "`tessera migrate resume`".to_owned());
        note(facts.left_bytes > 0, format!("{} more bytes to be copied", facts.left_bytes));
        note(goal.is_some() && stage == Stage::Legacy, "a free worker".to_owned());
        note(facts.running && facts.left_bytes == 0, "the worker that is importing it".to_owned());
        Ok(RepositoryStatus {
            repository: name.to_string(),
            authority: if switched { "tessera" } else { "legacy" }.to_owned(),
            stage,
            goal,
            found_bytes: facts.progress.map(|progress| progress.bytes),
            left_bytes: facts.left_bytes,
            waiting_for,
        })
    }
}

fn is_work(job: &Job) -> bool {
    matches!(job.task, Task::Repository(_) | Task::Strand { .. })
}
