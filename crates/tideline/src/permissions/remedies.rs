//! The exact request by which someone takes a step that is theirs, with every motion that it must name.

use tideline_core::{Act, ActError, Deed, Key, Op, Overtaken, View, Voter};

use super::intention::{Intention, Propose, Repair, Subject, Vote};

/// A motion that a vote cannot pass over in silence.
#[derive(Clone, Copy)]
pub(crate) struct Unnamed {
    pub motion: Op,
    /// Whether the voter may uphold it instead of dropping it. They may if it is their own backing
    /// that raises the question, and not the charter that they are asked to vote for.
    pub may_uphold: bool,
}

/// Plans a vote as if the voter dropped each motion that they have yet to name, and lists those.
pub(crate) fn plan_dropping_unnamed(
    mut voter: Voter,
    plan: impl Fn(&Voter) -> Result<Act, ActError>,
) -> Result<(Act, Vec<Unnamed>), ActError> {
    let mut unnamed = Vec::new();
    // The engine never asks about a motion that is dropped already, so each round makes progress.
    loop {
        let (motions, may_uphold) = match plan(&voter) {
            Err(ActError::UnnamedDrops(motions)) => (motions, false),
            Err(ActError::Undecided(motions)) => (motions, true),
            outcome => return Ok((outcome?, unnamed)),
        };
        unnamed.extend(motions.iter().map(|&motion| Unnamed { motion, may_uphold }));
        voter = voter.dropping(&motions)?;
    }
}

/// Finds one person's requests. Each method gives none if the engine would refuse it.
#[derive(Clone, Copy)]
pub(crate) struct Remedies<'a> {
    pub view: &'a View<'a>,
    pub me: Key,
}

impl Remedies<'_> {
    pub fn confirm(self, who: Key) -> Option<Intention> {
        let drop = self.drops_for(|voter| voter.confirm(who))?;
        Some(Intention::Confirm(Subject { who: who.to_string(), drop, uphold: Vec::new() }))
    }

    pub fn vote(self, motion: Op) -> Option<Intention> {
        let (graph, in_force) = (self.view.graph(), self.view.roster().charter());
        let followed = graph.ledger().follows(graph.entry_of(motion)?);
        let repair = followed.is_some() && followed != in_force;
        let drop = self.drops_for(|voter| match repair {
            true => voter.vote_for_repair(motion),
            false => voter.vote(motion),
        })?;
        let op = graph.id(motion).to_string();
        Some(Intention::Vote(Vote { op, repair, drop, uphold: Vec::new() }))
    }

    pub fn repair(self) -> Option<Intention> {
        let drop = self.drops_for(|voter| voter.repair())?;
        Some(Intention::Repair(Repair { drop, ..Repair::default() }))
    }

    pub fn supersede_lost_charter(self) -> Option<Intention> {
        let drop = self.drops_for(|voter| voter.supersede_lost_charter())?;
        Some(Intention::Repair(Repair { drop, ..Repair::default() }))
    }

    pub fn propose_again(
        self,
        Overtaken { trustees, quorum, .. }: &Overtaken,
    ) -> Option<Intention> {
        let quorum = Some(*quorum);
        let drop = self.drops_for(|voter| voter.propose(trustees, quorum))?;
        let trustees = trustees.iter().map(Key::to_string).collect();
        Some(Intention::Propose(Propose { trustees, quorum, drop, uphold: Vec::new() }))
    }

    /// Whether their latest vote is for the very charter that confirming the removal of `who` needs.
    pub fn has_confirmed(self, who: Key) -> bool {
        self.plan(|voter| voter.confirm(who)) == Err(ActError::AlreadyVoted)
    }

    /// Whether their latest vote is for this charter, or for one that says the same.
    pub fn has_voted_for(self, charter: Op) -> bool {
        self.plan(|voter| voter.vote(charter)) == Err(ActError::AlreadyVoted)
    }

    /// Whether a confirmation or a vote would do nothing but put a new charter in place of that vote.
    pub fn only_writes_a_charter(self, step: &Intention) -> bool {
        let act = match step {
            Intention::Confirm(Subject { who, .. }) => {
                who.parse().ok().map(|who| self.plan(|voter| voter.confirm(who)))
            }
            Intention::Vote(Vote { op, repair: false, .. }) => {
                let motion = op.parse().ok().and_then(|id| self.view.ledger().find(id));
                motion.map(|it| self.plan(|voter| voter.vote(self.view.graph().op_of(it))))
            }
            _ => None,
        };
        matches!(act, Some(Ok(act)) if matches!(act.deeds[..], [Deed::Charter { .. }]))
    }

    fn plan(self, plan: impl Fn(&Voter) -> Result<Act, ActError>) -> Result<Act, ActError> {
        plan_dropping_unnamed(self.view.voter(self.me), plan).map(|(act, _)| act)
    }

    fn drops_for(self, plan: impl Fn(&Voter) -> Result<Act, ActError>) -> Option<Vec<String>> {
        let (_, unnamed) = plan_dropping_unnamed(self.view.voter(self.me), plan).ok()?;
        Some(unnamed.iter().map(|it| self.view.graph().id(it.motion).to_string()).collect())
    }
}
