//! Revocations of someone who was out already, as far as their authors knew.
//!
//! The past of a removal may be shown to its subject because they were a member on the laptop that held
//! it. That of a repetition holds what was written without them. It can still be the only revocation
//! that closes some seat, if a colleague let them back in meanwhile.

use std::collections::BTreeSet;

use tideline_core::{
    Permissions,
    rule::{Entry, Seat},
};

/// Whether none of the `revocations` that close `seat` has in its past a seat of its holder that its
/// author is sure to have thought open. One that has `fallen` since may have closed a seat at the time.
/// So may one that this seat was given in spite of, since nobody links what they know only by notice.
pub(super) fn only_repeat_a_removal(
    Permissions { ledger, roster, .. }: Permissions,
    seat: &Seat,
    revocations: &BTreeSet<Entry>,
    fallen: &[Entry],
) -> bool {
    let who = seat.holder;
    let saw_a_member = |&revocation: &Entry| {
        let all = ledger.revocations_of(who).iter().chain(fallen).copied();
        let may_have_seen =
            |&it: &Entry| ledger.in_past(it, revocation) || !ledger.closes(it, seat);
        let earlier = Vec::from_iter(all.filter(may_have_seen));
        let was_open = |seat: &Seat| {
            roster.stands(seat.grant)
                && ledger.in_past(seat.grant, revocation)
                && !earlier.iter().rev().any(|&it| ledger.closes(it, seat))
        };
        ledger.seats_of(who).iter().rev().any(was_open)
    };
    !revocations.iter().any(saw_a_member)
}
