//! What reading a mailbox is worth to a copy that [must listen](Replica::must_listen).
//!
//! A hub that has lost nothing holds every removal that was left there, and ends the listening. One that has
//! lost parcels, or was never used, proves nothing by itself. Each colleague who has posted there counts as heard out instead,
//! since a poster leaves word of removals before anything else.

use std::collections::BTreeSet;

use tideline_core::{
    Key, Malformed,
    codec::{Put, Reader},
};
use tideline_sync::{Disk, Millis, Replica};

use crate::{
    gap::Gap,
    label::{Label, encode_keys},
    limits,
    mailbox::colleagues,
    repair::Repair,
    sealer::Received,
};

/// What one mailbox has shown since the copy began to listen.
#[derive(Clone, Debug, Default)]
pub(crate) struct Testimony {
    /// Whether the hub has lost the disk that the copy knew.
    has_lost_disk: bool,
    /// Whether it has been read to the end since it did.
    is_reread: bool,
    /// Whose parcels have been read, and are yet to be counted.
    posters: BTreeSet<Key>,
}

impl Testimony {
    pub fn note_lost_disk(&mut self) {
        *self = Self { has_lost_disk: true, ..Self::default() };
    }

    pub fn note_parcel(&mut self, parcel: &Received) {
        // Someone who is asking for her first copy has nothing to tell.
        let tells = |label: &Label| !matches!(label, Label::Report(report) if !report.is_complete);
        if parcel.contents.as_ref().is_some_and(|it| tells(&it.label))
            && self.posters.len() < limits::RECIPIENTS
        {
            self.posters.insert(parcel.poster);
        }
    }

    /// Tells the replica what it has heard, now that everything has been collected from a mailbox that
    /// perhaps `is_unused`. If colleagues must post again, it opens a `gap` and asks for a `repair`.
    pub fn conclude<D: Disk>(
        &mut self,
        replica: &mut Replica<D>,
        gap: &mut Gap,
        repair: &mut Repair,
        is_unused: bool,
        now: Millis,
    ) {
        // Where there is only one colleague, nobody else could have told the hub of his removal.
        if is_unused && colleagues(replica).nth(1).is_some() {
            self.note_lost_disk();
        }
        let may_lack_work = gap.may_lack_work(replica);
        if !self.has_lost_disk && !may_lack_work || colleagues(replica).next().is_none() {
            replica.note_listened(now);
        }
        // This copy has posted nothing since the loss, so a parcel of the user's may show that these are of an old disk.
        let is_first_reading = self.has_lost_disk && !std::mem::replace(&mut self.is_reread, true);
        if is_first_reading && replica.must_listen() && self.posters.contains(&replica.owner()) {
            gap.note_suspect();
            repair.note_unknown_loss();
            // Otherwise the first answer would do for all.
            colleagues(replica)
                .filter(|it| self.posters.contains(it))
                .for_each(|it| repair.doubt(it));
            self.posters.clear();
        }
        for poster in self.posters.extract_if(.., |&it| !(may_lack_work && gap.doubts(it))) {
            replica.note_heard_out(poster, true, now);
        }
        if !replica.must_listen() {
            *self = Self::default();
        }
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.put_byte(self.has_lost_disk.into());
        out.put_byte(self.is_reread.into());
        encode_keys(&Vec::from_iter(self.posters.iter().copied()), out);
    }

    /// Reads what [`Testimony::encode`] wrote. A record of format 6 ends before it.
    pub fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        if from.rest().is_empty() {
            return Ok(Self::default());
        }
        let (has_lost_disk, is_reread) = (from.flag()?, from.flag()?);
        let posters = from.list(limits::RECIPIENTS, "a mailbox's posters", Key::decode)?;
        Ok(Self { has_lost_disk, is_reread, posters: BTreeSet::from_iter(posters) })
    }
}
