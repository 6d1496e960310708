//! Which revocations are to blame for a closed seat.

use super::{Entry, Ledger, Roster, Seat};
use crate::Role;

impl Roster {
    /// The revocations that close a seat, with those that made its grant fall, however far up the
    /// chain. There are none for a seat whose grant no admin ever stood behind.
    pub fn behind_closure(&self, ledger: &Ledger, seat: &Seat) -> Vec<Entry> {
        let mut revocations = Vec::new();
        let mut grant = seat.grant;
        while !self.stands(grant) {
            let seats = ledger.seats_of(ledger.get(grant).author).iter();
            let held =
                seats.filter(|held| held.role == Role::Admin && ledger.in_past(held.grant, grant));
            // A seat that stood, if there is one: a grantor can mint any number that do not.
            let Some(held) = held.max_by_key(|held| (self.stands(held.grant), held.rank)) else {
                return Vec::new();
            };
            revocations.extend(
                self.closers(ledger, held).filter(|&closer| !self.keeps(ledger, closer, grant)),
            );
            grant = held.grant;
        }
        revocations.extend(self.closers(ledger, seat));
        revocations
    }
}
