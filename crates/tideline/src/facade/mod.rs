//! The common work, with typed ids and errors, on top of the requests in the other modules.

mod dossier;
pub mod errors;
mod ids;
mod peer;

pub use dossier::{Changes, Dossier};
pub use ids::{DossierId, OperationId, PeerAddress, Ticket};
pub use peer::Peer;
pub use tideline_core::{Key, Update};
