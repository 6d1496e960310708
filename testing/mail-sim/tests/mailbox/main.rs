//! Real replicas visiting a hub's real store, with no network and on a clock of their own.

mod alarms;
mod hostile;
mod keeping;
mod secrecy;
mod stories;
