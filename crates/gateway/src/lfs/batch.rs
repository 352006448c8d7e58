//! The batch API: for each object, where to send or fetch it.

use std::collections::BTreeSet;
use std::time::Duration;

use axum::Json;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::http::header::{CONTENT_TYPE, USER_AGENT};
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use serde_json::{Value, json};
use tessera_chunking::Sha256;
use tessera_http::try_charge;
use tessera_hub::{Access, Error as HubError, Hub, Object, Offers, RepositoryName, hold};

use crate::Shared;
use crate::body::parse_json;
use crate::compat::releases::Quirk;
use crate::error::{Error, Result};
use crate::request::{BaseUrl, HasAccount, Reader, Target, shown_token};
use crate::unserved::{Whole, strangers_uploads};

const MAX_OBJECTS: usize = 4096;
/// What the answer for one object takes, as values and then as text.
const ANSWER_BYTES: usize = 6 << 10;

/// git-lfs waits 30 s for a batch, and the only refusal that it retries is a 429.
const LONGEST_HOLD_FOR_GIT_LFS: Duration = Duration::from_secs(25);

#[derive(Deserialize)]
pub(super) struct Batch {
    operation: Direction,
    objects: Vec<ObjectJson>,
    transfers: Option<Vec<String>>,
    hash_algo: Option<String>,
}

impl Batch {
    fn objects(&self) -> Vec<Object> {
        self.objects.iter().map(|given| Object { sha256: given.oid, size: given.size }).collect()
    }
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Direction {
    Upload,
    Download,
}

/// How a batch's objects are cut into parts.
#[derive(Clone, Copy)]
struct Parting {
    bytes: u64,
    /// Whether an object that fits in one part is sent as a part too.
    even_one: bool,
}

impl Parting {
    /// The Hub's way to ask for parts. git-lfs's agent takes the URLs in the order of their keys.
    async fn header(self, url: &str, size: u64) -> Result<Value> {
        let count = size.div_ceil(self.bytes);
        try_charge(count as usize * 4 * url.len()).await?;
        let parts =
            (1..=count).map(|number| (format!("{number:05}"), format!("{url}/parts/{number}")));
        Ok(Value::from_iter(parts.chain([("chunk_size".into(), self.bytes.to_string())])))
    }
}

#[derive(Deserialize)]
struct ObjectJson {
    oid: Sha256,
    size: u64,
}

pub(super) async fn batch(
    State(gateway): State<Shared>,
    base: BaseUrl,
    target: Target,
    mut request: Request,
) -> Result<Response> {
    let agent = request.headers().get(USER_AGENT);
    let is_git_lfs = agent.is_some_and(|agent| agent.as_bytes().starts_with(b"git-lfs/"));
    let token = shown_token(request.headers());
    let keeps_its_pass = Quirk::KeepsWritePass.applies(request.headers());
    let mut asked = None;
    let answering = async {
        let mut reader = Reader::of(&gateway.hub, token, &target.name).await?;
        let has_account = matches!(&reader, Reader::Known(caller) if !caller.is_anonymous());
        request.extensions_mut().insert(HasAccount(has_account));
        let whole = Whole::read(request, &gateway).await?;
        let (batch, _) = &*asked.insert((parse_json::<Batch>(&whole.body)?, whole));
        // `@huggingface/hub` writes `sha_256`.
        if !matches!(batch.hash_algo.as_deref(), None | Some("sha256" | "sha_256" | "")) {
            return Err(Error::new(StatusCode::CONFLICT, "`hash_algo` must be sha256"));
        }
        if batch.objects.len() > MAX_OBJECTS {
            return Err(Error::too_large("send at most 4,096 objects in a batch"));
        }
        try_charge(batch.objects.len() * ANSWER_BYTES).await?;
        // git-lfs's own Xet agent expects more of a batch than `huggingface_hub` does, so it gets `basic`.
        let offers = |name| batch.transfers.iter().flatten().any(|transfer| transfer == name);
        let mut by_xet = offers("xet") && !is_git_lfs && batch.operation == Direction::Upload;
        if by_xet && keeps_its_pass {
            let caller = reader.identify(&gateway.hub, (&target.name, Access::Write)).await?;
            by_xet = !gateway.hub.may_hold_outdated_pass(&caller).await?;
            reader = Reader::Known(caller);
        }
        if is_git_lfs && batch.operation == Direction::Upload {
            let caller = reader.identify(&gateway.hub, (&target.name, Access::Write)).await?;
            gateway.hub.fetch_from_legacy(&caller, &target.name, &batch.objects()).await?;
            reader = Reader::Known(caller);
        }
        let part_bytes =
            match offers("multipart") && !by_xet && batch.operation == Direction::Upload {
                true => gateway.hub.part_bytes_for(&batch.objects()).await,
                false => None,
            };
        // git-lfs chooses one agent for a whole batch. Other clients look at each object.
        let transfer = match part_bytes {
            Some(_) if is_git_lfs => "multipart",
            _ if by_xet => "xet",
            _ => "basic",
        };
        let parts = part_bytes.map(|bytes| Parting { bytes, even_one: is_git_lfs });
        let mut objects =
            answer(&gateway.hub, reader, &target.name, (batch, parts, is_git_lfs), &base).await?;
        // `@huggingface/hub` asks for its pass at the URL of the upload. Python's clients ignore that.
        let urls = objects.iter_mut().filter(|_| by_xet);
        for url in urls.filter_map(|object| object.pointer_mut("/actions/upload/href")) {
            *url = format!("{}/api/{}/xet-write-token", base.0, target.name).into();
        }
        Ok((objects, transfer))
    };
    let answered = if is_git_lfs {
        let busy = |_| Error::new(StatusCode::TOO_MANY_REQUESTS, "the hub is busy: try again");
        tokio::time::timeout(LONGEST_HOLD_FOR_GIT_LFS, answering).await.map_err(busy)?
    } else {
        answering.await
    };
    if answered.as_ref().is_err_and(|refusal| refusal.status == StatusCode::FORBIDDEN)
        && let Some((batch, whole)) = asked.filter(|(it, _)| it.operation == Direction::Upload)
        && let Some(theirs) =
            Box::pin(strangers_uploads(&gateway, &target.name, &batch.objects(), whole)).await?
    {
        return Ok(theirs);
    }
    let (objects, transfer) = answered?;
    let reply = json!({ "transfer": transfer, "objects": objects, "hash_algo": "sha256" });
    Ok(([(CONTENT_TYPE, "application/vnd.git-lfs+json")], Json(reply)).into_response())
}

async fn answer(
    hub: &Hub,
    reader: Reader,
    name: &RepositoryName,
    (batch, parts, is_git_lfs): (&Batch, Option<Parting>, bool),
    base: &BaseUrl,
) -> Result<Vec<Value>> {
    let action =
        |href: String| json!({ "href": href, "expires_in": hub.settings().url_lifetime.as_secs() });
    let objects = batch.objects();
    Ok(match batch.operation {
        Direction::Upload => {
            let caller = reader.identify(hub, (name, Access::Write)).await?;
            let wanted = (&objects[..], parts.map(|parts| parts.bytes));
            let Offers { tickets, need_verifying } =
                hold(|| hub.offer_uploads_in_parts(&caller, name, wanted)).await?;
            let mut answers = Vec::new();
            for (object, offer) in objects.iter().zip(tickets) {
                let mut actions = None;
                if let Ok(Some(ticket)) = &offer {
                    let url = format!("{}/upload/{ticket}", base.0);
                    let mut upload = action(url.clone());
                    let parts = parts.filter(|it| it.even_one || object.size > it.bytes);
                    if let Some(parts) = parts {
                        upload["header"] = parts.header(&url, object.size).await?;
                    }
                    let actions = actions.insert(json!({ "upload": upload }));
                    // Otherwise it could only repeat what the reply to the PUT has said.
                    if need_verifying || parts.is_some() {
                        // git-lfs would not try a URL whose stated time ran out during the upload.
                        actions["verify"] = json!({ "href": format!("{url}/verify") });
                    }
                }
                answers.push(spell(*object, offer.map(|_| actions)));
            }
            answers
        }
        Direction::Download => {
            let wanted = &objects;
            let offer = |caller| async move { hub.offer_downloads(&caller, name, wanted).await };
            let (offers, caller) = reader.read(hub, name, offer).await?;
            let lacking = objects.iter().zip(&offers).filter(|(_, offer)| offer.is_none());
            let lacking = Vec::from_iter(lacking.map(|(object, _)| object.sha256));
            let may_have_a_token = is_git_lfs && caller.is_anonymous() && !lacking.is_empty();
            let dropped = match may_have_a_token {
                true => hub.dropped_among(name, &lacking).await?,
                false => BTreeSet::new(),
            };
            let offered = |(object, offer): (Object, Option<(u64, String)>)| match offer {
                Some((size, ticket)) => {
                    let actions = json!({ "download": action(base.content(&ticket)) });
                    spell(Object { size, ..object }, Ok(Some(actions)))
                }
                None if dropped.contains(&object.sha256) => {
                    super::dropped::offer(base, name, object)
                }
                None => spell(object, Err(HubError::ObjectNotFound(object.sha256))),
            };
            objects.into_iter().zip(offers).map(offered).collect()
        }
    })
}

/// "Already exists" is said by leaving `actions` out altogether.
fn spell(object: Object, actions: Result<Option<Value>, HubError>) -> Value {
    let mut reply = json!({ "oid": object.sha256, "size": object.size, "authenticated": true });
    match actions {
        Ok(Some(actions)) => reply["actions"] = actions,
        Ok(None) => {}
        Err(error) => {
            let code = if matches!(error, HubError::ObjectNotFound(_)) { 404 } else { 422 };
            reply["error"] = json!({ "code": code, "message": error.for_users() });
        }
    }
    reply
}
