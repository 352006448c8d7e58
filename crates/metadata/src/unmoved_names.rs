//! The names that keep their partitions in a store that has been [split](crate::backup::split).
//!
//! A repository's id names its partition, and is in signed URLs and in the cells' logs. So a split leaves
//! each repository where it is, and lists its name here.
//!
//! Invariant (saved): the list is written while no node can open the store, and never changes afterwards.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;

use crate::{Key, Metadata, Partition, Record, Result};

const NAMES_PER_PAGE: usize = 1000;

/// Half of a name's SHA-256.
type Fingerprint = [u8; 16];

#[derive(Clone, Default)]
pub(crate) struct UnmovedNames(BTreeMap<Fingerprint, Partition>);

/// A part of the list. A store that has been split has at least one, in its first partition.
#[derive(Serialize, Deserialize)]
pub(crate) struct NamesPage(Vec<(Fingerprint, Partition)>);

impl Record for NamesPage {
    const TABLE: &'static str = crate::table!("unmoved-names", Dropped);
}

#[tessera_runtime::boxed]
impl UnmovedNames {
    pub(crate) fn get(&self, name: &[u8]) -> Option<Partition> {
        self.0.get(&fingerprint(Sha256::of(name))).copied()
    }

    pub(crate) fn insert(&mut self, hash_of_name: Sha256, partition: Partition) {
        self.0.insert(fingerprint(hash_of_name), partition);
    }

    pub(crate) fn add(&mut self, page: NamesPage) {
        self.0.extend(page.0);
    }

    pub(crate) fn pages(&self) -> impl Iterator<Item = (Key<NamesPage>, NamesPage)> {
        let mut names = self.0.iter().map(|(name, partition)| (*name, *partition));
        (0..=(self.0.len() / NAMES_PER_PAGE) as u32).map(move |number| {
            let page = NamesPage(names.by_ref().take(NAMES_PER_PAGE).collect());
            (Key::new(Partition(0)).with(number.to_be_bytes()), page)
        })
    }

    /// `None` if the store has never been split.
    pub(crate) async fn read(metadata: &Metadata) -> Result<Option<Self>> {
        let (mut pages, mut names) = (metadata.scan_all(Key::new(Partition(0))), None::<Self>);
        while let Some((_, page)) = pages.try_next().await? {
            names.get_or_insert_default().add(page.value);
        }
        Ok(names)
    }
}

fn fingerprint(hash: Sha256) -> Fingerprint {
    *hash.0.first_chunk().expect("a hash is longer")
}
