//! The one thing that no peer can give back: this person's key, kept twice.

use std::fs::File;
use std::path::Path;

use crate::Seed;
use crate::error::{At, Error};
use crate::files::{self, Durability};

const COPIES: [&str; 2] = ["key", "key.copy"];
const LABEL: &str = "tideline key, format 1";

/// The seed kept in `home`, which is `fresh` if there has never been one.
pub(crate) fn read_or_create(home: &Path, fresh: Seed) -> Result<Seed, Error> {
    // The second copy is written only when the first is durable, so two good copies need no lock.
    if let [Some(seed), Some(_)] = read_copies(home)? {
        return Ok(seed);
    }
    // The directory's own lock, unlike the home's, is held only for the length of this call.
    let turn = File::open(home).at(home)?;
    turn.lock().at(home)?;
    let copies = read_copies(home)?;
    let surviving = copies.into_iter().flatten().next();
    if surviving.is_none() && COPIES.iter().any(|name| home.join(name).exists()) {
        return Err(Error::KeyDamaged(home.to_owned()));
    }
    let seed = surviving.unwrap_or(fresh);
    for (name, _) in COPIES.iter().zip(copies).filter(|(_, copy)| copy.is_none()) {
        match files::write_checked(&home.join(name), LABEL, &seed, Durability::Durable) {
            // Mending a copy can wait for a day when there is room.
            Err(Error::DiskFull(_)) if surviving.is_some() => {}
            outcome => outcome?,
        }
    }
    Ok(seed)
}

fn read_copies(home: &Path) -> Result<[Option<Seed>; 2], Error> {
    let [first, second] = COPIES.map(|name| {
        let bytes = files::read_checked(&home.join(name), LABEL);
        bytes.map(|bytes| Seed::try_from(bytes?).ok())
    });
    Ok([first?, second?])
}
