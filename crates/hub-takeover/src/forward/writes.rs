//! Forwarded writes. One that finds its repository switched is made locally after all.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{StreamExt, TryFutureExt, stream};
use tessera_accounts::{Access, Caller};
use tessera_catalog::{
    Change, CommitId, Error as CatalogError, File, RefName, Repository, RepositoryName,
};
use tessera_chunking::Sha256;
use tessera_hub::upstream::{Creation, resembles_a_pointer};
use tessera_hub::{Draft, Error, Hub, Result, hold};
use tessera_legacy::{self as legacy, Absent, Credential, NewCommit, Write};
use tessera_runtime::phase::{Phase, timed};
use tessera_runtime::{ErrorKind, charge, fault};
use tessera_store::RepositoryId;
use tokio::time::{Instant, sleep};

use super::{Forwarding, conceal, not_the_users_fault, not_uploaded};
use crate::authority::forwarding_rule::Attempt;
use crate::{Condition, Error as MigrationError, Forwarded};

/// The legacy hub takes a commit as one request, so it has to be in memory as a whole.
const MAX_INLINE_BYTES: u64 = 256 << 20;
const IMPORTS_AT_ONCE: usize = 8;
/// A creation is sent again for this long while the legacy hub is busy with its name.
const LONGEST_BUSY: Duration = Duration::from_secs(10);
const BUSY_PAUSE: Duration = Duration::from_millis(250);

#[tessera_runtime::boxed]
impl Forwarding {
    /// The caller must have been admitted to `to` already.
    pub(super) async fn write(
        &self,
        caller: &Caller,
        to: &Repository,
        write: &Write,
        condition: Condition,
    ) -> Result<Forwarded> {
        self.write_after(None, caller, to, write, condition).await
    }

    /// The same, beginning with an attempt that may be `ready`.
    pub(super) async fn write_after(
        &self,
        mut ready: Option<Attempt>,
        caller: &Caller,
        to: &Repository,
        write: &Write,
        condition: Condition,
    ) -> Result<Forwarded> {
        let (migration, credential) = (&self.migration, credential_of(caller));
        let (began, told) = (Instant::now(), |error| to_user_error(caller, to, error));
        while let Some(attempt) = match ready.take() {
            None => migration.rule.prepare_attempt(to, write, began).await.map_err(told)?,
            ready => ready,
        } {
            let sent = migration.rule.send(attempt, &credential, write, condition).await;
            if let Some(outcome) = sent.map_err(told)? {
                if matches!((write, &outcome), (Write::Commit(_), Forwarded::Done(_))) {
                    migration.rights.note_write(caller, to).await;
                }
                return Ok(outcome);
            }
        }
        Ok(Forwarded::Ours)
    }

    /// Like [`hold`], for a question that comes before a write. It waits for the legacy hub only as
    /// long as the write itself would.
    pub(crate) async fn hold_before_writing<T, F: Future<Output = Result<T>>>(
        &self,
        question: impl Fn() -> F,
    ) -> Result<T> {
        let deadline = Instant::now() + self.migration.settings().hold;
        let attempt = || async {
            let began = Instant::now();
            // Each read is itself repeated for a while, so another attempt would take as long again.
            let is_last = || Instant::now() + began.elapsed() >= deadline;
            match question().await {
                Err(away @ Error::Legacy(_)) if is_last() => Ok(Err(away)),
                // This lasts until the operator acts, so the user is told at once.
                Err(doubt) if is_hub_not_credible(&doubt) => Ok(Err(doubt)),
                answer => answer.map(Ok),
            }
        };
        hold(attempt).await?
    }

    /// The name's record, if a repository of that name is to be made on the legacy hub.
    pub(crate) async fn prepare_to_create(
        &self,
        creator: &Credential,
        name: &RepositoryName,
    ) -> Result<Option<Repository>> {
        self.hold_before_writing(|| {
            self.migration.names.prepare_to_create(creator, name).err_into()
        })
        .await
    }

    /// The incarnation with the branch's head, or with no commit if it is empty. `None` if it has switched.
    pub(super) async fn branch_there(
        &self,
        caller: &Caller,
        to: &Repository,
        branch: &str,
    ) -> Result<Option<legacy::Repository>> {
        let legacy = self.migration.legacy();
        // The bare name may mean a tag that hides the branch.
        let full_name = format!("refs/heads/{branch}");
        let question =
            |revision| legacy.revision(&Credential::Operator, &to.name, revision).err_into();
        let mut answer = self.full_names.ask((branch, &full_name), question).await;
        if matches!(&answer, Err(Error::Legacy(error)) if error.absent() == Some(Absent::Revision))
        {
            answer = match legacy.repository(&to.name).await {
                // Its first commit may have been made since the branch was asked for.
                Ok(theirs) if theirs.commit.is_some() => question(branch).await,
                empty_or_failed => empty_or_failed.map_err(Error::from),
            };
        }
        match answer {
            Ok(theirs) if to.authority.legacy_id() == Some(&theirs.id) => Ok(Some(theirs)),
            _ if self.migration.names.has_switched(to).await? => Ok(None),
            Ok(_) => Err(CatalogError::RepositoryNotFound(to.name.clone()).into()),
            Err(error) => Err(conceal(caller, &to.name, error)),
        }
    }
}

/// A caller who has a legacy token acts with it, and so stays the author.
pub(crate) fn credential_of(caller: &Caller) -> Credential {
    let is_adopted = caller.token().is_some_and(|token| token.adoption.is_some());
    match caller.secret().filter(|_| is_adopted) {
        Some(secret) => Credential::User(secret.to_owned()),
        None => Credential::Operator,
    }
}

/// What the sender of a write is told of its failure.
fn to_user_error(caller: &Caller, to: &Repository, error: MigrationError) -> Error {
    match conceal(caller, &to.name, error.into()) {
        error if matches!(credential_of(caller), Credential::Operator) => {
            not_the_users_fault(error)
        }
        error => error,
    }
}

#[tessera_runtime::boxed]
impl Forwarding {
    /// Returns the repository if it was made on the legacy hub.
    pub(crate) async fn create_there(
        &self,
        hub: &Hub,
        caller: &Caller,
        name: &RepositoryName,
        creation: &Creation,
    ) -> Result<Option<Repository>> {
        let (creator, began) = (credential_of(caller), Instant::now());
        let write = Write::Create(creation.clone());
        while let Some(to) = self.prepare_to_create(&creator, name).await? {
            match self.write(caller, &to, &write, Condition::Senders).await {
                Ok(Forwarded::Done(_)) => return hold(|| self.catalog.lookup(name)).await,
                // It is sent back only once the name is ours to give.
                Ok(_) => {}
                // The hub also says this while it is busy with a name that it does not have. The
                // name's record has just been made to agree with the hub, and so tells which it is.
                Err(error) if error.kind() == ErrorKind::Conflict => {
                    hub.require_unused(name).await?;
                    if began.elapsed() >= LONGEST_BUSY {
                        return Err(legacy::Error::NotSent { reason: error.to_string() }.into());
                    }
                    timed(Phase::Backoff, sleep(BUSY_PAUSE)).await;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }

    pub(crate) async fn commit_there(&self, hub: &Hub, draft: &mut Draft) -> Result<CommitId> {
        let id = draft.repository.id;
        let mut head = draft.fits_on;
        if head.is_none() {
            fault::gate("commit-before-head").await;
            head = self.fitting_head(draft, &BTreeSet::new()).await?;
        }
        let mut write = Write::Commit(spell_commit(hub, draft).await?);
        let (to, branch) = (&draft.repository, (id, draft.proposal.branch.clone()));
        // To prepare a commit only reads, so the attempt may go unused.
        let attempt = self.migration.rule.prepare_attempt(to, &write, Instant::now());
        let (refusal, is_busy, attempt) = tokio::try_join!(biased;
            self.refusal_for_purged(draft),
            async { Ok(self.queues.is_busy(&branch).await) },
            Box::pin(attempt).map_err(|error| to_user_error(&draft.caller, to, error)),
        )?;
        if let Some(refusal) = refusal {
            return match hold(|| self.migration.names.has_switched(&draft.repository)).await? {
                true => commit_here_after_all(hub, draft).await,
                false => Err(refusal),
            };
        }
        let inline = puts(draft).filter(|(_, file)| !file.lfs);
        let sizes = Vec::from_iter(inline.map(|(_, file)| (file.size, Some(file.sha256))));
        let room = hold(|| self.store.reserve(id, &sizes)).await?;
        let ready = attempt.filter(|_| head.is_some() && !is_busy);
        let outcome = self.send_commit(hub, draft, &mut write, head, ready).await;
        let missed = match outcome? {
            Forwarded::Done(commit) => {
                if room.is_held() {
                    Box::pin(self.import_inline_files(id, write)).await;
                    room.settle(true).await;
                }
                return Ok(commit.expect("a commit that landed has an id"));
            }
            Forwarded::Missed(commit) => Some(commit),
            Forwarded::Ours => None,
        };
        let (migration, branch) = (&self.migration, RefName::Branch(draft.proposal.branch.clone()));
        fault::gate("commit-before-applying-anew").await;
        let outcome = commit_here_after_all(hub, draft).await;
        let Some(missed) = missed else { return outcome };
        let made = outcome.map_err(|error| {
            tracing::warn!(%error, %missed, "a commit missed the switch, and cannot be applied anew");
            MigrationError::CrossedTheSwitch
        })?;
        if let Err(error) = migration.missed_commits.note_applied_anew(id, &branch, missed).await {
            tracing::warn!(%error, %missed, "verification will keep a needless branch for this commit");
        }
        Ok(made)
    }

    /// A quota counts only roots, and the commit's import may be far off.
    async fn import_inline_files(&self, repository: RepositoryId, made: Write) {
        let Write::Commit(NewCommit { changes, .. }) = made else { return };
        let import = |change| async move {
            if let legacy::Change::Inline { content, .. } = change
                && let Err(error) = self.migration.importer.store_inline(repository, content).await
            {
                tracing::warn!(%error, "an inline file counts only once its commit is imported");
            }
        };
        stream::iter(changes).for_each_concurrent(IMPORTS_AT_ONCE, import).await;
    }

    async fn send_commit(
        &self,
        hub: &Hub,
        draft: &mut Draft,
        write: &mut Write,
        mut head: Option<CommitId>,
        ready: Option<Attempt>,
    ) -> Result<Forwarded> {
        let repository = &draft.repository.clone();
        let mut outcome = self.race_for_branch(hub, draft, write, &mut head, ready).await;
        if !is_bad_request(&outcome) {
            return outcome;
        }
        // The legacy hub may lack a file that has its root, because a gateway died between the two
        // stores, or because the hub denied the repository during the upload.
        let large = self.without_inline(repository, large_files(draft)).await?;
        if !large.is_empty() {
            self.mirror(repository.id, &large).await?;
            outcome = self.race_for_branch(hub, draft, write, &mut head, None).await;
            // A hub that denied the repository again was sent nothing. The user is not to blame.
            if is_bad_request(&outcome) && !self.lacking(repository, &large).await?.is_empty() {
                let reason = "the legacy hub did not take a file of the commit".into();
                return Err(legacy::Error::NotSent { reason }.into());
            }
        }
        outcome
    }

    /// Leaves out the files whose bytes we have only inline. Nobody has uploaded those, and to give them
    /// to the legacy hub would make objects of them, whatever became of the commit.
    async fn without_inline(
        &self,
        repository: &Repository,
        files: Vec<Sha256>,
    ) -> Result<Vec<Sha256>> {
        let roots = hold(|| self.store.roots(repository.id, &files)).await?;
        let kept = files
            .into_iter()
            .zip(roots)
            .filter(|(_, root)| !root.as_ref().is_some_and(|it| it.inline));
        Ok(kept.map(|(sha256, _)| sha256).collect())
    }

    /// Why a commit may not go to the legacy hub, if one of its files is purged. The hub knows nothing
    /// of that, and no transaction could both make the commit there and bring the file back here.
    async fn refusal_for_purged(&self, draft: &Draft) -> Result<Option<Error>> {
        let hashes: Vec<_> = puts(draft).map(|(_, file)| file.sha256).collect();
        let are_purged = hold(|| self.store.purged(draft.repository.id, &hashes)).await?;
        let purged = puts(draft).zip(are_purged).find(|(_, is_purged)| *is_purged);
        Ok(purged.map(|((path, file), _)| match file.lfs {
            true => not_uploaded(path),
            false => Error::PurgedUntilSwitched(path.to_owned()),
        }))
    }
}

fn puts(draft: &Draft) -> impl Iterator<Item = (&str, &File)> {
    draft.proposal.changes.iter().filter_map(|change| match change {
        Change::Put(path, file) => Some((&**path, file)),
        Change::DeleteFile(_) | Change::DeleteFolder(_) => None,
    })
}

fn large_files(draft: &Draft) -> Vec<Sha256> {
    puts(draft).filter(|(_, file)| file.lfs).map(|(_, file)| file.sha256).collect()
}

fn is_bad_request<T>(outcome: &Result<T>) -> bool {
    matches!(outcome, Err(Error::Legacy(refusal)) if refusal.status() == Some(400))
}

/// Makes a commit whose repository has switched since it was begun.
async fn commit_here_after_all(hub: &Hub, draft: &mut Draft) -> Result<CommitId> {
    let now = hub.open(&draft.caller, &draft.repository.name, Access::Write).await?;
    if now.id != draft.repository.id {
        return Err(CatalogError::RepositoryNotFound(now.name).into());
    }
    draft.repository = now;
    hub.commit_here(draft).await
}

async fn spell_commit(hub: &Hub, draft: &Draft) -> Result<NewCommit> {
    let inline = puts(draft).filter(|(_, file)| !file.lfs);
    let inline_bytes: u64 = inline.map(|(_, file)| file.size).sum();
    if inline_bytes > MAX_INLINE_BYTES {
        let (what, limit) =
            ("a commit to a repository that is still being migrated", "256 MiB of inline files");
        return Err(Error::TooLarge { what, limit, advice: "split it" });
    }
    // Each file may have to be read back, and is then written into the request as base64.
    charge((inline_bytes + inline_bytes * 4 / 3) as usize).await;
    let mut changes = Vec::new();
    for (index, change) in draft.proposal.changes.iter().enumerate() {
        let path = change.path().to_owned();
        changes.push(match change {
            Change::Put(_, File { lfs: true, sha256, size, .. }) => {
                let size = draft.copies.binary_search(&index).is_err().then_some(*size);
                legacy::Change::Large { path, sha256: *sha256, size }
            }
            Change::Put(_, file) => {
                let content = hold(|| hub.inline_content(draft, &file.sha256)).await?;
                let content = content.ok_or_else(|| Error::PurgedMeanwhile(path.clone()))?;
                if resembles_a_pointer(&content, file.size) {
                    return Err(Error::ResemblesAPointer(path));
                }
                legacy::Change::Inline { path, content }
            }
            Change::DeleteFile(_) => legacy::Change::DeleteFile { path },
            Change::DeleteFolder(_) => legacy::Change::DeleteFolder { path: format!("{path}/") },
        });
    }
    let proposal = &draft.proposal;
    Ok(NewCommit {
        branch: proposal.branch.clone(),
        title: proposal.title.clone(),
        message: proposal.message.clone(),
        parent: proposal.parent.clone(),
        changes,
    })
}

fn is_hub_not_credible(error: &Error) -> bool {
    let Error::Takeover { error, .. } = error else { return false };
    matches!(error.downcast_ref(), Some(MigrationError::HubNotCredible(_)))
}
