//! Superseding a charter that is on the line only as a notice.
//!
//! Nothing that is signed here can have that charter in its past, so no vote cast here carries
//! anything in the access roster. A later follower of the same charter takes it off the line.

use super::{Act, ActError, Voter, backing::Motions, terms::Terms};
use crate::{Permissions, View, limits, rule::Entry};

impl View<'_> {
    /// The first charter on the access roster's line that is not on the applied roster's.
    pub fn lost_charter(&self) -> Option<Entry> {
        let Permissions { roster, applied_roster, .. } = self.permissions();
        let mut line = roster.line().iter().enumerate();
        line.find(|&(place, it)| applied_roster.line().get(place) != Some(it)).map(|it| *it.1)
    }
}

impl Voter<'_> {
    /// Takes the next step toward a charter that is later than the lost one. It keeps the applied
    /// roster's trustees, and upholds all that is here of what either roster carries. Height makes a
    /// charter later, so the step may be a copy for which nobody votes. The caller plans again until
    /// it is a vote.
    pub fn supersede_lost_charter(&self) -> Result<Act, ActError> {
        let (view, applied, permissions) = (self.view, self.view.ledger(), self.view.permissions());
        let Permissions { ledger, roster, .. } = permissions;
        let lost = view.lost_charter().ok_or(ActError::NothingToRepair)?;
        let follows = ledger.follows(lost).ok_or(ActError::NothingToRepair)?;
        if !ledger.trustees_of(follows).contains(&self.key) {
            return Err(ActError::NotTrustee);
        }
        let mut terms = Terms::like(applied, view.charter_in_force()?, follows);
        let is_here = |&it: &Entry| permissions.op_of(it).is_some_and(|op| view.holds(op));
        let carried = Motions::from_iter(roster.carried(ledger).filter(is_here));
        terms.upholds = &(&carried - &view.upheld_through(follows)) - &self.drops;
        terms.keep_members(&view.roster_carrying(&(&view.carried() | &terms.upholds)));

        // What a demoted trustee writes does not pass, but their vote for it counts.
        let is_heeded = |it| view.roster().passed(it) || applied.get(it).author == self.key;
        let is_copy = |&it: &Entry| terms.names_the_same(applied, it) && is_heeded(it);
        let copies = Vec::from_iter(applied.entries().filter(is_copy));
        let asked = self.all_to_uphold(&terms)?;
        let will_do = |&it: &Entry| {
            ledger.lateness(it) > ledger.lateness(lost)
                && view.does_no_more(it, &asked, &self.drops)
                && self.says_enough(it, &terms)
        };
        let latest = copies.iter().copied().max_by_key(|&it| ledger.lateness(it));
        match latest.filter(will_do) {
            Some(copy) => self.vote_for(copy, follows),
            None if copies.len() >= limits::CHARTER_COPIES => Err(ActError::BeyondRepair),
            None => Ok(Act { endorses: false, ..self.write(&terms, Vec::new())? }),
        }
    }
}
