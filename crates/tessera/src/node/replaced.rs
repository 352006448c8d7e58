//! Makes a node refuse every request once another store has taken its cells over.

use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::{BoxError, Router};
use futures::TryStreamExt;
use tessera_admin::Error as AdminError;
use tessera_ownership::Watch;
use tessera_runtime::ErrorKind;

/// These still answer, so that the node is looked at and not merely restarted.
const ALWAYS_ANSWERED: [&str; 2] = ["/health/live", "/metrics"];

pub(super) fn refuse_once_replaced(router: Router, watch: &Watch) -> Router {
    let answer =
        async |watch: State<Watch>, request, next| unless_replaced(&watch, request, next).await;
    router.layer(middleware::from_fn_with_state(watch.clone(), answer))
}

/// The second look keeps a write that was under way from being acknowledged.
pub(super) async fn unless_replaced(watch: &Watch, request: Request, next: Next) -> Response {
    if ALWAYS_ANSWERED.contains(&request.uri().path()) {
        return next.run(request).await;
    }
    let checked = async {
        watch.check().await?;
        let may_write = !request.method().is_safe();
        let mut response = next.run(request).await;
        if may_write && response.body().size_hint().exact().is_none() {
            response = response.map(|body| look_before_each_piece(body, watch.clone()));
        }
        watch.check().await.map(|()| response)
    };
    checked.await.unwrap_or_else(|error| AdminError::new(ErrorKind::Retry, error).into_response())
}

/// A streamed answer sends its status before the write is made, and acknowledges it in its body.
fn look_before_each_piece(body: Body, watch: Watch) -> Body {
    Body::from_stream(body.into_data_stream().err_into::<BoxError>().and_then(move |piece| {
        let watch = watch.clone();
        async move { Ok(watch.check().await.map(|()| piece)?) }
    }))
}
