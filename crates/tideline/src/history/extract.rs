//! A copy that an outsider has made from part of a history, such as evidence. It is no first copy that
//! has yet to finish: nothing more is on its way.

use tideline_store::{Records, record};

use crate::Problem;

/// Notes that the copy is all of such a file, and has so many operations.
pub(super) fn note(records: &Records, operations: u32) -> Result<(), Problem> {
    Ok(records.put(record::EXTRACT, &operations.to_le_bytes())?)
}

/// Whether a copy with so many operations is still just what such a file made it.
pub(crate) fn is_extract(records: &Records, operations: u32) -> bool {
    records
        .get(record::EXTRACT)
        .ok()
        .flatten()
        .is_some_and(|noted| noted == operations.to_le_bytes())
}
