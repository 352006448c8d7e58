//! The open connections of one listener, and which of them are closed when there are too many.
//!
//! A new connection is always accepted. Room is made by closing the longest silent connections of
//! whoever has the most, so an account or an address that hoards them only loses its own.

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

/// Choosing looks at every connection, so one in this many is closed each time.
const CLOSED_AT_ONCE_ONE_IN: usize = 100;

pub(super) struct Connections {
    most: usize,
    began: Instant,
    next_number: AtomicU64,
    open: Mutex<HashMap<u64, Arc<Usage>>>,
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
}

impl Connections {
    pub(super) fn new(most: usize) -> Arc<Self> {
        let (next_number, open) = Default::default();
        Arc::new(Self { most, began: Instant::now(), next_number, open })
    }

    pub(super) fn admit(self: &Arc<Self>, holder: Holder) -> Place {
        let number = self.next_number.fetch_add(1, Ordering::Relaxed);
        let place = Place { connections: self.clone(), number, usage: Arc::default() };
        place.usage.holder.set(holder);
        place.note_activity();
        let mut open = self.open.lock();
        if open.len() >= self.most {
            evict(&mut open, self.most.div_ceil(CLOSED_AT_ONCE_ONE_IN));
        }
        open.insert(number, place.usage.clone());
        place
    }
}

fn evict(open: &mut HashMap<u64, Arc<Usage>>, count: usize) {
    let mut by_holder: HashMap<Holder, Vec<(u64, u64)>> = HashMap::new();
    for (number, usage) in open.iter() {
        let last_active = usage.last_active_micros.load(Ordering::Relaxed);
        by_holder.entry(usage.holder.get()).or_default().push((last_active, *number));
    }
    // A connection's rank is how many its holder has that were active since. The highest goes.
    let mut ranked = BinaryHeap::new();
    for mut connections in by_holder.into_values() {
        connections.sort_unstable();
        ranked.extend(connections.into_iter().rev().map(std::cmp::Reverse).enumerate());
    }
    for (_, std::cmp::Reverse((_, number))) in std::iter::from_fn(|| ranked.pop()).take(count) {
        open.remove(&number).expect("it was just listed").evicted.cancel();
    }
    tracing::warn!(count, "--max-connections is reached, so the greediest client loses some");
}

impl Place {
    /// Notes that bytes have moved just now.
    pub(super) fn note_activity(&self) {
        let micros = self.connections.began.elapsed().as_micros() as u64;
        self.usage.last_active_micros.store(micros, Ordering::Relaxed);
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.connections.open.lock().remove(&self.number);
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
    use super::{Connections, HeaderMap, Holder, client_address};

    #[test]
    fn only_the_holder_with_the_most_loses_connections() {
        let connections = Connections::new(10);
        let admit = |name| connections.admit(Holder::account(name));
        let modest = ["ada"; 3].map(admit);
        let greedy = ["mallory"; 50].map(admit);
        let late = admit("bob");
        assert!(modest.iter().chain([&late]).all(|place| !place.usage.evicted.is_cancelled()));
        let kept = greedy.iter().map(|place| !place.usage.evicted.is_cancelled());
        assert!(kept.eq((0..50).map(|number| number >= 44)));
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
