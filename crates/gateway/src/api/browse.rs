//! A revision's files: all at once, a folder at a time, or by path.

use std::time::Duration;

use std::sync::Arc;

use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::{IntoResponse, Response};
use futures::future::join;
use serde::Deserialize;
use serde_json::{Value, json};
use tessera_http::{json_reply, try_charge};
use tessera_hub::{Caller, Error as HubError, Hub, RepositoryName, hold};

use super::card::CARD;
use super::json::{EntryJson, RepositoryJson, Sibling, date};
use super::paging::Paging;
use crate::Shared;
use crate::body::{Small, parse_json};
use crate::compat::cookies::set_cookies;
use crate::compat::decoded_slashes::{lacks_revision, rejoin};
use crate::compat::listed_folders::{folder_cookies, listed_head};
use crate::compat::long_names::refuse_if_taken_for_commit;
use crate::compat::open_files::after_listing;
use crate::compat::releases::Quirk;
use crate::compat::self_copies;
use crate::error::{Error, Result};
use crate::request::{Browsing, Query, RevisionReader, Target};

/// Every snapshot begins with a description, and may not want the card at all.
const CARD_PATIENCE: Duration = Duration::from_secs(2);

/// Marks the link to a next page whose revision a proxy has split.
const REJOIN: &str = "rejoin";
const MAX_PATHS: usize = 10_000;
/// A listing repeats the title for each entry. The list of commits has all of it.
const MAX_TITLE_CHARACTERS: usize = 256;

pub(super) async fn info(
    State(gateway): State<Shared>,
    reader: RevisionReader,
    target: Target,
    query: Query,
) -> Result<Response> {
    let wants = |field| query.get("expand").is_none() || query.all("expand").any(|it| it == field);
    let with_card = ["tags", "pipeline_tag", "library_name"].into_iter().any(wants);
    let with_siblings = wants("siblings");
    let with_files = with_siblings || with_card;
    let (hub, name, revision) = (&gateway.hub, &target.name, &target.revision);
    let describe = |caller| async move { hub.info(&caller, name, revision, with_files).await };
    let (info, caller) = reader.read(hub, &target, describe).await?;
    let blobs = query.is_set("blobs");
    let file = info.files.iter().find(|(path, _)| path == CARD).map(|(_, file)| file.blob);
    let card = match with_card {
        true => gateway
            .cards
            .read(hub, &caller, &info.summary, file, CARD_PATIENCE)
            .await
            .ok()
            .flatten(),
        false => None,
    };
    let siblings =
        info.files.into_iter().map(|(path, file)| Sibling::new(path, blobs.then_some(file)));
    let mut reply = RepositoryJson::from(info.summary).with_card(card);
    reply.siblings = with_siblings.then(|| siblings.collect());
    Ok(json_reply(&reply).await)
}

pub(super) async fn tree(
    State(gateway): State<Shared>,
    reader: RevisionReader,
    target: Target,
    mut paging: Paging,
    headers: HeaderMap,
) -> Result<Response> {
    let (recursive, limit) = (paging.query.is_set("recursive"), paging.limit(1000).await);
    let (hub, name, cursor) = (&gateway.hub, &target.name, paging.cursor());
    let (asked, expand) = (&target, paging.query.is_set("expand"));
    let (paging_rejoins, request) = (paging.query.is_set(REJOIN), &headers);
    let list_at = |caller: Caller, target: Target| async move {
        // A cursor starts with the commit that the first page showed.
        let revision =
            cursor.and_then(|it| it.split_once(':')).map_or(&*target.revision, |it| it.0);
        let (revision, last_commit) = last_commit(hub, &caller, (name, revision), expand).await?;
        let place = (&*revision, target.path.trim_end_matches('/'));
        let head = listed_head(hub, &caller, request, (&target, &revision));
        let (page, head) =
            join(hub.tree(&caller, name, place, recursive, cursor, limit), head).await;
        Ok((page?, head, last_commit, target))
    };
    let list = |caller: Caller| async move {
        if cursor.is_some() && paging_rejoins {
            let meant = rejoin(hub, &caller, asked).await?;
            return list_at(caller, meant.unwrap_or_else(|| asked.clone())).await;
        }
        match list_at(caller.clone(), asked.clone()).await {
            Err(error) if lacks_revision(&error) && !asked.path.is_empty() => {
                let meant = rejoin(hub, &caller, asked).await?.ok_or(error)?;
                list_at(caller, meant).await
            }
            listed => listed,
        }
    };
    let ((page, head, last_commit, meant), _) = reader.read(hub, asked, list).await?;
    // A later page names a commit, and so would not notice by itself.
    if meant.revision != target.revision && !paging_rejoins {
        paging.query.0.push((REJOIN.to_owned(), "1".to_owned()));
    }
    let target = meant;
    if recursive && target.path.is_empty() {
        refuse_if_taken_for_commit(&headers, &target.revision)?;
    }
    let mut cookies = after_listing(&headers, &target, &page.items);
    cookies.extend(folder_cookies(&headers, &target, &page.items, head));
    let describe = |entry| EntryJson::from(entry).with_last_commit(last_commit.clone());
    let reply = paging.reply(page, describe).await;
    Ok((set_cookies(cookies), reply).into_response())
}

/// The file system of huggingface_hub needs a `lastCommit` to date a file, and in 0.16 to open one.
/// We do not know which commit last touched a path, so we give the listed one: never too early.
///
/// This also returns the revision to list, which is then that commit, since a branch may move.
async fn last_commit(
    hub: &Hub,
    caller: &Caller,
    (name, revision): (&RepositoryName, &str),
    is_wanted: bool,
) -> Result<(String, Option<Arc<Value>>), HubError> {
    let newest = match is_wanted {
        true => hub.history(caller, name, revision, None, 1).await?.items.pop(),
        false => None,
    };
    let Some(commit) = newest else { return Ok((revision.to_owned(), None)) };
    let id = commit.id.to_string();
    let title: String = commit.title.chars().take(MAX_TITLE_CHARACTERS).collect();
    let described = json!({ "id": id, "title": title, "date": date(commit.date) });
    Ok((id, Some(Arc::new(described))))
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Paths {
    Many(Vec<String>),
    One(String),
}

#[derive(Deserialize)]
struct PathsRequest {
    paths: Paths,
    #[serde(default)]
    expand: Value,
}

pub(super) async fn paths_info(
    State(gateway): State<Shared>,
    Browsing(caller): Browsing,
    target: Target,
    headers: HeaderMap,
    Small(body): Small,
) -> Result<Response> {
    tessera_runtime::fault::gate("before-paths-info").await;
    let (paths, expand) = if body.trim_ascii_start().starts_with(b"{") {
        match parse_json(&body)? {
            PathsRequest { paths: Paths::Many(paths), expand } => (paths, expand == true),
            PathsRequest { paths: Paths::One(path), expand } => (vec![path], expand == true),
        }
    } else {
        let form = Query::parse(&body);
        (form.all("paths").map(str::to_owned).collect(), form.is_set("expand"))
    };
    if paths.len() > MAX_PATHS {
        return Err(Error::too_large("ask about at most 10,000 paths at a time"));
    }
    try_charge(paths.len() * 512).await?;
    let (hub, name) = (&gateway.hub, &target.name);
    let (revision, last_commit) =
        hold(|| last_commit(hub, &caller, (name, &target.revision), expand)).await?;
    // Such a client leaves out a copy whose source and destination are said to be the same.
    let entries = match Quirk::SkipsUnchangedCommits.applies(&headers) {
        true => {
            Box::pin(hold(|| hub.paths_info_before_writing(&caller, name, &revision, &paths)))
                .await?
        }
        false => hold(|| hub.paths_info(&caller, name, &revision, &paths)).await?,
    };
    let describe = |entry| EntryJson::from(entry).with_last_commit(last_commit.clone());
    let mut cookies = after_listing(&headers, &target, &entries);
    cookies.extend(folder_cookies(&headers, &target, &entries, None));
    cookies.extend(self_copies::after_paths_info(&headers, &target, &entries));
    let reply = json_reply(&entries.into_iter().map(describe).collect::<Vec<_>>()).await;
    Ok((set_cookies(cookies), reply).into_response())
}
