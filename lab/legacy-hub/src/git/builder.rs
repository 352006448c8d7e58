//! Builds any history in a git-backed hub, behind its API, as a `git push` could.

use std::sync::Arc;

use anyhow::{Context, Result};
use sha2::{Digest, Sha256};

use super::{Bare, Blob, Draft};
use crate::Hub;
use crate::estate::{Change, Commit, File, now, pointer};
use crate::objects::Object;

/// The date of a commit that has no parent. Dates do not come from the clock, so that the same
/// steps always give the same ids.
const FIRST_DATE: u64 = 1_600_000_000;

/// One repository of a [`GitBackedHub`](super::GitBackedHub). Wherever a revision is asked for,
/// git resolves it: give a branch, a tag, a full ref or an id.
#[derive(Clone)]
pub struct GitRepository {
    hub: Arc<Hub>,
    number: u64,
    bare: Arc<Bare>,
}

impl GitRepository {
    pub(super) fn new(hub: Arc<Hub>, number: u64, bare: Arc<Bare>) -> Self {
        Self { hub, number, bare }
    }

    /// Begins a commit on a branch, or on a full ref such as `refs/pr/1`. If that does not exist,
    /// the commit creates it.
    pub fn commit(&self, branch: &str) -> CommitBuilder<'_> {
        let prefix = if branch.starts_with("refs/") { "" } else { "refs/heads/" };
        CommitBuilder {
            repository: self,
            reference: format!("{prefix}{branch}"),
            first_parent: None,
            merged: Vec::new(),
            date: None,
            message: None,
            edits: Vec::new(),
            objects: Vec::new(),
        }
    }

    /// Points a full ref, such as `refs/heads/work` or `refs/tags/v1`, at a revision.
    pub fn set_ref(&self, name: &str, revision: &str) -> Result<()> {
        self.git(&["update-ref", name, revision]).map(drop)
    }

    /// Deletes a full ref. Its commits stay readable by id.
    pub fn delete_ref(&self, name: &str) -> Result<()> {
        Ok(self.bare.delete_ref(name)?)
    }

    /// Makes a tag that is an object of its own, and returns that object's id.
    pub fn annotated_tag(&self, name: &str, revision: &str) -> Result<String> {
        let commit = self.find(revision)?;
        let (id, date) = (&commit.id, commit.heading.date);
        let tagger = format!("ada <ada@example.org> {date} +0000");
        let object = format!("object {id}\ntype commit\ntag {name}\ntagger {tagger}\n\n{name}\n");
        let tag_id = self.bare.run(&["mktag"], object.as_bytes())?;
        self.set_ref(&format!("refs/tags/{name}"), &tag_id)?;
        Ok(tag_id)
    }

    /// Makes `HEAD` mean this branch.
    pub fn set_default_branch(&self, branch: &str) -> Result<()> {
        self.git(&["symbolic-ref", "HEAD", &format!("refs/heads/{branch}")]).map(drop)
    }

    /// Stores a large file's bytes without committing them, and returns their SHA-256.
    pub fn upload(&self, bytes: &[u8]) -> Result<String> {
        let sha256 = hex::encode(Sha256::digest(bytes));
        let path = self.hub.objects.path(&sha256);
        let incoming = tempfile::NamedTempFile::new_in(&self.hub.options.data)?;
        std::fs::write(&incoming, bytes)?;
        incoming.persist(path)?;
        let object = Object { sha256: sha256.clone(), size: bytes.len() as u64, recipe: None };
        let change = Change::Hold { repository: self.number, object, date: now() };
        self.hub.change_now(|_| anyhow::Ok(change))?;
        Ok(sha256)
    }

    /// The ids of the commits that a revision reaches, in the order of `git log`.
    pub fn log(&self, revision: &str) -> Result<Vec<String>> {
        Ok(self.bare.log(&[revision])?)
    }

    /// The paths of the files at a revision.
    pub fn paths(&self, revision: &str) -> Result<Vec<String>> {
        Ok(self.find(revision)?.tree.keys().cloned().collect())
    }

    /// The path and SHA-256 of each large file at a revision.
    pub fn large_files(&self, revision: &str) -> Result<Vec<(String, String)>> {
        let commit = self.find(revision)?;
        let large = commit.tree.iter().filter(|(_, file)| matches!(file, File::Large { .. }));
        Ok(large.map(|(path, file)| (path.clone(), file.etag().to_owned())).collect())
    }

    /// Runs any git command in the repository, and returns its output.
    pub fn git(&self, arguments: &[&str]) -> Result<String> {
        Ok(self.bare.run(arguments, b"")?)
    }

    fn find(&self, revision: &str) -> Result<Arc<Commit>> {
        self.bare.find(revision)?.with_context(|| format!("{revision} is not a commit"))
    }
}

/// A commit that [`make`](Self::make) will add.
#[must_use]
pub struct CommitBuilder<'a> {
    repository: &'a GitRepository,
    reference: String,
    first_parent: Option<String>,
    merged: Vec<String>,
    date: Option<u64>,
    message: Option<String>,
    edits: Vec<(String, Option<Blob>)>,
    objects: Vec<Vec<u8>>,
}

impl CommitBuilder<'_> {
    /// Starts from this revision, wherever the branch stands: a new branch, or a forced push.
    pub fn parent(self, revision: &str) -> Self {
        Self { first_parent: Some(revision.into()), ..self }
    }

    /// Adds a further parent, and takes from it the files whose paths the earlier parents lack.
    pub fn merge(mut self, revision: &str) -> Self {
        self.merged.push(revision.into());
        self
    }

    /// Sets the date, in seconds since 1970. The default is a minute after the newest parent's.
    pub fn date(self, seconds: u64) -> Self {
        Self { date: Some(seconds), ..self }
    }

    /// Sets the whole message, whose first line is the title.
    pub fn message(self, message: &str) -> Self {
        Self { message: Some(message.into()), ..self }
    }

    /// Commits these bytes to git itself. If they look like a pointer, the hub takes them for one.
    pub fn text(self, path: &str, bytes: impl AsRef<[u8]>) -> Self {
        self.edit(path, Some(Blob::File(bytes.as_ref().into())))
    }

    /// Uploads a large file, and commits its pointer.
    pub fn large(mut self, path: &str, bytes: &[u8]) -> Self {
        self.objects.push(bytes.into());
        self.pointer(path, &hex::encode(Sha256::digest(bytes)), bytes.len() as u64)
    }

    /// Commits a pointer and uploads nothing. The size may be wrong, and the object absent.
    pub fn pointer(self, path: &str, sha256: &str, size: u64) -> Self {
        self.text(path, pointer(sha256, size))
    }

    /// Commits a symbolic link, which the hub serves as a file that holds the target's name.
    pub fn link(self, path: &str, target: &str) -> Self {
        self.edit(path, Some(Blob::Link(target.into())))
    }

    /// Deletes a file or a directory.
    pub fn delete(self, path: &str) -> Self {
        self.edit(path, None)
    }

    fn edit(mut self, path: &str, blob: Option<Blob>) -> Self {
        self.edits.push((path.into(), blob));
        self
    }

    /// Makes the commit, moves the branch to it, and returns its id.
    pub fn make(self) -> Result<String> {
        let repository = self.repository;
        for bytes in &self.objects {
            repository.upload(bytes)?;
        }
        let mut parents = Vec::from_iter(match &self.first_parent {
            Some(revision) => Some(repository.find(revision)?),
            None => repository.bare.find(&self.reference)?,
        });
        let mut edits = Vec::new();
        for revision in &self.merged {
            let other = repository.find(revision)?;
            for (path, file) in &other.tree {
                if !parents.iter().any(|parent| parent.tree.contains_key(path)) {
                    edits.push((path.clone(), Some(Blob::File(file.git_bytes()))));
                }
            }
            parents.push(other);
        }
        edits.extend(self.edits);
        let newest = parents.iter().map(|parent| parent.heading.date).max();
        let id = repository.bare.commit(&Draft {
            parents: parents.iter().map(|parent| parent.id.clone()).collect(),
            author: "ada".into(),
            date: self.date.unwrap_or(newest.map_or(FIRST_DATE, |date| date + 60)),
            message: self.message.unwrap_or_else(|| format!("Change {}", self.reference)),
            edits,
        })?;
        repository.set_ref(&self.reference, &id)?;
        Ok(id)
    }
}
