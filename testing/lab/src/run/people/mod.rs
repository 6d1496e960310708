//! What people do: acts, marks that checks look for, and typing in the background.

mod acts;
mod marks;
pub(super) mod token;
mod traffic;
pub(super) mod typists;
