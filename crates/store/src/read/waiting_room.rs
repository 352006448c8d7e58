//! Shares out the part of the cache in which read-ahead waits for its readers.
//!
//! Beyond that part the cache evicts the oldest unread chunks, which are the very next to be sent. So while it is
//! filling, all windows shrink alike until they fit. Streams that wait for the object store leave it empty, and keep
//! their whole windows (`journal/evicted-read-ahead.md`).

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The sum of the windows that all streams want.
#[derive(Clone, Default)]
pub(super) struct WaitingRoom(Arc<AtomicU64>);

/// One stream's part of that sum, until it is dropped.
pub(super) struct Claim {
    room: WaitingRoom,
    bytes: u64,
}

impl WaitingRoom {
    pub(super) fn enter(&self) -> Claim {
        Claim { room: self.clone(), bytes: 0 }
    }
}

impl Claim {
    /// How much of the window that it wants a stream may use, while the cache has so much `unread`, of the `most`.
    pub(super) fn share(&mut self, wanted_bytes: u64, (unread, most): (u64, u64)) -> f64 {
        let change = wanted_bytes.wrapping_sub(std::mem::replace(&mut self.bytes, wanted_bytes));
        let all = self.room.0.fetch_add(change, Relaxed).wrapping_add(change);
        // The rest is for a stream that is just beginning.
        let room = most / 4 * 3;
        if all > room && unread > most / 3 { room as f64 / all as f64 } else { 1.0 }
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.room.0.fetch_sub(self.bytes, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn windows_shrink_only_while_they_do_not_fit_and_the_room_is_filling() {
        let room = WaitingRoom::default();
        let (mut one, mut other) = (room.enter(), room.enter());
        assert_eq!(one.share(12, (16, 16)), 1.0);
        assert_eq!([other.share(12, (16, 16)), other.share(12, (0, 16))], [0.5, 1.0]);
        drop(one);
        assert_eq!(other.share(12, (16, 16)), 1.0);
    }
}
