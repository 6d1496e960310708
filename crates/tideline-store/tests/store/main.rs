//! The store, tested through its public interface on real files and with real processes.
#![allow(clippy::unwrap_used, reason = "a test's helpers may panic as the test may")]

mod acknowledged;
#[cfg(target_os = "linux")]
mod anchor;
mod blobs;
mod copies;
#[cfg(target_os = "linux")]
mod crashes;
mod damage;
mod disk_keys;
#[cfg(unix)]
mod displaced;
#[cfg(unix)]
mod failing_disk;
mod fixture;
#[cfg(target_os = "linux")]
mod full_disk;
mod home;
mod keys;
mod log;
mod ownership;
mod sealing;
