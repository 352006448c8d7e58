//! The part of git's protocol that an export needs. One pack is relayed, unread.

use std::collections::{BTreeMap, BTreeSet};

use bytes::{Buf, Bytes, BytesMut};
use futures::{StreamExt, stream};
use gix_packetline::blocking_io::encode;
use gix_packetline::{PacketLineRef, decode};
use reqwest::Method;
use reqwest::header::CONTENT_TYPE;

use super::Side;
use crate::{Error, Result};

const NO_ID: &str = "0000000000000000000000000000000000000000";
const FLUSH: &[u8] = b"0000";

/// A server's branches and tags, by their full names.
#[derive(Default)]
pub(super) struct Refs {
    pub(super) ids: BTreeMap<String, String>,
    /// The commits of the annotated tags.
    peeled: BTreeMap<String, String>,
    /// The default branch, if the server names it.
    head: Option<String>,
    /// Whether the server has redirected the request to a repository of another name.
    pub(super) are_anothers: bool,
}

pub(super) struct Move {
    pub(super) name: String,
    old: String,
    new: String,
}

impl Refs {
    pub(super) fn commit(&self, name: &str) -> Option<&str> {
        self.peeled.get(name).or(self.ids.get(name)).map(String::as_str)
    }

    /// The full name of the branch that no push can delete.
    pub(super) fn default_branch(&self) -> &str {
        self.head.as_deref().unwrap_or("refs/heads/main")
    }

    /// The commits that the refs stand at.
    pub(super) fn commits(&self) -> BTreeSet<&str> {
        self.ids.keys().filter_map(|name| self.commit(name)).collect()
    }

    /// What makes `other` equal to these.
    pub(super) fn moves_from(&self, other: &Self) -> Vec<Move> {
        let id = |refs: &Self, name| refs.ids.get(name).map_or(NO_ID, String::as_str).to_owned();
        let names = BTreeSet::from_iter(self.ids.keys().chain(other.ids.keys()));
        let moves = names.into_iter().map(|name| Move {
            name: name.clone(),
            old: id(other, name),
            new: id(self, name),
        });
        moves.filter(|it| it.old != it.new).collect()
    }
}

#[tessera_runtime::boxed]
impl Side {
    pub(super) async fn refs(&self) -> Result<Refs> {
        let (transport, mut url) = (&self.client.transport, self.url("info/refs"));
        url.set_query(Some("service=git-upload-pack"));
        let attempt = || async {
            let answer = transport
                .send_patiently(self.request(Method::GET, &url), &super::PATIENCE.into())
                .await?;
            let name =
                format!("/{}/{}", self.repository.owner, self.repository.name).to_lowercase();
            let path = answer.url().path().to_lowercase();
            let path = path.trim_end_matches("/info/refs");
            let is_named = path.ends_with(&name) || path.trim_end_matches(".git").ends_with(&name);
            let mut refs =
                Refs { are_anothers: *answer.url() != url && !is_named, ..Refs::default() };
            let body = transport.body(answer).await?;
            for line in texts(&body)? {
                let mut capabilities =
                    line.split_once('\0').unwrap_or_default().1.split_whitespace();
                if let Some(head) = capabilities.find_map(|it| it.strip_prefix("symref=HEAD:")) {
                    refs.head = Some(head.into());
                }
                let Some((id, name)) =
                    line.split(['\0', '\n']).next().and_then(|it| it.split_once(' '))
                else {
                    continue;
                };
                if name.starts_with("refs/heads/") || name.starts_with("refs/tags/") {
                    match name.strip_suffix("^{}") {
                        Some(tag) => refs.peeled.insert(tag.into(), id.into()),
                        None => refs.ids.insert(name.into(), id.into()),
                    };
                }
            }
            Ok(refs)
        };
        transport.retry("listing refs", attempt).await
    }

    /// Makes `moves` here, where the refs are as `found`, with a pack from `source`. It is tried once, since a
    /// push whose answer was lost cannot be sent again.
    pub(super) async fn push(&self, source: &Self, found: &Refs, moves: &[Move]) -> Result<()> {
        let mut commands = Vec::new();
        for (place, Move { name, old, new }) in moves.iter().enumerate() {
            let wishes = if place == 0 { "\0 report-status" } else { "" };
            put_line(&mut commands, &format!("{old} {new} {name}{wishes}"))?;
        }
        commands.extend(FLUSH);
        let wants = BTreeSet::from_iter(moves.iter().map(|it| &*it.new).filter(|id| *id != NO_ID));
        let pack = if wants.is_empty() {
            stream::empty().boxed()
        } else {
            source.pack(&wants, found).await?
        };
        let request = self.request(Method::POST, &self.url("git-receive-pack"));
        let request = request.header(CONTENT_TYPE, "application/x-git-receive-pack-request");
        let answer = self.relay(request, stream::iter([Ok(commands.into())]).chain(pack)).await?;
        let is_refusal = |it: &String| {
            it.starts_with("ng ") || it.starts_with("unpack ") && it.trim() != "unpack ok"
        };
        match texts(&self.client.transport.body(answer).await?)?.into_iter().find(is_refusal) {
            Some(words) => {
                Err(Error::NotExported(format!("the other server said: {:.500}", words.trim())))
            }
            None => Ok(()),
        }
    }

    async fn pack(
        &self,
        wants: &BTreeSet<&str>,
        had: &Refs,
    ) -> Result<stream::BoxStream<'static, Result<Bytes>>> {
        let mut body = b"0012command=fetch\n0001".to_vec();
        let wants = wants.iter().map(|id| format!("want {id}"));
        let haves = had.ids.values().map(|id| format!("have {id}"));
        let flags = ["ofs-delta", "no-progress", "done"].map(String::from);
        wants.chain(haves).chain(flags).try_for_each(|line| put_line(&mut body, &line))?;
        body.extend(FLUSH);
        let request = self.request(Method::POST, &self.url("git-upload-pack")).body(body);
        let request = request.header(CONTENT_TYPE, "application/x-git-upload-pack-request");
        let (request, transport) =
            (request.header("git-protocol", "version=2"), self.client.transport.clone());
        let answer = transport.send_patiently(request, &super::PATIENCE.into()).await?;
        let next = |(transport, mut answer, mut unread): (
            std::sync::Arc<crate::Transport>,
            _,
            BytesMut,
        )| async move {
            loop {
                let decode::Stream::Complete { line, bytes_consumed } =
                    decode::streaming(&unread).map_err(Error::garbled)?
                else {
                    let piece = transport.piece(&mut answer).await?;
                    unread.extend(piece.ok_or_else(|| Error::garbled("its pack is cut short"))?);
                    continue;
                };
                let piece = match line {
                    PacketLineRef::Flush => return Ok(None),
                    PacketLineRef::Data([1, bytes @ ..]) => Bytes::copy_from_slice(bytes),
                    PacketLineRef::Data([3, words @ ..] | [b'E', b'R', b'R', b' ', words @ ..]) => {
                        return Err(Error::NotExported(
                            String::from_utf8_lossy(words).trim().into(),
                        ));
                    }
                    _ => Bytes::new(),
                };
                unread.advance(bytes_consumed);
                if !piece.is_empty() {
                    transport.progress.transfer(piece.len());
                    return Ok(Some((piece, (transport, answer, unread))));
                }
            }
        };
        Ok(stream::try_unfold((transport, answer, BytesMut::new()), next).boxed())
    }
}

fn put_line(out: &mut Vec<u8>, text: &str) -> Result<()> {
    encode::text_to_write(text.as_bytes(), out).map(drop).map_err(Error::garbled)
}

/// The lines of a whole message, which must end with a flush.
fn texts(mut body: &[u8]) -> Result<Vec<String>> {
    let (mut texts, mut is_whole) = (Vec::new(), false);
    while let Ok(decode::Stream::Complete { line, bytes_consumed }) = decode::streaming(body) {
        texts.extend(line.as_slice().map(|it| String::from_utf8_lossy(it).into_owned()));
        (body, is_whole) = (&body[bytes_consumed..], line == PacketLineRef::Flush);
    }
    if is_whole && body.is_empty() {
        Ok(texts)
    } else {
        Err(Error::garbled("it is not a whole message of git's"))
    }
}
