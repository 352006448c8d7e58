//! The legacy tokens that the operator has let into a repository that was salvaged or recovered.
//!
//! The legacy hub cannot be asked about such a repository, so no right in it is inferred.

use std::collections::BTreeMap;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{Access, Error, Result, TokenId};

/// Every request reads a repository's grants, so they are few.
pub(crate) const MOST_GRANTS: usize = 256;

/// What one token is to be allowed. It is written `ID`, `ID:read` or `ID:none`.
#[derive(Clone, Copy, Debug)]
pub struct Grant {
    /// The token.
    pub token: TokenId,
    /// The most that it may do.
    pub access: Option<Access>,
}

impl FromStr for Grant {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (id, access) = text.split_once(':').unwrap_or((text, "write"));
        let access = match access.trim() {
            "write" => Some(Access::Write),
            "read" => Some(Access::Read),
            "none" => None,
            _ => return Err(Error::InvalidGrant),
        };
        Ok(Self { token: id.trim().parse()?, access })
    }
}

/// The highest access that each legacy token is allowed in one repository.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grants(BTreeMap<TokenId, Access>);

impl Grants {
    /// What this token has been granted.
    pub fn of(&self, token: TokenId) -> Option<Access> {
        self.0.get(&token).copied()
    }

    /// These grants after some `changes`, unless that leaves too many.
    pub fn with(mut self, changes: &[Grant]) -> Result<Self> {
        for Grant { token, access } in changes {
            match access {
                Some(access) => self.0.insert(*token, *access),
                None => self.0.remove(token),
            };
        }
        (self.0.len() <= MOST_GRANTS).then_some(self).ok_or(Error::TooManyGrants)
    }
}
