//! Copies a running store to a file, and a file into an empty store on any engine.
//!
//! Invariant (saved): a backup holds every record that stood from its start to its end. Each
//! partition is copied as of one instant, so no transaction is ever half in it.
//!
//! Invariant (reachable): a restore yields a [`Candidate`], which no node can open until it has
//! taken the cells over at a new epoch.

mod frames;
mod redaction;
mod renames;
mod splitting;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tessera_runtime::{Timestamp, fault, random};
use tokio::io::{AsyncRead, AsyncWrite};

pub use self::frames::Superseded;
use self::frames::{Frame, FrameReader, FrameWriter};
pub use self::redaction::{Redact, Redaction};
use self::renames::Renames;
pub use self::renames::{note_rename, unless_renamed};
pub use self::splitting::split;
use crate::engine::{Change, Engine, Verdict};
use crate::identity::{Origin, Phase, Stamp};
use crate::{
    Candidate, Error, FormatLevel, Identity, Key, MAX_BYTES, MAX_OPERATIONS, Metadata, Partition,
    Record, Result, Version, Versioned, record,
};

const PARTITIONS_AT_ONCE: usize = 4;
const WRITES_AT_ONCE: usize = 32;
const MAX_WRITE_ATTEMPTS: usize = 8;
/// Each round copies the partitions that renames touched during the one before, so rounds get shorter.
const MAX_ROUNDS: usize = 16;

/// Keys with their stored values.
type Entries = Vec<(Bytes, Bytes)>;

/// What a backup is of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    /// The store.
    pub identity: Identity,
    /// When the backup began. Whatever was acknowledged before then is in it.
    pub date: Timestamp,
}

/// What a whole backup holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Contents {
    /// What it is of.
    pub label: Label,
    /// The store's level when it was made.
    pub level: FormatLevel,
    /// How many records it holds.
    pub records: u64,
    /// What a restore must skip.
    pub superseded: Superseded,
}

/// Writes a backup of the store in `engine`, which may be in use. It is for the caller to prove that
/// the store owns its cells and has lost no writes.
///
/// Partitions are copied at different instants, so some tables [ask](crate::table!) to be copied last.
///
/// The first partition is copied before any other. So what it says of work that has been finished
/// in the others, such as a listing of the legacy hub, is true of them in the backup too.
pub async fn create(engine: Arc<dyn Engine>, file: impl AsyncWrite + Unpin) -> Result<Contents> {
    create_redacted(engine, &Redaction::default(), file).await
}

/// Like [`create`], but without what `redaction` takes out.
pub async fn create_redacted(
    engine: Arc<dyn Engine>,
    redaction: &Redaction,
    file: impl AsyncWrite + Unpin,
) -> Result<Contents> {
    let identity = match Metadata::new(engine.clone(), 1).get(&Origin::key()).await? {
        Some(origin) => Metadata::open(engine.clone(), origin.value.identity.partitions).await?.1,
        None => return Err(Error::Misconfigured { cause: "it is empty".into() }),
    };
    let label = Label { identity, date: Timestamp::now() };
    engine.check_structure().await?;
    let level = engine.format_level().await?;
    let mut renames = Renames::read(Metadata::new(engine.clone(), 1)).await?;
    let mut writer = FrameWriter::new(file, label, level).await?;
    let everything = Bytes::new()..Bytes::from_static(&[u8::MAX]);
    let last = crate::tables::copied_last();
    let set_apart = [&[Origin::TABLE, Stamp::TABLE], crate::etcd::OWN_TABLES, &last].concat();
    let all = BTreeSet::from_iter(0..identity.partitions);
    let mut due = all.clone();
    for round in 0.. {
        if round == MAX_ROUNDS {
            let cause = "repositories were renamed without a pause during the backup".into();
            return Err(Error::Unavailable { cause });
        }
        if due.contains(&0) {
            due.clone_from(&all);
        }
        for partition in due.iter().filter(|_| round > 0) {
            writer.write(&Frame::Superseded(Partition(*partition))).await?;
        }
        for pass in [due.range(..1), due.range(1..)] {
            copy(
                &*engine,
                pass.copied().collect(),
                &everything,
                &set_apart,
                redaction,
                &mut writer,
            )
            .await?;
        }
        due = renames.due_after(&due, level).await?;
        if due.is_empty() {
            break;
        }
    }
    for table in last {
        copy(&*engine, all.clone(), &range_of(table), &[], redaction, &mut writer).await?;
    }
    // An older release must not be able to restore records that it does not know.
    if engine.format_level().await? != level {
        return Err(Error::Unavailable { cause: "its format level rose during the backup".into() });
    }
    Ok(writer.finish().await?.contents(label, level))
}

/// One pass over a `range` of these partitions, without the tables that are `left_out`.
async fn copy(
    engine: &dyn Engine,
    partitions: BTreeSet<u16>,
    range: &Range<Bytes>,
    left_out: &[&str],
    redaction: &Redaction,
    writer: &mut FrameWriter<impl AsyncWrite + Unpin>,
) -> Result<()> {
    let scan = |partition| {
        engine.scan_pages(partition, range.clone()).map_ok(move |page| (partition, page))
    };
    let scans = stream::iter(partitions.into_iter().map(Partition));
    let mut pages = scans.flat_map_unordered(PARTITIONS_AT_ONCE, scan);
    while let Some((partition, mut entries)) = pages.try_next().await? {
        for (key, entry) in &mut entries {
            record::verified(partition, key, &entry.value)?;
            if let Some(redacted) = redaction.rewrite(partition, key, &entry.value)? {
                entry.value = redacted;
            }
        }
        entries.retain(|(key, _)| {
            !left_out.iter().chain(&redaction.omitted).any(|table| is_in(table, key))
        });
        for entries in batches(entries.into_iter().map(|(key, entry)| (key, entry.value))) {
            writer.write(&Frame::Entries(partition, entries)).await?;
        }
    }
    fault::gate("backup-after-pass").await;
    Ok(())
}

/// What a backup is of. It reads only the start of the file.
pub async fn label(file: impl AsyncRead + Unpin) -> Result<Label> {
    Ok(FrameReader::new(file).await?.1)
}

/// Reads a backup to its end, and fails unless it is whole and every record in it is sound.
pub async fn verify(file: impl AsyncRead + Unpin) -> Result<Contents> {
    // Version 0.1 copied damaged records into its backups without noticing.
    read(file, |partition, key, value| record::verified(partition, key, value).map(drop)).await
}

/// Like [`verify`], but lets damaged records pass. A backup with one may be the only backup there
/// is, and after a restore only the reads of that record fail.
pub async fn contents(file: impl AsyncRead + Unpin) -> Result<Contents> {
    read(file, |_, _, _| Ok(())).await
}

/// Whether a backup holds a record out of which `redaction` would have taken a credential.
pub async fn needs_redaction(file: impl AsyncRead + Unpin, redaction: &Redaction) -> Result<bool> {
    let mut is_found = false;
    let look = |partition, key: &[u8], value: &[u8]| {
        is_found |= redaction.rewrite(partition, key, value)?.is_some();
        Ok(())
    };
    let outcome = read(file, look).await;
    if is_found { Ok(true) } else { outcome.map(|_| false) }
}

async fn read(
    file: impl AsyncRead + Unpin,
    mut check: impl FnMut(Partition, &[u8], &[u8]) -> Result<()>,
) -> Result<Contents> {
    let (mut reader, label) = FrameReader::new(file).await?;
    while let Some((partition, entries)) = reader.next_entries().await? {
        entries.iter().try_for_each(|(key, value)| check(partition, key, value))?;
    }
    Ok(reader.tally.contents(label, reader.level))
}

/// Loads a backup into an empty engine. If it is interrupted, do the same again.
/// [`contents`] gives the copies in it that are `superseded`.
pub async fn restore(
    engine: Arc<dyn Engine>,
    file: impl AsyncRead + Unpin,
    superseded: Superseded,
) -> Result<Candidate> {
    let (reader, label) = FrameReader::new(file).await?;
    load(engine, label, reader.skipping(superseded).into_stream()).await
}

async fn load(
    engine: Arc<dyn Engine>,
    label: Label,
    frames: impl Stream<Item = Result<(Partition, Entries)>>,
) -> Result<Candidate> {
    let metadata = Metadata::new(engine.clone(), label.identity.partitions);
    let origin = begin(&metadata, label).await?;
    // Once the takeover has begun, the records are all there and some may have been corrected.
    if let Phase::Restoring(_) = origin.value.phase {
        metadata.stamp_partitions(origin.value.stamp_of_restore()).await?;
        let stamps = &stamp_versions(&metadata, origin.value.stamp_of_restore()).await?;
        // Version 0.1 made its batches one entry larger.
        let engine = &*engine;
        let write = |(partition, entries): (_, Vec<_>)| async move {
            for batch in batches(entries.into_iter()) {
                put_all(engine, stamps, partition, batch).await?;
                fault::gate("restore-after-batch").await;
            }
            Ok(())
        };
        frames.try_for_each_concurrent(WRITES_AT_ONCE, write).await?;
    } else {
        metadata.check_stamps(Some(origin.value)).await?;
    }
    Ok(Candidate { metadata: metadata.with_unmoved_names().await?, origin })
}

async fn begin(metadata: &Metadata, Label { identity, date }: Label) -> Result<Versioned<Origin>> {
    if metadata.get(&Origin::key()).await?.is_none() {
        metadata.check_stamps(None).await?;
        let earlier_stamp = Some(Stamp { identity, restore: random::<u64>().max(1) });
        let origin = Origin { identity, phase: Phase::Restoring(date), earlier_stamp };
        metadata.put_if_absent(Origin::key(), origin).await?;
    }
    let is_of_this_backup = |origin: &Versioned<Origin>| {
        [Phase::Restoring(date), Phase::TakingOver(date)].contains(&origin.value.phase)
            && origin.value.identity.store == identity.store
    };
    let occupied = Error::Misconfigured { cause: "it is not empty; restore into a new one".into() };
    let origin = metadata.get(&Origin::key()).await?.filter(is_of_this_backup).ok_or(occupied)?;
    let (stored, configured) = (origin.value.identity.partitions, identity.partitions);
    if stored == configured {
        Ok(origin)
    } else {
        Err(Error::PartitionCount { stored, configured })
    }
}

/// The version of each partition's stamp, which still has the epoch of the backup.
async fn stamp_versions(metadata: &Metadata, expected: Stamp) -> Result<Vec<Version>> {
    let keys: Vec<Key<Stamp>> = metadata.partitions().map(Key::new).collect();
    let version = |(key, stamp): (&Key<Stamp>, Option<Versioned<Stamp>>)| {
        let stamp = stamp.filter(|stamp| stamp.value == expected);
        Ok(stamp.ok_or(Error::ForeignPartition { partition: key.partition().0 })?.version)
    };
    keys.iter().zip(metadata.get_many(&keys).await?).map(version).collect()
}

/// An attempt that timed out may land at any later time, so it requires the partition's stamp. The
/// takeover replaces every stamp before any other record changes, and a version never returns.
async fn put_all(
    engine: &dyn Engine,
    stamps: &[Version],
    partition: Partition,
    entries: Vec<(Bytes, Bytes)>,
) -> Result<()> {
    let outside = || Error::UnusableBackup { cause: "it has too many partitions".into() };
    let stamp = *stamps.get(usize::from(partition.0)).ok_or_else(outside)?;
    let conditions = vec![(Key::<Stamp>::new(partition).to_bytes(), Some(stamp))];
    let writes = entries.into_iter().map(|(key, value)| (key, Some(value))).collect();
    let change = Change { version: Version::random(), conditions, writes };
    for _ in 0..MAX_WRITE_ATTEMPTS {
        match engine.commit(partition, change.clone()).await? {
            Verdict::Committed => return Ok(()),
            Verdict::Conflict => return Err(Error::ForeignPartition { partition: partition.0 }),
            Verdict::Unknown => {}
        }
    }
    Err(Error::Unsettled)
}

/// The keys of a table. The digit zero is the byte after the slash.
fn range_of(table: &str) -> Range<Bytes> {
    format!("{table}/").into()..format!("{table}0").into()
}

fn is_in(table: &str, key: &[u8]) -> bool {
    key.strip_prefix(table.as_bytes()).is_some_and(|rest| rest.starts_with(b"/"))
}

/// Groups entries so that each group fits in a transaction, with one condition beside it.
fn batches(entries: impl Iterator<Item = (Bytes, Bytes)>) -> Vec<Vec<(Bytes, Bytes)>> {
    let (mut batches, mut bytes) = (Vec::<Vec<_>>::new(), 0);
    for (key, value) in entries {
        bytes += key.len() + value.len();
        match batches.last_mut() {
            Some(batch) if batch.len() + 1 < MAX_OPERATIONS && bytes <= MAX_BYTES / 2 => {
                batch.push((key, value))
            }
            _ => {
                bytes = key.len() + value.len();
                batches.push(vec![(key, value)]);
            }
        }
    }
    batches
}
