//! Writes that a hub must refuse, and what may be wrong with a hub that is tried with them.
//!
//! No replica answers a write. So a commit that cannot be made, since it deletes a file that is not there
//! and names an object that was never uploaded, tells by its refusal whether a branch exists and where it stands.

use std::fmt;

use serde::{Deserialize, Serialize};
use tessera_catalog::{CommitId, RepositoryName};
use tessera_chunking::Sha256;
use tessera_runtime::random;

use crate::marker::{is_checked, new_checked};
use crate::{Absent, Change, Credential, Error, LegacyHub, NewCommit, Result, Write};

const SCRATCH_PREFIX: &str = "tessera-scratch-";

/// What a hub holds against an impossible commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Objection {
    /// It has no such branch.
    Branch,
    /// The branch stands elsewhere.
    Parent,
    /// The commit's files are not there.
    Files,
    /// Its refusal says none of that.
    Other,
    /// Nothing: it has made the commit.
    Nothing,
}

/// Why a hub's answers cannot be relied on. It is stored, so add to the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Flaw {
    /// It makes a commit of absent files, or a branch that exists.
    MakesAnyWrite,
    /// It does not refuse such a commit for its parent first.
    HidesParent,
    /// A read did not show a write that had been acknowledged.
    StaleReads,
}

impl fmt::Display for Flaw {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::MakesAnyWrite => "makes writes that it should refuse",
            Self::HidesParent => "does not check a commit's parent before its files",
            Self::StaleReads => "does not show a write at once",
        })
    }
}

/// Sends an impossible commit with this parent.
pub async fn objection_to(
    hub: &dyn LegacyHub,
    name: &RepositoryName,
    branch: &str,
    parent: CommitId,
) -> Result<Objection> {
    objection_in_name_of(hub, &Credential::Operator, name, branch, parent).await
}

/// Sends one in a user's name. Anything but [`Objection::Other`] shows that the hub had let that user write.
pub async fn objection_to_user(
    hub: &dyn LegacyHub,
    user: &Credential,
    name: &RepositoryName,
) -> Result<Objection> {
    objection_in_name_of(hub, user, name, "main", CommitId::random()).await
}

async fn objection_in_name_of(
    hub: &dyn LegacyHub,
    credential: &Credential,
    name: &RepositoryName,
    branch: &str,
    parent: CommitId,
) -> Result<Objection> {
    let sha256 = Sha256(random());
    let impossible = Write::Commit(NewCommit {
        branch: branch.to_owned(),
        title: "Check where this branch stands".to_owned(),
        message: String::new(),
        parent: Some(parent.to_string()),
        changes: vec![
            Change::DeleteFile { path: format!("{sha256}.absent") },
            Change::Large { path: format!("{sha256}.bin"), sha256, size: Some(1) },
        ],
    });
    match hub.write(credential, name, &impossible).await {
        Err(Error::Refused(refusal)) => match (refusal.status, refusal.absent) {
            (_, Some(Absent::Repository)) => Err(Error::Refused(refusal)),
            (_, Some(Absent::Revision)) => Ok(Objection::Branch),
            // A 404 that names nothing may be how the hub keeps a user out.
            (404, None) if *credential != Credential::Operator => Ok(Objection::Other),
            (412, _) => Ok(Objection::Parent),
            (400 | 404 | 422, _) => Ok(Objection::Files),
            _ => Ok(Objection::Other),
        },
        made => made.map(|_| Objection::Nothing),
    }
}

/// A name, without an owner, that no scratch repository has had.
pub(crate) fn new_scratch() -> String {
    new_checked(SCRATCH_PREFIX)
}

/// Whether this is a repository that Tessera has made only to [try the hub](LegacyHub::try_out), or
/// [a token](LegacyHub::role_in_stand_in).
pub fn is_scratch(name: &RepositoryName) -> bool {
    is_checked(SCRATCH_PREFIX, name.name())
}
