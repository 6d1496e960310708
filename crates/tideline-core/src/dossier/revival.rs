//! Tying the text that a restored version types again to the deleted text that it copies.
//!
//! Two people who restore one version while apart each type that text, and two whole sentences do not
//! collide. So each signs the same notes as for [excluded work](super::passage), and both copies are marked.

use std::ops::Range;

use super::{Author, Dossier, Rewrite, View, merge::collision::RestoredPart};
use crate::{Char, Edit, Refusal, limits};

/// A plan from [`Dossier::plan_revival`].
#[derive(Clone, Debug, Default)]
pub struct Revival {
    /// How many characters the restoration inserts in all.
    inserted: u32,
    passages: Vec<Passage>,
    /// The excluded text that the version had. It is deleted, so that it is no longer offered for restoring.
    retired: Vec<Range<Char>>,
}

/// Some deleted text that is typed again in one place.
#[derive(Clone, Debug)]
struct Passage {
    /// Its copy begins so far into all that is inserted.
    offset: u32,
    originals: Vec<Range<Char>>,
    parts: Vec<RestoredPart>,
}

impl Dossier {
    /// What to [note](Author::note_revival) after a rewrite that makes a document read as it did `then`.
    pub fn plan_revival(&self, then: &View, rewrite: &Rewrite) -> Revival {
        let (chars, now) = (Vec::from_iter(then.shown_chars(rewrite.root()).flatten()), self.now());
        let inserted = rewrite.inserted().map(|it| it.chars().count() as u32).sum();
        let retired = self.deletable(chars.iter().copied().filter(|&it| self.is_restorable(it)));
        let mut revival = Revival { inserted, passages: Vec::new(), retired };
        // A sentence may be typed again with the space after it, though it was deleted with the one before.
        let is_kept = |char| now.shows(char) && !self.spell(&[char]).trim().is_empty();
        for (position, offsets) in &rewrite.insertions {
            let (copied, mut offset) =
                (&chars[*position as usize..][..offsets.len()], offsets.start);
            for run in copied.chunk_by(|&one, &next| is_kept(one) == is_kept(next)) {
                let start = (position + offset - offsets.start) as usize;
                let beside = [chars[..start].last(), chars.get(start + run.len())];
                let is_line = beside.into_iter().flatten().all(|&it| self.spell(&[it]) == "\n");
                let parts =
                    if is_kept(run[0]) { Vec::new() } else { self.restored_parts(run, is_line) };
                if !parts.is_empty() {
                    let originals =
                        self.deletable(run.iter().copied().filter(|&it| !now.shows(it)));
                    revival.passages.push(Passage { offset, originals, parts });
                }
                offset += run.len() as u32;
            }
        }
        revival
    }
}

impl Author<'_> {
    /// Signs those notes. The rewrite must be the last text that this author signed.
    pub fn note_revival(&mut self, revival: &Revival) -> Result<(), Refusal> {
        if revival.passages.is_empty() && revival.retired.is_empty() {
            return Ok(());
        }
        let start = self.graph().char_count() - revival.inserted;
        // Whoever deleted the text would be taken for a rival, if no record said that they had been seen.
        let (recorder, dossier) = self.recorder_and_dossier();
        recorder.record_all(dossier).iter().try_for_each(|it| self.edit(it).map(drop))?;
        for Passage { offset, originals, parts } in &revival.passages {
            // A note needs a cut of the author's own, so the originals are deleted once more.
            let mut cut = None;
            for ranges in originals.chunks(limits::DELETE_RANGES) {
                cut = Some(self.edit(&Edit::Delete { ranges: ranges.into() })?);
            }
            cut.map_or(Ok(()), |cut| self.note_restored(parts, start + offset, cut))?;
        }
        for ranges in revival.retired.chunks(limits::DELETE_RANGES) {
            self.edit(&Edit::Delete { ranges: ranges.into() })?;
        }
        Ok(())
    }
}
