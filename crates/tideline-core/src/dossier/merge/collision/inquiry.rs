//! Whether anyone who changed a sentence saw it as it reads now.

use std::{collections::BTreeSet, ops::Range, rc::Rc};

use super::{
    budget::{Budget, COMPARISON_STEPS, Reach},
    change::{Cells, overlap},
    excerpt::Excerpt,
    list::items_in,
    reader::Reader,
    stretch::{Contribution, Sight, Stretch},
};
use crate::{Char, Dossier, Edit, Fingerprint, Move, Op, graph::Effect, limits};

/// About the steps that it takes to find where a move has led.
const MOVE_STEPS: usize = 512;

/// One sentence within a stretch that holds at least its surroundings.
pub(super) struct Inquiry<'a> {
    pub stretch: &'a Stretch<'a>,
    pub text: &'a [char],
    /// From its first character to its last.
    pub cells: Cells,
    /// Those and the gaps on either side, in which whole sentences may have been deleted.
    pub with_gaps: Cells,
    /// See [`Stretch::surroundings_of`]. Whoever changes these has recorded what they saw of them.
    pub surroundings: Cells,
    /// What each branch has done to its surroundings.
    pub contributions: Vec<Contribution>,
    /// The cells whose marks are this sentence's, and not a neighbour's.
    pub own: Cells,
    pub budget: Rc<Budget>,
}

impl Excerpt {
    /// A sentence's surroundings, which are enough to tell whether it is [plain](Inquiry::is_plain).
    pub fn narrow<'a>(
        &self,
        dossier: &'a Dossier,
        sentence: usize,
        reader: &mut Reader,
    ) -> Option<Stretch<'a>> {
        let ends = self.surroundings(&(sentence..sentence + 1));
        Stretch::read(dossier, self.root, ends, reader)
    }

    /// Some sentences with their neighbours, over which one may have run on as someone else saw it.
    pub fn wide<'a>(
        &self,
        dossier: &'a Dossier,
        Range { start, end }: Range<usize>,
        reader: &mut Reader,
    ) -> Option<Stretch<'a>> {
        let sentences = start.saturating_sub(limits::NEIGHBOURING_SENTENCES)
            ..end + limits::NEIGHBOURING_SENTENCES;
        Stretch::read(dossier, self.root, self.surroundings(&sentences), reader)
    }
}

/// What a survey needs to know of one sentence.
pub(super) struct Finding {
    pub is_collision: bool,
    /// If a change that is far from it, and from any note, can alter that.
    pub reach: Option<Reach>,
}

/// Whether a sentence is marked, given its [narrow](Excerpt::narrow) stretch.
pub(super) fn examine(
    narrow: &Stretch,
    excerpt: &Excerpt,
    sentence: usize,
    reader: &mut Reader,
) -> Finding {
    let inquiry = Inquiry::new(narrow, excerpt, sentence);
    // Origins are paid for first, as they are when the source of a move asks for them.
    let origins = inquiry.origins(reader);
    let wide = inquiry.may_have_losses(reader);
    let wide = wide.then(|| excerpt.wide(narrow.dossier, sentence..sentence + 1, reader)).flatten();
    let losses =
        wide.map(|it| inquiry.widen(&it, excerpt, sentence).losses(reader)).unwrap_or_default();
    let is_collision = !losses.places.is_empty()
        || !inquiry.open_marks(reader).is_empty()
        || origins.are_disputed()
        || is_unwritten(&inquiry, excerpt, sentence, reader);
    Finding { is_collision, reach: inquiry.reach() }
}

/// Whether a sentence reads as nobody left it, or did when someone signed a doubt there.
fn is_unwritten(narrow: &Inquiry, excerpt: &Excerpt, sentence: usize, reader: &mut Reader) -> bool {
    let is_plain = narrow.text.is_empty() || narrow.is_plain();
    if is_plain && narrow.doubts().next().is_none() {
        return false;
    }
    excerpt.wide(narrow.stretch.dossier, sentence..sentence + 1, reader).is_some_and(|wide| {
        let inquiry = narrow.widen(&wide, excerpt, sentence);
        !is_plain
            && !inquiry.reads_as_someone_left_it()
            && !inquiry.was_chosen_with_its_list(reader)
            || inquiry.doubted_sides().is_some()
    })
}

/// Whether the sentence at some positions reads as one of those who changed it left it; unless that
/// takes more steps to tell than the reader has left. A save waits for this, so it reads only one
/// neighbour on each side.
pub(super) fn reads_as_someone_left_it(
    dossier: &Dossier,
    root: Char,
    positions: &Range<u32>,
    reader: &mut Reader,
) -> Option<bool> {
    let excerpt = Excerpt::around(dossier, root, positions, 1, reader)?;
    let sentence = excerpt.at(positions).find(|&it| excerpt.positions(it) == *positions)?;
    let ends = excerpt.surroundings(&(sentence.saturating_sub(1)..sentence + 2));
    let stretch = Stretch::read(dossier, root, ends, reader)?;
    let inquiry = Inquiry::new(&stretch, &excerpt, sentence);
    let authors = inquiry.contributions.iter().filter(|it| it.last_counted.is_some()).count();
    let readings = 1 + authors.min(limits::SIDES) + items_in(inquiry.text);
    reader.spend(readings * stretch.chars.len())?;
    Some(inquiry.reads_as_someone_left_it() || inquiry.was_chosen_with_its_list(reader))
}

impl Stretch<'_> {
    /// The cells on which it depends how some sentences of an excerpt read. The first letter of the next
    /// is among them only if it decides where they end, so that a record names no more than it must.
    pub fn surroundings_of(&self, excerpt: &Excerpt, sentences: Range<usize>) -> Cells {
        let cells = self.cells_between(excerpt.surroundings(&sentences));
        cells.start..cells.end - usize::from(excerpt.ends_firmly(self.dossier, sentences.end - 1))
    }
}

impl<'a> Inquiry<'a> {
    /// Begins an inquiry into a sentence of an excerpt. That of a blank document has no cells.
    pub fn new(stretch: &'a Stretch<'a>, excerpt: &'a Excerpt, sentence: usize) -> Self {
        Self::spanning(stretch, excerpt, sentence..sentence + 1)
    }

    /// Begins an inquiry into several sentences, as if they were one.
    pub fn spanning(stretch: &'a Stretch<'a>, excerpt: &'a Excerpt, span: Range<usize>) -> Self {
        let cell = |index: usize| stretch.cell_of(excerpt.chars[index]);
        let this = excerpt.sentences[span.start].start..excerpt.sentences[span.end - 1].end;
        let before = span.start.checked_sub(1).map(|index| &excerpt.sentences[index]);
        let after = excerpt.sentences.get(span.end);
        let all = stretch.chars.len();
        let surroundings = stretch.surroundings_of(excerpt, span);
        Self {
            stretch,
            text: &excerpt.letters[this.clone()],
            cells: if this.is_empty() { 0..0 } else { cell(this.start)..cell(this.end - 1) + 1 },
            with_gaps: before.map_or(0, |it| cell(it.end - 1) + 1)
                ..after.map_or(all, |it| cell(it.start)),
            own: before.map_or(0, |it| cell(it.end))..after.map_or(all, |_| cell(this.end)),
            contributions: stretch.contributions(&surroundings),
            surroundings,
            budget: Rc::default(),
        }
    }

    /// Goes on with the same sentence in a wider stretch, on what is left of its budget.
    pub fn widen<'b>(
        &self,
        stretch: &'b Stretch<'b>,
        excerpt: &'b Excerpt,
        sentence: usize,
    ) -> Inquiry<'b> {
        Inquiry { budget: self.budget.clone(), ..Inquiry::new(stretch, excerpt, sentence) }
    }

    /// The marks here that no choice has settled, but for doubts, and for marks that a moved sentence has
    /// taken along. That sentence is asked, so a mark stays here if it cannot afford to look back so far.
    pub fn open_marks(&self, reader: &mut Reader) -> Vec<Op> {
        self.marks_unless_moved(|moved, mark| {
            self.look_further();
            let origins = self.stretch.dossier.origins_at_destination(moved, reader);
            origins.is_some_and(|it| it.open_marks.contains(&mark))
        })
    }

    /// The same for a save, which does not wait to ask, and takes every moved sentence to have its marks.
    pub fn unmoved_marks(&self) -> Vec<Op> {
        self.marks_unless_moved(|_, _| true)
    }

    /// The same, unless that takes more steps to tell than the reader has left.
    pub fn open_marks_within(&self, reader: &mut Reader) -> Option<Vec<Op>> {
        let moves = self.unsettled_marks().first().map_or(0, |_| self.moves_away().count());
        reader.spend(moves * MOVE_STEPS)?;
        Some(self.unmoved_marks())
    }

    fn marks_unless_moved(&self, mut has_taken: impl FnMut(&Move, Op) -> bool) -> Vec<Op> {
        let (dossier, mut marks) = (self.stretch.dossier, self.unsettled_marks());
        let steps = || marks.len() * self.moves_away().count() * COMPARISON_STEPS;
        if !marks.is_empty() && self.spend(steps()).is_some() {
            // A narrow stretch and a wide one must agree, so sources that begin further off are left out.
            let near = self.departures().filter(|it| self.surroundings.contains(&it.0.start));
            for (source, moved) in near {
                marks.retain(|&(cell, op)| {
                    !(source.contains(&cell)
                        && !self.stretch.is_shown(cell)
                        && dossier.had_seen(moved.cut, op)
                        && has_taken(moved, op))
                });
            }
        }
        marks.into_iter().map(|(_, op)| op).collect()
    }

    /// The marks here that no choice names, and that no choice has [forestalled](Inquiry::is_forestalled).
    pub fn unsettled_marks(&self) -> Vec<(usize, Op)> {
        let dossier = self.stretch.dossier;
        let (settled, mut open): (Vec<_>, Vec<_>) =
            self.firm_marks().partition(|it| dossier.is_settled(it.1));
        let pairs = open.len() * (open.len() + settled.len());
        if !settled.is_empty() && self.spend(pairs * COMPARISON_STEPS).is_some() {
            open.retain(|&(_, op)| {
                !self.is_forestalled(op, dossier.sides_of(op).unwrap_or_default())
            });
        }
        open
    }

    /// The marks here that are open but for having been forestalled. The next choice names them, or they would
    /// open again if it cut the sentence.
    pub fn forestalled_marks(&self) -> impl Iterator<Item = Op> {
        let open = BTreeSet::from_iter(self.unsettled_marks());
        let marks = self.firm_marks().filter(move |it| !open.contains(it)).map(|it| it.1);
        marks.filter(|&op| !self.stretch.dossier.is_settled(op))
    }

    /// Whether someone has chosen between all these sides here, unknown to the author of a mark or a
    /// doubt. Whoever edits beside a collision signs one, which must not undo a choice made meanwhile.
    /// A later choice answers a doubt too, since it may join that doubt's sentence to its own.
    pub fn is_forestalled(&self, note: Op, sides: &[Op]) -> bool {
        let dossier = self.stretch.dossier;
        let is_doubt = dossier.sides_of(note).is_some_and(<[Op]>::is_empty);
        let answers = |mark| {
            dossier.sides_of(mark).is_some_and(|named| sides.iter().all(|it| named.contains(it)))
                && dossier.is_settled(mark)
                && !dossier.had_seen(note, mark)
                && (is_doubt || !dossier.had_seen(mark, note))
        };
        !sides.is_empty() && self.firm_marks().any(|(_, mark)| answers(mark))
    }

    /// The marks here that have sides, each after its cell.
    pub fn firm_marks(&self) -> impl Iterator<Item = (usize, Op)> {
        self.stretch.notes.iter().copied().filter(|&(cell, op)| {
            self.own.contains(&cell)
                && self.stretch.dossier.sides_of(op).is_some_and(|sides| !sides.is_empty())
        })
    }

    pub fn first(&self) -> Char {
        self.stretch.chars[self.cells.start]
    }

    /// The cells of its letters.
    pub fn shown_cells(&self) -> impl Iterator<Item = usize> {
        self.cells.clone().filter(|&cell| self.stretch.is_shown(cell))
    }

    /// Whether someone chose this very text, or changed it knowing of exactly the changes that count.
    /// That is so of nearly every sentence, and is quick to tell.
    pub fn is_plain(&self) -> bool {
        self.stretch.was_seen_whole(&self.contributions) || self.is_chosen()
    }

    /// Whether it reads as one of those who changed it left it, or is a list whose items do. This needs
    /// a wide stretch.
    pub fn reads_as_someone_left_it(&self) -> bool {
        self.was_left_so()
            || self.is_list_of_seen_items(self.shown_cells(), |cells| {
                self.stretch.contributions(cells)
            })
    }

    /// Whether one of them left all of it so.
    pub fn was_left_so(&self) -> bool {
        let stretch = self.stretch;
        let mut sights = Vec::from_iter(stretch.last_sights(&self.contributions));
        sights.sort_by_cached_key(|it| stretch.dossier.graph.id(it.edit));
        sights.into_iter().any(|sight| {
            // A rival's deletion may have brought close an edit that they made to another sentence.
            let Some(theirs) = self.surroundings_for(&sight) else { return false };
            // A branch goes on into whichever fork arrived first, so only `prev` says what is theirs.
            let reached =
                |slot| stretch.dossier.graph.end_reached(sight.edit, stretch.branches[slot]);
            let rows = stretch.rows_in(&theirs).filter(|it| it.counts);
            let own = rows.filter_map(|it| it.during(0..reached(it.slot)));
            own.map(|it| it.last()).max().is_some_and(|(_, last)| {
                last == sight.edit || self.surroundings_for(&stretch.sight(last)).is_some()
            })
        })
    }

    /// Its surroundings as someone saw them, if it read then as it does now.
    fn surroundings_for(&self, sight: &Sight) -> Option<Cells> {
        let reading = sight.reading();
        let index = reading.sentences.iter().position(|sentence| {
            overlap(&reading.extent(sentence), &self.cells)
                && reading.letters[sentence.clone()] == *self.text
        })?;
        if self.may_be_half(sight, &reading, index) {
            return None;
        }
        let Cells { start, end } = reading.surroundings(index);
        Some(start..end + 1)
    }

    /// The [sides](Stretch::sides) of what has been done to its surroundings.
    pub fn sides(&self) -> Vec<Op> {
        self.stretch.sides(&self.contributions)
    }

    /// The first character that is in dispute, at which a choice is signed.
    pub fn landmark(&self, sides: &[Sight]) -> Char {
        let changes = self.stretch.changes_in(&self.cells);
        let disputed = changes.filter(|it| {
            let seers = sides.iter().filter(|side| side.sees(it.slot, it.seq)).count();
            if it.counts { seers < sides.len() } else { seers > 0 }
        });
        let first = disputed.map(|change| change.cells.start).min().unwrap_or(0);
        self.stretch.chars[first.max(self.cells.start)]
    }

    fn is_chosen(&self) -> bool {
        let (graph, fingerprint) = (&self.stretch.dossier.graph, std::cell::OnceCell::new());
        let mut notes = self.stretch.notes.iter().filter(|it| self.with_gaps.contains(&it.0));
        notes.any(|&(_, op)| {
            matches!(graph.piece(op).effect(), Effect::Edit(Edit::Choose { text, .. })
                if text == fingerprint.get_or_init(|| fingerprint_of(self.text)))
        })
    }
}

pub(super) fn fingerprint_of(text: &[char]) -> Fingerprint {
    let hash = blake3::hash(String::from_iter(text).as_bytes());
    std::array::from_fn(|index| hash.as_bytes()[index])
}
