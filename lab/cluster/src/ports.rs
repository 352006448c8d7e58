//! Ports that no other test can take, even while their owner is being restarted.
//!
//! Binding port 0 and letting go is a race: the kernel may give that port to the next outgoing
//! connection. These ports lie below the kernel's range, and a file lock holds each of them until
//! this process ends.

use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use tokio::net::TcpSocket;

const PORTS: Range<u16> = 20_000..32_000;

/// Whole clusters take their ports from here, a block each.
const BLOCKS: Range<u16> = 4_000..20_000;
pub(crate) const BLOCK_PORTS: u16 = 800;

/// A machine with many cores runs more tests at once than there are blocks, so some wait their turn.
const PATIENCE: Duration = Duration::from_secs(300);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

static RESERVATIONS: Mutex<Vec<File>> = Mutex::new(Vec::new());

/// A loopback address that is ours until this process ends.
pub fn free_address() -> Result<SocketAddr> {
    Ok((Ipv4Addr::LOCALHOST, reserve(PORTS, 1)?).into())
}

/// The first of [`BLOCK_PORTS`] ports. Once this process has ended they stay ours for as long as
/// any of them is in use.
pub(crate) fn free_block() -> Result<u16> {
    reserve(BLOCKS, BLOCK_PORTS)
}

fn reserve(ports: Range<u16>, count: u16) -> Result<u16> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(first) = try_to_reserve(ports.clone(), count)? {
            return Ok(first);
        }
        ensure!(Instant::now() < deadline, "every port in {ports:?} is taken");
        std::thread::sleep(POLL_INTERVAL);
    }
}

fn try_to_reserve(ports: Range<u16>, count: u16) -> Result<Option<u16>> {
    let user = rustix::process::getuid().as_raw();
    // Not under TMPDIR, which two processes that share the ports may have set differently.
    let locks = PathBuf::from(format!("/tmp/tessera-ports-{user}"));
    fs::create_dir_all(&locks)?;
    let mut candidates: Vec<u16> = ports.step_by(count.into()).collect();
    let start = rand::random_range(..candidates.len());
    candidates.rotate_left(start);
    for first in candidates {
        let lock = File::create(locks.join(first.to_string()))?;
        if lock.try_lock().is_ok() && (first..first + count).all(|port| probe(port).is_ok()) {
            RESERVATIONS.lock().push(lock);
            return Ok(Some(first));
        }
    }
    Ok(None)
}

/// Fails if the port is in use. It must not listen there: a child that another thread is starting
/// holds a copy of each socket for a moment, and a listener would keep the port's owner out.
fn probe(port: u16) -> Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind((Ipv4Addr::LOCALHOST, port).into())?;
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn a_probe_finds_a_listener_and_keeps_none_out() -> Result<()> {
        let address = free_address()?;
        let _held_by_a_child = probe(address.port())?;
        let _owner = TcpListener::bind(address)?;
        assert!(probe(address.port()).is_err());
        Ok(())
    }
}
