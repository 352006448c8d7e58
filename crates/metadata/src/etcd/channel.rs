//! An HTTP/2 connection to one address, which is made when a request needs it.
//!
//! A small message costs both ends far more than its bytes do, so a request leaves in one write. hyper
//! sends a request's head, its body and its end in three (`journal/packets-to-etcd.md`).

use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, TryStreamExt};
use h2::client::{ResponseFuture, SendRequest};
use http::Uri;
use hyper_util::client::legacy::connect::HttpConnector;
use parking_lot::Mutex;
use tessera_runtime::apart;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::ServerName;
use tokio_util::io::StreamReader;
use tower::ServiceExt;

use super::frames;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

/// By default etcd hangs up on a client that pings more often than every five seconds.
const PING_INTERVAL: Duration = Duration::from_secs(6);

pub(super) const WINDOW_BYTES: u32 = 4 << 20;

type BoxError = Box<dyn std::error::Error + Send + Sync>;
type Attempt = Shared<BoxFuture<'static, Result<Open, String>>>;

pub(super) struct Channel {
    target: Target,
    attempt: Mutex<Option<Attempt>>,
}

#[derive(Clone)]
struct Target {
    url: Uri,
    tls: Option<(TlsConnector, ServerName<'static>)>,
    /// How much of an answer may be sent ahead.
    window_bytes: u32,
    latest: Arc<Mutex<Connection>>,
}

/// The latest connection that a channel has made.
#[derive(Default)]
pub(super) struct Connection {
    pub(super) made_at: Option<Instant>,
    /// Its task holds this until it is closed.
    open: Weak<()>,
}

#[derive(Clone)]
struct Open {
    requests: SendRequest<Bytes>,
    /// When the first request was sent that no frame has followed.
    unanswered_since: Arc<Mutex<Option<Instant>>>,
}

impl Connection {
    pub(super) fn is_open(&self) -> bool {
        self.open.strong_count() > 0
    }
}

#[tessera_runtime::boxed]
impl Channel {
    /// It notes each connection that it makes in `latest`, before any request uses that.
    pub(super) fn new(
        url: &str,
        tls: Option<TlsConnector>,
        window_bytes: u32,
        latest: Arc<Mutex<Connection>>,
    ) -> Result<Self, BoxError> {
        let url: Uri = url.parse()?;
        if url.authority().is_some_and(|it| it.as_str().contains('@')) {
            return Err("a password is never sent to etcd; use `tls` with a certificate".into());
        }
        let host = url.host().unwrap_or_default().trim_matches(['[', ']']).to_owned();
        let tls = match (url.scheme_str(), tls) {
            (Some("http"), None) => None,
            (Some("https"), Some(tls)) => Some((tls, host.try_into()?)),
            _ => return Err("use https:// with `tls`, and http:// without".into()),
        };
        let target = Target { url, tls, window_bytes, latest };
        Ok(Self { target, attempt: Mutex::default() })
    }

    /// Sends a POST. After an error, nothing of it has left.
    pub(super) async fn post(
        &self,
        path: &'static str,
        headers: http::HeaderMap,
        body: Bytes,
    ) -> Result<ResponseFuture, String> {
        let mut url = self.target.url.clone().into_parts();
        url.path_and_query = Some(http::uri::PathAndQuery::from_static(path));
        let mut request = http::Request::post(url).body(()).expect("it is well formed");
        *request.headers_mut() = headers;
        let attempt = {
            let mut attempt = self.attempt.lock();
            if let Some(ended) = attempt.as_ref().and_then(Shared::peek) {
                match ended.clone().and_then(|open| open.send(request.clone(), body.clone())) {
                    Ok(response) => return Ok(response),
                    Err(_) => *attempt = None,
                }
            }
            attempt.get_or_insert_with(|| self.target.clone().attempt()).clone()
        };
        apart(async { attempt.await?.send(request, body) }).await
    }
}

impl Open {
    fn send(mut self, head: http::Request<()>, body: Bytes) -> Result<ResponseFuture, String> {
        let (response, mut stream) =
            self.requests.send_request(head, false).map_err(|error| root_cause(&error))?;
        // If the stream has just broken, its response says why.
        let _ = stream.send_data(body, true);
        self.unanswered_since.lock().get_or_insert_with(Instant::now);
        Ok(response)
    }
}

#[cfg(test)]
impl Channel {
    pub(super) async fn connect_over(&self, socket: impl AsyncRead + AsyncWrite + Send + 'static) {
        let open = self.target.clone().open(socket).await.unwrap();
        *self.attempt.lock() = Some(futures::future::ok(open).boxed().shared());
    }
}

impl Target {
    /// Begins to connect. That goes on if its first caller leaves.
    fn attempt(self) -> Attempt {
        let connect = async move {
            let open = timeout(CONNECT_TIMEOUT, self.connect()).await;
            open.map_err(|_| "connecting timed out")?.map_err(|error| root_cause(&*error))
        };
        let attempt = connect.boxed().shared();
        tokio::spawn(attempt.clone());
        attempt
    }

    async fn connect(self) -> Result<Open, BoxError> {
        let mut connector = HttpConnector::new();
        connector.enforce_http(false);
        connector.set_nodelay(true);
        connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
        let socket = connector.oneshot(self.url.clone()).await?.into_inner();
        match self.tls.clone() {
            Some((tls, name)) => self.open(tls.connect(name, socket).await?).await,
            None => self.open(socket).await,
        }
    }

    async fn open(
        self,
        socket: impl AsyncRead + AsyncWrite + Send + 'static,
    ) -> Result<Open, BoxError> {
        let (reader, writer) = tokio::io::split(socket);
        let unanswered_since = Arc::new(Mutex::new(None));
        let (noted, watched) = (unanswered_since.clone(), unanswered_since.clone());
        let frames = frames::with_fewer_pings(reader).inspect_ok(move |_| *noted.lock() = None);
        let (requests, mut connection) = h2::client::Builder::new()
            .enable_push(false)
            .initial_window_size(self.window_bytes)
            .initial_connection_window_size(4 * WINDOW_BYTES)
            // The answer to a call that was dropped long ago counts as such an error.
            .max_local_error_reset_streams(None)
            .handshake(tokio::io::join(StreamReader::new(frames), writer))
            .await?;
        let (pings, open) = (connection.ping_pong().expect("it is new"), Arc::new(()));
        *self.latest.lock() =
            Connection { made_at: Some(Instant::now()), open: Arc::downgrade(&open) };
        tokio::spawn(async move {
            tokio::select! {
                biased;
                _ = connection => {}
                _ = until_dead(pings, &watched) => {}
            }
            drop(open);
        });
        Ok(Open { requests, unanswered_since })
    }
}

/// Returns once requests have had no answer for a while, and a ping has had none either.
async fn until_dead(
    mut pings: h2::PingPong,
    unanswered_since: &Mutex<Option<Instant>>,
) -> io::Result<()> {
    loop {
        let silence = unanswered_since.lock().map_or(Duration::ZERO, |since| since.elapsed());
        match PING_INTERVAL.checked_sub(silence) {
            Some(rest) => sleep(rest).await,
            None => {
                timeout(PING_INTERVAL, pings.ping(h2::Ping::opaque()))
                    .await?
                    .map_err(io::Error::other)?;
            }
        }
    }
}

pub(super) fn root_cause(error: &(dyn std::error::Error + 'static)) -> String {
    let causes = std::iter::successors(Some(error), |cause| cause.source());
    causes.last().unwrap_or(error).to_string()
}
