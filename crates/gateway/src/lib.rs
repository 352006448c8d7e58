//! The hub's HTTP interface. It parses requests and serialises answers; [`Hub`] decides everything.
//!
//! | Folder | Serves |
//! |---|---|
//! | `api/` | the Hub API: repositories, refs, trees, commits, and `resolve` |
//! | `lfs/` | Git LFS: batches, and whole-file uploads to signed URLs |
//! | `git/` | git's smart HTTP: clones, fetches and pushes |
//! | `bridge/` | whole files and byte ranges, rebuilt from chunks |
//! | `chunk_api/` | Xet: tokens, deduplication, packs, shards and reconstructions |
//! | `compat/` | workarounds for particular clients, which the routes call |

mod api;
mod audit;
mod body;
mod bridge;
mod chunk_api;
mod compat;
mod cors;
mod csrf;
mod error;
mod fallback;
mod git;
mod lfs;
mod refusals;
mod renamed;
mod request;
mod spellings;
mod unserved;

use std::sync::Arc;

use axum::Router;
use axum::extract::{MatchedPath, Request, State};
use axum::http::HeaderValue;
use axum::http::header::SET_COOKIE;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use tessera_admission::Admission;
use tessera_http::Limits;
use tessera_hub::Hub;
use tessera_peers::Steering;
use tessera_pruning::Pruner;

pub use crate::api::names_in_rename;
use crate::compat::cookies::FIRST_COOKIE;
use crate::compat::head_memo::lacks_cookies;
pub use crate::compat::stale_cache::{Closing, guard_caches, needs_cache_guard};
use crate::compat::{repeated_writes, stale_cache};
pub use crate::cors::Cors;
pub use crate::error::Error;
pub use crate::fallback::FallbackServer;
pub use crate::git::bodies::{FetchBody, PushStart};
pub use crate::git::refusals::{
    refuse_advertisement, refuse_passed_fetch, refuse_request, refuse_unless_overtaken,
};
pub use crate::request::shown_token;
use crate::spellings::Patterns;
pub use crate::unserved::spaces_in;

/// What can be set.
#[derive(Clone)]
pub struct Settings {
    /// How clients spell this hub's address. Without it, each request's own `Host` is used.
    pub public_url: Option<String>,
    /// Present if this gateway may send downloads to others.
    pub steering: Option<Steering>,
    /// Present if this gateway holds some downloads when it cannot serve all of them on time.
    pub admission: Option<Admission>,
    /// Where users' purges, deletions and changes of visibility are recorded.
    pub audit_log: Option<tessera_accounts::AuditLog>,
    /// Memory for the bodies and replies of all requests together, apart from the bytes of files.
    pub request_memory_bytes: u64,
    /// Present if requests that have no route here are passed on.
    pub elsewhere: Option<Arc<dyn FallbackServer>>,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            public_url: None,
            steering: None,
            admission: None,
            audit_log: None,
            request_memory_bytes: 2 << 30,
            elsewhere: None,
        }
    }
}

/// What every handler shares.
struct Gateway {
    hub: Hub,
    settings: Settings,
    limits: Limits,
    cards: api::Cards,
    pruner: Pruner,
}

type Shared = Arc<Gateway>;

/// Every route that clients use.
pub fn router(hub: Hub, settings: Settings) -> Router {
    let limits = Limits::new(settings.request_memory_bytes);
    let pruner = Pruner::new(hub.clone(), settings.audit_log.clone());
    let gateway = Arc::new(Gateway { hub, pruner, settings, limits, cards: api::Cards::new() });
    let routes = Router::new()
        .merge(api::routes(&gateway))
        .merge(lfs::routes())
        .merge(chunk_api::routes())
        .route_layer(from_fn_with_state(gateway.clone(), around_routes))
        // A download is streamed, and the store bounds its memory.
        .merge(bridge::routes())
        .merge(chunk_api::download_routes());
    let patterns = Patterns::of(routes.clone().with_state(gateway.clone()));
    let unrouted = move |State(gateway), request| fallback::answer(gateway, patterns, request);
    routes
        // For an owner of that name, git's first request looks like a download of chunks.
        .route("/content/{ticket}/info/refs", get(unrouted.clone()))
        .method_not_allowed_fallback(fallback::answer_other_method)
        .fallback(unrouted)
        .with_state(gateway)
}

/// What is done around every route but a download. It is one layer, since each costs a dozen allocations.
async fn around_routes(
    State(gateway): State<Shared>,
    route: MatchedPath,
    mut request: Request,
    next: Next,
) -> Response {
    if repeated_writes::has_own_id(&request) {
        request = match Box::pin(repeated_writes::begin_once(&gateway.hub, request)).await {
            Ok(request) => request,
            Err(refusal) => return refusal.into_response(),
        };
    }
    let needs_cookie = route.as_str().starts_with("/api/") && lacks_cookies(request.headers());
    let state = State(gateway.clone());
    let answer = |request| async move {
        renamed::redirect(state, route, request, next).await.into_response()
    };
    let is_last_round = stale_cache::is_last_round(&request);
    let is_write = !request.method().is_safe();
    let answer = gateway.limits.apply(request, answer);
    let answer = async { answer.await.map_err(Error::from).into_response() };
    let mut response = if is_last_round {
        Box::pin(stale_cache::in_last_round(answer)).await
    } else if is_write {
        Box::pin(refusals::only_if_unchanged(answer)).await
    } else {
        answer.await
    };
    if needs_cookie {
        response.headers_mut().append(SET_COOKIE, HeaderValue::from_static(FIRST_COOKIE));
    }
    response
}
