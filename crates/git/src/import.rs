//! Stores the objects of a pack that a wanted commit or tag leads to.
//!
//! Invariant (kept): an object is stored under the id that its bytes have, and only after all that it names.
//! A new tree is first compared with that folder of the catalog's commit, which came by another route.
//! Where the two agree on what the commit changes, that is enough.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tessera_catalog::{CommitId, File, GitId, GitKind, GitObject, GitWriter, Tree};

use crate::parse::{differing, links, parse_tree};
use crate::{Differ, Error, Objects, Pack, Result};

/// The deepest folder that git itself reads.
const MOST_DEPTH: usize = 4096;

/// What to do where the catalog's commit has other files than git's.
#[derive(Clone, Copy, Debug)]
pub enum Differences {
    /// Fail with [`Error::Differs`], unless the catalog has left the path out for having more bytes than this.
    Refuse(usize),
    /// Store git's objects all the same.
    Accept,
}

#[tessera_runtime::boxed]
impl Objects<'_> {
    /// Stores the wanted commits with their histories, and the wanted tags that lead to a stored commit.
    pub async fn import(
        &self,
        pack: Pack,
        wants: &[GitId],
        differences: Differences,
    ) -> Result<()> {
        let (catalog, repository) = (self.catalog, self.repository);
        let commits = pack.ids(GitKind::Commit);
        let new = BTreeSet::from_iter(catalog.lacking_git_objects(repository, &commits).await?);
        let mut import = Import {
            objects: *self,
            writer: catalog.git_writer(repository).await?,
            known: commits.into_iter().filter(|id| !new.contains(id)).collect(),
            pack,
            differ: Differ::new(*self),
            differences,
        };
        let (tags, commits): (Vec<_>, Vec<_>) =
            wants.iter().partition(|id| import.pack.has(**id, GitKind::Tag));
        import.history(commits).await?;
        import.writer.flush().await?;
        for tag in tags {
            import.tag(tag).await?;
        }
        Ok(import.writer.flush().await?)
    }
}

struct Import<'a> {
    objects: Objects<'a>,
    pack: Pack,
    differ: Differ<'a>,
    writer: GitWriter<'a>,
    differences: Differences,
    /// Objects that are stored, or have been given to the writer.
    known: BTreeSet<GitId>,
}

/// What the catalog has of a commit.
enum Ours<'a> {
    /// A graft may hide a commit from the hub's log. Then there is nothing to compare it with.
    Nothing,
    /// Its files at the paths that it changes. They are as git has them.
    Agreed(BTreeMap<String, File>),
    Unchecked(Tree<'a>),
}

/// A step of the walk through a commit's new trees.
enum Step {
    /// The tree of the folder with this prefix, and the one that the commit's first parent has there.
    Enter {
        id: GitId,
        prefix: String,
        before: Option<GitId>,
    },
    Store(GitId),
}

impl Import<'_> {
    /// Stores these commits, each after its parents.
    async fn history(&mut self, mut stack: Vec<GitId>) -> Result<()> {
        while let Some(&id) = stack.last() {
            if self.known.contains(&id) || !self.pack.has(id, GitKind::Commit) {
                self.require_stored(vec![id]).await?;
                stack.pop();
                continue;
            }
            let bytes = self.pack.get(id, GitKind::Commit)?;
            let links = links(GitKind::Commit, id, &bytes)?;
            let depth = stack.len();
            stack.extend(links[1..].iter().filter(|parent| !self.known.contains(parent)));
            if stack.len() == depth {
                self.trees(id.into(), links[0], links.get(1).copied()).await?;
                self.put(id, GitObject::Exact(GitKind::Commit, bytes)).await?;
            }
        }
        Ok(())
    }

    /// A tag may name another. One that has moved since it was listed is left for the next pass.
    async fn tag(&mut self, mut id: GitId) -> Result<()> {
        let mut chain = Vec::new();
        while self.pack.has(id, GitKind::Tag) {
            chain.push(id);
            id = links(GitKind::Tag, id, &self.pack.get(id, GitKind::Tag)?)?[0];
        }
        match self.require_stored(vec![id]).await {
            Err(Error::Missing(_)) => return Ok(()),
            stored => stored?,
        }
        for id in chain.into_iter().rev() {
            let bytes = self.pack.get(id, GitKind::Tag)?;
            self.put(id, GitObject::Exact(GitKind::Tag, bytes)).await?;
        }
        Ok(())
    }

    /// Stores the trees and blobs that are new in a commit.
    async fn trees(&mut self, commit: CommitId, root: GitId, parent: Option<GitId>) -> Result<()> {
        let Objects { catalog, repository, .. } = self.objects;
        let (mut before, mut agreed) = (None, None);
        if let Some(parent) = parent {
            let bytes = self.read(parent, GitKind::Commit).await?;
            before = Some(links(GitKind::Commit, parent, &bytes)?[0]);
            agreed = self.differ.agreed(Some(&mut self.pack), [parent.into(), commit]).await?;
        }
        let ours = match agreed {
            Some(files) => Ours::Agreed(files),
            None => match catalog.commit_by_id(repository, commit).await? {
                Some(commit) => Ours::Unchecked(catalog.tree(repository, commit.tree)),
                None => Ours::Nothing,
            },
        };
        let mut steps = vec![Step::Enter { id: root, prefix: String::new(), before }];
        while let Some(step) = steps.pop() {
            match step {
                Step::Enter { id, .. }
                    if self.known.contains(&id) || !self.pack.has(id, GitKind::Tree) =>
                {
                    self.require_stored(vec![id]).await?;
                }
                Step::Enter { id, prefix, before } => {
                    steps.push(Step::Store(id));
                    steps.extend(self.folder(commit, &ours, id, &prefix, before).await?);
                }
                Step::Store(id) => {
                    let bytes = self.pack.get(id, GitKind::Tree)?;
                    self.put(id, GitObject::Exact(GitKind::Tree, bytes)).await?;
                }
            }
        }
        Ok(())
    }

    /// Stores the new blobs of one tree, and returns the steps into its changed folders.
    async fn folder(
        &mut self,
        commit: CommitId,
        ours: &Ours<'_>,
        id: GitId,
        prefix: &str,
        before: Option<GitId>,
    ) -> Result<Vec<Step>> {
        if prefix.matches('/').count() > MOST_DEPTH {
            return Err(Error::malformed(format!("commit {commit} has too deep a folder")));
        }
        let bytes = self.pack.get(id, GitKind::Tree)?;
        let before = match before {
            Some(id) => self.read(id, GitKind::Tree).await?,
            None => Bytes::new(),
        };
        let (tree, before) = (parse_tree(&bytes)?, parse_tree(&before)?);
        let ((mut entries, mut before_entries), mut listed) =
            (differing(&tree, &before), BTreeMap::new());
        if let Ours::Unchecked(ours) = ours {
            (entries, before_entries) = (&tree.entries, &before.entries);
            let entries = ours.list(prefix, false, "", usize::MAX).await?.into_iter();
            listed.extend(entries.map(|entry| (entry.sort_key(), entry.file)));
        }
        let before = BTreeMap::from_iter(before_entries.iter().map(|it| (it.filename, it)));
        let (mut steps, mut not_sent) = (Vec::new(), Vec::new());
        for entry in entries {
            let (id, mode) = (GitId::from(entry.oid), entry.mode);
            let path = format!("{prefix}{}", String::from_utf8_lossy(entry.filename));
            let old = before.get(entry.filename).copied();
            if mode.is_tree() {
                let prefix = path + "/";
                listed.remove(&prefix);
                let before = old.filter(|old| old.mode.is_tree()).map(|old| GitId::from(old.oid));
                steps.extend((before != Some(id)).then_some(Step::Enter { id, prefix, before }));
                continue;
            }
            let file = match ours {
                Ours::Agreed(files) => files.get(&path).copied(),
                _ => listed.remove(&path).flatten(),
            };
            // A tree can have a name twice, and the catalog has only one of those files.
            let file = file.filter(|file| file.blob.0 == id.0);
            if mode.is_commit() {
                continue;
            }
            // Not every hub lists links.
            if file.is_none() && matches!(ours, Ours::Unchecked(_)) && !mode.is_link() {
                self.differs(commit, &path)?;
            }
            if old == Some(entry) || self.known.contains(&id) {
                continue;
            }
            match self.pack.has(id, GitKind::Blob) {
                true => self.blob(commit, &path, id, file).await?,
                false => not_sent.push(id),
            }
        }
        listed.into_keys().try_for_each(|path| self.differs(commit, &path))?;
        self.require_stored(not_sent).await?;
        Ok(steps)
    }

    /// `file` is the catalog's file of that id, if it has one at this path.
    async fn blob(
        &mut self,
        commit: CommitId,
        path: &str,
        id: GitId,
        file: Option<File>,
    ) -> Result<()> {
        let object = match file {
            Some(file) if file.has_unusual_pointer() => {
                let pointer = self.pack.get(id, GitKind::Blob)?;
                let text = String::from_utf8_lossy(&pointer).to_ascii_lowercase();
                if !text.contains(&file.sha256.to_string()) {
                    self.differs(commit, path)?;
                }
                GitObject::Exact(GitKind::Blob, pointer)
            }
            Some(file) => GitObject::File(file),
            None => {
                let content = self.pack.get(id, GitKind::Blob)?;
                match File::pointed_to_by(&content) {
                    Some(_) => GitObject::of_blob(content),
                    None => GitObject::File(self.objects.import_inline(content).await?),
                }
            }
        };
        self.put(id, object).await
    }

    fn differs(&self, commit: CommitId, path: &str) -> Result<()> {
        match self.differences {
            Differences::Refuse(longest) if path.len() <= longest => {
                Err(Error::Differs { commit, path: path.to_owned() })
            }
            _ => Ok(()),
        }
    }

    async fn put(&mut self, id: GitId, object: GitObject) -> Result<()> {
        self.known.insert(id);
        Ok(self.writer.put(id, object).await?)
    }

    async fn require_stored(&mut self, mut ids: Vec<GitId>) -> Result<()> {
        ids.retain(|id| !self.known.contains(id));
        let Objects { catalog, repository, .. } = self.objects;
        if let Some(id) = catalog.lacking_git_objects(repository, &ids).await?.pop() {
            return Err(Error::Missing(id));
        }
        self.known.extend(ids);
        Ok(())
    }

    /// A commit or a tree, from the pack or else from the table.
    async fn read(&mut self, id: GitId, kind: GitKind) -> Result<Bytes> {
        if self.pack.has(id, kind) {
            return self.pack.get(id, kind);
        }
        let Objects { catalog, repository, .. } = self.objects;
        match catalog.git_objects(repository, &[id]).await?.pop().flatten() {
            Some(GitObject::Exact(found, bytes)) if found == kind => Ok(bytes),
            _ => Err(Error::Missing(id)),
        }
    }
}

#[tessera_runtime::boxed]
impl Objects<'_> {
    /// Gives an inline file from another server its root, unless it has been purged.
    pub async fn import_inline(&self, content: Bytes) -> Result<File, tessera_store::Error> {
        let file = File::inline(&content);
        self.store.import_inline(self.repository, vec![(file.sha256, content)]).await.map(|()| file)
    }
}
