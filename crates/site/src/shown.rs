//! What an answer of git's tells of a repository, so that it need not wait for a seal.

use std::io::Read;

use axum::http::header::{AUTHORIZATION, CONTENT_ENCODING};
use axum::http::{HeaderMap, StatusCode};
use bytes::Bytes;
use flate2::read::GzDecoder;
use futures::{StreamExt, stream};
use tessera_catalog::{CommitId, RefName};
use tessera_git::wire::lines_in;
use tessera_http::try_charge;
use tessera_hub::Repository;
use tessera_hub_takeover::Shown;
use tessera_legacy::PassedReply;

use crate::Visit;
use crate::route::Action;

/// About 200,000 refs.
const MOST_BYTES: usize = 16 << 20;

#[tessera_runtime::boxed]
impl Visit {
    /// `request` is the body that was sent. If the reply lists refs, it is read whole and then put back.
    pub(crate) async fn shown_by_git(
        &self,
        of: &Repository,
        request: &Bytes,
        reply: &mut PassedReply,
    ) -> Shown {
        if reply.status != StatusCode::OK {
            // Git tries first without its password.
            let needs_rights = of.private || of.gated || self.route.action == Action::OfferPush;
            let is_shut_out = reply.status.is_client_error() && needs_rights;
            return if is_shut_out { Shown::Nothing } else { Shown::Unknown };
        }
        let headers = &self.head.headers;
        if of.private && !headers.contains_key(AUTHORIZATION) {
            return Shown::Unknown;
        }
        if !self.ids.is_empty() {
            return Shown::Nothing;
        }
        let Some(text) = read_ahead(reply).await else { return Shown::Unknown };
        let shown =
            decoded(&reply.headers, text).and_then(|text| match self.head.method.is_safe() {
                true => in_advertisement(&text),
                false => in_list(&decoded(headers, request.clone())?, &text),
            });
        shown.unwrap_or(Shown::Unknown)
    }
}

/// The whole body, unless it fails or is too long. The reply still has all of it afterwards.
async fn read_ahead(reply: &mut PassedReply) -> Option<Bytes> {
    let (mut text, mut last, mut is_whole) = (Vec::new(), None, false);
    while last.is_none() && !is_whole {
        match reply.body.next().await {
            Some(Ok(piece))
                if text.len() < MOST_BYTES && try_charge(4 * piece.len()).await.is_ok() =>
            {
                text.extend_from_slice(&piece);
            }
            None => is_whole = true,
            other => last = other,
        }
    }
    let (text, rest) =
        (Bytes::from(text), std::mem::replace(&mut reply.body, stream::empty().boxed()));
    let read = stream::iter([Ok(text.clone())].into_iter().chain(last));
    reply.body = if is_whole { read.boxed() } else { read.chain(rest).boxed() };
    is_whole.then_some(text)
}

fn decoded(headers: &HeaderMap, body: Bytes) -> Option<Bytes> {
    let Some(encoding) = headers.get(CONTENT_ENCODING) else { return Some(body) };
    let mut text = Vec::new();
    let read = GzDecoder::new(&*body).take(MOST_BYTES as u64).read_to_end(&mut text).ok()?;
    (encoding == "gzip" && read < MOST_BYTES).then(|| text.into())
}

fn in_advertisement(text: &[u8]) -> Option<Shown> {
    let has_heading = text.get(4..)?.starts_with(b"# service=");
    let lines = lines_in(text, 1 + usize::from(has_heading))?;
    Some(match lines.iter().any(|line| line == "version 2") {
        true => Shown::Nothing,
        false => Shown::all_refs(refs_in(&lines)),
    })
}

/// For the command `ls-refs`.
fn in_list(request: &[u8], text: &[u8]) -> Option<Shown> {
    let request = str::from_utf8(request).ok()?;
    request.get(4..)?.strip_prefix("command=ls-refs")?;
    let prefixes =
        request.split("ref-prefix ").skip(1).map(|it| Some(it.split_once('\n')?.0.into()));
    let (prefixes, refs) = (prefixes.collect::<Option<Vec<_>>>()?, refs_in(&lines_in(text, 1)?));
    Some(if prefixes.is_empty() { Shown::all_refs(refs) } else { Shown::Refs(prefixes, refs) })
}

/// An annotated tag comes with its commit, in a line of its own or at the end of its line. The later id counts.
fn refs_in(lines: &[String]) -> Vec<(RefName, CommitId)> {
    let refs = lines.iter().filter_map(|line| {
        let mut words = line.split(' ');
        let (id, name) = (words.next()?, words.next()?);
        let id = words.find_map(|it| it.strip_prefix("peeled:")).unwrap_or(id);
        let name = name.starts_with("refs/").then(|| name.trim_end_matches("^{}"))?;
        Some((RefName::in_git(name), id.parse().ok()?))
    });
    refs.collect()
}
