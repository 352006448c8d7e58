//! Files that have no root and no tombstone. If they are anywhere, they are on the upstream.

use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use tessera_catalog::{BlobId, CommitId, Repository, RepositoryName};
use tessera_chunking::Sha256;
use tessera_store::{FileId, Form};

use crate::upstream::{Body, Sending};
use crate::{ContentTicket, Error, Hub, Result, hold};

#[tessera_runtime::boxed]
impl Hub {
    /// What [`Self::read`] does for such a file.
    pub(crate) async fn read_rootless(
        &self,
        ticket: &ContentTicket,
        (range, sending): (Range<u64>, Sending),
        failed_hash: bool,
    ) -> Result<Body> {
        let missing = || Error::ObjectNotFound(ticket.sha256);
        let repository = ticket.repository;
        let name = hold(|| self.catalog.name_of(repository)).await?;
        let name = name.or_else(|| Some(ticket.unrecorded.clone()?.0)).ok_or_else(missing)?;
        // A bucket's file goes with its last key, and leaves no tombstone.
        if hold(|| self.catalog.has_keys(&name, repository)).await? {
            return Err(missing());
        }
        if let (Some(path), Some(commit), Some(blob)) =
            (&ticket.unhashed_path, ticket.commit, ticket.blob)
        {
            let place = (&name, commit, &**path);
            return hold(|| self.read_inline(ticket, place, blob, range.clone())).await;
        }
        self.upstream()
            .ok_or_else(missing)?
            .read_large(self, ticket, name, (range, sending), failed_hash)
            .await
    }

    async fn read_inline(
        &self,
        ticket: &ContentTicket,
        (name, commit, path): (&RepositoryName, CommitId, &str),
        blob: BlobId,
        range: Range<u64>,
    ) -> Result<Body> {
        if range.is_empty() {
            return Ok(stream::empty().boxed());
        }
        let repository = ticket.repository;
        if let Some(imported) = self.catalog.commit_by_id(repository, commit).await?
            && let Some(file) = self.catalog.tree(repository, imported.tree).get(path).await?
        {
            let root = self.served_root(repository, file.sha256).await?;
            let root = root.filter(|root| file.blob == blob && root.size == ticket.size);
            let root = root.ok_or(Error::ObjectNotFound(file.sha256))?;
            let file = FileId { repository, sha256: file.sha256 };
            let frames = self.read_root((file, Some(commit)), &root, range, Form::Plain, None);
            return Ok(frames.map_ok(|frame| frame.bytes).boxed());
        }
        // Only now is the legacy hub needed. A URL may outlast this node's restart without it.
        let upstream = self.upstream().ok_or(Error::ObjectNotFound(ticket.sha256))?;
        upstream.read_inline(self, ticket, (name, commit, path), blob, range).await
    }

    /// The size of each of these files, purged or not, if the upstream has it for this very
    /// incarnation. The caller must just have been admitted to it.
    pub(crate) async fn rootless_sizes(
        &self,
        repository: &Repository,
        files: &[Sha256],
    ) -> Result<Vec<Option<u64>>> {
        match self.upstream_for(Some(repository))?.filter(|_| !files.is_empty()) {
            Some(upstream) => upstream.sizes(repository, files).await,
            None => Ok(vec![None; files.len()]),
        }
    }
}
