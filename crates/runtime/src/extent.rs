//! Memory that is written once, and so may be lent to the kernel.
//!
//! Invariant (exact): a socket refers to the pages that it was lent for as long as it likes, and never
//! says when it has done. So no byte here is written twice. An extent is filled from start to end, and
//! when its last slice is dropped its page is given up, to be replaced by a new one at the next touch.

use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::{io, slice};

use bytes::Bytes;
use memmap2::{Advice, MmapOptions, MmapRaw, UncheckedAdvice};
use parking_lot::Mutex;

/// One huge page.
const EXTENT_BYTES: usize = 2 << 20;

static EXTENTS: OnceLock<Extents> = OnceLock::new();

struct Extents {
    memory: MmapRaw,
    /// The offsets of those that have no page.
    free: Mutex<Vec<usize>>,
    /// The one that is being filled, and what is left of it.
    open: Mutex<Option<(Arc<Extent>, Range<usize>)>>,
}

struct Extent {
    all: &'static Extents,
    offset: usize,
}

/// Room for bytes that will never change.
pub struct Lendable {
    extent: Arc<Extent>,
    range: Range<usize>,
}

impl Lendable {
    /// Makes the process's extents.
    pub fn reserve(bytes: u64) -> io::Result<()> {
        let count = bytes as usize / EXTENT_BYTES;
        let mut options = MmapOptions::new();
        let memory = MmapRaw::from(options.len((count + 1) * EXTENT_BYTES).map_anon()?);
        memory.advise(Advice::HugePage)?;
        let first = memory.as_ptr().align_offset(EXTENT_BYTES);
        let free = (0..count).rev().map(|number| first + number * EXTENT_BYTES).collect();
        let extents = Extents { memory, free: Mutex::new(free), open: Mutex::default() };
        EXTENTS.set(extents).map_err(|_| io::ErrorKind::AlreadyExists.into())
    }

    /// Room for a chunk, unless every extent still has a slice that is in use.
    pub fn new(length: usize) -> Option<Self> {
        assert!(length <= EXTENT_BYTES);
        let all = EXTENTS.get()?;
        let mut open = all.open.lock();
        let _full = open.take_if(|(_, rest)| rest.len() < length);
        if open.is_none() {
            let offset = all.free.lock().pop()?;
            *open = Some((Arc::new(Extent { all, offset }), offset..offset + EXTENT_BYTES));
        }
        let (extent, rest) = open.as_mut()?;
        let range = rest.start..rest.start + length;
        rest.start = range.end.next_multiple_of(64);
        Some(Self { extent: extent.clone(), range })
    }

    /// Whether these bytes lie in an extent.
    pub fn holds(bytes: &[u8]) -> bool {
        EXTENTS.get().is_some_and(|Extents { memory, .. }| {
            bytes.as_ptr().addr().wrapping_sub(memory.as_ptr().addr()) < memory.len()
        })
    }

    /// The bytes, to be shared.
    pub fn freeze(self) -> Bytes {
        Bytes::from_owner(self)
    }

    fn start(&self) -> *mut u8 {
        self.extent.all.memory.as_mut_ptr().wrapping_add(self.range.start)
    }
}

#[allow(unsafe_code, reason = "one mapping has many owners")]
impl AsRef<[u8]> for Lendable {
    fn as_ref(&self) -> &[u8] {
        // SAFETY: the range is mapped for ever, and is nobody else's while its extent lives.
        unsafe { slice::from_raw_parts(self.start(), self.range.len()) }
    }
}

#[allow(unsafe_code, reason = "one mapping has many owners")]
impl AsMut<[u8]> for Lendable {
    fn as_mut(&mut self) -> &mut [u8] {
        // SAFETY: as above, and it is borrowed exclusively.
        unsafe { slice::from_raw_parts_mut(self.start(), self.range.len()) }
    }
}

#[allow(unsafe_code, reason = "giving up a page changes what its address holds")]
impl Drop for Extent {
    fn drop(&mut self) {
        let Extents { memory, free, .. } = self.all;
        // SAFETY: no slice of this extent is left.
        let given_up = unsafe {
            memory.unchecked_advise_range(UncheckedAdvice::DontNeed, self.offset, EXTENT_BYTES)
        };
        if given_up.is_ok() {
            free.lock().push(self.offset);
        }
    }
}
