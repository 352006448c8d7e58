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
}
