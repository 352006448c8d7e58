//! The rules of access, all of them.
//!
//! Anyone may read a public repository. Reading a private one, or writing to any, takes a token
//! whose user owns it or belongs to the organisation that does, and whose scope covers it.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessera_runtime::Timestamp;

use crate::account::check_name;
use crate::{Error, Result, Token, TokenId};

/// What someone wants to do, or may do. Writing includes reading.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Access {
    /// List and download.
    Read,
    /// Upload, commit, create and delete.
    Write,
}

/// How much of its user's rights a token has. It never has more than the user.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scope {
    /// The most that it may do.
    pub access: Access,
    /// Where it may do so. Empty means wherever the user may.
    pub limits: Vec<Limit>,
    /// When it stops working.
    pub expires: Option<Timestamp>,
}

impl Scope {
    /// All of the user's rights, for ever.
    pub fn everything() -> Self {
        Self { access: Access::Write, limits: Vec::new(), expires: None }
    }
}

/// One account, written `OWNER`, or one repository, written `models/OWNER/NAME`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limit(String);

impl FromStr for Limit {
    type Err = Error;

    /// `OWNER/NAME` is a model.
    fn from_str(text: &str) -> Result<Self> {
        match text.split('/').collect::<Vec<_>>()[..] {
            [owner] | ["models" | "datasets", owner, _] if check_name(owner).is_ok() => {
                Ok(Self(text.to_owned()))
            }
            [owner, _] if check_name(owner).is_ok() => Ok(Self(format!("models/{text}"))),
            _ => Err(Error::InvalidLimit(text.to_owned())),
        }
    }
}

impl fmt::Display for Limit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.0)
    }
}

/// Whoever sent a request. Clones are cheap.
#[derive(Clone)]
pub struct Caller {
    pub(crate) who: Who,
    pub(crate) secret: Option<Arc<str>>,
}

impl fmt::Debug for Caller {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} with token {}", self.name(), self.token_id())
    }
}

#[derive(Clone, Debug)]
pub(crate) enum Who {
    Anonymous,
    Operator(TokenId),
    User(Arc<Member>),
}

#[derive(Debug)]
pub(crate) struct Member {
    pub(crate) token: Token,
    pub(crate) organisations: BTreeSet<String>,
}

impl Caller {
    /// Someone without a valid token.
    pub fn anonymous() -> Self {
        Self { who: Who::Anonymous, secret: None }
    }

    /// Whether they showed no valid token.
    pub fn is_anonymous(&self) -> bool {
        matches!(self.who, Who::Anonymous)
    }

    /// Whether they showed an operator's token.
    pub fn is_operator(&self) -> bool {
        matches!(self.who, Who::Operator(_))
    }

    /// The token that they showed, or [`TokenId::ANONYMOUS`].
    pub fn token_id(&self) -> TokenId {
        match &self.who {
            Who::Anonymous => TokenId::ANONYMOUS,
            Who::Operator(id) => *id,
            Who::User(member) => member.token.id(),
        }
    }

    /// The token's text, if it came with this very request.
    pub fn secret(&self) -> Option<&str> {
        self.secret.as_deref()
    }

    /// The record of a user's token.
    pub fn token(&self) -> Option<&Token> {
        self.member().map(|member| &member.token)
    }

    /// The name under which their commits appear.
    pub fn name(&self) -> &str {
        match &self.who {
            Who::Anonymous => "anonymous",
            Who::Operator(_) => "operator",
            Who::User(member) => &member.token.user,
        }
    }

    /// The organisations to which they belong.
    pub fn organisations(&self) -> impl Iterator<Item = &str> {
        self.member().into_iter().flat_map(|member| &member.organisations).map(String::as_str)
    }

    /// Whether they may read `repository`, written `models/OWNER/NAME`.
    pub fn may_read(&self, repository: &str, private: bool) -> bool {
        !private || self.holds(Access::Read, repository)
    }

    /// Whether they may create, change or delete `repository`, written `models/OWNER/NAME`.
    pub fn may_write(&self, repository: &str) -> bool {
        self.holds(Access::Write, repository)
    }

    fn holds(&self, access: Access, repository: &str) -> bool {
        let (Some(member), Some(owner)) = (self.member(), repository.split('/').nth(1)) else {
            return self.is_operator();
        };
        let Scope { access: most, limits, .. } = &member.token.scope;
        (member.token.user == owner || member.organisations.contains(owner))
            && access <= *most
            && (limits.is_empty()
                || limits.iter().any(|limit| limit.0 == owner || limit.0 == repository))
    }

    fn member(&self) -> Option<&Member> {
        match &self.who {
            Who::User(member) => Some(member),
            Who::Anonymous | Who::Operator(_) => None,
        }
    }
}
