//! The names of repositories and of the paths in them.

use std::fmt;
use std::str::FromStr;

use crate::{Error, Result};

/// A repository, written `OWNER/NAME` or `datasets/OWNER/NAME`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Repository {
    pub(crate) is_dataset: bool,
    pub(crate) owner: String,
    pub(crate) name: String,
}

impl Repository {
    /// Its name, without its owner.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// The segments under which the hub's API has it.
    pub(crate) fn api_segments(&self) -> Vec<&str> {
        vec!["api", if self.is_dataset { "datasets" } else { "models" }, &self.owner, &self.name]
    }

    /// The segments under which its files are.
    pub(crate) fn web_segments(&self) -> Vec<&str> {
        self.is_dataset
            .then_some("datasets")
            .into_iter()
            .chain([&*self.owner, &self.name])
            .collect()
    }
}

impl FromStr for Repository {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (is_dataset, owner, name) = match text.split('/').collect::<Vec<_>>()[..] {
            _ if check_path(text).is_err() => return Err(Error::Name(text.to_owned())),
            [owner, name] | ["models", owner, name] => (false, owner, name),
            ["datasets", owner, name] => (true, owner, name),
            _ => return Err(Error::Name(text.to_owned())),
        };
        Ok(Self { is_dataset, owner: owner.to_owned(), name: name.to_owned() })
    }
}

impl fmt::Display for Repository {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.web_segments().join("/"))
    }
}

/// Refuses a path that could lead out of the folder to which it is joined.
pub(crate) fn check_path(path: &str) -> Result<()> {
    let is_plain = path.split('/').all(|part| !matches!(part, "" | "." | ".."));
    is_plain.then_some(()).ok_or_else(|| Error::Path(path.to_owned()))
}

/// A path as a user typed it, without a leading `./`. The top folder, `.`, becomes empty.
pub(crate) fn from_top(path: &str) -> &str {
    if path == "." { "" } else { path.strip_prefix("./").unwrap_or(path) }
}

/// Refuses a path in Git's own folder, whose files name commands for Git to run. It covers the
/// spellings that the disks of macOS and Windows take for `.git`, as Git does.
pub(crate) fn check_outside_git(path: &str) -> Result<()> {
    let is_unseen = |letter| matches!(letter, '\u{200c}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{206a}'..='\u{206f}' | '\u{feff}');
    let is_gits = path.replace(is_unseen, "").to_lowercase().split(['/', '\\']).any(|part| {
        let name = part.split_once(':').map_or(part, |(name, _stream)| name);
        matches!(name.trim_end_matches(['.', ' ']), ".git" | "git~1")
    });
    if is_gits { Err(Error::InsideGit(path.to_owned())) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_come_back_as_they_were_written() {
        for text in ["alice/llama", "datasets/alice/words"] {
            assert_eq!(text.parse::<Repository>().unwrap().to_string(), text);
        }
        for text in ["llama", "alice/", "spaces/alice/demo", "../llama", ""] {
            assert!(text.parse::<Repository>().is_err(), "{text}");
        }
    }

    #[test]
    fn no_path_leads_out_of_its_folder() {
        for path in ["/etc/passwd", "../a", "a/../../b", "a//b", "", "."] {
            assert!(check_path(path).is_err(), "{path}");
        }
        assert!(check_path("a/..b/.c").is_ok());
    }

    #[test]
    fn no_spelling_of_gits_folder_passes() {
        for path in [".git", "a/.GIT/b", ".git. /a", "GIT~1/a", ".g\u{200c}it/a", ".git::$X/a"] {
            assert!(check_outside_git(path).is_err(), "{path}");
        }
        for path in [".gitattributes", ".github/a", "a.git/b", "git"] {
            assert!(check_outside_git(path).is_ok(), "{path}");
        }
    }
}
