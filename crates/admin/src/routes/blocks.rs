//! Files that are out of service.

use axum::extract::{Path, State};
use axum::routing::{get, put};
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_runtime::{ErrorKind, Timestamp};
use tessera_store::{Blocked, Blocklist};

use crate::{Admin, BlockLog, Error, Result};

/// Every partition keeps a copy.
const MAX_REASON_BYTES: usize = 200;

/// A file that is served in no repository.
#[derive(Debug, Serialize, Deserialize)]
pub struct Block {
    /// The file.
    pub sha256: Sha256,
    /// When it was blocked.
    pub blocked_at: Timestamp,
    /// The operator's note.
    pub reason: String,
    /// False if a command was interrupted, so that it holds in only some repositories.
    pub complete: bool,
}

/// A block to set.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewBlock {
    /// A note for operators.
    #[serde(default)]
    pub reason: String,
}

pub(super) fn routes() -> Router<Admin> {
    Router::new()
        .route("/api/blocks", get(list))
        .route("/api/blocks/{sha256}", put(add).delete(remove))
}

async fn list(State(admin): State<Admin>) -> Result<Json<Vec<Block>>> {
    let all = Blocklist(admin.store.metadata()).all().await?.into_iter();
    let describe = |(Blocked { sha256, at, reason }, complete)| Block {
        sha256,
        blocked_at: at,
        reason,
        complete,
    };
    Ok(Json(all.map(describe).collect()))
}

async fn add(
    State(admin): State<Admin>,
    Path(sha256): Path<String>,
    Json(NewBlock { reason }): Json<NewBlock>,
) -> Result<Json<()>> {
    if reason.len() > MAX_REASON_BYTES || reason.contains(char::is_control) {
        let limit = format!("a reason is one line of at most {MAX_REASON_BYTES} bytes");
        return Err(Error::new(ErrorKind::Invalid, limit));
    }
    let sha256 = file(&sha256)?;
    // The first entry is for a node that dies now. The second is for a removal that comes meanwhile.
    BlockLog(&admin.store).add(sha256, &reason).await.ok();
    admin.hub.block(sha256, reason.clone()).await?;
    Ok(Json(BlockLog(&admin.store).add(sha256, &reason).await?))
}

async fn remove(State(admin): State<Admin>, Path(sha256): Path<String>) -> Result<Json<()>> {
    let sha256 = file(&sha256)?;
    // In this order, a block that is added meanwhile cannot stand without its entry.
    let was_logged = BlockLog(&admin.store).remove(sha256).await;
    let blocklist = Blocklist(admin.store.metadata());
    if matches!(was_logged, Ok(false))
        && blocklist.all().await?.iter().all(|it| it.0.sha256 != sha256)
    {
        let problem = format!("{sha256} is not blocked: see `tessera block list`");
        return Err(Error::new(ErrorKind::NotFound, problem));
    }
    blocklist.set(sha256, None).await?;
    was_logged.map(|_| Json(())).map_err(|cause| {
        let fix = format!(
            "the block is lifted, but a cell may still log it ({cause}), so a restore would bring \
             it back; remove it again"
        );
        Error::new(ErrorKind::Retry, fix)
    })
}

fn file(text: &str) -> Result<Sha256> {
    // In a ticket, zeros stand for any inline file on the legacy hub.
    let sha256 = text.parse().ok().filter(|it| *it != Sha256::default());
    sha256.ok_or_else(|| Error::new(ErrorKind::Invalid, "give a file's SHA-256, as 64 hex digits"))
}
