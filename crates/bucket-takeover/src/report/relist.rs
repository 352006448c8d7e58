//! Lists a switched repository again after its comparison, whose own listing was slow, and may have
//! been cut short.

use std::collections::BTreeSet;

use futures::TryStreamExt;
use tessera_buckets::hold;
use tessera_keyspace::{Held, Object};

use crate::Result;
use crate::import::Place;
use crate::legacy::{Agreement, Legacy};

const KEYS_AT_ONCE: usize = 256;

/// The keys without a record that listings have shown so far.
#[derive(Default)]
pub(super) struct Unrecorded(BTreeSet<String>);

#[tessera_runtime::boxed]
impl Unrecorded {
    /// Returns whether it is new.
    pub(super) fn add(&mut self, key: &str) -> bool {
        self.0.insert(key.to_owned())
    }

    /// Lists until two listings in a row add none, and returns those that were added.
    pub(super) async fn complete(
        mut self,
        legacy: &Legacy,
        place: Place<'_>,
    ) -> Result<Vec<(String, Object)>> {
        let (mut agreement, mut added) = (Agreement::default(), Vec::new());
        while !agreement.is_reached() {
            let (mut pages, before) = (legacy.keys_of(place).try_chunks(KEYS_AT_ONCE), added.len());
            while let Some(page) = pages.try_next().await.map_err(|error| error.1)? {
                let names = Vec::from_iter(page.iter().map(|(key, _)| &**key));
                let held = hold(|| place.1.keys.look_for_import(&names)).await?;
                for (entry, held) in page.into_iter().zip(held) {
                    if matches!(held, Held::Unknown(_)) && self.add(&entry.0) {
                        added.push(entry);
                    }
                }
            }
            agreement.count((added.len() - before) as u64)?;
        }
        Ok(added)
    }
}
