//! Lists repositories by date. No index has that order, so each page looks through all of them.

use std::collections::BTreeMap;

use tessera_accounts::Caller;
use tessera_catalog::Error as CatalogError;
use tessera_runtime::Timestamp;

use crate::{Error, Filter, Hub, Page, Result, Summary};

const READ_AT_ONCE: usize = 1000;

/// The date that decides a repository's place.
#[derive(Clone, Copy, Debug)]
pub enum SortBy {
    /// When it was made.
    Created,
    /// That of its default branch's head.
    Modified,
}

/// How a listing is sorted. Repositories of the same date go by name.
#[derive(Clone, Copy, Debug)]
pub struct Order {
    /// Which date.
    pub by: SortBy,
    /// Whether later dates come before earlier ones.
    pub newest_first: bool,
}

impl Order {
    fn place_of(self, repository: &Summary) -> Result<(u64, String)> {
        let date = match self.by {
            SortBy::Created => repository.created_at,
            SortBy::Modified => repository.modified_at,
        };
        if date == Timestamp(0) {
            // The legacy hub did not give it.
            return Err(Error::NotYetSwitched(repository.name.clone()));
        }
        let rank = if self.newest_first { u64::MAX - date.0 } else { date.0 };
        Ok((rank, repository.name.owner_and_name()))
    }
}

#[tessera_runtime::boxed]
impl Hub {
    /// Like [`Self::list_repositories`], in this order. A cursor is the last place that was shown.
    pub async fn list_sorted(
        &self,
        caller: &Caller,
        (filter, order): (&Filter, Order),
        cursor: Option<&str>,
        limit: usize,
    ) -> Result<Page<Summary>> {
        let parse = |cursor: &str| {
            let (rank, name) = cursor.split_once(':')?;
            Some((rank.parse().ok()?, name.to_owned()))
        };
        let after = cursor.map(|it| parse(it).ok_or(CatalogError::InvalidCursor)).transpose()?;
        let (mut first, mut from) = (BTreeMap::new(), None);
        loop {
            let page =
                self.list_repositories(caller, filter, from.as_deref(), READ_AT_ONCE).await?;
            for repository in page.items {
                let place = order.place_of(&repository)?;
                if Some(&place) > after.as_ref() {
                    first.insert(place, repository);
                }
                if first.len() > limit + 1 {
                    first.pop_last();
                }
            }
            from = page.next;
            if from.is_none() {
                break;
            }
        }
        let last_shown = first.keys().nth(limit - 1).filter(|_| first.len() > limit);
        let next = last_shown.map(|(rank, name)| format!("{rank}:{name}"));
        Ok(Page { items: first.into_values().take(limit).collect(), next })
    }
}
