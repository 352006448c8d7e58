//! Reads whole objects past every cache, for those who judge or rewrite them.
//!
//! Invariant (reachable): a GET that fails, finds nothing, or comes back short or damaged proves
//! nothing about the object. It is never passed on as if it were the object's content, and the
//! object is asked for again before anyone concludes that it cannot be read.

use bytes::Bytes;
use tessera_chunking::Hash;
use tessera_formats::{ChunkSet, Table};
use tessera_objects::{Error as ObjectsError, ObjectKey};
use tessera_runtime::ErrorKind;

use super::reader::{PackReader, table_of};
use crate::found::Found;
use crate::{PackRecord, Result, Store};

/// How often an object is asked for.
pub(crate) const ATTEMPTS: usize = 3;

/// The chunks of a pack that no copy could supply, and how many of its copies were damaged or silent.
pub struct UnreadablePack {
    /// The chunks that its record promises, and that no copy gave.
    pub chunks: ChunkSet,
    /// How many copies answered, and lacked a chunk.
    pub damaged_copies: usize,
    /// How many did not answer, or lie in lost cells.
    pub silent_copies: usize,
}

impl UnreadablePack {
    pub(crate) fn are_all_whole(&self) -> bool {
        self.damaged_copies + self.silent_copies == 0
    }
}

#[tessera_runtime::boxed]
impl Store {
    /// What `parse` makes of any copy of a pack outside lost cells, with its table. It is `None` if none was found or
    /// `parse` refused each on every attempt. That means "cannot be read now", and never "is empty" or "is lost".
    pub async fn parse_pack<T, F: Future<Output = Option<T>>>(
        &self,
        pack: Hash,
        record: &PackRecord,
        parse: impl Fn(Table, Bytes) -> F,
    ) -> Result<Option<T>> {
        let (layout, record) = (self.objects().layout(), self.better_first(record.clone()));
        let mut outcome = Ok(None);
        for object in record.copies().filter(|it| !layout.of(it.cell).is_gone()) {
            match self.parse_object(pack, object, &parse).await {
                Ok(None) => {}
                Err(error) => outcome = Err(error),
                parsed => return parsed,
            }
        }
        outcome
    }

    /// The same for one object.
    pub(crate) async fn parse_object<T, F: Future<Output = Option<T>>>(
        &self,
        pack: Hash,
        object: &ObjectKey,
        parse: impl Fn(Table, Bytes) -> F,
    ) -> Result<Option<T>> {
        for _ in 0..ATTEMPTS {
            let answer = match self.objects().get_whole(object).await {
                // The bucket has made its own attempts.
                Err(ObjectsError::Unreadable { .. }) => break,
                answer => if_found(answer)?,
            };
            let Some(bytes) = answer else { continue };
            let Some(table) = table_of(pack, &bytes).await else { continue };
            if let Some(parsed) = parse(table, bytes).await {
                return Ok(Some(parsed));
            }
        }
        Ok(None)
    }

    /// The chunks that a record promises, and that no attempt could read from any of its objects.
    pub async fn unreadable_chunks(&self, pack: &Hash, record: &PackRecord) -> Result<ChunkSet> {
        Ok(self.read_copies(pack, record).await?.chunks)
    }

    /// Reads every copy that is not in a lost cell, and has a damaged one replaced if there is another.
    /// A cell's failure is an error only if that copy could have made a difference.
    pub async fn read_copies(&self, pack: &Hash, record: &PackRecord) -> Result<UnreadablePack> {
        let chunks = record.present.clone();
        let mut unread = UnreadablePack { chunks, damaged_copies: 0, silent_copies: 0 };
        let (layout, mut failure) = (self.objects().layout(), None);
        for object in record.copies() {
            if layout.of(object.cell).is_gone() {
                unread.silent_copies += 1;
                continue;
            }
            match self.unreadable_in(*pack, record, object).await {
                Ok(chunks) => {
                    unread.damaged_copies += usize::from(!chunks.is_empty());
                    unread.chunks = unread.chunks.intersection(&chunks);
                }
                Err(error) => {
                    (unread.silent_copies, failure) = (unread.silent_copies + 1, Some(error))
                }
            }
        }
        if unread.damaged_copies > 0 && record.has_spare_copy() {
            self.suspect(pack, record).await;
        }
        failure.filter(|_| !unread.chunks.is_empty()).map_or(Ok(unread), Err)
    }

    async fn unreadable_in(
        &self,
        pack: Hash,
        record: &PackRecord,
        object: &ObjectKey,
    ) -> Result<ChunkSet> {
        let mut unread = record.present.clone();
        for _ in 0..ATTEMPTS {
            let answer = self.objects().get_whole(object).await;
            // The bucket has made its own attempts, which on S3 take half a minute.
            if let Err(ObjectsError::Unreadable { .. }) = answer {
                // A disk fails only the reads that have a bad frame in them, and MinIO those with a bad MiB.
                let mut found = Found::default();
                self.gather_singly(&mut found, (&pack, record), object, &unread).await?;
                unread = unread.difference(&found.chunks());
                break;
            }
            let Some(bytes) = if_found(answer)? else { continue };
            if let Some(table) = table_of(pack, &bytes).await {
                let sound = PackReader::of_object(&table, &bytes, &unread).sound_numbers().await;
                unread = unread.difference(&sound);
            }
            if unread.is_empty() {
                break;
            }
        }
        Ok(unread)
    }
}

pub(crate) fn if_found(answer: Result<Bytes, ObjectsError>) -> Result<Option<Bytes>> {
    match answer {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::Corrupt) => Ok(None),
        answer => Ok(Some(answer?)),
    }
}
