//! The steps of the whole-file protocol: Git LFS's batch, PUT and verify, and plain GET.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::Range;

use reqwest::{Body, Method, RequestBuilder, header};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::client::{json, perform, send, text};
use crate::{Client, Content, Error, Pointer, Repository, Resolved, Result, Sink};

const LFS_JSON: &str = "application/vnd.git-lfs+json";
const BLOCK_BYTES: u64 = 256 << 10;

/// What a batch tells the client to do with an object that the server lacks.
#[derive(Debug, Clone, Deserialize)]
pub struct Actions {
    upload: Action,
    verify: Option<Action>,
}

#[derive(Debug, Clone, Deserialize)]
struct Action {
    href: String,
    #[serde(default)]
    header: BTreeMap<String, String>,
}

impl Actions {
    /// Whether the client is told to verify its upload.
    pub fn asks_to_verify(&self) -> bool {
        self.verify.is_some()
    }

    /// The URL that takes the bytes, or that completes an upload in parts.
    pub fn upload_url(&self) -> &str {
        &self.upload.href
    }
}

impl Repository {
    /// Asks where to upload. `None` is "already exists", which is an acknowledgement.
    pub async fn batch_upload(&self, pointer: &Pointer) -> Result<Option<Actions>> {
        serde_json::from_value(self.batch("upload", pointer).await?).map_err(Error::malformed)
    }

    /// Finds a file by its hash, as git-lfs does. The result names no commit.
    pub async fn batch_download(&self, pointer: &Pointer) -> Result<Resolved> {
        let actions = self.batch("download", pointer).await?;
        let url = actions["download"]["href"].as_str().ok_or(Error::malformed("no download"))?;
        Ok(Resolved {
            commit: String::new(),
            etag: pointer.sha256.clone(),
            size: pointer.size,
            url: url.into(),
            redirected: true,
            xet: None,
        })
    }

    async fn batch(&self, operation: &str, pointer: &Pointer) -> Result<Value> {
        let body = json!({
            "operation": operation,
            "transfers": ["basic", "multipart"],
            "objects": [pointer],
            "hash_algo": "sha256",
        });
        let path = format!("{}.git/info/lfs/objects/batch", self.web());
        let request = self.client.request(Method::POST, &path).header(header::ACCEPT, LFS_JSON);
        let request = request.header(header::CONTENT_TYPE, LFS_JSON).json(&body);
        let answer: Value = json(send(request).await?).await?;
        let object = answer.pointer("/objects/0").ok_or(Error::malformed("an empty batch"))?;
        match object["error"]["code"].as_u64() {
            None => Ok(object["actions"].clone()),
            Some(status) => Err(Error::Refused {
                request: format!("POST {path}"),
                status: status as u16,
                code: None,
                message: object["error"]["message"].as_str().unwrap_or_default().into(),
            }),
        }
    }
}

impl Client {
    /// Sends the bytes, without a token: in one PUT, or in parts if the server asked for them.
    pub async fn put(&self, actions: &Actions, pointer: &Pointer, content: &Content) -> Result<()> {
        let Action { href, header } = &actions.upload;
        let Some(part_bytes) = header.get("chunk_size") else {
            return perform(self.put_range(href, content, 0..content.size())).await;
        };
        let part_bytes: u64 = part_bytes.parse().map_err(Error::malformed)?;
        let numbered = header.iter().filter_map(|(key, url)| Some((key.parse().ok()?, url)));
        let mut parts = Vec::new();
        for (number, url) in numbered.collect::<BTreeMap<u64, _>>() {
            let range =
                number.saturating_sub(1) * part_bytes..content.size().min(number * part_bytes);
            let response = send(self.put_range(url, content, range)).await?;
            let etag = text(&response, "etag").ok_or(Error::malformed("a part has no ETag"))?;
            parts.push(json!({ "partNumber": number, "etag": etag }));
        }
        perform(self.http.post(href).json(&json!({ "oid": pointer.sha256, "parts": parts }))).await
    }

    /// Calls verify, if the batch offered it.
    pub async fn verify(&self, actions: &Actions, pointer: &Pointer) -> Result<()> {
        let usual = || format!("{}/verify", actions.upload_url());
        let href = actions.verify.as_ref().map_or_else(usual, |it| it.href.clone());
        perform(self.request(Method::POST, &href).json(pointer)).await
    }

    fn put_range(&self, url: &str, content: &Content, range: Range<u64>) -> RequestBuilder {
        let request = self.http.put(url).header(header::CONTENT_LENGTH, range.end - range.start);
        let blocks = content.blocks_of(range, BLOCK_BYTES).map(Ok::<_, Infallible>);
        request.body(Body::wrap_stream(futures::stream::iter(blocks)))
    }

    pub(crate) async fn download(
        &self,
        file: &Resolved,
        range: Range<u64>,
        sink: Sink<'_>,
    ) -> Result<()> {
        let is_whole = range == (0..file.size);
        if !is_whole && range.is_empty() {
            return Ok(());
        }
        let mut response = match (file.redirected, is_whole) {
            (true, _) => self.fetch(&file.url, Some(&range).filter(|_| !is_whole)).await?,
            (false, true) => send(self.request(Method::GET, &file.url)).await?,
            (false, false) => send(ranged(self.request(Method::GET, &file.url), &range)).await?,
        };
        if response.status() != if is_whole { 200 } else { 206 } {
            return Err(Error::malformed(format!("{range:?} got {}", response.status())));
        }
        let mut offset = range.start;
        while let Some(block) = response.chunk().await? {
            if block.len() as u64 > range.end - offset {
                return Err(Error::malformed("the body is too long"));
            }
            sink(offset, &block);
            offset += block.len() as u64;
        }
        if offset == range.end { Ok(()) } else { Err(Error::malformed("the body is too short")) }
    }
}

pub(crate) fn ranged(request: RequestBuilder, range: &Range<u64>) -> RequestBuilder {
    request.header(header::RANGE, format!("bytes={}-{}", range.start, range.end - 1))
}
