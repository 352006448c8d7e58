//! Brings back the purged files that a forwarded commit carries inline, once it has landed.
//!
//! The legacy hub makes the commit and we keep the tombstones, so no transaction can do both. Instead
//! each file gets a note before the commit is sent, and keeps its tombstone. Whoever is about to act
//! on that tombstone (a reader, a purge or the switch) first asks the hub whether the commit is there.
//! It is known by a mark that no other commit has, since even its parent, title and tree may be another's.
//!
//! Invariant (saved, fresh): such a commit is never seen without those files, and if it is refused
//! they stay purged. A file comes back in the transaction that deletes its note, and so only once.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{FutureExt, TryStreamExt};
use tessera_catalog::{
    CommitId, ExpectedReturn, Head, InlineAdded, RefName, Repository, RepositoryName,
};
use tessera_chunking::Sha256;
use tessera_legacy::{self as legacy, Absent, Credential, all_pages};
use tessera_metadata::{Key, MAX_OPERATIONS, Transaction};
use tessera_store::{Error as StoreError, Origin, RepositoryId, Retired, Returning};

use crate::authority::is_legacy;
use crate::{Error, MAX_ATTEMPTS, Migration, Result};

/// How many files are read from the legacy hub, and held in memory, at once.
const READS_AT_ONCE: usize = 16;

type Note = (Key<ExpectedReturn>, ExpectedReturn);
/// The key of a file's note, its hash and its bytes.
type Landed = (Key<ExpectedReturn>, Sha256, Bytes);

impl Migration {
    /// Notes the purged files of a proposal. Call it before that is sent.
    pub async fn expect_returns(
        &self,
        (repository, proposal): (RepositoryId, CommitId),
        files: &[ExpectedReturn],
    ) -> Result<()> {
        let hashes = Vec::from_iter(files.iter().map(|file| file.sha256));
        self.store.log_expected_returns(repository, &hashes).await?;
        let prefix = ExpectedReturn::prefix(repository, proposal);
        for batch in files.chunks(Returning::MAX_FILES) {
            // This is conditional, so a lost attempt cannot land after the note has been withdrawn.
            while let Some(mut transaction) = self.store.purging(repository, &[]).await? {
                for file in batch {
                    transaction.put(&prefix.clone().with(file.sha256.as_bytes()), file);
                }
                if self.metadata.commit(transaction).await?.is_committed() {
                    break;
                }
            }
        }
        Ok(())
    }

    /// Whether the notes of all these files still stand.
    pub async fn expects_returns(
        &self,
        (repository, proposal): (RepositoryId, CommitId),
        files: &BTreeMap<Sha256, Bytes>,
    ) -> Result<bool> {
        let prefix = ExpectedReturn::prefix(repository, proposal);
        let keys = Vec::from_iter(files.keys().map(|it| prefix.clone().with(it.as_bytes())));
        Ok(self.metadata.get_many(&keys).await?.iter().all(Option::is_some))
    }

    /// Brings back the files of a proposal that has landed, unless someone else has dealt with them.
    pub async fn complete_returns(
        &self,
        (repository, proposal): (RepositoryId, CommitId),
        files: &BTreeMap<Sha256, Bytes>,
    ) -> Result<()> {
        let prefix = ExpectedReturn::prefix(repository, proposal);
        let landed = files.iter().map(|(sha256, content)| {
            (prefix.clone().with(sha256.as_bytes()), *sha256, content.clone())
        });
        for batch in Vec::from_iter(landed).chunks(Returning::MAX_FILES) {
            if !self.try_to_return(repository, batch, None).await? {
                return Err(Error::Contended);
            }
        }
        Ok(())
    }

    /// Deletes the notes of a proposal that the legacy hub has not made, or has made too late.
    pub async fn withdraw_returns(
        &self,
        (repository, proposal): (RepositoryId, CommitId),
    ) -> Result<()> {
        Ok(self.metadata.delete_all(ExpectedReturn::prefix(repository, proposal)).await?)
    }

    /// Deletes the notes of files that are about to be purged again. That purge counts as later than
    /// any commit that is under way.
    pub async fn cancel_returns(&self, id: RepositoryId, files: &[Sha256]) -> Result<()> {
        if files.is_empty() {
            return Ok(());
        }
        for batch in self.expected_returns(id, Some(files)).await?.chunks(MAX_OPERATIONS) {
            let mut transaction = Transaction::new(id.partition());
            batch.iter().for_each(|(key, _)| transaction.delete(key));
            let _unconditional = self.metadata.commit(transaction).await?;
        }
        Ok(())
    }

    /// Brings back those of these files whose commits the legacy hub shows by now.
    pub async fn settle_returns(&self, repository: &Repository, files: &[Sha256]) -> Result<()> {
        let notes = self.expected_returns(repository.id, Some(files)).await?;
        'batches: for batch in notes.chunks(READS_AT_ONCE) {
            let landed = self.landed(&repository.name, batch, |it| Some(it.to_owned())).await?;
            if landed.is_empty() {
                continue;
            }
            for _ in 0..MAX_ATTEMPTS {
                // A commit that landed after the switch had looked is applied anew, with its files.
                let now = self.settled(&repository.name).await?;
                let Some(now) = now.filter(|now| is_legacy(now) && now.id == repository.id) else {
                    return Ok(());
                };
                if self.try_to_return(now.id, &landed, Some(&now)).await? {
                    continue 'batches;
                }
            }
            return Err(Error::Contended);
        }
        Ok(())
    }

    /// The same for all files, and for the heads that a switch is about to make final.
    pub(crate) async fn settle_returns_for_good(
        &self,
        sealed: &Repository,
        heads: &[(RefName, Head)],
    ) -> Result<()> {
        let head_of = |branch: &str| {
            let branch = RefName::Branch(branch.to_owned());
            heads.iter().find(|(name, _)| *name == branch).map(|(_, head)| head.commit.to_string())
        };
        for batch in self.expected_returns(sealed.id, None).await?.chunks(READS_AT_ONCE) {
            let landed = self.landed(&sealed.name, batch, head_of).await?;
            if !self.try_to_return(sealed.id, &landed, Some(sealed)).await? {
                return Err(Error::Overtaken);
            }
        }
        Ok(())
    }

    async fn expected_returns(&self, id: RepositoryId, of: Option<&[Sha256]>) -> Result<Vec<Note>> {
        let notes = self.metadata.scan_all(id.key()).map_ok(|(key, note)| (key, note.value));
        let mut notes: Vec<Note> = notes.try_collect().await?;
        notes.retain(|(_, note)| of.is_none_or(|files| files.contains(&note.sha256)));
        Ok(notes)
    }

    /// The files whose commits have landed. `revision_of` says where to look for each branch.
    async fn landed(
        &self,
        name: &RepositoryName,
        notes: &[Note],
        revision_of: impl Fn(&str) -> Option<String>,
    ) -> Result<Vec<Landed>> {
        let searches = notes.iter().filter_map(|(key, note)| {
            let (revision, mark) = (revision_of(&note.branch)?, note.mark?);
            Some(async move {
                let Some(commit) = self.find_marked(name, &revision, note.head, mark).await? else {
                    return Ok::<_, Error>(None);
                };
                let content = self.committed_content(name, commit, note).await?;
                Ok(content.map(|content| (key.clone(), note.sha256, content)))
            })
        });
        Ok(try_join_all(Vec::from_iter(searches)).await?.into_iter().flatten().collect())
    }

    /// The commit that has this mark, if a branch or a commit's history has gained it since `head`.
    pub async fn find_marked(
        &self,
        name: &RepositoryName,
        revision: &str,
        head: Option<CommitId>,
        mark: CommitId,
    ) -> Result<Option<CommitId>> {
        let found = self.find_in_log(name, revision, head, mark).await?;
        if found.is_some() || revision.parse::<CommitId>().is_ok() {
            return Ok(found);
        }
        // That log may have been stale, or of a tag that hides the branch.
        let (branch, refs) = (RefName::Branch(revision.to_owned()), self.legacy_refs(name).await?);
        match refs.into_iter().find(|(listed, at)| *listed == branch && Some(*at) != head) {
            Some((_, newest)) => self.find_in_log(name, &newest.to_string(), head, mark).await,
            None => Ok(None),
        }
    }

    async fn find_in_log(
        &self,
        name: &RepositoryName,
        revision: &str,
        head: Option<CommitId>,
        mark: CommitId,
    ) -> Result<Option<CommitId>> {
        let mut log =
            all_pages(|at| self.legacy.commits(&Credential::Operator, name, revision, at));
        loop {
            match log.try_next().await {
                Ok(Some(commit)) if commit.mark == Some(mark) => return Ok(Some(commit.id)),
                Ok(Some(commit)) if Some(commit.id) != head => {}
                Err(error) if error.absent() != Some(Absent::Revision) => return Err(error.into()),
                Ok(_) | Err(_) => return Ok(None),
            }
        }
    }

    /// A file's bytes, unless a later line of its commit has taken it from its path.
    async fn committed_content(
        &self,
        name: &RepositoryName,
        commit: CommitId,
        note: &ExpectedReturn,
    ) -> legacy::Result<Option<Bytes>> {
        let (hub, paths) = (&self.legacy, [note.path.clone()]);
        let found = hub.paths(&Credential::Operator, name, &commit.to_string(), &paths).await?;
        if !found.iter().any(|entry| entry.file.is_some_and(|file| file.blob == note.blob)) {
            return Ok(None);
        }
        let content = hub.read_inline(name, commit, &note.path).await?;
        if Sha256::of(&content) != note.sha256 {
            let reason = format!("it gave other bytes for {}", note.path);
            return Err(legacy::Error::NotSent { reason });
        }
        Ok(Some(content))
    }

    /// Brings back the files whose notes stand. False after a conflict. Whoever has found their
    /// commit by its mark gives the repository's `record`, and acts on condition of that.
    async fn try_to_return(
        &self,
        id: RepositoryId,
        landed: &[Landed],
        record: Option<&Repository>,
    ) -> Result<bool> {
        let keys = Vec::from_iter(landed.iter().map(|(key, ..)| key.clone()));
        let (notes, retired) = self.metadata.get_together((keys, id.key::<Retired>())).await?;
        let (mut transaction, mut files) = (Transaction::new(id.partition()), BTreeMap::new());
        for ((key, sha256, content), note) in landed.iter().zip(notes) {
            let Some(note) = note else { continue };
            transaction.require(key, Some(note.version));
            transaction.delete(key);
            files.insert(*sha256, content.clone());
        }
        if files.is_empty() || retired.is_some() {
            return Ok(true);
        }
        let returning = match self.store.prepare_return(id, &files, Origin::Import).boxed().await {
            Err(StoreError::Retired) => return Ok(true),
            prepared => prepared?,
        };
        transaction.include(returning.transaction());
        InlineAdded::note(&mut transaction, id, files.values().map(|it| it.len() as u64));
        self.store.require_alive(&mut transaction, id);
        if let Some(record) = record {
            transaction.require(&self.catalog.name_key(&record.name), Some(record.version));
        }
        let is_committed = self.metadata.commit(transaction).await?.is_committed();
        self.store.end_return(returning, is_committed).await;
        self.store.exclude_clones().await?;
        Ok(is_committed)
    }
}
