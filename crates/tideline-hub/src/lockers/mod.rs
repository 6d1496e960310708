//! The [lockers](tideline_mailbox::locker), where exhibits wait. They have a file, a quota and connections of their own,
//! so no file can push out a parcel or stand in its way.

mod files;
mod permits;
mod room;
mod service;
mod store;
#[cfg(test)]
mod tests;
mod wants;

pub(crate) use service::Lockers;
