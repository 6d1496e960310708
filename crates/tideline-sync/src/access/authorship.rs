//! What bears on whether the author of a permission operation had the right to sign it.

use std::collections::BTreeSet;

use tideline_core::{
    Role,
    rule::{Entry, Ledger},
};

/// The operations whose authors are still to be accounted for.
///
/// Whatever bears on an operation also bears on a later one of the same log, which held the same
/// seats and is kept by no more revocations. So the latest is taken first, and answers for all that
/// it reaches by `prev`.
#[derive(Default)]
pub(super) struct Authorship {
    waiting: BTreeSet<Entry>,
    answered: BTreeSet<Entry>,
}

impl Authorship {
    pub fn ask(&mut self, entry: Entry) {
        if !self.answered.contains(&entry) {
            self.waiting.insert(entry);
        }
    }

    /// For the latest operation that is waiting: the grants of the admin seats that its author held,
    /// and the revocations that close one of those and do not keep it.
    pub fn answer_next(&mut self, ledger: &Ledger) -> Option<Vec<Entry>> {
        let entry = *self.waiting.last()?;
        for earlier in ledger.prev_chain(entry).take_while(|&it| self.answered.insert(it)) {
            self.waiting.remove(&earlier);
        }
        let author = ledger.get(entry).author;
        let seats = ledger.seats_of(author).iter().filter(|seat| seat.role == Role::Admin);
        let held = Vec::from_iter(seats.filter(|seat| ledger.in_past(seat.grant, entry)));
        let drops = |&it: &Entry| {
            !ledger.keep_reaches(it, entry) && held.iter().any(|seat| ledger.closes(it, seat))
        };
        let revocations = ledger.revocations_of(author).iter().copied().filter(drops);
        Some(held.iter().map(|seat| seat.grant).chain(revocations).collect())
    }
}
