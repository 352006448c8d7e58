//! From a name and a revision to a tree: the first step of every read.
//!
//! Invariant (fresh): everything mutable is read in one linearizable call, which starts after the
//! request did. All that a cache supplies is immutable, or is a guess that the same call checks.

use tessera_chunking::{Hash, Sha256};
use tessera_keyspace::{LastWrite, OpenEpoch};
use tessera_metadata::{Key, Keys, MAX_OPERATIONS, Version};
use tessera_store::{BlocklistChanged, FileId, Purged, Purges, RepositoryId, Root};
use tokio::time::Instant;

use crate::dropped::MayHaveDropped;
use crate::guide::Guess;
use crate::keys::head_at;
use crate::{
    Catalog, Commit, CommitId, DEFAULT_BRANCH, Error, Head, MAX_ATTEMPTS, RefName, Repository,
    RepositoryName, Result,
};

/// A name's record, and what a revision meant at the same instant.
#[derive(Clone, Debug)]
pub struct Located {
    /// The record, **which may be a tombstone**.
    pub repository: Repository,
    /// `None` if there is no such revision here. Until the repository has switched it means nothing.
    pub snapshot: Option<Snapshot>,
}

/// One commit of one repository, as the files purged until then left it.
#[derive(Clone, Copy, Debug)]
pub struct Snapshot {
    /// The incarnation.
    pub repository: RepositoryId,
    /// The commit.
    pub head: Head,
    /// The version of the repository's [`Purges`] at that instant.
    pub purges: Option<Version>,
    /// That of its partition's [`BlocklistChanged`].
    pub blocklist: Option<Version>,
    /// Whether a record's absence at a later instant may have decided what the revision means.
    pub rests_on_absence: bool,
    /// The version of [`MayHaveDropped`], unless a branch or a tag led to the commit.
    pub(crate) may_have_dropped: Option<Version>,
    /// If a branch or a tag led to the commit, its [`fingerprint`] and a moment before it was read.
    via: Option<(Sha256, Instant)>,
}

impl Snapshot {
    /// Whether any file in its tree can have lost its root.
    pub fn may_hide_files(&self) -> bool {
        self.purges.is_some()
    }

    /// Whether [`Catalog::is_dropped`] has anything to look for.
    pub fn may_be_dropped(&self) -> bool {
        self.may_have_dropped.is_some()
    }
}

/// A file as the chunk API serves it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct XetFile {
    /// The name by which it is asked for.
    pub hash: Hash,
    /// Its length in bytes.
    pub size: u64,
}

impl XetFile {
    /// The file that has this root.
    pub fn of(root: &Root, sha256: Sha256) -> Self {
        Self { hash: root.xet_hash(sha256), size: root.size }
    }

    /// Its hash, unless that would be given beside a wrong size. A pointer from the legacy hub may
    /// have one, and hf_xet fetches as many bytes as it is told of, and checks nothing.
    pub fn hash_beside(self, size: u64) -> Option<Hash> {
        (size == self.size).then_some(self.hash)
    }
}

#[tessera_runtime::boxed]
impl Catalog {
    /// Reads `name` and `revision`: a commit id, a branch, a tag, `refs/heads/...`, `refs/tags/...`,
    /// or [`DEFAULT_BRANCH`]. This takes one call, or two the first time that a node meets the
    /// name. The revisions of `revision.rs` take more.
    pub async fn locate(&self, name: &RepositoryName, revision: &str) -> Result<Option<Located>> {
        self.locate_and_read(name, revision, None, |_| None::<Key<Purges>>, &mut None).await
    }

    /// The same, for a caller who will read `path` next, or the tree if that is empty. If this node can
    /// guess the file, it also gives that with its records as they were at the snapshot's instant.
    pub async fn locate_with<K: Keys>(
        &self,
        name: &RepositoryName,
        (revision, path): (&str, &str),
        keys_of: impl Fn(FileId) -> K,
    ) -> Result<(Option<Located>, Option<(FileId, K::Records)>)> {
        let mut records = None;
        let located =
            self.locate_and_read(name, revision, Some(path), keys_of, &mut records).await?;
        Ok((located, records))
    }

    async fn locate_and_read<K: Keys>(
        &self,
        name: &RepositoryName,
        revision: &str,
        path: Option<&str>,
        keys_of: impl Fn(FileId) -> K,
        records: &mut Option<(FileId, K::Records)>,
    ) -> Result<Option<Located>> {
        let (began, (commit, [mut first, mut second])) = (Instant::now(), meanings(revision));
        let mut means_default = revision == DEFAULT_BRANCH;
        let may_be_an_id = !means_default && revision.bytes().all(|it| it.is_ascii_hexdigit());
        let (name_key, is_a_download) =
            (self.name_key(name), path.is_some_and(|it| !it.is_empty()));
        let mut guess = self.memory.likely_ids.get(name);
        for _ in 0..MAX_ATTEMPTS {
            let Some(id) = guess.filter(|_| first.fits_a_key()) else {
                let found = match path {
                    Some(_) => self.lookup_with_guide(name, is_a_download).await?,
                    None => self.lookup(name).await?,
                };
                let Some(repository) = found else { return Ok(None) };
                if repository.deleted || !repository.authority.is_switched() || !first.fits_a_key()
                {
                    return Ok(Some(Located { repository, snapshot: None }));
                }
                guess = Some(self.remember(&repository));
                continue;
            };
            let keys = (&name_key, &first.key(id), &second.key(id), &id.key::<Purges>());
            let blocklist = Key::<BlocklistChanged>::new(id.partition());
            let of_bucket = (id.key::<LastWrite>(), id.key::<OpenEpoch>());
            // Most repositories have had no purge, so this is how a head that was met before is found.
            let unmet =
                commit.filter(|commit| !self.memory.heads.contains_key(&(id, None, *commit)));
            let unmet = unmet.map(|commit| Commit::key(id, commit));
            let by_id = (unmet, may_be_an_id.then(|| id.key::<MayHaveDropped>()));
            let Guess { file, node, guide } =
                path.map(|path| self.guess(name, id, path)).unwrap_or_default();
            let others = (file.map(&keys_of), node, guide);
            let ((record, first_found, second_found, purges), of_bucket, blocklist, by_id, read) =
                self.metadata.get_together((keys, of_bucket, blocklist, by_id, others)).await?;
            let (stored, may_have_dropped) = by_id;
            let (of_file, node, guide) = read;
            *records = file.zip(of_file);
            if let Some(node) = node.flatten() {
                self.remember_node(node.value);
            }
            self.follow_guide(guide.flatten());
            let blocklist = blocklist.map(|changed| changed.version);
            let Some(repository) = record.map(|record| Repository::read(name, record)) else {
                return Ok(None);
            };
            if let Some(heir) = repository.fenced_for
                && !(is_a_download && self.is_undecided(heir).await?)
            {
                guess = None;
                continue;
            }
            if repository.id != id {
                guess = Some(self.remember(&repository));
                continue;
            }
            if repository.deleted || !repository.authority.is_switched() {
                return Ok(Some(Located { repository, snapshot: None }));
            }
            if let (Some(last), Some(open)) = of_bucket {
                let head = Box::pin(head_at(self.keys(id), (last.value, &open), revision)).await?;
                // Any write may take a root away, as a purge would.
                let purges = Some(last.version);
                let snapshot = head.map(|head| Snapshot {
                    repository: id,
                    head,
                    purges,
                    blocklist,
                    rests_on_absence: true,
                    may_have_dropped: None,
                    via: None,
                });
                return Ok(Some(Located { repository, snapshot }));
            }
            let purges = purges.map(|purges| purges.version);
            let knew_conventions = self.memory.conventions.contains_key(&(id, purges));
            if means_default {
                let default = self.conventions_of(&repository, purges).await?.default_branch();
                if default != first {
                    (first, second) = (default.clone(), default);
                    continue;
                }
            }
            let pinned = match (commit, stored) {
                (Some(commit), Some(stored)) => {
                    let head = stored.map(|stored| stored.value.head(commit));
                    head.inspect(|head| self.memory.heads.insert((id, purges, commit), *head))
                }
                (Some(commit), None) => self.head_by_id(id, purges, commit).await?,
                (None, _) => None,
            };
            let named = [first_found, second_found].map(|found| found?.value.0);
            let is_by_ref = pinned.is_none() && named.iter().any(Option::is_some);
            let head = match (pinned, named) {
                (None, [Some(branch), Some(tag)]) if branch != tag => {
                    Some(if self.conventions_of(&repository, purges).await?.tags_first {
                        tag
                    } else {
                        branch
                    })
                }
                (None, [None, None]) if revision == "HEAD" && !means_default => {
                    means_default = true;
                    continue;
                }
                (None, [None, None]) => match self.commit_by_digits(id, revision).await? {
                    Some(commit) => self.head_by_id(id, purges, commit).await?,
                    None => None,
                },
                (pinned, [first, second]) => pinned.or(first).or(second),
            };
            let leading = if named[0] == head { &first } else { &second };
            let via = is_by_ref.then(|| (fingerprint(leading), began));
            let needed_conventions = means_default || named.iter().all(Option::is_some);
            let rests_on_absence = pinned.is_none()
                && (commit.is_some() || !is_by_ref || needed_conventions && !knew_conventions);
            let may_have_dropped = may_have_dropped.flatten().filter(|_| !is_by_ref);
            let may_have_dropped = may_have_dropped.map(|found| found.version);
            let snapshot = head.map(|head| Snapshot {
                repository: id,
                head,
                purges,
                blocklist,
                rests_on_absence,
                may_have_dropped,
                via,
            });
            if let Some(Head { tree, .. }) = head
                && self.memory.likely_trees.peek(&id) != Some(tree)
            {
                self.memory.likely_trees.insert(id, tree);
            }
            return Ok(Some(Located { repository, snapshot }));
        }
        Err(Error::Contended)
    }

    /// The file hash of each of a snapshot's files, or `None` for one that has been purged and so
    /// must be hidden.
    pub async fn file_hashes(
        &self,
        snapshot: &Snapshot,
        files: &[Sha256],
    ) -> Result<Vec<Option<XetFile>>> {
        let cache = &self.memory.file_hashes;
        let key = |sha256: Sha256| (snapshot.repository, snapshot.purges, sha256);
        let mut hashes: Vec<_> = files.iter().map(|sha256| cache.get(&key(*sha256))).collect();
        let missing: Vec<usize> =
            (0..files.len()).filter(|index| hashes[*index].is_none()).collect();
        for batch in missing.chunks(1000) {
            let wanted: Vec<_> = batch.iter().map(|index| files[*index]).collect();
            for (index, root) in batch.iter().zip(self.readable_roots(snapshot, &wanted).await?) {
                hashes[*index] = root.map(|root| XetFile::of(&root, files[*index]));
            }
        }
        let read = || missing.iter().map(|index| (files[*index], hashes[*index]));
        let (hidden, shown) = hidden_and_shown(read());
        if self.confirm_files(snapshot, &hidden, &shown).await? {
            for (sha256, hash) in read() {
                hash.inspect(|hash| cache.insert(key(sha256), *hash));
            }
        } else if files.len() > MAX_OPERATIONS {
            // Otherwise each of them was there when the snapshot was taken.
            if !hidden.is_empty()
                || self.store.have_returned(snapshot.repository, &shown).await?.contains(&true)
            {
                Box::pin(self.bring_to_one_instant(snapshot, files, &mut hashes)).await?;
            }
        } else if missing.len() < files.len() {
            // What was cached is from before a purge or a return, and the rest may be from after it.
            let roots = files.iter().zip(self.store.roots(snapshot.repository, files).await?);
            hashes = roots.map(|(sha256, root)| Some(XetFile::of(&root?, *sha256))).collect();
            let (hidden, shown) =
                hidden_and_shown(files.iter().copied().zip(hashes.iter().copied()));
            self.confirm_files(snapshot, &hidden, &shown).await?;
        }
        Ok(hashes)
    }

    async fn readable_roots(
        &self,
        snapshot: &Snapshot,
        files: &[Sha256],
    ) -> Result<Vec<Option<Root>>> {
        Ok(match snapshot.head.tree.is_of_keys() {
            true => Box::pin(self.keys(snapshot.repository).roots().readable(files)).await?,
            false => self.store.roots(snapshot.repository, files).await?,
        })
    }

    /// Corrects `hashes`, which several calls have read while files were purged or came back.
    async fn bring_to_one_instant(
        &self,
        snapshot: &Snapshot,
        files: &[Sha256],
        hashes: &mut [Option<XetFile>],
    ) -> Result<()> {
        let (store, repository) = (&self.store, snapshot.repository);
        let mut back = Vec::new();
        let purged = store.purged_at_one_instant(repository, files).await?;
        for (index, is_purged) in purged.into_iter().enumerate() {
            if is_purged {
                hashes[index] = None;
            } else if hashes[index].is_none() {
                back.push(index);
            }
        }
        let wanted = Vec::from_iter(back.iter().map(|&index| files[index]));
        for (&index, root) in back.iter().zip(store.roots(repository, &wanted).await?) {
            hashes[index] = root.map(|root| XetFile::of(&root, files[index]));
        }
        let (gone_again, _) = hidden_and_shown(back.iter().map(|&it| (files[it], hashes[it])));
        if !store.versions_of_returned(repository, &gone_again).await?.is_empty() {
            return Err(Error::Contended);
        }
        let (hidden, shown) = hidden_and_shown(files.iter().copied().zip(hashes.iter().copied()));
        self.confirm_files(snapshot, &hidden, &shown).await.map(drop)
    }

    /// Fails, to be repeated with a new snapshot, if its ref has moved on, and since it was taken a
    /// `hidden` file may have been purged, or a `shown` one have come back. The ref may never have
    /// looked like that. Returns whether what is shown may be cached for other snapshots of that moment.
    pub async fn confirm_files(
        &self,
        snapshot: &Snapshot,
        hidden: &[Sha256],
        shown: &[Sha256],
    ) -> Result<bool> {
        let Snapshot { repository, purges, head, via, .. } = *snapshot;
        if let Some(view) = head.tree.keys_view() {
            let are_purged = self.store.purged(repository, hidden).await?;
            let Some(at) = are_purged.iter().position(|is_purged| !is_purged) else {
                return Ok(true);
            };
            // Either it has just come back from a purge, or it went with its key.
            return Err(match self.readable_roots(snapshot, &hidden[at..=at]).await?[0] {
                Some(_) => Error::Contended,
                None => view.forgotten("a key"),
            });
        }
        let shown = if snapshot.may_hide_files() { shown } else { &[] };
        // If that record has gone, so has the repository, as the caller will find.
        let is_unchanged = |now: Option<Version>| now.is_none() || now == purges;
        if (hidden.is_empty() && shown.is_empty())
            || is_unchanged(self.store.purges_version(repository).await?)
        {
            return Ok(true);
        }
        let Some((_, taken)) = via else { return Ok(false) };
        // Records that an earlier try has seen are older, so other files starve nobody.
        let keys = Vec::from_iter(hidden.iter().map(|sha256| Purged::key(repository, sha256)));
        let (tombstones, seen) =
            (self.metadata.get_many(&keys).await?, &self.memory.tombstones_seen);
        let returned = self.store.versions_of_returned(repository, shown).await?;
        let is_older = |version: Option<Version>| {
            let Some(version) = version else { return false };
            let first_seen = seen.get(&version).unwrap_or_else(Instant::now);
            seen.insert(version, first_seen);
            first_seen < taken
        };
        let versions = tombstones.into_iter().map(|found| Some(found?.version));
        let versions = versions.chain(returned.into_iter().map(Some));
        if versions.filter(|version| !is_older(*version)).count() == 0 {
            return Ok(false);
        }
        self.has_stayed(snapshot).await?.then_some(false).ok_or(Error::Contended)
    }

    /// Whether the ref that led to a snapshot is still there, if any did.
    pub(crate) async fn has_stayed(&self, snapshot: &Snapshot) -> Result<bool> {
        let Some((via, _)) = snapshot.via else { return Ok(true) };
        let refs = self.refs(snapshot.repository).await?;
        Ok(refs.iter().any(|(name, now)| *now == snapshot.head && fingerprint(name) == via))
    }

    /// What [`Self::file_hashes`] would say of a file that is not purged, if that needs no read.
    pub fn cached_file_hash(&self, snapshot: &Snapshot, file: Sha256) -> Option<XetFile> {
        self.memory.file_hashes.get(&(snapshot.repository, snapshot.purges, file))
    }

    /// Notes the file hash of a root that was read after the snapshot was taken, if
    /// [`Self::confirm_files`] allows.
    pub fn cache_file_hash(&self, snapshot: &Snapshot, file: Sha256, hash: XetFile) {
        self.memory.file_hashes.insert((snapshot.repository, snapshot.purges, file), hash);
    }

    fn remember(&self, repository: &Repository) -> RepositoryId {
        self.memory.likely_ids.insert(repository.name.clone(), repository.id);
        repository.id
    }

    /// `migrate verify` may correct a commit's tree, and then changes the version of `purges` too.
    async fn head_by_id(
        &self,
        repository: RepositoryId,
        purges: Option<Version>,
        id: CommitId,
    ) -> Result<Option<Head>> {
        if let Some(head) = self.memory.heads.get(&(repository, purges, id)) {
            return Ok(Some(head));
        }
        let head = self.commit_by_id(repository, id).await?.map(|commit| commit.head(id));
        Ok(head.inspect(|head| self.memory.heads.insert((repository, purges, id), *head)))
    }
}

impl RefName {
    /// Whether a revision that spells this name would find it. A legacy hub may allow other names.
    pub fn is_servable(&self) -> bool {
        let (commit, refs) = meanings(self.short());
        self.fits_a_key() && commit.is_none() && refs.contains(self)
    }
}

fn hidden_and_shown(
    files: impl Iterator<Item = (Sha256, Option<XetFile>)>,
) -> (Vec<Sha256>, Vec<Sha256>) {
    let (mut hidden, mut shown) = (Vec::new(), Vec::new());
    for (sha256, hash) in files {
        if hash.is_some() { &mut shown } else { &mut hidden }.push(sha256);
    }
    (hidden, shown)
}

/// Stands for a ref's name, in a fixed size.
fn fingerprint(name: &RefName) -> Sha256 {
    Sha256::of(format!("{name:?}").as_bytes())
}

/// What a revision may mean, in order of precedence.
fn meanings(revision: &str) -> (Option<CommitId>, [RefName; 2]) {
    let branch = |name: &str| RefName::Branch(name.to_owned());
    let tag = |name: &str| RefName::Tag(name.to_owned());
    if revision == DEFAULT_BRANCH {
        (None, [RefName::main(), RefName::main()])
    } else if let Some(name) = revision.strip_prefix("refs/heads/") {
        (None, [branch(name), branch(name)])
    } else if let Some(name) = revision.strip_prefix("refs/tags/") {
        (None, [tag(name), tag(name)])
    } else if let Some(other) = RefName::other(revision) {
        // Version 0.1 let a branch have such a name.
        (None, [other, branch(revision)])
    } else {
        (revision.parse().ok(), [branch(revision), tag(revision)])
    }
}
