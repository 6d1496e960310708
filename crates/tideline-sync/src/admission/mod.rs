//! Whether to take a pack now. **Budgets delay, they never decide**: what is declined stays with its
//! sender, and no limit has a say in whether an operation counts.
//!
//! Authors are charged, by totals that a peer works out from its own graph. There are three rules:
//!
//! 1. What a member relays for someone else, as needed by work that counts, is always taken. Some
//!    honest peer has let it in already, and all must end alike, so the honest never pay for it.
//! 2. Anything else must fit its account's [room or allowance](room).
//! 3. Much of it at once is taken by only [two connected peers at a time](intake).

mod account;
mod intake;
mod reservation;
mod room;

use std::collections::{BTreeMap, BTreeSet};

pub(crate) use account::{Account, accounts_of, sponsor_of};
pub(crate) use intake::{Admission, FirstHand, Intake, Surroundings};
pub use reservation::Reservation;
pub use room::RoomUse;
use room::Totals;
use tideline_core::{
    Batch, Key, Log, Role,
    graph::BranchId,
    rule::{Removal, Roster, Standing},
};

use crate::{Decline, set_aside::Manifest};

/// A batch, and who is offering it.
pub(crate) struct Offer<'a> {
    pub batch: &'a Batch<'a>,
    pub sender: Key,
    /// Whether the sender is taken for a member already. The batch may also bring their grant.
    pub is_member: bool,
    /// Whether the sender is an admin once the permission operations that have come ahead are applied.
    pub is_expected_admin: bool,
    /// The sender says that the batch is in the past of something that counts.
    pub is_needed: bool,
    /// The excluded work that is held here outside the graph, and so outside its totals.
    pub set_aside: &'a Manifest,
}

impl Offer<'_> {
    /// Says why the batch cannot be taken, or else what it brings first hand.
    pub fn check_totals(&self) -> Result<FirstHand, Decline> {
        let (graph, roster) = (self.batch.graph(), self.batch.roster());
        let growth = self.growth();
        let grown = || growth.keys().map(|&id| graph.branch(id));
        let accounts = accounts_of(graph.ledger(), &roster, grown().map(|branch| branch.author));
        let may_relay = self.may_relay(&roster);
        let totals = Totals { dossier: self.batch.dossier(), roster: &roster, growth: &growth };
        let logs = BTreeSet::from_iter(grown().map(|it| (accounts[&it.author], it.log)));
        for (account, log) in logs {
            let sponsor = account.sponsor();
            if may_relay && self.is_needed && sponsor != self.sender {
                continue;
            }
            // A winning contest comes after all that its author wrote, which only then counts again.
            let has_won = self.is_expected_admin
                && sponsor == self.sender
                && roster.standing(sponsor) == Some(Standing::Removed(Removal::Contestable));
            let role = if has_won { Some(Role::Admin) } else { totals.writing_role(sponsor, log) };
            let role = role.filter(|_| account == Account::Own(sponsor));
            // Work is set aside only when there is a great deal, so it uses up any allowance.
            if (role.is_none() || !self.is_needed) && self.set_aside.has_work_of(sponsor, log) {
                return Err(Decline::Allowance(sponsor));
            }
            match role {
                Some(role) if totals.fits_room(sponsor, log, role) => {}
                Some(_) => return Err(Decline::NoRoom(sponsor)),
                None if totals.fits_allowance(account, log) => {}
                None => return Err(Decline::Allowance(sponsor)),
            }
        }

        let mut first_hand = FirstHand::default();
        for (&id, &bytes) in &growth {
            let (branch, sponsor) =
                (graph.branch(id), accounts[&graph.branch(id).author].sponsor());
            // A finally removed person's junk is needed by nothing, so each peer's stays its own.
            let is_inert = roster.standing(sponsor) == Some(Standing::Removed(Removal::Final));
            if is_inert || (may_relay && sponsor != self.sender) {
                continue;
            }
            let is_urgent = branch.log == Log::Permissions
                && totals.writing_role(branch.author, branch.log).is_some();
            if is_urgent {
                first_hand.urgent_bytes += bytes;
            } else {
                first_hand.bytes += bytes;
            }
            first_hand.branches.insert(id);
        }
        Ok(first_hand)
    }

    /// Whether the sender's word is taken that other people's work is needed. Someone who can still
    /// contest their removal may have built that contest on forks which nobody else was shown.
    fn may_relay(&self, roster: &Roster) -> bool {
        let account = Account::of(self.batch.graph().ledger(), roster, self.sender);
        let is_in_office = matches!(
            roster.standing(self.sender),
            Some(Standing::Member(_) | Standing::Removed(Removal::Contestable))
        );
        self.is_member || (is_in_office && account == Account::Own(self.sender))
    }

    /// The bytes that the batch adds to each branch.
    fn growth(&self) -> BTreeMap<BranchId, u64> {
        let mut growth = BTreeMap::new();
        for piece in self.batch.graph().pieces(self.batch.added()) {
            *growth.entry(piece.branch()).or_default() += piece.size();
        }
        growth
    }
}
