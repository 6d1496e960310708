//! The answers of Linux, macOS and the BSDs.

pub mod file;
pub mod folder;
pub mod identity;
mod lsof;
pub mod memory;
pub mod private;
pub mod process;
pub mod signals;
pub mod socket_owner;
pub mod sqlite;
