//! Why a repository may not switch, or pass `verify`, until something changes or the operator agrees.
//!
//! An obstacle is never stored. A worker that finds one fails its job with it, so `migrate status`
//! shows it and the job is tried again later. The obstacle clears by itself when a later attempt no
//! longer finds it. Only the operator's waivers are stored (`waiver.rs`).

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::Error;

/// A kind of obstacle. Its name is what the operator gives to `tessera migrate waive`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Reason {
    /// The legacy hub lets only approved users read the repository, and Tessera has no such rule.
    Gated,
    /// The repository has `refs/pr/*`, which can only be read here.
    PullRequests,
    /// The repository has `refs/convert/*`, which nothing refreshes here.
    ConvertRefs,
    /// A branch or tag has a name by which Tessera could not serve it.
    RefName,
    /// The legacy hub lists a tag, a pull request or a converted copy, and shows no commit for it.
    BrokenRef,
    /// The repository has a name by which Tessera could not serve it.
    RepositoryName,
    /// The repository is a space, and Tessera holds only models and datasets.
    Space,
    /// The legacy hub denies, or does not list, a repository that it had.
    Denied,
    /// The operator's inventory, or the listing that `start` saw, names a repository that workers
    /// never found on the legacy hub.
    NotFound,
    /// A ref vanished or moved back, and no write through a gateway explains it.
    WentBackwards,
    /// A file was purged through a gateway, and then pushed to the legacy hub directly.
    PushedAfterPurge,
    /// The legacy hub gives some token rights in the repository that Tessera cannot express.
    UnknownRights,
    /// An imported commit has a file that the legacy hub does not list for it, or lists otherwise.
    FilesDiffer,
    /// An imported ref lists other commits than it does on the legacy hub.
    HistoryDiffers,
    /// A repository that was made here has the name of one on the legacy hub.
    Shadowed,
    /// A gateway has served a commit by its id, and no ref reaches that commit.
    PinnedCommit,
    /// The repository has been made private on the legacy hub since it switched, and is public here.
    Hidden,
}

/// How much one waiver can cover.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Extent {
    /// The obstacles that were being shown when it was given, and no later ones.
    AsShown,
    /// Every obstacle of its reason in one repository.
    OneRepository,
    /// The same in one repository, or in all of them.
    AnyRepositories,
}

impl Reason {
    /// Every reason.
    pub const ALL: &[Self] = &[
        Self::Gated,
        Self::PullRequests,
        Self::ConvertRefs,
        Self::RefName,
        Self::BrokenRef,
        Self::RepositoryName,
        Self::Space,
        Self::Denied,
        Self::NotFound,
        Self::WentBackwards,
        Self::PushedAfterPurge,
        Self::UnknownRights,
        Self::FilesDiffer,
        Self::HistoryDiffers,
        Self::Shadowed,
        Self::PinnedCommit,
        Self::Hidden,
    ];

    /// How commands and reports spell it. Waivers are stored under this, so it never changes.
    pub fn name(self) -> &'static str {
        self.terms().0
    }

    /// What the operator agrees to by waiving it.
    pub fn consequence(self) -> &'static str {
        self.terms().2
    }

    pub(crate) fn extent(self) -> Extent {
        self.terms().1
    }

    fn terms(self) -> (&'static str, Extent, &'static str) {
        use Extent::{AnyRepositories, AsShown, OneRepository};
        match self {
            Self::Gated => ("gated", AnyRepositories, "the repository becomes private"),
            Self::PullRequests => {
                ("pull-requests", AnyRepositories, "its pull requests can only be read")
            }
            Self::ConvertRefs => {
                ("convert-refs", AnyRepositories, "its converted copies stay as they are")
            }
            Self::RefName => {
                ("ref-name", OneRepository, "such refs can be read only by their commit ids")
            }
            Self::BrokenRef => ("broken-ref", OneRepository, "such refs are left behind"),
            Self::RepositoryName => {
                ("repository-name", OneRepository, "the repository is left behind")
            }
            Self::Space => ("space", AnyRepositories, "the space is left behind"),
            Self::Denied => {
                ("denied", OneRepository, "our copy is no longer compared with the legacy hub's")
            }
            Self::NotFound => ("not-found", OneRepository, "the repository is taken to be deleted"),
            Self::WentBackwards => {
                ("went-backwards", AsShown, "the legacy hub's present refs are believed")
            }
            Self::PushedAfterPurge => ("pushed-after-purge", AsShown, "the file stays purged"),
            Self::UnknownRights => {
                ("unknown-rights", AnyRepositories, "such tokens lose their rights in it")
            }
            Self::FilesDiffer => (
                "files-differ",
                OneRepository,
                "`verify` gives such commits the legacy hub's files",
            ),
            Self::HistoryDiffers => (
                "history-differs",
                OneRepository,
                "commits that our list lacks are read only by their ids",
            ),
            Self::Shadowed => ("shadowed", OneRepository, "the legacy repository is left behind"),
            Self::PinnedCommit => {
                ("pinned-commit", AnyRepositories, "such commits are left behind")
            }
            Self::Hidden => ("hidden", OneRepository, "the repository stays public"),
        }
    }
}

impl fmt::Display for Reason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.name())
    }
}

impl FromStr for Reason {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        Self::ALL.iter().copied().find(|reason| reason.name() == text).ok_or_else(|| {
            let names = Vec::from_iter(Self::ALL.iter().map(|reason| reason.name())).join(", ");
            Error::BadWaiver(format!("{text:?} is not a reason: give one of {names}"))
        })
    }
}

/// One thing that stands in a repository's way.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Obstacle {
    pub(crate) reason: Reason,
    /// What was found. The same cause must always give the same words.
    pub(crate) detail: String,
}

impl Obstacle {
    pub(crate) fn new(reason: Reason, detail: impl Into<String>) -> Self {
        Self { reason, detail: detail.into() }
    }
}

impl fmt::Display for Obstacle {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { reason, detail } = self;
        write!(formatter, "{reason}: {detail} (with `tessera migrate waive`, ")?;
        write!(formatter, "{})", reason.consequence())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reason_reads_back_from_its_name() {
        for reason in Reason::ALL {
            assert_eq!(reason.name().parse::<Reason>().unwrap(), *reason);
        }
    }
}
