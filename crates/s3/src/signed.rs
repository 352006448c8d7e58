//! What happens to a request after its signature has been checked, and before it is parsed.
//!
//! `s3s` refuses some ordinary headers, and misreads some XML. To change them beforehand would break
//! the signature, and it has no hook in between. So one service checks, and a second one parses.

use async_trait::async_trait;
use axum::http::header::{AUTHORIZATION, CONTENT_LENGTH, RANGE};
use axum::http::{Extensions, HeaderMap, Method, Request, Uri};
use quick_xml::events::Event;
use s3s::dto::Range;
use s3s::route::S3Route;
use s3s::service::S3Service;
use s3s::{Body, S3Request, S3Response, S3Result, s3_error};

use crate::access::Keys;
use crate::incoming::MAX_XML_BYTES;

pub(crate) struct Signed {
    pub(crate) keys: Keys,
    pub(crate) parser: S3Service,
}

#[async_trait]
impl S3Route for Signed {
    fn is_match(&self, _: &Method, _: &Uri, _: &HeaderMap, _: &mut Extensions) -> bool {
        true
    }

    async fn check_access(&self, request: &mut S3Request<Body>) -> S3Result<()> {
        self.keys.admit(request).await
    }

    async fn call(&self, request: S3Request<Body>) -> S3Result<S3Response<Body>> {
        let S3Request { input: mut body, method, uri, mut headers, mut extensions, .. } = request;
        // `Options` has read these already.
        let is_ours =
            |name: &str| tessera_keyspace::is_kept_header(name) || name.ends_with("modified-since");
        let ours = Vec::from_iter(headers.keys().filter(|it| is_ours(it.as_str())).cloned());
        for name in ours.into_iter().chain([AUTHORIZATION]) {
            headers.remove(name);
        }
        // S3 answers several ranges, or a malformed one, with the whole object.
        let ranges = Vec::from_iter(headers.get_all(RANGE).iter().map(|it| it.to_str()));
        if method.is_safe() && !matches!(ranges[..], [Ok(one)] if Range::parse(one).is_ok()) {
            headers.remove(RANGE);
        }
        if let Some(trailers) = request.trailing_headers {
            extensions.insert(trailers);
        }
        if method == Method::POST {
            let xml = body.store_all_limited(MAX_XML_BYTES).await;
            let xml = without_cdata(&xml.map_err(|error| crate::error::of_body(&*error))?);
            let xml = xml.map_err(|error| s3_error!(MalformedXML, "{error}"))?;
            headers.insert(CONTENT_LENGTH, xml.len().into());
            body = xml.into();
        }
        let (mut head, ()) = Request::new(()).into_parts();
        (head.method, head.uri) = (method, without_signature(&uri));
        (head.headers, head.extensions) = (headers, extensions);
        let response = self.parser.call(Request::from_parts(head, body)).await;
        let (head, output) =
            response.map_err(|error| s3_error!(InternalError, "{error:?}"))?.into_parts();
        let (status, headers, extensions) = (Some(head.status), head.headers, head.extensions);
        Ok(S3Response { output, status, headers, extensions })
    }
}

fn without_signature(uri: &Uri) -> Uri {
    let Some(query) = uri.query() else { return uri.clone() };
    let is_signature = |pair: &str| {
        let mut pair = form_urlencoded::parse(pair.as_bytes());
        pair.any(|(name, _)| name == "Signature" || name == "X-Amz-Signature")
    };
    let query = Vec::from_iter(query.split('&').filter(|pair| !is_signature(pair))).join("&");
    format!("{}?{query}", uri.path()).parse().unwrap_or_else(|_| uri.clone())
}

/// `s3s` skips a CDATA section, and so would take a key that has one for another key.
fn without_cdata(xml: &[u8]) -> quick_xml::Result<Vec<u8>> {
    let mut reader = quick_xml::Reader::from_reader(xml);
    let mut writer = quick_xml::Writer::new(Vec::new());
    loop {
        match reader.read_event()? {
            Event::Eof => return Ok(writer.into_inner()),
            Event::CData(section) => writer.write_event(Event::Text(section.escape()?))?,
            event => writer.write_event(event)?,
        }
    }
}
