//! The hub's HTTP face. It parses requests and spells out answers; [`Hub`] decides everything.
//!
//! | Folder | Serves |
//! |---|---|
//! | `api/` | the Hub API: repositories, refs, trees, commits, and `resolve` |
//! | `lfs/` | Git LFS: batches, and whole-file uploads to signed URLs |
//! | `bridge/` | whole files and byte ranges, rebuilt from chunks |
//! | `chunk_api/` | Xet: tokens, deduplication, packs, shards and reconstructions |

mod api;
mod body;
mod bridge;
mod chunk_api;
mod error;
mod lfs;
mod renamed;
mod request;

use std::sync::Arc;

use axum::Router;
use axum::http::StatusCode;
use axum::middleware::from_fn_with_state;
use tessera_hub::Hub;
use tessera_runtime::Pool;

pub use crate::api::stale::guard_refusal;
use crate::error::Error;
pub use crate::request::shown_token;

/// What can be set.
#[derive(Clone, Default)]
pub struct Settings {
    /// How clients spell this hub's address. Without it, each request's own `Host` is used.
    pub public_url: Option<String>,
}

/// What every handler shares.
struct Gateway {
    hub: Hub,
    settings: Settings,
    /// Admits the commits that are large enough for their memory to matter.
    large_commits: Pool,
    shard_memory_kib: Pool,
}

type Shared = Arc<Gateway>;

/// Every route that clients use.
pub fn router(hub: Hub, settings: Settings) -> Router {
    let large_commits = Pool::new(api::LARGE_COMMITS_AT_ONCE);
    let shard_memory_kib = Pool::new(chunk_api::SHARD_MEMORY_KIB);
    let gateway = Arc::new(Gateway { hub, settings, large_commits, shard_memory_kib });
    Router::new()
        .merge(api::routes(&gateway))
        .merge(lfs::routes())
        .merge(bridge::routes())
        .merge(chunk_api::routes())
        .route_layer(from_fn_with_state(gateway.clone(), renamed::redirect))
        .method_not_allowed_fallback(async || {
            Error::new(StatusCode::METHOD_NOT_ALLOWED, "this route takes another method")
        })
        .fallback(async || Error::new(StatusCode::NOT_FOUND, "this hub serves no such route"))
        .with_state(gateway)
}
