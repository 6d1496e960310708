//! Revocations of someone who was out already, as far as their authors knew.
//!
//! The past of a removal may be shown to its subject because they were a member on the laptop that held
//! it. That of a repetition holds what was written without them. It can still be the only revocation
//! that closes some seat, if a colleague let them back in meanwhile.

use std::collections::BTreeSet;

use tideline_core::{
    Key, Permissions,
    rule::{Entry, Seat},
};

/// Whether none of these `revocations` has in its past a seat of `who` that was still open there. One
/// that has `fallen` since may have closed a seat at the time.
pub(super) fn only_repeat_a_removal(
    Permissions { ledger, roster, .. }: Permissions,
    who: Key,
    revocations: &BTreeSet<Entry>,
    fallen: &[Entry],
) -> bool {
    let saw_a_member = |&revocation: &Entry| {
        let all = ledger.revocations_of(who).iter().chain(fallen).copied();
        let earlier = Vec::from_iter(all.filter(|&it| ledger.in_past(it, revocation)));
        let was_open = |seat: &Seat| {
            roster.stands(seat.grant)
                && ledger.in_past(seat.grant, revocation)
                && !earlier.iter().rev().any(|&it| ledger.closes(it, seat))
        };
        ledger.seats_of(who).iter().rev().any(was_open)
    };
    !revocations.iter().any(saw_a_member)
}
