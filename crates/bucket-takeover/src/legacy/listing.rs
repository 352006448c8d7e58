//! The legacy bucket's listings, as streams in the order of keys.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::ready;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use tessera_buckets::{Layout, ListingBounds, Portion};
use tessera_keyspace::{Listed, Object, Selection};

use super::cursor::{Cursor, MOST_ENTRIES};
use super::{Error, Legacy, Result};

pub(crate) type Entries = BoxStream<'static, Result<Listed>>;

#[tessera_runtime::boxed]
impl Legacy {
    /// A selection of a whole bucket. About `wanted` entries are asked for at first.
    pub(crate) fn entries(&self, bucket: &str, selection: Selection<'_>, wanted: usize) -> Entries {
        let cursor = Cursor::new((self.server.clone(), bucket), selection, wanted);
        let pages = stream::try_unfold(cursor, |mut cursor| async move {
            let page = cursor.next().await;
            page.map(|page| page.map(|entries| (stream::iter(entries).map(Ok), cursor)))
        });
        pages.try_flatten().fuse().boxed()
    }

    /// Whether a listing shows this key.
    pub(crate) async fn lists(&self, bucket: &str, key: &str) -> Result<bool> {
        let selection = Selection { prefix: key, ..Selection::default() };
        // Asked for one entry, MinIO reads the object instead.
        match self.server.list(bucket, selection, None, 2).await {
            Err(Error::Refused { status: 400, .. }) => Ok(false),
            page => Ok(page?.entries.iter().any(|it| it.name == key)),
        }
    }

    /// The root's keys, and each other repository's prefix, of those that begin with `prefix`.
    pub(crate) fn outline(&self, layout: &Layout, prefix: &str, after: &str) -> Entries {
        self.outline_beside(layout, (prefix, after), Arc::default())
    }

    /// The same, but a folder that lies in one of these common prefixes is only named.
    fn outline_beside(
        &self,
        layout: &Layout,
        (prefix, after): (&str, &str),
        folded: Arc<BTreeSet<String>>,
    ) -> Entries {
        let selection = Selection { prefix, delimiter: "/", after };
        let begun =
            selection.common_prefix(after).map(|it| Ok(Listed { name: it.into(), item: None }));
        let level =
            stream::iter(begun).chain(self.entries(&layout.bucket, selection, MOST_ENTRIES));
        let (legacy, layout) = (self.clone(), layout.clone());
        let [prefix, after] = [prefix, after].map(str::to_owned);
        let descend = move |entry: Listed| match entry.item {
            None if entry.name == prefix => stream::empty().boxed(),
            None if layout.prefix_of(&entry.name).is_empty() && !lies_in(&entry.name, &folded) => {
                legacy.outline_beside(&layout, (&entry.name, &after), folded.clone())
            }
            _ => stream::iter([Ok(entry)]).boxed(),
        };
        level.map_ok(descend).try_flatten().boxed()
    }

    /// A selection of one repository's keys.
    pub(crate) fn entries_of(
        &self,
        (layout, portion): (&Layout, &Portion),
        selection: Selection<'_>,
        ListingBounds { limit, until, folded }: ListingBounds,
    ) -> Entries {
        let Selection { prefix, delimiter, after } = selection;
        let entries = if portion.prefix.is_empty() && layout.record.depth > 0 {
            let is_wanted = move |it: &Listed| until.as_ref().is_none_or(|until| it.name <= *until);
            let outline = self.outline_beside(layout, (prefix, after), folded);
            let outline = outline.try_take_while(move |it| ready(Ok(is_wanted(it))));
            outline.try_filter(|it| ready(it.item.is_some())).boxed()
        } else if prefix.len() >= portion.prefix.len() {
            self.entries(&layout.bucket, selection, limit)
        } else {
            // The server looks for a delimiter only after the prefix that it is given.
            let delimiter = match selection.common_prefix(&portion.prefix) {
                Some(common) if common <= after => return stream::empty().boxed(),
                None if delimiter.chars().count() == 1 => delimiter,
                _ => "",
            };
            let inside = Selection { prefix: &portion.prefix, delimiter, after };
            self.entries(&layout.bucket, inside, limit)
        };
        let [prefix, delimiter, mut last] = [prefix, delimiter, after].map(str::to_owned);
        let fold = move |entry: Listed| {
            let selection = Selection { prefix: &prefix, delimiter: &delimiter, after: "" };
            let common = selection.common_prefix(&entry.name).map(str::to_owned);
            let entry = common.map_or(entry, |name| Listed { name, item: None });
            let is_new = entry.name > last;
            is_new.then(|| last.clone_from(&entry.name));
            ready(Ok(is_new.then_some(entry)))
        };
        entries.try_filter_map(fold).fuse().boxed()
    }

    /// All of a repository's keys.
    pub(crate) fn keys_of(
        &self,
        place: (&Layout, &Portion),
    ) -> BoxStream<'static, Result<(String, Object)>> {
        let all = self.entries_of(place, Selection::default(), ListingBounds::first(usize::MAX));
        let as_key = |Listed { name, item }| match item {
            Some(object) => ready(Ok((name, object))),
            None => ready(Err(Error::NoAnswer(format!("it lists {name:?} as a folder")))),
        };
        all.and_then(as_key).boxed()
    }
}

/// No common prefix of a listing begins with another.
fn lies_in(folder: &String, common_prefixes: &BTreeSet<String>) -> bool {
    common_prefixes
        .range::<String, _>(..=folder)
        .next_back()
        .is_some_and(|it| folder.starts_with(it))
}
