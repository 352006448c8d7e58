//! Lists the files of the commits that are being imported, with few requests and little waiting.
//!
//! Small trees are listed whole, several commits at a time. In a long history of a large tree, git says
//! what each commit changes, and only the newest are listed. Failing that, a large tree is listed after its
//! parent's, so that the folders which have not changed can be skipped. If that turns out to spare
//! little, as in a flat tree, large trees are listed like small ones for a while.
//!
//! A listing that came back short or stale would give a commit the wrong files after the switch. So
//! every listing is confirmed before it is used (`confirm_files`).

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use futures::future::BoxFuture;
use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt};
use tessera_catalog::{CommitId, Head, Repository};
use tessera_git::{Differ, Pack};
use tessera_legacy::{
    File, Files, LARGE_TREE_FILES, Listing, confirm_changes, confirm_files, list_files,
};
use tessera_runtime::fault;

use super::{LONG_HISTORY, Occasion, REQUESTS_AT_ONCE, RepositoryImporter};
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
    last: Option<CommitId>,
    files: BTreeMap<String, File>,
    occasion: Occasion,
    differ: Differ<'a>,
    /// Git's trees of the queue, once they have been asked for.
    pack: Option<Option<Pack>>,
    disappointments: usize,
}

#[tessera_runtime::boxed]
impl<'a> Trees<'a> {
    /// Each of `commits` comes with its parent, which is earlier in the list or is `stored`.
    pub(super) fn new(
        importer: &'a RepositoryImporter,
        (repository, occasion): (&'a Repository, Occasion),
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
            files: BTreeMap::new(),
            occasion,
            differ: Differ::new(importer.objects(repository.id)),
            pack: None,
            disappointments: 0,
        }
    }

    /// The files of the next commit's parent, and its own. Those that both have alike may be left out.
    pub(super) async fn next(&mut self) -> Result<(Files, Files)> {
        let (importer, repository) = (self.importer, self.repository);
        let (commit, parent) = *self.queue.front().expect("a commit is left");
        self.turn_to(parent).await?;
        if self.ahead.is_empty()
            && self.parents.contains(&commit)
            && let Some(changed) = self.follow_git(commit).await?
        {
            self.queue.pop_front();
            return Ok(changed);
        }
        let before = Vec::from_iter(std::mem::take(&mut self.files));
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
        (self.last, self.files) = (Some(commit), files.iter().cloned().collect());
        Ok((before, files))
    }

    /// Makes `files` those of `commit`.
    async fn turn_to(&mut self, commit: Option<CommitId>) -> Result<()> {
        let (importer, repository) = (self.importer, self.repository);
        let files = match commit.map(|id| (id, self.stored.get(&id))) {
            _ if self.last == commit => return Ok(()),
            None => Files::new(),
            Some((_, Some(head))) => {
                let files = importer
                    .catalog
                    .tree(repository.id, head.tree)
                    .files("", "", usize::MAX)
                    .await?;
                files.into_iter().map(|(path, file)| (path, file.into())).collect()
            }
            Some((id, None)) if self.follow_git(id).await?.is_some() => return Ok(()),
            Some((id, None)) => {
                let similar = Vec::from_iter(std::mem::take(&mut self.files));
                list(importer, repository, id, &similar, false).await?.files
            }
        };
        (self.last, self.files) = (commit, files.into_iter().collect());
        Ok(())
    }

    /// The same by git's word on what differs, if that can be had. Returns those files, as they were and are.
    async fn follow_git(&mut self, commit: CommitId) -> Result<Option<(Files, Files)>> {
        let (importer, of) = (self.importer, self.repository);
        let Some(last) = self.last.filter(|_| self.files.len() > LARGE_TREE_FILES) else {
            return Ok(None);
        };
        if self.pack.is_none()
            && self.queue.len() >= LONG_HISTORY
            && self.occasion != Occasion::Sealed
        {
            let newest = self.queue.iter().map(|it| it.0).filter(|id| !self.parents.contains(id));
            let (newest, stored) =
                (Vec::from_iter(newest), Vec::from_iter(self.stored.keys().copied()));
            self.pack = Some(importer.fetch_trees(of, self.occasion, &newest, &stored).await?);
        }
        let Some(Some(pack)) = &mut self.pack else { return Ok(None) };
        let Some(changes) = self.differ.changes(Some(pack), [last, commit]).await? else {
            return Ok(None);
        };
        let files = &mut self.files;
        let is_listed = |path: &str| files.contains_key(path);
        let confirmed =
            confirm_changes(&*importer.legacy, (&of.name, commit), changes, &is_listed).await?;
        let Some(changes) = confirmed else { return Ok(None) };
        let (mut before, mut after) = (Files::new(), Files::new());
        for (path, file) in BTreeMap::from_iter(changes) {
            before.extend(files.remove_entry(&path));
            after.extend(file.map(|file| (path, file)));
        }
        files.extend(after.clone());
        self.last = Some(commit);
        Ok(Some((before, after)))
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
