//! Git LFS: the batch API, and the signed URLs to which it sends uploads.
//!
//! An upload is one PUT, unless the file is long and its client offers the Hub's `multipart`.

mod batch;
mod dropped;
mod upload;

use axum::Router;
use axum::routing::{get, post, put};

use crate::Shared;
use crate::request::{api_paths, web_paths};

pub(crate) fn routes() -> Router<Shared> {
    let [models, datasets] = web_paths("/info/lfs/objects/batch");
    let [dropped_from_models, dropped_from_datasets] = api_paths(dropped::ROUTE);
    Router::new()
        .route(&dropped_from_models, get(dropped::download))
        .route(&dropped_from_datasets, get(dropped::download))
        .route(&models, post(batch::batch))
        .route(&datasets, post(batch::batch))
        .route("/upload/{ticket}", put(upload::receive).post(upload::complete))
        .route("/upload/{ticket}/parts/{number}", put(upload::receive_part))
        .route("/upload/{ticket}/verify", post(upload::verify))
}
