//! The body of a commit: one JSON object a line, read one line at a time.

use std::borrow::Cow;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use bytes::Bytes;
use serde::Deserialize;
use tessera_chunking::Sha256;
use tessera_hub::{CommitHeader, MAX_INLINE_BYTES, Operation};

use crate::body::{Incoming, broke_off, parse_json};
use crate::error::{ApiError, Result};

/// The largest inline file in base64, and room for its path.
const MAX_LINE_BYTES: usize = MAX_INLINE_BYTES / 3 * 4 + (16 << 10);

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Line {
    Header(CommitHeader),
    Operation(Operation),
}

pub(super) struct Lines<'a> {
    body: &'a mut Incoming,
    unread: Bytes,
}

impl<'a> Lines<'a> {
    pub(super) fn new(body: &'a mut Incoming) -> Self {
        Self { body, unread: Bytes::new() }
    }

    pub(super) async fn next(&mut self) -> Result<Option<Line>> {
        let mut line = Vec::new();
        loop {
            let end = self.unread.iter().position(|byte| *byte == b'\n');
            line.extend_from_slice(
                &self.unread.split_to(end.map_or(self.unread.len(), |end| end + 1)),
            );
            if line.len() > MAX_LINE_BYTES {
                let advice = "an inline file is limited to 10 MiB: upload it with Git LFS or Xet";
                return Err(ApiError::too_large(advice));
            }
            if end.is_none()
                && let Some(piece) = self.body.next().await.map_err(broke_off)?
            {
                self.unread = piece;
            } else if !line.trim_ascii().is_empty() {
                return parse(&line).map(Some);
            } else if end.is_none() {
                return Ok(None);
            }
        }
    }
}

/// One shape for every kind of line, since a tagged enum would first copy a file's whole content.
#[derive(Deserialize)]
struct Raw<'a> {
    key: Key,
    #[serde(borrow)]
    value: Fields<'a>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
enum Key {
    Header,
    File,
    LfsFile,
    DeletedFile,
    DeletedFolder,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Fields<'a> {
    summary: Option<String>,
    description: Option<String>,
    parent_commit: Option<String>,
    path: Option<String>,
    #[serde(borrow)]
    content: Option<Text<'a>>,
    encoding: Option<String>,
    algo: Option<String>,
    oid: Option<Sha256>,
    size: Option<u64>,
}

#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

fn parse(line: &[u8]) -> Result<Line> {
    let Raw { key, value } = parse_json(line)?;
    let path = needed(value.path, "path");
    let operation = match key {
        Key::Header => {
            return Ok(Line::Header(CommitHeader {
                title: needed(value.summary, "summary")?,
                message: value.description.unwrap_or_default(),
                parent: value.parent_commit,
            }));
        }
        Key::File => {
            let Text(text) = needed(value.content, "content")?;
            let content = match value.encoding.as_deref() {
                Some("base64") => STANDARD.decode(text.as_bytes()).map_err(|error| {
                    ApiError::invalid(format!("an inline file is not base64: {error}"))
                })?,
                Some("utf-8") | None => text.into_owned().into_bytes(),
                Some(_) => return Err(ApiError::invalid("`encoding` must be base64 or utf-8")),
            };
            Operation::Inline(path?, content.into())
        }
        Key::LfsFile if value.algo.is_some_and(|algorithm| algorithm != "sha256") => {
            return Err(ApiError::invalid("`algo` must be sha256"));
        }
        Key::LfsFile => Operation::Lfs(path?, needed(value.oid, "oid")?, value.size),
        Key::DeletedFile => Operation::DeleteFile(path?),
        Key::DeletedFolder => Operation::DeleteFolder(path?),
    };
    Ok(Line::Operation(operation))
}

fn needed<T>(field: Option<T>, name: &str) -> Result<T> {
    field.ok_or_else(|| ApiError::invalid(format!("a line of the commit lacks `{name}`")))
}
