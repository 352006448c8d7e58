//! The bytes of files, on their way from the upstream and to it.

use std::ops::Range;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use tessera_accounts::{Caller, EncryptedText, TokenId};
use tessera_catalog::{BlobId, CommitId, Repository, RepositoryName};
use tessera_chunking::Sha256;
use tessera_store::{FileId, Part, PartId, RepositoryId, Root, StatedFile, UploadId};

use super::Receipt;
use crate::{ContentTicket, Hub, Object, Result};

/// Bytes for a client.
pub type Body = BoxStream<'static, Result<Bytes>>;

/// Bytes from a client.
pub type UploadBody<'a> = BoxStream<'a, Result<Bytes, Box<dyn std::error::Error + Send + Sync>>>;

/// When a range may begin, if its file must be read from the upstream and checked against its hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sending {
    /// Once the file has passed, since the client may use each byte as it arrives.
    AfterCheck,
    /// At once, since the client discards a response that breaks off. Only its end waits.
    DuringCheck,
}

/// Serves files that have no root yet, and gives the upstream a copy of each upload.
#[tessera_runtime::boxed]
pub trait Files: Send + Sync {
    /// A range of a large file. `failed_hash` says whether its last whole reading had the wrong hash.
    async fn read_large(
        &self,
        hub: &Hub,
        ticket: &ContentTicket,
        name: RepositoryName,
        range: (Range<u64>, Sending),
        failed_hash: bool,
    ) -> Result<Body>;

    /// A range of the inline file at a commit's path.
    async fn read_inline(
        &self,
        hub: &Hub,
        ticket: &ContentTicket,
        place: (&RepositoryName, CommitId, &str),
        blob: BlobId,
        range: Range<u64>,
    ) -> Result<Body>;

    /// Fetches a damaged file again, and says whether it has. It was found at `commit`, if by a path.
    async fn mend(&self, file: FileId, commit: Option<CommitId>) -> bool;

    /// The size of each of these files, if the upstream has it for this very incarnation.
    async fn sizes(&self, repository: &Repository, files: &[Sha256]) -> Result<Vec<Option<u64>>>;

    /// The URL that the upstream has just given for a file, encrypted.
    fn seal_url(&self, name: &RepositoryName, object: Object) -> EncryptedText;

    /// Takes a receipt for the upstream's word on its holder's rights. `false` if it is too old.
    fn honour(&self, receipt: &Receipt) -> bool;

    /// The size of a file and its URL, if the upstream has given it to this token.
    fn already_given(
        &self,
        token: TokenId,
        shown: Option<&Receipt>,
        file: FileId,
    ) -> Option<(u64, EncryptedText)>;

    /// See [`Hub::fetch_from_legacy`].
    async fn fetch(
        &self,
        hub: &Hub,
        caller: &Caller,
        name: &RepositoryName,
        objects: &[Object],
    ) -> Result<()>;

    /// Stores an upload on both sides.
    async fn receive(
        &self,
        repository: &Repository,
        object: Object,
        body: UploadBody<'_>,
    ) -> Result<()>;

    /// Notes that so many bytes have arrived for a repository, which earns its owner copies.
    fn note_received(&self, repository: RepositoryId, bytes: u64);

    /// May send on a part that has been stored, of a file that has so many.
    fn note_part(&self, upload: (&Repository, UploadId), file: (Object, u32), part: Part);

    /// Says that these parts have made a root, and waits for whatever was being sent on.
    async fn note_joined(&self, upload: (RepositoryId, UploadId), parts: &[PartId]);

    /// Waits until no earlier attempt is busy with this shard.
    async fn copy_shard(
        &self,
        sender: TokenId,
        repository: &Repository,
        files: &[StatedFile],
    ) -> Box<dyn ShardCopy>;

    /// For each object, whether the upstream has it.
    async fn has(&self, name: &RepositoryName, objects: &[Object]) -> Result<Vec<bool>>;

    /// Sends the upstream those of these files that it lacks, unless the repository has switched or gone.
    async fn mirror(&self, repository: RepositoryId, files: &[Sha256]) -> Result<()>;
}

/// The copy to the upstream of files that arrive as chunks. Dropping it before the end breaks it off.
#[tessera_runtime::boxed]
pub trait ShardCopy: Send + Sync {
    /// May begin to send a file whose SHA-256 is still being checked.
    fn begin_early(&self, sha256: Sha256, unverified: &Root);

    /// Sees to it that the upstream has the files that got roots, unless `revoked` ends first.
    async fn finish(
        self: Box<Self>,
        rooted: Vec<Sha256>,
        revoked: BoxFuture<'static, ()>,
    ) -> Result<()>;
}
