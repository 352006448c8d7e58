//! Lets an upload that began on a node of version 0.1 end on this one.
//!
//! That version granted the packs that it offered as well as those that were sent, and for 35 days.
//! Such a grant counts only beside a pin of this very upload, and so ends with it, as an offer does.

use std::collections::{BTreeMap, BTreeSet};

use tessera_chunking::Hash;
use tessera_formats::ChunkSet;

use super::{Grant, StoredPin, Upload};
use crate::silence::Waiting;
use crate::{Error, Pinned, Result, Store};

/// The packs that `pins` hold without an offer of ours: those that were sent, or that 0.1 offered.
pub(super) fn packs_without_offer(pins: &[StoredPin]) -> BTreeSet<Hash> {
    let packs = pins.iter().filter_map(|(_, pin)| match &pin.value.pinned {
        Pinned::Packs(packs) if pin.value.offer.is_none() => Some(packs),
        _ => None,
    });
    packs.flatten().copied().collect()
}

impl Store {
    /// Removes from `named` those of the `pinned` packs whose chunks 0.1 has granted to the uploader.
    /// It read no pack back, so that is done here.
    pub(super) async fn honour_first_release(
        &self,
        upload: &Upload,
        pinned: &BTreeSet<Hash>,
        named: &mut BTreeMap<Hash, ChunkSet>,
    ) -> Result<()> {
        let packs = Vec::from_iter(named.keys().copied().filter(|pack| pinned.contains(pack)));
        let key = |pack| Grant::first_release_key(self.metadata(), pack, upload.grantee);
        let keys = Vec::from_iter(packs.iter().map(key));
        let grants = self.patiently(|| self.metadata().get_many(&keys)).await?;
        for (pack, grant) in packs.iter().zip(grants) {
            if grant.is_some_and(|grant| grant.value.chunks.contains_all(&named[pack])) {
                if !self.inspect_pack(pack, &named[pack], Waiting::ForWritableCells).await? {
                    return Err(Error::damaged(pack, "it does not read back"));
                }
                named.remove(pack);
            }
        }
        Ok(())
    }
}
