//! Lists repositories while the legacy hub may still have some of its own: first its list, corrected by our
//! own records, and then those that were created here.
//!
//! A cursor holds one of the legacy hub's, which is followed in the operator's name. So it is signed.

use std::collections::HashSet;

use serde::{Deserialize, Serialize};
use tessera_accounts::{Access, Caller, Origin};
use tessera_catalog::{Error as CatalogError, RepositoryName};
use tessera_hub::upstream::origin_of;
use tessera_hub::{Error, Filter, Hub, Page, Result, Summary};
use tessera_legacy as legacy;
use tessera_runtime::Timestamp;

use super::Forwarding;
use super::list_cursor::ListCursor;
use super::reads::summarise;
use super::repository_pages::{LegacyList, LegacyPage};
use crate::Migration;

const PURPOSE: &str = "listing";
/// No name, and so no local cursor, starts with this.
const MARK: char = '~';

#[derive(Serialize, Deserialize)]
enum Place {
    /// In this page of the legacy hub's list.
    There { page: Option<legacy::Cursor>, after: After },
    /// Among those born here, at this local cursor.
    Here(Option<String>),
}

/// How much of a page has been shown.
#[derive(Default, Serialize, Deserialize)]
struct After {
    /// Never written. It keeps its place, and a cursor that has nothing else is refused.
    last: Option<(RepositoryName, Timestamp)>,
    bookmark: Option<ListCursor>,
}

impl After {
    /// The page that has this place now, and how many of its repositories lie before it.
    async fn find(
        &self,
        list: &LegacyList<'_>,
        cursor: Option<legacy::Cursor>,
    ) -> Result<Option<(LegacyPage, usize)>> {
        let page = list.read(cursor).await?;
        match &self.bookmark {
            Some(bookmark) => bookmark.find(list, page).await,
            None if self.last.is_some() => Ok(None),
            None => Ok(Some((page, 0))),
        }
    }
}

/// The private repositories of one page that a token's record lets it read, and that the hub does not list to it.
/// The token may have a limit that no trial has met, or that list may be stale.
#[derive(Default)]
struct Omissions {
    asked: usize,
    was_refused: bool,
}

impl Omissions {
    /// So many are put to the hub. If it allows them all, its lists say nothing of rights.
    const SAMPLES: usize = 8;

    async fn may_be_read(
        &mut self,
        hub: &Hub,
        caller: &Caller,
        name: &RepositoryName,
    ) -> Result<bool> {
        if !self.was_refused && self.asked < Self::SAMPLES {
            self.asked += 1;
            self.was_refused = !is_open_to(hub, caller, name).await?;
        }
        Ok(!self.was_refused)
    }
}

async fn is_open_to(hub: &Hub, caller: &Caller, name: &RepositoryName) -> Result<bool> {
    match hub.open(caller, name, Access::Read).await {
        Err(refusal) if refusal.is_refusal() => Ok(false),
        opened => opened.map(|_| true),
    }
}

#[tessera_runtime::boxed]
impl Forwarding {
    /// `None` if the catalog's own list is the one to give.
    pub(crate) async fn list_both(
        &self,
        hub: &Hub,
        caller: &Caller,
        filter: &Filter,
        cursor: Option<&str>,
        limit: usize,
    ) -> Result<Option<Page<Summary>>> {
        let mut place = match cursor.map(|cursor| cursor.strip_prefix(MARK)) {
            Some(Some(signed)) => {
                self.signer.verify(PURPOSE, signed).map_err(|_| CatalogError::InvalidCursor)?
            }
            None if !self.migration.orders.is_verified().await.map_err(crate::Error::from)? => {
                Place::There { page: None, after: After::default() }
            }
            Some(None) | None => return Ok(None),
        };
        let mut items = Vec::new();
        while items.len() < limit {
            place = match place {
                Place::There { page, after } => {
                    let list = LegacyList { migration: &self.migration, filter };
                    let listed =
                        self.list_there(hub, &list, caller, (page, after), limit, &mut items);
                    unless_turned_off(list.migration, Box::pin(listed)).await?
                }
                Place::Here(cursor) => {
                    let born_here =
                        |found: &tessera_catalog::Repository| found.authority.legacy_id().is_none();
                    let page = hub
                        .list_here(
                            caller,
                            filter,
                            born_here,
                            cursor.as_deref(),
                            limit - items.len(),
                        )
                        .await?;
                    // One may have been deleted there, and born here, since it was listed.
                    let born: HashSet<_> = page.items.iter().map(|it| &it.name).collect();
                    items.retain(|it: &Summary| !born.contains(&it.name));
                    items.extend(page.items);
                    let Some(next) = page.next else { return Ok(Some(Page { items, next: None })) };
                    Place::Here(Some(next))
                }
            };
        }
        let signed =
            self.signer.sign(PURPOSE, &place, Timestamp::now() + self.settings.url_lifetime);
        Ok(Some(Page { items, next: Some(format!("{MARK}{signed}")) }))
    }

    /// Adds what the legacy hub has to show, up to `limit` in all, and says where to go on.
    async fn list_there(
        &self,
        hub: &Hub,
        list: &LegacyList<'_>,
        caller: &Caller,
        (cursor, after): (Option<legacy::Cursor>, After),
        limit: usize,
        items: &mut Vec<Summary>,
    ) -> Result<Place> {
        let found = after.find(list, cursor).await?;
        let (mut page, mut passed) = found.ok_or(CatalogError::InvalidCursor)?;
        loop {
            let rest = (&page, passed);
            if let Some(last) = self.add_listed(hub, list, caller, rest, limit, items).await? {
                let passed = page.repositories.iter().take_while(|it| it.name != last).count() + 1;
                let following = match ListCursor::reaches_beyond(&page, passed) {
                    true => list.following(&page).await?,
                    false => None,
                };
                let bookmark = Some(ListCursor::new(&page, passed, following.as_ref()));
                let after = After { last: None, bookmark };
                return Ok(Place::There { page: page.cursor, after });
            }
            if page.next.is_none() {
                return Ok(Place::Here(None));
            }
            (page, passed) = match list.following(&page).await? {
                Some(following) => (following, 0),
                None => {
                    let end = ListCursor::new(&page, page.repositories.len(), None);
                    let found = end.find(list, list.read(page.cursor).await?).await?;
                    found.ok_or(CatalogError::Contended)?
                }
            };
        }
    }

    /// Adds those of a page, after the `passed`, that are to be shown. Returns the last, if it has reached the `limit`.
    async fn add_listed(
        &self,
        hub: &Hub,
        list: &LegacyList<'_>,
        caller: &Caller,
        (page, passed): (&LegacyPage, usize),
        limit: usize,
        items: &mut Vec<Summary>,
    ) -> Result<Option<RepositoryName>> {
        let theirs = page.repositories[passed..].iter().filter(|it| list.filter.finds(&it.name));
        let (theirs, mut own_list) = (Vec::from_iter(theirs.cloned()), None);
        let mut omissions = Omissions::default();

        // The records are read after the list, as the forwarding rule requires.
        let records = list.migration.rule.records_after_listing(&theirs).await?;
        for (theirs, record) in theirs.into_iter().zip(records) {
            let (last, is_private_there) = (theirs.name.clone(), theirs.private);
            let mut summary = summarise(theirs);
            let same = record.as_ref();
            let same = same.filter(|ours| ours.authority.legacy_id() == Some(&summary.incarnation));
            let is_gated = summary.gated == Some(true) || same.is_some_and(|ours| ours.gated);
            summary.gated = is_gated.then_some(true);
            summary.private |= self.catalog.is_kept_private(&summary.incarnation);
            let origin = same.map_or(Origin::Legacy, |ours| origin_of(ours));
            let switched = record.filter(|ours| ours.authority.is_switched());
            if let Some(ours) = &switched {
                if ours.deleted || ours.authority.legacy_id() != Some(&summary.incarnation) {
                    continue;
                }
                let head = self.catalog.default_heads(&[ours.id]).await?.pop().flatten();
                if head.is_none() && self.catalog.find(ours.id).await?.is_none() {
                    continue;
                }
                (summary.private, summary.gated) = (ours.private, Some(ours.gated));
                summary.commit = head.map(|head| head.commit);
                if let Some(head) = head {
                    summary.modified_at = head.credible_date().unwrap_or(ours.created_at);
                }
            }
            let mut is_shown = !summary.private
                || hub.may_list(caller, &summary.name, origin, switched.as_ref()).await?;
            // While it is on, the hub decides what its own tokens see.
            let is_for_the_hub = match &switched {
                Some(ours) => ours.private && hub.may_appeal(caller, ours),
                None => caller.relies_on_legacy_hub(Access::Read, &last.to_string(), origin),
            };
            if is_private_there
                && is_for_the_hub
                && let Some(secret) = caller.secret()
            {
                if own_list.is_none() {
                    let (rights, is_first) = (&list.migration.rights, page.cursor.is_none());
                    let listed =
                        rights.listed_to(secret, list.filter, &page.repositories, is_first);
                    own_list = Some(listed.await?);
                }
                let is_listed =
                    own_list.as_ref().is_some_and(|it| it.contains(&summary.incarnation));
                is_shown = match (is_listed, is_shown) {
                    (true, false) if switched.is_some() => is_open_to(hub, caller, &last).await?,
                    (false, true) => omissions.may_be_read(hub, caller, &last).await?,
                    _ => is_listed,
                };
            }
            if is_shown {
                items.push(summary);
                if items.len() == limit {
                    return Ok(Some(last));
                }
            }
        }
        Ok(None)
    }
}

/// Only the legacy hub knows its order, so no waiting brings the rest of its list once it is off.
async fn unless_turned_off(
    migration: &Migration,
    listed: impl Future<Output = Result<Place>>,
) -> Result<Place> {
    let asked = async {
        match listed.await {
            Err(Error::Legacy(failure)) => Err(failure.into()),
            listed => Ok(listed),
        }
    };
    migration.availability.unless_silent(asked).await?.ok_or(CatalogError::InvalidCursor)?
}
