//! Remembering where strangers' parcels went by, since a stranger may turn out to be a new member.
//!
//! Anyone can post under made-up keys, so there may be too many to name. Then only the place of the
//! first is kept, and the laptop goes back there whenever it comes to know anyone new.

use std::collections::{BTreeMap, BTreeSet};

use tideline_core::{
    Malformed,
    codec::{Put, Reader},
};

use crate::{
    limits,
    wire::{PosterHint, Serial},
};

/// The posters whose parcels a laptop did not ask for.
#[derive(Clone, Debug, Default)]
pub(crate) struct Strangers {
    /// The first parcel of each that is remembered.
    named: BTreeMap<PosterHint, Serial>,
    /// The earliest parcel that may be from any other.
    unnamed: Option<Serial>,
}

impl Strangers {
    /// Notes whom a page has passed over.
    pub fn note(&mut self, skipped: &[(PosterHint, Serial)]) {
        let mut unnamed = Vec::from_iter(self.unnamed);
        if skipped.len() >= limits::SKIPPED_POSTERS {
            unnamed.extend(skipped.last().map(|&(_, serial)| serial));
        }
        if self.named.len() + skipped.len() > limits::REMEMBERED_STRANGERS {
            unnamed.extend(std::mem::take(&mut self.named).into_values());
        }
        self.unnamed = unnamed.into_iter().min();
        for &(hint, serial) in skipped {
            let first = self.named.entry(hint).or_insert(serial);
            *first = serial.min(*first);
        }
    }

    /// Notes that strangers' parcels after this one are gone unread. If one of them turns out to be a
    /// member, going back there has the hub say whether the loss was theirs.
    pub fn note_lost_after(&mut self, serial: Serial) {
        self.unnamed = self.unnamed.into_iter().chain([serial.saturating_add(1)]).min();
    }

    /// The first parcel that may be from one of these posters.
    pub fn first_of(&self, posters: impl Iterator<Item = PosterHint>) -> Option<Serial> {
        posters.flat_map(|hint| [self.named.get(&hint).copied(), self.unnamed]).flatten().min()
    }

    /// Takes the first parcel that may be from one of the `known` posters, of whom the last page was
    /// asked only for those `asked`.
    pub fn take_first(
        &mut self,
        known: &BTreeSet<PosterHint>,
        asked: &[PosterHint],
    ) -> Option<Serial> {
        let has_new = known.iter().any(|hint| asked.binary_search(hint).is_err());
        let named = self.named.extract_if(.., |hint, _| known.contains(hint)).map(|(_, it)| it);
        named.chain(self.unnamed.take_if(|_| has_new)).min()
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.put_list(&Vec::from_iter(&self.named), |&(hint, &serial), out| {
            out.put(hint);
            out.put_number(serial);
        });
        out.put_option(self.unnamed, |serial, out| out.put_number(serial));
    }

    pub fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        let one = |from: &mut Reader| Ok::<_, Malformed>((from.array()?, from.number()?));
        let named = from.list(usize::MAX, "a list of posters", one)?;
        Ok(Self { named: named.into_iter().collect(), unnamed: from.option(Reader::number)? })
    }
}
