//! Finding where each waiting suggestion is in the present text, and whether it still fits there.

use std::{collections::BTreeMap, ops::Range};

use super::Suggestion;
use crate::{Char, Dossier, Key, Op, OpId, Suggested, dossier::merge::collision::Trail};

/// So many accepted suggestions at one place are kept in the order in which they were made.
const ORDERED: usize = 64;

impl Dossier {
    /// The suggestions that wait in the listed documents, in reading order. One whose text has been moved is on the copy.
    pub fn suggestions(&self) -> Vec<Suggestion<'_>> {
        let mut waiting = Vec::from_iter(self.review.waiting());
        waiting.sort_by_cached_key(|&op| self.turn_of(op));
        // Each author has a trail of their own, so that nobody's suggestions can use up another's steps.
        let mut trails = BTreeMap::new();
        let placed = waiting.into_iter().filter_map(|op| {
            let trail = trails.entry(self.graph.author(op)).or_insert_with(|| Trail::new(self));
            self.place(op, trail)
        });
        let (view, mut all) = (self.now(), Vec::from_iter(placed));
        let mut documents = BTreeMap::new();
        all.retain(|it| {
            let made = self.graph.origin(it.root).0;
            let id = || view.lists(made).then(|| self.graph.id(made));
            documents.entry(it.root).or_insert_with(id).is_some()
        });
        all.sort_by_key(|it| (documents[&it.root], it.positions.start, it.positions.end));
        all
    }

    /// Orders the suggestions at one place, alike on every replica. One author's are in the order of their making.
    fn turn_of(&self, wording: Op) -> (Key, u32, OpId) {
        let original = self.original_wording(wording);
        let id = self.catalogue.id_of_wording(original);
        (self.graph.author(original), self.graph.position(original).1, id)
    }

    fn place(&self, op: Op, trail: &mut Trail) -> Option<Suggestion<'_>> {
        let suggested @ &Suggested { first, last, .. } = self.graph.suggested(op)?;
        let found = match suggested.was.is_empty() {
            true => self.place_between(op, suggested, trail),
            false => self.place_over(op, suggested, trail),
        };
        let is_outdated = found.is_none() || self.was_accepted(op);
        let (ends, positions) = found.unwrap_or_else(|| {
            let start = self.position_of(first);
            let is_whole = !suggested.was.is_empty() && self.root_of(first) == self.root_of(last);
            let end = if is_whole { self.position_after(last).max(start) } else { start };
            ([first, last], start..end)
        });
        let (original, root) = (self.original_wording(op), self.root_of(ends[0]));
        Some(Suggestion { op, original, suggested, root, positions, is_outdated, ends })
    }

    /// Where the text that it replaces reads as it did: in its place, or where it has been moved or typed again.
    fn place_over(
        &self,
        op: Op,
        &Suggested { first, last, ref was, .. }: &Suggested,
        trail: &mut Trail,
    ) -> Option<([Char; 2], Range<u32>)> {
        let length = was.chars().count();
        let fit = |ends @ [first, last]: [Char; 2]| {
            let shows = ends.iter().all(|&it| self.text.shown().contains(it));
            let root = shows.then(|| self.root_of(first)).filter(|&it| it == self.root_of(last))?;
            let positions = self.position_of(first)..self.position_after(last);
            (positions.len() == length && self.text_at(root, positions.clone()) == *was)
                .then_some((ends, positions))
        };
        fit([first, last])
            .or_else(|| fit([trail.follow(first)?, trail.follow(last)?]))
            .or_else(|| fit(trail.follow_comment(op, [first, last])))
    }

    /// A place beside one of its neighbours. Words that touch a word or a stop on one side only belong with that,
    /// since the space or the line's end on the other side outlasts their sentence.
    fn place_between(
        &self,
        op: Op,
        &Suggested { first: left, last: right, ref text, .. }: &Suggested,
        trail: &mut Trail,
    ) -> Option<([Char; 2], Range<u32>)> {
        let root = self.root_of(left);
        let has_right = right != left && self.root_of(right) == root;
        let letter =
            |char, is_text: bool| is_text.then(|| self.graph.chars(char..char + 1).next())?;
        let [before, after] =
            [letter(left, left != root), letter(right, has_right)].map(|it| it.unwrap_or('\n'));
        let is_whole_lines =
            before == '\n' && text.ends_with('\n') || after == '\n' && text.starts_with('\n');
        let has_a_side = !is_whole_lines && before.is_whitespace() != after.is_whitespace();
        let mut shown = |char| trail.follow(char).filter(|&it| self.text.shown().contains(it));
        let mut on_left = (left != root).then(|| shown(left)).flatten();
        let mut on_right = || has_right.then(|| shown(right)).flatten();
        if has_a_side && before.is_whitespace() {
            let word = on_right()?;
            on_left = on_left.filter(|&it| (it == left) == (word == right));
        }
        let (char, at) = match on_left {
            Some(char) => {
                (char, self.past_earlier(op, self.root_of(char), self.position_after(char)))
            }
            None if left == root && right == left => (root, self.past_earlier(op, root, 0)),
            None if has_a_side && after.is_whitespace() => return None,
            None => on_right().map(|it| (it, self.position_of(it)))?,
        };
        Some(([char; 2], at..at))
    }

    /// The position after the accepted suggestions that were made before this one at the same place.
    fn past_earlier(&self, op: Op, root: Char, mut at: u32) -> u32 {
        let (graph, place) = (&self.graph, |op| Some(self.graph.suggested(op)?.first));
        let end_of_earlier = |at| {
            let (insertion, chars) = graph.origin(self.char_at(root, at)?);
            let other = graph.answer(self.review.acceptance_with(insertion)?)?.suggestion;
            (place(other) == place(op) && self.turn_of(other) < self.turn_of(op))
                .then(|| self.position_after(chars.end - 1))
        };
        for _ in (0..ORDERED).take_while(|_| !self.review.has_no_copies()) {
            let Some(end) = end_of_earlier(at) else { break };
            at = end;
        }
        at
    }
}
