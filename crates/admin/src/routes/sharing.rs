//! Which bytes the latest large files of one repository share.

use axum::extract::{Path, State};
use axum::routing::get;
use axum::{Json, Router};
use futures::TryStreamExt;
use serde::Serialize;
use tessera_catalog::{Error as CatalogError, RepositoryName};
use tessera_chunking::Sha256;
use tessera_runtime::Timestamp;

use crate::{Admin, Result};

const FILES: usize = 16;
const SAMPLES: u64 = 480;

#[derive(Serialize)]
struct Version {
    sha256: Sha256,
    /// There is none if the file was never committed.
    path: Option<String>,
    size: u64,
    created_at: Timestamp,
    /// For evenly spaced places in the file, the first listed file that has those bytes.
    origins: Vec<usize>,
}

pub(super) fn routes() -> Router<Admin> {
    Router::new().route("/api/sharing/{*name}", get(sharing))
}

async fn sharing(
    State(admin): State<Admin>,
    Path(name): Path<String>,
) -> Result<Json<Vec<Version>>> {
    let name: RepositoryName = name.parse()?;
    let repository = admin.catalog.lookup(&name).await?.filter(|found| !found.deleted);
    let id = repository.ok_or(CatalogError::RepositoryNotFound(name))?.id;

    let mut latest = Vec::new();
    let mut roots = std::pin::pin!(admin.store.all_roots(id));
    while let Some((sha256, root)) = roots.try_next().await? {
        if !root.inline {
            latest.push((sha256, root));
            latest.sort_by_key(|(_, root)| root.created);
            latest.drain(..latest.len().saturating_sub(FILES));
        }
    }
    let (hashes, roots): (Vec<_>, Vec<_>) = latest.into_iter().unzip();
    let mut paths = admin.catalog.paths_of(id, &hashes).await?;
    let lineage = admin.store.lineage(&roots, SAMPLES).await?;
    let versions = hashes.into_iter().zip(roots).zip(lineage).map(|((sha256, root), origins)| {
        let path = paths.remove(&sha256).map(|(_, path)| path);
        Version { sha256, path, size: root.size, created_at: root.created, origins }
    });
    Ok(Json(versions.collect()))
}
