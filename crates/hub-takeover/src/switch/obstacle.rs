//! The reasons for which a hub's repository may not switch, or pass `verify`, and what a waiver of each means.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use tessera_migration::{Extent, Waivable};

use crate::Error;

/// One thing that stands in a repository's way.
pub type Obstacle = tessera_migration::Obstacle<Reason>;

/// That the hub denies the repository with this id.
pub(crate) fn denial_of(legacy_id: &str, detail: impl Into<String>) -> Obstacle {
    Obstacle { legacy_id: Some(legacy_id.to_owned()), ..Obstacle::new(Reason::Denied, detail) }
}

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
    /// The operator's token may not write to the repository, which may only mean that nobody may.
    Closed,
    /// Nothing shows that `TESSERA_LEGACY_TOKEN` is an operator's, and so sees every repository.
    Unproved,
    /// A branch or tag has a name by which Tessera could not serve it.
    RefName,
    /// An inline file has a path that cannot safely be put in a URL.
    FileName,
    /// Several branches could be the default, and the legacy hub does not say which is.
    DefaultBranch,
    /// The legacy hub lists a tag, a pull request or a converted copy, and shows no commit for it.
    BrokenRef,
    /// The repository has a name by which Tessera could not serve it.
    RepositoryName,
    /// The repository is a space, and Tessera holds only models and datasets.
    Space,
    /// The legacy hub denies, or does not list, a repository that it had.
    Denied,
    /// The operator's inventory, or a listing since `start`, names a repository that workers
    /// never found on the legacy hub.
    NotFound,
    /// A ref vanished or moved back, and no write through a gateway explains it.
    WentBackwards,
    /// A file was purged through a gateway, and a later commit on the legacy hub has it.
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
    /// A commit's message is too long for a record.
    LongMessage,
    /// A commit has a path that is too long for a tree.
    LongPath,
    /// The legacy hub has lost a large file, or gives wrong bytes for it.
    MissingFile,
    /// Nothing is blocked for this, since git is served. Operators' scripts may still waive it.
    Git,
    /// A ref under `refs/replace/` may hide commits from the hub's log, and git does not say which.
    ReplacedCommit,
    /// The legacy hub speaks git, and does not give the repository's objects.
    GitObjects,
    /// The repository is in git's SHA-256 format.
    Sha256Format,
    /// The legacy hub has failed its trial, or cannot be tried.
    UnfitHub,
}

impl Reason {
    /// Every reason.
    pub const ALL: &[Self] = &[
        Self::Gated,
        Self::PullRequests,
        Self::ConvertRefs,
        Self::Closed,
        Self::Unproved,
        Self::RefName,
        Self::FileName,
        Self::DefaultBranch,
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
        Self::LongMessage,
        Self::LongPath,
        Self::MissingFile,
        Self::Git,
        Self::GitObjects,
        Self::Sha256Format,
        Self::ReplacedCommit,
        Self::UnfitHub,
    ];

    /// How commands and reports spell it. Waivers are stored under this, so it never changes.
    pub fn name(self) -> &'static str {
        self.terms().0
    }

    /// What the operator agrees to by waiving it.
    pub fn consequence(self) -> &'static str {
        self.terms().2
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
            Self::Closed => (
                "closed",
                AnyRepositories,
                "it is taken to be closed, and can be written to in Tessera",
            ),
            Self::Unproved => {
                ("unproved", OneRepository, "whatever that token does not see is left behind")
            }
            Self::RefName => {
                ("ref-name", OneRepository, "such refs can be read only by their commit ids")
            }
            Self::FileName => ("file-name", OneRepository, "such files are left behind"),
            Self::DefaultBranch => {
                ("default-branch", AnyRepositories, "our guess becomes the default")
            }
            Self::BrokenRef => ("broken-ref", OneRepository, "such refs are left behind"),
            Self::RepositoryName => {
                ("repository-name", OneRepository, "the repository is left behind")
            }
            Self::Space => ("space", AnyRepositories, "the space is left behind"),
            Self::Denied => {
                ("denied", OneRepository, "our copy is no longer compared with the legacy hub's")
            }
            Self::NotFound => ("not-found", OneRepository, "it is taken to be deleted"),
            Self::WentBackwards => {
                ("went-backwards", AsShown, "the legacy hub's present refs are accepted")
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
            Self::LongMessage => {
                ("long-message", AnyRepositories, "such messages lose their middles")
            }
            Self::MissingFile => ("missing-file", AsShown, "only the named files are left behind"),
            Self::Git => ("git", AnyRepositories, "nothing changes, since git goes on working"),
            Self::GitObjects => (
                "git-objects",
                AnyRepositories,
                "git gets other ids for its commits, without their signatures, links, modes and submodules",
            ),
            Self::Sha256Format => {
                ("sha256-format", AnyRepositories, "the repository is left behind")
            }
            Self::ReplacedCommit => (
                "replaced-commit",
                OneRepository,
                "any commits that such refs hide are left behind",
            ),
            Self::UnfitHub => {
                ("unfit-hub", AnyRepositories, "the legacy hub's reads are taken to be fresh")
            }
            Self::LongPath => {
                ("long-path", OneRepository, "such paths are left out of its commits")
            }
        }
    }
}

impl Waivable for Reason {
    fn name(self) -> &'static str {
        self.name()
    }

    fn consequence(self) -> &'static str {
        self.consequence()
    }

    fn extent(self) -> Extent {
        self.terms().1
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
