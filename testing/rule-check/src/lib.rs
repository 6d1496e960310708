//! Has a SAT solver check the rule's guarantee on every history up to a size.
//!
//! The operations of a history are unknowns, the rule is a circuit over them, and the solver is
//! asked for a history in which a firm removal is undone, or in which what finally removed people
//! sign changes anything. When it finds one, the naive model must confirm it. When it finds none,
//! there is none of that size. `docs/RULE.md` states the claims and their exceptions in words.
//!
//! | Module | Is |
//! |---|---|
//! | `circuit` | Gates, and the solver |
//! | `history`, `order` | The unknowns, and what makes them well formed |
//! | `line`, `sweeps`, `removal` | The rule |
//! | `assumption`, `attack`, `sequel`, `voting` | What the guarantee assumes |
//! | `question` | What it claims |
//! | `lemmas` | The argument for it, which the solver checks step by step |
//! | `solution`, `breach` | From a solution back to a history |
//! | `validation` | Tests that the circuit is the rule, on the vectors and on random histories |
//!
//! ```
//! use tideline_rule_check::{Assumption, Claim, Question, Size};
//!
//! let question = Question::new(Claim::Lasting, Size { operations: 5, people: 3 });
//! assert!(question.answer()?.is_none());
//! assert!(Question { left_out: Some(Assumption::Scrutiny), ..question }.answer()?.is_some());
//! # Ok::<(), anyhow::Error>(())
//! ```

mod assumption;
mod attack;
mod breach;
mod circuit;
mod history;
mod lemmas;
mod line;
mod order;
mod question;
mod removal;
mod sequel;
mod solution;
mod sweeps;
#[cfg(test)]
mod validation;
mod voting;

pub use assumption::Assumption;
pub use breach::Breach;
pub use history::Size;
pub use question::{Claim, Question};
pub use removal::Finality;
