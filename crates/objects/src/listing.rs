//! Refuses a page of an S3 listing that says that there is more, and gives no way to ask for it.
//!
//! `object_store` does not read `IsTruncated`, and would take such a page for the last.

use async_trait::async_trait;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};

/// Adds the check to the HTTP clients of another connector.
#[derive(Debug)]
pub(crate) struct WholeListings<C>(pub(crate) C);

impl<C: HttpConnector> HttpConnector for WholeListings<C> {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(WholeListings(self.0.connect(options)?)))
    }
}

#[async_trait]
impl HttpService for WholeListings<HttpClient> {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_listing = request.uri().query().is_some_and(|query| query.contains("list-type=2"));
        let response = self.0.execute(request).await?;
        if !is_listing {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        let body = body.bytes().await?;
        let page = String::from_utf8_lossy(&body);
        if text_after("<IsTruncated>", &page) == "true"
            && text_after("<NextContinuationToken>", &page).is_empty()
        {
            let cause = std::io::Error::other("the listing breaks off with no continuation token");
            return Err(HttpError::new(HttpErrorKind::Decode, cause));
        }
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

/// No key can pass for a tag, since XML escapes its `<`.
fn text_after<'a>(tag: &str, xml: &'a str) -> &'a str {
    xml.split_once(tag).and_then(|(_, rest)| rest.split('<').next()).unwrap_or("").trim()
}
