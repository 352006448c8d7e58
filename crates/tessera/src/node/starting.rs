//! Takes clients' requests while a node starts, which can last as long as an engine is away.
//!
//! They wait just as they would in the kernel. But a client that takes silence as leave to use its
//! cache can then be told to go on waiting.

use std::sync::Arc;

use axum::Router;
use axum::extract::Request;
use tokio::sync::SetOnce;
use tower_service::Service;

/// A router that holds every request until `ready` has been set, and then hands it on.
pub(super) fn hold_until(ready: Arc<SetOnce<Router>>) -> Router {
    Router::new().fallback(async move |request: Request| {
        let mut router = ready.wait().await.clone();
        router.call(request).await
    })
}
