//! A file is known by its inode, and a change to it by the `ctime`.

use std::{
    fs::{File, Metadata},
    io,
    os::unix::fs::MetadataExt,
    path::Path,
};

use crate::identity::{FileId, Status};

pub fn id_at(path: &Path) -> io::Result<FileId> {
    status_at(path).map(|it| it.id)
}

pub fn status_at(path: &Path) -> io::Result<Status> {
    path.metadata().map(status)
}

pub fn status_of(file: &File) -> io::Result<Status> {
    file.metadata().map(status)
}

fn status(file: Metadata) -> Status {
    let (number, changed_at) = (file.ino().into(), [file.ctime(), file.ctime_nsec()]);
    Status {
        id: FileId { device: file.dev(), number },
        bytes: file.len(),
        name_count: file.nlink(),
        number,
        is_number_reused: true,
        made_at: file.created().ok(),
        written_at: [file.mtime(), file.mtime_nsec()],
        changed_at,
        change_mark: changed_at,
    }
}
