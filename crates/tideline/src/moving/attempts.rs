//! The dossiers that a move has begun to make, so that one which is interrupted can be run again.
//!
//! A move writes the new dossier whole, and then a pointer in the old one, and a crash can come between
//! the two. Each attempt is therefore recorded before its dossier is written. The next one signs the
//! pointer that is missing, if the people are the same and the mover has signed nothing since.

use serde::{Deserialize, Serialize};
use tideline_core::OpId;
use tideline_store::{Records, record};

use super::cut::CopiedCut;
use crate::Problem;

/// One attempt at a move. An earlier version recorded only its dossier.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Attempt {
    pub dossier: [u8; 32],
    /// How many operations that dossier began with.
    #[serde(default)]
    pub operations: u32,
    /// Stands for the people who came along.
    #[serde(default)]
    pub outline: String,
    #[serde(default)]
    pub cut: CopiedCut,
}

impl Attempt {
    pub fn id(&self) -> OpId {
        OpId(self.dossier)
    }
}

/// The attempts that are on record, the latest last.
pub(super) fn read(records: &Records) -> Result<Vec<Attempt>, Problem> {
    let recorded = records.get(record::MOVE)?.and_then(|bytes| serde_json::from_slice(&bytes).ok());
    Ok(recorded.unwrap_or_default())
}

pub(super) fn write(records: &Records, attempts: &[Attempt]) -> Result<(), Problem> {
    let bytes = serde_json::to_vec(attempts).map_err(Problem::unexpected)?;
    Ok(records.put(record::MOVE, &bytes)?)
}

/// Forgets the attempts, once the old dossier points at the last.
pub(super) fn finish(records: &Records) -> Result<(), Problem> {
    Ok(records.remove(record::MOVE)?)
}
