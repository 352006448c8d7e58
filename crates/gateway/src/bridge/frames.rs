//! Sends a download as [frames](Frame), to a client that decodes chunks itself.
//!
//! Such a client names the frames' media type in `Accept`, and otherwise asks as any other does.
//! An older gateway ignores that and sends plain bytes, so the client needs no second request.

use axum::http::header::{ACCEPT, CONTENT_LENGTH, CONTENT_TYPE};
use axum::http::{HeaderMap, HeaderValue, StatusCode};
use axum::response::Response;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use tessera_hub::Error as HubError;
use tessera_store::{Form, Frame};

use super::Source;
use crate::error::Result;

pub(super) fn are_accepted(request: &HeaderMap) -> bool {
    let values = request.get_all(ACCEPT).into_iter().filter_map(|value| value.to_str().ok());
    values.flat_map(|value| value.split(',')).any(|kind| kind.trim() == Frame::MEDIA_TYPE)
}

/// The bytes to send for frames that were read in `form`. Plain ones go without headers.
pub(super) fn on_wire(frames: BoxStream<'static, Result<Frame, HubError>>, form: Form) -> Source {
    let parts = |frame: Frame| stream::iter(frame.on_wire().into_iter().map(Ok));
    match form {
        Form::Plain => frames.map_ok(|frame| frame.bytes).boxed(),
        Form::Stored => frames.map_ok(parts).try_flatten().boxed(),
    }
}

/// The body is not a range of the file's own bytes, so the status is 200 and no cache may keep it.
/// Its length is not known beforehand. The client knows how many bytes it must decode to.
pub(super) async fn respond(source: Source) -> Result<Response> {
    let mut response = super::respond(StatusCode::OK, 0, source).await?;
    let headers = response.headers_mut();
    headers.remove(CONTENT_LENGTH);
    headers.insert(CONTENT_TYPE, HeaderValue::from_static(Frame::MEDIA_TYPE));
    Ok(response)
}
