//! The version of a home's format, and the refusal of any other.
//!
//! The version is the name of an empty file, `format-N`, so no damage to a file's contents can make
//! a home pass for another version. Homes of version 1 have no such file.

use std::{cmp::Ordering, fs, path::Path};

use crate::{
    error::{At, Error},
    files,
};

/// The version of everything in a home: its layout, its logs, and the operations in them.
pub const FORMAT_VERSION: u32 = 3;

const MARKER_PREFIX: &str = "format-";

/// Fails unless `version`, which the home or log at `path` declares, is this program's.
pub(crate) fn require_current(path: &Path, version: u32) -> Result<(), Error> {
    match version.cmp(&FORMAT_VERSION) {
        Ordering::Less => Err(Error::OlderFormat { path: path.to_owned(), version }),
        Ordering::Equal => Ok(()),
        Ordering::Greater => Err(Error::NewerFormat { path: path.to_owned(), version }),
    }
}

/// The version that the folder `home` declares, if it exists and declares one.
pub(crate) fn declared(home: &Path) -> Result<Option<u32>, Error> {
    let mut highest = None;
    for entry in files::if_present(fs::read_dir(home)).at(home)?.into_iter().flatten() {
        let name = entry.at(home)?.file_name();
        let digits = name.to_str().and_then(|name| name.strip_prefix(MARKER_PREFIX));
        highest = highest.max(digits.and_then(|digits| digits.parse().ok()));
    }
    Ok(highest)
}

/// Durably marks the folder `home` as being of this program's version.
pub(crate) fn declare(home: &Path) -> Result<(), Error> {
    let marker = home.join(format!("{MARKER_PREFIX}{FORMAT_VERSION}"));
    files::private_file().open(&marker).and_then(|_| files::sync_parent(&marker)).at(home)
}
