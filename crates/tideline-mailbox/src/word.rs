//! Hearing of removals apart from a visit, which has to read every label before it can rule one out.
//!
//! Every removal is left in an urgent post, which is what an unchanged alarm rests on. So the urgent parcels
//! after the cursor are all that there is to hear. Nothing here moves the cursor or saves an alarm.
//!
//! Whoever is taken for removed is left notices of her own, which [count as urgent](Collect::word_for_outsiders) too,
//! since she may be a member after all. But she may be told nothing. So while the user's removal of an admin, who may
//! have removed her too, is not at the hub, she trusts neither alarm nor word.

use tideline_core::{OpId, Role};
use tideline_sync::{Disk, Millis, Replica};

use crate::{
    Bookmark, Mailbox, Opened,
    collecting::Collector,
    sealer::{Contents, Received},
    wire::{Collect, Cursor, Reply, Request, poster_hint},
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
    /// Holds the notices in the reply to what was `asked`, and says whether every removal that was waiting
    /// is now enforced. The host should then act on the replica's events, and make its notices durable.
    pub fn take_word<D: Disk>(
        &mut self,
        replica: &mut Replica<D>,
        asked: &Bookmark,
        reply: Opened,
        now: Millis,
    ) -> bool {
        let Contents::Page(page, _, parcels) = reply.0 else { return false };
        if !replica.is_complete() || replica.is_damaged() {
            return false;
        }
        let mut collector = Collector { mailbox: self, replica, now, now_s: page.now_s };
        let is_asked_for = |collector: &Collector<D>| {
            let posters = collector.mailbox.posters(collector.replica);
            move |parcel: &&Received| posters.contains(&poster_hint(parcel.poster))
        };
        collector.take_notices(parcels.iter().filter(is_asked_for(&collector)));
        // A stranger may be a new admin, whose grant is in a pack.
        let is_heard =
            |parcel: &Received| parcel.contents.is_some() && !collector.lacks_removals(parcel);
        let are_all_heard =
            parcels.iter().filter(is_asked_for(&collector)).filter(|it| is_heard(it)).count()
                == parcels.len();
        // A visit may have gone back meanwhile, or must now, for the parcels of someone who has turned out to be a member.
        let is_unbroken = asked.cursor == Cursor::default()
            || !self.must_rewind(replica)
                && self.cursor.timeline == asked.cursor.timeline
                && self.cursor.serial >= asked.cursor.serial;
        let has_lost = page.is_restart || page.has_lost_any || self.gap.must_listen(replica);
        let may_be_ousted = self.unseatings_left != count_unseatings(replica);
        are_all_heard && is_unbroken && !has_lost && !page.has_more && !may_be_ousted
    }
}
