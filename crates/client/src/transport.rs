//! Requests that never hang silently.
//!
//! Invariant: every wait on the network ends within the stall timeout of the last byte that moved,
//! or a multiple of it for a listing or a commit of very many files. Every failure is either reported
//! to `on_retry` or returned.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::header::{CONTENT_LENGTH, LOCATION};
use reqwest::redirect::{Attempt, Policy};
use reqwest::{Body, Method, RequestBuilder, Response, StatusCode, Url};
use serde::de::DeserializeOwned;
use serde_json::Value;
use tessera_runtime::ErrorKind;
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::{Error, Progress, Result, Retry, Settings};

const FIRST_PAUSE: Duration = Duration::from_millis(200);
const LONGEST_PAUSE: Duration = Duration::from_secs(20);
/// A bit flipped on the way does not flip again. One that does is damage, which waiting won't cure.
const ATTEMPTS_AFTER_MISMATCH: u32 = 3;
/// A body is handed over in slices, each of which shows that the connection is alive.
const SLICE_BYTES: usize = 128 << 10;
/// The longest wait for a listing, in stall timeouts.
const MOST_PATIENCE: u32 = 8;
const MAX_REDIRECTS: usize = 8;
const MAX_ANSWER_BYTES: usize = 1 << 30;
/// A busy node committed ten times as many in the default timeout.
const FILES_FOR_EACH_TIMEOUT: usize = 5000;

/// What a long body is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum BodyKind {
    Pack,
    Shard,
    /// Each of its parts is a line.
    Commit,
}

#[derive(Debug)]
pub(crate) struct Transport {
    pub(crate) settings: Settings,
    pub(crate) progress: Arc<Progress>,
    pub(crate) http: reqwest::Client,
    hub: Url,
}

#[tessera_runtime::boxed]
impl Transport {
    pub(crate) fn new(mut settings: Settings) -> Result<Self> {
        let hub =
            Url::parse(&settings.url).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
        let hub = hub.ok_or_else(|| Error::Address(settings.url.clone()))?;
        settings.streams = settings.streams.max(1);
        let agent = concat!("tessera/", env!("CARGO_PKG_VERSION"));
        // Streams of HTTP/2 would share one connection's window, and stall together.
        let http = reqwest::Client::builder().user_agent(agent).http1_only();
        let http = http.redirect(Policy::custom(follow_unless_steered)).build()?;
        Ok(Self { settings, progress: Arc::default(), http, hub })
    }

    /// The hub's URL with these segments, each escaped as a whole.
    pub(crate) fn url<'a>(&self, segments: impl IntoIterator<Item = &'a str>) -> Url {
        // The URL library would escape them too, but it drops tabs and line breaks.
        const RESERVED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_');
        let mut path = self.hub.path().trim_end_matches('/').to_owned();
        for segment in segments {
            path.push('/');
            path.extend(utf8_percent_encode(segment, RESERVED));
        }
        let mut url = self.hub.clone();
        url.set_path(&path);
        url
    }

    /// A request that carries the user's token if, and only if, it goes to the hub.
    pub(crate) fn request(&self, method: Method, url: &Url) -> RequestBuilder {
        let request = self.http.request(method, url.clone());
        match &self.settings.token {
            Some(token) if url.origin() == self.hub.origin() => request.bearer_auth(token),
            _ => request,
        }
    }

    /// Repeats `attempt`, with growing pauses, while it fails in a way that may pass.
    pub(crate) async fn retry<T, F: Future<Output = Result<T>>>(
        &self,
        doing: &str,
        mut attempt: impl FnMut() -> F,
    ) -> Result<T> {
        let (mut failures, mut mismatches, mut longest) = (0, 0, FIRST_PAUSE);
        loop {
            let error = match attempt().await {
                Ok(value) => return Ok(value),
                Err(error) => error,
            };
            failures += 1;
            mismatches += u32::from(error.kind() == ErrorKind::Corrupt);
            let may_pass = matches!(error.kind(), ErrorKind::Retry | ErrorKind::Corrupt)
                || error.status() == Some(412);
            if !may_pass
                || failures >= self.settings.attempts
                || mismatches >= ATTEMPTS_AFTER_MISMATCH
            {
                return Err(error);
            }
            let pause = longest.mul_f64(0.5 + tessera_runtime::random::<f64>() / 2.0);
            (self.settings.on_retry)(&Retry { doing, error: &error, pause });
            tokio::time::sleep(pause).await;
            longest = LONGEST_PAUSE.min(longest * 2);
        }
    }

    /// Sends a request once. An error status becomes an error.
    pub(crate) async fn send(&self, request: RequestBuilder) -> Result<Response> {
        self.check(self.in_time(request.send()).await?).await
    }

    /// The same for an answer that the hub may need long to begin. Each stall doubles `patience`.
    pub(crate) async fn send_patiently(
        &self,
        request: RequestBuilder,
        patience: &AtomicU32,
    ) -> Result<Response> {
        let factor = patience.load(Relaxed);
        let limit = self.settings.stall_timeout.saturating_mul(factor);
        let Ok(answer) = timeout(limit, request.send()).await else {
            patience.store(MOST_PATIENCE.min(2 * factor), Relaxed);
            return Err(Error::Stalled(limit));
        };
        self.check(answer?).await
    }

    /// Sends a long body once. It may take any time, as long as it keeps moving.
    ///
    /// The HTTP library cannot follow a redirect with such a body, and a renamed repository gives one.
    pub(crate) async fn send_body(
        &self,
        mut request: RequestBuilder,
        parts: &[Bytes],
        kind: BodyKind,
    ) -> Result<Response> {
        for _ in 0..=MAX_REDIRECTS {
            let copy = request.try_clone().expect("it has no body yet");
            let answer = self.stream_body(copy, parts, kind).await?;
            if answer.status() != StatusCode::TEMPORARY_REDIRECT {
                return Ok(answer);
            }
            let location = answer.headers().get(LOCATION).and_then(|it| it.to_str().ok());
            let target = location.and_then(|location| answer.url().join(location).ok());
            // The request carries a token, so it follows no redirect to another server.
            let Some(target) = target.filter(|it| it.origin() == answer.url().origin()) else {
                break;
            };
            let mut moved = request.build()?;
            *moved.url_mut() = target;
            request = RequestBuilder::from_parts(self.http.clone(), moved);
        }
        let message = "the hub redirects this request to another server, or without end".to_owned();
        Err(Error::Answer { status: StatusCode::TEMPORARY_REDIRECT.as_u16(), message })
    }

    async fn stream_body(
        &self,
        request: RequestBuilder,
        parts: &[Bytes],
        kind: BodyKind,
    ) -> Result<Response> {
        let patience = match kind {
            BodyKind::Commit => self.patience_for(parts.len()),
            BodyKind::Pack | BodyKind::Shard => self.settings.stall_timeout,
        };
        let mut slices = Vec::new();
        for part in parts {
            slices.extend(part.chunks(SLICE_BYTES).map(|slice| part.slice_ref(slice)));
        }
        let length: usize = parts.iter().map(Bytes::len).sum();
        let moving = Arc::new(Notify::new());
        let (moved, progress) = (moving.clone(), self.progress.clone());
        let body = futures::stream::iter(slices).map(move |slice: Bytes| {
            moved.notify_one();
            progress.transfer(if kind == BodyKind::Pack { slice.len() } else { 0 });
            Ok::<_, std::convert::Infallible>(slice)
        });
        let stalled = async { while timeout(patience, moving.notified()).await.is_ok() {} };
        tokio::select! {
            biased;
            answer = request.header(CONTENT_LENGTH, length).body(Body::wrap_stream(body)).send() => {
                self.check(answer?).await
            }
            () = stalled => Err(Error::Stalled(patience)),
        }
    }

    /// How long the hub may be silent while it commits so many files. To hang up would end its work.
    fn patience_for(&self, files: usize) -> Duration {
        self.settings.stall_timeout.saturating_mul(1 + (files / FILES_FOR_EACH_TIMEOUT) as u32)
    }

    /// The next piece of an answer's body.
    pub(crate) async fn piece(&self, answer: &mut Response) -> Result<Option<Bytes>> {
        self.in_time(answer.chunk()).await
    }

    pub(crate) async fn body(&self, mut answer: Response) -> Result<Vec<u8>> {
        let mut body = Vec::new();
        while let Some(piece) = self.piece(&mut answer).await? {
            if body.len() + piece.len() > MAX_ANSWER_BYTES {
                return Err(Error::garbled("it does not end"));
            }
            body.extend_from_slice(&piece);
        }
        Ok(body)
    }

    pub(crate) async fn json<T: DeserializeOwned>(&self, answer: Response) -> Result<T> {
        serde_json::from_slice(&self.body(answer).await?).map_err(Error::garbled)
    }

    async fn in_time<T>(&self, wait: impl Future<Output = reqwest::Result<T>>) -> Result<T> {
        let limit = self.settings.stall_timeout;
        Ok(timeout(limit, wait).await.map_err(|_| Error::Stalled(limit))??)
    }

    pub(crate) async fn check(&self, answer: Response) -> Result<Response> {
        let status = answer.status();
        if status.is_success() || status == StatusCode::TEMPORARY_REDIRECT {
            return Ok(answer);
        }
        let header = answer.headers().get("x-error-message");
        let header = header.map(|text| String::from_utf8_lossy(text.as_bytes()).into_owned());
        let is_damaged = answer.headers().get("x-error-code").is_some_and(|code| code == "Damaged");
        let body: Value = self.json(answer).await.unwrap_or_default();
        let message =
            body["error"].as_str().or(body["message"].as_str()).map(String::from).or(header);
        let message = message.unwrap_or_else(|| status.canonical_reason().unwrap_or("").to_owned());
        Err(match is_damaged {
            true => Error::Damaged(message),
            false => Error::Answer { status: status.as_u16(), message },
        })
    }
}

/// A download follows a redirect to another node by itself, so that it can note the URL before it.
fn follow_unless_steered(attempt: Attempt) -> reqwest::redirect::Action {
    let is_steered = attempt.url().query_pairs().any(|(name, _)| name == "steered");
    if is_steered { attempt.stop() } else { Policy::default().redirect(attempt) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_url_keeps_every_character_of_a_path() {
        let transport = Transport::new(Settings::new("http://hub/prefix/")).unwrap();
        let url = transport.url(["a\tb\n", "c/d %.txt"]);
        assert_eq!(url.as_str(), "http://hub/prefix/a%09b%0A/c%2Fd%20%25.txt");
    }
}
