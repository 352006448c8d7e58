//! A signed request to one node, whose answer is a stream. The caller defines the content of both.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::DefaultBodyLimit;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::routing::post;
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tessera_accounts::Signer;
use tessera_runtime::Timestamp;

use crate::{Peers, SIGNED_FOR};

/// A node that takes longer to accept a connection is taken to be gone.
const HEADERS_WITHIN: Duration = Duration::from_secs(2);

/// The route for the calls of this `name`, to be served on the address that clients use.
pub fn call_route<T: DeserializeOwned + Send + 'static>(
    name: &'static str,
    signer: Signer,
    answer: impl Fn(T) -> BoxStream<'static, Bytes> + Clone + Send + Sync + 'static,
) -> Router {
    let serve = move |signed: String| async move {
        match signer.verify(name, &signed) {
            Ok(request) => {
                Body::from_stream(answer(request).map(Ok::<_, Infallible>)).into_response()
            }
            Err(_) => StatusCode::FORBIDDEN.into_response(),
        }
    };
    Router::new().route(&format!("/-/{name}"), post(serve).layer(DefaultBodyLimit::max(4096)))
}

impl Peers {
    /// Calls the node at `url`, which need not be a gateway.
    pub fn call(
        &self,
        url: &str,
        name: &str,
        request: &impl Serialize,
    ) -> BoxStream<'static, io::Result<Bytes>> {
        let signed = self.signer.sign(name, request, Timestamp::now() + SIGNED_FOR);
        let sending = self.http.post(format!("{url}/-/{name}")).body(signed).send();
        let body = async {
            let response = tokio::time::timeout(HEADERS_WITHIN, sending).await?;
            let response =
                response.and_then(|it| it.error_for_status()).map_err(io::Error::other)?;
            Ok(response.bytes_stream().map_err(io::Error::other))
        };
        body.try_flatten_stream().boxed()
    }

    /// How many gateways are at work, with this node if it is one.
    pub fn gateway_count(&self) -> usize {
        self.members.count()
    }
}
