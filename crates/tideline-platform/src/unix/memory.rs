//! Making glibc's allocator give memory back. With any other allocator these do nothing.
//!
//! Left alone, it learns from one dossier's tables that large blocks are common, keeps the next
//! ones on its heaps, and returns few of them: a peer whose dossiers had all closed still held
//! 57 MB, and now holds 28.
#![allow(unsafe_code, reason = "no safe interface reaches these settings")]

/// Has every large block mapped on its own, and so unmapped when it is freed.
pub fn tune() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: `mallopt` takes two integers, and may be called at any time from any thread.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, 1 << 20);
    }
}

/// Returns the free pages among small blocks.
pub fn release() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: `malloc_trim` touches only memory that is free, under the allocator's locks.
    unsafe {
        libc::malloc_trim(0);
    }
}
