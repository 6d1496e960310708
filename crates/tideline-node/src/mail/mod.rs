//! Visiting the mailboxes of a dossier's hubs. `tideline-mailbox` decides what is said, and this
//! decides when, and carries it.

mod backlog;
mod claim;
mod client;
mod deferring;
mod gate;
mod hearing;
mod pace;
mod route;
mod schedule;
mod silence;
mod visiting;
mod word;

pub use client::MailError;
pub(crate) use gate::Clearance;
pub use route::LastVisit;
pub(crate) use route::{Mail, has_listed};
pub(crate) use schedule::keep_routes;
