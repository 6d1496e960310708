//! From what a person means to the operations that do it: "A person's act" in `docs/RULE.md`.
//! These only plan. [`Batch::preview`](super::Batch::preview) shows what a plan would change.

mod appointments;
mod backing;
mod charters;
mod confirmation;
mod contest;
mod demotions;
mod disputes;
mod effect;
mod error;
mod finality;
mod keep;
mod lost_charter;
mod moment;
mod overtaken;
mod proposals;
mod removals;
mod repetition;
mod terms;
mod voting;

pub use disputes::Dispute;
pub use error::ActError;
pub use finality::{Ballot, Obstacle, Proposal};
pub use moment::Moment;
pub use overtaken::Overtaken;
pub use voting::Voter;

use crate::{Deed, Key, Op, Refusal, Role, View};

/// The permission operations that carry out one intention.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Act {
    /// In order. Never empty.
    pub deeds: Vec<Deed>,
    /// Whether the signer, a trustee, also votes for the charter among them; or if there is none, for
    /// each revocation.
    pub endorses: bool,
}

impl Act {
    /// Has `sign` make each operation of the act in turn. A charter also upholds the revocations made
    /// before it. Returns the charter if there is one, and otherwise the first operation.
    pub(super) fn perform(
        &self,
        mut sign: impl FnMut(&Deed) -> Result<Op, Refusal>,
    ) -> Result<Option<Op>, Refusal> {
        let (mut principal, mut revocations) = (None, Vec::new());
        let has_charter = self.deeds.iter().any(|deed| matches!(deed, Deed::Charter { .. }));
        for mut deed in self.deeds.iter().cloned() {
            if let Deed::Charter { upholds, .. } = &mut deed {
                upholds.append(&mut revocations);
                principal = None;
            }
            let op = sign(&deed)?;
            principal.get_or_insert(op);
            if matches!(deed, Deed::Revoke(..)) {
                revocations.push(op);
            }
            let is_put_to_vote = match deed {
                Deed::Charter { .. } => true,
                Deed::Revoke(..) => !has_charter,
                _ => false,
            };
            if self.endorses && is_put_to_vote {
                sign(&Deed::Endorse(op))?;
            }
        }
        Ok(principal)
    }
}

impl From<Vec<Deed>> for Act {
    fn from(deeds: Vec<Deed>) -> Self {
        Self { deeds, endorses: false }
    }
}

impl View<'_> {
    /// Fails unless `who` is a member with at least this role. An admin must be one in the access
    /// roster too. Someone whose removal is only a notice may still write, at their own risk.
    pub fn require(&self, who: Key, needed: Role) -> Result<(), ActError> {
        let access = Some(self.permissions().roster).filter(|_| needed == Role::Admin);
        match access.into_iter().chain([self.roster()]).find(|it| it.role(who) < Some(needed)) {
            Some(roster) => Err(ActError::NotAllowed { needed, standing: roster.standing(who) }),
            None => Ok(()),
        }
    }
}
