//! The mailbox half of a hub. It stores parcels that it cannot open, and knows no roster: a parcel
//! is shown to the keys that its poster wrapped it for.

mod listing;
mod posting;
mod service;
mod slots;
mod store;

pub(crate) use service::Service;
pub use store::{Store, StoreError};
