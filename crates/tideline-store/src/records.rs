//! Small named values, each a file of its own, so that reading one opens no database.

use std::{fs, path::PathBuf};

use crate::{
    error::{At, Error},
    files::{self, Durability},
};

/// The records of a home or of one dossier. Names are lower-case letters, digits, `-` and `_`.
///
/// A write is atomic, so any process may read at any time. Leave writing to the one that holds the
/// home's lock.
#[derive(Clone, Debug)]
pub struct Records {
    pub(crate) directory: PathBuf,
    pub(crate) prefix: String,
}

impl Records {
    /// The value last put under `name`. A damaged one reads as absent.
    pub fn get(&self, name: &str) -> Result<Option<Vec<u8>>, Error> {
        let file_name = self.file_name(name)?;
        files::read_checked(&self.directory.join(&file_name), &file_name)
    }

    /// Whether anything was put under `name`, even if it has been damaged since.
    pub fn contains(&self, name: &str) -> Result<bool, Error> {
        let path = self.directory.join(self.file_name(name)?);
        path.try_exists().at(&path)
    }

    /// Sets `name` to `value`. If this fails, the old value remains.
    pub fn put(&self, name: &str, value: &[u8], durability: Durability) -> Result<(), Error> {
        let file_name = self.file_name(name)?;
        files::write_checked(&self.directory.join(&file_name), &file_name, value, durability)
    }

    /// Forgets `name` durably, whether or not it was set. This works on a full disk.
    pub fn remove(&self, name: &str) -> Result<(), Error> {
        let path = self.directory.join(self.file_name(name)?);
        files::if_present(fs::remove_file(&path)).at(&path)?;
        files::sync_parent(&path).at(&path)
    }

    fn file_name(&self, name: &str) -> Result<String, Error> {
        let is_plain = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_');
        if name.is_empty() || !name.bytes().all(is_plain) {
            return Err(Error::BadRecordName(name.to_owned()));
        }
        Ok(format!("{}{name}.record", self.prefix))
    }
}
