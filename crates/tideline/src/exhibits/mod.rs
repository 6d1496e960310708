//! Exhibits: files of any kind, attached to a dossier. Every member lists them, and holds the bytes
//! only of those that they have attached or fetched.
//!
//! Wherever a request names an exhibit, that is its id or its exact name.

pub(crate) mod attaching;
pub(crate) mod backup;
pub(crate) mod changes;
pub(crate) mod contents;
pub(crate) mod damage;
pub(crate) mod excluded;
pub(crate) mod listing;
mod lookup;
pub(crate) mod spare_keys;

pub use self::{
    attaching::{Attached, Naming, attach},
    backup::{ExhibitsRead, check_bundled_exhibits, read_bundled_exhibits, write_bundled_exhibits},
    changes::{ExhibitChange, change_exhibit},
    contents::{Fetched, exhibit_content, fetch_exhibit},
    excluded::ExcludedExhibit,
    listing::{Asking, Exhibit, Exhibits, exhibits},
};
