//! Reading and writing at an offset, locks, and renaming what others may have open.

use std::{
    fs::{self, File, OpenOptions, TryLockError},
    io,
    os::windows::{
        fs::{FileExt, OpenOptionsExt},
        io::AsRawHandle,
    },
    path::Path,
    thread,
    time::{Duration, Instant},
};

use windows_sys::Win32::{
    Foundation::{ERROR_ACCESS_DENIED, ERROR_SHARING_VIOLATION, GENERIC_READ, GENERIC_WRITE},
    Storage::FileSystem::{
        FILE_FLAG_NO_BUFFERING, FILE_SHARE_DELETE, FILE_SHARE_READ, FILE_SHARE_WRITE,
        LOCKFILE_EXCLUSIVE_LOCK, LOCKFILE_FAIL_IMMEDIATELY, ReOpenFile,
    },
};

pub use super::latch::Latch;
use super::{
    calls::{is_error, owned},
    latch::{lock_bytes, unlock_bytes},
};

/// The offset and length of the bytes that SQLite locks, and in which it keeps no data.
const SQLITES_BYTES: (u64, u32) = (1 << 30, 512);
/// A virus scanner, an indexer or a backup has a file open for far less than this.
const PATIENCE: Duration = Duration::from_secs(5);
const LONGEST_PAUSE: Duration = Duration::from_millis(100);

/// Makes a file into a [`Latch`].
pub fn latch(file: File) -> Latch {
    Latch::of_file(file)
}

/// Has a file kept from being deleted or replaced while it is open.
pub fn undeletable(options: &mut OpenOptions) -> &mut OpenOptions {
    options.share_mode(FILE_SHARE_READ | FILE_SHARE_WRITE)
}

/// Makes a file durable, though this handle may only read it. Windows flushes only by one that may write.
pub fn sync_by_reader(file: &File) -> io::Result<()> {
    open_again(file, GENERIC_WRITE, 0)?.sync_all()
}

/// Renames a file in one step, in place of any that has the name.
pub fn rename(from: &Path, to: &Path) -> io::Result<()> {
    patiently(|| fs::rename(from, to))
}

/// Gives each of two files the other's name, in one step, if the system can. This one cannot.
pub fn exchange(_one: &Path, _other: &Path) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

/// Deletes a file.
pub fn remove(path: &Path) -> io::Result<()> {
    patiently(|| fs::remove_file(path))
}

/// Waits for another program that has a file open, and so keeps it from being deleted.
fn patiently(attempt: impl Fn() -> io::Result<()>) -> io::Result<()> {
    let (began, mut pause) = (Instant::now(), Duration::from_millis(1));
    let is_busy =
        |it: &_| is_error(it, ERROR_SHARING_VIOLATION) || is_error(it, ERROR_ACCESS_DENIED);
    loop {
        match attempt() {
            Err(error) if is_busy(&error) && began.elapsed() < PATIENCE => thread::sleep(pause),
            outcome => return outcome,
        }
        pause = LONGEST_PAUSE.min(2 * pause);
    }
}

/// Fills `bytes` from `offset` on. Threads may do this to one file at once. It moves the file's cursor.
pub fn read_exact_at(file: &File, bytes: &mut [u8], offset: u64) -> io::Result<()> {
    let mut done = 0;
    while done < bytes.len() {
        match file.seek_read(&mut bytes[done..], offset + done as u64)? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            count => done += count,
        }
    }
    Ok(())
}

/// Writes all of `bytes` from `offset` on, likewise.
pub fn write_all_at(file: &File, bytes: &[u8], offset: u64) -> io::Result<()> {
    let mut done = 0;
    while done < bytes.len() {
        match file.seek_write(&bytes[done..], offset + done as u64)? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            count => done += count,
        }
    }
    Ok(())
}

/// Has the system forget its copy of a file, if it can, so that the next read comes from the disk.
/// It does so when a file is opened without buffering.
pub fn evict(file: &File) {
    _ = open_again(file, GENERIC_READ, FILE_FLAG_NO_BUFFERING);
}

fn open_again(file: &File, access: u32, flags: u32) -> io::Result<File> {
    let sharing = FILE_SHARE_READ | FILE_SHARE_WRITE | FILE_SHARE_DELETE;
    // SAFETY: the handle is open, and the result is a new one.
    unsafe { owned(ReOpenFile(file.as_raw_handle(), access, sharing, flags)) }.map(File::from)
}

/// Takes or ends a lock that belongs to this handle, and that keeps out another program's SQLite.
pub fn set_locked(file: &File, is_locked: bool) -> Result<(), TryLockError> {
    let (offset, bytes) = SQLITES_BYTES;
    match is_locked {
        true => {
            lock_bytes(file, offset, bytes, LOCKFILE_EXCLUSIVE_LOCK | LOCKFILE_FAIL_IMMEDIATELY)
        }
        false => unlock_bytes(file, offset, bytes).map_err(TryLockError::Error),
    }
}

/// Windows has no files without a name.
pub fn nameless(_folder: &Path) -> Option<File> {
    None
}

/// Fails, since there is no [nameless] file.
pub fn reopen(_nameless: &File) -> io::Result<File> {
    Err(io::ErrorKind::Unsupported.into())
}

/// Fails likewise.
pub fn name(_nameless: &File, _path: &Path) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}
