//! Asks one question as a client would, and keeps all of the answer that a client can rely on.
//!
//! Tessera may add fields, choose other redirects and end its pages elsewhere. Only history has an
//! order that the protocol promises, so other listings are sorted. A directory's `oid` is left
//! out: it is git's id of a tree, which no route takes.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use lab_driver::Client;
use reqwest::{Method, Response};
use serde_json::{Value, json};
use tessera_chunking::Sha256;

use super::questions::{Question, Route};

/// Only keeps a hung request from hanging the test.
const PATIENCE: Duration = Duration::from_secs(60);
const MAX_REDIRECTS: usize = 5;
const MAX_PAGES: usize = 100;

pub(super) async fn ask(client: &Client, question: &Question) -> Value {
    let answer = try_asking(client, question).await;
    answer.unwrap_or_else(|error| json!({ "failure": format!("{error:#}") }))
}

async fn try_asking(client: &Client, question: &Question) -> Result<Value> {
    let reply = send(client, &question.route, &question.target).await?;
    // No range of an empty file exists. Tessera says so with a 200, since a 416 kills hf_transfer.
    if header(&reply, "content-range").is_some_and(|range| range == "bytes */0") {
        return Ok(json!("an empty file"));
    }
    if reply.status().as_u16() >= 400 {
        return Ok(refusal(&reply));
    }
    Ok(match &question.route {
        Route::Head => {
            let either = |names: [&str; 2]| names.iter().find_map(|name| header(&reply, name));
            json!({
                "commit": header(&reply, "x-repo-commit"),
                "etag": either(["x-linked-etag", "etag"]),
                "size": either(["x-linked-size", "content-length"]),
            })
        }
        Route::Get { .. } => {
            let (status, range) = (reply.status().as_u16(), header(&reply, "content-range"));
            let bytes = reply.bytes().await?;
            json!({ "status": status, "range": range, "length": bytes.len(), "sha256": Sha256::of(&bytes) })
        }
        Route::Info { siblings } => {
            let info: Value = reply.json().await?;
            let file = |file: &Value| {
                fields(file, "rfilename blobId size lfs/sha256 lfs/size lfs/pointerSize")
            };
            let with_blobs = question.target.contains("blobs=true");
            let file =
                |item: &Value| if with_blobs { file(item) } else { fields(item, "rfilename") };
            let mut files = sorted(list(&info["siblings"]).map(file), "rfilename");
            files.truncate(*siblings);
            json!({ "repository": repository(&info), "siblings": files })
        }
        Route::Refs => {
            let refs: Value = reply.json().await?;
            let kinds = ["branches", "tags", "converts", "pullRequests"];
            let of_kind = |kind| list(&refs[kind]).map(|it| fields(it, "name ref targetCommit"));
            Value::from_iter(kinds.map(|kind| (kind, sorted(of_kind(kind), "ref"))))
        }
        Route::Repositories => {
            sorted(pages(client, question, reply).await?.iter().map(repository), "id").into()
        }
        Route::Commits => {
            let commits = pages(client, question, reply).await?;
            commits.iter().map(|it| fields(it, "id title message date authors/0/user")).collect()
        }
        Route::Tree | Route::Paths(_) => {
            let entry = |entry: &Value| match entry["type"].as_str() {
                Some("directory") => fields(entry, "type path"),
                _ => fields(entry, "type path size oid lfs/oid lfs/size lfs/pointerSize"),
            };
            sorted(pages(client, question, reply).await?.iter().map(entry), "path").into()
        }
        Route::LargeFiles { committed } => {
            let file = |listed: &Value| {
                let mut file = fields(listed, "fileOid oid size filename");
                let text = |name: &str| listed[name].as_str().unwrap_or_default().to_owned();
                if committed.contains(&(text("filename"), text("fileOid"))) {
                    file["filename"] = "one of its paths".into();
                }
                file
            };
            sorted(pages(client, question, reply).await?.iter().map(file), "fileOid").into()
        }
    })
}

/// Follows redirects. Like huggingface_hub, it takes a file's metadata from the reply to `HEAD`
/// that sends it to an absolute URL.
async fn send(client: &Client, route: &Route, target: &str) -> Result<Response> {
    let mut target = target.to_owned();
    for _ in 0..=MAX_REDIRECTS {
        let request = match route {
            Route::Head => client.request(Method::HEAD, &target),
            Route::Paths(paths) => {
                client.request(Method::POST, &target).json(&json!({ "paths": paths }))
            }
            Route::Get { range: Some(range) } => {
                client.request(Method::GET, &target).header("range", format!("bytes={range}"))
            }
            _ => client.request(Method::GET, &target),
        };
        let reply = request.timeout(PATIENCE).send().await?;
        match header(&reply, "location").filter(|_| reply.status().is_redirection()) {
            Some(next) if next.starts_with('/') || !matches!(route, Route::Head) => target = next,
            _ => return Ok(reply),
        }
    }
    bail!("too many redirects")
}

/// The items of this page and of all that follow it.
async fn pages(client: &Client, question: &Question, mut reply: Response) -> Result<Vec<Value>> {
    let mut items = Vec::new();
    for _ in 0..MAX_PAGES {
        let link = header(&reply, "link").filter(|link| link.contains("rel=\"next\""));
        items.extend(reply.error_for_status()?.json::<Vec<Value>>().await?);
        let Some(link) = link else { return Ok(items) };
        let (next, _) = link.trim_start_matches('<').split_once('>').context("a malformed link")?;
        reply = send(client, &question.route, next).await?;
    }
    bail!("the pages do not end")
}

/// huggingface_hub remembers that a file is absent from the commit that the refusal names.
fn refusal(reply: &Response) -> Value {
    let code = header(reply, "x-error-code");
    let absent_file =
        code.as_deref() == Some("EntryNotFound") && reply.url().path().contains("/resolve/");
    let commit = header(reply, "x-repo-commit").filter(|_| absent_file);
    json!({ "refused": reply.status().as_u16(), "code": code.filter(|_| reply.status() == 404), "commit": commit })
}

fn repository(info: &Value) -> Value {
    fields(info, "_id id author private sha createdAt lastModified")
}

fn header(reply: &Response, name: &str) -> Option<String> {
    Some(reply.headers().get(name)?.to_str().ok()?.to_owned())
}

/// Keeps the fields with these names. One that is absent counts as null.
fn fields(item: &Value, names: &str) -> Value {
    names.split(' ').map(|name| (name, item.pointer(&format!("/{name}")).cloned())).collect()
}

fn list(items: &Value) -> impl Iterator<Item = &Value> {
    items.as_array().into_iter().flatten()
}

fn sorted(items: impl Iterator<Item = Value>, key: &str) -> Vec<Value> {
    let mut items = Vec::from_iter(items);
    items.sort_by(|left, right| left[key].as_str().cmp(&right[key].as_str()));
    items
}
