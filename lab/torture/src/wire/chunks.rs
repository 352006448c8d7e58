//! The chunk protocol, Xet, as a client with an empty cache speaks it.

use std::collections::HashMap;
use std::ops::Range;

use bytes::Bytes;
use reqwest::{Method, RequestBuilder, StatusCode};
use serde_json::Value;
use tessera_chunking::{Chunker, Hash, TreeHasher, verification_hash};
use tessera_xet::xorb::{self, Scheme};
use tessera_xet::{DedupAnswer, ListedFile, Shard, Term, reconstruction};

use super::{File, Step, Wire, error_answer, json, malformed, receive, send, text};
use crate::history::{Answer, MAIN};

/// No chunk is over 128 KiB, so this many stay under a pack's 64 MiB.
const PACK_CHUNKS: usize = 500;

/// The right to use the chunk API.
struct Ticket {
    url: String,
    token: String,
}

/// An open upload: its chunks have all been promised or accepted, and only its shard is unsent.
pub(crate) struct PendingShard {
    ticket: Ticket,
    shard: Shard,
    /// Whether it names chunks that it did not send.
    pub offered: bool,
}

struct Chunk {
    hash: Hash,
    bytes: Bytes,
}

impl Wire {
    /// A ticket to `read` or to `write`.
    async fn ticket(&self, access: &str) -> Step<Ticket> {
        let reply = json(self.api(Method::GET, &format!("xet-{access}-token/{MAIN}"))).await?;
        let (url, token) = (text(&reply["casUrl"])?, text(&reply["accessToken"])?);
        Ok(Ticket { url: url.to_owned(), token: token.to_owned() })
    }

    fn chunk_api(&self, ticket: &Ticket, method: Method, route: &str) -> RequestBuilder {
        let url = self.rehost(&format!("{}/{route}", ticket.url));
        self.http.request(method, url).bearer_auth(&ticket.token)
    }

    /// Where the server says that it has each of these chunks, when asked about the first.
    async fn offered(&self, ticket: &Ticket, chunks: &[Chunk]) -> Step<Vec<Option<(Hash, u32)>>> {
        let route = format!("v1/chunks/default/{}", chunks[0].hash);
        let answer = match send(self.chunk_api(ticket, Method::GET, &route)).await {
            Ok(reply) => DedupAnswer::parse(&reply.body).map_err(malformed)?,
            // To a real client, every error here is a miss.
            Err(_) => return Ok(vec![None; chunks.len()]),
        };
        let mut places = HashMap::new();
        for pack in &answer.packs {
            places.extend(
                pack.chunks.iter().zip(0..).map(|(chunk, at)| (chunk.hash, (pack.hash, at))),
            );
        }
        Ok(chunks
            .iter()
            .map(|chunk| places.get(&answer.listed_hash(&chunk.hash)).copied())
            .collect())
    }

    /// Deduplicates a file, and sends the chunks that are new.
    pub(crate) async fn send_chunks(&self, file: &File) -> Step<PendingShard> {
        let ticket = self.ticket("write").await?;
        let chunks = cut(file);
        let places = self.offered(&ticket, &chunks).await?;
        let new = chunks.iter().zip(&places).filter(|(_, place)| place.is_none());
        let new: Vec<&Chunk> = new.map(|(chunk, _)| chunk).collect();
        let (mut new_places, offered) = (Vec::new(), new.len() < chunks.len());
        for chunks in new.chunks(PACK_CHUNKS) {
            let pack = tree(chunks.iter().copied()).pack_hash();
            let body = xorb::encode(chunks.iter().map(|chunk| &chunk.bytes), Scheme::Raw);
            let route = format!("v1/xorbs/default/{pack}");
            send(self.chunk_api(&ticket, Method::POST, &route).body(body)).await?;
            new_places.extend((0..chunks.len() as u32).map(|number| (pack, number)));
        }

        let mut new_places = new_places.into_iter();
        let places = places.iter().filter_map(|place| place.or_else(|| new_places.next()));
        let placed: Vec<(&Chunk, (Hash, u32))> = chunks.iter().zip(places).collect();
        let runs = placed.chunk_by(|(_, (pack, number)), (_, next)| *next == (*pack, number + 1));
        let terms = runs.map(|run| {
            let (pack, first) = run[0].1;
            Term {
                pack,
                chunks: first..first + run.len() as u32,
                plain_bytes: run.iter().map(|(chunk, _)| chunk.bytes.len() as u32).sum(),
                verification: Some(verification_hash(run.iter().map(|(chunk, _)| &chunk.hash))),
            }
        });
        let hash = tree(chunks.iter()).file_hash();
        let listed = ListedFile { hash, terms: terms.collect(), sha256: Some(file.sha256) };
        Ok(PendingShard {
            ticket,
            shard: Shard { files: vec![listed], packs: Vec::new() },
            offered,
        })
    }

    /// Ends an upload by the route of old clients, or by the `streamed` one of the newest.
    pub(crate) async fn send_shard(&self, pending: PendingShard, streamed: bool) -> Step<Answer> {
        let route = if streamed { "v2/shards" } else { "v1/shards" };
        let request = self.chunk_api(&pending.ticket, Method::POST, route);
        let reply = send(request.body(pending.shard.encode())).await?;
        if !streamed {
            return Ok(Answer::Done);
        }
        let frames = serde_json::Deserializer::from_slice(&reply.body).into_iter::<Value>();
        judge_last_frame(&frames.last().and_then(Result::ok).unwrap_or_default())
    }

    /// Reads the file that a HEAD named by `xet_hash`.
    pub(crate) async fn reconstruct(
        &self,
        xet_hash: &str,
        file: &File,
        range: Option<Range<u64>>,
    ) -> Step<Answer> {
        let ticket = self.ticket("read").await?;
        let mut request =
            self.chunk_api(&ticket, Method::GET, &format!("v1/reconstructions/{xet_hash}"));
        if let Some(range) = &range {
            request = request.header("range", format!("bytes={}-{}", range.start, range.end - 1));
        }
        let plan: reconstruction::V1 =
            serde_json::from_value(json(request).await?).map_err(malformed)?;
        let mut received = Vec::new();
        for reconstruction::Term { pack, chunks: wanted, .. } in &plan.terms {
            let mut fetches = plan.fetches.get(pack).into_iter().flatten();
            let fetch = fetches
                .find(|fetch| fetch.chunks.start <= wanted.start && wanted.end <= fetch.chunks.end)
                .ok_or_else(|| malformed("a term lies in no fetch"))?;
            let response = self.open(&fetch.url, Some(fetch.bytes.clone().into_inner())).await?;
            let chunks = xorb::decode(receive(response).await?.body).map_err(malformed)?;
            let skipped = (wanted.start - fetch.chunks.start) as usize;
            for chunk in chunks.iter().skip(skipped).take(wanted.len()) {
                received.extend_from_slice(chunk);
            }
        }
        received.drain(..received.len().min(plan.offset_into_first_range as usize));
        if let Some(range) = &range {
            received.truncate((range.end - range.start) as usize);
        }
        // A server that cuts a file in other places than clients do gives it another hash. One
        // that is only on the legacy hub has not been cut, and goes by its SHA-256.
        if range.is_none() && xet_hash != file.sha256.to_string() && xet_hash != hash_of(file) {
            return Ok(Answer::WrongBytes(format!("{xet_hash} in place of {}", hash_of(file))));
        }
        Ok(file.judge(range, &received))
    }

    /// Asks for a file by the hash that its uploader would give it.
    pub(crate) async fn reconstruct_unseen(&self, file: &File) -> Step<Answer> {
        self.reconstruct(&hash_of(file), file, None).await
    }

    /// Whether a dedup answer admits to having the file's first chunk.
    pub(crate) async fn offers_first_chunk(&self, file: &File) -> Step<bool> {
        Ok(self.offered(&self.ticket("write").await?, &cut(file)).await?[0].is_some())
    }
}

/// An error in a frame is judged as the same error is on the route that is not streamed, with one
/// exception that is stricter. A client goes by `retryable` alone, so a failure that it would not
/// retry counts as a refusal, which no fault excuses.
fn judge_last_frame(frame: &Value) -> Step<Answer> {
    match frame["type"].as_str() {
        Some("result") => return Ok(Answer::Done),
        Some("error") => {}
        _ => return Err(Answer::Lost(frame.to_string())),
    }
    let status = frame["status"].as_u64().and_then(|status| u16::try_from(status).ok());
    let status =
        status.filter(|status| *status >= 400).and_then(|it| StatusCode::from_u16(it).ok());
    let status = status.ok_or_else(|| malformed(format!("{frame} has no error status")))?;
    let message = text(&frame["message"])?;
    Err(match error_answer(status, frame["code"].as_str(), message) {
        Answer::Lost(message) if frame["retryable"] != true => {
            Answer::Refused { status: status.as_u16(), message }
        }
        answer => answer,
    })
}

fn hash_of(file: &File) -> String {
    tree(cut(file).iter()).file_hash().to_string()
}

fn cut(file: &File) -> Vec<Chunk> {
    let (mut chunker, mut pieces) = (Chunker::new(), Vec::new());
    chunker.push(file.bytes().into(), &mut pieces);
    pieces.extend(chunker.finish());
    pieces.into_iter().map(|bytes| Chunk { hash: Hash::of_chunk(&bytes), bytes }).collect()
}

fn tree<'a>(chunks: impl Iterator<Item = &'a Chunk>) -> TreeHasher {
    chunks.map(|chunk| (chunk.hash, chunk.bytes.len() as u64)).collect()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::{Answer, judge_last_frame};

    #[test]
    fn an_error_in_a_frame_is_judged_by_its_status_and_code() {
        let judge = |status: u16, code: Option<&str>, retryable: bool| {
            let frame = json!({
                "type": "error", "message": "no", "retryable": retryable, "status": status, "code": code,
            });
            judge_last_frame(&frame).unwrap_err()
        };
        assert_eq!(judge(404, Some("RepoNotFound"), false), Answer::NoRepository);
        assert!(matches!(judge(404, None, false), Answer::Refused { status: 404, .. }));
        for status in [408, 429, 503] {
            assert!(matches!(judge(status, None, true), Answer::Lost(_)));
            assert!(matches!(judge(status, None, false), Answer::Refused { .. }));
        }
        assert!(matches!(judge(200, None, true), Answer::WrongBytes(_)));
    }
}
