//! Lists the files of the commits that are being imported, with few requests and little waiting.
//!
//! Small trees are listed whole, several commits at a time. A large tree is listed after its
//! parent's, so that the folders which have not changed can be skipped. If that turns out to spare
//! little, as in a flat tree or on a hub that is not git, large trees are listed like small ones
//! for a while.
//!
//! A listing that came back short or stale would give a commit the wrong files after the switch. So
//! every listing is confirmed before it is used (`confirm_files`).

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use futures::future::BoxFuture;
use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt};
use tessera_catalog::{CommitId, Head, Repository};
use tessera_legacy::{Files, LARGE_TREE_FILES, Listing, confirm_files, list_files};
use tessera_runtime::fault;

use super::{REQUESTS_AT_ONCE, RepositoryImporter};
use crate::Result;

/// After this many large trees in a row in which little was skipped, skipping is given up.
const MAX_DISAPPOINTMENTS: usize = 3;
/// It is tried again after this many more, since a history may change its shape.
const TREES_BEFORE_RETRY: usize = 16;

pub(super) struct Trees<'a> {
    importer: &'a RepositoryImporter,
    repository: &'a Repository,
    stored: &'a BTreeMap<CommitId, Head>,
    /// The commits that have yet to be returned, each with its parent.
    queue: VecDeque<(CommitId, Option<CommitId>)>,
    /// The commits that are the parent of another in the queue.
    parents: BTreeSet<CommitId>,
    /// Whole listings of the first few in the queue.
    ahead: FuturesOrdered<BoxFuture<'a, Result<Files>>>,
    /// The commit that was returned last, and its files.
    last: Option<(CommitId, Files)>,
    disappointments: usize,
}

#[tessera_runtime::boxed]
impl<'a> Trees<'a> {
    /// Each of `commits` comes with its parent, which is earlier in the list or is `stored`.
    pub(super) fn new(
        importer: &'a RepositoryImporter,
        repository: &'a Repository,
        stored: &'a BTreeMap<CommitId, Head>,
        commits: VecDeque<(CommitId, Option<CommitId>)>,
    ) -> Self {
        let ahead = FuturesOrdered::new();
        Self {
            importer,
            repository,
            stored,
            parents: commits.iter().filter_map(|(_, parent)| *parent).collect(),
            queue: commits,
            ahead,
            last: None,
            disappointments: 0,
        }
    }

    /// The files of the next commit's parent, and its own.
    pub(super) async fn next(&mut self) -> Result<(Files, &Files)> {
        let (importer, repository) = (self.importer, self.repository);
        let (commit, parent) = *self.queue.front().expect("a commit is left");
        let before = self.files_of(parent).await?;
        if before.len() <= LARGE_TREE_FILES || self.disappointments >= MAX_DISAPPOINTMENTS {
            for &(commit, _) in self.queue.iter().take(REQUESTS_AT_ONCE).skip(self.ahead.len()) {
                let is_newest = !self.parents.contains(&commit);
                let files = async move {
                    Ok(list(importer, repository, commit, &Files::new(), is_newest).await?.files)
                };
                self.ahead.push_back(files.boxed());
            }
        }
        let files = match self.ahead.next().await {
            Some(files) => {
                if self.disappointments >= MAX_DISAPPOINTMENTS + TREES_BEFORE_RETRY {
                    self.disappointments = MAX_DISAPPOINTMENTS - 1;
                } else if self.disappointments >= MAX_DISAPPOINTMENTS {
                    self.disappointments += 1;
                }
                files?
            }
            None => {
                let is_newest = !self.parents.contains(&commit);
                let listing = list(importer, repository, commit, &before, is_newest).await?;
                let was_worthwhile = listing.spared >= before.len() / 2;
                self.disappointments = if was_worthwhile { 0 } else { self.disappointments + 1 };
                listing.files
            }
        };
        self.queue.pop_front();
        Ok((before, &self.last.insert((commit, files)).1))
    }

    async fn files_of(&mut self, parent: Option<CommitId>) -> Result<Files> {
        let Some(parent) = parent else { return Ok(Files::new()) };
        let (last, files) = self.last.take().unzip();
        let files = files.unwrap_or_default();
        if last == Some(parent) {
            return Ok(files);
        }
        let (importer, repository) = (self.importer, self.repository);
        let Some(head) = self.stored.get(&parent) else {
            return Ok(list(importer, repository, parent, &files, false).await?.files);
        };
        let tree = importer.catalog.tree(repository.id, head.tree);
        let files = tree.files("", "", usize::MAX).await?.into_iter();
        Ok(files.map(|(path, file)| (path, file.into())).collect())
    }
}

/// Lists a commit and confirms the listing. The newest commit of a ref gets the strongest check
/// whatever its size, since the commits that users make after the switch inherit its files.
async fn list(
    importer: &RepositoryImporter,
    repository: &Repository,
    commit: CommitId,
    similar: &Files,
    is_newest: bool,
) -> Result<Listing> {
    let (legacy, name) = (&*importer.legacy, &repository.name);
    let Listing { files, spared } = list_files(legacy, name, commit, similar).await?;
    if fault::planted("BUG_TREES_BELIEVED") {
        return Ok(Listing { files, spared });
    }
    Ok(Listing { files: confirm_files(legacy, name, commit, files, is_newest).await?, spared })
}
