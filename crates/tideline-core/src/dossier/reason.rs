//! Why an operation counts, or does not.

use std::mem::discriminant;

use super::{View, coverage::Coverage};
use crate::{
    Op, Role,
    rule::{Authority, Entry, Seat},
};

/// The grant or revocation responsible for a verdict. Of several, the earlier listed is given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reason {
    /// It is the create.
    Create,
    /// A quorum of the trustees in force has voted for it, or a charter on the line upholds it.
    Carried,
    /// It counts, stands or passed by the seat that this grant made. For a revocation, that may be
    /// the seat of an endorser.
    Seat {
        /// The grant, or the create for a founder.
        grant: Op,
    },
    /// Excluded: this revocation closed its author's seat, and does not keep it.
    NotKept {
        /// The revocation.
        revocation: Op,
    },
    /// Excluded: its author's seat came from this grant, which is itself excluded.
    GrantFell {
        /// The grant, whose own reason leads on.
        grant: Op,
    },
    /// Its author held no seat with the role for it. Only named keys sign, so this is said only of an
    /// operation that is outside the version asked about.
    NoSeat,
}

impl View<'_> {
    /// Why an operation of this version has the verdict that it has.
    pub fn reason(&self, op: Op) -> Reason {
        let Some(entry) = self.graph().entry_of(op) else {
            return self.best_reason(op, |seat| self.edit_reason(op, seat));
        };
        if entry == Entry::CREATE {
            Reason::Create
        } else if self.roster().authority(entry) == Some(Authority::Quorum) {
            Reason::Carried
        } else if self.ledger().is_revocation(entry)
            && let Some(grant) = self.roster().appointment(entry)
        {
            Reason::Seat { grant: self.graph().op_of(grant) }
        } else {
            self.best_reason(op, |seat| self.permission_reason(entry, seat))
        }
    }

    /// The best of the reasons that the seats of an operation's author give.
    fn best_reason(&self, op: Op, reason_by: impl Fn(&Seat) -> Reason) -> Reason {
        let graph = self.graph();
        let seats = self.ledger().seats_of(graph.author(op)).iter();
        let present = seats.filter(|seat| self.holds(graph.op_of(seat.grant)));
        let reasons = Vec::from_iter(present.map(|seat| (reason_by(seat), seat.rank)));
        // Handles differ between replicas and ranks do not, so rank breaks ties within a kind.
        let Some((best, _)) = reasons.iter().min() else { return Reason::NoSeat };
        let alike = reasons.iter().filter(|(reason, _)| discriminant(reason) == discriminant(best));
        alike.max_by_key(|&(_, rank)| rank).map_or(*best, |&(reason, _)| reason)
    }

    fn edit_reason(&self, op: Op, seat: &Seat) -> Reason {
        let (graph, roster) = (self.graph(), self.roster());
        let (branch, seq) = graph.position(op);
        let grant = graph.op_of(seat.grant);
        let mut pasts = self.pasts.borrow_mut();
        let mut coverage = Coverage::new(graph, roster, &mut pasts);
        if coverage.held_from(seat, branch).is_none_or(|from| seq < from) {
            Reason::NoSeat
        } else if !roster.stands(seat.grant) {
            Reason::GrantFell { grant }
        } else {
            let closers = roster.closers(self.ledger(), seat);
            self.unless_dropped(
                grant,
                closers.filter(|&closer| seq >= coverage.kept_end(closer, branch)),
            )
        }
    }

    fn permission_reason(&self, entry: Entry, seat: &Seat) -> Reason {
        let ledger = self.ledger();
        let roster = self.roster();
        let grant = self.graph().op_of(seat.grant);
        // A grant must survive the second sweep; anything else, only the first.
        let is_grant = ledger.is_grant(entry);
        let seat_survives =
            if is_grant { roster.stands(seat.grant) } else { roster.passed(seat.grant) };
        if seat.role < Role::Admin || !ledger.in_past(seat.grant, entry) {
            Reason::NoSeat
        } else if !seat_survives {
            Reason::GrantFell { grant }
        } else {
            let binding = roster
                .closers(ledger, seat)
                .filter(|&closer| is_grant || roster.outranks(closer, seat));
            self.unless_dropped(
                grant,
                binding.filter(|&closer| !roster.keeps(ledger, closer, entry)),
            )
        }
    }

    fn unless_dropped(&self, grant: Op, droppers: impl Iterator<Item = Entry>) -> Reason {
        let strongest =
            droppers.min_by_key(|&entry| (self.roster().authority(entry), self.ledger().id(entry)));
        strongest.map_or(Reason::Seat { grant }, |entry| Reason::NotKept {
            revocation: self.graph().op_of(entry),
        })
    }
}
