//! A write whose path names no repository.
//!
//! It may still change one, as by a discussion's number, and no switch can wait for it.
//!
//! Invariant (kept): it is acknowledged only if its route is listed as changing no repository, or if the
//! migration had not started when the hub answered (`models/passed.pml`).

use std::str::FromStr;

use axum::http::{Method, StatusCode};
use axum::response::Response;
use bytes::Bytes;
use tessera_gateway::Error;
use tessera_http::Incoming;
use tessera_hub::hold;
use tessera_runtime::fault;

use crate::writes::{Outcome, unknown};
use crate::{Result, Visit};

/// Where hubs have their sessions, tokens and collections.
const USUAL_ROUTES: [&str; 14] = [
    "/login",
    "/logout",
    "/oauth",
    "/user/login",
    "/user/logout",
    "/user/oauth2",
    "/user/two_factor",
    "/user/settings/applications",
    "/settings/tokens",
    "/api/auth",
    "/api/tokens",
    "/api/settings/tokens",
    "/api/v1/users/*/tokens",
    "/api/collections",
];

/// A route of the legacy hub's that neither changes a repository nor serves its files, with all below it.
#[derive(Clone, Debug)]
pub struct ListedRoute(String);

impl FromStr for ListedRoute {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let route = text.trim().trim_end_matches('/');
        let is_odd = |it: char| it.is_whitespace() || "?#".contains(it);
        let has_partial_star = route.split('/').any(|it| it.contains('*') && it != "*");
        if !route.starts_with('/') || route.contains(is_odd) || has_partial_star {
            return Err(
                "give the start of a path without a method or a query, with * for any one segment, as in /api/users/*/follow",
            );
        }
        Ok(Self(route.to_owned()))
    }
}

/// The path is taken as it is written, since the hub may read another spelling as another route.
fn is_below(path: &str, route: &str) -> bool {
    let mut segments = path.split('/');
    route.split('/').all(|word| segments.next().is_some_and(|it| it == word || word == "*"))
}

#[tessera_runtime::boxed]
impl Visit {
    pub(crate) fn is_listed(&self) -> bool {
        let mut routes = USUAL_ROUTES.into_iter().chain(self.site.listed.iter().map(|it| &*it.0));
        routes.any(|route| is_below(self.head.uri.path(), route))
    }

    pub(crate) async fn write_unnamed(&mut self, body: Incoming) -> Result<Response> {
        // Until then, an older gateway may have given out an upload's URL as it was.
        let may_be_an_upload = self.head.method == Method::PUT
            && self.has_signed_query()
            && !self.site.ties_uploads().await?;
        if !self.route.spaces.is_empty() || self.is_listed() || may_be_an_upload {
            return self.read(None, body).await;
        }
        if self.is_too_late_for_unnamed().await? {
            return Err(self.refusal_for_unlisted());
        }
        self.is_unlisted = true;
        let reply = match self.send_write(self.onward(&[], Bytes::new(), body).await?).await {
            Outcome::Refused(reply) => return self.relay(reply?),
            Outcome::Made(reply) => reply,
            Outcome::Unknown(reply) => reply?,
        };
        fault::gate("passed-unnamed-after-forward").await;
        if self.is_too_late_for_unnamed().await.unwrap_or(true) {
            return Err(unknown("the migration may have started meanwhile"));
        }
        self.note_use(None, reply.status).await?;
        self.relay(reply)
    }

    pub(crate) async fn is_too_late_for_unnamed(&self) -> Result<bool> {
        Ok(!self.is_listed() && hold(|| self.site.passing.is_started()).await?)
    }

    pub(crate) fn refusal_for_unlisted(&self) -> Error {
        let path = self.head.uri.path();
        if path.starts_with("/api/") && self.route.names.iter().any(|it| !it.is_ownerless()) {
            return self.not_found();
        }
        let message = "this hub is being migrated, and this request names no repository that it has. \
             Use a route that does, or ask the operator to add this one to --legacy-passed-routes";
        Error::new(StatusCode::FORBIDDEN, message)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_route_covers_whole_segments_as_they_are_written() {
        let ListedRoute(route) = " /api/users/*/follow/ ".parse().unwrap();
        for path in ["/api/users/ada/follow", "/api/users/ada/follow/all"] {
            assert!(is_below(path, &route), "{path}");
        }
        for path in ["/api/users/ada", "/api/users/ada/followers", "/api%2Fusers/ada/follow"] {
            assert!(!is_below(path, &route), "{path}");
        }
    }

    #[test]
    fn what_would_match_nothing_or_everything_is_refused() {
        for text in ["", "/", "login", "POST /login", "/login?next=1", "/api/user*"] {
            assert!(text.parse::<ListedRoute>().is_err(), "{text}");
        }
    }
}
