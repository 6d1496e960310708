//! What became of typing that a browser had kept on its disk, and could not bring up to date.
//!
//! A page notes on its disk which edits it is about to send, and in what form. If the disk refuses,
//! the older copy there would have a later page send them again. So the peer keeps the note instead.

use serde::{Deserialize, Serialize};
use tideline_store::{Records, record};

use super::protocol::OutdatedCopy;
use crate::Problem;

const REMEMBERED: usize = 256;

/// From the oldest, the name of each copy and how many of its edits are saved, if that is known.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct OutdatedCopies(Vec<(String, Option<usize>)>);

/// How much of a message was saved.
pub(super) enum Saved {
    Nothing,
    Part,
    All,
}

impl OutdatedCopies {
    /// A record that cannot be read is taken for an empty one.
    pub fn load(records: &Records) -> Self {
        let bytes = records.get(record::OUTDATED_COPIES).ok().flatten().unwrap_or_default();
        serde_json::from_slice(&bytes).unwrap_or_default()
    }

    /// If the copy is outdated, how many of its edits are saved, where that is known.
    pub fn fate_of(&self, copy: &str) -> Option<Option<usize>> {
        self.0.iter().find(|(name, _)| name == copy).map(|&(_, saved)| saved)
    }

    /// Saves a message that takes the place of a copy. The copy is in doubt meanwhile, so that after
    /// a crash its typing is shown to the user, and neither repeated nor dropped.
    pub fn replace<T>(
        records: &Records,
        copy: Option<OutdatedCopy>,
        save: impl FnOnce() -> (T, Saved),
    ) -> Result<T, Problem> {
        let Some(copy) = copy else { return Ok(save().0) };
        let mut copies = Self::load(records);
        let earlier = copies.fate_of(&copy.name);
        if earlier.flatten().is_some() {
            return Ok(save().0);
        }
        copies.set_fate(records, &copy.name, Some(None))?;
        let (answer, saved) = save();
        let fate = match saved {
            Saved::Nothing => earlier,
            Saved::Part => Some(None),
            Saved::All => Some(copy.edits),
        };
        // If this is refused the copy stays in doubt, which is safe.
        _ = copies.set_fate(records, &copy.name, fate);
        Ok(answer)
    }

    fn set_fate(
        &mut self,
        records: &Records,
        copy: &str,
        fate: Option<Option<usize>>,
    ) -> Result<(), Problem> {
        self.0.retain(|(name, _)| name != copy);
        self.0.drain(..self.0.len().saturating_sub(REMEMBERED));
        self.0.extend(fate.map(|saved| (copy.into(), saved)));
        let bytes = serde_json::to_vec(self).map_err(Problem::unexpected)?;
        Ok(records.put(record::OUTDATED_COPIES, &bytes)?)
    }
}
