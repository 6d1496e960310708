//! Opening a database so that SQLite keeps to the path that it is given.
//!
//! Left alone, SQLite resolves every link in a path, and opens the file and its side files by the result.
//! That would undo a [pinned path](crate::folder::Folder::pinned_path). So it is given copies of its own
//! drivers that lack this one step.
#![allow(unsafe_code, reason = "SQLite takes a driver only as a table of C functions")]

use std::{
    ffi::{CStr, c_char, c_int},
    path::Path,
    ptr,
    sync::Once,
};

use rusqlite::{Connection, OpenFlags, ffi};

/// One of SQLite's drivers, and the name of our copy.
type Driver = [&'static CStr; 2];

const LOCKING: Driver = [c"unix", c"tideline"];
const UNLOCKED: Driver = [c"unix-none", c"tideline-none"];

/// Opens the database at `path`, with SQLite's own locks.
pub fn open(path: &Path, flags: OpenFlags) -> rusqlite::Result<Connection> {
    open_by(LOCKING, path, flags)
}

/// The same with no lock, for a caller who holds [a better one](crate::file::set_locked).
pub fn open_unlocked(path: &Path, flags: OpenFlags) -> rusqlite::Result<Connection> {
    open_by(UNLOCKED, path, flags)
}

fn open_by([own, copy]: Driver, path: &Path, flags: OpenFlags) -> rusqlite::Result<Connection> {
    static REGISTERED: Once = Once::new();
    REGISTERED.call_once(|| [LOCKING, UNLOCKED].into_iter().for_each(register));
    // SQLite refuses a file that is itself a link, unless it has resolved that.
    let is_kept = path.is_absolute() && !path.is_symlink();
    Connection::open_with_flags_and_vfs(path, flags, if is_kept { copy } else { own })
}

/// If this fails, SQLite says at each opening that there is no such driver.
fn register([own, copy]: Driver) {
    // SAFETY: SQLite's own drivers are static. The copy and its name are never freed.
    unsafe {
        let Some(&driver) = ffi::sqlite3_vfs_find(own.as_ptr()).as_ref() else { return };
        let driver = ffi::sqlite3_vfs {
            zName: copy.as_ptr(),
            pNext: ptr::null_mut(),
            xFullPathname: Some(keep_path),
            ..driver
        };
        ffi::sqlite3_vfs_register(Box::into_raw(Box::new(driver)), 0);
    }
}

unsafe extern "C" fn keep_path(
    _driver: *mut ffi::sqlite3_vfs,
    path: *const c_char,
    room_bytes: c_int,
    full_path: *mut c_char,
) -> c_int {
    // SAFETY: SQLite passes a terminated string, and another buffer of `room_bytes`.
    unsafe {
        let bytes = CStr::from_ptr(path).count_bytes() + 1;
        if bytes > usize::try_from(room_bytes).unwrap_or(0) {
            return ffi::SQLITE_CANTOPEN;
        }
        ptr::copy_nonoverlapping(path, full_path, bytes);
    }
    ffi::SQLITE_OK
}
