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
use tessera_store::{StoredLayout, Wanted};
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
    const TABLE: &'static str = tessera_metadata::table!("copies-survey", First);
    const REPEATABLE: bool = true;
}

fn key() -> Key<Survey> {
    Key::new(Partition(0))
}

#[tessera_runtime::boxed]
impl Copies {
    /// What the last survey found.
    pub async fn waiting(&self) -> Result<Waiting> {
        Ok(self.metadata().get(&key()).await?.map(|it| it.value.waiting).unwrap_or_default())
    }

    /// It makes no call in a store of one cell that has never had a second copy or a drain.
    pub(crate) async fn keep_surveying(&self) {
        let mut layouts = self.objects().layouts();
        while !layouts.borrow_and_update().has_copied() && self.objects().cells().count() < 2 {
            layouts.changed().await.expect("the handle has the sender");
        }
        loop {
            sleep(INTERVAL.mul_f64(0.25 + random::<f64>() / 2.0)).await;
            if let Err(error) = self.survey_and_report().await {
                tracing::warn!(%error, "the packs that lack a copy were not counted");
            }
        }
    }

    async fn survey_and_report(&self) -> Result<()> {
        let Waiting { bytes, seconds, .. } = self.survey_if_due(INTERVAL).await?;
        self.store.backlog().note_longest_wait(Duration::from_secs(seconds));
        let logs = self.last_log_report().await?;
        let seconds_of_logs = logs.short_since.map_or(0, |since| since.age().as_secs());
        self.metrics.waiting_bytes.set((bytes + logs.one_copy.bytes) as i64);
        self.metrics.wait_seconds.set(seconds.max(seconds_of_logs) as i64);
        Ok(())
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
        let mut lease = Lease::new(self.metadata(), key(), version, 2 * INTERVAL).with_reserve();
        let look = async {
            let (waiting, (answered, silent_since)) =
                tokio::join!(self.find_waiting(), self.ask_cells(&last));
            let survey = Survey { at: Timestamp::now(), waiting: waiting?, silent_since };
            Ok::<_, Error>((survey, answered))
        };
        let taken = || Survey { at: Timestamp::now(), ..last.clone() };
        let Some((survey, answered)) = lease.hold(taken, look).await? else {
            return Ok(last.waiting);
        };
        if lease.write(&survey).await? {
            for cell in survey.silent_since.keys().filter(|it| !last.silent_since.contains_key(it))
            {
                tracing::warn!(cell = cell.0, "a cell does not answer the survey");
            }
            self.judge_cells(&survey, &answered).await?;
        }
        Ok(survey.waiting)
    }

    /// Counts them, and takes on those that are overdue.
    async fn find_waiting(&self) -> Result<Waiting> {
        if !self.objects().layout().has_copied() {
            return Ok(Waiting::default());
        }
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

    /// The cells that answer, and since when the others have not. If no cell answers, the fault is
    /// more likely this node's.
    async fn ask_cells(&self, last: &Survey) -> (Vec<Cell>, BTreeMap<Cell, Timestamp>) {
        let (cells, asked) = (self.objects().cells(), Timestamp::now());
        let ask = |cell| async move { self.answers(cell).await.then_some(cell) };
        let answered = Vec::from_iter(join_all(cells.clone().map(ask)).await.into_iter().flatten());
        let since = |cell| (cell, last.silent_since.get(&cell).copied().unwrap_or(asked));
        let silent_since = match answered.is_empty() {
            true => last.silent_since.clone(),
            false => cells.filter(|cell| !answered.contains(cell)).map(since).collect(),
        };
        (answered, silent_since)
    }

    pub(crate) async fn answers(&self, cell: Cell) -> bool {
        matches!(timeout(LONGEST_ANSWER, self.objects().recheck_cell(cell)).await, Ok(Ok(())))
    }

    /// Whether the surveys, up to a recent one, have found a cell silent for as long as makes it lost.
    pub(crate) async fn has_been_long_silent(&self, cell: Cell) -> Result<bool> {
        let survey = self.metadata().get(&key()).await?.map(|it| it.value);
        let survey = survey.filter(|it| !has_passed(it.at, 4 * INTERVAL));
        let silence = survey.and_then(|it| it.silent_since.get(&cell).map(|since| since.age()));
        let (layout, _) = StoredLayout::read(self.metadata()).await?;
        Ok(silence.unwrap_or_default() >= Duration::from_secs(layout.lost_after_seconds))
    }

    /// With one copy, to take a cell for lost would gain nothing, unless it is on its way out. But
    /// only an answer ends a verdict that has been given.
    async fn judge_cells(&self, survey: &Survey, answered: &[Cell]) -> Result<()> {
        let verdict = |layout: &Layout, cell| {
            let (plan, patience) =
                (layout.of(cell), Duration::from_secs(layout.lost_after_seconds));
            let may_be_lost = layout.copies > 1 || plan.state != CellState::Active;
            let silent_since = survey.silent_since.get(&cell).filter(|_| may_be_lost);
            let is_lost = match plan.is_lost {
                true => !answered.contains(&cell),
                false => silent_since.is_some_and(|since| since.age() >= patience),
            };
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
                    let plan = layout.of_mut(cell);
                    plan.is_lost = is_lost;
                    // The operator gave up what was damaged then, and not the whole cell.
                    plan.gives_up &= !is_lost;
                }
                Ok(())
            })
            .await?;
        }
        Ok(())
    }
}
