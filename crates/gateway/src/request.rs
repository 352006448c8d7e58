//! What handlers take from a request's head: who, which repository, and at what address.

use std::pin::pin;
use std::task::Poll;

use axum::extract::{FromRequestParts, MatchedPath, RawPathParams};
use axum::http::HeaderMap;
use axum::http::header::{AUTHORIZATION, HOST};
use axum::http::request::Parts;
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use futures::FutureExt;
use futures::future::{Either, OptionFuture, ready, select};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tessera_hub::{
    Access, Caller, DEFAULT_BRANCH, EarlyLookup, Error as HubError, Hub, Kind, RepositoryName,
    RequestedAccess, hold,
};
use tessera_runtime::{Holder, identify};

use crate::Shared;
use crate::csrf::refuse_forgery;
use crate::error::{Error, Result};

/// The longest name in DNS, and a port. Some replies repeat the host thousands of times.
const MAX_HOST_BYTES: usize = 260;
/// Clients send a few dozen at most.
const MAX_QUERY_PAIRS: usize = 256;

/// The two patterns for a route under `/api/models/OWNER/NAME`.
pub(crate) fn api_paths(rest: &str) -> [String; 2] {
    Kind::ALL.map(|kind| format!("/api/{}/{{owner}}/{{name}}{rest}", kind.plural()))
}

/// The two patterns for a route under `/OWNER/NAME`.
pub(crate) fn web_paths(rest: &str) -> [String; 2] {
    ["", "/datasets"].map(|prefix| format!("{prefix}/{{owner}}/{{name}}{rest}"))
}

/// The token in `Authorization`: a bearer's, or the password of `Basic`, or its user alone.
pub fn shown_token(headers: &HeaderMap) -> Option<String> {
    let (scheme, credentials) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    if scheme.eq_ignore_ascii_case("bearer") {
        return Some(credentials.trim().to_owned());
    }
    let pair = STANDARD
        .decode(credentials.trim())
        .ok()
        .filter(|_| scheme.eq_ignore_ascii_case("basic"))?;
    let (user, password) = str::from_utf8(&pair).ok()?.split_once(':')?;
    Some(if password.is_empty() { user } else { password }.to_owned())
}

/// Left in a request once its caller is known, for whatever reads its body.
#[derive(Clone, Copy)]
pub(crate) struct HasAccount(pub(crate) bool);

/// The caller of a request, who may be anonymous.
pub(crate) struct Asking(pub(crate) Caller);

impl FromRequestParts<Shared> for Asking {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, gateway: &Shared) -> Result<Self> {
        refuse_forgery(parts)?;
        let token = shown_token(&parts.headers);
        // Only the routes of one repository have parameters.
        let parameters = axum::extract::RawPathParams::from_request_parts(parts, gateway).await;
        let caller = match parameters.is_ok_and(|it| it.iter().next().is_some()) {
            true => gateway.hub.authenticate_for(token.as_deref(), None).await?,
            false => gateway.hub.authenticate(token.as_deref()).await?,
        };
        count_against(&caller);
        parts.extensions.insert(HasAccount(!caller.is_anonymous()));
        Ok(Self(caller))
    }
}

/// The caller of a read of one repository. A legacy token that is past its grace counts as none, where
/// that is enough.
pub(crate) struct Browsing(pub(crate) Caller);

impl FromRequestParts<Shared> for Browsing {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, gateway: &Shared) -> Result<Self> {
        refuse_forgery(parts)?;
        let (hub, token) = (&gateway.hub, shown_token(&parts.headers));
        let caller = match hub.authenticate_for(token.as_deref(), None).await {
            Err(HubError::TokenPastGrace) => {
                let Target { name, .. } = Target::from_request_parts(parts, gateway).await?;
                let nobody = Caller::anonymous();
                let opened = Box::pin(hub.open(&nobody, &name, Access::Read)).await;
                opened.map_err(|_| HubError::TokenPastGrace)?;
                nobody
            }
            caller => caller?,
        };
        count_against(&caller);
        parts.extensions.insert(HasAccount(!caller.is_anonymous()));
        Ok(Self(caller))
    }
}

/// The caller of a read whose answer is the same for everyone who may have it.
///
/// Examining a token that is new to us, or was last seen long ago, takes time. So the read is first
/// tried without the token, and only a refusal makes it wait for that.
pub(crate) enum Reader {
    Known(Caller),
    New { token: Option<String> },
}

#[tessera_runtime::boxed]
impl Reader {
    pub(crate) async fn of(
        hub: &Hub,
        token: Option<String>,
        name: &RepositoryName,
    ) -> Result<Self> {
        let known = hub.authenticate_if_known(token.as_deref(), name).await?;
        Ok(known.inspect(count_against).map_or(Self::New { token }, Self::Known))
    }

    /// The caller, who must be used for nothing more than `intent`.
    pub(crate) async fn identify(
        self,
        hub: &Hub,
        intent: RequestedAccess<'_>,
    ) -> Result<Caller, HubError> {
        match self {
            Self::Known(caller) => Ok(caller),
            Self::New { token } => {
                hub.authenticate_for(token.as_deref(), Some(intent)).await.inspect(count_against)
            }
        }
    }

    /// Runs `read`, which may be repeated, and returns its answer with the caller that it was for.
    pub(crate) async fn read<T, F: Future<Output = Result<T, HubError>>>(
        self,
        hub: &Hub,
        name: &RepositoryName,
        read: impl Fn(Caller) -> F,
    ) -> Result<(T, Caller), HubError> {
        let visibilities = hub.visibilities();
        if let Self::New { token } = &self
            && !visibilities.seems_private(name)
        {
            let token = token.as_deref();
            match futures::join!(read(Caller::with_spare_token(token)), hub.keep_if_new(token)).0 {
                Ok(answer) => {
                    visibilities.note(name, true);
                    return Ok((answer, Caller::anonymous()));
                }
                Err(missing @ HubError::EntryNotFound { .. }) => return Err(missing),
                Err(error) if error.is_refusal() => visibilities.note(name, false),
                Err(_) => {}
            }
        }
        let caller = self.identify(hub, (name, Access::Read)).await?;
        Ok((hold(|| read(caller.clone())).await?, caller))
    }
}

impl FromRequestParts<Shared> for Reader {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, gateway: &Shared) -> Result<Self> {
        refuse_forgery(parts)?;
        let Target { name, .. } = Target::from_request_parts(parts, gateway).await?;
        Self::of(&gateway.hub, shown_token(&parts.headers), &name).await
    }
}

/// A [`Reader`] of one revision, whose token has yet to be looked up. The revision is read meanwhile.
pub(crate) struct RevisionReader(Option<String>);

impl RevisionReader {
    /// Like [`Reader::read`].
    pub(crate) async fn read<T, F: Future<Output = Result<T, HubError>>>(
        self,
        hub: &Hub,
        Target { name, revision, path }: &Target,
        read: impl Fn(Caller) -> F,
    ) -> Result<(T, Caller)> {
        let mut reader = pin!(async {
            match Reader::of(hub, self.0, name).await? {
                new @ Reader::New { .. } if hub.visibilities().seems_private(name) => {
                    Ok(Reader::Known(new.identify(hub, (name, Access::Read)).await?))
                }
                reader => Result::<_>::Ok(reader),
            }
        });
        let (reader, ahead) = match futures::poll!(&mut reader) {
            Poll::Ready(reader) => (reader?, None),
            Poll::Pending => {
                match select(reader, hub.look_ahead(name, revision, path).boxed()).await {
                    Either::Left((reader, ahead)) => (reader?, Some(ahead)),
                    Either::Right((ahead, reader)) => (reader.await?, Some(ready(ahead).boxed())),
                }
            }
        };
        // The first try waits for the rest of that lookup, so that a new token is kept meanwhile.
        let (ahead, read) = (&Mutex::new(ahead), &read);
        let read = |caller| async move {
            let ahead = OptionFuture::from(ahead.lock().take());
            EarlyLookup::spare(ahead.await.flatten(), read(caller)).await
        };
        Ok(reader.read(hub, name, read).await?)
    }
}

impl FromRequestParts<Shared> for RevisionReader {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, _: &Shared) -> Result<Self> {
        refuse_forgery(parts)?;
        Ok(Self(shown_token(&parts.headers)))
    }
}

/// The caller of a step of a push. Their rights must be used only in the route's repository.
pub(crate) struct Pusher(pub(crate) Caller);

impl FromRequestParts<Shared> for Pusher {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, gateway: &Shared) -> Result<Self> {
        refuse_forgery(parts)?;
        let Target { name, .. } = Target::from_request_parts(parts, gateway).await?;
        let unknown = Reader::New { token: shown_token(&parts.headers) };
        let identify = pin!(unknown.identify(&gateway.hub, (&name, Access::Write)));
        // The name is read only while the token has to be.
        let caller = match select(identify, pin!(gateway.hub.catalog().meet(&name))).await {
            Either::Left((caller, _)) => caller?,
            Either::Right(((), identify)) => identify.await?,
        };
        parts.extensions.insert(HasAccount(!caller.is_anonymous()));
        Ok(Self(caller))
    }
}

/// Counts the request against the caller's account. One without an account stays with its address.
pub(crate) fn count_against(caller: &Caller) {
    if !caller.is_anonymous() {
        identify(Holder::account(caller.name()));
    }
}

/// What a route from [`api_paths`] or [`web_paths`] names. The path is split before it is decoded,
/// so a revision may hold `%2F`.
#[derive(Clone)]
pub(crate) struct Target {
    pub(crate) name: RepositoryName,
    /// The route's `{revision}`, or else the default branch.
    pub(crate) revision: String,
    /// The route's `{*path}`, or nothing.
    pub(crate) path: String,
}

impl FromRequestParts<Shared> for Target {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, gateway: &Shared) -> Result<Self> {
        let found =
            RawPathParams::from_request_parts(parts, gateway).await.map_err(Error::invalid)?;
        let part = |wanted| found.iter().find(|(key, _)| *key == wanted).map(|(_, value)| value);
        let route = parts.extensions.get::<MatchedPath>().map_or("", MatchedPath::as_str);
        let kind = if route.contains("/datasets/") { Kind::Dataset } else { Kind::Model };
        let name = part("name").unwrap_or_default();
        let name = name.strip_suffix(".git").unwrap_or(name);
        Ok(Self {
            name: RepositoryName::new(kind, part("owner").unwrap_or_default(), name)?,
            revision: part("revision").unwrap_or(DEFAULT_BRANCH).to_owned(),
            path: part("path").unwrap_or_default().to_owned(),
        })
    }
}

/// The hub's address as this client spells it, with no `/` at its end. Clients need absolute URLs,
/// and `huggingface_hub` fails on one that does not start with its own endpoint.
#[derive(Clone)]
pub(crate) struct BaseUrl(pub(crate) String);

impl BaseUrl {
    /// Where the bridge serves a signed content ticket.
    pub(crate) fn content(&self, ticket: &str) -> String {
        format!("{}/content/{ticket}", self.0)
    }
}

impl FromRequestParts<Shared> for BaseUrl {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, gateway: &Shared) -> Result<Self> {
        if let Some(url) = &gateway.settings.public_url {
            return Ok(Self(url.trim_end_matches('/').to_owned()));
        }
        let header = |name: &str| parts.headers.get(name).and_then(|value| value.to_str().ok());
        let is_host = |host: &&str| {
            (1..=MAX_HOST_BYTES).contains(&host.len())
                && host
                    .bytes()
                    .all(|byte| byte.is_ascii_alphanumeric() || b"-._:[]".contains(&byte))
        };
        let host =
            header(HOST.as_str()).or(parts.uri.authority().map(|authority| authority.as_str()));
        let host =
            host.filter(is_host).ok_or_else(|| Error::invalid("send a valid Host header"))?;
        let scheme = if header("x-forwarded-proto") == Some("https") { "https" } else { "http" };
        Ok(Self(format!("{scheme}://{host}")))
    }
}

/// The query string. Clients repeat keys, and write a true boolean in three ways.
pub(crate) struct Query(pub(crate) Vec<(String, String)>);

impl Query {
    pub(crate) fn parse(encoded: &[u8]) -> Self {
        Self(form_urlencoded::parse(encoded).into_owned().collect())
    }

    /// The values of `key`, or of `key[]`.
    pub(crate) fn all<'a>(&'a self, key: &'a str) -> impl Iterator<Item = &'a str> {
        let pairs = self.0.iter().filter(move |(name, _)| name.trim_end_matches("[]") == key);
        pairs.map(|(_, value)| value.as_str())
    }

    pub(crate) fn get<'a>(&'a self, key: &'a str) -> Option<&'a str> {
        self.all(key).next()
    }

    pub(crate) fn is_set(&self, key: &str) -> bool {
        matches!(self.get(key), Some("1" | "true" | "True"))
    }
}

impl FromRequestParts<Shared> for Query {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, _: &Shared) -> Result<Self> {
        let pairs = form_urlencoded::parse(parts.uri.query().unwrap_or_default().as_bytes());
        match pairs.count() <= MAX_QUERY_PAIRS {
            true => Ok(Self(pairs.into_owned().collect())),
            false => Err(Error::invalid("a query may have 256 parameters at most")),
        }
    }
}

/// A route's other parameters: axum's extractor, refusing in our form.
pub(crate) struct Path<T>(pub(crate) T);

impl<T: DeserializeOwned + Send> FromRequestParts<Shared> for Path<T> {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, gateway: &Shared) -> Result<Self> {
        let found = axum::extract::Path::from_request_parts(parts, gateway).await;
        found.map(|found| Self(found.0)).map_err(Error::invalid)
    }
}
