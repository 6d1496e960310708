//! The chain of grants by which someone is heard by a peer that has not heard of them.
//!
//! A chain is the create, then grants of which each is signed by the admin whom the one before
//! names. It earns a hearing and nothing more, for any of the grants may have fallen.

use std::collections::{BTreeMap, BTreeSet};

use tideline_core::{
    Action, Dossier, Key, OpId, Role,
    rule::{Roster, Seat},
};

use crate::{Notice, limits};

/// More than a hello takes besides its chain.
const HELLO_HEADER_BYTES: usize = 128;

/// A chain that leads to `who`, and that a hello can hold. It is empty if there is none, which does
/// for every peer that has heard of them.
///
/// Any admin can give anyone a further seat, of a low rank and at the end of a very long chain. So
/// several seats are tried, and a chain that even a stranger may send is preferred.
pub fn credentials(dossier: &Dossier, who: Key) -> Vec<Notice> {
    let seats = dossier.graph().ledger().seats_of(who);
    let mut tried = Vec::from_iter(seats.iter().filter(|it| dossier.roster().passed(it.grant)));
    tried.sort_by_key(|seat| seat.rank);
    tried.truncate(limits::CHAINS_TRIED);
    tried.extend(seats.first().filter(|_| tried.is_empty() || seats.len() > limits::CHAINS_TRIED));
    let within = |bytes| tried.iter().find_map(|seat| chain_to(dossier, seat, bytes));
    within(limits::HELLO_BYTES)
        .or_else(|| shortest_chain(dossier, who))
        .or_else(|| within(limits::LONG_HELLO_BYTES))
        .unwrap_or_default()
}

/// The chain of grants that passed which leads to `who` in the fewest bytes, if a hello can hold it.
/// No admin can lengthen that, but finding it may read every grant.
fn shortest_chain(dossier: &Dossier, who: Key) -> Option<Vec<Notice>> {
    let (graph, ledger) = (dossier.graph(), dossier.graph().ledger());
    // For each grantor, and `None` for the create: the bytes from there on, the link, and whom it seats.
    let mut ways = BTreeMap::<Option<Key>, (usize, Notice, Key)>::new();
    let mut nearest = BTreeSet::from([(HELLO_HEADER_BYTES, Some(who))]);
    while let (bytes, Some(holder)) = nearest.pop_first()? {
        let seats = ledger.seats_of(holder).iter().filter(|it| dossier.roster().passed(it.grant));
        let seats = seats.filter(|seat| holder == who || seat.role == Role::Admin);
        for link in seats.filter_map(|seat| Notice::of(graph, seat.grant)) {
            let grantor = link.permission.who().map(|_| link.permission.author);
            let bytes = bytes + link.size_bytes();
            let best = ways.get(&grantor).map_or(limits::LONG_HELLO_BYTES + 1, |way| way.0);
            if bytes < best && grantor != Some(who) {
                nearest.remove(&(best, grantor));
                nearest.insert((bytes, grantor));
                ways.insert(grantor, (bytes, link, holder));
            }
        }
    }
    let chain = std::iter::successors(ways.get(&None), |way| ways.get(&Some(way.2)));
    Some(chain.map(|way| way.1.clone()).collect())
}

/// The grants that lead to the latest open seat of `who`, which a colleague who was away may not know.
pub fn latest_grants(dossier: &Dossier, who: Key) -> Vec<Notice> {
    let ledger = dossier.graph().ledger();
    let seat = ledger.seats_of(who).iter().rfind(|it| dossier.roster().is_open(ledger, it));
    let chain = seat.and_then(|seat| chain_to(dossier, seat, limits::LONG_HELLO_BYTES));
    chain.into_iter().flatten().filter(|link| link.permission.who().is_some()).collect()
}

/// The chain that ends in a seat, unless it would make a hello longer than `hello_bytes`. It runs
/// through seats that passed, since a removed admin may have given a grantor any other.
fn chain_to(dossier: &Dossier, seat: &Seat, hello_bytes: usize) -> Option<Vec<Notice>> {
    let (graph, ledger) = (dossier.graph(), dossier.graph().ledger());
    let grantors_seat = |seat: &&Seat| {
        let seats = ledger.seats_of(ledger.get(seat.grant).author).iter();
        seats
            .filter(|held| held.role == Role::Admin && ledger.in_past(held.grant, seat.grant))
            .min_by_key(|held| (!dossier.roster().passed(held.grant), held.rank))
    };
    let (mut chain, mut room) = (Vec::new(), hello_bytes - HELLO_HEADER_BYTES);
    for seat in std::iter::successors(Some(seat), grantors_seat) {
        let Some(link) = Notice::of(graph, seat.grant) else { continue };
        room = room.checked_sub(link.size_bytes())?;
        chain.push(link);
    }
    chain.reverse();
    Some(chain)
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

/// Whether `peer`, to whom no grant has passed, has shown one by an `introducer` who is a sitting admin.
pub(crate) fn is_invited(roster: &Roster, peer: Key, introducer: Key) -> bool {
    roster.standing(peer).is_none() && roster.role(introducer) == Some(Role::Admin)
}
