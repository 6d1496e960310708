//! Which notices are enforced.
//!
//! A notice is **vouched for** if it, or a notice that has it in its past, is signed by a current
//! admin or by someone whom a vouched notice makes one. So an editor or a removed admin can cut
//! nobody off.
//!
//! An admin whose notice has been vouched for stays current, for this purpose, unless their removal
//! would stand despite it. Otherwise its subject could get back in by removing them in turn.

use std::collections::BTreeMap;

use tideline_core::{
    Action, Dossier, Key, Role,
    rule::{Entry, Ledger, Rank, Roster},
};

/// For each entry of `ledger` that is not applied, the rank of a current admin who vouches for it.
/// `were_vouched` says of each whether one did when they were last decided.
pub(super) fn vouchers(
    dossier: &Dossier,
    ledger: &Ledger,
    were_vouched: &[bool],
) -> Vec<Option<Rank>> {
    let applied = dossier.graph().ledger();
    let rank_under = |roster: &Roster, ledger: &Ledger, who| {
        let seats = applied.seats_of(who).iter();
        let open = seats.filter(|seat| seat.role == Role::Admin && roster.is_open(ledger, seat));
        open.map(|seat| seat.rank).min()
    };
    let applied_rank = |who| rank_under(dossier.roster(), applied, who);
    let vouchers = vouchers_among(ledger, applied.len(), applied_rank);
    let so_far = vouchers.iter().zip(were_vouched);
    if so_far.clone().all(|(voucher, &was_vouched)| voucher.is_some() || !was_vouched) {
        return vouchers;
    }
    let heeded = so_far.map(|(voucher, &was_vouched)| voucher.is_some() || was_vouched);
    let roster = decide_with(ledger, &Vec::from_iter(heeded));
    let rank = |who| applied_rank(who).or_else(|| rank_under(&roster, ledger, who));
    vouchers_among(ledger, applied.len(), rank)
}

/// The roster of a ledger that ends with notices, of which only those that are `heeded` count.
pub(super) fn decide_with(ledger: &Ledger, heeded: &[bool]) -> Roster {
    let applied = ledger.len() - heeded.len();
    let is_present =
        |entry: Entry| (entry.0 as usize).checked_sub(applied).is_none_or(|index| heeded[index]);
    Roster::decide_among(ledger, &is_present)
}

/// The voucher of each entry after the first `applied`, given the rank of each current admin.
fn vouchers_among(
    ledger: &Ledger,
    applied: usize,
    current_rank: impl Fn(Key) -> Option<Rank>,
) -> Vec<Option<Rank>> {
    let entries = Vec::from_iter(ledger.entries().skip(applied));
    let mut appointed = BTreeMap::new();
    let mut vouchers = Vec::new();
    for permission in entries.iter().map(|&entry| ledger.get(entry)) {
        let author = permission.author;
        let voucher = current_rank(author).or(appointed.get(&author).copied());
        if let (Some(rank), Action::Grant { who, role: Role::Admin, .. }) =
            (voucher, &permission.action)
        {
            appointed.entry(*who).or_insert(rank);
        }
        vouchers.push(voucher);
    }
    for (index, &entry) in entries.iter().enumerate().rev() {
        let links = ledger.get(entry).links().filter_map(|&id| ledger.find(id));
        for link in links.filter_map(|link| (link.0 as usize).checked_sub(applied)) {
            vouchers[link] = vouchers[link].or(vouchers[index]);
        }
    }
    vouchers
}
