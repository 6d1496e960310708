//! The dossiers that a move has begun to make, so that one which is interrupted can be run again.
//!
//! A move writes to two logs, and a crash can come between them. Each attempt is therefore recorded
//! before its dossier is founded. The next attempt finishes that same dossier if it would copy the same
//! things. Otherwise it makes another, and points the outdated one there.

use serde::{Deserialize, Serialize};
use tideline_core::{Founding, OpId, Refusal};
use tideline_store::{Durability, Records};

use super::company::Company;
use crate::{Problem, service::random_bytes};

/// The record, beside the old dossier's log. It exists only while a move is unfinished.
const RECORD: &str = "move";

#[derive(Serialize, Deserialize)]
struct Attempt {
    /// Stands for all that it was to copy.
    source: String,
    salt: [u8; 32],
    dossier: [u8; 32],
}

/// What an attempt is to make, and what the earlier ones may have left.
pub(super) struct Destination {
    pub founding: Founding,
    pub id: OpId,
    pub outdated: Vec<OpId>,
}

/// Records an attempt to move `company` and the contents that `source` stands for.
pub(super) fn begin(
    records: &Records,
    company: &Company,
    source: String,
) -> Result<Destination, Problem> {
    let recorded = records.get(RECORD)?.and_then(|bytes| serde_json::from_slice(&bytes).ok());
    let mut attempts: Vec<Attempt> = recorded.unwrap_or_default();
    let salt = match attempts.pop_if(|last| last.source == source) {
        Some(last) => last.salt,
        None => random_bytes()?,
    };
    let founding = company.founding(salt);
    let id = founding.clone().create().map_err(Refusal::from)?.dossier_id();
    let outdated = attempts.iter().map(|it| OpId(it.dossier)).collect();
    attempts.push(Attempt { source, salt, dossier: id.0 });
    let bytes = serde_json::to_vec(&attempts).map_err(Problem::unexpected)?;
    records.put(RECORD, &bytes, Durability::Durable)?;
    Ok(Destination { founding, id, outdated })
}

/// Forgets the attempts, once the old dossier points at the last.
pub(super) fn finish(records: &Records) -> Result<(), Problem> {
    Ok(records.remove(RECORD)?)
}
