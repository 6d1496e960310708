//! Keeping word of removals that could not be used, until its past has come.
//!
//! A damaged or old copy may lack that past, and whoever brings it may be the very person removed. So the
//! word is kept here, and is enforced before anything more is sent. The cursor goes on, or junk would stop everyone.

use std::{collections::BTreeMap, sync::Arc};

use tideline_core::{
    Key, Malformed, Notice, OpId,
    codec::{Put, Reader},
};
use tideline_sync::{Access, Disk, Incoming, Message, Millis, Replica};

use crate::{Mailbox, limits, removals};

const WHAT: &str = "word of removals";

/// Each poster's latest such word.
#[derive(Clone, Debug, Default)]
pub(crate) struct Unheeded(BTreeMap<Key, Word>);

#[derive(Clone, Debug, Default)]
struct Word {
    /// The removals that its labels name.
    removals: Vec<OpId>,
    frames: Vec<Arc<Incoming>>,
}

impl Word {
    fn size_bytes(&self) -> usize {
        self.frames.iter().flat_map(|it| it.notices()).map(Notice::size_bytes).sum()
    }
}

impl Unheeded {
    /// Keeps the notices of a parcel whose label names these `removals`. Beyond the limit, whoever has most goes.
    pub fn keep(&mut self, poster: Key, removals: &[OpId], frame: &Incoming) {
        if frame.notices().is_empty() {
            return;
        }
        let word = self.0.entry(poster).or_default();
        word.removals = removals.into();
        if word.frames.iter().all(|it| it.notices() != frame.notices()) {
            word.frames.push(Arc::new(frame.only_notices()));
        }
        while self.0.values().map(Word::size_bytes).sum::<usize>() > limits::UNHEEDED_BYTES {
            let Some(most) = self.0.values_mut().max_by_key(|it| it.size_bytes()) else { return };
            most.frames.remove(0);
        }
        self.0.retain(|_, word| !word.frames.is_empty());
    }

    /// Forgets what is known by now, and what was left by someone who is no longer listened to.
    pub fn review<D: Disk>(&mut self, replica: &Replica<D>) {
        let is_whole = replica.is_complete() && !replica.is_damaged();
        self.0.retain(|&poster, word| {
            !removals::are_known(replica.dossier().permissions(), &word.removals)
                && (!is_whole || poster == replica.owner() || replica.is_worth_dialling(poster))
        });
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.put_list(&Vec::from_iter(&self.0), |(poster, word), out| {
            out.put(&poster.0);
            out.put_list(&word.removals, |id, out| out.put(&id.0));
            out.put_list(&word.frames, |frame, out| {
                out.put_bytes(&Message::Notices(frame.notices().into()).encode());
            });
        });
    }

    pub fn decode(dossier: OpId, from: &mut Reader) -> Result<Self, Malformed> {
        let frame = |from: &mut Reader| {
            let checked = Incoming::check(dossier, from.bytes(limits::BODY_BYTES, WHAT)?);
            checked.map(Arc::new).map_err(|_| Malformed::Unknown(WHAT))
        };
        let word = |from: &mut Reader| {
            let (poster, removals) =
                (Key::decode(from)?, from.list(limits::REMOVALS, WHAT, OpId::decode)?);
            Ok::<_, Malformed>((
                poster,
                Word { removals, frames: from.list(usize::MAX, WHAT, frame)? },
            ))
        };
        Ok(Self(from.list(usize::MAX, WHAT, word)?.into_iter().collect()))
    }
}

impl Mailbox {
    /// Enforces the word of removals that was read here before its past had come.
    /// A host calls this whenever permissions change, before it sends anything more.
    pub fn heed_waiting_notices<D: Disk>(&mut self, replica: &mut Replica<D>, now: Millis) {
        let words = &self.unheeded.0;
        if words.is_empty() {
            return;
        }
        let of_members =
            words.iter().filter(|(poster, _)| replica.access(**poster) == Access::Member);
        let required =
            Vec::from_iter(of_members.flat_map(|(_, word)| word.removals.iter().copied()));
        let frames = words.values().flat_map(|word| &word.frames).map(Arc::as_ref);
        replica.take_posted_notices(frames, &required, now);
        self.unheeded.review(replica);
    }

    /// Whether such word is waiting, or work has been missed or only reported. The host must then keep this mailbox in mind, even
    /// if it no longer visits its hub.
    pub fn is_unsettled<D: Disk>(&self, replica: &Replica<D>) -> bool {
        !self.unheeded.0.is_empty()
            || self.has_missed_work(replica)
            || !self.reported_work(replica).is_empty()
    }
}
