//! Writing, reading, listing and deleting a volume's objects on one disk.
//!
//! Invariant (saved): a write holds the volume steady from its look at the seal until its object has been
//! stored. "Not found" is said only by a complete holder whose age is proved and whose label is in place.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use futures::TryStreamExt;
use tessera_formats::Inspection;
use tessera_objects::Payload;
use tessera_places::Sender;
use tessera_runtime::{background, compute, fault};

use super::{Body, Holder};
use crate::frames::Draft;
use crate::{Error, Fill, MAX_OBJECT_BYTES, Result, Summary, VolumeId, frames};

/// What file systems allow in one name.
const MAX_FILE_NAME_BYTES: usize = 255;
/// Below this, handing the checksums to another thread costs more than computing them.
const LEAST_BYTES_TO_HAND_OFF: usize = 256 << 10;

pub(super) fn folder_of(volume: VolumeId) -> String {
    format!("volumes/{volume}/")
}

/// A volume is one flat folder, since each new folder would cost a sync. This keeps prefixes.
fn flatten(name: &str) -> String {
    name.replace('_', "__").replace('/', "_-")
}

fn unflatten(file: &str) -> String {
    Vec::from_iter(file.split("__").map(|part| part.replace("_-", "/"))).join("_")
}

pub(super) fn file_of(volume: VolumeId, name: &str) -> Result<String> {
    tessera_objects::check_name(name)?;
    match flatten(name) {
        flat if flat.len() <= MAX_FILE_NAME_BYTES => Ok(folder_of(volume) + &flat),
        _ => Err(Error::invalid("an object's name is too long")),
    }
}

#[tessera_runtime::boxed]
impl Holder {
    pub(super) async fn put(
        &self,
        id: VolumeId,
        name: &str,
        object: (Body, Summary),
        is_read_back: bool,
        sender: Sender,
    ) -> Result<Fill> {
        let (file, volume, bytes) = (file_of(id, name)?, self.volume(id), object.1.bytes);
        self.membership()?;
        let trusts_own_seal = fault::planted("BUG_TRUST_OWN_SEAL") && volume.says(|_| true);
        if !volume.is_followed.load(SeqCst) && !trusts_own_seal {
            self.obey(id, None).await?;
        }
        let _steady = volume.steady.read().await;
        if volume.says(|it| it.is_sealed) || volume.fill.lock().objects >= Fill::MAX_OBJECTS {
            return Err(Error::Sealed { volume: id });
        }
        if !volume.says(|it| it.is_complete_on(self.id)) {
            return Err(Error::NotHeld { volume: id });
        }
        if sender != Sender::Deleter {
            self.refuse_to_replace(&file, object.1).await?;
        }
        fault::gate("disk-write").await;
        self.store(&file, object, is_read_back).await?;
        let mut fill = volume.fill.lock();
        *fill = Fill { bytes: fill.bytes + bytes, objects: fill.objects + 1 };
        Ok(*fill)
    }

    /// To give an object other bytes would be to delete it. A new name costs no read of the disk.
    async fn refuse_to_replace(&self, file: &str, new: Summary) -> Result<()> {
        match frames::read(&*self.medium.bucket, file, 0..0).await {
            Ok((_, present)) if present != new => Err(Error::needs_delete_key()),
            Ok(_) | Err(Error::NotFound { .. } | Error::Damaged { .. }) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Checks an object as it arrived, syncs it, and may read it back.
    pub(super) async fn store(
        &self,
        file: &str,
        (body, summary): (Body, Summary),
        is_read_back: bool,
    ) -> Result<()> {
        let draft = match body {
            Body::Framed(draft) => draft,
            Body::Plain(payload) if payload.content_length() > MAX_OBJECT_BYTES => {
                return Err(Error::invalid("the object is too large for a disk"));
            }
            Body::Plain(payload) if payload.content_length() < LEAST_BYTES_TO_HAND_OFF => {
                Draft::of(&payload)
            }
            Body::Plain(payload) => compute(move || Draft::of(&payload)).await,
        };
        let (encoded, arrived) = draft.finish(file);
        if arrived != summary {
            return Err(Error::unavailable("the object was damaged on its way"));
        }
        self.medium.bucket.put(file, encoded).await?;
        let read_back = async {
            let _under_way = self.reads.begin();
            frames::verify(&*self.medium.bucket, file).await
        };
        if (is_read_back || self.has_miswritten.load(SeqCst))
            && !fault::planted("BUG_UNCHECKED_WRITE")
            && read_back.await != Ok(summary)
        {
            self.has_miswritten.store(true, SeqCst);
            return Err(Error::unavailable("the object did not read back as it was written"));
        }
        self.check_label().await
    }

    pub(super) async fn get(
        self: &Arc<Self>,
        id: VolumeId,
        name: &str,
        range: Range<u64>,
    ) -> Result<Payload> {
        let file = file_of(id, name)?;
        let read = || frames::read(&*self.medium.bucket, &file, range.clone());
        Ok(self.look(id, name, read).await?.0)
    }

    pub(super) async fn inspect(
        self: &Arc<Self>,
        id: VolumeId,
        name: &str,
        inspection: &[u8],
    ) -> Result<()> {
        let inspection = Inspection::parse(inspection).map_err(Error::invalid)?;
        let stored = self.get(id, name, inspection.span()).await?;
        let is_sound = background(move || inspection.passes(stored.as_ref())).await;
        is_sound.then_some(()).ok_or_else(|| Error::Damaged { name: name.into() })
    }

    pub(super) async fn stamp(self: &Arc<Self>, id: VolumeId, name: &str) -> Result<Summary> {
        let file = file_of(id, name)?;
        Ok(self.look(id, name, || frames::read(&*self.medium.bucket, &file, 0..0)).await?.1)
    }

    pub(super) async fn verify(self: &Arc<Self>, id: VolumeId, name: &str) -> Result<Summary> {
        let file = file_of(id, name)?;
        self.look(id, name, || frames::verify(&*self.medium.bucket, &file)).await
    }

    pub(super) async fn delete(&self, id: VolumeId, name: &str) -> Result<()> {
        Ok(self.medium.bucket.delete(&file_of(id, name)?).await?)
    }

    pub(super) async fn list(
        self: &Arc<Self>,
        id: VolumeId,
        prefix: &str,
    ) -> Result<Vec<(String, u64)>> {
        let volume = self.volume(id);
        let is_held = || volume.says(|it| it.held_since(self.id).is_some());
        self.membership()?;
        if !is_held() {
            self.follow(id).await?;
        }
        let _steady = volume.steady.read().await;
        if !is_held() {
            return Err(Error::NotHeld { volume: id });
        }
        let listing = self.files(id, prefix).await?;
        self.check_label().await.map(|()| listing)
    }

    /// What is in the volume's folder, whatever its record says.
    pub(super) async fn files(&self, id: VolumeId, prefix: &str) -> Result<Vec<(String, u64)>> {
        let folder = folder_of(id);
        let files = self.medium.bucket.list(&format!("{folder}{}", flatten(prefix)));
        let named = |(file, bytes): (String, u64)| {
            (unflatten(&file[folder.len()..]), frames::object_bytes(bytes))
        };
        let mut listing: Vec<_> = files.map_ok(named).try_collect().await?;
        listing.sort();
        Ok(listing)
    }

    /// Bytes that check are right whoever has them. Only an absence needs more than the read.
    async fn look<T, F: Future<Output = Result<T>>>(
        self: &Arc<Self>,
        id: VolumeId,
        name: &str,
        read: impl Fn() -> F,
    ) -> Result<T> {
        let renamed = |error| match error {
            Error::NotFound { .. } => Error::NotFound { name: name.into() },
            Error::Damaged { .. } => Error::Damaged { name: name.into() },
            other => other,
        };
        let read = async || {
            let _under_way = self.reads.begin();
            read().await
        };
        match read().await {
            Err(Error::NotFound { .. }) => {}
            found => return found.map_err(renamed),
        }
        let volume = self.volume(id);
        let is_complete = || volume.says(|it| it.is_complete_on(self.id));
        self.membership()?;
        if !is_complete() {
            self.follow(id).await?;
        }
        let _steady = volume.steady.read().await;
        if !is_complete() {
            return Err(Error::NotHeld { volume: id });
        }
        let found = read().await.map_err(renamed);
        self.check_label().await.and(found)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flat_name_leads_back_to_its_own() {
        for name in ["a/b", "a_-b", "a_/b", "a/_b", "_/_/-", "a__/-_"] {
            assert_eq!(unflatten(&flatten(name)), name);
        }
    }
}
