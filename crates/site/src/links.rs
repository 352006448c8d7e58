//! A URL that the hub has signed need not name its repository, so no rule would apply to it.
//!
//! Invariant: a gateway gives one out at its own address only as a link, which hides the URL and names
//! the repository. Once any repository may have switched, it follows no other.

use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE, LOCATION};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue, StatusCode};
use futures::{StreamExt, stream};
use percent_encoding::percent_decode_str;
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
const UPLOAD_PURPOSE: &str = "passed upload";
/// A query with one of these in a key is taken to be signed.
const SIGNS: [&str; 4] = ["signature", "token", "expire", "jwt"];
/// So is one in which this begins or ends a word. In the middle of one, as in `assignee`, it is chance.
const SHORT_SIGN: &str = "sig";
/// So is a path with a segment of this length.
const SHORTEST_SIGNATURE: usize = 32;
/// The parts of a site have such paths too, and one of these in their type.
const PARTS_OF_PAGES: [&str; 6] = ["html", "css", "javascript", "json", "image/", "font"];
/// A page that the hub renders has none of these headers, and a stored HTML file has some.
const MARKS_OF_FILES: [&str; 5] =
    ["accept-ranges", "content-range", "content-disposition", "last-modified", "x-linked-etag"];

/// The repository or the space for which a link was made.
#[derive(Debug)]
pub(crate) struct Link {
    /// Written `KIND/OWNER/NAME`.
    pub(crate) name: String,
    pub(crate) legacy_id: Option<String>,
}

impl Link {
    pub(crate) fn is_of(&self, found: &Repository) -> bool {
        found.authority.legacy_id() == self.legacy_id.as_deref()
    }
}

#[tessera_runtime::boxed]
impl Site {
    /// If a request follows a link, this gives it the hub's URL instead. The hub judges its age.
    pub(crate) fn open_link(&self, request: &mut Parts) -> Option<Link> {
        let signer = self.hub.signer();
        let text = request.uri.path().strip_prefix(PREFIX)?;
        let purpose = if request.method.is_safe() { PURPOSE } else { UPLOAD_PURPOSE };
        let ((name, legacy_id, target), _): ((String, _, _), _) =
            signer.verify_at_any_age(purpose, text).ok()?;
        request.uri = signer.unseal_text(&target)?.parse().ok()?;
        Some(Link { name, legacy_id })
    }

    /// An older gateway could not follow a link to an upload.
    pub(crate) async fn ties_uploads(&self) -> Result<bool> {
        let has_it = self.hub.store().metadata().has_format(FormatLevel::FIVE).await;
        has_it.map_err(|error| failed(CatalogError::from(error)))
    }
}

#[tessera_runtime::boxed]
impl Visit {
    pub(crate) fn has_signed_query(&self) -> bool {
        is_signed(self.head.uri.query().unwrap_or_default())
    }

    /// Whether a read that names no repository, and has this reply, is of a URL that the hub has signed.
    pub(crate) fn follows_an_untied_url(&self, reply: &HeaderMap) -> bool {
        let kind = reply.get(CONTENT_TYPE).and_then(|it| it.to_str().ok()).unwrap_or_default();
        let is_a_file = !PARTS_OF_PAGES.iter().any(|it| kind.contains(it));
        let is_rendered = kind.starts_with("text/html")
            && !reply.contains_key(LOCATION)
            && !MARKS_OF_FILES.iter().any(|it| reply.contains_key(*it));
        self.head.method.is_safe()
            && !is_rendered
            && self.route.spaces.is_empty()
            && !self.is_listed()
            && (self.has_signed_query() || is_a_file && may_be_signed(self.head.uri.path()))
    }

    /// Puts links in the place of the signed URLs in a reply about this repository, or about a space.
    pub(crate) async fn tie_urls(
        &self,
        of: Option<&Repository>,
        mut reply: PassedReply,
    ) -> Result<PassedReply> {
        let name = of.map(|it| it.name.to_string()).or(self.route.spaces.first().cloned());
        let Some(name) = name.filter(|_| !self.route.is_git()) else { return Ok(reply) };
        let tie = |url: &str, purpose| {
            let (signer, own) = (self.site.hub.signer(), self.site.legacy.address());
            let target = url.strip_prefix(&self.base).or(url.strip_prefix(own)).unwrap_or(url);
            (target.starts_with('/') && !target.starts_with("//")).then(|| {
                let link =
                    (&name, of.and_then(|it| it.authority.legacy_id()), signer.seal_text(target));
                [&self.base, PREFIX, &signer.sign(purpose, &link, Timestamp::now())].concat()
            })
        };
        let redirect =
            signed_redirect(&reply.headers, &name).filter(|_| self.head.method.is_safe());
        if let Some(url) = redirect.and_then(|it| tie(it, PURPOSE)) {
            reply.headers.insert(LOCATION, HeaderValue::try_from(url).map_err(Error::invalid)?);
        }
        let is_a_batch = self.head.uri.path().ends_with("/objects/batch");
        if !is_a_batch || self.head.method.is_safe() || !reply.status.is_success() {
            return Ok(reply);
        }
        let broken = || Error::new(StatusCode::BAD_GATEWAY, "the old hub's answer cannot be read");
        let (text, mut reply) = whole(reply).await.ok_or_else(broken)?;
        let mut batch: Value = serde_json::from_slice(&text).map_err(|_| broken())?;
        let objects = batch.get_mut("objects").and_then(Value::as_array_mut).into_iter().flatten();
        let ties_uploads = self.site.ties_uploads().await?;
        for (action, said) in
            objects.filter_map(|it| it.get_mut("actions")?.as_object_mut()).flatten()
        {
            let purpose = match action.as_str() {
                "download" => PURPOSE,
                "upload" if ties_uploads => UPLOAD_PURPOSE,
                _ => continue,
            };
            // An upload in parts has the URL of each among its headers.
            let urls = said.as_object_mut().into_iter().flatten().flat_map(|(_, it)| match it {
                Value::Object(headers) => Vec::from_iter(headers.values_mut()),
                other => vec![other],
            });
            for url in urls {
                if let Some(link) = url.as_str().and_then(|it| tie(it, purpose)) {
                    *url = link.into();
                }
            }
        }
        let text = batch.to_string();
        reply.headers.insert(CONTENT_LENGTH, text.len().into());
        Ok(PassedReply { body: stream::iter([Ok(text.into())]).boxed(), ..reply })
    }
}

/// `name` is that of the repository or space which the reply is about.
fn signed_redirect<'a>(reply: &'a HeaderMap, name: &str) -> Option<&'a str> {
    let location = reply.get(LOCATION)?.to_str().ok()?;
    let (path, query) = location.split_once('?').unwrap_or((location, ""));
    let is_its_page = name.split_once('/').is_some_and(|(_, name)| path.contains(name));
    let is_a_file = reply.contains_key("x-linked-etag");
    (is_a_file || is_signed(query) || may_be_signed(path) && !is_its_page).then_some(location)
}

fn is_signed(query: &str) -> bool {
    let query = percent_decode_str(query).decode_utf8_lossy().to_ascii_lowercase();
    let mut keys = query.split('&').filter_map(|pair| Some(pair.split_once('=')?.0));
    keys.any(|key| {
        let mut words = key.split(|letter: char| !letter.is_ascii_alphabetic());
        SIGNS.iter().any(|sign| key.contains(sign))
            || words.any(|word| word.starts_with(SHORT_SIGN) || word.ends_with(SHORT_SIGN))
    })
}

fn may_be_signed(path: &str) -> bool {
    path.split('/').any(|it| it.len() >= SHORTEST_SIGNATURE)
}
