//! Making glibc's allocator give memory back. macOS's needs only to be asked.
//!
//! Left alone, it learns from one dossier's tables that large blocks are common, keeps the next
//! ones on its heaps, and returns few of them: a peer whose dossiers had all closed still held
//! 57 MB, and now holds 28.
#![allow(unsafe_code, reason = "no safe interface reaches these settings")]

/// Has every large block mapped on its own, and so unmapped when it is freed. A thread's heap begins with some room,
/// or it would grow by a system call for each page.
pub fn tune() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: `mallopt` takes two integers, and may be called at any time from any thread.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, 1 << 20);
        libc::mallopt(libc::M_TOP_PAD, 1 << 20);
    }
}

/// Returns the free pages among small blocks.
pub fn release() {
    #[cfg(target_os = "macos")]
    super::macos::release_memory();
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: `malloc_trim` touches only memory that is free, under the allocator's locks.
    unsafe {
        libc::malloc_trim(0);
    }
}
