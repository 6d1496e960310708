//! Who can reach whom, who connects, and who attacks.

pub mod campaign;
mod mail;
mod meeting;
mod siege;
pub(super) mod wiring;
