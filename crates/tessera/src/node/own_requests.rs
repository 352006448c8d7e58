//! Keeps a store from being its own legacy hub, as it would be if `--legacy` named the host that
//! its gateways have taken over.
//!
//! Invariant (kept): every request to the legacy hub carries the store's mark, and a gateway answers
//! none that carries its own. So `migrate verify` cannot compare the store with itself.

use axum::http::{HeaderMap, HeaderName, HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use serde_json::json;
use tessera_accounts::Signer;

const HEADER: HeaderName = HeaderName::from_static("x-tessera-store");

/// What all nodes of one store, and of any copy of it, have in common. It grants nothing.
#[derive(Clone)]
pub(super) struct StoreMark(HeaderValue);

impl StoreMark {
    pub(super) fn of(signer: &Signer) -> Self {
        let mark = hex::encode(&signer.derive_key("store mark")[..16]);
        Self(mark.try_into().expect("digits are fit for a header"))
    }

    /// What requests to the legacy hub must carry.
    pub(super) fn headers(&self) -> HeaderMap {
        HeaderMap::from_iter([(HEADER, self.0.clone())])
    }

    /// The answer to a request that has this mark. It is a server's error, which no caller takes for
    /// an absence.
    pub(super) fn refusal(&self, request: &HeaderMap) -> Option<Response> {
        let error = "the legacy hub's address leads back to this store's own gateways: give the hub an \
            address of its own, name that in --legacy, and have the hub use it in its URLs";
        let refuse = || (StatusCode::LOOP_DETECTED, axum::Json(json!({ "error": error })));
        (request.get(HEADER) == Some(&self.0)).then(|| refuse().into_response())
    }
}
