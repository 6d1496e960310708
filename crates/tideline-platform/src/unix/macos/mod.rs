//! Where macOS has no share in Linux's answer.
#![allow(unsafe_code, reason = "no safe interface reaches these calls")]

use std::{ffi::c_void, fs::File, io, os::fd::AsRawFd, path::Path, ptr};

/// Whether a file's access list lets anyone in. It outranks the mode, and is inherited in spite of that.
pub fn has_allowing_entry(path: &Path) -> bool {
    // A stick has no such lists.
    exacl::getfacl(path, None).is_ok_and(|entries| entries.iter().any(|it| it.allow))
}

/// Empties that list, if it lets anyone in.
pub fn clear_access_list(path: &Path) -> io::Result<()> {
    if has_allowing_entry(path) { exacl::setfacl(&[path], &[], None) } else { Ok(()) }
}

/// Drops a file's pages from the cache. That can be asked only of a mapping.
pub fn evict(file: &File) {
    let Ok(bytes) = file.metadata().map(|it| it.len() as usize) else { return };
    // SAFETY: the mapping is new, is never read, and is removed again.
    unsafe {
        let pages = libc::mmap(
            ptr::null_mut(),
            bytes,
            libc::PROT_READ,
            libc::MAP_SHARED,
            file.as_raw_fd(),
            0,
        );
        if pages != libc::MAP_FAILED {
            libc::msync(pages, bytes, libc::MS_INVALIDATE);
            libc::munmap(pages, bytes);
        }
    }
}

/// Has the allocator return all that is free.
pub fn release_memory() {
    unsafe extern "C" {
        fn malloc_zone_pressure_relief(zone: *mut c_void, goal_bytes: usize) -> usize;
    }
    // SAFETY: no zone means every zone, and no goal means as much as there is.
    unsafe { malloc_zone_pressure_relief(ptr::null_mut(), 0) };
}
