//! A demotion is two operations, a revocation and the grant that follows it, but one act. Whatever
//! adopts or mends the one must not leave out the other.

use crate::{
    Key, Role, View,
    rule::{Entry, Seat, Standing},
};

impl View<'_> {
    /// The seat that came with a revocation, as its author's very next operation. Nobody demotes
    /// themselves.
    fn seat_given_with(&self, revocation: Entry) -> Option<&Seat> {
        let ledger = self.ledger();
        let permission = ledger.get(revocation);
        let seats = ledger.seats_of(permission.who().filter(|&who| who != permission.author)?);
        let later = &seats[seats.partition_point(|seat| seat.grant < revocation)..];
        later.iter().find(|seat| {
            self.holds_entry(seat.grant) && ledger.prev_chain(seat.grant).nth(1) == Some(revocation)
        })
    }

    /// The role to which a revocation was meant to lower its subject, unless it was meant to remove them.
    pub fn demotes_to(&self, revocation: Entry) -> Option<Role> {
        self.seat_given_with(revocation).map(|seat| seat.role)
    }

    /// The role that `who` should have, if they are removed only because demotions crossed. Each of
    /// those closes the seat that the other gave.
    pub fn role_lost_to_crossed_demotions(&self, who: Key) -> Option<Role> {
        let (ledger, roster) = (self.ledger(), self.roster());
        if !matches!(roster.standing(who), Some(Standing::Removed(_))) {
            return None;
        }
        // A revocation that came after the last of their seats closes that one too.
        let last = ledger.seats_of(who).iter().rfind(|seat| roster.stands(seat.grant))?;
        let given = |it| self.seat_given_with(it).filter(|seat| roster.stands(seat.grant));
        let crossing = roster.closers(ledger, last).map(|it| given(it).map(|seat| seat.role));
        let roles = crossing.collect::<Option<Vec<_>>>()?;
        roles.into_iter().min().map(|role| role.min(last.role))
    }
}
