//! Streams to the other server the large files that it lacks, by Git LFS.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use reqwest::header::{ACCEPT, AUTHORIZATION, CONTENT_LENGTH, CONTENT_TYPE};
use reqwest::{Method, RequestBuilder, Url};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{Exported, Side};
use crate::{Error, Result};

/// As many as git-lfs asks about at once.
const BATCH_FILES: usize = 100;
const JSON: &str = "application/vnd.git-lfs+json";

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Listed {
    file_oid: String,
    size: u64,
    /// It has none if no branch or tag leads to it.
    filename: Option<String>,
}

#[derive(Deserialize)]
struct Answer {
    oid: String,
    actions: Option<BTreeMap<String, Action>>,
    error: Option<Value>,
}

#[derive(Deserialize)]
struct Action {
    href: String,
    header: Option<BTreeMap<String, String>>,
}

pub(super) async fn copy(ours: &Side, theirs: &Side, done: &mut Exported) -> Result<()> {
    let url = ours.client.api_url(&ours.repository, &["lfs-files"]);
    let mut files: Vec<Listed> = ours.client.pages("listing large files", url, usize::MAX).await?;
    files.retain(|it| it.filename.as_ref().is_some_and(|path| !path.is_empty()));
    let lacking = theirs.lacking(Vec::from_iter(&files)).await?;
    ours.client.progress().expect(lacking.iter().map(|it| it.size).sum());
    let copies = Vec::from_iter(lacking.iter().map(|file| async move {
        let is_sent = ours
            .client
            .transport
            .retry("copying a large file", || copy_one(ours, theirs, file))
            .await?;
        ours.client.progress().process(file.size);
        Ok::<_, Error>((*file, is_sent))
    }));
    let copies = stream::iter(copies).buffer_unordered(ours.client.settings().streams).boxed();
    let (sent, withheld): (Vec<_>, Vec<_>) =
        copies.try_collect::<Vec<_>>().await?.into_iter().partition(|it| it.1);
    (done.large_files, done.sent_files) = (files.len() - withheld.len(), sent.len());
    done.withheld = withheld.into_iter().filter_map(|it| it.0.filename.clone()).collect();
    match theirs.lacking(sent.into_iter().map(|it| it.0).collect()).await?.first() {
        Some(file) => Err(Error::NotExported(format!(
            "the other server took {}, and lacks it",
            file.file_oid
        ))),
        None => Ok(()),
    }
}

/// Both URLs are asked for anew, since they may expire. Returns `false` if this hub does not give the file.
async fn copy_one(ours: &Side, theirs: &Side, file: &Listed) -> Result<bool> {
    let action =
        |answers: &mut Vec<Answer>, name| answers.first_mut()?.actions.as_mut()?.remove(name);
    let mut offer = ours.batch("download", &[file]).await?;
    let Some(download) = action(&mut offer, "download") else {
        let code = offer.first().and_then(|it| it.error.as_ref()?["code"].as_u64());
        return if matches!(code, Some(403 | 404 | 410)) {
            Ok(false)
        } else {
            Err(refusal(&offer[0]))
        };
    };
    let mut wish = theirs.batch("upload", &[file]).await?;
    let Some(upload) = action(&mut wish, "upload") else { return Ok(true) };
    let transport = ours.client.transport.clone();
    let mut source = transport.send(ours.act(Method::GET, &download)?).await?;
    // A gateway may send a download on to another.
    if let Some(next) =
        source.headers().get(reqwest::header::LOCATION).filter(|_| source.status().is_redirection())
    {
        let next =
            source.url().join(next.to_str().map_err(Error::garbled)?).map_err(Error::garbled)?;
        source = transport.send(ours.request(Method::GET, &next)).await?;
    }
    let pieces = stream::try_unfold((transport, source), |(transport, mut source)| async move {
        let piece =
            transport.piece(&mut source).await?.inspect(|it| transport.progress.transfer(it.len()));
        Ok(piece.map(|piece| (piece, (transport, source))))
    });
    let request = theirs.act(Method::PUT, &upload)?.header(CONTENT_LENGTH, file.size);
    theirs.relay(request.header(CONTENT_TYPE, "application/octet-stream"), pieces).await?;
    if let Some(verify) = action(&mut wish, "verify") {
        let request =
            theirs.act(Method::POST, &verify)?.header(CONTENT_TYPE, JSON).json(&file.named());
        theirs.client.transport.send_patiently(request, &super::PATIENCE.into()).await?;
    }
    Ok(true)
}

impl Listed {
    fn named(&self) -> Value {
        json!({ "oid": self.file_oid, "size": self.size })
    }
}

fn refusal(answer: &Answer) -> Error {
    let error = answer.error.clone().unwrap_or_default();
    let message = format!(
        "large file {}: {}",
        answer.oid,
        error["message"].as_str().unwrap_or("it was refused")
    );
    Error::Answer {
        status: error["code"].as_u64().and_then(|it| it.try_into().ok()).unwrap_or(400),
        message,
    }
}

#[tessera_runtime::boxed]
impl Side {
    async fn lacking<'a>(&self, files: Vec<&'a Listed>) -> Result<Vec<&'a Listed>> {
        let mut lacking = Vec::new();
        for some in files.chunks(BATCH_FILES) {
            let answers = self
                .client
                .transport
                .retry("asking about large files", || self.batch("upload", some))
                .await?;
            let wanted = answers
                .iter()
                .filter(|it| it.actions.as_ref().is_some_and(|it| it.contains_key("upload")));
            lacking.extend(
                wanted.filter_map(|answer| some.iter().find(|it| it.file_oid == answer.oid)),
            );
        }
        Ok(lacking)
    }

    /// An answer for each file. A refusal of an upload is an error.
    async fn batch(&self, operation: &str, files: &[&Listed]) -> Result<Vec<Answer>> {
        #[derive(Deserialize)]
        struct Batch {
            objects: Vec<Answer>,
        }
        let objects = Vec::from_iter(files.iter().map(|it| it.named()));
        let body = json!({ "operation": operation, "transfers": ["basic"], "objects": objects });
        let request = self.request(Method::POST, &self.url("info/lfs/objects/batch"));
        let request = request.header(CONTENT_TYPE, JSON).header(ACCEPT, JSON).json(&body);
        let transport = &self.client.transport;
        let Batch { objects } = transport.json(transport.send(request).await?).await?;
        if !files.iter().all(|file| objects.iter().any(|it| it.oid == file.file_oid)) {
            return Err(Error::garbled("a batch leaves out a file"));
        }
        match objects.iter().find(|it| it.error.is_some() && operation == "upload") {
            Some(refused) => Err(refusal(refused)),
            None => Ok(objects),
        }
    }

    /// As git-lfs does, it adds the token only if the action has no credentials of its own.
    fn act(&self, method: Method, action: &Action) -> Result<RequestBuilder> {
        let (url, headers) =
            (Url::parse(&action.href).map_err(Error::garbled)?, action.header.iter().flatten());
        let is_signed = url.query().is_some()
            || headers.clone().any(|it| AUTHORIZATION == *it.0.to_lowercase());
        let request = if is_signed {
            self.client.transport.http.request(method, url)
        } else {
            self.request(method, &url)
        };
        // The body's length is known, and so it is not sent in chunks.
        let headers = headers.filter(|it| !it.0.eq_ignore_ascii_case("transfer-encoding"));
        Ok(headers.fold(request, |request, (name, value)| request.header(name, value)))
    }
}
