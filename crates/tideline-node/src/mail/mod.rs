//! Visiting the mailboxes of a dossier's hubs. `tideline-mailbox` decides what is said, and this
//! decides when, and carries it.

mod claim;
mod client;
mod gate;
mod hearing;
mod route;
mod schedule;
mod silence;
mod visiting;

pub use client::MailError;
pub(crate) use gate::Clearance;
pub use route::LastVisit;
pub(crate) use route::Mail;
pub(crate) use schedule::keep_routes;
