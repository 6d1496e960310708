//! Files and folders that only their owner may use.

use std::{
    fs::{self, DirBuilder, File, OpenOptions, Permissions},
    io,
    os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt},
    path::Path,
};

/// Opens a file to read and write, and makes it for this user only if it is absent.
pub fn file() -> OpenOptions {
    let mut options = OpenOptions::new();
    options.read(true).write(true).create(true).mode(0o600);
    options
}

/// Makes a file that has to be new. It is for this user only, or else for whoever is usual there.
pub fn create_new(path: &Path, is_private: bool) -> io::Result<File> {
    let made = file().create_new(true).mode(if is_private { 0o600 } else { 0o666 }).open(path)?;
    #[cfg(target_os = "macos")]
    if is_private {
        super::macos::clear_access_list(path)?;
    }
    Ok(made)
}

/// Gives a file the permissions that `model` has.
pub fn copy_permissions(model: &Path, file: &Path) -> io::Result<()> {
    fs::set_permissions(file, model.metadata()?.permissions())
}

/// Makes a folder for this user only, unless it exists.
pub fn make_folder(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}

/// Closes a folder to other users.
pub fn close_folder(path: &Path) -> io::Result<()> {
    #[cfg(target_os = "macos")]
    super::macos::clear_access_list(path)?;
    fs::set_permissions(path, Permissions::from_mode(0o700))
}

/// Whether other users have any right to it.
pub fn is_open_to_others(path: &Path) -> io::Result<bool> {
    #[cfg(target_os = "macos")]
    if super::macos::has_allowing_entry(path) {
        return Ok(true);
    }
    Ok(path.metadata()?.permissions().mode() & 0o077 != 0)
}

/// The user to whom a file belongs.
#[derive(PartialEq, Eq)]
pub struct Owner(u32);

impl Owner {
    /// That of the file at `path`.
    pub fn of(path: &Path) -> io::Result<Self> {
        Ok(Self(path.metadata()?.uid()))
    }

    /// Whether that is the user who runs this process.
    pub fn is_us(&self) -> bool {
        self.0 == rustix::process::geteuid().as_raw()
    }
}
