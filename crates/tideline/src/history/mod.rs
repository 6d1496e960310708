//! The operations themselves: listing, explaining, carrying and verifying them.

pub mod bundle;
mod evidence;
pub(crate) mod log;
pub(crate) mod transfer;
pub(crate) mod verify;
pub(crate) mod why;

pub use self::{
    log::{LogLine, log},
    transfer::{
        Await, Awaited, BundleRead, Names, Tips, await_operations, missing, read_bundle, tips,
        write_bundle,
    },
    verify::{
        Contribution, HeldVersion, LackedRevocation, ListedExhibit, Omissions, Verified,
        verify_bundle, verify_dossier,
    },
    why::{Explanation, Ground, why},
};
