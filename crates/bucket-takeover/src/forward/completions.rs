//! Uploads in parts that the legacy bucket may have completed unknown to us (`models/multipart.pml`).
//!
//! Invariant (kept): an upload takes effect once. If its key is noted, it is completed here only if, after that
//! key has got its record, the legacy bucket still has it open, or has completed it too late for that record.

use futures::TryStreamExt;
use tessera_buckets::{Error, Layout, Portion, Result};
use tessera_keyspace::{Headers, KeyRecord, Keyspace, METADATA, Object, Provenance, Upload};

use super::{Gateway, Notes};

#[tessera_runtime::boxed]
impl Gateway {
    pub(super) async fn was_completed(
        &self,
        (layout, portion, key): (&Layout, &Portion, &str),
        Upload { legacy_id, headers, .. }: &Upload,
        etag: &str,
    ) -> Result<bool> {
        let Some(id) = legacy_id else { return Ok(false) };
        if !self.notes.has(&portion.keys, key).await? {
            return Ok(false);
        }
        self.importer.settle((layout, portion), [key.to_owned()].into()).await?;
        if self.legacy.server.has_upload(&layout.bucket, key, id).await? {
            return Ok(false);
        }
        let is_it = |object: &Object| is_made_of(object, etag, headers);
        let record =
            self.notes.metadata.get(&KeyRecord::key(portion.keys.repository(), key)).await?;
        match record.map(|it| it.value) {
            Some(KeyRecord(Some(ours), Provenance::Imported)) if is_it(&ours) => Ok(true),
            Some(KeyRecord(_, Provenance::Imported)) => {
                let theirs = self.legacy.server.head(&layout.bucket, key).await?;
                theirs.filter(|it| is_it(&it.object)).map(|_| false).ok_or(Error::NoSuchUpload)
            }
            _ => Err(Error::NoSuchUpload),
        }
    }
}

#[tessera_runtime::boxed]
impl Notes {
    /// Aborts the uploads of which only the legacy bucket could tell whether they have been completed.
    pub(crate) async fn end_doubtful_uploads(&self, keys: &Keyspace) -> Result<()> {
        let mut uploads = Box::pin(keys.open_uploads("", ("", None)));
        while let Some((key, id, upload)) = uploads.try_next().await? {
            if upload.legacy_id.is_some()
                && self.has(keys, &key).await?
                && let Some(seen) = keys.upload(&key, id).await?
                && seen.value.completion.is_none()
            {
                let outcome =
                    self.metadata.commit(keys.ending_upload((&key, id), &seen, None)).await?;
                outcome.is_committed().then_some(()).ok_or(Error::Contended)?;
            }
        }
        Ok(())
    }
}

/// Whether an object is what an upload with these `headers` makes of the parts that have this `etag`.
pub(super) fn is_made_of(object: &Object, etag: &str, headers: &Headers) -> bool {
    object.etag == etag && metadata(&object.headers).eq(metadata(headers))
}

/// The headers that a server keeps as they were sent. It may add or respell the others.
fn metadata(headers: &Headers) -> impl Iterator<Item = (&String, &String)> {
    headers.iter().filter(|(name, _)| name.starts_with(METADATA))
}
