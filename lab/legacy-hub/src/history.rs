//! A repository's refs and commits: either a simple history in memory, or a git repository.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::sync::Arc;

use crate::Quirks;
use crate::estate::{Commit, Heading, MAIN, NewCommit, RefKind};
use crate::git::Bare;
use crate::refusal::Refusal;

/// Commits, newest first.
pub(crate) type Log<'a> = Box<dyn Iterator<Item = Arc<Commit>> + 'a>;

pub(crate) enum History {
    Linear(Linear),
    Git(Arc<Bare>),
}

impl History {
    pub(crate) fn git(&self) -> Option<&Arc<Bare>> {
        if let Self::Git(bare) = self { Some(bare) } else { None }
    }

    pub(crate) fn default_branch(&self) -> io::Result<String> {
        self.git().map_or_else(|| Ok(MAIN.into()), |bare| bare.default_branch())
    }

    /// The newest commit of the default branch, unless that has none yet.
    pub(crate) fn head(&self) -> io::Result<Option<Arc<Commit>>> {
        self.target(RefKind::Branch, &self.default_branch()?)
    }

    pub(crate) fn target(&self, kind: RefKind, name: &str) -> io::Result<Option<Arc<Commit>>> {
        match self {
            Self::Linear(linear) => {
                Ok(linear.refs.get(&(kind, name.into())).map(|id| linear.commits[id].clone()))
            }
            Self::Git(bare) => bare.find(&kind.full_name(name)),
        }
    }

    /// The commit that a branch, a tag or a full id names. Git also knows `HEAD`, full refs, short
    /// ids and the ids of annotated tags.
    pub(crate) fn revision(&self, revision: &str, quirks: &Quirks) -> Result<Arc<Commit>, Refusal> {
        let mut kinds = [RefKind::Branch, RefKind::Tag];
        if quirks.prefer_tags {
            kinds.reverse();
        }
        for kind in kinds {
            if let Some(commit) = self.target(kind, revision)? {
                return Ok(commit);
            }
        }
        let is_id = revision.len() >= quirks.shortest_id
            && revision.bytes().all(|byte| byte.is_ascii_hexdigit());
        let found = match self {
            Self::Linear(linear) => linear.commits.get(revision).cloned(),
            Self::Git(bare) if is_id || revision == "HEAD" || revision.starts_with("refs/") => {
                bare.find(revision)?
            }
            Self::Git(_) => None,
        };
        found.ok_or_else(|| Refusal::no_revision(revision))
    }

    /// Every ref by its full name, with its target.
    pub(crate) fn refs(&self, quirks: &Quirks) -> io::Result<Vec<(String, String)>> {
        match self {
            Self::Linear(linear) => {
                let refs = linear.refs.iter();
                Ok(refs.map(|((kind, name), id)| (kind.full_name(name), id.clone())).collect())
            }
            Self::Git(bare) => bare.refs(!quirks.tag_object_ids),
        }
    }

    /// The commits that `head` reaches, from number `offset` on. There may be more than `wanted`.
    pub(crate) fn log(
        &self,
        head: Arc<Commit>,
        offset: usize,
        wanted: usize,
    ) -> io::Result<Log<'_>> {
        match self {
            Self::Linear(linear) => {
                let parent = |commit: &Arc<Commit>| linear.parent(&commit.heading).cloned();
                Ok(Box::new(std::iter::successors(Some(head), parent).skip(offset)))
            }
            Self::Git(bare) => {
                let (skip, most) = (format!("--skip={offset}"), format!("--max-count={wanted}"));
                let ids = bare.log(&[&skip, &most, &head.id])?;
                let commits: io::Result<Vec<_>> = ids.iter().map(|id| bare.find(id)).collect();
                Ok(Box::new(commits?.into_iter().flatten()))
            }
        }
    }
}

/// A history in which no commit has more than one parent. The journal keeps it.
#[derive(Default)]
pub(crate) struct Linear {
    pub(crate) refs: BTreeMap<(RefKind, String), String>,
    commits: HashMap<String, Arc<Commit>>,
}

impl Linear {
    fn parent(&self, heading: &Heading) -> Option<&Arc<Commit>> {
        heading.parent.as_ref().map(|id| &self.commits[id])
    }

    pub(crate) fn commit(&mut self, branch: String, NewCommit { id, heading, edits }: NewCommit) {
        let mut tree = self.parent(&heading).map(|parent| parent.tree.clone()).unwrap_or_default();
        for (path, file) in edits {
            match file {
                Some(file) => tree.insert_mut(path, file),
                None => drop(tree.remove_mut(&path)),
            }
        }
        self.refs.insert((RefKind::Branch, branch), id.clone());
        self.commits
            .insert(id.clone(), Arc::new(Commit { id, heading, tree, folders: HashMap::new() }));
    }
}
