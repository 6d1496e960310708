//! Remembering that parcels were missed, until what they held is here or colleagues have answered for them.
//!
//! A missed parcel raises two questions. One is the [loss](crate::loss) of the work that it held. The other is
//! the doubt that colleagues still come to this hub at all. So a laptop with a gap asks in its reports, and
//! colleagues leave what it lacks and then a [copy](crate::label::Label::Copy). Whoever holds the tips of
//! that copy knows all that its poster knew. No laptop's clock has a part in this.

use std::collections::{BTreeMap, BTreeSet};

use tideline_core::{
    Key, Malformed,
    codec::{Put, Reader},
};
use tideline_sync::{Access, Disk, Millis, Replica};

use crate::{
    label::encode_keys,
    limits,
    loss::Loss,
    mailbox::colleagues_in_use,
    slip::Slip,
    wire::{Page, Serial},
};

const WHAT: &str = "a mailbox's gap";

/// What a laptop has missed in one mailbox.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Gap {
    /// Whether a whole copy has ever read the mailbox, or the hub is otherwise known to have been in use.
    pub has_begun: bool,
    /// The hub's own time on the last page, in Unix seconds, or 0 if that is not known.
    listed_at_s: u32,
    /// Its time at a visit that left no doubt, if the host has kept that apart from this record. It is not saved.
    pub undoubted_at_s: Option<u32>,
    doubt: Option<Doubt>,
    pub loss: Option<Loss>,
    /// The latest parcel of each poster whose label could not be read. These raise no doubt that the hub
    /// is in use, or one member could stop everyone's work from counting as left.
    unreadable: BTreeMap<Key, Serial>,
    /// How far each of the dossier's other mailboxes had been read, once this gap was known. What a
    /// colleague says there later is an answer.
    pub read_elsewhere: BTreeMap<Key, Serial>,
}

/// That colleagues may have left the hub unnoticed.
#[derive(Clone, Debug, Default, PartialEq)]
struct Doubt {
    /// An answer counts only if its poster had read through this parcel.
    through: Serial,
    /// The colleagues who have answered, and had missed parcels too.
    answered: BTreeSet<Key>,
}

/// A colleague's word that they hold nothing which is not here.
#[derive(Clone, Copy)]
pub(crate) struct Answer {
    pub poster: Key,
    /// The last parcel that its poster had read.
    pub read_through: Serial,
    /// How far its poster speaks for others, up to that one.
    pub assurance: Assurance,
}

/// What an answer says beyond its poster's own copy, from least to most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Assurance {
    /// Nothing, since its poster has a gap too.
    OwnCopy,
    /// Its poster has no doubt that colleagues come to this hub. But she may lack the work in parcels
    /// that were not sealed for her.
    HubInUse,
    /// Its poster has missed nothing.
    Gapless,
}

impl Answer {
    /// One that did not come by this mailbox, and so speaks only for its poster's own copy.
    pub fn from_elsewhere(poster: Key) -> Self {
        Self { poster, read_through: Serial::MAX, assurance: Assurance::OwnCopy }
    }
}

impl Gap {
    /// Whether colleagues are to be asked for an answer.
    pub fn is_open<D: Disk>(&self, replica: &Replica<D>) -> bool {
        self.doubt.is_some() || self.may_lack_work(replica)
    }

    /// Whether there is anything that an answer would end.
    pub fn is_noted(&self) -> bool {
        self.doubt.is_some() || self.loss.is_some() || !self.unreadable.is_empty()
    }

    /// Whether members' parcels are gone or unreadable, and may have held something that is not here.
    pub fn may_lack_work<D: Disk>(&self, replica: &Replica<D>) -> bool {
        self.missed(replica).next().is_some()
    }

    /// Whether that may be something that no slip names.
    pub fn lacks_more_than_names<D: Disk>(&self, replica: &Replica<D>) -> bool {
        self.loss.as_ref().is_some_and(|it| it.lacks_more_than_names(replica))
            || self.unreadable_of_members(replica).next().is_some()
    }

    /// Whether word of a removal was among the parcels that are gone, and the copy has yet to listen for that.
    pub fn must_listen<D: Disk>(&self, replica: &Replica<D>) -> bool {
        replica.is_complete()
            && self.loss.as_ref().is_some_and(|it| !it.has_listened && it.lacks_removal(replica))
    }

    /// Has it do so, once all that is left has been read. Any member can name a removal that never was,
    /// so the copy waits only as a restored one does, and only once for each loss.
    pub fn listen_if_due<D: Disk>(&mut self, replica: &mut Replica<D>, now: Millis) {
        if self.must_listen(replica) {
            self.loss.iter_mut().for_each(|it| it.has_listened = true);
            replica.note_missed_removal(now);
        }
    }

    /// The last of those parcels that are gone, and each member's last that is unreadable.
    pub fn missed<D: Disk>(&self, replica: &Replica<D>) -> impl Iterator<Item = Serial> {
        let lost = self.loss.iter().filter(|it| it.is_open(replica)).map(|it| it.through);
        lost.chain(self.unreadable_of_members(replica))
    }

    fn unreadable_of_members<D: Disk>(&self, replica: &Replica<D>) -> impl Iterator<Item = Serial> {
        self.unreadable.iter().filter(|it| replica.access(*it.0) == Access::Member).map(|it| *it.1)
    }

    /// Whether any colleague may have left the hub for good.
    pub fn doubts_hub(&self) -> bool {
        self.doubt.is_some()
    }

    /// Whether a colleague may have left the hub for good.
    pub fn doubts(&self, colleague: Key) -> bool {
        self.doubt.as_ref().is_some_and(|it| !it.answered.contains(&colleague))
    }

    /// The hub's own time on the last page, if there is no doubt that colleagues came here then.
    pub fn in_use_at_s(&self) -> Option<u32> {
        Some(self.listed_at_s).filter(|&it| it > 0 && self.has_begun && self.doubt.is_none())
    }

    /// Whether a visit left no doubt so lately that whoever has dropped the hub since would still come here.
    pub fn was_lately_in_use(&self) -> bool {
        let is_late = |at_s| self.listed_at_s.abs_diff(at_s) <= limits::FORMER_HUB_S;
        self.undoubted_at_s.is_some_and(is_late)
    }

    /// Notes that parcels up to this one are gone, and that nothing names what some of them held.
    pub fn note_lost(&mut self, through: Serial) {
        self.note_slips(through, []).is_unnamed = true;
    }

    /// Notes that parcels up to this one are gone, and that these slips name what they held.
    pub fn note_slips(
        &mut self,
        through: Serial,
        slips: impl IntoIterator<Item = (Key, Slip)>,
    ) -> &mut Loss {
        if self.doubt.as_ref().is_none_or(|it| it.through < through) {
            self.doubt = Some(Doubt { through, answered: BTreeSet::new() });
        }
        let loss = self.loss.get_or_insert_default();
        if loss.through < through {
            (loss.through, loss.answered, self.read_elsewhere) =
                (through, BTreeSet::new(), BTreeMap::new());
        }
        for (poster, Slip { ends, removals }) in slips {
            // A slip that was posted since a wipe does not name what an earlier one did.
            let slip = loss.slips.entry(poster).or_default();
            loss.has_listened &= removals.iter().all(|it| slip.removals.contains(it));
            extend(&mut slip.ends, ends, limits::NAMES);
            extend(&mut slip.removals, removals, limits::REMOVALS);
        }
        loss
    }

    /// Notes that nothing shows that colleagues still use the hub, though no parcel is known to be lost.
    pub fn note_suspect(&mut self) {
        self.doubt.get_or_insert_default();
    }

    pub fn note_unreadable(&mut self, poster: Key, serial: Serial) {
        if self.unreadable.len() < limits::RECIPIENTS || self.unreadable.contains_key(&poster) {
            let latest = self.unreadable.entry(poster).or_default();
            *latest = serial.max(*latest);
            self.read_elsewhere.clear();
        }
    }

    /// Notes the hub's time, and whether it has lost its disk and numbers its parcels afresh. That alone is
    /// no gap, since colleagues leave their work again. But they do not come back to a hub that they dropped
    /// over a month ago, and the hub can no longer tell what has expired since then.
    pub fn note_page(&mut self, page: &Page) {
        let away_s =
            page.now_s.saturating_sub(std::mem::replace(&mut self.listed_at_s, page.now_s));
        if !page.is_restart {
            return;
        }
        if away_s > limits::FORMER_HUB_S {
            self.doubt = None;
            self.note_lost(Serial::MAX);
        }
        let doubted = self.doubt.iter_mut().map(|it| &mut it.through);
        let lost = self.loss.iter_mut().map(|it| &mut it.through);
        doubted.chain(lost).chain(self.unreadable.values_mut()).for_each(|serial| *serial = 0);
    }

    pub fn note_answer<D: Disk>(&mut self, answer: Answer, replica: &Replica<D>) {
        let Answer { poster, read_through, assurance } = answer;
        let is_gapless = assurance == Assurance::Gapless;
        self.has_begun |= assurance >= Assurance::HubInUse;
        self.unreadable
            .retain(|&key, serial| read_through < *serial || !(is_gapless || key == poster));
        self.loss.iter_mut().for_each(|it| it.note_answer(answer, replica));
        match self.doubt.as_mut().filter(|it| it.through <= read_through) {
            Some(_) if assurance >= Assurance::HubInUse => self.doubt = None,
            Some(doubt) => _ = doubt.answered.insert(poster),
            None => {}
        }
    }

    /// Ends what all colleagues have answered, since between them they hold all there is, and a loss that
    /// has been made good. Says whether their answers ended the doubt.
    pub fn review<D: Disk>(&mut self, replica: &Replica<D>) -> bool {
        let are_all =
            |answered: &BTreeSet<Key>| colleagues_in_use(replica).all(|it| answered.contains(&it));
        // A damaged copy may lack the grant of a slip's poster, or may lose again what it holds.
        self.loss
            .take_if(|it| are_all(&it.answered) || !replica.is_damaged() && !it.is_open(replica));
        self.doubt.take_if(|it| are_all(&it.answered)).is_some()
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.put_byte(self.has_begun.into());
        out.put_number(self.listed_at_s);
        out.put_option(self.doubt.as_ref(), |doubt, out| {
            out.put_byte(0);
            out.put_number(doubt.through);
            encode_keys(&Vec::from_iter(doubt.answered.iter().copied()), out);
        });
        encode_serials(&self.unreadable, out);
    }

    /// Reads what [`Gap::encode`] wrote. In a record of format 7, a doubt's first byte says that it is a loss too.
    pub fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        let mut gap =
            Self { has_begun: from.flag()?, listed_at_s: from.number()?, ..Self::default() };
        gap.doubt = from.option(|from| {
            let (is_unnamed, through) = (from.flag()?, from.number()?);
            let answered = BTreeSet::from_iter(from.list(usize::MAX, WHAT, Key::decode)?);
            let loss = Loss { through, is_unnamed, answered: answered.clone(), ..Loss::default() };
            gap.loss = is_unnamed.then_some(loss);
            Ok::<_, Malformed>(Doubt { through, answered })
        })?;
        gap.unreadable = decode_serials(from)?;
        Ok(gap)
    }

    /// Appends what a record of format 7 did not have.
    pub fn encode_loss(&self, out: &mut Vec<u8>) {
        out.put_option(self.loss.as_ref(), Loss::encode);
        encode_serials(&self.read_elsewhere, out);
    }

    pub fn decode_loss(&mut self, is_latest: bool, from: &mut Reader) -> Result<(), Malformed> {
        self.loss = from.option(|from| Loss::decode(is_latest, from))?;
        self.read_elsewhere = decode_serials(from)?;
        Ok(())
    }
}

/// Puts `new` before `list`, and keeps the first so many that differ.
fn extend<T: Ord + Copy>(list: &mut Vec<T>, new: Vec<T>, most: usize) {
    let mut seen = BTreeSet::new();
    list.splice(..0, new);
    list.retain(|&it| seen.insert(it));
    list.truncate(most);
}

fn encode_serials(serials: &BTreeMap<Key, Serial>, out: &mut Vec<u8>) {
    out.put_list(&Vec::from_iter(serials), |&(key, &serial), out| {
        out.put(&key.0);
        out.put_number(serial);
    });
}

fn decode_serials(from: &mut Reader) -> Result<BTreeMap<Key, Serial>, Malformed> {
    let one = |from: &mut Reader| Ok::<_, Malformed>((Key::decode(from)?, from.number()?));
    Ok(from.list(limits::RECIPIENTS, WHAT, one)?.into_iter().collect())
}
