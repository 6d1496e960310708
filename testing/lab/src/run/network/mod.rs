//! Who can reach whom, who connects, and who attacks.

mod meeting;
mod siege;
pub(super) mod wiring;
