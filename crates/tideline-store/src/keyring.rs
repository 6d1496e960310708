//! How a process comes by a home's key: from its file, by a passphrase, or from its owner.

use std::{
    fmt, io,
    sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError},
};

use crate::{
    HomePath, Seed,
    cipher::Cipher,
    error::{At, Error},
    home::DOSSIERS,
    key, passphrase, replaced,
};

/// The key of one home, as far as this process has it. Clones share what they learn.
#[derive(Clone)]
pub(crate) struct Keyring {
    home: HomePath,
    /// The key of a sealed home, once it has been unlocked.
    unlocked: Arc<OnceLock<Seed>>,
    /// That key under its passphrase, from which its files can be written again.
    wrapped: Arc<Mutex<Option<Vec<u8>>>>,
    cipher: Arc<OnceLock<Cipher>>,
}

impl Keyring {
    pub fn new(home: HomePath) -> Self {
        Self { home, unlocked: Arc::default(), wrapped: Arc::default(), cipher: Arc::default() }
    }

    /// The key, which is drawn at random in a home that has never had one.
    pub fn seed(&self) -> Result<Seed, Error> {
        let mut fresh = Seed::default();
        getrandom::fill(&mut fresh).map_err(io::Error::from).at(&self.home)?;
        self.seed_or(fresh)
    }

    /// The key, which is `fresh` in a home that has never had one.
    pub fn seed_or(&self, fresh: Seed) -> Result<Seed, Error> {
        if let Some(&seed) = self.unlocked.get() {
            return Ok(seed);
        }
        key::read_or_create(&self.home, self.has_no_logs()?.then_some(fresh))
    }

    /// Whether the home has never had a key.
    pub fn is_new(&self) -> Result<bool, Error> {
        Ok(!key::exists(&self.home) && self.has_no_logs()?)
    }

    pub fn is_unlocked(&self) -> bool {
        self.unlocked.get().is_some()
    }

    /// Holds on to the key, which the home's files no longer give away.
    pub fn remember(&self, seed: Seed) {
        _ = self.unlocked.set(seed);
    }

    /// Opens a sealed home.
    pub fn unlock(&self, passphrase: &str) -> Result<(), Error> {
        let mut kept = self.wrapped();
        let (seed, wrapped) = key::unseal(&self.home, passphrase)?;
        self.remember(seed);
        *kept = Some(wrapped);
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
        let is_sealed_foreign = self.wrapped().is_none() && key::has_other_sealed(&self.home, seed);
        key::make_way(&self.home, seed, is_sealed_foreign)
    }

    /// Keeps each replaced key that `find` gives in the same way as the home's own.
    fn keep_replaced(
        &self,
        own: &Seed,
        passphrase: Option<&str>,
        find: impl Fn(&HomePath) -> Result<Option<Seed>, Error>,
    ) -> Result<(), Error> {
        for folder in replaced::folders(&self.home)? {
            if let Some(seed) = find(&folder)? {
                let keyring = Self::new(folder);
                keyring.make_way(&seed)?;
                replaced::escrow(&keyring.home, &seed, own)?;
                keyring.keep(seed, passphrase)?;
            }
        }
        Ok(())
    }

    /// Keeps `seed` under `passphrase` and in no other way, or without one, in the clear. The keys
    /// that it has replaced go first, so that a home is never sealed while one of them is not.
    pub fn keep(&self, seed: Seed, passphrase: Option<&str>) -> Result<(), Error> {
        self.keep_replaced(&seed, passphrase, |folder| {
            Ok(key::in_the_clear(folder)?.or_else(|| replaced::escrowed(folder, &seed)))
        })?;
        let wrapped = passphrase.map(|it| passphrase::wrap(&seed, it)).transpose().at(&self.home)?;
        let mut kept = self.wrapped();
        self.remember(seed);
        key::keep(&self.home, &seed, wrapped.as_deref())?;
        *kept = wrapped;
        Ok(())
    }

    /// Writes the files of `seed` again, if both are lost.
    pub fn mend(&self, seed: &Seed) -> Result<(), Error> {
        key::mend(&self.home, seed, self.wrapped().as_deref())
    }

    fn wrapped(&self) -> MutexGuard<'_, Option<Vec<u8>>> {
        self.wrapped.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn cipher(&self) -> Result<Cipher, Error> {
        if let Some(&cipher) = self.cipher.get() {
            return Ok(cipher);
        }
        let cipher = Cipher::of_home(&self.seed()?);
        Ok(*self.cipher.get_or_init(|| cipher))
    }

    /// Logs would be lost to a new key.
    pub fn has_no_logs(&self) -> Result<bool, Error> {
        let logs = self.home.join(DOSSIERS);
        Ok(logs.list().at(&logs)?.is_empty())
    }
}

impl fmt::Debug for Keyring {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("Keyring").field("home", &self.home).finish_non_exhaustive()
    }
}
