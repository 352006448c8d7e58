//! Which process made which commits, so that two copies of one database can be told apart.
//!
//! A run is one process's use of the database, and has a random id. Each commit notes its number
//! under its run's id, in the same transaction. A copy of the database is opened by another run,
//! so it never has the original's later commits under the original's run, however many it makes.

use rusqlite::{Connection, OptionalExtension, Result, params};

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

    /// The number of this run's last commit that the database has, or zero if it has none.
    pub(super) fn last_commit(self, connection: &Connection) -> Result<i64> {
        let query = "SELECT last_commit FROM runs WHERE id = ?";
        let found = connection.query_row(query, [self.0 as i64], |row| row.get(0));
        Ok(found.optional()?.unwrap_or(0))
    }
}
