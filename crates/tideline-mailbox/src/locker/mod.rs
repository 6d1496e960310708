//! Exhibits at a hub. Each dossier has a **locker** there, apart from its mailbox, with **drawers** in it.
//!
//! A drawer is one poster's, and has one key for as long as she knows of no further removal. Each who may open it
//! has a **permit**, which holds that key wrapped for them. An **upload** is one exhibit's segments, sealed again under
//! the drawer's key, since the removed know the key of every older file. `docs/LOCKERS.md` has the rules.

mod drawer;
mod wire;

pub use drawer::{DrawerKey, reserved_bytes};
pub use wire::{
    Drawer, DrawerNumber, Held, LockerId, OPENING, Offer, Opening, Refusal, Reply, Request, Run,
    Tag, Tending, Upload,
};
