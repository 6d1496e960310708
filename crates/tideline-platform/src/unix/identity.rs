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

#[cfg(target_os = "linux")]
pub fn mounting(folder: &Path) -> io::Result<Vec<u8>> {
    use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
    const STATX_MNT_ID_UNIQUE: u32 = 0x4000;
    // Before Linux 6.8 this gives an id that a later mount may have again.
    let wanted = StatxFlags::from_bits_retain(STATX_MNT_ID_UNIQUE);
    let mount = statx(CWD, folder, AtFlags::empty(), wanted)?.stx_mnt_id;
    Ok([std::fs::read("/proc/sys/kernel/random/boot_id")?, mount.to_le_bytes().into()].concat())
}

#[cfg(not(target_os = "linux"))]
pub fn mounting(_: &Path) -> io::Result<Vec<u8>> {
    Ok(Vec::new())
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
