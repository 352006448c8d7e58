//! The connections that read. None of them ever waits for the writer.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use rusqlite::Connection;
use tokio::sync::Semaphore;

use super::{connect, sqlite_error};
use crate::Result;

/// How many reads may be running or waiting for a thread. It only bounds that queue. A limit near
/// the number of threads would leave them idle while each place passes to the next waiting task.
const MAX_READS: usize = 4096;

/// A pool of connections. Clones share it.
#[derive(Clone)]
pub(super) struct Readers(Arc<Pool>);

struct Pool {
    path: PathBuf,
    idle: Mutex<Vec<Connection>>,
    slots: Arc<Semaphore>,
}

impl Readers {
    pub(super) fn new(path: PathBuf) -> Self {
        let slots = Arc::new(Semaphore::new(MAX_READS));
        Self(Arc::new(Pool { path, idle: Mutex::default(), slots }))
    }

    pub(super) fn path(&self) -> &Path {
        &self.0.path
    }

    /// Runs `read` against one snapshot, off the async threads.
    pub(super) async fn read<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Connection) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T> {
        let slot = self.0.slots.clone().acquire_owned().await.expect("it is never closed");
        let readers = self.clone();
        tessera_runtime::look_up(move || {
            let mut connection = readers.take()?;
            let found = read(&*connection.transaction()?)?;
            readers.give_back(connection);
            drop(slot);
            Ok(found)
        })
        .await
        .map_err(sqlite_error)
    }

    /// An idle connection, or a new one. It may block.
    pub(super) fn take(&self) -> rusqlite::Result<Connection> {
        let idle = self.0.idle.lock().pop();
        idle.map_or_else(|| connect(self.path()), Ok)
    }

    pub(super) fn give_back(&self, connection: Connection) {
        self.0.idle.lock().push(connection);
    }

    /// Closes the idle connections. One that outlived the engine, in a task that has not ended yet,
    /// would keep the log from being emptied.
    pub(super) fn close(&self) {
        self.0.idle.lock().clear();
    }
}
