//! Remembering that parcels were missed, until someone who missed none has answered for them.
//!
//! Nothing says what a missed parcel held. It may have been anyone's work, or the news that an admin has
//! dropped the hub and that nobody comes there any more. So a laptop with a gap asks in its reports, and
//! colleagues leave what it lacks and then a [copy](crate::label::Label::Copy). Whoever holds the tips of
//! that copy knows all that its poster knew. No laptop's clock has a part in this.

use std::collections::{BTreeMap, BTreeSet};

use tideline_core::{
    Key, Malformed,
    codec::{Put, Reader},
};

use crate::{
    label::encode_keys,
    limits,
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
    doubt: Option<Doubt>,
    /// The latest parcel of each poster whose label could not be read. These raise no doubt that the hub
    /// is in use, or one member could stop everyone's work from counting as left.
    unreadable: BTreeMap<Key, Serial>,
}

/// Why colleagues may have left the hub unnoticed.
#[derive(Clone, Debug, Default, PartialEq)]
struct Doubt {
    /// Whether parcels are gone that were never read.
    has_lost: bool,
    /// An answer counts only if its poster had read through this parcel.
    through: Serial,
    /// The colleagues who have answered, and had missed parcels too.
    answered: BTreeSet<Key>,
}

/// A colleague's copy, whose tips are all held here.
pub(crate) struct Answer {
    pub poster: Key,
    /// The last parcel that its poster had read.
    pub read_through: Serial,
    /// Whether its poster had missed none up to that one.
    pub is_gapless: bool,
}

impl Gap {
    /// Whether colleagues are to be asked for an answer.
    pub fn is_open(&self, is_member: impl Fn(Key) -> bool) -> bool {
        self.doubt.is_some() || self.may_lack_work(is_member)
    }

    /// Whether members' parcels are gone or unreadable, and nobody has answered for them.
    pub fn may_lack_work(&self, is_member: impl Fn(Key) -> bool) -> bool {
        self.missed(is_member).next().is_some()
    }

    /// The last of the members' parcels that are gone, and each member's last that is unreadable, if nobody
    /// has answered for them.
    pub fn missed(&self, is_member: impl Fn(Key) -> bool) -> impl Iterator<Item = Serial> {
        let lost = self.doubt.iter().filter(|it| it.has_lost).map(|it| it.through);
        lost.chain(self.unreadable.iter().filter(move |it| is_member(*it.0)).map(|it| *it.1))
    }

    /// Whether a colleague may have left the hub for good.
    pub fn doubts(&self, colleague: Key) -> bool {
        self.doubt.as_ref().is_some_and(|it| !it.answered.contains(&colleague))
    }

    /// Notes that parcels up to this one are gone, and that some were never read.
    pub fn note_lost(&mut self, through: Serial) {
        if self.doubt.as_ref().is_none_or(|it| it.through < through || !it.has_lost) {
            self.doubt = Some(Doubt { has_lost: true, through, answered: BTreeSet::new() });
        }
    }

    /// Notes that nothing shows that colleagues still use the hub, though no parcel is known to be lost.
    pub fn note_suspect(&mut self) {
        self.doubt.get_or_insert_default();
    }

    pub fn note_unreadable(&mut self, poster: Key, serial: Serial) {
        if self.unreadable.len() < limits::RECIPIENTS || self.unreadable.contains_key(&poster) {
            let latest = self.unreadable.entry(poster).or_default();
            *latest = serial.max(*latest);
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
            self.doubt = Some(Doubt { has_lost: true, ..Doubt::default() });
        }
        let doubted = self.doubt.iter_mut().map(|it| &mut it.through);
        doubted.chain(self.unreadable.values_mut()).for_each(|serial| *serial = 0);
    }

    pub fn note_answer(&mut self, Answer { poster, read_through, is_gapless }: Answer) {
        self.has_begun |= is_gapless;
        self.unreadable
            .retain(|&key, serial| read_through < *serial || !(is_gapless || key == poster));
        match self.doubt.as_mut().filter(|it| it.through <= read_through) {
            Some(_) if is_gapless => self.doubt = None,
            Some(doubt) => _ = doubt.answered.insert(poster),
            None => {}
        }
    }

    /// Ends the doubt if all of the `colleagues` have answered, since between them they hold all there is.
    /// Says whether it did.
    pub fn end_if_answered_by(&mut self, mut colleagues: impl Iterator<Item = Key>) -> bool {
        self.doubt.take_if(|it| colleagues.all(|key| it.answered.contains(&key))).is_some()
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.put_byte(self.has_begun.into());
        out.put_number(self.listed_at_s);
        out.put_option(self.doubt.as_ref(), |doubt, out| {
            out.put_byte(doubt.has_lost.into());
            out.put_number(doubt.through);
            encode_keys(&Vec::from_iter(doubt.answered.iter().copied()), out);
        });
        out.put_list(&Vec::from_iter(&self.unreadable), |&(key, &serial), out| {
            out.put(&key.0);
            out.put_number(serial);
        });
    }

    pub fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        let doubt = |from: &mut Reader| {
            let (has_lost, through) = (from.flag()?, from.number()?);
            let answered = from.list(usize::MAX, WHAT, Key::decode)?.into_iter().collect();
            Ok::<_, Malformed>(Doubt { has_lost, through, answered })
        };
        let parcel = |from: &mut Reader| Ok::<_, Malformed>((Key::decode(from)?, from.number()?));
        Ok(Self {
            has_begun: from.flag()?,
            listed_at_s: from.number()?,
            doubt: from.option(doubt)?,
            unreadable: from.list(limits::RECIPIENTS, WHAT, parcel)?.into_iter().collect(),
        })
    }
}
