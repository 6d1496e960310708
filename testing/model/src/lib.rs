//! A second, deliberately naive implementation of the rule and the text.
//!
//! The engine decides incrementally, in ranges, over two logs an author. This crate does none of
//! that: it keeps every operation's past as an explicit set and works everything out afresh, so
//! that it can be checked by laying it beside `docs/RULE.md`. It shares no code with the engine
//! and does not depend on it. It is for tests and the lab, and is never shipped.
//!
//! - [`scenario`] is the written form of a history.
//! - [`graph`] refuses what is malformed, and defines past, seat, rank, keep and height.
//! - [`line`](mod@line) counts the votes: which charters are on the line, and what is carried.
//! - [`rule`] is the two sweeps and the roster.
//! - [`text`] is the tree of characters, and their formatting.
//! - [`random`] and [`attack`] make histories from a seed.
//!
//! ```
//! use tideline_model::{graph::Graph, random, rule};
//!
//! let history = random::history(7, 20);
//! let outcome = rule::decide(&Graph::new(&history)?).outcome();
//! assert!(outcome.members.keys().all(|name| !outcome.removed.contains_key(name)));
//! # Ok::<(), tideline_model::graph::Malformed>(())
//! ```

pub mod attack;
mod draft;
pub mod graph;
pub mod line;
pub mod random;
pub mod rule;
pub mod scenario;
pub mod text;
