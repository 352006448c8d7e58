//! `hf repos ls` and `tessera usage`: an account's repositories of both kinds, with their sizes.

use axum::Json;
use axum::extract::{RawPathParams, State};
use axum::response::Response;
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};
use tessera_catalog::Error as CatalogError;
use tessera_hub::{Caller, Error as HubError, Filter, Hub, Kind, Page, Summary, Usage, hold};

use super::json::date;
use super::paging::Paging;
use crate::Shared;
use crate::error::Result;
use crate::request::Asking;

/// Each takes a listing of its files.
const PAGE_REPOSITORIES: usize = 50;
const REPOSITORIES_AT_ONCE: usize = 8;
const PAGE_FILES: usize = 1000;

pub(super) async fn usage(
    State(gateway): State<Shared>,
    Asking(caller): Asking,
    parameters: RawPathParams,
) -> Result<Json<Usage>> {
    let caller = &gateway.hub.authenticate(caller.secret()).await?;
    let account = parameters.iter().next().map_or(caller.name(), |(_, account)| account);
    Ok(Json(hold(|| gateway.hub.usage(caller, account)).await?))
}

pub(super) async fn list(
    State(gateway): State<Shared>,
    Asking(caller): Asking,
    parameters: RawPathParams,
    paging: Paging,
) -> Result<Response> {
    let hub = &gateway.hub;
    let caller = &hub.authenticate(caller.secret()).await?;
    if caller.is_anonymous() {
        return Err(HubError::TokenNeeded.into());
    }
    let owner = parameters.iter().next().map_or(caller.name(), |(_, account)| account);
    // A cursor is the kind, and then the place among that kind.
    let (kind, after) = match paging.cursor().unwrap_or("models:").split_once(':') {
        Some(("models", after)) => (Kind::Model, after),
        Some(("datasets", after)) => (Kind::Dataset, after),
        _ => return Err(CatalogError::InvalidCursor.into()),
    };
    let filter = Filter { kind, owner: Some(owner.to_owned()), search: Vec::new(), gated: None };
    let after = Some(after).filter(|after| !after.is_empty());
    let limit = paging.limit(PAGE_REPOSITORIES).await.min(PAGE_REPOSITORIES);
    let page = hold(|| hub.list_repositories(caller, &filter, after, limit)).await?;
    let next = match (page.next, kind) {
        (Some(next), _) => Some(format!("{}:{next}", kind.plural())),
        (None, Kind::Model) => Some("datasets:".to_owned()),
        (None, Kind::Dataset) => None,
    };
    let items = Vec::from_iter(page.items.into_iter().map(|it| describe(hub, caller, it)));
    let items = stream::iter(items).buffered(REPOSITORIES_AT_ONCE).boxed().try_collect().await?;
    Ok(paging.reply(Page { items, next }, |item: Value| item).await)
}

async fn describe(hub: &Hub, caller: &Caller, repository: Summary) -> Result<Value> {
    let (name, mut bytes, mut cursor) = (&repository.name, 0_u64, None::<String>);
    loop {
        let page = hold(|| hub.lfs_files(caller, name, cursor.as_deref(), PAGE_FILES)).await?;
        bytes = page.items.iter().fold(bytes, |sum, file| sum.saturating_add(file.size));
        cursor = page.next;
        if cursor.is_none() {
            break;
        }
    }
    Ok(json!({
        "id": name.owner_and_name(),
        "type": name.kind().plural().trim_end_matches('s'),
        "updatedAt": date(repository.modified_at),
        "visibility": if repository.private { "private" } else { "public" },
        "storage": bytes,
    }))
}
