//! Builds the hub's URLs.
//!
//! Invariant: a URL that is built for one repository reaches no other, even if a proxy decodes and
//! normalises its path. A route is made of `&'static str` and of checked repository names, so text
//! from a request can enter it only through [`with_revision`] and [`with_path`].

use percent_encoding::{AsciiSet, CONTROLS, percent_decode, utf8_percent_encode};
use reqwest::Url;
use tessera_catalog::{Kind, RepositoryName};

use super::HttpHub;
use crate::{Absent, Cursor, Error, Refusal, Result};

/// What is escaped within one segment of a URL's path. `Url` escapes most other characters itself,
/// but would silently drop tabs and line breaks.
const ESCAPED: &AsciiSet = &CONTROLS.add(b'%').add(b'/').add(b'\\');
/// Text that is still changed by decoding after this many rounds is refused.
const MAX_DECODINGS: usize = 4;
/// What some servers read as something else, apart from ordinary escapes.
const LOOKALIKES: &[(&[u8], &[u8])] = &[
    // Parsers of URLs drop these.
    (b"\t", b""),
    (b"\n", b""),
    (b"\r", b""),
    // JavaScript's old form of escape.
    (b"%u00", b"%"),
    (b"%U00", b"%"),
    // UTF-8 that is longer than it need be.
    (b"\xc0\xae", b"."),
    (b"\xc0\xaf", b"/"),
    (b"\xc1\x9c", b"/"),
    (b"\xe0\x80\xae", b"."),
    (b"\xe0\x80\xaf", b"/"),
    // Unicode's normalisation changes these.
    ("\u{2024}".as_bytes(), b"."),
    ("\u{2025}".as_bytes(), b".."),
    ("\u{fe30}".as_bytes(), b".."),
    ("\u{fe52}".as_bytes(), b"."),
    ("\u{fe68}".as_bytes(), b"/"),
    ("\u{ff0e}".as_bytes(), b"."),
    ("\u{ff0f}".as_bytes(), b"/"),
    ("\u{ff3c}".as_bytes(), b"/"),
];

impl HttpHub {
    pub(super) fn url(&self, route: &[&'static str]) -> Url {
        extend(Url::clone(&self.base), route.iter().copied())
    }

    pub(super) fn api(&self, repository: &RepositoryName, route: &[&'static str]) -> Url {
        let start = ["api", repository.kind().plural(), repository.owner(), repository.name()];
        extend(Url::clone(&self.base), start.into_iter().chain(route.iter().copied()))
    }

    /// `None` unless the organisation has a name that could own a repository, and so is safe in a URL.
    pub(super) fn members_of(&self, organisation: &str) -> Option<Url> {
        RepositoryName::new(Kind::Model, organisation, "any").ok()?;
        Some(extend(Url::clone(&self.base), ["api", "organizations", organisation, "members"]))
    }

    /// The description of whatever a name without an owner stands for.
    pub(super) fn api_without_owner(&self, repository: &RepositoryName) -> Url {
        extend(Url::clone(&self.base), ["api", repository.kind().plural(), repository.name()])
    }

    pub(super) fn web(
        &self,
        repository: &RepositoryName,
        suffix: &'static str,
        route: &[&'static str],
    ) -> Url {
        let kind = (repository.kind() == Kind::Dataset).then_some("datasets");
        let name = format!("{}{suffix}", repository.name());
        let start = kind.into_iter().chain([repository.owner(), &name]);
        extend(Url::clone(&self.base), start.chain(route.iter().copied()))
    }

    pub(super) fn file_url(
        &self,
        repository: &RepositoryName,
        revision: &str,
        path: &str,
    ) -> Result<Url> {
        with_path(with_revision(self.web(repository, "", &["resolve"]), revision)?, path)
    }

    /// A cursor is a path and a query. It is not joined as a link, where `//` would name a host.
    pub(super) fn page_url(&self, Cursor(cursor): &Cursor) -> Url {
        let (path, query) = cursor.split_once('?').unwrap_or((cursor, ""));
        let mut url = Url::clone(&self.base);
        url.set_path(path);
        url.set_query(Some(query));
        url
    }

    /// Whether a URL leads to the hub itself, and so may be sent a token.
    pub(super) fn is_the_hub(&self, url: &Url) -> bool {
        url.origin() == self.base.origin()
    }
}

/// Adds a revision as one segment, so that a `/` within it stays within it.
pub(super) fn with_revision(url: Url, revision: &str) -> Result<Url> {
    if !revision_fits_a_url(revision) {
        return Err(Error::not_found(Absent::Revision, format!("revision {revision:?} not found")));
    }
    Ok(extend(url, [revision]))
}

/// Adds the name of a ref that is to be written. No commit's id can stand in for it.
pub(super) fn with_ref(url: Url, name: &str) -> Result<Url> {
    with_revision(url, name).map_err(|_| {
        let message = format!(
            "{name:?} cannot be written until the repository has been migrated, since a proxy \
            could take a part of that name for `.` or `..`"
        );
        Error::Refused(Refusal { status: 400, absent: None, message })
    })
}

/// Whether the hub can be asked for this revision. Git allows names that a server could read as dots.
pub fn revision_fits_a_url(revision: &str) -> bool {
    !(may_climb(revision) || may_vanish(revision) || revision.contains(char::is_control))
}

/// Adds each part of a path as a segment.
pub(super) fn with_path(url: Url, path: &str) -> Result<Url> {
    if !fits_a_url(path) {
        return Err(Error::not_found(Absent::Entry, format!("{path:?} not found")));
    }
    Ok(extend(url, path.split('/')))
}

/// Whether the hub can be asked for this path. Git allows some names that a server could read as `..`.
///
/// A name that it could read as `.` or as nothing, such as `.#train.py` or `%2F`, leads at worst to
/// another path of the same commit.
pub fn fits_a_url(path: &str) -> bool {
    !path.split('/').any(|segment| matches!(segment, "" | ".") || may_climb(segment))
}

/// The segments of a client's path, as the most lenient server would read them. `None` if one could be `..`.
pub fn plain_segments(path: &str) -> Option<Vec<String>> {
    let parts = readings(path).filter(|parts| parts.iter().all(|part| part != b".."))?;
    let parts = parts.iter().filter(|part| !matches!(&part[..], b"" | b"."));
    Some(parts.map(|part| String::from_utf8_lossy(part).into_owned()).collect())
}

fn may_climb(segment: &str) -> bool {
    readings(segment).is_none_or(|parts| parts.iter().any(|part| part == b".."))
}

fn may_vanish(segment: &str) -> bool {
    let is_nothing = |decoded: Vec<u8>| decoded.iter().all(|byte| b"/\\".contains(byte));
    decoded(segment).is_none_or(is_nothing)
        || readings(segment).is_some_and(|parts| parts.iter().any(|part| part == b"."))
}

/// The segments that some server could take this one for. Servers may split at backslashes, and
/// drop what follows a `;`, `?` or `#`.
fn readings(segment: &str) -> Option<Vec<Vec<u8>>> {
    let kept = |part: &[u8]| {
        part.split(|byte| b";?#\0".contains(byte)).next().unwrap_or(part).trim_ascii().to_vec()
    };
    Some(decoded(segment)?.split(|byte| b"/\\".contains(byte)).map(kept).collect())
}

/// Servers may decode more than once. `None` if the text keeps changing.
fn decoded(segment: &str) -> Option<Vec<u8>> {
    let mut text = segment.as_bytes().to_vec();
    for _ in 0..MAX_DECODINGS {
        let next = without_lookalikes(&Vec::from_iter(percent_decode(&text)));
        if next == text {
            return Some(text);
        }
        text = next;
    }
    None
}

fn without_lookalikes(mut text: &[u8]) -> Vec<u8> {
    let mut plain = Vec::with_capacity(text.len());
    while !text.is_empty() {
        let lookalike = LOOKALIKES.iter().find(|(it, _)| it[0] == text[0] && text.starts_with(it));
        let (written, read) = lookalike.copied().unwrap_or((&text[..1], &text[..1]));
        plain.extend_from_slice(read);
        text = &text[written.len()..];
    }
    plain
}

fn extend<'a>(mut url: Url, segments: impl IntoIterator<Item = &'a str>) -> Url {
    let mut path = url.path().trim_end_matches('/').to_owned();
    for segment in segments {
        path.push('/');
        path.extend(utf8_percent_encode(segment, ESCAPED));
    }
    url.set_path(&path);
    url
}
