//! The answers of Linux, macOS and the BSDs.

pub mod confinement;
pub mod file;
pub mod folder;
pub(crate) mod identity;
#[cfg_attr(target_os = "macos", path = "macos/login.rs")]
pub mod login;
mod login_file;
mod lsof;
#[cfg(target_os = "macos")]
mod macos;
pub mod memory;
pub mod priority;
pub mod private;
pub mod process;
pub mod signals;
pub mod socket_owner;
pub(crate) mod sqlite;
