//! Memory for the bytes of files, which is used again and again.
//!
//! Chunks come in every size, live long, and are freed by another thread than made them. A general
//! allocator keeps half-empty pages for each size and thread, and gives the rest back to the kernel,
//! which must then fault and clear it anew. Here all threads share one arena.

use std::ops::{Deref, DerefMut};
use std::sync::OnceLock;
use std::{io, slice};

use bytes::Bytes;
use memmap2::{MmapOptions, MmapRaw};
use offset_allocator::{Allocation, Allocator};
use parking_lot::Mutex;

/// Lengths are rounded up to this.
const UNIT_BYTES: usize = 512;
/// The general allocator does well with less. It also bounds the number of places.
const LEAST_BYTES: usize = 16 << 10;

static ARENA: OnceLock<Arena> = OnceLock::new();

/// Room for some bytes. It starts with whatever its last user left, so all of it must be written.
pub struct Buffer(Memory);

enum Memory {
    Arena(Place),
    Heap(Vec<u8>),
}

impl Buffer {
    /// Makes the process's arena, of which only what has been used is resident. Without one, or
    /// when it is full, buffers come from the heap.
    pub fn reserve(arena_bytes: u64) -> io::Result<()> {
        ARENA.set(Arena::new(arena_bytes)?).map_err(|_| io::ErrorKind::AlreadyExists.into())
    }

    /// A buffer of this length.
    pub fn new(length: usize) -> Self {
        let place = ARENA.get().and_then(|arena| arena.take(length));
        Self(place.map_or_else(|| Memory::Heap(vec![0; length]), Memory::Arena))
    }

    /// The bytes, to be shared. Their memory is used again once the last slice has been dropped.
    pub fn freeze(self) -> Bytes {
        match self.0 {
            Memory::Arena(place) => Bytes::from_owner(place),
            Memory::Heap(bytes) => bytes.into(),
        }
    }

    /// A copy that keeps nothing else alive, as a slice would.
    pub fn copy_of(bytes: &[u8]) -> Bytes {
        let mut buffer = Self::new(bytes.len());
        buffer.copy_from_slice(bytes);
        buffer.freeze()
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match &self.0 {
            Memory::Arena(place) => place.as_ref(),
            Memory::Heap(bytes) => bytes,
        }
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        match &mut self.0 {
            Memory::Arena(place) => place.as_mut(),
            Memory::Heap(bytes) => bytes,
        }
    }
}

struct Arena {
    memory: MmapRaw,
    units: Mutex<Allocator>,
}

impl Arena {
    fn new(bytes: u64) -> io::Result<Self> {
        let units = u32::try_from(bytes / UNIT_BYTES as u64).unwrap_or(u32::MAX).max(1);
        let length = units as usize * UNIT_BYTES;
        let memory = MmapRaw::from(MmapOptions::new().len(length).no_reserve_swap().map_anon()?);
        // A kernel without huge pages refuses, which costs only speed.
        #[cfg(target_os = "linux")]
        memory.advise(memmap2::Advice::HugePage).ok();
        let most_places = (length / LEAST_BYTES + 2) as u32;
        Ok(Self { memory, units: Mutex::new(Allocator::with_max_allocs(units, most_places)) })
    }

    fn take(&'static self, length: usize) -> Option<Place> {
        if length < LEAST_BYTES {
            return None;
        }
        let units = self.units.lock().allocate(length.div_ceil(UNIT_BYTES).try_into().ok()?)?;
        Some(Place { arena: self, units, length })
    }
}

/// The sole owner of part of an arena.
struct Place {
    arena: &'static Arena,
    units: Allocation,
    length: usize,
}

impl Place {
    fn start(&self) -> *mut u8 {
        self.arena.memory.as_mut_ptr().wrapping_add(self.units.offset as usize * UNIT_BYTES)
    }
}

#[allow(unsafe_code, reason = "one mapping has many owners")]
impl AsRef<[u8]> for Place {
    fn as_ref(&self) -> &[u8] {
        // SAFETY: the arena is mapped for ever, all its bytes have values, and it gives these units
        // to nobody else until this place is dropped.
        unsafe { slice::from_raw_parts(self.start(), self.length) }
    }
}

#[allow(unsafe_code, reason = "one mapping has many owners")]
impl AsMut<[u8]> for Place {
    fn as_mut(&mut self) -> &mut [u8] {
        // SAFETY: as above, and the place is borrowed exclusively.
        unsafe { slice::from_raw_parts_mut(self.start(), self.length) }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.arena.units.lock().free(self.units);
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const ARENA_BYTES: usize = 4 << 20;

    fn arena() -> &'static Arena {
        Box::leak(Box::new(Arena::new(ARENA_BYTES as u64).unwrap()))
    }

    #[test]
    fn places_never_overlap_and_join_up_again() {
        let (arena, mut random, mut held) = (arena(), StdRng::seed_from_u64(1), Vec::new());
        for mark in (0..=u8::MAX).cycle().take(5000) {
            if let Some(mut place) = arena.take(random.random_range(LEAST_BYTES..=128 << 10)) {
                place.as_mut().fill(mark);
                held.push((place, mark));
            } else {
                let (place, mark) = held.swap_remove(random.random_range(..held.len()));
                assert!(place.as_ref().iter().all(|byte| *byte == mark));
            }
        }
        drop(held);
        assert!(arena.take(ARENA_BYTES).is_some());
    }

    #[test]
    fn the_last_slice_keeps_its_place() {
        let arena = arena();
        let slice = Buffer(Memory::Arena(arena.take(ARENA_BYTES).unwrap())).freeze().slice(5..6);
        assert!(arena.take(LEAST_BYTES).is_none());
        drop(slice);
        assert!(arena.take(LEAST_BYTES).is_some());
    }
}
