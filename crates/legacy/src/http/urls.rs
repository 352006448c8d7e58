//! Builds the hub's URLs.
//!
//! Invariant: a URL that is built for one repository reaches no other, even if a proxy decodes and
//! normalises its path. A route is made of `&'static str` and of checked repository names, so text
//! from a request can enter it only through [`with_revision`] and [`with_path`].

use percent_encoding::{AsciiSet, CONTROLS, percent_decode, utf8_percent_encode};
use reqwest::Url;
use tessera_catalog::{Kind, RepositoryName};

use super::HttpHub;
use crate::{Absent, Cursor, Error, Result};

/// What is escaped within one segment of a URL's path. `Url` escapes most other characters itself,
/// but would silently drop tabs and line breaks.
const ESCAPED: &AsciiSet = &CONTROLS.add(b'%').add(b'/').add(b'\\');
/// Text that is still changed by decoding after this many rounds is refused.
const MAX_DECODINGS: usize = 4;

impl HttpHub {
    pub(super) fn url(&self, route: &[&'static str]) -> Url {
        extend(Url::clone(&self.base), route.iter().copied())
    }

    pub(super) fn api(&self, repository: &RepositoryName, route: &[&'static str]) -> Url {
        let start = ["api", repository.kind().plural(), repository.owner(), repository.name()];
        extend(Url::clone(&self.base), start.into_iter().chain(route.iter().copied()))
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
    if may_leave_its_route(revision) || revision.contains(char::is_control) {
        return Err(Error::not_found(Absent::Revision, format!("revision {revision:?} not found")));
    }
    Ok(extend(url, [revision]))
}

/// Adds each part of a path as a segment.
pub(super) fn with_path(url: Url, path: &str) -> Result<Url> {
    if path.split('/').any(may_leave_its_route) {
        return Err(Error::not_found(Absent::Entry, format!("{path:?} not found")));
    }
    Ok(extend(url, path.split('/')))
}

/// Whether some server could read this segment as empty, or as holding `.` or `..`. Servers may
/// decode more than once, split at backslashes, and drop what follows a `;`, `?` or `#`.
fn may_leave_its_route(segment: &str) -> bool {
    let mut text = segment.as_bytes().to_vec();
    for _ in 0..MAX_DECODINGS {
        let decoded: Vec<u8> = percent_decode(&text).collect();
        if decoded == text {
            let mut parts = text.split(|byte| b"/\\".contains(byte));
            return parts.clone().all(<[u8]>::is_empty) || parts.any(is_dots);
        }
        text = decoded;
    }
    true
}

fn is_dots(part: &[u8]) -> bool {
    let kept = part.split(|byte| b";?#\0".contains(byte)).next().unwrap_or(part);
    matches!(kept.trim_ascii(), b"." | b"..")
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
