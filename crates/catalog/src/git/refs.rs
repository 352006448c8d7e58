//! Refs as git is shown them, and the transaction by which a push moves them (`models/git_push.pml`).
//!
//! Invariant (fresh): a push moves a ref only from the very version that it has checked.
//!
//! Invariant (saved): it does so only if every file that it brings had a root, and nothing has been purged
//! since. The same transaction makes every purge that is under way search again.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::{FormatLevel, Key, MAX_BYTES, MAX_OPERATIONS, Record, Transaction, Version};
use tessera_runtime::{Timestamp, charge, fault};
use tessera_store::{CommitPriority, Prunes, RepositoryId, Retired};

use crate::dropped::MayHaveDropped;
use crate::outdated::DeletedHead;
use crate::tag_message::{self, Event};
use crate::tree::is_half_full;
use crate::{
    Catalog, CommitId, Conventions, Error, File, FileAdded, GitId, Head, MAX_ATTEMPTS, Ref,
    RefName, Repository, Result, TagMessage, TagObject, TreeId,
};

const TAGS_AT_ONCE: usize = 100;
pub(super) const READS_AT_ONCE: usize = 8;
const FILES_AT_ONCE: usize = 1000;

/// The object of the legacy hub's annotated tag whose name is in the key.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct GitTag {
    pub(super) commit: CommitId,
    pub(super) object: GitId,
}

impl Record for GitTag {
    const TABLE: &'static str = tessera_metadata::table!("git-tag", WithRepository(Rebuilt));
    const REPEATABLE: bool = true;
}

/// Marks a repository in which a forced push has taken commits from a branch.
#[derive(Serialize, Deserialize)]
pub(crate) struct Rewritten;

impl Record for Rewritten {
    const TABLE: &'static str = tessera_metadata::table!("git-rewritten", WithRepository(Rebuilt));
}

/// The head that the last forced push has taken from the branch whose hash is in its key, and when.
#[derive(Serialize, Deserialize)]
struct Forced(CommitId, Timestamp);

impl Record for Forced {
    const TABLE: &'static str = tessera_metadata::table!("git-forced", WithRepository(Moved));
    const REPEATABLE: bool = true;
}

impl Forced {
    fn key(repository: RepositoryId, branch: &str) -> Key<Self> {
        repository.key().with(Sha256::of(branch.as_bytes()))
    }
}

/// A ref, as git is shown it.
#[derive(Clone, Debug)]
pub struct GitRef {
    /// Its name.
    pub name: RefName,
    /// Where it stands.
    pub head: Head,
    /// Git's id for that commit, which differs if it has a twin.
    pub commit: GitId,
    /// Its own object, if it is an annotated tag.
    pub tag: Option<GitId>,
    version: Version,
}

impl GitRef {
    /// The id that git is told.
    pub fn id(&self) -> GitId {
        self.tag.unwrap_or(self.commit)
    }
}

/// What a push does to one branch or tag.
#[derive(Clone, Debug)]
pub struct GitRefMove {
    /// Which it is.
    pub name: RefName,
    /// As it was read, unless it is new.
    pub from: Option<GitRef>,
    /// `None` deletes it.
    pub to: Option<Head>,
    /// Whether it takes commits from a branch.
    pub is_forced: bool,
    /// The object and the message of an annotated tag.
    pub tag: Option<(GitId, String)>,
    /// The files that must have roots, with their paths.
    pub files: Vec<(String, File)>,
}

impl GitRefMove {
    /// How many of `moves`, from the first, one transaction has room for.
    pub fn fitting(moves: &[Self]) -> usize {
        let mut bytes = 0;
        let fits = |it: &&Self| {
            bytes += it.tag.as_ref().map_or(0, |tag| tag.1.len());
            bytes < MAX_BYTES / 2
        };
        moves.iter().take(MAX_OPERATIONS / 5).take_while(fits).count()
    }
}

#[tessera_runtime::boxed]
impl Catalog {
    /// The refs whose commits have objects, and the others, which need [twins](Self::make_twins).
    pub async fn git_refs(&self, repository: RepositoryId) -> Result<(Vec<GitRef>, Vec<GitRef>)> {
        let listed = self.versioned_refs(repository).await?.into_iter();
        let (tags, mut refs): (Vec<_>, Vec<_>) = listed
            .map(|(name, head, version)| GitRef {
                name,
                head,
                commit: head.commit.into(),
                tag: None,
                version,
            })
            .partition(|it| matches!(it.name, RefName::Tag(_)));
        let mut imported = BTreeMap::new();
        // A tag is read again with its object, or it could be shown as it never was.
        let reads = tags.chunks(TAGS_AT_ONCE).map(|some| async move {
            let keys = some.iter().map(|GitRef { name, .. }| {
                let object = repository.key::<GitTag>().with(name.short());
                (name.key(repository), tag_message::key(repository, name.short()), object)
            });
            self.metadata.get_together(Vec::from_iter(keys)).await.map(|found| (some, found))
        });
        let mut reads = stream::iter(Vec::from_iter(reads)).buffered(READS_AT_ONCE).boxed();
        while let Some((some, found)) = reads.try_next().await? {
            for (listed, (now, message, theirs)) in some.iter().zip(found) {
                let Some((head, version)) = now.and_then(|it| Some((it.value.0?, it.version)))
                else {
                    continue;
                };
                let tag = match message.map(|it| it.value.event) {
                    Some(Event::Pushed(object)) => Some(object),
                    Some(Event::ChangedHere) => None,
                    _ => {
                        let theirs = theirs.filter(|it| it.value.commit == head.commit);
                        imported.extend(theirs.map(|it| (refs.len(), it.value.object)));
                        None
                    }
                };
                refs.push(GitRef {
                    head,
                    version,
                    tag,
                    commit: head.commit.into(),
                    ..listed.clone()
                });
            }
        }
        let ids =
            self.git_ids(repository, &Vec::from_iter(refs.iter().map(|it| it.head.commit))).await?;
        let (mut shown, mut lacking) = (Vec::new(), Vec::new());
        for (at, (it, commit)) in refs.into_iter().zip(ids).enumerate() {
            let Some(commit) = commit else {
                lacking.push(it);
                continue;
            };
            // The hub's tag names the commit itself, and never a twin.
            let theirs = imported.get(&at).filter(|_| commit == it.head.commit.into());
            shown.push(GitRef { commit, tag: it.tag.or(theirs.copied()), ..it });
        }
        Ok((shown, lacking))
    }

    /// Records which of the legacy hub's tags are annotated, each with its object and its commit. Those
    /// whose objects are not stored are left out. It fails if the record of `of` has changed before its switch.
    pub async fn keep_git_tags(
        &self,
        of: &Repository,
        tags: &BTreeMap<&str, (GitId, CommitId)>,
    ) -> Result<()> {
        let mut changes = BTreeMap::from_iter(tags.iter().map(|(name, &(object, commit))| {
            (of.id.key::<GitTag>().with(name), Some(GitTag { commit, object }))
        }));
        let mut stored = self.metadata.scan_all(of.id.key::<GitTag>());
        while let Some((key, tag)) = stored.try_next().await? {
            if *changes.entry(key.clone()).or_default() == Some(tag.value) {
                changes.remove(&key);
            }
        }
        let objects = Vec::from_iter(changes.values().flatten().map(|it| it.object));
        let mut lacking = self.lacking_git_objects(of.id, &objects).await?;
        lacking.sort_unstable();
        let mut changes = changes.into_iter().peekable();
        while changes.peek().is_some() {
            let mut batch = Transaction::new(of.id.partition());
            self.store.require_alive(&mut batch, of.id);
            if !of.authority.is_switched() {
                batch.require(&self.name_key(&of.name), Some(of.version));
            }
            while let Some((key, tag)) = changes.next_if(|_| !is_half_full(&batch)) {
                match tag.filter(|it| lacking.binary_search(&it.object).is_err()) {
                    Some(tag) => batch.put(&key, &tag),
                    None => batch.delete(&key),
                }
            }
            self.metadata.require_format(FormatLevel::FIVE).await?;
            let outcome = self.metadata.commit(batch).await;
            if !outcome.map_err(tessera_metadata::Error::repeatable)?.is_committed() {
                return Err(Error::Contended);
            }
        }
        Ok(())
    }

    /// The commit of each annotated tag that [`Self::keep_git_tags`] has kept, by the tag's own id.
    pub async fn git_tags(&self, repository: RepositoryId) -> Result<BTreeMap<GitId, CommitId>> {
        let tags = self.metadata.scan_all(repository.key::<GitTag>());
        Ok(tags.map_ok(|(_, it)| (it.value.object, it.value.commit)).try_collect().await?)
    }

    /// Whether a forced push has ever taken commits from one of the repository's branches.
    pub async fn was_rewritten(&self, repository: RepositoryId) -> Result<bool> {
        Ok(self.metadata.get(&repository.key::<Rewritten>()).await?.is_some())
    }

    /// The head that the last forced push has taken from a branch, and when.
    pub async fn last_forced(
        &self,
        repository: RepositoryId,
        branch: &str,
    ) -> Result<Option<(CommitId, Timestamp)>> {
        let found = self.metadata.get(&Forced::key(repository, branch)).await?;
        Ok(found.map(|it| (it.value.0, it.value.1)))
    }

    /// Whether a squash has ever dropped commits of the repository.
    pub async fn was_squashed(&self, repository: RepositoryId) -> Result<bool> {
        Ok(self.metadata.get(&repository.key::<MayHaveDropped>()).await?.is_some())
    }

    /// The files that the tree `after` has, and `before` does not have at their paths.
    pub async fn gained_files(
        &self,
        repository: RepositoryId,
        before: TreeId,
        after: TreeId,
    ) -> Result<Vec<(String, File)>> {
        let mut files = Vec::new();
        let tree = self.tree(repository, after);
        tree.visit_gained(before, |path, file| files.push((path.to_owned(), *file))).await?;
        charge(files.iter().map(|it| it.0.len() + size_of_val(it)).sum()).await;
        Ok(files)
    }

    /// Refuses unless each of these files has a root of its size.
    pub async fn require_stored(
        &self,
        repository: RepositoryId,
        files: &[(String, File)],
    ) -> Result<()> {
        for some in files.chunks(FILES_AT_ONCE) {
            let hashes = Vec::from_iter(some.iter().map(|it| it.1.sha256));
            for ((path, file), root) in
                some.iter().zip(self.store.roots(repository, &hashes).await?)
            {
                let stored = root.ok_or_else(|| Error::NotUploaded(path.clone()))?.size;
                if stored != file.size {
                    return Err(Error::WrongSize {
                        path: path.clone(),
                        stored,
                        claimed: file.size,
                    });
                }
            }
        }
        Ok(())
    }

    /// Makes all of these moves or none. They must be [`GitRefMove::fitting`].
    pub async fn move_git_refs(&self, repository: &Repository, moves: &[GitRefMove]) -> Result<()> {
        let id = repository.id;
        let claim_key = |it: &GitRefMove| {
            matches!(it.name, RefName::Branch(_)).then(|| CommitPriority::key(id, it.name.short()))
        };
        let (conventions_key, prunes_key) = (id.key::<Conventions>(), id.key::<Prunes>());
        let dropped_key = id.key::<MayHaveDropped>();
        let mut seen = BTreeSet::new();
        let files = moves
            .iter()
            .flat_map(|it| &it.files)
            .filter(|it| seen.insert((it.1.sha256, it.1.size)));
        let files = Vec::from_iter(files.cloned());
        'attempts: for _ in 0..MAX_ATTEMPTS {
            let of_refs = Vec::from_iter(moves.iter().map(|it| (it.name.key(id), claim_key(it))));
            let shared = (id.key::<Retired>(), &conventions_key, &prunes_key, &dropped_key);
            let keys = (of_refs, shared, tessera_store::ObservedRoots::keys(id, &[]));
            let (of_refs, (None, conventions, prunes, dropped), purges) =
                self.metadata.get_together(keys).await?
            else {
                return Err(repository.not_found());
            };
            let default =
                conventions.as_ref().map_or_else(RefName::main, |it| it.value.default_branch());
            let mut transaction = Transaction::new(id.partition());
            for (it, (seen, claim)) in moves.iter().zip(of_refs) {
                let live = seen.as_ref().filter(|it| it.value != Ref(None)).map(|it| it.version);
                if live != it.from.as_ref().map(|from| from.version) {
                    return Err(Error::RefMoved(it.name.clone()));
                }
                if it.to.is_none() && it.name == default {
                    return Err(Error::MainBranch);
                }
                if let Some(key) = claim_key(it) {
                    if let Some(claim) = claim.flatten() {
                        self.store.give_way(&key, &claim).await?;
                        continue 'attempts;
                    }
                    transaction.require(&key, None);
                }
                match (&it.name, it.to.filter(|_| prunes.is_some())) {
                    (RefName::Tag(_), Some(to)) => self.require_unpruned(id, to.tree).await?,
                    // git-lfs sends no file that the history has had, and no branch has kept those of its start.
                    (_, Some(to)) if it.from.is_none() => {
                        self.require_unpruned(id, to.tree).await.map_err(|error| match error {
                            Error::TagOfPruned { path, .. } => Error::NotUploaded(path),
                            error => error,
                        })?
                    }
                    _ => {}
                }
                transaction.require(&it.name.key(id), seen.map(|seen| seen.version));
                it.put(&mut transaction, id);
                if let Some(from) = it.from.as_ref().filter(|_| it.is_forced)
                    && self.metadata.has_format(FormatLevel::SIX).await?
                {
                    let forced = Forced(from.head.commit, Timestamp::now());
                    transaction.put(&Forced::key(id, it.name.short()), &forced);
                }
                if let Some(to) = it.to {
                    self.add_guide(&mut transaction, repository, &it.name, to).await?;
                }
            }
            self.require_stored(id, &files).await?;
            self.store.require_alive(&mut transaction, id);
            transaction.require(&conventions_key, conventions.map(|seen| seen.version));
            transaction.require(&prunes_key, prunes.map(|seen| seen.version));
            tessera_store::ObservedRoots::read(id, purges).require(&mut transaction);
            match dropped {
                Some(_) => transaction.put(&dropped_key, &MayHaveDropped),
                None => transaction.require(&dropped_key, None),
            }
            FileAdded::note_any(&mut transaction, id);
            fault::gate("push-before-refs").await;
            if self.metadata.commit(transaction).await?.is_committed() {
                return Ok(());
            }
        }
        Err(Error::Contended)
    }
}

impl GitRefMove {
    fn put(&self, transaction: &mut Transaction, repository: RepositoryId) {
        self.name.put(transaction, repository, self.to);
        let from = self.from.as_ref().map(|it| it.head);
        match (&self.name, self.to.or(from), &self.tag) {
            (RefName::Tag(name), Some(at), Some((object, text))) => {
                TagMessage::set_as(
                    transaction,
                    repository,
                    name,
                    (at.commit, text),
                    Event::Pushed(*object),
                );
                let record = TagObject { commit: at.commit, tags: Vec::new() };
                transaction.put(&TagObject::key(repository, (*object).into()), &record);
            }
            (RefName::Tag(name), Some(at), None) => {
                TagMessage::set(transaction, repository, name, at.commit, "")
            }
            _ => {
                match from {
                    Some(from) if self.is_forced || self.to.is_none() => {
                        DeletedHead::note(transaction, repository, from)
                    }
                    Some(from) => DeletedHead::note_passed(transaction, repository, from),
                    None => {}
                }
                if self.is_forced {
                    transaction.put(&repository.key(), &Rewritten);
                }
            }
        }
    }
}
