//! Forwarded writes. One that finds its repository switched is made locally after all.

use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::TryStreamExt;
use tessera_accounts::{Access, Caller};
use tessera_catalog::{Change, CommitId, Error as CatalogError, File, Repository, RepositoryName};
use tessera_legacy::{self as legacy, Absent, Credential, NewCommit, Write};
use tessera_migration::{Error as MigrationError, Forwarded};
use tessera_runtime::{ErrorKind, random};
use tokio::time::{Instant, sleep};

use super::{Forwarding, conceal, not_the_users_fault, not_uploaded};
use crate::upload::resembles_a_pointer;
use crate::{Draft, Error, Hub, Result, hold};

/// The legacy hub takes a commit as one request, so it has to be in memory as a whole.
const MAX_INLINE_BYTES: u64 = 256 << 20;
/// A commit that loses the race for its branch is sent again for this long, since its sender asked
/// for no condition and would not try again. Each race has a winner, so all get their turn.
const LONGEST_RACING: Duration = Duration::from_secs(120);
const RACE_PAUSE: Duration = Duration::from_millis(50);
/// A creation is sent again for this long while the legacy hub is busy with its name.
const LONGEST_BUSY: Duration = Duration::from_secs(10);
const BUSY_PAUSE: Duration = Duration::from_millis(250);

impl Forwarding {
    /// The caller must have been admitted to `to` already.
    async fn write(&self, caller: &Caller, to: &Repository, write: &Write) -> Result<Forwarded> {
        let credential = credential_of(caller);
        let outcome = self.migration.write(&credential, to, write).await.map_err(Error::from);
        outcome.map_err(|error| match conceal(caller, &to.name, error) {
            error if matches!(credential, Credential::Operator) => not_the_users_fault(error),
            error => error,
        })
    }

    /// Like [`Self::write`], but keeps private or gated bytes out of the next repository of that
    /// name, which may be public.
    ///
    /// The legacy hub goes by names, and before `migrate start` a name can get a new repository
    /// while the commit is on its way. The hub's only condition is `parentCommit`, so a commit that
    /// has none is given the present head of its branch, which another repository does not have.
    async fn commit(
        &self,
        caller: &Caller,
        to: &Repository,
        write: &mut Write,
    ) -> Result<Forwarded> {
        let is_inline = |change: &legacy::Change| matches!(change, legacy::Change::Inline { .. });
        let branch = match write {
            Write::Commit(new) if new.parent.is_none() && new.changes.iter().any(is_inline) => {
                ((to.private || to.gated) && !to.seen_since_start).then(|| new.branch.clone())
            }
            _ => None,
        };
        let Some(branch) = branch else { return self.write(caller, to, write).await };
        let began = Instant::now();
        while let Some(head) = self.head_to_guard_with(caller, to, &branch).await? {
            set_parent(write, Some(head.to_string()));
            let outcome = self.write(caller, to, write).await;
            set_parent(write, None);
            if !matches!(&outcome, Err(Error::Legacy(refusal)) if refusal.status() == Some(412)) {
                return outcome;
            }
            if began.elapsed() >= LONGEST_RACING {
                return Err(MigrationError::Contended.into());
            }
            sleep(RACE_PAUSE.mul_f64(random())).await;
        }
        self.write(caller, to, write).await
    }

    /// The head of a branch in this incarnation. `None` if the repository has switched, so that
    /// nothing will be sent, or if the hub offers no way to get a head.
    ///
    /// A commit to a branch that does not exist is refused here, as it would be after the switch.
    /// The exception is the first commit of a repository that the hub made with none. An empty
    /// commit is made before it, which gives nothing away if it lands in another repository.
    async fn head_to_guard_with(
        &self,
        caller: &Caller,
        to: &Repository,
        branch: &str,
    ) -> Result<Option<CommitId>> {
        let look = || hold(|| self.branch_there(caller, to, branch));
        let Some(theirs) = look().await? else { return Ok(None) };
        if theirs.commit.is_some() {
            return Ok(theirs.commit);
        }
        let (title, message) = ("initial commit".to_owned(), String::new());
        let empty = NewCommit {
            branch: branch.to_owned(),
            title,
            message,
            parent: None,
            changes: Vec::new(),
        };
        match self.write(caller, to, &Write::Commit(empty)).await {
            Err(Error::Legacy(refusal)) if refusal.status() == Some(400) => Ok(None),
            Err(error) => Err(error),
            Ok(_) => Ok(look().await?.and_then(|theirs| theirs.commit)),
        }
    }

    /// Whether the legacy hub seems ready to make a commit. It alone can refuse one, so this only
    /// decides whether the commit's purged files are brought back before it is sent.
    async fn would_take(&self, draft: &Draft) -> Result<bool> {
        let Draft { caller, repository, proposal, .. } = draft;
        let head = match self.branch_there(caller, repository, &proposal.branch).await {
            Ok(Some(theirs)) => theirs.commit.map(|head| head.to_string()),
            Err(error) if error.kind() == ErrorKind::Retry => return Err(error),
            Ok(None) | Err(_) => return Ok(false),
        };
        let is_head = |digits: &String| {
            head.as_ref().is_some_and(|head| head.starts_with(&digits.to_ascii_lowercase()))
        };
        if !proposal.parent.as_ref().is_none_or(is_head) {
            return Ok(false);
        }
        let large: Vec<_> = puts(draft).filter(|it| it.1.lfs).map(|it| it.1.sha256).collect();
        let legacy = self.migration.legacy();
        Ok(large.is_empty() || !legacy.sizes(&repository.name, &large).await?.contains(&None))
    }

    /// The incarnation with the branch's head, or with no commit if it is empty. `None` if it has switched.
    async fn branch_there(
        &self,
        caller: &Caller,
        to: &Repository,
        branch: &str,
    ) -> Result<Option<legacy::Repository>> {
        let legacy = self.migration.legacy();
        let mut answer = legacy.revision(&Credential::Operator, &to.name, branch).await;
        if answer.as_ref().is_err_and(|error| error.absent() == Some(Absent::Revision)) {
            let described = legacy.repository(&to.name).await;
            answer = match described {
                // Its first commit may have been made since the branch was asked for.
                Ok(theirs) if theirs.commit.is_some() => {
                    legacy.revision(&Credential::Operator, &to.name, branch).await
                }
                empty_or_failed => empty_or_failed,
            };
        }
        match answer {
            Ok(theirs) if to.authority.legacy_id() == Some(&theirs.id) => Ok(Some(theirs)),
            _ if self.migration.has_switched(to).await? => Ok(None),
            Ok(_) => Err(CatalogError::RepositoryNotFound(to.name.clone()).into()),
            Err(error) => Err(conceal(caller, &to.name, error.into())),
        }
    }
}

fn set_parent(write: &mut Write, parent: Option<String>) {
    if let Write::Commit(new) = write {
        new.parent = parent;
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

impl Hub {
    /// Returns the repository if it was made on the legacy hub.
    pub(crate) async fn create_there(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        private: Option<bool>,
    ) -> Result<Option<Repository>> {
        let Some(forwarding) = &self.forwarding else { return Ok(None) };
        let (creator, began) = (credential_of(caller), Instant::now());
        let prepare = || async {
            match forwarding.migration.prepare_to_create(&creator, name).await {
                // This lasts until the operator acts, so the user is told at once.
                Err(doubt @ MigrationError::HubNotCredible(_)) => Ok(Err(doubt)),
                prepared => prepared.map(Ok),
            }
        };
        while let Some(to) = hold(prepare).await?? {
            match forwarding.write(caller, &to, &Write::Create { private }).await {
                Ok(Forwarded::Done(_)) => return hold(|| self.catalog.lookup(name)).await,
                // It is sent back only once the name is ours to give.
                Ok(_) => {}
                // The hub also says this while it is busy with a name that it does not have. The
                // name's record has just been made to agree with the hub, and so tells which it is.
                Err(error) if error.kind() == ErrorKind::Conflict => {
                    self.require_unused(name).await?;
                    if began.elapsed() >= LONGEST_BUSY {
                        return Err(legacy::Error::NotSent { reason: error.to_string() }.into());
                    }
                    sleep(BUSY_PAUSE).await;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }

    /// Makes a write other than a commit on the legacy hub, or else returns the repository to make it in.
    pub(crate) async fn write_there(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        write: Write,
    ) -> Result<Option<Repository>> {
        let repository = self.open(caller, name, Access::Write).await?;
        let Some(forwarding) = self.forwarding_for(Some(&repository))? else {
            return Ok(Some(repository));
        };
        match forwarding.write(caller, &repository, &write).await? {
            Forwarded::Done(_) => Ok(None),
            Forwarded::Ours | Forwarded::Missed(_) => {
                self.open(caller, name, Access::Write).await.map(Some)
            }
        }
    }

    pub(crate) async fn commit_there(
        &self,
        forwarding: &Forwarding,
        mut draft: Draft,
    ) -> Result<CommitId> {
        let (caller, name, id) =
            (draft.caller.clone(), draft.repository.name.clone(), draft.repository.id);
        self.refuse_file_and_folder(forwarding, &draft).await?;
        let mut write = Write::Commit(self.spell_commit(&mut draft).await?);
        if !draft.purged.is_empty() {
            self.require_room_for_purged(&draft).await?;
            if hold(|| forwarding.would_take(&draft)).await? {
                // If the commit is applied anew, it must not undo a purge that came in between.
                draft.unstored.retain(|sha256, _| !draft.purged.contains_key(sha256));
                draft.proposal.brought_back.extend(draft.purged.keys());
                self.bring_back_purged(&mut draft).await?;
            }
        }
        let mut outcome = forwarding.commit(&caller, &draft.repository, &mut write).await;
        let large: Vec<_> =
            puts(&draft).filter(|(_, file)| file.lfs).map(|(_, file)| file.sha256).collect();
        // The legacy hub may lack a file that has its root, because a gateway died between the two
        // stores, or because the hub denied the repository during the upload.
        if is_bad_request(&outcome) && !large.is_empty() {
            self.mirror(id, &large).await?;
            outcome = forwarding.commit(&caller, &draft.repository, &mut write).await;
            // A hub that denied the repository again was sent nothing. The user is not to blame.
            if is_bad_request(&outcome)
                && !self.lacking(forwarding, &draft.repository, &large).await?.is_empty()
            {
                let reason = "the legacy hub did not take a file of the commit".into();
                return Err(legacy::Error::NotSent { reason }.into());
            }
        }
        let missed = match outcome? {
            Forwarded::Done(commit) => {
                // Some are left only if the hub has taken a commit that it seemed about to refuse.
                self.bring_back_purged(&mut draft).await?;
                return Ok(commit.expect("a commit that landed has an id"));
            }
            Forwarded::Missed(commit) => Some(commit),
            Forwarded::Ours => None,
        };
        draft.repository = self.open(&caller, &name, Access::Write).await?;
        if draft.repository.id != id {
            return Err(CatalogError::RepositoryNotFound(name).into());
        }
        let commit = self.commit_here(draft).await?;
        if let Some(missed) = missed
            && let Err(error) = forwarding.migration.note_applied_anew(id, missed).await
        {
            tracing::warn!(%error, %missed, "verification will keep a needless branch for this commit");
        }
        Ok(commit)
    }

    /// The legacy hub knows nothing of purges, so they are enforced here.
    async fn spell_commit(&self, draft: &mut Draft) -> Result<NewCommit> {
        let id = draft.repository.id;
        if puts(draft).filter(|(_, file)| !file.lfs).map(|(_, file)| file.size).sum::<u64>()
            > MAX_INLINE_BYTES
        {
            let (what, limit) = (
                "a commit to a repository that is still being migrated",
                "256 MiB of inline files",
            );
            return Err(Error::TooLarge { what, limit, advice: "split it" });
        }
        let hashes: Vec<_> = puts(draft).map(|(_, file)| file.sha256).collect();
        let purged = hold(|| self.store.purged(id, &hashes)).await?;
        if let Some(((path, _), _)) =
            puts(draft).zip(&purged).find(|((_, file), purged)| file.lfs && **purged)
        {
            return Err(not_uploaded(path));
        }
        for (sha256, _) in hashes.iter().zip(purged).filter(|(_, purged)| *purged) {
            draft.purged.extend(draft.unstored.get(sha256).map(|bytes| (*sha256, bytes.clone())));
        }

        let mut changes = Vec::new();
        for (index, change) in draft.proposal.changes.iter().enumerate() {
            let path = change.path().to_owned();
            changes.push(match change {
                Change::Put(_, File { lfs: true, sha256, size, .. }) => {
                    let size = draft.copies.binary_search(&index).is_err().then_some(*size);
                    legacy::Change::Large { path, sha256: *sha256, size }
                }
                Change::Put(_, file) => {
                    let content = hold(|| self.inline_content(draft, &path, file)).await?;
                    if resembles_a_pointer(&content, file.size) {
                        return Err(Error::ResemblesAPointer(path));
                    }
                    legacy::Change::Inline { path, content }
                }
                Change::DeleteFile(_) => legacy::Change::DeleteFile { path },
                Change::DeleteFolder(_) => {
                    legacy::Change::DeleteFolder { path: format!("{path}/") }
                }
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

    async fn inline_content(&self, draft: &Draft, path: &str, file: &File) -> Result<Bytes> {
        if let Some(content) = draft.unstored.get(&file.sha256).or(draft.purged.get(&file.sha256)) {
            return Ok(content.clone());
        }
        let root = self
            .store
            .root(draft.repository.id, &file.sha256)
            .await?
            .ok_or_else(|| not_uploaded(path))?;
        let content: BytesMut = self.store.read(&root, 0..root.size).try_collect().await?;
        Ok(content.freeze())
    }
}

fn puts(draft: &Draft) -> impl Iterator<Item = (&str, &File)> {
    draft.proposal.changes.iter().filter_map(|change| match change {
        Change::Put(path, file) => Some((&**path, file)),
        Change::DeleteFile(_) | Change::DeleteFolder(_) => None,
    })
}

fn is_bad_request<T>(outcome: &Result<T>) -> bool {
    matches!(outcome, Err(Error::Legacy(refusal)) if refusal.status() == Some(400))
}
