//! Git LFS: the batch call, and the uploads that it leads to.

use std::fs::File;
use std::io;
use std::sync::Arc;

use axum::body::Body;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::IntoResponse;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::estate::{Change, Name, now};
use crate::objects::{Object, Received, read_file};
use crate::refusal::{Refusal, Reply, json_reply};
use crate::routes::Call;
use crate::ticket::Ticket;
use crate::{Hub, browse, download};

pub(crate) const MAX_INLINE_BYTES: u64 = 10 << 20;
const LARGE_SUFFIXES: [&str; 5] = [".safetensors", ".bin", ".pt", ".gguf", ".parquet"];

#[derive(Deserialize)]
pub(crate) struct Preupload {
    files: Vec<Candidate>,
}

#[derive(Deserialize)]
struct Candidate {
    path: String,
    size: u64,
    #[serde(default)]
    sample: String,
}

#[derive(Deserialize)]
pub(crate) struct Batch {
    operation: String,
    #[serde(default)]
    transfers: Vec<String>,
    objects: Vec<Pointer>,
}

#[derive(Deserialize)]
pub(crate) struct Pointer {
    oid: String,
    size: u64,
}

/// Says which files go inline: those that are small and look like text.
pub(crate) fn modes(call: &Call, name: &Name, revision: &str, request: Preupload) -> Reply {
    call.caller.writable(&call.hub.estate.read(), name)?;
    let tree = browse::tree_at(call, name, revision)?;
    let files = request.files.into_iter().map(|Candidate { path, size, sample }| {
        let large = size > MAX_INLINE_BYTES
            || LARGE_SUFFIXES.iter().any(|suffix| path.ends_with(suffix))
            || BASE64_STANDARD.decode(sample).is_ok_and(|sample| sample.contains(&0));
        let mode = if large && size > 0 { "lfs" } else { "regular" };
        let mut answer = json!({ "path": path, "uploadMode": mode, "shouldIgnore": false });
        if let Some(current) = tree.get(&path) {
            answer["oid"] = current.etag().into();
        }
        answer
    });
    json_reply(json!({ "files": Vec::from_iter(files) }))
}

pub(crate) fn batch(call: &Call, name: &Name, batch: Batch) -> Reply {
    let estate = call.hub.estate.read();
    let (repository, uploading) = match batch.operation.as_str() {
        "upload" => (call.caller.writable(&estate, name)?, true),
        "download" => (call.caller.readable(&estate, name)?, false),
        other => return Err(Refusal::invalid(format!("No such operation: {other}"))),
    };
    call.caller.pass_gate(&call.hub.options, name)?;
    let too_large = |size| size > call.hub.options.multipart_threshold;
    // git-lfs takes one transfer for the whole batch, so all objects go in parts or none does.
    let multipart = uploading
        && batch.transfers.iter().any(|transfer| transfer == "multipart")
        && batch.objects.iter().any(|pointer| too_large(pointer.size));
    let objects = batch.objects.into_iter().map(|Pointer { oid, size }| {
        let mut answer = json!({ "oid": oid, "size": size, "authenticated": true });
        let error = |code: u16, message: &str| json!({ "code": code, "message": message });
        match repository.objects.get(&oid) {
            Some(_) if uploading => {}
            Some(holding) => {
                answer["actions"] =
                    json!({ "download": { "href": download::url(call, &holding.object) } });
            }
            None if !uploading => answer["error"] = error(404, "Object does not exist"),
            None if too_large(size) && !multipart => {
                answer["error"] = error(422, "An object this large needs the multipart transfer");
            }
            None => {
                let expected = estate.expected.get(&oid).filter(|it| it.size == size);
                let object =
                    Object { sha256: oid, size, recipe: expected.and_then(|it| it.recipe) };
                let upload = upload_action(call, repository.number, object, multipart);
                let verify = format!("{}.git/info/lfs/objects/verify", name.url(&call.origin));
                let mut verify = json!({ "href": verify });
                // Told `authenticated`, git-lfs sends only the headers that an action lists.
                if let Some(Ok(credentials)) =
                    call.headers.get(header::AUTHORIZATION).map(HeaderValue::to_str)
                {
                    verify["header"] = json!({ "Authorization": credentials });
                }
                answer["actions"] = json!({ "upload": upload, "verify": verify });
            }
        }
        answer
    });
    let transfer = if multipart { "multipart" } else { "basic" };
    let answer = json_reply(json!({ "transfer": transfer, "objects": Vec::from_iter(objects) }))?;
    Ok(([(header::CONTENT_TYPE, "application/vnd.git-lfs+json")], answer).into_response())
}

fn upload_action(call: &Call, repository: u64, object: Object, multipart: bool) -> Value {
    let sign = |ticket| call.hub.signer.url(&call.origin, &ticket);
    if !multipart {
        if let Some(mirror) = call.hub.mirrors.choose(&object) {
            let ticket = Ticket::UploadFor { hub: call.origin.clone(), repository, object };
            return json!({ "href": call.hub.signer.url(mirror, &ticket) });
        }
        return json!({ "href": sign(Ticket::Upload { repository, object }) });
    }
    // As in S3, an upload has 10,000 parts at most.
    let part_size = call.hub.options.part_size.max(object.size.div_ceil(10_000)).max(1);
    let (upload, parts) = (rand::random(), object.size.div_ceil(part_size));
    let mut header = json!({ "chunk_size": part_size.to_string() });
    for part in 1..=parts {
        header[format!("{part:05}")] = sign(Ticket::Part { upload, part }).into();
    }
    let href = sign(Ticket::Complete { repository, object, upload, parts });
    json!({ "href": href, "header": header })
}

pub(crate) fn verify(call: &Call, name: &Name, pointer: Pointer) -> Reply {
    let estate = call.hub.estate.read();
    match call.caller.readable(&estate, name)?.objects.get(&pointer.oid) {
        Some(holding) if holding.object.size == pointer.size => json_reply(json!({})),
        _ => Err(Refusal::new(StatusCode::NOT_FOUND, "Object does not exist")),
    }
}

pub(crate) async fn whole(hub: &Arc<Hub>, repository: u64, claim: Object, body: Body) -> Reply {
    if claim.recipe.is_some() {
        compare(&claim, body).await?;
        return record(hub, repository, claim).await;
    }
    let received = hub.objects.receive(body.into_data_stream().map_err(io::Error::other)).await?;
    hold(hub, repository, claim, received).await
}

/// On a mirror: takes an upload for the hub at `origin`, and answers once that hub has recorded it.
pub(crate) async fn for_hub(
    mirror: &Hub,
    origin: &str,
    repository: u64,
    object: Object,
    body: Body,
) -> Reply {
    compare(&object, body).await?;
    let url = mirror.signer.url(origin, &Ticket::Arrived { repository, object });
    let reported = mirror.mirrors.report(&url).await;
    reported.map_err(|error| Refusal::new(StatusCode::BAD_GATEWAY, error.to_string()))?;
    json_reply(json!({}))
}

/// Checks every byte of an upload against the recipe of the file that it claims to be.
async fn compare(claim: &Object, body: Body) -> Result<(), Refusal> {
    let expected = claim.recipe.ok_or_else(mismatch)?.build();
    let (mut blocks, mut size, mut is_same) = (body.into_data_stream(), 0, true);
    while let Some(block) = blocks.try_next().await.map_err(io::Error::other)? {
        is_same &= expected.matches(size, &block);
        size += block.len() as u64;
    }
    if is_same && size == claim.size { Ok(()) } else { Err(mismatch()) }
}

fn mismatch() -> Refusal {
    Refusal::invalid("The bytes do not match the object's hash and size")
}

pub(crate) async fn part(hub: &Hub, upload: u64, part: u64, body: Body) -> Reply {
    let received = hub.objects.receive(body.into_data_stream().map_err(io::Error::other)).await?;
    let kept = received.keep(hub.objects.part_path(upload, part)).await?;
    Ok([(header::ETAG, format!("\"{}\"", &kept.sha256[..32]))].into_response())
}

pub(crate) async fn complete(
    hub: &Arc<Hub>,
    repository: u64,
    claim: Object,
    upload: u64,
    parts: u64,
) -> Reply {
    let paths: Vec<_> = (1..=parts).map(|part| hub.objects.part_path(upload, part)).collect();
    if let Some(missing) = paths.iter().position(|path| !path.exists()) {
        return Err(Refusal::invalid(format!("Part {} was not uploaded", missing + 1)));
    }
    let blocks = stream::iter(paths.clone()).map(|path| {
        let file = File::open(path)?;
        let size = file.metadata()?.len();
        io::Result::Ok(read_file(file, 0..size))
    });
    let received = hub.objects.receive(blocks.try_flatten()).await?;
    let reply = hold(hub, repository, claim, received).await?;
    paths.into_iter().try_for_each(std::fs::remove_file)?;
    Ok(reply)
}

async fn hold(hub: &Arc<Hub>, repository: u64, claim: Object, received: Received) -> Reply {
    if (&received.object.sha256, received.object.size) != (&claim.sha256, claim.size) {
        return Err(mismatch());
    }
    record(hub, repository, received.keep(hub.objects.path(&claim.sha256)).await?).await
}

/// Adds an object whose bytes have been checked to a repository.
pub(crate) async fn record(hub: &Arc<Hub>, repository: u64, object: Object) -> Reply {
    hub.change(move |estate| {
        if !estate.repositories.contains_key(&repository) {
            return Err(Refusal::no_repository(StatusCode::NOT_FOUND));
        }
        Ok(Change::Hold { repository, object, date: now() })
    })
    .await?;
    json_reply(json!({}))
}
