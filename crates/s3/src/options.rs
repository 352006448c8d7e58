//! What a request asks for beside its operation, and the list of all that we do.
//!
//! Invariant: an operation, a header of S3's or a parameter that is not listed here is refused. So a
//! client that asks for encryption, a lock or a version never assumes that it got one. An option is
//! listed if it is met already, since no object is archived, locked, encrypted, tagged or annotated.
//! The tags of an upload in parts go to a legacy bucket, or are refused later.

use std::borrow::Cow;
use std::collections::BTreeMap;

use axum::http::{HeaderMap, HeaderName, HeaderValue, Uri};
use s3s::{S3Result, s3_error};
use tessera_keyspace::{Condition, Headers, KEPT_HEADERS, METADATA, is_kept_header};

const MAX_METADATA_BYTES: usize = 2 << 10;
const MAX_HEADERS_BYTES: usize = 8 << 10;

// Each list has names, `name=value` where only that value will do, and `start*`.
const ANY_REQUEST: &str = "x-amz-date x-amz-content-sha256 x-amz-user-agent x-amz-api-version \
    x-amz-algorithm x-amz-credential x-amz-expires x-amz-signedheaders x-amz-signature \
    awsaccesskeyid signature expires x-id x-amz-request-payer=requester";
const BODY: &str = "x-amz-checksum-crc32 x-amz-checksum-crc32c x-amz-checksum-crc64nvme \
    x-amz-checksum-sha1 x-amz-checksum-sha256 x-amz-sdk-checksum-algorithm x-amz-checksum-algorithm \
    x-amz-trailer x-amz-decoded-content-length content-md5";
const PRIVATE: &str = "x-amz-acl=private x-amz-acl=bucket-owner-full-control";
/// Clients send a copy's directives with its upload in parts too. A new object has no source to take from.
const NEW_OBJECT: &str = "x-amz-meta-* x-amz-storage-class=STANDARD x-amz-tagging= content-type \
    x-amz-metadata-directive=REPLACE x-amz-tagging-directive x-amz-object-annotation-directive \
    x-amz-object-lock-legal-hold=OFF x-amz-object-lock-event-hold=OFF \
    x-amz-server-side-encryption-bucket-key-enabled=false";
const CONDITION: &str = "if-match if-none-match";
const READ: &str = "if-* response-* versionid=null partnumber=1 x-amz-checksum-mode x-amz-te";
const SOURCE: &str = "x-amz-copy-source x-amz-copy-source-if-*";
const COPY: &str = "x-amz-metadata-directive=COPY x-amz-checksum-algorithm";
const LISTING: &str =
    "prefix delimiter encoding-type=url x-amz-optional-object-attributes=RestoreStatus";
const UNLOCKED: &str = "x-amz-bypass-governance-retention";
const NEW_BUCKET: &str = "x-amz-bucket-object-lock-enabled=false x-amz-bucket-namespace=global \
    x-amz-object-ownership=BucketOwnerEnforced";

fn options_of(operation: &str) -> Option<&'static [&'static str]> {
    Some(match operation {
        "ListBuckets" => &["prefix max-buckets continuation-token"],
        "CreateBucket" => &[PRIVATE, NEW_BUCKET],
        "HeadBucket" | "DeleteBucket" => &[],
        "GetBucketLocation" => &["location"],
        "GetBucketVersioning" => &["versioning"],
        "GetBucketAcl" | "GetObjectAcl" => &["acl versionid=null"],
        "GetObjectTagging" => &["tagging versionid=null"],
        "ListObjectAnnotations" => {
            &["annotation annotation-prefix max-annotation-results versionid=null"]
        }
        "GetObject" | "HeadObject" => &[READ],
        "PutObject" => &[BODY, PRIVATE, NEW_OBJECT, CONDITION],
        "CopyObject" => &[SOURCE, COPY, PRIVATE, NEW_OBJECT, CONDITION],
        "DeleteObject" => &[UNLOCKED, "if-match versionid=null"],
        "DeleteObjects" => &[BODY, UNLOCKED, "delete"],
        "ListObjects" => &[LISTING, "max-keys marker"],
        "ListObjectsV2" => {
            &[LISTING, "max-keys list-type continuation-token start-after fetch-owner"]
        }
        "ListObjectVersions" => &[LISTING, "max-keys versions key-marker version-id-marker"],
        "CreateMultipartUpload" => &[
            PRIVATE,
            NEW_OBJECT,
            "uploads x-amz-checksum-algorithm x-amz-checksum-type x-amz-tagging",
        ],
        "UploadPart" => &[BODY, "uploadid partnumber"],
        "UploadPartCopy" => &[SOURCE, "uploadid partnumber x-amz-copy-source-range"],
        "CompleteMultipartUpload" => {
            &[BODY, CONDITION, "uploadid x-amz-checksum-type x-amz-mp-object-size"]
        }
        "AbortMultipartUpload" => &["uploadid"],
        "ListParts" => &["uploadid max-parts part-number-marker"],
        "ListMultipartUploads" => &[LISTING, "uploads max-uploads key-marker upload-id-marker"],
        _ => return None,
    })
}

/// A request's headers that mean something to S3, by their names in lower case.
#[derive(Clone)]
pub(crate) struct Options(BTreeMap<String, String>);

impl Options {
    pub(crate) fn of(headers: &HeaderMap, uri: &Uri) -> S3Result<Self> {
        let is_option = |name: &str| {
            ["x-amz-", "if-", "content-md5"].iter().any(|start| name.starts_with(start))
                || KEPT_HEADERS.contains(&name)
        };
        let mut options = BTreeMap::new();
        for (name, value) in headers.iter().filter(|(name, _)| is_option(name.as_str())) {
            let text = str::from_utf8(value.as_bytes());
            let text =
                text.map_err(|_| s3_error!(InvalidArgument, "the header {name} is not UTF-8"))?;
            let lines = options.entry(name.to_string());
            lines.and_modify(|all| *all = format!("{all},{text}")).or_insert(text.to_owned());
        }
        // Presigning moves headers into the query, which only version 4 signs.
        if !query_names(uri).any(|name| name == "Signature") {
            let moved = query(uri).map(|(name, value)| (name.to_lowercase(), value.into_owned()));
            options.extend(moved.filter(|it| is_option(&it.0) && !is_placeholder(uri, it)));
        }
        Ok(Self(options))
    }

    pub(crate) fn get(&self, name: &str) -> Option<&str> {
        self.0.get(name).map(String::as_str)
    }

    pub(crate) fn refuse_unknown(&self, operation: &str, uri: &Uri) -> S3Result<()> {
        let is_listing = operation == "GetObject" && lists_annotations(uri);
        let operation = if is_listing { "ListObjectAnnotations" } else { operation };
        let lists = options_of(operation);
        let lists =
            lists.ok_or_else(|| s3_error!(NotImplemented, "{operation} is not supported"))?;
        let is_known = |name: &str, value: &str| {
            let mut known =
                [ANY_REQUEST].iter().chain(lists).flat_map(|it| it.split_ascii_whitespace());
            known.any(|known| match (known.strip_suffix('*'), known.split_once('=')) {
                (Some(start), _) => name.starts_with(start),
                (_, Some((known, only))) => name == known && value.eq_ignore_ascii_case(only),
                _ => name == known,
            })
        };
        let headers =
            self.0.iter().filter(|(name, _)| name.starts_with("x-amz-") || name.starts_with("if-"));
        let parameters = query(uri).map(|(name, value)| (Cow::from(name.to_lowercase()), value));
        let mut options =
            headers.map(|(name, value)| (name.into(), value.into())).chain(parameters);
        match options.find(|(name, value)| !is_known(name, value)) {
            Some((name, _)) if name == "versionid" => {
                Err(s3_error!(InvalidArgument, "buckets keep no versions, so the only id is null"))
            }
            Some((name, _)) => {
                Err(s3_error!(NotImplemented, "{operation} does not support this {name}"))
            }
            None => Ok(()),
        }
    }

    /// The headers that a new object is to be served with.
    pub(crate) fn object_headers(&self) -> S3Result<Headers> {
        let mut headers: Headers =
            self.0.clone().into_iter().filter(|it| is_kept_header(&it.0)).collect();
        if let Some(encodings) = headers.remove("content-encoding") {
            let kept = Vec::from_iter(encodings.split(',').filter(|it| it.trim() != "aws-chunked"));
            let kept = Some(kept.join(",").trim().to_owned()).filter(|kept| !kept.is_empty());
            headers.extend(kept.map(|kept| ("content-encoding".to_owned(), kept)));
        }
        let (mut all_bytes, mut metadata_bytes) = (0, 0);
        for (name, value) in &headers {
            if HeaderName::try_from(name).is_err()
                || HeaderValue::from_bytes(value.as_bytes()).is_err()
            {
                return Err(s3_error!(InvalidArgument, "{name:?} could not be served as a header"));
            }
            all_bytes += name.len() + value.len();
            metadata_bytes += name.strip_prefix(METADATA).map_or(0, |it| it.len() + value.len());
        }
        if metadata_bytes > MAX_METADATA_BYTES || all_bytes > MAX_HEADERS_BYTES {
            return Err(s3_error!(
                MetadataTooLarge,
                "metadata is limited to 2 KiB, and all headers to 8 KiB"
            ));
        }
        Ok(headers)
    }

    /// What the key must be for a write to be made.
    pub(crate) fn condition(&self) -> S3Result<Condition> {
        match (self.get("if-match"), self.get("if-none-match")) {
            (None, None) => Ok(Condition::None),
            (None, Some("*")) => Ok(Condition::Absent),
            (Some(etag), None) => {
                Ok(Condition::Present((etag != "*").then(|| etag.trim_matches('"').to_owned())))
            }
            _ => {
                Err(s3_error!(NotImplemented, "a write takes either If-Match, or If-None-Match: *"))
            }
        }
    }
}

/// Amazon's JavaScript library presigns an upload before it has a body, and states the checksum of no bytes.
/// It then also names the algorithm, which it does not for a checksum that its user gave, and the operation.
fn is_placeholder(uri: &Uri, (name, value): &(String, String)) -> bool {
    let has = |wanted| query_names(uri).any(|it| it == wanted);
    name == "x-amz-checksum-crc32"
        && value == "AAAAAA=="
        && has("x-amz-sdk-checksum-algorithm")
        && has("x-id")
}

/// `s3s` does not know that operation, and takes it for a GET of the object.
pub(crate) fn lists_annotations(uri: &Uri) -> bool {
    query_names(uri).any(|name| name == "annotation")
}

pub(crate) fn query(uri: &Uri) -> impl Iterator<Item = (Cow<'_, str>, Cow<'_, str>)> {
    form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes())
}

pub(crate) fn query_names(uri: &Uri) -> impl Iterator<Item = Cow<'_, str>> {
    query(uri).map(|(name, _)| name)
}
