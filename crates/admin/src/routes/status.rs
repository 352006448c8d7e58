//! The state of the whole store.

use axum::extract::{Query, State};
use axum::routing::get;
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use tessera_collector::BackupStatus;
use tessera_metadata::FormatLevel;

use crate::health::Health;
use crate::history::Point;
use crate::{Admin, Census, Error, Node, Result};

/// How many unready nodes are named among the problems.
const NAMED_NODES: usize = 20;

/// How exact the figures must be.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StatusQuery {
    /// Count now, however long that takes.
    pub recount: bool,
}

/// What `tessera status` shows.
#[derive(Debug, Serialize, Deserialize)]
pub struct Status {
    /// What is stored.
    #[serde(flatten)]
    pub census: Census,
    /// With two copies, the entries of the logs in the cells that have one. `one_copy_bytes` includes them.
    #[serde(default)]
    pub one_copy_log_entries: u64,
    /// How scheduled backups are going.
    #[serde(default)]
    pub backups: BackupStatus,
    /// How its own disks are, if it has any.
    #[serde(default)]
    pub disks: Option<tessera_repair::Status>,
    /// The store's format level, which rises once every node knows a higher one.
    #[serde(default)]
    pub format_level: FormatLevel,
    /// The nodes that have been heard from in the last hour.
    pub nodes: Vec<Node>,
    /// What is wrong with the metadata store, the object store, the legacy hub or a node.
    pub problems: Vec<String>,
}

pub(super) fn routes() -> Router<Admin> {
    Router::new()
        .route("/api/status", get(status))
        .route("/api/backups", get(backups))
        .route("/api/nodes", get(nodes))
        .route("/api/traffic", get(traffic))
}

async fn status(
    State(admin): State<Admin>,
    Query(query): Query<StatusQuery>,
) -> Result<Json<Status>> {
    let (census, by_stage, records, logs, mut problems) = tokio::join!(
        admin.0.census.census(query.recount),
        admin.repositories_by_stage(query.recount),
        async { Ok((admin.nodes().await?, BackupStatus::read(admin.store.metadata()).await?)) },
        admin.copies.log_entries_with_one_copy(query.recount),
        admin.problems()
    );
    let (mut census, by_stage, (nodes, backups)) = match (census, by_stage, records) {
        (Ok(census), Ok(by_stage), Ok(records)) => (census, by_stage, records),
        // There are no figures during an outage, which is when an operator most needs the problems.
        (Err(error), ..) | (_, Err(error), _) | (.., Err(error)) => {
            let lines: Vec<_> = [error.message].into_iter().chain(problems).collect();
            return Err(Error::new(error.kind, lines.join("\nPROBLEM       ")));
        }
    };
    if let Some((mut repositories, counted_at)) = by_stage {
        // The catalog calls every repository of a bucket switched, and also knows those of no bucket.
        if admin.bucket_takeover.is_some() {
            let unswitched = repositories.legacy + repositories.converting;
            repositories.switched =
                repositories.switched.max(census.repositories.switched.saturating_sub(unswitched));
        }
        (census.repositories, census.counted_at) =
            (repositories, census.counted_at.min(counted_at));
    }
    problems.extend(nodes.iter().filter_map(Node::problem).take(NAMED_NODES));
    let format_level = admin.store.metadata().format_level().await?;
    let logs = logs?;
    census.one_copy_bytes += logs.bytes;
    Ok(Json(Status {
        census,
        one_copy_log_entries: logs.entries,
        backups,
        disks: admin.own_disks().await?,
        format_level,
        nodes,
        problems,
    }))
}

async fn backups(State(admin): State<Admin>) -> Result<Json<BackupStatus>> {
    Ok(Json(BackupStatus::read(admin.store.metadata()).await?))
}

#[derive(Serialize)]
struct Nodes {
    nodes: Vec<Node>,
    #[serde(flatten)]
    health: Health,
}

/// The part of the status that needs no count.
async fn nodes(State(admin): State<Admin>) -> Result<Json<Nodes>> {
    let (nodes, health) = tokio::join!(admin.nodes(), admin.health());
    Ok(Json(Nodes { nodes: nodes?, health }))
}

async fn traffic(State(admin): State<Admin>) -> Json<Vec<Point>> {
    Json(admin.history())
}
