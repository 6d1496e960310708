//! The real replicas and their attackers, on a simulated clock, network and disk. Never shipped.
//!
//! | Module | Its one idea |
//! |---|---|
//! | [`disk`] | Blocks in memory, which can fill up and be damaged |
//! | [`laptop`] | An honest person's replica, which can crash and be restored |
//! | [`fleet`] | Both kinds of peer, joined by streams, on a virtual clock |
//! | [`meddling`] | Members who are slow, silent or chatty with some kind of message |
//! | [`story`] | A fleet's random day, replayable from a seed, checked against every promise |
//! | [`frames`] | What must hold whatever frames a replica is sent |
//! | [`worlds`] | A removed admin who tries to learn what was written after his removal |

pub mod disk;
pub mod fleet;
pub mod frames;
pub mod laptop;
pub mod meddling;
mod pipe;
pub mod set_aside;
pub mod story;
pub mod worlds;

pub use pipe::Link;
