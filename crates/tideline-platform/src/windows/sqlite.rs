//! Opening a database so that SQLite keeps to the path that it is given. On Windows it resolves no links,
//! and needs only to be told that a [pinned path](crate::folder::Folder::pinned_path) may be long.

use std::path::Path;

use rusqlite::{Connection, OpenFlags};

/// Opens the database at `path`, with SQLite's own locks.
pub fn open(path: &Path, flags: OpenFlags) -> rusqlite::Result<Connection> {
    Connection::open_with_flags_and_vfs(path, flags, c"win32-longpath")
}

/// The same with no lock, for a caller who holds [a better one](crate::file::set_locked).
pub fn open_unlocked(path: &Path, flags: OpenFlags) -> rusqlite::Result<Connection> {
    Connection::open_with_flags_and_vfs(path, flags, c"win32-longpath-none")
}
