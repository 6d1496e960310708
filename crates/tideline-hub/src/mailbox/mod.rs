//! The mailbox half of a hub. It stores parcels that it cannot open, and knows no roster: a parcel
//! is shown to the keys that its poster wrapped it for.

mod alarms;
mod ballast;
mod clerks;
mod expiry;
mod last_lost;
mod line;
mod listing;
mod losses;
mod part;
mod posting;
mod reader;
mod service;
mod shares;
mod shelter;
mod slips;
mod slots;
mod soundness;
mod store;
mod turns;

pub(crate) use clerks::{Clerks, unix_seconds};
pub(crate) use service::Service;
pub use shares::Caller;
pub use store::{Store, StoreError};
