//! The instruments with which Tideline is tested and measured. None of this is shipped.
//!
//! Each subcommand of `tideline-lab` is one module, with its `Arguments` and a `run`. They print
//! JSON lines on standard output, through [`output`], and progress on standard error.

pub mod attack;
pub mod bench;
mod caches;
pub mod demo;
pub mod fleet;
pub mod histories;
pub mod hostile_client;
mod hostile_hub;
pub mod intruder;
pub mod judge;
pub mod output;
pub mod report;
pub mod run;
pub mod script;
pub mod sim;
pub mod trace;
pub mod world;
