//! The [format level](crate::FormatLevel) of a SQLite file, which is its `user_version`.
//!
//! Every read and write checks it in its own transaction. Releases of level 1 do not, so leaving that
//! level also takes away what their statements name: the column `entries.version`, without which they
//! cannot read, and the table `commits`, without which they can neither write nor start.

use rusqlite::{Connection, Error, Result, TransactionBehavior};

use super::versions;
use crate::FormatLevel;

/// The view keeps those releases from making the table again, and SQLite quotes it in their errors.
const LEAVE_LEVEL_ONE: &str = r#"
    ALTER TABLE entries RENAME COLUMN version TO record_version;
    ALTER TABLE commits RENAME TO commit_count;
    CREATE VIEW commits AS SELECT * FROM "the store has a newer format; upgrade this node";
"#;

/// Fails if this release does not know the level.
pub(super) fn level(connection: &Connection) -> Result<FormatLevel> {
    let mut query = connection.prepare_cached("PRAGMA user_version")?;
    let level = FormatLevel(query.query_row([], |row| row.get(0))?).max(FormatLevel::ONE);
    level.known().map_err(|newer| Error::ToSqlConversionFailure(newer.into()))
}

/// The table whose one row counts the commits.
pub(super) fn commits_table(level: FormatLevel) -> &'static str {
    if level == FormatLevel::ONE { "commits" } else { "commit_count" }
}

pub(super) fn raise(connection: &mut Connection) -> Result<()> {
    let transaction = connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
    if level(&transaction)? == FormatLevel::ONE {
        versions::catch_up(&transaction)?;
        transaction.execute_batch(LEAVE_LEVEL_ONE)?;
    }
    transaction.pragma_update(None, "user_version", FormatLevel::NEWEST.0)?;
    transaction.commit()
}
