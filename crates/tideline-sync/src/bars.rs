//! Keeping out the people whose removal a disk has lost.
//!
//! The [inventory](crate::Inventory) lists everyone who is removed, with the revocations that did it.
//! If the disk then loses one of those, as an operation or as a notice, its subject is *barred*: sent
//! nothing new, whatever the roster says. So is anyone whom only a barred admin has let in or restored.
//! A bar lasts until the removal is back or is signed afresh, or an admin who had seen it lets them back in.
//! Accepting the loss does not lift it, and nor does a demotion by a colleague who never heard of it.

use std::collections::{BTreeMap, BTreeSet};

use tideline_core::{
    Key, OpId, Permissions,
    rule::{Removal, Standing},
};

use crate::lost_notices::{is_held, is_stub, is_vote, is_voted_out, latest_votes};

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
}

impl Bars {
    /// Whether `who` is to be sent nothing new.
    pub fn bars(&self, who: Key) -> bool {
        self.lists(who) || !(self.is_empty() || self.members.contains(&who))
    }

    /// The people whose removal is waited for on the laptop of `me`, and has yet to come back. While `me`
    /// is out anyway, that removal is not waited for: nothing here can be kept from its own user.
    pub fn missing(&self, permissions: Permissions, me: Key) -> impl Iterator<Item = Key> {
        let am_out = matches!(permissions.roster.standing(me), Some(Standing::Removed(_)));
        let is_missing = move |&(&who, ids): &_| {
            !(who == me && am_out || self.is_back(permissions, me, who, ids))
        };
        self.awaited.iter().filter(is_missing).map(|(&who, _)| who)
    }

    /// Lifts the bars that are needed no longer. While the copy `lacks_permissions`, it may lack the
    /// very votes that made a removal hold, so only a revocation by `me` or a readmission lifts one.
    pub fn review(&mut self, permissions: Permissions, me: Key, lacks_permissions: bool) {
        let mut bars = self.clone();
        bars.given_up.retain(|&who, ids| !self.is_back(permissions, me, who, ids));
        bars.awaited.retain(|&who, ids| match lacks_permissions {
            true => {
                !self.repeaters(permissions, who, ids).any(|it| it == me)
                    && !self.is_readmitted(permissions, who, ids)
            }
            false => !holds_all(permissions, ids) && !self.is_back(permissions, me, who, ids),
        });
        *self = bars;
        if self.is_empty() {
            return self.members.clear();
        }
        let Permissions { ledger, roster, .. } = permissions;
        let restored = self.restored_by_the_barred(permissions);
        self.members.retain(|who| !restored.contains(who));
        for grant in ledger.entries().filter(|&it| ledger.is_grant(it) && roster.stands(it)) {
            if !self.bars(ledger.get(grant).author) {
                self.members.extend(ledger.get(grant).who().filter(|it| !restored.contains(it)));
            }
        }
    }

    /// The members who would be out, but that a barred admin has revoked their remover or someone by whom
    /// that remover was appointed. Until the loss is accepted nobody is sent anything new, so there are none.
    fn restored_by_the_barred(&self, permissions: Permissions) -> BTreeSet<Key> {
        let Permissions { ledger, roster, .. } = permissions;
        if self.given_up.is_empty() {
            return BTreeSet::new();
        }
        let author = |entry| ledger.get(entry).author;
        let is_blow =
            |&it: &_| ledger.is_revocation(it) && roster.stands(it) && self.bars(author(it));
        let blows = ledger.entries().filter(is_blow);
        let mut overthrown = BTreeSet::from_iter(blows.filter_map(|it| ledger.get(it).who()));
        for grant in ledger.entries().filter(|&it| ledger.is_grant(it) && !roster.stands(it)) {
            if overthrown.contains(&author(grant)) {
                overthrown.extend(ledger.get(grant).who());
            }
        }
        let is_restored = |&who: &Key| {
            let fallen =
                ledger.revocations_of(who).iter().filter(|&&it| overthrown.contains(&author(it)));
            let mut open = ledger.seats_of(who).iter().filter(|seat| roster.is_open(ledger, seat));
            open.all(|seat| fallen.clone().any(|&it| ledger.closes(it, seat)))
        };
        roster.members().map(|(who, _)| who).filter(is_restored).collect()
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
        let (mut kept, votes) = (self.clone(), latest_votes(permissions));
        for (who, standing) in permissions.roster.people() {
            if let Standing::Removed(_) = standing {
                let ids = kept.awaited.entry(who).or_default();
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
        is_removed && holds_all(permissions, ids)
            || permissions.roster.role(who).is_none() && all_stand(permissions, ids)
            || self.repeaters(permissions, who, ids).any(|it| is_out_again || it == me)
    }

    /// Whether `who` has an open seat from an admin who is not barred, though all these revocations stand.
    /// No lost vote for them could close that seat.
    fn is_readmitted(&self, permissions: Permissions, who: Key, ids: &BTreeSet<OpId>) -> bool {
        let Permissions { ledger, roster, .. } = permissions;
        let mut open = ledger.seats_of(who).iter().filter(|seat| roster.is_open(ledger, seat));
        all_stand(permissions, ids) && open.any(|seat| !self.bars(ledger.get(seat.grant).author))
    }

    /// Those who have revoked `who` afresh, and are not barred. An inventory of format 3 names no
    /// revocations, so it cannot tell a fresh one from an old one.
    fn repeaters(
        &self,
        Permissions { ledger, roster, .. }: Permissions,
        who: Key,
        ids: &BTreeSet<OpId>,
    ) -> impl Iterator<Item = Key> {
        let is_fresh =
            move |&&it: &&_| !ids.is_empty() && roster.stands(it) && !ids.contains(&ledger.id(it));
        let fresh = ledger.revocations_of(who).iter().filter(is_fresh);
        fresh.map(|&it| ledger.get(it).author).filter(|&author| !self.bars(author))
    }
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
