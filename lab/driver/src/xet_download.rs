//! Xet downloads: a token, then reconstructions, then the fetches that they name.

use std::collections::BTreeMap;
use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use reqwest::Method;
use serde::Deserialize;
use tessera_xet::reconstruction::{FetchRange, V2};
use tessera_xet::xorb::Parser;

use crate::client::{json, send};
use crate::whole_file::ranged;
use crate::{Client, Error, Result, Sink};

/// The real client's first page, and the number of fetches that it starts with.
const PAGE_BYTES: u64 = 256_000_000;
const FETCHES_IN_FLIGHT: usize = 4;

/// A token for the chunk API. It is never refreshed.
#[derive(Debug, Clone)]
pub struct XetSession {
    /// The chunk API's URL.
    pub url: String,
    /// A client of that URL with that token, for any request.
    pub client: Client,
}

/// One GET, and the terms that it serves.
struct Fetch {
    url: String,
    range: FetchRange,
    terms: Vec<Placement>,
}

/// A term's chunks, and the part of the file that they have yet to fill.
struct Placement {
    chunks: Range<u32>,
    unfilled: Range<u64>,
}

impl XetSession {
    /// Gets a token from one of the hub's `xet-read-token` or `xet-write-token` routes.
    pub async fn open(hub: &Client, token_url: &str) -> Result<Self> {
        #[derive(Deserialize)]
        #[serde(rename_all = "camelCase")]
        struct Token {
            cas_url: String,
            access_token: String,
        }
        let token: Token = json(send(hub.request(Method::GET, token_url)).await?).await?;
        Ok(Self {
            client: hub.for_chunks(&token.cas_url).token(&token.access_token),
            url: token.cas_url,
        })
    }

    /// Asks how to put a range of a file together.
    pub async fn reconstruction(&self, file_hash: &str, range: &Range<u64>) -> Result<V2> {
        let request = self.client.request(Method::GET, &format!("/v2/reconstructions/{file_hash}"));
        json(send(ranged(request, range)).await?).await
    }

    /// Downloads a range, which must lie within the file.
    pub async fn download(&self, file_hash: &str, range: Range<u64>, sink: Sink<'_>) -> Result<()> {
        for start in range.clone().step_by(PAGE_BYTES as usize) {
            let page = start..range.end.min(start + PAGE_BYTES);
            let fetches = plan(&self.reconstruction(file_hash, &page).await?, &page)?;
            let page = &page;
            stream::iter(fetches)
                .map(Ok)
                .try_for_each_concurrent(FETCHES_IN_FLIGHT, |fetch| self.fetch(fetch, page, sink))
                .await?;
        }
        Ok(())
    }

    async fn fetch(&self, mut fetch: Fetch, wanted: &Range<u64>, sink: Sink<'_>) -> Result<()> {
        let bytes = *fetch.range.bytes.start()..fetch.range.bytes.end() + 1;
        let mut response =
            self.client.for_fetch(&fetch.url).fetch(&fetch.url, Some(&bytes)).await?;
        let (mut parser, mut chunks) = (Parser::new(), Vec::new());
        let mut number = fetch.range.chunks.start;
        while let Some(block) = response.chunk().await? {
            parser.push(block, &mut chunks)?;
            for chunk in chunks.drain(..) {
                let plain = chunk.decode()?;
                for term in fetch.terms.iter_mut().filter(|term| term.chunks.contains(&number)) {
                    let at = term.unfilled.start;
                    term.unfilled.start += plain.len() as u64;
                    let part = at.max(wanted.start)..term.unfilled.start.min(wanted.end);
                    if !part.is_empty() {
                        sink(
                            part.start,
                            &plain[(part.start - at) as usize..(part.end - at) as usize],
                        );
                    }
                }
                number += 1;
            }
        }
        parser.finish()?;
        if fetch.terms.iter().any(|term| term.unfilled.start != term.unfilled.end) {
            return Err(Error::malformed("a term's chunks do not add up to its length"));
        }
        Ok(())
    }
}

/// Groups the terms by the fetch that holds them, in the order of first use.
fn plan(reconstruction: &V2, wanted: &Range<u64>) -> Result<Vec<Fetch>> {
    let offset = wanted.start.checked_sub(reconstruction.offset_into_first_range);
    let mut offset = offset.ok_or(Error::malformed("the first term starts before the file"))?;
    let (mut fetches, mut numbers) = (Vec::new(), BTreeMap::new());
    for term in &reconstruction.terms {
        let (url, range) = (reconstruction.fetches.get(&term.pack).into_iter().flatten())
            .flat_map(|fetch| fetch.ranges.iter().map(|range| (&fetch.url, range)))
            .find(|(_, FetchRange { chunks, .. })| {
                chunks.start <= term.chunks.start && term.chunks.end <= chunks.end
            })
            .ok_or(Error::malformed("a term lies in no fetch"))?;
        let number = *numbers.entry((url, range.bytes.start())).or_insert_with(|| {
            fetches.push(Fetch { url: url.clone(), range: range.clone(), terms: Vec::new() });
            fetches.len() - 1
        });
        let unfilled = offset..offset + u64::from(term.plain_bytes);
        offset = unfilled.end;
        fetches[number].terms.push(Placement { chunks: term.chunks.clone(), unfilled });
    }
    if offset < wanted.end {
        return Err(Error::malformed("the terms do not cover the range"));
    }
    Ok(fetches)
}
