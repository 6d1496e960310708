//! The bytes of a dossier's exhibits. The graph names each one, and its [blob](tideline_store::blobs)
//! is fetched when it is wanted, from any member who holds it, on a stream of its own, or from a [hub](hubs).

mod blob;
mod custody;
mod fetching;
mod freeing;
mod holders;
mod hubs;
mod intake;
mod keeping;
mod paces;
mod search;
mod serving;
mod state;
mod wire;

pub use blob::{ExhibitReader, Segments, blob_id};
pub use holders::Availability;
pub(crate) use hubs::run_errands;
pub use hubs::{AtHub, LockerError};
pub use intake::Intake;
pub(crate) use keeping::keep_exhibits;
pub(crate) use serving::Upload;
pub(crate) use state::Transfers;
