//! Reaches a page deep in a history without fetching every page before it.
//!
//! The hub pages history by offset, but hubs spell the offset differently: some count commits and
//! some count pages, from zero or from one. The links of the first two pages show which, and the
//! link to any later page follows from them. If they show no such pattern, every page is fetched.

use tessera_catalog::RepositoryName;

use super::urls::with_revision;
use super::{HttpHub, wire};
use crate::{Commit, Credential, Cursor, Page, Result};

const LARGEST_PAGE: usize = 1000;

#[tessera_runtime::boxed]
impl HttpHub {
    pub(super) async fn commit_page(
        &self,
        credential: &Credential,
        repository: &RepositoryName,
        revision: &str,
        limit: usize,
        cursor: Option<Cursor>,
    ) -> Result<Page<Commit>> {
        let (url, limit) =
            (with_revision(self.api(repository, &["commits"]), revision)?, limit.to_string());
        let first = (url, &[("limit", &*limit)][..]);
        self.page(credential, first, cursor, |commit: wire::Commit| commit.try_into()).await
    }

    pub(super) async fn seek_in_history(
        &self,
        credential: &Credential,
        repository: &RepositoryName,
        revision: &str,
        mut skip: usize,
        limit: usize,
    ) -> Result<Page<Commit>> {
        let limit = skip.saturating_add(limit).min(LARGEST_PAGE);
        let fetch = |cursor| self.commit_page(credential, repository, revision, limit, cursor);
        let (mut page, mut previous) = (fetch(None).await?, None);
        while skip >= page.items.len()
            && let Some(mut next) = page.next
        {
            let items = page.items.len();
            skip -= items;
            if let Some((earlier, earlier_items)) = previous.replace((next.clone(), items))
                && earlier_items == items
                && let Some(later) = pages_further(&earlier, &next, items, skip / items.max(1))
            {
                (next, skip) = (later, skip % items);
            }
            page = fetch(Some(next)).await?;
        }
        page.items.drain(..skip.min(page.items.len()));
        Ok(page)
    }
}

/// The cursor that lies `pages` beyond `second`, given those of two pages in a row of `items` each.
fn pages_further(first: &Cursor, second: &Cursor, items: usize, pages: usize) -> Option<Cursor> {
    let ((path, first), (same_path, second)) =
        (first.0.split_once('?')?, second.0.split_once('?')?);
    let first: Vec<_> = first.split('&').collect();
    let mut query: Vec<_> = second.split('&').map(str::to_owned).collect();
    let changed: Vec<_> = (0..query.len()).filter(|at| !first.contains(&&*query[*at])).collect();
    let [at] = changed[..] else { return None };
    let (key, value) = query[at].split_once('=')?;
    let earlier = first.iter().find_map(|pair| pair.strip_prefix(key)?.strip_prefix('='))?;
    let value: usize = value.parse().ok()?;
    let step = value.checked_sub(earlier.parse().ok()?)?;
    if path != same_path || items == 0 || (step != 1 && step != items) {
        return None;
    }
    query[at] = format!("{key}={}", value.checked_add(step.checked_mul(pages)?)?);
    Some(Cursor(format!("{path}?{}", query.join("&"))))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_link_is_worked_out_only_from_offsets_and_page_numbers() {
        for (first, second, later) in [
            ("/c?limit=50&offset=50", "/c?limit=50&offset=100", Some("/c?limit=50&offset=250")),
            ("/c?p=1&limit=50", "/c?limit=50&p=2", Some("/c?limit=50&p=5")),
            ("/c?page=2", "/c?page=3", Some("/c?page=6")),
            ("/c?cursor=abc", "/c?cursor=abd", None),
            ("/c?before=950", "/c?before=900", None),
            ("/c?since=1000", "/c?since=4600", None),
            ("/c?p=1&signature=a", "/c?p=2&signature=b", None),
        ] {
            let found = pages_further(&Cursor(first.into()), &Cursor(second.into()), 50, 3);
            assert_eq!(found.map(|cursor| cursor.0).as_deref(), later, "{second}");
        }
    }
}
