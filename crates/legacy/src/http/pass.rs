//! Passes a client's request on as it came, streaming both ways. No token is added to it.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use reqwest::header::{ACCEPT_ENCODING, CONTENT_LENGTH, CONTENT_TYPE, HeaderMap, LINK, LOCATION};
use reqwest::{Method, StatusCode};
use tessera_runtime::phase::{Phase, timed};
use tokio::sync::Notify;
use tokio::time::timeout;

use super::{HttpHub, transport};
use crate::{Body, Error, Result};

/// A longer reply is not searched for the hub's address.
const REWRITTEN_BYTES: usize = 64 << 10;

/// A request to pass on.
pub struct PassedRequest {
    /// Its method.
    pub method: Method,
    /// Its path and query, as they were written. [`plain_segments`](super::plain_segments) must accept the path.
    pub target: String,
    /// All that the hub is to see.
    pub headers: HeaderMap,
    /// Its body, if it has one.
    pub body: Option<BoxStream<'static, io::Result<Bytes>>>,
}

/// The hub's answer to a passed request, whatever its status.
pub struct PassedReply {
    /// Its status.
    pub status: StatusCode,
    /// Its headers.
    pub headers: HeaderMap,
    /// Its body.
    pub body: Body,
}

#[tessera_runtime::boxed]
impl HttpHub {
    /// The hub's own address, with no `/` at its end.
    pub fn address(&self) -> &str {
        self.base.as_str().trim_end_matches('/')
    }

    /// Sends it once. Redirects and links to the hub's own address are made to lead to `public_url`. So are
    /// the URLs in the JSON that answers a write, since clients insist that they begin with their endpoint.
    pub async fn pass(&self, request: PassedRequest, public_url: &str) -> Result<PassedReply> {
        let PassedRequest { method, target, mut headers, body } = request;
        let is_write = !method.is_safe();
        if is_write {
            headers.remove(ACCEPT_ENCODING);
        }
        let base = self.address();
        let client = if method.is_safe() { &self.clients.reads } else { &self.clients.writes };
        let mut request = client.request(method, format!("{base}{target}")).headers(headers);
        let progress = Arc::new(Notify::new());
        if let Some(body) = body {
            let progress = progress.clone();
            let body = body.inspect_ok(move |_| progress.notify_one());
            request = request.body(reqwest::Body::wrap_stream(body));
        }
        // Git may be silent for long while it packs, so every request is given a write's time.
        let silence = self.deadlines.write;
        let stalled = async { while timeout(silence, progress.notified()).await.is_ok() {} };
        let mut reply = tokio::select! {
            biased;
            reply = timed(Phase::Legacy, request.send()) => reply.map_err(transport::network)?,
            () = stalled => return Err(transport::silent(silence)),
        };
        let (status, mut headers) = (reply.status(), reply.headers().clone());
        let rewrite = |text: &str| text.replace(&format!("{base}/"), &format!("{public_url}/"));
        for (_, value) in headers.iter_mut().filter(|(name, _)| [LOCATION, LINK].contains(name)) {
            let Ok(text) = value.to_str() else { continue };
            *value = rewrite(text).try_into().map_err(Error::unknown)?;
        }
        let mut start = Vec::new();
        let is_json = headers
            .get(CONTENT_TYPE)
            .is_some_and(|it| it.as_bytes().starts_with(b"application/json"));
        while is_write && is_json && start.len() <= REWRITTEN_BYTES {
            let Some(piece) = transport::piece(&mut reply, silence).await? else {
                let whole = str::from_utf8(&start).map(|it| rewrite(it).into()).unwrap_or(start);
                headers.insert(CONTENT_LENGTH, whole.len().into());
                return Ok(PassedReply {
                    status,
                    headers,
                    body: stream::iter([Ok(whole.into())]).boxed(),
                });
            };
            start.extend_from_slice(&piece);
        }
        let start = stream::iter((!start.is_empty()).then(|| Ok(start.into())));
        let body = stream::try_unfold(reply, move |mut reply| async move {
            Ok(transport::piece(&mut reply, silence).await?.map(|piece| (piece, reply)))
        });
        Ok(PassedReply { status, headers, body: start.chain(body).boxed() })
    }
}
