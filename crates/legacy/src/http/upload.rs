//! Writes one large file to the hub as an old client would: batch, PUT or parts, verify.
//!
//! Invariant (saved): success means that the hub has acknowledged the whole object.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::channel::mpsc;
use futures::{SinkExt, StreamExt};
use reqwest::header::{CONTENT_LENGTH, CONTENT_TYPE};
use reqwest::{Method, RequestBuilder, Response, Url};
use serde_json::{Value, json};
use tessera_catalog::RepositoryName;
use tessera_runtime::phase::{Phase, timed};
use tokio::time::timeout;

use super::HttpHub;
use super::batch::{Action, LFS_JSON};
use super::transport;
use crate::{Body, Credential, Error, Object, Result};

/// A body, dealt out in parts of exact lengths.
struct Source {
    body: Body,
    left_over: Bytes,
}

impl Source {
    async fn take(&mut self, at_most: u64) -> Result<Bytes> {
        while self.left_over.is_empty() {
            self.left_over = (self.body.next().await)
                .ok_or_else(|| Error::NotSent { reason: "the upload ended early".into() })??;
        }
        Ok(self.left_over.split_to(at_most.min(self.left_over.len() as u64) as usize))
    }
}

#[tessera_runtime::boxed]
impl HttpHub {
    pub(super) async fn upload_object(
        &self,
        repository: &RepositoryName,
        object: Object,
        body: Body,
    ) -> Result<()> {
        let actions = self.batch_one(repository, "upload", object).await?;
        let Some(upload) = actions.upload else { return Ok(()) };
        let mut source = Source { body, left_over: Bytes::new() };
        if upload.header.contains_key("chunk_size") {
            self.put_parts(&upload, object, &mut source).await?;
        } else {
            let url = upload.href.parse().map_err(Error::unknown)?;
            self.put(self.request_for(&upload, Method::PUT, url), object.size, &mut source).await?;
        }
        if let Some(verify) = actions.verify {
            // The hub may call itself by another hostname, to which no token would be sent.
            let named: Url = verify.href.parse().map_err(Error::unknown)?;
            let mut own = self.web(repository, ".git", &["info", "lfs", "objects", "verify"]);
            own.set_query(named.query());
            let url = if own.path() == named.path() { own } else { named };
            let mut request = self.request_for(&verify, Method::POST, url);
            if !verify.header.keys().any(|name| name.eq_ignore_ascii_case("authorization")) {
                request = self.sign(&Credential::Operator, request)?;
            }
            self.post(request, json!({ "oid": object.sha256, "size": object.size })).await?;
        }
        Ok(())
    }

    pub(super) async fn ask_part_bytes(
        &self,
        repository: &RepositoryName,
        size: u64,
    ) -> Result<Option<u64>> {
        let made_up = Object { sha256: tessera_chunking::Sha256::of(b"?"), size };
        let upload = self.batch_one(repository, "upload", made_up).await?.upload;
        Ok(upload.and_then(|it| it.text("chunk_size")?.parse().ok()))
    }

    fn request_for(&self, action: &Action, method: Method, url: Url) -> RequestBuilder {
        self.link(action, url).request(&self.clients.writes, method)
    }

    async fn put_parts(&self, upload: &Action, object: Object, source: &mut Source) -> Result<()> {
        let part_bytes = upload.text("chunk_size").and_then(|text| text.parse::<u64>().ok());
        let urls: BTreeMap<u64, String> = (upload.header.keys())
            .filter_map(|name| Some((name.parse().ok()?, upload.text(name)?)))
            .collect();
        let part_bytes = part_bytes
            .filter(|&bytes| bytes > 0 && object.size.div_ceil(bytes) == urls.len() as u64)
            .ok_or_else(|| Error::unknown("its parts do not add up to the file"))?;

        let (mut parts, mut left) = (Vec::new(), object.size);
        for url in urls.into_values() {
            let length = left.min(part_bytes);
            let reply = self.put(self.clients.writes.put(url), length, source).await?;
            let etag = transport::header(&reply, "etag")
                .ok_or_else(|| Error::unknown("it gave a part no ETag"))?;
            parts.push(json!({ "partNumber": parts.len() + 1, "etag": etag }));
            left -= length;
        }
        let completion = json!({ "oid": object.sha256, "parts": parts });
        self.post(self.clients.writes.post(&upload.href), completion).await
    }

    /// A PUT may take days. What is bounded is each stretch for which the hub takes nothing.
    async fn put(
        &self,
        request: RequestBuilder,
        length: u64,
        source: &mut Source,
    ) -> Result<Response> {
        let deadlines = self.deadlines;
        let (mut pieces, receiver) = mpsc::channel::<Bytes>(1);
        let body = reqwest::Body::wrap_stream(receiver.map(Ok::<_, Error>));
        let reply = request.header(CONTENT_LENGTH, length).body(body).send();
        let feed = async {
            let mut left = length;
            while left > 0 {
                let piece = source.take(left).await?;
                left -= piece.len() as u64;
                let taken =
                    timed(Phase::Legacy, timeout(deadlines.write, pieces.send(piece))).await;
                if taken.map_err(|_| transport::silent(deadlines.write))?.is_err() {
                    // The hub has hung up, and its reply will say why.
                    break;
                }
            }
            pieces.close_channel();
            timed(Phase::Legacy, tokio::time::sleep(deadlines.write)).await;
            Err(transport::silent(deadlines.write))
        };
        let reply = tokio::select! {
            biased;
            reply = reply => reply.map_err(transport::network)?,
            failure = feed => return failure,
        };
        transport::succeeded(transport::accept(reply, deadlines.silence).await?)
    }

    async fn post(&self, request: RequestBuilder, body: Value) -> Result<()> {
        let request = request.header(CONTENT_TYPE, LFS_JSON).body(body.to_string());
        transport::succeeded(transport::send(request, self.deadlines.write).await?).map(drop)
    }
}
