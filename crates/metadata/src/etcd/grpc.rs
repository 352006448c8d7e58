//! How gRPC puts one message, or an error, into a request or an answer of HTTP/2.

use std::time::Duration;

use bytes::Bytes;
use h2::RecvStream;
use http::header::{CONTENT_TYPE, TE};
use http::{HeaderMap, HeaderValue, Response, StatusCode};
use prost::Message;
use tonic::{Code, Status};

use super::channel::root_cause;

pub(super) fn headers() -> HeaderMap {
    let headers = [(CONTENT_TYPE, "application/grpc"), (TE, "trailers")];
    headers.into_iter().map(|(name, value)| (name, HeaderValue::from_static(value))).collect()
}

/// The server ends the call by itself after `patience`.
pub(super) fn with_timeout(mut headers: HeaderMap, patience: Duration) -> HeaderMap {
    let milliseconds = format!("{}m", patience.as_millis());
    headers.insert("grpc-timeout", milliseconds.try_into().expect("digits suit a header"));
    headers
}

/// A message follows a zero, which says that it is not compressed, and its length.
pub(super) fn encode(message: &impl Message) -> Bytes {
    let length = u32::try_from(message.encoded_len()).expect("batches are bounded");
    let mut body = [&[0], &length.to_be_bytes()[..]].concat();
    body.reserve(length as usize);
    message.encode(&mut body).expect("a vector grows");
    body.into()
}

/// Fails if the call was refused before any message.
pub(super) fn check_head(response: &Response<RecvStream>) -> Result<(), Status> {
    match (Status::from_header_map(response.headers()), response.status()) {
        (Some(status), _) if status.code() != Code::Ok => Err(status),
        (_, StatusCode::OK) => Ok(()),
        (_, status @ (StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN)) => {
            Err(Status::permission_denied(status.to_string()))
        }
        (_, status) => Err(Status::unknown(status.to_string())),
    }
}

/// The one message of an answer that is whole, and ends well.
pub(super) async fn decode<A: Message + Default>(
    response: Response<RecvStream>,
) -> Result<A, Status> {
    let body = whole_body(response).await?;
    match body.split_first_chunk() {
        Some((&[0, a, b, c, d], message))
            if u32::from_be_bytes([a, b, c, d]) as usize == message.len() =>
        {
            A::decode(message).map_err(|error| Status::internal(error.to_string()))
        }
        _ => Err(Status::internal("the answer is not one message")),
    }
}

async fn whole_body(response: Response<RecvStream>) -> Result<Vec<u8>, Status> {
    check_head(&response)?;
    let (mut stream, mut body) = (response.into_body(), Vec::new());
    let broken = |error: h2::Error| Status::unknown(root_cause(&error));
    while let Some(piece) = stream.data().await.transpose().map_err(broken)? {
        stream.flow_control().release_capacity(piece.len()).map_err(broken)?;
        body.extend_from_slice(&piece);
    }
    match stream.trailers().await.map_err(broken)?.as_ref().and_then(Status::from_header_map) {
        Some(status) if status.code() == Code::Ok => Ok(body),
        Some(status) => Err(status),
        None => Err(Status::internal("the answer has no status")),
    }
}
