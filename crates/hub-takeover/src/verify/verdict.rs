//! What a round of `verify` stores as it goes, and what it reports at its end.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tessera_accounts::TokenId;
use tessera_catalog::RepositoryName;
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Record};
use tessera_migration::record_limits::first_lines;
use tessera_migration::{CompletenessEvidence, Finding, HOME, PreviouslyVerified, Verification};
use tessera_runtime::Timestamp;
use tessera_store::RepositoryId;

use super::Verifier;
use crate::switch::waiver::Judged;
use crate::{Error, Result, Selection};

/// How many findings of each kind are kept for one repository, and shown for a whole round.
pub(super) const FINDINGS_KEPT: usize = 100;
pub(super) const FINDINGS_SHOWN: usize = 1000;

/// What a round found in one repository.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Verdict {
    pub(super) round: u64,
    pub(super) commits: u64,
    pub(super) files: u64,
    pub(super) bytes: u64,
    /// Reasons why the legacy hub must stay on.
    pub(super) problems: Vec<String>,
    /// What was put right, and should be known.
    pub(super) notes: Vec<String>,
    /// What would be a problem, if the operator had not waived it.
    pub(super) waived: Vec<String>,
    /// Whether the operator has asked for it to be copied but not switched.
    pub(super) is_unswitched: bool,
    /// Whether it is shadowed, and is copied under another name.
    pub(super) is_recovered: bool,
    pub(super) read_earlier: PreviouslyVerified,
    /// The incarnation of this name whose every root has been read.
    pub(super) read_whole: Option<RepositoryId>,
    /// Whether the legacy hub has nothing to compare it with.
    pub(super) is_only_here: bool,
    /// The files that this job has seen to.
    #[serde(skip)]
    pub(super) judged: BTreeSet<(RepositoryId, Sha256)>,
}

impl Record for Verdict {
    const TABLE: &'static str = tessera_metadata::table!("migration-verdict", ByKey);
}

impl Verdict {
    pub(super) fn of_round(round: u64) -> Self {
        Self { round, ..Self::default() }
    }

    /// Counts a file that had its hash in a read that began in round `read_in`, at the time `began`.
    pub(super) fn add_file(&mut self, size: u64, round: &Round, read_in: u64, began: Timestamp) {
        (self.files, self.bytes) = (self.files + 1, self.bytes + size);
        if !round.owns(read_in) {
            self.read_earlier.add(&PreviouslyVerified {
                files: 1,
                bytes: size,
                oldest: Some(began),
            });
        }
    }

    pub(super) fn add(&mut self, Judged { standing, waived }: Judged) {
        self.problems.extend(standing.iter().map(ToString::to_string));
        self.waived.extend(waived.iter().map(|it| format!("{}: {}", it.reason, it.detail)));
    }
}

/// What the latest round found that belongs to no one repository's verdict.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Round {
    pub(super) number: u64,
    pub(super) selection: Selection,
    /// The names in the inventory that nothing accounts for.
    pub(super) not_found: Vec<Finding>,
    pub(super) against_token: Option<Finding>,
    pub(super) basis: CompletenessEvidence,
    pub(super) reread: Reread,
    /// The names in the selection that stand for no repository.
    pub(super) unmatched: Vec<Finding>,
    /// Stored records have a number here, so its place cannot be given to another field.
    pub(super) unused: u64,
    /// How often it has queued the repositories that it had not read (`final_read_back.rs`).
    pub(super) catch_ups: u32,
    /// The hub has been asked about the kept tokens up to this one.
    pub(super) last_token: Option<TokenId>,
    pub(super) members_without_tokens: Vec<String>,
    pub(super) members_unknown: Vec<String>,
}

impl Record for Round {
    const TABLE: &'static str = tessera_metadata::table!("migration-round", First);
}

impl Round {
    pub(super) fn key() -> Key<Self> {
        Key::new(HOME)
    }

    /// Whether a read that began in round `number` can count for this one.
    pub(super) fn accepts(&self, number: u64) -> bool {
        self.reread != Reread::All || self.owns(number)
    }

    /// Whether round `number` is this one, or a later one.
    fn owns(&self, number: u64) -> bool {
        number >= self.number
    }
}

/// Which files a round reads although an earlier round has read them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reread {
    /// Those that failed, and those whose root, packs or objects have changed since. Then all the others,
    /// if nothing else keeps the round from saying that the legacy hub can be turned off.
    #[default]
    Changed,
    /// Every file.
    All,
    /// Never the others, because the operator trusts that no disk has decayed.
    OnlyChanged,
}

impl Verdict {
    pub(super) fn add_findings(self, report: &mut Verification, repository: &str) {
        for (shown, found) in [
            (&mut report.problems, self.problems),
            (&mut report.notes, self.notes),
            (&mut report.waived, self.waived),
        ] {
            let found = found.into_iter().take(FINDINGS_SHOWN.saturating_sub(shown.len()));
            shown.extend(found.map(|message| Finding::new(repository, message)));
        }
    }
}

#[tessera_runtime::boxed]
impl Verifier {
    pub(super) fn verdict_key(&self, name: &str) -> Key<Verdict> {
        Key::new(self.metadata.partition_of(name.as_bytes())).with(name)
    }

    /// What the last round that compared this repository found against it.
    pub(crate) async fn last_problems(&self, name: &RepositoryName) -> Result<Vec<String>> {
        let verdict = self.metadata.get(&self.verdict_key(&name.to_string())).await?;
        Ok(verdict.map(|found| found.value.problems).unwrap_or_default())
    }

    pub(super) async fn record_verdict(&self, name: String, mut verdict: Verdict) -> Result<()> {
        let key = self.verdict_key(&name);
        if !self.was_asked_for(verdict.round).await? {
            return Ok(());
        }
        let seen = self.metadata.get(&key).await?;
        // A worker that stalled must not hide a later round's findings. Nor must one that repeats
        // a job hide a problem that this round has already found.
        let stands = |seen: &Verdict| {
            seen.round > verdict.round || seen.round == verdict.round && !seen.problems.is_empty()
        };
        if let Some(seen) = seen.as_ref().filter(|seen| stands(&seen.value))
            && self.was_asked_for(seen.value.round).await?
        {
            return Ok(());
        }
        // What this round's first comparison put right is not found again by its second.
        if let Some(first) = seen.as_ref().filter(|seen| seen.value.round == verdict.round) {
            verdict.notes.retain(|note| !first.value.notes.contains(note));
            verdict.notes.splice(..0, first.value.notes.clone());
        }
        for findings in [&mut verdict.problems, &mut verdict.notes, &mut verdict.waived] {
            *findings = first_lines(&findings[..findings.len().min(FINDINGS_KEPT)]);
        }
        let outcome = self.metadata.put_if(&key, seen.map(|seen| seen.version), &verdict).await?;
        outcome.is_committed().then_some(()).ok_or(Error::Contended)
    }

    /// A backup copies the count of rounds first, so it can hold jobs and verdicts of later ones.
    async fn was_asked_for(&self, round: u64) -> Result<bool> {
        Ok(round <= self.orders.recent().await?.rounds_asked
            || round <= self.orders.current().await?.rounds_asked)
    }

    /// The record of a round. It is empty if a later round has replaced it.
    pub(super) async fn round_record(&self, number: u64) -> Result<Round> {
        let record = self.metadata.get(&Round::key()).await?.map(|found| found.value);
        Ok(record.filter(|it| it.number == number).unwrap_or(Round { number, ..Round::default() }))
    }

    /// Changes the record of a round, unless a later round has replaced it.
    pub(super) async fn amend_round(&self, number: u64, change: impl Fn(&mut Round)) -> Result<()> {
        let seen = self.metadata.get(&Round::key()).await?;
        let version = seen.as_ref().map(|seen| seen.version);
        let mut round = match seen.map(|seen| seen.value) {
            Some(later) if later.number > number => return Ok(()),
            Some(round) if round.number == number => round,
            // A node of release 0.1 began this round, and wrote no record of it.
            _ => Round { number, ..Round::default() },
        };
        change(&mut round);
        let outcome = self.metadata.put_if(&Round::key(), version, &round).await?;
        outcome.is_committed().then_some(()).ok_or(Error::Contended)
    }
}
