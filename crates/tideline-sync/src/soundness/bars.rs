//! Keeping out the people whose removal a disk has lost.
//!
//! The [inventory](crate::Inventory) lists everyone who is removed, with the revocations that did it.
//! If the disk then loses one of those, with its [proofs](super::proofs), its subject is *barred*: sent
//! nothing new, whatever the roster says. So is anyone whom only a barred admin has let in or restored.
//! A bar lasts until the removal is back or is signed afresh, or an admin who had seen it lets them back in.
//! Accepting the loss does not lift it, and nor does a demotion by a colleague who never heard of it.
//! A fresh removal may follow all that was written meanwhile, so it does not earn its subject that text.

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
};

use tideline_core::{
    Key, Log, OpId, Permissions, Role,
    graph::{Cut, Name},
    rule::{Entry, Ledger, Removal, Roster, Standing},
};

use super::lost_notices::{is_held, is_stub, is_vote, is_voted_out, latest_votes};

/// Some people, each with the revocations of them that stood, and any notices of votes for those.
pub(crate) type Removals = BTreeMap<Key, BTreeSet<OpId>>;

/// Listed beside the revocations of someone who also has a grant that fell. That grant may stand again
/// for want of its author's removal, and must not then pass for a readmission. No operation has this id.
const FALLEN_GRANT: OpId = OpId([1; 32]);

/// Who is barred. In a saved inventory, it is who would be if their removal were lost.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Bars {
    /// The removals that may be missing, and are waited for.
    pub awaited: Removals,
    /// The removals that were still missing when the user accepted the loss.
    pub given_up: Removals,
    /// The members from before the loss, and whoever one of them has let in since.
    pub members: BTreeSet<Key>,
    /// The members who would be out but for the barred. It is worked out at each review, and not saved.
    pub restored: BTreeSet<Key>,
    /// The members who would have a lower role but for the barred, with that role. Nor is this saved.
    pub promoted: BTreeMap<Key, Role>,
    /// The permission operations that would fall but for the barred, and so lift no bar. Nor is this saved.
    pub unfounded: BTreeSet<OpId>,
    /// The people who are sent no text even if they are removed again, each with the lost removals
    /// whose return would end that. It outlasts their bars.
    pub denied_text: Removals,
}

impl Bars {
    /// Whether `who` is to be sent nothing new.
    pub fn bars(&self, who: Key) -> bool {
        self.lists(who)
            || self.restored.contains(&who)
            || !(self.is_empty() || self.members.contains(&who))
    }

    /// The people whose removal is waited for on the laptop of `me`, and has yet to come back. While `me`
    /// is out anyway, that removal is not waited for: nothing here can be kept from its own user. Nor is it
    /// once its revocations are back, whether or not they stand.
    pub fn missing(&self, permissions: Permissions, me: Key) -> impl Iterator<Item = Key> {
        let am_out = matches!(permissions.roster.standing(me), Some(Standing::Removed(_)));
        let is_missing = move |&(&who, ids): &(&Key, &BTreeSet<OpId>)| {
            let is_my_own = who == me && (am_out || !ids.is_empty() && holds_all(permissions, ids));
            !(is_my_own || self.is_back(permissions, me, who, ids))
        };
        self.awaited.iter().filter(is_missing).map(|(&who, _)| who)
    }

    /// Lifts the bars that are needed no longer. While the copy `lacks_permissions`, it may lack the
    /// very votes that made a removal hold, so only a revocation by `me` or a readmission lifts one.
    /// If all that it lacks is held as notices, it lacks no vote, and a removal that has fallen is known to have.
    /// The `survivors` are what cannot have been signed after the removals that were lost.
    pub fn review(
        &mut self,
        permissions: Permissions,
        me: Key,
        lacks_permissions: bool,
        lost_tips: &BTreeSet<Name>,
        survivors: &Cut,
    ) {
        let has_word_of_all = LazyCell::new(|| {
            let ids = || permissions.notice_entries().map(|it| permissions.ledger.id(it));
            let mut lost = lost_tips.iter().filter(|it| it.log == Log::Permissions);
            lost.all(|tip| ids().any(|id| tip.stands_for_id(id)))
        });
        let has_fallen = |who, ids: &BTreeSet<OpId>| {
            permissions.roster.role(who).is_some()
                && !ids.is_empty()
                && holds_all(permissions, ids)
                && *has_word_of_all
        };
        loop {
            // This comes first, or someone whom a barred admin has just restored could lift his bar.
            self.review_members(permissions, survivors);
            self.restored.remove(&me);
            self.review_denials(permissions);
            let mut bars = self.clone();
            bars.given_up.retain(|&who, ids| !self.is_back(permissions, me, who, ids));
            bars.awaited.retain(|&who, ids| match lacks_permissions {
                true => {
                    !self.repeaters(permissions, me, who, ids).any(|it| it == me)
                        && !self.is_readmitted(permissions, who, ids)
                        && !has_fallen(who, ids)
                }
                false => !holds_all(permissions, ids) && !self.is_back(permissions, me, who, ids),
            });
            if std::mem::replace(self, bars) == *self {
                return;
            }
        }
    }

    /// Denies text to whoever is barred while a removal is lost, and to whoever has a seat only through
    /// those, since that seat and its closing may come at once. A first seat from a barred admin himself
    /// may be older than his removal, and its holder is barred anyway if it is not.
    fn review_denials(&mut self, permissions: Permissions) {
        let Permissions { ledger, roster, .. } = permissions;
        let listed = self.awaited.values().chain(self.given_up.values());
        let lost = BTreeSet::from_iter(
            listed.filter(|ids| !holds_all(permissions, ids)).flatten().copied(),
        );
        if !lost.is_empty() {
            for (who, _) in roster.people() {
                let mut grants = ledger.seats_of(who).iter().map(|seat| seat.grant);
                let is_unfounded = grants.next().is_some_and(|it| self.is_unfounded(ledger, it));
                // Someone whose own removal is whole is listed only while other permissions are missing.
                let own = self.given_up.get(&who).or(self.awaited.get(&who));
                let is_barred = own.map_or(self.bars(who), |ids| !holds_all(permissions, ids));
                if is_barred || is_unfounded || grants.any(|it| !self.is_trusted(ledger, it)) {
                    self.denied_text.entry(who).or_default().extend(&lost);
                }
            }
        }
        let mut denied = std::mem::take(&mut self.denied_text);
        let is_served = |who| roster.role(who).is_some() && !self.bars(who);
        denied.retain(|&who, ids| !is_served(who) && !holds_all(permissions, ids));
        self.denied_text = denied;
    }

    fn review_members(&mut self, permissions: Permissions, survivors: &Cut) {
        self.restored.clear();
        self.promoted.clear();
        self.unfounded.clear();
        if self.is_empty() {
            return self.members.clear();
        }
        self.admit_newcomers(permissions);
        let Some(without) = self.roster_without_the_barred(permissions, survivors) else { return };
        let Permissions { ledger, roster, .. } = permissions;
        let members = roster.members().map(|(who, _)| who);
        self.restored = members.filter(|&who| without.role(who).is_none()).collect();
        let earlier = |(who, role)| Some((who, without.role(who).filter(|&it| it < role)?));
        self.promoted = roster.members().filter_map(earlier).collect();
        let unfounded = ledger.entries().filter(|&it| roster.stands(it) && !without.stands(it));
        self.unfounded = unfounded.map(|it| ledger.id(it)).collect();
    }

    /// Adds the founders, and whoever has a seat from someone who is not barred. A seat that is closed
    /// does not speak for someone who is a member by another.
    fn admit_newcomers(&mut self, Permissions { ledger, roster, .. }: Permissions) {
        let mut seats = Vec::from_iter(roster.people().flat_map(|(who, _)| ledger.seats_of(who)));
        seats.sort_by_key(|seat| seat.grant);
        for seat in seats.into_iter().filter(|seat| roster.stands(seat.grant)) {
            if (seat.grant == Entry::CREATE || !self.bars(ledger.get(seat.grant).author))
                && (roster.role(seat.holder).is_none() || roster.is_open(ledger, seat))
            {
                self.members.insert(seat.holder);
            }
        }
    }

    /// The roster without what the barred have signed and their lost removals may not have kept, if
    /// there is any such thing.
    fn roster_without_the_barred(
        &self,
        permissions: Permissions,
        survivors: &Cut,
    ) -> Option<Roster> {
        let Permissions { graph, ledger, .. } = permissions;
        let listed = self.awaited.iter().chain(&self.given_up);
        let lost = listed.filter(|&(&who, ids)| !is_whole(permissions, who, ids));
        let lost = BTreeSet::from_iter(lost.map(|(&who, _)| who));
        if lost.is_empty() {
            return None;
        }
        let is_suspect = |who| lost.contains(&who) || !self.lists(who) && self.bars(who);
        // A key's first seat must be heeded, or a barred admin's old colleagues would be barred with
        // him. It lets in no puppet, since that is not among the `members`.
        let is_first_seat = |entry| {
            let seats = ledger.get(entry).who().map(|who| ledger.seats_of(who));
            seats.and_then(<[_]>::first).is_some_and(|seat| seat.grant == entry)
        };
        let is_blow = |entry| ledger.is_revocation(ledger.motion(entry).unwrap_or(entry));
        let has_survived =
            |entry| permissions.op_of(entry).is_some_and(|op| survivors.contains(graph, op));
        let is_heeded = |entry| {
            entry == Entry::CREATE
                || !is_suspect(ledger.get(entry).author)
                || is_first_seat(entry)
                || has_survived(entry) && !is_blow(entry)
        };
        (!ledger.entries().all(is_heeded)).then(|| Roster::decide_among(ledger, &is_heeded))
    }

    /// Bars someone of whose removal nothing is left but the `stubs` of some notices.
    pub fn add(&mut self, permissions: Permissions, who: Key, stubs: &[OpId]) {
        let Bars { members, .. } = self.to_keep(permissions);
        self.members = members;
        let ids = self.awaited.entry(who).or_default();
        ids.extend(standing_revocations(permissions, who).chain(stubs.iter().copied()));
    }

    /// Stops waiting for the missing removals. Their subjects stay barred.
    pub fn give_up(&mut self) {
        self.given_up.append(&mut self.awaited);
    }

    /// These bars, and one for everyone who is removed now, in case that removal is lost.
    pub fn to_keep(&self, permissions: Permissions) -> Self {
        let (restored, promoted, unfounded) = Default::default();
        let mut kept = Self { restored, promoted, unfounded, ..self.clone() };
        let votes = latest_votes(permissions);
        for (who, standing) in permissions.roster.people() {
            if let Standing::Removed(_) = standing {
                let ids = kept.awaited.entry(who).or_default();
                // A revocation that repeats a lost one is known by not being listed with it.
                if !holds_all(permissions, ids) {
                    continue;
                }
                ids.extend(standing_revocations(permissions, who));
                if is_voted_out(permissions, who) {
                    ids.extend(votes.iter().map(|&it| permissions.ledger.id(it)));
                }
                let mut seats = permissions.ledger.seats_of(who).iter();
                if !ids.is_empty() && seats.any(|seat| !permissions.roster.stands(seat.grant)) {
                    ids.insert(FALLEN_GRANT);
                }
            } else if !self.bars(who) {
                kept.members.insert(who);
            }
        }
        kept
    }

    /// Whether nobody is barred.
    pub fn is_empty(&self) -> bool {
        self.awaited.is_empty() && self.given_up.is_empty()
    }

    fn lists(&self, who: Key) -> bool {
        self.awaited.contains_key(&who) || self.given_up.contains_key(&who)
    }

    /// A colleague's revocation stands in for the lost one only while it keeps `who` out, since it may
    /// be half of a demotion. Stubs cannot tell it from the lost one, which may have needed a vote, so it
    /// must then be final. The user was told of the bar, so whatever they sign is meant.
    fn is_back(&self, permissions: Permissions, me: Key, who: Key, ids: &BTreeSet<OpId>) -> bool {
        let standing = permissions.roster.standing(who);
        let is_removed = matches!(standing, Some(Standing::Removed(_)));
        let is_out_again = standing == Some(Standing::Removed(Removal::Final))
            || is_removed && !ids.iter().any(|&id| is_stub(id));
        is_whole(permissions, who, ids)
            || self.repeaters(permissions, me, who, ids).any(|it| is_out_again || it == me)
    }

    /// Whether `who` has an open seat from an admin who is not barred, though all these revocations stand.
    /// No lost vote for them could close that seat.
    fn is_readmitted(&self, permissions: Permissions, who: Key, ids: &BTreeSet<OpId>) -> bool {
        let Permissions { ledger, roster, .. } = permissions;
        let mut open = ledger.seats_of(who).iter().filter(|seat| roster.is_open(ledger, seat));
        all_stand(permissions, ids) && open.any(|seat| self.is_trusted(ledger, seat.grant))
    }

    /// Whether the author of `entry` is not barred, and could have signed it without those who are.
    fn is_trusted(&self, ledger: &Ledger, entry: Entry) -> bool {
        !self.bars(ledger.get(entry).author) && !self.is_unfounded(ledger, entry)
    }

    fn is_unfounded(&self, ledger: &Ledger, entry: Entry) -> bool {
        self.unfounded.contains(&ledger.id(entry))
    }

    /// Those who have revoked `who` afresh, and are trusted or are `me`. An inventory of format 3 names
    /// no revocations, so it cannot tell a fresh one from an old one.
    fn repeaters(
        &self,
        Permissions { ledger, roster, .. }: Permissions,
        me: Key,
        who: Key,
        ids: &BTreeSet<OpId>,
    ) -> impl Iterator<Item = Key> {
        let is_fresh =
            move |&&it: &&_| !ids.is_empty() && roster.stands(it) && !ids.contains(&ledger.id(it));
        let fresh = ledger.revocations_of(who).iter().filter(is_fresh);
        fresh.filter_map(move |&it| {
            let author = ledger.get(it).author;
            (self.is_trusted(ledger, it) || author == me && !self.bars(me)).then_some(author)
        })
    }
}

/// Whether `who` is out, and nothing is missing of what removed them.
fn is_whole(permissions: Permissions, who: Key, ids: &BTreeSet<OpId>) -> bool {
    let standing = permissions.roster.standing(who);
    matches!(standing, Some(Standing::Removed(_))) && holds_all(permissions, ids)
        || permissions.roster.role(who).is_none() && all_stand(permissions, ids)
}

fn holds_all(permissions: Permissions, ids: &BTreeSet<OpId>) -> bool {
    ids.iter().all(|&id| id == FALLEN_GRANT || is_held(permissions, id))
}

/// Whether there are some revocations, they all stand, and the votes for them are held.
fn all_stand(Permissions { ledger, roster, .. }: Permissions, ids: &BTreeSet<OpId>) -> bool {
    let holds = |it| roster.stands(it) || is_vote(ledger, it);
    !ids.is_empty() && ids.iter().all(|&id| ledger.find(id).is_some_and(holds))
}

fn standing_revocations(permissions: Permissions, who: Key) -> impl Iterator<Item = OpId> {
    let Permissions { ledger, roster, .. } = permissions;
    ledger.revocations_of(who).iter().filter(|&&it| roster.stands(it)).map(|&it| ledger.id(it))
}
