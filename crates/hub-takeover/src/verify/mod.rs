//! Rounds of verification: asking for one, and adding up what it found.
//!
//! `scope.rs` lists the repositories on both sides. Each is then a job in the workers' queue, so a
//! round is shared between all nodes and survives their crashes. `compare.rs` does one repository.
//!
//! Invariant (kept): a round says that the legacy hub can be turned off only if it covered every
//! repository, found no problem, had a steady listing by a token that is an operator's or has been
//! waived, and at its end the catalog holds no repository that has not switched or awaits trials.

mod arrivals;
mod compare;
mod exported;
mod file_reader;
mod final_read_back;
mod first_release;
mod inventory;
mod late_writes;
pub(crate) mod operator_token;
mod outdated;
mod own_files;
mod read_back;
mod scope;
mod stalled;
mod switch_check;
mod tokens;
pub(crate) mod unaccounted;
mod unreferenced_files;
mod vanished;
mod verdict;

pub(crate) use operator_token::{is_holders, trial_order};
pub(crate) use stalled::StallWatch;
pub use verdict::Reread;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use futures::{StreamExt, TryStreamExt, stream};
use quick_cache::sync::Cache;
use tessera_accounts::{Accounts, TokenId};
use tessera_catalog::{Catalog, RepositoryName};
use tessera_legacy::{LegacyHub, Probe};
use tessera_metadata::{FormatLevel, Key, Metadata};
use tessera_migration::{CompletenessEvidence, Finding, Verification};
use tessera_migration::{Orders, Waivers};
use tessera_runtime::{ErrorKind, Timestamp, fault};
use tessera_store::{RepositoryId, Store};
use tokio::time::Instant;

use self::own_files::read_own_files;
use self::verdict::{FINDINGS_SHOWN, Round, Verdict};
use crate::attachment::turned_off::Availability;
use crate::authority::missed_commits::MissedCommits;
use crate::import::RepositoryImporter;
use crate::import::refs::RefRecords;
use crate::names::NameRecords;
use crate::names::lookups::Lookups;
use crate::names::seen::SeenRepositories;
use crate::passed::Uses;
use crate::purge::Tombstones;
use crate::recover::Recoverer;
use crate::recover::deleted_or_lost::{Neighbourhood, Neighbours};
use crate::recover::previous_incarnations::PreviousIncarnations;
use crate::recover::set_aside::{UNSEEN, denial};
use crate::refs::RefChecks;
use crate::report::Reporter;
use crate::report::backlog::Backlog;
use crate::report::metrics::Metrics;
use crate::rights::TokenRights;
use crate::rights::stored_tokens::StoredTokens;
use crate::rights::unsupported_scopes::Exceptions;
use crate::switch::progress::ProgressRecords;
use crate::switch::requested_commits::RequestedCommits;
use crate::switch::unsupported::unservable;
use crate::switch::waiver::{Judged, OPERATOR_TOKEN};
use crate::verify::operator_token::OperatorToken;
use crate::work::queue::Queue;
use crate::work::{Purpose, Task};
use crate::{Cause, Error, Result, Selection, SetAside};

/// After this many failed attempts, a repository is reported as one that could not be checked.
pub(crate) const MAX_FAILURES: u32 = 3;
/// What a finding about no one repository is filed under.
pub(super) const THE_LISTING: &str = "the listing of the legacy hub";

/// Runs the rounds of `verify`.
pub(crate) struct Verifier {
    pub(crate) uses: Arc<Uses>,
    pub(crate) metadata: Metadata,
    pub(crate) store: Store,
    pub(crate) catalog: Catalog,
    pub(crate) accounts: Accounts,
    pub(crate) legacy: Arc<dyn LegacyHub>,
    pub(crate) neighbours: Arc<Neighbours>,
    pub(crate) sightings: SeenRepositories,
    pub(crate) metrics: Arc<Metrics>,
    pub(crate) orders: Arc<Orders>,
    pub(crate) waivers: Arc<Waivers>,
    /// What this node found when it tried a token on an owner's repositories, and when that was.
    pub(crate) tokens_probed: Arc<Cache<(TokenId, String), (Probe, Instant)>>,
    pub(crate) exceptions: Arc<Exceptions>,
    pub(crate) kept_tokens: Arc<StoredTokens>,
    pub(crate) standstill: StallWatch,
    pub(crate) queue: Arc<Queue>,
    pub(crate) backlog: Arc<Backlog>,
    pub(crate) progress: Arc<ProgressRecords>,
    pub(crate) ref_records: Arc<RefRecords>,
    pub(crate) missed_commits: Arc<MissedCommits>,
    pub(crate) lookups: Arc<Lookups>,
    pub(crate) formers: Arc<PreviousIncarnations>,
    pub(crate) availability: Arc<Availability>,
    pub(crate) operator_token: Arc<OperatorToken>,
    pub(crate) importer: Arc<RepositoryImporter>,
    pub(crate) ref_checks: Arc<RefChecks>,
    pub(crate) pinned_commits: Arc<RequestedCommits>,
    pub(crate) tombstones: Arc<Tombstones>,
    pub(crate) names: Arc<NameRecords>,
    pub(crate) rights: Arc<TokenRights>,
    pub(crate) rescue: Arc<Recoverer>,
    pub(crate) reporter: Arc<Reporter>,
}

#[tessera_runtime::boxed]
impl Verifier {
    /// Makes workers compare the selected repositories with the legacy hub's. Returns the round.
    ///
    /// `inventory` is the operator's own list of the legacy hub's repositories, old names and tokens.
    pub(crate) async fn begin_verification(
        &self,
        selection: &Selection,
        inventory: Option<&[String]>,
        reread: Reread,
    ) -> Result<u64> {
        let control = self.orders.current().await?;
        control.started.ok_or(Error::NotStarted)?;
        if control.paused {
            return Err(Error::Paused);
        }
        // An older worker would take some of its jobs, and look for less.
        self.metadata.require_format(FormatLevel::NEWEST).await?;
        // Workers would wait for a hub that is off or rejects the token, but the operator would
        // rather be told.
        self.operator_token.examine_token(&self.lookups.first_names().await?).await?;

        let (mut basis, mut not_found) = (CompletenessEvidence::default(), Vec::new());
        if let Some(inventory) = inventory {
            let (names, findings) = self.check_inventory(inventory, selection).await?;
            (basis.inventory, not_found) = (Some(names), findings);
        }
        let control = self
            .orders
            .change(|control, transaction| {
                control.rounds_asked += 1;
                control.round_level = FormatLevel::NEWEST;
                control.round_is_whole = selection.is_everything();
                let number = control.rounds_asked;
                let round = Round {
                    number,
                    selection: selection.clone(),
                    not_found: not_found.clone(),
                    basis: basis.clone(),
                    reread,
                    ..Round::default()
                };
                transaction.put(&Round::key(), &round);
                let purpose = Purpose::Verify { round: number, selection: selection.clone() };
                self.queue.enqueue(transaction, Task::first_page(purpose));
            })
            .await?;
        Ok(control.rounds_asked)
    }

    /// What a round found, or `None` while it is going on.
    pub(crate) async fn verification(&self, round: u64) -> Result<Option<Verification>> {
        let control = self.orders.current().await?;
        if control.rounds_asked != round {
            return Err(Error::Superseded);
        }
        if control.round_level < FormatLevel::NEWEST {
            return Err(Error::OutdatedRound);
        }
        // This comes before the queues, so that it counts no catch-up whose jobs are overlooked.
        let record = self.round_record(round).await?;
        let mut unchecked = Vec::new();
        if self.is_round_going_on(&control).await? {
            unchecked = self.standstill(round, control.paused).await?;
            if unchecked.is_empty() {
                return Ok(None);
            }
        }
        let set_aside = self.names.set_aside().await?;
        let (mut report, read) = self.add_up(round, &set_aside).await?;
        fault::gate("verify-after-adding-up").await;
        report.whole = control.round_is_whole;
        if !unchecked.is_empty() && report.problems.is_empty() {
            // It decides nothing, and perhaps nothing can be written.
            return Ok(Some(Verification { problems: unchecked, ..report }));
        }
        report.problems.extend(unchecked);
        if report.problems.is_empty() {
            report.problems = self.vanished(&self.round_record(round).await?.selection).await?;
        }
        let is_final = report.whole && report.unswitched == 0;
        let token = self.operator_token.judge(&report.basis).await?;
        let (sees_everything, mut verdict) = (token.standing.is_empty(), Verdict::default());
        // A token that was never proved leaves the hub on, but one that has replaced a better one is a fault.
        if is_final && (sees_everything || self.operator_token.any_token_was_proved().await?) {
            verdict.add(token);
        }
        if is_final && report.problems.is_empty() {
            report.problems = self.last_objections(&report.basis, &set_aside).await?;
            verdict.add_findings(&mut report, OPERATOR_TOKEN);
        }
        report.passed = report.problems.is_empty();
        let is_finished = report.passed && is_final;
        report.legacy_can_be_turned_off = is_finished && sees_everything;
        // A finished round lets nodes go without the hub, even if its token is unproved.
        if is_finished
            && report.read_earlier.files > 0
            && self.round_record(round).await?.reread != Reread::OnlyChanged
        {
            return self.begin_last_reading(round).await.map(|()| None);
        }
        if is_finished && self.queue_unread(&record, &read).await? {
            return Ok(None);
        }

        // A part that passes says nothing of the whole, but a part that fails does, unless it
        // fails only for names that select nothing.
        let mistyped = self.round_record(round).await?.unmatched.len().min(FINDINGS_SHOWN - 1);
        let decides = report.whole || report.problems.len() > mistyped;
        // An undelete may have come since the catalog was walked.
        let (last_change, is_overtaken) = (control.changed, AtomicBool::new(false));
        let control = self.orders.change(|control, _| {
            is_overtaken.store(is_finished && control.changed != last_change, Relaxed);
            if control.rounds_asked == round && decides && !is_overtaken.load(Relaxed) {
                control.verified = is_finished.then(Timestamp::now);
                control.is_released = report.legacy_can_be_turned_off;
                (control.verdict_level, control.verdict_round) = (control.round_level, round);
            }
        });
        // A later round overwrites verdicts, so this one's may have been missed.
        if control.await?.rounds_asked != round {
            return Err(Error::Superseded);
        }
        Ok((!is_overtaken.load(Relaxed)).then_some(report))
    }

    /// Also returns the repositories whose every root has been read.
    async fn add_up(
        &self,
        round: u64,
        set_aside: &[SetAside],
    ) -> Result<(Verification, BTreeSet<RepositoryId>)> {
        let record = self.round_record(round).await?;
        let problems =
            [Vec::from_iter(record.against_token), record.not_found, record.unmatched].concat();
        let mut report = Verification { problems, basis: record.basis, ..Verification::default() };
        report.members_without_tokens = record.members_without_tokens;
        report.members_unknown = record.members_unknown;
        report.only_there = self.uses.list(|name| record.selection.covers(name)).await?;
        let (mut owners, mut read) = (BTreeSet::new(), BTreeSet::new());

        let partitions = stream::iter(self.metadata.partitions());
        let pages = partitions.map(|each| {
            let verdicts = self.metadata.scan_all(Key::<Verdict>::new(each));
            verdicts.collect::<Vec<_>>()
        });
        let mut verdicts =
            pages.buffered(self.queue.partitions_at_once()).flat_map(stream::iter).boxed();
        while let Some((key, verdict)) = verdicts.try_next().await? {
            let (repository, verdict) = (String::from_utf8_lossy(key.suffix()), verdict.value);
            if verdict.round != round {
                continue;
            }
            read.extend(verdict.read_whole);
            if let Ok(name) = repository.parse::<RepositoryName>()
                && !verdict.is_only_here
            {
                owners.insert(name.owner().to_owned());
                report.repositories += 1;
            }
            report.unswitched += u64::from(verdict.is_unswitched);
            report.commits += verdict.commits;
            report.files += verdict.files;
            report.bytes += verdict.bytes;
            report.read_earlier.add(&verdict.read_earlier);
            verdict.add_findings(&mut report, &repository);
        }
        self.add_set_aside(set_aside, &record.selection, &mut report).await?;
        // This reads every token, and matters only once the hub is off.
        if record.selection.is_everything() {
            report.owners_without_tokens = self.rights.without_tokens(owners).await?;
        }
        Ok((report, read))
    }

    /// Fails the round for each repository that is set aside, unless something shows that its owner
    /// deleted it. This comes after the jobs, which bring back those that the hub shows again.
    async fn add_set_aside(
        &self,
        set_aside: &[SetAside],
        selection: &Selection,
        report: &mut Verification,
    ) -> Result<()> {
        for SetAside { repository: name, legacy_id, cause, .. } in set_aside.iter().cloned() {
            if !selection.covers(&name) || report.problems.len() >= FINDINGS_SHOWN {
                continue;
            }
            let is_explained = match cause {
                Cause::UnconfirmedDeletion | Cause::Renamed => true,
                Cause::BeforeTheStart => self.was_deleted_directly(&name, &legacy_id).await?,
                Cause::Unexplained => false,
            };
            let mut verdict = Verdict::default();
            if is_explained {
                verdict.notes.push(format!(
                    "its owner seems to have deleted or renamed it on the legacy hub, and our copy is set \
                     aside: `tessera migrate drop {name} {legacy_id}` frees the space"
                ));
            } else {
                let mut obstacles = vec![denial(&name, &legacy_id)];
                if cause == Cause::BeforeTheStart {
                    obstacles[0].detail += ". Its owner may have deleted it there before the start. \
                        But the hub shows nothing else that it had then, so it may have lost its disk";
                }
                verdict.add(self.waivers.apply(&name.to_string(), obstacles).await?);
            }
            verdict.add_findings(report, &name.to_string());
        }
        Ok(())
    }

    /// Whether the hub shows that it has not simply lost a repository that vanished before the start.
    async fn was_deleted_directly(&self, name: &RepositoryName, legacy_id: &str) -> Result<bool> {
        let former = self.metadata.get(&self.formers.key(name, legacy_id)).await?;
        let Some(former) = former.map(|found| found.value) else { return Ok(false) };
        // A listing that hides it gives it no job, so nobody else asks the hub about it again.
        if legacy_id == UNSEEN
            || self
                .lookups
                .incarnation_there(name)
                .await?
                .is_some_and(|theirs| theirs.id == legacy_id)
        {
            self.names.reconcile(name).await?;
            return Ok(false);
        }
        Ok(match self.neighbours.of(&former, &self.lookups.first_listed().await?).await? {
            Neighbourhood::Stands => true,
            // A script that pushes every hour makes its repository again, also on an empty hub.
            Neighbourhood::Gone => false,
            Neighbourhood::Unknown => self.has_successor(name, legacy_id).await?,
        })
    }

    /// Whether the name has gone to another incarnation.
    async fn has_successor(&self, name: &RepositoryName, legacy_id: &str) -> Result<bool> {
        let is_other = |id: &str| !id.is_empty() && id != legacy_id;
        let now = self.catalog.lookup(name).await?;
        Ok(now.is_some_and(|now| now.authority.legacy_id().is_some_and(is_other))
            || self.progress.of(name).await?.is_some_and(|progress| is_other(&progress.legacy_id)))
    }

    /// What can still stand in the way when every repository's own verdict is good. `judged` are
    /// the copies that were set aside when the round was added up.
    async fn last_objections(
        &self,
        basis: &CompletenessEvidence,
        judged: &[SetAside],
    ) -> Result<Vec<Finding>> {
        let mut findings = Vec::new();
        if !basis.listing_was_steady {
            let message = "it changed each time that it was read, so it may have skipped a \
                repository: see that nothing reaches the legacy hub except through gateways";
            findings.push(Finding::new(THE_LISTING, message));
        }
        findings.extend(self.operator_token.lost_since_proof().await?);
        for (name, denial) in self.names.denied_old_names().await? {
            let standing = self.waivers.apply(&name.to_string(), vec![denial]).await?.standing;
            findings.extend(standing.iter().map(|it| Finding::new(&name, it.to_string())));
        }
        // A gateway may have found a repository since the round was listed.
        let partitions = stream::iter(self.metadata.partitions());
        let partitions = partitions.map(|each| self.unswitched_in(each, judged));
        let mut partitions = partitions.buffered(self.queue.partitions_at_once()).boxed();
        while let Some(found) = partitions.try_next().await? {
            findings.extend(found.into_iter().take(FINDINGS_SHOWN.saturating_sub(findings.len())));
        }
        findings.truncate(FINDINGS_SHOWN);
        Ok(findings)
    }

    pub(crate) async fn verify_repository(
        &self,
        name: &RepositoryName,
        round: u64,
        failures: u32,
    ) -> Result<()> {
        if self.orders.recent().await?.rounds_asked > round {
            return Ok(());
        }
        // A denial may be false, and one false answer should not cost a whole round.
        let may_pass = |error: &Error| {
            error.kind() == ErrorKind::Retry
                || error.is_overtaken()
                || matches!(error, Error::Blocked(_))
        };
        let is_only_here = self.verdict_in(round, name).await?.is_some_and(|it| it.is_only_here);
        let mut verdict = Verdict { is_only_here, ..Verdict::of_round(round) };
        let check = async {
            if !is_only_here {
                self.compare(name, &mut verdict).await?;
            }
            self.verify_duplicates_git(name, &mut verdict).await?;
            Box::pin(read_own_files(self, name, &mut verdict)).await
        };
        match check.await {
            Err(Error::Superseded) => return Ok(()),
            Err(Error::Legacy(error)) if error.is_sha256_format() => {
                let name = name.to_string();
                verdict.add(self.waivers.apply(&name, vec![unservable(&name)]).await?);
            }
            Err(error) if may_pass(&error) && failures < MAX_FAILURES => return Err(error),
            // This worker's own trouble says nothing of the repository.
            Err(error) if error.is_unanswered() && !self.lookups.reaches_hub().await => {
                return Err(error);
            }
            Err(Error::Blocked(standing)) => verdict.add(Judged { standing, waived: Vec::new() }),
            Err(error) => verdict.problems.push(format!("could not be checked: {error}")),
            Ok(()) => {}
        }
        self.record_verdict(name.to_string(), verdict).await
    }
}
