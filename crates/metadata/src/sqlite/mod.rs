//! The embedded engine: one SQLite file, which several processes may share.
//!
//! Invariant (saved): the write-ahead log is synced before a commit is reported or can be read.
//!
//! One thread writes, and puts every change that is waiting into one SQLite transaction, so that
//! they share a sync. Readers have connections of their own and never wait for it.
//!
//! SQLite has no checksums on its pages and can drop the end of its log, so two things are kept beside the
//! records: a second copy of their [`versions`], and a tally of the commits (`commit_counter.rs`).

mod checkpoints;
mod clones;
mod commit_counter;
mod format;
mod permissions;
mod readers;
mod runs;
mod tuning;
mod turns;
mod versions;

use std::convert::Infallible;
use std::ffi::CStr;
use std::fs::{self, File};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::thread::JoinHandle;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use rusqlite::config::DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE as KEEP_LOG;
use rusqlite::{
    Connection, ErrorCode, OpenFlags, OptionalExtension, Row, TransactionBehavior, params,
};
use tessera_runtime::Reserve;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;

use self::checkpoints::Checkpoints;
use self::commit_counter::CommitCounter;
use self::readers::Readers;
use self::runs::Run;
use self::turns::Turns;
use crate::engine::{Change, Engine, Entry, Page, Verdict};
use crate::witness::Checkpoint;
use crate::{Error, FormatLevel, Partition, Position, ProgressWitness, Result, Version};

const PAGE_ENTRIES: usize = 512;
/// A read of more would keep the others of its batch waiting.
const MAX_KEYS_IN_BATCH: usize = 16;
const MAX_WAITING_CHANGES: usize = 1024;
const MAX_CHANGES_PER_SYNC: usize = 256;

/// That of format level 1, which [`format`](mod@format) alters. So statements take columns by place.
const SCHEMA: &str = "
    PRAGMA journal_mode = WAL;
    CREATE TABLE IF NOT EXISTS entries (
        part INTEGER NOT NULL, key BLOB NOT NULL, version BLOB NOT NULL, value BLOB NOT NULL,
        PRIMARY KEY (part, key)
    ) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS commits AS SELECT 0 AS count;
";

/// An [`Engine`] in a SQLite file.
pub struct SqliteEngine {
    changes: mpsc::Sender<WaitingChange>,
    /// It comes after `changes`, whose end stops it.
    _writer: Writer,
    readers: Readers,
    reserve: Reserve,
    run: Run,
    has_newest_format: AtomicBool,
    /// The number of this process's latest commit.
    latest: watch::Receiver<i64>,
    checkpoints: OnceLock<Arc<Checkpoints>>,
    /// The task that informs the witness, which ends when the engine is dropped.
    background: Mutex<JoinSet<Infallible>>,
}

/// Waits for the writer to close. A process that exited first would leave commits in the log,
/// where one flipped bit loses all that follow it.
struct Writer(Option<JoinHandle<()>>);

impl Drop for Writer {
    fn drop(&mut self) {
        drop(self.0.take().map(JoinHandle::join));
    }
}

struct WaitingChange {
    partition: Partition,
    change: Change,
    reply: oneshot::Sender<Result<Verdict>>,
}

impl Drop for SqliteEngine {
    fn drop(&mut self) {
        self.readers.close();
    }
}

impl SqliteEngine {
    /// Moves all commits out of the log of the database at `path`, where one flipped bit would lose all that follow it.
    /// Closing the last connection does that too, but something may still hold one when a process ends.
    pub fn empty_log(path: &Path) -> Result<()> {
        let connection = connect(path).map_err(sqlite_error)?;
        connection.busy_timeout(std::time::Duration::from_secs(1)).map_err(sqlite_error)?;
        connection.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)").map_err(sqlite_error)
    }

    /// Opens the database at `path`, creating it and its folder if need be.
    pub fn open(path: impl AsRef<Path>) -> Result<Self> {
        let path = std::path::absolute(path).map_err(io_error)?;
        let folder = path.parent().unwrap_or(&path);
        fs::create_dir_all(folder).map_err(io_error)?;
        let reserve = Reserve::keep_in(folder).map_err(io_error)?;
        // SQLite does not wait its turn to change the journal mode, so we do.
        let turn = File::create(path.with_extension("lock")).map_err(io_error)?;
        turn.lock().map_err(io_error)?;
        let tally_path = path.with_extension("sqlite-tally");
        let tally = CommitCounter::open(&tally_path).map_err(io_error)?;
        if !path.exists() {
            tally.clear().map_err(io_error)?;
        }
        permissions::make_private(&path).map_err(io_error)?;
        let writer = connect_through(tuning::WRITERS_FILES, &path).map_err(sqlite_error)?;
        let lost = prepare(&writer, tally.get()).map_err(sqlite_error)?;
        if lost > 0 {
            return Err(Error::LostCommits { lost, tally: tally_path.display().to_string() });
        }
        for folder in folder.ancestors().take(2) {
            File::open(folder).and_then(|folder| folder.sync_all()).map_err(io_error)?;
        }
        Self::start(path, writer, tally, reserve)
    }

    fn start(
        path: PathBuf,
        writer: Connection,
        tally: CommitCounter,
        reserve: Reserve,
    ) -> Result<Self> {
        let (changes, waiting) = mpsc::channel(MAX_WAITING_CHANGES);
        let thread = std::thread::Builder::new().name("sqlite-writer".into());
        let (committed, latest) = watch::channel(0);
        let run = Run::random();
        let write = move || write_until_closed(writer, run, &tally, &committed, waiting);
        let thread = thread.spawn(write).map_err(io_error)?;
        Ok(Self {
            changes,
            _writer: Writer(Some(thread)),
            readers: Readers::new(path),
            reserve,
            run,
            has_newest_format: AtomicBool::new(false),
            latest,
            checkpoints: OnceLock::new(),
            background: Mutex::default(),
        })
    }

    async fn read<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Connection) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T> {
        self.check_not_diverged()?;
        self.readers
            .read(|connection| format::level(connection).and_then(|_| read(connection)))
            .await
    }

    /// Once another copy is known to be in use, any answer from this one may be out of date.
    fn check_not_diverged(&self) -> Result<()> {
        self.checkpoints.get().map_or(Ok(()), |checkpoints| checkpoints.clones.check())
    }
}

#[tessera_runtime::boxed]
impl Engine for SqliteEngine {
    async fn get_many(&self, partition: Partition, keys: Vec<Bytes>) -> Result<Vec<Option<Entry>>> {
        let is_short = keys.len() <= MAX_KEYS_IN_BATCH;
        let read = move |connection: &Connection| {
            let mut get =
                connection.prepare_cached("SELECT * FROM entries WHERE part = ? AND key = ?")?;
            let get = |key: &Bytes| {
                let found = get.query_row(params![partition.0, &key[..]], entry).optional()?;
                let version = found.as_ref().map(|entry| entry.version);
                versions::confirm(connection, partition, key, version).map(|()| found)
            };
            keys.iter().map(get).collect()
        };
        if !is_short {
            return self.read(read).await;
        }
        self.check_not_diverged()?;
        self.readers.read_in_batch(read).await
    }

    async fn scan(
        &self,
        partition: Partition,
        range: Range<Bytes>,
        limit: usize,
    ) -> Result<Vec<(Bytes, Entry)>> {
        self.read(move |connection| scan(connection, partition, &range, limit)).await
    }

    fn scan_pages(&self, partition: Partition, range: Range<Bytes>) -> BoxStream<'_, Result<Page>> {
        // One connection keeps one read transaction open from the first page to the last.
        let pages = stream::try_unfold(Some((None, range)), move |cursor| {
            let readers = self.readers.clone();
            tessera_runtime::compute(move || {
                let Some((open, range)) = cursor else { return Ok(None) };
                let begin = || {
                    let connection = readers.take()?;
                    connection.execute_batch("BEGIN")?;
                    format::level(&connection).map(|_| connection)
                };
                let connection = open.map_or_else(begin, Ok)?;
                let page = scan(&connection, partition, &range, PAGE_ENTRIES)?;
                let Some((last, _)) = page.get(PAGE_ENTRIES - 1) else {
                    connection.execute_batch("COMMIT")?;
                    readers.give_back(connection);
                    return Ok(Some((page, None)));
                };
                let rest = Bytes::from([last, &[0][..]].concat())..range.end;
                Ok(Some((page, Some((Some(connection), rest)))))
            })
        });
        pages.map_err(sqlite_error).boxed()
    }

    async fn format_level(&self) -> Result<FormatLevel> {
        if self.has_newest_format.load(Relaxed) {
            return Ok(FormatLevel::NEWEST);
        }
        let level = self.readers.read(format::level).await?;
        self.has_newest_format.fetch_or(level == FormatLevel::NEWEST, Relaxed);
        Ok(level)
    }

    async fn raise_format_level(&self) -> Result<()> {
        let path = self.readers.path().to_owned();
        let raise = move || format::raise(&mut connect(&path)?);
        tessera_runtime::compute(raise).await.map_err(sqlite_error)
    }

    async fn use_witness(&self, witness: Arc<dyn ProgressWitness>) -> Result<()> {
        let (readers, latest) = (self.readers.clone(), self.latest.clone());
        let checkpoints = Arc::new(Checkpoints::open(witness, readers, self.run, latest).await?);
        assert!(self.checkpoints.set(checkpoints.clone()).is_ok(), "an engine has one witness");
        self.background.lock().spawn(checkpoints.keep_publishing());
        Ok(())
    }

    async fn confirm_current(&self) -> Result<()> {
        match self.checkpoints.get() {
            Some(checkpoints) => checkpoints.confirm().await,
            None => Ok(()),
        }
    }

    async fn exclude_clones(&self) -> Result<()> {
        match self.checkpoints.get() {
            Some(checkpoints) => checkpoints.clones.exclude().await,
            None => Ok(()),
        }
    }

    fn position(&self, _partition: Partition) -> Option<Position> {
        Some(Position { run: self.run.0, commits: self.latest.borrow().unsigned_abs() })
    }

    async fn has_reached(&self, Position { run, commits }: Position) -> Result<bool> {
        let checkpoint = Checkpoint { progress: commits, token: run };
        self.read(move |connection| runs::includes(connection, checkpoint)).await
    }

    async fn problems(&self) -> Vec<String> {
        Vec::from_iter(self.check_not_diverged().err().map(|error| error.to_string()))
    }

    async fn check_structure(&self) -> Result<()> {
        // A new connection has no pages in its cache, and so reads what is in the file now.
        let path = self.readers.path().to_owned();
        let check =
            move || connect(&path)?.query_row("PRAGMA integrity_check(1)", [], |row| row.get(0));
        let verdict: String = tessera_runtime::background(check).await.map_err(sqlite_error)?;
        if verdict == "ok" { Ok(()) } else { Err(Error::DamagedStore { cause: verdict }) }
    }

    async fn commit(&self, partition: Partition, change: Change) -> Result<Verdict> {
        self.check_not_diverged()?;
        // A change that only deletes is always let through, so that a refused upload can unpin.
        if change.writes.iter().any(|(_, value)| value.is_some()) {
            self.reserve.admit(0).map_err(io_error)?;
        }
        let (reply, verdict) = oneshot::channel();
        let sent = self.changes.send(WaitingChange { partition, change, reply }).await;
        sent.map_err(|_| Error::Unavailable { cause: "the writer has stopped".into() })?;
        verdict.await.unwrap_or(Ok(Verdict::Unknown))
    }
}

fn connect(path: &Path) -> rusqlite::Result<Connection> {
    connect_through(tuning::USUAL_FILES, path)
}

fn connect_through(files: &CStr, path: &Path) -> rusqlite::Result<Connection> {
    tuning::apply();
    let mut connection = Connection::open_with_flags_and_vfs(path, OpenFlags::default(), files)?;
    connection.busy_handler(Some(turns::wait))?;
    connection.execute_batch("PRAGMA synchronous = FULL; PRAGMA journal_size_limit = 67108864;")?;
    Ok(connection)
}

/// Returns how many of the `tallied` commits are missing. If any is, the log is left as evidence.
fn prepare(writer: &Connection, tallied: i64) -> rusqlite::Result<i64> {
    writer.set_db_config(KEEP_LOG, true)?;
    writer.execute_batch(SCHEMA)?;
    let lost = tallied.saturating_sub(commits(&*writer.unchecked_transaction()?)?);
    if lost <= 0 {
        versions::prepare(writer)?;
        writer.execute_batch(runs::SCHEMA)?;
        writer.set_db_config(KEEP_LOG, false)?;
        // A process that was killed may have left a commit that is readable but not yet synced.
        writer.execute_batch("PRAGMA wal_checkpoint(PASSIVE)")?;
    }
    Ok(lost)
}

fn scan(
    connection: &Connection,
    partition: Partition,
    range: &Range<Bytes>,
    limit: usize,
) -> rusqlite::Result<Page> {
    let limit = i64::try_from(limit).unwrap_or(i64::MAX);
    let mut scan = connection.prepare_cached(
        "SELECT * FROM entries
         WHERE part = ? AND key >= ? AND key < ? ORDER BY key LIMIT ?",
    )?;
    let bounds = params![partition.0, &range.start[..], &range.end[..], limit];
    let rows = scan.query_map(bounds, |row| Ok((row.get::<_, Vec<u8>>(1)?.into(), entry(row)?)))?;
    let found = rows.collect::<rusqlite::Result<Vec<_>>>()?;
    versions::confirm_range(connection, partition, range, limit, &found).map(|()| found)
}

fn entry(row: &Row<'_>) -> rusqlite::Result<Entry> {
    Ok(Entry { version: Version(row.get(2)?), value: row.get::<_, Vec<u8>>(3)?.into() })
}

fn write_until_closed(
    mut connection: Connection,
    run: Run,
    tally: &CommitCounter,
    committed: &watch::Sender<i64>,
    mut waiting: mpsc::Receiver<WaitingChange>,
) {
    let (mut batch, mut turns) = (Vec::new(), Turns::default());
    while waiting.blocking_recv_many(&mut batch, MAX_CHANGES_PER_SYNC) > 0 {
        let (verdicts, commit) = match write_batch(&mut connection, run, &batch) {
            Ok((verdicts, commit)) => (Ok(verdicts), commit),
            Err(error) => (Err(error), None),
        };
        let replies: Vec<_> = batch.drain(..).map(|waiter| waiter.reply).collect();
        let answer = move || {
            for (place, reply) in replies.into_iter().enumerate() {
                let verdict = verdicts.as_ref().map(|all| all[place]).map_err(Error::clone);
                // The caller may have given up.
                let _ = reply.send(verdict);
            }
        };
        match commit {
            Some(number) => {
                turns.note_commit(number);
                committed.send_replace(number);
                tally.record(number, answer);
            }
            None => answer(),
        }
        turns.give_way();
    }
}

/// Returns a verdict for each change, and the number of the commit if one was made.
fn write_batch(
    connection: &mut Connection,
    run: Run,
    batch: &[WaitingChange],
) -> Result<(Vec<Verdict>, Option<i64>)> {
    let transaction = connection
        .transaction_with_behavior(TransactionBehavior::Immediate)
        .map_err(sqlite_error)?;
    versions::catch_up(&transaction).map_err(sqlite_error)?;
    let verdicts = batch.iter().map(|waiter| apply(&transaction, waiter.partition, &waiter.change));
    let verdicts: Vec<_> = verdicts.collect::<rusqlite::Result<_>>().map_err(sqlite_error)?;
    if !verdicts.contains(&Verdict::Committed) {
        return Ok((verdicts, None));
    }
    let number = count_commit(&transaction).map_err(sqlite_error)?;
    run.note_commit(&transaction, number).map_err(sqlite_error)?;
    match transaction.commit().map_err(sqlite_error) {
        Ok(()) => Ok((verdicts, Some(number))),
        Err(Error::Full) => Err(Error::Full),
        // A sync that failed may have left the whole commit in the log.
        Err(error) => {
            tracing::error!(%error, "a commit to SQLite failed");
            Ok((vec![Verdict::Unknown; batch.len()], None))
        }
    }
}

fn count_commit(connection: &Connection) -> rusqlite::Result<i64> {
    let level = format::level(connection)?;
    let count = format!("UPDATE {} SET count = count + 1", format::commits_table(level));
    connection.prepare_cached(&count)?.execute([])?;
    if level == FormatLevel::ONE {
        versions::mark_current(connection)?;
    }
    commits(connection)
}

fn commits(connection: &Connection) -> rusqlite::Result<i64> {
    let table = format::commits_table(format::level(connection)?);
    connection
        .prepare_cached(&format!("SELECT count FROM {table}"))?
        .query_row([], |row| row.get(0))
}

fn apply(
    connection: &Connection,
    partition: Partition,
    change: &Change,
) -> rusqlite::Result<Verdict> {
    let mut get = connection.prepare_cached("SELECT * FROM entries WHERE part = ? AND key = ?")?;
    for (key, required) in &change.conditions {
        let version = get.query_row(params![partition.0, &key[..]], |row| row.get(2).map(Version));
        let version = version.optional()?;
        versions::confirm(connection, partition, key, version)?;
        if version != *required {
            return Ok(Verdict::Conflict);
        }
    }
    let mut put = connection.prepare_cached("REPLACE INTO entries VALUES (?, ?, ?, ?)")?;
    let mut delete = connection.prepare_cached("DELETE FROM entries WHERE part = ? AND key = ?")?;
    for (key, value) in &change.writes {
        match value {
            Some(value) => {
                put.execute(params![partition.0, &key[..], change.version.0, &value[..]])?
            }
            None => delete.execute(params![partition.0, &key[..]])?,
        };
        versions::set(connection, partition, key, value.as_ref().map(|_| change.version))?;
    }
    Ok(Verdict::Committed)
}

fn sqlite_error(error: rusqlite::Error) -> Error {
    if let rusqlite::Error::ToSqlConversionFailure(inner) = &error
        && let Some(ours) = inner.downcast_ref::<Error>()
    {
        return ours.clone();
    }
    let cause = error.to_string();
    match error.sqlite_error_code() {
        Some(ErrorCode::DiskFull) => Error::Full,
        // An error without a code is a column that does not hold what we stored in it.
        Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase) | None => {
            Error::DamagedStore { cause }
        }
        Some(ErrorCode::ReadOnly | ErrorCode::PermissionDenied) => Error::Misconfigured { cause },
        Some(_) => Error::Unavailable { cause },
    }
}

fn io_error(error: std::io::Error) -> Error {
    match error.kind() {
        std::io::ErrorKind::StorageFull | std::io::ErrorKind::QuotaExceeded => Error::Full,
        _ => Error::Misconfigured { cause: format!("cannot open the SQLite file: {error}") },
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_full_database_refuses_the_change_and_takes_the_next_that_fits() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("metadata.db");
        let writer = connect(&path).unwrap();
        prepare(&writer, 0).unwrap();
        writer.execute_batch("PRAGMA max_page_count = 20").unwrap();
        let engine = SqliteEngine::start(
            path,
            writer,
            CommitCounter::open(&folder.path().join("tally")).unwrap(),
            Reserve::of(folder.path()).unwrap(),
        )
        .unwrap();
        let put = |key: &'static str, bytes| {
            let writes = vec![(key.into(), Some(vec![1; bytes].into()))];
            engine.commit(
                Partition(0),
                Change { version: Version::random(), conditions: vec![], writes },
            )
        };

        assert!(matches!(put("large", 500_000).await, Err(Error::Full)));
        assert_eq!(put("small", 10).await.unwrap(), Verdict::Committed);
        let found = engine.get_many(Partition(0), vec!["large".into(), "small".into()]).await;
        assert!(matches!(found.unwrap()[..], [None, Some(_)]));
    }

    #[tokio::test]
    async fn a_flipped_bit_in_the_log_of_a_crashed_process_is_refused_and_destroys_nothing() {
        let (live, crashed) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let engine = SqliteEngine::open(live.path().join("m.sqlite")).unwrap();
        for key in ["one", "two", "three"] {
            let writes = vec![(key.into(), Some("value".into()))];
            let change = Change { version: Version::random(), conditions: vec![], writes };
            engine.commit(Partition(0), change).await.unwrap();
        }
        for name in ["m.sqlite", "m.sqlite-tally"] {
            fs::copy(live.path().join(name), crashed.path().join(name)).unwrap();
        }
        let sound = fs::read(live.path().join("m.sqlite-wal")).unwrap();
        let (path, log) = (crashed.path().join("m.sqlite"), crashed.path().join("m.sqlite-wal"));
        // The header, the middle, and the very last commit, which looks just like a torn one.
        for place in [17, sound.len() / 2, sound.len() - 1] {
            let mut flipped = sound.clone();
            flipped[place] ^= 1;
            fs::write(&log, &flipped).unwrap();
            assert!(matches!(SqliteEngine::open(&path), Err(Error::LostCommits { .. })), "{place}");
            assert!(fs::read(&log).unwrap() == flipped);
        }
        fs::write(&log, sound).unwrap();
        let found = SqliteEngine::open(&path).unwrap();
        assert!(found.get_many(Partition(0), vec!["three".into()]).await.unwrap()[0].is_some());
    }

    #[tokio::test]
    async fn a_commit_is_reported_only_once_its_tally_would_survive_a_loss_of_power() {
        let folder = tempfile::tempdir().unwrap();
        let [path, cached, durable] =
            ["m", "cached", "durable"].map(|name| folder.path().join(name));
        let (from, to) = (cached.clone(), durable.clone());
        let tally =
            CommitCounter::syncing_with(&cached, move |_| fs::copy(&from, &to).map(drop)).unwrap();
        let writer = connect(&path).unwrap();
        prepare(&writer, 0).unwrap();
        let engine =
            SqliteEngine::start(path, writer, tally, Reserve::of(folder.path()).unwrap()).unwrap();
        for commits in 1..100 {
            let writes = vec![("key".into(), Some("value".into()))];
            let change = Change { version: Version::random(), conditions: vec![], writes };
            engine.commit(Partition(0), change).await.unwrap();
            assert_eq!(CommitCounter::open(&durable).unwrap().get(), commits);
        }
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn reads_that_share_a_batch_each_see_their_own_last_write_though_others_give_up() {
        let folder = tempfile::tempdir().unwrap();
        let engine = &SqliteEngine::open(folder.path().join("metadata.db")).unwrap();
        let write_and_read = async |reader: u8| {
            let key = Bytes::from(vec![reader]);
            for round in 0..20 {
                let value = Bytes::from(vec![reader, round]);
                let writes = vec![(key.clone(), Some(value.clone()))];
                let change = Change { version: Version::random(), conditions: vec![], writes };
                engine.commit(Partition(0), change).await.unwrap();
                let get = || engine.get_many(Partition(0), vec![key.clone()]);
                futures::FutureExt::now_or_never(get());
                assert_eq!(get().await.unwrap()[0].as_ref().unwrap().value, value);
            }
        };
        futures::future::join_all((0..200).map(write_and_read)).await;
    }

    #[test]
    fn a_closed_database_leaves_nothing_in_its_log() {
        let folder = tempfile::tempdir().unwrap();
        let engine = SqliteEngine::open(folder.path().join("metadata.db")).unwrap();
        let log = folder.path().join("metadata.db-wal");
        assert!(log.exists());
        drop(engine);
        assert!(!log.exists());
    }
}
