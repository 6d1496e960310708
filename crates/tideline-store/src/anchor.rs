//! Telling whether some records are the originals, or were put back from a backup.
//!
//! No tool can give a copy of a file the *change time* of its original. So the record `anchor` holds
//! the change time of a small file, its witness, and the two disagree in any copy. A tool that
//! restores only the files which differ leaves an old witness alone, so it is replaced whenever
//! something happens that must not be forgotten.
//!
//! Some tools change that time in the original while they back it up, by putting back its time of access or
//! by linking to it. So the anchor also holds the witness's *identity*, which they leave alone, and either will do.
//!
//! FAT and exFAT keep no change time, and give the time of writing for it, which every tool puts back. There only
//! the identity will do.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tideline_platform::identity::{self, Status};

use crate::{
    DossierId, Durability, Error, Home, HomePath, Record, Records, error::At, files::Draft, record,
};

/// More than the two seconds to which FAT rounds a time.
const BACKDATING: Duration = Duration::from_secs(4);

/// The first two take turns, so that a crash always leaves the one that the anchor names.
const WITNESSES: [Record; 3] = [record::WITNESS.of("0"), record::WITNESS.of("1"), REUSED_WITNESS];
/// One that was renewed in place. Under its former name, a backup that was copied over it would get its identity back.
const REUSED_WITNESS: Record = record::WITNESS.of("2");

/// Changes whenever a file is touched in any way, and differs in any copy.
fn change_time(file: &Status) -> Vec<u8> {
    let number = if file.is_number_reused { Vec::new() } else { birth(file) };
    [file.change_mark.map(i64::to_le_bytes).concat(), number].concat()
}

/// A file's number, and when it was made if the file system says.
pub(crate) fn dated_birth(file: &Status) -> Vec<u8> {
    let made = file.made_at.and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    [file.number, made.unwrap_or_default().as_nanos()].map(u128::to_le_bytes).concat()
}

/// As much of [that](dated_birth) as tells a file from every later one.
pub(crate) fn birth(file: &Status) -> Vec<u8> {
    if file.is_number_reused { dated_birth(file) } else { file.number.to_le_bytes().into() }
}

/// A file's [birth], and when it was last written. Where numbers are reused, it has none without a time of birth.
fn identity(file: &Status) -> Option<Vec<u8>> {
    let written = file.written_at.map(i64::to_le_bytes).concat();
    let is_known = !file.is_number_reused || file.made_at > Some(UNIX_EPOCH);
    is_known.then(|| [birth(file), written].concat())
}

/// Says that a file was written a little while ago, so that a real change time differs from that.
fn backdate(draft: &Draft) -> std::io::Result<()> {
    draft.file().set_modified(SystemTime::now().checked_sub(BACKDATING).unwrap_or(UNIX_EPOCH))
}

/// Whether some records are where they were written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Provenance {
    /// They have never been anchored, so nothing can be told.
    Unknown,
    /// They are.
    Original,
    /// They are a copy, perhaps an old one, or else their anchor is damaged.
    Copied,
}

impl Records {
    /// Whether these records are the ones that were last [anchored](Records::anchor_at).
    pub fn provenance(&self) -> Provenance {
        match self.contains(record::ANCHOR) {
            Ok(false) => Provenance::Unknown,
            _ if self.witness().is_some() => Provenance::Original,
            _ => Provenance::Copied,
        }
    }

    /// Makes these records the originals, and every copy that has been taken so far an old one.
    /// It also keeps the `serial` number of one record, by which an older one that is put back alone
    /// can be known.
    pub fn anchor_at(&self, serial: u32) -> Result<(), Error> {
        let old = self.witness().unwrap_or(1);
        let new = WITNESSES[usize::from(old == 0)];
        let renewed = self.disown_links(new).and_then(|()| {
            let (draft, path) = self.draft(new, &serial.to_le_bytes())?;
            // Where no time can be set, no tool can put one back.
            _ = backdate(&draft);
            draft.publish(&path, Durability::Durable).at(&path)?;
            let both = |it| [change_time(&it), self.identity(&it).unwrap_or_default()].concat();
            self.put(record::ANCHOR, &self.status(new)?.map(both).unwrap_or_default())
        });
        if let Err(error) = renewed {
            return self.witness().map_or(Err(error), |it| self.anchor_in_place(it, serial));
        }
        self.disown_links(WITNESSES[old])?;
        if self.contains(WITNESSES[old])? { self.remove(WITNESSES[old]) } else { Ok(()) }
    }

    /// Changes the identity of a witness that has had its turn, if a backup of hard links shares the file.
    fn disown_links(&self, witness: Record) -> Result<(), Error> {
        let is_shared = self.status(witness)?.is_some_and(|it| it.name_count > 1);
        if is_shared { self.overwrite(witness, &[]) } else { Ok(()) }
    }

    /// Renews the anchor on a disk that has no room for another witness. A crash midway leaves the records
    /// looking like a copy, which errs on the safe side.
    fn anchor_in_place(&self, witness: usize, serial: u32) -> Result<(), Error> {
        let name = WITNESSES[witness];
        let name = self.hand_over(name, REUSED_WITNESS).map_or(name, |()| REUSED_WITNESS);
        self.overwrite(name, &serial.to_le_bytes())?;
        // Its identity is left out, since a tool that restores in place would bring that back.
        let file = self.status(name)?;
        self.overwrite(record::ANCHOR, &file.as_ref().map(change_time).unwrap_or_default())
    }

    /// The serial number at which they were last [anchored](Records::anchor_at), or 0.
    pub fn anchored_serial(&self) -> u32 {
        let bytes = self.witness().and_then(|it| self.get(WITNESSES[it]).ok()?);
        bytes.and_then(|it| it.try_into().ok()).map_or(0, u32::from_le_bytes)
    }

    /// Has these records taken for a copy until they are next anchored.
    pub(crate) fn note_copied(&self) -> Result<(), Error> {
        self.put(record::ANCHOR, &[])
    }

    /// Which of the witnesses agrees with the anchor.
    fn witness(&self) -> Option<usize> {
        let anchor = self.get(record::ANCHOR).ok()??;
        let agrees = |file: Status| {
            anchor.starts_with(&change_time(&file)) && self.has_change_time(&file)
                || self.identity(&file).is_some_and(|it| anchor.ends_with(&it))
        };
        WITNESSES.iter().position(|&it| self.status(it).ok().flatten().is_some_and(agrees))
    }

    /// Whether a file's change time is more than its time of writing. If the two are equal, the volume is tried.
    fn has_change_time(&self, file: &Status) -> bool {
        let is_false = || {
            let draft = Draft::beside(&self.directory.join("times")).ok()?;
            let tried = backdate(&draft).and_then(|()| draft.path().status()).ok()?;
            Some(tried.changed_at == tried.written_at)
        };
        file.changed_at != file.written_at || is_false() != Some(true)
    }

    /// A witness's [identity]. A volume that keeps neither a change time nor a time of birth leaves only the number,
    /// which tells one file from another until the volume is closed.
    fn identity(&self, file: &Status) -> Option<Vec<u8>> {
        identity(file).or_else(|| {
            let folder =
                self.directory.for_reading().ok().filter(|_| !self.has_change_time(file))?;
            Some([birth(file), identity::mounting(&folder)].concat())
        })
    }
}

impl Home {
    /// [Anchors](Records::anchor_at) a dossier's records, and says so in an empty file beside its log.
    pub fn anchor(&self, dossier: &DossierId, serial: u32) -> Result<(), Error> {
        self.dossier_records(dossier).anchor_at(serial)?;
        if !self.was_anchored(dossier) {
            self.note_new_dossier()?;
        }
        let path = self.anchored_path(dossier);
        path.create().map(drop).at(&path)
    }

    /// Whether that has ever been done, even if the records have since vanished.
    pub fn was_anchored(&self, dossier: &DossierId) -> bool {
        self.anchored_path(dossier).exists()
    }

    /// Durably makes or removes the mark which says that a log is only part of a first copy. It lies
    /// beside the log, and so outlives the dossier's records.
    pub fn set_partial(&self, dossier: &DossierId, is_partial: bool) -> Result<(), Error> {
        let path = self.partial_path(dossier);
        match (self.is_partial(dossier), is_partial) {
            (false, true) => drop(path.create().at(&path)?),
            (true, false) => path.remove().at(&path)?,
            _ => return Ok(()),
        }
        path.sync_parent().at(&path)
    }

    /// Whether a log has that mark.
    pub fn is_partial(&self, dossier: &DossierId) -> bool {
        self.partial_path(dossier).exists()
    }

    fn partial_path(&self, dossier: &DossierId) -> HomePath {
        self.log_file(dossier).with_extension("partial")
    }

    fn anchored_path(&self, dossier: &DossierId) -> HomePath {
        self.log_file(dossier).with_extension("anchored")
    }
}
