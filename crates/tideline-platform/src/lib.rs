//! What Tideline asks of an operating system, where systems differ. Another system gets a folder
//! beside `unix`, with the same modules and the same promises.
//!
//! | Module | Answers |
//! |---|---|
//! | [`folder`] | How is the very folder that was opened reached again, and made durable? |
//! | [`identity`] | Is this the same file, and when did it come here? |
//! | [`private`] | How is a file kept from other users, and whose is it? |
//! | [`mod@file`] | Reading at an offset, locks, and files with no name |
//! | [`sqlite`] | How is SQLite kept to the path that it is given? |
//! | [`process`] | Limits, pipes and starting again |
//! | [`signals`] | How is a program asked to stop? |
//! | [`socket_owner`] | Whose is a connection on loopback? |
//! | [`memory`] | How is freed memory given back? |

#[cfg(unix)]
mod unix;

#[cfg(unix)]
pub use unix::{file, folder, identity, memory, private, process, signals, socket_owner, sqlite};
