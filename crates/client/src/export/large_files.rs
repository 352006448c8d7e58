//! Streams to the other server the large files that it lacks, by Git LFS.

use std::collections::BTreeMap;
use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use reqwest::header::{ACCEPT, AUTHORIZATION, CONTENT_LENGTH, CONTENT_TYPE, ETAG, LOCATION, RANGE};
use reqwest::{Method, RequestBuilder, Response, StatusCode, Url};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::timeout;

use super::git::Refs;
use super::{Exported, PATIENCE, PurgedFile, Side};
use crate::{Error, Result};

/// As many as git-lfs asks about at once.
const BATCH_FILES: usize = 100;
const JSON: &str = "application/vnd.git-lfs+json";
/// The keys of a query with which a URL carries its own credentials.
const SIGNATURES: [&str; 5] = ["token", "sig", "signature", "x-amz-signature", "x-goog-signature"];
/// So many ids fit in a request.
const COMMITS_AT_ONCE: usize = 5000;

#[derive(Deserialize)]
struct Listed {
    oid: String,
    size: u64,
    path: String,
}

#[derive(Deserialize)]
struct Answer {
    oid: String,
    /// Whether its actions need no credentials.
    authenticated: Option<bool>,
    actions: Option<BTreeMap<String, Action>>,
    error: Option<Value>,
}

#[derive(Deserialize)]
struct Action {
    href: String,
    /// An upload in parts has `chunk_size` here, and each part's URL under its number.
    header: Option<BTreeMap<String, Value>>,
    #[serde(skip)]
    is_authenticated: bool,
}

/// Some bytes of a file, and where they go.
type Part = (Range<u64>, Action);

/// Sends those of the commits that the `wanted` refs lead to.
pub(super) async fn copy(
    ours: &Side,
    theirs: &Side,
    wanted: &Refs,
    done: &mut Exported,
) -> Result<()> {
    let files;
    (files, done.purged) = ours.large_files_in(wanted).await?;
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
    done.withheld = withheld.into_iter().map(|it| it.0.path.clone()).collect();
    match theirs.lacking(sent.into_iter().map(|it| it.0).collect()).await?.first() {
        Some(file) => {
            Err(Error::NotExported(format!("the other server took {}, and lacks it", file.oid)))
        }
        None => Ok(()),
    }
}

/// Both URLs are asked for anew, since they may expire. Returns `false` if this hub does not give the file.
async fn copy_one(ours: &Side, theirs: &Side, file: &Listed) -> Result<bool> {
    let mut wish = theirs.batch("upload", &[file]).await?.remove(0);
    let Some(upload) = wish.take("upload") else { return Ok(true) };
    let is_sent = match upload.parts(file.size)? {
        None => put(ours, theirs, file, 0..file.size, theirs.act(Method::PUT, &upload)?)
            .await?
            .is_some(),
        Some(parts) => put_parts(ours, theirs, file, &upload, parts).await?,
    };
    if let Some(verify) = wish.take("verify").filter(|_| is_sent) {
        theirs.post(theirs.act(Method::POST, &verify)?, &file.named()).await?;
    }
    Ok(is_sent)
}

/// Each step is tried again by itself, since a whole file may take hours. The parts go side by side, since
/// their URLs expire.
async fn put_parts(
    ours: &Side,
    theirs: &Side,
    file: &Listed,
    upload: &Action,
    parts: Vec<Part>,
) -> Result<bool> {
    let transport = &ours.client.transport;
    let sends = Vec::from_iter(parts.iter().map(|(range, part)| {
        transport.retry("copying a part", move || async move {
            put(ours, theirs, file, range.clone(), theirs.act(Method::PUT, part)?).await
        })
    }));
    let (mut answers, mut sent) =
        (stream::iter(sends).buffered(ours.client.settings().streams).boxed(), Vec::new());
    while let Some(answer) = answers.try_next().await? {
        let Some(answer) = answer else { return Ok(false) };
        let etag = answer.headers().get(ETAG).and_then(|it| it.to_str().ok());
        let etag = etag.ok_or_else(|| Error::garbled("it gave a part no ETag"))?;
        sent.push(json!({ "partNumber": sent.len() + 1, "etag": etag }));
    }
    let (completion, body) =
        (upload.at(upload.href.clone()), json!({ "oid": file.oid, "parts": sent }));
    let join = || async { theirs.post(theirs.act(Method::POST, &completion)?, &body).await };
    match transport.retry("joining the parts", join).await {
        // An attempt whose answer was lost may have ended the upload.
        Err(error) if !theirs.lacking(vec![file]).await?.is_empty() => Err(error),
        _ => Ok(true),
    }
}

/// Sends these bytes of a file as the body of `request`. `None` if this hub does not give the file.
async fn put(
    ours: &Side,
    theirs: &Side,
    file: &Listed,
    range: Range<u64>,
    request: RequestBuilder,
) -> Result<Option<Response>> {
    let Some(source) = ours.download(file, &range).await? else { return Ok(None) };
    let state = (ours.client.transport.clone(), source);
    let pieces = stream::try_unfold(state, |(transport, mut source)| async move {
        let piece =
            transport.piece(&mut source).await?.inspect(|it| transport.progress.transfer(it.len()));
        Ok(piece.map(|piece| (piece, (transport, source))))
    });
    let request = request.header(CONTENT_LENGTH, range.end - range.start);
    theirs.relay(request.header(CONTENT_TYPE, "application/octet-stream"), pieces).await.map(Some)
}

impl Listed {
    fn named(&self) -> Value {
        json!({ "oid": self.oid, "size": self.size })
    }
}

impl Answer {
    fn take(&mut self, name: &str) -> Option<Action> {
        let action = self.actions.as_mut()?.remove(name)?;
        Some(Action { is_authenticated: self.authenticated == Some(true), ..action })
    }
}

impl Action {
    fn headers(&self) -> impl Iterator<Item = (&str, String)> {
        let text = |value: &Value| value.as_str().map_or_else(|| value.to_string(), str::to_owned);
        self.header.iter().flatten().map(move |(name, value)| (name.as_str(), text(value)))
    }

    /// A step of this upload in parts.
    fn at(&self, href: String) -> Self {
        Self { href, header: None, is_authenticated: self.is_authenticated }
    }

    /// The parts of a file of `size` bytes, unless it is to be sent whole.
    fn parts(&self, size: u64) -> Result<Option<Vec<Part>>> {
        let Some((_, bytes)) = self.headers().find(|it| it.0 == "chunk_size") else {
            return Ok(None);
        };
        let urls = self.headers().filter_map(|(name, url)| Some((name.parse::<u64>().ok()?, url)));
        let urls = BTreeMap::from_iter(urls);
        let bytes = (bytes.parse::<u64>().ok())
            .filter(|&bytes| bytes > 0 && size.div_ceil(bytes) == urls.len() as u64)
            .ok_or_else(|| Error::garbled("its parts do not add up to the file"))?;
        let part = |(place, url): (u64, _)| {
            (place * bytes..size.min((place + 1).saturating_mul(bytes)), self.at(url))
        };
        Ok(Some((0..).zip(urls.into_values()).map(part).collect()))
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
    /// Those that it has, and those that it has purged.
    async fn large_files_in(&self, refs: &Refs) -> Result<(Vec<Listed>, Vec<PurgedFile>)> {
        #[derive(Deserialize)]
        struct Page {
            files: Vec<Listed>,
            #[serde(default)]
            purged: Vec<PurgedFile>,
            next: Option<String>,
        }
        let (transport, url) = (&self.client.transport, self.api_url(&["export", "large-files"]));
        let (mut files, mut purged) = (BTreeMap::new(), BTreeMap::new());
        for commits in Vec::from_iter(refs.commits()).chunks(COMMITS_AT_ONCE) {
            let mut after = None;
            loop {
                let body = json!({ "commits": commits, "after": after });
                let attempt = || async {
                    let request = transport.request(Method::POST, &url).json(&body);
                    transport.json(transport.send_patiently(request, &PATIENCE.into()).await?).await
                };
                let page: Page = transport.retry("listing large files", attempt).await?;
                files.extend(page.files.into_iter().map(|it| (it.oid.clone(), it)));
                purged.extend(page.purged.into_iter().map(|it| (it.oid.clone(), it)));
                after = page.next;
                if after.is_none() {
                    break;
                }
            }
        }
        Ok((files.into_values().collect(), purged.into_values().collect()))
    }

    /// `None` if the file is blocked, or has just been purged.
    async fn download(&self, file: &Listed, range: &Range<u64>) -> Result<Option<Response>> {
        let mut offer = self.batch("download", &[file]).await?.remove(0);
        let Some(action) = offer.take("download") else {
            return match offer.error.as_ref().and_then(|it| it["code"].as_u64()) {
                Some(403 | 404 | 410) => Ok(None),
                _ => Err(refusal(&offer)),
            };
        };
        let (transport, is_whole) = (&self.client.transport, *range == (0..file.size));
        let get = async |request: RequestBuilder| {
            let request = match is_whole {
                true => request,
                false => request.header(RANGE, format!("bytes={}-{}", range.start, range.end - 1)),
            };
            let patience = transport.settings.stall_timeout;
            Result::Ok(
                timeout(patience, request.send()).await.map_err(|_| Error::Stalled(patience))??,
            )
        };
        let mut answer = get(self.act(Method::GET, &action)?).await?;
        // A gateway may send a download on to another.
        if let Some(next) =
            answer.headers().get(LOCATION).filter(|_| answer.status().is_redirection())
        {
            let next = answer
                .url()
                .join(next.to_str().map_err(Error::garbled)?)
                .map_err(Error::garbled)?;
            answer = get(self.request(Method::GET, &next)).await?;
        }
        // The batch gives a URL for a blocked file too.
        if answer.headers().get("x-error-code").is_some_and(|code| code == "Blocked") {
            return Ok(None);
        }
        let answer = transport.check(answer).await?;
        if !is_whole && answer.status() != StatusCode::PARTIAL_CONTENT {
            return Err(Error::garbled("it gave a whole file for a part"));
        }
        Ok(Some(answer))
    }

    async fn post(&self, request: RequestBuilder, body: &Value) -> Result<()> {
        let request = request.header(CONTENT_TYPE, JSON).json(body);
        self.client.transport.send_patiently(request, &PATIENCE.into()).await.map(drop)
    }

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
            lacking.extend(wanted.filter_map(|answer| some.iter().find(|it| it.oid == answer.oid)));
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
        let transfers =
            if operation == "upload" { &["basic", "multipart"][..] } else { &["basic"] };
        let body = json!({ "operation": operation, "transfers": transfers, "objects": objects });
        let request = self.request(Method::POST, &self.url("info/lfs/objects/batch"));
        let request = request.header(CONTENT_TYPE, JSON).header(ACCEPT, JSON).json(&body);
        let transport = &self.client.transport;
        let Batch { objects } = transport.json(transport.send(request).await?).await?;
        if !files.iter().all(|file| objects.iter().any(|it| it.oid == file.oid)) {
            return Err(Error::garbled("a batch leaves out a file"));
        }
        match objects.iter().find(|it| it.error.is_some() && operation == "upload") {
            Some(refused) => Err(refusal(refused)),
            None => Ok(objects),
        }
    }

    /// As git-lfs does, it adds the token only if the action has no credentials of its own.
    fn act(&self, method: Method, action: &Action) -> Result<RequestBuilder> {
        let url = Url::parse(&action.href).map_err(Error::garbled)?;
        let is_signed = action.is_authenticated
            || url.query_pairs().any(|it| SIGNATURES.contains(&&*it.0.to_lowercase()))
            || action.headers().any(|it| AUTHORIZATION == *it.0.to_lowercase());
        let request = if is_signed {
            self.client.transport.http.request(method, url)
        } else {
            self.request(method, &url)
        };
        // The body's length is known, and so it is not sent in chunks.
        let headers = action.headers().filter(|it| !it.0.eq_ignore_ascii_case("transfer-encoding"));
        Ok(headers.fold(request, |request, (name, value)| request.header(name, value)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Export, Settings};

    #[test]
    fn an_action_gets_the_token_unless_it_has_credentials_or_leads_elsewhere() {
        let export =
            Export { url: "http://hub/ada/m".into(), token: Some("t".into()), is_forced: false };
        let side = Side::of(&export, &Settings::new("http://ours")).unwrap();
        let has_token = |href: &str, is_authenticated| {
            let action = Action { href: href.into(), header: None, is_authenticated };
            let request = side.act(Method::PUT, &action).unwrap().build().unwrap();
            request.headers().contains_key(AUTHORIZATION)
        };
        assert!(has_token("http://hub/objects/1?size=5", false));
        assert!(!has_token("http://hub/objects/1?size=5", true));
        assert!(!has_token("http://hub/objects/1?X-Amz-Signature=5", false));
        assert!(!has_token("http://other/objects/1", false));
    }
}
