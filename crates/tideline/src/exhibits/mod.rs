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
pub(crate) mod folders;
mod hubs;
pub(crate) mod listing;
mod lookup;
pub(crate) mod spare_keys;
pub(crate) mod tree;

pub use self::{
    attaching::{Attached, Naming, attach},
    backup::{ExhibitsRead, check_bundled_exhibits, read_bundled_exhibits, write_bundled_exhibits},
    changes::{ExhibitChange, change_exhibit},
    contents::{
        ByteRange, Fetched, FetchedMany, Selection, exhibit_content, fetch_exhibit, fetch_exhibits,
    },
    excluded::ExcludedExhibit,
    folders::{AttachedMany, Heading, LeftOut, attach_many},
    hubs::{HubCopy, Leaving, leave_exhibits, leaving},
    listing::{Asking, Exhibit, Exhibits, exhibits},
    tree::{Branch, Branching, ExhibitFolder, Tally, exhibit_tree},
};
pub(crate) use lookup::Meant;
