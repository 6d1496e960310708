//! The decisions that a new charter can let go, and refusing a plain yes that would settle one.

use serde::{Deserialize, Serialize};
use tideline_core::{Op, View};
use utoipa::ToSchema;

use super::{charters::motion_in_words, plan::Plan};
use crate::{Kind, Problem, list};

/// How many of the motions that a charter upholds are offered for dropping.
const LISTED: usize = 10;

/// A grant or revocation that a charter can drop by name.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Droppable {
    /// Its id, to be given in `drop` or `uphold`.
    pub op: String,
    /// What it is, as a noun: "the removal of Ann".
    pub words: String,
    /// Whether the act is refused until it is named. The preview is then of the act that drops it.
    pub must_name: bool,
    /// Whether it may be named in `uphold` instead.
    pub may_uphold: bool,
}

impl Droppable {
    /// The motions that a plan must name, and then the first few that its charter upholds.
    pub(crate) fn all_of(plan: &Plan) -> Vec<Self> {
        let (view, after) = (plan.before.now(), plan.after.graph());
        let unnamed = plan.unnamed.iter().map(|it| Self::of(&view, it.motion, true, it.may_uphold));
        let upheld = plan.charter().into_iter().flat_map(|charter| after.ledger().upholds(charter));
        let upheld = upheld.map(|&entry| after.op_of(entry)).filter(|&op| op < view.graph().end());
        let optional = upheld.take(LISTED).map(|motion| Self::of(&view, motion, false, true));
        unnamed.chain(optional).flatten().collect()
    }

    fn of(view: &View, motion: Op, must_name: bool, may_uphold: bool) -> Option<Self> {
        let words = motion_in_words(view, view.graph().entry_of(motion)?);
        Some(Self { op: view.graph().id(motion).to_string(), words, must_name, may_uphold })
    }

    /// Why an act with these motions cannot be signed as it was asked, if it cannot.
    pub fn refusal(motions: &[Self]) -> Option<Problem> {
        let first = motions.iter().find(|it| it.must_name)?;
        let alike = motions.iter().filter(|it| it.must_name && it.may_uphold == first.may_uphold);
        let words = list(&Vec::from_iter(alike.clone().map(|it| &it.words)), "and");
        let flags = |flag| {
            Vec::from_iter(alike.clone().map(|it| format!("--{flag} {:.12}", it.op))).join(" ")
        };
        Some(match first.may_uphold {
            true => Kind::Conflict.because(
                format!("you once voted for {words}, and must say whether you still want that"),
                format!(
                    "add `{}` to let it go, or `{}` to have it",
                    flags("drop"),
                    flags("uphold")
                ),
            ),
            false => Kind::Conflict.because(
                format!("this vote would withdraw the trustees' backing for {words}"),
                format!("if you mean that, add `{}`", flags("drop")),
            ),
        })
    }
}
