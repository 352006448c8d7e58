//! The forwarding rule: send a request to the legacy hub, and only *then* read who has authority.
//!
//! A switch seals a repository, lists its refs on the legacy hub, and imports them. A write that
//! reaches the hub after that listing is not imported, so nobody may be told of it.
//!
//! Invariant (kept): a forwarded write is acknowledged only if one of these holds.
//! - A later switch will list it. After the write landed and was recorded (`write_log.rs`), the
//!   repository was not sealed, or the note that delays a switch (`pending_writes.rs`) still existed.
//! - The refs as they stood at the switch show its effect.
//! - The incarnation that it was sent to has been deleted since, beyond recall, and the write
//!   cannot have conflicted with one that was made here after a switch.
//! - It is a commit whose branch was deleted before the switch, and it has been imported by its id.
//!
//! A write that the legacy hub has made is never answered with a refusal, since a restore or an undelete
//! could show it.
//!
//! Invariant (fresh): the legacy hub's answer to a read is used only if the repository was unsealed
//! after it, or was only sealed and the answer is one that the switch must keep
//! (`sealed_reads.rs`). Authority is never cached, and a write whose outcome is unknown is
//! never sent again.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::TryFutureExt;
use futures::future::try_join_all;
use quick_cache::sync::Cache;
use tessera_accounts::Accounts;
use tessera_catalog::{
    Catalog, CommitId, DEFAULT_BRANCH, Error as CatalogError, RefName, Repository, RepositoryName,
};
use tessera_legacy::{self as legacy, Change, Credential, LegacyHub, NewCommit, Write};
use tessera_metadata::{Effect, Metadata, Transaction};
use tessera_migration::{Orders, Seals, is_legacy, is_sealed, is_switched};
use tessera_runtime::phase::{Phase, timed};
use tessera_runtime::{ErrorKind, fault};
use tessera_store::{RepositoryId, Store};
use tokio::time::{Instant, sleep};

use crate::authority::full_metadata::Unrecorded;
use crate::authority::lasting_log;
use crate::authority::pending_writes::{Note, PendingWrites};
use crate::authority::sealed_reads::{SealedReads, Shown};
use crate::authority::write_log::{LogEntry, WriteLog};
use crate::import::Occasion;
use crate::import::refs::RefRecords;
use crate::names::NameRecords;
use crate::names::lookups::Lookups;
use crate::recover::previous_incarnations::PreviousIncarnations;
use crate::refs::RefChecks;
use crate::report::metrics::Metrics;
use crate::{Error, MAX_ATTEMPTS, Result, Settings};

/// How long a read waits for the legacy hub before it checks that it need do so.
const SECOND_THOUGHT: Duration = Duration::from_millis(100);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// Longer than an election in the metadata store.
const LONGEST_RETRYING: Duration = Duration::from_secs(60);

/// What became of a write that was offered to the legacy hub.
#[derive(Debug, PartialEq, Eq)]
#[must_use]
pub enum Forwarded {
    /// It may be acknowledged: with this id, if it is a commit.
    Done(Option<CommitId>),
    /// It had no effect, and the repository is ours now. Make it here.
    Ours,
    /// This commit landed after the switch had looked. Apply it anew, and then say
    /// that it was. It may not be called refused, since the legacy hub has it.
    Missed(CommitId),
}

/// Whose condition a write carries, if it carries one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    /// Its sender relies on it.
    Senders,
    /// A commit's sender would be content with any parent.
    Gateways,
}

/// One attempt at a write, which has nothing left to wait for. Send it.
#[must_use]
pub struct Attempt {
    /// The name's record just before the write is sent.
    to: Repository,
    entry: LogEntry,
    note: Option<Note>,
    /// Whether it has recorded a tag's message beforehand.
    has_offered: bool,
    began: Instant,
}

/// Decides when the legacy hub's answer to a read or a write counts.
#[derive(Clone)]
pub(crate) struct ForwardingRule {
    pub(crate) metadata: Metadata,
    pub(crate) store: Store,
    pub(crate) catalog: Catalog,
    pub(crate) accounts: Accounts,
    pub(crate) legacy: Arc<dyn LegacyHub>,
    pub(crate) settings: Settings,
    pub(crate) metrics: Arc<Metrics>,
    pub(crate) orders: Arc<Orders>,
    pub(crate) seals: Arc<Seals>,
    /// Never a reason to answer: see `likely_legacy`.
    pub(crate) lately_forwarded: Arc<Cache<RepositoryName, Repository>>,
    pub(crate) unrecorded: Arc<Unrecorded>,
    pub(crate) pending_writes: Arc<PendingWrites>,
    pub(crate) ref_records: Arc<RefRecords>,
    pub(crate) lookups: Arc<Lookups>,
    pub(crate) formers: Arc<PreviousIncarnations>,
    pub(crate) write_log: Arc<WriteLog>,
    pub(crate) ref_checks: Arc<RefChecks>,
    pub(crate) names: Arc<NameRecords>,
    pub(crate) sealed_reads: Arc<SealedReads>,
}

#[tessera_runtime::boxed]
impl ForwardingRule {
    /// Whether a request that has found this record must go through [`Self::read`].
    pub(crate) fn must_ask(&self, record: Option<&Repository>) -> bool {
        record.is_none_or(|record| {
            !record.authority.is_switched()
                || fault::planted("BUG_CACHED_AUTHORITY") && record.authority.legacy_id().is_some()
        })
    }

    /// The record under which this node last forwarded a read of this name. It is only a guess at
    /// whom to ask first, and spares [`Self::read`] the round trip that would come before it.
    pub(crate) fn likely_legacy(&self, name: &RepositoryName) -> Option<Repository> {
        self.lately_forwarded.get(name)
    }

    /// Lets `ask` put a question to the legacy hub, and returns its answer if that may be used.
    /// `complete` adds to the answer while that is being found out, and must not ask again.
    /// `shown` is all that an answer tells of the repository, beyond the settings of the given record.
    ///
    /// `seen` is the name's record, of any age if it is not a tombstone. `None` means that the
    /// catalog has the answer: the name is switched, or stands for nothing on either side.
    pub(crate) async fn read<A, T, F: Future<Output = A>, G: Future<Output = T>>(
        &self,
        name: &RepositoryName,
        mut seen: Option<Repository>,
        ask: impl Fn(Repository) -> F,
        complete: impl Fn(A) -> G,
        shown: impl Fn(&T, &Repository) -> Vec<Shown>,
    ) -> Result<Option<T>> {
        if let Some(seen) = seen.clone().filter(|_| fault::planted("BUG_CACHED_AUTHORITY")) {
            return Ok(Some(complete(ask(seen).await).await));
        }
        for _ in 0..MAX_ATTEMPTS {
            if seen.is_none() {
                seen = match self.names.first_record(name).await {
                    Err(error) if error.kind() == ErrorKind::Full => {
                        Some(Box::pin(self.stand_in(name)).await?.ok_or(error)?)
                    }
                    found => found?,
                };
            } else if !is_switched(&seen) && !seen.as_ref().is_some_and(is_legacy) {
                seen = self.names.confirm(name, seen).await?;
            }
            let Some(repository) = seen.filter(is_legacy) else {
                self.lately_forwarded.remove(name);
                return Ok(None);
            };
            let (asked, is_recorded) = (repository.id, repository.is_recorded());
            let answer = tokio::select! {
                biased;
                answer = ask(repository) => answer,
                ended = self.found_ended(name) => {
                    seen = ended;
                    continue;
                }
            };
            fault::gate("read-after-forward").await;
            if fault::planted("BUG_READ_UNCHECKED") {
                return Ok(Some(complete(answer).await));
            }
            let (answer, after) = tokio::join!(biased; complete(answer), self.catalog.lookup(name));
            seen = after?;
            if let Some(sealed) = seen.take_if(|now| is_sealed(now)) {
                let shown = shown(&answer, &sealed);
                if sealed.id == asked && self.sealed_reads.switch_keeps(&sealed, &shown).await? {
                    self.metrics.forwarded_reads.inc();
                    return Ok(Some(answer));
                }
                seen = self.seals.outcome_of(&sealed).await?;
            }
            if seen.is_none() && !is_recorded {
                return Ok(Some(answer));
            }
            if let Some(now) = seen.take_if(|now| is_legacy(now) && now.id == asked) {
                self.metrics.forwarded_reads.inc();
                self.lately_forwarded.insert(name.clone(), now);
                return Ok(Some(answer));
            }
        }
        Err(Error::Contended)
    }

    /// The records of repositories that the legacy hub has just listed. As after any read, a seal is waited
    /// for if the switch may drop something that the list shows.
    pub(crate) async fn records_after_listing(
        &self,
        listed: &[legacy::Repository],
    ) -> Result<Vec<Option<Repository>>> {
        let keys: Vec<_> = listed.iter().map(|it| self.catalog.name_key(&it.name)).collect();
        let found = listed.iter().zip(self.metadata.get_many(&keys).await?);
        let records = found.map(|(theirs, found)| async move {
            let found = found.map(|found| Repository::read(&theirs.name, found));
            let Some(sealed) = found.as_ref().filter(|it| is_sealed(it)) else { return Ok(found) };
            let shown = [Shown::Revision(DEFAULT_BRANCH.to_owned(), theirs.commit)];
            match sealed.authority.legacy_id() == Some(&theirs.id)
                && self.names.has_settings_of(sealed, theirs)
                && self.sealed_reads.switch_keeps(sealed, &shown).await?
            {
                true => Ok(found),
                false => Ok(self.seals.outcome_of(sealed).await?),
            }
        });
        try_join_all(records).await
    }

    /// Frees a read that was sent on an old guess, to a hub that may have been turned off since.
    pub(crate) async fn found_ended(&self, name: &RepositoryName) -> Option<Repository> {
        timed(Phase::Backoff, sleep(SECOND_THOUGHT)).await;
        match self.catalog.lookup(name).await {
            Ok(Some(record)) if !is_legacy(&record) => Some(record),
            Ok(_) | Err(_) => std::future::pending().await,
        }
    }

    /// Waits until an authorised write can be [sent](Self::send) to the legacy hub. `None` if the name
    /// is switched. `to` is the record that the write was authorised against, and it is never sent to a
    /// later incarnation of that name. Its first attempt `began` the time for which it is held.
    ///
    /// A new ref must start at a commit id, or its effect could not be recognised.
    pub(crate) async fn prepare_attempt(
        &self,
        to: &Repository,
        write: &Write,
        began: Instant,
    ) -> Result<Option<Attempt>> {
        let (name, creates) = (&to.name, matches!(write, Write::Create { .. }));
        loop {
            // The wait comes first, so that what is recorded of the tag is not outdated by it.
            if let Some(tag) = write.tag() {
                patiently(|| self.pending_writes.await_tag(to, tag)).await?;
            }
            let (seen, mut entry) = tokio::try_join!(biased;
                patiently(|| self.pending_writes.settled_for_write(name, began)),
                patiently(|| self.write_log.log_entry(to, write)),
            )?;
            if is_switched(&seen) {
                return Ok(None);
            }
            let Some(seen) = seen.filter(|seen| creates || !seen.deleted && seen.id == to.id)
            else {
                match patiently(|| self.names.bring_back(to.id)).await? {
                    Some(_) => continue,
                    None => return Err(CatalogError::RepositoryNotFound(name.clone()).into()),
                }
            };
            if let Write::DeleteRef(deleted) = write {
                match self.commit_under(name, deleted).await {
                    Ok(commit) => entry.keep(commit),
                    Err(_) if self.has_left_by_now(&seen).await => continue,
                    Err(error) if error.kind() != ErrorKind::Retry => return Err(error),
                    Err(error) => {
                        self.pause_before_sending_again(began, error).await?;
                        continue;
                    }
                }
            }
            let mut note = None;
            if !matches!(write, Write::Commit(_)) {
                note = patiently(|| self.pending_writes.note_write(&seen, &entry, write.tag()))
                    .await?;
                if note.is_none() {
                    continue;
                }
            }
            if creates && patiently(|| self.orders.is_started().err_into()).await? {
                self.pending_writes.drop_note(note).await;
                return Ok(None);
            }
            return Ok(Some(Attempt { to: seen, entry, note, has_offered: false, began }));
        }
    }

    /// Gives up an attempt that has not reached the legacy hub.
    async fn call_off(&self, attempt: Attempt) {
        self.write_log.withdraw(&attempt.entry).await;
        self.pending_writes.drop_note(attempt.note).await;
    }

    /// Sends the write for which `attempt` was prepared. `None` if the legacy hub has turned it away, or
    /// a seal has come first, and another attempt is to be made.
    pub(crate) async fn send(
        &self,
        mut attempt: Attempt,
        credential: &Credential,
        write: &Write,
        condition: Condition,
    ) -> Result<Option<Forwarded>> {
        match write {
            Write::Commit(new) if a_rival_can_refuse(new, condition) => {
                let note = || self.pending_writes.note_write(&attempt.to, &attempt.entry, None);
                let Some(note) = patiently(note).await? else { return Ok(None) };
                attempt.note = Some(note);
            }
            Write::CreateRef { name: tag @ RefName::Tag(_), message, .. }
                if !message.is_empty() =>
            {
                // The words are for a creation whose answer never comes. A tag that exists keeps its own.
                if matches!(self.commit_under(&attempt.to.name, tag).await, Ok(None)) {
                    attempt.has_offered =
                        self.pending_writes.offer_message(attempt.to.id, write).await;
                }
            }
            _ => {}
        }
        fault::gate("write-before-forward").await;
        if attempt.note.is_some()
            && !matches!(write, Write::Commit(_))
            && let Err(error) = Box::pin(self.ref_checks.require_not_replaced()).await
        {
            self.call_off(attempt).await;
            return Err(error);
        }
        let answer = self.legacy.write(credential, &attempt.to.name, write).await;
        let may_have_landed = matches!(answer, Ok(_) | Err(legacy::Error::Unknown { .. }));
        if let (true, false, Some(note)) = (attempt.has_offered, may_have_landed, &attempt.note) {
            self.pending_writes.withdraw_message(attempt.to.id, write, note).await;
        }
        let logged = attempt.entry.lasting(&self.store).filter(|_| may_have_landed);
        let to = attempt.to.clone();
        let outcome = self.take_answer(attempt, write, condition, answer).await;
        let logged = lasting_log::add(&self.store, &to, Vec::from_iter(logged)).await;
        outcome.and_then(|outcome| logged.map(|()| outcome))
    }

    async fn take_answer(
        &self,
        attempt: Attempt,
        write: &Write,
        condition: Condition,
        answer: legacy::Result<Option<CommitId>>,
    ) -> Result<Option<Forwarded>> {
        match answer {
            answer @ (Ok(_) | Err(legacy::Error::Refused(_))) => {
                let _counts_for_good = answer.is_ok().then(Effect::begin);
                self.conclude(attempt, write, condition, answer).await.map(Some)
            }
            Err(error @ legacy::Error::Unknown { .. }) => {
                // A creation without words has made no offer yet.
                if matches!(write, Write::CreateRef { name: RefName::Tag(_), message, .. } if message.is_empty())
                {
                    self.pending_writes.offer_message(attempt.to.id, write).await;
                }
                self.pending_writes.drop_note(attempt.note).await;
                Err(error.into())
            }
            Err(error) => {
                self.write_log.withdraw_before_answering(&attempt.entry).await?;
                self.pending_writes.drop_note(attempt.note).await;
                if !matches!(error, legacy::Error::NotSent { .. }) {
                    return Err(error.into());
                }
                self.pause_before_sending_again(attempt.began, error.into()).await.map(|()| None)
            }
        }
    }

    /// Records a write that the legacy hub has made or refused, and finds out whether that counts.
    async fn conclude(
        &self,
        Attempt { to, entry, note, .. }: Attempt,
        write: &Write,
        condition: Condition,
        answer: legacy::Result<Option<CommitId>>,
    ) -> Result<Forwarded> {
        self.metrics.forwarded_writes.inc();
        fault::gate("write-after-forward").await;
        let after = match (write, &answer) {
            // These need not await a seal: a switch confirms the incarnation that they record.
            (Write::Create { .. } | Write::Delete, _) => {
                let recorded = self.record_incarnation(&to, write, &entry, answer.is_ok()).await;
                self.pending_writes.drop_note(note).await;
                recorded?
            }
            (_, Ok(commit)) => self.record_landing(&to, write, &entry, note, *commit).await?,
            (_, Err(_)) => {
                self.write_log.withdraw_before_answering(&entry).await?;
                let nothing = Transaction::new(to.id.partition());
                if let Some(note) = note
                    && self.pending_writes.commit_under_note(nothing, note).await
                {
                    None
                } else {
                    patiently(|| self.authority_after_a_write(&to.name)).await?
                }
            }
        };

        let Some(switched) = after.filter(|after| after.authority.is_switched()) else {
            return Ok(Forwarded::Done(answer?));
        };
        // A refusal changed nothing, but may rest on a state that no longer counts.
        let Ok(commit) = answer else { return Ok(Forwarded::Ours) };
        let creates = matches!(write, Write::Create { .. });
        let listed = if creates { &switched } else { &to };
        let saw = patiently(|| self.switch_saw(listed, write, commit)).await;
        // This comes second, because a deletion clears away what the switch saw.
        let is_deleted = patiently(|| async { Ok(self.catalog.find(to.id).await?.is_none()) });
        if !creates && is_deleted.await? {
            // A rename or an undelete goes on from what the switch saw, and would lack this commit.
            if let (Some(commit), Ok(false)) = (commit, &saw)
                && patiently(|| self.is_outlived(to.id)).await?
            {
                return Ok(Forwarded::Missed(commit));
            }
            let may_stand = saw.unwrap_or(false)
                || patiently(|| self.deletion_hides_no_conflict(&to, write, condition)).await?;
            return if may_stand {
                Ok(Forwarded::Done(commit))
            } else {
                Err(Error::CrossedTheSwitch)
            };
        }
        if saw? {
            return Ok(Forwarded::Done(commit));
        }
        if let (Write::Commit(new), Some(commit)) = (write, commit) {
            let branch = RefName::Branch(new.branch.clone());
            match patiently(|| self.keep_deleted_commit(&switched, &entry, &branch, commit)).await {
                Ok(true) => return Ok(Forwarded::Done(Some(commit))),
                Err(error) if error.kind() == ErrorKind::Retry => return Err(error),
                // The legacy hub no longer has the repository, so only applying it anew can keep it.
                Ok(false) | Err(_) => {}
            }
        }
        self.metrics.missed_writes.inc();
        commit.map(Forwarded::Missed).ok_or(Error::CrossedTheSwitch)
    }

    /// Whether an incarnation that has ended was renamed here, or can be undeleted.
    async fn is_outlived(&self, id: RepositoryId) -> Result<bool> {
        Ok(self.catalog.follow_to_the_end(id).await?.is_some())
    }

    /// The commit that a legacy ref leads to. A tag may be listed by its own id, or lead to none.
    async fn commit_under(&self, name: &RepositoryName, of: &RefName) -> Result<Option<CommitId>> {
        match self.lookups.legacy_refs(name).await?.into_iter().find(|(listed, _)| listed == of) {
            Some((RefName::Tag(_), id)) => self.lookups.commit_there(name, &id.to_string()).await,
            listed => Ok(listed.map(|(_, id)| id)),
        }
    }

    async fn has_left_by_now(&self, seen: &Repository) -> bool {
        self.catalog.lookup(&seen.name).await.is_ok_and(|now| !now.is_some_and(|it| is_legacy(&it)))
    }

    /// Old clients never retry a write, so it is held while the hub restarts.
    async fn pause_before_sending_again(&self, began: Instant, error: Error) -> Result<()> {
        if began.elapsed() >= self.settings.hold {
            return Err(error);
        }
        timed(Phase::Backoff, sleep(RETRY_PAUSE)).await;
        Ok(())
    }

    /// Makes the name's record follow a creation or a deletion, and returns that record.
    async fn record_incarnation(
        &self,
        to: &Repository,
        write: &Write,
        entry: &LogEntry,
        has_landed: bool,
    ) -> Result<Option<Repository>> {
        let deleted = matches!(write, Write::Delete)
            && (has_landed || fault::planted("BUG_REFUSED_DELETION_RETIRES"));
        // If ours had gone already, this deleted a later one. Its record stays, to explain that.
        let struck_another = deleted && patiently(|| self.names.give_up(to)).await?;
        if !struck_another {
            self.write_log.withdraw_before_answering(entry).await?;
        }
        if deleted && !struck_another {
            return patiently(|| async { Ok(self.catalog.lookup(&to.name).await?) }).await;
        }
        match has_landed && !deleted {
            true => patiently(|| self.names.adopt_created(to)).await,
            false => patiently(|| self.names.reconcile(&to.name)).await,
        }
    }

    /// Records a write to a ref that has landed, and then reads who has authority. `None` means
    /// that any switch has yet to list the refs, and will find this record.
    async fn record_landing(
        &self,
        to: &Repository,
        write: &Write,
        entry: &LogEntry,
        note: Option<Note>,
        commit: Option<CommitId>,
    ) -> Result<Option<Repository>> {
        let mut records = entry.after_landing(commit);
        self.store.require_alive(&mut records, to.id);
        // Usually one transaction does both, by requiring that nothing has changed.
        let is_done = match note {
            Some(note) if let Some(tag) = write.tag() => {
                let commit = || {
                    self.pending_writes.commit_with_message(&records, &note, (to.id, tag), write)
                };
                patiently(commit).await.map_err(|_| Error::TagUnrecorded)?
            }
            Some(note) => self.pending_writes.commit_under_note(records.clone(), note).await,
            None if is_sealed(to) => false,
            None => {
                let mut transaction = records.clone();
                transaction.require(&self.catalog.name_key(&to.name), Some(to.version));
                self.metadata.commit(transaction).await.is_ok_and(|it| it.is_committed())
            }
        };
        if is_done {
            return Ok(None);
        }
        let record = || async { Ok(self.metadata.commit(records.clone()).await?) };
        let is_alive = patiently(record).await?.is_committed();
        if write.tag().is_some() && is_alive {
            // Those that outwaited it may have erased its words.
            self.pending_writes.offer_message(to.id, write).await;
            return Err(Error::TagUnrecorded);
        }
        patiently(|| self.authority_after_a_write(&to.name)).await
    }

    /// Whether a write may be acknowledged although the incarnation has been deleted, and no switch
    /// is known to have seen it.
    ///
    /// If the legacy hub had authority to the end, its answer stands. Otherwise the write may have
    /// missed the switch, and its condition was then judged against refs that no longer counted: a
    /// commit made here may have been acknowledged with the same parent.
    async fn deletion_hides_no_conflict(
        &self,
        to: &Repository,
        write: &Write,
        condition: Condition,
    ) -> Result<bool> {
        let has_condition = match write {
            Write::Commit(new) => new.parent.is_some() && condition == Condition::Senders,
            Write::Delete => false,
            Write::Create { .. } | Write::CreateRef { .. } | Write::DeleteRef(_) => true,
        };
        let key = self.formers.key(&to.name, to.authority.legacy_id().unwrap_or_default());
        Ok(match self.metadata.get(&key).await? {
            Some(former) => former.value.deleted || matches!(write, Write::Delete),
            None => !has_condition,
        })
    }

    async fn authority_after_a_write(&self, name: &RepositoryName) -> Result<Option<Repository>> {
        if fault::planted("BUG_ACK_UNCHECKED") {
            Ok(None)
        } else if fault::planted("BUG_ACK_WHILE_SEALED") {
            Ok(self.catalog.lookup(name).await?)
        } else {
            Ok(self.seals.settled(name).await?)
        }
    }

    /// Whether the refs as they stood at the switch show the effect of a write that has landed.
    async fn switch_saw(
        &self,
        switched: &Repository,
        write: &Write,
        commit: Option<CommitId>,
    ) -> Result<bool> {
        // A name is born switched only once the legacy hub has denied it.
        let imported = switched.authority.legacy_id().is_some();
        Ok(match write {
            Write::Create { .. } => imported,
            Write::Delete => false,
            Write::DeleteRef(name) => {
                imported && self.ref_records.imported_ref(switched.id, name).await?.is_none()
            }
            Write::CreateRef { name, revision, .. } => {
                (self.ref_records.imported_ref(switched.id, name).await?)
                    .is_some_and(|head| head.commit.to_string() == *revision)
            }
            Write::Commit(new) => {
                let commit = commit.expect("a commit that landed has an id");
                if fault::planted("BUG_STORED_MEANS_IMPORTED") {
                    return Ok(self.catalog.commit_by_id(switched.id, commit).await?.is_some());
                }
                let branch = RefName::Branch(new.branch.clone());
                match self.ref_records.imported_ref(switched.id, &branch).await? {
                    Some(head) => self.ref_records.reaches(switched.id, head, commit).await?,
                    None => false,
                }
            }
        })
    }

    /// Imports a commit that the switch did not see, if it was deleted with its branch before that.
    /// It may have been read meanwhile, so it must be neither refused nor made again.
    async fn keep_deleted_commit(
        &self,
        switched: &Repository,
        entry: &LogEntry,
        branch: &RefName,
        commit: CommitId,
    ) -> Result<bool> {
        Ok(*branch != RefName::main()
            && self.write_log.branch_may_have_gone(entry).await?
            && self.went_with_its_branch(switched, branch, commit).await?
            && self.ref_checks.import_by_id(switched, Occasion::Late, commit).await?)
    }

    /// Only a deletion takes a commit off a legacy branch. But one that came after the listing has
    /// had no effect here, so a branch that the switch saw must still be there.
    async fn went_with_its_branch(
        &self,
        switched: &Repository,
        branch: &RefName,
        commit: CommitId,
    ) -> Result<bool> {
        let imported =
            self.ref_records.imported_ref(switched.id, branch).await?.map(|head| head.commit);
        let mut heads = self.lookups.legacy_refs(&switched.name).await?;
        heads.retain(|(name, _)| name == branch);
        // The branch is looked up by two routes, so that one stale answer cannot lose the commit.
        let listed = heads.first().map(|(_, head)| head.to_string());
        for revision in [listed, Some(branch.short().to_owned())] {
            let log = match &revision {
                Some(revision) => {
                    self.lookups.log_down_to(&switched.name, revision, commit).await?
                }
                None => BTreeSet::new(),
            };
            if log.contains(&commit) || imported.is_some_and(|imported| !log.contains(&imported)) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// Whether a write that is made here just after the switch could well keep this commit from being applied
/// anew. Its sender is then owed a refusal that it could not be given, so the switch waits for it.
fn a_rival_can_refuse(commit: &NewCommit, condition: Condition) -> bool {
    let deletes =
        |it: &Change| matches!(it, Change::DeleteFile { .. } | Change::DeleteFolder { .. });
    condition == Condition::Senders
        || commit.branch != RefName::main().short()
        || commit.changes.iter().any(deletes)
}

/// Repeats a step before or after a forward, since the write as a whole cannot be repeated.
pub(crate) async fn patiently<T, F: Future<Output = Result<T>>>(step: impl Fn() -> F) -> Result<T> {
    let may_pass = |error: &Error| error.kind() == ErrorKind::Retry;
    tessera_runtime::patiently(LONGEST_RETRYING, may_pass, step).await
}
