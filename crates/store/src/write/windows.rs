//! Gathers cut chunks into the windows in which they are placed.

use std::collections::VecDeque;
use std::sync::Arc;

use tokio::sync::mpsc;

use super::body::Room;
use super::cut::{Chunk, Cut};

/// Chunks are placed this much at a time, so a hint also helps the chunks just before it.
pub(super) const WINDOW_BYTES: usize = 8 << 20;

/// Consecutive chunks, and their memory.
#[derive(Default)]
pub(super) struct Window {
    pub(super) chunks: Vec<Chunk>,
    pub(super) rooms: Vec<Arc<Room>>,
    bytes: usize,
}

pub(super) struct Windows {
    cut: mpsc::Receiver<Cut>,
    full: VecDeque<Window>,
    filling: Window,
}

#[tessera_runtime::boxed]
impl Windows {
    pub(super) fn new(cut: mpsc::Receiver<Cut>) -> Self {
        Self { cut, full: VecDeque::new(), filling: Window::default() }
    }

    /// Waits for one more block. Returns whether there was one.
    pub(super) async fn receive(&mut self) -> bool {
        self.cut.recv().await.map(|cut| self.add(cut)).is_some()
    }

    pub(super) async fn next(&mut self) -> Option<Window> {
        while self.full.is_empty() && self.receive().await {}
        let last = || Some(std::mem::take(&mut self.filling)).filter(|it| !it.chunks.is_empty());
        self.full.pop_front().or_else(last)
    }

    /// Up to `most` of the windows that have been cut already.
    pub(super) fn ahead(&mut self, most: usize) -> impl Iterator<Item = &[Chunk]> {
        while self.full.len() < most
            && let Ok(cut) = self.cut.try_recv()
        {
            self.add(cut);
        }
        let last = (self.cut.is_closed() && self.cut.is_empty()).then_some(&self.filling);
        self.full.iter().chain(last).take(most).map(|window| &window.chunks[..])
    }

    fn add(&mut self, (chunks, room): Cut) {
        let window = &mut self.filling;
        window.bytes += chunks.iter().map(|chunk| chunk.plain.len()).sum::<usize>();
        window.chunks.extend(chunks);
        if window.rooms.push_mut(room).is_wanted_back || window.bytes >= WINDOW_BYTES {
            self.full.push_back(std::mem::take(window));
        }
    }
}
