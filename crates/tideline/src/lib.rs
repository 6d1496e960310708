//! Tideline as a library: documents that a group edits with no server, and from which anyone can be
//! removed in mid-edit.
//!
//! A [`Peer`] runs on one home, and gives a [`Dossier`] for each that the home holds. They cover the
//! common work, with typed ids and [an error for each operation](errors). The modules have every other
//! request that the editor and the command line make, each as a function of [`Peer::service`].
//!
//! This is `cargo run -p tideline --example removal`:
//!
//! ```no_run
#![doc = include_str!("../examples/removal.rs")]
//! ```

mod facade;

pub mod backup;
mod card_text;
mod caveats;
pub mod content;
pub mod damage;
mod deposits;
pub mod dossiers;
// Only the editor in `web/` may rely on it.
#[doc(hidden)]
pub mod editor;
pub mod exhibits;
mod fingerprint;
mod guessing;
pub mod history;
pub mod hubs;
mod kept;
pub mod keychain;
mod lookup;
pub mod moving;
pub mod network;
pub mod news;
mod notes;
mod other_programs;
pub mod people;
pub mod permissions;
pub mod places;
pub mod pool;
mod problem;
mod queues;
pub mod reachability;
mod recovery_phrase;
pub mod sealing;
pub mod search;
mod service;
mod sharing;
pub mod status;
mod taken_names;
mod terms;
mod timeline;
mod unheard;
pub mod vouching;

pub use facade::{
    Changes, Dossier, DossierId, Key, OperationId, Peer, PeerAddress, Ticket, Update, errors,
};
pub use notes::keep_notes;
pub use other_programs::OtherProgram;
pub use problem::{Kind, Problem};
pub use service::{Service, Signed, Viewed, random_bytes, spell};
pub use sharing::Limit;
pub use terms::{
    NameWarning, Person, Removal, Role, Standing, count, excerpt, list, steers_direction,
};
pub use timeline::Position;

use content::{Collisions, Decoded, Document, Unfinished};
use damage::Damage;
use dossiers::{Created, Summary};
use history::{Ground, bundle};
use hubs::ChangeHubs;
use moving::Moved;
use permissions::{Alert, Concern, Consequences, Intention, Revoke, Risks, Subject, Work};
use reachability::{HubStatus, Isolation};
use status::Partner;
