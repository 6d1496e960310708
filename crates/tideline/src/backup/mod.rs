//! The backup that runs by itself: every dossier and held exhibit, in a folder that only the recovery
//! phrase opens.
//!
//! 1. A file is never changed. One is deleted only once this home has durably written another that holds all of it.
//! 2. So a home that is damaged, rolled back or half restored adds to the folder, and takes nothing from it.
//! 3. A backup is called complete only if every file that it needs is there at its full length, and had the
//!    right bytes when it was last read back: that day, or that very time if the user asked.
//! 4. A drive can hang, and an attempt is then called off. So no step writes a record after it has waited for the drive.

mod list;
mod places;
mod restoring;
mod writing;

use std::{
    convert::Infallible,
    path::PathBuf,
    pin::pin,
    sync::{Mutex, PoisonError},
    time::{Duration, Instant},
};

pub use places::{Place, Places, places};
pub use restoring::{Recovery, Restore, await_recovery, restore};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tideline_node::unix_millis;
use tideline_store::{Home, Record, Records, backup::BackupFolder, record};
use tokio::{sync::Notify, time::timeout};
use utoipa::ToSchema;
pub(crate) use writing::outdate_history;

use crate::{Kind, Problem, Service, card_text::CardText, kept::Text};

const PERIOD_MS: u64 = 60 * 60 * 1000;
const RETRY_MS: u64 = 10 * 60 * 1000;
/// A backup that has failed for this long is shown on every page.
const OVERDUE_MS: u64 = 24 * PERIOD_MS;
/// Reading every exhibit back each hour would drain a battery, or fill a line.
const READ_BACK_MS: u64 = 24 * PERIOD_MS;
/// How often the clock is looked at. A peer that has just started has colleagues to catch up with first.
const CHECK: Duration = Duration::from_secs(30);
/// An attempt that runs for longer is reported, if the backup is overdue.
const SLOW: Duration = Duration::from_secs(30);
/// How long a change of folder waits for an attempt before it calls that off.
const PATIENCE: Duration = Duration::from_secs(5);

/// What a peer's requests about its backup share.
#[derive(Default)]
pub(crate) struct Backups {
    /// Held while the settings or the folder are being changed.
    turn: tokio::sync::Mutex<()>,
    is_wanted: Notify,
    is_called_off: Notify,
    /// When the latest attempt began.
    began: Mutex<Option<Instant>>,
    /// Why the last attempt failed, even if the home had no room to say so.
    failure: Mutex<Option<String>>,
    recovery: Mutex<Option<Recovery>>,
    is_recovery_wanted: Notify,
}

/// What the home remembers of its backup as a whole.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Settings {
    folder: PathBuf,
    completed_at_ms: Option<u64>,
    failure: Option<String>,
    /// The files that a new laptop has yet to take in, the last first.
    #[serde(default)]
    to_restore: Vec<restoring::Pending>,
    /// How many it had to give up.
    #[serde(default)]
    unrestored: usize,
    /// What it found to be missing.
    #[serde(default)]
    missing: Vec<String>,
    list: Option<list::Own>,
}

/// What a file holds, which is its first part.
#[derive(Clone, Serialize, Deserialize)]
struct Label {
    dossier: String,
    /// The exhibit, unless it is the history.
    blob: Option<String>,
    /// Which history, if it is one.
    edition: Option<list::Edition>,
    /// The name that the user goes by.
    person: Option<String>,
    /// Her card. A dossier may know one that she has since replaced.
    card: Option<Text<CardText>>,
}

/// How this home's backup stands.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Backup {
    /// Where it goes, if there is one.
    #[schema(value_type = Option<String>)]
    pub folder: Option<PathBuf>,
    /// Whether this home has a recovery phrase, without which it can have none.
    pub has_phrase: bool,
    /// How long ago it last held everything.
    pub age_s: Option<u64>,
    /// Why the last attempt failed, if it did.
    pub failure: Option<String>,
    /// Whether it has failed, and has not been complete for a day.
    pub is_overdue: bool,
    /// Whether it is being written or restored now.
    pub is_running: bool,
    /// How many of its files have yet to be restored.
    pub files_to_restore: usize,
    /// How many of them were missing, damaged or under another phrase, and so were not.
    pub files_unrestored: usize,
    /// What the restoring found no file of, such as a dossier by its name.
    pub missing: Vec<String>,
}

/// Where the backup is to go.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BackUpTo {
    /// The whole path of a folder that exists. Without one there are no more backups, and those so far stay.
    #[schema(value_type = Option<String>)]
    pub folder: Option<PathBuf>,
}

/// How this home's backup stands.
pub async fn status(service: &Service) -> Result<Backup, Problem> {
    let home = Home::clone(service.home());
    let read = move || {
        Ok((has_written_phrase(&home)?, load::<Settings>(&home.records(), record::BACKUP)?))
    };
    let (has_phrase, settings) = blocking(read).await?;
    let Some(settings) = settings else { return Ok(Backup { has_phrase, ..Backup::default() }) };
    let age_ms = settings.completed_at_ms.map(|it| unix_millis().saturating_sub(it));
    let failure = lock(&service.backups.failure).clone().or(settings.failure);
    let is_running = service.backups.turn.try_lock().is_err();
    let running = lock(&service.backups.began).filter(|_| is_running).map(|it| it.elapsed());
    // A first backup may well take hours.
    let is_stuck =
        running.is_some_and(|it| it > SLOW && age_ms.unwrap_or(it.as_millis() as u64) > OVERDUE_MS);
    let stuck = "it has not finished yet, and its drive may have stopped answering";
    let failure = failure.or(is_stuck.then(|| stuck.into()));
    Ok(Backup {
        folder: Some(settings.folder),
        has_phrase,
        age_s: age_ms.map(|it| it / 1000),
        is_overdue: failure.is_some() && age_ms.is_none_or(|it| it > OVERDUE_MS),
        failure,
        is_running,
        files_to_restore: settings.to_restore.len(),
        files_unrestored: settings.unrestored,
        missing: settings.missing,
    })
}

/// Chooses the folder, or ends the backups. A running peer begins the first at once.
pub async fn back_up_to(
    service: &Service,
    BackUpTo { folder }: BackUpTo,
) -> Result<Backup, Problem> {
    let (mut waiting, home) = (pin!(service.backups.turn.lock()), Home::clone(service.home()));
    let turn = loop {
        match timeout(PATIENCE, &mut waiting).await {
            Ok(turn) => break turn,
            // The rest of a restoring would be forgotten, or sought in the new folder.
            Err(_) if status(service).await?.files_to_restore > 0 => {}
            Err(_) => service.backups.is_called_off.notify_waiters(),
        }
    };
    *lock(&service.backups.began) = None;
    blocking(move || match folder {
        Some(chosen) => choose(&home, chosen),
        None => Ok(home.records().remove(record::BACKUP)?),
    })
    .await?;
    *lock(&service.backups.failure) = None;
    drop(turn);
    service.backups.is_wanted.notify_one();
    status(service).await
}

/// A phrase that is on no paper, such as the one that linking draws, would open the backup for nobody.
fn has_written_phrase(home: &Home) -> Result<bool, Problem> {
    Ok(home.has_lasting_phrase()? && !home.records().contains(record::PHRASE_UNWRITTEN)?)
}

fn choose(home: &Home, chosen: PathBuf) -> Result<(), Problem> {
    if !has_written_phrase(home)? {
        let cause = "a backup is opened by the recovery phrase, and none has been written down for this home";
        return Err(Kind::Conflict.because(cause, "`tideline seal` gives it one"));
    } else if !chosen.is_absolute() || !chosen.is_dir() {
        let cause = format!("there is no folder {}", chosen.display());
        return Err(Kind::NotFound.because(cause, "give the whole path of one that exists"));
    }
    let real = |path: &PathBuf| path.canonicalize().unwrap_or_else(|_| path.clone());
    if real(&chosen).starts_with(real(&home.path())) {
        let cause = "that folder is inside the home, and would be lost with it";
        return Err(Kind::Invalid.because(cause, "choose one on another disk"));
    }
    let folder = BackupFolder::within(&chosen, &home.seed()?);
    folder.make().map_err(unusable)?;
    // A disk that comes back under another name must not end a restoring.
    let Settings { to_restore, list, .. } =
        load(&home.records(), record::BACKUP)?.unwrap_or_default();
    let settings = Settings { folder: folder.0, to_restore, list, ..Settings::default() };
    save(&home.records(), record::BACKUP, &settings)
}

/// Reads the backup back and brings it up to date, after finishing any restoring. Whether that worked is in
/// the answer.
pub async fn back_up_now(service: &Service) -> Result<Backup, Problem> {
    back_up(service, true).await
}

async fn back_up(service: &Service, is_asked: bool) -> Result<Backup, Problem> {
    let (turn, records) = (service.backups.turn.lock().await, service.home().records());
    let Some(mut settings) = load::<Settings>(&records, record::BACKUP)? else {
        return Err(Kind::Conflict
            .because("this home has no backup", "`tideline backup to FOLDER` begins one"));
    };
    let began_ms = unix_millis();
    *lock(&service.backups.began) = Some(Instant::now());
    let attempt = async {
        let restored = restoring::take_in(service, &mut settings).await;
        // New work must be backed up even if some old file cannot be read.
        restored.and(writing::write_all(service, &mut settings, is_asked).await)
    };
    let outcome = tokio::select! {
        outcome = attempt => outcome,
        () = service.backups.is_called_off.notified() => {
            Err(Kind::Conflict.because("it was called off", "try again"))
        }
    };
    settings.completed_at_ms =
        if outcome.is_ok() { Some(began_ms) } else { settings.completed_at_ms };
    settings.failure = outcome.err().map(|it| it.cause);
    let failure = settings.failure.clone();
    let saved = blocking(move || save(&records, record::BACKUP, &settings)).await;
    *lock(&service.backups.failure) = failure.or(saved.err().map(|it| it.cause));
    drop(turn);
    status(service).await
}

/// Backs up soon after it begins and then every hour, for as long as it is polled.
pub async fn keep_backing_up(service: &Service) -> Infallible {
    let (records, wanted) = (service.home().records(), &service.backups.is_wanted);
    let (mut quiet_ms, mut is_first) = (0..0, true);
    loop {
        let is_due = match load::<Settings>(&records, record::BACKUP) {
            Ok(None) => {
                wanted.notified().await;
                true
            }
            Ok(Some(settings)) if is_first && !settings.to_restore.is_empty() => true,
            // This is by the wall's clock, since the other stops while a laptop sleeps.
            _ => {
                timeout(CHECK, wanted.notified()).await.is_ok()
                    || !quiet_ms.contains(&unix_millis())
            }
        };
        is_first = false;
        if is_due && records.contains(record::BACKUP).unwrap_or(true) {
            let failure =
                back_up(service, false).await.map_or_else(|it| Some(it.cause), |it| it.failure);
            let now_ms = unix_millis();
            quiet_ms = now_ms..now_ms + if failure.is_some() { RETRY_MS } else { PERIOD_MS };
            if let Some(failure) = failure {
                tracing::warn!("the backup failed: {failure}");
            }
        }
    }
}

fn load<T: DeserializeOwned>(records: &Records, record: Record) -> Result<Option<T>, Problem> {
    Ok(records.get(record)?.and_then(|it| serde_json::from_slice(&it).ok()))
}

fn save(records: &Records, record: Record, value: &impl Serialize) -> Result<(), Problem> {
    Ok(records.put(record, &serde_json::to_vec(value).map_err(Problem::unexpected)?)?)
}

/// A slow disk must hold up no queue that the user waits in.
async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Problem> + Send + 'static,
) -> Result<T, Problem> {
    tokio::task::spawn_blocking(work).await.map_err(Problem::unexpected)?
}

fn unusable(error: tideline_store::Error) -> Problem {
    let Problem { kind, cause, .. } = error.into();
    kind.because(cause, "check that its disk is plugged in, and has room")
}

fn lock<T>(mutex: &Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
