//! What the legacy hub holds, and the one step in which each request reads or changes it.

use std::collections::BTreeMap;

use bytes::Bytes;
use tessera_catalog::{self as catalog, CommitId, RefName, RepositoryName};
use tessera_chunking::Sha256;
use tessera_legacy::{
    Absent, Change, Commit, Error, File, NewCommit, Refusal, Repository, Result, Write,
};
use tessera_runtime::{Timestamp, random};

#[derive(Clone, Default)]
pub(crate) struct Estate {
    pub(crate) repositories: BTreeMap<RepositoryName, Incarnation>,
    pub(crate) is_off: bool,
}

#[derive(Clone)]
pub(crate) struct Incarnation {
    id: String,
    pub(crate) private: bool,
    pub(super) created: Timestamp,
    pub(super) refs: BTreeMap<RefName, CommitId>,
    /// The refs before each write, which a stale replica may still show.
    pub(super) earlier_refs: Vec<BTreeMap<RefName, CommitId>>,
    pub(super) versions: BTreeMap<CommitId, Version>,
    pub(crate) objects: BTreeMap<Sha256, Bytes>,
}

#[derive(Clone)]
pub(super) struct Version {
    pub(super) commit: Commit,
    pub(super) parent: Option<CommitId>,
    /// Each file, with its bytes.
    pub(super) files: BTreeMap<String, (File, Bytes)>,
}

impl Estate {
    /// Makes some repositories private, for a token without its role to miss. No replica will be so
    /// stale as to lack a write from before this, which nobody could then know of.
    pub(crate) fn prepare_for_lies(&mut self) {
        for repository in self.repositories.values_mut() {
            repository.private = random();
            repository.earlier_refs.clear();
        }
    }

    pub(crate) fn open(&mut self, name: &RepositoryName) -> Result<&mut Incarnation> {
        let missing = || Error::not_found(Absent::Repository, "no such repository");
        self.repositories.get_mut(name).ok_or_else(missing)
    }

    pub(crate) fn write(
        &mut self,
        name: &RepositoryName,
        write: Write,
    ) -> Result<Option<CommitId>> {
        if let Some(repository) = self.repositories.get_mut(name) {
            repository.earlier_refs.push(repository.refs.clone());
        }
        match write {
            Write::Create { .. } if self.repositories.contains_key(name) => return refuse(409),
            Write::Create(tessera_hub::upstream::Creation { private, .. }) => {
                self.repositories.insert(name.clone(), Incarnation::new(private == Some(true)));
            }
            Write::Delete => {
                self.open(name)?;
                self.repositories.remove(name);
            }
            Write::CreateRef { name: new, revision, .. } => {
                let repository = self.open(name)?;
                let commit = repository.version(&revision)?.commit.id;
                if repository.refs.contains_key(&new) {
                    return refuse(409);
                }
                repository.refs.insert(new, commit);
            }
            Write::DeleteRef(old) => {
                self.open(name)?.refs.remove(&old).ok_or_else(no_revision)?;
            }
            Write::Commit(new) => return self.open(name)?.commit(new).map(Some),
        }
        Ok(None)
    }
}

impl Incarnation {
    fn new(private: bool) -> Self {
        let (id, created) = (hex::encode(random::<[u8; 12]>()), Timestamp::now());
        let (refs, earlier_refs, versions, objects) = Default::default();
        let mut new = Self { id, private, created, refs, earlier_refs, versions, objects };
        new.advance(RefName::main(), "initial commit".into(), BTreeMap::new());
        new
    }

    /// Whether `main` has a file at this path.
    pub(crate) fn has(&self, path: &str) -> bool {
        self.version("main").is_ok_and(|it| it.files.contains_key(path))
    }

    pub(super) fn describe(&self, name: &RepositoryName, version: &Version) -> Repository {
        Repository {
            name: name.clone(),
            id: self.id.clone(),
            private: self.private,
            gated: false,
            commit: Some(version.commit.id),
            created: self.created,
            modified: version.commit.date,
        }
    }

    pub(super) fn version(&self, revision: &str) -> Result<&Version> {
        let named = self.refs.iter().find(|(name, _)| name.short() == revision);
        let id = named.map(|(_, id)| *id).or_else(|| revision.parse().ok());
        id.and_then(|id| self.versions.get(&id)).ok_or_else(no_revision)
    }

    fn commit(&mut self, new: NewCommit) -> Result<CommitId> {
        let branch = RefName::Branch(new.branch);
        let parent = *self.refs.get(&branch).ok_or_else(no_revision)?;
        if new.parent.is_some_and(|expected| !parent.to_string().starts_with(&expected)) {
            return refuse(412);
        }
        let mut files = self.versions[&parent].files.clone();
        for change in new.changes {
            let (path, file, bytes) = match change {
                Change::Inline { path, content } => {
                    (path, catalog::File::inline(&content), content)
                }
                Change::Large { path, sha256, .. } => {
                    let Some(bytes) = self.objects.get(&sha256) else { return refuse(400) };
                    (path, catalog::File::lfs(sha256, bytes.len() as u64), bytes.clone())
                }
                Change::DeleteFile { .. } | Change::DeleteFolder { .. } => return refuse(400),
            };
            let sha256 = file.lfs.then_some(file.sha256);
            files.insert(
                path,
                (File { blob: file.blob, size: file.size, sha256, pointer_bytes: None }, bytes),
            );
        }
        Ok(self.advance(branch, new.title, files))
    }

    fn advance(
        &mut self,
        branch: RefName,
        title: String,
        files: BTreeMap<String, (File, Bytes)>,
    ) -> CommitId {
        let (id, date) = (CommitId::random(), Timestamp::now());
        let commit =
            Commit { id, title, message: String::new(), date, authors: vec!["ada".into()] };
        let parent = self.refs.insert(branch, id);
        self.versions.insert(id, Version { commit, parent, files });
        id
    }
}

pub(super) fn refuse<T>(status: u16) -> Result<T> {
    Err(Error::Refused(Refusal { status, absent: None, message: format!("status {status}") }))
}

fn no_revision() -> Error {
    Error::not_found(Absent::Revision, "no such revision")
}
