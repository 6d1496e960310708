//! A script's checks: how long the peers took, and whether they then show what they must.

mod awareness;
pub(super) mod checks;
pub(super) mod clock;
pub(super) mod examine;
pub(super) mod honesty;
