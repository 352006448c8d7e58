//! Whole-file uploads: announcing files, offering URLs, and receiving the bytes.
//!
//! Invariant (saved): "already exists" is an acknowledgement, so it is given only for a root of this same
//! repository whose packs are whole. Knowing a hash is not enough. Until the switch, the legacy hub must have
//! the file too.

use std::collections::HashSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{OptionFuture, join, join3};
use futures::{FutureExt, Stream, StreamExt, TryFutureExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tessera_accounts::{Access, Caller, EncryptedToken, TokenId};
use tessera_catalog::{
    Amended, Error as CatalogError, File, Repository, RepositoryName, Snapshot, check_path,
};
use tessera_git::MAX_INLINE_BYTES;
use tessera_store::{DeclaredFile, FileId, Origin, RepositoryId, Root, WriteOptions};
use tokio::sync::OnceCell;
use tokio::time::{Instant, timeout_at};

use crate::access::Holder;
use crate::retry::read_anew;
use crate::upstream::{Reads, Request, Side};
use crate::{Error, FileInfo, Hub, Object, Result, hold};

/// Larger text is better sent by itself, where it can be retried and need not sit in memory.
const LARGEST_ADVISED_INLINE_BYTES: u64 = 1 << 20;

const LONGEST_LINK_BYTES: u64 = 4096;

/// Files with these endings are uploaded by themselves however small they are, as users of other
/// hubs expect.
const LFS_EXTENSIONS: &str = "7z arrow bin bz2 ckpt ftz gguf gz h5 joblib mlmodel model msgpack npy \
    npz onnx ot parquet pb pickle pkl pt pth rar safetensors tar tflite tgz wasm xz zip zst";

const CHECKS_AT_ONCE: usize = 16;
/// So many roots of a batch are read in the call that opens the repository.
const ROOTS_WITH_THE_NAME: usize = 256;
/// git-lfs waits 30 s for a batch. A file that is not found whole by this time is asked for again.
const LONGEST_CHECK: Duration = Duration::from_secs(20);

/// A file that a client means to commit.
#[derive(Clone, Debug)]
pub struct Announced {
    /// Where.
    pub path: String,
    /// Its length in bytes.
    pub size: u64,
    /// Its first bytes.
    pub sample: Vec<u8>,
}

impl Announced {
    /// Whether it should be uploaded by itself. Only short text goes inline.
    ///
    /// What is at its path now decides too. If a large file came back inline, its object would look
    /// unused, and to purge that would take the inline file with it.
    pub fn suits_lfs(&self, current: Option<FileInfo>) -> bool {
        let extension = self.path.rsplit_once('.').map(|(_, extension)| extension);
        // The sample may end in the middle of a character.
        let is_text = !self.sample.contains(&0)
            && str::from_utf8(&self.sample).err().is_none_or(|error| error.error_len().is_none());
        // Git reads no rules behind a pointer.
        if Amended::can_be_at(&self.path) && !resembles_a_pointer(&self.sample, self.size) {
            return self.size > MAX_INLINE_BYTES as u64;
        }
        // It may be a link that comes back as it was downloaded, and that stays a link only if it is inline.
        let may_be_a_link = self.size <= LONGEST_LINK_BYTES
            && current.is_some_and(|it| it.lfs.is_none() && it.size == self.size);
        self.size > 0
            && (self.size > LARGEST_ADVISED_INLINE_BYTES
                || !is_text
                || current.is_some_and(|current| current.lfs.is_some())
                || resembles_a_pointer(&self.sample, self.size)
                || !may_be_a_link
                    && LFS_EXTENSIONS.split(' ').any(|known| extension == Some(known)))
    }
}

/// Whether a hub that is built on git might take an inline file of this `size`, which begins with
/// `start`, for a pointer, and serve another file's bytes in its place.
pub fn resembles_a_pointer(start: &[u8], size: u64) -> bool {
    const LONGEST_POINTER_BYTES: u64 = 1024;
    const VERSIONS: [&str; 3] =
        ["https://git-lfs.github.com/", "https://hawser.github.com/", "http://git-media.io/"];
    let start = String::from_utf8_lossy(&start[..start.len().min(LONGEST_POINTER_BYTES as usize)]);
    let version = start.trim_start().strip_prefix("version ").unwrap_or_default();
    size <= LONGEST_POINTER_BYTES && VERSIONS.iter().any(|it| version.starts_with(it))
}

/// How to send an announced file.
#[derive(Clone, Copy, Debug)]
pub struct Placement {
    /// By itself, rather than inline in the commit.
    pub lfs: bool,
    /// What is at its path now. A client that has the same leaves the file out of its commit.
    pub current: Option<FileInfo>,
    /// Whether that is the word of a legacy hub, whose replicas can lag.
    pub may_be_stale: bool,
    /// Whether the repository seems to have no commit. A replica that lags can say that too.
    pub is_unborn: bool,
    /// Where its branch stands, if that is in the catalog.
    pub head: Option<tessera_catalog::CommitId>,
}

/// The answer to a batch of uploads.
pub struct Offers {
    /// For each object, a signed [`UploadTicket`], `None` if it is here already, or a refusal.
    pub tickets: Vec<Result<Option<String>>>,
    /// Whether [`Hub::verify`] may have work to do after a whole file's upload: to give it to the legacy hub.
    pub need_verifying: bool,
}

/// A signed right to upload one file, for as long as its token may.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UploadTicket {
    /// The incarnation to write to.
    pub repository: RepositoryId,
    /// The token that asked.
    pub token: TokenId,
    /// The only bytes that will be accepted.
    pub object: Object,
    /// That token's text, if the legacy hub issued it.
    pub legacy_token: EncryptedToken,
    /// The length of each part but the last, if it may come in parts.
    pub part_bytes: Option<u64>,
}

impl UploadTicket {
    pub(crate) fn holder(&self) -> Holder<'_> {
        Holder(self.token, &self.legacy_token)
    }
}

#[tessera_runtime::boxed]
impl Hub {
    /// Says how to send each file, and notes their likely predecessors for deduplication.
    pub async fn preupload(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        revision: &str,
        files: &[Announced],
    ) -> Result<Vec<Placement>> {
        let paths: Vec<&str> = files.iter().map(|file| file.path.as_str()).collect();
        paths.iter().try_for_each(|path| check_path(path))?;
        let paths = &paths;
        // A commit goes to the branch, but the bare name may mean a tag that hides it.
        let branch = &format!("refs/heads/{revision}");
        let (expectation, largest) = (&OnceCell::new(), files.iter().map(|file| file.size).max());
        let read_ahead = |id| {
            expectation
                .get_or_init(move || async move {
                    let read = self.store.expectation(id, largest?);
                    let parts = self.learn_upstream_parts(largest?);
                    join3(read, self.store.learn_quota(id), parts).await.0
                })
                .map(drop)
                .boxed()
        };
        let there = |there, request| {
            let Request { seen, .. } = &request;
            seen.iter().for_each(|seen| self.visibilities.note_record(seen));
            let ahead = OptionFuture::from(seen.as_ref().map(|it| read_ahead(it.id)));
            join(Reads::files_on_branch(there, request, (revision, branch), paths), ahead)
                .map(|(files, _)| files)
        };
        let read_at = async |revision| match self
            .open_at(caller, (name, revision), Access::Write, there)
            .await?
        {
            Side::There((repository, current)) => Ok((repository, current, None, true)),
            Side::Here((repository, snapshot)) => {
                self.visibilities.note_record(&repository);
                let current = self.current_files(&repository, &snapshot, files);
                let current = join(current, read_ahead(repository.id)).await.0?;
                let head = (!snapshot.head.tree.is_of_keys()).then_some(snapshot.head.commit);
                Ok::<_, Error>((repository.id, current, head, false))
            }
        };
        let likely = OptionFuture::from(self.catalog.likely_id(name).map(read_ahead));
        let (mut found, _) = join(read_anew(|| read_at(branch)), likely).await;
        if matches!(found, Err(Error::Catalog(CatalogError::RevisionNotFound(_)))) {
            found = read_anew(|| read_at(revision)).await;
        }
        let is_unborn = found.as_ref().is_err_and(|error| error.is_unborn(revision));
        let (repository, current, head, may_be_stale) = match found {
            Err(_) if is_unborn => {
                self.require_no_commit(caller, name, revision).await?;
                (
                    self.open(caller, name, Access::Write).await?.id,
                    vec![None; files.len()],
                    None,
                    false,
                )
            }
            found => found?,
        };
        let (mut placements, mut expected) = (Vec::new(), Vec::new());
        for (file, current) in files.iter().zip(current) {
            let placement =
                Placement { lfs: file.suits_lfs(current), current, may_be_stale, is_unborn, head };
            expected.extend(
                placement.lfs.then(|| (file.size, placement.current.and_then(|info| info.lfs))),
            );
            placements.push(placement);
        }
        let sizes: Vec<_> = files.iter().map(|file| (file.size, None)).collect();
        let (room, ()) = futures::join!(
            self.store.require_room(repository, &sizes),
            self.store.expect_after(expectation.get().cloned().flatten(), repository, &expected)
        );
        room?;
        Ok(placements)
    }

    /// What is at the path of each announced file.
    pub(crate) async fn current_files(
        &self,
        repository: &Repository,
        snapshot: &Snapshot,
        files: &[Announced],
    ) -> Result<Vec<Option<FileInfo>>> {
        let paths: Vec<&str> = files.iter().map(|file| file.path.as_str()).collect();
        let look = async {
            let found = self.files_at(snapshot, &paths).await?;
            let current = self.unless_damaged(repository.id, files, found).await?;
            // A tree never changes, so only a file that it has can have been missed.
            let tree = self.catalog.tree(repository.id, snapshot.head.tree);
            for (path, _) in paths.iter().zip(&current).filter(|(_, current)| current.is_none()) {
                if tree.get(path).await?.is_some() {
                    return self.fail_if_deleted(repository, Ok(current)).await;
                }
            }
            Ok(current)
        };
        self.explain_by_deletion(repository, look.await).await
    }

    /// Leaves out each damaged inline file that a client may be about to skip as unchanged, so that
    /// it sends the file and heals it. [`Self::offer_uploads`] does the same for large files.
    async fn unless_damaged(
        &self,
        repository: RepositoryId,
        announced: &[Announced],
        found: Vec<Option<(File, FileInfo)>>,
    ) -> Result<Vec<Option<FileInfo>>> {
        let may_be_skipped = announced.iter().zip(&found).filter_map(|(announced, found)| {
            let (file, _) = found.as_ref()?;
            (!file.lfs && file.size == announced.size).then_some(file.sha256)
        });
        let hashes: Vec<_> = may_be_skipped.collect();
        let mut damaged = HashSet::new();
        if !hashes.is_empty() {
            let roots = self.store.roots(repository, &hashes).await?;
            let deadline = Instant::now() + LONGEST_CHECK;
            let checks = hashes.into_iter().zip(roots).map(|(sha256, root)| async move {
                let Some(root) = root else { return Ok(Some(sha256)) };
                let is_whole = timeout_at(deadline, self.store.is_whole(&root)).await;
                Ok::<_, Error>((!is_whole.unwrap_or(Ok(false))?).then_some(sha256))
            });
            damaged = stream::iter(checks).buffered(CHECKS_AT_ONCE).boxed().try_collect().await?;
        }
        let is_sound = |(file, _): &(File, FileInfo)| !damaged.contains(&Some(file.sha256));
        Ok(found.into_iter().map(|found| Some(found.filter(is_sound)?.1)).collect())
    }

    /// For each object, a signed [`UploadTicket`], `None` if it is here already, or a refusal.
    pub async fn offer_uploads(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        objects: &[Object],
    ) -> Result<Vec<Result<Option<String>>>> {
        Ok(self.offer_uploads_in_parts(caller, name, (objects, None)).await?.tickets)
    }

    /// The same, with tickets that also take parts of this length.
    pub async fn offer_uploads_in_parts(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        wanted: (&[Object], Option<u64>),
    ) -> Result<Offers> {
        read_anew(|| self.offer_uploads_once(caller, name, wanted)).await
    }

    async fn offer_uploads_once(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        (objects, part_bytes): (&[Object], Option<u64>),
    ) -> Result<Offers> {
        let hashes: Vec<_> = objects.iter().map(|object| object.sha256).collect();
        let (first, rest) = hashes.split_at(hashes.len().min(ROOTS_WITH_THE_NAME));
        let keys = |id| first.iter().map(|sha256| Root::key(id, sha256)).collect::<Vec<_>>();
        let (opened, first) = self.open_to_upload(caller, name, keys).await?;
        let repository = opened.id;
        let sizes: Vec<_> = objects.iter().map(|it| (it.size, Some(it.sha256))).collect();
        let rest = Vec::from_iter(rest.iter().map(|sha256| Root::key(repository, sha256)));
        let (rest, ()) = futures::try_join!(
            self.store.metadata().get_many(&rest).err_into(),
            self.store.require_room(repository, &sizes)
        )?;
        let (roots, versions): (Vec<_>, Vec<_>) = first
            .into_iter()
            .chain(rest)
            .map(|root| root.map(|it| (it.value, it.version)).unzip())
            .unzip();
        // A root that only keys keep may go at any moment. To be sent again makes it count the upload.
        let may_skip = roots.iter().any(Option::is_some)
            && !self.catalog.has_keys(&opened.name, opened.id).await?;
        let mirrored = match may_skip {
            true => self.are_mirrored(&opened, objects).await?,
            false => vec![false; objects.len()],
        };
        let deadline = Instant::now() + LONGEST_CHECK;
        let batch = self.new_batch();
        let known = objects.iter().copied().zip(roots).zip(mirrored);
        let offers = known.map(|((object, root), is_mirrored)| async move {
            if let Some(root) = root {
                if let Err(refusal) = check_against(object, Some(&root)) {
                    return Ok(Err(refusal));
                }
                // Sending a damaged file again heals it, and an inline one makes it an object.
                if is_mirrored
                    && !root.inline
                    && timeout_at(deadline, self.store.is_whole(&root))
                        .await
                        .unwrap_or(Ok(false))?
                {
                    self.store.exclude_clones().await?;
                    return Ok::<_, Error>(Ok(None));
                }
            }
            Ok(Ok(Some(self.sign_upload(
                &UploadTicket {
                    repository,
                    token: caller.token_id(),
                    object,
                    legacy_token: self.signer.seal(caller),
                    part_bytes,
                },
                batch,
            ))))
        });
        let offers: Vec<_> =
            stream::iter(offers).buffered(CHECKS_AT_ONCE).boxed().try_collect().await?;
        // "Already exists" is an acknowledgement, so a prune must leave the file for its commit.
        let skipped = objects
            .iter()
            .zip(versions)
            .zip(&offers)
            .filter(|(_, offer)| matches!(offer, Ok(None)));
        let skipped = skipped.filter_map(|((it, version), _)| Some((it.sha256, it.size, version?)));
        let skipped = Vec::from_iter(skipped);
        match self.store.note_skipped_uploads(repository, &skipped).await? {
            true => Ok(Offers { tickets: offers, need_verifying: !opened.authority.is_switched() }),
            false => Err(CatalogError::Contended.into()),
        }
    }

    /// Tries to give roots to those of these objects that only the upstream has, so that
    /// [`Self::offer_uploads`] need not ask for them. Fails with [`Error::StillCopying`] if that takes long.
    pub async fn fetch_from_legacy(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        objects: &[Object],
    ) -> Result<()> {
        let Some(upstream) = self.upstream() else { return Ok(()) };
        upstream.fetch(self, caller, name, objects).await
    }

    /// For each object, whether the upstream has it too, or need not.
    async fn are_mirrored(&self, repository: &Repository, objects: &[Object]) -> Result<Vec<bool>> {
        match self.upstream_for(Some(repository))? {
            Some(upstream) => upstream.has(&repository.name, objects).await,
            None => Ok(vec![true; objects.len()]),
        }
    }

    /// Stores the ticket's file as it streams in. Success is the acknowledgement.
    pub async fn receive<E>(
        &self,
        ticket: &UploadTicket,
        body: impl Stream<Item = Result<Bytes, E>> + Send,
    ) -> Result<()>
    where
        E: Into<Box<dyn std::error::Error + Send + Sync>> + Send,
    {
        let reopen = |id| self.reopen_to_store(ticket.holder(), id);
        let repository = self.across_renames(ticket.repository, reopen).await?;
        let size = [(ticket.object.size, Some(ticket.object.sha256))];
        hold(|| self.store.require_room(repository.id, &size)).await?;
        // If the token is revoked the body ends early, so the file cannot become a root.
        let is_revoked = AtomicBool::new(false);
        let body = body.take_until(async {
            self.revoked(ticket.holder(), &repository).await;
            is_revoked.store(true, Ordering::Relaxed);
        });
        let stored = match self.upstream_for(Some(&repository))? {
            Some(upstream) => {
                let body = body.map_err(Into::into).boxed();
                upstream.receive(&repository, ticket.object, body).await
            }
            None => {
                let claim =
                    DeclaredFile { size: ticket.object.size, sha256: Some(ticket.object.sha256) };
                let options =
                    WriteOptions { like: Vec::new(), origin: Origin::User, inline: false };
                let written = self.store.write(repository.id, claim, options, body).await;
                written.map(drop).map_err(Error::from)
            }
        };
        if stored.is_err() && is_revoked.load(Ordering::Relaxed) {
            return Err(Error::RightsEnded);
        }
        self.explain_upload(&repository, stored).await
    }

    /// Confirms that the ticket's file has been received.
    pub async fn verify(&self, ticket: &UploadTicket) -> Result<()> {
        self.across_renames(ticket.repository, |id| self.verify_in(id, ticket)).await
    }

    async fn verify_in(&self, id: RepositoryId, ticket: &UploadTicket) -> Result<()> {
        let is_switched = |repository: &Repository| repository.authority.is_switched();
        let file = FileId { repository: id, sha256: ticket.object.sha256 };
        let reopen = self.reopen_to_upload(ticket.holder(), id, is_switched);
        let (repository, root) = futures::try_join!(reopen, self.store.live_root(file).map(Ok))?;
        // A refusal must rest on a read that came after the authority's.
        let root = match root? {
            None => self.store.live_root(file).await?,
            found => found,
        };
        let root = root.map(|root| root.value);
        // A rename on the legacy hub takes the file along there, and leaves its root behind here.
        if root.is_none() && id != ticket.repository && !is_switched(&repository) {
            let left =
                self.store.live_root(FileId { repository: ticket.repository, ..file }).await?;
            if self.are_mirrored(&repository, &[ticket.object]).await?[0] {
                return check_against(ticket.object, left.as_ref().map(|root| &root.value));
            }
        }
        self.explain_by_deletion(&repository, check_against(ticket.object, root.as_ref())).await?;
        if self.are_mirrored(&repository, &[ticket.object]).await.is_ok_and(|held| held[0]) {
            return Ok(());
        }
        self.mirror(repository.id, &[ticket.object.sha256]).await
    }
}

/// Refuses unless `root` is there, and agrees with what the client says of it.
fn check_against(Object { sha256, size: claimed }: Object, root: Option<&Root>) -> Result<()> {
    match root.ok_or(Error::ObjectNotFound(sha256))?.size {
        stored if stored == claimed => Ok(()),
        stored => Err(Error::WrongObjectSize { sha256, stored, claimed }),
    }
}
