//! Sends requests, and sorts whatever comes back into refused, not sent and unknown.
//!
//! Invariant (fresh): a write is sent once. Only reads are repeated here.

use std::time::Duration;

use bytes::{Bytes, BytesMut};
use percent_encoding::{CONTROLS, percent_encode};
use reqwest::header::{HeaderMap, HeaderValue, LINK};
use reqwest::redirect::Policy;
use reqwest::{Client, ClientBuilder, RequestBuilder, Response, StatusCode};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tessera_runtime::phase::{Phase, timed};
use tokio::time::{Instant, sleep, timeout};

use crate::{Absent, Error, Refusal, Result, pacing};
use tessera_hub::upstream::bare_message;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// The longest reply held in memory: an unpaged listing of a few million files.
const MAX_REPLY_BYTES: usize = 1 << 30;

/// How long the client bears with a slow or restarting hub.
#[derive(Clone, Copy, Debug)]
pub struct Deadlines {
    /// A read is given up on, and repeated, after this much silence.
    pub silence: Duration,
    /// A read that keeps failing is repeated for this long.
    pub retry: Duration,
    /// A write's outcome is unknown after this much silence.
    pub write: Duration,
}

impl Default for Deadlines {
    fn default() -> Self {
        Self {
            silence: Duration::from_secs(30),
            retry: Duration::from_secs(20),
            write: Duration::from_secs(300),
        }
    }
}

/// Three HTTP clients, with a connection pool each, because their needs differ.
#[derive(Clone, Debug)]
pub(super) struct Clients {
    /// For reads of the API. What a redirect means there is decided in `redirect.rs`.
    pub(super) reads: Client,
    /// For the bytes of files, which may lie behind redirects.
    pub(super) content: Client,
    /// Connects anew each time. A write into a pooled connection that the hub has just closed has
    /// an unknown outcome, whereas a failure to connect is known to have had none.
    pub(super) writes: Client,
}

impl Clients {
    /// Every request carries `headers`.
    pub(super) fn new(headers: &HeaderMap) -> reqwest::Result<Self> {
        let build = |adjust: fn(ClientBuilder) -> ClientBuilder| {
            let builder = || {
                adjust(Client::builder())
                    .user_agent(concat!("tessera/", env!("CARGO_PKG_VERSION")))
                    .default_headers(headers.clone())
                    .connect_timeout(CONNECT_TIMEOUT)
                    .retry(reqwest::retry::never())
                    .no_proxy()
                    .no_gzip()
            };
            // A machine with no root certificates can still reach a hub that speaks plain HTTP.
            builder().build().or_else(|_| builder().tls_certs_only([]).build())
        };
        Ok(Self {
            reads: build(|builder| builder.redirect(Policy::none()))?,
            content: build(|builder| builder)?,
            writes: build(|builder| builder.redirect(Policy::none()).pool_max_idle_per_host(0))?,
        })
    }
}

/// Spaces out the attempts at one read, and knows when to stop.
pub(super) struct Attempts {
    allowed: Duration,
    failing_since: Option<Instant>,
    pause: Duration,
}

#[tessera_runtime::boxed]
impl Attempts {
    pub(super) fn new(deadlines: Deadlines) -> Self {
        Self { allowed: deadlines.retry, failing_since: None, pause: Duration::from_millis(5) }
    }

    /// Waits until the next attempt is due, or returns `error` if there should be none.
    pub(super) async fn after(&mut self, error: Error) -> Result<()> {
        let failing_since = *self.failing_since.get_or_insert_with(Instant::now);
        let settled =
            matches!(error, Error::Refused(_) | Error::OperatorRejected | Error::WrongSize { .. });
        if settled || error.is_rate_limit() || failing_since.elapsed() >= self.allowed {
            return Err(error);
        }
        tracing::debug!(%error, "repeating a read of the legacy hub");
        timed(Phase::Legacy, sleep(self.pause.mul_f64(0.5 + tessera_runtime::random::<f64>())))
            .await;
        self.pause = (self.pause * 2).min(Duration::from_millis(500));
        Ok(())
    }
}

/// Repeats a read until the hub answers or refuses it.
pub(super) async fn repeat<T, F>(deadlines: Deadlines, mut attempt: impl FnMut() -> F) -> Result<T>
where
    F: Future<Output = Result<T>>,
{
    let mut attempts = Attempts::new(deadlines);
    loop {
        match attempt().await {
            Ok(answer) => return Ok(answer),
            Err(error) => attempts.after(error).await?,
        }
    }
}

/// Sends a request once, and returns a reply that is a success or a redirect.
pub(super) async fn send(request: RequestBuilder, silence: Duration) -> Result<Response> {
    accept(exchange(request, silence).await?, silence).await
}

/// Sends a request once, and returns whatever the reply is.
pub(super) async fn exchange(request: RequestBuilder, silence: Duration) -> Result<Response> {
    let exchange = async move { timeout(silence, request.send()).await };
    let reply = pacing::send(exchange, |outcome| match outcome {
        Ok(Ok(reply)) if reply.status() == StatusCode::TOO_MANY_REQUESTS => pacing::Sign::TooMuch,
        Ok(Ok(reply)) if !reply.status().is_server_error() => pacing::Sign::Served,
        Ok(_) => pacing::Sign::Nothing,
        Err(_silence) => pacing::Sign::TooMuch,
    });
    timed(Phase::Legacy, reply).await.map_err(|_| silent(silence))?.map_err(network)
}

/// Turns a reply that is not a success or a redirect into the error that it stands for.
pub(super) async fn accept(reply: Response, silence: Duration) -> Result<Response> {
    #[derive(Default, Deserialize)]
    struct Complaint {
        error: Option<String>,
        message: Option<String>,
    }

    let status = reply.status().as_u16();
    if status < 400 {
        return Ok(reply);
    }
    let absent = match header(&reply, "x-error-code") {
        Some("RepoNotFound") => Some(Absent::Repository),
        Some("RevisionNotFound") => Some(Absent::Revision),
        Some("EntryNotFound") => Some(Absent::Entry),
        _ => None,
    };
    let in_header = header(&reply, "x-error-message").map(str::to_owned);
    let code = header(&reply, "x-error-code").map(|code| format!(" ({code})")).unwrap_or_default();
    let complaint: Complaint = json(reply, silence).await.unwrap_or_default();
    let message = (complaint.error.or(complaint.message).or(in_header))
        .unwrap_or_else(|| bare_message(status) + &code);
    Err(match status {
        408 | 429 => Error::NotSent { reason: format!("status {status}: {message}") },
        500.. => Error::of_server(status, &message),
        _ => Error::Refused(Refusal { status, absent, message }),
    })
}

/// A redirect acknowledges nothing.
pub(super) fn succeeded(reply: Response) -> Result<Response> {
    match reply.status() {
        status if status.is_success() => Ok(reply),
        status => Err(Error::unknown(format!("status {status}"))),
    }
}

/// The next piece of a reply's body.
pub(super) async fn piece(reply: &mut Response, silence: Duration) -> Result<Option<Bytes>> {
    timed(Phase::Legacy, timeout(silence, reply.chunk()))
        .await
        .map_err(|_| silent(silence))?
        .map_err(network)
}

pub(super) async fn body(mut reply: Response, silence: Duration) -> Result<Bytes> {
    let mut body = BytesMut::new();
    while let Some(piece) = piece(&mut reply, silence).await? {
        if body.len() + piece.len() > MAX_REPLY_BYTES {
            return Err(Error::unknown("its reply is too long"));
        }
        // The text, what it is parsed into, and what is made of that for a client.
        tessera_runtime::charge(4 * piece.len()).await;
        body.extend_from_slice(&piece);
    }
    Ok(body.freeze())
}

pub(super) async fn json<T: DeserializeOwned>(reply: Response, silence: Duration) -> Result<T> {
    serde_json::from_slice(&body(reply, silence).await?).map_err(Error::unknown)
}

pub(super) fn header<'a>(reply: &'a Response, name: &str) -> Option<&'a str> {
    reply.headers().get(name)?.to_str().ok()
}

/// The target of `Link: <URL>; rel="next"`.
pub(super) fn next_link(reply: &Response) -> Option<String> {
    // A link that was passed over for not being ASCII would end its listing early.
    let escaped = |value: &HeaderValue| percent_encode(value.as_bytes(), CONTROLS).to_string();
    let values: Vec<_> = reply.headers().get_all(LINK).into_iter().map(escaped).collect();
    values.iter().flat_map(|value| value.split('<')).find_map(|link| {
        let (target, parameters) = link.split_once('>')?;
        parameters.replace('"', "").contains("rel=next").then(|| target.to_owned())
    })
}

pub(super) fn silent(span: Duration) -> Error {
    Error::unknown(format!("silent for {span:?}"))
}

pub(super) fn network(error: reqwest::Error) -> Error {
    let connecting = error.is_connect();
    // Signed URLs are secrets, and these words may reach a client.
    let error = error.without_url();
    let mut cause: &dyn std::error::Error = &error;
    while let Some(deeper) = cause.source() {
        cause = deeper;
    }
    if connecting { Error::NotSent { reason: cause.to_string() } } else { Error::unknown(cause) }
}
