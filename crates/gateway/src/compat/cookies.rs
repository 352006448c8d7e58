//! What the cookies of one `huggingface_hub` process say about the paths that it has asked for.
//!
//! A client sends all its cookies with every request, so only the newest of each kind are kept.
//! They are not signed. A client that forges one can spoil only its own download.

use axum::http::HeaderMap;
use axum::http::header::{COOKIE, SET_COOKIE};
use axum::response::{AppendHeaders, IntoResponseParts};
use tessera_chunking::Sha256;

use crate::request::Target;

/// Of each kind. Threads that ask at the same moment each add one more. With 64 of them, both kinds
/// and those of `cookie_slot.rs` still fit in the 8 KiB that proxies allow a header.
const KEPT_COOKIES: usize = 36;
/// A reply's headers are limited too.
const MOST_DROPPED_AT_ONCE: usize = 8;
/// Of each hash in a cookie.
const DIGITS: usize = 10;

/// The value of `Set-Cookie` that only shows that cookies are kept. It counts as the oldest note.
pub(crate) const FIRST_COOKIE: &str = "tn=none.0; Path=/";

/// What a cookie says of its path.
#[derive(Clone, Copy)]
pub(super) enum Note {
    /// The content that the last HEAD named.
    Named,
    /// The content that every GET has been given.
    Given,
}

impl Note {
    fn prefix(self) -> &'static str {
        match self {
            Self::Named => "tn",
            Self::Given => "tg",
        }
    }
}

/// A request's cookies, as they bear on one path and on what it holds now.
pub(super) struct Jar<'a> {
    request: &'a HeaderMap,
    place: String,
    content: String,
}

/// It is written `NAME=CONTENT.TURN`, and a later one has a higher turn.
struct Cookie<'a> {
    name: &'a str,
    content: &'a str,
    turn: u64,
}

impl<'a> Jar<'a> {
    pub(super) fn new(request: &'a HeaderMap, target: &Target, etag: &str) -> Self {
        let Target { name, revision, path } = target;
        let place = short_hash(&format!("{name}\0{revision}\0{path}"));
        Self { request, place, content: short_hash(etag) }
    }

    /// Whether the note is of the present content, if there is such a note.
    pub(super) fn agrees(&self, note: Note) -> Option<bool> {
        let name = self.name(note);
        self.cookies(note).find(|it| it.name == name).map(|it| it.content == self.content)
    }

    /// Whether older notes of this kind may have been dropped, so that a missing one proves nothing.
    pub(super) fn is_full(&self, note: Note) -> bool {
        self.cookies(note).count() >= KEPT_COOKIES
    }

    /// The values of `Set-Cookie` that note the present content, or else that no one content agrees.
    pub(super) fn write(&self, note: Note, agrees: bool) -> Vec<String> {
        let (name, content) = (self.name(note), if agrees { &self.content } else { "several" });
        let mut others: Vec<_> = self.cookies(note).filter(|it| it.name != name).collect();
        others.sort_by_key(|it| it.turn);
        let turn = others.last().map_or(0, |newest| newest.turn.saturating_add(1));
        others.truncate((others.len() + 1).saturating_sub(KEPT_COOKIES));
        // Threads that send the same cookies must not all drop the same few, or more would come than go.
        others.sort_by_cached_key(|old| Sha256::of(format!("{name}{}", old.name).as_bytes()).0);
        let dropped = others.iter().take(MOST_DROPPED_AT_ONCE).map(|old| expired(old.name));
        dropped.chain([format!("{name}={content}.{turn}; Path=/")]).collect()
    }

    /// The value of `Set-Cookie` that removes the note.
    pub(super) fn erase(&self, note: Note) -> String {
        expired(&self.name(note))
    }

    fn name(&self, note: Note) -> String {
        format!("{}{}", note.prefix(), self.place)
    }

    fn cookies(&self, note: Note) -> impl Iterator<Item = Cookie<'a>> {
        let ours = cookies_in(self.request).filter(move |text| text.starts_with(note.prefix()));
        ours.filter_map(|text| {
            let (name, value) = text.split_once('=')?;
            let (content, turn) = value.split_once('.')?;
            Some(Cookie { name, content, turn: turn.parse().ok()? })
        })
    }
}

/// Each as `NAME=VALUE`.
pub(super) fn cookies_in(request: &HeaderMap) -> impl Iterator<Item = &str> {
    let lines = request.get_all(COOKIE).into_iter().filter_map(|line| line.to_str().ok());
    lines.flat_map(|line| line.split(';')).map(str::trim)
}

/// Puts these values of `Set-Cookie` into a reply.
pub(crate) fn set_cookies(cookies: impl IntoIterator<Item = String>) -> impl IntoResponseParts {
    AppendHeaders(cookies.into_iter().map(|cookie| (SET_COOKIE, cookie)))
}

pub(super) fn short_hash(text: &str) -> String {
    Sha256::of(text.as_bytes()).to_string()[..DIGITS].to_owned()
}

pub(super) fn expired(name: &str) -> String {
    format!("{name}=; Path=/; Max-Age=0")
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    /// The threads of a process share its cookies, and each sends them before any has an answer.
    #[test]
    fn the_cookies_of_many_threads_fit_in_a_header_that_proxies_allow() {
        let mut kept = BTreeMap::<String, String>::new();
        for round in 0..50 {
            let line = Vec::from_iter(kept.iter().map(|(name, value)| format!("{name}={value}")));
            let line = line.join("; ");
            assert!(line.len() < 8000, "{} bytes in round {round}", line.len());
            let request = HeaderMap::from_iter([(COOKIE, line.try_into().unwrap())]);
            for thread in 0..64 {
                let (name, path) =
                    ("models/ada/model".parse().unwrap(), format!("{round}/{thread}"));
                let jar = Jar::new(&request, &Target { name, revision: "main".into(), path }, "");
                for cookie in jar.write([Note::Named, Note::Given][round % 2], true) {
                    match cookie.split(';').next().unwrap().split_once('=').unwrap() {
                        (name, "") => kept.remove(name),
                        (name, value) => kept.insert(name.into(), value.into()),
                    };
                }
            }
        }
    }
}
