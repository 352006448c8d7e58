//! Keeps a store from being its own legacy hub, as it would be if `--legacy` named the host that
//! its gateways have taken over.
//!
//! Invariant (kept): every request to the legacy hub carries the store's mark, and a gateway answers
//! none that carries its own. So `migrate verify` cannot compare the store with itself.

use axum::Router;
use axum::extract::{Request, State};
use axum::http::{HeaderMap, HeaderName, HeaderValue, StatusCode};
use axum::middleware::{self, Next};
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

    /// Wraps all that clients reach.
    pub(super) fn refuse_own(self, router: Router) -> Router {
        router.layer(middleware::from_fn_with_state(self, answer))
    }
}

/// The refusal is a server's error, which no caller takes for an absence.
async fn answer(State(mark): State<StoreMark>, request: Request, next: Next) -> Response {
    if request.headers().get(HEADER) != Some(&mark.0) {
        return next.run(request).await;
    }
    let error = "the legacy hub's address leads back to this store's own gateways: give the hub an \
        address of its own, name that in --legacy, and have the hub use it in its URLs";
    (StatusCode::LOOP_DETECTED, axum::Json(json!({ "error": error }))).into_response()
}
