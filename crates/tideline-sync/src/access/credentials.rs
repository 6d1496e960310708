//! The chain of grants by which someone is heard by a peer that has not heard of them.
//!
//! A chain is the create, then grants of which each is signed by the admin whom the one before
//! names. It earns a hearing and nothing more, for any of the grants may have fallen.

use tideline_core::{
    Action, Dossier, Key, OpId, Role,
    rule::{Roster, Seat},
};

use crate::Notice;

/// The chain that leads to `who`, however long. It is empty if they were never named.
pub fn credentials(dossier: &Dossier, who: Key) -> Vec<Notice> {
    let (graph, ledger) = (dossier.graph(), dossier.graph().ledger());
    let passed = ledger.seats_of(who).iter().filter(|seat| dossier.roster().passed(seat.grant));
    let seat = passed.min_by_key(|seat| seat.rank).or(ledger.seats_of(who).first());
    let grantors_seat = |seat: &&Seat| {
        let seats = ledger.seats_of(ledger.get(seat.grant).author).iter();
        seats
            .filter(|held| held.role == Role::Admin && ledger.in_past(held.grant, seat.grant))
            .min_by_key(|held| held.rank)
    };
    let seats = std::iter::successors(seat, grantors_seat);
    let mut chain = Vec::from_iter(seats.filter_map(|seat| Notice::of(graph, seat.grant)));
    chain.reverse();
    chain
}

/// Whether `chain` is a chain of `dossier` with good signatures, which leads to `who` if that is
/// given. It stops at the first forgery, so a stranger can cause no more work than a real chain takes.
pub fn is_genuine_chain(dossier: OpId, chain: &[Notice], who: Option<Key>) -> bool {
    holders(dossier, chain).is_some_and(|holders| who.is_none_or(|who| holders.contains(&who)))
        && chain.chunks(1).all(|link| Notice::verify_all(dossier, link))
}

/// Whether a chain, whose signatures have been checked, leads to `who`.
pub(crate) fn chain_leads_to(dossier: OpId, chain: &[Notice], who: Key) -> bool {
    holders(dossier, chain).is_some_and(|holders| holders.contains(&who))
}

/// Whom the last link seats, if these notices are a chain.
fn holders(dossier: OpId, chain: &[Notice]) -> Option<&[Key]> {
    let (create, grants) = chain.split_first()?;
    let Action::Create(founding) = &create.permission.action else { return None };
    let (mut holders, mut are_admins) = (&founding.admins[..], true);
    for Notice { permission, .. } in grants {
        let Action::Grant { who, role, .. } = &permission.action else { return None };
        if !are_admins || !holders.contains(&permission.author) {
            return None;
        }
        (holders, are_admins) = (std::slice::from_ref(who), *role == Role::Admin);
    }
    (create.permission.id(dossier) == dossier).then_some(holders)
}

/// Who answers for a peer that is known only by its chain: the nearest grantor to whom a grant passed.
/// A replica that knows nobody yet goes by the first grant, so that not everyone shares one account.
pub(crate) fn introducer(roster: &Roster, chain: &[Notice], peer: Key) -> Key {
    let mut grantors = chain.iter().rev().map(|notice| notice.permission.author);
    let first_named = || chain.get(1).and_then(|grant| grant.permission.who()).unwrap_or(peer);
    grantors.find(|&who| roster.standing(who).is_some()).unwrap_or_else(first_named)
}
