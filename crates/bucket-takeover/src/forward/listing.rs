//! Listing keys of which the legacy bucket still answers for some (`models/listing.pml`).
//!
//! Invariant (fresh): whatever a listing says of a key, or leaves out, was true at some moment of it.
//! The legacy bucket is read first, then the records, and then the custody again. A common prefix
//! needs a key that is not deleted.

use std::collections::BTreeMap;

use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tessera_buckets::{Layout, ListingBounds, Portion, Result, Stage};
use tessera_keyspace::{Custody, Held, Listed, Selection};
use tessera_runtime::{charge, fault};

use super::Gateway;
use crate::legacy::Result as LegacyResult;

const KEYS_AT_ONCE: usize = 256;
const PREFIXES_AT_ONCE: usize = 16;

type Place<'a> = (&'a Layout, &'a Portion);

#[tessera_runtime::boxed]
impl Gateway {
    pub(super) async fn list_bucket(
        &self,
        layout: &Layout,
        selection: Selection<'_>,
        limit: usize,
    ) -> Result<Option<Vec<Listed>>> {
        let entries =
            take(&mut self.legacy.entries(&layout.bucket, selection, limit), limit).await?;
        Ok((layout.stage().await? < Stage::Switching).then_some(entries))
    }

    pub(super) async fn list_repository(
        &self,
        place @ (_, Portion { keys, .. }): Place<'_>,
        selection: Selection<'_>,
        extent: &ListingBounds,
    ) -> Result<Vec<Listed>> {
        let mut custody = keys.custody().await?;
        if custody < Custody::Frozen {
            let mut theirs = self.legacy.entries_of(place, selection, extent.clone());
            let entries = take(&mut theirs, extent.limit).await?;
            custody = keys.custody().await?;
            if custody < Custody::Frozen {
                return Ok(entries);
            }
        }
        if custody == Custody::Frozen {
            let noted = self.notes.keys(keys, selection.prefix).await?;
            self.importer.settle(place, noted).await?;
            let entries = self.overlay(place, selection, extent.clone()).await?;
            if keys.custody().await? == Custody::Frozen {
                return Ok(entries);
            }
        }
        Ok(keys.list_recorded(selection, extent.limit).await?)
    }

    /// Lays a frozen repository's records over the legacy bucket's listing.
    fn overlay<'a>(
        &'a self,
        place @ (_, Portion { keys, .. }): Place<'a>,
        selection: Selection<'a>,
        extent: ListingBounds,
    ) -> BoxFuture<'a, Result<Vec<Listed>>> {
        async move {
            let (limit, mut shown) = (extent.limit, BTreeMap::new());
            let mut theirs = self.legacy.entries_of(place, selection, extent);
            while shown.len() < limit {
                let page = take(&mut theirs, KEYS_AT_ONCE.min(limit - shown.len())).await?;
                if page.is_empty() {
                    break;
                }
                let (_, held) = keys.look(&Vec::from_iter(page.iter().map(|it| &*it.name))).await?;
                let judged = page.into_iter().zip(held).map(|it| self.judge(place, it));
                let judged = stream::iter(Vec::from_iter(judged)).buffered(PREFIXES_AT_ONCE);
                let judged: Vec<_> = judged.try_collect().await?;
                shown.extend(judged.into_iter().flatten().map(|it| (it.name, it.item)));
            }
            let ours = keys
                .list_recorded_beside(selection, limit, &shown.keys().cloned().collect())
                .await?;
            shown.extend(ours.into_iter().map(|it| (it.name, it.item)));
            Ok(shown.into_iter().take(limit).map(|(name, item)| Listed { name, item }).collect())
        }
        .boxed()
    }

    /// What is left of one of the legacy bucket's entries.
    async fn judge(
        &self,
        place: Place<'_>,
        (entry, held): (Listed, Held),
    ) -> Result<Option<Listed>> {
        match (&entry.item, held) {
            (None, _) => {
                let inside = Selection { prefix: &entry.name, ..Selection::default() };
                let first = self.overlay(place, inside, ListingBounds::first(1)).await?;
                Ok((!first.is_empty()).then_some(entry))
            }
            (_, Held::Known(object)) if !fault::planted("BUG_TOMBSTONES_IGNORED") => {
                Ok(object.map(|object| Listed { item: Some(object), ..entry }))
            }
            _ => Ok(Some(entry)),
        }
    }
}

async fn take(
    entries: &mut (impl futures::Stream<Item = LegacyResult<Listed>> + Unpin),
    most: usize,
) -> Result<Vec<Listed>> {
    let mut taken = Vec::new();
    while taken.len() < most
        && let Some(entry) = entries.try_next().await?
    {
        charge(Listed::charged_bytes(&entry.name)).await;
        taken.push(entry);
    }
    Ok(taken)
}
