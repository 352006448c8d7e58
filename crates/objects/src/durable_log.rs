//! A log that is kept in the cells, so that a restore can repeat what came after its backup.

use std::time::Duration;

use bytes::Bytes;
use futures::future;
use tessera_chunking::Sha256;
use tokio::time::timeout;

use crate::log_copies::{COPIES, LASTING_LOGS};
use crate::{Markers, NoDeleting, Objects};

const PATIENCE: Duration = Duration::from_secs(5);
const CHECKSUM_DIGITS: usize = 16;

/// The entries about one topic. Each has a name and a note, and never expires.
pub struct DurableLog<'a> {
    /// The cells.
    pub objects: &'a Objects<NoDeleting>,
    /// Its folder under `markers/`.
    pub topic: &'static str,
}

#[tessera_runtime::boxed]
impl DurableLog<'_> {
    /// Writes an entry to every writable place, and to the closed ones too if it would otherwise lack
    /// a copy. If no cell takes it, the error says why.
    pub async fn add(&self, name: &str, note: &str) -> Result<(), String> {
        self.add_bytes(name, note.to_owned().into()).await
    }

    /// The same for a note of one line, which is followed by its checksum.
    pub async fn add_line(&self, name: &str, note: &str) -> Result<(), String> {
        self.add(name, &format!("{note}\n{}", checksum(note.as_bytes()))).await
    }

    /// The same, for a topic whose entries are not text.
    pub async fn add_bytes(&self, name: &str, entry: Bytes) -> Result<(), String> {
        assert!(LASTING_LOGS.contains(&self.topic), "nothing would copy the log of {}", self.topic);
        let (entry, places) = (&entry, &self.objects.places());
        let write = |place| async move {
            let log = places.lasting_markers(place, self.topic);
            match timeout(PATIENCE, log.put_even_if_full(name, entry.clone())).await {
                Ok(written) => written.map_err(|error| error.to_string()),
                Err(_) => Err("no answer came".to_owned()),
            }
        };
        let writable = places.writable();
        let write_to = |some: Vec<_>| future::join_all(some.into_iter().map(write));
        let mut outcomes = write_to(writable.clone()).await;
        if outcomes.iter().flatten().count() < COPIES {
            let mut closed = places.keepers();
            closed.retain(|place| !writable.contains(place));
            outcomes.extend(write_to(closed).await);
        }
        outcomes.into_iter().reduce(Result::or).expect("some cell is writable")
    }

    /// The part of it that each place has.
    pub fn parts(&self) -> Vec<Markers> {
        let places = self.objects.places();
        places.all().map(|place| places.lasting_markers(place, self.topic)).collect()
    }

    /// A note that is only shown in lists, so that an entry which cannot be read counts too.
    pub async fn note_of(part: &Markers, name: &str) -> String {
        let note = part.get_if_found(name).await.ok().flatten().unwrap_or_default();
        String::from_utf8_lossy(line_in(&note).unwrap_or_default()).into_owned()
    }
}

fn checksum(note: &[u8]) -> String {
    format!("{:.CHECKSUM_DIGITS$}", Sha256::of(note))
}

/// A note of one line without its checksum, unless it is damaged. Those of earlier releases have none.
pub(crate) fn line_in(entry: &[u8]) -> Option<&[u8]> {
    let parts = entry.split_last_chunk::<CHECKSUM_DIGITS>();
    match parts.and_then(|(rest, sum)| Some((rest.split_last()?, sum))) {
        Some(((end, line), sum)) if checksum(line).as_bytes() == sum => {
            (*end == b'\n').then_some(line)
        }
        _ => (!entry.contains(&b'\n')).then_some(entry),
    }
}
