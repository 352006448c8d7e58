//! When the entries of the logs in the cells get their second copies, and how many lack one.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_objects::{Cell, Shortfall};
use tessera_runtime::Timestamp;

use crate::rounds::{Round, Subject};
use crate::{Copies, Error, Result};

/// For each request. A merged entry of the deletion log has ten megabytes.
const PATIENCE: Duration = Duration::from_secs(20);
/// The same, while an operator waits.
const SHORT_PATIENCE: Duration = Duration::from_secs(3);
/// Logs with more entries are not listed whenever somebody asks.
const MOST_ENTRIES_ON_DEMAND: u64 = 10_000;

/// What a round left behind.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct LogReport {
    pub(crate) entries: u64,
    pub(crate) one_copy: Shortfall,
    /// Since when every round has left an entry with one copy.
    pub(crate) short_since: Option<Timestamp>,
}

#[tessera_runtime::boxed]
impl Copies {
    /// The entries that have one copy where packs are to have two. If the logs are long, it is the
    /// last round's count, unless `recount` is true.
    pub async fn log_entries_with_one_copy(&self, recount: bool) -> Result<Shortfall> {
        if self.objects().layout().copies == 1 {
            return Ok(Shortfall::default());
        }
        let last = self.last_log_report().await?;
        if last.entries > MOST_ENTRIES_ON_DEMAND && !recount {
            return Ok(last.one_copy);
        }
        Ok(self.objects().list_logs(SHORT_PATIENCE).await.short_of(2))
    }

    pub(crate) async fn last_log_report(&self) -> Result<LogReport> {
        let round = self.metadata().glance().get(&Round::key(Subject::Logs)).await?;
        Ok(round.map(|round| round.value.logs).unwrap_or_default())
    }

    pub(crate) async fn copy_and_report_logs(&self, last: LogReport) -> LogReport {
        let mut logs = self.objects().list_logs(PATIENCE).await;
        if let Some(error) = logs.copy().await {
            tracing::warn!(%error, "a cell's logs were not all listed or copied");
        }
        let one_copy = logs.short_of(self.objects().layout().copies);
        let since = last.short_since.unwrap_or_else(Timestamp::now);
        let short_since = (one_copy.entries > 0).then_some(since);
        LogReport { entries: logs.count(), one_copy, short_since }
    }

    /// Fails unless all of `sources` were listed, and each entry then has so many `copies`.
    pub(crate) async fn copy_logs(&self, sources: &[Cell], copies: usize) -> Result<()> {
        let mut logs = self.objects().list_logs(PATIENCE).await;
        let problem = logs.copy().await;
        sources.iter().try_for_each(|&cell| logs.check_listed(cell))?;
        match logs.short_of(copies).entries {
            0 => Ok(()),
            entries => {
                let cause = problem.map_or("too few cells are left".into(), |it| it.to_string());
                Err(Error::LogsNotCopied { entries, cause })
            }
        }
    }
}
