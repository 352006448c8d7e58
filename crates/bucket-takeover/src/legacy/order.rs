//! Finds out if a page lacks keys because the server lists one folder after another, as SeaweedFS does.
//!
//! Such a server has `a/x` before `a-2/x`. A page that ends in `a/` looks sound, and the listing that goes
//! on from there never shows `a-2/`. One that begins in `a-2/` never shows `a/`. Only names that differ in
//! this way change places, so those are asked for.
//!
//! Invariant (fresh, kept): a listing lacks no key for this reason. It fails instead.

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tessera_keyspace::{Listed, Selection};

use super::{Error, LegacyS3, Result, patiently};

const ENTRIES: usize = 16;
/// A folder, and the last name that was shown, may come before the one that is looked for.
const NEEDED_ENTRIES: usize = 3;
const REQUESTS_AT_ONCE: usize = 8;

/// What one page has added to a listing.
pub(super) struct Addition<'a> {
    pub(super) server: &'a dyn LegacyS3,
    pub(super) bucket: &'a str,
    /// The whole listing, from after the entries of the earlier pages.
    pub(super) listing: Selection<'a>,
    /// What the server was asked for.
    pub(super) asked: Selection<'a>,
    pub(super) entries: &'a [Listed],
    /// Whether the server has said that more follows.
    pub(super) is_cut: bool,
}

#[tessera_runtime::boxed]
impl Addition<'_> {
    pub(super) async fn require_whole(&self) -> Result<()> {
        let Selection { prefix, after, .. } = self.asked;
        let ends_a_name = |name: &str, at: usize| {
            at >= prefix.len() && name[..at].chars().next_back().is_some_and(|it| it != '/')
        };
        let mut checks = Vec::new();
        for (at, _) in after.match_indices(|it| it < '/').filter(|it| ends_a_name(after, it.0)) {
            checks.push(self.require_shown(format!("{}/", &after[..at])).boxed());
        }
        if let Some(Listed { name, .. }) = self.entries.last().filter(|_| self.is_cut) {
            for (at, _) in name.match_indices('/').filter(|it| ends_a_name(name, it.0)) {
                checks.push(self.require_neighbours_shown(&name[..=at]).boxed());
            }
        }
        stream::iter(checks).buffered(REQUESTS_AT_ONCE).try_collect().boxed().await
    }

    /// Asks for the first name that belongs just before a folder which this page has entered.
    async fn require_neighbours_shown(&self, folder: &str) -> Result<()> {
        if folder <= self.listing.after {
            return Ok(());
        }
        let (stem, names) = (&folder[..folder.len() - 1], self.entries.iter().map(|it| &*it.name));
        let shown = names.take_while(|name| *name < folder).last().unwrap_or(self.listing.after);
        let rest = shown.strip_prefix(stem).and_then(|it| it.split('/').next());
        let after =
            rest.filter(|it| !it.is_empty()).map_or("", |it| &shown[..stem.len() + it.len()]);
        for Listed { name, item } in
            self.list(Selection { prefix: stem, delimiter: "/", after }).await?
        {
            match item {
                _ if *name <= *shown || *name >= *folder => {}
                Some(_) => self.require_key_shown(&name)?,
                None => self.require_shown(name).await?,
            }
        }
        Ok(())
    }

    /// MinIO can show a folder that has no key, so only a key is proof.
    async fn require_shown(&self, folder: String) -> Result<()> {
        if !self.covers(&folder) || self.entries.iter().any(|it| it.name.starts_with(&folder)) {
            return Ok(());
        }
        let inside = self.list(Selection { prefix: &folder, ..Selection::default() }).await?;
        inside.first().map_or(Ok(()), |first| self.require_key_shown(&first.name))
    }

    fn require_key_shown(&self, key: &str) -> Result<()> {
        let name = self.listing.common_prefix(key).unwrap_or(key);
        if !self.covers(name) || self.entries.iter().any(|it| it.name == name) {
            return Ok(());
        }
        Err(Error::NoAnswer(format!(
            "its listing leaves out {key:?}, and Tessera needs keys in the order of their bytes"
        )))
    }

    /// Whether this page is the one that must have the name.
    fn covers(&self, name: &str) -> bool {
        name > self.listing.after
            && (!self.is_cut || self.entries.last().is_some_and(|last| name <= &*last.name))
    }

    /// The first few entries. A server may send fewer at a time than it is asked for.
    async fn list(&self, selection: Selection<'_>) -> Result<Vec<Listed>> {
        let (mut entries, mut token) = (Vec::new(), None);
        for _ in 0..ENTRIES {
            let ask = || self.server.list(self.bucket, selection, token.as_deref(), ENTRIES);
            let page = match patiently(ask).await {
                // The server can have no such name.
                Err(Error::Refused { status: 400, .. }) => break,
                page => page?,
            };
            entries.extend(page.entries);
            token = page.next;
            if token.is_none() || entries.len() >= NEEDED_ENTRIES {
                break;
            }
        }
        Ok(entries)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::ops::Range;
    use std::sync::Arc;

    use tessera_buckets::{BodyPieces, Write};
    use tessera_keyspace::Object;

    use super::super::{Described, Download, Legacy, Page, wire};
    use super::*;

    const KEYS: [&str; 10] =
        ["a/1", "a/2", "a/b/1", "a/b-c/1", "a-2/1", "a-2/2", "a.txt", "a0", "b/1", "b/2"];

    struct Server {
        is_by_folder: bool,
        page_entries: usize,
    }

    fn entries(selection: Selection<'_>) -> BTreeSet<&'static str> {
        let keys = KEYS.into_iter().filter(|key| key.starts_with(selection.prefix));
        keys.map(|key| selection.common_prefix(key).unwrap_or(key)).collect()
    }

    #[tessera_runtime::boxed]
    impl LegacyS3 for Server {
        async fn list(
            &self,
            _: &str,
            asked: Selection<'_>,
            token: Option<&str>,
            _: usize,
        ) -> Result<Page> {
            let place = |name: &str| name.replace('/', if self.is_by_folder { "\0" } else { "/" });
            let mut names = Vec::from_iter(entries(asked));
            names.retain(|name| place(name) > place(token.unwrap_or(asked.after)));
            names.sort_by_key(|name| place(name));
            let is_cut = names.len() > self.page_entries;
            names.truncate(self.page_entries);
            let time = "<LastModified>2026-01-01T00:00:00Z</LastModified>";
            let (keys, folders): (Vec<&str>, Vec<&str>) =
                names.iter().partition(|it| KEYS.contains(it));
            let keys = keys.iter().map(|it| {
                format!("<Contents><Key>{it}</Key><Size>0</Size><ETag>e</ETag>{time}</Contents>")
            });
            let folders = folders
                .iter()
                .map(|it| format!("<CommonPrefixes><Prefix>{it}</Prefix></CommonPrefixes>"));
            let (rows, next) =
                (String::from_iter(keys.chain(folders)), names.last().unwrap_or(&""));
            let more = format!(
                "<IsTruncated>{is_cut}</IsTruncated><NextContinuationToken>{next}</NextContinuationToken>"
            );
            wire::parse::<wire::Listing>(&format!("<Listing>{more}{rows}</Listing>"))?.into_page()
        }

        async fn head(&self, _: &str, _: &str) -> Result<Option<Described>> {
            unreachable!()
        }

        async fn has_versions(&self, _: &str, _: &str) -> Result<bool> {
            unreachable!()
        }

        async fn tags(&self, _: &str, _: &str) -> Result<String> {
            unreachable!()
        }

        async fn get(
            &self,
            _: &str,
            _: &str,
            _: Option<Range<u64>>,
        ) -> Result<Option<(Described, Download)>> {
            unreachable!()
        }

        async fn write(
            &self,
            _: &str,
            _: &str,
            _: &Write,
            _: Option<(u64, BodyPieces)>,
        ) -> Result<String> {
            unreachable!()
        }

        async fn features(&self, _: &str) -> Result<Vec<crate::Obstacle>> {
            unreachable!()
        }

        async fn has_upload(&self, _: &str, _: &str, _: &str) -> Result<bool> {
            unreachable!()
        }

        async fn open_uploads(&self, _: &str) -> Result<Vec<String>> {
            unreachable!()
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_listing_has_no_gap_in_either_order_and_fails_only_in_the_wrong_one() {
        for (is_by_folder, page_entries) in (1..=10).flat_map(|it| [(false, it), (true, it)]) {
            let legacy = Legacy::new(Arc::new(Server { is_by_folder, page_entries }));
            for (prefix, delimiter) in [("", ""), ("", "/"), ("a", ""), ("a/", "/"), ("", "-")] {
                for after in KEYS.into_iter().chain(["", "a", "a-", "a/", "a-2/", "a/b-"]) {
                    let selection = Selection { prefix, delimiter, after };
                    let mut wanted = entries(selection).into_iter().filter(|it| *it > after);
                    let mut listing = legacy.entries("bucket", selection, 1);
                    loop {
                        let next: Result<Option<Listed<Object>>> = listing.try_next().await;
                        let Ok(next) = next.inspect_err(|it| assert!(is_by_folder, "{it}")) else {
                            break;
                        };
                        let name = next.map(|it| it.name);
                        assert_eq!(
                            name.as_deref(),
                            wanted.next(),
                            "{selection:?} by {page_entries}"
                        );
                        if name.is_none() {
                            break;
                        }
                    }
                }
            }
        }
    }
}
