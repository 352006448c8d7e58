//! Every repository, in memory. It changes only by [`Estate::apply`], so that replaying the journal
//! rebuilds it exactly.

use std::collections::{BTreeMap, HashMap};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde::{Deserialize, Serialize};
use sha1::{Digest, Sha1};

use crate::git::Bare;
use crate::history::{History, Linear};
use crate::objects::Object;

pub(crate) const MAIN: &str = "main";

/// A repository's kind and `OWNER/NAME`.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Name {
    pub(crate) dataset: bool,
    pub(crate) id: String,
}

impl Name {
    pub(crate) fn owner(&self) -> &str {
        self.id.split_once('/').map_or(&self.id, |(owner, _)| owner)
    }

    pub(crate) fn kind(&self) -> &'static str {
        if self.dataset { "datasets" } else { "models" }
    }

    pub(crate) fn url(&self, origin: &str) -> String {
        format!("{origin}/{}{}", if self.dataset { "datasets/" } else { "" }, self.id)
    }
}

/// What a path holds.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum File {
    Inline {
        base64: Arc<str>,
        size: u64,
        blob_id: Arc<str>,
    },
    Large {
        sha256: Arc<str>,
        size: u64,
        /// The pointer as it was read from git, where it need not have the usual form.
        #[serde(skip)]
        pointer: Option<Arc<str>>,
    },
}

impl File {
    pub(crate) fn inline(bytes: &[u8]) -> Self {
        let (base64, blob_id) = (BASE64_STANDARD.encode(bytes).into(), blob_id(bytes).into());
        Self::Inline { base64, size: bytes.len() as u64, blob_id }
    }

    /// What git holds at the file's path: the file itself, or its pointer.
    pub(crate) fn git_bytes(&self) -> Vec<u8> {
        match self {
            Self::Inline { base64, .. } => BASE64_STANDARD.decode(&**base64).expect("our encoding"),
            Self::Large { pointer: Some(text), .. } => text.as_bytes().into(),
            Self::Large { sha256, size, pointer: None } => pointer(sha256, *size).into(),
        }
    }

    /// What huggingface_hub compares its own copy with.
    pub(crate) fn etag(&self) -> &str {
        let (Self::Inline { blob_id: etag, .. } | Self::Large { sha256: etag, .. }) = self;
        etag
    }
}

/// The id that git gives a file with these bytes.
pub(crate) fn blob_id(bytes: &[u8]) -> String {
    let hasher = Sha1::new_with_prefix(format!("blob {}\0", bytes.len()));
    hex::encode(hasher.chain_update(bytes).finalize())
}

/// What git holds in place of a large file.
pub(crate) fn pointer(sha256: &str, size: u64) -> String {
    format!("version https://git-lfs.github.com/spec/v1\noid sha256:{sha256}\nsize {size}\n")
}

/// Seconds since 1970, the hub's only unit of time.
pub(crate) fn now() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_secs())
}

/// Files by path. Commits share what they do not change.
pub(crate) type Tree = rpds::RedBlackTreeMapSync<String, File>;

/// The files below a directory, whose name must be empty or end in `/`.
pub(crate) fn below<'a>(
    tree: &'a Tree,
    directory: &'a str,
) -> impl Iterator<Item = (&'a String, &'a File)> {
    tree.range(directory.to_owned()..).take_while(move |(path, _)| path.starts_with(directory))
}

/// What a commit says about itself.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Heading {
    pub(crate) parent: Option<String>,
    pub(crate) title: String,
    pub(crate) message: String,
    pub(crate) author: String,
    pub(crate) date: u64,
}

/// A path's new file, or its deletion.
pub(crate) type Edit = (String, Option<File>);

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct NewCommit {
    pub(crate) id: String,
    pub(crate) heading: Heading,
    pub(crate) edits: Vec<Edit>,
}

impl NewCommit {
    /// As in git, equal commits get equal ids, even in different repositories.
    pub(crate) fn new(heading: Heading, edits: Vec<Edit>) -> Self {
        let content = serde_json::to_vec(&(&heading, &edits)).expect("plain data");
        Self { id: hex::encode(Sha1::digest(content)), heading, edits }
    }

    /// The commit that every repository is born with.
    pub(crate) fn initial(author: &str) -> Self {
        let attributes = File::inline(b"*.safetensors filter=lfs diff=lfs merge=lfs -text\n");
        let heading = Heading {
            parent: None,
            title: "initial commit".into(),
            message: String::new(),
            author: author.into(),
            date: now(),
        };
        Self::new(heading, vec![(".gitattributes".into(), Some(attributes))])
    }
}

pub(crate) struct Commit {
    pub(crate) id: String,
    pub(crate) heading: Heading,
    pub(crate) tree: Tree,
    /// The id of each folder's git tree, by its path. Empty unless the repository is in git.
    pub(crate) folders: HashMap<String, String>,
}

/// A large object as one repository holds it.
pub(crate) struct Holding {
    pub(crate) object: Object,
    pub(crate) pushed_at: u64,
    /// The first path that it was committed to in a linear history, if any.
    pub(crate) filename: String,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum RefKind {
    Branch,
    Tag,
}

impl RefKind {
    pub(crate) fn full_name(self, name: &str) -> String {
        format!("refs/{}/{name}", if self == Self::Branch { "heads" } else { "tags" })
    }
}

pub(crate) struct Repository {
    /// Rises with each repository made, and is never reused.
    pub(crate) number: u64,
    pub(crate) name: Name,
    pub(crate) private: bool,
    pub(crate) created_at: u64,
    pub(crate) history: History,
    pub(crate) objects: BTreeMap<String, Box<Holding>>,
}

impl Repository {
    fn linear(&mut self) -> &mut Linear {
        let History::Linear(linear) = &mut self.history else { unreachable!("a checked change") };
        linear
    }

    fn commit(&mut self, branch: String, commit: NewCommit) {
        for (path, file) in &commit.edits {
            if let Some(File::Large { sha256, .. }) = file
                && let Some(holding) = self.objects.get_mut(&**sha256)
                && holding.filename.is_empty()
            {
                holding.filename = path.clone();
            }
        }
        self.linear().commit(branch, commit);
    }
}

/// One line of the journal. It has been checked already, so applying it cannot fail.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Change {
    Create {
        name: Name,
        private: bool,
        initial: Option<NewCommit>,
    },
    CreateInGit {
        name: Name,
        private: bool,
        date: u64,
    },
    /// Git has recorded a commit or a ref, and the estate has nothing to add.
    MadeInGit,
    Rename {
        repository: u64,
        to: Name,
    },
    Delete {
        repository: u64,
    },
    Hold {
        repository: u64,
        object: Object,
        date: u64,
    },
    /// A generated file that may be uploaded later.
    Expect(Object),
    Commit {
        repository: u64,
        branch: String,
        commit: NewCommit,
    },
    Point {
        repository: u64,
        kind: RefKind,
        name: String,
        target: Option<String>,
    },
}

#[derive(Default)]
pub(crate) struct Estate {
    pub(crate) repositories: BTreeMap<u64, Repository>,
    pub(crate) last_number: u64,
    /// By SHA-256.
    pub(crate) expected: HashMap<String, Object>,
    numbers: HashMap<Name, u64>,
    former_names: HashMap<Name, u64>,
    git_directory: PathBuf,
}

impl Estate {
    pub(crate) fn new(git_directory: PathBuf) -> Self {
        Self { git_directory, ..Self::default() }
    }

    /// Where the next repository will lie, if it is made in git.
    pub(crate) fn next_git_repository(&self) -> Bare {
        Bare::at(self.git_directory.join(format!("{}.git", self.last_number + 1)))
    }

    /// The repository that a name leads to, if it is not the present name of any.
    pub(crate) fn find_by_other_name(&self, name: &Name, any_case: bool) -> Option<&Repository> {
        if self.numbers.contains_key(name) {
            return None;
        }
        let mut names = self.numbers.iter().chain(&self.former_names);
        let number = self.former_names.get(name).or_else(|| {
            let alike = |other: &Name| {
                other.dataset == name.dataset && other.id.eq_ignore_ascii_case(&name.id)
            };
            Some(any_case.then(|| names.find(|(other, _)| alike(other)))??.1)
        });
        self.repositories.get(number?)
    }

    pub(crate) fn find(&self, name: &Name) -> Option<&Repository> {
        self.numbers.get(name).map(|number| &self.repositories[number])
    }

    pub(crate) fn apply(&mut self, change: Change) {
        match change {
            Change::Create { name, private, initial } => {
                let date = initial.as_ref().map_or(0, |initial| initial.heading.date);
                let repository = self.add(name, private, date, History::Linear(Linear::default()));
                if let Some(initial) = initial {
                    repository.commit(MAIN.into(), initial);
                }
            }
            Change::CreateInGit { name, private, date } => {
                self.add(name, private, date, History::Git(self.next_git_repository().into()));
            }
            Change::MadeInGit => {}
            Change::Expect(object) => _ = self.expected.insert(object.sha256.clone(), object),
            Change::Rename { repository, to } => {
                let from = std::mem::replace(&mut self.repository(repository).name, to.clone());
                self.numbers.remove(&from);
                self.former_names.insert(from, repository);
                self.former_names.remove(&to);
                self.numbers.insert(to, repository);
            }
            Change::Delete { repository } => {
                let deleted = self.repositories.remove(&repository).expect("a checked change");
                self.numbers.remove(&deleted.name);
            }
            Change::Hold { repository, object, date } => {
                let holding = Holding { object, pushed_at: date, filename: String::new() };
                let objects = &mut self.repository(repository).objects;
                objects.entry(holding.object.sha256.clone()).or_insert(Box::new(holding));
            }
            Change::Commit { repository, branch, commit } => {
                self.repository(repository).commit(branch, commit);
            }
            Change::Point { repository, kind, name, target } => {
                let refs = &mut self.repository(repository).linear().refs;
                match target {
                    Some(target) => refs.insert((kind, name), target),
                    None => refs.remove(&(kind, name)),
                };
            }
        }
    }

    fn add(
        &mut self,
        name: Name,
        private: bool,
        created_at: u64,
        history: History,
    ) -> &mut Repository {
        self.last_number += 1;
        let (number, objects) = (self.last_number, BTreeMap::new());
        self.former_names.remove(&name);
        self.numbers.insert(name.clone(), number);
        let repository = Repository { number, name, private, created_at, history, objects };
        self.repositories.entry(number).or_insert(repository)
    }

    fn repository(&mut self, number: u64) -> &mut Repository {
        self.repositories.get_mut(&number).expect("a checked change")
    }
}
