//! Collection, check and scrub. A request that is abandoned stops its work, which is always safe.

use std::time::Duration;

use axum::extract::{Path, State};
use axum::routing::{get, post};
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use tessera_collector::{
    CheckReport, Damage, DeletionCap, Depth, Job, LastRun, Options, Pace, Report, Running, Start,
};
use tessera_runtime::Throttle;

use crate::{Admin, Result};

/// One collection. What is left out is taken from the node's settings.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NewCollection {
    /// How long chunks stay condemned before they are swept.
    pub grace_seconds: Option<f64>,
    /// How long an upload may be idle before it is ended.
    pub upload_timeout_seconds: Option<f64>,
    /// How much it may delete.
    pub cap: Option<DeletionCap>,
    /// How fast it may read and write objects. Without this it has no limit.
    pub bytes_per_second: Option<u64>,
    /// Whether to change nothing, and only say what would happen.
    pub dry_run: bool,
    /// Whether to go on with the last collection, if that was interrupted.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub resume: bool,
}

/// One check.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NewCheck {
    /// Whether to verify every chunk.
    pub read_data: bool,
    /// Whether to go on with the last check of this depth, if that was interrupted.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub resume: bool,
    /// How fast it may read. Without this it has no limit.
    pub bytes_per_second: Option<u64>,
}

/// A change to a job's pace. What is left out stays as it is.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NewPace {
    /// Whether it stands still.
    pub paused: Option<bool>,
    /// A limit for each worker. Zero gives each its own setting back.
    pub bytes_per_second: Option<u64>,
}

/// How collection is going.
#[derive(Debug, Serialize, Deserialize)]
pub struct CollectionStatus {
    /// The pace of scheduled collections.
    pub pace: Pace,
    /// The collections that are under way. An earlier release does not say.
    #[serde(default)]
    pub running: Vec<Running>,
    /// The latest collection to have ended.
    pub last_run: Option<LastRun>,
}

/// How the scrub is going.
#[derive(Debug, Serialize, Deserialize)]
pub struct ScrubStatus {
    /// Its pace.
    pub pace: Pace,
    /// What it, or a later check, has found.
    pub damage: Damage,
}

/// The result of rebuilding hints.
#[derive(Debug, Serialize, Deserialize)]
pub struct RebuiltHints {
    /// How many files have theirs again.
    pub files: u64,
}

pub(super) fn routes() -> Router<Admin> {
    Router::new()
        .route("/api/collection", get(collection_status).post(collect))
        .route("/api/check", post(check))
        .route("/api/scrub", get(scrub_status))
        .route("/api/pace/{job}", post(set_pace))
        .route("/api/hints/rebuild", post(rebuild_hints))
}

async fn collect(
    State(admin): State<Admin>,
    Json(new): Json<NewCollection>,
) -> Result<Json<Report>> {
    let span = |seconds: f64| Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX);
    let usual = &admin.collection;
    let options = Options {
        grace: new.grace_seconds.map_or(usual.grace, span),
        upload_timeout: new.upload_timeout_seconds.map_or(usual.upload_timeout, span),
        cap: new.cap.unwrap_or(usual.cap),
        dry_run: new.dry_run,
        start: if new.resume { Start::Resume } else { Start::Afresh },
        obeys_pause: false,
    };
    Ok(Json(admin.collector.collect(&options, &Throttle::new(new.bytes_per_second)).await?))
}

async fn collection_status(State(admin): State<Admin>) -> Result<Json<CollectionStatus>> {
    let collector = &admin.collector;
    let (pace, running, last_run) = tokio::try_join!(
        collector.pace(Job::Collection),
        collector.running(),
        collector.last_run()
    )?;
    Ok(Json(CollectionStatus { pace, running, last_run }))
}

async fn check(State(admin): State<Admin>, Json(new): Json<NewCheck>) -> Result<Json<CheckReport>> {
    let depth = if new.read_data { Depth::Data } else { Depth::Structure };
    let throttle = Throttle::new(new.bytes_per_second);
    Ok(Json(match new.resume {
        true => admin.collector.resume_check(depth, &throttle).await?,
        false => admin.collector.check(depth, &throttle).await?,
    }))
}

async fn scrub_status(State(admin): State<Admin>) -> Result<Json<ScrubStatus>> {
    let collector = &admin.collector;
    let (pace, damage) = tokio::try_join!(collector.pace(Job::Scrub), collector.known_damage())?;
    Ok(Json(ScrubStatus { pace, damage }))
}

async fn set_pace(
    State(admin): State<Admin>,
    Path(job): Path<Job>,
    Json(new): Json<NewPace>,
) -> Result<Json<Pace>> {
    let change = |pace: &mut Pace| {
        pace.paused = new.paused.unwrap_or(pace.paused);
        pace.bytes_per_second =
            new.bytes_per_second.or(pace.bytes_per_second).filter(|&rate| rate > 0);
    };
    Ok(Json(admin.collector.set_pace(job, change).await?))
}

async fn rebuild_hints(State(admin): State<Admin>) -> Result<Json<RebuiltHints>> {
    Ok(Json(RebuiltHints { files: admin.collector.rebuild_hints(&Throttle::default()).await? }))
}
