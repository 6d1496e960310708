//! Benchmarks of real `tideline up` processes, each confined to two cores.

pub mod catch_up;
pub mod desk;
mod difference;
pub mod exhibit;
pub mod exhibits_at_hub;
pub mod first_copy;
mod floor;
pub mod get_online;
pub mod import;
mod internet;
mod laptops;
pub mod mailbox;
pub mod mixture;
pub mod people;
pub mod quiet;
mod race;
pub mod removal;
pub mod shelf;
pub mod siege;
pub mod start;
pub mod thin_line;
pub mod views;
pub mod whole_laptop;
