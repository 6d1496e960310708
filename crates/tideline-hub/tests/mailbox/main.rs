//! Real replicas visiting a hub's real store, with no network and on a clock of their own.

mod hostile;
mod keeping;
mod office;
mod secrecy;
mod stories;
