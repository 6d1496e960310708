//! Why an operation counts, or does not.

use std::{cmp::Reverse, collections::BTreeMap, mem::discriminant, sync::Arc};

use super::{View, coverage::Coverage};
use crate::{
    Key, Op, Role,
    rule::{Authority, Entry, Seat},
};

/// By the holder and the grant of each seat that has been asked about.
pub(super) type ClosersInOrder = BTreeMap<(Key, Entry), Arc<[Entry]>>;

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
    /// Excluded: the grant of its author's seat waives this revocation, which stands and is not in
    /// the edit's past.
    BesideWaived {
        /// The revocation.
        revocation: Op,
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

/// See [`View::seats_in_order`].
pub(super) type SeatsInOrder = Arc<[(bool, Seat)]>;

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

    /// The best of the reasons that the seats of an operation's author give. Handles differ between
    /// replicas and ranks do not, so within a kind the most junior seat's is taken.
    ///
    /// An admin can give themselves any number of seats, so this stops as soon as no other could
    /// give a better reason.
    fn best_reason(&self, op: Op, reason_by: impl Fn(&Seat) -> Reason) -> Reason {
        let graph = self.graph();
        let mut best = (Reason::NoSeat, None);
        let seats = self.seats_in_order(graph.author(op));
        for &(has_passed, ref seat) in seats.iter().filter(|(_, it)| self.came_before(it, op)) {
            if !has_passed && matches!(best.0, Reason::BesideWaived { .. } | Reason::NotKept { .. })
            {
                break;
            }
            let reason = reason_by(seat);
            let is_alike = discriminant(&reason) == discriminant(&best.0);
            let is_better = if is_alike { Some(seat.rank) > best.1 } else { reason < best.0 };
            if is_better {
                best = (reason, Some(seat.rank));
            }
            match reason {
                Reason::Seat { .. } => break,
                Reason::BesideWaived { .. } | Reason::NotKept { .. } if self.is_excluded(op) => {
                    break;
                }
                Reason::GrantFell { .. } if !has_passed => break,
                _ => {}
            }
        }
        best.0
    }

    /// What arrived after an operation cannot be in its past.
    fn came_before(&self, seat: &Seat, op: Op) -> bool {
        self.graph().op_of(seat.grant) < op
    }

    /// Someone's seats in this version, each with whether its grant passed. Those that did come
    /// first, and within each part the most junior.
    fn seats_in_order(&self, who: Key) -> SeatsInOrder {
        let sort = || {
            let seats = self.ledger().seats_of(who).iter();
            let held = seats.filter(|seat| self.holds(self.graph().op_of(seat.grant)));
            let mut seats = Vec::from_iter(held.map(|&it| (self.roster().passed(it.grant), it)));
            seats.sort_unstable_by_key(|&(has_passed, seat)| Reverse((has_passed, seat.rank)));
            seats.into()
        };
        self.seats_in_order.borrow_mut().entry(who).or_insert_with(sort).clone()
    }

    fn edit_reason(&self, op: Op, seat: &Seat) -> Reason {
        let (graph, roster) = (self.graph(), self.roster());
        let (branch, seq) = graph.position(op);
        let grant = graph.op_of(seat.grant);
        let mut walks = self.walks.borrow_mut();
        let mut coverage = Coverage::new(graph, roster, &mut walks);
        if coverage.held_from(seat, branch).is_none_or(|from| seq < from) {
            Reason::NoSeat
        } else if !roster.stands(seat.grant) {
            Reason::GrantFell { grant }
        } else {
            let closers = self.closers_in_order(seat);
            let droppers =
                closers.iter().copied().filter(|&closer| seq >= coverage.kept_end(closer, branch));
            let reason = self.unless_dropped(grant, droppers);
            let is_concurrent = |&waived: &Entry| {
                roster.stands(waived)
                    && coverage.seen_from(waived, branch).is_none_or(|from| seq < from)
            };
            match (reason, self.ledger().waived_by(seat).find(is_concurrent)) {
                (Reason::Seat { .. }, Some(waived)) => {
                    Reason::BesideWaived { revocation: graph.op_of(waived) }
                }
                _ => reason,
            }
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
            let closers = self.closers_in_order(seat);
            let binding =
                closers.iter().copied().filter(|&closer| is_grant || roster.outranks(closer, seat));
            self.unless_dropped(
                grant,
                binding.filter(|&closer| !roster.keeps(ledger, closer, entry)),
            )
        }
    }

    /// The revocations that close a seat, the strongest first.
    fn closers_in_order(&self, seat: &Seat) -> Arc<[Entry]> {
        let (ledger, roster) = (self.ledger(), self.roster());
        let sort = || {
            let mut closers = Vec::from_iter(roster.closers(ledger, seat));
            closers.sort_unstable_by_key(|&entry| (roster.authority(entry), ledger.id(entry)));
            closers.into()
        };
        self.closers_in_order
            .borrow_mut()
            .entry((seat.holder, seat.grant))
            .or_insert_with(sort)
            .clone()
    }

    fn unless_dropped(&self, grant: Op, mut droppers: impl Iterator<Item = Entry>) -> Reason {
        droppers.next().map_or(Reason::Seat { grant }, |entry| Reason::NotKept {
            revocation: self.graph().op_of(entry),
        })
    }
}
