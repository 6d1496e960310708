//! Has a SAT solver check the rule's guarantee on every history up to a size.
//!
//! The operations of a history are unknowns, the rule is a circuit over them, and the solver is
//! asked for a history in which what finally removed people sign changes anything. When it finds
//! one, the naive model must confirm it. When it finds none, there is none of that size.
//! `docs/RULE.md` states the property and its exceptions in words.
//!
//! | Module | Is |
//! |---|---|
//! | `circuit` | Gates, and the solver |
//! | `history`, `order` | The unknowns, and what makes them well formed |
//! | `line`, `sweeps`, `removal` | The rule |
//! | `hypothesis`, `question` | The guarantee |
//! | `lemmas` | The argument for it, which the solver checks step by step |
//! | `solution`, `breach` | From a solution back to a history |
//! | `validation` | Tests that the circuit is the rule, on the vectors and on random histories |
//!
//! ```
//! use tideline_rule_check::{Finality, Others, Question, Size};
//!
//! let question = Question::new(Size { operations: 7, people: 3 }, Others::Honest);
//! assert!(question.answer()?.is_none());
//! assert!(Question { finality: Finality::Version1, ..question }.answer()?.is_some());
//! # Ok::<(), anyhow::Error>(())
//! ```

mod breach;
mod circuit;
mod history;
mod hypothesis;
mod lemmas;
mod line;
mod order;
mod question;
mod removal;
mod solution;
mod sweeps;
#[cfg(test)]
mod validation;

pub use breach::Breach;
pub use history::Size;
pub use hypothesis::{Exception, Others};
pub use question::Question;
pub use removal::Finality;
