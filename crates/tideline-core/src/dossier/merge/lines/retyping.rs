//! Words that are typed again where they were deleted, as by an undo.
//!
//! A colleague who deletes the same words meanwhile deletes only the originals. So the copy is claimed with those, and
//! their deletion is then marked. Whole lines and sentences have the note of a move instead.

use std::ops::Range;

use super::{Rewrite, base::Base, length};
use crate::{Author, Char, ClaimKind, Refusal, limits};

/// So many characters are read in search of the originals.
const SEARCHED_CHARS: usize = 512;

impl Base<'_> {
    /// The deleted characters among some positions that a text which replaces those would spell again.
    pub(super) fn retyped(&self, positions: Range<u32>, text: &str) -> Vec<Char> {
        let (dossier, words) = (self.dossier, text.trim());
        let is_noted = text.contains('\n')
            || words.len() >= limits::MOVED_CHARS && words.ends_with(['.', '!', '?', '。']);
        if text.chars().nth(1).is_none() || words.is_empty() || is_noted {
            return Vec::new();
        }
        let (left, right) = (self.char_in(positions.start), self.char_at(positions.end));
        let gap = dossier.text.following(left).flatten().take(SEARCHED_CHARS);
        let is_deleted = |&it: &Char| self.counts(it) && !self.shows(it);
        let deleted = Vec::from_iter(gap.take_while(|&it| Some(it) != right).filter(is_deleted));
        let mut runs =
            [&deleted[..]].into_iter().chain(deleted.chunk_by(|one, next| one + 1 == *next));
        runs.find(|it| dossier.spell(it).trim() == words).map(<[_]>::to_vec).unwrap_or_default()
    }
}

impl Author<'_> {
    /// Claims each such text of a rewrite with its originals, given all that has been `inserted`.
    pub(in crate::dossier) fn claim_retyped(
        &mut self,
        rewrite: &Rewrite,
        mut inserted: &[Char],
    ) -> Result<(), Refusal> {
        for part in &rewrite.parts {
            let typed = length(&part.typed) as usize;
            if !part.retyped.is_empty() {
                self.claim_as_seen(
                    part.retyped.iter().chain(&inserted[..typed]),
                    ClaimKind::Apart,
                )?;
            }
            inserted =
                &inserted[typed + part.lines.as_ref().map_or(0, |it| length(&it.text)) as usize..];
        }
        Ok(())
    }
}
