//! What is kept of damage, beside the log, until its owner says that it is mended or accepted.
//!
//! ```text
//! DOSSIER.damage             what was wrong, and how far into the log blocks may be missing
//! DOSSIER.TIME.damaged       the file as it was found, and its WAL in DOSSIER.TIME-wal.damaged
//! DOSSIER.TIME.unread        the same, while some of its sectors cannot be read
//! DOSSIER.TIME.lost          the same, if it may hold what the log does not; it is never deleted
//! ```

use std::{
    fs::{self},
    io,
    time::{SystemTime, UNIX_EPOCH},
};

use tideline_platform::file::sync_by_reader;

use super::{Position, salvage::Salvage, wal};
use crate::{
    HomePath,
    error::{At, Damage, Error},
    files::{self, Durability},
};

const NOTE: &str = "damage";
const DAMAGED: &str = "damaged";
const UNREAD: &str = "unread";
const LOST: &str = "lost";

/// The damage that is on record for the log at `log`.
pub(super) fn read(log: &HomePath) -> Result<Option<Damage>, Error> {
    let note = log.with_extension(NOTE);
    if !note.try_exists().at(&note)? {
        return Ok(None);
    }
    let bytes = files::read_checked(&note, NOTE)?.unwrap_or_default();
    Ok(Some(match bytes.split_first_chunk() {
        Some((&end, symptom)) => Damage {
            symptom: String::from_utf8_lossy(symptom).into(),
            intact_from: Position::from_le_bytes(end),
        },
        None => Damage::new("the note of earlier damage is damaged too"),
    }))
}

/// Adds `damage` to what is on record and keeps the log's files, all durably.
pub(super) fn record(log: &HomePath, damage: &Damage, salvage: &Salvage) -> Result<(), Error> {
    let sum = damage.clone().after(read(log)?);
    let note = [&sum.intact_from.to_le_bytes(), sum.symptom.as_bytes()].concat();
    files::write_checked(&log.with_extension(NOTE), NOTE, &note, Durability::Durable)?;

    let state = match salvage.blocks().next() {
        _ if salvage.has_holes => UNREAD,
        Some(_) => DAMAGED,
        // Nothing shows that such a file is this log's, so it may be somebody's only copy.
        None => LOST,
    };
    let time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos();
    // A mark that was set back by just one write makes a saved write look torn.
    let wal_state = if salvage.has_left_blocks_out && state == DAMAGED { LOST } else { state };
    for (file, part, state) in [(log.clone(), "", state), (wal::path_of(log), "-wal", wal_state)] {
        if file.metadata().is_ok_and(|file| file.len() > 0) {
            keep(&file, &log.with_extension(format!("{time}{part}.{state}"))).at(log)?;
        }
    }
    log.sync_parent().at(log)
}

/// The kept files of which some sectors could not be read.
pub(super) fn unread_copies(log: &HomePath) -> Result<Vec<HomePath>, Error> {
    copies(log, &[UNREAD]).at(log)
}

/// Notes that one of [those](unread_copies) has given up all that it holds.
pub(super) fn note_read(copy: &HomePath) -> Result<(), Error> {
    copy.rename(&copy.with_extension(DAMAGED)).at(copy)
}

/// Forgets the damage, and deletes the files that were kept of it.
pub(super) fn discard(log: &HomePath) -> Result<(), Error> {
    close(log, HomePath::remove)
}

/// Forgets the damage, but keeps its files for good.
pub(super) fn accept(log: &HomePath) -> Result<(), Error> {
    close(log, |copy| copy.rename(&copy.with_extension(LOST)))
}

fn close(log: &HomePath, dispose: impl Fn(&HomePath) -> io::Result<()>) -> Result<(), Error> {
    copies(log, &[DAMAGED, UNREAD]).at(log)?.iter().try_for_each(dispose).at(log)?;
    files::if_present(log.with_extension(NOTE).remove()).at(log)?;
    log.sync_parent().at(log)
}

/// A second name takes no room, and is safe because a damaged file is replaced and never written
/// to. Not every file system allows one.
fn keep(file: &HomePath, copy: &HomePath) -> io::Result<()> {
    file.link(copy).or_else(|_| fs::copy(file.for_reading()?, copy.for_changing()?).map(drop))?;
    sync_by_reader(&copy.open()?)
}

fn copies(log: &HomePath, states: &[&str]) -> io::Result<Vec<HomePath>> {
    let is_wanted = |name: &std::path::Path| {
        states.iter().any(|state| name.extension() == Some(state.as_ref()))
            && name.file_prefix() == log.name().file_prefix()
    };
    Ok(log.parent().list()?.into_iter().filter(|it| is_wanted(it.name())).collect())
}
