//! Keeping bare operations with the notices, until anyone has brought what they link.

use tideline_core::{
    Dossier, Key, Malformed, OpId, Pack, Permissions, Signed, VerifiedPack,
    codec::{Put, Reader},
    rule::{Entry, Ledger},
};

use super::{Bare, UNSIGNED};
use crate::{
    Access, Decline, Disk, Event, Millis, Replica, limits,
    replica::{NotTaken, Origin},
};

#[derive(Debug)]
pub(crate) struct WaitingBare {
    bare: Bare,
    /// There is none for an envelope that is only carried.
    pack: Option<VerifiedPack>,
    /// The permission operations in it, if each was held when it came, if only as a notice. Or else none.
    announced: Vec<OpId>,
    /// What the pack names and does not hold, but for some that have come.
    awaited: Vec<Signed>,
    /// It is not tried before then, because it has been declined.
    retry_at: Millis,
}

impl WaitingBare {
    /// Its edits are passed on only by someone who knows of the removals that they may follow.
    pub(super) fn to_pass_on(&self, ledger: &Ledger) -> Option<&Bare> {
        (self.bare.is_signed() && self.is_heeded(ledger)).then_some(&self.bare)
    }

    /// The same of one that came in haste, and whose signed form has yet to follow.
    pub(super) fn to_vouch_for(&self, ledger: &Ledger) -> Option<&Bare> {
        (!self.bare.is_signed() && self.is_heeded(ledger)).then_some(&self.bare)
    }

    /// Whether it is passed on with the notice of `id`.
    pub(crate) fn goes_with(&self, id: OpId) -> bool {
        self.bare.goes_with().contains(&id)
    }

    fn is_heeded(&self, ledger: &Ledger) -> bool {
        self.bare.heeded.iter().all(|&id| ledger.find(id).is_some())
    }

    /// Whether all that it links is here, so that a pack which is then refused need never be read again.
    fn is_ready(&mut self, dossier: &Dossier, now: Millis) -> bool {
        let graph = dossier.graph();
        while self.awaited.pop_if(|it| it.locate(graph).is_some()).is_some() {}
        self.pack.is_some()
            && self.awaited.is_empty()
            && self.retry_at <= now
            && self.bare.needs.iter().all(|&id| graph.ledger().find(id).is_some())
            && self.is_heeded(dossier.permissions().ledger)
    }
}

impl<D: Disk> Replica<D> {
    /// Takes bare operations that are not forged, once the notices that they came with have been
    /// taken. Their `sender` is told nothing, since they may be no member.
    pub(crate) fn handle_bare<'a>(
        &mut self,
        bare: impl IntoIterator<Item = &'a Bare>,
        sender: Option<Key>,
        now: Millis,
    ) {
        let genuine = bare.into_iter().filter(|it| it.is_signed() || Some(it.author) == sender);
        if genuine.filter(|bare| self.hold_bare(bare)).count() > 0 {
            self.events.push_back(Event::NoticesChanged);
            self.release_held(now);
        }
    }

    /// Applies those that now have their past, and forgets those that are of no more use.
    pub(crate) fn release_bare(&mut self, now: Millis) {
        self.forget_useless_bare();
        while let Some(index) = self.bare.iter_mut().position(|it| it.is_ready(&self.dossier, now))
        {
            let mut waiting = self.bare.remove(index);
            let delivery = Origin::Peer { sender: waiting.bare.author, needed: true }.into();
            let Some(pack) = &waiting.pack else { continue };
            let pause = match self.take(pack, delivery, &|| false, now) {
                Ok(_) | Err(NotTaken::Refused(_)) => None,
                Err(NotTaken::Declined(why)) => Some(why.retry_after()),
                Err(NotTaken::Disk(_)) => Some(Decline::Disk.retry_after()),
            };
            if let Some(pause) = pause {
                waiting.retry_at = now + pause;
                self.bare.push(waiting);
            }
            self.forget_useless_bare();
        }
    }

    /// When some that were declined are to be tried again.
    pub(crate) fn next_bare_retry(&self) -> Option<Millis> {
        self.bare.iter().map(|it| it.retry_at).filter(|&at| at > 0).min()
    }

    /// Tries those again, if it is time.
    pub(crate) fn retry_bare(&mut self, now: Millis) {
        if self.next_bare_retry().is_some_and(|at| at <= now) {
            self.bare.iter_mut().filter(|it| it.retry_at <= now).for_each(|it| it.retry_at = 0);
            self.release_held(now);
        }
    }

    /// Appends those that wait, for [`Replica::recall_bare`].
    pub(crate) fn encode_bare(&self, out: &mut Vec<u8>) {
        // The first list is the one in which an earlier version kept them.
        out.put_count(0);
        out.put_list(&self.bare, |waiting, out| waiting.bare.encode(out));
    }

    /// Holds again those that were kept, if they can be read and are not forged.
    pub(crate) fn recall_bare(&mut self, from: &mut Reader, now: Millis) {
        let unsigned = from.list(usize::MAX, "bare operations", |from| {
            Ok::<_, Malformed>((OpId::decode(from)?, from.bytes(usize::MAX, "a pack")?.into()))
        });
        for (id, pack) in unsigned.unwrap_or_default() {
            let ledger = self.dossier.permissions().ledger;
            let Some(notice) = ledger.find(id).map(|entry| ledger.get(entry)) else { continue };
            let (author, needs) = (notice.author, notice.links().copied().collect());
            self.hold_bare(&Bare {
                author,
                id,
                needs,
                heeded: Vec::new(),
                pack,
                signature: UNSIGNED,
            });
        }
        for bare in from.list(usize::MAX, "bare operations", Bare::decode).unwrap_or_default() {
            if !bare.is_forged(self.dossier.id()) {
                self.hold_bare(&bare);
            }
        }
        self.release_bare(now);
    }

    /// Says whether any of it is new and there was room.
    fn hold_bare(&mut self, bare: &Bare) -> bool {
        if !bare.is_envelope() {
            return self.hold_pack(bare);
        }
        let (id, permissions) = (self.dossier.id(), self.dossier.permissions());
        let is_awaited = |&id: &OpId| {
            permissions.ledger.find(id).is_some_and(|it| permissions.op_of(it).is_none())
        };
        let has_had_seat = |who| {
            permissions
                .ledger
                .seats_of(who)
                .iter()
                .any(|seat| permissions.roster.stands(seat.grant))
        };
        if !(bare.is_signed() && has_had_seat(bare.author) && bare.needs.iter().any(is_awaited)) {
            return false;
        }
        let Some(contents) = bare.open(&self.signer) else { return self.carry(bare) };
        let genuine = contents.iter().filter(|it| it.is_signed() && !it.is_forged(id));
        genuine.filter(|it| self.hold_pack(it)).count() > 0
    }

    /// Keeps an envelope for those who can open it. Its operations may never be applied here, so only
    /// the latest few are kept.
    fn carry(&mut self, envelope: &Bare) -> bool {
        let carried =
            Vec::from_iter((0..self.bare.len()).filter(|&it| self.bare[it].pack.is_none()));
        let is_same = |it: &Bare| (it.author, &it.needs) == (envelope.author, &envelope.needs);
        if carried.iter().any(|&nth| is_same(&self.bare[nth].bare)) {
            return false;
        } else if carried.len() >= limits::CARRIED_ENVELOPES {
            self.bare.remove(carried[0]);
        }
        let (bare, announced, awaited) = (envelope.clone(), Vec::new(), Vec::new());
        self.bare.push(WaitingBare { bare, pack: None, announced, awaited, retry_at: 0 });
        true
    }

    /// Says whether it is new and there was room. Each hearer is sent only the edits that they lack, so
    /// of two with the same permission operations the signed one is kept, or else the longer.
    fn hold_pack(&mut self, bare: &Bare) -> bool {
        self.forget_useless_bare();
        let worth = |it: &Bare| (it.is_signed(), it.pack.len());
        let is_same = |WaitingBare { bare: it, pack, .. }: &WaitingBare| {
            pack.is_some() && (it.author, it.id, &it.needs) == (bare.author, bare.id, &bare.needs)
        };
        let (mut authors_bytes, mut all_bytes) = (bare.size_bytes(), bare.size_bytes());
        let roster = self.dossier.permissions().roster;
        for other in
            self.bare.iter().filter(|it| it.pack.is_some() && !is_same(it)).map(|it| &it.bare)
        {
            authors_bytes += if other.author == bare.author { other.size_bytes() } else { 0 };
            let is_junior = roster.seniority(other.author) < roster.seniority(bare.author);
            all_bytes += if is_junior { 0 } else { other.size_bytes() };
        }
        let ledger = self.dossier.permissions().ledger;
        let is_announced =
            || ledger.find(bare.id).is_some_and(|it| self.may_bring(bare.author, it));
        let is_wanted = self.is_bare_of_use(bare, is_announced)
            && authors_bytes <= limits::BARE_FRAME_BYTES
            && all_bytes <= limits::WAITING_BARE_BYTES
            && !self.bare.iter().any(|it| is_same(it) && worth(&it.bare) >= worth(bare));
        let read = || Pack::decode(&bare.pack).ok()?.with_hubs().verify().ok();
        let Some(pack) = is_wanted.then(read).flatten() else { return false };
        let mut announced = Vec::from_iter(pack.permission_ids());
        if announced.iter().any(|&id| ledger.find(id).is_none()) {
            announced.clear();
        }
        if !self.is_bare_of_use(bare, || self.awaits_any(bare.author, &announced)) {
            return false;
        }
        let awaited = pack.linked_edits().collect();
        self.bare.retain(|it| !is_same(it));
        self.bare.push(WaitingBare {
            bare: bare.clone(),
            pack: Some(pack),
            announced,
            awaited,
            retry_at: 0,
        });
        self.make_room_among_bare();
        true
    }

    /// Forgets those of the most junior authors until the rest fit. An admin can appoint any number of
    /// keys, each with a share of the room, but none that is senior to him.
    fn make_room_among_bare(&mut self) {
        let roster = self.dossier.permissions().roster;
        let mut all_bytes: usize = self.bare.iter().map(|it| it.bare.size_bytes()).sum();
        while all_bytes > limits::WAITING_BARE_BYTES
            && let Some(junior) =
                (0..self.bare.len()).min_by_key(|&nth| roster.seniority(self.bare[nth].bare.author))
        {
            all_bytes -= self.bare.remove(junior).bare.size_bytes();
        }
    }

    fn forget_useless_bare(&mut self) {
        let mut waiting = std::mem::take(&mut self.bare);
        let is_applied = |&id: &OpId| self.dossier.graph().ledger().find(id).is_some();
        waiting.retain(|WaitingBare { bare, announced, .. }| match bare.is_envelope() {
            true => !bare.goes_with().iter().all(is_applied),
            false => self.is_bare_of_use(bare, || self.awaits_any(bare.author, announced)),
        });
        self.bare = waiting;
    }

    /// A pack of an outsider's may not be taken like this, or it would answer their guesses at the text.
    /// But what they signed can stand though they are out, by their own act or another's, and they learn
    /// nothing from a pack that `is_awaited`.
    fn is_bare_of_use(&self, bare: &Bare, is_awaited: impl FnOnce() -> bool) -> bool {
        let permissions = self.dossier.permissions();
        let is_member =
            permissions.is_live(bare.author) && self.access(bare.author) == Access::Member;
        permissions.graph.ledger().find(bare.id).is_none() && (is_member || is_awaited())
    }

    /// Whether any of these operations stands, is held only as a notice, and may be brought by `maker`.
    fn awaits_any(&self, maker: Key, ids: &[OpId]) -> bool {
        let Permissions { graph, ledger, roster, .. } = self.dossier.permissions();
        let notices = ids.iter().filter(|&&id| graph.ledger().find(id).is_none());
        let mut notices = notices.filter_map(|&id| ledger.find(id));
        notices.any(|it| self.may_bring(maker, it) && roster.stands(it))
    }

    /// Only a member or a live key may bring another's operation. Anyone can sign a pack with any number
    /// of keys, and would otherwise have a share of the room for each.
    fn may_bring(&self, maker: Key, entry: Entry) -> bool {
        self.dossier.permissions().ledger.get(entry).author == maker
            || self.access(maker) == Access::Member
            || self.dossier.permissions().is_live(maker)
    }
}
