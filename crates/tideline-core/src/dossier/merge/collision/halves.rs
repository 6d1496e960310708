//! Whether what someone had at either end of a stretch was a whole sentence.
//!
//! A colleague may have written any number of sentences into the middle of it. Its other half is then
//! beyond the stretch, and the half that is within must not pass for a sentence that they saw.

use std::collections::BTreeMap;

use super::{
    inquiry::Inquiry,
    reader::Reader,
    sentence::{CONTEXT_CHARS, ends_before_anything, is_space, runs_into},
    stretch::{Reading, Sight, Stretch},
};
use crate::{Char, Side};

impl Inquiry<'_> {
    /// Whether a sentence of someone's reading went on beyond the stretch, or that cannot be afforded to tell.
    pub fn may_be_half(&self, sight: &Sight, reading: &Reading, index: usize) -> bool {
        let (letters, sentence) = (&reading.letters, &reading.sentences[index]);
        let [has_earlier, has_later] = self.stretch.has_more;
        let begins_earlier = || {
            let earlier = self.letters_beyond(sight, Side::Before, CONTEXT_CHARS);
            let (space, first) = (&letters[..sentence.start], letters[sentence.start]);
            earlier.is_none_or(|earlier| runs_into(&earlier, space, first))
        };
        let goes_on = || {
            self.letters_beyond(sight, Side::After, 1).is_none_or(|later| {
                let Some((&next, space)) = later.split_last() else { return false };
                !is_space(next) && runs_into(&[letters, space].concat(), &[], next)
            })
        };
        let (text, rest) = letters.split_at(sentence.end);
        let is_last = index + 1 == reading.sentences.len();
        has_earlier && index == 0 && begins_earlier()
            || has_later && is_last && !ends_before_anything(text, rest) && goes_on()
    }

    fn letters_beyond(&self, sight: &Sight, side: Side, wanted: usize) -> Option<Vec<char>> {
        Some(self.text_beyond(sight, side, wanted)?.into_iter().map(|it| it.1).collect())
    }

    /// What someone had on one side of the stretch, out to so many letters that are not spaces.
    pub fn text_beyond(
        &self,
        sight: &Sight,
        side: Side,
        mut wanted: usize,
    ) -> Option<Vec<(Char, char)>> {
        let Stretch { dossier, chars, .. } = self.stretch;
        let (graph, text) = (&dossier.graph, &dossier.text);
        let next = |char| match side {
            Side::Before => Some(text.previous(char)).filter(|&it| text.root_of(it) != it),
            Side::After => text.following(char).next().map(|it| it.start),
        };
        let mut char = if side == Side::Before { chars[0] } else { chars[chars.len() - 1] };
        let (mut letters, mut horizons) = (Vec::new(), BTreeMap::new());
        let reader = &mut Reader::unlimited();
        let is_read = self.attempt(|steps| {
            while let Some(found) = next(char).filter(|_| wanted > 0) {
                let (op, made) = graph.origin(found);
                *steps = steps.checked_sub(usize::from(dossier.verdicts.counts(graph, op)))?;
                let (branch, seq) = graph.position(op);
                let horizon =
                    || dossier.collision_index.sightings.horizon(graph, sight.edit, branch);
                if seq >= *horizons.entry(branch).or_insert_with(horizon) {
                    // A paste that they had not seen is passed in one step, however long it is.
                    char = if side == Side::Before { made.start } else { made.end - 1 };
                    continue;
                }
                char = found;
                let one = Stretch::read_within(dossier, [char; 2], steps, reader)?;
                for letter in one.sight(sight.edit).reading().letters {
                    wanted -= usize::from(!is_space(letter));
                    letters.push((char, letter));
                }
            }
            Some(())
        });
        match next(char) {
            Some(further) => self.look_as_far_as(further),
            None => self.look_further(),
        }
        is_read?;
        if side == Side::Before {
            letters.reverse();
        }
        Some(letters)
    }
}
