//! Finds out which private repositories the legacy hub lists to a user's own token.
//!
//! A listing is made from the operator's, and a token's record cannot say what a guest or a limited token is shown.
//! The user's list is a part of the operator's, in the same order. So it is read only as far as the operator's page
//! reaches, and the next page begins from near there.

use std::collections::HashSet;

use quick_cache::sync::Cache;
use tessera_accounts::TokenId;
use tessera_catalog::Kind;
use tessera_hub::Filter;
use tessera_legacy::{Credential, Cursor, Error as LegacyError, Listed, Repository};

use super::TokenRights;
use crate::rights::new_tokens::id_of;
use crate::{CACHED_ITEMS, Result};

/// For each token's list, a page that lay before the last one that was asked about. It only spares requests.
pub(crate) struct Bookmarks(Cache<(TokenId, Kind, Option<String>), Cursor>);

impl Default for Bookmarks {
    fn default() -> Self {
        Self(Cache::new(CACHED_ITEMS))
    }
}

/// What a user's list has in common with one page of the operator's.
#[derive(Default)]
struct Overlap {
    ids: HashSet<String>,
    /// The last of the user's pages that began before it. `None` if the reading began too late to tell.
    before: Option<Option<Cursor>>,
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
            ((id_of(secret), filter.kind, filter.owner.clone()), &self.bookmarks.0);
        let wanted = HashSet::from_iter(page.iter().map(|it| it.id.as_str()));
        let user = Credential::User(secret.to_owned());
        let mut found = Overlap::default();
        if let Some(bookmark) = bookmarks.get(&key).filter(|_| !is_first_page) {
            found = self.overlap(&user, filter, &wanted, Some(bookmark)).await?;
        }
        if found.ids.is_empty() || found.before.is_none() {
            found = self.overlap(&user, filter, &wanted, None).await?;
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
        loop {
            let (owner, is_first) = (filter.owner.as_deref(), cursor.is_none());
            let page = match self.legacy.listed_to(user, filter.kind, owner, cursor.clone()).await {
                // A limited token may list nothing, and a bookmark may have lapsed.
                Err(LegacyError::Refused(_)) if is_first || found.before.is_none() => {
                    return Ok(Overlap::default());
                }
                page => page?,
            };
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
                return Ok(found);
            }
        }
    }
}
