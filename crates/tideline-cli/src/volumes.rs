//! Remembering where volumes that hold homes are mounted, so that no new home is made beneath a closed one.
//!
//! An empty mount point looks just like the place for a first home. So each such place has an empty file
//! in the user's own folder, which is named by a hash of its path.

use std::{
    fs,
    path::{Path, PathBuf},
};

use tideline_api::{Kind, Problem};
use tideline_platform::folder::is_mount_point;

/// Notes the volume that a home is on, unless the notes are on that too. A failure costs only the note.
pub fn note(home: &Path) -> Option<()> {
    let (home, notes) = (home.canonicalize().ok()?, folder_of_notes()?);
    let point = home.ancestors().find(|it| is_mount_point(it))?;
    let note = note_of(&notes, point);
    if !notes.starts_with(point) && !note.exists() {
        fs::create_dir_all(notes).and_then(|()| fs::write(note, [])).ok()?;
    }
    Some(())
}

/// Fails if there is no home at `path`, and a volume that has held one belongs there or above it.
pub fn require_open(path: &Path) -> Result<(), Problem> {
    let Some((point, note)) = find_closed(path) else { return Ok(()) };
    Err(Kind::Conflict.because(
        format!(
            "the volume that belongs at {} is not open, so your home is not there",
            point.display()
        ),
        format!("open it; or, to make a new home beneath it, delete {}", note.display()),
    ))
}

fn find_closed(path: &Path) -> Option<(PathBuf, PathBuf)> {
    if fs::read_dir(path).is_ok_and(|mut it| it.next().is_some()) {
        return None;
    }
    let (path, notes) = (std::path::absolute(path).ok()?, folder_of_notes()?);
    let nearest = path.ancestors().find_map(|it| it.canonicalize().ok())?;
    // Some systems remove a mount point with its volume.
    let absent = path.ancestors().take_while(|it| !it.exists());
    let places = absent.chain(nearest.ancestors().take_while(|it| !is_mount_point(it)));
    places.map(|it| (it.to_owned(), note_of(&notes, it))).find(|it| it.1.exists())
}

fn folder_of_notes() -> Option<PathBuf> {
    let named = std::env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|it| it.is_absolute());
    let state = named.or_else(|| Some(std::env::home_dir()?.join(".local").join("state")))?;
    Some(state.join("tideline").join("volumes"))
}

fn note_of(notes: &Path, point: &Path) -> PathBuf {
    notes.join(&blake3::hash(point.as_os_str().as_encoded_bytes()).to_hex()[..32])
}
