//! Ports that no other test can take, even while their owner is being restarted.
//!
//! Binding port 0 and letting go is a race: the kernel may give that port to the next outgoing
//! connection. These ports lie below the kernel's range, and a file lock holds each of them until
//! this process ends.

use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::Range;

use anyhow::{Result, bail};
use parking_lot::Mutex;

const PORTS: Range<u16> = 20_000..32_000;

static RESERVATIONS: Mutex<Vec<File>> = Mutex::new(Vec::new());

/// A loopback address that is ours until this process ends.
pub fn free_address() -> Result<SocketAddr> {
    let user = rustix::process::getuid().as_raw();
    let locks = std::env::temp_dir().join(format!("tessera-ports-{user}"));
    fs::create_dir_all(&locks)?;
    let first = rand::random_range(PORTS);
    for port in (first..PORTS.end).chain(PORTS.start..first) {
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
        let lock = File::create(locks.join(port.to_string()))?;
        if lock.try_lock().is_ok() && TcpListener::bind(address).is_ok() {
            RESERVATIONS.lock().push(lock);
            return Ok(address);
        }
    }
    bail!("every port in {PORTS:?} is taken")
}
