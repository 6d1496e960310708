//! Finding all of a home's secrets by a passphrase, or by a recovery phrase. Nothing here changes the home.

use crate::{
    HomePath, Rescue, Seed,
    disk_key::{Paper, Secrets, WrappedKey},
    disk_key_files,
    error::{At, Error},
    key, ownership, passphrase,
};

/// What `key.sealed` holds.
#[derive(Clone, PartialEq, Eq)]
pub(crate) enum Kept {
    /// Only the identity, under the passphrase, in a home that has drawn no disk key.
    Identity(Vec<u8>),
    /// The latest disk key.
    DiskKey(WrappedKey),
}

impl Kept {
    pub fn from_bytes(bytes: Vec<u8>) -> Option<Self> {
        match bytes.len() {
            passphrase::WRAPPED_BYTES => Some(Self::Identity(bytes)),
            _ => WrappedKey::from_bytes(&bytes).map(Self::DiskKey),
        }
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        match self {
            Self::Identity(bytes) => bytes.clone(),
            Self::DiskKey(wrapped) => wrapped.to_bytes(),
        }
    }

    pub fn is_under_passphrase(&self) -> bool {
        self.disk_key().is_none_or(WrappedKey::is_under_passphrase)
    }

    pub fn disk_key(&self) -> Option<&WrappedKey> {
        match self {
            Self::Identity(_) => None,
            Self::DiskKey(wrapped) => Some(wrapped),
        }
    }

    fn open(&self, passphrase: &str) -> std::io::Result<Option<Secrets>> {
        match self {
            Self::Identity(bytes) => Ok(passphrase::unwrap(bytes, passphrase)?.map(Secrets::of)),
            Self::DiskKey(wrapped) => wrapped.open_by_passphrase(passphrase),
        }
    }
}

/// What a passphrase has opened.
pub(crate) struct Unsealed {
    pub secrets: Secrets,
    /// What holds all of them under that passphrase, unless they had to be gathered from several files.
    pub kept: Option<Kept>,
    /// Another identity, which the passphrase opened in one copy of `key.sealed`.
    pub stray: Option<Kept>,
}

/// The copies of `key.sealed` differ if one is damaged or old, or if a change of passphrase was interrupted.
/// If both are lost, or a backup has been unpacked over them, the disk key's own files do as well.
pub(crate) fn by_passphrase(home: &HomePath, passphrase: &str) -> Result<Unsealed, Error> {
    let mut copies = Vec::from_iter(key::read_sealed(home)?.into_iter().flatten());
    copies.dedup();
    let beside_logs =
        disk_key_files::ids(home)?.into_iter().filter_map(|it| disk_key_files::read(home, it));
    let others = beside_logs
        .map(Kept::DiskKey)
        .filter(|it| it.is_under_passphrase() && !copies.contains(it));
    let (mut failure, mut stray) = (Error::KeyDamaged(home.shown()), None);
    for kept in copies.iter().cloned().chain(others) {
        let Some(mut secrets) = kept.open(passphrase).at(home)? else {
            if matches!(failure, Error::KeyDamaged(_)) {
                failure = Error::WrongPassphrase;
            }
            continue;
        };
        let is_copy = copies.contains(&kept);
        if ownership::is_refuted(home, &secrets.seed) {
            (failure, stray) = (Error::WrongKey(home.shown()), stray.or(is_copy.then_some(kept)));
        } else if is_copy || outranks(home, &secrets, &copies) {
            let open = |it: &WrappedKey| it.open_by_passphrase(passphrase).at(home);
            let kept = match &disk_key_files::open_all(home, &mut secrets, open)?[..] {
                [] => Some(kept),
                _ => None,
            };
            return Ok(Unsealed { secrets, kept, stray });
        }
    }
    Err(failure)
}

/// Whether `secrets` may take the place of these copies of `key.sealed`, and nothing is lost by that.
fn outranks(home: &HomePath, secrets: &Secrets, copies: &[Kept]) -> bool {
    copies.iter().all(|copy| match copy {
        Kept::Identity(_) => !ownership::was_sealed_by_another(home, &secrets.seed),
        Kept::DiskKey(wrapped) => secrets.has(wrapped.id),
    })
}

/// Those of a home whose identity is in the clear, with the file that holds its disk keys if it has any.
pub(crate) fn by_identity(home: &HomePath, seed: Seed) -> Result<(Secrets, Option<Kept>), Error> {
    let mut secrets = Secrets::of(seed);
    match disk_key_files::open_all(home, &mut secrets, |_| Ok(None)) {
        Err(Error::OtherPassphrase(path)) => Err(Error::Sealed(path)),
        opened => Ok((secrets, opened?.pop().map(Kept::DiskKey))),
    }
}

/// Those of a recovery phrase. A `passphrase` is tried on any disk key that is not for that paper.
pub(crate) fn by_phrase(
    home: &HomePath,
    seed: Seed,
    rescue: Option<&Rescue>,
    passphrase: Option<&str>,
) -> Result<Secrets, Error> {
    let open = |wrapped: &WrappedKey| match rescue.and_then(|it| wrapped.open_by_paper(&seed, it)) {
        None => passphrase.map_or(Ok(None), |it| wrapped.open_by_passphrase(it)).at(home),
        opened => Ok(opened),
    };
    let copies = key::read_sealed(home).unwrap_or_default();
    let all = copies.iter().flatten().filter_map(Kept::disk_key);
    let (own, mut secrets) =
        (Vec::from_iter(all.filter(|it| it.id.belongs_to(&seed))), Secrets::of(seed));
    for wrapped in &own {
        if !secrets.has(wrapped.id)
            && let Some(more) = open(wrapped)?
        {
            secrets.add(more);
        }
    }
    match disk_key_files::open_all(home, &mut secrets, open) {
        Err(Error::OtherPassphrase(_)) => return Err(Error::OtherPhrase(home.shown())),
        opened => opened?,
    };
    if !own.is_empty() && !own.iter().any(|it| secrets.has(it.id)) {
        return Err(Error::OtherPhrase(home.shown()));
    }
    rescue.into_iter().for_each(|it| secrets.add_paper(Paper::of(&seed, it)));
    Ok(secrets)
}
