//! Real peers: their homes, processes and faults, and keeping them in step with the world.

pub(super) mod homes;
mod lifecycle;
pub(super) mod machine;
pub(super) mod scales;
pub(super) mod scatter;
mod sharing;
