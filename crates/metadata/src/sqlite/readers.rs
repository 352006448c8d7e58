//! The connections that read. None of them ever waits for the writer.
//!
//! Waking a thread costs several times what a lookup does. So short reads that arrive while a thread
//! is being woken join its batch (`journal/read-cost.md`).
//!
//! Invariant (fresh): a batch's snapshot is taken after the last of its reads has arrived.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use rusqlite::Connection;
use tessera_runtime::look_up;
use tokio::sync::{Semaphore, oneshot};

use super::{connect, format, sqlite_error};
use crate::{Error, Result};

/// How many reads may be running or waiting for a thread. It only bounds that queue. A limit near
/// the number of threads would leave them idle while each place passes to the next waiting task.
const MAX_READS: usize = 4096;

/// If the file is not in memory, each read of a batch waits for the disk in turn.
const BATCH_READS: usize = 32;

/// Makes one read of a batch, or is told why there is no snapshot.
type ShortRead = Box<dyn FnOnce(Result<&Connection>) -> Reply + Send>;

/// What a read of a batch has found.
struct Reply {
    has_failed: bool,
    send: Box<dyn FnOnce()>,
}

/// A pool of connections. Clones share it.
#[derive(Clone)]
pub(super) struct Readers(Arc<Pool>);

struct Pool {
    path: PathBuf,
    idle: Mutex<Vec<Connection>>,
    slots: Arc<Semaphore>,
    /// A thread has been asked for each [`BATCH_READS`] of these, and one for the rest.
    waiting: Mutex<VecDeque<ShortRead>>,
}

impl Readers {
    pub(super) fn new(path: PathBuf) -> Self {
        let slots = Arc::new(Semaphore::new(MAX_READS));
        Self(Arc::new(Pool { path, idle: Mutex::default(), slots, waiting: Mutex::default() }))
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
        look_up(move || {
            let mut connection = readers.take()?;
            let found = read(&*connection.transaction()?)?;
            readers.give_back(connection);
            drop(slot);
            Ok(found)
        })
        .await
        .map_err(sqlite_error)
    }

    /// Like [`Self::read`], for a few keys. It fails if the file's format is too new.
    pub(super) async fn read_in_batch<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Connection) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T> {
        let slot = self.0.slots.clone().acquire_owned().await.expect("it is never closed");
        let (reply, answer) = oneshot::channel();
        let read: ShortRead = Box::new(move |snapshot| {
            let found = snapshot.and_then(|connection| read(connection).map_err(sqlite_error));
            drop(slot);
            // The caller may have given up.
            Reply { has_failed: found.is_err(), send: Box::new(move || drop(reply.send(found))) }
        });
        let place = {
            let mut waiting = self.0.waiting.lock();
            waiting.push_back(read);
            waiting.len() - 1
        };
        if place.is_multiple_of(BATCH_READS) {
            let readers = self.clone();
            drop(look_up(move || readers.read_batch()));
        }
        answer.await.unwrap_or_else(|_| Err(stopped()))
    }

    /// The replies go out together, so that a caller with many reads is woken once, and sends its next
    /// ones together too.
    fn read_batch(&self) {
        let batch: Vec<_> = {
            let mut waiting = self.0.waiting.lock();
            let count = waiting.len().min(BATCH_READS);
            waiting.drain(..count).collect()
        };
        let begin = || {
            let connection = self.take()?;
            connection.prepare_cached("BEGIN")?.execute([])?;
            format::level(&connection).map(|_| connection)
        };
        let snapshot = begin().map_err(sqlite_error);
        let replies = batch.into_iter().map(|read| {
            // Some errors end the transaction. The reads that follow one are not answered without it.
            read(match &snapshot {
                Ok(it) if it.is_autocommit() => Err(stopped()),
                snapshot => snapshot.as_ref().map_err(Error::clone),
            })
        });
        let replies: Vec<_> = replies.collect();
        // A connection that has met an error may have a damaged page in its cache, so it is closed.
        if let Ok(connection) = snapshot
            && !replies.iter().any(|reply| reply.has_failed)
            && connection.prepare_cached("COMMIT").and_then(|mut end| end.execute([])).is_ok()
        {
            self.give_back(connection);
        }
        replies.into_iter().for_each(|reply| (reply.send)());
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

fn stopped() -> Error {
    Error::Unavailable { cause: "a batch of reads was cut short".into() }
}
