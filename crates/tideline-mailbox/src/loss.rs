//! What parcels held that were gone before the user came for them.
//!
//! Their posters' [slips](crate::slip) name it, and the loss is over once all of that is here, by any route.
//! Where nothing names it, it may be anyone's work, and only colleagues' [answers](crate::gap) end the loss.

use std::collections::{BTreeMap, BTreeSet};

use tideline_core::{
    Key, Malformed,
    codec::{Put, Reader},
    graph::Name,
};
use tideline_sync::{Disk, Replica};

use crate::{
    gap::{Answer, Assurance},
    label::encode_keys,
    limits, removals,
    slip::Slip,
    wire::Serial,
};

const WHAT: &str = "a mailbox's loss";

/// The parcels that the user has missed in one mailbox.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Loss {
    /// The last of them. An answer counts only if its poster had read through it.
    pub through: Serial,
    /// Whether no slip speaks for some of them.
    pub is_unnamed: bool,
    /// What each poster's slip names.
    pub slips: BTreeMap<Key, Slip>,
    /// The colleagues who have answered.
    pub answered: BTreeSet<Key>,
    /// Whether the copy has been made to listen for the removals that the slips name.
    pub has_listened: bool,
}

impl Loss {
    /// Whether the replica lacks, or may lack, something that those parcels held.
    pub fn is_open<D: Disk>(&self, replica: &Replica<D>) -> bool {
        self.lacks_more_than_names(replica) || self.lacking(replica).next().is_some()
    }

    /// Whether that may be something that [`Loss::lacking`] does not name.
    pub fn lacks_more_than_names<D: Disk>(&self, replica: &Replica<D>) -> bool {
        self.is_unnamed || self.lacks_removal(replica)
    }

    /// Whether a slip names a removal of which not even word is here.
    pub fn lacks_removal<D: Disk>(&self, replica: &Replica<D>) -> bool {
        let permissions = replica.dossier().permissions();
        self.heeded(replica).any(|(_, it)| !removals::are_known(permissions, &it.removals))
    }

    /// The operations that slips name and that are not here, each with its teller.
    pub fn lacking<D: Disk>(&self, replica: &Replica<D>) -> impl Iterator<Item = (Key, Name)> {
        let named =
            self.heeded(replica).flat_map(|(by, it)| it.ends.iter().map(move |&it| (by, it)));
        named.filter(|(_, name)| !replica.holds(name))
    }

    /// Anyone can name work that does not exist, so a poster's word counts only until their removal is final.
    fn heeded<D: Disk>(&self, replica: &Replica<D>) -> impl Iterator<Item = (Key, &Slip)> {
        let slips = self.slips.iter().map(|(&poster, slip)| (poster, slip));
        slips.filter(|&(poster, _)| {
            !replica.is_complete() || poster == replica.owner() || replica.is_worth_dialling(poster)
        })
    }

    /// Takes an answer. One from someone who has missed nothing speaks for what has no name, for his own
    /// slip, and for excluded work, which may never be taken. It does not speak for others' work that counts,
    /// since that may never have been sealed for him.
    pub fn note_answer<D: Disk>(&mut self, answer: Answer, replica: &Replica<D>) {
        if answer.read_through < self.through {
            return;
        }
        self.answered.insert(answer.poster);
        if answer.assurance == Assurance::Gapless {
            self.is_unnamed = false;
            self.slips.remove(&answer.poster);
            self.slips.values_mut().for_each(|it| it.ends.retain(|it| replica.may_count(it)));
        }
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.put_number(self.through);
        out.put_byte(self.is_unnamed.into());
        out.put_list(&Vec::from_iter(&self.slips), |(poster, slip), out| {
            out.put(&poster.0);
            out.put_bytes(&slip.encode());
        });
        encode_keys(&Vec::from_iter(self.answered.iter().copied()), out);
        out.put_byte(self.has_listened.into());
    }

    /// Unless the record `is_latest`, it does not say whether the copy has listened.
    pub fn decode(is_latest: bool, from: &mut Reader) -> Result<Self, Malformed> {
        let slip = |from: &mut Reader| {
            let poster = Key::decode(from)?;
            Ok::<_, Malformed>((poster, Slip::decode(from.bytes(limits::LABEL_BYTES, WHAT)?)?))
        };
        Ok(Self {
            through: from.number()?,
            is_unnamed: from.flag()?,
            slips: from.list(usize::MAX, WHAT, slip)?.into_iter().collect(),
            answered: from.list(usize::MAX, WHAT, Key::decode)?.into_iter().collect(),
            has_listened: is_latest && from.flag()?,
        })
    }
}
