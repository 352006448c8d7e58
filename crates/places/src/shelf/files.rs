//! How a shelf lies in its bucket: an object for each entry, whose name says all but its bytes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use tessera_objects::{Bucket, Error, Payload, Result};
use tessera_runtime::Reserve;

use crate::protocol::{Content, Entry, Standing, Version, encode};

const ENTRIES: &str = "entries/";
const STANDING: &str = "standing";
const TOMBSTONE: &str = "deleted";

pub(super) struct Files(pub(super) Arc<dyn Bucket>);

#[tessera_runtime::boxed]
impl Files {
    /// A standing that is damaged counts as none, so the shelf is not believed until it is filled again.
    pub(super) async fn read_standing(&self) -> Result<Standing> {
        let bytes = match self.0.get(STANDING, 0..u64::MAX).await {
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
        Reserve::open_to(self.0.put(STANDING, payload)).await
    }

    /// The latest version of each name. It removes earlier ones that a crash has left.
    pub(super) async fn read_index(&self) -> Result<BTreeMap<String, Entry>> {
        let (mut index, mut listing) = (BTreeMap::<String, Entry>::new(), self.0.list(ENTRIES));
        while let Some((object, bytes)) = listing.try_next().await? {
            let Some((name, mut entry)) = parse(&object) else { continue };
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
        match self.0.get(&spell(name, entry), 0..u64::MAX).await {
            Err(Error::NotFound { .. } | Error::Unreadable { .. }) => Ok(None),
            read => read.map(|body| (entry.content == Some(Content::of(&body))).then_some(body)),
        }
    }

    pub(super) async fn write(&self, name: &str, entry: &Entry, body: Bytes) -> Result<()> {
        self.0.put(&spell(name, entry), body.into()).await
    }

    pub(super) async fn remove(&self, name: &str, entry: &Entry) -> Result<()> {
        self.0.delete(&spell(name, entry)).await
    }

    /// Makes the removals so far among these names last. A directory syncs a folder only as it writes there.
    pub(super) async fn settle(&self, names: &[(String, Version)]) -> Result<()> {
        let folder = |name: &str| name.rfind('/').map_or(0, |slash| slash + 1);
        for folder in BTreeSet::from_iter(names.iter().map(|(name, _)| &name[..folder(name)])) {
            let object = format!("{ENTRIES}{folder}last.synced");
            Reserve::open_to(self.0.put(&object, Payload::new())).await?;
            self.0.delete(&object).await?;
        }
        Ok(())
    }
}

fn spell(name: &str, entry: &Entry) -> String {
    let Version { counter, random } = entry.version;
    let content = entry.content.map(|it| format!("{:x}-{:x}", it.bytes, it.checksum));
    format!("{ENTRIES}{name}.{counter:x}-{random:x}-{}", content.as_deref().unwrap_or(TOMBSTONE))
}

fn parse(object: &str) -> Option<(&str, Entry)> {
    let (name, ending) = object.strip_prefix(ENTRIES)?.rsplit_once('.')?;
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
