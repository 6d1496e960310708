//! [Stranded](super::stranded) blocks in a backup. No graph can take them, so a bundle carries them beside its
//! history, and whoever restores from it keeps them in a record.
//!
//! Nothing proves what they say, and restoring signs it. So the bundle's maker signs them, and they count
//! only as that person's work, unless the reader has the same key.

use std::collections::BTreeSet;

use tideline_core::{
    Key, Malformed, OpId, Signature, Signer,
    codec::{Put, Reader},
    verify,
};
use tideline_store::{Records, record};

use crate::Problem;

/// The stranded packs of one person's disk, and among them the keys of the files whose own attaching it lost.
#[derive(Clone, Debug)]
pub struct StrandedPacks {
    by: Key,
    packs: Vec<Vec<u8>>,
    signature: Signature,
}

impl StrandedPacks {
    /// What a backup of this copy carries: the packs `on_disk`, and those that earlier backups brought.
    pub(crate) fn to_carry(
        on_disk: Vec<Vec<u8>>,
        records: &Records,
        dossier: OpId,
        signer: &Signer,
    ) -> Result<Vec<Self>, Problem> {
        let by = signer.key();
        let own = with_carried(on_disk, records, by)?.into_iter().filter(|it| it.0.is_none());
        let packs = Vec::from_iter(own.map(|it| it.1));
        let sign =
            |packs: Vec<_>| Self { by, signature: signer.sign(&message(dossier, &packs)), packs };
        let others = load(records)?.into_iter().filter(|it| it.by != by);
        Ok(Some(packs).filter(|it| !it.is_empty()).map(sign).into_iter().chain(others).collect())
    }

    /// Whose disk they are from.
    pub fn by(&self) -> Key {
        self.by
    }

    pub(crate) fn is_sound(&self, dossier: OpId) -> bool {
        verify(self.by, &message(dossier, &self.packs), &self.signature)
    }

    /// Adds them to the records of their dossier, unless those have them already.
    pub(crate) fn keep(self, records: &Records) -> Result<(), Problem> {
        let mut all = load(records)?;
        let includes = |one: &Self, other: &Self| {
            one.by == other.by && other.packs.iter().all(|it| one.packs.contains(it))
        };
        if all.iter().any(|it| includes(it, &self)) {
            return Ok(());
        }
        all.retain(|it| !includes(&self, it));
        all.push(self);
        let mut bytes = Vec::new();
        bytes.put_list(&all, Self::encode);
        Ok(records.put(record::STRANDED_IN_BACKUPS, &bytes)?)
    }

    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        out.put(&self.by.0);
        out.put_list(&self.packs, |pack, out| out.put_bytes(pack));
        out.put(&self.signature);
    }

    pub(crate) fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        let pack = |from: &mut Reader| from.bytes(usize::MAX, "a pack").map(Vec::from);
        let (by, packs) = (Key::decode(from)?, from.list(usize::MAX, "the stranded packs", pack)?);
        Ok(Self { by, packs, signature: from.array()? })
    }
}

/// A pack, and whose disk it is from unless that is the owner's.
type Carried = (Option<Key>, Vec<u8>);

/// The packs that backups have brought and then those `on_disk`, each once.
pub(super) fn with_carried(
    on_disk: Vec<Vec<u8>>,
    records: &Records,
    owner: Key,
) -> Result<Vec<Carried>, Problem> {
    let carried = load(records)?.into_iter().flat_map(|StrandedPacks { by, packs, .. }| {
        packs.into_iter().map(move |pack| ((by != owner).then_some(by), pack))
    });
    let (all, mut known) =
        (carried.chain(on_disk.into_iter().map(|it| (None, it))), BTreeSet::new());
    Ok(all.filter(|(_, pack)| known.insert(*blake3::hash(pack).as_bytes())).collect())
}

/// A damaged record gives none, and its dossier reports that.
fn load(records: &Records) -> Result<Vec<StrandedPacks>, Problem> {
    let bytes = records.get(record::STRANDED_IN_BACKUPS)?.unwrap_or_default();
    Ok(Reader::new(&bytes).list(usize::MAX, "a record", StrandedPacks::decode).unwrap_or_default())
}

fn message(dossier: OpId, packs: &[Vec<u8>]) -> Vec<u8> {
    let mut message = [b"tideline 1: stranded packs ".as_slice(), &dossier.0].concat();
    packs.iter().for_each(|pack| message.put(blake3::hash(pack).as_bytes()));
    message
}
