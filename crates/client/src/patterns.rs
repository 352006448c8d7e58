//! Chooses paths by patterns, as `hf` does.

use std::path::Path;
use std::str::FromStr;

use globset::{Glob, GlobMatcher};

use crate::{Error, Result};

/// A pattern for a whole path. `*` also matches slashes, and `logs/` means all that is in that folder.
#[derive(Clone, Debug)]
pub struct Pattern(GlobMatcher);

impl FromStr for Pattern {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let refuse = |reason: String| Error::Pattern { text: text.to_owned(), reason };
        let relative = text.strip_prefix("./").unwrap_or(text);
        // `"$UNSET/"` must not come to mean everything, nor an exclusion silently match nothing.
        if relative.is_empty() || relative.starts_with('/') {
            return Err(refuse("it must be a relative path".to_owned()));
        }
        let rest = if relative.ends_with('/') { "*" } else { "" };
        let glob = Glob::new(&format!("{relative}{rest}"));
        Ok(Self(glob.map_err(|error| refuse(error.kind().to_string()))?.compile_matcher()))
    }
}

impl Pattern {
    pub(crate) fn matches(&self, path: impl AsRef<Path>) -> bool {
        self.0.is_match(path)
    }

    /// It goes by what comes before the first wildcard. `folder` ends in a slash.
    fn may_match_below(&self, folder: &str) -> bool {
        let text = self.0.glob().glob();
        let start = text.split(['*', '?', '[', '{', '\\']).next().unwrap_or(text);
        start.starts_with(folder) || start != text && folder.starts_with(start)
    }
}

/// Which files a transfer covers. By default it is all of them.
#[derive(Clone, Debug, Default)]
pub struct Filter {
    /// If there are any, a file must match one of these.
    pub include: Vec<Pattern>,
    /// A file must match none of these.
    pub exclude: Vec<Pattern>,
}

impl Filter {
    pub(crate) fn is_empty(&self) -> bool {
        self.include.is_empty() && self.exclude.is_empty()
    }

    pub(crate) fn covers(&self, path: impl AsRef<Path>) -> bool {
        let is_included = self.include.iter().any(|pattern| pattern.matches(&path));
        (is_included || self.include.is_empty()) && !self.excludes(path)
    }

    /// Whether it may cover a file in this folder, whose contents are unknown.
    pub(crate) fn may_cover_below(&self, folder: &Path) -> bool {
        let folder = folder.join("");
        let is_included =
            self.include.iter().any(|it| it.may_match_below(&folder.to_string_lossy()));
        (is_included || self.include.is_empty()) && !self.excludes(folder)
    }

    pub(crate) fn excludes(&self, path: impl AsRef<Path>) -> bool {
        self.exclude.iter().any(|pattern| pattern.matches(&path))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pattern_matches_whole_paths_in_any_folder() {
        let matches = |pattern: &str, path| pattern.parse::<Pattern>().unwrap().matches(path);
        assert!(matches("*.log", "a/b/.c.log") && !matches("*.log", "a.log/b"));
        assert!(matches("./logs/", "logs/a/b") && !matches("logs/", "a/logs/b"));
        assert!(matches("step-[12]?/*", "step-10/a") && !matches("a", "b/a") && !matches("a", "A"));
        for text in ["", "/", "./", "/a", "a["] {
            assert!(text.parse::<Pattern>().is_err(), "{text}");
        }
    }
}
