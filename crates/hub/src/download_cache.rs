//! Caches files' records for a second, so that each step of a download need not read metadata again.
//!
//! A download has resolved its path with a linearizable read, and from then on names content, which never
//! changes. What is cached here is read again only to notice deletions.
//!
//! Invariant: once a purge, a block, a deletion or the hiding of a repository is acknowledged, no gateway
//! starts to serve what it took away. A gateway trusts a read for [`DELETION_DELAY`] from the moment
//! before it began, and those requests wait that long before they are answered.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::OptionFuture;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tessera_accounts::TokenId;
use tessera_catalog::{CommitId, ProbablyDeleted, Repository, RepositoryName, Snapshot, XetFile};
use tessera_chunking::{Hash, Sha256};
use tessera_metadata::{Key, Keys, Version, Versioned};
use tessera_runtime::phase::{Phase, timed};
use tessera_runtime::{Stopwatch, fault};
use tessera_store::{
    Blocked, Blocklist, FileId, Purged, Purges, Remains, RepositoryId, Retired, Root,
};
use tokio::time::{Instant, sleep};

use crate::damage_memo::memo_key;
use crate::upstream::FailedHash;
use crate::{ContentTicket, Hub, Result, hold};

/// For how long a gateway trusts what it has read.
const DELETION_DELAY: Duration = Duration::from_secs(1);
const SERVED_FILES: usize = 50_000;

/// Where a file's bytes are.
pub enum FileLocation {
    /// In the store.
    Rooted(Arc<Root>),
    /// On the legacy hub, if anywhere. They may have been seen to fail their hash there.
    Rootless {
        /// Whether they were.
        failed_hash: bool,
    },
    /// It was purged, or its repository deleted, so the legacy hub's copy must not be served.
    Deleted,
}

impl FileLocation {
    pub(crate) fn root(self) -> Option<Arc<Root>> {
        if let Self::Rooted(root) = self { Some(root) } else { None }
    }
}

type FileKeys = (
    (Key<Root>, Key<Retired>, Key<Purged>, Key<FailedHash>),
    Key<ProbablyDeleted>,
    Key<Blocked>,
    Key<Purges>,
);

/// The records that decide a file's [`FileLocation`].
pub(crate) type FileRecords = <FileKeys as Keys>::Records;

pub(crate) fn file_keys(FileId { repository, sha256 }: FileId) -> FileKeys {
    let own = (
        Root::key(repository, &sha256),
        repository.key(),
        Purged::key(repository, &sha256),
        FailedHash::key(repository, sha256),
    );
    (own, repository.key(), Blocked::key(repository.partition(), &sha256), repository.key())
}

pub(crate) struct DownloadCache {
    roots: Cache<FileId, (Arc<Root>, ReadStart)>,
    /// The versions of the purges and the blocklist under which a resolve last read each of those roots.
    resolved: Cache<FileId, [Option<Version>; 2]>,
    /// Files that the legacy hub has just named, and whether each has failed its hash.
    rootless: Cache<FileId, (bool, ReadStart)>,
    /// Files that have been seen to have no memo of damage.
    sound: Cache<FileId, ReadStart>,
    /// Repositories that have been seen to give all their files to anybody.
    public: Cache<RepositoryId, ReadStart>,
    /// Files that the refs of a squashed repository have been seen to reach.
    pub(crate) reached: Cache<FileId, ReadStart>,
    /// The records by which the holders of URLs have been judged.
    pub(crate) records: Cache<RepositoryId, (Repository, ReadStart)>,
    /// The holders of URLs whom this gateway has admitted to each file, for a [handover](crate::handover).
    pub(crate) verdicts: Cache<(TokenId, FileId), ReadStart>,
    /// Those whom another gateway has.
    pub(crate) handed_verdicts: Cache<(TokenId, FileId), ReadStart>,
    /// Who has been let into which incarnation.
    admissions: Cache<(TokenId, RepositoryId), (Repository, ReadStart)>,
    /// The incarnation in which a path was resolved at a commit.
    commits: Cache<CommitId, RepositoryId>,
    /// The file that each token last resolved in each incarnation.
    last_files: Cache<(TokenId, RepositoryId), Sha256>,
    /// A file hash means the same bytes for ever.
    aliases: Cache<(RepositoryId, Hash), Sha256>,
    deletions: AtomicU64,
    /// When the last of them was.
    deleted_at: Mutex<Option<Instant>>,
    is_only_gateway: Box<dyn Fn() -> bool + Send + Sync>,
}

/// The moment before a read of metadata began.
#[derive(Clone, Copy)]
pub struct ReadStart {
    at: Stopwatch,
    deletions: u64,
}

impl ReadStart {
    /// For how much longer the read is trusted.
    pub(crate) fn left(self) -> Duration {
        DELETION_DELAY.saturating_sub(self.at.elapsed())
    }

    /// The same, made as much older as it takes to have no more than this `left`.
    pub(crate) fn with_at_most(self, left: Duration) -> Self {
        match left < self.left() {
            true => Self { at: Stopwatch::since(Instant::now() + left - DELETION_DELAY), ..self },
            false => self,
        }
    }
}

#[tessera_runtime::boxed]
impl DownloadCache {
    pub(crate) fn new(is_only_gateway: impl Fn() -> bool + Send + Sync + 'static) -> Self {
        Self {
            roots: Cache::new(SERVED_FILES),
            resolved: Cache::new(SERVED_FILES),
            rootless: Cache::new(SERVED_FILES),
            sound: Cache::new(SERVED_FILES),
            public: Cache::new(SERVED_FILES),
            reached: Cache::new(SERVED_FILES),
            records: Cache::new(SERVED_FILES),
            verdicts: Cache::new(SERVED_FILES),
            handed_verdicts: Cache::new(SERVED_FILES),
            admissions: Cache::new(SERVED_FILES),
            commits: Cache::new(SERVED_FILES),
            last_files: Cache::new(SERVED_FILES),
            aliases: Cache::new(SERVED_FILES),
            deletions: AtomicU64::new(0),
            deleted_at: Mutex::default(),
            is_only_gateway: Box::new(is_only_gateway),
        }
    }

    /// Makes a deletion, or a change of visibility, through this node take effect here at once.
    pub(crate) fn forget(&self, repository: RepositoryId) {
        self.distrust_sightings();
        self.roots.retain(|file, _| file.repository != repository);
    }

    fn distrust_sightings(&self) {
        *self.deleted_at.lock() = Some(Instant::now());
        self.deletions.fetch_add(1, Ordering::SeqCst);
    }

    /// Returns once no gateway trusts what it read before this call. Deletions are rare, so they
    /// wait, and no download has to.
    pub(crate) async fn forget_everywhere(&self, repository: RepositoryId) {
        self.forget(repository);
        self.await_other_gateways().await;
    }

    async fn await_other_gateways(&self) {
        if !(self.is_only_gateway)() {
            timed(Phase::Peer, sleep(DELETION_DELAY)).await;
        }
    }

    pub(crate) fn now(&self) -> ReadStart {
        ReadStart { at: Stopwatch::start(), deletions: self.deletions.load(Ordering::SeqCst) }
    }

    /// Whether a resolve of this file will probably need none of its records.
    pub(crate) fn has_resolved(&self, file: &FileId) -> bool {
        self.resolved.contains_key(file) && self.roots.contains_key(file)
    }

    /// The root that was last read, however long ago. Nothing may be served on the strength of it.
    pub(crate) fn last_root(&self, file: &FileId) -> Option<Arc<Root>> {
        self.roots.peek(file).map(|(root, _)| root)
    }

    pub(crate) fn is_recent(&self, sighting: ReadStart) -> bool {
        sighting.at.elapsed() < DELETION_DELAY
            && sighting.deletions == self.deletions.load(Ordering::SeqCst)
    }

    /// What `cache` has for `key`, if that is still trusted.
    pub(crate) fn recent<K: Eq + std::hash::Hash>(
        &self,
        cache: &Cache<K, ReadStart>,
        key: K,
    ) -> Option<ReadStart> {
        cache.get(&key).filter(|sighting| self.is_recent(*sighting))
    }

    pub(crate) fn recent_root(&self, file: FileId) -> Option<(Arc<Root>, ReadStart)> {
        self.roots.get(&file).filter(|(_, sighting)| self.is_recent(*sighting))
    }

    /// The earliest start of a read that another gateway trusts until then. Its message may be late or
    /// repeated, so it never undoes a deletion through this node.
    pub(crate) fn of_another_gateway(
        &self,
        trusted_until: std::time::Instant,
    ) -> Option<ReadStart> {
        let at = Instant::from(trusted_until.checked_sub(DELETION_DELAY)?);
        let sighting = ReadStart { at: Stopwatch::since(at), ..self.now() };
        let is_after_deletions = self.deleted_at.lock().is_none_or(|then| at > then);
        (is_after_deletions && self.is_recent(sighting)).then_some(sighting)
    }

    /// Keeps a root that another gateway has read, unless this one has read it later.
    pub(crate) fn accept_root(&self, file: FileId, root: Arc<Root>, sighting: ReadStart) {
        if self
            .roots
            .peek(&file)
            .is_none_or(|(_, known)| sighting.at.started() > known.at.started())
        {
            self.roots.insert(file, (root, sighting));
        }
    }

    pub(crate) fn saw_sound(&self, file: FileId, sighting: ReadStart) {
        self.sound.insert(file, sighting);
    }

    pub(crate) fn seen_sound(&self, file: FileId) -> Option<ReadStart> {
        self.recent(&self.sound, file)
    }

    pub(crate) fn saw_record(&self, repository: &Repository, sighting: ReadStart) {
        self.records.insert(repository.id, (repository.clone(), sighting));
        if repository.gives_all_to_all() {
            self.saw_public(repository.id, sighting);
        }
    }

    pub(crate) fn saw_public(&self, repository: RepositoryId, sighting: ReadStart) {
        self.public.insert(repository, sighting);
    }

    pub(crate) fn seen_public(&self, repository: RepositoryId) -> Option<ReadStart> {
        self.recent(&self.public, repository)
    }

    pub(crate) fn admit(&self, token: TokenId, repository: &Repository, sighting: ReadStart) {
        self.admissions.insert((token, repository.id), (repository.clone(), sighting));
    }

    /// An incarnation, if this token was let into it a moment ago.
    pub(crate) fn admitted(&self, token: TokenId, id: RepositoryId) -> Option<Repository> {
        Some(self.admission(token, id)?.0)
    }

    /// The same, with when its record was read.
    pub(crate) fn admission(
        &self,
        token: TokenId,
        id: RepositoryId,
    ) -> Option<(Repository, ReadStart)> {
        self.admissions.get(&(token, id)).filter(|(_, sighting)| self.is_recent(*sighting))
    }

    pub(crate) fn saw_file(&self, token: TokenId, FileId { repository, sha256 }: FileId) {
        if self.last_file(token, repository) != Some(sha256) {
            self.last_files.insert((token, repository), sha256);
        }
    }

    pub(crate) fn last_file(&self, token: TokenId, repository: RepositoryId) -> Option<Sha256> {
        self.last_files.get(&(token, repository))
    }

    pub(crate) fn saw_commit(&self, commit: CommitId, repository: RepositoryId) {
        self.commits.insert(commit, repository);
    }

    /// The same for the incarnation that has a commit. Its name alone might mean a later one.
    pub(crate) fn admitted_at(&self, token: TokenId, revision: &str) -> Option<Repository> {
        self.admitted(token, self.commits.get(&revision.parse::<CommitId>().ok()?)?)
    }
}

#[tessera_runtime::boxed]
impl Hub {
    /// Blocks a file in every repository, and returns once no gateway starts to serve it.
    pub async fn block(&self, sha256: Sha256, reason: String) -> Result<(), tessera_store::Error> {
        Blocklist(self.store.metadata()).set(sha256, Some(reason)).await?;
        self.await_gateways().await;
        Ok(())
    }

    /// Returns once no gateway trusts what it read of any repository or file before this call.
    pub async fn await_gateways(&self) {
        self.served.distrust_sightings();
        self.served.await_other_gateways().await;
    }

    /// Makes this node read anew what it remembers of a repository's files.
    pub fn forget_served(&self, repository: RepositoryId) {
        self.served.forget(repository);
    }

    /// Makes sure that the root of a file which has just been resolved is at hand for its download.
    /// Returns what Xet clients would be served, unless it has been purged. Its `records` may have been
    /// read with the snapshot.
    pub(crate) async fn expect_download(
        &self,
        snapshot: &Snapshot,
        (sha256, records): (Sha256, Option<Box<(FileId, FileRecords)>>),
        sighting: ReadStart,
    ) -> Result<Option<XetFile>> {
        let file = FileId { repository: snapshot.repository, sha256 };
        let cached =
            self.catalog.cached_file_hash(snapshot, sha256).zip(self.served.roots.get(&file));
        // A listing caches hashes too, and leaves an older root where it is.
        let versions = [snapshot.purges, snapshot.blocklist];
        let is_current = self.served.resolved.get(&file) == Some(versions);
        let root = match cached {
            // The snapshot shows that nothing has been purged or blocked since the root was read.
            Some((hash, (root, _))) if is_current && hash == XetFile::of(&root, sha256) => {
                self.served.roots.insert(file, (root.clone(), sighting));
                self.served.rootless.remove(&file);
                root
            }
            _ => {
                let is_retired = |((_, retired, ..), ..): &FileRecords| retired.is_some();
                let standing = match records.filter(|read| read.0 == file && !is_retired(&read.1)) {
                    Some(read) => Box::pin(self.judge(file, read.1, sighting)).await?.0,
                    None => self.check(file).await?,
                };
                let Some(root) = standing.root() else {
                    self.catalog.confirm_files(snapshot, &[sha256], &[]).await?;
                    return Ok(None);
                };
                if self.catalog.confirm_files(snapshot, &[], &[sha256]).await? {
                    self.served.resolved.insert(file, versions);
                    self.catalog.cache_file_hash(snapshot, sha256, XetFile::of(&root, sha256));
                }
                let (store, expected) = (self.store.clone(), root.clone());
                tokio::spawn(async move { store.expect_read(&expected, 0..expected.size).await });
                root
            }
        };
        self.served.aliases.insert((file.repository, root.xet_hash(sha256)), sha256);
        Ok(Some(XetFile::of(&root, sha256)))
    }

    /// The file that a Xet client knows by this hash, which may be its SHA-256, and where its bytes are.
    /// While the hash is looked up, so is the file that it `probably` means.
    pub(crate) async fn find_served(
        &self,
        repository: RepositoryId,
        hash: Hash,
        probably: impl FnOnce() -> Option<Sha256>,
    ) -> Result<(Sha256, FileLocation)> {
        if let Some(sha256) = self.served.aliases.get(&(repository, hash)) {
            return Ok((sha256, self.standing(repository, sha256).await?));
        }
        let guess = probably();
        let guessed = OptionFuture::from(guess.map(|it| Box::pin(self.standing(repository, it))));
        let (found, guessed) = futures::join!(self.store.sha256_of(repository, &hash), guessed);
        let found =
            found?.inspect(|sha256| self.served.aliases.insert((repository, hash), *sha256));
        let sha256 = found.unwrap_or(hash.into());
        match guessed.filter(|_| guess == Some(sha256)) {
            Some(standing) => Ok((sha256, standing?)),
            None => Ok((sha256, self.standing(repository, sha256).await?)),
        }
    }

    /// Notes that the legacy hub has just resolved a path to a file, whose download will follow.
    /// Returns what Xet clients would be served, unless it has been deleted, and whether its repository
    /// had had a purge by then. `size` is the best that is known without a root.
    pub async fn expect_legacy_download(
        &self,
        file: FileId,
        size: u64,
        sighting: ReadStart,
    ) -> Result<(Option<XetFile>, bool)> {
        let (standing, has_purges) = self.check_with_purges(file, None).await?;
        let chunked = match standing {
            FileLocation::Rooted(root) => XetFile::of(&root, file.sha256),
            FileLocation::Rootless { failed_hash } => {
                self.served.rootless.insert(file, (failed_hash, sighting));
                XetFile { hash: file.sha256.into(), size }
            }
            FileLocation::Deleted => return Ok((None, has_purges)),
        };
        self.served.aliases.insert((file.repository, chunked.hash), file.sha256);
        Ok((Some(chunked), has_purges))
    }

    /// Where to get a file's bytes. One that the legacy hub has may have got a root in the last second.
    pub async fn standing(&self, repository: RepositoryId, sha256: Sha256) -> Result<FileLocation> {
        let file = FileId { repository, sha256 };
        match self.served.rootless.get(&file) {
            Some((failed_hash, sighting)) if self.served.is_recent(sighting) => {
                Ok(FileLocation::Rootless { failed_hash })
            }
            _ => self.check_unless_rooted(file).await,
        }
    }

    /// A file's root, unless it is known to have been deleted.
    pub async fn served_root(
        &self,
        repository: RepositoryId,
        sha256: Sha256,
    ) -> Result<Option<Arc<Root>>> {
        Ok(self.check_unless_rooted(FileId { repository, sha256 }).await?.root())
    }

    async fn check_unless_rooted(&self, file: FileId) -> Result<FileLocation> {
        match self.served.recent_root(file) {
            Some((root, _)) => Ok(FileLocation::Rooted(root)),
            None => hold(|| self.check(file)).await,
        }
    }

    /// Whether a ticket's repository was public a moment ago, under this name. If that takes a read, it is
    /// the one that the download would make for the file's root.
    pub(crate) async fn is_still_public(
        &self,
        ticket: &ContentTicket,
        name: &RepositoryName,
    ) -> Result<bool> {
        let file = ticket.file();
        if self.served.seen_public(file.repository).is_some() {
            return Ok(true);
        }
        if self.served.records.get(&file.repository).is_some_and(|(it, _)| it.was_squashed) {
            return Ok(false);
        }
        Box::pin(hold(|| self.check_with_purges(file, Some(name)))).await?;
        Ok(self.served.seen_public(file.repository).is_some())
    }

    /// A file's standing as it is now. Every download comes by here, so this is where a block holds.
    pub(crate) async fn check(&self, file: FileId) -> Result<FileLocation, tessera_catalog::Error> {
        Ok(self.check_with_purges(file, None).await?.0)
    }

    /// The same, with whether anything had been purged from its repository at that instant. Given the
    /// name of a `public` repository, it notes whether that is still so.
    async fn check_with_purges(
        &self,
        file: FileId,
        public: Option<&RepositoryName>,
    ) -> Result<(FileLocation, bool), tessera_catalog::Error> {
        let (repository, sighting) = (file.repository, self.served.now());
        fault::gate("download-before-recheck").await;
        // A URL may be of a repository that a restore has forgotten, and a split may have moved its name.
        let name_key = public.map(|name| self.catalog.name_key(name));
        let name_key = name_key.filter(|key| key.partition() == repository.partition());
        let keys = (file_keys(file), name_key, Remains::key(repository, &file.sha256));
        let ((mut records, named, remains), board) =
            self.store.metadata().get_together((keys, memo_key(file))).await?;
        self.saw_memo(file, board, sighting);
        // It was neither purged nor deleted with its repository, so it has lost its last key.
        if let ((root @ None, None, None, _), ..) = &mut records {
            *root = remains.map(|it| Versioned { value: it.value.root, version: it.version });
        }
        let ((_, retired, ..), ..) = &mut records;
        if let Some(heir) = retired.take_if(|it| it.value.is_fence).and_then(|it| it.value.heir)
            && !self.catalog.is_undecided(heir).await?
        {
            Box::pin(self.catalog.find(repository)).await?;
            return Box::pin(self.check_with_purges(file, public)).await;
        }
        let named = named.flatten().map(|it| it.value);
        if named.is_some_and(|it| it.id == repository && !it.deleted && it.gives_all_to_all()) {
            self.served.saw_public(repository, sighting);
        }
        self.judge(file, records, sighting).await
    }

    async fn judge(
        &self,
        file: FileId,
        (records, doubt, blocked, purges): FileRecords,
        sighting: ReadStart,
    ) -> Result<(FileLocation, bool), tessera_catalog::Error> {
        let FileId { repository, sha256 } = file;
        let is_withheld = doubt.is_some() && self.catalog.find(repository).await?.is_none();
        let standing = match records {
            _ if is_withheld => FileLocation::Deleted,
            (Some(root), None, _, _) => FileLocation::Rooted(Arc::new(root.value)),
            (None, None, None, failed) => FileLocation::Rootless { failed_hash: failed.is_some() },
            // In a ticket this stands for any inline file on the legacy hub. It is no file's hash.
            (None, None, Some(_), _) if sha256 == Sha256::default() => {
                FileLocation::Rootless { failed_hash: false }
            }
            _ => FileLocation::Deleted,
        };
        if blocked.is_some() && !matches!(standing, FileLocation::Deleted) {
            return Err(tessera_store::Error::Blocked { sha256 }.into());
        }
        match &standing {
            FileLocation::Rooted(root) => self.served.roots.insert(file, (root.clone(), sighting)),
            _ => drop(self.served.roots.remove(&file)),
        }
        if !matches!(standing, FileLocation::Rootless { .. }) {
            self.served.rootless.remove(&file);
        }
        Ok((standing, purges.is_some()))
    }
}
