//! As much of git's smart HTTP as a gateway must know: which refs a push asks to move, which of them it
//! has moved, and how to refuse so that git shows why. Packs are never looked at.

use std::collections::BTreeSet;

use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use bytes::{Bytes, BytesMut};
use tessera_catalog::{CommitId, RefName};
use tessera_gateway::Error;
use tessera_git::wire::{Line, next_line};
use tessera_http::{Incoming, try_charge};
use tessera_hub_takeover::RefMove;

use crate::Result;

/// About 30,000 refs.
const MAX_COMMANDS_BYTES: usize = 4 << 20;
const NO_ID: &str = "0000000000000000000000000000000000000000";
/// The first byte of a line in a reply that has bands.
const REPORT_BAND: u8 = 1;
const ERROR_BAND: char = '\x03';

/// The start of a push.
#[derive(Default)]
pub(crate) struct Push {
    /// What has been read of the body.
    pub(crate) start: Bytes,
    /// Whether its reply is to come in bands.
    pub(crate) has_bands: bool,
    /// Each ref's full name, with its old and new id.
    commands: Vec<(String, Option<CommitId>, Option<CommitId>)>,
}

#[tessera_runtime::boxed]
impl Push {
    /// Reads a body as far as the end of its commands.
    pub(crate) async fn read(body: &mut Incoming) -> Result<Self> {
        let (mut start, mut parsed, mut push) = (BytesMut::new(), 0, Self::default());
        let malformed = || Error::invalid("this is not a push as git sends it");
        loop {
            let mut rest = &start[parsed..];
            match next_line(&mut rest) {
                Line::Text(line) => {
                    push.add(&String::from_utf8_lossy(line)).ok_or_else(malformed)?
                }
                Line::Flush => return Ok(Self { start: start.freeze(), ..push }),
                Line::Malformed => return Err(malformed()),
                Line::Incomplete if start.len() > MAX_COMMANDS_BYTES => {
                    return Err(Error::too_large("push at most 30,000 refs at once"));
                }
                Line::Incomplete => {
                    let piece = body.next_to_keep().await?.ok_or_else(malformed)?;
                    // It is kept, and so are the commands that are made of it.
                    try_charge(3 * piece.len()).await?;
                    start.extend_from_slice(&piece);
                    continue;
                }
            }
            parsed = start.len() - rest.len();
        }
    }

    /// Lines that are not commands say that the clone is shallow, or are parts of a signature.
    fn add(&mut self, line: &str) -> Option<()> {
        let (line, capabilities) = line.split_once('\0').unwrap_or((line, ""));
        self.has_bands |= capabilities.contains("side-band");
        let is_id = |word: &str| word.len() >= 40 && word.bytes().all(|it| it.is_ascii_hexdigit());
        let id = |word: &str| if word == NO_ID { Some(None) } else { word.parse().ok().map(Some) };
        if let [old, new, name] = line.trim_end().splitn(3, ' ').collect::<Vec<_>>()[..]
            && is_id(old)
        {
            self.commands.push((name.to_owned(), id(old)?, id(new)?));
        }
        Some(())
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.commands.is_empty()
    }

    /// The moves that it asks for.
    pub(crate) fn asked(&self) -> Vec<RefMove> {
        self.moves(|_| true)
    }

    /// Those that the hub's reply says it has made. `None` if it does not speak of them all.
    pub(crate) fn made(&self, reply: &[u8]) -> Option<Vec<RefMove>> {
        let mut unbanded = Vec::new();
        let mut reply = reply;
        if self.has_bands {
            while let Line::Text(line) = next_line(&mut reply) {
                unbanded.extend(line.strip_prefix(&[REPORT_BAND]).unwrap_or_default());
            }
            reply = &unbanded;
        }
        let (mut made, mut refused) = (BTreeSet::new(), BTreeSet::new());
        while let Line::Text(line) = next_line(&mut reply) {
            match String::from_utf8_lossy(line).trim_end().split(' ').collect::<Vec<_>>()[..] {
                ["ok", name] => made.insert(name.to_owned()),
                ["ng", name, ..] => refused.insert(name.to_owned()),
                _ => continue,
            };
        }
        let is_whole =
            self.commands.iter().all(|it| made.contains(&it.0) || refused.contains(&it.0));
        is_whole.then(|| self.moves(|name| made.contains(name)))
    }

    fn moves(&self, wanted: impl Fn(&str) -> bool) -> Vec<RefMove> {
        let commands = self.commands.iter().filter(|(name, old, new)| wanted(name) && old != new);
        let moves = commands.map(|(name, old, new)| RefMove {
            name: RefName::in_git(name),
            old: *old,
            new: *new,
        });
        moves.collect()
    }
}

/// Git shows the body of a refusal of `info/refs`, if that is plain text.
pub(crate) fn refuse_advertisement(refusal: Error) -> Response {
    let text = format!("{}\n", refusal.message());
    let (mut head, _) = refusal.into_response().into_parts();
    head.headers.remove(CONTENT_LENGTH);
    head.headers.insert(CONTENT_TYPE, HeaderValue::from_static("text/plain; charset=utf-8"));
    Response::from_parts(head, text.into())
}

/// Of a POST's refusal git shows only the status. So it gets a 200 whose first line is a fatal error,
/// unless it is to send its credentials.
pub(crate) fn refuse_request(refusal: Error, has_bands: bool) -> Result<Response> {
    if refusal.status() == StatusCode::UNAUTHORIZED {
        return Err(refusal);
    }
    let (message, service) = (refusal.message(), if has_bands { "receive" } else { "upload" });
    let line =
        if has_bands { format!("{ERROR_BAND}{message}\n") } else { format!("ERR {message}\n") };
    let kind = [(CONTENT_TYPE, format!("application/x-git-{service}-pack-result"))];
    Ok((kind, format!("{:04x}{line}", line.len() + 4)).into_response())
}

#[cfg(test)]
mod tests {
    use axum::body::Body;
    use futures::stream;

    use super::*;

    fn lines(texts: &[&str]) -> String {
        String::from_iter(texts.iter().map(|it| format!("{:04x}{it}", it.len() + 4))) + "0000"
    }

    /// The bytes arrive one at a time.
    async fn read(text: &str) -> Result<Push> {
        let bytes = Vec::from_iter(text.bytes().map(|it| Ok::<_, std::io::Error>(vec![it])));
        Push::read(&mut Incoming::new(Body::from_stream(stream::iter(bytes)))).await
    }

    #[tokio::test]
    async fn only_the_moves_that_the_hub_reports_are_taken_as_made() {
        let (old, new) = (CommitId::random(), CommitId::random());
        let commands = lines(&[
            &format!("shallow {old}"),
            &format!("{old} {new} refs/heads/main\0 report-status side-band-64k"),
            &format!("{old} {NO_ID} refs/tags/v1\n"),
            &format!("{NO_ID} {new} refs/heads/refused"),
        ]);
        let push = read(&format!("{commands}PACK")).await.unwrap();
        assert_eq!(push.start, commands);
        let report =
            ["unpack ok", "ok refs/heads/main\n", "ok refs/tags/v1", "ng refs/heads/refused no"];
        let banded = |report: String| {
            let (first, second) = report.split_at(20);
            lines(&[&format!("\x01{first}"), "\x02a hook speaks", &format!("\x01{second}")])
        };
        let expected = vec![
            RefMove { name: RefName::main(), old: Some(old), new: Some(new) },
            RefMove { name: RefName::Tag("v1".into()), old: Some(old), new: None },
        ];
        assert_eq!(push.made(banded(lines(&report)).as_bytes()), Some(expected));
        assert_eq!(push.made(banded(lines(&report[..3])).as_bytes()), None);
        assert_eq!(push.made(b"<html>"), None);
    }

    #[tokio::test]
    async fn what_is_not_a_whole_list_of_commands_is_refused() {
        let longer_ids = lines(&[&format!("{0} {0} refs/heads/main", "a".repeat(64))]);
        for text in ["", "00", "zzzz", "0002", "0009abc", &longer_ids] {
            assert!(read(text).await.is_err(), "{text}");
        }
        assert!(read("0000").await.unwrap().is_empty());
    }
}
