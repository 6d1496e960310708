//! The revocations that may once have kept someone out, and stand no longer.
//!
//! Colleagues wrote in the knowledge of such a revocation. So while its subject is out for any other
//! cause, its fall must not widen what they are sent.

use tideline_core::{Key, Permissions, rule::Entry};

use super::authorship::Authorship;

/// How many revocations of one person are compared with each that has fallen. Beyond that, it is heeded.
const MOST_EXAMINED: usize = 8;

/// The fallen revocations of `who`, and those that would have made a grant to them fall.
///
/// Whoever was ever an admin can sign a revocation of the founder, which bears on every grant. So one
/// of the second kind is heeded only if it was essential to someone: if a standing removal of `who` follows it.
/// He can as well revoke `who`. That is not heeded if each remover had seen him removed, and had not seen it.
pub(crate) fn fallen_revocations(permissions: Permissions, who: Key) -> Vec<Entry> {
    let Permissions { ledger, roster, .. } = permissions;
    let (standing, mut fallen): (Vec<Entry>, Vec<Entry>) =
        ledger.revocations_of(who).iter().partition(|&&it| roster.stands(it));
    let was_void_for = |junk: Entry, removal: Entry| {
        let fells = |&it: &Entry| {
            roster.stands(it) && !roster.keeps(ledger, it, junk) && ledger.in_past(it, removal)
        };
        !ledger.in_past(junk, removal)
            && ledger.revocations_of(ledger.get(junk).author).iter().take(MOST_EXAMINED).any(fells)
    };
    let is_few = (1..=MOST_EXAMINED).contains(&standing.len());
    fallen.retain(|&junk| !(is_few && standing.iter().all(|&it| was_void_for(junk, it))));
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
