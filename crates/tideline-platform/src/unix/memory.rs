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

/// Lets the calling thread's heap grow by about so much without a system call for each page or two. That takes no memory:
/// the allocator leaves open for writing whatever a heap has once reached.
pub fn make_room(bytes: usize) {
    /// Too small to be mapped on its own.
    const BLOCK_BYTES: usize = 1000 << 10;
    /// A thread's heap cannot pass 64 MB, and a second one would go with its blocks.
    const MOST_BLOCKS: usize = 48;
    if cfg!(all(target_os = "linux", target_env = "gnu")) {
        let blocks = 0..MOST_BLOCKS.min(bytes / BLOCK_BYTES);
        std::hint::black_box(Vec::from_iter(blocks.map(|_| Vec::<u8>::with_capacity(BLOCK_BYTES))));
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
