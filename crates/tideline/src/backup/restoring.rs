//! Restoring a backup on a new laptop.
//!
//! The phrase opens each file's key, and is then forgotten. The keys are kept in the recovered home until
//! their files have been taken in, so a restoring that is cut short goes on by itself.

use std::{
    io,
    path::{Path, PathBuf},
};

use bytes::Bytes;
use futures_util::{TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tideline_store::{
    LockedHome, Rescue, Seed,
    backup::{BackupFolder, FileKey, FileKind, Finished, Reader},
    record,
};
use utoipa::ToSchema;

use super::{
    Label, Settings, blocking, list, load, lock, save, unusable,
    writing::{Kept, Written},
};
use crate::{
    Kind, Problem, Service,
    card_text::CardText,
    exhibits::read_bundled_exhibits,
    history::read_bundle,
    kept::Text,
    keychain,
    people::Homecoming,
    random_bytes,
    sealing::{RecoveryPhrase, check_passphrase},
};

/// Makes a peer that has no dossiers into the one whose backup this is.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Restore {
    /// The backup's folder, or the one that it is in.
    #[schema(value_type = String)]
    pub folder: PathBuf,
    /// The 36 words of a recovery phrase.
    pub phrase: String,
    /// The passphrase of this home from now on.
    pub passphrase: String,
}

/// A file that has yet to be taken in.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Pending {
    name: String,
    key: FileKey,
    label: Label,
}

/// A key that is to be put into a home, and where its dossiers are to come from.
pub struct Recovery {
    seed: Seed,
    /// Without these, a sealed home has no phrase until its owner makes another.
    rescue: Option<Rescue>,
    passphrase: Option<String>,
    from: Origin,
}

enum Origin {
    /// A backup that the phrase has been found to open.
    Backup(Settings),
    Peer(Homecoming),
}

impl Recovery {
    /// One for a key whose dossiers are to come from another peer.
    pub fn of_key(homecoming: Homecoming, passphrase: Option<String>) -> Self {
        let Homecoming { seed, rescue, .. } = homecoming;
        Self { seed, rescue, passphrase, from: Origin::Peer(homecoming) }
    }

    /// Opens the backup in the folder `chosen`, and changes nothing. The home is to have `passphrase`.
    pub fn prepare(
        chosen: &Path,
        phrase: &str,
        passphrase: Option<String>,
    ) -> Result<Self, Problem> {
        let (seed, Some(rescue)) = RecoveryPhrase::read(phrase)? else {
            return Err(
                Kind::Invalid.because("a backup takes all 36 words", "give the last twelve too")
            );
        };
        passphrase.as_deref().map(check_passphrase).transpose()?;
        let chosen = std::path::absolute(chosen).unwrap_or_else(|_| chosen.into());
        let folder = BackupFolder::within(&chosen, &seed);
        if !folder.0.is_dir() {
            let cause =
                format!("{} has no backup of the key that those words stand for", chosen.display());
            return Err(Kind::NotFound
                .because(cause, "look for a folder whose name begins with “Tideline backup”"));
        }
        let files = folder.keys(FileKind::Content, &seed, &rescue).map_err(unusable)?;
        let lists = list::read_all(&folder, &seed, &rescue)?;
        let labelled = |(name, key): &(String, Option<FileKey>)| {
            let label = serde_json::from_slice(&folder.read(name, (*key)?).ok()?.0).ok()?;
            Some(Pending { name: name.clone(), key: (*key)?, label })
        };
        let mut to_restore = Vec::from_iter(files.iter().filter_map(labelled));
        if to_restore.is_empty() && lists.is_empty() {
            let hint = "check the last twelve words, or try an earlier phrase";
            return Err(Kind::Invalid.because("those words open no file of that backup", hint));
        }
        // An exhibit is taken only once an edit names it.
        to_restore.sort_by_key(|it| it.label.blob.is_none());
        let lacks = list::lacks(lists, to_restore.iter().map(|it| &it.label));
        // A file that does not open may be one of those.
        let (unrestored, missing) =
            (lacks.files.max(files.len() - to_restore.len()), lacks.in_words);
        let settings =
            Settings { folder: folder.0, to_restore, unrestored, missing, ..Settings::default() };
        Ok(Self { seed, rescue: Some(rescue), passphrase, from: Origin::Backup(settings) })
    }

    /// Puts the key into a home on which no peer is running. The next peer there takes the files in.
    /// It gives the folder to which any earlier key was moved.
    pub fn carry_out(self, home: &LockedHome) -> Result<Option<PathBuf>, Problem> {
        let drawn = random_bytes()?;
        let drawn = self.passphrase.as_ref().map(|_| std::array::from_fn(|index| drawn[index]));
        let replaced =
            home.recover(self.seed, self.rescue.or(drawn).as_ref(), self.passphrase.as_deref())?;
        keychain::forget(home)?;
        let records = home.records();
        // One slip in sixteen passes the checksum of the last twelve words. Only a backup proves them.
        if drawn.is_some() && matches!(self.from, Origin::Peer(_)) {
            records.put(record::PHRASE_UNWRITTEN, &[])?;
        }
        let settings = match self.from {
            Origin::Backup(settings) => settings,
            Origin::Peer(homecoming) => return homecoming.record(&records).map(|()| replaced),
        };
        save(&records, record::BACKUP, &settings)?;
        // The name comes last, since the welcome screen is shown until there is one.
        if let Some(name) = settings.to_restore.iter().rev().find_map(|it| it.label.person.as_ref())
            && !records.contains(record::NAME)?
        {
            records.put(record::NAME, name.as_bytes())?;
        }
        Ok(replaced)
    }
}

/// Checks that a backup can be restored here, and hands that to whoever [awaits it](await_recovery).
pub async fn restore(
    service: &Service,
    Restore { folder, phrase, passphrase }: Restore,
) -> Result<(), Problem> {
    service.require_no_dossiers()?;
    let recovery = blocking(move || Recovery::prepare(&folder, &phrase, Some(passphrase))).await?;
    service.ask_for_recovery(recovery)
}

impl Service {
    pub(crate) fn require_no_dossiers(&self) -> Result<(), Problem> {
        if self.home().dossiers()?.is_empty() {
            return Ok(());
        }
        let cause = "this computer has dossiers of its own, whose key would be replaced";
        Err(Kind::Conflict.because(cause, "restore it in another home"))
    }

    /// Hands a recovery to whoever [awaits it](await_recovery).
    pub(crate) fn ask_for_recovery(&self, recovery: Recovery) -> Result<(), Problem> {
        self.require_no_dossiers()?;
        *lock(&self.backups.recovery) = Some(recovery);
        self.backups.is_recovery_wanted.notify_one();
        Ok(())
    }
}

/// Resolves when the user has asked for a restoring. A peer cannot change its key, so its owner must shut
/// it down, [carry that out](Recovery::carry_out), and start another.
pub async fn await_recovery(service: &Service) -> Recovery {
    loop {
        service.backups.is_recovery_wanted.notified().await;
        if let Some(recovery) = lock(&service.backups.recovery).take() {
            return recovery;
        }
    }
}

/// Takes in the files that are pending. A damaged one is given up, and any other that fails stays pending.
pub(super) async fn take_in(service: &Service, settings: &mut Settings) -> Result<(), Problem> {
    let (folder, mut outcome) = (BackupFolder(settings.folder.clone()), Ok(()));
    for index in (0..settings.to_restore.len()).rev() {
        let file = settings.to_restore[index].clone();
        let is_its_history =
            |it: &Pending| it.label.blob.is_none() && it.label.dossier == file.label.dossier;
        let awaits_history = settings.to_restore.iter().any(is_its_history);
        if file.label.blob.is_some() && awaits_history {
            continue;
        }
        let is_orphan = !awaits_history && service.find(&file.label.dossier).await.is_err();
        match Box::pin(take_in_file(service, &folder, file)).await {
            Ok(()) => {}
            Err(problem) if problem.kind == Kind::Invalid || is_orphan => settings.unrestored += 1,
            Err(problem) => {
                outcome = outcome.and(Err(problem));
                continue;
            }
        }
        settings.to_restore.remove(index);
        let (records, settings) = (service.home().records(), settings.clone());
        blocking(move || save(&records, record::BACKUP, &settings)).await?;
    }
    outcome
}

async fn take_in_file(
    service: &Service,
    folder: &BackupFolder,
    file: Pending,
) -> Result<(), Problem> {
    let Pending { name, key, label: Label { dossier, blob, card, .. } } = file;
    let path = folder.0.join(&name);
    let unreadable = move |error: io::Error| {
        let kind =
            if error.kind() == io::ErrorKind::InvalidData { Kind::Invalid } else { Kind::Failed };
        kind.because(
            format!("cannot restore {}: {error}", path.display()),
            "check that its disk is plugged in",
        )
    };
    let open = {
        let (folder, unreadable) = (folder.clone(), unreadable.clone());
        move || {
            // The hash comes first, so that it is of bytes which are then found to be sound.
            let (bytes, hash) =
                folder.bytes_of(&name).zip(folder.hash_of(&name)).unwrap_or_default();
            let (reader, phrases) =
                (folder.read(&name, key).map_err(unreadable)?.1, folder.phrase_count(&name));
            Ok((reader, Finished { name, bytes, hash }, phrases != Some(1)))
        }
    };
    let (reader, file, has_other_phrases) = blocking(open).await?;
    let parts = Box::pin(stream::try_unfold(reader, next_part));
    let Some(blob) = blob else {
        let bundle = parts.try_concat().await.map_err(unreadable)?;
        read_bundle(service, &dossier, bundle.into()).await?;
        let Some(Text(CardText(card))) = card else { return Ok(()) };
        return service.adopt_card(card).await;
    };
    // What reads exhibits takes any failure for damage, and an unplugged disk is none.
    let (failed, mut failure) = tokio::sync::mpsc::unbounded_channel();
    let parts = parts.map_ok(Bytes::from).map_err(move |error| {
        let kind = error.kind();
        _ = failed.send(error);
        kind.into()
    });
    let read = read_bundled_exhibits(service, &dossier, parts).await;
    failure.try_recv().map_or(Ok(()), |it| Err(unreadable(it)))?;
    read?;
    // The file goes on serving as this home's backup of that exhibit.
    let (records, phrases) = (service.records(&dossier).await?, service.home().phrases_digest()?);
    blocking(move || {
        let mut written = load::<Written>(&records, record::BACKED_UP)?.unwrap_or_default();
        let mut kept = Kept::of(file, phrases);
        kept.has_other_phrases = has_other_phrases;
        written.exhibits.insert(blob, kept);
        save(&records, record::BACKED_UP, &written)
    })
    .await
}

async fn next_part(mut reader: Reader) -> io::Result<Option<(Vec<u8>, Reader)>> {
    tokio::task::spawn_blocking(move || Ok(reader.next_part()?.map(|part| (part, reader)))).await?
}
