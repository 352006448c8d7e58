//! What a node proves about its cells before it serves.
//!
//! Invariant (fresh): a node serves only after a cell on its store's list has confirmed the store
//! and its epoch, and no cell has denied them.
//!
//! One cell is enough, because a takeover claims every cell before the new store opens. So a cell
//! that is down does not keep a cluster from restarting. It is asked again before it is used.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tessera_metadata::{Metadata, Versioned};
use tessera_objects::{Cell, Error as ObjectsError, Objects};
use tessera_runtime::ErrorKind;
use tessera_store::StoredLayout;
use tokio::time::timeout;

use crate::register::Register;
use crate::unconfigured_cell::check_none_left_out;
use crate::{Error, Location, Result};

/// How long the other cells are given once one has confirmed. It only lets a node with a wrong
/// setting fail as it starts, where the mistake is easiest to see.
const STRAGGLERS: Duration = Duration::from_secs(5);

/// Proves that the store in `metadata` owns the cells of `objects`, claims any that are new, and
/// returns the handle to use. An error of the kind `Retry` means that it cannot tell yet.
#[tessera_runtime::boxed]
pub async fn join(
    metadata: &Metadata,
    objects: Objects,
    location: Option<Location>,
) -> Result<Objects> {
    let objects = objects.checking_claims();
    objects.adopt(StoredLayout::read(metadata).await?.0)?;
    let register = Register::open(metadata, &objects).await?;
    let (recorded, has_buckets) = (register.value.location, register.value.cells.len() > 1);
    if location
        .zip(recorded)
        .is_some_and(|(ours, recorded)| ours.is_rival_of(recorded, has_buckets))
    {
        return Err(Error::Copied);
    }
    confirm_cells(metadata, &objects, &register.value).await?;
    check_none_left_out(metadata, &objects).await?;
    if location != recorded {
        record_location(metadata, &objects, location).await?;
    }
    Ok(objects)
}

async fn confirm_cells(metadata: &Metadata, objects: &Objects, register: &Register) -> Result<()> {
    let confirm = |cell| async move {
        if !register.cells.contains_key(&cell) {
            Register::add(metadata, objects, cell).await?;
        }
        match objects.confirm_cell(cell).await {
            Err(error @ (ObjectsError::Unclaimed { .. } | ObjectsError::Misconfigured { .. }))
                if may_be_destroyed(objects, cell) =>
            {
                Err(ObjectsError::Unavailable { cause: error.to_string() }.into())
            }
            answer => Ok::<_, Error>(answer?),
        }
    };
    let mut answers: FuturesUnordered<_> = objects.places().cells().map(confirm).collect();
    loop {
        match answers.next().await.expect("a store has at least one cell") {
            Ok(()) => break,
            Err(error) if error.kind() != ErrorKind::Retry || answers.is_empty() => {
                return Err(error);
            }
            Err(error) => tracing::warn!(%error, "a cell does not answer"),
        }
    }
    let others = async {
        while let Some(answer) = answers.next().await {
            match answer {
                Err(error) if error.kind() != ErrorKind::Retry => return Err(error),
                Err(error) => tracing::warn!(%error, "starting without a cell"),
                Ok(()) => {}
            }
        }
        Ok(())
    };
    timeout(STRAGGLERS, others).await.unwrap_or_else(|_| {
        tracing::warn!("starting without a cell that does not answer");
        Ok(())
    })
}

/// A bucket that is empty or missing is more often a wrong setting, which should stop a node. But a
/// store that can do without the cell must be able to start after it has been destroyed.
fn may_be_destroyed(objects: &Objects, cell: Cell) -> bool {
    let layout = objects.layout();
    layout.copies > 1 || !layout.of(cell).keeps_packs()
}

async fn record_location(
    metadata: &Metadata,
    objects: &Objects,
    location: Option<Location>,
) -> Result<()> {
    loop {
        let Versioned { value, version } = Register::open(metadata, objects).await?;
        let register = Register { location, ..value };
        if metadata.put_if(&Register::key(), Some(version), &register).await?.is_committed() {
            return Ok(());
        }
    }
}
