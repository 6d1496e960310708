//! Disk faults for real, unmodified processes. They need no root, and are never shipped.
//!
//! A [`Disk`] preloads a small shim into the processes that use one home. The shim notes how to
//! undo every change until it is synced, so that a power cut can really take it back. The model is
//! the harshest that POSIX allows, short of tearing: *nothing* unsynced survives, and syncing a file
//! does not sync its name.
//!
//! The shim sees the C library calls that SQLite and `std::fs` make to write, truncate, create,
//! rename and unlink files and to make directories. It does not see writes through `mmap` or
//! `copy_file_range` (`fs::copy`), links, or the renaming and removal of directories. It needs
//! 64-bit Linux and a dynamically linked program.

#[cfg(unix)]
mod disk;
#[cfg(unix)]
mod journal;
#[cfg(unix)]
mod slow_syncs;
mod tampering;

#[cfg(unix)]
pub use disk::{Disk, falsify_clock};
#[cfg(unix)]
pub use slow_syncs::SlowSyncs;
pub use tampering::{copy_home, flip_bytes};
