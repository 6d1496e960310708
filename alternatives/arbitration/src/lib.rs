//! Three other ways to arbitrate between admins, and a count of what a removed admin can still
//! change under them and under Tideline's rule. `journal/arbitration.md` has the results.

mod both_fall;
mod fixed_trustees;
mod ignoring;
pub mod tally;

use ignoring::judge_ignoring;
use tideline_model::{
    graph::{Graph, Malformed},
    rule,
    scenario::{Act, History, Outcome},
};

/// A way to arbitrate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// Admins who remove each other are all removed.
    BothFall,
    /// The senior stays, and nobody can overrule that. It is Tideline's two sweeps with no votes,
    /// which is the strongest form of the idea that we know.
    SeniorityAlone,
    /// Version 1 of Tideline's rule, in which trustees cannot be replaced and votes never lapse.
    FixedTrustees,
    /// The senior stays, unless someone more senior or a quorum of trustees says otherwise.
    Tideline,
}

impl Rule {
    /// The rules that were compared.
    pub const ALL: [Rule; 4] =
        [Rule::BothFall, Rule::SeniorityAlone, Rule::FixedTrustees, Rule::Tideline];

    /// What this rule makes of a history.
    pub fn judge(self, history: &History) -> Result<Outcome, Malformed> {
        let is_voting = |act: &Act| matches!(act, Act::Endorse { .. } | Act::Charter(_));
        let sweep = |graph: &Graph| rule::decide(graph).outcome();
        match self {
            Rule::BothFall => judge_ignoring(history, is_voting, both_fall::judge),
            Rule::SeniorityAlone => judge_ignoring(history, is_voting, sweep),
            Rule::FixedTrustees => fixed_trustees::judge(history),
            Rule::Tideline => Ok(sweep(&Graph::new(history)?)),
        }
    }
}
