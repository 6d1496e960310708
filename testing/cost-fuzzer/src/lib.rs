//! Searches for the histories that cost a peer most for each byte that an attacker sends.
//!
//! A [`Program`] says who the attacker is and what they sign, in shapes that repeat and nest. It is
//! run at two scales, and each history is put through every stage of a real peer: staging,
//! deciding, loading, serving, saving, and each route of the API. A stage whose cost grows faster
//! than the history is a defect, however small the cost still is.
//!
//! | Module | Its one idea |
//! |---|---|
//! | `program`, `mutation` | What an attacker may do, and how programs are varied |
//! | `history`, `attack` | From a program to signed packs |
//! | `allocator`, `meter` | What work costs |
//! | `engine`, `victim`, `client`, `routes` | The stages |
//! | `saves` | Saves timed by the clock, at full size |
//! | `trial`, `search` | Growth between two scales, and selection by it |
//! | `corpus` | The programs that once found something |

pub mod allocator;
mod attack;
mod client;
pub mod corpus;
mod engine;
mod history;
mod meter;
mod mutation;
mod program;
mod routes;
mod saves;
mod search;
mod trial;
mod victim;

pub use meter::Cost;
pub use program::Program;
pub use saves::SaveTimes;
pub use search::Search;
pub use trial::{Finding, Reach, Trial};
