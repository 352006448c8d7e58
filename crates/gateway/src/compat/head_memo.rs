//! Records in the metadata which content a HEAD named, for a GET that lacks that HEAD's cookie.
//!
//! `huggingface_hub` before 1.0 drops its cookies when a connection fails, and hf_transfer has none.
//! The GET may reach another gateway, so the record is a memo, which all gateways can read.
//! `HfFileSystem` sends the same GET and must get the newest content. It is not affected, because it
//! calls the API first and is given a cookie there.

use axum::http::header::{AUTHORIZATION, COOKIE, RANGE, USER_AGENT};
use axum::http::{HeaderMap, HeaderValue};
use tessera_catalog::{Catalog, Naming};
use tessera_chunking::Sha256;
use tessera_http::Extent;
use tessera_hub::{FileInfo, hold};

use super::releases::Quirk;
use crate::error::Result;
use crate::request::Target;

/// What the client of one request was last told of its path.
pub(super) struct LastHead<'a> {
    pub(super) catalog: &'a Catalog,
    pub(super) request: &'a HeaderMap,
    pub(super) target: &'a Target,
    /// Its [`movable_name`](super::resume::movable_name).
    pub(super) revision: &'a str,
    /// What the path holds now.
    pub(super) file: &'a FileInfo,
}

#[tessera_runtime::boxed]
impl LastHead<'_> {
    pub(super) async fn note(&self) {
        if Quirk::DownloadsWithoutCookies.applies(self.request) {
            self.catalog.note_named(self.naming()).await;
        }
    }

    /// Whether a GET without cookies begins a download whose HEAD may have named other content.
    pub(super) async fn named_other_content(&self) -> Result<bool> {
        // hf_transfer asks for one byte, and fetches the rest from wherever that came from.
        let is_probe = self.request.get(RANGE).is_some_and(|range| range == "bytes=0-0");
        let begins = is_probe || Extent::of(self.request) == Extent::Start;
        if !begins || !lacks_cookies(self.request) {
            return Ok(false);
        }
        let naming = self.naming();
        Ok(hold(|| self.catalog.may_have_named_other(&naming)).await?)
    }

    /// Erases the memo after one refusal, since the refused GET may be unrelated to that HEAD.
    pub(super) async fn forget(&self) {
        if Quirk::DownloadsWithoutCookies.applies(self.request) {
            self.catalog.forget_named(self.naming()).await;
        }
    }

    fn naming(&self) -> Naming {
        let Target { name, revision, path } = self.target;
        let [token, agent] =
            [AUTHORIZATION, USER_AGENT].map(|it| self.request.get(it).map(HeaderValue::as_bytes));
        Naming {
            subject: Sha256::of(format!("{token:?}{agent:?}{name}\0{revision}\0{path}").as_bytes()),
            name: name.clone(),
            revision: self.revision.to_owned(),
            path: path.clone(),
            content: self.file.blob,
            number: number_of(&self.file.etag()),
        }
    }
}

fn number_of(etag: &str) -> u64 {
    u64::from_le_bytes(*Sha256::of(etag.as_bytes()).0.first_chunk().expect("it is longer"))
}

/// Whether a release that can lose its cookies has sent none.
pub(crate) fn lacks_cookies(request: &HeaderMap) -> bool {
    !request.contains_key(COOKIE) && Quirk::DownloadsWithoutCookies.applies(request)
}
