//! Benchmarks of real `tideline up` processes, each confined to two cores.

pub mod catch_up;
mod difference;
pub mod first_copy;
mod floor;
mod pair;
mod race;
pub mod shelf;
pub mod start;
