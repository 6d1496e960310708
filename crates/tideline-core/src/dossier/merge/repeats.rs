//! Lines and documents that are there twice, because two laptops added the same while they were apart.
//!
//! That happens when copies of one file are imported on both. The two are compared as they were inserted, so
//! correcting one before the laptops meet does not hide the other. Nothing is hidden automatically, since
//! either copy may yet be excluded, and the other must then stand.

use std::{collections::BTreeMap, ops::Range};

use crate::{
    Anchor, Attribute, Char, Document, Dossier, Op,
    dossier::formatting::Layer,
    graph::{Effect, Graph},
};

/// Lines that are only part of both insertions may be the same by chance, unless they have so many letters.
const TELLING_LETTERS: usize = 16;
/// A line is compared with so many earlier insertions that have it.
const CANDIDATES: usize = 4;

/// Text that a document has twice in one place.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RepeatedText {
    /// The positions of each copy, in reading order.
    pub copies: [Range<u32>; 2],
    /// How both read when they were inserted, unless they were moved.
    pub original: String,
    /// Whether each came with a newline before it.
    pub has_head: bool,
}

impl RepeatedText {
    /// The value of [`Attribute::GONE`] on any letter of the second copy that says that both are wanted.
    pub const WANTED: &'static str = "twice";
}

/// Two documents that have one name, and were made with one text.
#[derive(Clone, Debug)]
pub struct RepeatedDocument {
    /// In the order in which they are listed.
    pub copies: [Document; 2],
    /// That text.
    pub original: String,
}

/// Text that was pasted or imported at once. A long one takes several operations.
struct Insertion {
    op: Op,
    adds_lines: bool,
    parts: Vec<Range<Char>>,
}

/// One line of an insertion, with the newline before it if that was inserted too.
struct Line {
    insertion: usize,
    text: String,
    chars: Vec<Range<Char>>,
    /// Whether any of its letters is shown, or if it is blank, any of it.
    is_shown: bool,
}

impl Dossier {
    /// What the document with this root has twice, in reading order.
    pub fn repeated_text(&self, root: Char) -> Vec<RepeatedText> {
        let insertions = self.insertions(root);
        let branch_of = |it: &Insertion| self.graph.position(it.op).0;
        if insertions.iter().all(|it| branch_of(it) == branch_of(&insertions[0])) {
            return Vec::new();
        }
        let (lines, records) =
            (self.inserted_lines(&insertions), Layer::new(&self.now(), root, Attribute::GONE));
        let (mut earlier, mut found, mut done) = (BTreeMap::<_, Vec<usize>>::new(), Vec::new(), 0);
        for (index, line) in lines.iter().enumerate() {
            if !line.is_shown || line.text.trim().is_empty() {
                continue;
            }
            let alike = earlier.entry(line.text.as_str()).or_default();
            let is_rival = |&&other: &&usize| {
                let both = [lines[other].insertion, line.insertion].map(|it| &insertions[it]);
                branch_of(both[0]) != branch_of(both[1])
                    && self.are_rivals(both.map(|it| it.parts[0].start))
                    && self.are_concurrent(both.map(|it| it.op))
            };
            if index >= done
                && let Some(&other) = alike.iter().rev().take(CANDIDATES).find(is_rival)
            {
                let blocks = widened(&lines, [other, index], done);
                done = blocks[1].end;
                let mut second = lines[blocks[1].clone()].iter().flat_map(Line::all_chars);
                if is_telling(&lines, &blocks)
                    && !second.any(|it| records.value_at(it) == RepeatedText::WANTED)
                {
                    let blocks = blocks.map(|it| &lines[it]);
                    found.extend(self.repeat(root, blocks, insertions[line.insertion].adds_lines));
                }
            }
            if alike.last().is_none_or(|&it| lines[it].insertion != line.insertion) {
                alike.push(index);
            }
        }
        found
    }

    /// Each listed document that repeats an earlier one, with the first of those.
    pub fn repeated_documents(&self) -> Vec<RepeatedDocument> {
        let mut found = Vec::new();
        for namesakes in self.now().namesakes() {
            let mut firsts = BTreeMap::new();
            for document in namesakes {
                let original = first_text(&self.graph, &document);
                let first = firsts.entry(original.clone()).or_insert_with(|| document.clone());
                // Documents that were begun blank have only a name in common.
                if first.op != document.op && !original.is_empty() {
                    found.push(RepeatedDocument { copies: [first.clone(), document], original });
                }
            }
        }
        found
    }

    /// The insertions of which anything is shown, in reading order.
    fn insertions(&self, root: Char) -> Vec<Insertion> {
        let (mut all, mut by_last_char) = (Vec::<Insertion>::new(), BTreeMap::new());
        let pasted = &self.collision_index.pasted;
        let has_paste = |run: &Range<Char>| pasted.window(run.start, run.len() as u32) != 0;
        for mut run in self.now().shown_chars(root).filter(has_paste) {
            while !run.is_empty() {
                let op = self.graph.origin(run.start).0;
                let rest_of_run = self.graph.pieces(op..self.graph.end()).next();
                let (anchor, chars) = match rest_of_run.map(|it| it.effect()) {
                    Some(Effect::Pasted { anchor, chars }) => (Some(anchor), chars),
                    Some(Effect::Typed { chars, .. }) => (None, chars),
                    _ => break,
                };
                run.start = chars.end;
                let last = chars.end - 1;
                let Some(anchor) = anchor.filter(|_| !by_last_char.contains_key(&last)) else {
                    continue;
                };
                let continued = by_last_char.get(&anchor.char).copied();
                let index = continued.filter(|_| goes_on(&self.graph, op, anchor));
                let index = index.unwrap_or_else(|| {
                    all.push(Insertion { op, adds_lines: anchor.is_line, parts: Vec::new() });
                    all.len() - 1
                });
                all[index].parts.push(chars);
                by_last_char.insert(last, index);
            }
        }
        all
    }

    fn inserted_lines(&self, insertions: &[Insertion]) -> Vec<Line> {
        let mut lines = Vec::<Line>::new();
        for (insertion, Insertion { parts, .. }) in insertions.iter().enumerate() {
            for (char, letter) in
                parts.iter().flat_map(|it| it.clone().zip(self.graph.chars(it.clone())))
            {
                let open =
                    lines.last_mut().filter(|it| it.insertion == insertion && letter != '\n');
                let Some(line) = open else {
                    let chars = Vec::from_iter(std::iter::once(char..char + 1));
                    lines.push(Line { insertion, text: letter.into(), chars, is_shown: false });
                    continue;
                };
                line.text.push(letter);
                match line.chars.last_mut() {
                    Some(last) if last.end == char => last.end += 1,
                    _ => line.chars.push(char..char + 1),
                }
            }
        }
        let view = self.now();
        for line in &mut lines {
            let is_blank = line.text.trim().is_empty();
            let is_shown = line
                .all_chars()
                .zip(line.text.chars())
                .any(|(char, letter)| (is_blank || !letter.is_whitespace()) && view.shows(char));
            line.is_shown = is_shown;
        }
        lines
    }

    /// There is none within one sentence, since that is a collision like any other.
    fn repeat(&self, root: Char, blocks: [&[Line]; 2], adds_lines: bool) -> Option<RepeatedText> {
        let has_head = blocks[0][0].text.starts_with('\n');
        let after = |char| self.position_of(char) + u32::from(self.text.shown().contains(char));
        let positions = |block: &[Line]| {
            let (first, last) = (block[0].chars[0].start, block.last()?.chars.last()?.end - 1);
            let (start, mut end) =
                (if has_head { after(first) } else { self.position_of(first) }, after(last));
            while adds_lines && self.char_at(root, end).is_some_and(|it| !self.is_newline(it)) {
                end += 1;
            }
            Some(start..end)
        };
        let copies = [positions(blocks[0])?, positions(blocks[1])?];
        let original = blocks[0].iter().flat_map(|it| it.text.chars()).skip(has_head.into());
        let is_one_sentence = || {
            let text = self.text_at(root, copies[0].start..copies[1].end);
            super::collision::sentences(&Vec::from_iter(text.trim().chars())).len() < 2
        };
        (copies[0].end <= copies[1].start && (has_head || !is_one_sentence()))
            .then(|| RepeatedText { copies, original: original.collect(), has_head })
    }
}

impl Line {
    fn all_chars(&self) -> impl Iterator<Item = Char> {
        self.chars.iter().cloned().flatten()
    }
}

/// The longest runs of equal lines around two equal ones, each within its insertion. The second starts at `floor` or later.
fn widened(lines: &[Line], seeds: [usize; 2], floor: usize) -> [Range<usize>; 2] {
    let agree = |offset: isize| {
        let line = |seed: usize| {
            let line = lines.get(seed.checked_add_signed(offset)?)?;
            (line.is_shown && line.insertion == lines[seed].insertion).then_some(&line.text)
        };
        line(seeds[0]).is_some() && line(seeds[0]) == line(seeds[1])
    };
    let before = (1..).take(seeds[1] - floor).take_while(|&it| agree(-it)).count();
    let after = (1..).take_while(|&it| agree(it)).count();
    seeds.map(|seed| seed - before..seed + after + 1)
}

/// Whether two runs of equal lines are long, or one is all of its insertion.
fn is_telling(lines: &[Line], blocks: &[Range<usize>; 2]) -> bool {
    let is_whole = |block: &Range<usize>| {
        let beside = block.start.checked_sub(1).into_iter().chain([block.end]);
        beside.filter_map(|it| lines.get(it)).all(|it| it.insertion != lines[block.start].insertion)
    };
    let letters = lines[blocks[0].clone()].iter().flat_map(|it| it.text.chars());
    blocks.iter().any(is_whole)
        || letters.filter(|it| it.is_alphanumeric()).count() >= TELLING_LETTERS
}

/// Whether an insertion at this anchor carries straight on from its author's previous operation.
fn goes_on(graph: &Graph, op: Op, anchor: Anchor) -> bool {
    let previous = graph.prev(op).and_then(|it| graph.chars_of(it).next_back());
    previous.is_some_and(|last| anchor == Anchor::after(last))
}

/// What a document's maker inserted straight after making it.
fn first_text(graph: &Graph, document: &Document) -> String {
    let ((branch, seq), mut last) = (graph.position(document.op), document.root);
    let mut later = graph.pieces_on(branch, seq + 1..graph.branch(branch).seqs.end).peekable();
    // A large import first notes that it is unfinished.
    later.next_if(|it| matches!(it.effect(), Effect::Edit(_)));
    graph.spell(later.map_while(|piece| match piece.effect() {
        Effect::Pasted { anchor, chars } if anchor.char == last => {
            last = chars.end - 1;
            Some(chars)
        }
        _ => None,
    }))
}
