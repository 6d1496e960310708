//! What one laptop knows of one dossier's parcels at one hub.

mod record;

use std::collections::{BTreeMap, BTreeSet};

pub use record::Bookmark;
use tideline_core::{
    Digest, Key, OpId, Role,
    graph::Name,
    rule::{Removal, Standing},
};
use tideline_sync::{Access, Disk, Replica};

use crate::{
    Shortfall,
    backoff::Backoff,
    coverage::{Coverage, Question},
    duty::{Carrier, is_crowd},
    gap::Gap,
    limits,
    long_work::{LongWork, excluded_among},
    lost_work::LostWork,
    own_work::OwnWork,
    put_off::PutOff,
    repair::Repair,
    reported::Reported,
    shelf::Shelf,
    shortage::Shortage,
    slip::Slip,
    spared::Spared,
    strangers::Strangers,
    testimony::Testimony,
    uncollected::Awaited,
    unheeded::Unheeded,
    wipe::Wipe,
    wire::{Alarm, Audience, Cursor, KeyId, Page, PosterHint, Serial, poster_hint},
};

/// What one laptop knows of one dossier's parcels at one hub. It belongs with one loaded replica,
/// and a host saves it after each visit. Losing it costs only a longer visit.
#[derive(Clone, Debug, Default)]
pub struct Mailbox {
    pub(crate) cursor: Cursor,
    /// The end of all pages so far. Coverage may rest on any of that, though the cursor has gone back.
    pub(crate) furthest: Cursor,
    /// The alarm of the last page, when everything was last collected.
    pub(crate) alarm: Alarm,
    /// The user's [unseatings](crate::count_unseatings), when everything was last collected and none was left to post.
    pub(crate) unseatings_left: u32,
    /// Whom the request for that page named.
    pub(crate) asked: Asked,
    strangers: Strangers,
    pub(crate) coverage: Coverage,
    pub(crate) carrier: Option<Carrier>,
    pub(crate) shelf: Shelf,
    pub(crate) repair: Repair,
    pub(crate) lost_work: LostWork,
    /// The times that the hub has lost parcels which were relied on.
    pub(crate) losses: Backoff,
    /// Why the last post left out something that members lack, if it did.
    pub(crate) held_back: Option<Shortfall>,
    /// The user's latest parcel of notices, if the hub may let it be pushed out. Otherwise 0.
    pub(crate) exposed: Serial,
    /// When everything was last collected, in Unix seconds.
    pub(crate) visited_at_s: u32,
    pub(crate) gap: Gap,
    /// The last parcel from before the user's first visit, or her return as a member, that may not be sealed for her.
    /// It is 0 once a colleague who missed none has shown that she holds their work.
    pub(crate) unvouched_through: Serial,
    /// How many revocations of the user were known when she last read everything as a member.
    own_revocations: Option<u32>,
    /// The last operations of all the packs that the user has left here, for her next [slip](crate::slip).
    pub(crate) left_ends: Vec<Name>,
    pub(crate) own_work: OwnWork,
    pub(crate) unheeded: Unheeded,
    pub(crate) reported: Reported,
    /// Each colleague's latest parcel that showed them to hold nothing which is not here. It is not saved.
    pub(crate) matched: BTreeMap<Key, Serial>,
    /// Whether the copy may lack work for a reason that lies outside this mailbox. It is not saved.
    pub(crate) lacks_elsewhere: bool,
    pub(crate) testimony: Testimony,
    pub(crate) wipe: Option<Wipe>,
    /// Whether the hub has ever lost the disk that the user knew.
    pub(crate) was_wiped: bool,
    /// Those who were let in only by grants that fell with their author's seat, and have posted here.
    guests: BTreeSet<Key>,
    /// Counts the times that the user's parcel keys were replaced because someone doubted them.
    pub(crate) generation: u32,
    /// The user's latest parcel keys that the hub was seen to hold.
    pub(crate) posted_keys: Vec<KeyId>,
    /// Those who are trusted with the first copy: the ticket's peers, and whoever brought its start.
    pub(crate) sources: Vec<Key>,
    /// If excluded work was passed over: the size of the ledger then. More permissions may make it count.
    pub(crate) passed_over_at: Option<u32>,
    pub(crate) spared: Spared,
    /// Half a digest of the listing of this hub, and half of the members, for whose sake the user has last been made to report.
    reported_listing: Option<Digest>,
    /// The parcels for which the disk had no space.
    pub(crate) shortage: Option<Shortage>,
    pub(crate) put_off: PutOff,
    pub(crate) long_work: LongWork,
    /// Whether the last page said that the hub has little room. It is not saved.
    pub(crate) is_crowded: bool,
    pub(crate) awaited: Awaited,
    /// Whether a page has been begun since everything was last collected. It is not saved.
    pub(crate) is_partly_read: bool,
    /// Whether colleagues have said here that all their work is held, and that they have missed none. It is not saved.
    pub(crate) is_answered: bool,
    /// The size of the ledger when no former member was owed anything. It is not saved.
    pub(crate) outsiders_served_at: Option<usize>,
    /// The digest of the replica's tips when a visit last found nothing to post.
    pub(crate) settled: Option<Digest>,
}

impl Mailbox {
    /// Takes up what was saved. If that is missing or unreadable, or the replica has lost operations
    /// since, the next visit reads the mailbox from its beginning.
    pub fn restore<D: Disk>(saved: &[u8], replica: &Replica<D>) -> Self {
        let mut mailbox = Self::decode(saved, replica).unwrap_or_default();
        if !replica.is_complete() || replica.is_damaged() {
            (mailbox.cursor.serial, mailbox.alarm) = (0, Alarm::default());
        }
        if replica.is_damaged() {
            mailbox.note_damage();
        }
        for (&key, recipient) in &mut mailbox.coverage.recipients {
            let set_aside = excluded_among(replica, &std::mem::take(&mut recipient.unplaced));
            mailbox.long_work.note_held(key, &set_aside);
        }
        mailbox
    }

    /// Has the next visit ask colleagues for whatever the disk has lost.
    pub fn note_damage(&mut self) {
        self.repair.note_unknown_loss();
    }

    /// Has the user report at once, so that colleagues see that they hold these operations, which list the hub.
    /// That is done once for each audience, since a newcomer cannot read an earlier report, but in a crowd at
    /// most once a day. Says whether it is due.
    pub fn report_listing<D: Disk>(
        &mut self,
        replica: &Replica<D>,
        listing: impl Iterator<Item = OpId>,
        now_s: u32,
    ) -> bool {
        let (mut digest, half) = (Digest::of_set(listing), size_of::<Digest>() / 2);
        digest.0[half..].copy_from_slice(&audience(replica).id()[half..]);
        let is_same_listing =
            self.reported_listing.is_some_and(|it| it.0[..half] == digest.0[..half]);
        let can_wait = is_same_listing && is_crowd(replica) && self.repair.is_report_near(now_s);
        let is_new = !can_wait && self.reported_listing.replace(digest) != Some(digest);
        if is_new {
            self.repair.make_report_due();
        }
        is_new
    }

    /// Whether someone has ever left a parcel here that the user could read.
    pub fn has_heard_from(&self, who: Key) -> bool {
        self.coverage.recipients.get(&who).is_some_and(|it| it.has_addressed_user)
    }

    /// Says that the hub was still listed a moment ago, or was listed on this very disk. It is then no
    /// cause for doubt if the first visit finds that nobody has used it.
    pub fn presume_in_use(&mut self) {
        self.gap.has_begun = true;
    }

    /// The hub's own time in Unix seconds, when it was last seen to be in use. A host keeps this apart, safe from
    /// a power cut, for [`Mailbox::recall_in_use`].
    pub fn in_use_at_s(&self) -> Option<u32> {
        self.gap.in_use_at_s().filter(|_| !self.is_partly_read)
    }

    /// Takes up such a time. If the record is lost, the next visit then doubts the hub no more than it would have.
    pub fn recall_in_use(&mut self, at_s: Option<u32>) {
        self.gap.undoubted_at_s = at_s;
    }

    /// Says who is on the ticket with which the user is joining.
    pub fn trust_for_first_copy(&mut self, peers: impl IntoIterator<Item = Key>) {
        self.sources = peers.into_iter().collect();
    }

    /// Whether the last visit was recent enough to be believed, at this time in Unix seconds.
    pub fn is_recent(&self, now_s: u32) -> bool {
        self.visited_at_s.abs_diff(now_s) <= limits::VISIT_BELIEVED_S
    }

    /// Notes that the hub could not be heard, so that what it last listed is no longer believed.
    pub fn note_unheard(&mut self) {
        self.visited_at_s = 0;
    }

    /// Whether some parcels were lost or spoilt, so that colleagues must leave their work again.
    pub fn needs_repair<D: Disk>(&self, replica: &Replica<D>) -> bool {
        let ledger = replica.dossier().permissions().ledger;
        self.repair.is_needed(replica.dossier().graph())
            || self.passed_over_at.is_some_and(|size| size as usize != ledger.len())
    }

    /// Notes what a page says besides what is in the parcels with these `serials`, and says whether any
    /// that was relied on is lost.
    pub(crate) fn begin_page(
        &mut self,
        page: &Page,
        slips: Vec<Option<(Key, Slip)>>,
        serials: BTreeSet<Serial>,
        asked: Asked,
    ) -> bool {
        let had_parcels = self.coverage.rests_on.is_some();
        let is_first = self.furthest == Cursor::default() && self.visited_at_s == 0;
        if page.is_restart {
            self.forget_contents();
        } else if is_first {
            let first = if page.has_lost { page.lost_through.saturating_add(1) } else { 1 };
            let unlisted = (first..=page.cursor.serial).rfind(|it| !serials.contains(it));
            self.unvouched_through = unlisted.unwrap_or(0);
        }
        let serial = page.cursor.serial.max(self.furthest.serial);
        self.furthest = Cursor { serial, ..page.cursor };
        (self.exposed, self.is_crowded) = (page.exposed, page.is_crowded);
        self.gap.note_page(page);
        let is_behind = self.cursor.serial < page.lost_through;
        if is_behind && page.has_lost {
            let is_unnamed = page.has_unnamed || slips.contains(&None);
            self.gap.note_slips(page.lost_through, slips.into_iter().flatten()).is_unnamed |=
                is_unnamed;
        }
        if !is_first && page.lost_through > self.coverage.lost_through && self.unvouched_through > 0
        {
            self.gap.note_lost(std::mem::take(&mut self.unvouched_through));
        }
        if page.has_lost_any && !page.has_lost {
            self.strangers.note_lost_after(self.cursor.serial);
        }
        // The report that asked for an answer may be among what is gone.
        let may_lack_report = page.is_restart || page.lost_through > self.coverage.lost_through;
        let has_lapsed = self.coverage.note_loss(page.lost_through);
        self.is_partly_read = true;
        if is_behind || may_lack_report && self.gap.is_noted() {
            self.repair.note_unknown_loss();
        }
        self.asked = asked;
        self.strangers.note(&page.skipped);
        has_lapsed || (page.is_restart && had_parcels)
    }

    /// Judges the first reading by a whole copy, which may be of any age. If the hub knows nothing of the
    /// dossier, or a colleague's doubt is unanswered there, another admin may have dropped it long ago. So may
    /// the user, on a disk that she has lost.
    fn judge_first_visit<D: Disk>(&mut self, replica: &Replica<D>) {
        if std::mem::replace(&mut self.gap.has_begun, true) || self.gap.was_lately_in_use() {
            return;
        }
        let roster = replica.dossier().permissions().roster;
        let could_drop = |key| replica.must_listen() || roster.role(key) == Some(Role::Admin);
        let is_suspect = self.furthest == Cursor::default() || self.has_open_question(replica);
        if is_suspect && colleagues(replica).any(could_drop) {
            self.gap.note_suspect();
            if replica.must_listen() || !is_crowd(replica) {
                self.repair.note_unknown_loss();
            }
        }
    }

    /// Whether some colleague has asked about a gap, and nobody without one has answered.
    pub(crate) fn has_open_question<D: Disk>(&self, replica: &Replica<D>) -> bool {
        let mut recipients = colleagues(replica).filter_map(|it| self.coverage.recipients.get(&it));
        recipients.any(|it| it.addressed.question != Question::Settled)
    }

    /// Has a user who was out, and is a member again, answer no gap until someone has vouched for her.
    fn note_return<D: Disk>(&mut self, replica: &Replica<D>) {
        let me = replica.owner();
        let count = replica.dossier().permissions().ledger.revocations_of(me).len() as u32;
        let is_member = replica.access(me) == Access::Member;
        let before = *self.own_revocations.get_or_insert(if is_member { count } else { 0 });
        if is_member && before < count {
            (self.own_revocations, self.unvouched_through) = (Some(count), self.furthest.serial);
            self.repair.make_report_due();
        }
    }

    /// What the user's slip is to name, once she has left packs with these `ends` too.
    pub(crate) fn slip_ends<D: Disk>(&self, replica: &Replica<D>, ends: &[Name]) -> Vec<Name> {
        let own = self.gap.loss.as_ref().and_then(|it| it.slips.get(&replica.owner()));
        let is_awaited = |name: &Name| own.is_some_and(|it| it.ends.contains(name));
        crate::slip::latest(
            replica.dossier().graph(),
            &[&self.left_ends, ends].concat(),
            is_awaited,
        )
    }

    /// Notes that everything has been collected, at this time in Unix seconds.
    pub(crate) fn note_collected<D: Disk>(&mut self, replica: &Replica<D>, now_s: u32) {
        let (graph, me) = (replica.dossier().graph(), replica.owner());
        // Her own slip tells a user who has lost her record what her next must name.
        self.left_ends.extend(
            self.gap.loss.iter().filter_map(|it| it.slips.get(&me)).flat_map(|it| &it.ends),
        );
        self.left_ends = self.slip_ends(replica, &[]);
        self.unheeded.review(replica);
        self.reported.review(replica);
        if replica.is_complete() {
            self.judge_first_visit(replica);
            self.note_return(replica);
            self.own_work.begin(graph, me);
            self.is_answered |= self.gap.review(replica);
        }
        (self.visited_at_s, self.is_partly_read) = (now_s, false);
    }

    /// Forgets all that was believed to be at the hub, which has lost some of it.
    fn forget_contents(&mut self) {
        self.coverage.forget();
        (self.wipe, self.was_wiped) = (Some(Wipe::default()), true);
        self.testimony.note_lost_disk();
        (self.cursor, self.furthest) = Default::default();
        self.strangers = Strangers::default();
        self.posted_keys.clear();
        self.shelf = Shelf::default();
        self.left_ends.clear();
        self.matched.clear();
        self.spared.forget();
        (self.put_off, self.long_work, self.unvouched_through) = Default::default();
        self.outsiders_served_at = None;
        self.repair.forget_reports();
        // A restored colleague can now hear the user here only if the user posts something.
        self.repair.make_report_due();
        self.reported_listing = None;
    }

    /// Takes back what others were believed to have been left by someone who has since been removed.
    pub(crate) fn withdraw_former_members<D: Disk>(&mut self, replica: &Replica<D>) {
        self.coverage.withdraw_former_members(|key| replica.access(key) == Access::Member);
    }

    /// Whether the copy may lack work, though no parcel that was sealed for the user has been missed here.
    pub(crate) fn is_unvouched(&self) -> bool {
        self.unvouched_through > 0 || self.lacks_elsewhere
    }

    /// When the user's tips are next to be reported, in Unix seconds.
    pub(crate) fn report_due_at_s<D: Disk>(&self, replica: &Replica<D>) -> u32 {
        // One question about the hub does for a whole crowd, since its answer ends everyone's doubt.
        let is_first_to_doubt = self.gap.doubts_hub()
            && !self.repair.has_reported()
            && is_crowd(replica)
            && !self.has_open_question(replica);
        let is_needed = is_first_to_doubt || self.needs_report(replica);
        self.repair.due_at_s(is_needed, colleagues_in_use(replica).count() + 1)
    }

    /// Whether the user lacks something that only a report can bring, so that it is no mere routine.
    pub(crate) fn needs_report<D: Disk>(&self, replica: &Replica<D>) -> bool {
        let lacks_copy = !replica.is_complete() || self.is_unvouched();
        lacks_copy && !self.repair.has_reported() || self.needs_repair(replica)
    }

    /// Whose parcels to collect. Half a first copy cannot tell, and collects anyone's.
    pub(crate) fn posters<D: Disk>(&self, replica: &Replica<D>) -> BTreeSet<PosterHint> {
        let people = replica.dossier().permissions().roster.people().map(|(key, _)| key);
        let people = people.chain(self.guests.iter().copied());
        let heard = people.filter(|&key| replica.is_complete() && !self.shuns(replica, key));
        heard.take(limits::RECIPIENTS).map(poster_hint).collect()
    }

    /// Whether someone is finally removed, and has posted what could not be used.
    pub(crate) fn shuns<D: Disk>(&self, replica: &Replica<D>, poster: Key) -> bool {
        poster != replica.owner()
            && self.repair.doubts.contains(&poster)
            && !replica.is_worth_dialling(poster)
    }

    /// Goes back to the first parcel of anyone who was a stranger and is not now, or for which room has
    /// been made. Says whether it did.
    pub(crate) fn rewind<D: Disk>(&mut self, replica: &Replica<D>) -> bool {
        self.guests.extend(self.new_guests(replica));
        let skipped = self.strangers.take_first(&self.posters(replica), &self.asked.posters);
        let unstored = self.shortage.take_if(|it| it.is_over(replica)).map(|it| it.serial);
        let Some(first) = skipped.into_iter().chain(unstored).min() else { return false };
        self.cursor.serial = self.cursor.serial.min(first.saturating_sub(1));
        // A removal may be among those parcels, so the saved alarm no longer rules one out.
        self.alarm = Alarm::default();
        true
    }

    /// Whether that may be due. Only a visit can do it, since the end of its page would undo another's.
    pub(crate) fn must_rewind<D: Disk>(&self, replica: &Replica<D>) -> bool {
        !self.new_guests(replica).is_empty()
            || (self.strangers.clone())
                .take_first(&self.posters(replica), &self.asked.posters)
                .is_some()
            || self.shortage.as_ref().is_some_and(|it| it.is_over(replica))
    }

    fn new_guests<D: Disk>(&self, replica: &Replica<D>) -> Vec<Key> {
        let room = limits::SKIPPED_POSTERS.saturating_sub(self.guests.len());
        let has_posted = |key: &Key| {
            !self.guests.contains(key)
                && self.strangers.first_of([poster_hint(*key)].into_iter()).is_some()
        };
        void_guests(replica).filter(has_posted).take(room).collect()
    }

    /// Goes back to the parcels that a quota has declined, if it is time, and their work has not come since.
    /// Says whether it did.
    pub(crate) fn retry_put_off<D: Disk>(&mut self, replica: &Replica<D>, now_s: u32) -> bool {
        let first = self.put_off.take_due(now_s);
        let Some(first) = first.filter(|_| self.awaited.lacking(replica).next().is_some()) else {
            return false;
        };
        self.cursor.serial = self.cursor.serial.min(first.saturating_sub(1));
        true
    }

    /// The parcel to go back to, if a member's pack may build on [some that were not taken](crate::spared).
    pub(crate) fn take_first_spared<D: Disk>(&mut self, replica: &Replica<D>) -> Option<Serial> {
        let unasked = void_guests(replica)
            .map(poster_hint)
            .filter(|it| self.asked.posters.binary_search(it).is_err());
        let guests = self.spared.wants_disowned().then(|| self.strangers.first_of(unasked));
        self.spared.take_wanted().into_iter().chain(guests.flatten()).min()
    }

    /// Some of those who have posted here under a grant that fell with its author's seat, and so are owed word of it.
    pub(crate) fn void_posters<D: Disk>(&self, replica: &Replica<D>) -> Vec<Key> {
        let roster = replica.dossier().permissions().roster;
        self.guests.iter().copied().filter(|&key| roster.standing(key).is_none()).collect()
    }

    /// As many as a request can name of those whose parcels are asked for, and hold no work that can count.
    pub(crate) fn finally_removed<D: Disk>(&self, replica: &Replica<D>) -> Vec<PosterHint> {
        let people = replica.dossier().permissions().roster.people();
        let removed = people.filter(|(_, standing)| *standing == Standing::Removed(Removal::Final));
        let removed = removed.map(|(key, _)| key).chain(self.void_posters(replica));
        removed.map(poster_hint).take(limits::RECIPIENTS).collect()
    }

    /// Whom a request would name now.
    pub(crate) fn to_ask<D: Disk>(&self, replica: &Replica<D>) -> Asked {
        let members = audience(replica).keys().iter().copied().map(poster_hint).collect();
        let mut posters = self.posters(replica);
        if self.spared.wants_disowned() && replica.is_complete() {
            let shunned = self.repair.doubts.iter().filter(|&&key| self.shuns(replica, key));
            let room = limits::RECIPIENTS - posters.len();
            posters
                .extend(shunned.copied().chain(void_guests(replica)).map(poster_hint).take(room));
        }
        Asked { posters: posters.into_iter().collect(), members }
    }
}

/// The other members, by the access roster.
pub(crate) fn colleagues<D: Disk>(replica: &Replica<D>) -> impl Iterator<Item = Key> {
    let members = replica.dossier().permissions().roster.members().map(|(key, _)| key);
    members.filter(|&key| key != replica.owner() && replica.access(key) == Access::Member)
}

/// Those, but for keys that may be only on paper. Nobody waits for such a key, or counts it in a crowd.
pub(crate) fn colleagues_in_use<D: Disk>(replica: &Replica<D>) -> impl Iterator<Item = Key> {
    colleagues(replica).filter(|&key| !replica.dossier().now().is_spare(key))
}

impl Mailbox {
    /// The colleagues who are to be left all that they lack. A spare key is in every audience, so that it misses
    /// no removal, but it is left no copy until it has come here.
    pub(crate) fn addressees<D: Disk>(&self, replica: &Replica<D>) -> impl Iterator<Item = Key> {
        let has_come = |key: &Key| self.coverage.recipients.get(key).is_some_and(|it| it.is_seen());
        colleagues(replica)
            .filter(move |key| has_come(key) || !replica.dossier().now().is_spare(*key))
    }
}

/// Those who were let in only by grants that fell with their author's seat, and so have no standing.
fn void_guests<D: Disk>(replica: &Replica<D>) -> impl Iterator<Item = Key> {
    let permissions = replica.dossier().permissions();
    permissions.ledger.named().filter(move |&key| permissions.roster.standing(key).is_none())
}

/// Whom text is sealed for: the other members, and the user, who may come back with an empty disk.
pub(crate) fn audience<D: Disk>(replica: &Replica<D>) -> Audience {
    Audience::new(colleagues(replica).take(limits::RECIPIENTS - 1).chain([replica.owner()]))
}

/// Whom a request names to the hub, each list in order.
#[derive(Clone, Debug, Default)]
pub(crate) struct Asked {
    /// Whose parcels to list.
    pub posters: Vec<PosterHint>,
    /// Whose posts are to change the user's alarm from then on.
    pub members: Vec<PosterHint>,
}
