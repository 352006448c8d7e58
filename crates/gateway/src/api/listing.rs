//! Lists of repositories. People delete what a list shows, so each condition is met or refused.

use axum::Extension;
use axum::extract::State;
use axum::response::Response;
use tessera_hub::{Filter, Kind, Order, SortBy, hold};

use super::json::RepositoryJson;
use super::paging::Paging;
use super::unknown::unsupported;
use crate::Shared;
use crate::error::Result;
use crate::request::{Asking, Query};

pub(super) async fn list(
    State(gateway): State<Shared>,
    Asking(caller): Asking,
    Extension(kind): Extension<Kind>,
    paging: Paging,
) -> Result<Response> {
    let (filter, order) = conditions(kind, &paging.query)?;
    let (hub, cursor, limit) = (&gateway.hub, paging.cursor(), paging.limit(1000).await);
    let page = match order {
        Some(order) => hold(|| hub.list_sorted(&caller, (&filter, order), cursor, limit)).await?,
        None => hold(|| hub.list_repositories(&caller, &filter, cursor, limit)).await?,
    };
    Ok(paging.reply(page, RepositoryJson::from).await)
}

fn conditions(kind: Kind, query: &Query) -> Result<(Filter, Option<Order>)> {
    let mut filter = Filter { kind, owner: None, search: Vec::new(), gated: None };
    let (mut sort_by, mut newest_first) = (None, true);
    for (key, value) in &query.0 {
        match (key.trim_end_matches("[]"), value.as_str()) {
            ("author", _) if filter.owner.is_none() => filter.owner = Some(value.clone()),
            ("search", _) => filter.search.push(value.clone()),
            ("gated", "1" | "true" | "True") => filter.gated = Some(true),
            ("gated", "0" | "false" | "False") => filter.gated = Some(false),
            ("sort", "createdAt" | "created_at") => sort_by = Some(SortBy::Created),
            ("sort", "lastModified" | "last_modified") => sort_by = Some(SortBy::Modified),
            ("direction", "1" | "-1") => newest_first = value == "-1",
            ("limit" | "cursor", _) | (_, "") => {}
            // These only ask for more fields, and a client sees for itself which it was given.
            ("full" | "config" | "cardData" | "expand", _) => {}
            _ => return Err(unsupported(&format!("{key}={value}"))),
        }
    }
    Ok((filter, sort_by.map(|by| Order { by, newest_first })))
}
