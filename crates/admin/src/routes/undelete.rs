//! Bringing back purged files and deleted repositories.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::extract::{Path, Query, State};
use axum::routing::get;
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use tessera_accounts::{Grants, Token};
use tessera_catalog::RepositoryName;
use tessera_chunking::Sha256;
use tessera_hub::{Error as HubError, LeftOut, hold};
use tessera_runtime::{ErrorKind, Timestamp};
use tessera_store::Error as StoreError;

use crate::{Admin, Error, Result};

/// What can still be brought back under one name.
#[derive(Debug, Serialize, Deserialize)]
pub struct Recoverable {
    /// When the repository was deleted, if it was. Its purged files are listed once it is back.
    pub deleted_at: Option<Timestamp>,
    /// Its purged files, in the order in which they went.
    pub files: Vec<PurgedFile>,
    /// Those of the time that was asked about which cannot be brought back.
    #[serde(default)]
    pub lost: Vec<LostFile>,
}

/// A file whose bytes are gone.
#[derive(Debug, Serialize, Deserialize)]
pub struct LostFile {
    /// The hash of its bytes.
    pub sha256: Sha256,
    /// A path that it had, if a ref reaches one.
    pub path: Option<String>,
}

#[derive(Deserialize)]
struct Span {
    within_seconds: Option<u64>,
}

/// A purged file that can still be brought back.
#[derive(Debug, Serialize, Deserialize)]
pub struct PurgedFile {
    /// The hash of its bytes.
    pub sha256: Sha256,
    /// Its length in bytes.
    pub size: u64,
    /// A path that it had, if a ref reaches one.
    pub path: Option<String>,
    /// When it went.
    pub purged_at: Timestamp,
    /// Whether a block keeps it from coming back.
    #[serde(default)]
    pub is_blocked: bool,
}

/// What to bring back.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NewUndelete {
    /// Purged files. If this is left out, it is the repository.
    pub files: Option<Vec<Sha256>>,
    /// Whether a repository may come back without the files that are lost.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub give_up: bool,
}

impl NewUndelete {
    /// The most files in one request. An entry of the audit log has room for all of them.
    pub const MAX_FILES: usize = 50;
}

/// The result of an undelete: the files that were not brought back.
#[derive(Debug, Serialize, Deserialize)]
pub struct Undeleted {
    /// The repository's blocked files, which now count as purged.
    pub blocked: Vec<Sha256>,
    /// Those that were given up, which now count as pruned.
    #[serde(default)]
    pub lost: Vec<LostFile>,
    /// The legacy tokens that may never have been tried on it. If there are any, every legacy token needs a grant.
    #[serde(default)]
    pub doubted_tokens: Vec<String>,
    /// Whether `migrate verify` passed while it was deleted, and so has not compared it with the legacy hub's.
    #[serde(default)]
    pub is_unverified: bool,
}

pub(super) fn routes() -> Router<Admin> {
    Router::new().route("/api/undelete/{*name}", get(list).post(undelete))
}

async fn list(
    State(admin): State<Admin>,
    Path(name): Path<String>,
    Query(span): Query<Span>,
) -> Result<Json<Recoverable>> {
    let name = name.parse()?;
    if admin.catalog.lookup(&name).await?.is_some_and(|found| found.deleted) {
        let deleted_at = Some(admin.catalog.find_deleted(&name).await?.at);
        return Ok(Json(Recoverable { deleted_at, files: Vec::new(), lost: Vec::new() }));
    }
    let (repository, mut remains) = admin.hub.purged_files(&name).await?;
    remains.sort_by_key(|it| it.purged_at);
    let hashes = Vec::from_iter(remains.iter().map(|it| it.sha256));
    let mut paths = hold(|| admin.catalog.paths_of(repository.id, &hashes)).await?;
    let blocked = hold(|| admin.hub.blocked_among(repository.id, &hashes)).await?;
    let files = remains.into_iter().map(|it| PurgedFile {
        sha256: it.sha256,
        size: it.root.size,
        path: paths.remove(&it.sha256).map(|(_, path)| path),
        purged_at: it.purged_at.unwrap_or_default(),
        is_blocked: blocked.contains(&it.sha256),
    });
    let mut lost = Vec::new();
    if let Some(within) = span.within_seconds.map(Duration::from_secs) {
        let files = hold(|| admin.hub.forgotten_files(repository.id, within)).await?;
        lost = with_paths(&admin, &name, files).await;
    }
    Ok(Json(Recoverable { deleted_at: None, files: files.collect(), lost }))
}

/// An undelete that has been made does not fail for want of these.
async fn with_paths(admin: &Admin, name: &RepositoryName, files: Vec<Sha256>) -> Vec<LostFile> {
    let mut paths = BTreeMap::new();
    if !files.is_empty()
        && let Ok(Some(found)) = admin.catalog.lookup(name).await
    {
        paths = admin.catalog.paths_of(found.id, &files).await.unwrap_or_default();
    }
    let with_path = |sha256| LostFile { sha256, path: paths.get(&sha256).map(|it| it.1.clone()) };
    files.into_iter().map(with_path).collect()
}

async fn undelete(
    State(admin): State<Admin>,
    Path(name): Path<String>,
    Json(NewUndelete { files, give_up }): Json<NewUndelete>,
) -> Result<Json<Undeleted>> {
    let (hub, name) = (&admin.hub, name.parse()?);
    let doubted_tokens = match files {
        None => keep_out_untried(&admin, &name).await?,
        Some(_) => Vec::new(),
    };
    let (is_whole, mut is_unverified) = (files.is_none(), false);
    let outcome = match files {
        None => {
            let deleted = hold(|| admin.catalog.find_deleted(&name)).await?;
            let outcome = Box::pin(hub.undelete(&name, give_up)).await;
            if let (Ok(_), Some(migration)) = (&outcome, &admin.migration) {
                is_unverified = hold(|| migration.doubt_verdict_after_undelete(&deleted)).await?;
            }
            outcome
        }
        Some(files) if files.len() > NewUndelete::MAX_FILES => {
            let limit = format!("one request brings back at most {} files", NewUndelete::MAX_FILES);
            return Err(Error::new(ErrorKind::Invalid, limit));
        }
        Some(files) => {
            Box::pin(hub.undelete_files(&name, &files)).await.map(|()| LeftOut::default())
        }
    };
    match outcome {
        // A block or a quota is in the way. A 401 would blame the operator's token.
        Err(HubError::Store(error)) if error.kind() == ErrorKind::Denied => {
            Err(Error::new(ErrorKind::Conflict, error))
        }
        Err(HubError::Store(error @ StoreError::Unrecoverable { .. })) if is_whole => {
            let fix = "to bring the repository back without such files, give --give-up";
            Err(Error::new(error.kind(), format!("{error}; {fix}")))
        }
        outcome => {
            let LeftOut { blocked, lost } = outcome?;
            let lost = with_paths(&admin, &name, lost).await;
            Ok(Json(Undeleted { blocked, lost, doubted_tokens, is_unverified }))
        }
    }
}

/// Release 0.2 tried no token on a deleted repository, and yet recorded it as tried everywhere. If there may be
/// such tokens, the repository comes back like a salvaged one, to those that the operator picks.
async fn keep_out_untried(admin: &Admin, name: &RepositoryName) -> Result<Vec<String>> {
    let deleted = hold(|| admin.catalog.find_deleted(name)).await?;
    if deleted.is_tried || deleted.tombstone.authority.legacy_id().is_none() {
        return Ok(Vec::new());
    }
    // Any one's trials may have been under way at the deletion, however long before that it was first seen.
    let is_doubted = |it: &&Token| {
        it.adoption.is_some() && it.is_valid() && it.access_under(name.owner()).is_some()
    };
    let tokens = admin.accounts.tokens().await?;
    let doubted = tokens.iter().filter(is_doubted);
    let doubted = Vec::from_iter(doubted.map(|it| format!("{} of {}", it.id(), it.user)));
    if !doubted.is_empty() && deleted.tombstone.grants.is_none() {
        admin.catalog.set_grants(&deleted.tombstone, Grants::default()).await?;
    }
    Ok(doubted)
}
