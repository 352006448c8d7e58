//! The ways in which a real hub disappoints its clients, applied to every route alike.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use lab_data::parse_bytes;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::refusal::{Refusal, json_reply};
use crate::{Hub, routes};

/// Injected slowness and failure. The default is none.
#[derive(Debug, Clone, Copy, Default, clap::Args)]
#[command(next_help_heading = "Trouble")]
pub struct Trouble {
    /// How long each request waits before it is handled.
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    pub delay: Option<Duration>,
    /// How long a commit waits instead, so that later requests overtake it.
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    pub commit_delay: Option<Duration>,
    /// The most bytes a second in each request's body and each reply's.
    #[arg(long, value_name = "SIZE", value_parser = parse_bytes)]
    pub link_rate: Option<u64>,
    /// The most bytes a second in all replies together.
    #[arg(long, value_name = "SIZE", value_parser = parse_bytes)]
    pub total_rate: Option<u64>,
    /// The most requests to the API that are served in a second. The others wait their turn.
    #[arg(long, value_name = "N")]
    pub request_rate: Option<u32>,
    /// The share of requests that get a 503 and have no effect.
    #[arg(long, value_name = "SHARE", default_value_t = 0.0)]
    pub error_rate: f64,
    /// The share of requests that take effect and then get a 500.
    #[arg(long, value_name = "SHARE", default_value_t = 0.0)]
    pub lost_reply_rate: f64,
    /// The share of replies whose body breaks off.
    #[arg(long, value_name = "SHARE", default_value_t = 0.0)]
    pub cut_rate: f64,
}

pub(crate) async fn answer(State(hub): State<Arc<Hub>>, request: Request) -> Response {
    if let Some(counts) = hub.requests.report(request.uri().path()) {
        return json_reply(counts).into_response();
    }
    let trouble = hub.options.trouble;
    let happens = |share| rand::random::<f64>() < share;
    let slow = |body| match trouble.link_rate {
        Some(bytes_per_second) => pace(body, bytes_per_second, Link::default()),
        None => body,
    };
    let link = hub.link.clone();
    let shared = |body| match trouble.total_rate {
        Some(bytes_per_second) => pace(body, bytes_per_second, link),
        None => body,
    };
    if happens(trouble.error_rate) {
        return Refusal::new(StatusCode::SERVICE_UNAVAILABLE, "Injected error").into_response();
    }
    let request = request.map(slow);
    // On a task of its own, a request takes effect even after its sender has given up.
    let handling = tokio::spawn(async move {
        let path = request.uri().path().to_owned();
        hub.requests.admit(&path, trouble.request_rate).await;
        let is_commit = path.contains("/commit/");
        if let Some(delay) = trouble.commit_delay.filter(|_| is_commit).or(trouble.delay) {
            tokio::time::sleep(delay).await;
        }
        let response = routes::dispatch(hub.clone(), request).await.into_response();
        if path.starts_with("/api/") || path.ends_with("/git-upload-pack") {
            let bytes = axum::body::HttpBody::size_hint(response.body()).lower();
            hub.requests.api_bytes.fetch_add(bytes, std::sync::atomic::Ordering::Relaxed);
        }
        response
    });
    match handling.await {
        Ok(response) if !happens(trouble.lost_reply_rate) => {
            if happens(trouble.cut_rate) { response.map(cut) } else { response }
                .map(slow)
                .map(shared)
        }
        _ => Refusal::new(StatusCode::INTERNAL_SERVER_ERROR, "The reply was lost").into_response(),
    }
}

/// Until when a link is taken.
pub(crate) type Link = Arc<Mutex<Option<Instant>>>;

fn pace(body: Body, bytes_per_second: u64, link: Link) -> Body {
    /// Timers are coarse, so a link may make up for this much time in which it was not used.
    const SLACK: Duration = Duration::from_millis(4);
    const PIECE_BYTES: usize = 16 << 10;
    let pieces = body.into_data_stream().flat_map(|block| {
        stream::iter(match block {
            Ok(block) => block.chunks(PIECE_BYTES).map(|part| Ok(block.slice_ref(part))).collect(),
            Err(error) => vec![Err(error)],
        })
    });
    Body::from_stream(pieces.then(move |piece| {
        let length = piece.as_ref().map_or(0, |piece| piece.len());
        let (mut until, now) = (link.lock(), Instant::now());
        let due = until.map_or(now, |until| until.max(now - SLACK))
            + Duration::from_secs_f64(length as f64 / bytes_per_second.max(1) as f64);
        *until = Some(due);
        async move {
            if due > now {
                tokio::time::sleep_until(due).await;
            }
            piece
        }
    }))
}

/// Sends half of the first block, and then breaks the connection.
fn cut(body: Body) -> Body {
    let half = body
        .into_data_stream()
        .take(1)
        .map(|block| block.map(|block| block.slice(..block.len() / 2)).map_err(io::Error::other));
    let failure = stream::once(async {
        // The pause lets the headers and the half leave first.
        tokio::time::sleep(Duration::from_millis(1)).await;
        Err(io::ErrorKind::ConnectionReset.into())
    });
    Body::from_stream(half.chain(failure))
}
