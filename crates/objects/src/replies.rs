//! Reads in S3's replies what `object_store` passes over.
//!
//! It takes any XML in a 200 for the last page of a listing, an error included. It does not read
//! `IsTruncated`, drops the headers of a write, and cannot be told not to repeat one request.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use async_trait::async_trait;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};

const CRC: &str = "x-amz-checksum-crc64nvme";

/// Adds the checks to the HTTP clients of another connector.
#[derive(Debug)]
pub(crate) struct CheckedReplies<C> {
    pub(crate) inner: C,
    pub(crate) habits: Arc<Habits>,
}

/// What the latest writes have shown of a bucket.
#[derive(Debug, Default)]
pub(crate) struct Habits {
    pub(crate) is_versioned: AtomicBool,
    /// A server that verifies that checksum repeats it in its reply.
    pub(crate) knows_crc: AtomicBool,
}

/// The extension of a PUT that fails if the bucket says that it will delete the object.
#[derive(Clone)]
pub(crate) struct MustLast;

/// What that failure says.
pub(crate) const EXPIRES: &str =
    "a lifecycle rule of the bucket would delete this object; remove that rule";

/// The extension of a request that must not be sent again if it fails.
#[derive(Clone)]
pub(crate) struct NoRetry;

impl<C: HttpConnector> HttpConnector for CheckedReplies<C> {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let (inner, habits) = (self.inner.connect(options)?, self.habits.clone());
        Ok(HttpClient::new(CheckedReplies { inner, habits }))
    }
}

#[async_trait]
impl HttpService for CheckedReplies<HttpClient> {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if request.extensions().get::<NoRetry>().is_none() {
            return self.send(request).await;
        }
        let response = self.send(request).await.map_err(final_failure)?;
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        let body = response.into_body().bytes().await.map_err(final_failure)?;
        Err(final_failure(format!("{status}: {}", String::from_utf8_lossy(&body))))
    }
}

impl CheckedReplies<HttpClient> {
    async fn send(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_listing = request.uri().query().is_some_and(|query| query.contains("list-type=2"));
        // The same client fetches a role's credentials, with requests that have no such header.
        let is_write =
            !request.method().is_safe() && request.headers().contains_key("x-amz-content-sha256");
        let has_crc = request.headers().contains_key(CRC);
        let must_last = request.extensions().get::<MustLast>().is_some();
        let response = self.inner.execute(request).await?;
        if !response.status().is_success() || !(is_listing || is_write) {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        let body = body.bytes().await?;
        let xml = String::from_utf8_lossy(&body);
        if xml.contains("</Error>") {
            return Err(final_failure(format!("the reply is {}", text_after("<Code>", &xml))));
        }
        if is_listing {
            check_page(&xml).map_err(final_failure)?;
        } else {
            // Of a version, Ceph says the same for a rule that takes only those which have been deleted.
            let is_final = must_last && !head.headers.contains_key("x-amz-version-id");
            if let Some(rule) = head.headers.get("x-amz-expiration").filter(|_| is_final) {
                let rule = String::from_utf8_lossy(rule.as_bytes());
                return Err(final_failure(format!("{EXPIRES} ({rule})")));
            }
            if has_crc {
                self.habits.knows_crc.store(head.headers.contains_key(CRC), Relaxed);
            }
            // While versioning is suspended, the id is "null", and a DELETE frees what it names.
            let is_versioned = head.headers.get("x-amz-version-id").is_some_and(|id| id != "null");
            if !self.habits.is_versioned.swap(is_versioned, Relaxed) && is_versioned {
                tracing::warn!(
                    "a cell's bucket has versioning on, so collection frees nothing there"
                );
            }
        }
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

fn check_page(xml: &str) -> Result<(), &'static str> {
    if !xml.contains("</ListBucketResult>") {
        return Err("the reply is no listing");
    }
    if text_after("<IsTruncated>", xml) == "true"
        && text_after("<NextContinuationToken>", xml).is_empty()
    {
        return Err("the listing breaks off with no continuation token");
    }
    Ok(())
}

/// A failure of a kind that `object_store` does not retry.
fn final_failure(cause: impl ToString) -> HttpError {
    HttpError::new(HttpErrorKind::Decode, std::io::Error::other(cause.to_string()))
}

/// No key can pass for a tag, since XML escapes its `<`.
fn text_after<'a>(tag: &str, xml: &'a str) -> &'a str {
    xml.split_once(tag).and_then(|(_, rest)| rest.split('<').next()).unwrap_or("").trim()
}
