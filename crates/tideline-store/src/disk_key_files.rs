//! The files of a home's disk keys, `dossiers/ID.key` and `dossiers/ID.key.copy`.
//!
//! They are beside the logs, since that folder may be rescued alone. They are named by their key's id, so that
//! unpacking a backup overwrites none. A key is used only once it has them, and they are destroyed only once a
//! later key holds it. So a process that opens each one's key can read the whole home.
//!
//! No paper holds a disk key, so each file has its contents three times, and outlives scattered damage.

use std::{collections::BTreeSet, io::Write};

use hex::FromHex;

use crate::{
    HomePath, Seed,
    disk_key::{KeyId, Secrets, WrappedKey},
    error::{At, Error},
    files::{self, Draft, Durability},
    home::DOSSIERS,
};

const ENDINGS: [&str; 2] = [".key", ".key.copy"];
const LABEL: &str = "tideline disk key, format 8";

/// Whether a file beside the logs is a disk key's, or a draft of one.
pub(crate) fn is_of_a_key(file: &HomePath) -> bool {
    file.name().to_string_lossy().contains(ENDINGS[0])
}

fn id_of(file: &HomePath) -> Option<KeyId> {
    let name = file.name().to_str()?;
    <[u8; 32]>::from_hex(ENDINGS.iter().find_map(|it| name.strip_suffix(it))?).ok().map(KeyId)
}

/// The keys that have any file, however damaged, and whoever's they are.
pub(crate) fn ids(home: &HomePath) -> Result<BTreeSet<KeyId>, Error> {
    let files = files::if_present(home.join(DOSSIERS).list()).at(home)?.unwrap_or_default();
    Ok(files.iter().filter_map(id_of).collect())
}

pub(crate) fn paths(home: &HomePath, id: KeyId) -> [HomePath; 2] {
    ENDINGS.map(|ending| home.join(DOSSIERS).join(hex::encode(id.0) + ending))
}

/// The key with this id, if either file still gives it.
pub(crate) fn read(home: &HomePath, id: KeyId) -> Option<WrappedKey> {
    paths(home, id).iter().find_map(|path| decode(&path.read().ok()?).filter(|it| it.id == id))
}

/// Opens each key of this identity that `secrets` lack and `open` can open, and adds it to them. Returns
/// those that it opened, and fails if any key of this identity is still lacking.
pub(crate) fn open_all(
    home: &HomePath,
    secrets: &mut Secrets,
    mut open: impl FnMut(&WrappedKey) -> Result<Option<Secrets>, Error>,
) -> Result<Vec<WrappedKey>, Error> {
    let (seed, mut opened) = (secrets.seed, Vec::new());
    let own = Vec::from_iter(ids(home)?.into_iter().filter(|it| it.belongs_to(&seed)));
    for wrapped in own.iter().filter_map(|&id| read(home, id)) {
        if !secrets.has(wrapped.id)
            && let Some(more) =
                wrapped.open_by_identity(&seed).map_or_else(|| open(&wrapped), |it| Ok(Some(it)))?
        {
            opened.retain(|earlier: &WrappedKey| !more.has(earlier.id));
            opened.push(wrapped);
            secrets.add(more);
        }
    }
    let Some(&lacking) = own.iter().find(|&&id| !secrets.has(id)) else { return Ok(opened) };
    Err(match read(home, lacking) {
        Some(_) => Error::OtherPassphrase(home.shown()),
        None => Error::DiskKeyDamaged(paths(home, lacking)[0].shown()),
    })
}

/// Files that have their room on the disk, and have only to be given their names.
pub(crate) struct Drafts(Vec<(Draft, HomePath)>);

impl Drafts {
    /// Begins each file of `wrapped` that is not as it should be.
    pub fn of(home: &HomePath, wrapped: &WrappedKey) -> Result<Self, Error> {
        let bytes = encode(wrapped);
        let due = paths(home, wrapped.id)
            .into_iter()
            .filter(|it| it.read().ok().as_ref() != Some(&bytes));
        let begin = |path: HomePath| {
            path.parent().make_folder().at(&path)?;
            let draft = Draft::beside(&path)?;
            draft.file().write_all(&bytes).at(&path)?;
            Ok((draft, path))
        };
        due.map(begin).collect::<Result<_, _>>().map(Self)
    }

    pub fn publish(self) -> Result<(), Error> {
        self.0
            .into_iter()
            .try_for_each(|(draft, to)| draft.publish(&to, Durability::Durable).at(&to))
    }
}

/// Destroys the files of the keys that `secrets` hold, but for the `latest`. An earlier passphrase opens them.
pub(crate) fn shred_earlier(
    home: &HomePath,
    secrets: &Secrets,
    latest: KeyId,
) -> Result<(), Error> {
    let earlier = ids(home)?.into_iter().filter(|&id| id != latest && secrets.has(id));
    earlier.flat_map(|id| paths(home, id)).try_for_each(|file| files::shred(&file).at(&file))
}

/// The files of the keys that are not this identity's.
pub(crate) fn of_others(home: &HomePath, own: &Seed) -> Result<Vec<HomePath>, Error> {
    let others = ids(home)?.into_iter().filter(|it| !it.belongs_to(own));
    Ok(others.flat_map(|id| paths(home, id)).collect())
}

fn encode(wrapped: &WrappedKey) -> Vec<u8> {
    let bytes = wrapped.to_bytes();
    [&bytes[..], files::checksum(LABEL, &bytes).as_bytes()].concat().repeat(3)
}

/// Takes any third that is sound, or else for each bit what two of the three say.
fn decode(file: &[u8]) -> Option<WrappedKey> {
    let (first, rest) = file.split_at(file.len() / 3);
    let (second, third) = rest.split_at(first.len());
    let votes = first.iter().zip(second).zip(third);
    let majority = Vec::from_iter(votes.map(|((one, two), three)| one & two | three & (one | two)));
    [first, second, third, &majority].into_iter().find_map(|it| {
        let (bytes, sum) = it.split_last_chunk()?;
        WrappedKey::from_bytes(bytes).filter(|_| files::checksum(LABEL, bytes) == *sum)
    })
}
