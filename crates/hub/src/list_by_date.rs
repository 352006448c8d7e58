//! Lists repositories by date, or by a search. No index has either.
//!
//! Among few repositories, or one owner's, each page looks through all of them. Among many, it looks through
//! those of the owners that come first in the [directory](crate::directory), and those of the caller.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use tessera_accounts::Caller;
use tessera_catalog::{Error as CatalogError, RepositoryName};
use tessera_chunking::Hash;
use tessera_runtime::{Timestamp, background};

use crate::directory::READ_AT_ONCE;
use crate::{Error, Filter, Hub, Page, Result, Summary};

const OWNERS_AT_ONCE: usize = 8;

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

/// A rank, and `OWNER/NAME`.
type Place = (u64, String);

/// Without an order, each owner's repositories stay together. `None` if the legacy hub did not give the date.
fn rank(
    order: Option<Order>,
    name: &RepositoryName,
    [created, modified]: [Timestamp; 2],
) -> Option<u64> {
    let Some(Order { by, newest_first }) = order else {
        return Some(Hash::of_chunk(name.owner().as_bytes()).last_word());
    };
    let date = match by {
        SortBy::Created => created,
        SortBy::Modified => modified,
    };
    (date != Timestamp(0)).then_some(if newest_first { u64::MAX - date.0 } else { date.0 })
}

/// What one page is to show.
struct Wanted<'a> {
    caller: &'a Caller,
    order: Option<Order>,
    after: Option<Place>,
    limit: usize,
}

impl Wanted<'_> {
    /// One more than the limit is kept, which shows that there is another page.
    fn cut(&self, first: &mut BTreeMap<Place, Summary>) {
        while first.len() > self.limit + 1 {
            first.pop_last();
        }
    }
}

#[tessera_runtime::boxed]
impl Hub {
    /// Like [`Self::list_repositories`], in this order if one is given.
    pub async fn list_in_order(
        &self,
        caller: &Caller,
        (filter, order): (&Filter, Option<Order>),
        cursor: Option<&str>,
        limit: usize,
    ) -> Result<Page<Summary>> {
        // A listing that is held for a token's trials must take them over if their node has died.
        let caller = &match caller.token().is_some_and(|it| it.untried().is_some()) {
            true => self.after_trials(self.as_of_now(caller).await?).await?,
            false => caller.clone(),
        };
        let parse = |cursor: &str| {
            let (rank, name) = cursor.split_once(':')?;
            Some((rank.parse().ok()?, name.to_owned()))
        };
        let after = cursor.and_then(parse);
        let is_of_another_order = cursor.is_some() && after.is_none();
        let is_narrow = filter.owner.is_some() || order.is_none() && filter.search.is_empty();
        let directory = match is_narrow || is_of_another_order {
            true => None,
            false => self.directory(filter.kind).await?,
        };
        if order.is_none() && after.is_none() && directory.is_none() {
            return self.list_repositories(caller, filter, cursor, limit).await;
        } else if is_of_another_order {
            return Err(CatalogError::InvalidCursor.into());
        }
        let wanted = Wanted { caller, order, after, limit };
        let first = match directory {
            None => self.first_of(filter.clone(), &wanted).await?,
            Some(directory) => {
                let (search, sees_private) = (filter.clone(), !caller.is_anonymous());
                let lowest = wanted.after.as_ref().map_or(0, |(rank, _)| *rank);
                let (parts, mut likely) = (directory.clone(), Vec::new());
                let likely = background(move || {
                    let numbered = parts.iter().enumerate().flat_map(|(part, entries)| {
                        entries.iter().enumerate().map(move |(at, it)| ((part, at), it))
                    });
                    for (number, it) in numbered {
                        let rank = rank(order, &it.name, [it.created_at, it.modified_at]);
                        let rank = rank.unwrap_or(lowest);
                        if rank >= lowest && (sees_private || !it.private) && search.finds(&it.name)
                        {
                            likely.push((rank, number));
                        }
                    }
                    likely.sort_unstable();
                    likely
                });
                let owner = |(rank, (part, at)): (_, (usize, usize))| {
                    (rank, directory[part][at].name.owner())
                };
                let own = (!caller.is_anonymous()).then(|| (0, caller.name()));
                let owners =
                    Vec::from_iter(own.into_iter().chain(likely.await.into_iter().map(owner)));
                self.first_of_owners(owners, filter, &wanted).await?
            }
        };
        let last_shown = first.keys().nth(limit - 1).filter(|_| first.len() > limit);
        let next = last_shown.map(|(rank, name)| format!("{rank}:{name}"));
        Ok(Page { items: first.into_values().take(limit).collect(), next })
    }

    /// Each of the `owners` comes with the rank of one of its repositories, and those rise.
    async fn first_of_owners(
        &self,
        owners: Vec<(u64, &str)>,
        filter: &Filter,
        wanted: &Wanted<'_>,
    ) -> Result<BTreeMap<Place, Summary>> {
        let (mut first, mut seen) = (BTreeMap::<Place, _>::new(), BTreeSet::new());
        let mut owners = owners.into_iter();
        loop {
            let last = first.keys().nth(wanted.limit).map_or(u64::MAX, |(rank, _)| *rank);
            let mut lists = Vec::new();
            while lists.len() < OWNERS_AT_ONCE
                && let Some((_, owner)) = owners.next().filter(|(rank, _)| *rank <= last)
            {
                if seen.insert(owner) {
                    let theirs = Filter { owner: Some(owner.to_owned()), ..filter.clone() };
                    lists.push(self.first_of(theirs, wanted));
                }
            }
            if lists.is_empty() {
                return Ok(first);
            }
            first.extend(try_join_all(lists).await?.into_iter().flatten());
            wanted.cut(&mut first);
        }
    }

    async fn first_of(
        &self,
        filter: Filter,
        wanted: &Wanted<'_>,
    ) -> Result<BTreeMap<Place, Summary>> {
        let (mut first, mut from) = (BTreeMap::new(), None);
        loop {
            let page = self
                .list_repositories(wanted.caller, &filter, from.as_deref(), READ_AT_ONCE)
                .await?;
            for it in page.items {
                let rank = rank(wanted.order, &it.name, [it.created_at, it.modified_at]);
                // Once it has switched, no date will come, so it goes last.
                let rank = rank.or(it.disabled.map(|_| u64::MAX));
                let rank = rank.ok_or_else(|| Error::NotYetSwitched(it.name.clone()))?;
                let place = (rank, it.name.owner_and_name());
                if Some(&place) > wanted.after.as_ref() {
                    first.insert(place, it);
                }
            }
            wanted.cut(&mut first);
            from = page.next;
            if from.is_none() {
                return Ok(first);
            }
        }
    }
}
