//! The forwarding rule: ask the legacy hub, and *then* see who has authority.
//!
//! Invariant (kept): a forwarded write is acknowledged only if one of these holds.
//! - Any switch has yet to list it: after it landed, the repository was unsealed or its note stood.
//! - The refs as they stood at the switch show its effect.
//! - The incarnation that it was sent to has been deleted since, and so owes nothing. So has its
//!   branch, if the legacy hub and the refs at the switch agree on what is left.
//!
//! Invariant (fresh): the legacy hub's answer to a read is used only if the repository was unsealed
//! after it. Authority is never cached, and a write whose outcome is unknown is never sent again.

use std::time::Duration;

use futures::TryStreamExt;
use tessera_catalog::{CommitId, Error as CatalogError, RefName, Repository, RepositoryName};
use tessera_legacy::{self as legacy, Credential, Write, all_pages};
use tessera_runtime::{ErrorKind, fault};
use tokio::time::{Instant, sleep};

use crate::authority::{is_legacy, is_switched};
use crate::{Error, MAX_ATTEMPTS, Migration, Result};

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
    /// This commit landed after the switch had looked. Apply it anew, and then
    /// [say so](Migration::note_applied_anew).
    Missed(CommitId),
}

impl Migration {
    /// Whether a request that has found this record must go through [`Self::read`].
    pub fn must_ask(&self, record: Option<&Repository>) -> bool {
        record.is_none_or(|record| {
            !record.authority.is_switched()
                || fault::planted("BUG_CACHED_AUTHORITY") && record.authority.legacy_id().is_some()
        })
    }

    /// The record under which this node last forwarded a read of this name. It is only a guess at
    /// whom to ask first, and spares [`Self::read`] the round trip that would come before it.
    pub fn likely_legacy(&self, name: &RepositoryName) -> Option<Repository> {
        self.lately_forwarded.get(name)
    }

    /// Lets `ask` put a question to the legacy hub, and returns its answer if that may be used.
    /// `complete` adds to the answer while that is being found out, and must not ask again.
    ///
    /// `seen` is the name's record, of any age if it is not a tombstone. `None` means that the
    /// catalog has the answer: the name is switched, or stands for nothing on either side.
    pub async fn read<A, T, F: Future<Output = A>, G: Future<Output = T>>(
        &self,
        name: &RepositoryName,
        mut seen: Option<Repository>,
        ask: impl Fn(Repository) -> F,
        complete: impl Fn(A) -> G,
    ) -> Result<Option<T>> {
        if let Some(seen) = seen.clone().filter(|_| fault::planted("BUG_CACHED_AUTHORITY")) {
            return Ok(Some(complete(ask(seen).await).await));
        }
        for _ in 0..MAX_ATTEMPTS {
            if !is_switched(&seen) && !seen.as_ref().is_some_and(is_legacy) {
                seen = self.confirm(name, seen).await?;
            }
            let Some(repository) = seen.filter(is_legacy) else {
                self.lately_forwarded.remove(name);
                return Ok(None);
            };
            let asked = repository.id;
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
            let (answer, after) = tokio::join!(biased; complete(answer), self.settled(name));
            seen = after?;
            if let Some(now) = seen.take_if(|now| is_legacy(now) && now.id == asked) {
                self.metrics.forwarded_reads.inc();
                self.lately_forwarded.insert(name.clone(), now);
                return Ok(Some(answer));
            }
        }
        Err(Error::Contended)
    }

    /// Frees a read that was sent on an old guess, to a hub that may have been turned off since.
    async fn found_ended(&self, name: &RepositoryName) -> Option<Repository> {
        sleep(SECOND_THOUGHT).await;
        match self.catalog.lookup(name).await {
            Ok(Some(record)) if !is_legacy(&record) => Some(record),
            Ok(_) | Err(_) => std::future::pending().await,
        }
    }

    /// Sends an authorised write to the legacy hub, unless the name is switched.
    ///
    /// A new ref must start at a commit id, or its effect could not be recognised.
    pub async fn write(
        &self,
        credential: &Credential,
        name: &RepositoryName,
        write: &Write,
    ) -> Result<Forwarded> {
        let (began, creates) = (Instant::now(), matches!(write, Write::Create { .. }));
        let (sent_to, note, answer) = loop {
            let seen = patiently(|| self.settled(name)).await?;
            if is_switched(&seen) {
                return Ok(Forwarded::Ours);
            }
            let seen = seen.filter(|seen| creates || !seen.deleted);
            let seen = seen.ok_or_else(|| CatalogError::RepositoryNotFound(name.clone()))?;
            let mut note = None;
            if !matches!(write, Write::Commit(_)) {
                note = patiently(|| self.note_write(&seen)).await?;
                if note.is_none() {
                    continue;
                }
            }
            if creates && patiently(|| self.current_control()).await?.started.is_some() {
                self.drop_note(note).await;
                return Ok(Forwarded::Ours);
            }
            fault::gate("write-before-forward").await;
            match self.legacy.write(credential, name, write).await {
                answer @ (Ok(_) | Err(legacy::Error::Refused(_))) => break (seen.id, note, answer),
                Err(error) => {
                    self.drop_note(note).await;
                    // Old clients never retry a write, so it is held while the hub restarts.
                    let is_unsent = matches!(error, legacy::Error::NotSent { .. });
                    if !is_unsent || began.elapsed() >= self.settings.hold {
                        return Err(error.into());
                    }
                    sleep(RETRY_PAUSE).await;
                }
            }
        };
        self.metrics.forwarded_writes.inc();
        fault::gate("write-after-forward").await;
        let after = if creates || matches!(write, Write::Delete) {
            // These need not await a seal: a switch confirms the incarnation that this has recorded.
            let reconciled = patiently(|| self.reconcile(name)).await;
            self.drop_note(note).await;
            reconciled?
        } else if self.drop_note(note).await {
            return Ok(Forwarded::Done(answer?));
        } else {
            patiently(|| self.authority_after_a_write(name)).await?
        };

        let Some(switched) = after.filter(|after| after.authority.is_switched()) else {
            return Ok(Forwarded::Done(answer?));
        };
        // A refusal changed nothing, but may rest on a state that no longer counts.
        let Ok(commit) = answer else { return Ok(Forwarded::Ours) };
        let saw = patiently(|| self.switch_saw(&switched, write, commit)).await;
        // This comes second, because a deletion clears away what the switch saw.
        let is_deleted = patiently(|| async { Ok(self.catalog.find(sent_to).await?.is_none()) });
        if !creates && is_deleted.await? || saw? {
            return Ok(Forwarded::Done(commit));
        }
        if let (Write::Commit(new), Some(commit)) = (write, commit) {
            let branch = RefName::Branch(new.branch.clone());
            match patiently(|| self.went_with_its_branch(&switched, &branch, commit)).await {
                Ok(true) => return Ok(Forwarded::Done(Some(commit))),
                Err(error) if error.kind() == ErrorKind::Retry => return Err(error),
                // The legacy hub no longer has the repository, so only applying it anew can keep it.
                Ok(false) | Err(_) => {}
            }
        }
        self.metrics.missed_writes.inc();
        commit.map(Forwarded::Missed).ok_or(Error::CrossedTheSwitch)
    }

    async fn authority_after_a_write(&self, name: &RepositoryName) -> Result<Option<Repository>> {
        if fault::planted("BUG_ACK_UNCHECKED") {
            Ok(None)
        } else if fault::planted("BUG_ACK_WHILE_SEALED") {
            Ok(self.catalog.lookup(name).await?)
        } else {
            self.settled(name).await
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
                imported && self.imported_ref(switched.id, name).await?.is_none()
            }
            Write::CreateRef { name, revision } => (self.imported_ref(switched.id, name).await?)
                .is_some_and(|head| head.commit.to_string() == *revision),
            Write::Commit(new) => {
                let commit = commit.expect("a commit that landed has an id");
                if fault::planted("BUG_STORED_MEANS_IMPORTED") {
                    return Ok(self.catalog.commit_by_id(switched.id, commit).await?.is_some());
                }
                let branch = RefName::Branch(new.branch.clone());
                match self.imported_ref(switched.id, &branch).await? {
                    Some(head) => self.reaches(switched.id, head, commit).await?,
                    None => false,
                }
            }
        })
    }

    /// Whether a commit that the switch did not see had landed, and was then deleted with its
    /// branch. It may have been read meanwhile, so it must be neither refused nor made again.
    ///
    /// Only a deletion takes a commit off a legacy branch. But one that came after the listing has
    /// had no effect here, so a branch that the switch saw must still be there.
    async fn went_with_its_branch(
        &self,
        switched: &Repository,
        branch: &RefName,
        commit: CommitId,
    ) -> Result<bool> {
        let imported = self.imported_ref(switched.id, branch).await?.map(|head| head.commit);
        let refs = self.legacy_refs(&switched.name).await?;
        if let Some((_, head)) = refs.into_iter().find(|(name, _)| name == branch) {
            let (name, head) = (&switched.name, head.to_string());
            let mut log =
                all_pages(|at| self.legacy.commits(&Credential::Operator, name, &head, at));
            while let Some(found) = log.try_next().await? {
                if found.id == commit || Some(found.id) == imported {
                    return Ok(found.id != commit);
                }
            }
        }
        Ok(imported.is_none())
    }
}

/// Repeats a step before or after a forward, since the write as a whole cannot be repeated.
async fn patiently<T, F: Future<Output = Result<T>>>(step: impl Fn() -> F) -> Result<T> {
    let may_pass = |error: &Error| error.kind() == ErrorKind::Retry;
    tessera_runtime::patiently(LONGEST_RETRYING, may_pass, step).await
}
