//! The system's allocator, counting. No safe interface can stand in for an allocator, and the
//! crates that wrap one do not count by thread.
#![allow(unsafe_code)]

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

#[global_allocator]
static ALLOCATOR: Counting = Counting;

static LIVE_BYTES: AtomicUsize = AtomicUsize::new(0);
static PEAK_BYTES: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static ALLOCATED_BYTES: Cell<u64> = const { Cell::new(0) };
}

/// All that this thread has ever allocated, freed or not.
pub fn allocated_bytes() -> u64 {
    ALLOCATED_BYTES.get()
}

/// The most that the process has held since [`reset_peak`], beyond what that returned. It means
/// little while another thread is measuring too.
pub fn peak_beyond(held: usize) -> usize {
    PEAK_BYTES.load(Relaxed).saturating_sub(held)
}

/// Returns what the process holds now, from which the peak starts again.
pub fn reset_peak() -> usize {
    let live = LIVE_BYTES.load(Relaxed);
    PEAK_BYTES.store(live, Relaxed);
    live
}

struct Counting;

fn count(freed: usize, allocated: usize) {
    ALLOCATED_BYTES.set(ALLOCATED_BYTES.get() + allocated.saturating_sub(freed) as u64);
    let change = allocated.wrapping_sub(freed);
    PEAK_BYTES.fetch_max(LIVE_BYTES.fetch_add(change, Relaxed).wrapping_add(change), Relaxed);
}

// SAFETY: each method hands its arguments to `System`, whose contract is the same. Counting
// allocates nothing, and the thread's counter has no destructor, so it can always be reached.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(0, layout.size());
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        count(layout.size(), 0);
        unsafe { System.dealloc(block, layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        count(layout.size(), size);
        unsafe { System.realloc(block, layout, size) }
    }
}
