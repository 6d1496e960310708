//! The answers of Linux, macOS and the BSDs.

pub mod file;
pub mod folder;
pub mod identity;
pub mod private;
pub mod process;
pub mod sqlite;
