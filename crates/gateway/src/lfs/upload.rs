//! Receiving a whole file at a signed URL.

use axum::Json;
use axum::body::{Body, HttpBody};
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::ETAG;
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use serde_json::{Value, json};
use tessera_chunking::Sha256;
use tessera_http::Incoming;
use tessera_hub::{Hub, Object, hold};
use tessera_runtime::Meter;
use tessera_runtime::phase::inherit;
use tracing::Instrument;

use crate::Shared;
use crate::body::JsonBody;
use crate::error::{Error, Result};
use crate::request::{Path, count_against};

/// The work has a task of its own. git-lfs hangs up 30 s after its last byte and then asks whether
/// the object exists, so a file that has arrived must be finished even if nobody is listening.
pub(super) async fn receive(
    State(gateway): State<Shared>,
    Path(ticket): Path<String>,
    body: Body,
) -> Result<Response> {
    let meter = Meter::current().expect("every upload is metered");
    let receiving = async move {
        let length = body.size_hint().exact();
        let mut body = Incoming::new(body);
        let outcome = store(&gateway.hub, &meter, &ticket, length, &mut body).await;
        body.drain().await;
        outcome
    };
    let sha256 = tokio::spawn(inherit(receiving.in_current_span()))
        .await
        .expect("an upload does not panic")
        .map_err(|error| match error.status {
            // The legacy hub may refuse an object so, but git-lfs takes that for success at a PUT.
            StatusCode::UNPROCESSABLE_ENTITY => error.with_status(StatusCode::BAD_REQUEST),
            _ => error,
        })?;
    Ok(([(ETAG, format!("\"{sha256}\""))], Json(json!({}))).into_response())
}

async fn store(
    hub: &Hub,
    meter: &Meter,
    ticket: &str,
    length: Option<u64>,
    body: &mut Incoming,
) -> Result<Sha256> {
    let ticket = hub.upload_ticket(ticket)?;
    // Otherwise it would share the fate of whoever else comes from its address.
    let holder = hub.holder_of(ticket.token).await?;
    meter.enter(|| count_against(&holder));
    let Object { sha256, size: declared } = ticket.object;
    if let Some(received) = length.filter(|length| *length != declared) {
        return Err(tessera_store::Error::WrongSize { declared, received }.into());
    }
    hub.receive(&ticket, body.stream()).await?;
    Ok(sha256)
}

#[derive(Deserialize)]
pub(super) struct Verification {
    oid: Sha256,
    size: u64,
}

pub(super) async fn verify(
    State(gateway): State<Shared>,
    Path(ticket): Path<String>,
    JsonBody(Verification { oid, size }): JsonBody<Verification>,
) -> Result<Json<Value>> {
    let ticket = gateway.hub.upload_ticket(&ticket)?;
    if ticket.object != (Object { sha256: oid, size }) {
        return Err(Error::invalid("this URL verifies another object, or another size"));
    }
    hold(|| gateway.hub.verify(&ticket)).await?;
    Ok(Json(json!({})))
}
