//! Starts real `tideline` processes and drives them. None of this is shipped.
//!
//! | Type | What it is for |
//! |---|---|
//! | [`Sandbox`] | A folder for homes, and the promise that no process outlives it |
//! | [`Process`] | One running peer |
//! | [`HubProcess`] | One running hub |
//! | [`Api`], [`remote::Remote`] | That peer's local API, as JSON or as typed calls |
//! | [`Laptop`] | One person's home, driven through the command line alone |

mod api;
mod fate;
mod hub;
mod laptop;
pub mod process;
pub mod remote;
mod sandbox;

pub use api::{Api, Refused};
pub use hub::HubProcess;
pub use laptop::Laptop;
pub use process::{Memory, Process, size_of_files};
pub use sandbox::Sandbox;

/// The name of the one document in a dossier that a script makes.
pub const DOCUMENT: &str = "notes";
