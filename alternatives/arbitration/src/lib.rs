//! Two other ways to arbitrate between admins, and a count of what a removed admin can still
//! change under them and under Tideline's rule. `journal/arbitration.md` has the results.

mod both_fall;
mod seniority;
pub mod tally;

use tideline_model::{
    graph::{Graph, Malformed},
    rule,
    scenario::{History, Outcome},
};

/// A way to arbitrate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// Admins who remove each other are all removed.
    BothFall,
    /// The senior stays, and nobody can overrule that.
    SeniorityAlone,
    /// The senior stays, unless someone more senior or a quorum of trustees says otherwise.
    Tideline,
}

impl Rule {
    /// The three rules that were compared.
    pub const ALL: [Rule; 3] = [Rule::BothFall, Rule::SeniorityAlone, Rule::Tideline];

    /// What this rule makes of a history.
    pub fn judge(self, history: &History) -> Result<Outcome, Malformed> {
        match self {
            Rule::BothFall => Ok(both_fall::judge(&Graph::new(history)?)),
            Rule::SeniorityAlone => seniority::judge(history),
            Rule::Tideline => Ok(rule::decide(&Graph::new(history)?).outcome()),
        }
    }
}
