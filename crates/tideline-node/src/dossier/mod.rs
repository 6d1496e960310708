//! One dossier on this peer: its thread and its log while it is open, and its summary while not.

mod addendum;
mod awaited;
mod checking;
pub(crate) mod damage;
pub(crate) mod delivery;
pub(crate) mod disk;
mod footing;
pub(crate) mod former_hubs;
mod known_hubs;
pub(crate) mod lack;
pub(crate) mod lease;
mod ledger_facts;
pub(crate) mod left_behind;
pub(crate) mod mailboxes;
mod notice_mark;
mod notices;
pub(crate) mod open;
pub(crate) mod origin;
mod room;
pub(crate) mod sending;
pub(crate) mod set_aside;
mod short_backup;
mod showings;
pub(crate) mod summary;
mod tie;
pub(crate) mod worker;
