//! Keys that have given way to a home's own. An admin may have let one in, so none is destroyed.
//!
//! Each is moved to a folder `replaced-key-N`, which is a home in itself, and is sealed and unsealed
//! with the home around it. It is also kept under that home's key, so it outlives a forgotten passphrase.

use std::fs;

use crate::{
    HomePath, Seed,
    cipher::Cipher,
    disk_key_files,
    error::{At, Error},
    files::{self, Durability},
    home::{DOSSIERS, RECORDS},
    ownership, records,
};

const FOLDER_PREFIX: &str = "replaced-key-";
/// The file that holds a replaced key, encrypted under the key of the home around it.
pub(crate) const ESCROW: &str = "key.escrow";

/// The folders of the replaced keys in `home`.
pub(crate) fn folders(home: &HomePath) -> Result<Vec<HomePath>, Error> {
    let is_one = |path: &HomePath| {
        path.name().to_string_lossy().starts_with(FOLDER_PREFIX)
            && path.for_reading().and_then(fs::symlink_metadata).is_ok_and(|it| it.is_dir())
    };
    Ok(home.list().at(home)?.into_iter().filter(is_one).collect())
}

/// Durably moves the files `names`, which do not hold the key `own`, to a new folder. With them go
/// the disk keys of others, and the records that one of `others` opens, or all records if `own` opens none.
pub(crate) fn move_aside(
    home: &HomePath,
    names: &[&str],
    own: &Seed,
    others: &[Seed],
) -> Result<HomePath, Error> {
    let place = |number: usize| home.join(format!("{FOLDER_PREFIX}{number}"));
    let aside = place((1..).take_while(|&number| place(number).exists()).count() + 1);
    let (old_records, new_records) = (home.join(RECORDS), aside.join(RECORDS));
    new_records.make_folder().at(&aside)?;
    let mut theirs = old_records.list().at(home)?;
    if ownership::opens_a_record(home, own) {
        let opens = |path: &HomePath, seed| records::is_under(path, &Cipher::of_home(seed));
        theirs.retain(|path| others.iter().any(|seed| opens(path, seed) == Some(true)));
    }
    move_files(&theirs, &new_records)?;
    aside.join(DOSSIERS).make_folder().at(&aside)?;
    move_files(&disk_key_files::of_others(home, own)?, &aside.join(DOSSIERS))?;
    move_files(&Vec::from_iter(names.iter().map(|name| home.join(name))), &aside)?;
    Ok(aside)
}

/// Durably moves some files of one folder to another.
fn move_files(paths: &[HomePath], folder: &HomePath) -> Result<(), Error> {
    let target = |path: &HomePath| folder.join(path.name());
    for path in paths {
        files::if_present(path.rename(&target(path))).at(folder)?;
    }
    let Some(path) = paths.first() else { return Ok(()) };
    target(path).sync_parent().and_then(|()| path.sync_parent()).at(folder)
}

/// Keeps the key `replaced` in its `folder` under the key `own`.
pub(crate) fn escrow(folder: &HomePath, replaced: &Seed, own: &Seed) -> Result<(), Error> {
    let encrypted = escrow_cipher(own).encrypt(replaced).at(folder)?;
    files::write(&folder.join(ESCROW), &encrypted, Durability::Durable)
}

/// The key that [`escrow`] kept in `folder` under `own`, if there is one.
pub(crate) fn escrowed(folder: &HomePath, own: &Seed) -> Option<Seed> {
    escrow_cipher(own).decrypt(folder.join(ESCROW).read().ok()?)?.try_into().ok()
}

fn escrow_cipher(own: &Seed) -> Cipher {
    Cipher::of_home(own).for_purpose(ESCROW.as_bytes())
}
