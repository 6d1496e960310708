//! Replicas on a virtual clock, with disks in memory.

mod access;
mod catch_up;
mod disks;
mod office;
