//! Finds what a commit changes from git's trees alone, at a cost that does not grow with what it leaves.
//!
//! Trees are named by their hashes, so this is surer than any listing of the legacy hub's.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tessera_catalog::{CommitId, File, GitId, GitKind, GitObject, GitReader};

use crate::parse::{differing, links, parse_tree};
use crate::{Objects, Pack, Result};

/// Of files and folders. A few small trees that name each other many times can stand for billions.
const MOST_CHANGES: usize = 200_000;
const MOST_PATH_BYTES: usize = 4096;

/// A file that two commits do not have alike. Submodules are left out.
pub struct Change {
    /// Where it is.
    pub path: String,
    /// What the second has there.
    pub blob: Option<GitId>,
    /// Whether both have a link there. Not every hub lists links.
    pub stays_a_link: bool,
}

/// Compares commits of one repository. Their trees come from a pack if it has them, and else from the table.
pub struct Differ<'a> {
    objects: Objects<'a>,
    reader: GitReader,
}

#[tessera_runtime::boxed]
impl<'a> Differ<'a> {
    /// Makes no call.
    pub fn new(objects: Objects<'a>) -> Self {
        Self { objects, reader: objects.catalog.git_reader(objects.repository) }
    }

    /// What differs between two commits. `None` if an object is lacking, or the changes are too many or too odd.
    pub async fn changes(
        &mut self,
        mut pack: Option<&mut Pack>,
        [from, to]: [CommitId; 2],
    ) -> Result<Option<Vec<Change>>> {
        let mut roots = [None; 2];
        for (root, id) in roots.iter_mut().zip([from, to].map(GitId::from)) {
            let Some(bytes) = self.read(&mut pack, id, GitKind::Commit).await? else {
                return Ok(None);
            };
            *root = Some(links(GitKind::Commit, id, &bytes)?[0]);
        }
        let (mut folders, mut changes, mut count) = (vec![(String::new(), roots)], Vec::new(), 0);
        while let Some((prefix, ids)) = folders.pop() {
            let mut trees = [Bytes::new(), Bytes::new()];
            for (tree, id) in trees.iter_mut().zip(ids) {
                let Some(id) = id else { continue };
                let Some(bytes) = self.read(&mut pack, id, GitKind::Tree).await? else {
                    return Ok(None);
                };
                *tree = bytes;
            }
            let (before, after) = (parse_tree(&trees[0])?, parse_tree(&trees[1])?);
            let mut pairs = BTreeMap::<_, [_; 2]>::new();
            for (side, entries) in
                <[_; 2]>::from(differing(&before, &after)).into_iter().enumerate()
            {
                for entry in entries.iter().filter(|it| !it.mode.is_commit()) {
                    pairs.entry((entry.filename, entry.mode.is_tree())).or_default()[side] =
                        Some(entry);
                }
            }
            for ((name, is_tree), pair) in pairs.into_iter().filter(|(_, it)| it[0] != it[1]) {
                count += 1;
                let is_usual =
                    count <= MOST_CHANGES && prefix.len() + name.len() <= MOST_PATH_BYTES;
                let Some(name) = str::from_utf8(name).ok().filter(|_| is_usual) else {
                    return Ok(None);
                };
                let (path, ids) =
                    (format!("{prefix}{name}"), pair.map(|it| Some(GitId::from(it?.oid))));
                if is_tree {
                    folders.push((path + "/", ids));
                } else {
                    let stays_a_link = pair.iter().all(|it| it.is_some_and(|it| it.mode.is_link()));
                    changes.push(Change { path, blob: ids[1], stays_a_link });
                }
            }
            tokio::task::coop::consume_budget().await;
        }
        Ok(Some(changes))
    }

    /// The catalog's file at each path that git changes, if the two commits differ there just as they do in git.
    /// So if the first has git's files, the second has too.
    pub async fn agreed(
        &mut self,
        pack: Option<&mut Pack>,
        [from, to]: [CommitId; 2],
    ) -> Result<Option<BTreeMap<String, File>>> {
        let Objects { catalog, repository, .. } = self.objects;
        let stored = |id| catalog.commit_by_id(repository, id);
        let (Some(before), Some(after)) = tokio::try_join!(biased; stored(from), stored(to))?
        else {
            return Ok(None);
        };
        let Some(changes) = self.changes(pack, [from, to]).await? else { return Ok(None) };
        let gained =
            BTreeMap::from_iter(catalog.gained_files(repository, before.tree, after.tree).await?);
        let lost = catalog.gained_files(repository, after.tree, before.tree).await?;
        let mut changed = BTreeSet::from_iter(gained.keys().chain(lost.iter().map(|it| &it.0)));
        let (tree, mut files) = (catalog.tree(repository, after.tree), BTreeMap::new());
        for Change { path, blob, stays_a_link } in changes {
            let is_changed = changed.remove(&path);
            let file =
                if is_changed { gained.get(&path).copied() } else { tree.get(&path).await? };
            let is_unlisted = stays_a_link && !is_changed && file.is_none();
            if !is_unlisted && file.map(|it| GitId(it.blob.0)) != blob {
                return Ok(None);
            }
            files.extend(file.map(|file| (path, file)));
        }
        Ok(changed.is_empty().then_some(files))
    }

    /// Those of `commits` that have git's files if the others have, each with the files that it changes. It passes
    /// over the commits that have no more than `few_files`.
    pub async fn implied(
        &mut self,
        commits: &BTreeSet<CommitId>,
        few_files: usize,
    ) -> Result<BTreeMap<CommitId, BTreeMap<String, File>>> {
        let Objects { catalog, repository, .. } = self.objects;
        let ids = Vec::from_iter(commits.iter().map(|id| GitId::from(*id)));
        let (present, mut implied) = (self.reader.prepare(&ids).await?, BTreeMap::new());
        for (&id, is_present) in commits.iter().zip(present) {
            if is_present
                && let Some(commit) = catalog.commit_by_id(repository, id).await?
                && let Some(parent) = commit.parent.filter(|it| commits.contains(it))
                && catalog.tree(repository, commit.tree).files("", "", few_files + 1).await?.len()
                    > few_files
            {
                implied.extend(self.agreed(None, [parent, id]).await?.map(|files| (id, files)));
            }
        }
        Ok(implied)
    }

    async fn read(
        &mut self,
        pack: &mut Option<&mut Pack>,
        id: GitId,
        kind: GitKind,
    ) -> Result<Option<Bytes>> {
        if let Some(pack) = pack.as_mut().filter(|it| it.has(id, kind)) {
            return pack.get(id, kind).map(Some);
        }
        Ok(match self.reader.get(id).await? {
            Some(GitObject::Exact(found, bytes)) if found == kind => Some(bytes),
            _ => None,
        })
    }
}
