//! What has become of the sentences that were moved away from a place.
//!
//! A change to a moved sentence is offered [where it went](super::relocation). If that sentence cannot
//! afford to look back so far, the change is a [loss](super::loss) at the place where it was made.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
};

use super::{
    budget::COMPARISON_STEPS, change::Cells, inquiry::Inquiry, reader::Reader, sentence::is_space,
    stretch::Stretch,
};
use crate::{Char, Dossier, Move, Op, limits};

/// The moves away from one stretch, and what has been found out about where they led.
pub(super) struct Elsewhere<'a> {
    inquiry: &'a Inquiry<'a>,
    /// Each after the cells of its source, in order of those.
    moves: Vec<(Cells, &'a Move)>,
    /// By index into those.
    outcomes: BTreeMap<usize, Outcome>,
    /// The cells at which their sources begin and end.
    edges: BTreeSet<usize>,
}

/// Where one move has led.
struct Outcome {
    /// The edits whose wordings are offered there, or have been.
    rivals: BTreeSet<Op>,
    /// Whether any of its copy shows, or has been moved on too often to tell.
    may_show: bool,
    /// The fate of each deletion that has been asked about, which is paid for once.
    fates: BTreeMap<Op, Fate>,
}

/// What has become of one deletion, in text that a colleague may have moved.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Fate {
    /// No move is known to bear on it.
    Unmoved,
    /// The text shows elsewhere, moved by someone who had not seen it, and it is not offered there.
    Undone,
    /// It is offered where the text went, or has been.
    Offered,
}

impl<'a> Elsewhere<'a> {
    pub fn of(inquiry: &'a Inquiry) -> Self {
        let (dossier, mut moves) = (inquiry.stretch.dossier, Vec::from_iter(inquiry.moves_away()));
        // A copy may be in another document, and documents are in order of their arrival.
        let place = |char| {
            let document = dossier.graph.origin(dossier.root_of(char)).0;
            (dossier.graph.id(document), dossier.text.address(char))
        };
        moves.sort_by_cached_key(|(cells, it)| {
            (cells.start, cells.end, place(it.copy.start), it.copy.len(), dossier.graph.id(it.cut))
        });
        let edges = moves.iter().flat_map(|it| [it.0.start, it.0.end]).collect();
        Self { inquiry, moves, outcomes: BTreeMap::new(), edges }
    }

    /// The first of some cells, and each later one at which a source begins or ends. How a deletion is cut into
    /// clashes depends on its arrival, but between these cells its fate is the same throughout.
    pub fn turning_points(&self, cells: &Cells) -> impl Iterator<Item = usize> {
        [cells.start].into_iter().chain(self.edges.range(cells.start + 1..cells.end).copied())
    }

    /// The fate of the deletion of a cell. The sentences that it was moved to are asked.
    pub fn fate(&mut self, deletion: Op, cell: usize, reader: &mut Reader) -> Fate {
        let nearest = self.nearest(cell);
        let fates = nearest.filter(|&index| self.moves[index].0.contains(&cell)).map(|index| {
            let moved = self.moves[index].1;
            let ask = || self.inquiry.outcome_of(moved, reader);
            let Outcome { rivals, may_show, fates } =
                self.outcomes.entry(index).or_insert_with(ask);
            *fates.entry(deletion).or_insert_with(|| {
                let dossier = self.inquiry.stretch.dossier;
                let is_offered = self.inquiry.spend(rivals.len() * COMPARISON_STEPS).is_some()
                    && rivals.iter().any(|&rival| dossier.had_seen(rival, deletion));
                match is_offered {
                    true => Fate::Offered,
                    false if *may_show && dossier.are_concurrent([moved.cut, deletion]) => {
                        Fate::Undone
                    }
                    false => Fate::Unmoved,
                }
            })
        });
        fates.max().unwrap_or(Fate::Unmoved)
    }

    /// Whether a move of a cell leaves no doubt about what was written in place of its sentence: the copy
    /// reads just as that did, or is the replacement. Any other note may have taken a like clause for it.
    pub fn is_sure(&self, cell: usize, sentence: &[char], replacement: Option<&Cells>) -> bool {
        let Stretch { dossier, chars, .. } = self.inquiry.stretch;
        let address = |char| dossier.text.address(char);
        let replacement =
            replacement.map(|it| address(chars[it.start])..=address(chars[it.end - 1]));
        let mut moves = self.moves[self.nearest(cell)].iter().filter(|it| it.0.contains(&cell));
        moves.any(|(_, Move { copy, .. })| {
            replacement.as_ref().is_some_and(|it| it.contains(&address(copy.start)))
                || dossier.graph.chars(copy.clone()).eq(sentence.iter().copied())
        })
    }

    /// The indexes of the last few moves whose sources begin at a cell or before it.
    fn nearest(&self, cell: usize) -> Range<usize> {
        let earlier = self.moves.partition_point(|it| it.0.start <= cell);
        earlier.saturating_sub(limits::MOVES_FOLLOWED)..earlier
    }
}

impl Inquiry<'_> {
    fn outcome_of(&self, moved: &Move, reader: &mut Reader) -> Outcome {
        let dossier = self.stretch.dossier;
        self.look_further();
        let moves = Vec::from_iter(dossier.onward(moved).take(limits::MOVES_FOLLOWED + 1));
        let mut rivals = BTreeSet::new();
        for Move { copy, .. } in &moves {
            let notes = self.read_elsewhere([copy.start; 2], reader).map(|it| it.notes);
            let marks = notes.into_iter().flatten().filter_map(|it| dossier.sides_of(it.1));
            rivals.extend(marks.flatten());
        }
        let origins = dossier.origins_at_destination(moved, reader);
        let waiting =
            origins.iter().flat_map(|it| &it.rivals).filter(|it| it.source == moved.first);
        rivals.extend(waiting.map(|it| it.edit));
        let may_show =
            moves.len() > limits::MOVES_FOLLOWED || moves.iter().any(|it| dossier.may_show(it));
        Outcome { rivals, may_show, fates: BTreeMap::new() }
    }
}

impl Dossier {
    /// Whether any of the copy of a move may show. Nothing says where a typed copy ends, so it is known
    /// to be gone only if the next letter that shows was there before it, and none of it has been moved on.
    fn may_show(&self, Move { copy, .. }: &Move) -> bool {
        let (graph, root, start) =
            (&self.graph, self.root_of(copy.start), self.position_of(copy.start));
        let is_followed_by_new_text = || {
            let shown = (start..).map_while(|position| self.char_at(root, position));
            let mut letters = shown.enumerate().filter(|&(nth, char)| {
                nth == limits::TYPED_COPY_CHARS || !graph.chars(char..char + 1).all(is_space)
            });
            let keystroke = graph.origin(copy.start).0;
            letters.next().is_some_and(|(_, char)| !self.had_seen(keystroke, graph.origin(char).0))
        };
        self.start_of_copy(copy).is_some()
            || self.was_typed_over(copy.start)
            || copy.len() == 1 && (is_followed_by_new_text() || self.may_have_moved_on(copy.start))
    }

    /// Whether the letter that shows on either side of a hidden character was written straight after its deletion.
    fn was_typed_over(&self, char: Char) -> bool {
        let (graph, root, at) = (&self.graph, self.root_of(char), self.position_of(char));
        let beside =
            [at.checked_sub(1), Some(at)].into_iter().filter_map(|it| self.char_at(root, it?));
        let deletions = self.counted_deletions_of()(char).unwrap_or_default();
        let follows = |typing: Op, deletion: Op| {
            graph.reaches(typing, deletion)
                && graph.position(typing).1 <= graph.position(deletion).1 + limits::MOVE_EDITS
        };
        beside
            .map(|it| graph.origin(it).0)
            .any(|typing| deletions.iter().any(|&it| follows(typing, it)))
    }

    /// Whether a move begins in the hidden text that was written on either side of the first keystroke of a
    /// typed copy, or there is too much of that to tell.
    fn may_have_moved_on(&self, first: Char) -> bool {
        let (graph, keystroke) = (&self.graph, self.graph.origin(first).0);
        let has_move = |chars: &mut dyn Iterator<Item = Char>| {
            let counted = chars.filter(|&it| self.verdicts.counts(graph, graph.origin(it).0));
            let hidden = counted.take_while(|&it| {
                !self.text.shown().contains(it) && !self.had_seen(keystroke, graph.origin(it).0)
            });
            hidden.enumerate().any(|(nth, it)| {
                nth == limits::TYPED_COPY_CHARS || self.moves_out_of(it..it + 1).next().is_some()
            })
        };
        // What lies before the root is whichever document arrived before this one.
        let root = self.root_of(first);
        let previous = |&it: &Char| Some(self.text.previous(it)).filter(|&other| other != root);
        has_move(&mut self.text.following(first).flatten())
            || has_move(&mut std::iter::successors(previous(&first), previous))
    }

    /// A move, and those that took its copy further, which may have been in several parts.
    pub(in crate::dossier) fn onward<'a>(
        &'a self,
        moved: &'a Move,
    ) -> impl Iterator<Item = &'a Move> {
        let mut moves = VecDeque::from([moved]);
        std::iter::from_fn(move || {
            let next = moves.pop_front()?;
            let further = self.moves_out_of(next.copy.clone()).take(limits::MOVES_FOLLOWED);
            moves.extend(further.map(|it| it.1));
            Some(next)
        })
    }
}
