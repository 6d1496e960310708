//! A file is known by its id, and a change to it by the volume's journal.
//!
//! Times will not do. Any program may set all four, a copy keeps the change time, and a file that takes
//! the name of one that has just gone inherits its time of creation. But an id on NTFS or ReFS has a
//! count that rises when its place is used again, and the journal's sequence number cannot be set.

use std::{
    fs::File,
    io, mem,
    os::windows::{fs::OpenOptionsExt, io::AsRawHandle},
    path::Path,
    ptr,
};

use windows_sys::Win32::{
    Storage::FileSystem::{
        BY_HANDLE_FILE_INFORMATION, FILE_BASIC_INFO, FILE_FLAG_BACKUP_SEMANTICS, FILE_ID_INFO,
        FILE_INFO_BY_HANDLE_CLASS, FILE_READ_ATTRIBUTES, FileBasicInfo, FileIdInfo,
        GetFileInformationByHandle, GetFileInformationByHandleEx,
    },
    System::{
        IO::DeviceIoControl,
        Ioctl::{FSCTL_READ_FILE_USN_DATA, USN_RECORD_V2, USN_RECORD_V3},
    },
};

use super::calls::worked;
use crate::identity::{FileId, Status};

const TICKS_A_SECOND: i64 = 10_000_000;
/// From 1601 to 1970.
const EPOCH_SECONDS: i64 = 11_644_473_600;

pub fn id_at(path: &Path) -> io::Result<FileId> {
    id_of(&open(path)?)
}

pub fn id_of(file: &File) -> io::Result<FileId> {
    unique_id(file).or_else(|_| Ok(passing_id(&summary(file)?)))
}

pub fn status_at(path: &Path) -> io::Result<Status> {
    status_of(&open(path)?)
}

pub fn status_of(file: &File) -> io::Result<Status> {
    let (summary, unique_id) = (summary(file)?, unique_id(file).ok());
    let id = unique_id.unwrap_or_else(|| passing_id(&summary));
    let times: FILE_BASIC_INFO = information(file, FileBasicInfo)?;
    let (metadata, changed) = (file.metadata()?, times.ChangeTime.max(times.CreationTime));
    Ok(Status {
        id,
        bytes: metadata.len(),
        name_count: summary.nNumberOfLinks.into(),
        // Two new volumes give out the same ids in the same order.
        number: id.number ^ u128::from(id.device) << 64,
        is_number_reused: unique_id.is_none(),
        made_at: metadata.created().ok(),
        written_at: unix_time(times.LastWriteTime),
        changed_at: unix_time(changed),
        change_mark: [journal_position(file).unwrap_or(0), changed],
    })
}

pub fn mounting(_: &Path) -> io::Result<Vec<u8>> {
    Ok(Vec::new())
}

/// This gets in the way of nobody else who has it open.
fn open(path: &Path) -> io::Result<File> {
    File::options()
        .access_mode(FILE_READ_ATTRIBUTES)
        .custom_flags(FILE_FLAG_BACKUP_SEMANTICS)
        .open(path)
}

/// FAT has no such ids.
fn unique_id(file: &File) -> io::Result<FileId> {
    let id: FILE_ID_INFO = information(file, FileIdInfo)?;
    Ok(FileId { device: id.VolumeSerialNumber, number: u128::from_le_bytes(id.FileId.Identifier) })
}

fn passing_id(file: &BY_HANDLE_FILE_INFORMATION) -> FileId {
    let number = u128::from(file.nFileIndexHigh) << 32 | u128::from(file.nFileIndexLow);
    FileId { device: file.dwVolumeSerialNumber.into(), number }
}

fn summary(file: &File) -> io::Result<BY_HANDLE_FILE_INFORMATION> {
    let mut summary = BY_HANDLE_FILE_INFORMATION::default();
    // SAFETY: the handle is open, and the structure is the one that the call fills.
    worked(unsafe { GetFileInformationByHandle(file.as_raw_handle(), &raw mut summary) })?;
    Ok(summary)
}

/// `T` is the structure of plain numbers that goes with `class`.
fn information<T: Default>(file: &File, class: FILE_INFO_BY_HANDLE_CLASS) -> io::Result<T> {
    let mut value = T::default();
    let (place, bytes) = ((&raw mut value).cast(), size_of::<T>() as u32);
    // SAFETY: the handle is open, and no more than `bytes` are written.
    worked(unsafe { GetFileInformationByHandleEx(file.as_raw_handle(), class, place, bytes) })?;
    Ok(value)
}

/// Where the file's last change is in its volume's journal, if the volume has one. The system's own does.
fn journal_position(file: &File) -> Option<i64> {
    // There is room for a record with the longest name.
    let (mut record, mut length) = ([0_i64; 128], 0);
    // SAFETY: the handle is open and synchronous, and no more than the record's size is written.
    let outcome = unsafe {
        DeviceIoControl(
            file.as_raw_handle(),
            FSCTL_READ_FILE_USN_DATA,
            ptr::null(),
            0,
            record.as_mut_ptr().cast(),
            size_of_val(&record) as u32,
            &raw mut length,
            ptr::null_mut(),
        )
    };
    worked(outcome).ok()?;
    let offset = match (record[0] >> 32) as u16 {
        2 => mem::offset_of!(USN_RECORD_V2, Usn),
        3 => mem::offset_of!(USN_RECORD_V3, Usn),
        _ => return None,
    };
    Some(record[offset / size_of::<i64>()])
}

fn unix_time(ticks: i64) -> [i64; 2] {
    [ticks / TICKS_A_SECOND - EPOCH_SECONDS, ticks % TICKS_A_SECOND * 100]
}
