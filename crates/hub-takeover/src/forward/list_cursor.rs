//! Where a listing has stopped in the legacy hub's list, which may change before it goes on.
//!
//! Nothing is assumed of the hub's order, so a place is known only by the repositories on both sides
//! of it. One alone is not enough, since a loop that cleans up deletes all that it has been shown.
//! Nor need they stay in their page: if the hub pages by offset, a deletion moves all later pages.

use serde::{Deserialize, Serialize};
use tessera_catalog::Error as CatalogError;
use tessera_chunking::Sha256;
use tessera_hub::Result;
use tessera_legacy::{Cursor, Repository};

use super::repository_pages::{LegacyList, LegacyPage};

/// How many repositories are remembered on each side. They must fit in a URL.
const NEIGHBOURS: usize = 16;

/// Part of a hash of a repository's `_id`. A cursor can be read, and its neighbours may be private.
type Mark = [u8; 6];

#[derive(Serialize, Deserialize)]
pub(super) struct ListCursor {
    /// The nearest come first in both.
    behind: Vec<Mark>,
    ahead: Vec<Mark>,
    if_all_are_gone: Option<Resume>,
}

/// Where a listing goes on.
#[derive(Clone, Serialize, Deserialize)]
enum Resume {
    /// In the same page, after this many repositories.
    After(usize),
    /// At the page that used to follow it, if one did.
    AtPage(Option<Cursor>),
}

#[tessera_runtime::boxed]
impl ListCursor {
    /// Whether the place after the first `passed` repositories has neighbours in the next page.
    pub(super) fn reaches_beyond(page: &LegacyPage, passed: usize) -> bool {
        page.next.is_some() && page.repositories.len() - passed < NEIGHBOURS
    }

    /// The place after the first `passed` repositories of a page. `following` is the next page, if
    /// nothing lies between the two.
    pub(super) fn new(page: &LegacyPage, passed: usize, following: Option<&LegacyPage>) -> Self {
        let (behind, ahead) = page.repositories.split_at(passed);
        let ahead = ahead.iter().chain(following.iter().flat_map(|it| &it.repositories));
        let reaches_the_start = page.cursor.is_none() && behind.len() <= NEIGHBOURS;
        let reaches_the_end =
            following.unwrap_or(page).next.is_none() && ahead.clone().count() <= NEIGHBOURS;
        Self {
            behind: behind.iter().rev().take(NEIGHBOURS).map(mark).collect(),
            ahead: ahead.take(NEIGHBOURS).map(mark).collect(),
            if_all_are_gone: match reaches_the_start {
                true => Some(Resume::After(0)),
                false => reaches_the_end.then_some(Resume::AtPage(None)),
            },
        }
    }

    /// The page that has this place now, and how many of its repositories lie before it. `page` is
    /// what the hub now gives for the one that had it. `None` if too much has been deleted to tell.
    pub(super) async fn find(
        &self,
        list: &LegacyList<'_>,
        page: LegacyPage,
    ) -> Result<Option<(LegacyPage, usize)>> {
        if let Some(passed) = self.find_in(&page) {
            return Ok(Some((page, passed)));
        }
        if let Some(found) = self.search(list).await? {
            return Ok(Some(found));
        }
        Ok(match self.if_all_are_gone.clone() {
            Some(Resume::After(passed)) => Some((page, passed)),
            Some(Resume::AtPage(None)) => Some((LegacyPage::default(), 0)),
            Some(Resume::AtPage(next)) => Some((list.read(next).await?, 0)),
            None => None,
        })
    }

    /// A far neighbour at the edge of a page is no guide, since nearer ones may lie beyond that edge.
    fn find_in(&self, page: &LegacyPage) -> Option<usize> {
        if let Some((distance, at)) = nearest(&self.behind, page) {
            let is_at_edge = at + 1 == page.repositories.len() && page.next.is_some();
            return (distance == 0 || !is_at_edge).then_some(at + 1);
        }
        let (distance, at) = nearest(&self.ahead, page)?;
        let is_at_edge = at == 0 && page.cursor.is_some();
        (distance == 0 || !is_at_edge).then_some(at)
    }

    /// Looks through the list from its start. A search by name costs the hub as much.
    async fn search(&self, list: &LegacyList<'_>) -> Result<Option<(LegacyPage, usize)>> {
        let (mut page, mut found) = (list.read(None).await?, None);
        loop {
            if let Some((_, at)) = nearest(&self.ahead, &page) {
                return Ok(Some((page, at)));
            }
            match nearest(&self.behind, &page) {
                Some((_, at)) => found = Some((page.clone(), at + 1)),
                None if found.is_some() && !page.repositories.is_empty() => return Ok(found),
                None => {}
            }
            if page.next.is_none() {
                return Ok(found);
            }
            page = list.following(&page).await?.ok_or(CatalogError::Contended)?;
        }
    }
}

/// Of the neighbours on one side that a page has, the nearest's distance and its place in the page.
fn nearest(side: &[Mark], page: &LegacyPage) -> Option<(usize, usize)> {
    let marks: Vec<_> = page.repositories.iter().map(mark).collect();
    let place_of = |wanted| marks.iter().position(|mark| mark == wanted);
    side.iter().enumerate().find_map(|(distance, it)| Some((distance, place_of(it)?)))
}

fn mark(repository: &Repository) -> Mark {
    *Sha256::of(repository.id.as_bytes()).0.first_chunk().expect("a hash is longer than a mark")
}
