//! Keeps etcd from measuring the link with every request.
//!
//! To size its window, a gRPC server sends a ping whenever data arrives and its last such ping has been
//! answered. Among small requests, that doubles the packets. So that ping is answered only once the server
//! asks for more data, which it does after a quarter of its window. Under a large request that is at once,
//! so the window still grows.

use std::io;

use bytes::BytesMut;
use futures::{Stream, TryStreamExt, future};
use tokio::io::AsyncRead;
use tokio_util::codec::LengthDelimitedCodec;

const HEAD_BYTES: isize = 9;

/// Whole frames of HTTP/2, or the head of one. Both are for the connection, and not for a stream.
const MEASURING_PING: &[u8] = &[0, 0, 8, 6, 0, 0, 0, 0, 0, 2, 4, 16, 16, 9, 14, 7, 7];
const WINDOW_UPDATE: &[u8] = &[0, 0, 4, 8, 0, 0, 0, 0, 0];

/// The frames that a server sends, with each such ping moved behind the next update of the window.
pub(super) fn with_fewer_pings(server: impl AsyncRead) -> impl Stream<Item = io::Result<BytesMut>> {
    let mut codec = LengthDelimitedCodec::builder();
    let frames = codec.length_field_length(3).length_adjustment(HEAD_BYTES).num_skip(0);
    let mut held = None;
    frames.new_read(server).try_filter_map(move |mut frame| {
        if frame == MEASURING_PING && held.is_none() {
            held = Some(frame);
            return future::ok(None);
        }
        if frame.starts_with(WINDOW_UPDATE) {
            frame.unsplit(held.take().unwrap_or_default());
        }
        future::ok(Some(frame))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_a_measuring_ping_waits_and_only_until_the_server_asks_for_more() {
        let update = &[WINDOW_UPDATE, &[0, 0, 64, 0]].concat()[..];
        let other_ping = &[&MEASURING_PING[..9], &[0; 8]].concat()[..];
        let data_like_a_ping = &[&[0, 0, 17, 0, 0, 0, 0, 0, 1], MEASURING_PING].concat()[..];
        let sent = [data_like_a_ping, update, MEASURING_PING, other_ping, update, update].concat();
        let passed = with_fewer_pings(&sent[..]).try_concat().await.unwrap();
        let expected = [data_like_a_ping, update, other_ping, update, MEASURING_PING, update];
        assert_eq!(passed, expected.concat());
    }
}
