//! A URL that the hub has signed need not name its repository, so no rule would apply to it.
//!
//! Invariant: a gateway redirects to one at its own address only by a link, which hides the URL and names
//! the repository.

use axum::http::header::{CONTENT_LENGTH, LOCATION};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue, StatusCode};
use futures::{StreamExt, stream};
use serde_json::Value;
use tessera_catalog::Error as CatalogError;
use tessera_gateway::Error;
use tessera_hub::Repository;
use tessera_legacy::PassedReply;
use tessera_metadata::FormatLevel;
use tessera_runtime::Timestamp;

use crate::writes::whole;
use crate::{Result, Site, Visit, failed};

const PREFIX: &str = "/api/passed-link/";
const PURPOSE: &str = "passed link";
/// A query with one of these in a key is taken to be signed.
const SIGNS: [&str; 4] = ["sig", "token", "expire", "jwt"];

/// The repository or the space for which a link was made.
#[derive(Debug)]
pub(crate) struct Link {
    /// Written `KIND/OWNER/NAME`.
    pub(crate) name: String,
    legacy_id: Option<String>,
}

impl Link {
    pub(crate) fn is_of(&self, found: &Repository) -> bool {
        found.authority.legacy_id() == self.legacy_id.as_deref()
    }
}

impl Site {
    /// If a request follows a link, this gives it the hub's URL instead. The hub judges its age.
    pub(crate) fn open_link(&self, request: &mut Parts) -> Option<Link> {
        let signer = self.hub.signer();
        let text = request.uri.path().strip_prefix(PREFIX).filter(|_| request.method.is_safe())?;
        let ((name, legacy_id, target), _): ((String, _, _), _) =
            signer.verify_at_any_age(PURPOSE, text).ok()?;
        request.uri = signer.unseal_text(&target)?.parse().ok()?;
        Some(Link { name, legacy_id })
    }
}

#[tessera_runtime::boxed]
impl Visit {
    /// Puts links in the place of the signed URLs in a reply about this repository, or about a space.
    pub(crate) async fn tie_urls(
        &self,
        of: Option<&Repository>,
        mut reply: PassedReply,
    ) -> Result<PassedReply> {
        let name = of.map(|it| it.name.to_string()).or(self.route.spaces.first().cloned());
        let Some(name) = name.filter(|_| !self.route.is_git()) else { return Ok(reply) };
        // An older gateway could not follow a link.
        let is_understood = self.site.hub.store().metadata().has_format(FormatLevel::FOUR).await;
        if !is_understood.map_err(|error| failed(CatalogError::from(error)))? {
            return Ok(reply);
        }
        let tie = |url: &str| {
            let (signer, own) = (self.site.hub.signer(), self.site.legacy.address());
            let target = url.strip_prefix(&self.base).or(url.strip_prefix(own)).unwrap_or(url);
            (target.starts_with('/') && !target.starts_with("//")).then(|| {
                let link =
                    (&name, of.and_then(|it| it.authority.legacy_id()), signer.seal_text(target));
                [&self.base, PREFIX, &signer.sign(PURPOSE, &link, Timestamp::now())].concat()
            })
        };
        if let Some(url) =
            signed_redirect(&reply.headers).filter(|_| self.head.method.is_safe()).and_then(tie)
        {
            reply.headers.insert(LOCATION, HeaderValue::try_from(url).map_err(Error::invalid)?);
        }
        if !(self.only_asks
            && reply.status.is_success()
            && self.head.uri.path().ends_with("/batch"))
        {
            return Ok(reply);
        }
        let broken = || Error::new(StatusCode::BAD_GATEWAY, "the old hub's answer cannot be read");
        let (text, mut reply) = whole(reply).await.ok_or_else(broken)?;
        let mut batch: Value = serde_json::from_slice(&text).map_err(|_| broken())?;
        let objects = batch.get_mut("objects").and_then(Value::as_array_mut).into_iter().flatten();
        for url in objects.filter_map(|it| it.pointer_mut("/actions/download/href")) {
            if let Some(link) = url.as_str().and_then(tie) {
                *url = link.into();
            }
        }
        let text = batch.to_string();
        reply.headers.insert(CONTENT_LENGTH, text.len().into());
        Ok(PassedReply { body: stream::iter([Ok(text.into())]).boxed(), ..reply })
    }
}

fn signed_redirect(reply: &HeaderMap) -> Option<&str> {
    let location = reply.get(LOCATION)?.to_str().ok()?;
    let query = location.split_once('?').unwrap_or_default().1.to_ascii_lowercase();
    let mut keys = query.split('&').filter_map(|pair| Some(pair.split_once('=')?.0));
    let is_signed = reply.contains_key("x-linked-etag")
        || keys.any(|key| SIGNS.iter().any(|sign| key.contains(sign)));
    is_signed.then_some(location)
}
