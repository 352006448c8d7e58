//! The cells: their states and weights, how many copies a pack gets, and the copying that follows.

use axum::extract::State;
use axum::routing::get;
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use tessera_copies::{Order, Progress, Waiting};
use tessera_objects::{Cell, CellState};
use tessera_runtime::ErrorKind;
use tessera_store::StoredLayout;

use crate::{Admin, Error, NodeState, Result};

/// The store's layout, without any cell's keys.
#[derive(Debug, Serialize, Deserialize)]
pub struct Cells {
    /// In how many cells each pack is kept.
    pub copies: usize,
    /// After how long a silent cell is taken for lost.
    pub lost_after_seconds: u64,
    /// How fast each worker copies old packs.
    pub bytes_per_second: u64,
    /// Every cell, in order.
    pub cells: Vec<CellStatus>,
    /// How far the copying has come that the last change called for.
    pub progress: Progress,
    /// The new or damaged packs that waited for a copy at the last survey.
    pub waiting: Waiting,
}

/// One cell.
#[derive(Debug, Serialize, Deserialize)]
pub struct CellStatus {
    /// Its number.
    pub cell: Cell,
    /// What the operator has ordered.
    pub state: CellState,
    /// Its share of new objects.
    pub weight: u16,
    /// Whether it is taken for lost.
    pub lost: bool,
}

pub(super) fn routes() -> Router<Admin> {
    Router::new().route("/api/cells", get(show).post(order))
}

async fn show(State(admin): State<Admin>) -> Result<Json<Cells>> {
    let objects = admin.store.objects();
    StoredLayout::follow(admin.store.metadata(), objects).await?;
    let layout = objects.layout();
    let cells = objects.cells_ever().map(|cell| {
        let plan = layout.of(cell);
        CellStatus { cell, state: plan.state, weight: plan.weight, lost: plan.is_lost }
    });
    Ok(Json(Cells {
        copies: layout.copies,
        lost_after_seconds: layout.lost_after_seconds,
        bytes_per_second: layout.bytes_per_second,
        cells: cells.collect(),
        progress: admin.copies.progress(&layout).await?,
        waiting: admin.copies.waiting().await?,
    }))
}

async fn order(State(admin): State<Admin>, Json(order): Json<Order>) -> Result<Json<Cells>> {
    if matches!(&order, Order::Add { settings, .. } if settings.disks) {
        require_disk_keys(&admin).await?;
    }
    admin.copies.obey(order).await?;
    show(State(admin)).await
}

/// A bucket's keys travel with the layout, but that of the disks does not.
async fn require_disk_keys(admin: &Admin) -> Result<()> {
    let (mut nodes, ours) = (admin.nodes().await?, admin.this_node().disk_key_id);
    let is_other = |id: Option<u32>| id.zip(ours).is_some_and(|(id, ours)| id != ours);
    nodes.retain(|it| {
        it.state != NodeState::Silent && (!it.has_disk_key || is_other(it.disk_key_id))
    });
    let names = Vec::from_iter(nodes.into_iter().map(|it| it.name)).join(", ");
    let fix = format!(
        "give the same TESSERA_DISK_KEY to {names} first, or no pack on the disks can be read there"
    );
    names.is_empty().then_some(()).ok_or_else(|| Error::new(ErrorKind::Invalid, fix))
}
