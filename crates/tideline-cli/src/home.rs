//! Taking turns at a home. Whoever holds its lock is its peer; a peer that serves the API says
//! where, in a record that only this user can read, and that needs no passphrase.

use std::{path::PathBuf, pin::pin, time::Duration};

use indicatif::ProgressBar;
use tideline_api::{Access, Kind, Problem, keychain};
use tideline_store::{Durability, Error, Home, LockedHome};
use tokio::{
    task::spawn_blocking,
    time::{sleep, timeout},
};

use crate::{client::Client, console::Console, passphrase};

const ACCESS_RECORD: &str = "api";
/// Long enough for another command to open a large dossier, or to make a first copy.
const PATIENCE: Duration = Duration::from_secs(120);
const SILENT_WAIT: Duration = Duration::from_secs(1);
const RETRY: Duration = Duration::from_millis(5);

/// How a home can be used.
pub enum Turn {
    /// By this process.
    Ours(LockedHome),
    /// Through the peer that is running on it.
    Running(Access),
}

/// Opens the home that was asked for, or the usual one, making it on first use.
pub fn open(path: Option<PathBuf>) -> Result<Home, Problem> {
    let usual = || Some(std::env::home_dir()?.join(".tideline"));
    let homeless = || Kind::Invalid.because("you have no home folder", "give one with --home");
    Ok(Home::open(path.or_else(usual).ok_or_else(homeless)?)?)
}

/// Unlocks a sealed home by the keychain, with the passphrase that was given, or else with one typed
/// now. Nothing is asked if a running peer can do the work.
pub async fn unlock(home: &Home, given: Option<&str>, console: Console) -> Result<(), Problem> {
    if given.is_some() && !home.is_sealed()? {
        let warning = "this home has no passphrase, so whoever takes its disk can read it";
        console.alarm(warning, "`tideline seal` gives it one");
    }
    unlock_by_keychain(home, given).await?;
    if !home.needs_passphrase()? {
        return Ok(());
    }
    match given {
        // It is then meant to take the keychain's place, which is for the running peer to check.
        Some(_) if keychain::is_in_use(home)? && !is_ours(home).await? => {}
        Some(passphrase) => home.unlock(passphrase)?,
        None if console.is_attended() && is_ours(home).await? => {
            home.unlock(&passphrase::ask("Passphrase")?)?;
        }
        None => {}
    }
    Ok(())
}

/// Unlocks a home that is sealed under the keychain, unless a running peer can do the work. A keychain
/// that fails is an error only if no passphrase was `given` either.
pub async fn unlock_by_keychain(home: &Home, given: Option<&str>) -> Result<(), Problem> {
    if home.needs_passphrase()? && keychain::is_in_use(home)? && is_ours(home).await? {
        let home = home.clone();
        let unlocking = spawn_blocking(move || keychain::unlock(&home));
        if let (Err(problem), None) = (unlocking.await.map_err(Problem::unexpected)?, given) {
            return Err(problem);
        }
    }
    Ok(())
}

async fn is_ours(home: &Home) -> Result<bool, Problem> {
    Ok(matches!(take_turn(home).await?, Turn::Ours(_)))
}

/// Waits until the home is free, or a running peer answers for it.
pub async fn take_turn(home: &Home) -> Result<Turn, Problem> {
    let mut turn = pin!(await_turn(home));
    if let Ok(outcome) = timeout(SILENT_WAIT, &mut turn).await {
        return outcome;
    }
    let notice = ProgressBar::new_spinner().with_message("Waiting for another tideline process");
    notice.tick();
    let outcome = timeout(PATIENCE, turn).await;
    notice.finish_and_clear();
    outcome.map_err(|_| Error::InUse(home.path().into()))?
}

async fn await_turn(home: &Home) -> Result<Turn, Problem> {
    loop {
        match home.lock(Duration::ZERO) {
            Ok(locked) => {
                // A peer that was killed leaves its record, and its port to anyone.
                withdraw(&locked)?;
                return Ok(Turn::Ours(locked));
            }
            Err(Error::InUse(_)) => {}
            Err(error) => return Err(error.into()),
        }
        if let Some(access) = announced(home)?
            && Client::is_answering(&access).await
        {
            return Ok(Turn::Running(access));
        }
        sleep(RETRY).await;
    }
}

/// Tells later commands where the API is.
pub fn announce(home: &Home, access: &Access) -> Result<(), Problem> {
    let record = serde_json::to_vec(access).map_err(Problem::unexpected)?;
    Ok(home.public_records().put(ACCESS_RECORD, &record, Durability::Cache)?)
}

/// Undoes [`announce`].
pub fn withdraw(home: &Home) -> Result<(), Problem> {
    if announced(home)?.is_some() {
        home.public_records().remove(ACCESS_RECORD)?;
    }
    Ok(())
}

fn announced(home: &Home) -> Result<Option<Access>, Problem> {
    let record = home.public_records().get(ACCESS_RECORD)?;
    Ok(record.and_then(|record| serde_json::from_slice(&record).ok()))
}
