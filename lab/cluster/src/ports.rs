//! Ports that no other test can take, even while their owner is being restarted.
//!
//! Binding port 0 and letting go is a race: the kernel may give that port to the next outgoing
//! connection. These ports lie below the kernel's range, and a file lock holds each of them until
//! this process ends.

use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Result, bail};
use parking_lot::Mutex;

const PORTS: Range<u16> = 20_000..32_000;

/// Whole clusters take their ports from here, a block each.
const BLOCKS: Range<u16> = 4_000..20_000;
pub(crate) const BLOCK_PORTS: u16 = 800;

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
    let user = rustix::process::getuid().as_raw();
    // Not under TMPDIR, which two processes that share the ports may have set differently.
    let locks = PathBuf::from(format!("/tmp/tessera-ports-{user}"));
    fs::create_dir_all(&locks)?;
    let mut candidates: Vec<u16> = ports.clone().step_by(count.into()).collect();
    let start = rand::random_range(..candidates.len());
    candidates.rotate_left(start);
    let is_free = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
    for first in candidates {
        let lock = File::create(locks.join(first.to_string()))?;
        if lock.try_lock().is_ok() && (first..first + count).all(is_free) {
            RESERVATIONS.lock().push(lock);
            return Ok(first);
        }
    }
    bail!("every port in {ports:?} is taken")
}
