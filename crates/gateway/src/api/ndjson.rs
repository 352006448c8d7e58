//! The body of a commit: one JSON object a line, read one line at a time.

use std::borrow::Cow;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use bytes::{Buf, Bytes};
use serde::Deserialize;
use tessera_chunking::Sha256;
use tessera_http::{Incoming, try_charge};
use tessera_hub::{CommitHeader, MAX_INLINE_BYTES, Operation};

use crate::body::parse_json;
use crate::error::{Error, Result};

/// The largest inline file in base64, and room for its path.
const MAX_LINE_BYTES: usize = MAX_INLINE_BYTES / 3 * 4 + (16 << 10);
/// Forty for each line of the longest commit.
const MAX_BLANK_BYTES: usize = 4 << 20;

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Line {
    Header(CommitHeader),
    Operation(Operation),
    /// A path that the commit relies on.
    Kept(String),
}

pub(super) struct Lines<'a> {
    body: &'a mut Incoming,
    unread: Bytes,
    /// Kept from line to line, since growing it again for each large file is dear.
    line: Vec<u8>,
    /// Of all the white space before and between lines, which no other limit counts.
    blank_bytes: usize,
}

#[tessera_runtime::boxed]
impl<'a> Lines<'a> {
    pub(super) fn new(body: &'a mut Incoming) -> Self {
        Self { body, unread: Bytes::new(), line: Vec::new(), blank_bytes: 0 }
    }

    pub(super) async fn next(&mut self) -> Result<Option<Line>> {
        let line = &mut self.line;
        line.clear();
        loop {
            if line.is_empty() {
                let blank_bytes = self.unread.len() - self.unread.trim_ascii_start().len();
                self.unread.advance(blank_bytes);
                self.blank_bytes += blank_bytes;
                if self.blank_bytes > MAX_BLANK_BYTES {
                    return Err(Error::too_large("a commit may have 4 MiB of blank lines at most"));
                }
            }
            let end = self.unread.iter().position(|byte| *byte == b'\n');
            let part = self.unread.split_to(end.map_or(self.unread.len(), |end| end + 1));
            let length = line.len() + part.len();
            if length > MAX_LINE_BYTES {
                let advice = "an inline file is limited to 10 MiB: upload it with Git LFS or Xet";
                return Err(Error::too_large(advice));
            }
            if length > line.capacity() {
                let capacity = (2 * line.capacity()).clamp(length, MAX_LINE_BYTES);
                // The line itself, its text once it is unescaped, and the file that it decodes to.
                try_charge(3 * (capacity - line.capacity())).await?;
                line.reserve_exact(capacity - line.len());
            }
            line.extend_from_slice(&part);
            if end.is_none()
                && let Some(piece) = self.body.next_to_keep().await?
            {
                self.unread = piece;
            } else {
                return (!line.is_empty()).then(|| parse(line)).transpose();
            }
        }
    }
}

/// One shape for every kind of line, since a tagged enum would first copy a file's whole content.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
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
    KeptFile,
}

/// Any other field is refused, since the commit would not be the one that was asked for.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
struct Fields<'a> {
    summary: Option<String>,
    description: Option<String>,
    parent_commit: Option<String>,
    rebase: Option<bool>,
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
                rebase: value.rebase == Some(true),
            }));
        }
        _ if value.parent_commit.is_some() || value.rebase.is_some() => {
            return Err(Error::invalid(
                "`parentCommit` belongs in the `header`, and so does `rebase`",
            ));
        }
        Key::File => {
            let Text(text) = needed(value.content, "content")?;
            let content = match value.encoding.as_deref() {
                Some("base64") => STANDARD.decode(text.as_bytes()).map_err(|error| {
                    Error::invalid(format!("an inline file is not base64: {error}"))
                })?,
                Some("utf-8") | None => text.into_owned().into_bytes(),
                Some(_) => return Err(Error::invalid("`encoding` must be base64 or utf-8")),
            };
            Operation::Inline(path?, content.into())
        }
        Key::LfsFile if value.algo.is_some_and(|algorithm| algorithm != "sha256") => {
            return Err(Error::invalid("`algo` must be sha256"));
        }
        Key::LfsFile => Operation::Lfs(path?, needed(value.oid, "oid")?, value.size),
        Key::KeptFile => return Ok(Line::Kept(path?)),
        Key::DeletedFile => Operation::DeleteFile(path?),
        Key::DeletedFolder => Operation::DeleteFolder(path?),
    };
    Ok(Line::Operation(operation))
}

fn needed<T>(field: Option<T>, name: &str) -> Result<T> {
    field.ok_or_else(|| Error::invalid(format!("a line of the commit lacks `{name}`")))
}

#[cfg(test)]
mod tests {
    use std::io;

    use axum::body::Body;
    use proptest::collection::vec;
    use proptest::prelude::{Strategy, any, prop_assert, prop_assert_eq, prop_oneof, proptest};
    use proptest::sample::Index;
    use serde_json::json;

    use super::*;

    /// Reads `text`, as it would arrive in pieces of `piece_bytes` and then end or break off.
    fn read(text: &[u8], piece_bytes: usize, breaks_off: bool) -> Result<Vec<Line>> {
        let pieces = text.chunks(piece_bytes).map(|piece| Ok(piece.to_vec()));
        let pieces: Vec<_> =
            pieces.chain(breaks_off.then(|| Err(io::Error::other("reset")))).collect();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        runtime.block_on(async {
            let mut body = Incoming::new(Body::from_stream(futures::stream::iter(pieces)));
            let (mut lines, mut read) = (Lines::new(&mut body), Vec::new());
            while let Some(line) = lines.next().await? {
                read.push(line);
            }
            Ok(read)
        })
    }

    fn operation() -> impl Strategy<Value = Operation> {
        prop_oneof![
            (any::<String>(), any::<Vec<u8>>())
                .prop_map(|(path, bytes)| Operation::Inline(path, bytes.into())),
            any::<(String, [u8; 32], Option<u64>)>().prop_map(|(path, hash, size)| Operation::Lfs(
                path,
                Sha256(hash),
                size
            )),
            any::<String>().prop_map(Operation::DeleteFile),
            any::<String>().prop_map(Operation::DeleteFolder),
        ]
    }

    fn spell(operations: &[Operation], separator: &str) -> Vec<u8> {
        let lines = operations.iter().map(|operation| {
            let (key, value) = match operation {
                Operation::Inline(path, bytes) => {
                    ("file", json!({ "path": path, "encoding": "base64", "content": STANDARD.encode(bytes) }))
                }
                Operation::Lfs(path, oid, size) => ("lfsFile", json!({ "path": path, "oid": oid, "size": size })),
                Operation::DeleteFile(path) => ("deletedFile", json!({ "path": path })),
                Operation::DeleteFolder(path) => ("deletedFolder", json!({ "path": path })),
            };
            json!({ "key": key, "value": value }).to_string()
        });
        lines.collect::<Vec<_>>().join(separator).into_bytes()
    }

    proptest! {
        #[test]
        fn lines_read_the_same_however_they_arrive(
            operations in vec(operation(), 0..6),
            separator in "\r?\n{1,3}",
            piece_bytes in 1..300usize,
        ) {
            let text = spell(&operations, &separator);
            prop_assert!(read(&text, piece_bytes, true).is_err());
            let expected: Vec<_> = operations.into_iter().map(Line::Operation).collect();
            prop_assert_eq!(read(&text, piece_bytes, false).unwrap(), expected);
        }

        #[test]
        fn mangled_lines_are_read_or_refused_as_the_clients_fault(
            operations in vec(operation(), 1..4),
            flips in vec(any::<(Index, u8)>(), 1..4),
        ) {
            let mut text = spell(&operations, "\n");
            flips.into_iter().for_each(|(place, byte)| *place.get_mut(&mut text) = byte);
            prop_assert!(read(&text, 64, false).err().is_none_or(|error| error.status == 400));
        }
    }

    #[test]
    fn a_field_that_would_not_be_honoured_is_refused() {
        for line in [
            json!({ "key": "header", "value": { "summary": "One", "parent_commit": "abababa" } }),
            json!({ "key": "header", "value": { "summary": "One" }, "dryRun": true }),
            json!({ "key": "file", "value": { "path": "new", "content": "", "oldPath": "old" } }),
            json!({ "key": "deletedFile", "value": { "path": "old", "parentCommit": "abababa" } }),
        ] {
            let outcome = read(line.to_string().as_bytes(), 64, false);
            assert!(outcome.is_err_and(|error| error.status == 400), "{line}");
        }
    }

    #[test]
    fn the_largest_inline_file_fits_a_line_and_an_endless_line_does_not() {
        let largest = [Operation::Inline("a".repeat(1024), vec![0; MAX_INLINE_BYTES].into())];
        assert!(read(&spell(&largest, ""), 1 << 16, false).is_ok());
        for byte in [b' ', b'x'] {
            let endless = vec![byte; 2 * MAX_INLINE_BYTES];
            assert_eq!(read(&endless, 1 << 16, false).unwrap_err().status, 413);
        }
    }

    /// It would take hours if each blank line made the earlier ones be read again.
    #[test]
    fn blank_lines_are_skipped_up_to_a_limit() {
        let line = spell(&[Operation::DeleteFile("a".into())], "");
        let after = |blank: usize| [b" \r\n\n".repeat(blank / 4), line.clone()].concat();
        assert_eq!(read(&after(MAX_BLANK_BYTES), 1 << 16, false).unwrap().len(), 1);
        assert_eq!(read(&after(MAX_BLANK_BYTES + 4), 1 << 16, false).unwrap_err().status, 413);
    }
}
