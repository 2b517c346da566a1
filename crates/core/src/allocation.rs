//! Counts the memory that the process has allocated, so that a budget need not estimate it.
//!
//! Each block counts for the pages that begin within it. A large block thus counts for its size, and small ones do
//! so on average. Most small blocks touch no shared counter, and a block takes back exactly what it has added.

use std::alloc::{GlobalAlloc, Layout};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

const PAGE_BYTES: usize = 4096;

static PAGES: AtomicUsize = AtomicUsize::new(0);
static PEAK_PAGES: AtomicUsize = AtomicUsize::new(0);

/// Returns the memory that is allocated now. It is zero unless the global allocator is a [`CountingAllocator`].
pub fn allocated_bytes() -> usize {
    PAGES.load(Relaxed) * PAGE_BYTES
}

/// Returns the most that [`allocated_bytes`] has been.
pub fn peak_allocated_bytes() -> usize {
    PEAK_PAGES.load(Relaxed) * PAGE_BYTES
}

/// An allocator that counts the blocks of another one.
pub struct CountingAllocator<A>(pub A);

/// Returns the number of pages that begin within a block.
#[inline]
fn pages_in(address: usize, size: usize) -> usize {
    (address.wrapping_sub(1) % PAGE_BYTES + size) / PAGE_BYTES
}

#[inline]
fn add(block: *mut u8, size: usize) -> *mut u8 {
    let pages = pages_in(block.addr(), size);
    if pages > 0 && !block.is_null() {
        let now = PAGES.fetch_add(pages, Relaxed) + pages;
        if now > PEAK_PAGES.load(Relaxed) {
            PEAK_PAGES.fetch_max(now, Relaxed);
        }
    }
    block
}

#[inline]
fn subtract(block: *mut u8, size: usize) {
    let pages = pages_in(block.addr(), size);
    if pages > 0 {
        PAGES.fetch_sub(pages, Relaxed);
    }
}

// SAFETY: Each method passes its arguments to the inner allocator, and returns that one's result.
#[expect(unsafe_code, reason = "no well-kept wrapper spares small blocks a shared counter")]
unsafe impl<A: GlobalAlloc> GlobalAlloc for CountingAllocator<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        add(unsafe { self.0.alloc(layout) }, layout.size())
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        add(unsafe { self.0.alloc_zeroed(layout) }, layout.size())
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        subtract(block, layout.size());
        unsafe { self.0.dealloc(block, layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        let moved = unsafe { self.0.realloc(block, layout, size) };
        if !moved.is_null() {
            subtract(block, layout.size());
        }
        add(moved, size)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn adjacent_blocks_of_any_size_count_for_the_pages_that_they_fill() {
        for size in [8, 48, 1000, PAGE_BYTES, 100_000] {
            let blocks = (0..PAGE_BYTES).map(|block| pages_in(PAGE_BYTES + block * size, size));
            assert_eq!(blocks.sum::<usize>(), size);
        }
    }
}
