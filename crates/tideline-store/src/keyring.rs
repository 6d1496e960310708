//! How a process comes by a home's secrets: from its files, by a passphrase, or from its owner.

use std::{
    fmt,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use crate::{
    HomePath, Seed,
    cipher::{Cipher, DiskKeys},
    disk_key::{self, Secrets},
    disk_key_files,
    error::{At, Error},
    home::DOSSIERS,
    key, passphrase, replaced,
    unsealing::{self, Kept, Unsealed},
};

/// The secrets of one home, as far as this process has them. Clones share what they learn.
#[derive(Clone)]
pub(crate) struct Keyring {
    home: HomePath,
    known: Arc<Mutex<Known>>,
    /// Open logs share these, so they write under a new disk key from the moment that it is drawn.
    disk_keys: DiskKeys,
    /// Held while the files of the keys are being changed, which takes too long to hold the rest.
    changing: Arc<Mutex<()>>,
}

#[derive(Default)]
struct Known {
    secrets: Option<Secrets>,
    /// Whether they were given, by a passphrase or otherwise, and so need not be in the home's files.
    is_unlocked: bool,
    /// The form in which they are on the disk, from which their files can be written again.
    kept: Option<Kept>,
}

impl Keyring {
    pub fn new(home: HomePath) -> Self {
        Self {
            home,
            known: Arc::default(),
            disk_keys: DiskKeys::default(),
            changing: Arc::default(),
        }
    }

    /// The identity, which is drawn at random in a home that has never had one.
    pub fn seed(&self) -> Result<Seed, Error> {
        self.seed_or(disk_key::random().at(&self.home)?)
    }

    /// The identity, which is `fresh` in a home that has never had one.
    pub fn seed_or(&self, fresh: Seed) -> Result<Seed, Error> {
        if let Known { secrets: Some(secrets), is_unlocked: true, .. } = &*self.known() {
            return Ok(secrets.seed);
        }
        let seed = key::read_or_create(&self.home, self.has_no_logs()?.then_some(fresh))?;
        let (secrets, kept) = unsealing::by_identity(&self.home, seed)?;
        let mut known = self.known();
        if !known.is_unlocked {
            self.disk_keys.set(secrets.disk_keys(), false);
            *known = Known { secrets: Some(secrets), is_unlocked: false, kept };
        }
        Ok(seed)
    }

    pub fn secrets(&self) -> Result<Secrets, Error> {
        let seed = self.seed()?;
        Ok(self.known().secrets.clone().unwrap_or_else(|| Secrets::of(seed)))
    }

    /// Whether the home has never had a key.
    pub fn is_new(&self) -> Result<bool, Error> {
        Ok(!key::exists(&self.home) && self.has_no_logs()?)
    }

    /// Whether the home's files do not give away all that it holds.
    pub fn is_sealed(&self) -> Result<bool, Error> {
        if key::is_sealed(&self.home)? {
            return Ok(true);
        }
        let ids = disk_key_files::ids(&self.home)?;
        if ids.is_empty() {
            return Ok(false);
        }
        Ok(match key::in_the_clear(&self.home)? {
            Some(seed) => matches!(unsealing::by_identity(&self.home, seed), Err(Error::Sealed(_))),
            None => {
                let mut all = ids.into_iter().filter_map(|id| disk_key_files::read(&self.home, id));
                !self.is_new()? && all.any(|it| it.is_under_passphrase())
            }
        })
    }

    pub fn is_unlocked(&self) -> bool {
        self.known().is_unlocked
    }

    /// Holds on to secrets that the home's files need not give away.
    pub fn remember(&self, secrets: Secrets, kept: Option<Kept>) {
        let mut known = self.known();
        self.disk_keys
            .set(secrets.disk_keys(), kept.as_ref().is_some_and(Kept::is_under_passphrase));
        *known = Known { secrets: Some(secrets), is_unlocked: true, kept };
    }

    /// Forgets the secrets if another process has drawn a disk key since they were read. Its work would
    /// otherwise look damaged.
    pub fn forget_if_outdated(&self) -> Result<(), Error> {
        let mut known = self.known();
        if let Some(secrets) = &known.secrets
            && disk_key_files::ids(&self.home)?
                .into_iter()
                .any(|id| id.belongs_to(&secrets.seed) && !secrets.has(id))
        {
            *known = Known::default();
        }
        Ok(())
    }

    /// Opens a sealed home. One whose identity lies in the clear too is sealed again.
    pub fn unlock(&self, passphrase: &str) -> Result<(), Error> {
        let _changing = self.changing();
        let turn = key::take_turn(&self.home)?;
        let Unsealed { secrets, kept, stray } = unsealing::by_passphrase(&self.home, passphrase)?;
        let seed = secrets.seed;
        if key::exposed(&self.home)?.is_some_and(|it| it != seed) {
            return Err(Error::WrongPassphrase);
        }
        let is_exposed = key::in_the_clear(&self.home)? == Some(seed);
        let Some(kept) = kept.filter(|_| !is_exposed) else {
            drop(turn);
            self.make_way(&seed)?;
            return self.keep_while_changing(secrets, Some(passphrase));
        };
        key::align(&self.home, &secrets, &kept, stray.as_ref())?;
        drop(turn);
        self.remember(secrets, Some(kept));
        // A full or read-only disk must not keep the home shut, and the next unlocking tries again.
        _ = self.seal_strays(&seed, passphrase);
        Ok(())
    }

    /// Seals the other keys that lie in the clear in a sealed home, as after a backup was unpacked there.
    fn seal_strays(&self, seed: &Seed, passphrase: &str) -> Result<(), Error> {
        if key::is_sealed(&self.home)? {
            key::make_way(&self.home, seed, false)?;
            self.keep_replaced(seed, Some(passphrase), key::in_the_clear)?;
        }
        Ok(())
    }

    /// Moves every key but `seed` out of the way, and says where to if there was any.
    pub fn make_way(&self, seed: &Seed) -> Result<Option<HomePath>, Error> {
        let is_known = self.known().kept.as_ref().is_some_and(Kept::is_under_passphrase);
        key::make_way(&self.home, seed, !is_known && key::has_other_sealed(&self.home, seed))
    }

    /// Keeps each replaced key that `find` gives in the same way as the home's own. One whose home has been
    /// sealed by itself stays as it is.
    fn keep_replaced(
        &self,
        own: &Seed,
        passphrase: Option<&str>,
        find: impl Fn(&HomePath) -> Result<Option<Seed>, Error>,
    ) -> Result<(), Error> {
        for folder in replaced::folders(&self.home)? {
            if let Some(seed) = find(&folder)?
                && let Ok(secrets) = unsealing::by_phrase(&folder, seed, None, passphrase)
            {
                let keyring = Self::new(folder);
                keyring.make_way(&seed)?;
                replaced::escrow(&keyring.home, &seed, own)?;
                keyring.keep(secrets, passphrase)?;
            }
        }
        Ok(())
    }

    /// Keeps `secrets` under `passphrase` and in no other way, or without one, in the clear. If they have a
    /// paper, they gain a disk key.
    pub fn keep(&self, mut secrets: Secrets, passphrase: Option<&str>) -> Result<(), Error> {
        let _changing = self.changing();
        // Another sealing may have drawn a key while this one waited. No one passphrase would open both.
        let known = self.known().secrets.clone();
        if let Some(known) = known.filter(|it| it.seed == secrets.seed) {
            secrets.add(known);
        }
        self.keep_while_changing(secrets, passphrase)
    }

    /// The keys that it has replaced go first, so that a home is never sealed while one of them is not.
    fn keep_while_changing(
        &self,
        mut secrets: Secrets,
        passphrase: Option<&str>,
    ) -> Result<(), Error> {
        let seed = secrets.seed;
        self.keep_replaced(&seed, passphrase, |folder| {
            Ok(key::in_the_clear(folder)?.or_else(|| replaced::escrowed(folder, &seed)))
        })?;
        // Its files are about to stop giving the identity away.
        let earlier = self.known().kept.clone();
        self.remember(secrets.clone(), earlier);
        let kept = match secrets.papers.is_empty() {
            true => {
                passphrase.map(|it| passphrase::wrap(&seed, it).map(Kept::Identity)).transpose()
            }
            false => secrets.draw_key(passphrase).map(|it| Some(Kept::DiskKey(it))),
        };
        let kept = kept.at(&self.home)?;
        let _turn = key::take_turn(&self.home)?;
        key::write(&self.home, &seed, kept.as_ref())?;
        self.remember(secrets.clone(), kept.clone());
        key::shred_superseded(&self.home, &secrets, kept.as_ref())
    }

    /// Writes the files of `seed` and of the latest disk key again, if they are lost.
    pub fn mend(&self, seed: &Seed) -> Result<(), Error> {
        let _changing = self.changing();
        let kept = self.known().kept.clone();
        key::mend(&self.home, seed, kept.as_ref())
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.known.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn changing(&self) -> MutexGuard<'_, ()> {
        self.changing.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// As [`Keyring::seed`], but its files are not read again.
    pub fn known_seed(&self) -> Result<Seed, Error> {
        let known = self.known().secrets.as_ref().map(|it| it.seed);
        known.map_or_else(|| self.seed(), Ok)
    }

    pub fn cipher(&self) -> Result<Cipher, Error> {
        Ok(Cipher::of_home(&self.known_seed()?).with_disk_keys(self.disk_keys.clone()))
    }

    /// Logs would be lost to a new key.
    pub fn has_no_logs(&self) -> Result<bool, Error> {
        let logs = self.home.join(DOSSIERS);
        Ok(logs.list().at(&logs)?.iter().all(disk_key_files::is_of_a_key))
    }
}

impl fmt::Debug for Keyring {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("Keyring").field("home", &self.home).finish_non_exhaustive()
    }
}
