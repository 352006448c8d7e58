//! Accepts connections on one address, and speaks HTTP/1.1 on them, which is all that clients use.

use std::net::{IpAddr, SocketAddr};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::task::{self, Poll, ready};
use std::time::Duration;

use anyhow::{Context, Result};
use axum::Router;
use axum::http::header::{CACHE_CONTROL, CONTENT_LENGTH, VARY};
use axum::http::{HeaderValue, Request};
use axum::response::Response;
use futures::{FutureExt, TryFutureExt};
use hyper::body::{Body, Bytes, Frame, Incoming, SizeHint};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use ipnet::IpNet;
use tessera_gateway::Closing;
use tessera_runtime::{Holder, Meter};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::unconstrained;
use tokio::time::timeout;
use tokio_util::io::{InspectReader, InspectWriter};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tower_service::Service;

use super::connections::{Connections, Place, Transfer, client_address};
use super::tls::Tls;
use super::unread_bodies::{Drainable, Unread};

/// The request line and all headers together.
const MAX_HEAD_BYTES: usize = 32 << 10;
const BACKLOG: u32 = 8192;
/// While few connections are open, an upload may send this much before the kernel has measured its way.
const FIRST_WINDOW_BYTES: u32 = 1 << 20;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(30);

/// Closing an idle connection can race with a request that an old client will not repeat, so it is
/// done rarely.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30 * 60);

/// A transfer is counted for pieces of a reply up to this long. A longer one is counted besides.
const USUAL_PIECE_BYTES: usize = 512 << 10;
const COPIED_PIECE_BYTES: usize = 128 << 10;

/// Says which router answers a request.
pub(super) trait ChooseRouter: Send + Sync + 'static {
    fn choose(&self, request: &Request<axum::body::Body>) -> Router;
}

impl ChooseRouter for Router {
    fn choose(&self, _: &Request<axum::body::Body>) -> Router {
        self.clone()
    }
}

impl<F: Fn(&Request<axum::body::Body>) -> Router + Send + Sync + 'static> ChooseRouter for F {
    fn choose(&self, request: &Request<axum::body::Body>) -> Router {
        self(request)
    }
}

pub(super) struct Listener {
    socket: TcpListener,
    tls: Option<Tls>,
    trusted_proxies: Arc<[IpNet]>,
    pub(super) address: SocketAddr,
}

#[tessera_runtime::boxed]
impl Listener {
    /// Takes the address. Connections wait in the kernel until [`Self::serve`].
    pub(super) async fn bind(
        address: &str,
        tls: Option<Tls>,
        trusted_proxies: &[IpNet],
    ) -> Result<Self> {
        let address = tokio::net::lookup_host(address).await?.next().context("no such host")?;
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        // Accepted sockets inherit this, and so notice a client that vanished without a word.
        socket.set_keepalive(true)?;
        socket.bind(address)?;
        let socket = socket.listen(BACKLOG)?;
        Ok(Self {
            address: socket.local_addr()?,
            socket,
            tls,
            trusted_proxies: trusted_proxies.into(),
        })
    }

    pub(super) fn url(&self) -> String {
        format!("{}://{}", if self.tls.is_some() { "https" } else { "http" }, self.address)
    }

    /// Serves until `stop`, and returns once the requests in progress then have ended.
    pub(super) async fn serve(
        self,
        routers: impl ChooseRouter,
        places: Arc<Connections>,
        stop: CancellationToken,
    ) {
        let routers: Arc<dyn ChooseRouter> = Arc::new(routers);
        let connections = TaskTracker::new();
        while let Some(accepted) = stop.run_until_cancelled(self.socket.accept()).await {
            match accepted {
                Ok((stream, peer)) => {
                    let place = places.admit(Holder::address(peer.ip()));
                    let connection = Connection {
                        tls: self.tls.clone(),
                        peer: peer.ip(),
                        trusted_proxies: self.trusted_proxies.clone(),
                        routers: routers.clone(),
                        stop: stop.child_token(),
                    };
                    connections.spawn(async move {
                        let mut talk = std::pin::pin!(connection.greet(stream, &place));
                        if place.usage.evicted.run_until_cancelled(&mut talk).await.is_none() {
                            // Its last word is sent only if nothing has to be waited for.
                            unconstrained(talk).now_or_never();
                        }
                    });
                }
                Err(error) => {
                    // Usually this means too many open files, which time may cure.
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
            }
        }
        drop(self.socket);
        connections.close();
        connections.wait().await;
    }
}

struct Connection {
    tls: Option<Tls>,
    peer: IpAddr,
    trusted_proxies: Arc<[IpNet]>,
    routers: Arc<dyn ChooseRouter>,
    stop: CancellationToken,
}

impl Connection {
    async fn greet(self, stream: TcpStream, place: &Arc<Place>) {
        let _ = stream.set_nodelay(true);
        #[cfg(target_os = "linux")]
        let _ = socket2::SockRef::from(&stream).set_tcp_notsent_lowat(place.buffer_bytes);
        if place.is_one_of_few() {
            tessera_runtime::tcp::widen_receive_window(&stream, FIRST_WINDOW_BYTES);
        }
        let Some(tls) = &self.tls else { return self.converse(stream, place).await };
        match timeout(HANDSHAKE_TIMEOUT, tls.acceptor().accept(stream)).await {
            Ok(Ok(stream)) => self.converse(stream, place).await,
            Ok(Err(error)) => tracing::debug!(%error, "a TLS handshake failed"),
            Err(_) => tracing::debug!("a TLS handshake timed out"),
        }
    }

    async fn converse(self, stream: impl AsyncRead + AsyncWrite + Unpin, place: &Arc<Place>) {
        let Self { tls, peer, trusted_proxies, routers, stop } = self;
        let note_activity = |_: &[u8]| place.note_activity();
        let stream = InspectReader::new(InspectWriter::new(stream, note_activity), note_activity);
        let is_draining = Arc::new(AtomicBool::new(false));
        let stream = Drainable { stream, is_draining: is_draining.clone() };
        let holder = place.usage.holder.clone();
        let service = service_fn(move |mut request: Request<Incoming>| {
            // The gateway replaces the address with an account, if the request shows a token.
            holder.set(Holder::address(client_address(peer, request.headers(), &trusted_proxies)));
            request.extensions_mut().insert(holder.clone());
            request.extensions_mut().insert(Closing(place.usage.evicted.clone()));
            // The gateway builds its URLs the same way whether TLS ends here or at a proxy.
            if tls.is_some() {
                request
                    .headers_mut()
                    .insert("x-forwarded-proto", HeaderValue::from_static("https"));
            }
            let transfer = is_long(request.size_hint().exact()).then(|| place.begin_upload());
            let place = place.clone();
            let (request, unread) = Unread::of(request, &is_draining);
            let response = routers.choose(&request).call(request).map_ok(forbid_caching_by_default);
            response.and_then(async move |response| {
                unread.drained().await;
                Ok(count(response, &place, transfer))
            })
        });
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .max_buf_size(place.buffer_bytes as usize)
            .max_header_size(MAX_HEAD_BYTES)
            .header_read_timeout(IDLE_TIMEOUT)
            .serve_connection(TokioIo::new(stream), service);
        let mut connection = std::pin::pin!(connection);
        let outcome = tokio::select! {
            biased;
            outcome = &mut connection => outcome,
            () = stop.cancelled() => {
                connection.as_mut().graceful_shutdown();
                connection.await
            }
        };
        if let Err(error) = outcome {
            tracing::debug!(%error, "a connection ended early");
        }
    }
}

/// A caching proxy may keep a reply that has no `Cache-Control`, and give it to another user or after
/// a later write. So a reply may be cached only if its route says so. `Vary: *` forbids it too.
fn forbid_caching_by_default(mut response: Response) -> Response {
    let headers = response.headers_mut();
    if headers.get(VARY).is_none_or(|it| it != "*") {
        headers.entry(CACHE_CONTROL).or_insert(HeaderValue::from_static("no-store"));
    }
    response
}

/// Whether a body of this length, or of an unknown one, needs more memory than any connection has.
fn is_long(length: Option<u64>) -> bool {
    length.is_none_or(|length| length > Meter::FREE_BYTES)
}

/// Counts the connection for a transfer until the reply has been sent, if either body is long.
fn count(response: Response, place: &Arc<Place>, begun: Option<Transfer>) -> Response<Counted> {
    let stated = || response.headers().get(CONTENT_LENGTH)?.to_str().ok()?.parse().ok();
    let length = response.size_hint().exact().or_else(stated);
    let transfer = begun.or_else(|| is_long(length).then(|| place.begin_transfer()));
    response.map(|body| Counted { body, transfer, long_piece: Bytes::new() })
}

/// A reply's body, which keeps its transfer counted for as long as it lives.
struct Counted {
    body: axum::body::Body,
    transfer: Option<Transfer>,
    /// What is left of an unusually long piece. It is handed on in copies, since the connection
    /// keeps its last pieces after this is dropped.
    long_piece: Bytes,
}

impl Body for Counted {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut task::Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let Self { body, transfer, long_piece } = &mut *self;
        if long_piece.is_empty() {
            let frame = ready!(Pin::new(body).poll_frame(context));
            let piece = frame.as_ref().and_then(|frame| frame.as_ref().ok()?.data_ref());
            let long = piece.filter(|piece| piece.len() > USUAL_PIECE_BYTES).zip(transfer.as_ref());
            let Some((piece, transfer)) = long else { return Poll::Ready(frame) };
            transfer.hold(piece.len());
            *long_piece = piece.clone();
        }
        let part = long_piece.split_to(long_piece.len().min(COPIED_PIECE_BYTES));
        Poll::Ready(Some(Ok(Frame::data(Bytes::copy_from_slice(&part)))))
    }

    fn is_end_stream(&self) -> bool {
        self.long_piece.is_empty() && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        let rest = self.body.size_hint().exact();
        rest.map(|it| SizeHint::with_exact(it + self.long_piece.len() as u64)).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::sync::Notify;

    use super::*;

    #[tokio::test]
    async fn the_library_is_answered_before_its_connection_is_closed_to_make_room() {
        for request in ["HEAD /ada/m/resolve/main/file", "GET /api/models/ada/m/revision/main"] {
            let arrived = Arc::new(Notify::new());
            let arrival = arrived.clone();
            let held = Router::new().fallback(async move || {
                arrival.notify_one();
                std::future::pending::<()>().await;
            });
            let listener = Listener::bind("127.0.0.1:0", None, &[]).await.unwrap();
            let (address, limits) = (
                listener.address,
                crate::node::connections::Limits { count: 1, bytes: u64::MAX, files: u64::MAX },
            );
            let router = tessera_gateway::guard_caches(held, None);
            tokio::spawn(listener.serve(
                router,
                Connections::new(limits),
                CancellationToken::new(),
            ));

            let mut library = TcpStream::connect(address).await.unwrap();
            let head = format!("{request} HTTP/1.1\r\nuser-agent: hf_hub/1.8.0\r\n\r\n");
            library.write_all(head.as_bytes()).await.unwrap();
            arrived.notified().await;
            let _another = TcpStream::connect(address).await.unwrap();
            let mut answer = String::new();
            library.read_to_string(&mut answer).await.unwrap();
            assert!(answer.starts_with("HTTP/1.1 307"), "{request} got {answer:?}");
        }
    }
}
