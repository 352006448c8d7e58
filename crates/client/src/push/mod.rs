//! Sends a file or a folder, and commits it.
//!
//! ```text
//! reader   cuts and hashes a file, on several threads
//! asking   asks the hub which of its chunks it has
//! packer   looks each chunk up in the index, and sends those that are new as packs
//! prefix   has the hub hash what has arrived of a large file
//! sending  runs several packers, and states their files in shards
//! journal  notes each pack that arrived, for the next push if this one is interrupted
//! finished checks that nothing is still writing the files
//! commit   moves the branch
//! ```

mod asking;
mod commit;
mod cut_short;
mod deletions;
mod draft;
mod finished;
mod ignored;
mod index;
mod journal;
mod packer;
mod pieces;
mod prefix;
mod reader;
mod selection;
mod sending;
mod shadowing;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tessera_chunking::Sha256;
use tessera_runtime::ErrorKind;

use self::commit::Change;
use self::packer::Upload;
use self::selection::LocalFile;
use crate::chunk_api::ChunkApi;
use crate::repository::from_top;
use crate::{Client, Error, Filter, HEAD, Pattern, Repository, Result, Retry, Summary};

/// What to push, and where to.
#[derive(Clone, Debug)]
pub struct Push {
    /// A local file or folder.
    pub source: PathBuf,
    /// Its path in the repository. By default a file keeps its name, and a folder's contents go to
    /// the top.
    pub path: Option<String>,
    /// The branch to commit to, or [`HEAD`] for the default one. A new one starts from the default one.
    pub branch: String,
    /// Which of a folder's files to push, by their paths below it.
    pub filter: Filter,
    /// Files to delete in the same commit unless they are pushed, by their paths below `path`.
    pub delete: Vec<Pattern>,
    /// The commit's message.
    pub message: Option<String>,
    /// Whether the repository is to be public, if the push has to create it.
    pub create_public: bool,
    /// Whether to commit a large file that some process still has open for writing, or that ends too early.
    pub allow_open: bool,
    /// Whether to push `.env`, and what the folder's `.gitignore` names.
    pub no_ignore: bool,
    /// Whether to follow links that lead out of the folder.
    pub follow_links: bool,
}

impl Push {
    /// A push to the default branch.
    pub fn new(source: impl Into<PathBuf>) -> Self {
        let branch = HEAD.to_owned();
        Self {
            source: source.into(),
            path: None,
            branch,
            filter: Filter::default(),
            delete: Vec::new(),
            message: None,
            create_public: false,
            allow_open: false,
            no_ignore: false,
            follow_links: false,
        }
    }
}

/// Which chunks an upload takes the hub to have. Each refusal lowers it by one step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Trust {
    /// Those that an interrupted push sent, and those that the hub offers.
    JournalAndOffers,
    /// Only those that the hub offers now.
    Offers,
    /// None.
    Nothing,
}

#[tessera_runtime::boxed]
impl Client {
    /// Commits a file or a folder, sending only the chunks that the hub lacks. It creates the
    /// repository and the branch if need be, and makes no commit if nothing has changed.
    pub async fn push(&self, repository: &Repository, push: &Push) -> Result<Summary> {
        let moved_before = self.progress().moved_bytes();
        // A script's variable that is not set must not turn a folder's deletions on the whole branch.
        if push.path.as_deref() == Some("") && !push.delete.is_empty() {
            return Err(Error::Path(String::new()));
        }
        let path = push.path.as_deref().map(from_top).filter(|path| !path.is_empty());
        let mut push = Push { path: path.map(str::to_owned), ..push.clone() };
        push.filter.exclude.extend(self.own_journal_in(&push.source));
        let files = selection::select(&push).await?;
        let names_a_branch = push.branch != HEAD && !push.branch.starts_with("refs/");
        let push = &Push { branch: self.spell_out(repository, &push.branch).await?, ..push };
        let mut default = None;
        match self.head(repository, &push.branch).await {
            Err(tag @ Error::NotABranch(_)) => return Err(tag),
            Err(error) if error.kind() == ErrorKind::NotFound && names_a_branch => {
                let start = self.spell_out(repository, HEAD).await?;
                self.make_first_commit(repository, &start, push).await?;
                default = Some(start).filter(|start| *start != push.branch);
            }
            Err(error) if error.kind() == ErrorKind::NotFound && push.branch == "main" => {
                self.make_first_commit(repository, "main", push).await?;
            }
            head => drop(head?),
        }
        // A new branch would show older files under its name, so it is made last. Until then, the one
        // that it starts from stands for it.
        let wanted = push;
        let branch = default.as_ref().unwrap_or(&push.branch).clone();
        let push = &Push { branch, ..push.clone() };
        let (files, ignored) = ignored::split(self, repository, push, files).await?;
        ignored::check_links(push, &files)?;
        let mut deletions = deletions::choose(self, repository, push, &files).await?;
        let mut changes = Vec::new();
        let total_bytes = files.iter().map(|file| file.size).sum();
        let count = files.len();
        let (large, inline) = selection::sort(self, repository, &push.branch, files).await?;
        let were_closed = finished::check_closed(push, &large).await;
        self.progress().expect(total_bytes);

        for file in &inline {
            changes.push(Change::inline(file).await?);
            self.progress().process(file.size);
        }
        let mut upload = None;
        if !large.is_empty() {
            let (finished, hashes) = self.upload(repository, &push.branch, &large).await?;
            changes
                .extend(large.iter().zip(hashes).map(|(file, sha256)| Change::large(file, sha256)));
            upload = Some(finished);
        }
        // It fails only now, so that the next run need not send again what was already written.
        were_closed?;
        let mut new_branch = None;
        if let Some(default) = default {
            finished::check(push, &large, &inline, &ignored).await?;
            // An earlier head may have been pruned or squashed during the upload.
            let start = self.head(repository, &default).await?;
            let (at_start, files) =
                (Push { branch: start.clone(), ..push.clone() }, [&large[..], &inline].concat());
            deletions = deletions::choose(self, repository, &at_start, &files).await?;
            let is_new = self.create_branch(repository, &wanted.branch, &start).await?;
            new_branch = is_new.then(|| wanted.branch.clone());
        }
        // Deletions come first, since a file may take the place of a folder.
        let changes = Vec::from_iter(deletions.into_iter().chain(changes));
        let committed =
            commit::commit(self, repository, wanted, (&large, &inline, &ignored), &changes);
        let (commit, made) = committed.await.map_err(|cause| match new_branch.clone() {
            Some(branch) => Error::BranchLeft { branch, cause: cause.into() },
            None => cause,
        })?;
        if let Some(upload) = upload {
            upload.forget();
            upload.api.close_upload().await;
        }
        let moved_bytes = self.progress().moved_bytes() - moved_before;
        let shadowing =
            shadowing::find(self, (repository, &commit), large.iter().chain(&inline)).await;
        Ok(Summary {
            commit,
            files: count,
            unchanged_files: count - made.files,
            total_bytes,
            moved_bytes,
            ignored: ignored.into_iter().map(|file| file.path).collect(),
            deleted: made.deleted,
            new_branch,
            shadowing,
        })
    }

    /// A pattern for the notes that a push writes, if they lie in the folder that it sends.
    fn own_journal_in(&self, folder: &Path) -> Option<Pattern> {
        let journal = self.settings().journal.as_ref()?;
        let folder = folder.canonicalize().ok()?;
        // The way there may lead through links, both above the folder and in it.
        let below = journal.ancestors().find_map(|above| {
            let path = above.canonicalize().ok()?.join(journal.strip_prefix(above).ok()?);
            Some(path.strip_prefix(&folder).ok()?.to_str()?.to_owned())
        })?;
        format!("{}/", globset::escape(below.trim_end_matches('/'))).parse().ok()
    }

    /// Makes the repository, its first commit or both, so that the push has a parent to name.
    async fn make_first_commit(
        &self,
        repository: &Repository,
        branch: &str,
        push: &Push,
    ) -> Result<()> {
        // Creating a repository under an old name would take that name from the renamed one.
        let is_empty = match self.is_empty(repository).await {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                self.create(repository, !push.create_public).await?;
                self.is_empty(repository).await?
            }
            is_empty => is_empty?,
        };
        if is_empty {
            commit::commit_nothing(self, repository, branch).await?;
        }
        Ok(())
    }

    /// Makes the hub keep `files`. If it refuses, packs that we relied on have been collected.
    async fn upload(
        &self,
        repository: &Repository,
        branch: &str,
        files: &[LocalFile],
    ) -> Result<(Arc<Upload>, Vec<Sha256>)> {
        let mut trust = Trust::JournalAndOffers;
        loop {
            let api = ChunkApi::open(self, self.api_url(repository, &["xet-write-token", branch]))
                .await?;
            let upload = Arc::new(Upload::new(self, api, repository, trust).await);
            let error = match sending::send(&upload, files, self.settings().streams).await {
                Ok((hashes, Ok(()))) => return Ok((upload, hashes)),
                Ok((_, Err(error @ Error::Refused(_)))) if trust != Trust::Nothing => {
                    trust = if trust == Trust::Offers { Trust::Nothing } else { Trust::Offers };
                    error
                }
                Ok((_, Err(error))) | Err(error) => {
                    if !(error.kind() == ErrorKind::Denied && upload.api.was_renamed().await) {
                        return Err(error);
                    }
                    error
                }
            };
            upload.forget();
            let retry =
                Retry { doing: "finishing the upload", error: &error, pause: Duration::ZERO };
            (self.settings().on_retry)(&retry);
            self.progress().expect(files.iter().map(|file| file.size).sum());
        }
    }
}
