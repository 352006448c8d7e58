//! The requests that make up one listing of the legacy bucket (`journal/bucket-takeover.md`).
//!
//! Told to go on after `ckpt/5`, MinIO walks `ckpt-old/` too, counts those keys towards its page, and
//! calls the short page the last. It does the same with a token that it has forgotten.
//!
//! Invariant (kept, fresh): no request has a slash between its prefix and its start. A listing that
//! took more than one request ends only when such requests have shown nothing after its last entry.
//! One that is out of order, or strays from its prefix, ends in an error.

use std::sync::Arc;

use tessera_keyspace::{Listed, Selection};
use tessera_runtime::fault;

use super::order::Addition;
use super::{Error, LegacyS3, Page, Result, patiently};

const FEWEST_ENTRIES: usize = 16;
pub(super) const MOST_ENTRIES: usize = 1000;

/// The keys that begin with `prefix` and sort after `after`.
#[derive(Debug, Default)]
struct Stretch {
    prefix: String,
    after: String,
    /// The server's own token for its next page.
    token: Option<String>,
    /// The last name that the server has shown in it.
    shown: String,
    has_given_entries: bool,
}

/// A listing that is under way.
pub(super) struct Cursor {
    server: Arc<dyn LegacyS3>,
    bucket: String,
    prefix: String,
    delimiter: String,
    /// Every entry up to this has been given out.
    last: String,
    /// What is still to be listed. The next is at the end.
    ahead: Vec<Stretch>,
    page_entries: usize,
}

#[tessera_runtime::boxed]
impl Cursor {
    /// About `wanted` entries are asked for at first.
    pub(super) fn new(
        (server, bucket): (Arc<dyn LegacyS3>, &str),
        selection: Selection<'_>,
        wanted: usize,
    ) -> Self {
        let [bucket, prefix, delimiter, last] =
            [bucket, selection.prefix, selection.delimiter, selection.after].map(str::to_owned);
        let page_entries = wanted.clamp(FEWEST_ENTRIES, MOST_ENTRIES);
        Self { server, bucket, prefix, delimiter, last, ahead: stretches(selection), page_entries }
    }

    /// The entries of one more request, which may be none, unless the listing has ended.
    pub(super) async fn next(&mut self) -> Result<Option<Vec<Listed>>> {
        let Some(mut stretch) = self.ahead.pop() else { return Ok(None) };
        let page = self.ask(&stretch).await?;
        let is_first_page = self.last.is_empty() && stretch.token.is_none();
        let whole = Selection { prefix: &self.prefix, delimiter: &self.delimiter, after: "" };
        let (mut entries, before) = (Vec::new(), self.last.clone());
        for entry in stretch.accept(page)? {
            let common = whole.common_prefix(&entry.name).map(str::to_owned);
            let entry = common.map_or(entry, |name| Listed { name, item: None });
            if entry.name > self.last {
                self.last.clone_from(&entry.name);
                entries.push(entry);
            }
        }
        let addition = Addition {
            server: &*self.server,
            bucket: &self.bucket,
            listing: Selection { after: &before, ..whole },
            asked: Selection { prefix: &stretch.prefix, after: &stretch.after, ..whole },
            entries: &entries,
            is_cut: stretch.token.is_some(),
        };
        addition.require_whole().await?;
        stretch.has_given_entries |= !entries.is_empty();
        let must_begin_anew = match stretch.token {
            // MinIO's tokens lead out of no large common prefix but a folder.
            Some(_) => self.delimiter != "/" && whole.common_prefix(&self.last).is_some(),
            None => !is_first_page && !fault::planted("BUG_LAST_PAGE_BELIEVED"),
        };
        if stretch.token.is_some() {
            self.page_entries = MOST_ENTRIES.min(2 * self.page_entries);
        }
        if must_begin_anew && stretch.has_given_entries {
            self.ahead = stretches(Selection { after: &self.last, ..whole });
        } else if stretch.token.is_some() {
            self.ahead.push(stretch);
        }
        Ok(Some(entries))
    }

    async fn ask(&self, Stretch { prefix, after, token, .. }: &Stretch) -> Result<Page> {
        let is_narrowed = *prefix != self.prefix;
        // The server looks for a delimiter only after the prefix that it is given.
        let may_be_cut = is_narrowed && self.delimiter.chars().count() > 1;
        let delimiter = if may_be_cut { "" } else { &self.delimiter };
        let selection = Selection { prefix, delimiter, after };
        let list = |selection, token| {
            patiently(move || self.server.list(&self.bucket, selection, token, self.page_entries))
        };
        let empty = Page { entries: Vec::new(), next: None };
        match list(selection, token.as_deref()).await {
            // MinIO takes a start such as `a//b`, but no prefix that none of its keys can have.
            Err(Error::Refused { status: 400, code })
                if is_narrowed && code.ends_with("InvalidObjectName") =>
            {
                Ok(empty)
            }
            // A refused write can have given such a folder a repository. But the start may be at fault.
            Err(error) if is_bad_name(&error) && prefix.ends_with('/') => {
                match list(Selection { prefix, ..Selection::default() }, None).await {
                    Err(again) if is_bad_name(&again) => Ok(empty),
                    alone => alone.and(Err(error)),
                }
            }
            page => page,
        }
    }
}

fn is_bad_name(error: &Error) -> bool {
    let codes = ["XMinioInvalidObjectName", "XMinioInvalidResourceName"];
    matches!(error, Error::Refused { status: 400, code } if codes.contains(&&**code))
}

impl Stretch {
    fn new(prefix: &str, after: &str) -> Self {
        Self { prefix: prefix.into(), after: after.into(), ..Self::default() }
    }

    /// Checks its next page, and moves past that.
    fn accept(&mut self, Page { mut entries, next }: Page) -> Result<Vec<Listed>> {
        // A common prefix may be shown again, on the page that goes on after it.
        entries.retain(|it| it.name > self.after && (it.item.is_some() || it.name != self.shown));
        for Listed { name, .. } in &entries {
            if *name <= self.shown || !name.starts_with(&self.prefix) {
                let needed = "Tessera needs keys in the order of their bytes";
                let what = format!("it lists {name:?} after {:?}, and {needed}", self.shown);
                return Err(Error::NoAnswer(what));
            }
            self.shown.clone_from(name);
        }
        if next.is_some() && next == self.token {
            return Err(Error::NoAnswer("its listing does not move on".into()));
        }
        self.token = next;
        Ok(entries)
    }
}

/// A selection as the rest of each folder that its start lies in, from the last keys to the first.
/// Neighbours may overlap, so a key that is not beyond the last one is to be passed over.
fn stretches(selection: Selection<'_>) -> Vec<Stretch> {
    let Selection { prefix, after, .. } = selection;
    // Some servers refuse a start that lies outside the prefix.
    if !after.starts_with(prefix) {
        return Vec::from_iter((after < prefix).then(|| Stretch::new(prefix, "")));
    }
    let common = selection.common_prefix(after);
    let (start, mut folder, mut stretches) = (common.unwrap_or(after), prefix, Vec::new());
    for (slash, _) in start.match_indices('/').filter(|(at, _)| *at >= prefix.len()) {
        // `0` follows `/`, so this is the first name beyond the inner folder. A start leaves itself out.
        let beyond = format!("{}0", &start[..slash]);
        stretches.extend([Stretch::new(folder, &beyond), Stretch::new(&beyond, "")]);
        folder = &start[..=slash];
    }
    match common {
        Some(common) if common == folder => {}
        Some(common) => stretches.push(Stretch::new(folder, &format!("{common}{}", char::MAX))),
        None => stretches.push(Stretch::new(folder, after)),
    }
    stretches
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every text of up to `length` letters, from those around the slash.
    fn texts(length: usize) -> Vec<String> {
        let shorter = length.checked_sub(1).map(texts).unwrap_or_default();
        let longer =
            "-/0a".chars().flat_map(|it| shorter.iter().map(move |end| format!("{it}{end}")));
        [String::new()].into_iter().chain(longer).collect()
    }

    #[test]
    fn stretches_hold_each_selected_key_in_order_and_begin_in_no_inner_folder() {
        let keys = &texts(4)[1..];
        for (prefix, delimiter) in
            [("", ""), ("", "/"), ("a", "-"), ("a/", "/"), ("", "/a"), ("", "0")]
        {
            for after in &texts(4) {
                let selection = Selection { prefix, delimiter, after };
                let selected = keys.iter().filter(|key| {
                    key.starts_with(prefix)
                        && selection.common_prefix(key).unwrap_or(key) > &**after
                });
                let stretches = stretches(selection);
                let held = stretches.iter().rev().flat_map(|Stretch { prefix, after, .. }| {
                    assert!(after.is_empty() || !after[prefix.len()..].contains('/'));
                    keys.iter().filter(move |key| key.starts_with(prefix) && *key > after)
                });
                let mut last = "";
                let held = held.filter(|&key| {
                    let is_new = key.as_str() > last;
                    last = last.max(key.as_str());
                    is_new
                });
                assert!(held.eq(selected), "{selection:?}: {stretches:?}");
            }
        }
    }
}
