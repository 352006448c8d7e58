//! A round of `verify`: all workers share it, a repository at a time. It imports nothing.
//!
//! Invariant (kept): it says that the legacy buckets can be turned off only if each is closed, and each
//! repository was switched when its comparison began, and passed that (`compare.rs`).

use std::sync::Arc;

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_buckets::{Layout, Stage, hold};
use tessera_metadata::{Key, Record};
use tessera_migration::record_limits::first_lines;
use tessera_migration::{Finding, HOME, Orders, Selection, Verification, Waivable, Waivers};
use tessera_store::{ColdReader, Store};

use super::compare::{Comparison, Findings};
use super::status::no_such_repository;
use crate::attachment::set_released;
use crate::forward::Notes;
use crate::import::Place;
use crate::legacy::Legacy;
use crate::work::{Job, Jobs, Kind, Progress};
use crate::{Error, Result};

const FINDINGS_SHOWN: usize = 1000;

/// The last round that was asked for.
#[derive(Serialize, Deserialize)]
pub(crate) struct Round {
    pub(crate) number: u64,
    pub(crate) selection: Selection,
}

impl Record for Round {
    const TABLE: &'static str = "s3-round";
}

pub(crate) struct Verifier {
    pub(crate) layouts: Arc<[Layout]>,
    pub(crate) store: Store,
    pub(crate) legacy: Legacy,
    pub(crate) notes: Notes,
    pub(crate) orders: Arc<Orders>,
    pub(crate) waivers: Arc<Waivers>,
    pub(crate) jobs: Jobs,
}

impl Verifier {
    pub(crate) async fn round(&self) -> Result<Option<Round>> {
        Ok(self.store.metadata().get(&Key::<Round>::new(HOME)).await?.map(|it| it.value))
    }

    pub(crate) async fn begin(&self, selection: &Selection) -> Result<u64> {
        for layout in self.layouts.iter() {
            let fix = match layout.stage().await? {
                Stage::Attached | Stage::Started => "run `tessera migrate start` and `wait` first",
                Stage::Detached => "it has been verified, and nodes have since gone without it",
                _ => continue,
            };
            return Err(Error::Refused(format!(
                "the bucket {} cannot be verified: {fix}",
                layout.bucket
            )));
        }
        let begun = self.orders.change(|control, transaction| {
            control.rounds_asked += 1;
            let round = Round { number: control.rounds_asked, selection: selection.clone() };
            transaction.put(&Key::new(HOME), &round);
        });
        Ok(begun.await?.rounds_asked)
    }

    /// The outcome of a round, once all its jobs are done.
    pub(crate) async fn outcome(&self, number: u64) -> Result<Option<Verification>> {
        let Some(Round { selection, .. }) = self.round().await?.filter(|it| it.number == number)
        else {
            return Err(Error::Refused("another `verify` has taken the place of this one".into()));
        };
        let (whole, mut is_closed) = (selection.is_everything(), true);
        let mut report = Verification { whole, keys: Some(0), ..Verification::default() };
        for layout in self.layouts.iter() {
            is_closed &= layout.stage().await? >= Stage::Closed;
            let index = self.jobs.all(layout, Kind::VerifyIndex).await?.remove("");
            let mut done = vec![(layout.root.name.clone(), index)];
            let (mut jobs, mut all) =
                (self.jobs.all(layout, Kind::Verify).await?, layout.portions());
            while let Some(portion) = all.try_next().await? {
                if !portion.is_born_here && selection.covers(&portion.name) {
                    let job = jobs.remove(&portion.prefix);
                    report.repositories += 1;
                    report.unswitched += u64::from(job.as_ref().is_some_and(|it| !it.is_switched));
                    done.push((portion.name, job));
                }
            }
            for (name, job) in done {
                let Some(Job { problems, verdict, .. }) =
                    job.filter(|it| Job::is_done(Some(it), number))
                else {
                    return Ok(None);
                };
                report.keys = report.keys.map(|keys| keys + verdict.keys);
                (report.files, report.bytes) =
                    (report.files + verdict.files, report.bytes + verdict.bytes);
                let lists = [&mut report.problems, &mut report.notes, &mut report.waived];
                for (list, found) in
                    lists.into_iter().zip([problems, verdict.notes, verdict.waived])
                {
                    let room = FINDINGS_SHOWN.saturating_sub(list.len());
                    list.extend(found.iter().take(room).map(|it| Finding::new(&name, it)));
                }
            }
        }
        if report.repositories == 0 {
            return Err(no_such_repository());
        }
        report.passed = report.problems.is_empty();
        report.legacy_can_be_turned_off =
            report.passed && whole && is_closed && report.unswitched == 0;
        if whole || !report.passed {
            set_released(self.store.metadata(), &self.layouts, report.legacy_can_be_turned_off)
                .await?;
        }
        Ok(Some(report))
    }

    /// Compares the prefixes that have no job of their own, since the legacy bucket should lack them.
    pub(crate) async fn check_index(&self, layout: &Layout, progress: &Progress) {
        progress.0.lock().verdict = Default::default();
        let check = async {
            let mut outline = self.legacy.outline(layout, "", "");
            while layout.record.depth > 0
                && let Some(entry) = outline.try_next().await?
            {
                let portion = hold(|| layout.make(&entry.name)).await?;
                if portion.is_born_here {
                    self.compare((layout, &portion), progress, &format!("{}: ", portion.name))
                        .await?;
                }
            }
            Ok(())
        };
        record_failure(check.await, progress);
    }

    pub(crate) async fn check_repository(&self, place: Place<'_>, progress: &Progress) {
        progress.0.lock().verdict = Default::default();
        record_failure(self.compare(place, progress, "").await, progress);
    }

    /// Adds a repository's findings to a job's, each after this `label`.
    async fn compare(&self, place: Place<'_>, progress: &Progress, label: &str) -> Result<()> {
        let Self { store, legacy, notes, .. } = self;
        let goal = self.orders.current().await?.goals.of(&place.1.name);
        let comparison = Comparison { store, cold: ColdReader::new(store), legacy, notes, place };
        let Findings { is_switched, verdict, mut problems, obstacles } =
            comparison.run(goal).await?;
        let judged = self.waivers.apply(&place.1.name.to_string(), obstacles).await?;
        problems.extend(judged.standing.iter().map(ToString::to_string));
        let waived = judged.waived.iter().map(|it| format!("{}: {}", it.reason.name(), it.detail));
        let job = &mut *progress.0.lock();
        job.is_switched = is_switched;
        job.verdict.keys += verdict.keys;
        job.verdict.files += verdict.files;
        job.verdict.bytes += verdict.bytes;
        let lists = [&mut job.problems, &mut job.verdict.notes, &mut job.verdict.waived];
        for (list, found) in lists.into_iter().zip([problems, verdict.notes, waived.collect()]) {
            list.extend(found.iter().map(|line| format!("{label}{line}")));
            *list = first_lines(list);
        }
        Ok(())
    }
}

/// A round must end, so a job that could not be done is a problem, and is not tried again.
fn record_failure(outcome: Result<()>, progress: &Progress) {
    let problem = outcome.err().map(|error| format!("it could not be compared: {error}"));
    progress.0.lock().problems.extend(problem);
}
