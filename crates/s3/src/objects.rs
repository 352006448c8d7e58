//! Reading, putting and copying objects.

use std::time::{Duration, SystemTime};

use axum::http::header::{
    ACCEPT_RANGES, CACHE_CONTROL, CONTENT_LENGTH, CONTENT_RANGE, CONTENT_TYPE, ETAG, EXPIRES,
    LAST_MODIFIED, VARY, X_CONTENT_TYPE_OPTIONS,
};
use axum::http::{HeaderMap, HeaderName, HeaderValue, Method, Uri};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use s3s::dto::{
    CopyObjectInput, CopyObjectOutput, CopyObjectResult, CopySource, ETag, GetObjectInput,
    GetObjectOutput, PutObjectInput, PutObjectOutput, Range,
};
use s3s::{S3Error, S3Request, S3Response, S3Result, s3_error};
use tessera_accounts::Access;
use tessera_admission::{Admission, Demand, Part};
use tessera_buckets::{Buckets, Error, Pieces, Precondition, Reading, Source};
use tessera_catalog::check_path;
use tessera_http::{content_range, download_body};
use tessera_keyspace::{KEPT_HEADERS, Object};
use tessera_runtime::{Meter, Timestamp};

use crate::access::admitted;
use crate::checksums::{self, checksum_fields};
use crate::error::refusal;
use crate::options::{Options, query, query_names};

/// Some clients hang up after four silent seconds.
const WAIT_FOR_FIRST_BYTES: Duration = Duration::from_secs(2);

const ESCAPED: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~').remove(b'/');

pub(crate) async fn get(
    buckets: &Buckets,
    admission: Option<&Admission>,
    request: S3Request<GetObjectInput>,
) -> S3Result<S3Response<GetObjectOutput>> {
    let GetObjectInput { bucket, key, range, .. } = request.input.clone();
    let (headers, mut pieces, is_relayed) = read(buckets, request, (bucket, key), range).await?;
    if let Some(admission) = admission.filter(|_| !is_relayed) {
        let holder = Meter::current().map(|meter| meter.holder().get()).unwrap_or_default();
        let length = headers[CONTENT_LENGTH].to_str().ok().and_then(|it| it.parse().ok());
        let (bytes, part) = (length.expect("it was written from a number"), Part::Whole);
        let demand = Demand { holder, bytes, part, longest_silence: WAIT_FOR_FIRST_BYTES };
        if let Some(download) = admission.admit(demand) {
            pieces = download.regulate(pieces);
        }
    }
    let body = download_body(pieces, WAIT_FOR_FIRST_BYTES).await.map_err(refusal)?;
    let body = Some(s3s::Body::http_body_unsync(body).into());
    Ok(S3Response::with_headers(GetObjectOutput { body, ..Default::default() }, headers))
}

/// The headers of the answer to a GET or a HEAD, the bytes for a GET, and whether a legacy bucket sends those.
pub(crate) async fn read<T>(
    buckets: &Buckets,
    mut request: S3Request<T>,
    (bucket, key): (String, String),
    range: Option<Range>,
) -> S3Result<(HeaderMap, Pieces, bool)> {
    let (requester, options) = admitted(&mut request);
    let source = Source { bucket, key, precondition: precondition(&options, "") };
    // A client that resumes another version gets all of this one. Two versions can share a date.
    let range_of = |object: &Object| {
        let is_current = |validator: &str| validators(object)[ETAG] == validator;
        range.filter(|_| options.get("if-range").is_none_or(is_current))
    };
    let choose = |object: &Object| match range_of(object) {
        Some(range) => range.check(object.size).ok().filter(|span| !span.is_empty()),
        None => Some(0..object.size),
    };
    let read = buckets.read(&requester, (&source, request.method == Method::GET), choose);
    let (_, Reading { found, range: span, pieces }) = match read.await {
        Err(Error::NotModified(object)) => return Err(not_modified(&object, &request.uri)?),
        read => read.map_err(refusal)?,
    };
    let (object, is_relayed) = (found.object, found.home.is_none());
    let mut headers = validators(&object);
    headers.insert(CONTENT_LENGTH, (span.end - span.start).into());
    headers.insert(ACCEPT_RANGES, HeaderValue::from_static("bytes"));
    headers.insert(CONTENT_TYPE, HeaderValue::from_static("binary/octet-stream"));
    headers.insert(X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    if range_of(&object).is_some() {
        headers.insert(CONTENT_RANGE, content_range(&span, object.size));
    } else if options.get("x-amz-checksum-mode").is_some() {
        headers.extend(checksums::as_headers(object.checksum.as_ref()));
    }
    if let Some(home) = found.home.filter(|_| found.is_recorded && check_path(&source.key).is_ok())
    {
        let path = format!("/{}/resolve/main/{}", home.name.owner_and_name(), escape(&source.key));
        headers.insert("x-tessera-resolve", ascii(path));
    }
    if query_names(&request.uri).any(|name| name == "partNumber")
        && object.etag.rsplit_once('-').is_some_and(|it| it.1 != "1")
    {
        return Err(s3_error!(NotImplemented, "the sizes of parts are not kept: ask for a range"));
    }
    headers.extend(kept_headers(&object, &request.uri)?);
    Ok((headers, pieces, is_relayed))
}

/// The headers that an object's writer gave it, or those that the query asks for in their place.
fn kept_headers(object: &Object, uri: &Uri) -> S3Result<HeaderMap> {
    let mut served = object.headers.clone();
    for (name, value) in query(uri) {
        let name = name.strip_prefix("response-").filter(|name| KEPT_HEADERS.contains(name));
        served.extend(name.map(|name| (name.into(), value.into())));
    }
    let headers = served.into_iter().map(|(name, value)| {
        let header =
            HeaderName::try_from(&name).ok().zip(HeaderValue::from_bytes(value.as_bytes()).ok());
        header.ok_or_else(|| s3_error!(InvalidArgument, "{name} cannot be a header"))
    });
    let mut headers = headers.collect::<S3Result<HeaderMap>>()?;
    // A client would take a `Cache-Control` of ours for the object's, and store it with a copy.
    if !headers.contains_key(CACHE_CONTROL) {
        headers.insert(VARY, HeaderValue::from_static("*"));
    }
    Ok(headers)
}

/// A cache takes the headers of a 304 in place of those that it has.
fn not_modified(object: &Object, uri: &Uri) -> S3Result<S3Error> {
    let (mut answer, mut headers) = (s3_error!(NotModified), validators(object));
    let mut kept = kept_headers(object, uri)?;
    headers.extend(
        [CACHE_CONTROL, EXPIRES, VARY]
            .into_iter()
            .filter_map(|name| kept.remove(&name).map(|value| (name, value))),
    );
    answer.set_headers(headers);
    Ok(answer)
}

pub(crate) async fn put(
    buckets: &Buckets,
    mut request: S3Request<PutObjectInput>,
) -> S3Result<S3Response<PutObjectOutput>> {
    let (requester, options) = admitted(&mut request);
    let blob = (request.input.body.take(), request.input.content_length);
    let body = checksums::body_of(&request, &options, blob)?;
    let (input, described) = (&request.input, (options.object_headers()?, &options.condition()?));
    let put = buckets.put(&requester, (&input.bucket, &input.key), described, body);
    let Object { etag, checksum, .. } = put.await.map_err(refusal)?;
    let output = PutObjectOutput { e_tag: Some(ETag::Strong(etag)), ..Default::default() };
    Ok(S3Response::with_headers(output, checksums::as_headers(checksum.as_ref())))
}

pub(crate) async fn copy(
    buckets: &Buckets,
    mut request: S3Request<CopyObjectInput>,
) -> S3Result<S3Response<CopyObjectOutput>> {
    let ((requester, options), input) = (admitted(&mut request), request.input);
    let source = copy_source(input.copy_source, &options)?;
    let replaces = |name| options.get(name).is_some_and(|it| it.eq_ignore_ascii_case("REPLACE"));
    let changes = (
        replaces("x-amz-metadata-directive").then(|| options.object_headers()).transpose()?,
        checksums::named_algorithm(&options)?,
    );
    if (&source.bucket, &source.key) == (&input.bucket, &input.key) && changes == (None, None) {
        return Err(s3_error!(
            InvalidRequest,
            "a copy of an object onto itself must replace its metadata"
        ));
    }
    let bucket = buckets.open(&requester, &input.bucket, Access::Write).await.map_err(refusal)?;
    let object = bucket
        .copy(
            &source,
            (&input.key, &options.condition()?),
            changes,
            !replaces("x-amz-tagging-directive"),
        )
        .await
        .map_err(refusal)?;
    let mut result = CopyObjectResult {
        e_tag: Some(ETag::Strong(object.etag)),
        last_modified: time(object.modified),
        ..Default::default()
    };
    checksums::write_fields(checksum_fields!(result), object.checksum.as_ref());
    Ok(S3Response::new(CopyObjectOutput { copy_object_result: Some(result), ..Default::default() }))
}

pub(crate) fn copy_source(source: CopySource, options: &Options) -> S3Result<Source> {
    match source {
        CopySource::Bucket { bucket, key, version_id }
            if version_id.as_deref().is_none_or(|it| it == "null") =>
        {
            let precondition = precondition(options, "x-amz-copy-source-");
            Ok(Source { bucket: bucket.into(), key: key.into(), precondition })
        }
        _ => Err(s3_error!(
            InvalidArgument,
            "the source of a copy is BUCKET/KEY, with no version but null"
        )),
    }
}

/// The conditions in the headers whose names begin with `start`. HTTP ignores a date that is malformed.
fn precondition(options: &Options, start: &str) -> Precondition {
    let header = |name| options.get(&format!("{start}{name}"));
    let etag = |text: &str| text.trim_matches('"').to_owned();
    let seconds = |name| {
        let (text, parse) = (header(name)?, httpdate::parse_http_date);
        // Java writes the first days of a month with one digit.
        let time = parse(text).or_else(|_| parse(&text.replacen(", ", ", 0", 1))).ok()?;
        Some(time.duration_since(SystemTime::UNIX_EPOCH).ok()?.as_secs())
    };
    Precondition {
        if_match: header("if-match").map(etag),
        if_none_match: header("if-none-match").map(|text| etag(text.trim_start_matches("W/"))),
        if_modified_since: seconds("if-modified-since"),
        if_unmodified_since: seconds("if-unmodified-since"),
    }
}

/// The headers by which a client tells one version of an object from another.
fn validators(object: &Object) -> HeaderMap {
    let modified = httpdate::fmt_http_date(object.modified.into());
    HeaderMap::from_iter([
        (ETAG, ascii(format!("\"{}\"", object.etag))),
        (LAST_MODIFIED, ascii(modified)),
    ])
}

/// A time for XML. It is in whole seconds, so that it agrees with the header.
pub(crate) fn time(time: Timestamp) -> Option<s3s::dto::Timestamp> {
    Some((SystemTime::UNIX_EPOCH + Duration::from_secs(time.seconds())).into())
}

/// A key as it stands in a URL.
pub(crate) fn escape(key: &str) -> String {
    utf8_percent_encode(key, ESCAPED).to_string()
}

/// Whether XML 1.0 can hold this text. It has no way to write most control characters.
pub(crate) fn fits_xml(text: &str) -> bool {
    text.chars().all(|it| matches!(it, '\t' | '\n' | '\r' | ' '..='\u{fffd}' | '\u{10000}'..))
}

fn ascii(text: String) -> HeaderValue {
    text.try_into().expect("it is printable ASCII")
}
