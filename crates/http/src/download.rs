//! The body of a download.

use std::time::Duration;

use axum::body::Body;
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};

/// Waits up to `longest_wait` for the first bytes, so that damage can be reported with a status and
/// a message. A later error breaks the connection, which no client takes for success.
pub async fn download_body<E: std::error::Error + Send + Sync + 'static>(
    source: BoxStream<'static, Result<Bytes, E>>,
    longest_wait: Duration,
) -> Result<Body, E> {
    let mut source = source.fuse();
    let first = tokio::time::timeout(longest_wait, source.try_next()).await.unwrap_or(Ok(None))?;
    let rest = source.inspect_err(|error| tracing::warn!(%error, "a download was cut short"));
    Ok(Body::from_stream(stream::iter(first.map(Ok)).chain(rest)))
}
