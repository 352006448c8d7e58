//! Who is calling, and what they may see and write.

use std::collections::{BTreeSet, HashMap};
use std::str::FromStr;
use std::sync::Arc;

use anyhow::Context;
use axum::http::{HeaderMap, StatusCode, header};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;

use crate::Options;
use crate::estate::{Estate, Name, Repository};
use crate::refusal::Refusal;

/// A user, written `NAME:TOKEN[:ORG,...]`.
#[derive(Debug, Clone)]
pub struct User {
    /// Also the owner of the user's own repositories.
    pub name: String,
    /// The user's secret.
    pub token: String,
    /// The user writes these owners' repositories too.
    pub organisations: Vec<String>,
}

impl FromStr for User {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (name, rest) = text.split_once(':').context("write a user as NAME:TOKEN[:ORG,...]")?;
        let (token, organisations) = rest.split_once(':').unwrap_or((rest, ""));
        let organisations = organisations.split_terminator(',').map(String::from).collect();
        Ok(Self { name: name.into(), token: token.into(), organisations })
    }
}

/// Callers by token.
pub(crate) struct Users(HashMap<String, Caller>);

impl Users {
    pub(crate) fn load(options: &Options) -> anyhow::Result<Self> {
        let mut users = options.users.clone();
        if let Some(path) = &options.users_file {
            let text =
                std::fs::read_to_string(path).context(format!("reading {}", path.display()))?;
            for line in text.split_whitespace() {
                users.push(line.parse()?);
            }
        }
        let callers = users.into_iter().map(|user| {
            let of = |key: &str, pairs: &[String]| {
                let values = pairs.iter().filter_map(|it| it.strip_prefix(key)?.strip_prefix(':'));
                values.map(String::from).collect()
            };
            let terms = Terms {
                reads_only: options.read_only_tokens.contains(&user.token),
                reads_only_in: of(&user.name, &options.reading_members),
                only_in: of(&user.token, &options.narrow_tokens),
                guest_in: of(&user.name, &options.guests),
            };
            (user.token.clone(), Caller::User { user: user.into(), terms: terms.into() })
        });
        let operator = (options.operator_token.clone(), Caller::Operator);
        Ok(Self(callers.chain([operator]).collect()))
    }

    pub(crate) fn members(&self, organisation: &str) -> BTreeSet<String> {
        let members =
            self.0.values().filter(|it| it.organisations().iter().any(|it| it == organisation));
        members.filter_map(|it| it.name().ok().map(String::from)).collect()
    }

    /// An unknown token counts as none.
    pub(crate) fn identify(&self, headers: &HeaderMap) -> Caller {
        token(headers).and_then(|token| self.0.get(&token)).cloned().unwrap_or(Caller::Anonymous)
    }
}

fn token(headers: &HeaderMap) -> Option<String> {
    match headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')? {
        ("Bearer", token) => Some(token.into()),
        ("Basic", encoded) => {
            let credentials = String::from_utf8(BASE64_STANDARD.decode(encoded).ok()?).ok()?;
            Some(credentials.split_once(':')?.1.into())
        }
        _ => None,
    }
}

/// How a token's rights differ from those that `whoami` suggests.
pub(crate) struct Terms {
    reads_only: bool,
    /// Organisations.
    reads_only_in: Vec<String>,
    /// Repositories. Empty means all.
    only_in: Vec<String>,
    /// Repositories.
    guest_in: Vec<String>,
}

#[derive(Clone)]
pub(crate) enum Caller {
    Anonymous,
    User { user: Arc<User>, terms: Arc<Terms> },
    Operator,
}

impl Caller {
    pub(crate) fn name(&self) -> Result<&str, Refusal> {
        match self {
            Self::Anonymous => Err(Refusal::new(StatusCode::UNAUTHORIZED, "Invalid credentials")),
            Self::User { user, .. } => Ok(&user.name),
            Self::Operator => Ok("operator"),
        }
    }

    pub(crate) fn organisations(&self) -> &[String] {
        if let Self::User { user, .. } = self { &user.organisations } else { &[] }
    }

    fn acts_for(&self, owner: &str) -> bool {
        matches!(self, Self::Operator)
            || self.name().is_ok_and(|name| name == owner)
            || self.organisations().iter().any(|name| name == owner)
    }

    pub(crate) fn require_acting_for(&self, owner: &str) -> Result<(), Refusal> {
        let name = self.name()?;
        let reads_only =
            self.has(|terms| terms.reads_only || terms.reads_only_in.iter().any(|it| it == owner));
        (self.acts_for(owner) && !reads_only).then_some(()).ok_or_else(|| {
            Refusal::new(StatusCode::FORBIDDEN, format!("{name} may not write under {owner}"))
        })
    }

    pub(crate) fn sees(&self, repository: &Repository) -> bool {
        !repository.private || self.is_let_into(&repository.name)
    }

    /// Refuses to give the files of a gated repository to anyone but its owners and guests.
    pub(crate) fn pass_gate(&self, options: &Options, name: &Name) -> Result<(), Refusal> {
        if options.gated.contains(&name.id) && !self.is_let_into(name) {
            let message = format!("{} has not been granted access", self.name()?);
            return Err(Refusal::new(StatusCode::FORBIDDEN, message));
        }
        Ok(())
    }

    fn is_let_into(&self, name: &Name) -> bool {
        self.acts_for(name.owner()) && self.covers(name)
            || self.has(|terms| terms.guest_in.contains(&name.id))
    }

    fn covers(&self, name: &Name) -> bool {
        !self.has(|terms| !terms.only_in.is_empty() && !terms.only_in.contains(&name.id))
    }

    fn has(&self, condition: impl Fn(&Terms) -> bool) -> bool {
        matches!(self, Self::User { terms, .. } if condition(terms))
    }

    /// A repository that is not the caller's to see looks like one that is missing.
    pub(crate) fn readable<'a>(
        &self,
        estate: &'a Estate,
        name: &Name,
    ) -> Result<&'a Repository, Refusal> {
        estate.find(name).filter(|repository| self.sees(repository)).ok_or_else(|| {
            let status = self.name().map_or(StatusCode::UNAUTHORIZED, |_| StatusCode::NOT_FOUND);
            Refusal::no_repository(status)
        })
    }

    pub(crate) fn writable<'a>(
        &self,
        estate: &'a Estate,
        name: &Name,
    ) -> Result<&'a Repository, Refusal> {
        let repository = self.readable(estate, name)?;
        self.require_acting_for(name.owner())?;
        if !self.covers(name) {
            return Err(Refusal::new(
                StatusCode::FORBIDDEN,
                "This token is for another repository",
            ));
        }
        Ok(repository)
    }
}
