//! The chunk API, as every Xet client since 1.1.3 spells it.
//!
//! Two retryable errors in a row put some of these clients to sleep for hours. So requests are
//! held while an engine is away, and a refusal that would be repeated is never marked retryable.

mod batches;
mod download;
mod framing;
mod pass;
mod prefix;
mod shard;
mod upload;

use axum::Router;
use axum::routing::{delete, get, post};
use serde::Deserialize;
use tessera_chunking::Hash;

pub(crate) use self::framing::SEGMENT_BYTES;
use crate::Shared;
use crate::request::api_paths;

/// The hash in a route.
#[derive(Deserialize)]
struct Named {
    hash: Hash,
}

/// The routes that send a file's bytes.
pub(crate) fn download_routes() -> Router<Shared> {
    Router::new().route("/content/{ticket}/{segment}/{chunks}", get(download::fetch))
}

/// No route grants storage for a pack, so the newest clients get a 404 and send it here. That also
/// means that nobody is told "already stored" for a hash alone.
pub(crate) fn routes() -> Router<Shared> {
    let by_spelling = [
        (
            &["chunk/{prefix}/{hash}", "chunks/{prefix}/{hash}", "v1/chunks/{prefix}/{hash}"][..],
            get(upload::query),
        ),
        (
            &["xorb/{prefix}/{hash}", "xorbs/{prefix}/{hash}", "v1/xorbs/{prefix}/{hash}"],
            post(upload::pack),
        ),
        (&["shard/{prefix}/{hash}", "shards", "v1/shards"], post(shard::answer_once)),
        (&["v2/shards"], post(shard::answer_as_it_goes)),
        (
            &["reconstruction/{hash}", "reconstructions/{hash}", "v1/reconstructions/{hash}"],
            get(download::reconstruction_v1),
        ),
        (&["v2/reconstructions/{hash}"], get(download::reconstruction_v2)),
        (&["v1/chunk-lists/{hash}"], get(download::chunk_list)),
        (&["v1/prefixes"], post(shard::extend_prefix)),
        (&["v1/upload"], delete(upload::close)),
    ];
    let mut router = Router::new();
    for (spellings, handler) in by_spelling {
        for spelling in spellings {
            router =
                router.route(&format!("{}/{{memory}}/{spelling}", pass::PREFIX), handler.clone());
        }
    }
    for (rest, handler) in [
        ("/xet-read-token/{*revision}", get(pass::to_read)),
        ("/xet-write-token/{*revision}", get(pass::to_write)),
        ("/xet-write-token", get(pass::to_write)),
    ] {
        for path in api_paths(rest) {
            router = router.route(&path, handler.clone());
        }
    }
    router
}
