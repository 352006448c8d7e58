//! Git LFS: the batch API, and the signed URLs to which it sends uploads.
//!
//! Every upload is one PUT, however large. Parts would arrive in any order, and could not be
//! chunked or hashed as they stream in.

mod batch;
mod upload;

use axum::Router;
use axum::routing::{post, put};

use crate::Shared;
use crate::request::web_paths;

pub(crate) fn routes() -> Router<Shared> {
    let [models, datasets] = web_paths("/info/lfs/objects/batch");
    Router::new()
        .route(&models, post(batch::batch))
        .route(&datasets, post(batch::batch))
        .route("/upload/{ticket}", put(upload::receive))
        .route("/upload/{ticket}/verify", post(upload::verify))
}
