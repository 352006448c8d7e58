//! A hub with the rights that real ones have: roles, narrow and expiring tokens, guests, exceptions and archives.
//!
//! It judges each request itself, and has a plain hub behind it do the work in the operator's name.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Result;
use axum::Json;
use axum::http::header::AUTHORIZATION;
use axum::http::{Method, StatusCode};
use axum::response::{IntoResponse, Response};
use lab_cluster::LEGACY_TOKEN;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tessera_accounts::Access;

use crate::front::Asked;

pub(super) const ORGANISATION: &str = "lab";

/// What one token may do. Its text is `hf_` and its user's name.
#[derive(Clone, Debug, Default)]
pub(super) struct Terms {
    /// In the organisation.
    pub(super) role: Option<Access>,
    pub(super) reads_only: bool,
    /// The only repositories in which it works.
    pub(super) only_in: Option<BTreeSet<String>>,
    /// Where its user has more or less than their role gives.
    pub(super) exceptions: BTreeMap<String, Option<Access>>,
    /// Its `expiresAt`.
    pub(super) end: Value,
    pub(super) has_expired: bool,
}

#[derive(Debug, Default)]
pub(super) struct Policy {
    pub(super) users: BTreeMap<String, Terms>,
    pub(super) archived: BTreeSet<String>,
    /// Whether `whoami` states roles.
    pub(super) states_roles: bool,
}

/// Only names that end so are public.
pub(super) fn is_public(id: &str) -> bool {
    id.ends_with("open")
}

impl Policy {
    fn access(&self, user: Option<&str>, id: &str) -> Option<Access> {
        let anybodys = is_public(id).then_some(Access::Read);
        let Some((user, terms)) = user.and_then(|it| self.users.get_key_value(it)) else {
            return anybodys;
        };
        let by_role = match id.split('/').next() {
            Some(ORGANISATION) => terms.role,
            owner => (owner == Some(user)).then_some(Access::Write),
        };
        let users = terms.exceptions.get(id).copied().unwrap_or(by_role);
        let is_covered = terms.only_in.as_ref().is_none_or(|only| only.contains(id));
        let most = if terms.reads_only { Access::Read } else { Access::Write };
        users.filter(|_| is_covered).min(Some(most)).max(anybodys)
    }

    /// Whether a user could write there, if it were not archived.
    pub(super) fn would_let_write(&self, user: &str, id: &str) -> bool {
        !self.users[user].has_expired && self.access(Some(user), id) == Some(Access::Write)
    }

    fn whoami(&self, user: &str) -> Value {
        let terms = &self.users[user];
        let membership = |role| match self.states_roles {
            true => json!({ "name": ORGANISATION, "roleInOrg": role }),
            false => json!({ "name": ORGANISATION }),
        };
        let orgs = Vec::from_iter(terms.role.map(membership));
        json!({ "name": user, "orgs": orgs, "auth": { "expiresAt": terms.end } })
    }
}

/// The repository that a request is about, and the access that it takes.
fn subject(asked: &Asked) -> Option<(String, Access)> {
    let (path, body) = (asked.path(), serde_json::from_slice(&asked.body).unwrap_or(Value::Null));
    let parts = Vec::from_iter(path.split('/').skip(1));
    let (owner, name, route) = match parts[..] {
        ["api", "repos", _] => (body["organization"].as_str()?, body["name"].as_str()?, ""),
        ["api", "models" | "datasets", owner, name] => (owner, name, ""),
        ["api", "models" | "datasets", owner, name, route, ..] => (owner, name, route),
        ["api" | "storage", ..] => return None,
        ["datasets", owner, name, route, ..] | [owner, name, route, ..] => {
            (owner, name.trim_end_matches(".git"), route)
        }
        _ => return None,
    };
    let only_asks =
        asked.head.method.is_safe() || route == "paths-info" || body["operation"] == "download";
    Some((format!("{owner}/{name}"), if only_asks { Access::Read } else { Access::Write }))
}

fn refusal(status: StatusCode) -> Result<Response> {
    let code = if status == StatusCode::FORBIDDEN { "" } else { "RepoNotFound" };
    Ok((status, [("x-error-code", code)], Json(json!({ "error": "not for you" }))).into_response())
}

pub(super) async fn answer(policy: Arc<Mutex<Policy>>, mut asked: Asked) -> Result<Response> {
    let (operator, subject) = (format!("Bearer {LEGACY_TOKEN}"), subject(&asked));
    let is_operator = asked.has("authorization", &operator);
    let user = {
        let policy = policy.lock();
        let shown =
            |it: &(&String, &Terms)| asked.has("authorization", &format!("Bearer hf_{}", it.0));
        let user =
            policy.users.iter().find(shown).filter(|it| !it.1.has_expired).map(|it| it.0.clone());
        if asked.path() == "/api/whoami-v2" && !is_operator {
            return user.map_or(refusal(StatusCode::UNAUTHORIZED), |it| {
                Ok(Json(policy.whoami(&it)).into_response())
            });
        }
        if let Some((id, needed)) = &subject {
            let has =
                if is_operator { Some(Access::Write) } else { policy.access(user.as_deref(), id) };
            if has < Some(*needed) && user.is_none() {
                return refusal(StatusCode::UNAUTHORIZED);
            } else if has.is_none() && asked.path() != "/api/repos/create" {
                return refusal(StatusCode::NOT_FOUND);
            } else if has < Some(*needed)
                || *needed == Access::Write && policy.archived.contains(id)
            {
                return refusal(StatusCode::FORBIDDEN);
            }
        }
        user
    };
    let is_a_listing = asked.head.method == Method::GET && asked.path() == "/api/models";
    asked.head.headers.insert(AUTHORIZATION, operator.parse()?);
    let reply = asked.forward().await?;
    if is_operator || !is_a_listing {
        return Ok(reply);
    }
    let mut listed: Vec<Value> =
        serde_json::from_slice(&axum::body::to_bytes(reply.into_body(), usize::MAX).await?)?;
    let policy = policy.lock();
    listed.retain(|it| {
        policy.access(user.as_deref(), it["id"].as_str().unwrap_or_default()).is_some()
    });
    Ok(Json(listed).into_response())
}
