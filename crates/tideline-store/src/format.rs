//! The version of a home's format, the upgrade of earlier ones, and the refusal of any other.
//!
//! The version is the name of an empty file, `format-N`, so no damage to a file's contents can make
//! a home pass for another version. Homes of version 1 have no such file, and others may have lost it,
//! so without it the logs are asked.

use std::path::Path;

use crate::{
    HomePath,
    error::{At, Error},
    log,
};

/// The version of everything in a home: its layout, its logs, and the operations in them.
pub const FORMAT_VERSION: u32 = 9;
/// The earliest version that is still read. Each later one only adds to it, so an upgrade rewrites
/// nothing, and no crash can leave it half done.
const OLDEST_READABLE_VERSION: u32 = 3;

const MARKER_PREFIX: &str = "format-";

/// Fails unless this program reads `version`, which the home or log at `path` declares.
pub(crate) fn require_readable(path: &HomePath, version: u32) -> Result<(), Error> {
    match version {
        OLDEST_READABLE_VERSION..=FORMAT_VERSION => Ok(()),
        ..OLDEST_READABLE_VERSION => Err(Error::OlderFormat { path: path.shown(), version }),
        _ => Err(Error::NewerFormat { path: path.shown(), version }),
    }
}

/// The version that the folder `home` declares, if it declares one.
pub(crate) fn declared(home: &HomePath) -> Result<Option<u32>, Error> {
    let version = |it: &HomePath| it.name().to_str()?.strip_prefix(MARKER_PREFIX)?.parse().ok();
    Ok(home.list().at(home)?.iter().filter_map(version).max())
}

/// Whether `folder` is marked as a home, of any version.
pub fn is_home(folder: &Path) -> bool {
    HomePath::of_folder(folder).is_ok_and(|it| matches!(declared(&it), Ok(Some(_))))
}

/// The latest version that any log in the folder `logs` declares.
pub(crate) fn of_logs(logs: &HomePath) -> Option<u32> {
    logs.list().ok()?.iter().filter_map(log::version_of).max()
}

/// Durably marks the folder `home` as being of this program's version.
pub(crate) fn declare(home: &HomePath) -> Result<(), Error> {
    let marker = marker(home, FORMAT_VERSION);
    marker.create().and_then(|_| marker.sync_parent()).at(home)
}

/// Raises the version of a readable home, so that the program which made it refuses it from now on.
/// The caller must hold the home's lock, or that program might still be running.
pub(crate) fn upgrade(home: &HomePath) -> Result<(), Error> {
    let Some(version) = declared(home)?.filter(|&version| version != FORMAT_VERSION) else {
        return Ok(());
    };
    // A newer program may have upgraded it while this one waited for the lock.
    require_readable(home, version)?;
    let current = marker(home, FORMAT_VERSION);
    marker(home, version).rename(&current).and_then(|()| current.sync_parent()).at(home)
}

fn marker(home: &HomePath, version: u32) -> HomePath {
    home.join(format!("{MARKER_PREFIX}{version}"))
}
