//! Sealing a home under the system's keychain, so that logging in to the computer unlocks it.
//!
//! The keychain holds a random passphrase, and the home is sealed under that like any other. Two public
//! records name the keychain's entry. Each sealing makes a new one, which one record names beforehand and the
//! other only afterwards, so no crash locks the owner out. A third is named after the entry, so that an earlier
//! copy which is unpacked over the home does not overwrite it. An entry is never changed or removed, since earlier
//! copies of the home need it. The keys that a home has replaced are sealed with it, so their homes have the
//! same records. Every call here may block.

use keyring::Entry;
use tideline_store::{Error, Home, Record, Rescue, record};

use crate::{Kind, Problem};

const SERVICE: &str = "Tideline";
const ABSENT: &str = "this computer has no keychain that answers";
const ENTRY_RECORDS: [Record; 2] = record::KEYCHAIN.copies();

/// An entry of the keychain.
struct Kept {
    name: Vec<u8>,
    passphrase: String,
}

/// Whether the keychain has been given a passphrase for this home.
pub fn is_in_use(home: &Home) -> Result<bool, Problem> {
    Ok(!names(home)?.is_empty())
}

/// Unlocks a home with the keychain's passphrase, and says whether there was one that fits.
pub fn unlock(home: &Home) -> Result<bool, Problem> {
    for Kept { name, passphrase } in entries(names(home)?)? {
        match home.unlock(&passphrase) {
            // A crash came between a change of passphrase and the change to the records.
            Err(Error::WrongPassphrase | Error::OtherPassphrase(_)) => continue,
            unlocked => unlocked?,
        }
        // Mending a record can wait for a day when there is room.
        _ = record(home, &name);
        // Unlocking seals any key that lay in the clear beside the home's own.
        let replaced = home.replaced_homes().unwrap_or_default();
        for unnamed in replaced.iter().filter(|it| names(it).is_ok_and(|names| names.is_empty())) {
            _ = record(unnamed, &name);
        }
        return Ok(true);
    }
    Ok(false)
}

/// Seals a home under a new entry, since a backup of the keychain has the old one.
pub(crate) fn seal(home: &Home) -> Result<Rescue, Problem> {
    let fits = |it: &Kept| home.unlock(&it.passphrase).is_ok();
    let earlier = match entries(names(home)?)? {
        several if several.len() > 1 => several.into_iter().find(fits),
        mut one => one.pop(),
    };
    let Kept { name, passphrase } = make_entry()?;
    for home in home.replaced_homes()?.iter().chain([home]) {
        // The earlier name is never absent from both.
        record(home, earlier.as_ref().map_or(&name, |it| &it.name))?;
        home.public_records().put(ENTRY_RECORDS[1], &name)?;
        home.public_records()
            .put(record::KEYCHAIN_ENTRY.of(&String::from_utf8_lossy(&name)), &[])?;
    }
    let rescue = home.seal(&passphrase)?;
    // The phrase must be shown whatever comes of this, and the next unlocking mends the home's own.
    for home in home.replaced_homes().iter().flatten().chain([home]) {
        _ = record(home, &name).and_then(|()| unmark_all_but(home, &name));
    }
    Ok(rescue)
}

/// Stops using the keychain, once the home no longer needs its passphrase.
pub fn forget(home: &Home) -> Result<(), Problem> {
    for home in home.replaced_homes()?.iter().chain([home]) {
        unmark_all_but(home, &[])?;
        home.public_records().remove(record::KEYCHAIN)?;
    }
    Ok(())
}

/// Whether a call here failed because no keychain is running, and not because one refused.
pub fn is_absent(problem: &Problem) -> bool {
    problem.cause == ABSENT
}

fn make_entry() -> Result<Kept, Problem> {
    let mut random = [0; 48];
    getrandom::fill(&mut random).map_err(Problem::unexpected)?;
    let (name, fresh) = (hex::encode(&random[..16]), hex::encode(&random[16..]));
    Entry::new(SERVICE, &name).and_then(|it| it.set_password(&fresh)).map_err(unavailable)?;
    // What is used is what the keychain gives back, or one that keeps nothing would lose the home.
    entries(vec![name.into_bytes()])?.pop().ok_or_else(|| unavailable(keyring::Error::NoEntry))
}

/// Makes both records name this entry.
fn record(home: &Home, name: &[u8]) -> Result<(), Error> {
    let records = home.public_records();
    let is_due = |&record: &Record| records.get(record).ok().flatten().as_deref() != Some(name);
    let mut due = ENTRY_RECORDS.into_iter().filter(is_due);
    due.try_for_each(|record| records.put(record, name))
}

/// Removes the records that are named after other entries.
fn unmark_all_but(home: &Home, name: &[u8]) -> Result<(), Error> {
    let records = home.public_records();
    let mut others =
        records.suffixes(record::KEYCHAIN_ENTRY)?.into_iter().filter(|it| it.as_bytes() != name);
    others.try_for_each(|other| records.remove(record::KEYCHAIN_ENTRY.of(&other)))
}

/// The names in the records. One that the disk cannot read counts as damaged, if the other is good.
fn names(home: &Home) -> Result<Vec<Vec<u8>>, Error> {
    let mut names = match ENTRY_RECORDS.map(|record| home.public_records().get(record)) {
        [Ok(Some(name)), Err(_)] | [Err(_), Ok(Some(name))] => vec![name],
        [first, second] => first?.into_iter().chain(second?).collect(),
    };
    names.dedup();
    let marked = home.public_records().suffixes(record::KEYCHAIN_ENTRY).unwrap_or_default();
    let more =
        Vec::from_iter(marked.into_iter().map(String::into_bytes).filter(|it| !names.contains(it)));
    names.extend(more);
    Ok(names)
}

/// The entries that the keychain has under these names.
fn entries(names: Vec<Vec<u8>>) -> Result<Vec<Kept>, Problem> {
    let read = |name: Vec<u8>| match Entry::new(SERVICE, &String::from_utf8_lossy(&name))
        .and_then(|it| it.get_password())
    {
        Err(keyring::Error::NoEntry) => None,
        read => Some(read.map(|passphrase| Kept { name, passphrase }).map_err(unavailable)),
    };
    names.into_iter().filter_map(read).collect()
}

fn unavailable(error: keyring::Error) -> Problem {
    let (cause, step) = match error {
        // The library looks for a keychain only once in a process.
        keyring::Error::NoDefaultStore => (
            ABSENT.into(),
            "start the keychain's service, and then stop tideline and start it again",
        ),
        error => (
            format!("the system's keychain cannot be used: {error}"),
            "unlock the keychain and try again",
        ),
    };
    Kind::Failed.because(cause, format!("{step}, or use a passphrase or the recovery phrase"))
}
