//! The programs' allocator: mimalloc, as `build.rs` compiles it.

#![allow(unsafe_code, reason = "an allocator in C")]

use std::alloc::{GlobalAlloc, Layout};
use std::ffi::{c_int, c_long};

unsafe extern "C" {
    safe fn mi_malloc_aligned(size: usize, alignment: usize) -> *mut u8;
    safe fn mi_zalloc_aligned(size: usize, alignment: usize) -> *mut u8;
    fn mi_realloc_aligned(block: *mut u8, size: usize, alignment: usize) -> *mut u8;
    fn mi_free(block: *mut u8);
    safe fn mi_option_set_default(option: c_int, value: c_long);
}

/// For `#[global_allocator]`.
pub struct Allocator;

impl Allocator {
    /// By default the allocator gives the kernel its free pages every second, and the buffers into which
    /// bodies are read must then be faulted and cleared again.
    pub fn keep_freed_memory() {
        /// `mi_option_purge_delay` in mimalloc.h, where the numbers are stable.
        const PURGE_DELAY_MS: c_int = 15;
        mi_option_set_default(PURGE_DELAY_MS, 10_000);
    }
}

// SAFETY: mimalloc returns null, or a block of that size and alignment, and never unwinds.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        mi_malloc_aligned(layout.size(), layout.align())
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        mi_zalloc_aligned(layout.size(), layout.align())
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller got the block from this allocator.
        unsafe { mi_realloc_aligned(block, size, layout.align()) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, _: Layout) {
        // SAFETY: the caller got the block from this allocator.
        unsafe { mi_free(block) }
    }
}

#[cfg(test)]
mod tests {
    #[global_allocator]
    static ALLOCATOR: super::Allocator = super::Allocator;

    /// A page begins at a multiple of 64 KiB, so a block far from one shares its page with others.
    #[test]
    fn a_chunk_of_over_64_kib_has_a_page_of_its_own() {
        let chunks = [(); 8].map(|()| Vec::<u8>::with_capacity(90 << 10));
        let offsets = chunks.each_ref().map(|chunk| chunk.as_ptr().addr() % (64 << 10));
        assert!(offsets.iter().all(|offset| *offset == offsets[0]), "{offsets:?}");
    }
}
