//! Reconstructions: the JSON that tells a reader what to fetch, and in which order to join it.
//!
//! Ranges of chunks exclude their end, and ranges of bytes include it.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};
use tessera_chunking::Hash;

/// Consecutive chunks of one pack. They must lie within one fetch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Term {
    /// The pack.
    #[serde(rename = "hash")]
    pub pack: Hash,
    /// The plain length of the chunks.
    #[serde(rename = "unpacked_length")]
    pub plain_bytes: u32,
    /// The numbers of the chunks.
    #[serde(rename = "range")]
    pub chunks: Range<u32>,
}

/// The answer of `/v1/reconstructions` and the routes before it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct V1 {
    /// The bytes to skip in the first term. The reader trims the last term itself.
    pub offset_into_first_range: u64,
    /// The terms, in the file's order.
    pub terms: Vec<Term>,
    /// Where to get each pack's chunks.
    #[serde(rename = "fetch_info")]
    pub fetches: BTreeMap<Hash, Vec<FetchV1>>,
}

/// One request for chunks. Old clients crash if two share a URL, or if two of one pack touch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FetchV1 {
    /// The chunks that the answer holds.
    #[serde(rename = "range")]
    pub chunks: Range<u32>,
    /// A URL that needs no token.
    pub url: String,
    /// The `Range` to send with it.
    #[serde(rename = "url_range")]
    pub bytes: RangeInclusive<u64>,
}

/// The answer of `/v2/reconstructions`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct V2 {
    /// The bytes to skip in the first term. The reader trims the last term itself.
    pub offset_into_first_range: u64,
    /// The terms, in the file's order.
    pub terms: Vec<Term>,
    /// Where to get each pack's chunks.
    #[serde(rename = "xorbs")]
    pub fetches: BTreeMap<Hash, Vec<FetchV2>>,
}

/// A URL and the ranges that may be asked of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FetchV2 {
    /// A URL that needs no token.
    pub url: String,
    /// With more than one, a client may expect `multipart/byteranges`.
    pub ranges: Vec<FetchRange>,
}

/// Chunks, and where they lie behind a URL.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FetchRange {
    /// The chunks that the answer holds.
    pub chunks: Range<u32>,
    /// The `Range` to send.
    pub bytes: RangeInclusive<u64>,
}

impl From<V1> for V2 {
    fn from(V1 { offset_into_first_range, terms, fetches }: V1) -> Self {
        let upgrade = |FetchV1 { chunks, url, bytes }| FetchV2 {
            url,
            ranges: vec![FetchRange { chunks, bytes }],
        };
        let fetches = fetches
            .into_iter()
            .map(|(pack, fetches)| (pack, fetches.into_iter().map(upgrade).collect()))
            .collect();
        Self { offset_into_first_range, terms, fetches }
    }
}
