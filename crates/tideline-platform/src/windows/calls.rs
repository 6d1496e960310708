//! The conventions of Windows' functions.

use std::{
    ffi::{OsStr, OsString},
    io,
    os::windows::{
        ffi::{OsStrExt, OsStringExt},
        io::{FromRawHandle, OwnedHandle},
    },
    path::{self, Component, Path, Prefix},
    slice,
};

use windows_sys::{
    Win32::Foundation::{HANDLE, INVALID_HANDLE_VALUE},
    core::BOOL,
};

/// The outcome of a function that returns whether it worked.
pub fn worked(outcome: BOOL) -> io::Result<()> {
    if outcome == 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

/// That of one which returns its error.
pub fn no_error(code: u32) -> io::Result<()> {
    if code == 0 { Ok(()) } else { Err(io::Error::from_raw_os_error(code.cast_signed())) }
}

pub fn is_error(error: &io::Error, code: u32) -> bool {
    error.raw_os_error() == Some(code.cast_signed())
}

/// That of one which returns a handle.
///
/// # Safety
/// Nothing else may close the handle.
pub unsafe fn owned(handle: HANDLE) -> io::Result<OwnedHandle> {
    worked((!handle.is_null() && handle != INVALID_HANDLE_VALUE).into())?;
    // SAFETY: it is open, and the caller's.
    Ok(unsafe { OwnedHandle::from_raw_handle(handle) })
}

pub fn wide(text: impl AsRef<OsStr>) -> Vec<u16> {
    text.as_ref().encode_wide().chain([0]).collect()
}

/// A path in the form that may be longer than 260 characters.
pub fn wide_path(path: &Path) -> io::Result<Vec<u16>> {
    let path = path::absolute(path)?;
    let (start, skipped) = match path.components().next() {
        Some(Component::Prefix(it)) if matches!(it.kind(), Prefix::Disk(_)) => (r"\\?\", 0),
        Some(Component::Prefix(it)) if matches!(it.kind(), Prefix::UNC(..)) => (r"\\?\UNC", 1),
        _ => ("", 0),
    };
    Ok(start.encode_utf16().chain(wide(path).into_iter().skip(skipped)).collect())
}

/// Copies a string that Windows has made.
///
/// # Safety
/// It must end with a zero.
pub unsafe fn text_at(start: *const u16) -> OsString {
    // SAFETY: nothing is read beyond the zero.
    unsafe {
        let length = (0..).take_while(|&it| *start.add(it) != 0).count();
        OsString::from_wide(slice::from_raw_parts(start, length))
    }
}
