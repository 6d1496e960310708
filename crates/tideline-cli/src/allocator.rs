//! Making glibc's allocator give memory back.
//!
//! Left alone, it learns from one dossier's tables that large blocks are common, keeps the next
//! ones on its heaps, and returns few of them: a peer whose dossiers had all closed still held
//! 57 MB, and now holds 28. No safe interface reaches these settings, so this is the program's only
//! `unsafe`.
#![allow(unsafe_code)]

use std::time::Duration;

use tideline_node::Peer;

/// How often to look whether a dossier has closed.
const WATCH: Duration = Duration::from_secs(5);

/// Has every large block mapped on its own, and so unmapped when it is freed.
pub fn tune() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: `mallopt` takes two integers, and may be called at any time from any thread.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, 1 << 20);
    }
}

/// Returns the free pages among small blocks whenever a dossier has closed. It never ends.
pub async fn release_after_closings(peer: Peer) {
    let mut were_open = 0;
    loop {
        tokio::time::sleep(WATCH).await;
        let are_open = peer.open_dossiers().len();
        if are_open < std::mem::replace(&mut were_open, are_open) {
            tokio::time::sleep(WATCH).await;
            #[cfg(all(target_os = "linux", target_env = "gnu"))]
            // SAFETY: `malloc_trim` touches only memory that is free, under the allocator's locks.
            unsafe {
                libc::malloc_trim(0);
            }
        }
    }
}
