//! A folder that is held open, so that it can be told from whatever later has its path.

use std::{
    ffi::OsString,
    fs::File,
    io,
    os::windows::{ffi::OsStringExt, fs::OpenOptionsExt, io::AsRawHandle},
    path::{Path, PathBuf},
};

use windows_sys::Win32::{
    Foundation::ERROR_INVALID_FUNCTION,
    Storage::FileSystem::{
        FILE_ADD_FILE, FILE_ADD_SUBDIRECTORY, FILE_FLAG_BACKUP_SEMANTICS,
        GetFinalPathNameByHandleW, VOLUME_NAME_GUID,
    },
};

use super::{
    calls::is_error,
    file::{Latch, undeletable},
    identity::id_of,
};
use crate::identity::FileId;

const LONGEST_PATH: usize = 1 << 15;

/// A folder that is held open. Meanwhile neither it nor any above it can be moved or deleted.
#[derive(Debug)]
pub struct Folder {
    handle: File,
    id: FileId,
    latch: Latch,
}

impl Folder {
    /// Opens the folder that `path` leads to now.
    pub fn open(path: &Path) -> io::Result<Self> {
        let mut options = File::options();
        let handle =
            undeletable(options.read(true).custom_flags(FILE_FLAG_BACKUP_SEMANTICS)).open(path)?;
        let id = id_of(&handle)?;
        Ok(Self { handle, id, latch: Latch::of_folder(id) })
    }

    /// A path that leads to this very folder for as long as this value lives, whatever becomes of a
    /// drive's letter or of a junction on the way. It names the volume itself, so a network's drive has none.
    pub fn pinned_path(&self) -> Option<PathBuf> {
        let mut path = vec![0; LONGEST_PATH];
        let (handle, room) = (self.handle.as_raw_handle(), path.len() as u32);
        // SAFETY: the handle is open, and no more than `room` characters are written.
        let length =
            unsafe { GetFinalPathNameByHandleW(handle, path.as_mut_ptr(), room, VOLUME_NAME_GUID) };
        Some(PathBuf::from(OsString::from_wide(path.get(..length as usize)?)))
            .filter(|it| self.is_at(it))
    }

    /// Whether `path` leads to this folder now. The handle is asked too, since it dies if its volume is closed.
    pub fn is_at(&self, path: &Path) -> bool {
        [id_of(&self.handle), FileId::at(path)].into_iter().all(|it| it.ok() == Some(self.id))
    }

    /// Whether it has been deleted, which it cannot be.
    pub fn is_deleted(&self) -> bool {
        false
    }

    /// What to lock in order to lock the folder. Such a lock needs no room on the disk.
    pub fn lockable(&self) -> &Latch {
        &self.latch
    }
}

/// Opens the folder at `path` only to lock it, as [`Folder::lockable`] would.
pub fn latch(path: &Path) -> io::Result<Latch> {
    FileId::at(path).map(Latch::of_folder)
}

/// Whether a volume is mounted at a folder that would stay behind if it were closed. Here a closed
/// volume takes its drive's letter with it, so nothing can be made beneath it.
pub fn is_mount_point(_path: &Path) -> bool {
    false
}

/// Makes durable which names a folder has. That takes the right to add something to it, and at the top of
/// a drive a user may add only folders.
pub fn sync(folder: &Path) -> io::Result<()> {
    let open = |right| {
        File::options().access_mode(right).custom_flags(FILE_FLAG_BACKUP_SEMANTICS).open(folder)
    };
    match open(FILE_ADD_FILE).or_else(|_| open(FILE_ADD_SUBDIRECTORY))?.sync_all() {
        Err(error) if is_error(&error, ERROR_INVALID_FUNCTION) => {
            Err(io::Error::new(io::ErrorKind::Unsupported, error))
        }
        outcome => outcome,
    }
}
