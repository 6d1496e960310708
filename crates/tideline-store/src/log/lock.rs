//! The lock that keeps other programs out of an open log.
//!
//! SQLite's own is a POSIX lock, which a process loses as soon as it closes any descriptor of the file.
//! Checking a log, or trying a key on it, does just that. Another program's SQLite could then get in, and
//! delete the live write-ahead log as it left. So SQLite is told to take no lock, and this one is held
//! instead. It belongs to one descriptor, and every POSIX lock conflicts with it.

use std::fs::{File, TryLockError};

use tideline_platform::file::set_locked;

use crate::{
    HomePath,
    error::{At, Error},
};

/// Locks the whole of a file until it is dropped.
pub(super) struct FileLock(File);

impl FileLock {
    /// Fails with [`Error::InUse`] if anything has the file locked, even in this process.
    pub fn take(path: &HomePath) -> Result<Self, Error> {
        let file = path.open_with(File::options().read(true).write(true)).at(path)?;
        match set_locked(&file, true) {
            Ok(()) => Ok(Self(file)),
            Err(TryLockError::WouldBlock) => Err(Error::InUse(path.shown())),
            Err(TryLockError::Error(error)) => Err(error).at(path),
        }
    }
}

impl Drop for FileLock {
    fn drop(&mut self) {
        // Closing is not enough: a child that another thread is starting shares the descriptor for a moment.
        _ = set_locked(&self.0, false);
    }
}
