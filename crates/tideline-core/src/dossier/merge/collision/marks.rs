//! Where marks, choices and the two ends of each move are, and which marks each choice settles.

use std::ops::Range;

use imbl::OrdSet;

use crate::{
    Char, Dossier, Edit, Move, Op, OpId,
    bits::Bits,
    graph::{Effect, Graph},
    limits,
    storable::store_fields,
};

#[derive(Clone, Debug, Default)]
pub(super) struct Marks {
    /// Each of those notes, after each character that it is at.
    placed: OrdSet<(Char, Op)>,
    /// The characters that have any, which few do.
    places: Bits,
    /// Each choice, after each mark that it settles.
    settled: OrdSet<(Op, Op)>,
    /// Each note of a move, after the first character of its copy and its own id.
    copies: OrdSet<(Char, OpId, Op)>,
    /// The same, after the first character of its source.
    sources: OrdSet<(Char, OpId, Op)>,
}

store_fields!(Marks { placed, places, settled, copies, sources });

impl Marks {
    pub fn take_in(&mut self, graph: &Graph, op: Op, effect: &Effect) {
        for at in places_of(effect) {
            self.placed.insert((at, op));
            self.places.insert(at);
        }
        if let Effect::Edit(Edit::Moved(moved)) = effect
            && !moved.is_untraced()
        {
            self.copies.insert((moved.copy.start, graph.id(op), op));
            self.sources.insert((moved.first, graph.id(op), op));
        }
        if let Effect::Edit(Edit::Choose { marks, .. }) = effect {
            self.settled.extend(marks.iter().map(|&mark| (mark, op)));
        }
    }

    /// The notes at up to 64 characters.
    pub fn at(&self, chars: Range<Char>) -> impl Iterator<Item = (Char, Op)> {
        let has_any = self.places.window(chars.start, chars.len() as u32) != 0;
        let placed = has_any.then(|| self.placed.range((chars.start, Op(0))..(chars.end, Op(0))));
        placed.into_iter().flatten().copied()
    }
}

/// The characters at which a note is.
pub(super) fn places_of(effect: &Effect) -> impl Iterator<Item = Char> + use<> {
    let places = match effect {
        Effect::Edit(Edit::Mark { at, .. } | Edit::Choose { at, .. }) => [Some(*at), None],
        Effect::Edit(Edit::Moved(moved)) => [Some(moved.first), Some(moved.copy.start)],
        _ => [None; 2],
    };
    places.into_iter().flatten()
}

impl Dossier {
    /// The sides of an operation, if it is a mark.
    pub(super) fn sides_of(&self, mark: Op) -> Option<&[Op]> {
        match self.graph.piece(mark).effect() {
            Effect::Edit(Edit::Mark { sides, .. }) => Some(sides),
            _ => None,
        }
    }

    /// The last counted moves whose copies hold any of some characters of one insertion, with their ids.
    pub(in crate::dossier) fn moves_into(
        &self,
        chars: Range<Char>,
    ) -> impl Iterator<Item = (OpId, &Move)> {
        let insertion = self.graph.origin(chars.start).1;
        let start = insertion.start.max(chars.start.saturating_sub(limits::COPY_CHARS as u32));
        let earlier = self.counted_moves(&self.collision_index.marks.copies, start..chars.end);
        earlier.rev().take(limits::MOVES_FOLLOWED).filter(move |it| it.1.copy.end > chars.start)
    }

    /// The counted moves whose sources begin among some characters of one insertion, with their ids.
    pub(super) fn moves_out_of(&self, chars: Range<Char>) -> impl Iterator<Item = (OpId, &Move)> {
        self.counted_moves(&self.collision_index.marks.sources, chars)
    }

    /// Every counted move, after the id and the operation of its note.
    pub(in crate::dossier) fn all_moves(&self) -> impl Iterator<Item = (OpId, Op, &Move)> {
        let notes = self.collision_index.marks.sources.iter();
        let counted = notes.filter(|it| self.verdicts.counts(&self.graph, it.2));
        counted.filter_map(|&(_, id, op)| Some((id, op, self.move_of(op)?)))
    }

    /// Whether any move counts. One that is excluded may have been set aside, so nothing may depend on it.
    pub(super) fn has_moves(&self) -> bool {
        self.all_moves().next().is_some()
    }

    /// Excluded notes are left out before any bound is applied, so that they can crowd nothing out.
    fn counted_moves<'a>(
        &'a self,
        index: &'a OrdSet<(Char, OpId, Op)>,
        chars: Range<Char>,
    ) -> impl DoubleEndedIterator<Item = (OpId, &'a Move)> {
        let key = |char| (char, OpId([0; 32]), Op(0));
        let notes = index.range(key(chars.start)..key(chars.end));
        let counted = notes.filter(|it| self.verdicts.counts(&self.graph, it.2));
        counted.filter_map(|&(_, id, op)| Some((id, self.move_of(op)?)))
    }

    /// Whether a choice that counts names a mark.
    pub(in crate::dossier) fn is_settled(&self, mark: Op) -> bool {
        self.choices_naming(mark).next().is_some()
    }

    /// The choices that count and that name an edit.
    pub(super) fn choices_naming(&self, edit: Op) -> impl Iterator<Item = Op> {
        let settled = &self.collision_index.marks.settled;
        let choices = settled.range((edit, Op(0))..=(edit, Op(u32::MAX))).map(|it| it.1);
        choices.filter(|&choice| self.verdicts.counts(&self.graph, choice))
    }

    /// Whether an operation is a [doubt](super::doubt).
    pub(super) fn is_doubt(&self, op: Op) -> bool {
        self.sides_of(op).is_some_and(<[Op]>::is_empty)
    }

    /// A mark that holds whatever its author saw. Where there are too many sides to name, it names
    /// the insertion of its character, since a mark with none is only a [doubt](super::doubt).
    pub(super) fn firm_mark(&self, at: Char, mut sides: Vec<Op>) -> Edit {
        sides.extend(sides.is_empty().then(|| self.graph.origin(at).0));
        Edit::Mark { at, sides }
    }
}
