//! The directory that holds everything of one peer.

use std::{collections::BTreeSet, io, ops::Deref, sync::Arc, time::Duration};

use hex::FromHex;
use tideline_platform::{
    folder::{self, Folder},
    identity::Status,
    private::{self, Owner},
};

use crate::{
    DossierId, HomePath, Log, Record, Records, Rescue, Seed,
    anchor::birth,
    blobs::Blobs,
    disk_key::{self, Paper, Secrets},
    error::{At, Error},
    files, format,
    home_lock::Lock,
    key,
    keyring::Keyring,
    ownership, record, records, replaced, unsealing,
};

pub(crate) const DOSSIERS: &str = "dossiers";
pub(crate) const BLOBS: &str = "blobs";
pub(crate) const RECORDS: &str = "records";
/// The extension of the file that says how far a log has been acknowledged.
const MARK: &str = "mark";

/// What any process may do with a home, even while another has it locked.
#[derive(Clone, Debug)]
pub struct Home {
    path: HomePath,
    keyring: Keyring,
}

impl Home {
    /// Opens the home at `path`. It is made on first use, and kept private to this user. A
    /// home in a format that is not read is refused, and nothing in it is changed.
    pub fn open(path: impl AsRef<std::path::Path>) -> Result<Self, Error> {
        let place = std::path::absolute(&path).at(path.as_ref())?;
        let path = make_folder(&place).and_then(|()| HomePath::of_folder(&place)).at(&*place)?;
        let declared = format::declared(&path)?;
        if let Some(version) = declared.or_else(|| format::of_logs(&path.join(DOSSIERS))) {
            format::require_readable(&path, version)?;
        }
        let is_laid_out = [RECORDS, DOSSIERS].iter().all(|it| path.join(it).exists());
        if !(is_laid_out && declared.is_some()) && is_anothers(&path) {
            return Err(Error::OtherUser(place));
        }
        let close = || private::close_folder(&path.for_changing()?);
        if declared.is_none() {
            close().at(&path)?;
            format::declare(&path)?;
        } else if path.for_reading().and_then(|it| private::is_open_to_others(&it)).at(&path)? {
            // A copy comes back from a stick open to all. On the stick itself no mode can be set.
            _ = close();
        }
        for name in [RECORDS, DOSSIERS] {
            path.join(name).make_folder().at(&path)?;
        }
        let home = Self { keyring: Keyring::new(path.clone()), path };
        _ = home.note_folder();
        _ = home.doubt_if_empty(declared);
        Ok(home)
    }

    /// Where the home is, to show to a person. Files are reached by [`Home::folder`].
    pub fn path(&self) -> std::path::PathBuf {
        self.path.shown()
    }

    /// The very folder that was opened.
    pub fn folder(&self) -> &HomePath {
        &self.path
    }

    /// Fails with [`Error::Displaced`] unless the home's path still leads to that folder, and this process
    /// still has any lock that it took. Once this has failed it always does, and nothing more can be changed.
    pub fn require_in_place(&self) -> Result<(), Error> {
        self.path.require_in_place()
    }

    /// A test of whether the folders that are at the home's path now are there again, though by another mount.
    /// Neither a new home nor a copy passes it.
    pub fn homecoming(&self) -> impl Fn() -> bool + use<> {
        let path = self.path();
        let births = move || {
            [RECORDS, DOSSIERS].map(|it| Status::at(&path.join(it)).ok().as_ref().map(birth))
        };
        let own = births();
        move || own.iter().all(Option::is_some) && births() == own
    }

    /// Opens a folder that the store never locks, so processes may lock it to show that they wait for the home.
    pub fn waiting_room(&self) -> io::Result<Folder> {
        Folder::open(&self.path.join(RECORDS).for_reading()?)
    }

    /// The seed of this peer's key, drawn at random on first use. Processes that race all get the
    /// same one.
    pub fn seed(&self) -> Result<Seed, Error> {
        self.keyring.seed()
    }

    /// A key for one `purpose`, which follows from the seed and does not give it away.
    pub fn derive_key(&self, purpose: &str) -> Result<[u8; 32], Error> {
        Ok(blake3::derive_key(purpose, &self.keyring.known_seed()?))
    }

    /// As [`Home::seed`], but a home that has no key yet adopts `fresh`.
    pub fn seed_or(&self, fresh: Seed) -> Result<Seed, Error> {
        self.keyring.seed_or(fresh)
    }

    /// Whether it takes a passphrase to open it.
    pub fn is_sealed(&self) -> Result<bool, Error> {
        self.keyring.is_sealed()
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
        self.keyring.unlock(passphrase)?;
        if self.is_sealed()? && !matches!(self.records().get(record::KEY_CHECK), Ok(Some(_))) {
            // Mending it can wait for a day when there is room.
            _ = self.records().put(record::KEY_CHECK, &[]);
        }
        Ok(())
    }

    /// Puts the key under a new passphrase, and all that is saved from now on under a new disk key. Logs may stay open.
    ///
    /// It returns the rest of a new recovery phrase. Each that the home has given out before goes on opening it.
    pub fn seal(&self, passphrase: &str) -> Result<Rescue, Error> {
        let (mut secrets, rescue) = (self.keyring.secrets()?, disk_key::random().at(&self.path)?);
        secrets.add_paper(Paper::of(&secrets.seed, &rescue));
        self.seal_secrets(secrets, passphrase).map(|()| rescue)
    }

    fn seal_secrets(&self, secrets: Secrets, passphrase: &str) -> Result<(), Error> {
        self.keyring.make_way(&secrets.seed)?;
        self.records().put(record::KEY_CHECK, &[])?;
        self.keyring.keep(secrets, Some(passphrase))
    }

    /// Whether it has given out a recovery phrase that will open whatever is saved after its next sealing.
    pub fn has_lasting_phrase(&self) -> Result<bool, Error> {
        Ok(!self.keyring.secrets()?.papers.is_empty())
    }

    /// Differs whenever it has given out another such phrase.
    pub fn phrases_digest(&self) -> Result<String, Error> {
        Ok(self.secrets()?.papers_digest().to_string())
    }

    pub(crate) fn secrets(&self) -> Result<Secrets, Error> {
        self.keyring.secrets()
    }

    /// Writes the files of this home's key, `seed`, again if both are lost. A sealed home stays sealed.
    pub fn mend_key(&self, seed: &Seed) -> Result<(), Error> {
        self.keyring.mend(seed)
    }

    /// Puts a key into an empty home, or back into its own home, where it is damaged or its
    /// passphrase is forgotten. The home is then not sealed, unless a passphrase is given. If it has
    /// drawn a disk key, that takes the `rescue` of one of its phrases, and without that nothing is changed.
    ///
    /// It never replaces a key that has dossiers of its own there. Another key that has none is moved,
    /// with its records, to a home of its own inside this one, whose path is returned.
    pub fn recover(
        &self,
        seed: Seed,
        rescue: Option<&Rescue>,
        passphrase: Option<&str>,
    ) -> Result<Option<std::path::PathBuf>, Error> {
        let is_new = self.keyring.is_new()?;
        let displaces_a_key = || key::exists(&self.path) && ownership::is_shared(&self.path, &seed);
        let is_its_own = is_new
            || self.seed().is_ok_and(|present| present == seed)
            || ownership::is_proven(&self.path, &seed) && !displaces_a_key();
        let is_unused =
            || Ok::<_, Error>(self.keyring.has_no_logs()? && self.dossiers()?.is_empty());
        if !is_its_own && !is_unused()? {
            return Err(Error::OtherKey(self.path.shown()));
        }
        let secrets = unsealing::by_phrase(&self.path, seed, rescue, passphrase)?;
        let replaced = match is_its_own {
            true => self.keyring.make_way(&seed)?,
            false => key::make_way(&self.path, &seed, true)?,
        };
        self.keyring.remember(secrets.clone(), None);
        let has_lost_records = is_new || !ownership::opens_a_record(&self.path, &seed);
        match passphrase {
            Some(passphrase) => self.seal_secrets(secrets, passphrase)?,
            None => self.keyring.keep(secrets, None)?,
        }
        if has_lost_records {
            // Logs that were rescued alone have lost the notices which were kept beside them.
            self.dossiers()?.iter().try_for_each(|id| self.dossier_records(id).note_copied())?;
            self.records().put(record::RECOVERED, &[])?;
        }
        Ok(replaced.map(|it| it.shown()))
    }

    /// The homes of the keys that it has replaced, and that are sealed and unsealed with it.
    pub fn replaced_homes(&self) -> Result<Vec<Self>, Error> {
        let (seed, mut homes) = (self.seed()?, Vec::new());
        for path in replaced::folders(&self.path)? {
            if let Some(theirs) = replaced::escrowed(&path, &seed) {
                let home = Self { keyring: Keyring::new(path.clone()), path };
                home.keyring.remember(Secrets::of(theirs), None);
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

    /// Deletes every file of a dossier that is marked as discarded. The mark goes last.
    pub fn finish_discarding(&self, dossier: &DossierId) -> Result<(), Error> {
        let (records, id) = (self.dossier_records(dossier), hex::encode(dossier));
        if !records.contains(crate::record::DISCARDED)? {
            return Ok(());
        }
        let mark = format!("{id}.{}.record", crate::record::DISCARDED);
        for folder in [DOSSIERS, RECORDS].map(|it| self.path.join(it)) {
            for path in folder.list().at(&folder)? {
                let name = path.name().to_str().unwrap_or_default();
                if name.starts_with(&id) && name != mark {
                    path.remove().at(&path)?;
                    path.sync_parent().at(&path)?;
                }
            }
        }
        records.remove(crate::record::DISCARDED)
    }

    /// Whether a dossier is one of [those](Home::dossiers).
    pub fn has_dossier(&self, dossier: &DossierId) -> bool {
        self.has_had_log(&self.log_file(dossier))
    }

    /// Whether a dossier's second log has been written to, even if it has since vanished.
    pub fn has_set_aside(&self, dossier: &DossierId) -> bool {
        self.has_had_log(&self.set_aside_file(dossier))
    }

    /// The dossiers that have the first copy of this record.
    pub fn dossiers_with_record(&self, record: Record) -> Result<BTreeSet<DossierId>, Error> {
        self.dossiers_in(RECORDS, &format!(".{record}.record"))
    }

    /// The file of a dossier's log. Once the [`Log`] is dropped, with room on the disk, a copy of
    /// this file is a copy of the log, for a home with the same key. Until then the rest is in the same path plus `-wal`.
    pub fn log_file(&self, dossier: &DossierId) -> HomePath {
        self.path.join(DOSSIERS).join(format!("{}.db", hex::encode(dossier)))
    }

    /// The file of a dossier's second log, which holds what is set aside from the first.
    pub fn set_aside_file(&self, dossier: &DossierId) -> HomePath {
        self.path.join(DOSSIERS).join(format!("{}-set-aside.db", hex::encode(dossier)))
    }

    /// Where [the first](Home::log_file) is, for another program.
    pub fn log_path(&self, dossier: &DossierId) -> std::path::PathBuf {
        self.log_file(dossier).shown()
    }

    /// Takes the home for this process, waiting up to `patience` before [`Error::InUse`]. A home
    /// in the previous format is upgraded.
    pub fn lock(&self, patience: Duration) -> Result<LockedHome, Error> {
        let lock = Arc::new(Lock::take(&self.path, self.is_anothers(), patience)?);
        self.path.depend_on(&lock);
        format::upgrade(&self.path)?;
        self.keyring.forget_if_outdated()?;
        for name in [RECORDS, DOSSIERS] {
            files::sweep_drafts(&self.path.join(name)).at(&self.path)?;
        }
        Ok(LockedHome { home: self.clone(), lock })
    }

    /// Whether the files that this process wrote here would be closed to the home's owner, as when root runs it.
    pub fn is_anothers(&self) -> bool {
        is_anothers(&self.path)
    }

    /// Upgrades a home in the previous format, for a process that will not keep it locked.
    pub fn upgrade(&self) -> Result<(), Error> {
        match format::declared(&self.path)? {
            Some(format::FORMAT_VERSION) => Ok(()),
            _ => self.lock(Duration::ZERO).map(drop),
        }
    }

    fn has_had_log(&self, log: &HomePath) -> bool {
        log.exists() || self.mark_path(log).exists()
    }

    /// A log's mark is in another folder, so that what befalls the log's folder spares it.
    fn mark_path(&self, log: &HomePath) -> HomePath {
        self.path.join(RECORDS).join(log.name()).with_extension(MARK)
    }

    /// The dossiers after which a file in `folder` is named, followed by `suffix`.
    fn dossiers_in(&self, folder: &str, suffix: &str) -> Result<BTreeSet<DossierId>, Error> {
        let directory = self.path.join(folder);
        let id =
            |path: &HomePath| DossierId::from_hex(path.name().to_str()?.strip_suffix(suffix)?).ok();
        Ok(directory.list().at(&directory)?.iter().filter_map(id).collect())
    }
}

/// Makes the folder of a home and those above it, durably and for this user only.
fn make_folder(path: &std::path::Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    make_folder(parent)?;
    private::make_folder(path)?;
    folder::sync(parent)
}

/// Whose a home is shows by its records, or by its folder until it has any. Some file systems give every
/// file to one user, whoever makes it, so a draft is tried.
fn is_anothers(home: &HomePath) -> bool {
    let folder = Some(home.join(RECORDS)).filter(HomePath::exists).unwrap_or_else(|| home.clone());
    let owner_of = |path: &HomePath| Owner::of(&path.for_reading()?);
    let Ok(owner) = owner_of(&folder) else { return false };
    !owner.is_us()
        && files::Draft::beside(&folder.join("owner"))
            .is_ok_and(|draft| owner_of(draft.path()).is_ok_and(|it| it != owner))
}

/// A home that no other process can lock until this one dies, or drops every clone and every log.
#[derive(Clone, Debug)]
pub struct LockedHome {
    home: Home,
    lock: Arc<Lock>,
}

impl LockedHome {
    /// Lets others have a home that is [out of place](Home::require_in_place), in case it comes back.
    pub fn release_if_displaced(&self) {
        if self.require_in_place().is_err() {
            self.lock.release();
        }
    }

    /// Opens a dossier's log. A new one is empty, and has no file until its first append.
    pub fn log(&self, dossier: &DossierId) -> Result<Log, Error> {
        self.open_log(self.log_file(dossier), dossier)
    }

    /// Opens a dossier's second log, likewise.
    pub fn set_aside_log(&self, dossier: &DossierId) -> Result<Log, Error> {
        self.open_log(self.set_aside_file(dossier), dossier)
    }

    /// Says that a dossier has had a log, though it may have no mark to show that, as in a home of
    /// format 3. If the log is gone, loading it then reports the loss. This works on a full disk.
    pub fn expect_log(&self, dossier: &DossierId) -> Result<(), Error> {
        let mark = self.mark_path(&self.log_file(dossier));
        mark.create().map(drop).at(&mark)
    }

    /// The files that are attached to a dossier.
    pub fn blobs(&self, dossier: &DossierId) -> Blobs {
        Blobs::within(self.path.join(BLOBS).join(hex::encode(dossier)), self.path.join(DOSSIERS))
    }

    fn open_log(&self, path: HomePath, dossier: &DossierId) -> Result<Log, Error> {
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
