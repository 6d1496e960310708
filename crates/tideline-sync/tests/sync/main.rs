//! Replicas on a virtual clock, with disks in memory.

mod access;
mod budgets;
mod catch_up;
mod disks;
mod fair_share;
mod frames;
mod guests;
mod office;
mod spreading;
