//! Small named values, each a file of its own, so that reading one opens no database.

mod large;
pub mod list;
mod record;

use std::{
    collections::BTreeSet,
    fs::File,
    io::{self, Write},
    thread,
};

use minicbor::{Decode, Encode};
use tideline_platform::identity::Status;

pub use self::{large::LargeValue, record::Record};
use crate::{
    HomePath,
    cipher::{Cipher, Trailer},
    error::{At, Error},
    files::{self, Draft, Durability},
    keyring::Keyring,
};

/// How the names of the records begin that can be read without the key.
pub(crate) const PUBLIC_PREFIX: &str = "public.";

/// What there is of a record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Found {
    /// It was never put, or has been removed.
    Absent,
    /// The value that was last put.
    Intact(Vec<u8>),
    /// It was put, and no copy of it can be read. That is not the same as having said nothing.
    Damaged,
}

/// The records of a home or of one dossier. Names are lower-case letters, digits, `-` and `_`.
///
/// A write is atomic, so any process may read at any time. Leave writing to the one that holds the
/// home's lock.
#[derive(Clone, Debug)]
pub struct Records {
    pub(crate) directory: HomePath,
    pub(crate) prefix: String,
    /// Without one, the records can be read by anyone who can read the disk.
    pub(crate) keyring: Option<Keyring>,
}

impl Records {
    /// The value last put under `record`, from its first intact copy. A damaged one reads as absent.
    pub fn get(&self, record: Record) -> Result<Option<Vec<u8>>, Error> {
        let mut outcome = Ok(None);
        for copy in record.files() {
            match self.get_copy(copy) {
                Ok(Some(value)) => return Ok(Some(value)),
                failure => outcome = outcome.and(failure),
            }
        }
        outcome
    }

    /// As [`Records::get`], but tells a damaged record from an absent one.
    pub fn find(&self, record: Record) -> Result<Found, Error> {
        // Asked first, so that a record which is put meanwhile is not taken for a damaged one.
        let was_there = self.contains(record)?;
        Ok(match self.get(record)? {
            Some(value) => Found::Intact(value),
            None if was_there && self.contains(record)? => Found::Damaged,
            None => Found::Absent,
        })
    }

    /// Writes a fact's second copy again from its first, or the first from the second, unless they agree. Nothing
    /// else may be writing it.
    pub fn mend(&self, fact: Record) -> Result<(), Error> {
        let [first, second] = fact.copies();
        match (self.get_copy(first)?, self.get_copy(second)?) {
            (Some(value), other) if other.as_ref() != Some(&value) => self.put(second, &value),
            (None, Some(value)) => self.put(first, &value),
            _ => Ok(()),
        }
    }

    fn get_copy(&self, copy: Record) -> Result<Option<Vec<u8>>, Error> {
        let file_name = self.file_name(copy)?;
        let path = self.directory.join(&file_name);
        let Some(bytes) = files::if_present(path.read()).at(&path)? else { return Ok(None) };
        Ok(self.cipher(&file_name)?.decrypt(bytes))
    }

    /// As [`Records::get`], for a value with numbered fields. Those that `T` does not know are skipped.
    pub fn read<T: for<'b> Decode<'b, ()>>(&self, record: Record) -> Result<Option<T>, Error> {
        Ok(self.get(record)?.and_then(|bytes| minicbor::decode(&bytes).ok()))
    }

    /// Whether anything was put under `record`, even if it has been damaged since.
    pub fn contains(&self, record: Record) -> Result<bool, Error> {
        record.files().into_iter().try_fold(false, |is_found, copy| {
            let path = self.directory.join(self.file_name(copy)?);
            Ok(is_found || path.try_exists().at(&path)?)
        })
    }

    /// Sets each copy of `record` to `value`. Without room for all of them, none is changed.
    pub fn put(&self, record: Record, value: &[u8]) -> Result<(), Error> {
        let drafts = record.files().into_iter().map(|copy| self.draft(copy, value));
        for (draft, path) in drafts.collect::<Result<Vec<_>, _>>()? {
            draft.publish(&path, record.durability).at(&path)?;
        }
        Ok(())
    }

    /// A file with this value, and the path at which it is to be published.
    pub(crate) fn draft(&self, copy: Record, value: &[u8]) -> Result<(Draft, HomePath), Error> {
        let file_name = self.file_name(copy)?;
        let path = self.directory.join(&file_name);
        let bytes = self.cipher(&file_name)?.encrypt(value).at(&path)?;
        let draft = Draft::beside(&path)?;
        draft.file().write_all(&bytes).at(&path)?;
        Ok((draft, path))
    }

    /// [Puts](Records::put) two records side by side, so that neither waits for the other's syncs.
    pub fn put_both(&self, [first, second]: [(Record, &[u8]); 2]) -> [Result<(), Error>; 2] {
        let put = |(record, value)| self.put(record, value);
        thread::scope(|scope| {
            let other = thread::Builder::new().spawn_scoped(scope, || put(second));
            [put(first), other.ok().and_then(|it| it.join().ok()).unwrap_or_else(|| put(second))]
        })
    }

    /// As [`Records::put`], for a value with numbered fields.
    pub fn write(&self, record: Record, value: &impl Encode<()>) -> Result<(), Error> {
        let bytes = minicbor::to_vec(value).map_err(|it| io::Error::other(it.to_string()));
        self.put(record, &bytes.at(&self.directory)?)
    }

    /// Sets one copy to `value` durably, in the room that its last value took if that is enough. So
    /// this can work on a full disk, but a failure or a power cut may leave the record damaged.
    pub fn overwrite(&self, name: Record, value: &[u8]) -> Result<(), Error> {
        self.overwrite_then(name, value, File::sync_all)
    }

    /// The same for a value that means nothing after a power cut, so only its room is made durable.
    pub fn overwrite_for_now(&self, name: Record, value: &[u8]) -> Result<(), Error> {
        self.overwrite_then(name, value, |_| Ok(()))
    }

    fn overwrite_then(
        &self,
        name: Record,
        value: &[u8],
        finish: fn(&File) -> io::Result<()>,
    ) -> Result<(), Error> {
        let file_name = self.file_name(name)?;
        let path = self.directory.join(&file_name);
        let bytes = self.cipher(&file_name)?.encrypt(value).at(&path)?;
        let length = bytes.len() as u64;
        if !path.metadata().is_ok_and(|file| file.len() >= length) {
            return files::write(&path, &bytes, Durability::Durable);
        }
        let mut file = path.open_with(File::options().write(true)).at(&path)?;
        file.write_all(&bytes).at(&path)?;
        file.set_len(length).and_then(|()| finish(&file)).at(&path)
    }

    /// Makes [`Records::contains`] true of `name` durably, though it has no value. This needs no room
    /// on the disk, since it gives up the record `spare` for that if there is one.
    pub fn mark(&self, name: Record, spare: Record) -> Result<(), Error> {
        let path = self.directory.join(self.file_name(name)?);
        let renamed = self.directory.join(self.file_name(spare)?).rename(&path);
        if files::if_present(renamed).at(&path)?.is_none() {
            path.create().at(&path)?;
        }
        path.sync_parent().at(&path)
    }

    /// What the file system says of the file of `name`.
    pub(crate) fn status(&self, name: Record) -> Result<Option<Status>, Error> {
        let path = self.directory.join(self.file_name(name)?);
        files::if_present(path.status()).at(&path)
    }

    /// Gives a record's file to another name, under which it must then be overwritten. This takes no room.
    pub(crate) fn hand_over(&self, from: Record, to: Record) -> Result<(), Error> {
        let path = self.directory.join(self.file_name(to)?);
        self.directory.join(self.file_name(from)?).rename(&path).at(&path)?;
        path.sync_parent().at(&path)
    }

    /// Forgets `record` durably, whether or not it was set. This works on a full disk.
    pub fn remove(&self, record: Record) -> Result<(), Error> {
        record.files().into_iter().try_for_each(|copy| {
            let path = self.directory.join(self.file_name(copy)?);
            files::if_present(path.remove()).at(&path)?;
            path.sync_parent().at(&path)
        })
    }

    /// Every name under which something was put.
    pub fn names(&self) -> Result<Vec<String>, Error> {
        let name = |path: &HomePath| {
            let name = path.name().to_str()?.strip_prefix(&self.prefix)?;
            name.strip_suffix(".record").filter(|name| !name.contains('.')).map(String::from)
        };
        Ok(self.directory.list().at(&self.directory)?.iter().filter_map(name).collect())
    }

    /// The suffix of each record of a `family`.
    pub fn suffixes(&self, family: Record) -> Result<Vec<String>, Error> {
        let names = self.names()?;
        let suffixes = BTreeSet::from_iter(names.iter().filter_map(|it| family.suffix_of(it)));
        Ok(suffixes.into_iter().map(String::from).collect())
    }

    fn cipher(&self, file_name: &str) -> Result<Cipher, Error> {
        let cipher = self.keyring.as_ref().map_or(Ok(Cipher::PUBLIC), Keyring::cipher)?;
        Ok(cipher.for_purpose(file_name.as_bytes()))
    }

    fn file_name(&self, copy: Record) -> Result<String, Error> {
        let name = copy.to_string();
        let is_plain = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_');
        if name.is_empty() || !name.bytes().all(is_plain) {
            return Err(Error::BadRecordName(name));
        }
        Ok(format!("{}{name}.record", self.prefix))
    }
}

/// Whether the file at `path` is a record that was encrypted with `cipher`. It gives no answer for
/// any other file, nor for a record that needs no key, is empty or cannot be read.
pub(crate) fn is_under(path: &HomePath, cipher: &Cipher) -> Option<bool> {
    let name = path.name().to_str()?;
    let is_private = name.ends_with(".record") && !name.starts_with(PUBLIC_PREFIX);
    let bytes = is_private.then(|| path.read())?.ok().filter(|it| !it.is_empty())?;
    Some(cipher.for_purpose(name.as_bytes()).recognizes(bytes))
}

/// Whether the file at `path` is one byte away from an empty record that was encrypted with `cipher`.
pub(crate) fn is_spoilt_mark(path: &HomePath, cipher: &Cipher) -> bool {
    let cipher = cipher.for_purpose(path.name().as_os_str().as_encoded_bytes());
    let Some(bytes) = path.read().ok().filter(|it| it.len() == size_of::<Trailer>()) else {
        return false;
    };
    let opens_with = |place: usize, byte: u8| {
        let mut mended = bytes.clone();
        mended[place] = byte;
        cipher.recognizes(mended)
    };
    (0..bytes.len()).any(|place| (0..=u8::MAX).any(|byte| opens_with(place, byte)))
}
