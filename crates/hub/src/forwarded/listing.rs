//! Lists repositories while the legacy hub may still have some of its own: first its list, with
//! what we know better put right, and then those that were born here.
//!
//! A cursor holds one of the legacy hub's, which is followed in the operator's name. So it is signed.

use std::collections::HashSet;

use serde::{Deserialize, Serialize};
use tessera_accounts::{Access, Caller, Origin};
use tessera_catalog::{Error as CatalogError, RepositoryName};
use tessera_legacy::{self as legacy, Listed};
use tessera_runtime::Timestamp;

use super::Forwarding;
use super::reads::summarise;
use crate::access::origin_of;
use crate::{Filter, Hub, Page, Result, Summary};

const PURPOSE: &str = "listing";
/// No name, and so no local cursor, starts with this.
const MARK: char = '~';

#[derive(Serialize, Deserialize)]
enum Place {
    /// In this page of the legacy hub's list, past the last repository that was shown.
    There { page: Option<legacy::Cursor>, after: Option<(RepositoryName, Timestamp)> },
    /// Among those born here, at this local cursor.
    Here(Option<String>),
}

impl Hub {
    /// `None` if the catalog's own list is the one to give.
    pub(crate) async fn list_both(
        &self,
        caller: &Caller,
        filter: &Filter,
        cursor: Option<&str>,
        limit: usize,
    ) -> Result<Option<Page<Summary>>> {
        let Some(forwarding) = &self.forwarding else { return Ok(None) };
        let mut place = match cursor.map(|cursor| cursor.strip_prefix(MARK)) {
            Some(Some(signed)) => {
                self.signer.verify(PURPOSE, signed).map_err(|_| CatalogError::InvalidCursor)?
            }
            None if !forwarding.migration.is_verified().await? => {
                Place::There { page: None, after: None }
            }
            Some(None) | None => return Ok(None),
        };
        let mut items = Vec::new();
        while items.len() < limit {
            place = match place {
                Place::There { page, after } => {
                    self.list_there(forwarding, caller, filter, (page, after), limit, &mut items)
                        .await?
                }
                Place::Here(cursor) => {
                    let born_here =
                        |found: &tessera_catalog::Repository| found.authority.legacy_id().is_none();
                    let page = self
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

    /// Adds what one legacy page has to show, up to `limit` in all, and says where to go on.
    async fn list_there(
        &self,
        forwarding: &Forwarding,
        caller: &Caller,
        filter: &Filter,
        (page, after): (Option<legacy::Cursor>, Option<(RepositoryName, Timestamp)>),
        limit: usize,
        items: &mut Vec<Summary>,
    ) -> Result<Place> {
        let listed = forwarding
            .migration
            .legacy()
            .repositories(filter.kind, filter.owner.as_deref(), page.clone())
            .await?;
        let named = listed.items.into_iter().filter_map(|listed| match listed {
            Listed::Repository(theirs) => Some(theirs),
            Listed::Misnamed(_) => None,
        });
        let mut theirs: Vec<_> = named.collect();
        if let Some((name, created)) = after {
            // If that one has been deleted, its date still says roughly where it stood.
            let exactly = theirs
                .iter()
                .position(|it| it.name == name && it.created == created)
                .map(|at| at + 1);
            theirs.drain(
                ..exactly.unwrap_or_else(|| theirs.partition_point(|it| it.created < created)),
            );
        }
        theirs.retain(|it| filter.finds(&it.name));

        // The records are read after the list, as the forwarding rule requires.
        let keys: Vec<_> = theirs.iter().map(|it| self.catalog.name_key(&it.name)).collect();
        let records = self.store.metadata().get_many(&keys).await.map_err(CatalogError::from)?;
        for (theirs, record) in theirs.into_iter().zip(records) {
            let after = Some((theirs.name.clone(), theirs.created));
            let mut summary = summarise(theirs);
            let same = record.as_ref().map(|record| &record.value);
            let same = same.filter(|ours| ours.authority.legacy_id() == Some(&summary.incarnation));
            let is_gated = summary.gated == Some(true) || same.is_some_and(|ours| ours.gated);
            summary.gated = is_gated.then_some(true);
            let origin = same.map_or(Origin::Legacy, origin_of);
            if let Some(ours) =
                record.map(|record| record.value).filter(|ours| ours.authority.is_switched())
            {
                if ours.deleted || ours.authority.legacy_id() != Some(&summary.incarnation) {
                    continue;
                }
                let head = self.catalog.default_heads(&[ours.id]).await?.pop().flatten();
                if head.is_none() && self.catalog.find(ours.id).await?.is_none() {
                    continue;
                }
                (summary.private, summary.gated) = (ours.private, Some(ours.gated));
                summary.commit = head.map(|head| head.commit);
                summary.modified_at = head.map_or(summary.modified_at, |head| head.date);
            }
            if !summary.private || caller.may(Access::Read, &summary.name.to_string(), origin) {
                items.push(summary);
                if items.len() == limit {
                    return Ok(Place::There { page, after });
                }
            }
        }
        Ok(listed
            .next
            .map_or(Place::Here(None), |next| Place::There { page: Some(next), after: None }))
    }
}
