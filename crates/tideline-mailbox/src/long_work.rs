//! Leaving others' long excluded work once, and not after every report that lacks it.
//!
//! A colleague who has declined such work never says that he holds it. What is set aside here is loaded for
//! the purpose, if labels and reports do not show that everyone holds it or has been left it.

use std::collections::BTreeMap;

use tideline_core::{
    Digest, Key, Malformed, OpId,
    codec::{Put, Reader},
    graph::Name,
};
use tideline_sync::{Disk, Replica};

use crate::{
    Mailbox,
    label::{decode_names, ends_beyond},
    limits,
    mailbox::{audience, colleagues_in_use},
};

/// What is known of such work in one mailbox.
#[derive(Clone, Debug, Default)]
pub(crate) struct LongWork {
    /// The last time that the user posted some.
    offer: Option<Offer>,
    /// The excluded tips that each colleague holds or has been left. Coverage forgets what is not loaded.
    pub holders: BTreeMap<Key, Vec<Name>>,
    /// The digest of what the user was last made to report, since the hub had no room for it.
    reported: Option<Digest>,
    /// Whether the host has been asked to load what it has set aside. It is not saved.
    is_loaded: bool,
}

#[derive(Clone, Copy, Debug)]
struct Offer {
    /// The [digest](digest_of_offer) of what was left, and for whom.
    what: Digest,
    /// When, in Unix seconds.
    at_s: u32,
    /// Whether all of it has been left, or the hub has refused the rest.
    is_over: bool,
}

/// The digest of the excluded tips, loaded or not, and of the members.
pub(crate) fn digest_of_offer<D: Disk>(replica: &Replica<D>) -> Digest {
    let graph = replica.dossier().graph();
    let mut tips = ends_beyond(graph, &graph.whole(), replica.essentials());
    tips.extend(replica.tips_set_aside());
    let hash = |tip: Name| {
        let mut bytes = Vec::new();
        tip.encode(&mut bytes);
        OpId(blake3::hash(&bytes).into())
    };
    Digest::of_set(
        tips.into_iter().map(hash).chain(audience(replica).keys().iter().map(|key| OpId(key.0))),
    )
}

/// Those of some tips that are of excluded work here, loaded or not.
pub(crate) fn excluded_among<D: Disk>(replica: &Replica<D>, tips: &[Name]) -> Vec<Name> {
    let graph = replica.dossier().graph();
    let is_excluded = |tip: &&Name| match graph.locate(tip) {
        Some(op) => !replica.essentials().contains(graph, op),
        None => replica.holds(tip),
    };
    tips.iter().filter(is_excluded).take(limits::HELD_EXCLUDED_TIPS).copied().collect()
}

impl LongWork {
    /// Whether this very work has been left for these members within a parcel's lifetime.
    pub fn is_left(&self, what: Digest, now_s: u32) -> bool {
        let is_recent = |it: Offer| it.at_s.abs_diff(now_s) < limits::FORMER_HUB_S;
        self.offer.is_some_and(|it| it.is_over && it.what == what && is_recent(it))
    }

    pub fn note_post(&mut self, what: Digest, at_s: u32) {
        self.offer = Some(Offer { what, at_s, is_over: false });
    }

    pub fn end(&mut self) {
        self.offer.iter_mut().for_each(|it| it.is_over = true);
    }

    /// Notes that a colleague holds these excluded tips too, or has been left them.
    pub fn note_held(&mut self, key: Key, tips: &[Name]) {
        for tip in tips {
            let held = self.holders.entry(key).or_default();
            held.retain(|it| it != tip);
            held.insert(0, *tip);
            held.truncate(limits::HELD_EXCLUDED_TIPS);
        }
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.put_option(self.offer, |Offer { what, at_s, is_over }, out| {
            out.put(&what.0);
            out.put_number(at_s);
            out.put_byte(is_over.into());
        });
    }

    /// Reads what [`LongWork::encode`] wrote. The record of an older build ends before it.
    pub fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        let offer = |from: &mut Reader| {
            Ok::<_, Malformed>(Offer {
                what: Digest(from.array()?),
                at_s: from.number()?,
                is_over: from.flag()?,
            })
        };
        let offer = if from.rest().is_empty() { None } else { from.option(offer)? };
        Ok(Self { offer, ..Self::default() })
    }

    /// Appends what a record of format 7 did not have.
    pub fn encode_holders(&self, out: &mut Vec<u8>) {
        out.put_option(self.reported, |digest, out| out.put(&digest.0));
        out.put_list(&Vec::from_iter(&self.holders), |(key, tips), out| {
            out.put(&key.0);
            out.put_list(tips, Name::encode);
        });
    }

    pub fn decode_holders(&mut self, from: &mut Reader) -> Result<(), Malformed> {
        self.reported = from.option(|from| from.array().map(Digest))?;
        let holder =
            |from: &mut Reader| Ok::<_, Malformed>((Key::decode(from)?, decode_names(from)?));
        self.holders = from.list(usize::MAX, "a mailbox's record", holder)?.into_iter().collect();
        Ok(())
    }
}

impl Mailbox {
    /// Whether the hub has room for work that nobody needs, given what is left of the user's quota.
    pub(crate) fn has_spare_room(&self, room_bytes: u64, now_s: u32) -> bool {
        !self.is_crowded
            && self.losses.left_s(limits::PROMPT_REPOSTS, now_s) == 0
            && room_bytes > limits::RESERVED_FROM_LOST_WORK_BYTES
    }

    /// Has the user report, once, the excluded work for which the hub has no room, so that colleagues know what they lack.
    pub(crate) fn report_long_work<D: Disk>(&mut self, replica: &Replica<D>) {
        let digest = Some(digest_of_offer(replica));
        if std::mem::replace(&mut self.long_work.reported, digest) != digest {
            self.repair.make_report_due();
        }
    }

    /// Whether work that is set aside here is to be left for a colleague.
    pub(crate) fn owes_set_aside_work<D: Disk>(
        &self,
        replica: &Replica<D>,
        room_bytes: u64,
        now_s: u32,
    ) -> bool {
        let (tips, long_work) = (replica.tips_set_aside(), &self.long_work);
        let holds_all = |key| {
            long_work.holders.get(&key).is_some_and(|held| tips.iter().all(|it| held.contains(it)))
        };
        !(tips.is_empty() || long_work.is_loaded || colleagues_in_use(replica).all(holds_all))
            && replica.is_complete()
            && replica.sendable().is_none()
            && self.has_spare_room(room_bytes, now_s)
            && !long_work.is_left(digest_of_offer(replica), now_s)
    }

    /// Asks the host to load that work, and says whether that was still to do.
    pub(crate) fn load_long_work<D: Disk>(
        &mut self,
        replica: &mut Replica<D>,
        room_bytes: u64,
        now_s: u32,
    ) -> bool {
        let is_due = self.owes_set_aside_work(replica, room_bytes, now_s);
        if is_due {
            self.long_work.note_post(digest_of_offer(replica), now_s);
            self.long_work.is_loaded = true;
            replica.want_set_aside();
        }
        is_due
    }
}
