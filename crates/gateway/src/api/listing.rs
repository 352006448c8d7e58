//! Lists of repositories. People delete what a list shows, so each condition is met or refused.

use std::time::Duration;

use axum::Extension;
use axum::extract::State;
use axum::response::Response;
use futures::{StreamExt, TryStreamExt, stream};
use tessera_hub::{Caller, Filter, Item, Kind, Order, Page, SortBy, Summary, hold};
use tessera_runtime::ErrorKind;

use super::card::{CARD, Card, NotNow, is_lasting};
use super::json::RepositoryJson;
use super::paging::Paging;
use super::unsupported_options::unsupported;
use crate::Shared;
use crate::error::{Error, Result};
use crate::request::{Asking, Query};

/// A page that is filtered by cards comes from so many repositories, and so may be short or empty.
const CARDS_IN_A_PAGE: usize = 100;
const CARDS_AT_ONCE: usize = 16;
const CARD_PATIENCE: Duration = Duration::from_secs(15);

pub(super) async fn list(
    State(gateway): State<Shared>,
    Asking(caller): Asking,
    Extension(kind): Extension<Kind>,
    paging: Paging,
) -> Result<Response> {
    let (filter, order) = conditions(kind, &paging.query)?;
    let given = |key| paging.query.all(key).filter(|it| !it.is_empty());
    let (tasks, tags) = (Vec::from_iter(given("pipeline_tag")), Vec::from_iter(given("filter")));
    let reads_cards = !(tasks.is_empty() && tags.is_empty());
    let limit =
        paging.limit(1000).await.min(if reads_cards { CARDS_IN_A_PAGE } else { usize::MAX });
    let (hub, cursor) = (&gateway.hub, paging.cursor());
    let page = hold(|| hub.list_in_order(&caller, (&filter, order), cursor, limit)).await?;
    if !reads_cards {
        return Ok(paging.reply(page, RepositoryJson::from).await);
    }
    // The legacy hub works out tags of its own, which no card shows.
    if page.items.iter().any(|it| it.disabled.is_none()) {
        return Err(unsupported(
            "filter or pipeline_tag, until every listed repository has been migrated",
        ));
    }
    let reads = Vec::from_iter(page.items.into_iter().map(|it| with_card(&gateway, &caller, it)));
    let mut items: Vec<_> =
        stream::iter(reads).buffered(CARDS_AT_ONCE).boxed().try_collect().await?;
    items.retain(|(_, card)| {
        tasks.iter().all(|task| card.task.as_deref() == Some(task))
            && tags.iter().all(|tag| card.tags.iter().any(|it| it == tag))
    });
    let spell = |(summary, card)| RepositoryJson::from(summary).with_card(Some(card));
    Ok(paging.reply(Page { items, next: page.next }, spell).await)
}

async fn with_card(gateway: &Shared, caller: &Caller, summary: Summary) -> Result<(Summary, Card)> {
    let (hub, paths) = (&gateway.hub, [CARD.to_owned()]);
    let Some(commit) = summary.commit.map(|it| it.to_string()) else {
        return Ok((summary, Card::default()));
    };
    let blob = match hold(|| hub.paths_info(caller, &summary.name, &commit, &paths)).await {
        Ok(found) => found.iter().find_map(|it| match it.item {
            Item::File(file) => Some(file.blob),
            Item::Folder(_) => None,
        }),
        // It is damaged, or has been deleted or hidden since it was listed.
        Err(error) if is_lasting(&error) => None,
        Err(error) if error.kind() == ErrorKind::NotFound => return Err(not_now(&summary)),
        Err(error) => return Err(error.into()),
    };
    match gateway.cards.read(hub, caller, &summary, blob, CARD_PATIENCE).await {
        // A card that cannot be read meets no condition, like one that is not valid.
        Ok(card) => Ok((summary, card.unwrap_or_default())),
        Err(NotNow) => Err(not_now(&summary)),
    }
}

fn not_now(Summary { name, .. }: &Summary) -> Error {
    let advice = "try again, or leave it out with `author` or `search`";
    Error::of_kind(ErrorKind::Retry, format!("the card of {name} cannot be read: {advice}"))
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
            ("limit" | "cursor" | "pipeline_tag" | "filter", _) | (_, "") => {}
            // These only ask for more fields, and a client sees for itself which it was given.
            ("full" | "config" | "cardData" | "expand", _) => {}
            _ => return Err(unsupported(&format!("{key}={value}"))),
        }
    }
    Ok((filter, sort_by.map(|by| Order { by, newest_first })))
}
