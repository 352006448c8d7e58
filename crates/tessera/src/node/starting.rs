//! Takes clients' requests while a node starts, which can last as long as an engine is away.
//!
//! They wait just as they would in the kernel. But a client that takes silence as leave to use its
//! cache can then be told to go on waiting.

use std::sync::Arc;

use axum::Router;
use axum::extract::Request;
use tessera_gateway::{guard_caches, needs_cache_guard};
use tokio::sync::SetOnce;
use tower_service::Service;

use super::listener::ChooseRouter;

/// Chooses the router for each of the clients' requests. They are held until `ready` has been set.
pub(super) fn routers_for_clients(
    ready: Arc<SetOnce<Router>>,
    public_url: Option<&str>,
) -> impl ChooseRouter + use<> {
    let guarded = guard_caches(hold_until(ready.clone()), public_url);
    move |request: &Request| {
        ready.get().filter(|_| !needs_cache_guard(request)).unwrap_or(&guarded).clone()
    }
}

fn hold_until(ready: Arc<SetOnce<Router>>) -> Router {
    Router::new().fallback(async move |request: Request| {
        let mut router = ready.wait().await.clone();
        router.call(request).await
    })
}
