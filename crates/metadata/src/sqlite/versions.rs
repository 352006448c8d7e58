//! A second table with every key and its version, against which each read is compared.
//!
//! A record's own checksum catches damage to a record that is found. It cannot catch a record that
//! is not found, or one that is found in an older version, and SQLite returns either without an
//! error after a flipped bit in a key, in a count of cells or in a pointer to a page.
//!
//! Invariant (saved): the two tables share no page, and are written in the same transaction. So
//! damage to one page makes them differ, and a read that it affects is an error.
//!
//! At format level 1, version 0.1 may have written the records alone. So at that level the second table
//! notes the count of commits that it matches, and is rebuilt when the database's count is another.

use std::ops::Range;

use bytes::Bytes;
use rusqlite::{
    Connection, Error, OptionalExtension, Result, Transaction, TransactionBehavior, ffi, params,
};

use super::format;
use crate::engine::Entry;
use crate::{FormatLevel, Partition, Version};

const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS versions (
        part INTEGER NOT NULL, key BLOB NOT NULL, version BLOB NOT NULL, PRIMARY KEY (part, key)
    ) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS versions_as_of AS SELECT -1 AS count;
";

/// Creates and fills the table if the database has none. Otherwise it usually writes nothing.
pub(super) fn prepare(connection: &Connection) -> Result<()> {
    connection.execute_batch(SCHEMA)?;
    if is_current(connection)? {
        return Ok(());
    }
    let transaction = Transaction::new_unchecked(connection, TransactionBehavior::Immediate)?;
    catch_up(&transaction)?;
    transaction.commit()
}

/// Rebuilds the table if a release that does not know of it has written to the database.
pub(super) fn catch_up(transaction: &Transaction<'_>) -> Result<()> {
    if is_current(transaction)? {
        return Ok(());
    }
    transaction.execute_batch(
        "DELETE FROM versions; REPLACE INTO versions SELECT part, key, version FROM entries;",
    )?;
    mark_current(transaction)
}

pub(super) fn mark_current(connection: &Connection) -> Result<()> {
    let mark = "UPDATE versions_as_of SET count = (SELECT count FROM commits)";
    connection.prepare_cached(mark)?.execute([]).map(drop)
}

/// Notes that a record was put with this version, or with `None` that it was deleted.
pub(super) fn set(
    connection: &Connection,
    partition: Partition,
    key: &[u8],
    version: Option<Version>,
) -> Result<()> {
    let changed = match version {
        Some(version) => connection
            .prepare_cached("REPLACE INTO versions VALUES (?, ?, ?)")?
            .execute(params![partition.0, key, version.0]),
        None => connection
            .prepare_cached("DELETE FROM versions WHERE part = ? AND key = ?")?
            .execute(params![partition.0, key]),
    };
    changed.map(drop)
}

/// Fails unless this table has the version that was `found` under `key`, or also has none.
pub(super) fn confirm(
    connection: &Connection,
    partition: Partition,
    key: &[u8],
    found: Option<Version>,
) -> Result<()> {
    let mut get =
        connection.prepare_cached("SELECT version FROM versions WHERE part = ? AND key = ?")?;
    let expected = get.query_row(params![partition.0, key], |row| row.get(0).map(Version));
    if expected.optional()? == found { Ok(()) } else { differ(connection, partition, key) }
}

/// Fails unless the same scan of this table finds the same keys and versions.
pub(super) fn confirm_range(
    connection: &Connection,
    partition: Partition,
    range: &Range<Bytes>,
    limit: i64,
    found: &[(Bytes, Entry)],
) -> Result<()> {
    let mut scan = connection.prepare_cached(
        "SELECT key, version FROM versions
         WHERE part = ? AND key >= ? AND key < ? ORDER BY key LIMIT ?",
    )?;
    let mut rows = scan.query(params![partition.0, &range.start[..], &range.end[..], limit])?;
    let mut found = found.iter();
    while let Some(row) = rows.next()? {
        let (key, version): (Vec<u8>, _) = (row.get(0)?, Version(row.get(1)?));
        if !found.next().is_some_and(|(other, entry)| *other == key && entry.version == version) {
            return differ(connection, partition, &key);
        }
    }
    found.next().map_or(Ok(()), |(key, _)| differ(connection, partition, key))
}

fn differ(connection: &Connection, partition: Partition, key: &[u8]) -> Result<()> {
    if !is_current(connection)? {
        // Only a command such as `backup create` gets here, since a node raises the level.
        return Ok(());
    }
    let key = key.escape_ascii();
    let cause = format!("its two tables differ at the record {}:{key}", partition.0);
    Err(Error::SqliteFailure(ffi::Error::new(ffi::SQLITE_CORRUPT), Some(cause)))
}

fn is_current(connection: &Connection) -> Result<bool> {
    if format::level(connection)? > FormatLevel::ONE {
        return Ok(true);
    }
    let compare = "SELECT commits.count = versions_as_of.count FROM commits, versions_as_of";
    connection.prepare_cached(compare)?.query_row([], |row| row.get(0))
}
