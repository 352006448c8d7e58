//! Hashes and reads back the start of a file while its client is still sending the rest.
//!
//! The client states each further stretch as terms, and is handed a [`VerifiedPrefix`] for all so far. It shows
//! that with the next stretch and with its shard, so no gateway has to remember anything.
//!
//! Invariant (saved): a prefix names exactly the stored chunks that were hashed and read back, and the
//! upload for which that was done. It is used only for a file of that upload which begins with those.
//! Work that began from a state which the client claimed counts only if our own hash has reached that state.

use std::collections::BTreeMap;
use std::ops::Range;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tessera_chunking::{Hash, Prefix, Sha256Hasher};

use super::accept::Shard;
use super::{StatedFile, Upload};
use crate::{Error, RepositoryId, Result, Root, Store, UploadId};

/// Nothing stops the work on a stretch if its sender's rights end, so it must not be long.
const LONGEST_STRETCH_BYTES: u64 = 8 << 30;
/// A stretch is hashed in so many parts at once, at most.
const MOST_PARTS: usize = 8;

/// The result of hashing and reading back the first chunks of a file. A client that is given one must be
/// unable to change it, and unable to read it, since it tells where chunks are stored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VerifiedPrefix {
    upload: (RepositoryId, UploadId),
    bytes: u64,
    /// Stands for the pack and number of each chunk, in order.
    places: Hash,
    /// The state of the SHA-256 after them.
    hasher: Vec<u8>,
}

#[tessera_runtime::boxed]
impl VerifiedPrefix {
    /// The prefix that `stretch` names, if it names one, followed by its chunks.
    ///
    /// `states` are those that the client claims the file's SHA-256 to have within the stretch.
    /// `may_read` says whether the uploader may read another repository.
    pub async fn extend<F: Future<Output = bool>>(
        store: &Store,
        upload: &Upload,
        stretch: &StatedFile,
        states: &[Prefix],
        may_read: impl Fn(RepositoryId) -> F,
    ) -> Result<Self> {
        let earlier = stretch.prefix.as_ref().and_then(|it| Some((it, it.hasher_for(upload)?)));
        let (start, mut places, hasher) =
            earlier.map(|(it, hasher)| (it.bytes, it.places, hasher)).unwrap_or_default();
        if stretch.size() > LONGEST_STRETCH_BYTES {
            return Err(Error::TooLarge);
        }
        let bytes = start + stretch.size();
        store.require_room(upload.repository, &[(bytes, None)]).await?;
        let pins = store.pins_of(upload).await?;
        let keys = pins.iter().map(|(key, _)| key.clone()).collect();
        let stretches = std::slice::from_ref(stretch);
        let shard = Shard::new(store, (upload, &pins, &keys), stretches, may_read).await?;
        let (draft, _, repeats) = store.check_terms(&shard, stretch).await?;
        let root = draft.root.clone();
        // A manifest in pages can be read only once it is stored.
        let mut secured = None;
        if draft.pages.is_some() {
            secured = Some(store.upload(upload.repository, upload.id).secure(draft).await?);
        }
        let outcome = futures::try_join!(
            hash_in_parts(
                store,
                &shard,
                (&root, repeats),
                part_starts(start..bytes, hasher, states)
            ),
            store.visit_chunks(&root.manifest, |pack, number, _| add(&mut places, pack, number)),
        );
        if let Some(secured) = secured {
            secured.abandon().await;
        }
        let hasher = outcome?.0.state();
        Ok(Self { upload: (upload.repository, upload.id), bytes, places, hasher })
    }

    /// Where hashing and reading back go on from in `root`, if that begins with this prefix.
    pub(super) async fn end_in(
        &self,
        store: &Store,
        upload: &Upload,
        root: &Root,
    ) -> Result<Option<(u64, Sha256Hasher)>> {
        let Some(hasher) = self.hasher_for(upload) else { return Ok(None) };
        let (mut bytes, mut places) = (0, Hash::default());
        let listing = store.visit_chunks(&root.manifest, |pack, number, entry| {
            if bytes < self.bytes {
                add(&mut places, pack, number);
                bytes += u64::from(entry.plain_bytes);
            }
        });
        listing.await?;
        Ok(((bytes, places) == (self.bytes, self.places)).then_some((bytes, hasher)))
    }

    fn hasher_for(&self, upload: &Upload) -> Option<Sha256Hasher> {
        Sha256Hasher::from_state(&self.hasher)
            .filter(|_| self.upload == (upload.repository, upload.id))
    }
}

/// Where each part of a stretch begins within it, and with what state. Only the first is known to be true.
fn part_starts(
    stretch: Range<u64>,
    first: Sha256Hasher,
    claimed: &[Prefix],
) -> Vec<(u64, Sha256Hasher)> {
    let within = claimed.iter().filter(|it| stretch.contains(&it.bytes())).take(MOST_PARTS - 1);
    let mut starts =
        BTreeMap::from_iter(within.map(|it| (it.bytes() - stretch.start, it.hasher())));
    starts.insert(0, first);
    starts.into_iter().collect()
}

/// One SHA-256 is no faster than the client's, and so would never catch up with it.
async fn hash_in_parts(
    store: &Store,
    shard: &Shard<'_>,
    (root, repeats): (&Root, u64),
    starts: Vec<(u64, Sha256Hasher)>,
) -> Result<Sha256Hasher> {
    let hash = |part: usize, from: Sha256Hasher| {
        let end = starts.get(part + 1).map_or(root.size, |(offset, _)| *offset);
        store.hash_from(shard, (root, end), ((starts[part].0, from), repeats, starts.len()), |_| ())
    };
    let hashed =
        try_join_all((0..starts.len()).map(|part| hash(part, starts[part].1.clone()))).await?;
    let mut ours = starts[0].1.clone();
    for (part, hashed) in hashed.into_iter().enumerate() {
        let was_true = ours.state() == starts[part].1.state();
        ours = if was_true { hashed } else { hash(part, ours).await? };
    }
    Ok(ours)
}

fn add(places: &mut Hash, pack: Hash, number: u32) {
    *places = Hash::of_chunk(&[&places.0[..], &pack.0, &number.to_le_bytes()].concat());
}
