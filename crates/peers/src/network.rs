//! The way to other gateways' blocks, which a simulation replaces.

use std::io;

use axum::http::Uri;
use futures::FutureExt;
use futures::future::BoxFuture;
use hyper_util::client::legacy;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use reqwest::{Body, Client, Request, RequestBuilder, Response};
use tessera_runtime::tcp;
use tokio::net::TcpStream;
use tower::util::{ServiceFn, service_fn};

use crate::Peers;

/// Carries requests to peers.
pub trait Network: Send + Sync + 'static {
    /// The answer, once its headers have come. `None` if the connection has failed.
    fn send(&self, request: Request) -> BoxFuture<'_, Option<Response>>;
}

/// The machine's network. `reqwest` would not let a socket's window be widened, so it carries only what needs TLS.
pub(crate) struct Sockets {
    plain: legacy::Client<Connect, Body>,
    secure: Client,
}

type Connect = ServiceFn<fn(Uri) -> BoxFuture<'static, io::Result<TokioIo<TcpStream>>>>;

impl Sockets {
    pub(crate) fn new(secure: Client) -> Self {
        let connect: Connect = service_fn(|uri| {
            let (host, port) = (uri.host().unwrap_or_default(), uri.port_u16().unwrap_or(80));
            let authority = format!("{host}:{port}");
            async move { tcp::connect(&authority).await.map(TokioIo::new) }.boxed()
        });
        let plain = legacy::Client::builder(TokioExecutor::new())
            .pool_timer(TokioTimer::new())
            .build(connect);
        Self { plain, secure }
    }
}

impl Network for Sockets {
    fn send(&self, request: Request) -> BoxFuture<'_, Option<Response>> {
        if request.url().scheme() != "http" {
            return self.secure.execute(request).map(Result::ok).boxed();
        }
        Box::pin(async {
            let response = self.plain.request(request.try_into().ok()?).await.ok()?;
            Some(response.map(Body::wrap).into())
        })
    }
}

impl Peers {
    pub(crate) async fn send(&self, request: RequestBuilder) -> Option<Response> {
        self.network.send(request.build().ok()?).await
    }
}
