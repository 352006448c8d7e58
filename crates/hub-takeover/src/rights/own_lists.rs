//! Finds out which private repositories the legacy hub lists to a user's own token.
//!
//! A listing is made from the operator's, and a token's record cannot say what a guest or a limited token is shown.
//! The user's list is a part of the operator's, in the same order. So it is read only as far as the operator's page
//! reaches, and the next page begins from near there. A list that had to be read whole is remembered for a token
//! lifetime, or each page on which the user sees nothing would cost as much again.

use std::collections::HashSet;
use std::sync::Arc;

use quick_cache::sync::Cache;
use tessera_accounts::TokenId;
use tessera_catalog::Kind;
use tessera_hub::Filter;
use tessera_legacy::{Credential, Cursor, Error as LegacyError, Listed, Repository};
use tokio::time::Instant;

use super::TokenRights;
use crate::rights::new_tokens::id_of;
use crate::{CACHED_ITEMS, Result};

const WHOLE_LISTS: usize = 1024;

/// A token's list of one kind, and perhaps of one owner.
type List = (TokenId, Kind, Option<String>);

/// What spares requests for each token's list.
pub(crate) struct Bookmarks {
    /// A page that lay before the last one that was asked about.
    pages: Cache<List, Cursor>,
    /// The ids of all its private repositories, and when they were read.
    private: Cache<List, (Arc<HashSet<String>>, Instant)>,
}

impl Default for Bookmarks {
    fn default() -> Self {
        Self { pages: Cache::new(CACHED_ITEMS), private: Cache::new(WHOLE_LISTS) }
    }
}

/// What a user's list has in common with one page of the operator's.
#[derive(Default)]
struct Overlap {
    ids: HashSet<String>,
    /// The last of the user's pages that began before it. `None` if the reading began too late to tell.
    before: Option<Option<Cursor>>,
    /// The ids of all the user's private repositories, if the whole list was read and has several pages.
    private: Option<HashSet<String>>,
}

#[tessera_runtime::boxed]
impl TokenRights {
    /// The ids of those on the operator's `page` that the hub lists to this token.
    pub(crate) async fn listed_to(
        &self,
        secret: &str,
        filter: &Filter,
        page: &[Repository],
        is_first_page: bool,
    ) -> Result<HashSet<String>> {
        let (key, bookmarks) =
            ((id_of(secret), filter.kind, filter.owner.clone()), &self.bookmarks.pages);
        if let Some((private, at)) = self.bookmarks.private.get(&key)
            && at.elapsed() < self.settings.token_lifetime
            && page.iter().all(|it| !private.contains(&it.id))
        {
            return Ok(HashSet::new());
        }
        let wanted = HashSet::from_iter(page.iter().map(|it| it.id.as_str()));
        let user = Credential::User(secret.to_owned());
        let mut found = Overlap::default();
        if let Some(bookmark) = bookmarks.get(&key).filter(|_| !is_first_page) {
            found = self.overlap(&user, filter, &wanted, Some(bookmark)).await?;
        }
        if found.ids.is_empty() || found.before.is_none() {
            found = self.overlap(&user, filter, &wanted, None).await?;
        }
        if let Some(private) = found.private {
            self.bookmarks.private.insert(key.clone(), (private.into(), Instant::now()));
        }
        if let Some(cursor) = found.before.flatten().filter(|_| !found.ids.is_empty()) {
            bookmarks.insert(key, cursor);
        }
        Ok(found.ids)
    }

    async fn overlap(
        &self,
        user: &Credential,
        filter: &Filter,
        wanted: &HashSet<&str>,
        mut cursor: Option<Cursor>,
    ) -> Result<Overlap> {
        let mut found = Overlap::default();
        let (is_from_the_start, mut private) = (cursor.is_none(), HashSet::new());
        loop {
            let (owner, is_first) = (filter.owner.as_deref(), cursor.is_none());
            let page = match self.legacy.listed_to(user, filter.kind, owner, cursor.clone()).await {
                // A limited token may list nothing, and a bookmark may have lapsed.
                Err(LegacyError::Refused(_)) if is_first || found.before.is_none() => {
                    return Ok(Overlap::default());
                }
                page => page?,
            };
            let listed = page.items.iter().filter_map(Listed::repository);
            private.extend(listed.filter(|it| it.private).map(|it| it.id.clone()));
            let ids =
                Vec::from_iter(page.items.iter().filter_map(Listed::repository).map(|it| &it.id));
            let is_outside = |id: &&String| !wanted.contains(id.as_str());
            if found.ids.is_empty() && ids.first().is_some_and(is_outside) {
                found.before = Some(cursor);
            }
            found.ids.extend(ids.iter().filter(|it| !is_outside(it)).map(|it| (*it).clone()));
            let has_passed = !found.ids.is_empty() && ids.last().is_some_and(is_outside);
            cursor = page.next;
            if has_passed || cursor.is_none() {
                found.private =
                    (is_from_the_start && !is_first && cursor.is_none()).then_some(private);
                return Ok(found);
            }
        }
    }
}
