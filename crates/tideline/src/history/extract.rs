//! A copy that an outsider has made from part of a history, such as evidence. It is no first copy that
//! has yet to finish: nothing more is on its way.

use tideline_store::{Durability, Records};

use crate::Problem;

/// It holds how many operations the copy had once the file was read.
const RECORD: &str = "extract";

/// Notes that the copy is all of such a file, and has so many operations.
pub(super) fn note(records: &Records, operations: u32) -> Result<(), Problem> {
    Ok(records.put(RECORD, &operations.to_le_bytes(), Durability::Durable)?)
}

/// Whether a copy with so many operations is still just what such a file made it.
pub(crate) fn is_extract(records: &Records, operations: u32) -> bool {
    records.get(RECORD).ok().flatten().is_some_and(|noted| noted == operations.to_le_bytes())
}
