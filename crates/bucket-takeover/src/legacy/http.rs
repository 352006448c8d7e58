//! The legacy server over HTTP, path-style. Every request is signed afresh.
//!
//! Invariant (kept): no request is sent twice and no redirect is followed, here or in a library.

use std::ops::Range;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use futures::{StreamExt, TryStreamExt, stream};
use http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode};
use object_store::aws::{AwsAuthorizer, AwsCredential};
use object_store::client::{HttpRequest, HttpRequestBody};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::{Body, Client, Response};
use tessera_buckets::{BodyPieces, Write};
use tessera_keyspace::{Condition, Headers, Selection};
use tokio::time::timeout;

use super::wire::{self, Answer, Listing, Tagging, Uploads, malformed, text};
use super::{Described, Download, Error, LegacyS3, Page, Result, is_dotted};
use crate::{Obstacle, Reason};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Shorter than servers keep an idle connection, since a write on one that is closing has no outcome.
const IDLE_TIMEOUT: Duration = Duration::from_secs(4);
/// A thousand of the longest keys, with every letter escaped.
const MAX_XML_BYTES: usize = 8 << 20;
const IN_QUERY: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');
const IN_PATH: &AsciiSet = &IN_QUERY.remove(b'/');

/// Each setting of a bucket, what its answer holds if it is in use, and what that is called.
const FEATURES: [(&str, &str, Reason, &str); 9] = [
    ("versioning", "<Status>", Reason::Versioning, "keeps versions, or has kept them"),
    ("lifecycle", "<Rule", Reason::Lifecycle, "has lifecycle rules"),
    ("object-lock", "<ObjectLockEnabled>", Reason::ObjectLock, "has object lock"),
    ("policy", "Statement", Reason::PublicAccess, "has a policy"),
    ("acl", "/groups/global/", Reason::PublicAccess, "has a public ACL"),
    ("cors", "<CORSRule", Reason::PublicAccess, "has CORS rules"),
    ("encryption", "aws:kms", Reason::Encryption, "encrypts with a key of its owner's"),
    ("replication", "<Rule", Reason::Listeners, "is replicated"),
    ("notification", "<Event>", Reason::Listeners, "sends notifications"),
];

/// An access key, and the region to sign for.
#[derive(Clone)]
#[allow(missing_docs, reason = "these are S3's names")]
pub struct Credentials {
    pub access_key_id: String,
    pub secret_access_key: String,
    pub region: String,
}

/// A client of one server.
pub struct HttpS3 {
    client: Client,
    address: String,
    key: AwsCredential,
    region: String,
    /// How long a read may be left without a byte.
    silence: Duration,
}

struct Request<'a> {
    method: Method,
    place: (&'a str, &'a str),
    query: Vec<(&'a str, String)>,
    headers: Headers,
    body: Option<(u64, Body)>,
}

impl<'a> Request<'a> {
    fn new(method: Method, bucket: &'a str, key: &'a str) -> Self {
        Self {
            method,
            place: (bucket, key),
            query: Vec::new(),
            headers: Headers::new(),
            body: None,
        }
    }

    fn with(mut self, name: &'a str, value: impl ToString) -> Self {
        self.query.push((name, value.to_string()));
        self
    }

    fn header(mut self, name: &str, value: impl ToString) -> Self {
        self.headers.insert(name.into(), value.to_string());
        self
    }

    /// ETags go without quotes, which is the only form that every server takes.
    fn provided(self, condition: &Condition) -> Self {
        match condition {
            Condition::None => self,
            Condition::Absent => self.header("if-none-match", "*"),
            Condition::Unchanged(object) => self.header("if-match", &object.etag),
            Condition::Present(etag) => self.header("if-match", etag.as_deref().unwrap_or("*")),
        }
    }

    fn of_write(bucket: &'a str, key: &'a str, write: &Write) -> Self {
        let (new, stating) = (
            |method| Self::new(method, bucket, key),
            |it: Self, all: &Headers| Self { headers: all.clone(), ..it },
        );
        match write {
            Write::Put { headers, condition, .. } => {
                stating(new(Method::PUT), headers).provided(condition)
            }
            Write::Copy { bucket, key, etag, headers, algorithm } => {
                let directive = if headers.is_some() { "REPLACE" } else { "COPY" };
                let mut headers = headers.clone().unwrap_or_default();
                headers.extend(
                    algorithm.map(|it| ("x-amz-checksum-algorithm".into(), it.name().into())),
                );
                let source = format!("/{bucket}/{}", utf8_percent_encode(key, IN_PATH));
                stating(new(Method::PUT), &headers)
                    .header("x-amz-copy-source", source)
                    .header("x-amz-copy-source-if-match", etag)
                    .header("x-amz-metadata-directive", directive)
            }
            Write::Delete { condition } => new(Method::DELETE).provided(condition),
            Write::Open { headers } => stating(new(Method::POST), headers).with("uploads", ""),
            Write::Part { upload, number, .. } => {
                new(Method::PUT).with("partNumber", number).with("uploadId", upload)
            }
            Write::Complete { upload, parts, condition, .. } => {
                let parts = String::from_iter(parts.iter().map(|(number, md5)| {
                    let etag = hex::encode(md5);
                    format!("<Part><PartNumber>{number}</PartNumber><ETag>\"{etag}\"</ETag></Part>")
                }));
                let xml = format!("<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>");
                let request = new(Method::POST).with("uploadId", upload).provided(condition);
                Self { body: Some((xml.len() as u64, xml.into())), ..request }
            }
            Write::Abort { upload } => new(Method::DELETE).with("uploadId", upload),
        }
    }
}

impl HttpS3 {
    /// Makes no request.
    pub fn new(address: &str, credentials: Credentials, silence: Duration) -> Result<Self> {
        let builder = || {
            Client::builder()
                .user_agent(concat!("tessera/", env!("CARGO_PKG_VERSION")))
                .connect_timeout(CONNECT_TIMEOUT)
                .pool_idle_timeout(IDLE_TIMEOUT)
                .retry(reqwest::retry::never())
                .redirect(reqwest::redirect::Policy::none())
                .no_proxy()
                .no_gzip()
        };
        let builder =
            if address.starts_with("https:") { builder() } else { builder().tls_certs_only([]) };
        let client = builder.build().map_err(|error| Error::Unreachable(error.to_string()))?;
        Ok(Self::of(client, address.trim_end_matches('/').into(), credentials, silence))
    }

    /// A client of the same server with another key.
    pub fn with_key(&self, credentials: Credentials) -> Self {
        let (client, address) = (self.client.clone(), self.address.clone());
        Self::of(client, address, credentials, self.silence)
    }

    fn of(client: Client, address: String, credentials: Credentials, silence: Duration) -> Self {
        let Credentials { access_key_id: key_id, secret_access_key: secret_key, region } =
            credentials;
        let key = AwsCredential { key_id, secret_key, token: None };
        Self { client, address, key, region, silence }
    }

    fn sign(
        &self,
        request: &Request<'_>,
    ) -> Result<(String, HeaderMap), Box<dyn std::error::Error>> {
        let (bucket, key) = request.place;
        let mut url = format!("{}/{bucket}/{}", self.address, utf8_percent_encode(key, IN_PATH));
        for (at, (name, value)) in request.query.iter().enumerate() {
            let mark = if at == 0 { '?' } else { '&' };
            url += &format!("{mark}{name}={}", utf8_percent_encode(value, IN_QUERY));
        }
        let mut signed = HttpRequest::new(HttpRequestBody::empty());
        (*signed.method_mut(), *signed.uri_mut()) = (request.method.clone(), url.parse()?);
        for (name, value) in &request.headers {
            let value = HeaderValue::from_bytes(value.as_bytes())?;
            signed.headers_mut().insert(HeaderName::try_from(name)?, value);
        }
        let signer = AwsAuthorizer::new(&self.key, "s3", &self.region).with_sign_payload(false);
        signer.try_authorize(&mut signed, None)?;
        Ok((url, signed.into_parts().0.headers))
    }

    /// The answer, whatever its status.
    async fn exchange(&self, request: Request<'_>) -> Result<Response> {
        if is_dotted(request.place.1) {
            return Err(Error::DottedKey);
        }
        let (url, headers) =
            self.sign(&request).map_err(|it| Error::Unreachable(it.to_string()))?;
        let is_read = request.method.is_safe();
        let mut builder = self.client.request(request.method, url).headers(headers);
        if !is_read {
            let (size, body) = request.body.unwrap_or((0, Body::from("")));
            builder = builder.header("content-length", size).body(body);
        }
        // A write takes as long as its client does, and whoever holds that bounds the rest.
        let patience = if is_read { self.silence } else { Duration::MAX };
        timeout(patience, builder.send()).await.map_err(malformed)?.map_err(failure)
    }

    /// The answer, if it is a success.
    async fn send(&self, request: Request<'_>) -> Result<Response> {
        let is_head = request.method == Method::HEAD;
        self.accept(self.exchange(request).await?, is_head).await
    }

    async fn accept(&self, response: Response, is_head: bool) -> Result<Response> {
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        let answer = self.read(response).await.and_then(|xml| wire::parse::<Answer>(&xml));
        let code = answer.ok().and_then(|it| it.code).unwrap_or_default();
        Err(match status.is_server_error() && status != StatusCode::NOT_IMPLEMENTED {
            true => Error::NoAnswer(format!("{} {code}", status.as_u16())),
            // So says a proxy that has lost its route to the server.
            false if status == StatusCode::NOT_FOUND && code.is_empty() && !is_head => {
                Error::Unreachable("something else answers 404 in its place".into())
            }
            false => Error::Refused { status: status.as_u16(), code },
        })
    }

    fn pieces(&self, response: Response) -> Download {
        let silence = self.silence;
        let next = move |mut response: Response| async move {
            let piece = timeout(silence, response.chunk()).await.map_err(malformed)?;
            Ok(piece.map_err(failure)?.map(|piece| (piece, response)))
        };
        stream::try_unfold(response, next).boxed()
    }

    async fn read(&self, response: Response) -> Result<String> {
        let (mut pieces, mut all) = (self.pieces(response), Vec::new());
        while let Some(piece) = pieces.try_next().await? {
            all.extend_from_slice(&piece);
            if all.len() > MAX_XML_BYTES {
                return Err(malformed("its answer is too long"));
            }
        }
        String::from_utf8(all).map_err(malformed)
    }

    async fn xml(&self, request: Request<'_>) -> Result<String> {
        self.read(self.send(request).await?).await
    }
}

fn failure(error: reqwest::Error) -> Error {
    let (is_unsent, error) = (error.is_connect() || error.is_builder(), error.without_url());
    let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |it| it.source());
    let cause = causes.last().expect("it is its own first cause").to_string();
    if is_unsent { Error::Unreachable(cause) } else { Error::NoAnswer(cause) }
}

fn length(headers: &HeaderMap) -> Option<u64> {
    text(headers, "content-length")?.parse().ok()
}

#[tessera_runtime::boxed]
impl LegacyS3 for HttpS3 {
    async fn head(&self, bucket: &str, key: &str) -> Result<Option<Described>> {
        let request =
            Request::new(Method::HEAD, bucket, key).header("x-amz-checksum-mode", "ENABLED");
        match self.send(request).await {
            Ok(response) => {
                wire::describe(response.headers(), length(response.headers())).map(Some)
            }
            // It has no body to say what is missing, or that it is the server who answers.
            Err(Error::Refused { status: 404, .. }) => {
                Ok(self.get(bucket, key, None).await?.map(|it| it.0))
            }
            Err(error) => Err(error),
        }
    }

    async fn has_versions(&self, bucket: &str, key: &str) -> Result<bool> {
        let response = self.exchange(Request::new(Method::HEAD, bucket, key)).await?;
        if text(response.headers(), "x-amz-delete-marker") == Some("true") {
            return Ok(true);
        }
        match self.accept(response, true).await {
            Err(Error::Refused { status: 404, .. }) => {
                Ok(self.get(bucket, key, None).await?.is_some())
            }
            found => found.map(|_| true),
        }
    }

    async fn tags(&self, bucket: &str, key: &str) -> Result<String> {
        let xml = match self.xml(Request::new(Method::GET, bucket, key).with("tagging", "")).await {
            Err(Error::Refused { code, .. }) if code == "NoSuchKey" => return Err(Error::Changed),
            xml => xml?,
        };
        let escape = |text: &str| utf8_percent_encode(text, IN_QUERY).to_string();
        let tags = wire::parse::<Tagging>(&xml)?.tag_set.tag;
        let pairs = tags.iter().map(|tag| format!("{}={}", escape(&tag.key), escape(&tag.value)));
        Ok(Vec::from_iter(pairs).join("&"))
    }

    async fn get(
        &self,
        bucket: &str,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<(Described, Download)>> {
        let span = range.map(|range| format!("{}-{}", range.start, range.end - 1));
        let request = match (Request::new(Method::GET, bucket, key), &span) {
            (request, Some(span)) => request.header("range", format!("bytes={span}")),
            (request, None) => request.header("x-amz-checksum-mode", "ENABLED"),
        };
        let response = match self.send(request).await {
            Err(Error::Refused { code, .. }) if code == "NoSuchKey" => return Ok(None),
            response => response?,
        };
        let headers = response.headers();
        let sent = text(headers, "content-range")
            .and_then(|it| it.strip_prefix("bytes ")?.split_once('/'));
        let size = match (span, sent) {
            (None, None) => length(headers),
            (Some(span), Some((sent, size))) if span == sent => size.parse().ok(),
            (Some(span), None)
                if length(headers)
                    .is_some_and(|it| span == format!("0-{}", it.wrapping_sub(1))) =>
            {
                length(headers)
            }
            // An object that has shrunk gives another range too.
            _ => return Err(Error::Changed),
        };
        Ok(Some((wire::describe(headers, size)?, self.pieces(response))))
    }

    async fn list(
        &self,
        bucket: &str,
        Selection { prefix, delimiter, after }: Selection<'_>,
        token: Option<&str>,
        limit: usize,
    ) -> Result<Page> {
        let mut request = Request::new(Method::GET, bucket, "");
        request = request.with("list-type", 2).with("encoding-type", "url").with("max-keys", limit);
        let start = token.map_or(("start-after", after), |token| ("continuation-token", token));
        for (name, value) in [("prefix", prefix), ("delimiter", delimiter), start] {
            request = if value.is_empty() { request } else { request.with(name, value) };
        }
        wire::parse::<Listing>(&self.xml(request).await?)?.into_page()
    }

    async fn write(
        &self,
        bucket: &str,
        key: &str,
        write: &Write,
        body: Option<(u64, BodyPieces)>,
    ) -> Result<String> {
        // The server would take it for a request to make or delete the bucket.
        if key.is_empty() {
            return Err(Error::Refused { status: 400, code: "InvalidObjectName".into() });
        }
        let mut request = Request::of_write(bucket, key, write);
        let md5 = || match write {
            Write::Put { digests, .. } | Write::Part { digests, .. } => {
                digests.get().map(|it| it.md5)
            }
            _ => None,
        };
        // That of a long body is not known yet, and is compared with the answer.
        if let Some(md5) = md5() {
            request = request.header("content-md5", BASE64_STANDARD.encode(md5));
        }
        if let Some((size, pieces)) = body {
            request.body = Some((size, Body::wrap_stream(pieces)));
        }
        let response = self.send(request).await?;
        if wire::md5(response.headers()).zip(md5()).is_some_and(|(theirs, ours)| theirs != ours) {
            return Err(malformed("the bytes reached it damaged"));
        }
        let stated = text(response.headers(), "etag").map(str::to_owned);
        let xml = self.read(response).await?;
        let answer = if xml.trim().is_empty() { Answer::default() } else { wire::parse(&xml)? };
        let result = match (write, answer.code) {
            // A long request is answered with 200 before its outcome is known.
            (_, Some(code)) => return Err(Error::NoAnswer(code)),
            (Write::Delete { .. } | Write::Abort { .. }, _) => Some(String::new()),
            (Write::Open { .. }, _) => answer.upload_id,
            (Write::Complete { etag, .. }, _) => {
                answer.e_tag.map(|theirs| if theirs.is_empty() { etag.clone() } else { theirs })
            }
            (Write::Copy { .. }, _) => answer.e_tag,
            (Write::Put { .. } | Write::Part { .. }, _) => stated,
        };
        let result = result.ok_or_else(|| malformed("its answer lacks the result"))?;
        Ok(result.trim_matches('"').to_owned())
    }

    async fn features(&self, bucket: &str) -> Result<Vec<Obstacle>> {
        let mut obstacles = Vec::new();
        for (setting, sign, reason, what) in FEATURES {
            match self.xml(Request::new(Method::GET, bucket, "").with(setting, "")).await {
                // A server that does not know the setting answers with a listing.
                Ok(xml) if xml.contains(sign) && !xml.contains("<ListBucketResult") => {
                    obstacles.push(Obstacle::new(reason, format!("the bucket {bucket} {what}")));
                }
                Ok(_) | Err(Error::Refused { status: 400 | 404 | 405 | 501, .. }) => {}
                Err(Error::Refused { status: 403, .. }) => {
                    let what = format!("the key may not read the {setting} of the bucket {bucket}");
                    obstacles.push(Obstacle::new(Reason::HiddenSettings, what));
                }
                Err(error) => return Err(error),
            }
        }
        Ok(obstacles)
    }

    async fn has_upload(&self, bucket: &str, key: &str, id: &str) -> Result<bool> {
        let parts = Request::new(Method::GET, bucket, key).with("uploadId", id);
        match self.xml(parts.with("max-parts", "1")).await {
            Err(Error::Refused { code, .. }) if code == "NoSuchUpload" => Ok(false),
            listed => listed.map(|_| true),
        }
    }

    async fn delete_markers(
        &self,
        bucket: &str,
        prefix: &str,
        after: Option<&super::VersionPlace>,
    ) -> Result<(Vec<String>, Option<super::VersionPlace>)> {
        let mut request = Request::new(Method::GET, bucket, "").with("versions", "");
        request = request.with("encoding-type", "url").with("prefix", prefix);
        if let Some((key, version)) = after {
            request = request.with("key-marker", key).with("version-id-marker", version);
        }
        wire::parse::<wire::Versions>(&self.xml(request).await?)?.into_markers()
    }

    async fn open_uploads(&self, bucket: &str) -> Result<Vec<String>> {
        let (mut keys, mut last) = (Vec::new(), None);
        loop {
            let mut request = Request::new(Method::GET, bucket, "").with("uploads", "");
            request = request.with("encoding-type", "url");
            if let Some((key, id)) = &last {
                request = request.with("key-marker", key).with("upload-id-marker", id);
            }
            let (page, before): (Uploads, _) =
                (wire::parse(&self.xml(request).await?)?, last.clone());
            for upload in page.upload {
                let key = wire::unescape(&upload.key, &page.encoding_type)?;
                last = Some((key.clone(), upload.upload_id));
                keys.push(key);
            }
            if !page.is_truncated || last == before {
                return Ok(keys);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};

    use tessera_runtime::ErrorKind;

    use super::*;

    #[tokio::test]
    async fn a_proxys_404_is_no_absence() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = format!("http://{}", listener.local_addr().unwrap());
        std::thread::spawn(move || {
            for mut client in listener.incoming().flatten() {
                BufReader::new(&client).lines().map_while(|it| it.ok()).find(String::is_empty);
                let answer =
                    "HTTP/1.1 404 Not Found\r\nconnection: close\r\ncontent-length: 0\r\n\r\n";
                client.write_all(answer.as_bytes()).unwrap();
            }
        });
        let [access_key_id, secret_access_key, region] = ["id", "secret", "here"].map(String::from);
        let credentials = Credentials { access_key_id, secret_access_key, region };
        let server = HttpS3::new(&address, credentials, Duration::from_secs(60)).unwrap();
        assert_eq!(server.head("bucket", "key").await.unwrap_err().kind(), ErrorKind::Retry);
        assert_eq!(server.features("bucket").await.unwrap_err().kind(), ErrorKind::Retry);
    }
}
