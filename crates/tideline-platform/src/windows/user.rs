//! Users, as the text of their security identifiers.

use std::{io, os::windows::io::AsRawHandle, ptr};

use windows_sys::Win32::{
    Foundation::{HANDLE, LocalFree},
    Security::{
        Authorization::ConvertSidToStringSidW, GetTokenInformation, PSID, TOKEN_QUERY, TOKEN_USER,
        TokenUser,
    },
    System::Threading::{GetCurrentProcess, OpenProcessToken},
};

use super::calls::{owned, text_at, worked};

pub const SYSTEM: &str = "S-1-5-18";
pub const ADMINISTRATORS: &str = "S-1-5-32-544";
pub const EVERYONE: &str = "S-1-1-0";
/// Whoever makes a file in a folder.
pub const CREATOR: &str = "S-1-3-0";

/// The user who runs this process.
pub fn own() -> io::Result<String> {
    // SAFETY: this handle is a constant, and is always open.
    unsafe { of_process(GetCurrentProcess()) }
}

/// The user who runs a process.
///
/// # Safety
/// The handle must be open.
pub unsafe fn of_process(process: HANDLE) -> io::Result<String> {
    // There is room for the longest identifier after the structure.
    let (mut token, mut user, mut length) = (ptr::null_mut(), [0_u64; 16], 0);
    // SAFETY: the token is a new handle. On success the buffer begins with a `TOKEN_USER` that points within it.
    unsafe {
        worked(OpenProcessToken(process, TOKEN_QUERY, &raw mut token))?;
        let (token, room) = (owned(token)?, size_of_val(&user) as u32);
        let place = user.as_mut_ptr().cast();
        worked(GetTokenInformation(
            token.as_raw_handle(),
            TokenUser,
            place,
            room,
            &raw mut length,
        ))?;
        named((*place.cast::<TOKEN_USER>()).User.Sid)
    }
}

/// The text of an identifier.
///
/// # Safety
/// It must be a whole one.
pub unsafe fn named(identifier: PSID) -> io::Result<String> {
    let mut text = ptr::null_mut();
    // SAFETY: on success `text` is a terminated string, which is ours to free.
    unsafe {
        worked(ConvertSidToStringSidW(identifier, &raw mut text))?;
        let name = text_at(text).to_string_lossy().into_owned();
        LocalFree(text.cast());
        Ok(name)
    }
}
