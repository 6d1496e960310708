//! The revocation that removes someone for good by itself. Whatever confirms or repeats it changes nothing
//! for them, and would bring its past, which names everyone who has been let in since.

use std::collections::BTreeSet;

use tideline_core::{
    Key, Permissions, Role,
    rule::{Entry, Ledger, Rank, Removal, Roster, Seat, Standing},
};

/// A revocation that closes and outranks every seat that has passed, of someone who is finally removed.
pub(super) struct Conclusive<'a> {
    permissions: Permissions<'a>,
    revocation: Entry,
    /// Whether its author's own seat is enough for that, so that no vote need be shown.
    needs_no_vote: bool,
    /// The last of their permission operations that it keeps, if they have another seat that would
    /// pass but for later revocations of them. One that drops any of those may be the reason.
    relied_on: Vec<Entry>,
}

impl<'a> Conclusive<'a> {
    /// The earliest such revocation of `who`.
    pub fn of(permissions: Permissions<'a>, who: Key) -> Option<Self> {
        let Permissions { ledger, roster, .. } = permissions;
        if roster.standing(who) != Some(Standing::Removed(Removal::Final)) {
            return None;
        }
        let (passed, mut void): (Vec<&Seat>, Vec<&Seat>) =
            ledger.seats_of(who).iter().partition(|seat| roster.passed(seat.grant));
        let ends = |revocation, seats: &[&Seat]| {
            seats.iter().rev().all(|seat| {
                ledger.closes(revocation, seat)
                    && (seat.role < Role::Admin || roster.outranks(revocation, seat))
            })
        };
        let is_conclusive = |&it: &Entry| {
            roster.stands(it) && (!roster.is_carried(it) || roster.is_firm(it)) && ends(it, &passed)
        };
        let revocation = ledger.revocations_of(who).iter().copied().find(is_conclusive)?;
        let best: Option<Rank> = admin_seats(ledger, who).map(|seat| seat.rank).min();
        let needs_no_vote = admin_seats(ledger, ledger.get(revocation).author).any(|seat| {
            best.is_none_or(|best| seat.rank < best)
                && ledger.in_past(seat.grant, revocation)
                && roster.is_open(ledger, seat)
        });
        if !ends(revocation, &void) {
            let unrepeated = roster_without_repetitions(ledger, revocation);
            void.retain(|seat| unrepeated.as_ref().is_some_and(|it| it.passed(seat.grant)));
        }
        let relied_on = match ends(revocation, &void) {
            true => Vec::new(),
            false => last_kept(permissions, revocation, who),
        };
        Some(Self { permissions, revocation, needs_no_vote, relied_on })
    }

    /// Whether `entry` is a later revocation of the same person, which changes nothing for them.
    pub fn is_repeated_by(&self, entry: Entry) -> bool {
        let Permissions { ledger, roster, .. } = self.permissions;
        repeats(ledger, entry, self.revocation)
            && self.relied_on.iter().all(|&it| roster.keeps(ledger, entry, it))
    }

    /// Whether `motion` is this revocation, and is conclusive whoever votes for it.
    pub fn needs_no_vote(&self, motion: Entry) -> bool {
        self.needs_no_vote && motion == self.revocation
    }
}

/// Whether `entry` follows `revocation`, and revokes the same person.
fn repeats(ledger: &Ledger, entry: Entry, revocation: Entry) -> bool {
    ledger.is_revocation(entry)
        && ledger.get(entry).who() == ledger.get(revocation).who()
        && ledger.in_past(revocation, entry)
}

/// The roster as it would be if nobody had repeated a revocation or backed a repetition, if anyone has.
fn roster_without_repetitions(ledger: &Ledger, revocation: Entry) -> Option<Roster> {
    let backs_one = |entry| {
        let backed = ledger.upholds(entry).iter().copied().chain(ledger.motion(entry));
        backed.chain([entry]).any(|it| repeats(ledger, it, revocation))
    };
    ledger.entries().any(backs_one).then(|| Roster::decide_among(ledger, &|it| !backs_one(it)))
}

fn admin_seats(ledger: &Ledger, who: Key) -> impl Iterator<Item = &Seat> {
    ledger.seats_of(who).iter().filter(|seat| seat.role == Role::Admin)
}

/// The last permission operation that a revocation keeps on each branch of its subject's log.
fn last_kept(permissions: Permissions, revocation: Entry, who: Key) -> Vec<Entry> {
    let Permissions { ledger, roster, .. } = permissions;
    let signed = ledger.authored_by(who).iter().copied();
    let kept = BTreeSet::from_iter(signed.filter(|&it| roster.keeps(ledger, revocation, it)));
    let followed = BTreeSet::from_iter(kept.iter().filter_map(|&it| ledger.prev_chain(it).nth(1)));
    kept.difference(&followed).copied().collect()
}
