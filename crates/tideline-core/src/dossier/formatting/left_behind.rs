//! Formats that one person gave to words while another moved them.
//!
//! A move is a deletion and an insertion, so the format stays with the deleted words, and the copy reads
//! as if nobody had struck it out or linked it. The [note of the move](crate::Move) ties the two together.
//! The copy is marked until someone who has seen the format formats those words.

use std::{collections::BTreeMap, ops::Range};

use super::{
    Layers, RivalFormats,
    boundary::{Boundary, Slots},
    sweep::Segment,
};
use crate::{
    Attribute, Char, Dossier, Key, Move, Op, dossier::merge::collision::sentences, limits,
};

/// How many characters and formats may be read for the moves of one author: so many, and so many more
/// for each character of the dossier. Whoever floods it with notes can hide only their own moves.
const STEPS: usize = 100_000;
const STEPS_PER_CHAR: usize = 4;
/// So many characters more than the source had are read of a copy, which may have been added to.
const ADDED_CHARS: usize = 256;

/// The attributes that words take with them.
pub(in crate::dossier) const OF_WORDS: [Attribute; 6] = [
    Attribute::BOLD,
    Attribute::ITALIC,
    Attribute::UNDERLINE,
    Attribute::STRIKE,
    Attribute::CODE,
    Attribute::LINK,
];

pub(super) struct Search<'a, Deletions> {
    pub dossier: &'a Dossier,
    pub deletions_of: Deletions,
    pub layers: Layers<'a>,
    /// What is left of the steps of the author whose move is being read.
    pub steps: usize,
}

/// A moved sentence as it was cut, and as it reads now.
pub(super) struct Journey {
    pub source: Vec<Char>,
    /// The seq of the mover's first deletion of any of it.
    pub began: u32,
    /// The document and the positions of the copy.
    pub root: Char,
    pub positions: Range<u32>,
    /// How many characters the two have in common at their starts, and how many at their ends.
    shared: [usize; 2],
}

impl Dossier {
    /// The moved words that lack a format which was given to them where they were, each after the root
    /// of the document that they are in now. They come in the same order on every replica.
    pub fn formats_left_behind(&self) -> Vec<(Char, RivalFormats<'_>)> {
        let deletions_of = self.counted_deletions_of();
        let mut search =
            Search { dossier: self, deletions_of, layers: Layers::new(self), steps: 0 };
        let (mut steps, mut found) = (BTreeMap::<Key, usize>::new(), Vec::new());
        let allowance = STEPS + STEPS_PER_CHAR * self.graph.char_count() as usize;
        let formatted =
            self.all_moves().filter(|it| self.now().has_formats(self.root_of(it.2.first)));
        for (_, (note, moved)) in BTreeMap::from_iter(formatted.map(|it| (it.0, (it.1, it.2)))) {
            let left = steps.entry(self.graph.author(note)).or_insert(allowance);
            search.steps = *left;
            search.add_disputes(moved, &mut found);
            found.extend(search.style_left_behind(moved));
            *left = search.steps;
        }
        self.add_formats_of_moved_lines(&mut found);
        let place = |(root, it): &(Char, RivalFormats)| {
            (self.graph.id(self.graph.origin(*root).0), it.attribute, it.slots.start, it.slots.end)
        };
        found.sort_by_cached_key(place);
        found.dedup_by_key(|it| place(it));
        found
    }
}

impl<'a, Deletions: FnMut(Char) -> Option<Vec<Op>>> Search<'a, Deletions> {
    fn add_disputes(
        &mut self,
        moved: &'a Move,
        found: &mut Vec<(Char, RivalFormats<'a>)>,
    ) -> Option<()> {
        let (dossier, mut unseen) = (self.dossier, Vec::new());
        for attribute in OF_WORDS {
            let over = self.segments_over(attribute, [moved.first, moved.last])?.into_iter();
            unseen.extend(
                over.filter(|it| is_unseen(dossier, it.format, moved)).map(|it| (attribute, it)),
            );
        }
        let journey = if unseen.is_empty() { None } else { self.journey(moved) }?;
        for (attribute, Segment { start, end, format }) in unseen {
            let offset = |boundary: Boundary| {
                let order = boundary.order(dossier);
                journey.source.partition_point(|&it| Boundary::Before(it).order(dossier) < order)
            };
            let Some((positions, is_exact)) = journey.follow(offset(start)..offset(end)) else {
                continue;
            };
            // If the words were settled and then moved on, the format that settled them has stayed behind too.
            let mut is_settled = false;
            for later in dossier.onward(moved).skip(1).take(limits::MOVES_FOLLOWED) {
                let over = self.segments_over(attribute, [later.first, later.last])?;
                is_settled |= over.iter().any(|it| dossier.overrules(it.format, format));
            }
            let value = dossier.value_of(format);
            let has_heard = |own: Option<Op>| {
                own.map_or("", |it| dossier.value_of(it)) == value
                    || own.is_some_and(|it| dossier.overrules(it, format))
            };
            let parts = self.parts(journey.root, attribute, positions)?;
            if is_settled || !is_exact && parts.iter().any(|it| has_heard(it.1)) {
                continue;
            }
            for (slots, own) in parts.into_iter().filter(|it| !it.0.is_empty() && !has_heard(it.1))
            {
                let side = |value, op| (value, vec![dossier.graph.author(op)]);
                let present =
                    side(own.map_or("", |it| dossier.value_of(it)), own.unwrap_or(moved.cut));
                let values = vec![present, side(value, format)];
                found.push((journey.root, RivalFormats { attribute, slots, values }));
            }
        }
        Some(())
    }

    /// The segments of an attribute that meet the text from one character to another, shown or not.
    pub fn segments_over(
        &mut self,
        attribute: Attribute,
        [first, last]: [Char; 2],
    ) -> Option<Vec<Segment>> {
        let (steps, over) =
            (self.steps, self.layers.of(attribute, first).segments_over([first, last]));
        let (count, paid) = (over.len(), (over.len() < steps).then(|| over.to_vec()));
        self.steps = steps.saturating_sub(count);
        paid
    }

    /// The slots of some positions, cut wherever the format in force changes, each with that format.
    fn parts(
        &mut self,
        root: Char,
        attribute: Attribute,
        Range { start, end }: Range<u32>,
    ) -> Option<Vec<(Range<u32>, Option<Op>)>> {
        let (dossier, view) = (self.dossier, self.dossier.now());
        let ends = [dossier.char_at(root, start)?, dossier.char_at(root, end - 1)?];
        let (slots, mut parts, mut done) = (Slots::new(&view, root), Vec::new(), start + 1);
        for segment in self.segments_over(attribute, ends)? {
            let [from, to] =
                [segment.start, segment.end].map(|it| slots.at(it).clamp(done, end + 1));
            parts.extend((done < from).then_some((done..from, None)));
            parts.push((from..to, Some(segment.format)));
            done = to;
        }
        parts.extend((done <= end).then_some((done..end + 1, None)));
        Some(parts)
    }

    /// What a move took, and the sentence that it has led to, if that still shows.
    pub fn journey(&mut self, moved: &Move) -> Option<Journey> {
        let (dossier, graph) = (self.dossier, &self.dossier.graph);
        let mut taking_of = |char| {
            let is_movers = |&it: &Op| {
                graph.author(it) == graph.author(moved.cut) && dossier.had_seen(moved.cut, it)
            };
            (self.deletions_of)(char)?
                .into_iter()
                .filter(is_movers)
                .map(|it| graph.position(it).1)
                .min()
        };
        // A sentence may be rubbed out from either end. What was deleted before that was no part of it.
        let began = taking_of(moved.first)?.min(taking_of(moved.last)?);
        let (end, mut source) = (dossier.text.address(moved.last), Vec::new());
        let all = [moved.first].into_iter().chain(dossier.text.following(moved.first).flatten());
        for char in all.take_while(|&it| dossier.text.address(it) <= end) {
            self.steps = self.steps.checked_sub(1)?;
            source.extend(taking_of(char).filter(|&seq| seq >= began).map(|_| char));
        }

        let first = dossier.destination(moved)?;
        let (root, start) = (dossier.root_of(first), dossier.position_of(first));
        let old = Vec::from_iter(source.iter().flat_map(|&it| graph.chars(it..it + 1)));
        // The destination is a letter, though the source may begin with a space.
        let spaces = old.iter().take_while(|it| it.is_whitespace()).count();
        let (source, old) = (source.split_off(spaces), &old[spaces..]);
        self.steps = self.steps.checked_sub(ADDED_CHARS)?;
        let new = dossier.text_at(root, start..start + (old.len() + ADDED_CHARS) as u32);
        let mut new = Vec::from_iter(new.chars());
        let head = old.iter().zip(&new).take_while(|it| it.0 == it.1).count();
        let mut ends = sentences(&new).into_iter().map(|it| it.end);
        new.truncate(ends.find(|&it| it >= head).unwrap_or(head));
        let backward = old[head..].iter().rev().zip(new[head..].iter().rev());
        let tail = backward.take_while(|it| it.0 == it.1).count();
        Some(Journey {
            source,
            began,
            root,
            positions: start..start + new.len() as u32,
            shared: [head, tail],
        })
    }
}

/// Whether a format that is in force in the source of a move was given to it apart from the cut.
fn is_unseen(dossier: &Dossier, op: Op, moved: &Move) -> bool {
    let address = |char| dossier.text.address(char);
    let source = address(moved.first)..=address(moved.last);
    // A format also covers words that were typed inside it unseen, or that it has grown over. Those were not given it.
    let saw_words = dossier.format_of(op).is_some_and(|it| {
        let [first, last] = [it.first, it.last].map(address);
        source.contains(&first)
            || source.contains(&last)
            || last > *source.end()
                && (it.attribute == Attribute::STRIKE || !dossier.is_apart_from(op, moved.first))
    });
    saw_words && dossier.are_concurrent([op, moved.cut])
}

impl Journey {
    /// The positions in the copy of some offsets in the source, and whether the words there are the same.
    /// Those that have been changed are taken to be anywhere in the part that differs.
    fn follow(&self, offsets: Range<usize>) -> Option<(Range<u32>, bool)> {
        let ([head, tail], old, new) = (self.shared, self.source.len(), self.positions.len());
        let (is_in_head, is_in_tail) = (|it| it <= head, |it| it >= old - tail);
        let start = match offsets.start {
            it if it < head => it,
            it if is_in_tail(it) => new - (old - it),
            _ => head,
        };
        let end = match offsets.end {
            it if is_in_head(it) => it,
            it if it > old - tail => new - (old - it),
            _ => new - tail,
        };
        let [from, to] = [start, end].map(|it| self.positions.start + it as u32);
        let is_exact = is_in_head(offsets.end) || is_in_tail(offsets.start);
        (!offsets.is_empty() && from < to).then_some((from..to, is_exact))
    }
}
