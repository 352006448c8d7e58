//! Accepts connections on one address, and speaks HTTP/1.1 on them, which is all that clients use.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::Router;
use axum::http::{HeaderValue, Request};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tower_service::Service;

use super::tls::Tls;

const BACKLOG: u32 = 8192;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(30);

/// Closing an idle connection can race with a request that an old client will not repeat, so it is
/// done rarely.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30 * 60);

/// What one connection may have waiting to be sent, here and again in the kernel. The defaults come
/// to 4 MiB, for which every slow reader would have chunks fetched, decoded and held.
const UNSENT_BYTES: u32 = 128 << 10;
/// Sending in larger pieces is cheaper, so one that arrives while few are open may have this much.
const UNSENT_BYTES_OF_FEW: u32 = 512 << 10;
const FEW_CONNECTIONS: usize = 512;

pub(super) struct Listener {
    socket: TcpListener,
    tls: Option<Tls>,
    pub(super) address: SocketAddr,
}

impl Listener {
    /// Takes the address. Connections wait in the kernel until [`Self::serve`].
    pub(super) async fn bind(address: &str, tls: Option<Tls>) -> Result<Self> {
        let address = tokio::net::lookup_host(address).await?.next().context("no such host")?;
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        // Accepted sockets inherit this, and so notice a client that vanished without a word.
        socket.set_keepalive(true)?;
        socket.bind(address)?;
        let socket = socket.listen(BACKLOG)?;
        Ok(Self { address: socket.local_addr()?, socket, tls })
    }

    pub(super) fn url(&self) -> String {
        format!("{}://{}", if self.tls.is_some() { "https" } else { "http" }, self.address)
    }

    /// Serves until `stop`, and returns once the requests in progress then have ended.
    ///
    /// Connections beyond `most_connections` wait in the kernel, where they cost almost nothing.
    pub(super) async fn serve(
        self,
        router: Router,
        most_connections: u32,
        stop: CancellationToken,
    ) {
        let (connections, places) =
            (TaskTracker::new(), Arc::new(Semaphore::new(most_connections as usize)));
        let accept = async || (places.clone().acquire_owned().await, self.socket.accept().await);
        while let Some((place, accepted)) = stop.run_until_cancelled(accept()).await {
            match accepted {
                Ok((stream, _)) => {
                    let are_few = connections.len() < FEW_CONNECTIONS;
                    let connection = Connection {
                        unsent_bytes: if are_few { UNSENT_BYTES_OF_FEW } else { UNSENT_BYTES },
                        tls: self.tls.clone(),
                        router: router.clone(),
                        stop: stop.child_token(),
                    };
                    let served = connection.greet(stream);
                    connections.spawn(async move { (served.await, place) });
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
    unsent_bytes: u32,
    tls: Option<Tls>,
    router: Router,
    stop: CancellationToken,
}

impl Connection {
    async fn greet(self, stream: TcpStream) {
        let _ = stream.set_nodelay(true);
        #[cfg(target_os = "linux")]
        let _ = socket2::SockRef::from(&stream).set_tcp_notsent_lowat(self.unsent_bytes);
        let Some(tls) = &self.tls else { return self.converse(stream).await };
        match timeout(HANDSHAKE_TIMEOUT, tls.acceptor().accept(stream)).await {
            Ok(Ok(stream)) => self.converse(stream).await,
            Ok(Err(error)) => tracing::debug!(%error, "a TLS handshake failed"),
            Err(_) => tracing::debug!("a TLS handshake timed out"),
        }
    }

    async fn converse(self, stream: impl AsyncRead + AsyncWrite + Unpin) {
        let Self { unsent_bytes, tls, router, stop } = self;
        let service = service_fn(move |mut request: Request<_>| {
            // The gateway builds its URLs the same way whether TLS ends here or at a proxy.
            if tls.is_some() {
                request
                    .headers_mut()
                    .insert("x-forwarded-proto", HeaderValue::from_static("https"));
            }
            router.clone().call(request)
        });
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .max_buf_size(unsent_bytes as usize)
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
