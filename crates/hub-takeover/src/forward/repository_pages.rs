//! Reads the legacy hub's list of repositories, so that none falls between two pages unnoticed.

use tessera_hub::{Filter, Result};
use tessera_legacy::{Cursor, Listed, Repository};

use crate::Migration;

/// The list of one kind, and perhaps of one owner.
pub(super) struct LegacyList<'a> {
    pub(super) migration: &'a Migration,
    pub(super) filter: &'a Filter,
}

/// One page of it, without the names that Tessera cannot serve.
#[derive(Clone, Default)]
pub(super) struct LegacyPage {
    /// `None` for the first.
    pub(super) cursor: Option<Cursor>,
    pub(super) repositories: Vec<Repository>,
    pub(super) next: Option<Cursor>,
}

#[tessera_runtime::boxed]
impl LegacyList<'_> {
    pub(super) async fn read(&self, cursor: Option<Cursor>) -> Result<LegacyPage> {
        let Filter { kind, owner, .. } = self.filter;
        let page =
            self.migration.lookups.list_page(*kind, owner.as_deref(), cursor.clone()).await?;
        let repositories = page.items.iter().filter_map(Listed::repository).cloned().collect();
        Ok(LegacyPage { cursor, repositories, next: page.next })
    }

    /// The page after this one, which must have one. `None` if this one no longer ends where it
    /// did, since repositories may then have moved into it from the next.
    pub(super) async fn following(&self, page: &LegacyPage) -> Result<Option<LegacyPage>> {
        let next = self.read(page.next.clone()).await?;
        let again = self.read(page.cursor.clone()).await?;
        let end = |page: &LegacyPage| page.repositories.last().map(|last| last.id.clone());
        Ok((end(&again) == end(page)).then_some(next))
    }
}
