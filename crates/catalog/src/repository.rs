//! The record under a repository's name.
//!
//! Invariant (kept): a name's record is never removed. Deletion leaves a tombstone, so every write
//! to a name that has been used is conditional on a version, and none can land late.

use std::ops::Deref;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessera_accounts::Grants;
use tessera_metadata::{
    Error as MetadataError, FormatLevel, Key, Keys, Metadata, Outcome, Record, Transaction,
    Version, Versioned,
};
use tessera_runtime::{ErrorKind, Timestamp, patiently};
use tessera_store::{RepositoryId, Retired};

use crate::git::{GitDraft, Tip};
use crate::incarnation::Incarnation;
use crate::{
    Catalog, Commit, CommitId, Error, MAX_ATTEMPTS, RefName, RepositoryName, Result, TreeId,
};

/// Longer than an election or a restart.
const LONGEST_DELETION: Duration = Duration::from_secs(120);
const NO_VERSION: Version = Version([0; 16]);

/// Whose word is final on a repository's refs. It only moves forward, except that a seal may break.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Authority {
    /// The legacy hub's.
    Legacy {
        /// The `_id` of the incarnation there.
        legacy_id: String,
        /// How many seals have been broken.
        breaks: u32,
    },
    /// Still the legacy hub's, but a worker is about to switch it.
    Sealed {
        /// The `_id` of the incarnation there.
        legacy_id: String,
        /// How many seals were broken before this one.
        breaks: u32,
    },
    /// Ours, for ever.
    Switched {
        /// The `_id` that it had on the legacy hub, unless it was born here.
        legacy_id: Option<String>,
    },
}

impl Authority {
    /// Whether it is ours.
    pub fn is_switched(&self) -> bool {
        matches!(self, Self::Switched { .. })
    }

    /// The `_id` that the repository has, or had, on the legacy hub.
    pub fn legacy_id(&self) -> Option<&str> {
        match self {
            Self::Legacy { legacy_id, .. } | Self::Sealed { legacy_id, .. } => Some(legacy_id),
            Self::Switched { legacy_id } => legacy_id.as_deref(),
        }
    }
}

/// What a name stands for at present.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RepositoryRecord {
    /// The incarnation, under which all its other records lie.
    pub id: RepositoryId,
    /// Whether only its owners may read it.
    pub private: bool,
    /// When this incarnation was made.
    pub created_at: Timestamp,
    /// Who answers for it. A tombstone keeps this, to say who answers for the name.
    pub authority: Authority,
    /// Whether this is a tombstone.
    pub deleted: bool,
    /// Whether the legacy hub has shown this incarnation since `migrate start`. From then on, only
    /// a deletion through a gateway can rightly end it.
    pub seen_since_start: bool,
    /// Whether the legacy hub lets only approved users read its files. A switch turns this into
    /// `private`.
    pub gated: bool,
    /// Whether a gateway made it on the legacy hub for an account that exists only in Tessera.
    pub made_for_local: bool,
    /// Whether it was salvaged or recovered. It has no id on the legacy hub then, but it belongs to
    /// that hub's account of its owner's name all the same.
    pub is_rescued: bool,
    /// The only legacy tokens that have rights in it, if a salvage or a recovery has stated those.
    pub grants: Option<Grants>,
    /// The pending incarnation that is to take its place, while it is being renamed.
    pub fenced_for: Option<RepositoryId>,
    /// The name and the `_id` that it has on the legacy hub, if it has been renamed since its switch.
    pub on_the_hub: Option<Box<(RepositoryName, String)>>,
    /// Whether it came from the legacy hub, and has been renamed here without changing its owner.
    pub keeps_hub_rights: bool,
    /// Whether it has switched, and its owner's legacy tokens have yet to be tried on it. Until then each
    /// needs the legacy hub's yes.
    pub awaits_trials: bool,
    /// The legacy hub's name for the private repository whose files it began with, if it is a duplicate or has
    /// changed its owner. A legacy token that is untried there is untried here too.
    pub taken_from: Option<Box<RepositoryName>>,
    /// Whether it has had a squash, so that only writers get the files that no ref reaches.
    pub was_squashed: bool,
}

impl Record for RepositoryRecord {
    const TABLE: &'static str = tessera_metadata::table!("repository", WithName);
    const VISIBLE: bool = true;
}

impl RepositoryRecord {
    /// A record that says who answers for a name, while it stands for no repository.
    pub fn tombstone(id: RepositoryId, authority: Authority) -> Self {
        Self {
            id,
            private: true,
            created_at: Timestamp::now(),
            authority,
            deleted: true,
            seen_since_start: false,
            gated: false,
            made_for_local: false,
            is_rescued: false,
            grants: None,
            fenced_for: None,
            on_the_hub: None,
            keeps_hub_rights: false,
            awaits_trials: false,
            taken_from: None,
            was_squashed: false,
        }
    }

    /// Whether anybody may have any of its files.
    pub fn gives_all_to_all(&self) -> bool {
        !(self.private || self.gated || self.was_squashed)
    }

    /// Whether it was made on the legacy hub, and not in Tessera.
    pub fn is_from_the_hub(&self) -> bool {
        self.authority.legacy_id().is_some() || self.is_rescued || self.keeps_hub_rights
    }

    pub(crate) fn key(metadata: &Metadata, name: &RepositoryName) -> Key<Self> {
        let name = name.to_string();
        Key::new(metadata.partition_of(name.as_bytes())).with(name)
    }
}

/// Marks a copy that was set aside after a deletion whose outcome no gateway learned. Its owner has
/// probably deleted it, so its files are not served for as long as it has no name.
#[derive(Serialize, Deserialize)]
pub struct ProbablyDeleted;

impl Record for ProbablyDeleted {
    const TABLE: &'static str = tessera_metadata::table!("probably-deleted", WithRepository(Left));
}

/// A name's record as it was read. The record's fields can be used directly.
#[derive(Clone, Debug)]
pub struct Repository {
    /// The name.
    pub name: RepositoryName,
    /// What it stood for.
    pub record: RepositoryRecord,
    /// The record's version.
    pub version: Version,
}

impl Deref for Repository {
    type Target = RepositoryRecord;

    fn deref(&self) -> &RepositoryRecord {
        &self.record
    }
}

impl Repository {
    /// A record that was read under this name.
    pub fn read(name: &RepositoryName, found: Versioned<RepositoryRecord>) -> Self {
        Self { name: name.clone(), record: found.value, version: found.version }
    }

    /// A stand-in for a record that there is no room to store. No transaction can require it.
    pub fn unrecorded(name: &RepositoryName, record: RepositoryRecord) -> Self {
        Self { name: name.clone(), record, version: NO_VERSION }
    }

    /// Whether it is not such a stand-in.
    pub fn is_recorded(&self) -> bool {
        self.version != NO_VERSION
    }

    pub(crate) fn not_found(&self) -> Error {
        Error::RepositoryNotFound(self.name.clone())
    }
}

#[tessera_runtime::boxed]
impl Catalog {
    /// Where a name's record is.
    pub fn name_key(&self, name: &RepositoryName) -> Key<RepositoryRecord> {
        RepositoryRecord::key(&self.metadata, name)
    }

    /// An id for a new incarnation of `name`.
    pub fn new_id(&self, name: &RepositoryName) -> RepositoryId {
        let id = RepositoryId::new(self.name_key(name).partition(), name.owner());
        self.store.note_owner(id, name.owner());
        id
    }

    /// A name's record, **which may be a tombstone**, by a linearizable read. It waits for a rename.
    pub async fn lookup(&self, name: &RepositoryName) -> Result<Option<Repository>> {
        loop {
            let found = self.looked_up(name, self.metadata.get(&self.name_key(name)).await?);
            match found.as_ref().and_then(|it| Some((it, it.fenced_for?))) {
                Some((fenced, heir)) => Box::pin(self.settle(fenced, heir)).await?,
                None => return Ok(found),
            }
        }
    }

    /// Like [`Self::lookup`], and reads some records of the incarnation at the same instant. Those
    /// are given only if this node could guess which incarnation has the name.
    pub async fn lookup_with<K: Keys>(
        &self,
        name: &RepositoryName,
        keys: impl FnOnce(RepositoryId) -> K,
    ) -> Result<(Option<Repository>, Option<(RepositoryId, K::Records)>)> {
        let guess = self.memory.likely_ids.get(name);
        let (found, records) =
            self.metadata.get_together((self.name_key(name), guess.map(keys))).await?;
        if found.as_ref().is_some_and(|it| it.value.fenced_for.is_some()) {
            return Ok((Box::pin(self.lookup(name)).await?, None));
        }
        Ok((self.looked_up(name, found), guess.zip(records)))
    }

    pub(crate) fn looked_up(
        &self,
        name: &RepositoryName,
        found: Option<Versioned<RepositoryRecord>>,
    ) -> Option<Repository> {
        if let Some(record) = found.as_ref().filter(|record| !record.value.deleted) {
            self.store.note_owner(record.value.id, name.owner());
            self.memory.names.insert(record.value.id, name.clone());
            self.memory.likely_ids.insert(name.clone(), record.value.id);
        }
        found.map(|found| Repository::read(name, found))
    }

    /// The repository that is this incarnation, unless it has been deleted.
    pub async fn find(&self, id: RepositoryId) -> Result<Option<Repository>> {
        let Some(name) = self.name_of(id).await? else { return Ok(None) };
        Ok(self.lookup(&name).await?.filter(|found| found.id == id && !found.deleted))
    }

    /// A transaction that replaces the record `seen` under `name` with `record`, and retires
    /// whichever incarnation that ends. A name's first record must be [listed](Self::list_name) first.
    pub fn replacing(
        &self,
        name: &RepositoryName,
        seen: Option<&Repository>,
        record: &RepositoryRecord,
    ) -> Transaction {
        let key = self.name_key(name);
        let mut transaction = Transaction::new(key.partition());
        transaction.require(&key, seen.map(|seen| seen.version));
        transaction.put(&key, record);
        let listed =
            |it: &RepositoryRecord| (it.id, it.deleted, it.private, it.authority.is_switched());
        if !record.deleted && seen.is_none_or(|seen| listed(seen) != listed(record)) {
            self.note_list_change(&mut transaction, name);
        }
        let same_incarnation = seen.is_some_and(|seen| seen.id == record.id);
        if !same_incarnation {
            transaction.put(&record.id.key(), &Incarnation(name.clone()));
        }
        if seen.is_some_and(|seen| seen.deleted) && !record.deleted && record.is_from_the_hub() {
            transaction.delete(&record.id.key::<ProbablyDeleted>());
        }
        if let Some(ended) =
            seen.filter(|seen| !seen.deleted && (record.deleted || !same_incarnation))
        {
            self.store.retire(&mut transaction, ended.id);
            transaction.delete(&self.guide_key(name));
        }
        transaction
    }

    /// A transaction that puts a tombstone in the place of `seen`, but does not retire it. All its
    /// records stay, and [`Self::replacing`] can later give it the name again.
    pub fn setting_aside(&self, seen: &Repository, tombstone: &RepositoryRecord) -> Transaction {
        assert!(tombstone.deleted && !seen.authority.is_switched(), "only a copy is set aside");
        let key = self.name_key(&seen.name);
        let mut transaction = Transaction::new(key.partition());
        transaction.require(&key, Some(seen.version));
        transaction.put(&key, tombstone);
        transaction.delete(&self.guide_key(&seen.name));
        transaction
    }

    /// Makes a switched repository whose `main` has one empty commit. Safe to repeat with the same
    /// `id`, which comes from [`Self::new_id`].
    pub async fn create(
        &self,
        name: &RepositoryName,
        id: RepositoryId,
        private: bool,
        author: &str,
    ) -> Result<Repository> {
        let has_git = self.metadata.has_format(FormatLevel::FIVE).await?;
        let add_first_commit = |transaction: &mut Transaction, record: &mut RepositoryRecord| {
            let first = Commit {
                parent: None,
                height: 0,
                tree: TreeId::default(),
                title: "initial commit".to_owned(),
                message: String::new(),
                authors: vec![author.to_owned()],
                date: record.created_at,
                merge: None,
                arrival: crate::Arrival::Made,
            };
            let mut commit = CommitId::random();
            if has_git {
                let draft = GitDraft::empty(id);
                transaction.include(&draft.rest);
                commit = draft.put_commit(transaction, id, (&first, &[]), commit).into();
                transaction
                    .put(&Tip::key(id, RefName::main().short()), &Tip::after(commit, Some(&draft)));
            }
            let head = first.put(transaction, id, commit);
            RefName::main().put(transaction, id, Some(head));
            transaction.put(&id.key(), &crate::IndexedFromStart);
        };
        self.create_with(name, id, private, add_first_commit).await
    }

    /// Makes `name` lead to the incarnation `id`, in one transaction with the writes of `also`.
    pub(crate) async fn create_with(
        &self,
        name: &RepositoryName,
        id: RepositoryId,
        private: bool,
        also: impl Fn(&mut Transaction, &mut RepositoryRecord),
    ) -> Result<Repository> {
        for _ in 0..MAX_ATTEMPTS {
            let keys = (&self.name_key(name), &id.key::<Retired>());
            let (seen, retired) = self.metadata.get_together(keys).await?;
            let seen = match seen.map(|seen| Repository::read(name, seen)) {
                Some(ours) if ours.id == id => return Ok(ours),
                // An earlier attempt may have made it, and someone have deleted it and used the name.
                _ if retired.is_some() => return Err(MetadataError::Unsettled.into()),
                Some(other) if !other.deleted => {
                    return Err(Error::RepositoryExists(other.name));
                }
                tombstone => tombstone,
            };
            self.list_name(name).await?;
            let created_at = Timestamp::now();
            let authority = Authority::Switched { legacy_id: None };
            let mut record = RepositoryRecord {
                id,
                private,
                created_at,
                authority,
                deleted: false,
                seen_since_start: false,
                gated: false,
                made_for_local: false,
                is_rescued: false,
                grants: None,
                fenced_for: None,
                on_the_hub: None,
                keeps_hub_rights: false,
                awaits_trials: false,
                taken_from: None,
                was_squashed: false,
            };
            let mut transaction = Transaction::new(id.partition());
            also(&mut transaction, &mut record);
            transaction.include(&self.replacing(name, seen.as_ref(), &record));
            self.store.require_alive(&mut transaction, id);
            let outcome = self.metadata.commit(transaction).await;
            if let Outcome::Committed(version) = outcome.map_err(MetadataError::repeatable)? {
                return Ok(Repository { name: name.clone(), record, version });
            }
        }
        Err(Error::Contended)
    }

    /// Deletes this incarnation. The collector frees what it held. Returns `false` if somebody else has
    /// deleted it first.
    ///
    /// It waits out a failing engine by itself, since only this call can recognise its own attempts.
    pub async fn delete(&self, repository: &Repository) -> Result<bool> {
        let (times, key) = (&Mutex::new(Vec::new()), &repository.id.key::<Retired>());
        let attempt = || async {
            let seen = self.lookup(&repository.name).await?;
            let Some(seen) = seen.filter(|seen| seen.id == repository.id && !seen.deleted) else {
                if !repository.authority.is_switched() {
                    return Ok(true);
                }
                self.store.require_deleted(repository.id).await?;
                let retired = self.metadata.get(key).await?;
                return Ok(retired.is_some_and(|it| times.lock().contains(&it.value.at)));
            };
            let record = RepositoryRecord { deleted: true, ..seen.record.clone() };
            let mut transaction = self.replacing(&seen.name, Some(&seen), &record);
            self.allow_undelete(&mut transaction, &seen).await?;
            let retired = Retired::now();
            transaction.put(key, &retired);
            let outcome = self.metadata.commit(transaction).await.map_err(|error| {
                times.lock().push(retired.at);
                error.repeatable()
            });
            outcome?.is_committed().then_some(true).ok_or(Error::Contended)
        };
        patiently(LONGEST_DELETION, |error: &Error| error.kind() == ErrorKind::Retry, attempt).await
    }

    /// Hides or publishes this incarnation.
    ///
    /// To publish what is public writes nothing, since a duplicate takes any write for a hiding. To hide
    /// always writes, so that no publication that is still on its way can land afterwards.
    pub async fn set_private(&self, repository: &Repository, private: bool) -> Result<()> {
        let is_public = |it: Repository| it.id == repository.id && !it.deleted && !it.private;
        if !private && self.lookup(&repository.name).await?.is_some_and(is_public) {
            return Ok(());
        }
        self.change(repository, |record| record.private = private).await
    }

    /// Records that this incarnation was made for a local account. Safe to repeat.
    pub async fn note_made_for_local(&self, repository: &Repository) -> Result<()> {
        match self.change(repository, |record| record.made_for_local = true).await {
            Err(Error::Metadata(error)) => Err(error.repeatable().into()),
            result => result,
        }
    }

    /// Records that this incarnation is to hold the legacy hub's repository `theirs`. Until now others
    /// may have used it, and have published it, so that is undone too.
    pub async fn note_recovery(
        &self,
        repository: &Repository,
        theirs: &RepositoryName,
        grants: &Grants,
    ) -> Result<()> {
        self.change(repository, |record| {
            // Under any other owner, it goes to whomever the operator has named.
            record.is_rescued = repository.name.owner() == theirs.owner();
            record.private = repository.private;
            record.grants = Some(grants.clone());
        })
        .await
    }

    /// Replaces a repository's grants, unless its record has changed since it was `seen`.
    pub async fn set_grants(&self, seen: &Repository, grants: Grants) -> Result<()> {
        self.replace(seen, RepositoryRecord { grants: Some(grants), ..seen.record.clone() }).await
    }

    /// Makes a record private on the same condition. It may be a tombstone, which an undelete copies.
    pub async fn hide(&self, seen: &Repository) -> Result<()> {
        self.replace(seen, RepositoryRecord { private: true, ..seen.record.clone() }).await
    }

    async fn replace(&self, seen: &Repository, record: RepositoryRecord) -> Result<()> {
        let outcome = self.metadata.commit(self.replacing(&seen.name, Some(seen), &record)).await?;
        outcome.is_committed().then_some(()).ok_or(Error::Contended)
    }

    async fn change(
        &self,
        repository: &Repository,
        change: impl Fn(&mut RepositoryRecord),
    ) -> Result<()> {
        for _ in 0..MAX_ATTEMPTS {
            let seen = self.lookup(&repository.name).await?;
            let seen = seen.filter(|seen| seen.id == repository.id && !seen.deleted);
            let seen = seen.ok_or_else(|| repository.not_found())?;
            let mut record = seen.record.clone();
            change(&mut record);
            let transaction = self.replacing(&seen.name, Some(&seen), &record);
            if self.metadata.commit(transaction).await?.is_committed() {
                return Ok(());
            }
        }
        Err(Error::Contended)
    }
}
