//! Sealing a home under the system's keychain, so that logging in to the computer unlocks it.
//!
//! The keychain holds a random passphrase, and the home is sealed under that like any other. A public
//! record names the keychain's entry. Both are in place before the home is sealed, and are removed only
//! after it has another passphrase, so no crash locks its owner out. Every call here may block.

use keyring::Entry;
use tideline_store::{Durability, Error, Home};

use crate::{Kind, Problem};

const SERVICE: &str = "Tideline";
const ENTRY_RECORD: &str = "keychain";

/// Whether the keychain has been given a passphrase for this home.
pub fn is_in_use(home: &Home) -> Result<bool, Problem> {
    Ok(home.public_records().get(ENTRY_RECORD)?.is_some())
}

/// Unlocks a home with the keychain's passphrase, and says whether there was one that fits.
pub fn unlock(home: &Home) -> Result<bool, Problem> {
    let Some(passphrase) = passphrase(home)? else { return Ok(false) };
    match home.unlock(&passphrase) {
        // A crash came between a change of passphrase and the change to the keychain.
        Err(Error::WrongPassphrase) => Ok(false),
        unlocked => Ok(unlocked.map(|()| true)?),
    }
}

/// Seals a home under the keychain's passphrase, which is made if there is none.
pub(crate) fn seal(home: &Home) -> Result<(), Problem> {
    if passphrase(home)?.is_none() {
        let mut random = [0; 48];
        getrandom::fill(&mut random).map_err(Problem::unexpected)?;
        let (name, fresh) = (hex::encode(&random[..16]), hex::encode(&random[16..]));
        Entry::new(SERVICE, &name).and_then(|it| it.set_password(&fresh)).map_err(unavailable)?;
        home.public_records().put(ENTRY_RECORD, name.as_bytes(), Durability::Durable)?;
    }
    // What is used is what the keychain gives back, or one that keeps nothing would lose the home.
    let kept = passphrase(home)?.ok_or_else(|| unavailable(keyring::Error::NoEntry))?;
    Ok(home.seal(&kept)?)
}

/// Stops using the keychain, once the home no longer needs its passphrase.
pub fn forget(home: &Home) -> Result<(), Problem> {
    if is_in_use(home)? {
        // An entry that cannot be removed opens nothing but older backups.
        _ = entry(home).map(|entry| entry.map(|entry| entry.delete_credential()));
        home.public_records().remove(ENTRY_RECORD)?;
    }
    Ok(())
}

fn passphrase(home: &Home) -> Result<Option<String>, Problem> {
    match entry(home)?.map(|entry| entry.get_password()) {
        None | Some(Err(keyring::Error::NoEntry)) => Ok(None),
        Some(read) => read.map(Some).map_err(unavailable),
    }
}

fn entry(home: &Home) -> Result<Option<Entry>, Problem> {
    let name = home.public_records().get(ENTRY_RECORD)?;
    let entry = name.map(|name| Entry::new(SERVICE, &String::from_utf8_lossy(&name)));
    entry.transpose().map_err(unavailable)
}

fn unavailable(error: keyring::Error) -> Problem {
    let (cause, step) = match error {
        // The library looks for a keychain only once in a process.
        keyring::Error::NoDefaultStore => (
            "this computer has no keychain that answers".into(),
            "start the keychain's service, and then stop tideline and start it again",
        ),
        error => (
            format!("the system's keychain cannot be used: {error}"),
            "unlock the keychain and try again",
        ),
    };
    Kind::Failed.because(cause, format!("{step}, or use a passphrase or the recovery phrase"))
}
