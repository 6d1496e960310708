//! Which permission operations decide the standing of two people.
//!
//! Those are all that two peers tell each other unless each takes the other for a member. Any other
//! would show that something happened, and carry a digest of what its author had seen.

use std::collections::BTreeSet;

use tideline_core::{Key, Role, graph::Cut, rule::Entry};

use crate::notice::Permissions;

/// The grants and revocations that name these people, and whatever bears on those in turn: their
/// endorsements, their authors' seats, and the revocations of their authors that do not keep them.
/// The line of charters bears on a removed trustee, and on whatever has been voted for or upheld.
///
/// An operation that has no effect here is followed but left out. The peer may hold it and believe
/// that it has, and must then be shown why not.
pub(crate) fn deciding(permissions: Permissions, essentials: &Cut, people: [Key; 2]) -> Vec<Entry> {
    let Permissions { graph, ledger, roster, .. } = permissions;
    // A removed admin can write charters and endorsements at will. Only trustees' votes are heeded.
    let is_backed = |&it: &Entry| it == Entry::CREATE || roster.voters(it).next().is_some();
    let charters =
        Vec::from_iter(ledger.entries().filter(|&it| ledger.is_charter(it)).filter(is_backed));
    let trustees = BTreeSet::from_iter(charters.iter().flat_map(|&it| ledger.trustees_of(it)));
    let upheld = BTreeSet::from_iter(charters.iter().flat_map(|&it| ledger.upholds(it)));
    let mut line = roster.line();
    let mut unexplained = Vec::new();
    for who in people {
        unexplained.extend(ledger.seats_of(who).iter().map(|seat| seat.grant));
        unexplained.extend(ledger.revocations_of(who));
        if trustees.contains(&who) && roster.role(who).is_none() {
            unexplained.extend(std::mem::take(&mut line));
        }
    }
    let mut explained = BTreeSet::new();
    while let Some(entry) = unexplained.pop() {
        if !explained.insert(entry) {
            continue;
        }
        unexplained.extend(ledger.endorsements_of(entry));
        let mut endorsers = ledger.endorsements_of(entry).iter().map(|&it| ledger.get(it).author);
        if upheld.contains(&entry) || endorsers.any(|who| trustees.contains(&who)) {
            unexplained.extend(std::mem::take(&mut line));
        }
        let author = ledger.get(entry).author;
        let seats = ledger.seats_of(author).iter().filter(|seat| seat.role == Role::Admin);
        for seat in seats.filter(|seat| ledger.in_past(seat.grant, entry)) {
            let drops = |&&it: &&Entry| ledger.closes(it, seat) && !ledger.keep_reaches(it, entry);
            unexplained.push(seat.grant);
            unexplained.extend(ledger.revocations_of(author).iter().filter(drops));
        }
    }
    let has_effect = |&entry: &Entry| {
        roster.is_essential(ledger, entry)
            || permissions.op_of(entry).is_some_and(|op| essentials.contains(graph, op))
    };
    explained.into_iter().filter(has_effect).collect()
}
