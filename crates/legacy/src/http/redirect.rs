//! Recognises the redirect with which the hub says that a repository has another name.
//!
//! The hub answers a renamed repository's old name, and a name in the wrong case, by redirecting to
//! the same route under the right name. Only such a redirect says anything about a repository. Any
//! other, such as one to a page for logging in, is never taken for an absence.

use reqwest::header::LOCATION;
use reqwest::{Response, Url};
use tessera_catalog::{Kind, RepositoryName};

use super::transport::{self, header};
use super::{HttpHub, blame_setting, wire};
use crate::{Absent, Credential, Error, Listed, Repository, Result};

/// How many redirects in a row are followed.
pub(super) const MAX_REDIRECTS: usize = 8;

#[tessera_runtime::boxed]
impl HttpHub {
    /// Turns a redirect to another repository's name into the absence of the one asked for.
    pub(super) fn unless_moved(&self, reply: Response) -> Result<Response> {
        match self.new_name(&reply) {
            Some(_) => Err(Error::not_found(Absent::Repository, "the repository has another name")),
            None => Ok(reply),
        }
    }

    /// The repository at the end of the redirects that start at `old`, unless that is `old` itself.
    pub(super) async fn follow_moves(&self, old: &RepositoryName) -> Result<Option<Repository>> {
        let silence = self.deadlines.silence;
        let follow = || async {
            let mut name = old.clone();
            for _ in 0..=MAX_REDIRECTS {
                let request = self.clients.reads.get(match name.is_ownerless() {
                    true => self.api_without_owner(&name),
                    false => self.api(&name, &[]),
                });
                let reply =
                    transport::send(self.sign(&Credential::Operator, request)?, silence).await?;
                let owned =
                    || Some(self.split(&target(&reply).filter(|_| name.is_ownerless())?)?.0);
                if let Some(new) = self.new_name(&reply).or_else(owned) {
                    name = new;
                    continue;
                }
                let reply = transport::succeeded(reply)?;
                return transport::json::<wire::Repository>(reply, silence)
                    .await?
                    .listed(old.kind());
            }
            Err(Error::unknown("it redirects without end"))
        };
        let found = transport::repeat(self.deadlines, follow).await;
        match found.map_err(|error| blame_setting(&Credential::Operator, error)) {
            Ok(Listed::Repository(found)) if found.name != *old => Ok(Some(found)),
            // Not every hub has such a route.
            Err(Error::Refused(_)) if old.is_ownerless() => Ok(None),
            Err(error) if error.absent() != Some(Absent::Repository) => Err(error),
            _ => Ok(None),
        }
    }

    fn new_name(&self, reply: &Response) -> Option<RepositoryName> {
        let target = target(reply)?;
        let ((old, old_route), (new, new_route)) = (self.split(reply.url())?, self.split(&target)?);
        let is_api = |url: &Url| url.path().starts_with(self.url(&["api", ""]).path());
        // The rest of the path may be escaped in another way, so only the route's name is compared.
        let is_same_route = is_api(reply.url()) == is_api(&target) && old_route == new_route;
        (old != new && old.kind() == new.kind() && is_same_route).then_some(new)
    }

    /// The repository that one of the hub's URLs names, and the segment that follows the name.
    fn split<'a>(&self, url: &'a Url) -> Option<(RepositoryName, Option<&'a str>)> {
        let path = url.path().strip_prefix(self.base.path().trim_end_matches('/'))?;
        let segments: Vec<_> = path.split('/').skip(1).collect();
        let (kind, rest) = match &segments[..] {
            ["api", "models", rest @ ..] => (Kind::Model, rest),
            ["api", "datasets", rest @ ..] | ["datasets", rest @ ..] => (Kind::Dataset, rest),
            ["api", ..] => return None,
            rest => (Kind::Model, rest),
        };
        let [owner, name, rest @ ..] = rest else { return None };
        let name = RepositoryName::new(kind, owner, name.trim_end_matches(".git")).ok()?;
        Some((name, rest.first().copied()))
    }
}

/// Where a reply redirects to, if it does.
pub(super) fn target(reply: &Response) -> Option<Url> {
    let location = header(reply, LOCATION.as_str()).filter(|_| reply.status().is_redirection())?;
    reply.url().join(location).ok()
}

/// Whether a redirect gives only a path. Such a URL is not signed, so it may need a token.
pub(super) fn is_relative(reply: &Response) -> bool {
    header(reply, LOCATION.as_str()).is_some_and(|location| Url::parse(location).is_err())
}
