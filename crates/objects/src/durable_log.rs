//! A log that is kept in the cells, so that a restore can repeat what came after its backup.

use std::time::Duration;

use futures::future;
use tessera_runtime::Reserve;
use tokio::time::timeout;

use crate::{Markers, NoDeleting, Objects};

const PATIENCE: Duration = Duration::from_secs(5);

/// The entries about one topic. Each has a name and a note, and never expires.
pub struct DurableLog<'a> {
    /// The cells.
    pub objects: &'a Objects<NoDeleting>,
    /// Its folder under `markers/`.
    pub topic: &'static str,
}

impl DurableLog<'_> {
    /// Writes an entry to every cell that takes it. If none does, the error says why.
    pub async fn add(&self, name: &str, note: &str) -> Result<(), String> {
        let write = |cell| async move {
            let log = self.objects.lasting_markers(cell, self.topic);
            match timeout(PATIENCE, log.put(name, note.to_owned().into())).await {
                Ok(written) => written.map_err(|error| error.to_string()),
                Err(_) => Err("no answer came".to_owned()),
            }
        };
        let cells = self.objects.cells().filter(|cell| self.objects.is_writable(*cell));
        let writes = future::join_all(cells.map(write));
        let outcome = Reserve::open_to(writes).await.into_iter().reduce(Result::or);
        outcome.expect("some cell is writable")
    }

    /// The part of it that each cell has.
    pub fn parts(&self) -> Vec<Markers> {
        self.objects.cells().map(|cell| self.objects.lasting_markers(cell, self.topic)).collect()
    }

    /// A note that is only shown in lists, so that an entry which cannot be read counts too.
    pub async fn note_of(part: &Markers, name: &str) -> String {
        let note = part.get_if_found(name).await.ok().flatten().unwrap_or_default();
        String::from_utf8_lossy(&note).into_owned()
    }
}
