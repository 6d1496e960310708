//! The version of a home's format, the upgrade of earlier ones, and the refusal of any other.
//!
//! The version is the name of an empty file, `format-N`, so no damage to a file's contents can make
//! a home pass for another version. Homes of version 1 have no such file, and others may have lost it,
//! so without it the logs are asked.

use std::{
    fs,
    path::{Path, PathBuf},
};

use crate::{
    error::{At, Error},
    files, log,
};

/// The version of everything in a home: its layout, its logs, and the operations in them.
pub const FORMAT_VERSION: u32 = 8;
/// The earliest version that is still read. Each later one only adds to it, so an upgrade rewrites
/// nothing, and no crash can leave it half done.
const OLDEST_READABLE_VERSION: u32 = 3;

const MARKER_PREFIX: &str = "format-";

/// Fails unless this program reads `version`, which the home or log at `path` declares.
pub(crate) fn require_readable(path: &Path, version: u32) -> Result<(), Error> {
    match version {
        OLDEST_READABLE_VERSION..=FORMAT_VERSION => Ok(()),
        ..OLDEST_READABLE_VERSION => Err(Error::OlderFormat { path: path.to_owned(), version }),
        _ => Err(Error::NewerFormat { path: path.to_owned(), version }),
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

/// The latest version that any log in the folder `logs` declares.
pub(crate) fn of_logs(logs: &Path) -> Option<u32> {
    files::files_in(logs).ok()?.iter().filter_map(|path| log::version_of(path)).max()
}

/// Durably marks the folder `home` as being of this program's version.
pub(crate) fn declare(home: &Path) -> Result<(), Error> {
    let marker = marker(home, FORMAT_VERSION);
    files::private_file().open(&marker).and_then(|_| files::sync_parent(&marker)).at(home)
}

/// Raises the version of a readable home, so that the program which made it refuses it from now on.
/// The caller must hold the home's lock, or that program might still be running.
pub(crate) fn upgrade(home: &Path) -> Result<(), Error> {
    let Some(version) = declared(home)?.filter(|&version| version != FORMAT_VERSION) else {
        return Ok(());
    };
    // A newer program may have upgraded it while this one waited for the lock.
    require_readable(home, version)?;
    let current = marker(home, FORMAT_VERSION);
    fs::rename(marker(home, version), &current).and_then(|()| files::sync_parent(&current)).at(home)
}

fn marker(home: &Path, version: u32) -> PathBuf {
    home.join(format!("{MARKER_PREFIX}{version}"))
}
