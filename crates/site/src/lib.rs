//! The rest of the legacy hub's site. A request for which the gateway has no route is passed on to that
//! hub, streaming, so that git and the pages go on working after the cut-in.
//!
//! The hub knows nothing of what has happened here. So nothing is passed for a repository that has
//! switched or has a blocked file, and whatever may change a repository is a forwarded write. Those
//! rules are in [`ProxyRules`]; this crate finds out which apply to a request.
//!
//! | File | Its job |
//! |---|---|
//! | `route.rs` | which repository a path names, and what it does there |
//! | `headers.rs`, `credentials.rs` | which headers and credentials go on |
//! | `hidden.rs` | what is told to someone who may not see the repository |
//! | `quota.rs` | the room that a write or a rename needs |
//! | `ids.rs` | which of git's objects a request asks for |
//! | `links.rs` | ties a URL that the hub has signed to its repository |
//! | `reads.rs`, `writes.rs`, `unnamed.rs`, `rename.rs`, `spaces.rs` | each kind of request, from start to end |
//! | `git.rs` | what a push asks for and was given |

mod credentials;
mod git;
mod headers;
mod hidden;
mod ids;
mod links;
mod quota;
mod reads;
mod rename;
mod route;
mod shown;
mod spaces;
mod unnamed;
mod writes;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use axum::extract::Request;
use axum::http::request::Parts;
use axum::http::{HeaderValue, StatusCode};
use axum::response::Response;
use bytes::Bytes;
use tessera_gateway::{
    Error, FallbackServer, FetchBody, refuse_advertisement, refuse_passed_fetch, refuse_request,
};
use tessera_http::Incoming;
use tessera_hub::{Caller, Error as HubError, Hub, Repository, RepositoryName, hold};
use tessera_hub_takeover::ProxyRules;
use tessera_legacy::{HttpHub, plain_segments};

use crate::quota::Overflow;
use crate::route::{Action, Route};
pub use crate::unnamed::ListedRoute;

type Result<T, E = Error> = std::result::Result<T, E>;

/// The legacy hub's site. Clones are cheap.
#[derive(Clone)]
pub struct Site {
    hub: Hub,
    passing: Arc<ProxyRules>,
    legacy: Arc<HttpHub>,
    /// Those that the operator has added.
    listed: Arc<[ListedRoute]>,
}

/// One request, without its body.
struct Visit {
    site: Site,
    head: Parts,
    route: Route,
    /// The gateway's address as the client spells it.
    base: String,
    caller: Caller,
    /// Whether the caller's token gives them no sight of the repository. A password or a cookie still may.
    is_hidden: bool,
    /// Whether it is a POST that only asks about a space's files.
    only_asks: bool,
    /// Whether it is a write that may mean any repository.
    is_unlisted: bool,
    /// Whether it is a fetch by git's older protocol.
    is_older_fetch: bool,
    /// The name that a rename gives.
    new_name: Option<RepositoryName>,
    /// Whether a credential of theirs has been kept from the hub, because of a limit on it here.
    is_ruled_out: AtomicBool,
    /// Those of its words that may stand for git's objects.
    ids: BTreeSet<String>,
    overflow: Overflow,
}

impl Site {
    /// Makes no request.
    pub fn new(
        hub: Hub,
        passing: Arc<ProxyRules>,
        legacy: Arc<HttpHub>,
        listed: &[ListedRoute],
    ) -> Self {
        Self { hub, passing, legacy, listed: listed.into() }
    }
}

#[tessera_runtime::boxed]
impl FallbackServer for Site {
    async fn is_open(&self) -> Result<bool> {
        Ok(hold(|| self.passing.is_open()).await?)
    }

    async fn lets_pages_read(&self, origin: &HeaderValue) -> Option<bool> {
        self.legacy.lets_pages_read(origin).await
    }

    fn segments(&self, path: &str) -> Vec<String> {
        plain_segments(path).unwrap_or_default()
    }

    async fn pass(&self, base: String, request: Request) -> Result<Response> {
        let (mut head, body) = request.into_parts();
        let route = match self.open_link(&mut head) {
            Some(link) => Route::of_link(&head, link)?,
            None => Route::of(&head)?,
        };
        let (action, is_advertisement) = (route.action, route.is_git() && head.method.is_safe());
        let overflow = Overflow::default();
        let visit = Visit {
            site: self.clone(),
            caller: self.identify(&head).await?,
            is_hidden: false,
            only_asks: false,
            new_name: None,
            is_unlisted: false,
            is_older_fetch: false,
            is_ruled_out: false.into(),
            ids: if route.is_git() { BTreeSet::new() } else { ids::in_target(&head.uri) },
            overflow: overflow.clone(),
            head,
            route,
            base,
        };
        let body = Incoming::new(body).of_stranger(visit.caller.is_anonymous());
        match visit.answer(body).await {
            _ if let Some(refusal) = overflow.refusal().await => match action {
                Action::Push => refuse_request(refusal, true),
                _ => Err(refusal),
            },
            Err(refusal) if is_advertisement => Ok(refuse_advertisement(refusal)),
            answer => answer,
        }
    }
}

impl Visit {
    async fn answer(mut self, body: Incoming) -> Result<Response> {
        if self.route.is_named_in_its_body() {
            return self.change_space_or_rename(body).await;
        }
        let body = self.see_if_it_only_asks(body).await?;
        let mut found = self.repository().await?;
        if let Some(link) = &self.route.link {
            found = Some(found.filter(|it| link.is_of(it)).ok_or_else(|| self.not_found())?);
        } else if let Some(of) = &found {
            self.is_hidden = self.may_not_see(of).await?;
            // The hub does not know that a repository was hidden after a switch which a restore has undone.
            if self.is_hidden
                && (of.authority.is_switched() || self.site.hub.catalog().keeps_private(of))
            {
                return self.answer_as_missing(of, body).await;
            }
            if self.is_hidden
                && self.route.action == Action::Write
                && self.is_too_late_for_unnamed().await?
                && self.is_denied_by_the_hub(of).await?
            {
                return Err(self.refusal_for_unlisted());
            }
        }
        match (found, self.route.action) {
            (Some(ours), _) if ours.authority.is_switched() => {
                let refusal = self.refusal_for_switched(&ours).await;
                self.refuse(refusal, body).await
            }
            (Some(to), Action::Push) => self.push(to, body).await,
            (Some(to), Action::Write) => self.write(vec![to], Bytes::new(), body).await,
            (Some(of), _) => self.read(Some(of), body).await,
            (None, _) => self.answer_for_none(body).await,
        }
    }

    /// Answers a request whose path names no repository that exists.
    async fn answer_for_none(&mut self, body: Incoming) -> Result<Response> {
        match self.route.action {
            Action::Write => self.write_unnamed(body).await,
            // Some hubs make a repository for a push, and nothing would keep its name from being taken here.
            _ if self.route.is_git()
                && !self.route.names.is_empty()
                && self.route.spaces.is_empty() =>
            {
                Err(self.not_found())
            }
            _ => self.read(None, body).await,
        }
    }

    /// The record of the repository that the request is about, if it is about one.
    async fn repository(&mut self) -> Result<Option<Repository>> {
        let Site { hub, passing, .. } = &self.site;
        for name in &self.route.names {
            match hold(|| passing.find(name)).await {
                Ok(None) => {}
                // Like a space, it has no record and is never migrated.
                Err(HubError::Legacy(error)) if error.is_sha256_format() => {
                    self.route.spaces = vec![name.to_string()];
                    self.route.link.take_if(|link| link.legacy_id.is_none());
                    return Ok(None);
                }
                found => return Ok(found?),
            }
        }
        for name in &self.route.guesses {
            let found = hold(|| hub.catalog().lookup(name)).await?;
            if let Some(found) = found.filter(|it| !it.deleted || it.authority.is_switched()) {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    async fn refusal_for_switched(&self, of: &Repository) -> Error {
        let name = of.name.owner_and_name();
        if self.route.action == Action::Rename {
            let message =
                format!("{name} has moved to new storage: ask again, by exactly that name");
            return self.refusal(of, Error::new(StatusCode::CONFLICT, message)).await;
        }
        let message = match self.route.is_git() {
            true => format!(
                "{name} has moved to new storage: run this again, with exactly that name in the URL"
            ),
            false => format!(
                "{name} has moved to new storage, which does not serve this route. All its files and history \
                 are there: use git, or `hf download {name}` and `hf upload {name}`"
            ),
        };
        self.refusal(of, Error::new(StatusCode::GONE, message)).await
    }

    /// Why an answer about `seen` no longer counts.
    async fn refusal_for_changed(&self, seen: &Repository) -> Error {
        match self.site.hub.catalog().lookup(&seen.name).await {
            Ok(Some(now)) if now.authority.is_switched() => self.refusal_for_switched(&now).await,
            _ => {
                let message = "the repository was renamed or deleted just now: try again";
                Error::new(StatusCode::SERVICE_UNAVAILABLE, message)
            }
        }
    }

    /// Refuses a request whose body has not been read.
    async fn refuse(&self, refusal: Error, mut body: Incoming) -> Result<Response> {
        match self.route.action {
            Action::Push => self.refuse_push(refusal, body).await,
            Action::Fetch if self.head.method.is_safe() => Err(refusal),
            Action::Fetch if refusal.status() == StatusCode::GONE => {
                let body = FetchBody::read(&self.head.headers, &mut body).await?;
                refuse_passed_fetch(refusal, body.sent)
            }
            Action::Fetch => refuse_request(refusal, false),
            _ => Err(refusal),
        }
    }
}

/// For a step of the takeover's.
fn failed(error: impl Into<HubError>) -> Error {
    error.into().into()
}
