//! Keeps the metadata store's progress in the object store, where a rollback of the one does not
//! reach it.

use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tessera_metadata::{Error, ProgressWitness, Result};
use tessera_objects::{Markers, Objects};
use tokio::time::{Instant, timeout_at};

/// Two, so that one cell that is down neither stops the witness nor keeps a node from starting.
const CELLS: usize = 2;

const PATIENCE: Duration = Duration::from_secs(20);

/// How much longer the second cell gets once the first has answered.
const GRACE: Duration = Duration::from_millis(500);

/// Markers in the first cells that can be written to. A takeover begins with none.
pub(super) struct CellWitness(Vec<Markers>);

impl CellWitness {
    pub(super) fn new(objects: &Objects) -> Self {
        let cells = objects.cells().filter(|cell| objects.is_writable(*cell)).take(CELLS);
        Self(cells.map(|cell| objects.markers(cell, "progress")).collect())
    }
}

#[async_trait]
impl ProgressWitness for CellWitness {
    async fn read(&self, name: &str) -> Result<Vec<Bytes>> {
        let copies = at_least_one(self.0.iter().map(|markers| markers.get(name)).collect()).await?;
        Ok(copies.into_iter().flatten().collect())
    }

    async fn write(&self, name: &str, value: Bytes) -> Result<()> {
        let writes = self.0.iter().map(|markers| markers.put(name, value.clone()));
        at_least_one(writes.collect()).await.map(drop)
    }
}

async fn at_least_one<T>(
    mut calls: FuturesUnordered<impl Future<Output = tessera_objects::Result<T>>>,
) -> Result<Vec<T>> {
    let (mut deadline, mut answers) = (Instant::now() + PATIENCE, Vec::new());
    let mut cause = "no cell answered".to_owned();
    while let Ok(Some(answer)) = timeout_at(deadline, calls.next()).await {
        match answer {
            Ok(answer) => {
                answers.push(answer);
                deadline = Instant::now() + GRACE;
            }
            Err(error) => cause = error.to_string(),
        }
    }
    if answers.is_empty() {
        let cause = format!("the record of its progress is out of reach: {cause}");
        return Err(Error::Unavailable { cause });
    }
    Ok(answers)
}
