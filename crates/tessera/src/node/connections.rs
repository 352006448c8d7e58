//! The open connections to all of a node's addresses, and which of them are closed when they are too many, or
//! could hold too much memory.
//!
//! Invariant: each connection is counted for the most that its buffers can hold in its present state,
//! and the sum never exceeds the limit. Nothing waits for that memory, because a slow client may keep
//! it for days. Room is made by closing the longest silent connections of whoever has the most, so
//! an account or an address that hoards them only loses its own.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use axum::http::HeaderMap;
use ipnet::IpNet;
use parking_lot::Mutex;
use tessera_runtime::{Holder, SharedHolder};
use tokio_util::sync::CancellationToken;

/// Choosing looks at every connection, so one part in this many of a limit is freed each time.
const FREED_AT_ONCE_ONE_IN: u64 = 100;

/// A request's head, and the part of its body or reply that no budget counts, each in two copies.
const SMALL_REQUEST_BYTES: u64 = 192 << 10;
/// What a transfer holds besides its connection's buffer. The worst case is a download that is
/// relayed from the legacy hub, which has the buffers of a second connection.
const TRANSFER_BYTES: u64 = 896 << 10;
/// After a transfer, its last piece may still be waiting to be sent, behind a full buffer.
const AFTER_TRANSFER_BYTES: u64 = 256 << 10;

/// What one connection may have waiting to be sent, here and again in the kernel. The defaults come
/// to 4 MiB, for which every slow reader would have chunks fetched, decoded and held.
const BUFFER_BYTES: u32 = 128 << 10;
/// Sending in larger pieces is cheaper, so one that arrives while few are open may have this much.
const BUFFER_BYTES_OF_FEW: u32 = 512 << 10;
const FEW_CONNECTIONS: usize = 512;

/// What all connections may come to.
#[derive(Clone, Copy)]
pub(super) struct Limits {
    pub(super) count: usize,
    pub(super) bytes: u64,
    /// Each has its socket, and an upload may have a file for its pack too.
    pub(super) files: u64,
}

pub(super) struct Connections {
    limits: Limits,
    began: Instant,
    next_number: AtomicU64,
    open: Mutex<Open>,
}

#[derive(Default)]
struct Open {
    /// Each connection by its number, with what it is counted for.
    all: HashMap<u64, (Arc<Usage>, Held)>,
    bytes: u64,
    files: u64,
}

#[derive(Clone, Copy, Default)]
struct Held {
    bytes: u64,
    files: u64,
}

/// What is known about one connection.
#[derive(Default)]
pub(super) struct Usage {
    pub(super) holder: SharedHolder,
    pub(super) evicted: CancellationToken,
    last_active_micros: AtomicU64,
}

/// A connection's place, which is freed when this is dropped.
pub(super) struct Place {
    connections: Arc<Connections>,
    number: u64,
    pub(super) usage: Arc<Usage>,
    /// How large the connection's buffer may grow.
    pub(super) buffer_bytes: u32,
}

/// While this lasts, its connection is counted as one that is carrying a long body, with so many files.
pub(super) struct Transfer(Arc<Place>, u64);

impl Connections {
    pub(super) fn new(limits: Limits) -> Arc<Self> {
        let (next_number, open) = Default::default();
        Arc::new(Self { limits, began: Instant::now(), next_number, open })
    }

    /// A new connection is always accepted.
    pub(super) fn admit(self: &Arc<Self>, holder: Holder) -> Arc<Place> {
        let (number, usage) = (self.next_number.fetch_add(1, Ordering::Relaxed), Arc::default());
        let mut open = self.open.lock();
        let are_few = open.all.len() < FEW_CONNECTIONS && open.bytes < self.limits.bytes / 2;
        let buffer_bytes = if are_few { BUFFER_BYTES_OF_FEW } else { BUFFER_BYTES };
        let place = Place { connections: self.clone(), number, usage, buffer_bytes };
        place.usage.holder.set(holder);
        place.note_activity();
        if open.all.len() >= self.limits.count {
            let count =
                open.evict((self.limits.count as u64).div_ceil(FREED_AT_ONCE_ONE_IN), |_| 1);
            tracing::warn!(
                count,
                "--max-connections is reached, so the greediest client loses some"
            );
        }
        open.all.insert(number, (place.usage.clone(), Held::default()));
        self.recount(&mut open, number, Held { bytes: SMALL_REQUEST_BYTES, files: 1 });
        Arc::new(place)
    }

    /// Counts a connection for so much from now on, unless it has been closed.
    fn recount(&self, open: &mut Open, number: u64, held: Held) {
        let Some((_, counted)) = open.all.get_mut(&number) else { return };
        let before = std::mem::replace(counted, held);
        open.bytes = open.bytes - before.bytes + held.bytes;
        open.files = open.files - before.files + held.files;
        if open.files > self.limits.files {
            let count = open.evict(self.limits.files.div_ceil(FREED_AT_ONCE_ONE_IN), |it| it.files);
            tracing::warn!(count, "open files are running out, so the greediest client loses some");
        }
        if open.bytes > self.limits.bytes {
            let excess = open.bytes - self.limits.bytes;
            let count =
                open.evict(excess.max(self.limits.bytes / FREED_AT_ONCE_ONE_IN), |it| it.bytes);
            tracing::warn!(
                count,
                "--connection-memory is used up, so the greediest client loses some"
            );
        }
    }
}

impl Open {
    /// Closes connections whose weights add up to `wanted`, and says how many those were.
    fn evict(&mut self, mut wanted: u64, weight_of: impl Fn(Held) -> u64) -> usize {
        let mut by_holder: HashMap<Holder, Vec<_>> = HashMap::new();
        for (number, (usage, held)) in &self.all {
            let last_active = usage.last_active_micros.load(Ordering::Relaxed);
            let connection = (Reverse((last_active, *number)), weight_of(*held));
            by_holder.entry(usage.holder.get()).or_default().push(connection);
        }
        // A connection's rank is its weight, and that of its holder's others that were active since.
        // The highest goes first.
        let mut ranked = BinaryHeap::new();
        for mut connections in by_holder.into_values() {
            connections.sort_unstable();
            let mut rank = 0;
            for (silence, weight) in connections {
                rank += weight;
                ranked.push((rank, silence, weight));
            }
        }
        let before = self.all.len();
        while wanted > 0
            && let Some((_, Reverse((_, number)), weight)) = ranked.pop()
        {
            self.remove(number).expect("it was just listed").evicted.cancel();
            wanted = wanted.saturating_sub(weight);
        }
        before - self.all.len()
    }

    fn remove(&mut self, number: u64) -> Option<Arc<Usage>> {
        let (usage, held) = self.all.remove(&number)?;
        self.bytes -= held.bytes;
        self.files -= held.files;
        Some(usage)
    }
}

impl Place {
    /// Whether it has the larger buffers.
    pub(super) fn is_one_of_few(&self) -> bool {
        self.buffer_bytes == BUFFER_BYTES_OF_FEW
    }

    /// Notes that bytes have moved just now.
    pub(super) fn note_activity(&self) {
        let micros = self.connections.began.elapsed().as_micros() as u64;
        self.usage.last_active_micros.store(micros, Ordering::Relaxed);
    }

    /// Counts the connection for a long reply, which may close others.
    pub(super) fn begin_transfer(self: &Arc<Self>) -> Transfer {
        self.begin_with_files(1)
    }

    /// The same for a long request.
    pub(super) fn begin_upload(self: &Arc<Self>) -> Transfer {
        self.begin_with_files(2)
    }

    fn begin_with_files(self: &Arc<Self>, files: u64) -> Transfer {
        self.count_buffer_and(TRANSFER_BYTES, files);
        Transfer(self.clone(), files)
    }

    fn count_buffer_and(&self, bytes: u64, files: u64) {
        let (connections, bytes) = (&self.connections, u64::from(self.buffer_bytes) + bytes);
        connections.recount(&mut connections.open.lock(), self.number, Held { bytes, files });
    }
}

impl Transfer {
    /// Counts the connection for so many bytes more, which may close it or others.
    pub(super) fn hold(&self, bytes: usize) {
        self.0.count_buffer_and(TRANSFER_BYTES + bytes as u64, self.1);
    }
}

impl Drop for Transfer {
    fn drop(&mut self) {
        self.0.count_buffer_and(AFTER_TRANSFER_BYTES, 1);
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.connections.open.lock().remove(self.number);
    }
}

/// The address that a request came from. Each proxy appends its own peer to `X-Forwarded-For`, so
/// the header is read from its end, and only for as long as a trusted proxy wrote it.
pub(super) fn client_address(peer: IpAddr, headers: &HeaderMap, trusted: &[IpNet]) -> IpAddr {
    let lines = headers.get_all("x-forwarded-for").into_iter().rev();
    let mut hops = lines.flat_map(|line| line.as_bytes().rsplit(|byte| *byte == b','));
    let parse = |hop: &[u8]| {
        let hop = str::from_utf8(hop).ok()?.trim();
        hop.parse().or_else(|_| hop.parse().map(|it: std::net::SocketAddr| it.ip())).ok()
    };
    let mut address = peer;
    while trusted.iter().any(|network| network.contains(&address.to_canonical()))
        && let Some(earlier) = hops.next().and_then(parse)
    {
        address = earlier;
    }
    address
}

#[cfg(test)]
mod tests {
    use super::{Connections, HeaderMap, Holder, Limits, client_address};

    #[test]
    fn only_the_holder_with_the_most_loses_connections() {
        let connections = Connections::new(Limits { count: 10, bytes: u64::MAX, files: u64::MAX });
        let admit = |name| connections.admit(Holder::account(name));
        let modest = ["ada"; 3].map(admit);
        let greedy = ["mallory"; 50].map(admit);
        let late = admit("bob");
        assert!(modest.iter().chain([&late]).all(|place| !place.usage.evicted.is_cancelled()));
        let kept = greedy.iter().map(|place| !place.usage.evicted.is_cancelled());
        assert!(kept.eq((0..50).map(|number| number >= 44)));
    }

    #[test]
    fn transfers_never_exceed_the_memory_and_only_the_greediest_holder_pays() {
        let limits = Limits { count: 1000, bytes: 32 << 20, files: u64::MAX };
        let connections = Connections::new(limits);
        let transfer = |name| {
            let transfer = connections.admit(Holder::account(name)).begin_transfer();
            assert!(connections.open.lock().bytes <= limits.bytes);
            transfer
        };
        // These are more numerous and have been silent longer, but they hold less.
        let idle = ["ada"; 50].map(|name| connections.admit(Holder::account(name)));
        let greedy = ["mallory"; 100].map(transfer);
        let late = transfer("bob");
        assert!(idle.iter().chain([&late.0]).all(|place| !place.usage.evicted.is_cancelled()));
        assert!(greedy[0].0.usage.evicted.is_cancelled());
        assert!(!greedy[99].0.usage.evicted.is_cancelled());
        drop((idle, greedy, late));
        assert_eq!(connections.open.lock().bytes, 0);
    }

    #[test]
    fn an_upload_is_counted_for_two_files() {
        let connections = Connections::new(Limits { count: 1000, bytes: u64::MAX, files: 20 });
        let uploads = [(); 30].map(|()| connections.admit(Holder::account("ada")).begin_upload());
        assert_eq!(uploads.iter().filter(|it| !it.0.usage.evicted.is_cancelled()).count(), 10);
        drop(uploads);
        assert_eq!(connections.open.lock().files, 0);
    }

    #[test]
    fn a_forwarded_address_is_believed_only_from_a_trusted_proxy() {
        let address = |peer: &str, forwarded: &str| {
            let mut headers = HeaderMap::new();
            headers.insert("x-forwarded-for", forwarded.parse().unwrap());
            let trusted = ["10.0.0.0/8".parse().unwrap()];
            client_address(peer.parse().unwrap(), &headers, &trusted).to_string()
        };
        assert_eq!(address("192.0.2.1", "198.51.100.1"), "192.0.2.1");
        assert_eq!(address("10.0.0.1", "203.0.113.9, 198.51.100.1, 10.0.0.2"), "198.51.100.1");
        assert_eq!(address("10.0.0.1", "nonsense"), "10.0.0.1");
    }
}
