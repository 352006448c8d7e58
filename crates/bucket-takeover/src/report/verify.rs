//! A round of `verify`: all workers share it, a repository at a time. It changes no key.
//!
//! Invariant (kept): it says that the legacy buckets can be turned off only if each is closed, and each
//! repository was switched when its comparison began, and passed that (`compare.rs`). A copy can have
//! taken a file anywhere, so the files of all other repositories must have been read back too. The
//! operator must have spoken of all that no listing shows (`unseen.rs`).

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_buckets::{Layout, Stage, hold};
use tessera_catalog::{Catalog, Kind as RepositoryKind, Repository};
use tessera_metadata::{FormatLevel, Key, Record};
use tessera_migration::record_limits::first_lines;
use tessera_migration::{Finding, HOME, Orders, Selection, Verification, Waivable, Waivers};
use tessera_store::Store;

use super::Unseen;
use super::compare::{Comparison, Findings};
use super::read_back::ReadBack;
use super::status::no_such_repository;
use crate::attachment::{other_buckets, set_released};
use crate::forward::Notes;
use crate::import::Place;
use crate::legacy::{Agreement, Legacy};
use crate::mend::Mender;
use crate::switch::Inspector;
use crate::work::{Job, Jobs, Kind, Progress};
use crate::{Error, Obstacle, Result};

const FINDINGS_SHOWN: usize = 1000;
const REPOSITORIES_ON_A_PAGE: usize = 256;

/// The last round that was asked for.
#[derive(Serialize, Deserialize)]
pub(crate) struct Round {
    pub(crate) number: u64,
    pub(crate) selection: Selection,
    /// The store's format level when it was asked for. Earlier releases wrote none.
    level: FormatLevel,
}

impl Record for Round {
    const TABLE: &'static str = tessera_metadata::table!("s3-round", First);
}

pub(crate) struct Verifier {
    pub(crate) layouts: Arc<[Layout]>,
    pub(crate) store: Store,
    pub(crate) catalog: Catalog,
    pub(crate) mender: Arc<Mender>,
    pub(crate) legacy: Legacy,
    pub(crate) notes: Notes,
    pub(crate) orders: Arc<Orders>,
    pub(crate) waivers: Arc<Waivers>,
    pub(crate) jobs: Jobs,
    pub(crate) inspector: Arc<Inspector>,
    pub(crate) unseen: Arc<Unseen>,
}

#[tessera_runtime::boxed]
impl Verifier {
    pub(crate) async fn round(&self) -> Result<Option<Round>> {
        Ok(self.store.metadata().get(&Key::<Round>::new(HOME)).await?.map(|it| it.value))
    }

    pub(crate) async fn begin(&self, selection: &Selection, inventory: &[String]) -> Result<u64> {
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
        // An older node would trust clocks, and release what it cannot see.
        self.store.metadata().require_format(FormatLevel::NEWEST).await?;
        self.unseen.take_inventory(&self.layouts, inventory).await?;
        let begun = self.orders.change(|control, transaction| {
            control.rounds_asked += 1;
            let (number, level) = (control.rounds_asked, FormatLevel::NEWEST);
            let round = Round { number, selection: selection.clone(), level };
            transaction.put(&Key::new(HOME), &round);
        });
        Ok(begun.await?.rounds_asked)
    }

    /// The outcome of a round, once all its jobs are done.
    pub(crate) async fn outcome(&self, number: u64) -> Result<Option<Verification>> {
        let Some(Round { selection, level, .. }) =
            self.round().await?.filter(|it| it.number == number)
        else {
            return Err(Error::Refused("another `verify` has taken the place of this one".into()));
        };
        if level < FormatLevel::NEWEST {
            return Err(Error::Refused(
                "an earlier release began this `verify`: run it again".into(),
            ));
        }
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
        if whole {
            let others =
                other_buckets((self.store.metadata(), &self.waivers), &self.layouts).await?;
            report.problems.extend(others.iter().map(|(root, it)| Finding::new(root, it)));
        }
        for layout in self.layouts.iter().filter(|_| whole) {
            let (root, unseen) = (&layout.root.name, self.unseen.of(layout).await?);
            report.unseen.extend(unseen.standing.iter().map(|it| format!("{root}: {it}")));
            report.waived.extend(unseen.waived.iter().map(|it| Finding::new(root, as_waived(it))));
        }
        report.passed = report.problems.is_empty();
        report.legacy_can_be_turned_off = report.passed
            && whole
            && is_closed
            && report.unswitched == 0
            && report.unseen.is_empty();
        if whole || !report.passed {
            set_released(self.store.metadata(), &self.layouts, report.legacy_can_be_turned_off)
                .await?;
        }
        Ok(Some(report))
    }

    /// Compares the prefixes that have no job of their own, since the legacy bucket should lack them.
    /// The first bucket's job also reads back every repository that has no job.
    pub(crate) async fn check_index(&self, layout: &Layout, progress: &Progress) {
        progress.0.lock().verdict = Default::default();
        let check = async {
            let (mut agreement, mut compared) = (Agreement::default(), BTreeSet::new());
            while layout.record.depth > 0 && !agreement.is_reached() {
                let (mut outline, before) = (self.legacy.outline(layout, "", ""), compared.len());
                while let Some(entry) = outline.try_next().await? {
                    let portion = hold(|| layout.make(&entry.name)).await?;
                    if portion.is_born_here && compared.insert(portion.prefix.clone()) {
                        self.compare((layout, &portion), progress, &format!("{}: ", portion.name))
                            .await?;
                    }
                }
                agreement.count((compared.len() - before) as u64)?;
            }
            // No listing shows the prefix of a hidden key.
            let portions: Vec<_> = hold(|| layout.portions().try_collect()).await?;
            for it in portions.iter().filter(|it| it.is_born_here && !compared.contains(&it.prefix))
            {
                if hold(|| async { it.keys.traced().try_next().await }).await?.is_some() {
                    self.compare((layout, it), progress, &format!("{}: ", it.name)).await?;
                }
            }
            let mut findings = Findings::default();
            findings.add_judged(self.inspector.slashed_keys(layout).await?);
            record(findings, progress, "");
            let is_whole = self.round().await?.is_some_and(|it| it.selection.is_everything());
            if is_whole && self.layouts.iter().all(|it| it.bucket >= layout.bucket) {
                self.read_back_others(progress).await?;
            }
            Ok(())
        };
        record_failure(check.await, progress);
    }

    async fn read_back_others(&self, progress: &Progress) -> Result<()> {
        let mut done = BTreeSet::new();
        for layout in self.layouts.iter() {
            let portions: Vec<_> = hold(|| layout.portions().try_collect()).await?;
            let with_jobs = portions.iter().filter(|it| !it.is_born_here);
            done.extend(with_jobs.map(|it| it.keys.repository()));
        }
        // The files of one that has gone unread may have moved to one that the listing had passed.
        let (mut gone, mut any_has_gone) = (BTreeSet::new(), true);
        while std::mem::take(&mut any_has_gone) {
            for repository in self.repositories().await? {
                let (id, name) = (repository.id, &repository.name);
                if done.contains(&id) {
                    continue;
                }
                let (mut findings, find) = (Findings::default(), || self.catalog.find(id));
                let was_there = !repository.deleted && hold(find).await?.is_some();
                if was_there {
                    findings.add_the_rest_of(&ReadBack::new(self, self.catalog.keys(id))).await?;
                }
                match was_there && hold(find).await?.is_some() {
                    true => _ = done.insert(id),
                    false => any_has_gone |= gone.insert(id),
                }
                record(findings, progress, &format!("{name}: "));
            }
        }
        Ok(())
    }

    /// Every repository of the store, deleted ones included.
    async fn repositories(&self) -> Result<Vec<Repository>> {
        let mut all = Vec::new();
        for kind in RepositoryKind::ALL {
            let mut after = None;
            loop {
                let list = || self.catalog.list(kind, None, after.as_ref(), REPOSITORIES_ON_A_PAGE);
                let page = hold(list).await?;
                after = page.get(REPOSITORIES_ON_A_PAGE - 1).map(|last| last.name.clone());
                all.extend(page);
                if after.is_none() {
                    break;
                }
            }
        }
        Ok(all)
    }

    pub(crate) async fn check_repository(&self, place: Place<'_>, progress: &Progress) {
        progress.0.lock().verdict = Default::default();
        record_failure(self.compare(place, progress, "").await, progress);
    }

    async fn compare(&self, place: Place<'_>, progress: &Progress, label: &str) -> Result<()> {
        let Self { legacy, notes, .. } = self;
        let goal = self.orders.current().await?.goals.of(&place.1.name);
        let files = ReadBack::new(self, place.1.keys.clone());
        let mut findings = Comparison { files, legacy, notes, place }.run(goal).await?;
        let obstacles = std::mem::take(&mut findings.obstacles);
        findings.add_judged(self.waivers.apply(&place.1.name.to_string(), obstacles).await?);
        progress.0.lock().is_switched = findings.is_switched;
        record(findings, progress, label);
        Ok(())
    }
}

pub(super) fn as_waived(Obstacle { reason, detail, .. }: &Obstacle) -> String {
    format!("{}: {detail}", reason.name())
}

/// Adds a repository's findings to a job's, each after this `label`.
fn record(Findings { verdict, problems, .. }: Findings, progress: &Progress, label: &str) {
    let job = &mut *progress.0.lock();
    job.verdict.keys += verdict.keys;
    job.verdict.files += verdict.files;
    job.verdict.bytes += verdict.bytes;
    let lists = [&mut job.problems, &mut job.verdict.notes, &mut job.verdict.waived];
    for (list, found) in lists.into_iter().zip([problems, verdict.notes, verdict.waived]) {
        list.extend(found.iter().map(|line| format!("{label}{line}")));
        *list = first_lines(list);
    }
}

/// A round must end, so a job that could not be done is a problem, and is not tried again.
fn record_failure(outcome: Result<()>, progress: &Progress) {
    let problem = outcome.err().map(|error| format!("it could not be compared: {error}"));
    progress.0.lock().problems.extend(problem);
}
