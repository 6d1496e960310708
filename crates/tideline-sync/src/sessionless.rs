//! Exchanging operations with no session, as through a mailbox. A poster is admitted, and a former
//! member is served, exactly as they would be on a stream.

use std::collections::BTreeMap;

use tideline_core::{
    Key, Notice, Op, OpId, Permissions, Refusal, Role,
    graph::{Cut, Graph},
    limits::PACK_WORK,
};

use crate::{
    Access, Decline, Disk, Event, Incoming, Message, Millis, Replica,
    bare::{self, Hearer},
    incoming::Content,
    notice::{NoticeInbox, NoticePacer},
    replica::{Delivery, NotTaken, Origin},
    session::{next_outsider_pack, outsider_entitlement},
};

/// Why a posted pack was not taken. Nothing has changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rejection {
    /// It is no pack, or is not acceptable.
    Unusable,
    /// It builds on something that is not here.
    MissingAncestor,
    /// It is beyond some budget, for now or for good.
    Declined,
    /// It is too much for the space that is free, and may be taken once there is more.
    Space,
    /// It could not be stored.
    Disk,
}

/// All that someone who is no member may be sent.
#[derive(Debug)]
pub struct Owed {
    /// The permission operations that decide their standing and the user's, ancestors first.
    pub notices: Vec<Notice>,
    operations: Cut,
    segment_start: Op,
}

impl Owed {
    /// Their readable past, and the deciding operations that need no more than that.
    pub fn operations(&self) -> &Cut {
        &self.operations
    }

    /// The next pack of those for someone who holds `held`, which grows by it.
    pub fn next_pack(&mut self, graph: &Graph, held: &mut Cut) -> Option<Vec<u8>> {
        next_outsider_pack(graph, held, &self.operations, &mut self.segment_start)
    }
}

impl<D: Disk> Replica<D> {
    /// What every member must hold.
    pub fn essentials(&self) -> &Cut {
        &self.essentials.cut
    }

    /// The permission operations that should go ahead of their content to a member who holds `held`,
    /// with their past, ancestors first.
    pub fn notices_for_members(&self, held: &Cut) -> Vec<Notice> {
        let permissions = self.dossier.permissions();
        let is_held =
            |entry| permissions.op_of(entry).is_some_and(|op| held.contains(permissions.graph, op));
        let entries = permissions.with_past(permissions.urgent(), is_held);
        entries.into_iter().filter_map(|entry| permissions.notice(entry)).collect()
    }

    /// The frame that tells some `notices` to members who hold `held`.
    pub fn word_for_members(&self, notices: Vec<Notice>, held: &Cut) -> Message {
        bare::word(self.local(0), notices, Hearer::Member, held)
    }

    /// The same for someone who is no member, and is `owed` them.
    pub fn word_for_outsider(&self, notices: Vec<Notice>, owed: &Owed, held: &Cut) -> Message {
        let ids = Vec::from_iter(owed.notices.iter().map(|it| it.permission.id(self.dossier.id())));
        let hearer = Hearer::Outsider { operations: &owed.operations, notices: &ids };
        bare::word(self.local(0), notices, hearer, held)
    }

    /// The latest of the permission operations that go ahead of their content. Whoever holds these
    /// knows of every removal that is known here.
    pub fn latest_removals(&self) -> Vec<OpId> {
        let permissions = self.dossier.permissions();
        let heads = permissions.ledger.heads(permissions.urgent());
        heads.into_iter().map(|entry| permissions.ledger.id(entry)).collect()
    }

    /// Whether it falls to the user to tell former members their standing. Not everyone need do it,
    /// so it falls to admins and to whoever has ever signed a permission operation.
    pub fn answers_to_outsiders(&self) -> bool {
        let (Permissions { ledger, roster, .. }, me) = (self.dossier.permissions(), self.owner());
        roster.role(me) == Some(Role::Admin) || !ledger.authored_by(me).is_empty()
    }

    /// What to leave for someone who is no member. Working it out walks the whole history.
    pub fn owed_to_outsider(&self, who: Key) -> Owed {
        self.owed_to_holder(who, Cut::default())
    }

    /// The same for one who holds `held`, and so can apply the deciding operations that build on it.
    pub fn owed_to_holder(&self, who: Key, held: Cut) -> Owed {
        let (notices, operations) = outsider_entitlement(self.local(0), who, held);
        Owed { notices, operations, segment_start: Op(0) }
    }

    /// Takes a pack at the expense of `poster`, who says whether it `is_needed` by work that counts.
    /// If the poster `is_source` of a first copy that is not yet complete, no quota applies.
    pub fn take_posted_pack(
        &mut self,
        poster: Key,
        frame: &Incoming,
        is_needed: bool,
        is_source: bool,
        now: Millis,
    ) -> Result<(), Rejection> {
        let Content::Pack { pack, .. } = &frame.content else { return Err(Rejection::Unusable) };
        let origin = Origin::Peer { sender: poster, needed: is_needed };
        let delivery = Delivery { is_first_copy: is_source && !self.is_complete, ..origin.into() };
        match self.take(pack, delivery, &|| false, now) {
            Ok(_) => self.release_held(now),
            Err(NotTaken::Refused(Refusal::MissingAncestor)) => {
                return Err(Rejection::MissingAncestor);
            }
            Err(NotTaken::Refused(_)) => return Err(Rejection::Unusable),
            Err(NotTaken::Declined(Decline::Disk) | NotTaken::Disk(_)) => {
                return Err(Rejection::Disk);
            }
            Err(NotTaken::Declined(Decline::Space(_))) => return Err(Rejection::Space),
            Err(NotTaken::Declined(_)) => return Err(Rejection::Declined),
        }
        Ok(())
    }

    /// Takes the first few of some members' needed packs as one, so that the disk is synced once, and
    /// returns how many it tried. If any is amiss then none is taken, and each must be offered alone.
    pub fn take_posted_together<'a>(
        &mut self,
        posted: impl IntoIterator<Item = (Key, &'a Incoming)>,
        now: Millis,
    ) -> usize {
        let (mut packs, mut work, mut total) = (Vec::new(), BTreeMap::<Key, u64>::new(), 0);
        for (poster, frame) in posted {
            let Content::Pack { pack, .. } = &frame.content else { break };
            total += pack.work();
            if total > PACK_WORK || self.access(poster) != Access::Member {
                break;
            }
            *work.entry(poster).or_default() += pack.work();
            packs.push(pack);
        }
        // Whoever brought most answers for the work of anyone who is not among the posters.
        let heaviest = work.iter().max_by_key(|&(_, work)| work).filter(|_| packs.len() > 1);
        if let Some((&sender, _)) = heaviest {
            let delivery = Origin::Peer { sender, needed: true }.into();
            let posters = Vec::from_iter(work.into_keys());
            if self.take_staged(|it| it.stage_together(&packs), delivery, &posters, now).is_ok() {
                self.release_held(now);
            }
        }
        packs.len()
    }

    /// Takes those of the packs on `offer` that a member's needed pack builds on, as if he had relayed them,
    /// whoever posted them. If it needs more than them, none is taken.
    pub fn take_posted_past<'a>(
        &mut self,
        poster: Key,
        frame: &'a Incoming,
        offer: impl IntoIterator<Item = &'a Incoming>,
        now: Millis,
    ) {
        let pack_of = |frame: &'a Incoming| match &frame.content {
            Content::Pack { pack, .. } => Some(pack),
            Content::Other(_) => None,
        };
        let Some(pack) = pack_of(frame).filter(|_| self.access(poster) == Access::Member) else {
            return;
        };
        let offer = Vec::from_iter(offer.into_iter().filter_map(pack_of));
        let delivery = Origin::Peer { sender: poster, needed: true }.into();
        for needed in self.dossier.prerequisites(pack, &offer) {
            if self.take(needed, delivery, &|| false, now).is_ok() {
                self.release_held(now);
            }
        }
    }

    /// Holds and enforces those of the notices in some frames that live keys signed or that are
    /// `required`, with their past. Says whether any was new.
    pub fn take_posted_notices<'a>(
        &mut self,
        frames: impl IntoIterator<Item = &'a Incoming>,
        required: &[OpId],
        now: Millis,
    ) -> bool {
        let (mut inbox, mut is_news) = (NoticeInbox::default(), false);
        inbox.require(required);
        let mut bare = Vec::new();
        for frame in frames {
            let Content::Other(message) = &frame.content else { continue };
            let id = |notice: &Notice| notice.permission.id(self.dossier.id());
            message.notices().iter().for_each(|notice| inbox.insert(id(notice), notice.clone()));
            bare.extend(message.bare());
        }
        loop {
            // A first copy has no quota, and its founder would be charged for everyone's notices.
            if !self.is_complete {
                self.notice_pacer = NoticePacer::default();
            }
            let permissions = self.dossier.permissions();
            let is_held = |id| permissions.ledger.find(id).is_some();
            let ready = inbox.take_ready(permissions, is_held, &mut self.notice_pacer, now);
            if ready.is_empty() {
                break;
            }
            self.dossier.hold_notices(ready);
            is_news = true;
        }
        if is_news {
            self.events.push_back(Event::NoticesChanged);
            self.review_access(now);
        }
        self.handle_bare(bare, None, now);
        is_news
    }
}
