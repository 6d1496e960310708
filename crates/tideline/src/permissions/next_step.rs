//! Whose step is next, as data, so that the editor can say it in one sentence.

use serde::{Deserialize, Serialize};
use tideline_core::{Ballot, Key, Obstacle, Op, Proposal};
use utoipa::ToSchema;

use super::{charters::Charter, finality::Finality, voice::Voice};
use crate::Person;

/// The next thing that must happen for a removal to be final, or a charter adopted.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NextStep {
    /// What must happen.
    pub kind: StepKind,
    /// Those who can do it.
    pub awaited: Vec<Person>,
    /// How many of them must.
    pub needed: u32,
    /// The trustees who have voted already.
    pub voted: Vec<Person>,
    /// The admins who are senior enough to make the votes needless, by confirming the removal.
    pub seniors: Vec<Person>,
    /// The charter that the votes are for, if one has been written.
    pub charter: Option<Charter>,
    /// All that as a clause for this peer's person: "Cat must vote too".
    pub words: String,
}

/// What a step asks of people.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum StepKind {
    /// Trustees must vote.
    Vote,
    /// Trustees who voted must sync, after which their peers say that they have seen the result.
    Sync,
    /// Trustees who did not vote must confirm that they have seen the result.
    Confirm,
    /// Earlier trustees must vote for a repair.
    Repair,
    /// Nothing can make the removal final here, so an admin should move to a new dossier.
    Move,
}

impl NextStep {
    /// The step for the gravest obstacle to a removal, if there is any.
    pub(crate) fn toward(voice: Voice, finality: &Finality) -> Option<Self> {
        let view = voice.view;
        let gravity = |obstacle: &&Obstacle| match obstacle {
            Obstacle::BeyondRepair { .. } => 4,
            Obstacle::NeedsRepair { .. } => 3,
            Obstacle::StillTrustee { .. } => 2,
            Obstacle::SeatCanRevoke { .. } => 1,
            Obstacle::AdoptionUnseen { .. } => 0,
        };
        let step = match finality.obstacles.iter().max_by_key(gravity)? {
            _ if finality.is_out_of_reach(view) => Self::of_people(voice, StepKind::Move, &[]),
            Obstacle::BeyondRepair { .. } => Self::of_people(voice, StepKind::Move, &[]),
            Obstacle::NeedsRepair { ballot, proposal, .. } => {
                Self { kind: StepKind::Repair, ..Self::of_ballot(voice, ballot, *proposal) }
            }
            Obstacle::StillTrustee { ballot, .. } => match &finality.proposal {
                Some(proposal) => Self::of_proposal(voice, proposal),
                None => Self::of_ballot(voice, ballot, None),
            },
            Obstacle::SeatCanRevoke { seniors, proposal, ballot } => {
                Self { seniors: voice.people(seniors), ..Self::of_ballot(voice, ballot, *proposal) }
            }
            Obstacle::AdoptionUnseen { charter, awaited } => {
                let voters = view.roster().voters(view.graph().entry_of(*charter)?);
                match Vec::from_iter(voters.filter(|voter| awaited.contains(voter))) {
                    voters if voters.is_empty() => {
                        Self::of_people(voice, StepKind::Confirm, awaited)
                    }
                    voters => Self::of_people(voice, StepKind::Sync, &voters),
                }
            }
        };
        Some(step.told(voice))
    }

    /// Whether it needs more votes than members have left to cast.
    pub(crate) fn lacks_voters(&self) -> bool {
        self.awaited.len() < self.needed as usize
    }

    fn told(self, voice: Voice) -> Self {
        Self { words: voice.step(&self), ..self }
    }

    /// The votes that a charter still needs.
    pub(crate) fn of_proposal(voice: Voice, proposal: &Proposal) -> Self {
        let kind = if proposal.is_repair { StepKind::Repair } else { StepKind::Vote };
        Self { kind, ..Self::of_ballot(voice, &proposal.ballot, Some(proposal.op)) }.told(voice)
    }

    fn of_ballot(voice: Voice, ballot: &Ballot, charter: Option<Op>) -> Self {
        let charter = charter.and_then(|op| voice.view.graph().entry_of(op));
        Self {
            needed: ballot.needed,
            voted: voice.people(&ballot.voted),
            charter: charter.map(|entry| Charter::of(voice, entry)),
            ..Self::of_people(voice, StepKind::Vote, &ballot.awaited)
        }
    }

    fn of_people(voice: Voice, kind: StepKind, awaited: &[Key]) -> Self {
        let (needed, awaited) = (awaited.len() as u32, voice.people(awaited));
        Self {
            kind,
            awaited,
            needed,
            voted: Vec::new(),
            seniors: Vec::new(),
            charter: None,
            words: String::new(),
        }
    }
}
