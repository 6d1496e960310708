//! Whether a key is a home's own, judged by what the home holds.
//!
//! Under another key everything would look damaged, and mending it would destroy it. So a key is
//! tried on the logs and records before it is used.

use std::{
    fs,
    path::{Path, PathBuf},
};

use hex::FromHex;

use crate::{
    DossierId, Seed,
    cipher::Cipher,
    home::{DOSSIERS, RECORDS},
    log, records,
};

/// Whether `seed` opens any log or record of the home.
pub(crate) fn is_proven(home: &Path, seed: &Seed) -> bool {
    trials(home, seed).any(|opens| opens)
}

/// Whether the home has work to lose, and `seed` opens none of it. One file that it does not open
/// refutes nothing, since that file may be damaged or a stray.
pub(crate) fn is_refuted(home: &Path, seed: &Seed) -> bool {
    let failures = trials(home, seed).try_fold(0, |count, opens| (!opens).then_some(count + 1));
    failures > Some(1) && files_in(home.join(DOSSIERS)).next().is_some()
}

/// For each file that can tell, whether `seed` opens it. The first usually settles the matter.
fn trials(home: &Path, seed: &Seed) -> impl Iterator<Item = bool> {
    let cipher = Cipher::of_home(seed);
    let logs = files_in(home.join(DOSSIERS)).filter_map(move |path| {
        let dossier = DossierId::from_hex(path.file_name()?.to_str()?.strip_suffix(".db")?).ok()?;
        log::is_under(&path, &cipher.for_purpose(&dossier))
    });
    logs.chain(files_in(home.join(RECORDS)).filter_map(move |it| records::is_under(&it, &cipher)))
}

fn files_in(directory: PathBuf) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path())
}
