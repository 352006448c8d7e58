//! The chunk API: Xet's routes for uploads, and Tessera's own list of a file's chunks.

use std::time::{Duration, SystemTime};

use bytes::{Buf, Bytes};
use reqwest::header::CONTENT_TYPE;
use reqwest::{Method, RequestBuilder, Url};
use serde::Deserialize;
use tessera_chunking::{Hash, MAX_CHUNK_BYTES, Prefix};
use tessera_formats::Frame;
use tessera_xet::{DedupAnswer, ListedChunk, Shard};
use tokio::sync::Mutex;

use crate::transport::BodyKind;
use crate::transport::Transport;
use crate::{Client, Error, Result};

const RENEWAL_MARGIN: Duration = Duration::from_secs(120);
const PREFIX_HEADER: &str = "x-tessera-prefix";
const STATES_HEADER: &str = "x-tessera-hash-states";
const LIST_ENTRY_BYTES: usize = 36;

#[derive(Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
struct Access {
    cas_url: String,
    access_token: String,
    exp: u64,
    #[serde(skip)]
    takes_frames: bool,
    /// The path that gave it, after any redirect.
    #[serde(skip)]
    given_at: String,
}

/// One line of the answer to a shard.
#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "lowercase")]
enum Line {
    Result,
    Error {
        message: String,
        retryable: bool,
        /// What the same error would have had as an answer of its own.
        status: Option<u16>,
    },
    #[serde(other)]
    StillWorking,
}

/// The chunk API, as one push or pull of one repository sees it.
#[derive(Debug)]
pub(crate) struct ChunkApi {
    client: Client,
    /// It names the upload's epoch, so it stays as it is when the token is renewed.
    pub(crate) url: String,
    /// Whether packs go as frames, which are shorter than Xet's form and cost both sides less.
    pub(crate) takes_frames: bool,
    token_url: Url,
    access: Mutex<Access>,
}

#[tessera_runtime::boxed]
impl ChunkApi {
    /// Gets a token from the hub's `xet-read-token` or `xet-write-token` route.
    pub(crate) async fn open(client: &Client, token_url: Url) -> Result<Self> {
        let transport = &client.transport;
        let access = transport.retry("getting a token", || ask(transport, &token_url)).await?;
        let url = access.cas_url.trim_end_matches('/').to_owned();
        let takes_frames = access.takes_frames;
        Ok(Self {
            client: client.clone(),
            url,
            takes_frames,
            token_url,
            access: Mutex::new(access),
        })
    }

    /// Whether the repository's name now leads to another, which ends this upload and allows a new one.
    pub(crate) async fn was_renamed(&self) -> bool {
        let transport = &self.client.transport;
        let now = transport.retry("getting a token", || ask(transport, &self.token_url)).await;
        let before = [self.token_url.path().to_owned(), self.access.lock().await.given_at.clone()];
        now.is_ok_and(|now| !before.contains(&now.given_at))
    }

    async fn request(&self, method: Method, route: &str) -> Result<RequestBuilder> {
        let transport = &self.client.transport;
        let mut access = self.access.lock().await;
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        if (now + RENEWAL_MARGIN).as_secs() > access.exp {
            *access = ask(transport, &self.token_url).await?;
        }
        let request = transport.http.request(method, format!("{}{route}", self.url));
        Ok(request.bearer_auth(&access.access_token))
    }

    /// The body of a GET, or `None` for a 404.
    async fn get(&self, route: &str) -> Result<Option<Vec<u8>>> {
        let transport = &self.client.transport;
        match transport.send(self.request(Method::GET, route).await?).await {
            Err(error) if error.status() == Some(404) => Ok(None),
            answer => transport.body(answer?).await.map(Some),
        }
    }

    /// Packs that may hold `chunk` and the chunks after it.
    pub(crate) async fn query(&self, chunk: Hash) -> Result<Option<DedupAnswer>> {
        self.ask(&format!("/v1/chunks/default/{chunk}")).await
    }

    /// Asks only for the files that hold this very chunk, which costs the hub little if none does.
    pub(crate) async fn query_exactly(&self, chunk: Hash) -> Result<Option<DedupAnswer>> {
        self.ask(&format!("/v1/chunks/default/{chunk}?exact=true")).await
    }

    async fn ask(&self, path: &str) -> Result<Option<DedupAnswer>> {
        let attempt = || async {
            let body = self.get(path).await?;
            body.map(|body| DedupAnswer::parse(&body).map_err(Error::garbled)).transpose()
        };
        self.client.transport.retry("asking what the hub has", attempt).await
    }

    /// Sends a pack once.
    pub(crate) async fn send_pack(&self, pack: Hash, body: &[Bytes]) -> Result<()> {
        let transport = &self.client.transport;
        let mut request = self.request(Method::POST, &format!("/v1/xorbs/default/{pack}")).await?;
        if self.takes_frames {
            request = request.header(CONTENT_TYPE, Frame::MEDIA_TYPE);
        }
        match transport.send_body(request, body, BodyKind::Pack).await {
            // We made the pack, so it was sound when it left.
            Err(error) if error.status() == Some(400) => {
                Err(Error::Mismatch(format!("a pack, as the hub received it ({error}),")))
            }
            answer => transport.body(answer?).await.map(drop),
        }
    }

    /// Makes the hub hash the `stretch` of a file that follows `prefix`. Returns the longer prefix.
    /// It can use one more core for each of the `states` that the hash has within the stretch.
    pub(crate) async fn extend_prefix(
        &self,
        prefix: Option<&str>,
        stretch: &Shard,
        states: &[Prefix],
    ) -> Result<String> {
        #[derive(Deserialize)]
        struct Answer {
            prefix: String,
        }

        let (transport, body) = (&self.client.transport, [Bytes::from(stretch.encode())]);
        let request = showing(prefix, self.request(Method::POST, "/v1/prefixes").await?);
        let states = Vec::from_iter(states.iter().map(Prefix::to_text));
        let request = request.header(STATES_HEADER, states.join(","));
        let answer = transport.send_body(request, &body, BodyKind::Shard).await?;
        Ok(transport.json::<Answer>(answer).await?.prefix)
    }

    /// Makes the hub verify files and keep them. It shows signs of life while it reads them.
    pub(crate) async fn send_shard(&self, shard: &Shard, prefix: Option<&str>) -> Result<()> {
        let (transport, body) = (&self.client.transport, [Bytes::from(shard.encode())]);
        let attempt = || async {
            let request = showing(prefix, self.request(Method::POST, "/v2/shards").await?);
            let mut answer = transport.send_body(request, &body, BodyKind::Shard).await?;
            let mut unread = Vec::new();
            while let Some(piece) = transport.piece(&mut answer).await? {
                unread.extend_from_slice(&piece);
                while let Some(end) = unread.iter().position(|&byte| byte == b'\n') {
                    let line: Vec<u8> = unread.drain(..=end).collect();
                    match serde_json::from_slice(&line).map_err(Error::garbled)? {
                        Line::StillWorking => {}
                        Line::Result => return Ok(()),
                        Line::Error { message, retryable, status } => {
                            let status = status.unwrap_or(if retryable { 503 } else { 400 });
                            return Err(Error::Answer { status, message });
                        }
                    }
                }
            }
            Err(Error::garbled("it ends before the verdict on the upload"))
        };
        transport.retry("finishing the upload", attempt).await.map_err(|error| match error {
            Error::Answer { status: 400 | 404 | 409 | 410, message } => Error::Refused(message),
            error => error,
        })
    }

    /// Says that no shard will follow. If this fails, the hub ends the upload by its timer.
    pub(crate) async fn close_upload(&self) {
        if let Ok(request) = self.request(Method::DELETE, "/v1/upload").await {
            self.client.transport.send(request).await.ok();
        }
    }

    /// A file's chunks, not yet checked against its hash. It has none until it has been converted.
    pub(crate) async fn chunk_list(
        &self,
        file: Hash,
        size: u64,
    ) -> Result<Option<Vec<ListedChunk>>> {
        let (mut chunks, mut offset) = (Vec::new(), 0);
        while offset < size {
            let Some(page) = self.get(&format!("/v1/chunk-lists/{file}?offset={offset}")).await?
            else {
                return Ok(None);
            };
            let mut page = &page[..];
            if page.try_get_u64_le() != Ok(offset) || page.len() < LIST_ENTRY_BYTES {
                return Err(Error::garbled("a page of a chunk list is out of place"));
            }
            for mut entry in page.chunks_exact(LIST_ENTRY_BYTES) {
                let mut hash = Hash::default();
                entry.copy_to_slice(&mut hash.0);
                let plain_bytes = entry.get_u32_le();
                offset += u64::from(plain_bytes);
                if !(1..=MAX_CHUNK_BYTES).contains(&(plain_bytes as usize)) || offset > size {
                    return Err(Error::garbled("a listed chunk has an impossible length"));
                }
                chunks.push(ListedChunk { hash, plain_bytes });
            }
        }
        Ok(Some(chunks))
    }
}

async fn ask(transport: &Transport, token_url: &Url) -> Result<Access> {
    let answer = transport.send(transport.request(Method::GET, token_url)).await?;
    let takes_frames =
        answer.headers().get("accept-post").is_some_and(|it| it == Frame::MEDIA_TYPE);
    let given_at = answer.url().path().to_owned();
    Ok(Access { takes_frames, given_at, ..transport.json(answer).await? })
}

fn showing(prefix: Option<&str>, request: RequestBuilder) -> RequestBuilder {
    prefix.into_iter().fold(request, |request, prefix| request.header(PREFIX_HEADER, prefix))
}
