//! Keystrokes that crossed on the network while people typed in one sentence together.
//!
//! Each crossing is a collision for a moment, but its typists watch the result appear. What they go
//! on to type therefore signs no mark, and one who stops says that they have seen how it reads. Only
//! their own peers can tell that they were watching; the others go by what those sign.

use std::collections::BTreeSet;

use super::{
    excerpt::Excerpt,
    inquiry::{Inquiry, fingerprint_of, reads_as_someone_left_it},
    reader::Reader,
    recorder::WATCHED_STEPS,
    stretch::{Sight, Stretch},
};
use crate::{Char, Dossier, Edit, Key, Op};

pub(super) struct Crossing {
    /// Who has just changed the sentence.
    pub typists: BTreeSet<Key>,
    /// Whether a side had seen one of those changes by someone else, and so was not working apart.
    pub is_mutual: bool,
}

impl Inquiry<'_> {
    /// The crossing, if the sides differ only by changes that arrived from `since` on. Two deletions
    /// of one character are never a mere crossing, since both people replaced the same words.
    pub fn crossing(&self, sides: &[Sight], since: Op) -> Option<Crossing> {
        let Stretch { dossier: Dossier { graph, .. }, chars, .. } = self.stretch;
        let mut crossing = Crossing { typists: BTreeSet::new(), is_mutual: false };
        let mut is_deleted = vec![false; chars.len()];
        for change in self.stretch.changes_in(&self.surroundings).filter(|it| it.counts) {
            let seers = || sides.iter().filter(|side| side.sees(change.slot, change.seq));
            if change.op >= since {
                let typist = graph.author(change.op);
                crossing.typists.insert(typist);
                crossing.is_mutual |= seers().any(|side| graph.author(side.edit) != typist);
            }
            if seers().count() < sides.len() {
                let deleted = &mut is_deleted[change.cells.clone()];
                if change.op < since || change.deletes && deleted.contains(&true) {
                    return None;
                }
                deleted.iter_mut().for_each(|it| *it |= change.deletes);
            }
        }
        let is_tainted = sides.iter().any(|side| side.sees_excluded(&self.contributions));
        (sides.len() > 1 && !is_tainted).then_some(crossing)
    }
}

impl Dossier {
    /// What `who` signs on pausing at a character, if their last keystrokes there crossed with a
    /// colleague's. They have watched everything from `since` on arrive.
    pub fn plan_pause(&self, who: Key, place: Char, since: Op) -> Vec<Edit> {
        let (reader, position) = (&mut Reader::within(WATCHED_STEPS), self.position_of(place));
        let (root, positions) = (self.root_of(place), position..position);
        let Some(excerpt) = Excerpt::around(self, root, &positions, 0, reader) else {
            return Vec::new();
        };
        let accept = |sentence| {
            let stretch = excerpt.narrow(self, sentence, reader)?;
            let inquiry = Inquiry::new(&stretch, &excerpt, sentence);
            if inquiry.is_plain() {
                return None;
            }
            let sides = Vec::from_iter(inquiry.sides().into_iter().map(|it| stretch.sight(it)));
            let crossing = inquiry.crossing(&sides, since)?;
            let (at, text) = (inquiry.landmark(&sides), fingerprint_of(inquiry.text));
            let was_watched = crossing.is_mutual && crossing.typists.contains(&who);
            let positions = excerpt.positions(sentence);
            let is_due = was_watched
                && reads_as_someone_left_it(self, root, &positions, reader) != Some(true);
            is_due.then_some(Edit::Choose { at, marks: Vec::new(), text })
        };
        let sentences = excerpt.at(&positions).filter(|&it| !excerpt.text(it).is_empty());
        sentences.filter_map(accept).collect()
    }
}
