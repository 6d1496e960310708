//! The attacks of `docs/DEFECTS.md`, made over QUIC on running peers.
//!
//! Only the promised ten seconds are timed. These tests check what a peer takes, keeps, tells and holds in memory. How
//! its processor time grows with the same shapes of history is for `testing/cost-fuzzer` to check.

mod cost;
mod delays;
mod former_admins;
mod intruder;
mod lost_notices;
mod lost_work;
mod secrets;
