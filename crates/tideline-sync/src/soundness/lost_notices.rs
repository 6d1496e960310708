//! Word of removals that a host had no room to keep, and knowing when that word is back.
//!
//! All that such a host can keep is a few bytes: a hint at each person, and the [stubs](Stub) of the
//! latest notices that removed them. Whoever holds those notices again holds their past too, and so has
//! lost nothing, whatever has since become of the people.

use std::collections::BTreeSet;

use tideline_core::{
    Key, OpId, Permissions,
    rule::{Entry, Ledger, Removal, Standing},
};

use crate::{Disk, Event, Millis, Replica};

const STUB_BYTES: usize = 8;

/// The beginning of the id of a permission operation.
pub type Stub = [u8; STUB_BYTES];

/// Stands for notices of which not even a stub is known, and which therefore never come back.
const UNKNOWN: Stub = [0; STUB_BYTES];

impl<D: Disk> Replica<D> {
    /// The people whom the notices remove, or remove more firmly than the graph does.
    pub fn removed_by_notices(&self) -> Vec<Key> {
        let permissions = self.dossier.permissions();
        let removed = permissions.roster.removed().map(|(who, _)| who);
        let voted_out = removed.filter(|&who| is_voted_out(permissions, who));
        let unsettled = permissions.unsettled().filter(|&who| is_removed(permissions, who));
        BTreeSet::from_iter(unsettled.chain(voted_out)).into_iter().collect()
    }

    /// The stubs of the latest of the notices that remove `people`, or vote for that.
    pub fn stubs_of_removals(&self, people: &[Key]) -> Vec<Stub> {
        let permissions @ Permissions { ledger, roster, .. } = self.dossier.permissions();
        let is_by_vote = people.iter().any(|&who| is_voted_out(permissions, who));
        let mut causes = if is_by_vote { latest_votes(permissions) } else { Vec::new() };
        for &who in people {
            let is_cause = |&it: &_| permissions.op_of(it).is_none() && roster.stands(it);
            let before = causes.len();
            causes.extend(ledger.revocations_of(who).iter().copied().filter(is_cause));
            if causes.len() == before {
                // A vote or a charter has done it, and it is hard to say which.
                causes = permissions.notice_entries().collect();
                break;
            }
        }
        ledger.heads(causes).into_iter().map(|it| stub_of(ledger.id(it))).collect()
    }

    /// Whether the operation with this stub is held, if only as a notice.
    pub fn holds_stub(&self, stub: Stub) -> bool {
        is_held(self.dossier.permissions(), padded(stub))
    }

    /// Notes that the host could not keep the notices with these `stubs`, or with unknown ones if there
    /// are none. They removed `subjects`, and other people too unless `are_all_named`.
    pub fn note_unsaved_notices(
        &mut self,
        subjects: &[Key],
        are_all_named: bool,
        stubs: &[Stub],
        now: Millis,
    ) {
        let stubs = if stubs.is_empty() { &[UNKNOWN] } else { stubs };
        let ids = Vec::from_iter(stubs.iter().copied().map(padded));
        let (permissions, lacking) = (self.dossier.permissions(), &mut self.soundness.loss.lacking);
        // A removal that is still held may need the lost votes, unless it is final.
        let is_final =
            |who| permissions.roster.standing(who) == Some(Standing::Removed(Removal::Final));
        for &who in subjects.iter().filter(|&&who| !is_final(who)) {
            lacking.bars.add(permissions, who, &ids);
        }
        if !are_all_named {
            lacking.unsaved_notices.extend(ids);
        }
        self.note_lost_word(now);
    }

    /// Notes that the host cannot read the notices that it kept. The inventory says whom they removed,
    /// unless it is lost too.
    pub fn note_unreadable_notices(&mut self, now: Millis) {
        if !self.soundness.loss.lacking.covers_notices {
            self.note_lost_removals(now);
        }
    }

    /// Notes that the host may have known of removals, and has nothing left that says which.
    pub fn note_lost_removals(&mut self, now: Millis) {
        self.soundness.loss.lacking.has_lost_notices = true;
        self.note_lost_word(now);
    }

    fn note_lost_word(&mut self, now: Millis) {
        // Text that was written on notice of a removal does not link it, and so has survived.
        self.soundness.loss.lacking.survivors = Some(Vec::new());
        self.events.push_back(Event::InventoryChanged);
        self.review_access(now);
    }
}

/// Whether the removal of `who` may hold only by word of a vote: a senior's endorsement, or the trustees'.
pub(crate) fn is_voted_out(permissions: Permissions, who: Key) -> bool {
    let Permissions { ledger, roster, applied_roster, notices, .. } = permissions;
    let is_notice = |&entry: &Entry| permissions.op_of(entry).is_none();
    let rests_on_word = |&revocation: &Entry| {
        let mut endorsements = ledger.endorsements_of(revocation).iter();
        endorsements.any(|it| is_notice(it) && roster.passed(*it))
            || roster.is_carried(revocation)
                && (is_notice(&revocation)
                    || !applied_roster.is_carried(revocation)
                    || roster.standing(who) != applied_roster.standing(who))
    };
    !notices.is_empty()
        && applied_roster.standing(who) != Some(Standing::Removed(Removal::Final))
        && ledger.revocations_of(who).iter().any(rests_on_word)
}

/// The latest of the votes and charters that are only notices. They follow a revocation, so holding
/// that does not show that they are back.
pub(crate) fn latest_votes(
    permissions @ Permissions { ledger, roster, .. }: Permissions,
) -> Vec<Entry> {
    // A removed trustee's vote does not stand, and counts all the same.
    let is_vote = |&it: &Entry| is_vote(ledger, it) && roster.is_essential(ledger, it);
    ledger.heads(permissions.notice_entries().filter(is_vote))
}

/// Whether a permission operation is an endorsement or a charter.
pub(crate) fn is_vote(ledger: &Ledger, entry: Entry) -> bool {
    !ledger.is_grant(entry) && !ledger.is_revocation(entry)
}

/// Whether `id` is only a stub and then zeroes.
pub(crate) fn is_stub(id: OpId) -> bool {
    id == padded(stub_of(id))
}

/// Whether the ledger has the operation with this id, which may be [only a stub](is_stub).
pub(crate) fn is_held(Permissions { ledger, .. }: Permissions, id: OpId) -> bool {
    let stub = stub_of(id);
    match is_stub(id) {
        true => stub != UNKNOWN && ledger.entries().any(|it| stub_of(ledger.id(it)) == stub),
        false => ledger.find(id).is_some(),
    }
}

fn is_removed(permissions: Permissions, who: Key) -> bool {
    matches!(permissions.roster.standing(who), Some(Standing::Removed(_)))
}

fn stub_of(id: OpId) -> Stub {
    std::array::from_fn(|index| id.0[index])
}

fn padded(stub: Stub) -> OpId {
    OpId(std::array::from_fn(|index| stub.get(index).copied().unwrap_or(0)))
}
