//! The directory that holds everything of one peer, and the lock that gives it one writer.

use std::{
    collections::BTreeSet,
    fs::{self, File, Permissions, TryLockError},
    ops::Deref,
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use hex::FromHex;

use crate::{
    DossierId, Log, Record, Records, Seed,
    blobs::Blobs,
    error::{At, Error},
    files, format, key,
    keyring::Keyring,
    ownership, record, records, replaced,
};

pub(crate) const DOSSIERS: &str = "dossiers";
const BLOBS: &str = "blobs";
pub(crate) const RECORDS: &str = "records";
/// The extension of the file that says how far a log has been acknowledged.
const MARK: &str = "mark";
const LOCK_RETRY: Duration = Duration::from_millis(5);

/// What any process may do with a home, even while another has it locked.
#[derive(Clone, Debug)]
pub struct Home {
    path: PathBuf,
    keyring: Keyring,
}

impl Home {
    /// Opens the home at `path`. It is made on first use, and kept private to this user. A
    /// home in a format that is not read is refused, and nothing in it is changed.
    pub fn open(path: impl AsRef<Path>) -> Result<Self, Error> {
        let path = std::path::absolute(&path).at(path.as_ref())?;
        let declared = format::declared(&path)?;
        if let Some(version) = declared.or_else(|| format::of_logs(&path.join(DOSSIERS))) {
            format::require_readable(&path, version)?;
        }
        if declared.is_none() {
            files::make_private_directory(&path).at(&path)?;
            fs::set_permissions(&path, Permissions::from_mode(0o700)).at(&path)?;
            format::declare(&path)?;
        } else if path.metadata().at(&path)?.permissions().mode() & 0o077 != 0 {
            // A copy comes back from a stick open to all. On the stick itself no mode can be set.
            _ = fs::set_permissions(&path, Permissions::from_mode(0o700));
        }
        for name in [RECORDS, DOSSIERS] {
            files::make_private_directory(&path.join(name)).at(&path)?;
        }
        let home = Self { keyring: Keyring::new(path.clone()), path };
        _ = home.note_folder();
        Ok(home)
    }

    /// Where the home is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// A folder that the store never locks, so processes may lock it to show that they wait for the home.
    pub fn waiting_room(&self) -> PathBuf {
        self.path.join(RECORDS)
    }

    /// The seed of this peer's key, drawn at random on first use. Processes that race all get the
    /// same one.
    pub fn seed(&self) -> Result<Seed, Error> {
        self.keyring.seed()
    }

    /// As [`Home::seed`], but a home that has no key yet adopts `fresh`.
    pub fn seed_or(&self, fresh: Seed) -> Result<Seed, Error> {
        self.keyring.seed_or(fresh)
    }

    /// Whether the key is kept only under a passphrase.
    pub fn is_sealed(&self) -> Result<bool, Error> {
        key::is_sealed(&self.path)
    }

    /// Whether the home is sealed, and this process has not been given the passphrase.
    pub fn needs_passphrase(&self) -> Result<bool, Error> {
        Ok(!self.keyring.is_unlocked() && self.is_sealed()?)
    }

    /// Whether it was sealed, but its key lies in the clear too. [Unlocking](Home::unlock) seals it again.
    pub fn has_broken_seal(&self) -> Result<bool, Error> {
        Ok(key::exposed(&self.path)?.is_some())
    }

    /// Opens a sealed home for this value and its clones. It takes most of a second.
    pub fn unlock(&self, passphrase: &str) -> Result<(), Error> {
        if let Some(exposed) = key::exposed(&self.path)? {
            return match key::unseal(&self.path, passphrase)?.0 == exposed {
                true => self.seal(passphrase),
                false => Err(Error::WrongPassphrase),
            };
        }
        self.keyring.unlock(passphrase)?;
        if self.is_sealed()? && !matches!(self.records().get(record::KEY_CHECK), Ok(Some(_))) {
            // Mending it can wait for a day when there is room.
            _ = self.records().put(record::KEY_CHECK, &[]);
        }
        Ok(())
    }

    /// Puts the key, and with it everything else, under a new passphrase. Logs may stay open.
    pub fn seal(&self, passphrase: &str) -> Result<(), Error> {
        let seed = self.seed()?;
        self.keyring.make_way(&seed)?;
        self.records().put(record::KEY_CHECK, &[])?;
        self.keyring.keep(seed, Some(passphrase))
    }

    /// Writes the files of this home's key, `seed`, again if both are lost. A sealed home stays sealed.
    pub fn mend_key(&self, seed: &Seed) -> Result<(), Error> {
        self.keyring.mend(seed)
    }

    /// Puts a key into an empty home, or back into its own home, where it is damaged or its
    /// passphrase is forgotten. The home is then not sealed, unless a passphrase is given.
    ///
    /// It never replaces a key that has dossiers of its own there. Another key that has none is moved,
    /// with its records, to a home of its own inside this one, whose path is returned.
    pub fn recover(&self, seed: Seed, passphrase: Option<&str>) -> Result<Option<PathBuf>, Error> {
        let is_new = self.keyring.is_new()?;
        let displaces_a_key = || key::exists(&self.path) && ownership::is_shared(&self.path, &seed);
        let is_its_own = is_new
            || self.seed().is_ok_and(|present| present == seed)
            || ownership::is_proven(&self.path, &seed) && !displaces_a_key();
        let is_unused =
            || Ok::<_, Error>(self.keyring.has_no_logs()? && self.dossiers()?.is_empty());
        if !is_its_own && !is_unused()? {
            return Err(Error::OtherKey(self.path.clone()));
        }
        let replaced = match is_its_own {
            true => self.keyring.make_way(&seed)?,
            false => key::make_way(&self.path, &seed, true)?,
        };
        self.keyring.remember(seed);
        let has_lost_records = is_new || !ownership::opens_a_record(&self.path, &seed);
        match passphrase {
            Some(passphrase) => self.seal(passphrase)?,
            None => self.keyring.keep(seed, None)?,
        }
        if has_lost_records {
            // Logs that were rescued alone have lost the notices which were kept beside them.
            self.dossiers()?.iter().try_for_each(|id| self.dossier_records(id).note_copied())?;
            self.records().put(record::RECOVERED, &[])?;
        }
        Ok(replaced)
    }

    /// The homes of the keys that it has replaced, and that are sealed and unsealed with it.
    pub fn replaced_homes(&self) -> Result<Vec<Self>, Error> {
        let (seed, mut homes) = (self.seed()?, Vec::new());
        for path in replaced::folders(&self.path)? {
            if let Some(theirs) = replaced::escrowed(&path, &seed) {
                let home = Self { keyring: Keyring::new(path.clone()), path };
                home.keyring.remember(theirs);
                homes.extend(home.replaced_homes()?);
                homes.push(home);
            }
        }
        Ok(homes)
    }

    /// The records of the home as a whole.
    pub fn records(&self) -> Records {
        let keyring = Some(self.keyring.clone());
        Records { directory: self.path.join(RECORDS), prefix: String::new(), keyring }
    }

    /// The records that can be read without the key, and so by anyone who has the disk.
    pub fn public_records(&self) -> Records {
        Records { prefix: records::PUBLIC_PREFIX.into(), keyring: None, ..self.records() }
    }

    /// The records of one dossier, which need not have a log.
    pub fn dossier_records(&self, dossier: &DossierId) -> Records {
        Records { prefix: format!("{}.", hex::encode(dossier)), ..self.records() }
    }

    /// The dossiers whose logs have been written to, in order of id, even if a log has since vanished.
    pub fn dossiers(&self) -> Result<Vec<DossierId>, Error> {
        let marked = self.dossiers_in(RECORDS, &format!(".{MARK}"))?;
        Ok(self.dossiers_in(DOSSIERS, ".db")?.union(&marked).copied().collect())
    }

    /// Whether a dossier is one of [those](Home::dossiers).
    pub fn has_dossier(&self, dossier: &DossierId) -> bool {
        self.has_had_log(&self.log_path(dossier))
    }

    /// Whether a dossier's second log has been written to, even if it has since vanished.
    pub fn has_set_aside(&self, dossier: &DossierId) -> bool {
        self.has_had_log(&self.set_aside_path(dossier))
    }

    /// The dossiers that have the first copy of this record.
    pub fn dossiers_with_record(&self, record: Record) -> Result<BTreeSet<DossierId>, Error> {
        self.dossiers_in(RECORDS, &format!(".{record}.record"))
    }

    /// The file of a dossier's log. Once the [`Log`] is dropped, with room on the disk, a copy of
    /// this file is a copy of the log, for a home with the same key. Until then the rest is in the same path plus `-wal`.
    pub fn log_path(&self, dossier: &DossierId) -> PathBuf {
        self.path.join(DOSSIERS).join(format!("{}.db", hex::encode(dossier)))
    }

    /// The file of a dossier's second log, which holds what is set aside from the first.
    pub fn set_aside_path(&self, dossier: &DossierId) -> PathBuf {
        self.path.join(DOSSIERS).join(format!("{}-set-aside.db", hex::encode(dossier)))
    }

    /// Takes the home for this process, waiting up to `patience` before [`Error::InUse`]. A home
    /// in the previous format is upgraded.
    pub fn lock(&self, patience: Duration) -> Result<LockedHome, Error> {
        let path = self.path.join("lock");
        let is_anothers = self.is_anothers();
        // Another user may still learn that the home is in use, and have its peer do the work.
        let file = match files::private_file().create(!is_anothers).open(&path) {
            Err(_) if is_anothers => return Err(Error::OtherUser(self.path.clone())),
            opened => opened.at(&path)?,
        };
        // The file is what earlier versions lock. But if it were deleted, a second process would get in.
        let lock = Lock([file, File::open(self.path.join(DOSSIERS)).at(&self.path)?]);
        let started = Instant::now();
        while let Err(refusal) = lock.0.iter().try_for_each(File::try_lock) {
            match refusal {
                TryLockError::Error(error) => return Err(error).at(&path),
                _ if started.elapsed() >= patience => return Err(Error::InUse(self.path.clone())),
                TryLockError::WouldBlock => thread::sleep(LOCK_RETRY),
            }
        }
        if is_anothers {
            return Err(Error::OtherUser(self.path.clone()));
        }
        format::upgrade(&self.path)?;
        for name in [RECORDS, DOSSIERS] {
            files::sweep_drafts(&self.path.join(name)).at(&self.path)?;
        }
        Ok(LockedHome { home: self.clone(), lock: Arc::new(lock) })
    }

    /// Whether the files that this process wrote here would be closed to the home's owner, as when root runs it.
    /// Some file systems give every file to one user, whoever makes it, so a draft is tried.
    pub fn is_anothers(&self) -> bool {
        let records = self.path.join(RECORDS);
        let Ok(owner) = records.metadata().map(|it| it.uid()) else { return false };
        owner != rustix::process::geteuid().as_raw()
            && files::Draft::beside(&records.join("owner"))
                .is_ok_and(|draft| draft.file().metadata().is_ok_and(|it| it.uid() != owner))
    }

    /// Upgrades a home in the previous format, for a process that will not keep it locked.
    pub fn upgrade(&self) -> Result<(), Error> {
        match format::declared(&self.path)? {
            Some(format::FORMAT_VERSION) => Ok(()),
            _ => self.lock(Duration::ZERO).map(drop),
        }
    }

    fn has_had_log(&self, log: &Path) -> bool {
        log.exists() || self.mark_path(log).exists()
    }

    /// A log's mark is in another folder, so that what befalls the log's folder spares it.
    fn mark_path(&self, log: &Path) -> PathBuf {
        self.path.join(RECORDS).join(log.file_name().unwrap_or_default()).with_extension(MARK)
    }

    /// The dossiers after which a file in `folder` is named, followed by `suffix`.
    fn dossiers_in(&self, folder: &str, suffix: &str) -> Result<BTreeSet<DossierId>, Error> {
        let directory = self.path.join(folder);
        let id = |path: &PathBuf| {
            DossierId::from_hex(path.file_name()?.to_str()?.strip_suffix(suffix)?).ok()
        };
        Ok(files::files_in(&directory).at(&directory)?.iter().filter_map(id).collect())
    }
}

/// Locked files. Closing them would not be enough to unlock them: a child that another thread is
/// starting shares them for a moment.
#[derive(Debug)]
pub(crate) struct Lock([File; 2]);

impl Drop for Lock {
    fn drop(&mut self) {
        self.0.iter().for_each(|file| _ = file.unlock());
    }
}

/// A home that no other process can lock until this one dies, or drops every clone and every log.
#[derive(Clone, Debug)]
pub struct LockedHome {
    home: Home,
    lock: Arc<Lock>,
}

impl LockedHome {
    /// Opens a dossier's log. A new one is empty, and has no file until its first append.
    pub fn log(&self, dossier: &DossierId) -> Result<Log, Error> {
        self.open_log(self.log_path(dossier), dossier)
    }

    /// Opens a dossier's second log, likewise.
    pub fn set_aside_log(&self, dossier: &DossierId) -> Result<Log, Error> {
        self.open_log(self.set_aside_path(dossier), dossier)
    }

    /// Says that a dossier has had a log, though it may have no mark to show that, as in a home of
    /// format 3. If the log is gone, loading it then reports the loss. This works on a full disk.
    pub fn expect_log(&self, dossier: &DossierId) -> Result<(), Error> {
        let mark = self.mark_path(&self.log_path(dossier));
        files::private_file().open(&mark).map(drop).at(&mark)
    }

    /// The files that are attached to a dossier.
    pub fn blobs(&self, dossier: &DossierId) -> Blobs {
        Blobs::new(self.path.join(BLOBS).join(hex::encode(dossier)), self.path.join(DOSSIERS))
    }

    fn open_log(&self, path: PathBuf, dossier: &DossierId) -> Result<Log, Error> {
        let mark = self.mark_path(&path);
        Log::open(path, mark, self.keyring.cipher()?.for_purpose(dossier), Arc::clone(&self.lock))
    }
}

impl Deref for LockedHome {
    type Target = Home;

    fn deref(&self) -> &Home {
        &self.home
    }
}
