//! Reads whole objects past every cache, for those who judge or rewrite them.
//!
//! Invariant (reachable): a GET that fails, finds nothing, or comes back short or damaged proves
//! nothing about the object. It is never passed on as if it were the object's content, and the
//! object is asked for again before anyone concludes that it cannot be read.

use bytes::Bytes;
use tessera_chunking::Hash;
use tessera_formats::{ChunkSet, Entry, Table};
use tessera_objects::{Error as ObjectsError, ObjectKey};
use tessera_runtime::{ErrorKind, background};

use crate::{PackRecord, Result, Store};

/// How often an object is asked for.
pub(crate) const ATTEMPTS: usize = 3;

impl Store {
    /// What `parse` makes of an object, or `None` if the object was not found or `parse` refused
    /// it on every attempt. That means "cannot be read now", and never "is empty" or "is lost".
    pub async fn parse_object<T: Send + 'static>(
        &self,
        object: &ObjectKey,
        parse: impl Fn(&Bytes) -> Option<T> + Clone + Send + 'static,
    ) -> Result<Option<T>> {
        for _ in 0..ATTEMPTS {
            let Some(bytes) = self.fetch_object(object).await? else { continue };
            let parse = parse.clone();
            if let Some(parsed) = background(move || parse(&bytes)).await {
                return Ok(Some(parsed));
            }
        }
        Ok(None)
    }

    /// The chunks that a record promises, and that no attempt could read from its object.
    pub async fn unreadable_chunks(&self, pack: &Hash, record: &PackRecord) -> Result<ChunkSet> {
        let (pack, mut unread) = (*pack, record.present.clone());
        for _ in 0..ATTEMPTS {
            let answer = self.objects().get_whole(&record.object).await;
            // The bucket has made its own attempts, which on S3 take half a minute.
            if let Err(ObjectsError::Unreadable { .. }) = answer {
                break;
            }
            let Some(bytes) = if_found(answer)? else { continue };
            unread = unread.difference(&background(move || sound_chunks(pack, &bytes)).await);
            if unread.is_empty() {
                break;
            }
        }
        Ok(unread)
    }

    /// One answer of the object store, which may be short. `None` if it found no such object.
    pub(crate) async fn fetch_object(&self, object: &ObjectKey) -> Result<Option<Bytes>> {
        if_found(self.objects().get_whole(object).await)
    }
}

fn if_found(answer: Result<Bytes, ObjectsError>) -> Result<Option<Bytes>> {
    match answer {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::Corrupt) => Ok(None),
        answer => Ok(Some(answer?)),
    }
}

/// A chunk's plain bytes, if `object` has them and they have the chunk's hash.
pub(crate) fn sound_chunk(entry: &Entry, object: &Bytes) -> Option<Bytes> {
    entry.read_from(object).filter(|plain| Hash::of_chunk(plain) == entry.hash)
}

/// The pack's name vouches for its table, and the table's hashes for its chunks.
fn sound_chunks(pack: Hash, object: &Bytes) -> ChunkSet {
    let Some(table) = Table::of_pack(pack, object) else { return ChunkSet::new() };
    let entries = (0..).zip(table.entries());
    entries.filter(|(_, entry)| sound_chunk(entry, object).is_some()).map(|(n, _)| n).collect()
}
