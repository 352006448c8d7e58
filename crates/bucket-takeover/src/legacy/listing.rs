//! The legacy bucket's listings, as streams in the order of keys.
//!
//! Invariant (kept): a listing that is out of order, or strays from its prefix, ends in an error.

use futures::future::ready;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use tessera_buckets::{Layout, ListingBounds, Portion};
use tessera_keyspace::{Listed, Object, Selection};

use super::{Error, Legacy, Result, patiently};

const FEWEST_ENTRIES: usize = 16;
const MOST_ENTRIES: usize = 1000;

pub(crate) type Entries = BoxStream<'static, Result<Listed>>;

impl Legacy {
    /// A selection of a whole bucket. About `wanted` entries are asked for at first.
    pub(crate) fn entries(&self, bucket: &str, selection: Selection<'_>, wanted: usize) -> Entries {
        let Selection { prefix, delimiter, after } = selection;
        // Some servers refuse a start that lies outside the prefix.
        let after = match after.starts_with(prefix) {
            true => after,
            false if after < prefix => "",
            false => return stream::empty().boxed(),
        };
        let asked = (self.server.clone(), [bucket, prefix, delimiter, after].map(str::to_owned));
        let start = Some((None::<String>, String::new(), wanted));
        let pages = stream::try_unfold(start, move |place| {
            let (server, [bucket, prefix, delimiter, after]) = asked.clone();
            async move {
                let Some((token, mut last, wanted)) = place else { return Ok(None) };
                let selection = Selection { prefix: &prefix, delimiter: &delimiter, after: &after };
                let limit = wanted.clamp(FEWEST_ENTRIES, MOST_ENTRIES);
                let mut page =
                    patiently(|| server.list(&bucket, selection, token.as_deref(), limit)).await?;
                // A common prefix may be shown again, on the page that goes on after it.
                page.entries.retain(|it| it.name > after && (it.item.is_some() || it.name != last));
                for Listed { name, .. } in &page.entries {
                    if *name <= last || !name.starts_with(&prefix) {
                        return Err(Error::NoAnswer(format!("it lists {name:?} after {last:?}")));
                    }
                    last.clone_from(name);
                }
                if page.next.is_some() && page.next == token {
                    return Err(Error::NoAnswer("its listing does not move on".into()));
                }
                let next = page.next.map(|token| (Some(token), last, 2 * limit));
                Ok(Some((stream::iter(page.entries).map(Ok), next)))
            }
        });
        pages.try_flatten().fuse().boxed()
    }

    /// The root's keys, and each other repository's prefix, of those that begin with `prefix`.
    pub(crate) fn outline(&self, layout: &Layout, prefix: &str, after: &str) -> Entries {
        let selection = Selection { prefix, delimiter: "/", after };
        let begun =
            selection.common_prefix(after).map(|it| Ok(Listed { name: it.into(), item: None }));
        let level =
            stream::iter(begun).chain(self.entries(&layout.bucket, selection, MOST_ENTRIES));
        let (legacy, layout) = (self.clone(), layout.clone());
        let [prefix, after] = [prefix, after].map(str::to_owned);
        let descend = move |entry: Listed| match entry.item {
            None if entry.name == prefix => stream::empty().boxed(),
            None if layout.prefix_of(&entry.name).is_empty() => {
                legacy.outline(&layout, &entry.name, &after)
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
        ListingBounds { limit, until }: ListingBounds,
    ) -> Entries {
        let Selection { prefix, delimiter, after } = selection;
        let entries = if portion.prefix.is_empty() && layout.record.depth > 0 {
            let is_wanted = move |it: &Listed| until.as_ref().is_none_or(|until| it.name <= *until);
            let outline = self.outline(layout, prefix, after);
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
        let all = self.entries_of(
            place,
            Selection::default(),
            ListingBounds { limit: usize::MAX, until: None },
        );
        let as_key = |Listed { name, item }| match item {
            Some(object) => ready(Ok((name, object))),
            None => ready(Err(Error::NoAnswer(format!("it lists {name:?} as a folder")))),
        };
        all.and_then(as_key).boxed()
    }
}
