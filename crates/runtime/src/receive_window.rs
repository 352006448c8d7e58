//! Lets a new TCP connection receive a long message at once (`journal/cold-connections.md`).
//!
//! Linux begins with a receive window of 64 KiB, and takes a round trip or two for each doubling. `SO_RCVBUF` would
//! begin wider, but is capped at 208 KiB on most kernels and ends all later growth. A low-water mark widens the
//! buffer too, which then stays so and can still grow. The buffer takes memory only for bytes that wait in it.

use std::os::fd::AsFd;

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
