//! What Tideline asks of an operating system, where systems differ. The folders `unix` and `windows`
//! have the same modules, which keep the same promises. `docs/SYSTEMS.md` sets their answers side by side.
//!
//! | Module | Answers |
//! |---|---|
//! | [`folder`] | How is the very folder that was opened reached again, and made durable? |
//! | [`identity`] | Is this the same file, and when did it come here? |
//! | [`private`] | How is a file kept from other users, and whose is it? |
//! | [`mod@file`] | Reading at an offset, locks, and files with no name |
//! | [`names`] | Which names can a file have? |
//! | [`sqlite`] | How is SQLite kept to the path that it is given? |
//! | [`process`] | Limits, pipes and starting again |
//! | [`login`] | How is a program started when its user logs in? |
//! | [`signals`] | How is a program asked to stop? |
//! | [`socket_owner`] | Whose is a connection on loopback? |
//! | [`confinement`] | How is a process kept to computing, within limits? |
//! | [`priority`] | How does a thread give way to the others, and how long does it wait for them? |
//! | [`memory`] | How is freed memory given back? |

pub mod identity;
pub mod names;
pub mod sqlite;
#[cfg_attr(unix, path = "unix/mod.rs")]
#[cfg_attr(windows, path = "windows/mod.rs")]
mod system;

pub use system::{
    confinement, file, folder, login, memory, priority, private, process, signals, socket_owner,
};
