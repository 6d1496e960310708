//! The attacks of `docs/DEFECTS.md`, made over QUIC on running peers.
//!
//! These tests check what a peer takes, keeps, tells and holds in memory, and time only the promised
//! ten seconds. The tests of `tideline-sync` hold the same attacks to their deadlines on a virtual
//! clock, and `testing/cost-fuzzer` checks how processor time grows with the same shapes of history.

mod cost;
mod delays;
mod floods;
mod former_admins;
mod intruder;
mod kept_notices;
mod lost_notices;
mod lost_work;
mod repeated_removals;
mod secrets;
