//! What the visits to a mailbox have failed to bring, so that the user is not told that they have it all.
//!
//! A [repair](crate::repair) is forgotten as soon as colleagues have been asked for it. This is kept until the work comes.

use tideline_core::{
    Key, Malformed,
    codec::{Put, Reader},
    graph::Name,
};
use tideline_sync::{Access, Disk, Replica};

use crate::{
    Mailbox,
    gap::{Answer, Assurance},
    limits,
    mailbox::colleagues,
};

/// Why work that was left at a hub is not here. The gravest comes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Uncollected {
    /// The last visit ended before the last parcel.
    Unread,
    /// Parcels have expired or cannot be read, and nobody has answered for them. They may have held nothing new.
    Missed,
    /// The same, at a hub that is no longer listed. A mailbox does not know that, so only a host says it.
    MissedAtFormerHub,
    /// A member's parcel named work that it did not bring, or that could not be taken.
    Unusable,
    /// The disk has no space for it.
    NoSpace,
}

/// Some operations that each poster's latest failed parcel should have brought.
#[derive(Clone, Debug, Default)]
pub(crate) struct Awaited(Vec<(Key, Name)>);

impl Awaited {
    pub fn note(&mut self, poster: Key, names: &[Name]) {
        self.forget(poster);
        self.0.splice(..0, names.iter().map(|&name| (poster, name)));
        self.0.truncate(limits::NAMES);
    }

    /// Stops waiting for a poster who holds nothing that is not here. She has lost that work with a disk.
    pub fn forget(&mut self, poster: Key) {
        self.0.retain(|&(key, _)| key != poster);
    }

    /// A member can name work that does not exist, so their word counts only until they are removed.
    pub fn lacking<D: Disk>(&self, replica: &Replica<D>) -> impl Iterator<Item = &(Key, Name)> {
        self.0.iter().filter(|(poster, name)| {
            replica.dossier().graph().locate(name).is_none()
                && replica.access(*poster) == Access::Member
        })
    }

    pub fn encode<D: Disk>(&self, replica: &Replica<D>, out: &mut Vec<u8>) {
        out.put_list(&Vec::from_iter(self.lacking(replica)), |(poster, name), out| {
            out.put(&poster.0);
            name.encode(out);
        });
    }

    pub fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        // The record of an earlier build ends here.
        if from.rest().is_empty() {
            return Ok(Self::default());
        }
        let entry = |from: &mut Reader| Ok((Key::decode(from)?, Name::decode(from)?));
        from.list(limits::NAMES, "a list of awaited work", entry).map(Self)
    }
}

impl Mailbox {
    /// Why the replica lacks work that was left here, if it does or may.
    pub fn uncollected<D: Disk>(&self, replica: &Replica<D>) -> Option<Uncollected> {
        self.signs_of_lack(replica).into_iter().map(|(why, _)| why).max()
    }

    /// Every such reason, each with a mark by which it can be told from a later one of its kind.
    pub fn signs_of_lack<D: Disk>(&self, replica: &Replica<D>) -> Vec<(Uncollected, Vec<u8>)> {
        let mut signs = Vec::new();
        if let Some(shortage) = self.shortage.filter(|it| !it.is_over(replica)) {
            signs.push((Uncollected::NoSpace, shortage.serial.to_le_bytes().into()));
        }
        for (_, name) in self.awaited.lacking(replica) {
            let mut mark = Vec::new();
            name.encode(&mut mark);
            signs.push((Uncollected::Unusable, mark));
        }
        let missed = self.gap.missed(replica);
        signs.extend(missed.map(|serial| (Uncollected::Missed, serial.to_le_bytes().into())));
        signs.extend(self.is_partly_read.then_some((Uncollected::Unread, Vec::new())));
        signs
    }

    /// Takes each colleague who is connected and in sync as having answered for missed parcels, since all
    /// that they hold is here. Says whether that is news.
    pub fn note_direct_answers<D: Disk>(&mut self, replica: &Replica<D>) -> bool {
        let is_news = self.forget_reports_of_those_in_sync(replica);
        if self.gap.loss.is_none() && !self.gap.may_lack_work(replica) {
            return is_news;
        }
        self.take_answers(replica, |key| replica.has_shown_the_same(key)) || is_news
    }

    /// The same for those who have shown as much in the `other` mailbox, at the hub with this key, since
    /// the parcels were missed here. It must just have been read to its end.
    pub fn note_answers_at<D: Disk>(
        &mut self,
        hub: Key,
        other: &Self,
        replica: &Replica<D>,
    ) -> bool {
        if !replica.is_complete() || !self.gap.may_lack_work(replica) {
            return false;
        }
        let Some(&since) = self.gap.read_elsewhere.get(&hub) else {
            self.gap.read_elsewhere.insert(hub, other.furthest.serial);
            return true;
        };
        self.take_answers(replica, |key| other.matched.get(&key) > Some(&since))
    }

    fn take_answers<D: Disk>(
        &mut self,
        replica: &Replica<D>,
        has_answered: impl Fn(Key) -> bool,
    ) -> bool {
        let before = self.gap.clone();
        for poster in colleagues(replica).filter(|&key| has_answered(key)) {
            self.gap.note_answer(Answer::from_elsewhere(poster), replica);
        }
        self.gap.review(replica);
        self.gap != before
    }

    /// Whether parcels were missed here that held, or may have held, something that the replica lacks.
    pub fn has_missed_work<D: Disk>(&self, replica: &Replica<D>) -> bool {
        self.gap.may_lack_work(replica)
    }

    /// What slips name of that work, each operation with its teller, and whether there may be more.
    pub fn missed_work<D: Disk>(&self, replica: &Replica<D>) -> (Vec<(Key, Name)>, bool) {
        let named = self.gap.loss.iter().flat_map(|it| it.lacking(replica));
        (named.collect(), self.gap.lacks_more_than_names(replica))
    }

    /// Says whether the copy may lack work that this mailbox knows nothing of, as after a gap at another hub.
    /// The user then asks for an answer here, and her own does not end anyone's gap alone.
    pub fn set_lacks_elsewhere(&mut self, lacks_elsewhere: bool) {
        self.lacks_elsewhere = lacks_elsewhere;
    }

    /// An operation for which the disk had no room, and still has none.
    pub fn turned_away<D: Disk>(&self, replica: &Replica<D>) -> Option<Name> {
        self.shortage.filter(|it| !it.is_over(replica)).map(|it| it.awaited)
    }

    /// Whether it has been read to its end, and nothing is known to have been missed.
    pub fn is_read_whole<D: Disk>(&self, replica: &Replica<D>) -> bool {
        self.visited_at_s != 0 && self.is_gapless(replica)
    }

    /// Whether it has been read to its end with no work missed, and has shown that a colleague's whole copy is all here.
    pub fn has_matched<D: Disk>(&self, replica: &Replica<D>) -> bool {
        self.uncollected(replica).is_none()
            && colleagues(replica).any(|it| self.matched.contains_key(&it))
    }

    /// Whether it has been read whole, and colleagues have answered here for all that it may once have held.
    pub fn is_answered_for<D: Disk>(&self, replica: &Replica<D>) -> bool {
        self.is_answered && self.is_read_whole(replica)
    }

    /// Whether the user is to ask colleagues for an answer.
    pub(crate) fn has_gap<D: Disk>(&self, replica: &Replica<D>) -> bool {
        self.gap.is_open(replica) || self.awaited.lacking(replica).next().is_some()
    }

    /// How far an answer of the user's speaks for others.
    pub(crate) fn assurance<D: Disk>(&self, replica: &Replica<D>) -> Assurance {
        if !self.is_gapless(replica) || self.lacks_elsewhere {
            Assurance::OwnCopy
        } else if self.is_unvouched() {
            Assurance::HubInUse
        } else {
            Assurance::Gapless
        }
    }

    /// Whether the replica has all that members have ever left here, as far as can be known.
    pub(crate) fn is_gapless<D: Disk>(&self, replica: &Replica<D>) -> bool {
        !self.has_gap(replica) && self.uncollected(replica).is_none()
    }
}
