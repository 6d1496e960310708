//! Where the engine meets its model. For tests and the lab, and never shipped.
//!
//! | Module | Its one idea |
//! |---|---|
//! | [`enact`] | A history in the scenario form, as real signed operations |
//! | [`delivery`] | Those operations in any order and batching |
//! | [`judge`] | The two together: what the engine makes of a history |
//! | [`trace`] | A recorded editing session, as signed operations |
//! | [`oracle`] | What the naive model says that a replica should show |
//! | [`observation`] | All that a user can observe of a replica |
//! | [`paths`] | That must be the same, however a replica came by its operations |
//! | [`office`] | Random sessions among people who use the engine as the program does |
//! | [`handwritten`] | Packs as an attacker would write them |
//! | [`hostile`] | What must hold whatever bytes a replica is sent |
//!
//! The property tests are in `tests/`. `SEEDS=100 cargo test --release -p tideline-core-tests` runs them
//! with a hundred times as many seeds, and `make mutants` shows that they can fail.

pub mod delivery;
pub mod enact;
pub mod handwritten;
pub mod hostile;
pub mod judge;
pub mod observation;
pub mod office;
pub mod oracle;
pub mod paths;
pub mod trace;

use std::sync::atomic::{AtomicU64, Ordering};

use tideline_core::Signer;

/// The signer who goes by `name`. Anyone can work out the secret.
pub fn signer_named(name: &str) -> Signer {
    Signer::from_seed(secret_named(name))
}

/// The same person as the program signs for them, so that each new act is a new operation. Its entropy
/// is a count that its clones share, and so is the same in every run.
pub fn salting_signer_named(name: &str) -> Signer {
    let draws = AtomicU64::new(0);
    signer_named(name)
        .with_entropy(move || u128::from(draws.fetch_add(1, Ordering::Relaxed)).to_le_bytes())
}

/// The secret of [that signer](signer_named).
pub fn secret_named(name: &str) -> [u8; 32] {
    blake3::derive_key("tideline check: a person", name.as_bytes())
}
