//! Remembering whose excluded work was declined for its size, so that this is still said after the
//! stream on which it happened has ended.

use tideline_core::Key;
use tideline_store::{Records, record};

/// The people of whose excluded work some is known to have stayed on their own laptop.
pub fn work_left_behind(records: &Records) -> Vec<Key> {
    let bytes = records.get(record::LEFT_BEHIND).ok().flatten().unwrap_or_default();
    bytes.as_chunks().0.iter().copied().map(Key).collect()
}

/// Adds someone to those. Only a key with an account of its own is ever declined so, and those are few.
pub(super) fn note(records: &Records, who: Key) {
    let known = work_left_behind(records);
    if !known.contains(&who) {
        let bytes = Vec::from_iter(known.into_iter().chain([who]).flat_map(|key| key.0));
        if let Err(error) = records.put(record::LEFT_BEHIND, &bytes) {
            tracing::warn!(%error, "that some work was left behind could not be saved");
        }
    }
}
