//! The reads of one repository that are forwarded to the upstream.

use tessera_accounts::{Access, Caller};
use tessera_catalog::{CommitId, Digest, RefName, Repository, RepositoryName};
use tessera_chunking::Sha256;
use tessera_store::RepositoryId;

use super::ReadStart;
use crate::{FileInfo, Hub, Info, LfsFile, LogEntry, Object, Page, Resolved, Result, TreeEntry};

/// The caller and the repository of a forwarded request.
pub struct Request<'a> {
    /// The hub that was asked.
    pub hub: &'a Hub,
    /// Who asks. Their rights have yet to be checked.
    pub caller: &'a Caller,
    /// The repository.
    pub name: &'a RepositoryName,
    /// The name's record, which may be stale.
    pub seen: Option<Repository>,
    /// The access that the caller needs.
    pub access: Access,
}

/// Forwarded reads. Each checks the caller's rights, and gives its answer the shape of a local one. `None`
/// means that the upstream has no authority, and the catalog has the answer after all.
#[tessera_runtime::boxed]
pub trait Reads: Send + Sync {
    /// See [`Hub::resolve`]. `sighting` is from before the request began.
    async fn resolve(
        &self,
        request: Request<'_>,
        place: (&str, &str),
        sighting: ReadStart,
    ) -> Result<Option<(Repository, Resolved)>>;

    /// The repository and each object's size. `None` also unless the caller may download all of them.
    async fn offer_downloads(
        &self,
        request: Request<'_>,
        objects: &[Object],
    ) -> Result<Option<(Repository, Vec<u64>)>>;

    /// See [`Hub::info`].
    async fn info(
        &self,
        request: Request<'_>,
        revision: &str,
        with_files: bool,
    ) -> Result<Option<Info>>;

    /// The entries of a revision's folder whose sort keys come after `after`.
    async fn tree(
        &self,
        request: Request<'_>,
        place: (&str, &str),
        recursive: bool,
        after: &str,
        limit: usize,
    ) -> Result<Option<Page<TreeEntry>>>;

    /// See [`Hub::paths_info`].
    async fn paths_info(
        &self,
        request: Request<'_>,
        revision: &str,
        paths: &[String],
    ) -> Result<Option<Vec<TreeEntry>>>;

    /// See [`Hub::paths_info_before_writing`].
    async fn fresh_paths_info(
        &self,
        request: Request<'_>,
        revision: &str,
        paths: &[String],
    ) -> Result<Option<Vec<TreeEntry>>>;

    /// The file at each path, unless there is none or it was purged.
    async fn files_at(
        &self,
        request: Request<'_>,
        revision: &str,
        paths: &[&str],
    ) -> Result<Option<Vec<Option<FileInfo>>>>;

    /// The same on a branch, given by its short and its full name, with the incarnation.
    async fn files_on_branch(
        &self,
        request: Request<'_>,
        names: (&str, &str),
        paths: &[&str],
    ) -> Result<Option<(RepositoryId, Vec<Option<FileInfo>>)>>;

    /// The file at a path, purged or not.
    async fn file_even_if_purged(
        &self,
        request: Request<'_>,
        revision: &str,
        path: &str,
    ) -> Result<Option<Option<FileInfo>>>;

    /// See [`Hub::refs`].
    async fn refs(&self, request: Request<'_>) -> Result<Option<Vec<(RefName, CommitId)>>>;

    /// See [`Hub::default_branch`].
    async fn default_branch(&self, request: Request<'_>) -> Result<Option<RefName>>;

    /// See [`Hub::branch_head`].
    async fn branch_head(
        &self,
        request: Request<'_>,
        branch: &str,
    ) -> Result<Option<Option<CommitId>>>;

    /// The commit that a revision means.
    async fn commit_of(&self, request: Request<'_>, revision: &str) -> Result<Option<CommitId>>;

    /// See [`Hub::history`]. If `skip` is not zero, `revision` is a commit's id.
    async fn history(
        &self,
        request: Request<'_>,
        revision: &str,
        skip: u64,
        limit: usize,
    ) -> Result<Option<Page<LogEntry>>>;

    /// See [`Hub::count_commits`].
    async fn count_commits(&self, request: Request<'_>, commit: CommitId) -> Result<Option<u64>>;

    /// See [`Hub::lfs_files`], or with a token, [`Hub::lfs_files_to_show`].
    async fn lfs_files(
        &self,
        request: Request<'_>,
        after: Option<Sha256>,
        limit: usize,
        shown_to: Option<Digest>,
    ) -> Result<Option<Page<LfsFile>>>;
}
