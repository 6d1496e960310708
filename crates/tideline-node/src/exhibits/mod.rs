//! The bytes of a dossier's exhibits. The graph names each one, and its [blob](tideline_store::blobs)
//! is fetched when it is wanted, from any member who holds it, on a stream of its own.

mod blob;
mod custody;
mod fetching;
mod freeing;
mod holders;
mod intake;
mod keeping;
mod paces;
mod search;
mod serving;
mod state;
mod wire;

pub use blob::{ExhibitReader, Segments, blob_id};
pub use holders::Availability;
pub use intake::Intake;
pub(crate) use keeping::keep_exhibits;
pub(crate) use serving::Upload;
pub(crate) use state::Transfers;
