//! Locks that keep nobody from reading or writing.
//!
//! Windows enforces a lock on every read and write of the bytes that it covers, and locks no folder. So
//! a file is locked by a byte far beyond its end, and a folder by a byte of one empty file that all of a
//! user's processes share. That leaves nothing in the folder.

use std::{
    fs::{File, TryLockError},
    io,
    os::windows::io::AsRawHandle,
    path::PathBuf,
    ptr,
    sync::{
        OnceLock,
        atomic::{AtomicBool, Ordering},
    },
};

use windows_sys::Win32::{
    Foundation::ERROR_LOCK_VIOLATION,
    Storage::FileSystem::{
        LOCKFILE_EXCLUSIVE_LOCK, LOCKFILE_FAIL_IMMEDIATELY, LockFileEx, UnlockFile,
    },
    System::{
        Com::CoTaskMemFree,
        IO::{OVERLAPPED, OVERLAPPED_0, OVERLAPPED_0_0},
    },
    UI::Shell::{FOLDERID_LocalAppData, KF_FLAG_CREATE, SHGetKnownFolderPath},
};

use super::{
    calls::{is_error, text_at, worked},
    file::undeletable,
    private,
};
use crate::identity::FileId;

const FAR_OFFSET: u64 = 1 << 62;
const FOLDERS_FILE: &str = "Tideline.locks";

/// Something to lock, which keeps nobody from reading or writing. A lock ends with its process.
#[derive(Debug)]
pub struct Latch {
    /// That of a folder is opened when it is first needed.
    file: OnceLock<File>,
    offset: u64,
    is_held: AtomicBool,
}

impl Latch {
    pub(super) fn of_file(file: File) -> Self {
        Self { file: file.into(), offset: FAR_OFFSET, is_held: false.into() }
    }

    pub(super) fn of_folder(FileId { device, number }: FileId) -> Self {
        // Every version must choose the same byte. A remainder by a prime depends on all the bits.
        const PRIME: u128 = (1 << 61) - 1;
        let offset = (number % PRIME + (u128::from(device) << 24)) % PRIME;
        Self { file: OnceLock::new(), offset: offset as u64, is_held: false.into() }
    }

    /// As [`File::lock`].
    pub fn lock(&self) -> io::Result<()> {
        Ok(self.take(LOCKFILE_EXCLUSIVE_LOCK)?)
    }

    /// As [`File::try_lock`].
    pub fn try_lock(&self) -> Result<(), TryLockError> {
        self.take(LOCKFILE_EXCLUSIVE_LOCK | LOCKFILE_FAIL_IMMEDIATELY)
    }

    /// As [`File::try_lock_shared`].
    pub fn try_lock_shared(&self) -> Result<(), TryLockError> {
        self.take(LOCKFILE_FAIL_IMMEDIATELY)
    }

    /// As [`File::unlock`].
    pub fn unlock(&self) -> io::Result<()> {
        let held = self.file.get().filter(|_| self.is_held.swap(false, Ordering::Relaxed));
        held.map_or(Ok(()), |file| unlock_bytes(file, self.offset, 1))
    }

    /// The new lock takes the place of any that this value has, as with `flock`.
    fn take(&self, flags: u32) -> Result<(), TryLockError> {
        let file = self.unlock().and_then(|()| self.file()).map_err(TryLockError::Error)?;
        lock_bytes(file, self.offset, 1, flags)
            .map(|()| self.is_held.store(true, Ordering::Relaxed))
    }

    fn file(&self) -> io::Result<&File> {
        if let Some(file) = self.file.get() {
            return Ok(file);
        }
        let file = undeletable(&mut private::file()).open(local_data()?.join(FOLDERS_FILE))?;
        Ok(self.file.get_or_init(|| file))
    }
}

impl Drop for Latch {
    fn drop(&mut self) {
        // Windows may take its time over the locks of a handle that is only closed.
        _ = self.unlock();
    }
}

pub fn lock_bytes(file: &File, offset: u64, bytes: u32, flags: u32) -> Result<(), TryLockError> {
    let start = OVERLAPPED_0_0 { Offset: offset as u32, OffsetHigh: (offset >> 32) as u32 };
    let mut start =
        OVERLAPPED { Anonymous: OVERLAPPED_0 { Anonymous: start }, ..Default::default() };
    // SAFETY: the handle is open and synchronous, so `start` is not used after the call.
    match worked(unsafe { LockFileEx(file.as_raw_handle(), flags, 0, bytes, 0, &raw mut start) }) {
        Err(error) if is_error(&error, ERROR_LOCK_VIOLATION) => Err(TryLockError::WouldBlock),
        outcome => outcome.map_err(TryLockError::Error),
    }
}

pub fn unlock_bytes(file: &File, offset: u64, bytes: u32) -> io::Result<()> {
    let [low, high] = [offset as u32, (offset >> 32) as u32];
    // SAFETY: the handle is open.
    worked(unsafe { UnlockFile(file.as_raw_handle(), low, high, bytes, 0) })
}

/// This user's `AppData\Local`. The environment is not asked, since two processes may differ in that.
fn local_data() -> io::Result<PathBuf> {
    let (mut path, flags) = (ptr::null_mut(), KF_FLAG_CREATE.cast_unsigned());
    // SAFETY: on success `path` is a terminated string. It must be freed either way.
    unsafe {
        let outcome =
            SHGetKnownFolderPath(&FOLDERID_LocalAppData, flags, ptr::null_mut(), &raw mut path);
        let found = (outcome == 0).then(|| text_at(path).into());
        CoTaskMemFree(path.cast());
        found.ok_or_else(|| io::Error::from_raw_os_error(outcome))
    }
}
