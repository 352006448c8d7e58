//! Damage to the embedded store's file gives errors, and never a wrong answer.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::sync::Arc;

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_metadata::{Error, Key, Metadata, Partition, Record, Result, SqliteEngine, backup};

const PARTITIONS: u16 = 2;
const PAGE_BYTES: usize = 4096;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Note(String);

impl Record for Note {
    const TABLE: &'static str = "note";
}

type Notes = BTreeMap<Key<Note>, Note>;

/// Enough records for a tree of two levels. Some are replaced, so that free space holds old ones.
async fn write_store(path: &Path) -> Notes {
    let engine = Arc::new(SqliteEngine::open(path).unwrap());
    let (metadata, mut notes) = (Metadata::open(engine, PARTITIONS).await.unwrap().0, Notes::new());
    for (round, number) in (0..40).chain(10..20).enumerate() {
        let key = Key::new(Partition(number % PARTITIONS)).with(format!("{number:0100}"));
        let note = Note(format!("{round:0100}"));
        metadata.put(&key, &note).await.unwrap();
        notes.insert(key, note);
    }
    notes
}

/// Panics on a wrong answer, and returns the first error.
async fn read_everything(metadata: &Metadata, notes: &Notes) -> Result<()> {
    let mut outcome = Ok(());
    for (key, note) in notes {
        let read = metadata.get(key).await.map(|found| found.map(|found| found.value));
        outcome = outcome.and(read.map(|found| assert_eq!(found.as_ref(), Some(note), "{key:?}")));
    }
    for partition in metadata.partitions() {
        let scan = metadata.scan_all(Key::<Note>::new(partition));
        let scan: Result<Notes> = scan.map_ok(|(key, note)| (key, note.value)).try_collect().await;
        let mut expected = notes.clone();
        expected.retain(|key, _| key.partition() == partition);
        outcome = outcome.and(scan.map(|found| assert!(found == expected, "{partition:?}")));
    }
    outcome
}

async fn check(metadata: &Metadata) -> Result<()> {
    metadata.check_structure().await?;
    for partition in metadata.partitions() {
        metadata.check_records(partition).await?;
    }
    Ok(())
}

#[tokio::test]
async fn no_flipped_bit_hides_or_changes_a_record_and_whatever_fails_a_read_fails_check_and_backup()
{
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("metadata.sqlite");
    let notes = write_store(&path).await;
    let sound = fs::read(&path).unwrap();

    // Every byte of each page's header and first cell pointers, and of the cell at its end, which in
    // an inner page steers searches. Of the rest, one byte in 61.
    let is_tried = |place: &usize| {
        !(24..PAGE_BYTES - 8).contains(&(place % PAGE_BYTES)) || place.is_multiple_of(61)
    };
    let mut failed_reads = 0;
    for place in (0..sound.len()).filter(is_tried) {
        let mut flipped = sound.clone();
        flipped[place] ^= 1 << (place / 3 % 8);
        let copy = tempfile::tempdir().unwrap();
        let path = copy.path().join("metadata.sqlite");
        fs::write(&path, flipped).unwrap();
        let Ok(engine) = SqliteEngine::open(&path).map(Arc::new) else { continue };
        let metadata = Metadata::new(engine.clone(), PARTITIONS);
        if read_everything(&metadata, &notes).await.is_err() {
            failed_reads += 1;
            assert!(check(&metadata).await.is_err(), "byte {place}");
            assert!(backup::create(engine, Vec::new()).await.is_err(), "byte {place}");
        }
    }
    assert!(failed_reads > 100, "only {failed_reads} flips hit anything");
}

#[tokio::test]
async fn a_write_is_not_judged_by_a_record_that_damage_has_hidden() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("metadata.sqlite");
    let (key, note) = write_store(&path).await.pop_first().unwrap();
    let hide = "DELETE FROM entries WHERE substr(key, 1, 5) = CAST('note/' AS BLOB)";
    rusqlite::Connection::open(&path).unwrap().execute(hide, []).unwrap();
    let metadata = Metadata::new(Arc::new(SqliteEngine::open(&path).unwrap()), PARTITIONS);
    assert!(metadata.put_if(&key, None, &note).await.is_err());
}

#[tokio::test]
async fn a_file_that_the_first_release_wrote_is_read_whole_and_protected_from_then_on() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("metadata.sqlite");
    let mut notes = write_store(&path).await;
    let run = |sql: &str| rusqlite::Connection::open(&path).unwrap().execute_batch(sql).unwrap();
    let notes_of = |part| format!("part = {part} AND substr(key, 1, 5) = CAST('note/' AS BLOB)");
    run("DROP TABLE versions; DROP TABLE versions_as_of");
    let metadata = Metadata::new(Arc::new(SqliteEngine::open(&path).unwrap()), PARTITIONS);
    read_everything(&metadata, &notes).await.unwrap();

    // That release commits once more, beside this one.
    run(&format!(
        "DELETE FROM entries WHERE {}; UPDATE commits SET count = count + 1",
        notes_of(0)
    ));
    notes.retain(|key, _| key.partition() != Partition(0));
    read_everything(&metadata, &notes).await.unwrap();
    metadata.delete(&notes.pop_last().unwrap().0).await.unwrap();
    read_everything(&metadata, &notes).await.unwrap();

    run(&format!("DELETE FROM entries WHERE {}", notes_of(1)));
    assert!(read_everything(&metadata, &notes).await.is_err());
}

#[tokio::test]
async fn a_backup_that_faithfully_holds_a_damaged_record_fails_verification() {
    let folder = tempfile::tempdir().unwrap();
    let (path, mut file) = (folder.path().join("metadata.sqlite"), Vec::new());
    write_store(&path).await;
    backup::create(Arc::new(SqliteEngine::open(&path).unwrap()), &mut file).await.unwrap();
    let key = file.windows(5).position(|window| window == b"note/").unwrap();
    file[key + 3] ^= 1;

    // The first release would have computed the checksums of the frames over the damaged record.
    let (mut at, mut checksum) = (file.iter().position(|byte| *byte == b'\n').unwrap() + 1, 0);
    while at < file.len() {
        let end = at + 4 + u32::from_le_bytes(*file[at..].first_chunk().unwrap()) as usize;
        checksum = crc32c::crc32c_append(checksum, &file[at + 4..end]);
        file[end..end + 4].copy_from_slice(&checksum.to_le_bytes());
        at = end + 4;
    }
    assert!(matches!(backup::verify(&file[..]).await, Err(Error::DamagedRecord { .. })));
    assert!(backup::contents(&file[..]).await.is_ok());
}
