//! Setting SQLite up, and opening a database so that it keeps to the path that it is given.
#![allow(unsafe_code, reason = "no safe interface reaches this setting")]

use std::ffi::c_int;

use rusqlite::ffi;

pub use crate::system::sqlite::{open, open_unlocked};

/// Stops SQLite from counting its allocations, which it does under one lock for all threads. A program calls
/// this before it has a second thread.
pub fn stop_counting_memory() {
    // SAFETY: this setting takes one integer. Once SQLite is in use, it is refused.
    unsafe {
        ffi::sqlite3_config(ffi::SQLITE_CONFIG_MEMSTATUS, 0 as c_int);
    }
}
