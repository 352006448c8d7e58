//! How a server spells objects, listings and errors.

use std::time::{SystemTime, UNIX_EPOCH};

use base64::prelude::{BASE64_STANDARD, Engine};
use http::HeaderMap;
use percent_encoding::percent_decode_str;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tessera_keyspace::{Algorithm, Checksum, Listed, Object, is_kept_header};
use tessera_runtime::Timestamp;

use super::{Described, Error, Page, Result, VersionPlace};

/// The fields that are read from the server's short replies. Each reply has only a few of them.
#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
pub(super) struct Answer {
    pub(super) code: Option<String>,
    pub(super) e_tag: Option<String>,
    pub(super) upload_id: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct Listing {
    is_truncated: bool,
    next_continuation_token: Option<String>,
    encoding_type: Option<String>,
    #[serde(default)]
    contents: Vec<Content>,
    #[serde(default)]
    common_prefixes: Vec<Common>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Content {
    key: String,
    size: u64,
    e_tag: String,
    last_modified: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Common {
    prefix: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct Uploads {
    pub(super) is_truncated: bool,
    pub(super) encoding_type: Option<String>,
    #[serde(default)]
    pub(super) upload: Vec<OpenUpload>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct OpenUpload {
    pub(super) key: String,
    pub(super) upload_id: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct Versions {
    is_truncated: bool,
    encoding_type: Option<String>,
    next_key_marker: Option<String>,
    next_version_id_marker: Option<String>,
    #[serde(default)]
    delete_marker: Vec<DeleteMarker>,
    /// A server that knows no versions answers with its keys.
    #[serde(default)]
    contents: Vec<Content>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct DeleteMarker {
    key: String,
}

impl Versions {
    pub(super) fn into_markers(self) -> Result<(Vec<String>, Option<VersionPlace>)> {
        let key = |text: &str| unescape(text, &self.encoding_type);
        let next = match self.next_key_marker.as_deref() {
            _ if !self.is_truncated || !self.contents.is_empty() => None,
            Some(next) => {
                Some((key(next)?, self.next_version_id_marker.clone().unwrap_or_default()))
            }
            None => return Err(malformed("its list of versions does not say where it goes on")),
        };
        Ok((self.delete_marker.iter().map(|it| key(&it.key)).collect::<Result<_>>()?, next))
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct Tagging {
    pub(super) tag_set: TagSet,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct TagSet {
    #[serde(default)]
    pub(super) tag: Vec<Tag>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct Tag {
    pub(super) key: String,
    #[serde(default)]
    pub(super) value: String,
}

pub(super) fn malformed(what: impl ToString) -> Error {
    Error::NoAnswer(what.to_string())
}

pub(super) fn parse<T: DeserializeOwned>(xml: &str) -> Result<T> {
    quick_xml::de::from_str(xml).map_err(malformed)
}

/// A key of a listing that has this `EncodingType`.
pub(super) fn unescape(text: &str, encoding: &Option<String>) -> Result<String> {
    if encoding.as_deref() != Some("url") {
        return Ok(text.to_owned());
    }
    Ok(percent_decode_str(&text.replace('+', " ")).decode_utf8().map_err(malformed)?.into_owned())
}

impl Listing {
    pub(super) fn into_page(self) -> Result<Page> {
        let mut entries = Vec::new();
        for Content { key, size, e_tag, last_modified } in self.contents {
            let modified = humantime::parse_rfc3339(&last_modified).map_err(malformed)?;
            let item = Some(object(&e_tag, size, modified));
            entries.push(Listed { name: unescape(&key, &self.encoding_type)?, item });
        }
        // Sorting would hide the gaps in such a page, unless it is the only one.
        let may_be_sorted = !self.is_truncated || entries.is_sorted_by_key(|it| &it.name);
        for Common { prefix } in self.common_prefixes {
            entries.push(Listed { name: unescape(&prefix, &self.encoding_type)?, item: None });
        }
        if may_be_sorted {
            entries.sort_by(|one, other| one.name.cmp(&other.name));
        }
        match (self.is_truncated, self.next_continuation_token) {
            (true, None) => Err(malformed("it does not know version 2 of listings")),
            (is_truncated, next) => Ok(Page { entries, next: next.filter(|_| is_truncated) }),
        }
    }
}

/// A HEAD gives no more.
fn whole_seconds(time: SystemTime) -> Timestamp {
    Timestamp(time.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs() * 1000)
}

fn object(etag: &str, size: u64, modified: SystemTime) -> Object {
    let (etag, modified) = (etag.trim_matches('"').to_owned(), whole_seconds(modified));
    Object { etag, modified, ..Object::without_md5(Default::default(), size) }
}

pub(super) fn text<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    str::from_utf8(headers.get(name)?.as_bytes()).ok()
}

/// The MD5 that an answer's ETag is. That of an encrypted object may look like one too.
pub(super) fn md5(headers: &HeaderMap) -> Option<[u8; 16]> {
    let is_plain = !headers.contains_key("x-amz-server-side-encryption");
    hex::FromHex::from_hex(text(headers, "etag").filter(|_| is_plain)?.trim_matches('"')).ok()
}

pub(super) fn describe(headers: &HeaderMap, size: Option<u64>) -> Result<Described> {
    let modified = text(headers, "last-modified").and_then(|it| httpdate::parse_http_date(it).ok());
    let etag = text(headers, "etag").filter(|it| it.bytes().all(|it| it.is_ascii_graphic()));
    let (Some(etag), Some(size), Some(modified)) = (etag, size, modified) else {
        return Err(malformed("it left out an ETag, a length or a time"));
    };
    let kept = headers.keys().filter(|name| is_kept_header(name.as_str())).map(|name| {
        (name, Vec::from_iter(headers.get_all(name).iter().map(|it| it.as_bytes())).join(&b','))
    });
    let kept = Vec::from_iter(kept);
    let has_odd_header = kept.iter().any(|(_, it)| str::from_utf8(it).is_err());
    let kept = kept.iter().map(|(name, it)| (name.to_string(), String::from_utf8_lossy(it).into()));
    let checksum = checksum(headers, etag.contains('-'));
    Ok(Described {
        object: Object { headers: kept.collect(), checksum, ..object(etag, size, modified) },
        md5: md5(headers),
        has_odd_header,
        has_kms_key: text(headers, "x-amz-server-side-encryption")
            .is_some_and(|it| it.starts_with("aws:kms")),
        has_tags: text(headers, "x-amz-tagging-count").is_some_and(|count| count != "0"),
    })
}

fn checksum(headers: &HeaderMap, came_in_parts: bool) -> Option<Checksum> {
    let stated = |it: Algorithm| Some((it, text(headers, it.header())?));
    let (algorithm, text) = Algorithm::ALL.into_iter().find_map(stated)?;
    let (digest, parts) = text.split_once('-').map_or((text, None), |it| (it.0, it.1.parse().ok()));
    // Some servers do not say when it is one of the parts' checksums.
    let is_whole =
        !came_in_parts || self::text(headers, "x-amz-checksum-type") == Some("FULL_OBJECT");
    let digest = BASE64_STANDARD.decode(digest).ok().filter(|_| is_whole || parts.is_some())?;
    Some(Checksum { algorithm, digest, parts })
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_repeated_header_keeps_all_its_lines() {
        let time = ("last-modified", "Thu, 01 Jan 2026 00:00:00 GMT");
        let lines =
            [("etag", "e"), time, ("cache-control", "private"), ("cache-control", "max-age=9")];
        let headers = lines.iter().map(|(name, it)| (name.parse().unwrap(), it.parse().unwrap()));
        let described = super::describe(&headers.collect(), Some(0)).unwrap();
        assert_eq!(described.object.headers["cache-control"], "private,max-age=9");
    }
}
