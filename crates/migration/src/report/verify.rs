//! Rounds of verification: asking for one, and adding up what it found.
//!
//! Each repository is a job in the workers' queue, so a round is shared between all nodes and
//! survives their crashes. `compare.rs` does one repository.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tessera_catalog::{Kind, RepositoryName};
use tessera_metadata::{Key, Record};
use tessera_runtime::{ErrorKind, Timestamp};

use crate::work::{Purpose, Task};
use crate::{Error, Migration, Result, Selection};

/// After this many failed attempts, a repository is reported as one that could not be checked.
const MAX_FAILURES: u32 = 3;
const FINDINGS_SHOWN: usize = 1000;

/// What a round found in one repository.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Verdict {
    round: u64,
    pub(super) commits: u64,
    pub(super) files: u64,
    pub(super) bytes: u64,
    /// Reasons why the legacy hub must stay on.
    pub(super) problems: Vec<String>,
    /// What was put right, and should be known.
    pub(super) notes: Vec<String>,
}

impl Record for Verdict {
    const TABLE: &'static str = "migration-verdict";
}

/// Something about one repository.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Finding {
    /// Its name.
    pub repository: String,
    /// What was found.
    pub message: String,
}

/// The outcome of a whole round.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Verification {
    /// Whether there were no problems.
    pub passed: bool,
    /// Whether there were none, and the round covered every repository.
    pub legacy_can_be_turned_off: bool,
    /// How many repositories were compared.
    pub repositories: u64,
    /// How many commits were compared, each with its whole tree.
    pub commits: u64,
    /// How many files were read back.
    pub files: u64,
    /// Their size.
    pub bytes: u64,
    /// The first of the reasons why the legacy hub must stay on.
    pub problems: Vec<Finding>,
    /// The first of the things that reached the legacy hub late, and what was done about each.
    pub notes: Vec<Finding>,
    /// Accounts for which no token is known. Once the hub is off, they will need new ones.
    pub owners_without_tokens: Vec<String>,
}

impl Migration {
    /// Has workers compare the selected repositories with the legacy hub's. Returns the round.
    pub async fn begin_verification(&self, selection: &Selection) -> Result<u64> {
        let control = self.current_control().await?;
        control.started.ok_or(Error::NotStarted)?;
        if control.paused {
            return Err(Error::Paused);
        }
        // Workers would wait for a hub that is off, but the operator would rather be told.
        self.legacy.repositories(Kind::Model, None, None).await?;
        self.change_control(|control, transaction| {
            control.rounds_asked += 1;
            control.round_is_whole = selection.is_everything();
            let purpose =
                Purpose::Verify { round: control.rounds_asked, selection: selection.clone() };
            self.enqueue(transaction, Task::first_page(purpose));
        })
        .await
        .map(|control| control.rounds_asked)
    }

    /// What a round found, or `None` while it is going on.
    pub async fn verification(&self, round: u64) -> Result<Option<Verification>> {
        let control = self.current_control().await?;
        if control.rounds_asked != round {
            return Err(Error::Superseded);
        }
        let queues = self.metadata.partitions().map(Key::new).collect();
        if control.rounds_listed < round
            || self.any_job(queues, |job| matches!(job.task, Task::Verify { .. })).await?
        {
            return Ok(None);
        }
        let (mut report, mut owners) = (Verification::default(), BTreeSet::new());
        let partitions = stream::iter(self.metadata.partitions());
        let pages = partitions.map(|each| {
            let verdicts = self.metadata.scan_all(Key::<Verdict>::new(each));
            verdicts.collect::<Vec<_>>()
        });
        let mut verdicts = pages.buffered(self.partitions_at_once()).flat_map(stream::iter).boxed();
        while let Some((key, verdict)) = verdicts.try_next().await? {
            let (repository, verdict) = (String::from_utf8_lossy(key.suffix()), verdict.value);
            if verdict.round != round {
                continue;
            }
            owners.extend(repository.split('/').nth(1).map(str::to_owned));
            report.repositories += 1;
            report.commits += verdict.commits;
            report.files += verdict.files;
            report.bytes += verdict.bytes;
            for (shown, found) in
                [(&mut report.problems, verdict.problems), (&mut report.notes, verdict.notes)]
            {
                let found = found.into_iter().take(FINDINGS_SHOWN - shown.len());
                shown.extend(
                    found.map(|message| Finding { repository: repository.to_string(), message }),
                );
            }
        }
        report.passed = report.problems.is_empty();
        report.legacy_can_be_turned_off = report.passed && control.round_is_whole;
        report.owners_without_tokens = self.without_tokens(owners).await?;

        let (passed, whole) = (report.passed, control.round_is_whole);
        let control = self.change_control(|control, _| {
            if control.rounds_asked == round && (whole || !passed) {
                control.verified = passed.then(Timestamp::now);
            }
        });
        // A later round overwrites verdicts, so this one's may have been missed.
        if control.await?.rounds_asked != round {
            return Err(Error::Superseded);
        }
        Ok(Some(report))
    }

    pub(crate) async fn verify_repository(
        &self,
        name: &RepositoryName,
        round: u64,
        failures: u32,
    ) -> Result<()> {
        if self.recent_control().await?.rounds_asked > round {
            return Ok(());
        }
        let mut verdict = Verdict { round, ..Verdict::default() };
        match self.compare(name, &mut verdict).await {
            Err(error) if error.kind() == ErrorKind::Retry && failures < MAX_FAILURES => {
                return Err(error);
            }
            Err(error) => verdict.problems.push(format!("could not be checked: {error}")),
            Ok(()) => {}
        }
        self.record_verdict(name.to_string(), verdict).await
    }

    pub(crate) async fn note_misnamed(&self, name: String, round: u64) -> Result<()> {
        let problem =
            "Tessera cannot serve this name: copy it to another, and delete it on the legacy hub";
        self.record_problem(name, round, problem.to_owned()).await
    }

    pub(super) async fn record_problem(
        &self,
        name: String,
        round: u64,
        problem: String,
    ) -> Result<()> {
        let verdict = Verdict { round, problems: vec![problem], ..Verdict::default() };
        self.record_verdict(name, verdict).await
    }

    async fn record_verdict(&self, name: String, mut verdict: Verdict) -> Result<()> {
        verdict.problems.truncate(FINDINGS_SHOWN / 10);
        verdict.notes.truncate(FINDINGS_SHOWN / 10);
        let key = Key::<Verdict>::new(self.metadata.partition_of(name.as_bytes())).with(name);
        let seen = self.metadata.get(&key).await?;
        // A worker that stalled in an earlier round must not hide this round's findings.
        if seen.as_ref().is_some_and(|seen| seen.value.round > verdict.round) {
            return Ok(());
        }
        let outcome = self.metadata.put_if(&key, seen.map(|seen| seen.version), &verdict).await?;
        outcome.is_committed().then_some(()).ok_or(Error::Contended)
    }
}
