//! The TCP sockets of both ends. In a large cluster most calls are among the first on their connection.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;

use tessera_runtime::widen_receive_window;
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};

/// What a new connection can receive at once. More would gain nothing, since its sender starts slowly too.
const FIRST_WINDOW_BYTES: u32 = 2 << 20;
/// The kernel lowers it to its own limit.
const BACKLOG: u32 = 4096;

/// Takes a `HOST:PORT` for a [`Server`](super::Server).
pub async fn listen(authority: &str) -> io::Result<TcpListener> {
    with_socket(authority, async |socket, address| {
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(BACKLOG)
    })
    .await
}

pub(super) async fn connect(authority: &str) -> io::Result<TcpStream> {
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
