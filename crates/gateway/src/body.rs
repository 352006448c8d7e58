//! Small request bodies, as handlers take them.

use axum::body::HttpBody;
use axum::extract::{FromRequest, FromRequestParts, MatchedPath, Request};
use serde::de::DeserializeOwned;
use tessera_http::{Error as HttpError, Incoming, parsed_bytes, try_charge};
use tessera_hub::Error as HubError;

use crate::Shared;
use crate::error::{Error, Result};
use crate::request::{Asking, HasAccount};

/// Several times the largest batch that any client sends.
const MAX_SMALL_BYTES: usize = 2 << 20;
/// A write may have a signed URL, or the legacy hub's cookie, in place of a token. Those are short.
const MAX_TOKENLESS_BYTES: usize = 16 << 10;
/// The ends of the routes that take a body from a mere reader.
const READERS_ROUTES: [&str; 2] = ["/paths-info/{*revision}", "/objects/batch"];

/// A whole body, which must be small. The memory to parse it has been charged too.
pub(crate) struct Small(pub(crate) Vec<u8>);

impl FromRequest<Shared> for Small {
    type Rejection = Error;

    async fn from_request(request: Request, gateway: &Shared) -> Result<Self> {
        let (mut head, body) = request.into_parts();
        let route = head.extensions.get::<MatchedPath>().map_or("", MatchedPath::as_str);
        let is_for_readers = READERS_ROUTES.iter().any(|end| route.ends_with(end));
        let is_short = body.size_hint().upper().is_some_and(|it| it <= MAX_TOKENLESS_BYTES as u64);
        let is_from_stranger = match head.extensions.get::<HasAccount>() {
            Some(HasAccount(has_account)) => !has_account,
            None if is_short || is_for_readers => true,
            None => Asking::from_request_parts(&mut head, gateway).await?.0.is_anonymous(),
        };
        let mut body = Incoming::new(body).of_stranger(is_from_stranger);
        let whole = if is_from_stranger && !is_for_readers {
            match body.whole(MAX_TOKENLESS_BYTES, "").await {
                Err(HttpError::TooLong(_)) => return Err(HubError::TokenNeeded.into()),
                whole => whole?,
            }
        } else {
            body.whole(MAX_SMALL_BYTES, "this request is limited to 2 MiB: split it").await?
        };
        try_charge(parsed_bytes(&whole)).await?;
        Ok(Self(whole))
    }
}

/// A small JSON body, whatever its content type. No body at all reads as `{}`.
pub(crate) struct JsonBody<T>(pub(crate) T);

impl<T: DeserializeOwned> FromRequest<Shared> for JsonBody<T> {
    type Rejection = Error;

    async fn from_request(request: Request, gateway: &Shared) -> Result<Self> {
        let Small(bytes) = Small::from_request(request, gateway).await?;
        parse_json(if bytes.is_empty() { b"{}" } else { &bytes }).map(Self)
    }
}

pub(crate) fn parse_json<'a, T: serde::Deserialize<'a>>(bytes: &'a [u8]) -> Result<T> {
    serde_json::from_slice(bytes)
        .map_err(|error| Error::invalid(format!("malformed JSON: {error}")))
}
