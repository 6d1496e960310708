//! The one thing that no peer can give back: this person's key, kept twice.

use std::{
    fs::{self, File},
    path::Path,
};

use crate::{
    Seed,
    error::{At, Error},
    files::{self, Durability},
};

const COPIES: [&str; 2] = ["key", "key.copy"];
const LABEL: &str = "tideline key, format 1";
/// Two damaged copies may disagree on this many bytes of the seed, and it can still be found.
const MOST_DOUBTFUL_BYTES: usize = 12;
/// So many bytes of a damaged checksum still leave no doubt about a seed.
const CONVINCING_BYTES: usize = 24;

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
    let surviving = copies.into_iter().flatten().next().or_else(|| piece_together(home));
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

/// Finds the seed when both copies are damaged. Where they differ one of them is right, except
/// perhaps in one place, and their checksums tell which mixture is the seed.
fn piece_together(home: &Path) -> Option<Seed> {
    let [first, second] = COPIES.map(|name| {
        let bytes = fs::read(home.join(name)).ok()?;
        Some((*bytes.first_chunk::<32>()?, *bytes.last_chunk::<32>()?))
    });
    let ((first, first_sum), (second, second_sum)) = (first?, second?);
    let is_vouched_for = |seed: &Seed| {
        let sum = *files::checksum(LABEL, seed).as_bytes();
        let agrees = |&place: &usize| [first_sum[place], second_sum[place]].contains(&sum[place]);
        (0..sum.len()).filter(agrees).count() >= CONVINCING_BYTES
    };
    let doubtful = Vec::from_iter((0..first.len()).filter(|&place| first[place] != second[place]));
    if doubtful.len() > MOST_DOUBTFUL_BYTES {
        return None;
    }
    let mut mixtures = vec![first];
    for &place in &doubtful {
        let others = Vec::from_iter(mixtures.iter().map(|&it| with_byte(it, place, second[place])));
        mixtures.extend(others);
    }
    let guesses = doubtful.iter().flat_map(|&place| (0..=u8::MAX).map(move |byte| (place, byte)));
    let guessed = guesses
        .flat_map(|(place, byte)| mixtures.iter().map(move |&it| with_byte(it, place, byte)));
    mixtures.iter().copied().chain(guessed).find(is_vouched_for)
}

fn with_byte(mut seed: Seed, place: usize, byte: u8) -> Seed {
    seed[place] = byte;
    seed
}
