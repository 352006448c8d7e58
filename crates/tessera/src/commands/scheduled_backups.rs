//! `tessera backup list` and `tessera backup fetch`. They need the cells, and no metadata store.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::TryStreamExt;
use futures::future::join_all;
use tessera_admin::Error as AdminError;
use tessera_collector::{Backup, BackupArchive, BackupId, BackupStatus};
use tessera_metadata::backup::{self, Contents};
use tessera_objects::{Bucket, CellBucket, MemoryBucket, Objects, Owner, Place};
use tessera_ownership::{Error as OwnershipError, check_all_named};
use tessera_runtime::ErrorKind;
use tokio::fs::File;
use tokio::io::AsyncSeekExt;

use crate::drop_privileges::at_named_path;
use crate::exit::failure;
use crate::node::Engines;
use crate::output::{Output, table};
use crate::units;

pub(super) async fn list(engines: &Engines, output: Output) -> Result<()> {
    let Found { backups, doubts, .. } = find(engines).await?;
    doubts.into_iter().for_each(|(_, doubt)| warn(doubt));
    let rows = backups.iter().map(|Backup { id, cell, date, records, bytes }| {
        [
            id.to_string(),
            units::date(*date),
            records.to_string(),
            units::bytes(*bytes),
            cell.0.to_string(),
        ]
    });
    output.result(&backups, table(["ID", "DATE", "RECORDS", "SIZE", "CELL"], rows));
    Ok(())
}

pub(super) async fn fetch(
    engines: &Engines,
    id: Option<BackupId>,
    path: &Path,
) -> Result<Contents> {
    let path = std::path::absolute(path)?;
    let folder = path.parent().context("name a file")?;
    let cannot_write = || format!("cannot write {}", path.display());
    if at_named_path(folder, || path.try_exists()).with_context(cannot_write)? {
        let fix = format!("{} exists, and may be a good backup; name a new file", path.display());
        return Err(failure(ErrorKind::Conflict, fix));
    }
    let Found { archive, backups, doubts, is_partial } = find(engines).await?;
    let chosen = backups.iter().rfind(|backup| id.is_none_or(|id| id == backup.id));
    for (kind, doubt) in doubts {
        match id {
            None => return Err(failure(kind, doubt)),
            Some(id) if is_partial && chosen.is_none() => {
                let fix = format!("backup {id} is in no cell that was searched, but {doubt}");
                return Err(failure(kind, fix));
            }
            Some(_) => warn(doubt),
        }
    }
    let Some(chosen) = chosen else {
        let fix = "the cells hold no such backup; check the settings with `tessera backup list`";
        return Err(failure(ErrorKind::NotFound, fix));
    };
    let draft = at_named_path(folder, || tempfile::NamedTempFile::new_in(folder))
        .with_context(cannot_write)?;
    let copied = copy(&archive, chosen, File::from_std(draft.as_file().try_clone()?)).await;
    // The draft is moved in here, so that it can be deleted after a failure.
    at_named_path(folder, || {
        let contents = copied?;
        draft.persist_noclobber(&path).with_context(cannot_write)?;
        Ok(contents)
    })
}

async fn copy(archive: &BackupArchive, chosen: &Backup, mut file: File) -> Result<Contents> {
    let hint = || format!("cannot fetch backup {}; --id chooses another", chosen.id);
    tokio::io::copy(&mut archive.read(chosen), &mut file).await.with_context(hint)?;
    file.sync_all().await?;
    file.rewind().await?;
    backup::verify(file).await.map_err(AdminError::from).with_context(hint)
}

/// The backups in the cells that the settings name.
struct Found {
    archive: BackupArchive,
    /// Oldest first.
    backups: Vec<Backup>,
    /// Why the last of them may not be the store's newest.
    doubts: Vec<(ErrorKind, String)>,
    /// Whether a cell is down or left out. The first doubt then says so.
    is_partial: bool,
}

/// It fails if no cell can be searched.
async fn find(engines: &Engines) -> Result<Found, AdminError> {
    super::found_disks::reach(engines).await?;
    let mut buckets = engines.buckets()?;
    let objects = Objects::new(Owner::default(), buckets.clone());
    let (archive, mut backups) = (BackupArchive(objects.without_deleting()), Vec::new());
    let searches = objects
        .places()
        .all()
        .zip(&buckets)
        .map(|(place, it)| search(engines, &archive, place, &**it));
    let (mut doubts, mut searched) = (Vec::new(), buckets.len() - engines.retired_cells().len());
    for (number, found) in join_all(searches).await.into_iter().enumerate() {
        match found {
            Ok(found) => backups.extend(found),
            Err(error) if searched <= 1 => return Err(error),
            Err(error) => {
                let doubt = format!(
                    "cell {number} cannot be searched, and may hold the newest backup; --id chooses one of the others: {error}"
                );
                doubts.push((error.kind, doubt));
                searched -= 1;
                // It is not waited for again.
                buckets[number] = Arc::new(MemoryBucket::default());
            }
        }
    }
    match check_all_named(&buckets).await {
        Err(error @ OwnershipError::CellsLeftOut { .. }) => {
            let doubt = format!("the newest backup may be in a cell that is left out: {error}");
            doubts.push((ErrorKind::Invalid, doubt));
        }
        checked => checked?,
    }
    let is_partial = !doubts.is_empty();
    backups.sort_by_key(|backup| backup.id);
    if let [oldest, .., newest] = backups[..]
        && oldest.id.epoch < newest.id.epoch
        && newest.id.epoch < owners_epoch(&buckets).await?
    {
        let doubt = format!(
            "the store that made the newest backup, {}, has been replaced, and may have been a mistake; \
             choose one from `tessera backup list` with --id",
            newest.id
        );
        doubts.push((ErrorKind::Invalid, doubt));
    }
    Ok(Found { archive, backups, doubts, is_partial })
}

/// It warns of each way in which the place may hide a later backup.
async fn search(
    engines: &Engines,
    archive: &BackupArchive,
    place @ Place(number): Place,
    bucket: &dyn Bucket,
) -> Result<Vec<Backup>, AdminError> {
    let (sound, damaged) = archive.list_with_damage(place).await?;
    for id in damaged {
        warn(format!("backup {id} is passed over, since its entry in cell {number} is damaged"));
    }
    if engines.retired_cells().contains(&place.cell()) {
        warn(format!("cell {number} is not searched, since the settings call it retired"));
    } else if bucket.list("").try_next().await?.is_none() {
        warn(format!("cell {number} is empty; if the store has used it, its backups are missing"));
    }
    Ok(sound)
}

async fn owners_epoch(buckets: &[Arc<dyn Bucket>]) -> Result<u64, AdminError> {
    let mut highest = None;
    for bucket in buckets {
        if let Some(claimed) = CellBucket::as_claimed(bucket.clone()).await? {
            highest = highest.max(claimed.claims().await?.epoch);
        }
    }
    Ok(highest.unwrap_or(0))
}

/// Scripts get this too.
fn warn(text: String) {
    eprintln!("WARNING: {text}");
}

/// How scheduled backups are going, in a few words.
pub(super) fn describe(BackupStatus { newest, error }: &BackupStatus) -> String {
    let newest = newest.map_or("none yet".to_owned(), |backup| {
        format!("{} ago, {}", units::duration(backup.date.age()), units::bytes(backup.bytes))
    });
    match error {
        Some(error) => format!("{newest}; the last attempt FAILED: {error}"),
        None => newest,
    }
}
