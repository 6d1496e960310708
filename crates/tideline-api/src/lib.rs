//! What a person can ask of their peer, and the local HTTP API that serves it.
//!
//! Each module is one subject: its requests and replies as types, and the handlers that carry them
//! out on a [`Peer`](tideline_node::Peer). Every failure is a [`Problem`], with a cause and a hint.
//! The same [`router`] answers the editor, other programs and the command line, which calls it in
//! its own process when no peer is running. A [`Server`] puts it on loopback, behind a token.
//!
//! Wherever a path has `{dossier}`, that is an id, a unique start of one, or a name. The API
//! describes itself at `/openapi.json`.

mod acts;
mod alerts;
pub mod bundle;
mod changes;
mod consequences;
mod dismissal;
mod documents;
mod dossiers;
mod editor;
mod excluded;
mod guard;
mod log;
mod lookup;
mod metrics;
mod network;
mod people;
mod problem;
mod server;
mod service;
mod status;
mod terms;
mod transfer;
mod verify;
mod why;

pub use acts::{Grant, Granted, Intention, Revoke, Revoked, Subject};
pub use alerts::{Alert, Concern};
pub use consequences::{Change, Consequences, LastSeen, Work};
pub use dismissal::{Dismissal, Prospect};
pub use documents::{Character, Document, Edit, Import, Imported};
pub use dossiers::{Created, Identity, NewDossier, Summary};
pub use excluded::{Excluded, Passage, Restore, Restored};
pub use guard::Access;
pub use network::{Contact, Contacts, Invitation, Progress, Refreshed, SyncWith, Synced};
pub use people::{Members, Naming, People, Profile};
pub use problem::{Kind, Problem};
pub use server::{Server, router};
pub use service::{Service, Signed, spell};
pub use status::{Partner, Status, SyncState};
pub use terms::{Person, Removal, Role, Standing, count, excerpt};
pub use transfer::BundleRead;
pub use verify::{Contribution, Verified};
pub use why::{Explanation, Ground};

/// What a handler returns.
type Answer<T> = Result<axum::Json<T>, Problem>;
