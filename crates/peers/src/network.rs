//! The way to other gateways' blocks, which a simulation replaces.

use futures::FutureExt;
use futures::future::BoxFuture;
use reqwest::{Client, Request, RequestBuilder, Response};

use crate::Peers;

/// Carries requests to peers.
pub trait Network: Send + Sync + 'static {
    /// The answer, once its headers have come. `None` if the connection has failed.
    fn send(&self, request: Request) -> BoxFuture<'_, Option<Response>>;
}

impl Network for Client {
    fn send(&self, request: Request) -> BoxFuture<'_, Option<Response>> {
        self.execute(request).map(Result::ok).boxed()
    }
}

impl Peers {
    pub(crate) async fn send(&self, request: RequestBuilder) -> Option<Response> {
        self.network.send(request.build().ok()?).await
    }
}
