//! The bytes of a dossier's exhibits. The graph names each one, and its [blob](tideline_store::blobs)
//! is fetched when it is wanted, from any member who holds it, on a stream of its own.

mod blob;
mod fetching;
mod holders;
mod keeping;
mod search;
mod serving;
mod state;
mod wire;

pub use blob::ExhibitReader;
pub use holders::Availability;
pub(crate) use keeping::keep_exhibits;
pub(crate) use serving::Upload;
pub(crate) use state::Transfers;
