//! Reads the bodies of git's requests, whether they are served here or passed on.

use std::io::Read;

use axum::http::header::CONTENT_ENCODING;
use axum::http::{HeaderMap, StatusCode};
use bytes::{Bytes, BytesMut};
use flate2::read::MultiGzDecoder;
use tessera_git::Commands;
use tessera_http::{Incoming, try_charge};

use crate::error::{Error, Result};

/// Git's own server takes no more.
const MAX_FETCH_BYTES: usize = 10 << 20;
const FETCH_LIMIT: &str = "the request of a fetch is limited to 10 MiB";
const MOST_EXPANSION: usize = 1032;
/// About 30,000 refs.
const MAX_COMMANDS_BYTES: usize = 4 << 20;

/// The whole body of a fetch.
pub struct FetchBody {
    /// As it came.
    pub sent: Bytes,
    /// Without its compression.
    pub text: Bytes,
}

#[tessera_runtime::boxed]
impl FetchBody {
    /// Reads it, and charges for it.
    pub async fn read(headers: &HeaderMap, body: &mut Incoming) -> Result<Self> {
        let sent = Bytes::from(body.whole(MAX_FETCH_BYTES, FETCH_LIMIT).await?);
        let text = match headers.get(CONTENT_ENCODING).map(|it| it.as_bytes()) {
            None => sent.clone(),
            Some(b"gzip" | b"x-gzip") => {
                try_charge(MAX_FETCH_BYTES.min(MOST_EXPANSION * sent.len())).await?;
                let mut text = Vec::new();
                let mut decoder = MultiGzDecoder::new(&sent[..]).take(MAX_FETCH_BYTES as u64 + 1);
                if decoder.read_to_end(&mut text).map_err(Error::invalid)? > MAX_FETCH_BYTES {
                    return Err(Error::too_large(FETCH_LIMIT));
                }
                text.into()
            }
            Some(_) => {
                let refusal = "compress a fetch with gzip, or not at all";
                return Err(Error::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, refusal));
            }
        };
        Ok(Self { sent, text })
    }
}

/// The body of a push, as far as the end of its commands.
pub struct PushStart {
    /// What it asks for.
    pub commands: Commands,
    /// What has been read of the body.
    pub start: Bytes,
    /// How much of that is not the pack.
    pub length: usize,
}

#[tessera_runtime::boxed]
impl PushStart {
    /// Reads it, and charges for it.
    pub async fn read(body: &mut Incoming) -> Result<Self> {
        let (mut start, mut commands) = (BytesMut::new(), Commands::default());
        loop {
            if let Some(length) = commands.read(&start).map_err(Error::invalid)? {
                return Ok(Self { commands, start: start.freeze(), length });
            }
            if start.len() > MAX_COMMANDS_BYTES {
                return Err(Error::too_large("push at most 30,000 refs at once"));
            }
            let piece = body.next_to_keep().await?;
            let piece =
                piece.ok_or_else(|| Error::invalid("this push ends before its commands do"))?;
            // It is kept, and so are the commands that are made of it.
            try_charge(3 * piece.len()).await?;
            start.extend_from_slice(&piece);
        }
    }
}
