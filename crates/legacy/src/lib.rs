//! The legacy hub, as Tessera sees it: an ordinary server with no fence, lock or change feed.
//!
//! [`LegacyHub`] lists everything that migration may rely on, and [`HttpHub`] speaks it. A
//! simulation supplies another. Nothing here knows about authority or the chunk store.

mod allowance;
mod changes;
mod files;
mod http;
mod marker;
mod members;
mod model;
pub mod pacing;
mod trial;
mod window;

use std::ops::Range;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use tessera_accounts::Access;
use tessera_catalog::{BlobId, CommitId, Kind, RefName, RepositoryName};
use tessera_chunking::Sha256;
use tessera_git::Fetch;

pub use http::git_objects::Fetched;
pub use tessera_hub::Object;
pub use tessera_hub::upstream::{Absent, Error, Refusal};

/// The result of a call to the legacy hub.
pub type Result<T, E = Error> = std::result::Result<T, E>;
pub use allowance::heeding_limits;
pub use changes::confirm_changes;
pub use files::{
    Files, LARGE_TREE_FILES, Listing, ListingCrossCheck, confirm_files, list_files, second_opinion,
};
pub use http::{
    Deadlines, HttpHub, PassedReply, PassedRequest, SetupError, fits_a_url, plain_segments,
    revision_fits_a_url,
};
pub use marker::{is_marker, new_marker};
pub use members::{TokenHolders, members_without};
pub use model::{
    Change, Commit, Content, Credential, Cursor, Entry, File, Folder, Identity, Listed, NewCommit,
    OtherRefs, Page, Probe, Repository, Resolved, Role, StoredObject, Write,
};
pub use pacing::Pacing;
pub use trial::{Flaw, Objection, is_scratch, objection_to, objection_to_user};
pub use window::{Turn, Window};

/// The bytes of a file, on their way in or out.
pub type Body = BoxStream<'static, Result<Bytes>>;

/// What the legacy hub offers.
///
/// A read sees every write that was acknowledged before it began, and is repeated through passing
/// faults. A write is sent once, and its [`Error`] says what is known of the outcome. Calls that
/// take no [`Credential`] are the operator's. No bytes are checked against their hash here.
///
/// Some of the hub's answers cannot be relied on, and so no call passes them on:
/// - The `siblings` of a repository are cut short when there are many. Files are listed only by
///   [`Self::tree`], which is paged and takes a commit id. [`Self::siblings`] only checks that.
/// - The length of a redirect is not the length of a file. An inline file's size comes from the
///   reply that carries its bytes, and a download fails if its reply states an unexpected size.
///
/// A name that the hub redirects to another, because it is an old name or is in the wrong case, is
/// [`Absent::Repository`] to every call but [`Self::moved_to`]. So a repository has only one name.
#[tessera_runtime::boxed]
pub trait LegacyHub: Send + Sync + 'static {
    /// Whose token this is, or `None` if the hub rejects it.
    async fn whoami(&self, token: &str) -> Result<Option<Identity>>;

    /// Whose the operator's token is, or `None` if the hub does not say.
    async fn operator(&self) -> Result<Option<Identity>>;

    /// Whether the hub lets a credential download a repository's large files, or upload to it.
    async fn allows(
        &self,
        credential: &Credential,
        repository: &RepositoryName,
        access: Access,
    ) -> Result<bool>;

    /// Whether it would take a credential's commit. Leave to upload may be meant only for a pull request.
    async fn takes_commits(&self, credential: &Credential, name: &RepositoryName) -> Result<bool> {
        self.allows(credential, name, Access::Write).await
    }

    /// Tries a user's token on a few repositories of one owner, of which `also` is one.
    async fn probe(&self, token: &str, owner: &str, also: Option<&RepositoryName>)
    -> Result<Probe>;

    /// What the hub lets a token do in a new private repository of this owner's, which is made for that and which no
    /// other call shows. If it `may_stay`, that is left where it shows a right to write, and later probes try it too.
    async fn role_in_stand_in(
        &self,
        _token: &str,
        _owner: &str,
        _may_stay: bool,
    ) -> Result<Option<Role>> {
        Ok(None)
    }
    /// Waits until this token's user can spare a request, if the hub has ever refused it for asking too much.
    async fn until_spared(&self, _token: &str) {}
    /// Whether the operator's token is forbidden to write here, as a true one never is.
    async fn refuses_operator(&self, repository: &RepositoryName) -> Result<bool>;

    /// Tells one operator's token from another.
    fn operator_token_hash(&self) -> Sha256;

    /// One page of all repositories of a kind, oldest first.
    async fn repositories(
        &self,
        kind: Kind,
        owner: Option<&str>,
        cursor: Option<Cursor>,
    ) -> Result<Page<Listed>>;

    /// The same, of those that the hub lists to this credential.
    async fn listed_to(
        &self,
        credential: &Credential,
        kind: Kind,
        owner: Option<&str>,
        cursor: Option<Cursor>,
    ) -> Result<Page<Listed>>;

    /// One page of the names of all spaces, or `None` if the hub has no route that lists them.
    async fn spaces(&self, cursor: Option<Cursor>) -> Result<Option<Page<String>>>;

    /// One page of the names of an organisation's members. Not every hub has that route.
    async fn members(&self, _organisation: &str, _cursor: Option<Cursor>) -> Result<Page<String>> {
        Ok(Page::default())
    }

    /// Which incarnation has this name now.
    async fn repository(&self, repository: &RepositoryName) -> Result<Repository>;

    /// The repository that the hub serves for this name, if its own name is another.
    async fn moved_to(&self, _old: &RepositoryName) -> Result<Option<Repository>> {
        Ok(None)
    }

    /// The incarnation, with the commit that a revision means in it. The empty revision means the
    /// default branch.
    async fn revision(
        &self,
        credential: &Credential,
        repository: &RepositoryName,
        revision: &str,
    ) -> Result<Repository>;

    /// Every branch and tag but the [markers](is_marker). The id of an annotated tag may be that of the
    /// tag's own git object, which the hub accepts as a revision.
    async fn refs(
        &self,
        credential: &Credential,
        repository: &RepositoryName,
    ) -> Result<Vec<(RefName, CommitId)>>;

    /// The same with the markers, from one reply.
    async fn refs_and_markers(
        &self,
        credential: &Credential,
        repository: &RepositoryName,
    ) -> Result<Vec<(RefName, CommitId)>> {
        self.refs(credential, repository).await
    }

    /// The name of the default branch, if the hub has a way to say it.
    async fn default_branch(&self, _repository: &RepositoryName) -> Result<Option<String>> {
        Ok(None)
    }

    /// Every ref that git is shown before it fetches or pushes, or `None` if the hub has no git or
    /// refuses that. The API leaves out all but four kinds of ref.
    async fn refs_in_git(
        &self,
        _repository: &RepositoryName,
        _access: Access,
    ) -> Result<Option<Vec<(RefName, CommitId)>>> {
        Ok(None)
    }

    /// A commit's own parents, which a ref under `refs/replace/` hides from [`Self::commits`]. `None` if
    /// git does not say.
    async fn parents_in_git(
        &self,
        _repository: &RepositoryName,
        _commit: CommitId,
    ) -> Result<Option<Vec<CommitId>>> {
        Ok(None)
    }

    /// Every ref that is neither a branch nor a tag.
    async fn other_refs(&self, repository: &RepositoryName) -> Result<OtherRefs>;

    /// One page of history: a commit and then all its ancestors, in the order of `git log`. Pages
    /// agree with each other only for a commit id.
    async fn commits(
        &self,
        credential: &Credential,
        repository: &RepositoryName,
        revision: &str,
        cursor: Option<Cursor>,
    ) -> Result<Page<Commit>>;

    /// A page of the same history that starts after its first `skip` commits. `limit` is a wish.
    async fn commits_from(
        &self,
        credential: &Credential,
        repository: &RepositoryName,
        revision: &str,
        mut skip: usize,
        _limit: usize,
    ) -> Result<Page<Commit>> {
        let mut page = self.commits(credential, repository, revision, None).await?;
        while skip >= page.items.len() && page.next.is_some() {
            skip -= page.items.len();
            page = self.commits(credential, repository, revision, page.next).await?;
        }
        page.items.drain(..skip.min(page.items.len()));
        Ok(page)
    }

    /// One page of what a folder holds at a commit.
    async fn tree(
        &self,
        credential: &Credential,
        repository: &RepositoryName,
        commit: CommitId,
        folder: Folder<'_>,
        cursor: Option<Cursor>,
    ) -> Result<Page<Entry>>;

    /// Some of a commit's files, and usually all, by another route than [`Self::tree`]. Each comes
    /// with its blob id if the hub gives that.
    async fn siblings(
        &self,
        repository: &RepositoryName,
        commit: CommitId,
    ) -> Result<Vec<(String, Option<BlobId>)>>;

    /// The entries at those of `paths` that exist.
    async fn paths(
        &self,
        credential: &Credential,
        repository: &RepositoryName,
        revision: &str,
        paths: &[String],
    ) -> Result<Vec<Entry>>;

    /// One page of a repository's large files, committed or not, in any order.
    async fn objects(
        &self,
        repository: &RepositoryName,
        cursor: Option<Cursor>,
    ) -> Result<Page<StoredObject>>;

    /// What a path names, in one round trip.
    async fn resolve(
        &self,
        credential: &Credential,
        repository: &RepositoryName,
        revision: &str,
        path: &str,
    ) -> Result<Resolved>;

    /// The whole of an inline file.
    async fn read_inline(
        &self,
        repository: &RepositoryName,
        commit: CommitId,
        path: &str,
    ) -> Result<Bytes>;

    /// What git sends for these objects, which need be no commits, to a client that has had those commits.
    async fn fetch_objects(
        &self,
        _repository: &RepositoryName,
        _wanted: &[CommitId],
        _had: &[CommitId],
    ) -> Result<Fetched> {
        Ok(Fetched::Nothing)
    }

    /// The pack that git sends for a fetch. `None` if it lacks an object that is wanted, or refuses.
    async fn fetch_pack(&self, _of: &RepositoryName, _fetch: &Fetch) -> Result<Option<Body>> {
        Ok(None)
    }

    /// Whether git's route is there, if only to refuse the operator.
    async fn speaks_git(&self, _repository: &RepositoryName) -> Result<bool> {
        Ok(false)
    }

    /// Which of these large files the repository has.
    async fn has(&self, repository: &RepositoryName, objects: &[Object]) -> Result<Vec<bool>>;

    /// The size of each of these large files, if the repository has it.
    async fn sizes(
        &self,
        repository: &RepositoryName,
        files: &[Sha256],
    ) -> Result<Vec<Option<u64>>>;

    /// Asks for these large files as a client would, in one round trip for each hundred. Of each that
    /// this credential may download, the size that the hub states, which may only repeat ours.
    async fn offer_downloads(
        &self,
        credential: &Credential,
        repository: &RepositoryName,
        objects: &[Object],
    ) -> Result<Vec<Option<u64>>>;

    /// A signed URL that the hub has lately given this node for a large file.
    fn known_url(&self, _repository: &RepositoryName, _file: Sha256) -> Option<String> {
        None
    }

    /// Lets [`Self::download`] try a URL that the hub gave to another node, if this one has none.
    fn suggest_url(&self, _repository: &RepositoryName, _file: Sha256, _url: &str) {}

    /// A range of a large file. The stream ends early only with an error. If the file's size is
    /// not the one given, it fails with [`Error::WrongSize`] before the first byte.
    fn download(&self, repository: &RepositoryName, object: Object, range: Range<u64>) -> Body;

    /// False if the hub last answered a request for a part of a file with all of that file.
    fn serves_ranges(&self) -> bool {
        true
    }

    /// The length of the parts in which the hub asks for a file of this size, unless it takes it whole.
    async fn part_bytes(&self, _repository: &RepositoryName, _size: u64) -> Result<Option<u64>> {
        Ok(None)
    }

    /// Tries the hub in a [scratch repository](is_scratch), which no other call shows.
    async fn try_out(&self) -> Result<Option<Flaw>> {
        Ok(None)
    }

    /// Stores a large file. `body` is left unread if the repository has it already.
    async fn upload(&self, repository: &RepositoryName, object: Object, body: Body) -> Result<()>;

    /// Sends a write once. A commit, and nothing else, is answered with an id.
    async fn write(
        &self,
        credential: &Credential,
        repository: &RepositoryName,
        write: &Write,
    ) -> Result<Option<CommitId>>;
}

/// Every item of a paged listing. A page is fetched only once the one before has been used up.
pub fn all_pages<'a, T, E, F>(
    mut fetch: impl FnMut(Option<Cursor>) -> F + Send + 'a,
) -> BoxStream<'a, Result<T, E>>
where
    T: Send + 'a,
    E: Send + 'a,
    F: Future<Output = Result<Page<T>, E>> + Send + 'a,
{
    let pages = stream::try_unfold(Some(None), move |position: Option<Option<Cursor>>| {
        let page = position.map(&mut fetch);
        async move {
            let Some(page) = page else { return Ok::<_, E>(None) };
            let Page { items, next } = page.await?;
            Ok(Some((stream::iter(items).map(Ok::<_, E>), next.map(Some))))
        }
    });
    pages.try_flatten().boxed()
}

/// A commit's history after its first `skip` commits, fetched in pages of about `page_items`.
pub fn all_commits<'a>(
    hub: &'a dyn LegacyHub,
    credential: &'a Credential,
    repository: &'a RepositoryName,
    commit: CommitId,
    skip: usize,
    page_items: usize,
) -> BoxStream<'a, Result<Commit>> {
    all_pages(move |cursor| async move {
        let revision = commit.to_string();
        match cursor {
            None => hub.commits_from(credential, repository, &revision, skip, page_items).await,
            cursor => hub.commits(credential, repository, &revision, cursor).await,
        }
    })
}
