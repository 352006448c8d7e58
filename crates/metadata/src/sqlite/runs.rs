//! Which process made which commits, so that two copies of one database can be told apart.
//!
//! A run is one process's use of the database, and has a random id. Each commit notes its number
//! under its run's id, in the same transaction. A copy of the database is opened by another run,
//! so it never has the original's later commits under the original's run, however many it makes.

use rusqlite::{Connection, OptionalExtension, Result, params};

use crate::witness::Checkpoint;

pub(super) const SCHEMA: &str =
    "CREATE TABLE IF NOT EXISTS runs (id INTEGER PRIMARY KEY, last_commit INTEGER NOT NULL)";

/// A run's id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Run(pub(super) u64);

impl Run {
    /// It is never zero, which in a checkpoint means that no run is named.
    pub(super) fn random() -> Self {
        Self(tessera_runtime::random::<u64>().max(1))
    }

    pub(super) fn note_commit(self, transaction: &Connection, number: i64) -> Result<()> {
        let mut note = transaction.prepare_cached("REPLACE INTO runs VALUES (?, ?)")?;
        note.execute(params![self.0 as i64, number]).map(drop)
    }
}

/// Whether the database has the commit with this number, and from this run.
pub(super) fn includes(connection: &Connection, commit: Checkpoint) -> Result<bool> {
    let mut query = connection.prepare_cached("SELECT last_commit FROM runs WHERE id = ?")?;
    let last: Option<i64> = query.query_row([commit.token as i64], |row| row.get(0)).optional()?;
    Ok(last.unwrap_or(0).unsigned_abs() >= commit.progress)
}

/// The latest commit of any run.
pub(super) fn latest(connection: &Connection) -> Result<Checkpoint> {
    let mut query = connection
        .prepare_cached("SELECT last_commit, id FROM runs ORDER BY last_commit DESC LIMIT 1")?;
    let found = query.query_row([], |row| Ok([row.get::<_, i64>(0)?, row.get(1)?])).optional()?;
    let [progress, token] = found.unwrap_or_default().map(|number| number as u64);
    Ok(Checkpoint { progress, token })
}
