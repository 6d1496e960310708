//! Whether a home has taken over from another of the same key, and when. The other may have had dossiers
//! that this one knows nothing of.
//!
//! The moment is the change time of a file. No tool can set that back, so a copy never claims an earlier one.

use std::io::{Read, Write};

use tideline_platform::identity::Status;

use crate::{
    Durability, Error, Home, Provenance,
    anchor::{birth, dated_birth},
    error::At,
    files, record,
};

/// A file that holds the [birth](dated_birth) of the folder in which a home's records were first kept.
const FIRST_FOLDER: &str = "first-folder";
const FORMAT_THAT_NOTES_ITS_FOLDER: u32 = 7;
/// A file that a copy writes when it is first opened in a place. It holds that of its own folder, and the path.
const PRESENT_FOLDER: &str = "present-folder";
/// A file that holds its own [birth], and is made afresh for each new dossier. A tool that restores in place
/// keeps the folder, but cannot bring back the file of a backup that lacks a dossier.
const WITNESS: &str = "witness";

fn changed_at_ms(file: &Status) -> Option<u64> {
    let [seconds, nanoseconds] = file.changed_at;
    u64::try_from(seconds.checked_mul(1000)? + nanoseconds / 1_000_000).ok()
}

impl Home {
    /// Records which folder holds the records, unless that has been done. A home with no room tries again later.
    pub(crate) fn note_folder(&self) -> Result<(), Error> {
        let write = |name, value: Option<Vec<u8>>| {
            let path = self.folder().join(name);
            value.map_or(Ok(()), |it| files::write_checked(&path, name, &it, Durability::Durable))
        };
        if self.is_anothers() {
            return Ok(());
        } else if let Ok(false) = self.folder().join(FIRST_FOLDER).try_exists() {
            write(FIRST_FOLDER, self.records().directory.status().ok().as_ref().map(dated_birth))?;
        }
        let is_witness_original = self.is_witness_original();
        if is_witness_original == Some(false) {
            self.note_copy()?;
        } else if self.is_copy() && self.first_opened_at_ms().is_none() {
            write(PRESENT_FOLDER, self.present_place())?;
        }
        if is_witness_original == Some(true) { Ok(()) } else { self.renew_witness() }
    }

    /// Asks the dossiers' anchors, once, whether the home is a copy. An earlier version noted no folder, so only
    /// they can tell, and only until they are renewed. This needs the key.
    pub fn heed_earlier_anchors(&self) -> Result<(), Error> {
        if self.records().contains(record::ANCHORS_HEEDED)? {
            return Ok(());
        }
        let is_copied = |id| self.dossier_records(id).provenance() == Provenance::Copied;
        if !self.is_copy() && self.dossiers()?.iter().any(is_copied) {
            self.note_copy()?;
        }
        self.records().put(record::ANCHORS_HEEDED, &[])
    }

    /// Has an empty home count as a copy if its `format` noted no folder. It has no anchor to say that it is none.
    pub(crate) fn doubt_if_empty(&self, format: Option<u32>) -> Result<(), Error> {
        let is_old = format.is_some_and(|it| it < FORMAT_THAT_NOTES_ITS_FOLDER);
        match is_old && !self.is_anothers() && !self.is_copy() && self.dossiers()?.is_empty() {
            true => self.note_copy(),
            false => Ok(()),
        }
    }

    /// Has the home count as a copy from now on, whatever its folder says.
    fn note_copy(&self) -> Result<(), Error> {
        // No folder has the inode 0.
        let mut first = self.noted(FIRST_FOLDER).unwrap_or_else(|| vec![0; 32]);
        first.iter_mut().take(size_of::<u128>()).for_each(|byte| *byte = 0);
        let place = self.present_place().unwrap_or_default();
        [(FIRST_FOLDER, first), (PRESENT_FOLDER, place)].iter().try_for_each(|(name, value)| {
            files::write_checked(&self.folder().join(name), name, value, Durability::Durable)
        })
    }

    /// Makes sure that a backup which lacks a new dossier is known for a copy, even if it is put back in place.
    pub(crate) fn note_new_dossier(&self) -> Result<(), Error> {
        let renewed = self.note_folder().and_then(|()| self.renew_witness());
        let path = self.folder().join(WITNESS);
        // With no room for another, it is enough that the backup's witness is gone. The next opening makes one.
        match renewed {
            Err(_) if self.is_witness_original() != Some(false) => {
                files::if_present(path.remove()).and_then(|_| path.sync_parent()).at(&path)
            }
            renewed => renewed,
        }
    }

    fn renew_witness(&self) -> Result<(), Error> {
        let path = self.folder().join(WITNESS);
        // A draft is swept from there, and is out of the way of sealing.
        let draft = files::Draft::beside(&self.records().directory.join(WITNESS))?;
        let own = birth(&Status::of(draft.file()).at(&path)?);
        let bytes = [&own[..], files::checksum(WITNESS, &own).as_bytes()].concat();
        draft.file().write_all(&bytes).at(&path)?;
        draft.publish(&path, Durability::Durable).at(&path)
    }

    /// Whether the witness is the file that was written. One that is absent or damaged says nothing.
    fn is_witness_original(&self) -> Option<bool> {
        let (mut file, mut bytes) = (self.folder().join(WITNESS).open().ok()?, Vec::new());
        file.read_to_end(&mut bytes).ok()?;
        let (noted, sum) = bytes.split_last_chunk()?;
        let own = birth(&Status::of(&file).ok()?);
        (files::checksum(WITNESS, noted) == *sum).then(|| noted == own)
    }

    /// Whether it is a copy of another home, or of an earlier state of itself that had fewer dossiers.
    pub fn is_copy(&self) -> bool {
        let is_here =
            |first: Vec<u8>| self.present_folder().is_some_and(|it| first.starts_with(&it));
        self.noted(FIRST_FOLDER).is_some_and(|it| !is_here(it))
            || self.is_witness_original() == Some(false)
    }

    /// Whether its key had another home before it was [recovered](Home::recover) into this one.
    pub fn is_recovered(&self) -> bool {
        self.records().contains(record::RECOVERED).unwrap_or(true)
    }

    /// A time in Unix milliseconds by which a copy had been opened, or a key recovered, if one is known.
    pub fn taken_over_at_ms(&self) -> Option<u64> {
        match self.is_copy() {
            true => Some(self.first_opened_at_ms()?.max(self.recovered_at_ms().unwrap_or(0))),
            false => self.recovered_at_ms(),
        }
    }

    fn recovered_at_ms(&self) -> Option<u64> {
        changed_at_ms(&self.records().status(record::RECOVERED).ok()??)
    }

    /// When this copy was first opened where it is now. A time before the original was made is that of
    /// a new computer whose clock had yet to be set.
    fn first_opened_at_ms(&self) -> Option<u64> {
        let made_ms = u128::from_le_bytes(*self.noted(FIRST_FOLDER)?.last_chunk()?) / 1_000_000;
        let opened_ms = changed_at_ms(&self.folder().join(PRESENT_FOLDER).status().ok()?)?;
        let is_here = self.noted(PRESENT_FOLDER)? == self.present_place()?
            && self.is_witness_original() != Some(false);
        (is_here && made_ms <= opened_ms.into()).then_some(opened_ms)
    }

    fn noted(&self, name: &str) -> Option<Vec<u8>> {
        files::read_checked(&self.folder().join(name), name).ok()?
    }

    fn present_folder(&self) -> Option<Vec<u8>> {
        self.records().directory.status().ok().as_ref().map(birth)
    }

    /// A backup may be opened to check it, and only much later be moved into the original's place.
    fn present_place(&self) -> Option<Vec<u8>> {
        let path = self.path().canonicalize().ok()?.into_os_string().into_encoded_bytes();
        Some([self.present_folder()?, path].concat())
    }
}
