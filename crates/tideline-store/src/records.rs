//! Small named values, each a file of its own, so that reading one opens no database.

use std::{
    fs::{self, File},
    io::Write,
    path::{Path, PathBuf},
};

use crate::{
    cipher::{Cipher, Trailer},
    error::{At, Error},
    files::{self, Durability},
    keyring::Keyring,
};

/// How the names of the records begin that can be read without the key.
pub(crate) const PUBLIC_PREFIX: &str = "public.";

/// The records of a home or of one dossier. Names are lower-case letters, digits, `-` and `_`.
///
/// A write is atomic, so any process may read at any time. Leave writing to the one that holds the
/// home's lock.
#[derive(Clone, Debug)]
pub struct Records {
    pub(crate) directory: PathBuf,
    pub(crate) prefix: String,
    /// Without one, the records can be read by anyone who can read the disk.
    pub(crate) keyring: Option<Keyring>,
}

impl Records {
    /// The value last put under `name`. A damaged one reads as absent.
    pub fn get(&self, name: &str) -> Result<Option<Vec<u8>>, Error> {
        let file_name = self.file_name(name)?;
        let path = self.directory.join(&file_name);
        let Some(bytes) = files::if_present(fs::read(&path)).at(&path)? else { return Ok(None) };
        Ok(self.cipher(&file_name)?.decrypt(bytes))
    }

    /// Whether anything was put under `name`, even if it has been damaged since.
    pub fn contains(&self, name: &str) -> Result<bool, Error> {
        let path = self.directory.join(self.file_name(name)?);
        path.try_exists().at(&path)
    }

    /// Sets `name` to `value`. If this fails, the old value remains.
    pub fn put(&self, name: &str, value: &[u8], durability: Durability) -> Result<(), Error> {
        let file_name = self.file_name(name)?;
        let path = self.directory.join(&file_name);
        files::write(&path, &self.cipher(&file_name)?.encrypt(value).at(&path)?, durability)
    }

    /// Sets `name` to `value` durably, in the room that its last value took if that is enough. So
    /// this can work on a full disk, but a failure or a power cut may leave the record damaged.
    pub fn overwrite(&self, name: &str, value: &[u8]) -> Result<(), Error> {
        let file_name = self.file_name(name)?;
        let path = self.directory.join(&file_name);
        let bytes = self.cipher(&file_name)?.encrypt(value).at(&path)?;
        let length = bytes.len() as u64;
        if !path.metadata().is_ok_and(|file| file.len() >= length) {
            return files::write(&path, &bytes, Durability::Durable);
        }
        let mut file = File::options().write(true).open(&path).at(&path)?;
        file.write_all(&bytes).at(&path)?;
        file.set_len(length).and_then(|()| file.sync_all()).at(&path)
    }

    /// Makes [`Records::contains`] true of `name` durably, though it has no value. This needs no room
    /// on the disk, since it gives up the record `spare` for that if there is one.
    pub fn mark(&self, name: &str, spare: &str) -> Result<(), Error> {
        let path = self.directory.join(self.file_name(name)?);
        let renamed = fs::rename(self.directory.join(self.file_name(spare)?), &path);
        if files::if_present(renamed).at(&path)?.is_none() {
            files::private_file().open(&path).at(&path)?;
        }
        files::sync_parent(&path).at(&path)
    }

    /// What the file system says of the file of `name`.
    pub(crate) fn metadata(&self, name: &str) -> Result<Option<fs::Metadata>, Error> {
        let path = self.directory.join(self.file_name(name)?);
        files::if_present(path.metadata()).at(&path)
    }

    /// Gives a record's file to another name, under which it must then be overwritten. This takes no room.
    pub(crate) fn hand_over(&self, from: &str, to: &str) -> Result<(), Error> {
        let path = self.directory.join(self.file_name(to)?);
        fs::rename(self.directory.join(self.file_name(from)?), &path).at(&path)?;
        files::sync_parent(&path).at(&path)
    }

    /// Forgets `name` durably, whether or not it was set. This works on a full disk.
    pub fn remove(&self, name: &str) -> Result<(), Error> {
        let path = self.directory.join(self.file_name(name)?);
        files::if_present(fs::remove_file(&path)).at(&path)?;
        files::sync_parent(&path).at(&path)
    }

    /// Every name under which something was put.
    pub fn names(&self) -> Result<Vec<String>, Error> {
        let name = |path: &PathBuf| {
            let name = path.file_name()?.to_str()?.strip_prefix(&self.prefix)?;
            name.strip_suffix(".record").filter(|name| !name.contains('.')).map(String::from)
        };
        Ok(files::files_in(&self.directory).at(&self.directory)?.iter().filter_map(name).collect())
    }

    fn cipher(&self, file_name: &str) -> Result<Cipher, Error> {
        let cipher = self.keyring.as_ref().map_or(Ok(Cipher::PUBLIC), Keyring::cipher)?;
        Ok(cipher.for_purpose(file_name.as_bytes()))
    }

    fn file_name(&self, name: &str) -> Result<String, Error> {
        let is_plain = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_');
        if name.is_empty() || !name.bytes().all(is_plain) {
            return Err(Error::BadRecordName(name.to_owned()));
        }
        Ok(format!("{}{name}.record", self.prefix))
    }
}

/// Whether the file at `path` is a record that was encrypted with `cipher`. It gives no answer for
/// any other file, nor for a record that needs no key, is empty or cannot be read.
pub(crate) fn is_under(path: &Path, cipher: &Cipher) -> Option<bool> {
    let name = path.file_name()?.to_str()?;
    let is_private = name.ends_with(".record") && !name.starts_with(PUBLIC_PREFIX);
    let bytes = is_private.then(|| fs::read(path))?.ok().filter(|it| !it.is_empty())?;
    Some(cipher.for_purpose(name.as_bytes()).decrypt(bytes).is_some())
}

/// Whether the file at `path` is one byte away from an empty record that was encrypted with `cipher`.
pub(crate) fn is_spoilt_mark(path: &Path, cipher: &Cipher) -> bool {
    let cipher = cipher.for_purpose(path.file_name().unwrap_or_default().as_encoded_bytes());
    let Some(bytes) = fs::read(path).ok().filter(|it| it.len() == size_of::<Trailer>()) else {
        return false;
    };
    let opens_with = |place: usize, byte: u8| {
        let mut mended = bytes.clone();
        mended[place] = byte;
        cipher.decrypt(mended).is_some()
    };
    (0..bytes.len()).any(|place| (0..=u8::MAX).any(|byte| opens_with(place, byte)))
}
