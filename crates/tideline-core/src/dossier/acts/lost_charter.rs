//! Superseding a charter that is on the line only as a notice.
//!
//! Nothing that is signed here can have that charter in its past, so no vote cast here carries
//! anything in the access roster. A later follower of the same charter takes it off the line.

use std::collections::BTreeSet;

use super::{Act, ActError};
use crate::{Deed, Key, Permissions, View, limits, rule::Entry};

impl View<'_> {
    /// The first charter on the access roster's line that is not on the applied roster's.
    pub fn lost_charter(&self) -> Option<Entry> {
        let Permissions { roster, applied_roster, .. } = self.permissions();
        let mut line = roster.line().iter().enumerate();
        line.find(|&(place, it)| applied_roster.line().get(place) != Some(it)).map(|it| *it.1)
    }

    /// Takes the next step toward a charter that is later than the lost one, and that leaves the
    /// applied roster's trustees and carried motions as they are. Height makes a charter later, so
    /// the step may be a copy for which nobody votes. The caller plans again until it is a vote.
    pub fn plan_later_charter(&self, by: Key) -> Result<Act, ActError> {
        let (graph, applied, roster) = (self.graph(), self.ledger(), self.roster());
        let ledger = self.permissions().ledger;
        let lost = self.lost_charter().ok_or(ActError::NothingToRepair)?;
        let follows = ledger.follows(lost).ok_or(ActError::NothingToRepair)?;
        if !ledger.trustees_of(follows).contains(&by) {
            return Err(ActError::NotTrustee);
        }
        let earlier = roster.line().iter().take_while(|&&it| it <= follows);
        let still_upheld = BTreeSet::from_iter(earlier.flat_map(|&it| applied.upholds(it)));
        let is_upheld = |it: &Entry| roster.is_carried(*it) && !still_upheld.contains(it);
        let upholds = BTreeSet::from_iter(applied.entries().filter(is_upheld));
        let has_terms = |&it: &Entry| {
            applied.follows(it) == Some(follows)
                && (applied.trustees_of(it), applied.quorum_of(it))
                    == (roster.trustees(), roster.quorum())
                && upholds == applied.upholds(it).iter().copied().collect()
                && roster.passed(it)
        };
        let copies = Vec::from_iter(applied.entries().filter(has_terms));
        match copies.iter().copied().max_by_key(|&it| ledger.lateness(it)) {
            Some(latest) if ledger.lateness(latest) > ledger.lateness(lost) => {
                if self.has_voted(by, latest) {
                    return Err(ActError::AlreadyVoted);
                }
                Ok(vec![Deed::Endorse(graph.op_of(latest))].into())
            }
            _ if copies.len() >= limits::CHARTER_COPIES => Err(ActError::BeyondRepair),
            _ => Ok(vec![Deed::Charter {
                follows: graph.op_of(follows),
                trustees: roster.trustees().to_vec(),
                quorum: roster.quorum(),
                upholds: upholds.into_iter().map(|motion| graph.op_of(motion)).collect(),
                drops: Vec::new(),
            }]
            .into()),
        }
    }
}
