//! Whether a key is a home's own, judged by what the home holds.
//!
//! Under another key everything would look damaged, and mending it would destroy it. So a key is
//! tried on the logs and records before it is used.

use hex::FromHex;

use crate::{
    DossierId, HomePath, Seed,
    cipher::Cipher,
    disk_key_files,
    home::{DOSSIERS, RECORDS},
    log, record, records,
};

/// Whether `seed` opens any log or record of the home.
pub(crate) fn is_proven(home: &HomePath, seed: &Seed) -> bool {
    trials(home, seed).any(|opens| opens)
}

/// Whether the home has work to lose, and `seed` opens none of it. One file that it does not open
/// refutes nothing, since that file may be damaged or a stray.
pub(crate) fn is_refuted(home: &HomePath, seed: &Seed) -> bool {
    let failures = trials(home, seed).try_fold(0, |count, opens| (!opens).then_some(count + 1));
    failures > Some(1) && has_logs(home)
}

/// Whether the home has any file of a dossier.
pub(crate) fn has_logs(home: &HomePath) -> bool {
    files_in(home.join(DOSSIERS)).any(|it| !disk_key_files::is_of_a_key(&it))
}

/// Whether `seed` opens any log of the home.
pub(crate) fn opens_a_log(home: &HomePath, seed: &Seed) -> bool {
    trials_of_logs(home, seed).any(|opens| opens)
}

/// Whether the home has the record that sealing writes, and `seed` does not open it. It is short,
/// so `seed` is also tried on all that it could have been before one byte went wrong.
pub(crate) fn was_sealed_by_another(home: &HomePath, seed: &Seed) -> bool {
    let check = home.join(RECORDS).join(record::KEY_CHECK.to_string()).with_extension("record");
    let cipher = Cipher::of_home(seed);
    records::is_under(&check, &cipher) == Some(false) && !records::is_spoilt_mark(&check, &cipher)
}

/// Whether `seed` opens any record of the home.
pub(crate) fn opens_a_record(home: &HomePath, seed: &Seed) -> bool {
    trials_of_records(home, seed).any(|opens| opens)
}

/// Whether some other key has a dossier in the home. A log that `seed` does not open is not enough
/// to show that, since it may be damaged or a stray.
pub(crate) fn is_shared(home: &HomePath, seed: &Seed) -> bool {
    trials_of_logs(home, seed).any(|opens| !opens)
        && trials_of_records(home, seed).any(|opens| !opens)
}

/// For each file that can tell, whether `seed` opens it. The first usually settles the matter.
fn trials(home: &HomePath, seed: &Seed) -> impl Iterator<Item = bool> {
    trials_of_logs(home, seed).chain(trials_of_records(home, seed))
}

fn trials_of_logs(home: &HomePath, seed: &Seed) -> impl Iterator<Item = bool> {
    let cipher = Cipher::of_home(seed);
    files_in(home.join(DOSSIERS)).filter_map(move |path| {
        let dossier = DossierId::from_hex(path.name().to_str()?.strip_suffix(".db")?).ok()?;
        log::is_under(&path, &cipher.for_purpose(&dossier))
    })
}

fn trials_of_records(home: &HomePath, seed: &Seed) -> impl Iterator<Item = bool> {
    let cipher = Cipher::of_home(seed);
    files_in(home.join(RECORDS)).filter_map(move |path| records::is_under(&path, &cipher))
}

fn files_in(directory: HomePath) -> impl Iterator<Item = HomePath> {
    directory.list().into_iter().flatten()
}
