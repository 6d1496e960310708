//! Permission operations that travel ahead of their content.
//!
//! A [`Notice`] is one of them. The [`Outlook`] holds those that have come and are not yet applied,
//! and [`Permissions`] is the ledger as they leave it. A [`Briefing`] tracks what one peer has been
//! told.

mod briefing;
mod outlook;
mod permissions;
mod signed;
mod vouching;

pub(crate) use briefing::Briefing;
pub(crate) use outlook::Outlook;
pub(crate) use permissions::Permissions;
pub use signed::Notice;
