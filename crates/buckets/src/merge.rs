//! One listing from those of a bucket's repositories.
//!
//! Each prefix holds a run of keys that no other shares, so their listings follow each other. Only
//! the root's keys lie between them.

use std::sync::Arc;

use futures::future::try_join_all;
use tessera_keyspace::{Listed, Selection};

use crate::{Layout, ListingBounds, Portion, Result};

const MOST_AT_ONCE: usize = 32;

impl Layout {
    /// The first `limit` entries of the selection, given how to `list` it in one repository.
    pub(crate) async fn merge<T, F: Future<Output = Result<Vec<Listed<T>>>>>(
        &self,
        selection: Selection<'_>,
        limit: usize,
        list: impl Fn(Portion, ListingBounds) -> F,
    ) -> Result<Vec<Listed<T>>> {
        if self.record.depth == 0 || !self.prefix_of(selection.prefix).is_empty() {
            return match self.look_up(selection.prefix).await? {
                Ok(portion) => list(portion, ListingBounds::first(limit)).await,
                Err(_) => Ok(Vec::new()),
            };
        }
        let mut entries = self.list_prefixes(selection, limit, &list).await?;
        let until = entries.get(limit.saturating_sub(1)).map(|last| last.name.clone());
        let folded = entries.iter().filter(|it| it.item.is_none()).map(|it| it.name.clone());
        let folded = Arc::new(folded.collect());
        entries.extend(list(self.root.clone(), ListingBounds { limit, until, folded }).await?);
        entries.sort_by(|one, other| one.name.cmp(&other.name));
        drop_repeated_prefixes(&mut entries);
        entries.truncate(limit);
        Ok(entries)
    }

    async fn list_prefixes<T, F: Future<Output = Result<Vec<Listed<T>>>>>(
        &self,
        selection: Selection<'_>,
        limit: usize,
        list: &impl Fn(Portion, ListingBounds) -> F,
    ) -> Result<Vec<Listed<T>>> {
        // No text holds this byte, so this sorts after every prefix that begins with the common one.
        let beyond = |common: &str| self.index_key(common).with([0xff]);
        let Selection { prefix, after, .. } = selection;
        let mut cursor = selection.common_prefix(after).map_or(self.index_key(after), beyond);
        let is_begun = |it: &Portion| !it.prefix.is_empty() && it.prefix.starts_with(prefix);
        let mut batch = Vec::from_iter(self.look_up(after).await?.ok().filter(is_begun));
        let (mut entries, mut is_last) = (Vec::<Listed<T>>::new(), false);
        loop {
            let (width, before) = (batch.len(), entries.len());
            let lists = batch.into_iter().map(|portion| {
                let is_one_entry = selection.common_prefix(&portion.prefix).is_some();
                let limit = if is_one_entry { 1 } else { limit - before };
                list(portion, ListingBounds::first(limit))
            });
            entries.extend(try_join_all(Vec::from_iter(lists)).await?.into_iter().flatten());
            drop_repeated_prefixes(&mut entries);
            if is_last || entries.len() >= limit {
                return Ok(entries);
            }
            if let Some(Listed { name, item: None }) = entries.last() {
                cursor = cursor.max(beyond(name));
            }
            // As many are asked as seem to be needed, but few if most added nothing new.
            let width = match entries.len() - before {
                0 => 2 * width,
                gained => ((limit - entries.len()) * width).div_ceil(gained).min(2 * gained),
            };
            let width = width.clamp(1, MOST_AT_ONCE);
            let page = self.metadata.scan(&self.index_key(prefix), Some(&cursor), width).await?;
            (is_last, batch) =
                (page.len() < width, page.iter().map(|it| self.read_entry(it)).collect());
            cursor = page.into_iter().next_back().map_or(cursor, |(key, _)| key);
        }
    }
}

fn drop_repeated_prefixes<T>(entries: &mut Vec<Listed<T>>) {
    entries.dedup_by(|next, last| next.item.is_none() && next.name == last.name);
}
