//! The one thing that no peer can give back: this person's key, kept twice.
//!
//! All else in a home is encrypted under that key from the start. So sealing a home rewrites
//! nothing, and no text is ever on the disk in the clear. A readable key that is
//! not sealed takes precedence, so a crash while sealing leaves the home either as it was or sealed.
//!
//! A file that holds some other key is never used, and never written over: it may be somebody's only
//! copy. It is [moved aside](crate::replaced) when its name is needed, or the home is sealed.

use std::collections::BTreeSet;

use tideline_platform::folder::Folder;

use crate::{
    HomePath, Seed,
    disk_key::Secrets,
    disk_key_files::{self, Drafts},
    error::{At, Error},
    files::{self, Durability},
    ownership, replaced,
    unsealing::Kept,
};

const COPIES: [&str; 2] = ["key", "key.copy"];
const SEALED_COPIES: [&str; 2] = ["key.sealed", "key.sealed.copy"];
const SEALED_LABEL: &str = "tideline sealed key, format 3";
const LABEL: &str = "tideline key, format 1";
/// Two damaged copies may disagree on this many bytes of the seed, and it can still be found.
const MOST_DOUBTFUL_BYTES: usize = 12;
/// So many bytes of a damaged checksum still leave no doubt about a seed.
const CONVINCING_BYTES: usize = 24;
/// The files of two keys never agree in so many places.
const TWINS_BYTES: usize = 8;
/// The file of a key has at least so many different bytes, and one that was wiped or filled has not.
const VARIED_BYTES: usize = 24;

/// The seed kept in `home`. If there has never been one it is `fresh`, and without that it is lost.
pub(crate) fn read_or_create(home: &HomePath, fresh: Option<Seed>) -> Result<Seed, Error> {
    // The second copy is written only when the first is durable, so two good copies need no lock.
    if let copies @ [Some(first), Some(second)] = read_copies(home)?
        && first == second
        && let Some(seed) = own_seed(home, copies)
        && !wins_only_by_age(home, &seed)
    {
        return Ok(seed);
    }
    let _turn = take_turn(home)?;
    mend_lone_copies(home)?;
    if is_damaged_rival(home)? {
        return Err(Error::DamagedRivalKey(home.join(COPIES[0]).shown()));
    }
    if let [Some(restored), Some(other)] = read_copies(home)?
        && restored != other
        && !ownership::has_logs(home)
    {
        // Otherwise damage to the first copy would bring the other key back. It can wait for room.
        _ = move_others_aside(home, &restored, false);
    }
    let copies = read_copies(home)?;
    let found = if copies == [None; 2] { [piece_together(home), None] } else { copies };
    let surviving = own_seed(home, found);
    if surviving.is_none() && has_any(home, SEALED_COPIES) {
        return Err(Error::Sealed(home.shown()));
    } else if surviving.is_none() && found != [None; 2] {
        return Err(Error::WrongKey(home.shown()));
    }
    if let Some(restored) = surviving.filter(|it| wins_only_by_age(home, it)) {
        // A copy of the home would give both keys new ages. It can wait for room.
        _ = move_others_aside(home, &restored, true);
    }
    let fresh = fresh.filter(|_| !has_any(home, COPIES));
    let seed = surviving.or(fresh).ok_or_else(|| Error::KeyDamaged(home.shown()))?;
    for (name, _) in COPIES.iter().zip(copies).filter(|(_, copy)| copy.is_none()) {
        match files::write_checked(&home.join(name), LABEL, &seed, Durability::Durable) {
            // Mending a copy can wait for a day when the disk allows it.
            Err(_) if surviving.is_some() => {}
            outcome => outcome?,
        }
    }
    Ok(seed)
}

/// Whether the key is kept only under a passphrase.
pub(crate) fn is_sealed(home: &HomePath) -> Result<bool, Error> {
    Ok(has_any(home, SEALED_COPIES) && own_seed(home, read_copies(home)?).is_none())
}

/// The home's own key, if it was sealed and lies in the clear all the same: after a crash while
/// sealing, or once an earlier backup has been unpacked there.
pub(crate) fn exposed(home: &HomePath) -> Result<Option<Seed>, Error> {
    if !has_any(home, SEALED_COPIES) {
        return Ok(None);
    }
    Ok(own_seed(home, read_copies(home)?).filter(|seed| !has_other_sealed(home, seed)))
}

/// The first of `copies` that may be the key of what the home holds. Logs outrank records, since a
/// single start makes a key and a few records, and a backup may then be put on top of them.
fn own_seed(home: &HomePath, copies: [Option<Seed>; 2]) -> Option<Seed> {
    let seeds = || copies.into_iter().flatten();
    if !ownership::has_logs(home) {
        // No start makes a key beside another, so whichever came here later is the restored one.
        let arrival = |name| arrival(home, name);
        let is_outdone = |seed: &Seed| {
            SEALED_COPIES.map(arrival).iter().max() > COPIES.map(arrival).iter().max()
                && has_other_sealed(home, seed)
        };
        return seeds().next().filter(|seed| !is_outdone(seed));
    }
    seeds().find(|seed| ownership::opens_a_log(home, seed)).or_else(|| {
        let unrivalled = || seeds().filter(|seed| !has_other_sealed(home, seed));
        let proven = unrivalled().find(|seed| ownership::opens_a_record(home, seed));
        proven.or_else(|| unrivalled().find(|seed| !ownership::is_refuted(home, seed)))
    })
}

/// When a file was put in the home. Rot leaves that as it was.
fn arrival(home: &HomePath, name: &str) -> Option<[i64; 2]> {
    home.join(name).status().ok().map(|it| it.change_mark)
}

/// Whether the first copy is beyond mending, and seems to be another key that was put back in a home
/// with no dossier. Had it been sound, it would have taken the place of the second.
fn is_damaged_rival(home: &HomePath) -> Result<bool, Error> {
    let [first, second] = COPIES;
    if !matches!(read_copies(home)?, [None, Some(_)])
        || ownership::has_logs(home)
        || arrival(home, first) <= arrival(home, second)
    {
        return Ok(false);
    }
    let [damaged, sound] = COPIES.map(|name| home.join(name).read().unwrap_or_default());
    let agreeing = damaged.iter().zip(&sound).filter(|(one, other)| one == other).count();
    Ok(agreeing < TWINS_BYTES && BTreeSet::from_iter(damaged).len() >= VARIED_BYTES)
}

/// Whether the home's own `seed` has a sealed rival, and no log tells them apart.
fn wins_only_by_age(home: &HomePath, seed: &Seed) -> bool {
    has_other_sealed(home, seed) && !ownership::has_logs(home)
}

/// Whether `home` has a sealed key that is not `seed`.
pub(crate) fn has_other_sealed(home: &HomePath, seed: &Seed) -> bool {
    has_any(home, SEALED_COPIES) && ownership::was_sealed_by_another(home, seed)
}

/// The key that `home` keeps in the clear, if there is one.
pub(crate) fn in_the_clear(home: &HomePath) -> Result<Option<Seed>, Error> {
    let copies @ [first, second] = read_copies(home)?;
    Ok(own_seed(home, copies).or(first).or(second).or_else(|| piece_together(home)))
}

/// Whether there is any file of a key, however damaged.
pub(crate) fn exists(home: &HomePath) -> bool {
    has_any(home, COPIES) || has_any(home, SEALED_COPIES)
}

/// Writes the form in which `seed` is to be `kept`, and the seed itself unless that is under a passphrase. It must
/// be the caller's turn, and any other key must have [made way](make_way).
pub(crate) fn write(home: &HomePath, seed: &Seed, kept: Option<&Kept>) -> Result<(), Error> {
    // These get their room first and their names last, since the disk key counts as used once they have those.
    let disk_key = kept.and_then(Kept::disk_key).map(|it| Drafts::of(home, it)).transpose()?;
    let (names, label, bytes) = match kept.filter(|it| it.is_under_passphrase()) {
        Some(kept) => {
            // Until the first copy is written, the old passphrase still opens the home.
            let [first, second] = SEALED_COPIES;
            ([second, first], SEALED_LABEL, kept.to_bytes())
        }
        None => (COPIES, LABEL, seed.to_vec()),
    };
    // Both get their room first, or a full disk would leave the home half sealed.
    let paths = names.map(|name| home.join(name));
    let drafts = paths.iter().map(|path| files::Draft::checked(path, label, &bytes));
    for (draft, path) in drafts.collect::<Result<Vec<_>, _>>()?.into_iter().zip(&paths) {
        draft.publish(path, Durability::Durable).at(path)?;
    }
    disk_key.map_or(Ok(()), Drafts::publish)
}

/// Destroys every form of `secrets` but the one that has been [written](write).
pub(crate) fn shred_superseded(
    home: &HomePath,
    secrets: &Secrets,
    kept: Option<&Kept>,
) -> Result<(), Error> {
    let superseded =
        if kept.is_some_and(Kept::is_under_passphrase) { COPIES } else { SEALED_COPIES };
    // A crash while the key was first written may have left it in a draft.
    let drafts = files::drafts_in(home).at(home)?;
    let mut leftovers = drafts.into_iter().chain(superseded.map(|name| home.join(name)));
    leftovers.try_for_each(|file| files::shred(&file).at(&file))?;
    kept.and_then(Kept::disk_key)
        .map_or(Ok(()), |it| disk_key_files::shred_earlier(home, secrets, it.id))
}

/// Moves every key but `seed` to a folder of its own, and returns that if there was any. The caller
/// says whether the files that cannot be read, being sealed or damaged, are another key's.
pub(crate) fn make_way(
    home: &HomePath,
    seed: &Seed,
    is_unread_foreign: bool,
) -> Result<Option<HomePath>, Error> {
    let _turn = take_turn(home)?;
    move_others_aside(home, seed, is_unread_foreign)
}

/// [`make_way`], for a caller whose turn it is.
fn move_others_aside(
    home: &HomePath,
    seed: &Seed,
    is_unread_foreign: bool,
) -> Result<Option<HomePath>, Error> {
    let copies =
        read_copies(home).or_else(|it| if it.is_forbidden() { Err(it) } else { Ok([None; 2]) })?;
    let unread = SEALED_COPIES.into_iter().chain([replaced::ESCROW]).map(|name| (name, None));
    let files = COPIES.into_iter().zip(copies).chain(unread);
    let foreign = files.filter(|(_, held)| held.map_or(is_unread_foreign, |it| it != *seed));
    let names = Vec::from_iter(foreign.map(|it| it.0).filter(|name| home.join(name).exists()));
    let others = Vec::from_iter(copies.into_iter().flatten().filter(|it| it != seed));
    (!names.is_empty()).then(|| replaced::move_aside(home, &names, seed, &others)).transpose()
}

/// Writes the key again from memory, in the form in which it was kept, if both its copies are lost. The files
/// of a disk key are mended whatever is wrong with them.
pub(crate) fn mend(home: &HomePath, seed: &Seed, kept: Option<&Kept>) -> Result<(), Error> {
    let is_lost = match kept.is_some_and(Kept::is_under_passphrase) {
        true => read_sealed(home)? == [None, None],
        false => match read_or_create(home, None) {
            Err(Error::KeyDamaged(_)) => true,
            outcome => outcome.map(|_| false)?,
        },
    };
    let _turn = take_turn(home)?;
    if is_lost {
        write(home, seed, kept)?;
        return shred_superseded(home, &Secrets::of(*seed), kept);
    }
    kept.and_then(Kept::disk_key).map_or(Ok(()), |it| Drafts::of(home, it)?.publish())
}

/// What each copy of `key.sealed` holds.
pub(crate) fn read_sealed(home: &HomePath) -> Result<[Option<Kept>; 2], Error> {
    Ok(read_pair(home, SEALED_COPIES, SEALED_LABEL)?.map(|bytes| Kept::from_bytes(bytes?)))
}

/// Has every file hold what a passphrase has opened, but for a `stray` key of somebody else's. It must be the caller's
/// turn. This can wait for a day when there is room, unless a rival copy could take the place of that one.
pub(crate) fn align(
    home: &HomePath,
    secrets: &Secrets,
    kept: &Kept,
    stray: Option<&Kept>,
) -> Result<(), Error> {
    let mut outcome = Ok(());
    for (name, copy) in SEALED_COPIES.into_iter().zip(read_sealed(home)?) {
        if copy.as_ref().is_none_or(|it| it != kept && Some(it) != stray) {
            let path = home.join(name);
            let written =
                files::write_checked(&path, SEALED_LABEL, &kept.to_bytes(), Durability::Durable);
            outcome = outcome.and(if copy.is_some() { written } else { Ok(()) });
        }
    }
    let Some(wrapped) = kept.disk_key() else { return Ok(()) };
    _ = Drafts::of(home, wrapped).and_then(Drafts::publish);
    if disk_key_files::read(home, wrapped.id).is_none() {
        return outcome;
    }
    _ = disk_key_files::shred_earlier(home, secrets, wrapped.id);
    Ok(())
}

/// Locks the directory itself. Unlike the home's lock, this is held only for the length of a call.
pub(crate) fn take_turn(home: &HomePath) -> Result<Folder, Error> {
    let turn = home.for_reading().and_then(|it| Folder::open(&it)).at(home)?;
    turn.lockable().lock().at(home).map(|()| turn)
}

fn has_any(home: &HomePath, names: [&str; 2]) -> bool {
    names.iter().any(|name| home.join(name).exists())
}

fn read_copies(home: &HomePath) -> Result<[Option<Seed>; 2], Error> {
    Ok(read_pair(home, COPIES, LABEL)?.map(|bytes| Seed::try_from(bytes?).ok()))
}

/// Reads two copies. One that the disk cannot read counts as damaged, if the other is good. One that this
/// user may not read can be sound, and so must not be mended.
fn read_pair(
    home: &HomePath,
    names: [&str; 2],
    label: &str,
) -> Result<[Option<Vec<u8>>; 2], Error> {
    match names.map(|name| files::read_checked(&home.join(name), label)) {
        [Err(error), _] | [_, Err(error)] if error.is_forbidden() => Err(error),
        [Ok(Some(first)), Err(_)] => Ok([Some(first), None]),
        [Err(_), Ok(Some(second))] => Ok([None, Some(second)]),
        [first, second] => Ok([first?, second?]),
    }
}

/// Mends each damaged copy that shows by itself which key it is, if the other copy is not of that key.
/// A restored one would otherwise be taken for a twin of the key that it was to replace.
fn mend_lone_copies(home: &HomePath) -> Result<(), Error> {
    let copies = read_copies(home)?;
    for (name, _) in COPIES.iter().zip(copies).filter(|(_, copy)| copy.is_none()) {
        let path = home.join(name);
        if let Some(seed) = nearly_in(&path).filter(|&seed| !copies.contains(&Some(seed))) {
            files::write_checked(&path, LABEL, &seed, Durability::Durable)
                .or_else(|error| if copies == [None; 2] { Ok(()) } else { Err(error) })?;
        }
    }
    Ok(())
}

/// The seed in a file, if at most one of its bytes is wrong, and few of its checksum's.
fn nearly_in(path: &HomePath) -> Option<Seed> {
    let bytes = path.read().ok()?;
    let (&seed, sum) = bytes.split_first_chunk::<32>()?;
    let is_vouched_for = |seed: &Seed| {
        let right = files::checksum(LABEL, seed);
        right.as_bytes().iter().zip(sum).filter(|(one, other)| one == other).count()
            >= CONVINCING_BYTES
    };
    let guesses = |place| (0..=u8::MAX).map(move |byte| with_byte(seed, place, byte));
    (0..seed.len()).flat_map(guesses).find(is_vouched_for)
}

/// Finds the seed when both copies are damaged. Where they differ one of them is right, except
/// perhaps in one place, and their checksums tell which mixture is the seed.
fn piece_together(home: &HomePath) -> Option<Seed> {
    let [first, second] = COPIES.map(|name| {
        let bytes = home.join(name).read().ok()?;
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
