//! Where scheduled backups lie: among the markers of the cells, which no collector takes for strays.
//!
//! A backup is the file that `tessera backup create` would write, cut into parts, all in one cell.
//! Its entry is written once the parts have been read back, and is removed before they are.

use std::collections::BTreeMap;
use std::str::FromStr;
use std::{fmt, io};

use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tessera_objects::{Markers, NoDeleting, Objects, Place};
use tessera_runtime::Timestamp;
use tokio::io::{AsyncRead, AsyncReadExt, DuplexStream};
use tokio_util::io::StreamReader;

use crate::Result;

const PART_BYTES: u64 = 8 << 20;

/// Names a scheduled backup. A later one has a greater id, whatever the clocks say.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct BackupId {
    /// That of the store which made it.
    pub epoch: u64,
    pub(super) number: u64,
}

impl fmt::Display for BackupId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.epoch, self.number)
    }
}

impl FromStr for BackupId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let id = text.split_once('-').and_then(|(epoch, number)| {
            Some(Self { epoch: epoch.parse().ok()?, number: number.parse().ok()? })
        });
        id.ok_or("write an id as `tessera backup list` shows it, such as 0-12")
    }
}

impl From<BackupId> for String {
    fn from(id: BackupId) -> Self {
        id.to_string()
    }
}

impl TryFrom<String> for BackupId {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

/// A scheduled backup that was read back whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backup {
    /// Its name.
    pub id: BackupId,
    /// The place that holds it.
    pub cell: Place,
    /// When it began. Whatever was acknowledged before then is in it.
    pub date: Timestamp,
    /// How many records it holds.
    pub records: u64,
    /// The length of its file.
    pub bytes: u64,
}

/// What a cell says of a backup.
#[derive(Serialize, Deserialize)]
pub(super) struct Entry {
    #[serde(flatten)]
    pub(super) backup: Backup,
    /// False if a release made it that took no credentials out of records.
    #[serde(default)]
    pub(super) is_redacted: bool,
}

/// The scheduled backups in some cells. It needs no metadata store.
#[derive(Clone)]
pub struct BackupArchive(pub Objects<NoDeleting>);

#[tessera_runtime::boxed]
impl BackupArchive {
    /// The backups in one place, apart from any whose entry is damaged.
    pub async fn list(&self, place: Place) -> Result<Vec<Backup>> {
        Ok(self.list_with_damage(place).await?.0)
    }

    /// The same, and the names of the entries that are damaged.
    pub async fn list_with_damage(&self, place: Place) -> Result<(Vec<Backup>, Vec<String>)> {
        let (entries, damaged) = self.read_entries(place).await?;
        Ok((entries.into_iter().map(|entry| entry.backup).collect(), damaged))
    }

    pub(super) async fn read_entries(&self, place: Place) -> Result<(Vec<Entry>, Vec<String>)> {
        let (folder, mut entries, mut damaged) = (self.entries(place), Vec::new(), Vec::new());
        for name in folder.list().await? {
            match folder.get_if_found(&name).await?.map(|entry| serde_json::from_slice(&entry)) {
                Some(Ok(entry @ Entry { backup, .. })) => {
                    entries.push(Entry { backup: Backup { cell: place, ..backup }, ..entry })
                }
                Some(Err(_)) => damaged.push(name),
                None => {}
            }
        }
        Ok((entries, damaged))
    }

    /// A backup's file.
    pub fn read(&self, backup: &Backup) -> impl AsyncRead + Unpin + Send + use<> {
        let (parts, id) = (self.parts(backup.cell), backup.id);
        let read_part = move |number| {
            let (parts, name) = (parts.clone(), part_name(id, number));
            async move {
                let part = parts.get(&name).await.map_err(io::Error::other)?;
                part.ok_or_else(|| io::Error::other(format!("its part {name} is missing")))
            }
        };
        let numbers = stream::iter(0..backup.bytes.div_ceil(PART_BYTES));
        StreamReader::new(numbers.then(read_part).boxed())
    }

    /// Stores a file as parts, and returns its length.
    pub(super) async fn write(
        &self,
        place: Place,
        id: BackupId,
        mut file: DuplexStream,
    ) -> Result<u64> {
        let mut bytes = 0;
        loop {
            let mut part = Vec::new();
            (&mut file).take(PART_BYTES).read_to_end(&mut part).await.expect("it is in memory");
            if part.is_empty() {
                return Ok(bytes);
            }
            let name = part_name(id, bytes / PART_BYTES);
            bytes += part.len() as u64;
            self.parts(place).put(&name, part.into()).await?;
        }
    }

    pub(super) async fn publish(&self, backup: &Backup) -> Result<()> {
        let entry = serde_json::to_vec(&Entry { backup: *backup, is_redacted: true })
            .expect("it can be serialised");
        Ok(self.entries(backup.cell).put(&backup.id.to_string(), entry.into()).await?)
    }

    /// Removes a backup's entry, and leaves its parts to [`Self::tidy`].
    pub(super) async fn withdraw(&self, backup: &Backup) -> Result<()> {
        Ok(self.entries(backup.cell).remove(&backup.id.to_string()).await?)
    }

    /// Removes the parts of every backup up to `last` that has no entry.
    pub(super) async fn tidy(&self, place: Place, last: BackupId) -> Result<()> {
        let mut parts = BTreeMap::<BackupId, Vec<_>>::new();
        for name in self.parts(place).list().await? {
            if let Some(id) = name.split_once('.').and_then(|(id, _)| id.parse().ok()) {
                parts.entry(id).or_default().push(name);
            }
        }
        for (id, names) in parts.range(..=last) {
            if self.entries(place).get(&id.to_string()).await?.is_none() {
                for name in names {
                    self.parts(place).remove(name).await?;
                }
            }
        }
        Ok(())
    }

    fn entries(&self, place: Place) -> Markers {
        self.0.places().lasting_markers(place, "backups")
    }

    fn parts(&self, place: Place) -> Markers {
        self.0.places().lasting_markers(place, "backup-parts")
    }
}

fn part_name(id: BackupId, number: u64) -> String {
    format!("{id}.{number:06}")
}
