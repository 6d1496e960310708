//! The operations themselves: listing, explaining, carrying and verifying them.

pub mod bundle;
pub(crate) mod log;
pub(crate) mod transfer;
pub(crate) mod verify;
pub(crate) mod why;
