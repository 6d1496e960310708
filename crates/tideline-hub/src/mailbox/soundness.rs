//! Finding the damage that SQLite passes over, and that would hide parcels or stop posts for good.
//!
//! Laptops check the parcels themselves. These checks fail as SQLite's own do, so the file is thrown away.

use std::{fs::File, io::Read, path::Path};

use rusqlite::{Connection, Error, Result, ffi};
use tideline_core::Key;
use tideline_mailbox::wire::Audience;

use super::part::Part;

/// The byte of SQLite's header that says which versions may write the file. It is 1 or 2.
const WRITE_VERSION_AT: usize = 18;

/// Checks that a file does not call itself read-only. No connection may be open, or it would lose its locks.
pub(super) fn check_header(path: &Path) -> Result<()> {
    let mut header = [0; WRITE_VERSION_AT + 1];
    let read = File::open(path).and_then(|mut file| file.read_exact(&mut header));
    require(read.is_err() || header[WRITE_VERSION_AT] <= 2)
}

/// Checks that the parcel key in this row is wrapped for the very people whose hash it has.
pub(super) fn check_key(database: &Connection, key: i64) -> Result<()> {
    let mut wraps = database.prepare_cached("SELECT recipient FROM wraps WHERE key = ?")?;
    let recipients =
        wraps.query_map([key], |row| row.get(0).map(Key))?.collect::<Result<Vec<_>>>()?;
    let mut find = database.prepare_cached("SELECT 1 FROM keys WHERE row = ? AND audience = ?")?;
    require(find.exists((key, Audience::new(recipients).id()))?)
}

/// Checks a part of the keys, and with the last, that the tables by which parcels are found agree with their indexes.
pub(super) fn check(database: &Connection, part: Part) -> Result<()> {
    for table in ["mailboxes", "timelines", "keys"].into_iter().filter(|_| part.is_last()) {
        let check = format!("PRAGMA integrity_check({table})");
        require(database.query_row(&check, [], |row| row.get::<_, String>(0))? == "ok")?;
    }
    let mut keys = database.prepare_cached("SELECT row FROM keys WHERE row BETWEEN ? AND ?")?;
    let keys = keys.query_map(part.rows(database, "keys")?, |row| row.get(0))?;
    keys.into_iter().try_for_each(|key| check_key(database, key?))
}

fn require(is_sound: bool) -> Result<()> {
    is_sound.then_some(()).ok_or(Error::SqliteFailure(ffi::Error::new(ffi::SQLITE_CORRUPT), None))
}
