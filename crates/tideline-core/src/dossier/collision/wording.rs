//! A sentence as each side of a collision left it.

use super::{
    change::{Cells, overlap},
    inquiry::Inquiry,
    relocation::Rival,
    sentence::is_space,
    stretch::{Reading, Sight},
};
use crate::Key;

/// What can be chosen in place of a [collision](crate::Collision).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Wording {
    /// Who left it so.
    pub authors: Vec<Key>,
    /// Their whole sentence. It is empty if they deleted it, and several if the merge joined those.
    pub text: String,
    /// For each of its letters, the offset at which the collision shows that very character.
    pub(super) offsets: Vec<Option<u32>>,
}

impl Inquiry<'_> {
    /// The different wordings of these sides and rivals, leaving out any that reads as the sentence
    /// does now.
    pub fn wordings(&self, sides: &[Sight], rivals: &[Rival]) -> Vec<Wording> {
        // Text that has been moved is offered where it went. To offer it here too would repeat it.
        let mut has_left = vec![false; self.stretch.chars.len()];
        self.departures().for_each(|(source, _)| has_left[source].fill(true));
        let here = sides.iter().map(|side| self.wording(side, sides, &has_left));
        let mut wordings = Vec::<Wording>::new();
        for wording in here.chain(rivals.iter().filter_map(|it| self.wording_of(it))) {
            match wordings.iter_mut().find(|it| it.text == wording.text) {
                Some(same) if same.authors.contains(&wording.authors[0]) => {}
                Some(same) => same.authors.extend(wording.authors),
                None => wordings.push(wording),
            }
        }
        wordings.retain(|wording| !wording.text.chars().eq(self.text.iter().copied()));
        wordings
    }

    /// An author records what they saw only of the sentences that they change. So those are read as
    /// the author saw them, and whatever else the merge has joined to them is read as it is now.
    fn wording(&self, side: &Sight, all: &[Sight], has_left: &[bool]) -> Wording {
        let (stretch, reading) = (self.stretch, side.reading());
        let shown = Vec::from_iter(self.shown_cells());
        let mut theirs = self.sentences_at(&reading, &self.disputed_by(side, all));
        // Whatever a rival did to join the two parts lies next to the seam, and is left out too.
        let common = || shown.iter().filter(|cell| reading.cells.binary_search(cell).is_ok());
        theirs.start = common().rfind(|&&it| it < theirs.start).map_or(theirs.start, |it| it + 1);
        theirs.end = common().find(|&&it| it >= theirs.end).map_or(theirs.end, |&it| it);

        let mut cells = Vec::from_iter(shown.iter().filter(|cell| !theirs.contains(cell)));
        cells.extend(
            reading.cells.iter().filter(|&&cell| theirs.contains(&cell) && !has_left[cell]),
        );
        cells.sort_unstable();
        let is_letter = |cell: &&usize| !is_space(stretch.letter(**cell));
        let end = cells.iter().rposition(is_letter).map_or(0, |last| last + 1);
        let cells = &cells[cells.iter().position(is_letter).unwrap_or(0)..end];
        let offset = |cell: &&usize| shown.binary_search(cell).ok().map(|offset| offset as u32);
        Wording {
            authors: vec![stretch.dossier.graph.author(side.edit)],
            text: cells.iter().map(|&&cell| stretch.letter(cell)).collect(),
            offsets: cells.iter().map(offset).collect(),
        }
    }

    /// The cells from the first to the last that a side changed unseen by another, or else the
    /// sentence's own.
    fn disputed_by(&self, side: &Sight, all: &[Sight]) -> Cells {
        let (graph, branches) = (&self.stretch.dossier.graph, &self.stretch.branches);
        let author = graph.author(side.edit);
        let disputed = self.stretch.changes_in(&self.with_gaps).filter(|it| {
            graph.branch(branches[it.slot]).author == author
                && side.sees(it.slot, it.seq)
                && all.iter().any(|other| !other.sees(it.slot, it.seq))
        });
        let cells = disputed.map(|change| change.cells).reduce(|it, next| hull(&it, &next));
        cells.map_or(self.cells.clone(), |cells| {
            cells.start.max(self.with_gaps.start)..cells.end.min(self.with_gaps.end)
        })
    }

    /// The disputed cells, widened to the sentences of a reading that they are in or beside, and to
    /// the gaps around those. A sentence that is now a neighbour of this one stays out.
    fn sentences_at(&self, reading: &Reading, disputed: &Cells) -> Cells {
        let sentences = reading.sentences.iter().enumerate();
        let here = sentences.filter(|it| overlap(&reading.extent(it.1), &self.with_gaps));
        let touched = here.map(|it| reading.with_gaps(it.0)).filter(|it| overlap(it, disputed));
        touched.fold(disputed.clone(), |cells, next| hull(&cells, &next))
    }
}

fn hull(one: &Cells, other: &Cells) -> Cells {
    one.start.min(other.start)..one.end.max(other.end)
}
