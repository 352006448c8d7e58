//! The names that clients choose: of repositories, refs and paths.
//!
//! Whatever passes here is safe in a URL, a header, a metadata key and a client's file system.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{Error, Result};

const MAX_NAME_BYTES: usize = 96;
/// Stands for the owner of a name that has none. Hubs allow no `--` in a name.
const NO_OWNER: &str = "--";
const MAX_REF_BYTES: usize = 255;
/// The longest path that a commit may give a file.
pub const MAX_PATH_BYTES: usize = 1024;

/// Models and datasets behave alike, but each has its own names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Kind {
    /// Served at `/OWNER/NAME`.
    Model,
    /// Served at `/datasets/OWNER/NAME`.
    Dataset,
}

impl Kind {
    /// Every kind.
    pub const ALL: [Self; 2] = [Self::Model, Self::Dataset];

    /// How API paths spell it.
    pub fn plural(self) -> &'static str {
        match self {
            Self::Model => "models",
            Self::Dataset => "datasets",
        }
    }
}

/// A repository's name, written `models/OWNER/NAME`. Case matters, but see [`Alias`](crate::Alias).
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RepositoryName {
    kind: Kind,
    owner: String,
    name: String,
}

impl RepositoryName {
    /// Checks both parts.
    pub fn new(kind: Kind, owner: &str, name: &str) -> Result<Self> {
        let allowed = |part: &str| {
            (1..=MAX_NAME_BYTES).contains(&part.len())
                && part.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte))
                && !matches!(part, "." | "..")
        };
        if !allowed(owner) || !allowed(name) || name.ends_with(".git") {
            return Err(Error::InvalidName(format!("{owner}/{name}")));
        }
        Ok(Self { kind, owner: owner.to_owned(), name: name.to_owned() })
    }

    /// Reads `OWNER/NAME`, which clients call a repository's id.
    pub fn within(kind: Kind, owner_and_name: &str) -> Result<Self> {
        match owner_and_name.split_once('/') {
            Some((owner, name)) => Self::new(kind, owner, name),
            None => Err(Error::InvalidName(owner_and_name.to_owned())),
        }
    }

    /// A name without an owner, such as `gpt2`. It can only be an [`Alias`](crate::Alias).
    pub fn ownerless(kind: Kind, name: &str) -> Result<Self> {
        Self::new(kind, NO_OWNER, name)
    }

    /// Whether it is from [`Self::ownerless`].
    pub fn is_ownerless(&self) -> bool {
        self.owner == NO_OWNER
    }

    /// Model or dataset.
    pub fn kind(&self) -> Kind {
        self.kind
    }

    /// The user or organisation.
    pub fn owner(&self) -> &str {
        &self.owner
    }

    /// The last part.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// Whether the two differ at most in the case of their letters.
    pub fn is_spelling_of(&self, other: &Self) -> bool {
        self.to_string().eq_ignore_ascii_case(&other.to_string())
    }

    /// `OWNER/NAME`.
    pub fn owner_and_name(&self) -> String {
        format!("{}/{}", self.owner, self.name)
    }
}

impl fmt::Display for RepositoryName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}/{}", self.kind.plural(), self.owner, self.name)
    }
}

/// Reads `models/OWNER/NAME`, `datasets/OWNER/NAME`, or `OWNER/NAME` for a model.
impl FromStr for RepositoryName {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        match text.split('/').collect::<Vec<_>>()[..] {
            ["models", owner, name] | [owner, name] => Self::new(Kind::Model, owner, name),
            ["datasets", owner, name] => Self::new(Kind::Dataset, owner, name),
            _ => Err(Error::InvalidName(text.to_owned())),
        }
    }
}

/// A branch or a tag. Where both have one name, a revision means the branch, unless the
/// repository's [`Conventions`](crate::Conventions) say otherwise.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum RefName {
    /// Moves with each commit.
    Branch(String),
    /// Stays where it was put.
    Tag(String),
    /// A pull request or a converted copy that was imported from a legacy hub, by its full name:
    /// `refs/pr/1` or `refs/convert/parquet`. It can be read, but not made, moved or deleted.
    Other(String),
}

impl RefName {
    /// The default branch of every repository that is made here.
    pub fn main() -> Self {
        Self::Branch("main".to_owned())
    }

    /// The ref with this full name, if it is a pull request or a converted copy.
    pub fn other(full_name: &str) -> Option<Self> {
        let is_other =
            ["refs/pr/", "refs/convert/"].iter().any(|start| full_name.starts_with(start));
        is_other.then(|| Self::Other(full_name.to_owned()))
    }

    /// The ref with this full name in git, where any name is possible. Tessera may be unable to serve it.
    pub fn in_git(full_name: &str) -> Self {
        let branch = full_name.strip_prefix("refs/heads/").map(|it| Self::Branch(it.into()));
        let tag = full_name.strip_prefix("refs/tags/").map(|it| Self::Tag(it.into()));
        branch.or(tag).unwrap_or_else(|| Self::Other(full_name.into()))
    }

    /// The shortest revision that names it.
    pub fn short(&self) -> &str {
        let (Self::Branch(name) | Self::Tag(name) | Self::Other(name)) = self;
        name
    }

    /// Applies git's rules to a new name, and refuses one that a revision would read as
    /// something else: a branch named like a commit would let a pinned revision change.
    pub fn check(&self) -> Result<()> {
        let name = self.short();
        let allowed = name.len() <= MAX_REF_BYTES
            && name.split('/').all(|part| !part.is_empty() && !part.starts_with('.'))
            && !name.chars().any(|letter| letter.is_control() || " ~^:?*[\\".contains(letter))
            && !["..", "@{", ".lock/"].iter().any(|it| name.contains(it))
            && ![".", ".lock"].iter().any(|it| name.ends_with(it))
            && !name.starts_with("refs/heads/")
            && !name.starts_with("refs/tags/")
            && Self::other(name).is_none()
            // Clients take the longer for the id of a commit in git's SHA-256 format.
            && !(matches!(name.len(), 40 | 64) && name.bytes().all(|it| it.is_ascii_hexdigit()));
        if allowed { Ok(()) } else { Err(Error::InvalidRef(name.to_owned())) }
    }

    pub(crate) fn fits_a_key(&self) -> bool {
        self.short().len() <= 4 * MAX_REF_BYTES
    }
}

impl fmt::Display for RefName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Branch(name) => write!(formatter, "refs/heads/{name}"),
            Self::Tag(name) => write!(formatter, "refs/tags/{name}"),
            Self::Other(full_name) => formatter.write_str(full_name),
        }
    }
}

/// Refuses a path that could leave the folder into which a client downloads it.
pub fn check_path(path: &str) -> Result<()> {
    // Windows clients split at backslashes too.
    let parts = || path.split(['/', '\\']);
    let reason = if path.len() > MAX_PATH_BYTES {
        "it is longer than 1,024 bytes"
    } else if path.chars().any(char::is_control) {
        "it holds a control character"
    } else if parts().any(str::is_empty) {
        "it is empty, or starts, ends or continues with a stray `/`"
    } else if parts().any(|part| matches!(part, "." | "..")) {
        "it holds `.` or `..`"
    } else if parts().any(|part| part.eq_ignore_ascii_case(".git")) {
        "`.git` is reserved"
    } else {
        return Ok(());
    };
    Err(Error::InvalidPath { path: path.chars().take(200).collect(), reason })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn paths_that_escape_a_folder_are_refused() {
        for path in ["", "/a", "a/", "a//b", "..", "a/../b", "./a", "a\\..\\b", ".GIT/x", "a\0"] {
            assert!(check_path(path).is_err(), "{path:?}");
        }
        for path in ["a", "a..b", ".gitattributes", "déjà vu/100% #1?.bin", "...", "a\\b"] {
            assert!(check_path(path).is_ok(), "{path:?}");
        }
    }

    #[test]
    fn a_ref_cannot_shadow_a_commit_or_another_ref() {
        for name in ["", "a..b", "a b", "a/", "refs/tags/v1", &"a".repeat(40), &"a".repeat(64)] {
            assert!(RefName::Branch(name.to_owned()).check().is_err(), "{name:?}");
        }
        assert!(RefName::Branch("runs/2027-01.b".to_owned()).check().is_ok());
    }

    #[test]
    fn a_name_reads_back_from_its_text() {
        let name = RepositoryName::new(Kind::Dataset, "a-b", "c.d").unwrap();
        assert_eq!(name.to_string().parse::<RepositoryName>().unwrap(), name);
        for text in ["a", "a/..", "a/b.git", "spaces/a/b", "a/b c", "/b"] {
            assert!(text.parse::<RepositoryName>().is_err(), "{text:?}");
        }
    }
}
