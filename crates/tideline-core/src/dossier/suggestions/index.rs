//! The suggestions and answers that count in one version, and which copies of accepted text are spare.
//!
//! The copies of one wording are ranked: those that someone relies on first, and then by their authors' keys, so
//! that two who accept many apart are left with the copies of one of them. All but the first are spare, unless
//! someone relies on them. That follows from the edits that count, and so not from their order of arrival.

use std::{collections::BTreeSet, ops::Range};

use imbl::{OrdMap, OrdSet};

use super::super::catalogue::{Catalogue, EARLIEST, LATEST, Succession};
use crate::{
    Char, Edit, Key, Op, OpId,
    graph::{Effect, Graph},
    limits,
    text::Visibility,
};

const NO_ID: OpId = OpId([0; 32]);
const LAST_OP: Op = Op(u32::MAX);

/// An acceptance that inserted text: its wording, whether nobody relies on it, its author, its id and itself.
type Copy = (Op, bool, Key, OpId, Op);

#[derive(Clone, Debug, Default)]
pub(in crate::dossier) struct Index {
    /// Each wording, after the first of its suggestion.
    wordings: OrdSet<(Op, Succession)>,
    /// Each answer, after the first wording of its suggestion, whether it accepts, and the wording that it names.
    answers: OrdSet<(Op, bool, Op, Op)>,
    /// The latest wording of each suggestion, if it has no answer, by the first.
    pub(super) waiting: OrdMap<Op, Op>,
    /// The wordings that have answers of both kinds.
    pub(super) contested: OrdSet<Op>,
    copies: OrdSet<Copy>,
    /// Each of those, after each of its insertions and its own id.
    insertions: OrdSet<(Op, OpId, Op)>,
    /// Each acceptance, after each edit that carried it out and its wording.
    edits: OrdSet<(Op, Op, Op)>,
    /// Each record that someone relies on a copy, after that acceptance and their key.
    reliances: OrdSet<(Op, Key, Op)>,
}

impl Index {
    /// Records whether each of some operations counts, and hides or shows the copies that this concerns.
    pub fn revise(
        &mut self,
        (graph, catalogue): (&Graph, &Catalogue),
        verdicts: impl Iterator<Item = (Op, bool)>,
        visibility: &mut Visibility,
    ) {
        let mut concerned = BTreeSet::new();
        for (op, counts) in verdicts {
            match graph.piece(op).effect() {
                Effect::Edit(Edit::Suggest(_)) => {
                    let original = catalogue.first_of_chain(op);
                    put(&mut self.wordings, (original, catalogue.succession(graph, op)), counts);
                    self.review_waiting(original);
                }
                Effect::Edit(Edit::Answer(answer)) => {
                    let wording = answer.suggestion;
                    let original = catalogue.first_of_chain(wording);
                    put(&mut self.answers, (original, answer.accepts, wording, op), counts);
                    self.review_waiting(original);
                    let has =
                        |accepts| self.answers_to(original, wording, accepts).next().is_some();
                    let is_contested = has(true) && has(false);
                    put(&mut self.contested, wording, is_contested);
                    for insertion in insertions_of(graph, op) {
                        put(&mut self.insertions, (insertion, graph.id(op), op), counts);
                    }
                    for &edit in answer.edits.iter().filter(|_| answer.accepts) {
                        put(&mut self.edits, (edit, wording, op), counts);
                    }
                    self.rank(graph, op, counts, &mut concerned);
                }
                Effect::Edit(&Edit::Rely(acceptance)) => {
                    let is_copy = self.has_copy(graph, acceptance);
                    put(&mut self.reliances, (acceptance, graph.author(op), op), counts);
                    self.rank(graph, acceptance, is_copy, &mut concerned);
                }
                _ => {}
            }
        }
        for acceptance in concerned {
            let chars = insertions_of(graph, acceptance).map(|it| graph.chars_of(it));
            visibility.set_spare(acceptance, chars, self.is_spare(graph, acceptance));
        }
    }

    fn review_waiting(&mut self, original: Op) {
        self.waiting.remove(&original);
        let latest = self.wordings.range((original, EARLIEST)..=(original, LATEST)).next_back();
        if let Some(&(_, (.., latest))) = latest
            && [true, false]
                .iter()
                .all(|&it| self.answers_to(original, latest, it).next().is_none())
        {
            self.waiting.insert(original, latest);
        }
    }

    /// Files an acceptance afresh. Only it and the first copy, before and after, can become spare or cease to be.
    fn rank(&mut self, graph: &Graph, op: Op, counts: bool, concerned: &mut BTreeSet<Op>) {
        let Some(copy) = copy_of(graph, op, true) else { return };
        concerned.extend(self.copies_of(copy.0).take(1).chain([op]));
        let is_alone = !self.is_relied_on(op);
        for rank in [true, false] {
            put(&mut self.copies, (copy.0, rank, copy.2, copy.3, op), counts && rank == is_alone);
        }
        concerned.extend(self.copies_of(copy.0).take(1));
    }

    fn is_relied_on(&self, acceptance: Op) -> bool {
        let next = self.reliances.get_next(&(acceptance, Key([0; 32]), Op(0)));
        next.is_some_and(|it| it.0 == acceptance)
    }

    fn has_copy(&self, graph: &Graph, acceptance: Op) -> bool {
        let copy = copy_of(graph, acceptance, !self.is_relied_on(acceptance));
        copy.is_some_and(|it| self.copies.contains(&it))
    }

    /// The acceptances of a wording that inserted text, by rank.
    fn copies_of(&self, wording: Op) -> impl Iterator<Item = Op> {
        let all = self.copies.range((wording, false, Key([0; 32]), NO_ID, Op(0))..);
        all.take_while(move |it| it.0 == wording).map(|it| it.4)
    }

    /// Whether an acceptance counts, and what it inserted is hidden in favour of another's.
    pub(super) fn is_spare(&self, graph: &Graph, acceptance: Op) -> bool {
        copy_of(graph, acceptance, true).is_some_and(|copy| {
            self.copies.contains(&copy) && self.copies_of(copy.0).next() != Some(acceptance)
        })
    }

    pub(super) fn waiting(&self) -> impl Iterator<Item = Op> {
        self.waiting.values().copied()
    }

    pub(super) fn answers_to(
        &self,
        original: Op,
        wording: Op,
        accepts: bool,
    ) -> impl Iterator<Item = Op> {
        let range = (original, accepts, wording, Op(0))..=(original, accepts, wording, LAST_OP);
        self.answers.range(range).map(|it| it.3)
    }

    pub(super) fn has_acceptance(&self, original: Op) -> bool {
        let next = self.answers.get_next(&(original, true, Op(0), Op(0)));
        next.is_some_and(|it| it.0 == original)
    }

    /// The acceptance that an insertion carried out.
    pub(super) fn acceptance_with(&self, insertion: Op) -> Option<Op> {
        let next = self.insertions.get_next(&(insertion, NO_ID, Op(0)))?;
        (next.0 == insertion).then_some(next.2)
    }

    /// Whether a character is part of a spare copy.
    pub fn is_spare_char(&self, graph: &Graph, char: Char) -> bool {
        !self.has_no_copies()
            && self.acceptance_with(graph.origin(char).0).is_some_and(|it| self.is_spare(graph, it))
    }

    /// The acceptance on which someone who edits a character must first say that they rely, if there is any.
    pub(super) fn reliance_due(&self, graph: &Graph, who: Key, char: Char) -> Option<Op> {
        let acceptance = self.acceptance_with(graph.origin(char).0)?;
        let mut own = self.reliances.range((acceptance, who, Op(0))..=(acceptance, who, LAST_OP));
        (own.next().is_none() && !self.is_spare(graph, acceptance)).then_some(acceptance)
    }

    /// Whether two edits carry out the same suggestion, and so neither takes anything from the other.
    pub fn are_twins(&self, [one, other]: [Op; 2]) -> bool {
        let of = |edit| self.edits.range((edit, Op(0), Op(0))..=(edit, LAST_OP, LAST_OP));
        let wording = |edit| {
            let (first, last) = (of(edit).next()?.1, of(edit).next_back()?.1);
            (first == last).then_some(first)
        };
        wording(one).is_some_and(|it| wording(other) == Some(it))
    }

    /// Whether nobody has accepted any text.
    pub fn has_no_copies(&self) -> bool {
        self.copies.is_empty()
    }

    /// The first of some insertions that is a spare copy, or that stands for one; with the further edits that the
    /// search for collisions takes to have inserted its characters, or if true deleted them. Each acceptor then reads
    /// as having typed the one copy that shows, and no other.
    pub fn shared_insertion(&self, graph: &Graph, ops: Range<Op>) -> Option<(Op, Vec<(Op, bool)>)> {
        let named = self.insertions.range((ops.start, NO_ID, Op(0))..(ops.end, NO_ID, Op(0)));
        let mut next = ops.start;
        named.filter(|it| it.0 >= std::mem::replace(&mut next, Op(it.0.0 + 1))).find_map(
            |&(insertion, _, acceptance)| {
                if self.is_spare(graph, acceptance) {
                    return Some((insertion, vec![(insertion, true)]));
                }
                let mut copies = self.copies_of(graph.answer(acceptance)?.suggestion);
                copies.next().filter(|&first| first == acceptance)?;
                let spare = copies.take(limits::SIDES).filter(|&it| self.is_spare(graph, it));
                let makers = spare.filter_map(|it| insertions_of(graph, it).next());
                let makers = Vec::from_iter(makers.map(|it| (it, false)));
                (!makers.is_empty()).then_some((insertion, makers))
            },
        )
    }

    /// The characters that an answer, or a reliance on one, may bear on, unless they are too many to list.
    pub fn chars_at_stake(&self, graph: &Graph, op: Op) -> Option<Vec<Range<Char>>> {
        let acceptance = match graph.piece(op).effect() {
            Effect::Edit(&Edit::Rely(acceptance)) => acceptance,
            _ => op,
        };
        let copies = self.copies_of(graph.answer(acceptance)?.suggestion);
        let copies = Vec::from_iter(copies.take(limits::SIDES + 1));
        let own = graph.answer(acceptance)?.edits.iter().copied();
        let edits = copies.iter().flat_map(|&it| insertions_of(graph, it)).chain(own);
        (copies.len() <= limits::SIDES)
            .then(|| edits.flat_map(|it| graph.piece(it).chars()).collect())
    }
}

/// The insertions that an operation names, if it is an acceptance.
pub(super) fn insertions_of(graph: &Graph, op: Op) -> impl Iterator<Item = Op> {
    let edits = graph.answer(op).filter(|it| it.accepts).into_iter().flat_map(|it| &it.edits);
    edits.copied().filter(|&it| {
        matches!(graph.piece(it).effect(), Effect::Typed { .. } | Effect::Pasted { .. })
    })
}

fn copy_of(graph: &Graph, op: Op, is_alone: bool) -> Option<Copy> {
    insertions_of(graph, op).next()?;
    Some((graph.answer(op)?.suggestion, is_alone, graph.author(op), graph.id(op), op))
}

fn put<T: Ord + Clone>(set: &mut OrdSet<T>, item: T, is_in: bool) {
    if is_in {
        set.insert(item);
    } else {
        set.remove(&item);
    }
}
