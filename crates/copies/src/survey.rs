//! A survey of the whole store that workers make in turns: which packs wait for a copy, and which cells are
//! silent. Its result is saved for the others.
//!
//! A cell is taken for lost only if it has answered none of those who took a turn. So one worker that
//! is cut off from it does not have its packs copied anew, and if all are, that costs only space.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use tessera_jobs::{Lease, has_passed};
use tessera_metadata::{Key, Partition, Record};
use tessera_objects::{Cell, CellState, Layout};
use tessera_runtime::{Timestamp, random};
use tessera_store::Wanted;
use tokio::time::{sleep, timeout};

use crate::{Copies, Error, Result};

const INTERVAL: Duration = Duration::from_secs(15);
/// Until then a pack is left to the node that published it.
const OVERDUE_AFTER: Duration = Duration::from_secs(10);
/// Longer than an object store takes to route around a failed daemon.
const LONGEST_ANSWER: Duration = Duration::from_secs(10);
const MOST_COUNTED: usize = 100_000;

/// The new or damaged packs that wait for a copy. It counts at most 100,000.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Waiting {
    /// How many there are.
    pub packs: u64,
    /// Their length.
    pub bytes: u64,
    /// How long the oldest had waited.
    pub seconds: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Survey {
    at: Timestamp,
    waiting: Waiting,
    silent_since: BTreeMap<Cell, Timestamp>,
}

impl Record for Survey {
    const TABLE: &'static str = "copies-survey";
    const REPEATABLE: bool = true;
}

fn key() -> Key<Survey> {
    Key::new(Partition(0))
}

impl Copies {
    /// What the last survey found.
    pub async fn waiting(&self) -> Result<Waiting> {
        Ok(self.metadata().get(&key()).await?.map(|it| it.value.waiting).unwrap_or_default())
    }

    /// It makes no call in a store that has never had a second copy or a drain.
    pub(crate) async fn keep_surveying(&self) {
        let mut layouts = self.objects().layouts();
        layouts.wait_for(|layout| layout.has_copied()).await.map(drop).ok();
        loop {
            sleep(INTERVAL.mul_f64(0.25 + random::<f64>() / 2.0)).await;
            match self.survey_if_due(INTERVAL).await {
                Ok(Waiting { bytes, seconds, .. }) => {
                    self.store.backlog().note_longest_wait(Duration::from_secs(seconds));
                    self.metrics.waiting_bytes.set(bytes as i64);
                    self.metrics.wait_seconds.set(seconds as i64);
                }
                Err(error) => tracing::warn!(%error, "the packs that lack a copy were not counted"),
            }
        }
    }

    /// Takes a turn, unless someone has within `interval`. Returns the latest result.
    pub async fn survey_if_due(&self, interval: Duration) -> Result<Waiting> {
        // A record that is out of date loses the race for its lease.
        let (last, version) =
            self.metadata().glance().get(&key()).await?.map(|it| (it.value, it.version)).unzip();
        let last = last.unwrap_or_default();
        if !has_passed(last.at, interval) {
            return Ok(last.waiting);
        }
        let mut lease = Lease::new(self.metadata(), key(), version, 2 * INTERVAL);
        let look = async {
            let (waiting, silent_since) =
                tokio::join!(self.find_waiting(), self.find_silent(&last));
            Ok::<_, Error>(Survey { at: Timestamp::now(), waiting: waiting?, silent_since })
        };
        let taken = || Survey { at: Timestamp::now(), ..last.clone() };
        let Some(survey) = lease.hold(taken, look).await? else { return Ok(last.waiting) };
        if lease.write(&survey).await? {
            self.judge_cells(&survey).await?;
        }
        Ok(survey.waiting)
    }

    /// Counts them, and takes on those that are overdue.
    async fn find_waiting(&self) -> Result<Waiting> {
        let mut all = self.metadata().scan_table::<Wanted>().take(MOST_COUNTED);
        let mut waiting = Waiting::default();
        while let Some((_, wanted)) = all.try_next().await? {
            let Wanted { pack, bytes, since, .. } = wanted.value;
            waiting.packs += 1;
            waiting.bytes += bytes;
            waiting.seconds = waiting.seconds.max(since.age().as_secs());
            if has_passed(since, OVERDUE_AFTER) {
                self.store.backlog().add(pack);
            }
        }
        Ok(waiting)
    }

    /// If no cell answers, the fault is more likely this node's.
    async fn find_silent(&self, last: &Survey) -> BTreeMap<Cell, Timestamp> {
        let (cells, asked) = (self.objects().cells(), Timestamp::now());
        let answers = join_all(cells.clone().map(|cell| self.answers(cell))).await;
        let silent = cells.zip(&answers).filter(|(_, has_answered)| !**has_answered);
        let since = |(cell, _)| (cell, last.silent_since.get(&cell).copied().unwrap_or(asked));
        if answers.contains(&true) {
            silent.map(since).collect()
        } else {
            last.silent_since.clone()
        }
    }

    pub(crate) async fn answers(&self, cell: Cell) -> bool {
        matches!(timeout(LONGEST_ANSWER, self.objects().recheck_cell(cell)).await, Ok(Ok(())))
    }

    /// With one copy, to take a cell for lost would gain nothing, unless it is on its way out.
    async fn judge_cells(&self, survey: &Survey) -> Result<()> {
        let verdict = |layout: &Layout, cell| {
            let (plan, patience) =
                (layout.of(cell), Duration::from_secs(layout.lost_after_seconds));
            let may_be_lost = layout.copies > 1 || plan.state != CellState::Active;
            let silent_since = survey.silent_since.get(&cell).filter(|_| may_be_lost);
            let is_lost = silent_since.is_some_and(|since| plan.is_lost || since.age() >= patience);
            (is_lost != plan.is_lost).then_some(is_lost)
        };
        for cell in self.objects().cells() {
            let Some(is_lost) = verdict(&self.objects().layout(), cell) else { continue };
            match is_lost {
                true => tracing::error!(
                    cell = cell.0,
                    "a cell is taken for lost, and its packs are copied anew"
                ),
                false => tracing::info!(cell = cell.0, "a cell is no longer taken for lost"),
            }
            self.change(|layout| {
                if let Some(is_lost) = verdict(layout, cell) {
                    layout.of_mut(cell).is_lost = is_lost;
                }
                Ok(())
            })
            .await?;
        }
        Ok(())
    }
}
