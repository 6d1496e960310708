//! Reading and writing at an offset, locks, and files with no name.

use std::{
    fs::{self, File, OpenOptions, TryLockError},
    io,
    os::{fd::AsRawFd, unix::fs::FileExt},
    path::{Path, PathBuf},
};

use rustix::fs::{AtFlags, CWD, linkat};

/// Something to lock, which keeps nobody from reading or writing. A lock ends with its process.
pub type Latch = File;

/// Makes a file into that.
pub fn latch(file: File) -> Latch {
    file
}

/// Has a file kept from being deleted or replaced while it is open, if the system can. This one cannot.
pub fn undeletable(options: &mut OpenOptions) -> &mut OpenOptions {
    options
}

/// Makes a file durable, though this handle may only read it.
pub fn sync_by_reader(file: &File) -> io::Result<()> {
    file.sync_all()
}

/// Renames a file in one step, in place of any that has the name.
pub fn rename(from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(from, to)
}

/// Gives each of two files the other's name, in one step. FAT and most network drives cannot.
pub fn exchange(one: &Path, other: &Path) -> io::Result<()> {
    #[cfg(any(target_os = "linux", target_os = "macos"))]
    {
        use rustix::fs::{RenameFlags, renameat_with};
        Ok(renameat_with(CWD, one, CWD, other, RenameFlags::EXCHANGE)?)
    }
    #[cfg(not(any(target_os = "linux", target_os = "macos")))]
    {
        let _ = (one, other);
        Err(io::ErrorKind::Unsupported.into())
    }
}

/// Deletes a file.
pub fn remove(path: &Path) -> io::Result<()> {
    fs::remove_file(path)
}

/// Fills `bytes` from `offset` on. Threads may do this to one file at once.
pub fn read_exact_at(file: &File, bytes: &mut [u8], offset: u64) -> io::Result<()> {
    file.read_exact_at(bytes, offset)
}

/// Writes all of `bytes` from `offset` on, likewise.
pub fn write_all_at(file: &File, bytes: &[u8], offset: u64) -> io::Result<()> {
    file.write_all_at(bytes, offset)
}

/// Has the system forget its copy of a file, if it can, so that the next read comes from the disk.
pub fn evict(file: &File) {
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
    #[cfg(target_os = "macos")]
    super::macos::evict(file);
    #[cfg(not(any(target_os = "linux", target_os = "macos")))]
    let _ = file;
}

/// Takes or ends a lock that belongs to this handle, and that keeps out another program's SQLite.
/// On Linux, POSIX locks take no notice of `flock`, so it is a lock on the open file description.
#[cfg(target_os = "linux")]
pub fn set_locked(file: &File, is_locked: bool) -> Result<(), TryLockError> {
    use nix::{errno::Errno, fcntl};

    let l_type = if is_locked { libc::F_WRLCK } else { libc::F_UNLCK } as libc::c_short;
    let whole_file = libc::flock { l_type, l_whence: 0, l_start: 0, l_len: 0, l_pid: 0 };
    match fcntl::fcntl(file, fcntl::F_OFD_SETLK(&whole_file)) {
        Ok(_) => Ok(()),
        Err(Errno::EAGAIN | Errno::EACCES) => Err(TryLockError::WouldBlock),
        Err(error) => Err(TryLockError::Error(error.into())),
    }
}

/// Takes or ends a lock that belongs to this handle, and that keeps out another program's SQLite.
/// On macOS and the BSDs, `flock` and POSIX locks are kept in one table.
#[cfg(not(target_os = "linux"))]
pub fn set_locked(file: &File, is_locked: bool) -> Result<(), TryLockError> {
    if is_locked { file.try_lock() } else { file.unlock().map_err(TryLockError::Error) }
}

/// Makes a private file in `folder` that vanishes with this process, unless it is [named](name).
/// FAT and most network drives have no such files.
pub fn nameless(folder: &Path) -> Option<File> {
    #[cfg(target_os = "linux")]
    {
        use std::os::unix::fs::OpenOptionsExt;
        let made = super::private::file().create(false).custom_flags(libc::O_TMPFILE).open(folder);
        made.ok().filter(|file| path_of(file).exists())
    }
    #[cfg(not(target_os = "linux"))]
    {
        let _ = folder;
        None
    }
}

/// Opens a [nameless] file again, to read it from its start.
pub fn reopen(nameless: &File) -> io::Result<File> {
    File::open(path_of(nameless))
}

/// Gives a [nameless] file a name that nothing has yet.
pub fn name(nameless: &File, path: &Path) -> io::Result<()> {
    Ok(linkat(CWD, path_of(nameless), CWD, path, AtFlags::SYMLINK_FOLLOW)?)
}

/// The path by which a process on Linux reaches a file that it has open.
pub(super) fn path_of(file: &File) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}
