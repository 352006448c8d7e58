//! What is done around every request.
//!
//! Invariant: no request waits for us for 20 s without headway. If it would, it is dropped, and told truly
//! whether it may have been applied. Gitea's writes get less time (`holds.rs`).
//!
//! Invariant: a request that gets a 4xx has changed nothing.

use std::sync::Arc;

use axum::Router;
use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::header::{AUTHORIZATION, CONNECTION, CONTENT_RANGE, CONTENT_TYPE};
use axum::http::request::Parts;
use axum::http::{HeaderValue, Method, StatusCode, Uri};
use axum::middleware::map_request;
use axum::response::Response;
use futures::StreamExt;
use s3s::service::S3Service;
use s3s::{HttpResponse, S3Error, S3Result, s3_error};
use tessera_http::{REPLY_PIECE_BYTES, meter_for};
use tessera_metadata::Effects;
use tessera_runtime::headway::Headway;
use tessera_runtime::phase::inherit;
use tessera_runtime::{Budget, Meter, OverBudget};
use tracing::Instrument;

use crate::holds::Holds;
use crate::incoming::Incoming;
use crate::options::{query, query_names};

pub(crate) struct Server {
    pub(crate) service: S3Service,
    pub(crate) holds: Holds,
    pub(crate) memory: Budget,
}

/// The URI of a request that has been routed by another.
#[derive(Clone)]
struct SentUri(Uri);

/// Lets a signed request past the routes under `/health/`, since it is for a key of its host's bucket.
pub fn pass_probes(routes: Router) -> Router {
    let divert = async |mut request: Request| {
        let uri = request.uri();
        let authorization = request.headers().get(AUTHORIZATION);
        if uri.path().starts_with("/health/")
            && (authorization.is_some_and(|it| it.as_bytes().starts_with(b"AWS"))
                || query_names(uri).any(|name| name.ends_with("Signature")))
        {
            let sent = std::mem::replace(request.uri_mut(), Uri::from_static("/"));
            request.extensions_mut().insert(SentUri(sent));
        }
        request
    };
    Router::new().fallback_service(routes).layer(map_request(divert))
}

pub(crate) async fn serve(State(server): State<Arc<Server>>, request: Request) -> Response {
    if request.method().is_safe() {
        return server.answer(request, || true).await;
    }
    // A write whose client hangs up must still drop its pins, but must not land long afterwards.
    let waiting = Arc::new(());
    let client = Arc::downgrade(&waiting);
    let is_patient = move || client.strong_count() > 0;
    let answer = async move { server.answer(request, is_patient).await };
    tokio::spawn(inherit(answer.in_current_span())).await.expect("a request does not panic")
}

impl Server {
    async fn answer(&self, request: Request, is_patient: impl Fn() -> bool) -> Response {
        let (mut head, body) = request.into_parts();
        if let Some(SentUri(sent)) = head.extensions.remove() {
            head.uri = sent;
        }
        let headway = Headway::default();
        let (meter, incoming) = (
            meter_for(&head.extensions, &self.memory),
            Incoming::new(&head, body, headway.clone()),
        );
        let (effects, is_read) = (Effects::default(), head.method.is_safe());
        let (hold, mut is_given_up) = (self.holds.begin(&head), false);
        state_payload_hash(&mut head);
        let call = async {
            refuse_form(&head.method, head.headers.get(CONTENT_TYPE))?;
            let body = incoming.body(&head)?;
            let response = self.service.call(Request::from_parts(head, body)).await;
            response.map_err(|error| s3_error!(InternalError, "{error:?}"))
        };
        let outcome = tokio::select! {
            biased;
            outcome = meter.run(effects.watch(headway.watch(Box::pin(call)))) => outcome.unwrap_or_else(|it| Err(over_budget(it))),
            () = incoming.held_too_long(hold.longest, || hold.is_elastic() && is_patient()) => {
                is_given_up = true;
                Err(give_up(is_read, effects.may_have_written()))
            }
        };
        // `s3s` hides why a body failed.
        let outcome = incoming.take_refusal().map_or(outcome, Err);
        let write = |error: S3Error| error.to_http_response().expect("an error can be written");
        let mut response = outcome.unwrap_or_else(write);
        if response.status().is_client_error() && effects.may_have_written() {
            let status = response.status();
            response = write(s3_error!(
                ServiceUnavailable,
                "part of this may have taken effect before the rest was refused ({status}): try again"
            ));
        }
        // `s3s` writes it as an error, and a cache would take that text's length for the object's.
        if response.status() == StatusCode::NOT_MODIFIED {
            *response.body_mut() =
                s3s::Body::http_body_unsync(Body::from_stream(futures::stream::empty::<
                    S3Result<Vec<u8>>,
                >()));
        }
        describe_error(&mut response);
        let mut response = keep_charged(response.map(escape_returns), meter);
        if response.status() == StatusCode::OK && response.headers().contains_key(CONTENT_RANGE) {
            *response.status_mut() = StatusCode::PARTIAL_CONTENT;
        }
        self.holds.end(&hold, response.status(), incoming.held_for());
        // A balancer can give a new connection to a gateway that is better off.
        if !incoming.finish() || is_given_up {
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        response
    }
}

/// Presigning can move the body's hash into the query, where `s3s` would not look for it.
fn state_payload_hash(head: &mut Parts) {
    const NAME: &str = "x-amz-content-sha256";
    let stated = query(&head.uri)
        .find(|(name, hash)| name.eq_ignore_ascii_case(NAME) && hash != "UNSIGNED-PAYLOAD");
    if let Some(hash) = stated.and_then(|(_, hash)| HeaderValue::from_str(&hash).ok()) {
        head.headers.insert(NAME, hash);
    }
}

/// `s3s` would read a whole form into memory before asking whether we take one.
fn refuse_form(method: &Method, content_type: Option<&HeaderValue>) -> S3Result<()> {
    let kind = content_type.map(|it| it.as_bytes().to_ascii_lowercase()).unwrap_or_default();
    match method == Method::POST && kind.starts_with(b"multipart/form-data") {
        true => {
            Err(s3_error!(NotImplemented, "uploads by a form are not supported: presign a PUT"))
        }
        false => Ok(()),
    }
}

fn give_up(is_read: bool, may_have_written: bool) -> S3Error {
    match (is_read, may_have_written) {
        (true, _) => s3_error!(ServiceUnavailable, "the store did not answer in time: try again"),
        (_, true) => {
            s3_error!(ServiceUnavailable, "the store did not say in time whether this took effect")
        }
        _ => s3_error!(
            OperationAborted,
            "the store did not answer in time, and nothing was changed: try again"
        ),
    }
}

fn over_budget(refusal: OverBudget) -> S3Error {
    match refusal {
        OverBudget::TooLarge => s3_error!(
            MaxMessageLengthExceeded,
            "this request needs more memory than one may have: send or ask for less at a time"
        ),
        OverBudget::Busy => {
            s3_error!(SlowDown, "there is no memory to spare for this account: try again")
        }
    }
}

/// `s3s` drops the type of an error that has headers. Amazon's common runtime reads an empty object
/// only if its 416 has that type, and states the size.
fn describe_error(response: &mut HttpResponse) {
    let range = response.headers().get(CONTENT_RANGE).and_then(|it| it.to_str().ok());
    let Some(size) = range.and_then(|it| it.strip_prefix("bytes */")) else { return };
    let end = format!("<ActualObjectSize>{size}</ActualObjectSize></Error>");
    let xml = response.body().bytes().unwrap_or_default();
    *response.body_mut() = String::from_utf8_lossy(&xml).replace("</Error>", &end).into();
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/xml"));
}

/// A parser would take a bare carriage return in a key for a line feed. Only XML is sent in one piece.
fn escape_returns(body: s3s::Body) -> s3s::Body {
    match body.bytes().filter(|xml| xml.contains(&b'\r')) {
        Some(xml) => String::from_utf8_lossy(&xml).replace('\r', "&#13;").into(),
        None => body,
    }
}

/// Keeps what a long listing took charged until it has been sent.
fn keep_charged(response: HttpResponse, meter: Meter) -> Response {
    response.map(|body| match body.bytes().filter(|text| text.len() as u64 > Meter::FREE_BYTES) {
        None => Body::new(body),
        Some(text) => {
            let starts = futures::stream::iter((0..text.len()).step_by(REPLY_PIECE_BYTES));
            Body::from_stream(starts.map(move |start| {
                let _charged = &meter;
                Ok::<_, S3Error>(text[start..text.len().min(start + REPLY_PIECE_BYTES)].to_vec())
            }))
        }
    })
}
