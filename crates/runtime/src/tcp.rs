//! TCP connections that can receive a long message as soon as they are open (`journal/cold-connections.md`).
//!
//! Linux begins with a receive window of 64 KiB, and takes a round trip or two for each doubling. `SO_RCVBUF` would
//! begin wider, but is capped at 208 KiB on most kernels and ends all later growth. A low-water mark widens the
//! buffer too, which then stays so and can still grow. The buffer takes memory only for bytes that wait in it.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::fd::AsFd;

use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};

/// What a new connection can receive at once. More would gain nothing, since its sender starts slowly too.
const FIRST_WINDOW_BYTES: u32 = 2 << 20;
/// The kernel lowers it to its own limit.
const BACKLOG: u32 = 4096;

/// Takes a `HOST:PORT` for a server that only the cluster's own processes call.
pub async fn listen(authority: &str) -> io::Result<TcpListener> {
    with_socket(authority, async |socket, address| {
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(BACKLOG)
    })
    .await
}

/// Connects to a `HOST:PORT` of the cluster.
pub async fn connect(authority: &str) -> io::Result<TcpStream> {
    with_socket(authority, TcpSocket::connect).await
}

/// Tries each address of a `HOST:PORT` in turn.
async fn with_socket<T, F: Future<Output = io::Result<T>>>(
    authority: &str,
    open: impl Fn(TcpSocket, SocketAddr) -> F,
) -> io::Result<T> {
    let mut outcome = Err(io::Error::new(ErrorKind::NotFound, "the name has no address"));
    for address in lookup_host(authority).await? {
        outcome = match socket_for(address) {
            Ok(socket) => open(socket, address).await,
            Err(error) => Err(error),
        };
        if outcome.is_ok() {
            break;
        }
    }
    outcome
}

fn socket_for(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_nodelay(true)?;
    widen_receive_window(&socket, FIRST_WINDOW_BYTES);
    Ok(socket)
}

/// Widens the window of a socket, and of those that it accepts. It gains most before the socket connects or
/// listens. A refusal costs only speed.
pub fn widen_receive_window(socket: impl AsFd, bytes: u32) {
    #[cfg(target_os = "linux")]
    for (level, option, value) in [
        (libc::SOL_SOCKET, libc::SO_RCVLOWAT, bytes),
        (libc::SOL_SOCKET, libc::SO_RCVLOWAT, 1),
        // The mark has left a clamp, from which the handshake would take a scale too small for a distant peer.
        (libc::IPPROTO_TCP, libc::TCP_WINDOW_CLAMP, 0),
    ] {
        let socket = std::os::fd::AsRawFd::as_raw_fd(&socket.as_fd());
        #[allow(unsafe_code, reason = "neither rustix nor socket2 has these options")]
        // SAFETY: the socket is open, and the call reads only the four bytes of `value`.
        unsafe {
            libc::setsockopt(socket, level, option, (&raw const value).cast(), 4)
        };
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use tokio::io::AsyncWriteExt;

    use super::*;

    #[tokio::test]
    async fn both_ends_of_a_new_connection_have_a_wide_buffer_and_notice_one_byte() {
        let listener = listen("127.0.0.1:0").await.unwrap();
        let mut near = connect(&listener.local_addr().unwrap().to_string()).await.unwrap();
        let mut far = listener.accept().await.unwrap().0;
        near.write_u8(1).await.and(far.write_u8(1).await).unwrap();
        for end in [near, far] {
            end.readable().await.unwrap();
            let end = TcpSocket::from_std_stream(end.into_std().unwrap());
            assert!(end.recv_buffer_size().unwrap() >= FIRST_WINDOW_BYTES);
        }
    }
}
