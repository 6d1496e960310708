//! Runs of sentences that were restored letter for letter, under one note.
//!
//! A note for each sentence would weigh several times as much as a long passage. One
//! [`Edit::Restored`] stands for them all, and means nothing until a colleague restores the same text
//! unseen. Each of its sentences is then a move that has a twin, and is marked and settled by itself.

use std::{collections::BTreeSet, ops::Range, rc::Rc};

use imbl::OrdSet;

use super::{inquiry::Inquiry, reader::Reader, sentence::sentences};
use crate::{
    Char, Dossier, Edit, Move, Op, OpId,
    graph::{Effect, Graph},
    limits,
    storable::store_fields,
};

/// Honest runs do not overlap, so few of one insertion can meet in a sentence.
const RUNS_IN_A_SENTENCE: usize = 2;

#[derive(Clone, Debug, Default)]
pub(super) struct Runs {
    /// Each note, after the first character of its copy and its own id.
    copies: OrdSet<(Char, OpId, Op)>,
    /// The same, after the first character of its source.
    sources: OrdSet<(Char, OpId, Op)>,
}

store_fields!(Runs { copies, sources });

impl Runs {
    pub fn take_in(&mut self, graph: &Graph, op: Op, effect: &Effect) {
        if let Effect::Edit(Edit::Restored(run)) = effect {
            self.copies.insert((run.copy.start, graph.id(op), op));
            self.sources.insert((run.first, graph.id(op), op));
        }
    }
}

impl Inquiry<'_> {
    /// The sentences of doubled runs that have characters in some cells, each after its run's note.
    pub fn restored_in(&self, cells: &Range<usize>, reader: &mut Reader) -> Vec<(Op, Move)> {
        let (dossier, chars) = (self.stretch.dossier, &self.stretch.chars);
        let index = &dossier.collision_index.runs.copies;
        if index.is_empty() {
            return Vec::new();
        }
        let mut found = Vec::new();
        let is_next = |&one: &Char, &next: &Char| next == one + 1;
        for adjacent in chars[cells.clone()].chunk_by(is_next) {
            let chars = adjacent[0]..adjacent[0] + adjacent.len() as u32;
            for (note, run) in dossier.runs_at(index, chars.clone(), RUNS_IN_A_SENTENCE).0 {
                let known = reader.runs.entry(note).or_insert_with(|| dossier.doubled_parts(run));
                let later = &known[known.partition_point(|it| it.copy.end <= chars.start)..];
                let here = later.iter().take_while(|it| it.copy.start < chars.end);
                found.extend(here.map(|part| (note, part.clone())));
            }
        }
        found.sort_by_cached_key(|(note, part)| (dossier.graph.id(*note), part.copy.start));
        found.dedup();
        found
    }
}

impl Dossier {
    /// The other copies of a run, or of a sentence of one, that were made unseen by it; each with the
    /// id of its note, and cut down to the text that both have.
    pub(super) fn restored_twins(&self, part: &Move) -> Vec<(OpId, Move)> {
        let source = part.first..part.last + 1;
        let index = &self.collision_index.runs.sources;
        let (runs, _) = self.runs_at(index, source.clone(), limits::MOVES_FOLLOWED);
        let runs = runs.into_iter().map(|(op, run)| (self.graph.id(op), part_of(run, &source)));
        let single = self.moves_out_of(source.clone()).take(limits::MOVES_FOLLOWED);
        let all = runs.chain(single.map(|(id, it)| (id, it.clone())));
        all.filter(|it| self.are_concurrent([part.cut, it.1.cut])).collect()
    }

    /// The copies of the doubled runs that a change to some characters can bear on, unless they are too
    /// many to look for. Those whose notes have been `followed` are left out, and the rest added to those.
    pub(super) fn doubled_with(
        &self,
        chars: &Range<Char>,
        followed: &mut BTreeSet<Op>,
    ) -> Option<Vec<Range<Char>>> {
        let Runs { copies, sources } = &self.collision_index.runs;
        let all_at = |index, chars| {
            let (runs, are_all) = self.runs_at(index, chars, limits::SIDES);
            are_all.then_some(runs)
        };
        let copied = all_at(copies, chars.clone())?.into_iter();
        let mut doubled = Vec::new();
        for source in copied.map(|(_, run)| run.first..run.last + 1).chain([chars.clone()]) {
            for (op, run) in all_at(sources, source)? {
                if followed.insert(op) && self.shares_its_source(run) {
                    doubled.push(run.copy.clone());
                }
            }
        }
        Some(doubled)
    }

    /// Whether any other note has some of a run's source. It need not be a twin, since it can crowd one out.
    fn shares_its_source(&self, run: &Move) -> bool {
        let (index, source) = (&self.collision_index.runs.sources, run.first..run.last + 1);
        self.moves_out_of(source.clone()).next().is_some()
            || self.runs_at(index, source, limits::SIDES).0.iter().any(|it| it.1 != run)
    }

    /// The sentences of a run, or none if nobody else restored any of it. A run ends where another
    /// begins, so that no text is cut into sentences again for each of many notes.
    fn doubled_parts(&self, run: &Move) -> Rc<[Move]> {
        if self.restored_twins(run).is_empty() {
            return Rc::default();
        }
        let Range { start, end } = run.copy;
        let mut later = self.collision_index.runs.copies.range(key(start + 1)..key(end));
        let next = later.find(|it| self.verdicts.counts(&self.graph, it.2));
        let letters = Vec::from_iter(self.graph.chars(start..next.map_or(end, |it| it.0)));
        let source = |it: Range<usize>| run.first + it.start as u32..run.first + it.end as u32;
        sentences(&letters).into_iter().map(|it| part_of(run, &source(it))).collect()
    }

    /// The counted runs that have any of some characters, at the end that an index is of; and whether those
    /// are all, since no more than so many are looked at in each insertion.
    fn runs_at(
        &self,
        index: &OrdSet<(Char, OpId, Op)>,
        chars: Range<Char>,
        most: usize,
    ) -> (Vec<(Op, &Move)>, bool) {
        let (mut start, mut found, mut are_all) = (chars.start, Vec::new(), true);
        while start < chars.end && !index.is_empty() {
            // Only within one insertion are characters numbered alike on every replica.
            let insertion = self.graph.origin(start).1;
            let from = insertion.start.max(start.saturating_sub(limits::COPY_CHARS as u32));
            let end = chars.end.min(insertion.end).min(start + limits::COPY_CHARS as u32);
            let notes = index.range(key(from)..key(end)).rev();
            let mut counted = notes.filter(|it| self.verdicts.counts(&self.graph, it.2));
            for &(first, _, op) in counted.by_ref().take(most) {
                if let Effect::Edit(Edit::Restored(run)) = self.graph.piece(op).effect()
                    && first + run.copy.len() as u32 > start
                {
                    found.push((op, run));
                }
            }
            are_all &= counted.next().is_none();
            start = end;
        }
        (found, are_all)
    }
}

/// What comes before every note at a character, in an index.
fn key(char: Char) -> (Char, OpId, Op) {
    (char, OpId([0; 32]), Op(0))
}

/// As much of a run as comes from some characters, which must overlap its source.
fn part_of(run: &Move, source: &Range<Char>) -> Move {
    let (first, end) = (run.first.max(source.start), (run.last + 1).min(source.end));
    let [from, to] = [first, end].map(|char| run.copy.start + (char - run.first));
    Move { first, last: end - 1, cut: run.cut, copy: from..to }
}
