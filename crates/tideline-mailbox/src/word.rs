//! Hearing of removals apart from a visit, which has to read every label before it can rule one out.
//!
//! Every removal is left in an urgent post, which is what an unchanged alarm rests on. So the urgent parcels
//! after the cursor are all that there is to hear. Nothing here moves the cursor or saves an alarm.
//!
//! Whoever is taken for removed is left notices of her own, which [count as urgent](Collect::word_for_outsiders) too,
//! since she may be a member after all. But she may be told nothing. So while the user's removal of an admin, who may
//! have removed her too, is not at the hub, she trusts neither alarm nor word.

use std::collections::BTreeSet;

use tideline_core::{OpId, Role};
use tideline_sync::{Access, Disk, Millis, Replica};

use crate::{
    Bookmark, Draft, Mailbox, Opened,
    announcing::Announcements,
    collecting::Collector,
    known::Known,
    label::Label,
    limits,
    mailbox::colleagues,
    sealer::{Body, Contents, Drafted, Received, Unsealed},
    visit::fill_in,
    wire::{Audience, Collect, Cursor, Reply, Request, poster_hint},
};

/// How many times the user has removed or demoted someone who has been an admin.
pub fn count_unseatings<D: Disk>(replica: &Replica<D>) -> u32 {
    let ledger = replica.dossier().permissions().ledger;
    let was_admin = |&key: &_| ledger.seats_of(key).iter().any(|it| it.role == Role::Admin);
    let revocations = ledger.named().filter(was_admin).flat_map(|it| ledger.revocations_of(it));
    revocations.filter(|&&it| ledger.get(it).author == replica.owner()).count() as u32
}

impl Bookmark {
    /// Whether that many [unseatings](count_unseatings) are known to have been left at the hub.
    pub fn has_left(&self, unseatings: u32) -> bool {
        self.unseatings_left == unseatings
    }

    /// A request for the urgent parcels that have been left since. It needs no loaded dossier.
    pub fn ask_for_word(&self, dossier: OpId) -> Request {
        let known_alarm = Some(self.alarm);
        self.request(dossier, Collect { known_alarm, is_urgent_only: true, ..Collect::default() })
    }

    /// The same whatever the alarm, for someone who has none that can be trusted.
    pub fn ask_for_all_word(&self, dossier: OpId) -> Request {
        self.request(dossier, Collect { is_urgent_only: true, ..Collect::default() })
    }

    /// Whether the reply to that shows that any parcels have been left since, urgent or not.
    pub fn shows_parcels(&self, reply: &Reply) -> bool {
        matches!(reply, Reply::Page(page) if page.cursor.serial > self.cursor.serial)
    }

    /// Whether that reply has nothing for the dossier to take.
    pub fn rules_out_word(&self, reply: &Reply) -> bool {
        !matches!(reply, Reply::Page(page) if page.alarm != self.alarm)
    }
}

impl Mailbox {
    /// Whether the [labels](crate::Sealer::open_labels_for) in the reply to what was `asked` show that every removal
    /// which is waiting has been applied here, and that a member has left word of the latest for all. Nothing changes.
    pub fn is_old_word<D: Disk>(
        &mut self,
        replica: &mut Replica<D>,
        asked: Bookmark,
        reply: Opened,
        now: Millis,
    ) -> bool {
        let Contents::Page(_, _, parcels) = &reply.0 else { return false };
        let latest = BTreeSet::from_iter(Announcements::of(replica).latest());
        let tells_all = |parcel: &Received| match &parcel.contents {
            Some(Unsealed { label: Label::Notices { removals, .. }, audience, .. }) => {
                BTreeSet::from_iter(removals.iter().copied()) == latest
                    && replica.access(parcel.poster) == Access::Member
                    && colleagues(replica).all(|key| audience.position(key).is_some())
            }
            _ => false,
        };
        latest.iter().all(|&id| replica.dossier().graph().ledger().find(id).is_some())
            && parcels.iter().rev().any(tells_all)
            && matches!(
                Inquiry::new(asked).advance(self, replica, Some(reply), now),
                Finding::Heard
            )
    }
}

/// What an [`Inquiry`] has found, or needs next.
#[derive(Debug)]
pub enum Finding {
    /// Every removal that was waiting when it began is enforced.
    Heard,
    /// Seal and send this, and give the reply to [`Inquiry::advance`].
    Ask(Box<Draft>),
    /// The hub has no more to tell, but a colleague may bring what is lacking. Advance it again later.
    Lacking,
    /// Only a visit can say.
    Doubt,
}

/// The hearing of all the word in one mailbox, however many pages and bodies that takes.
#[derive(Debug)]
pub struct Inquiry {
    asked: Bookmark,
    /// Where the next page begins, if there is one.
    next: Option<Cursor>,
    /// The parcels that name a removal which is not held, or whose poster is a stranger.
    unheard: Vec<Received>,
    /// The size of the ledger when those were last tried, unless a reply has come since.
    tried_at: Option<usize>,
    requests: u32,
    fetches: u32,
}

impl Inquiry {
    /// One that begins with the reply to what has been `asked`.
    pub fn new(asked: Bookmark) -> Self {
        Self { asked, next: None, unheard: Vec::new(), tried_at: None, requests: 0, fetches: 0 }
    }

    /// Holds the notices in a `reply`, and any earlier ones whose past has come. The host should then act on the
    /// replica's events, and make its notices durable.
    pub fn advance<D: Disk>(
        &mut self,
        mailbox: &mut Mailbox,
        replica: &mut Replica<D>,
        reply: Option<Opened>,
        now: Millis,
    ) -> Finding {
        if !replica.is_complete() || replica.is_damaged() {
            return Finding::Doubt;
        }
        let is_sound = reply.is_none_or(|it| self.take_reply(it));
        // No label is credited here, so the date does not matter.
        let mut collector = Collector { mailbox, replica, now, now_s: 0 };
        self.take_notices(&mut collector);
        let may_ask = self.requests < limits::VISIT_ROUNDS;
        if !is_sound
            || !may_ask
            || !self.may_conclude(&collector)
            || self.unheard.len() > limits::PAGE_PARCELS
        {
            return Finding::Doubt;
        }
        match self.next_page().or_else(|| self.next_fetch(&collector)) {
            Some(draft) => {
                self.requests += 1;
                Finding::Ask(Box::new(Draft(draft)))
            }
            None if self.unheard.is_empty() => Finding::Heard,
            None => Finding::Lacking,
        }
    }

    /// Says whether the reply leaves it possible to hear all.
    fn take_reply(&mut self, reply: Opened) -> bool {
        self.tried_at = None;
        match reply.0 {
            Contents::Page(page, _, mut parcels) if self.fetches == 0 => {
                self.next = page.has_more.then_some(page.cursor);
                let are_readable = parcels.iter().all(|it| it.contents.is_some());
                let others = parcels.iter_mut().filter(|it| !it.holds_notices());
                others.filter_map(|it| it.contents.as_mut()).for_each(|it| it.body = Body::Bad);
                self.unheard.extend(parcels);
                are_readable && !page.is_restart && !page.has_lost_any
            }
            Contents::Bodies(bodies) if self.fetches > 0 && !bodies.is_empty() => {
                for (key, body, size_bytes) in bodies {
                    fill_in(&mut self.unheard, key, body, size_bytes);
                }
                true
            }
            _ => false,
        }
    }

    /// A stranger may be a new admin, whose grant is in a later parcel, or in a pack.
    fn take_notices<D: Disk>(&mut self, collector: &mut Collector<D>) {
        loop {
            let ledger_size = collector.replica.dossier().permissions().ledger.len();
            if self.tried_at.replace(ledger_size) == Some(ledger_size) {
                return;
            }
            let posters = collector.mailbox.posters(collector.replica);
            let is_asked_for = |parcel: &Received| posters.contains(&poster_hint(parcel.poster));
            collector.take_notices(self.unheard.iter().filter(|it| is_asked_for(it)));
            self.unheard.retain(|it| !is_asked_for(it) || collector.lacks_removals(it));
        }
    }

    fn may_conclude<D: Disk>(&self, Collector { mailbox, replica, .. }: &Collector<D>) -> bool {
        // A visit may have gone back meanwhile, or must now, for the parcels of someone who has turned out to be a member.
        let is_unbroken = self.asked.cursor == Cursor::default()
            || !mailbox.must_rewind(replica)
                && mailbox.cursor.timeline == self.asked.cursor.timeline
                && mailbox.cursor.serial >= self.asked.cursor.serial;
        let may_be_ousted = mailbox.unseatings_left != count_unseatings(replica);
        is_unbroken && !mailbox.gap.must_listen(replica) && !may_be_ousted
    }

    fn next_page(&self) -> Option<Drafted> {
        let members = self.asked.members.clone();
        let collect = Collect {
            cursor: self.next?,
            known_audience: members.as_ref().map(Audience::id).unwrap_or_default(),
            is_urgent_only: true,
            ..Collect::default()
        };
        Some(Drafted::Exchange {
            parcels: Vec::new(),
            slip: None,
            is_urgent: false,
            generation: 0,
            posted_keys: Vec::new(),
            collect: Box::new(collect),
            members: members.unwrap_or_else(|| Audience::new([])),
            known: Known::default(),
        })
    }

    /// The latest post usually has all that the earlier ones do, so it goes first, and each fetch is twice the last.
    fn next_fetch<D: Disk>(&mut self, collector: &Collector<D>) -> Option<Drafted> {
        let posters = collector.mailbox.posters(collector.replica);
        let parcels = self.unheard.iter().filter(|it| posters.contains(&poster_hint(it.poster)));
        let wanted = parcels.rev().flat_map(|it| collector.wanted_bodies(it));
        let wanted = Vec::from_iter(wanted.take(limits::FIRST_WORD_BODIES << self.fetches.min(8)));
        self.fetches += u32::from(!wanted.is_empty());
        (!wanted.is_empty()).then_some(Drafted::Fetch(wanted))
    }
}
