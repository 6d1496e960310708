//! Leaving no draft in a user's folder, where its text would be handed on unseen.
//!
//! A command that is told to stop deletes its own drafts. Those of one that was killed outright are
//! deleted by the next that writes there. Writers share a lock on the folder, so that a draft which
//! is still being written is never taken for one of those.

use std::{
    collections::BTreeMap,
    fs::{self, TryLockError},
    io::ErrorKind,
    path::{Path, PathBuf},
    sync::{Mutex, MutexGuard, PoisonError},
    time::{Duration, Instant},
};

use tideline_api::Problem;
use tideline_platform::{file::Latch, folder::latch, signals::Stops};

use crate::files::file_problem;

/// How the name of a draft begins, in a folder of exported text where it must not pass for a document.
pub const HIDDEN_PREFIX: &str = ".tideline-draft-";
/// How that of a bundle's or an exhibit's begins, so that a stick which holds one does not look empty.
pub const VISIBLE_PREFIX: &str = "unfinished-tideline-draft-";
/// Clearing a folder takes far less. A longer lock is some other program's, as under `flock`.
const CLEARING_PATIENCE: Duration = Duration::from_secs(1);
/// Replacing one small file takes far less.
const TURN_PATIENCE: Duration = Duration::from_secs(3);
const LOCK_RETRY: Duration = Duration::from_millis(5);
/// Each lock takes an open file, and an export can have any number of folders.
const MOST_LOCKS: usize = 64;

static LEFTOVERS: Mutex<Leftovers> =
    Mutex::new(Leftovers { drafts: Vec::new(), folders: BTreeMap::new() });

/// What this process would leave behind if it ended now.
pub struct Leftovers {
    drafts: Vec<PathBuf>,
    /// The folders that it writes to, each with its lock.
    folders: BTreeMap<PathBuf, Option<Latch>>,
}

impl Leftovers {
    /// No signal that asks the process to stop takes effect until the result is dropped.
    pub fn lock() -> MutexGuard<'static, Self> {
        LEFTOVERS.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Makes ready to write drafts in `folder`.
    pub fn enter(&mut self, folder: &Path) -> Result<(), Problem> {
        if self.folders.is_empty() {
            tokio::spawn(clear_up_on(Stops::unless_ignored().map_err(Problem::unexpected)?));
        }
        if !self.folders.contains_key(folder) {
            let lock = clear_and_lock(folder)?.filter(|_| self.folders.len() < MOST_LOCKS);
            self.folders.insert(folder.to_owned(), lock);
        }
        Ok(())
    }

    /// Waits until no other command writes in `folder`, and keeps them out until this one [leaves](Self::leave).
    /// A lock that outlasts the wait is no reason to fail.
    pub fn enter_alone(&mut self, folder: &Path) -> Result<(), Problem> {
        self.enter(folder)?;
        let Some(Some(lock)) = self.folders.get(folder) else { return Ok(()) };
        _ = lock.unlock();
        let began = Instant::now();
        while is_refused(lock.try_lock()) && began.elapsed() < TURN_PATIENCE {
            std::thread::sleep(LOCK_RETRY);
        }
        Ok(())
    }

    /// Lets go of a folder in which this process has no draft, and will write only [alone](Self::enter_alone).
    pub fn leave(&mut self, folder: &Path) {
        if let Some(Some(lock)) = self.folders.get(folder) {
            _ = lock.unlock();
        }
    }

    /// Has a draft deleted if the process is told to stop.
    pub fn add(&mut self, draft: &Path) {
        self.drafts.push(draft.to_owned());
    }
}

async fn clear_up_on(mut stops: Stops) {
    let stop = stops.next().await;
    let leftovers = Leftovers::lock();
    // Those that were published or dropped are gone already.
    leftovers.drafts.iter().for_each(|draft| _ = fs::remove_file(draft));
    stop.end_process();
}

/// Deletes the drafts in a folder if nobody is writing there, and then takes a writer's lock.
fn clear_and_lock(folder: &Path) -> Result<Option<Latch>, Problem> {
    // A home's folder is locked for each use of its key's files, which would wait for this writer for ever.
    if tideline_store::is_home(folder) {
        return Ok(None);
    }
    // A drop box cannot be opened, and a missing folder is reported when the draft is made.
    let Ok(lock) = latch(folder) else { return Ok(None) };
    if !is_refused(lock.try_lock()) {
        remove_drafts(folder)?;
    }
    let began = Instant::now();
    while is_refused(lock.try_lock_shared()) && began.elapsed() < CLEARING_PATIENCE {
        std::thread::sleep(LOCK_RETRY);
    }
    Ok(Some(lock))
}

fn is_refused(outcome: Result<(), TryLockError>) -> bool {
    matches!(outcome, Err(TryLockError::WouldBlock))
}

fn remove_drafts(folder: &Path) -> Result<(), Problem> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let is_draft =
        |name: &str| [HIDDEN_PREFIX, VISIBLE_PREFIX].iter().any(|it| name.starts_with(it));
    let drafts = entries.filter(|it| is_draft(&it.file_name().to_string_lossy()));
    drafts.map(|it| it.path()).try_for_each(|draft| match fs::remove_file(&draft) {
        // In a shared folder it may be another user's.
        Err(error) if error.kind() == ErrorKind::PermissionDenied => Ok(()),
        outcome => outcome.map_err(|error| file_problem(&draft, &error)),
    })
}
