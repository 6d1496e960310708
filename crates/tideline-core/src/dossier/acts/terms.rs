//! What a charter must say to dismiss a trustee, or to repair the line.

use std::collections::BTreeSet;

use super::{ActError, backing::Motions};
use crate::{
    Key, View,
    rule::{Entry, Ledger, Roster},
};

/// What someone asks of a charter. The charter that is written also upholds whatever it must not omit.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Terms {
    pub follows: Entry,
    pub trustees: BTreeSet<Key>,
    pub quorum: u32,
    pub upholds: Motions,
}

impl Terms {
    /// The trustees and the quorum of `charter`, for a new charter that follows `follows`.
    pub fn like(ledger: &Ledger, charter: Entry, follows: Entry) -> Self {
        let trustees = ledger.trustees_of(charter).iter().copied().collect();
        Self { follows, trustees, quorum: ledger.quorum_of(charter), upholds: Motions::new() }
    }

    /// Whether a charter follows the same one as these terms, and has their trustees and quorum.
    pub fn names_the_same(&self, ledger: &Ledger, charter: Entry) -> bool {
        ledger.follows(charter) == Some(self.follows)
            && ledger.quorum_of(charter) == self.quorum
            && self.trustees == ledger.trustees_of(charter).iter().copied().collect()
    }

    /// Leaves a trustee out. A quorum that was more than a majority stays so.
    pub fn leave_out(&mut self, who: Key) {
        if self.trustees.remove(&who) {
            self.quorum = self.quorum.saturating_sub(1).max(majority_of(self.trustees.len()));
        }
    }

    /// Leaves out every trustee who is no member of `roster`.
    pub fn keep_members(&mut self, roster: &Roster) {
        for who in self.trustees.clone().into_iter().filter(|&who| roster.role(who).is_none()) {
            self.leave_out(who);
        }
    }
}

/// The least quorum that so many trustees may have.
pub(super) fn majority_of(trustees: usize) -> u32 {
    trustees as u32 / 2 + 1
}

impl View<'_> {
    /// The charter in force, which every dossier has once its create is here.
    pub(super) fn charter_in_force(&self) -> Result<Entry, ActError> {
        self.roster().charter().ok_or(ActError::NotTrustee)
    }

    /// The charter in force without `who`, nor anyone else who would be no member under it. It upholds
    /// a revocation that settles the removal of `who`, if there is one: that which the other trustees
    /// are voting on, or else the likeliest.
    pub(super) fn dismissal_terms(&self, who: Key) -> Result<Terms, ActError> {
        let in_force = self.charter_in_force()?;
        let mut terms = Terms::like(self.ledger(), in_force, in_force);
        terms.leave_out(who);
        terms.upholds.extend(self.revocation_to_uphold(who));
        terms.keep_members(&self.roster_carrying(&(&self.carried() | &terms.upholds)));
        if terms.trustees.is_empty() { Err(ActError::NoTrusteeLeft) } else { Ok(terms) }
    }

    /// The revocation that a charter should uphold, to settle the removal of `who`.
    pub(super) fn revocation_to_uphold(&self, who: Key) -> Option<Entry> {
        let settling = Vec::from_iter(self.settling_revocations(who));
        let proposed = self.proposal_upholding(&settling).map(|(_, revocation)| revocation);
        proposed.or(settling.first().copied())
    }

    /// The earliest charter on the line to which trustees who are no longer members could give another
    /// successor, without the help of anyone who has merely not heard.
    pub(super) fn broken_charter(&self) -> Option<Entry> {
        self.roster().unsafe_steps().iter().find(|step| step.needs_repair).map(|step| step.charter)
    }

    /// A charter that takes the place of the successor of `broken`, and of all after it. It keeps the
    /// trustees who are members. If members are no quorum of `broken`, it follows the latest charter
    /// before that of which they are.
    pub(super) fn repair_terms(&self, broken: Entry) -> Result<Terms, ActError> {
        let (ledger, roster) = (self.ledger(), self.roster());
        let members = |charter| {
            ledger.trustees_of(charter).iter().filter(|&&it| roster.role(it).is_some()).count()
        };
        let can_adopt = |&it: &Entry| it <= broken && members(it) >= ledger.quorum_of(it) as usize;
        let follows = roster.line().iter().copied().rfind(can_adopt);
        let latest = roster.line().iter().copied().rfind(|&charter| members(charter) > 0);
        let (follows, latest) = follows.zip(latest).ok_or(ActError::BeyondRepair)?;
        let mut terms = Terms::like(ledger, latest, follows);
        terms.keep_members(roster);
        Ok(terms)
    }
}
