//! The answers of Windows 10 and later.
#![allow(unsafe_code, reason = "Windows is reached through Microsoft's own raw bindings")]

mod calls;
pub mod confinement;
pub mod file;
pub mod folder;
pub(crate) mod identity;
mod latch;
pub mod login;
pub mod priority;
pub mod private;
pub mod process;
pub mod signals;
pub mod socket_owner;
pub(crate) mod sqlite;
mod user;

/// Windows' allocator gives large blocks back by itself.
pub mod memory {
    /// Does nothing.
    pub fn tune() {}

    /// Does nothing.
    pub fn make_room(_bytes: usize) {}

    /// Does nothing.
    pub fn release() {}
}
