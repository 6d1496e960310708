//! A folder that is held open, so that it can be told from whatever later has its path.

use std::{
    fs::File,
    io,
    path::{Path, PathBuf},
};

use super::file::{self, Latch};
use crate::identity::{FileId, Status};

/// A folder that is held open. No other can get its [`FileId`] meanwhile.
#[derive(Debug)]
pub struct Folder {
    handle: File,
    id: FileId,
}

impl Folder {
    /// Opens the folder that `path` leads to now.
    pub fn open(path: &Path) -> io::Result<Self> {
        let handle = File::open(path)?;
        Ok(Self { id: Status::of(&handle)?.id, handle })
    }

    /// A path that leads to this very folder for as long as this value lives, even if the folder is
    /// moved, unmounted or covered by a mount. It means nothing to another process. Linux has one.
    pub fn pinned_path(&self) -> Option<PathBuf> {
        Some(file::path_of(&self.handle)).filter(|it| cfg!(target_os = "linux") && self.is_at(it))
    }

    /// Whether `path` leads to this folder now.
    pub fn is_at(&self, path: &Path) -> bool {
        FileId::at(path).is_ok_and(|it| it == self.id)
    }

    /// Whether it has been deleted, and so can never come back.
    pub fn is_deleted(&self) -> bool {
        Status::of(&self.handle).is_ok_and(|it| it.name_count == 0)
    }

    /// What to lock in order to lock the folder. Such a lock needs no room on the disk.
    pub fn lockable(&self) -> &Latch {
        &self.handle
    }
}

/// Opens the folder at `path` only to lock it, as [`Folder::lockable`] would.
pub fn latch(path: &Path) -> io::Result<Latch> {
    File::open(path)
}

/// Whether a volume is mounted at the folder that `path` leads to.
pub fn is_mount_point(path: &Path) -> bool {
    #[cfg(target_os = "linux")]
    {
        use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};
        // A bind mount has its parent's device.
        let found = statx(CWD, path, AtFlags::empty(), StatxFlags::empty());
        if found.is_ok_and(|it| it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT)) {
            return true;
        }
    }
    let device =
        |path: &Path| path.metadata().ok().map(|it| std::os::unix::fs::MetadataExt::dev(&it));
    device(path).zip(device(&path.join(".."))).is_some_and(|(own, parents)| own != parents)
}

/// Makes durable which names a folder has.
pub fn sync(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn a_pinned_path_and_a_database_on_it_follow_a_folder_that_another_replaces() -> io::Result<()>
    {
        let root = tempfile::tempdir()?;
        let [path, moved] = ["home", "moved"].map(|it| root.path().join(it));
        fs::create_dir(&path)?;
        let folder = Folder::open(&path)?;
        let pinned = folder.pinned_path().ok_or(io::ErrorKind::Unsupported)?;
        let database = crate::sqlite::open(&pinned.join("db"), Default::default());
        fs::rename(&path, &moved).and_then(|()| fs::create_dir(&path))?;

        let written = database.and_then(|it| {
            it.execute_batch("PRAGMA journal_mode = WAL; CREATE TABLE t (a)").map(|()| it)
        });
        let _open = written.map_err(io::Error::other)?;
        assert!(moved.join("db-wal").exists() && fs::read_dir(&path)?.next().is_none());
        assert!(folder.is_at(&moved) && !folder.is_at(&path) && !folder.is_deleted());
        Ok(())
    }
}
