//! The revocations that may once have kept someone out, and stand no longer.
//!
//! Colleagues wrote in the knowledge of such a revocation. So while its subject is out for any other
//! cause, its fall must not widen what they are sent.

use tideline_core::{Key, Permissions, rule::Entry};

use super::authorship::Authorship;

/// The fallen revocations of `who`, and those that would have made a grant to them fall.
///
/// Whoever was ever an admin can sign a revocation of the founder, which bears on every grant. So one
/// of the second kind is heeded only if it was essential to someone: if a standing removal of `who` follows it.
pub(crate) fn fallen_revocations(permissions: Permissions, who: Key) -> Vec<Entry> {
    let Permissions { ledger, roster, .. } = permissions;
    let (standing, mut fallen): (Vec<Entry>, Vec<Entry>) =
        ledger.revocations_of(who).iter().partition(|&&it| roster.stands(it));
    let latest = ledger.heads(standing);
    let mut authorship = Authorship::default();
    let grants = ledger.seats_of(who).iter().map(|seat| seat.grant);
    grants.filter(|&grant| roster.stands(grant)).for_each(|grant| authorship.ask(grant));
    while let Some(bearing) = authorship.answer_next(ledger) {
        for entry in bearing {
            if !ledger.is_revocation(entry) {
                authorship.ask(entry);
            } else if !roster.stands(entry) && latest.iter().any(|&it| ledger.in_past(entry, it)) {
                fallen.push(entry);
            }
        }
    }
    fallen
}
