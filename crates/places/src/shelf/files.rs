//! How a shelf lies in its bucket: an object for each entry, whose name says all but its bytes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use tessera_objects::{Bucket, Error, Payload, Result};
use tessera_runtime::Reserve;
use tokio::sync::Semaphore;

use crate::protocol::{Content, Entry, Standing, Version, encode};

/// Holds a folder for each id that the disk has had.
const SHELVES: &str = "places/";
const TOMBSTONE: &str = "deleted";
/// Each takes a thread. Every etcd group makes six writes in a second, and those that are under way together
/// share a sync. A call that is answered from memory waits for none of them.
const ENTRIES_AT_ONCE: usize = 96;

pub(super) struct Files {
    bucket: Arc<dyn Bucket>,
    folder: String,
    entries: String,
    standing: String,
    turns: Semaphore,
}

#[tessera_runtime::boxed]
impl Files {
    pub(super) fn new(bucket: Arc<dyn Bucket>, disk: &str) -> Self {
        let folder = format!("{SHELVES}{disk}/");
        let (entries, standing) = (format!("{folder}entries/"), format!("{folder}standing"));
        Self { bucket, folder, entries, standing, turns: Semaphore::new(ENTRIES_AT_ONCE) }
    }

    /// Removes the shelves that the disk had under earlier ids.
    pub(super) async fn remove_earlier_shelves(&self) -> Result<()> {
        let mut listing = self.bucket.list(SHELVES);
        while let Some((object, _)) = listing.try_next().await? {
            if !object.starts_with(&self.folder) {
                self.bucket.delete(&object).await?;
            }
        }
        Ok(())
    }

    /// A standing that is damaged counts as none, so the shelf is not believed until it is filled again.
    pub(super) async fn read_standing(&self) -> Result<Standing> {
        let bytes = match self.bucket.get(&self.standing, 0..u64::MAX).await {
            Err(Error::NotFound { .. } | Error::Unreadable { .. }) => Bytes::new(),
            read => read?,
        };
        let sound = postcard::take_from_bytes::<Content>(&bytes).ok();
        let sound = sound.filter(|(content, rest)| *content == Content::of(rest));
        Ok(sound.and_then(|(_, rest)| postcard::from_bytes(rest).ok()).unwrap_or_default())
    }

    pub(super) async fn write_standing(&self, standing: &Standing) -> Result<()> {
        let body = encode(standing);
        let payload = Payload::from_iter([encode(&Content::of(&body)), body]);
        Reserve::open_to(self.bucket.put(&self.standing, payload)).await
    }

    /// The latest version of each name. It removes earlier ones that a crash has left.
    pub(super) async fn read_index(&self) -> Result<BTreeMap<String, Entry>> {
        let (mut index, mut listing) =
            (BTreeMap::<String, Entry>::new(), self.bucket.list(&self.entries));
        while let Some((object, bytes)) = listing.try_next().await? {
            let Some((name, mut entry)) = parse(&object[self.entries.len()..]) else { continue };
            entry.is_damaged = entry.content.is_some_and(|it| it.bytes != bytes);
            let earlier = match index.get(name) {
                Some(known) if known.supersedes(&entry) => Some(entry),
                _ => index.insert(name.to_owned(), entry),
            };
            if let Some(earlier) = earlier {
                self.remove(name, &earlier).await?;
            }
        }
        Ok(index)
    }

    /// `None` if the bytes are gone or do not match.
    pub(super) async fn read(&self, name: &str, entry: &Entry) -> Result<Option<Bytes>> {
        let _turn = self.turns.acquire().await;
        match self.bucket.get(&self.spell(name, entry), 0..u64::MAX).await {
            Err(Error::NotFound { .. } | Error::Unreadable { .. }) => Ok(None),
            read => read.map(|body| (entry.content == Some(Content::of(&body))).then_some(body)),
        }
    }

    pub(super) async fn write(&self, name: &str, entry: &Entry, body: Bytes) -> Result<()> {
        let _turn = self.turns.acquire().await;
        self.bucket.put(&self.spell(name, entry), body.into()).await
    }

    pub(super) async fn remove(&self, name: &str, entry: &Entry) -> Result<()> {
        let _turn = self.turns.acquire().await;
        self.bucket.delete(&self.spell(name, entry)).await
    }

    /// Makes the removals so far among these names last. A directory syncs a folder only as it writes there.
    pub(super) async fn settle(&self, names: &[(String, Version)]) -> Result<()> {
        let folder = |name: &str| name.rfind('/').map_or(0, |slash| slash + 1);
        for folder in BTreeSet::from_iter(names.iter().map(|(name, _)| &name[..folder(name)])) {
            let object = format!("{}{folder}last.synced", self.entries);
            Reserve::open_to(self.bucket.put(&object, Payload::new())).await?;
            self.bucket.delete(&object).await?;
        }
        Ok(())
    }

    fn spell(&self, name: &str, entry: &Entry) -> String {
        let Version { counter, random } = entry.version;
        let content = entry.content.map(|it| format!("{:x}-{:x}", it.bytes, it.checksum));
        let content = content.as_deref().unwrap_or(TOMBSTONE);
        format!("{}{name}.{counter:x}-{random:x}-{content}", self.entries)
    }
}

fn parse(object: &str) -> Option<(&str, Entry)> {
    let (name, ending) = object.rsplit_once('.')?;
    let hex = |text: &str| u64::from_str_radix(text, 16).ok();
    let (counter, random, content) = match ending.split('-').collect::<Vec<_>>()[..] {
        [counter, random, TOMBSTONE] => (counter, random, None),
        [counter, random, bytes, checksum] => {
            (counter, random, Some(Content { bytes: hex(bytes)?, checksum: hex(checksum)? }))
        }
        _ => return None,
    };
    let version = Version { counter: hex(counter)?, random: hex(random)? };
    Some((name, Entry { version, content, is_damaged: false }))
}
