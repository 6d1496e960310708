//! The lock that keeps other programs out of an open log.
//!
//! SQLite's own is a POSIX lock, which a process loses as soon as it closes any descriptor of the file.
//! Checking a log, or trying a key on it, does just that. Another program's SQLite could then get in, and
//! delete the live write-ahead log as it left. So SQLite is told to take no lock, and this one is held
//! instead. It belongs to one descriptor, and every POSIX lock conflicts with it.

use std::{
    fs::{File, TryLockError},
    path::Path,
};

use crate::error::{At, Error};

/// Locks the whole of a file until it is dropped.
pub(super) struct FileLock(File);

impl FileLock {
    /// Fails with [`Error::InUse`] if anything has the file locked, even in this process.
    pub fn take(path: &Path) -> Result<Self, Error> {
        let file = File::options().read(true).write(true).open(path).at(path)?;
        match set_locked(&file, true) {
            Ok(()) => Ok(Self(file)),
            Err(TryLockError::WouldBlock) => Err(Error::InUse(path.to_owned())),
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

/// On Linux, POSIX locks take no notice of `flock`, so this is a lock on the open file description.
#[cfg(target_os = "linux")]
fn set_locked(file: &File, is_locked: bool) -> Result<(), TryLockError> {
    use nix::{errno::Errno, fcntl, libc};

    let l_type = if is_locked { libc::F_WRLCK } else { libc::F_UNLCK } as libc::c_short;
    let whole_file = libc::flock { l_type, l_whence: 0, l_start: 0, l_len: 0, l_pid: 0 };
    match fcntl::fcntl(file, fcntl::F_OFD_SETLK(&whole_file)) {
        Ok(_) => Ok(()),
        Err(Errno::EAGAIN | Errno::EACCES) => Err(TryLockError::WouldBlock),
        Err(error) => Err(TryLockError::Error(error.into())),
    }
}

/// On macOS and the BSDs, `flock` and POSIX locks are kept in one table.
#[cfg(not(target_os = "linux"))]
fn set_locked(file: &File, is_locked: bool) -> Result<(), TryLockError> {
    if is_locked { file.try_lock() } else { file.unlock().map_err(TryLockError::Error) }
}
