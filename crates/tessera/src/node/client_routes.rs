//! What a node does around every request of a client.
//!
//! It is one layer, because axum clones all the inner layers for each layer that a request passes.

use std::sync::Arc;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::header::ORIGIN;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use tessera_admin::Admin;
use tessera_gateway::Cors;
use tessera_ownership::Watch;

use super::own_requests::StoreMark;
use super::replaced::unless_replaced;

struct Checks {
    admin: Admin,
    watch: Watch,
    mark: Option<StoreMark>,
    browsers: Option<Cors>,
}

/// `routes` as clients meet them: checked, counted, logged, and beside the health probes. Requests
/// that carry `mark` are refused.
pub(super) fn for_clients(
    routes: Router,
    admin: &Admin,
    watch: &Watch,
    mark: Option<StoreMark>,
    browsers: Option<Cors>,
) -> Router {
    let checks = Arc::new(Checks { admin: admin.clone(), watch: watch.clone(), mark, browsers });
    routes.layer(from_fn_with_state(checks, answer)).merge(admin.probes_for_clients())
}

async fn answer(State(checks): State<Arc<Checks>>, request: Request, next: Next) -> Response {
    let Checks { admin, watch, mark, browsers } = &*checks;
    if let Some(refusal) = mark.as_ref().and_then(|mark| mark.refusal(request.headers())) {
        return refusal;
    }
    let browsers = browsers.as_ref().filter(|_| Cors::concerns(&request));
    let allowed = match browsers {
        Some(browsers) => browsers.allowed(request.headers().get(ORIGIN)).await,
        None => None,
    };
    let mut response = match browsers.and_then(|it| it.preflight(&request)) {
        Some(leave) => leave,
        // A replaced node's refusals are counted, so that they raise an alert.
        None => admin.observe(request, |request| unless_replaced(watch, request, next)).await,
    };
    if let Some(browsers) = browsers {
        browsers.let_read(allowed, &mut response);
    }
    response
}
