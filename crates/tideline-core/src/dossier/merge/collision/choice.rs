//! Settling a collision, and taking that back.
//!
//! A choice is signed as a mark, then the edits that change the sentence, then an [`Edit::Choose`]
//! that settles that mark and any earlier ones. Its own mark says where it began and what the sides
//! were, which is all that undoing it needs. Marks with the same sides come first: at each moved copy, to
//! say whose [changes to its source](super::relocation) were offered, and in each marked sentence if
//! there are several. Undoing signs them all again.

use std::{collections::BTreeSet, ops::Range};

use super::{
    Collision, Wording,
    excerpt::Excerpt,
    inquiry::{Inquiry, fingerprint_of},
    marks::places_of,
    moved_lines::Settlement,
    reader::Reader,
    retyped_lines::FormerHeads,
    sentence::{CONTEXT_CHARS, is_space, sentences},
    tangles::Untangling,
};
use crate::{
    ActError, Anchor, Author, Change, Char, Dossier, Edit, Fingerprint, Format, Key, Op, Refusal,
    Rewrite, Spans, Splice, Styling, dossier::formatting::CopyFormatting, graph::Effect, limits,
    ranges::union,
};

/// How a collision is to read.
#[derive(Clone, Copy, Debug)]
pub enum Ruling<'a> {
    /// As one of its wordings.
    Wording(&'a Wording),
    /// As it does now, but for these changes: each a range of its bytes, in order, with what takes
    /// their place. Whatever is not changed keeps its author and its formatting.
    Changed(&'a [(Range<usize>, &'a str)]),
}

impl Ruling<'_> {
    /// As it does now.
    pub const MERGED: Self = Self::Changed(&[]);
}

/// One change of text within a choice or its undoing.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Replacement {
    splice: Splice,
    text: String,
    /// If the text is a copy of hidden text, the character before it and the formatting to give it.
    formatting: Option<(Char, Spans)>,
    /// What is signed instead, if it only drops or joins lines.
    lines: Option<Rewrite>,
}

/// A plan from [`Dossier::plan_choice`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Choice(Plan);

#[derive(Clone, Debug, PartialEq, Eq)]
enum Plan {
    Sentence(Box<Rewording>),
    Lines(Settlement),
    Tangle(Untangling),
}

/// What settles one sentence.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Rewording {
    collision: Collision,
    replacements: Vec<Replacement>,
    text: Fingerprint,
    /// If that text is several sentences, a choice for each that keeps a character to be signed at.
    parts: Vec<Edit>,
}

/// A plan from [`Dossier::plan_reversal`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reversal {
    replacements: Vec<Replacement>,
    /// What takes back the formats that the choice gave to text which it kept, by root.
    formats: Vec<(Char, Spans)>,
    /// What withdraws its records that another line is the first.
    heads: Vec<Format>,
    /// What the choice claimed. That is claimed again, with whatever is typed in its place.
    claimed: Vec<Range<Char>>,
    /// If it was a choice of lines: its edits, and the letters that are typed again. Comments follow those.
    copied: Option<(Range<Op>, Vec<Option<Char>>)>,
    reopening: Reopening,
}

/// How a reversal opens the collision again.
#[derive(Clone, Debug, PartialEq, Eq)]
enum Reopening {
    /// The choice's marks are signed again.
    Sentence(Vec<Edit>),
    /// Another choice, with the same place and text, names it and the formats that take its own back.
    Lines { at: Char, text: Fingerprint, choice: Op },
}

impl Dossier {
    /// What settles a collision. It changes nothing outside that sentence, but for what moved lines left behind.
    ///
    /// Where it can, a choice only deletes the other sides' text. The chosen text then stays its
    /// author's, and any number of people can make the same choice at once.
    pub fn plan_choice(&self, collision: &Collision, ruling: Ruling) -> Result<Choice, ActError> {
        if let Some(stale) = &collision.lines {
            return Ok(Choice(Plan::Lines(self.plan_settlement(collision, stale, ruling)?)));
        }
        if let Some(tangle) = &collision.tangle {
            return Ok(Choice(Plan::Tangle(self.plan_untangling(collision, tangle, ruling)?)));
        }
        let Collision { root, ref positions, .. } = *collision;
        let present = self.text_at(root, positions.clone());
        let ((text, offsets), originals) = match ruling {
            Ruling::Wording(it) => ((it.text.clone(), it.offsets.clone()), Some(&it.chars)),
            Ruling::Changed(changes) => (changed(&present, changes), None),
        };
        let letters = Vec::from_iter(text.chars());
        let is_dropped = letters.is_empty() && collision.follows_move;
        let line = is_dropped.then(|| self.with_own_newline(root, positions)).flatten();
        let positions = line.as_ref().unwrap_or(positions);
        let part = |sentence: &Range<usize>| {
            let kept = offsets[sentence.clone()].iter().flatten().next()?;
            let (at, text) =
                (self.char_at(root, positions.start + kept)?, &letters[sentence.clone()]);
            Some(Edit::Choose { at, marks: Vec::new(), text: fingerprint_of(text) })
        };
        let sentences = self.sentences_in_place(root, positions.start, &letters);
        let (chosen, parts) = match &sentences[..] {
            [only] => (&letters[only.clone()], Vec::new()),
            all => (&letters[..], all.iter().filter_map(part).collect()),
        };

        let (mut replacements, mut formatting) = (Vec::new(), CopyFormatting::new(self));
        let (mut done, mut first_typed, heads) = (0, 0, FormerHeads::new(self, root));
        let ends = offsets.iter().copied().chain([Some(positions.len() as u32)]).enumerate();
        for (index, offset) in ends.filter_map(|(index, offset)| Some((index, offset?))) {
            let (at, typed) = (positions.start + done, first_typed..index);
            if done < offset || !typed.is_empty() {
                let left = at.checked_sub(1).and_then(|it| self.char_at(root, it)).unwrap_or(root);
                let copied = originals.map(|it| &it[typed.clone()]).filter(|it| !it.is_empty());
                let mut splice = self.splice(root, at, offset - done)?;
                // Hidden text straight after the sentence before may hold its marks, which it must keep.
                let adjoins =
                    done == 0 && left != root && !self.spell(&[left]).chars().all(is_space);
                let mut gap = (left, self.char_at(root, positions.start + offset));
                if let Some(first) = self.char_at(root, at).filter(|_| adjoins) {
                    gap.0 = self.text.previous(first);
                    splice.anchor = self.anchor_between(gap.0, Some(first));
                }
                let change = [Change { at, delete: offset - done, insert: String::new() }];
                let takes_lines = typed.is_empty()
                    && self.text_at(root, at..at + change[0].delete).contains('\n');
                let plan = || self.plan_rewrite(root, &change, &Spans::default(), Styling::ByLine);
                let letters = &letters[typed];
                let mut pieces = vec![(0, left, splice)];
                // At the start of a document, text goes after whichever hidden head leads it.
                if at > 0 {
                    let newlines = heads.of_newlines(letters, copied, gap).into_iter();
                    pieces.extend(newlines.map(|(start, head)| {
                        let anchor = self.text.anchor_after(head);
                        (start, head, Splice { deleted: Vec::new(), anchor })
                    }));
                }
                let ends = Vec::from_iter(pieces[1..].iter().map(|it| it.0).chain([letters.len()]));
                for ((start, left, splice), end) in pieces.into_iter().zip(ends) {
                    let copied = copied.map(|it| &it[start..end]).filter(|it| !it.is_empty());
                    let (replaced, slots) =
                        (at..positions.start + offset, 1..1 + (end - start) as u32);
                    let spans = match copied {
                        Some(chars) => formatting.of(left, chars),
                        None => self.formats_of_replacement(root, replaced, slots),
                    };
                    replacements.push(Replacement {
                        lines: takes_lines.then(plan).transpose()?,
                        splice,
                        text: String::from_iter(&letters[start..end]),
                        formatting: Some((left, spans)).filter(|it| !it.1.spans.is_empty()),
                    });
                }
            }
            (done, first_typed) = (offset + 1, index + 1);
        }
        // What a rival typed in a line that has moved here is not also left at its old place.
        let is_elsewhere =
            |&it: &Char| self.root_of(it) != root || !positions.contains(&self.position_of(it));
        let left = self.outliving(originals.into_iter().flatten().copied().filter(is_elsewhere));
        replacements.extend(left.first().map(|&first| Replacement {
            splice: Splice { deleted: self.deletable(left.clone()), anchor: Anchor::after(first) },
            text: String::new(),
            formatting: None,
            lines: None,
        }));
        let (collision, text) = (collision.clone(), fingerprint_of(chosen));
        Ok(Choice(Plan::Sentence(Rewording { collision, replacements, text, parts }.into())))
    }

    /// The positions of a whole line with a newline, if one was inserted along with it.
    fn with_own_newline(
        &self,
        root: Char,
        &Range { start, end }: &Range<u32>,
    ) -> Option<Range<u32>> {
        let beside = [start.checked_sub(1), Some(end)].map(|it| self.char_at(root, it?));
        let insertion = self.graph.origin(self.char_at(root, start).filter(|_| start < end)?).1;
        let is_line = beside.iter().flatten().all(|&it| self.letter(it) == '\n');
        match beside.map(|it| is_line && it.is_some_and(|it| insertion.contains(&it))) {
            [true, _] => Some(start - 1..end),
            [_, true] if start == 0 => Some(start..end + 1),
            _ => None,
        }
    }

    /// The sentences of some letters, cut as they will be once they stand at a position.
    fn sentences_in_place(&self, root: Char, at: u32, letters: &[char]) -> Vec<Range<usize>> {
        let before = self.text_at(root, at.saturating_sub(CONTEXT_CHARS as u32)..at);
        let text = Vec::from_iter(before.chars().chain(letters.iter().copied()));
        let start = text.len() - letters.len();
        let within = sentences(&text).into_iter().filter(|it| it.end > start);
        within.map(|it| it.start.saturating_sub(start)..it.end - start).collect()
    }

    /// What takes back a choice that `who` made, and opens its collision again; unless `choice` is no
    /// such thing, no longer counts, or they have marked that place since.
    pub fn plan_reversal(&self, who: Key, choice: Op) -> Option<Reversal> {
        let graph = &self.graph;
        let Effect::Edit(Edit::Choose { at, marks, text }) = graph.piece(choice).effect() else {
            return None;
        };
        let mut notes = self.collision_index.marks.at(*at..at + 1).map(|(_, op)| op);
        let counts = |op| self.verdicts.counts(graph, op);
        if graph.author(choice) != who
            || !counts(choice)
            || notes.any(|op| op > choice && graph.author(op) == who)
        {
            return None;
        }
        let own_mark = *marks.last()?;
        let is_of_lines =
            matches!(graph.piece(marks[0]).effect(), Effect::Edit(Edit::MovedLines(_)));
        let is_own =
            |op: &Op| self.sides_of(*op).is_some() && self.sides_of(*op) == self.sides_of(own_mark);
        let own_marks = std::iter::successors(Some(own_mark), |&op| graph.prev(op));
        let own_marks = own_marks.take_while(is_own).map(|op| graph.piece(op));
        let own_marks = Vec::from_iter(own_marks);
        let places = own_marks.iter().flat_map(|it| places_of(&it.effect()));
        let places = BTreeSet::from_iter(places.map(|char| self.text.address(char)));
        let (mut inserted, mut deleted) = (Vec::new(), Vec::new());
        let (mut undone, mut records, mut claimed) = (Vec::new(), Vec::new(), Vec::new());
        let earlier = std::iter::successors(graph.prev(choice), |&op| graph.prev(op));
        for piece in earlier.take_while(|&op| op > own_mark).map(|op| graph.piece(op)) {
            match piece.effect() {
                Effect::Typed { .. } | Effect::Pasted { .. } => inserted.extend(piece.chars()),
                Effect::Edit(Edit::Format(it)) if it.attribute.is_line_record() => records.push(it),
                Effect::Edit(Edit::Format(_)) => undone.push(piece.first()),
                Effect::Edit(Edit::Claim(it)) => claimed.extend(it.ranges.iter().cloned()),
                _ => deleted.extend(piece.chars()),
            }
        }

        let inserted = inserted.into_iter().flatten().filter(|&it| self.text.shown().contains(it));
        let inserted = Vec::from_iter(inserted);
        let formats = self.plan_unformatting(&undone, &inserted);
        let splice = Splice { deleted: self.deletable(inserted), anchor: Anchor::after(*at) };
        let removal = Replacement { splice, text: String::new(), formatting: None, lines: None };
        // Text that has been excluded since would not show even without the choice.
        let deleted = deleted.into_iter().flatten().filter(|&it| counts(graph.origin(it).0));
        let deleted = deleted.filter(|&it| graph.origin(it).0 < own_mark);
        let deleted = self.text.sort(union(deleted.map(|char| char..char + 1)));
        let deleted = Vec::from_iter(deleted.into_iter().flatten());
        let mut formatting = CopyFormatting::undoing(self, &undone);
        let heads = FormerHeads::new(self, self.root_of(*at));
        let is_head = |char| {
            !is_of_lines && heads.contains(char) && !places.contains(&self.text.address(char))
        };
        // A copy goes before its original, so it is cut at each mark, which then keeps its place.
        let gaps = deleted.chunk_by(|&one, &next| {
            let between = self.text.address(one)..self.text.address(next);
            let adjoins =
                self.text.touches(one, next) && (!is_of_lines || self.text.previous(next) == one);
            adjoins && !is_head(next) && places.range(between).next().is_none()
        });
        let retyped = gaps.map(|chars| {
            let left = if is_head(chars[0]) { chars[0] } else { self.text.previous(chars[0]) };
            // What moved lines left behind is known by its hanging from the words that it restores.
            let anchor = match is_of_lines {
                true if self.letter(chars[0]) == '\n'
                    && graph.origin(left).0 > graph.origin(chars[0]).0 =>
                {
                    self.text.anchor_after(left)
                }
                true => Anchor::before(chars[0]),
                false if is_head(chars[0]) => self.text.anchor_after(left),
                false => self.anchor_between(left, Some(chars[0])),
            };
            Replacement {
                splice: Splice { deleted: Vec::new(), anchor },
                text: self.spell(chars),
                formatting: Some((left, formatting.of(left, chars))),
                lines: None,
            }
        });
        let replacements = retyped.chain([removal]).collect();
        let letters = deleted.iter().copied().filter(|&it| self.letter(it) != '\n');
        let copied = (is_of_lines || !claimed.is_empty())
            .then(|| (own_mark..choice, letters.map(Some).collect()));
        let reopening = if is_of_lines {
            Reopening::Lines { at: *at, text: *text, choice }
        } else {
            let marks = own_marks.iter().filter_map(|it| it.edit());
            let marks = Vec::from_iter(marks.map(|it| self.with_sides_since(it, choice)));
            (!marks.is_empty()).then_some(Reopening::Sentence(marks))?
        };
        let heads = self.plan_old_first_heads(&records, own_mark, &deleted);
        Some(Reversal { replacements, formats, heads, claimed, copied, reopening })
    }

    /// A mark that also names any colleague who has changed its sentence since a choice, so that their wordings are offered too.
    fn with_sides_since(&self, mark: Edit, choice: Op) -> Edit {
        let Edit::Mark { at, mut sides } = mark else { return mark };
        let (position, reader) = (self.position_of(at), &mut Reader::unlimited());
        let place = position..position;
        if let Some(excerpt) = Excerpt::around(self, self.root_of(at), &place, 0, reader) {
            for sentence in excerpt.at(&place) {
                let stretch = excerpt.narrow(self, sentence, reader);
                let present = stretch.iter().flat_map(|it| {
                    it.sides(&it.contributions(&Inquiry::new(it, &excerpt, sentence).cells))
                });
                sides.extend(Vec::from_iter(present.filter(|it| {
                    *it > choice
                        && self.graph.author(*it) != self.graph.author(choice)
                        && !sides.contains(it)
                })));
            }
        }
        sides.truncate(limits::SIDES);
        Edit::Mark { at, sides }
    }
}

/// A text after some changes, with the offset that each letter had if it is one that was kept.
fn changed(old: &str, changes: &[(Range<usize>, &str)]) -> (String, Vec<Option<u32>>) {
    let (mut text, mut offsets) = (String::new(), Vec::new());
    let mut letters = old.char_indices().zip(0..).peekable();
    for (bytes, typed) in changes.iter().chain([&(old.len()..old.len(), "")]) {
        while let Some(((at, letter), offset)) = letters.next_if(|it| it.0.0 < bytes.end) {
            if at < bytes.start {
                text.push(letter);
                offsets.push(Some(offset));
            }
        }
        text.push_str(typed);
        offsets.extend(typed.chars().map(|_| None));
    }
    (text, offsets)
}

impl Author<'_> {
    /// Signs a choice, and returns the operation by which it can be [undone](Dossier::plan_reversal).
    pub fn choose(&mut self, choice: &Choice) -> Result<Op, Refusal> {
        match &choice.0 {
            Plan::Sentence(rewording) => self.reword(rewording),
            Plan::Lines(settlement) => self.settle(settlement),
            Plan::Tangle(untangling) => self.untangle(untangling),
        }
    }

    fn reword(&mut self, choice: &Rewording) -> Result<Op, Refusal> {
        let Collision { landmark: at, ref sides, ref open_marks, ref other_places, .. } =
            choice.collision;
        let (recorder, dossier) = self.recorder_and_dossier();
        let records = recorder.records(dossier, choice.collision.contributions.clone());
        records.iter().try_for_each(|record| self.edit(record).map(drop))?;
        let mut marks = open_marks.clone();
        for (&at, rivals) in &choice.collision.quiet_rivals {
            let sides = rivals.iter().copied().take(limits::SIDES).collect();
            marks.push(self.edit(&Edit::Mark { at, sides })?);
        }
        for &place in other_places.iter().filter(|&&it| it != at) {
            marks.push(self.edit(&self.dossier().firm_mark(place, sides.clone()))?);
        }
        let mut last = self.edit(&self.dossier().firm_mark(at, sides.clone()))?;
        self.recorder().marked.extend(&choice.collision.firsts);
        self.carry_out(&choice.replacements)?;
        choice.parts.iter().try_for_each(|part| self.edit(part).map(drop))?;
        // Its own edits may have signed doubts, which it answers too.
        let signed = self.graph().pieces(last..self.graph().end()).map(|it| it.first());
        marks.extend(signed.filter(|&it| self.dossier().is_doubt(it)).chain([last]));
        for marks in marks.chunks(limits::SIDES) {
            last = self.edit(&Edit::Choose { at, marks: marks.into(), text: choice.text })?;
        }
        Ok(last)
    }

    /// Signs the undoing of a choice.
    pub fn reverse(&mut self, reversal: &Reversal) -> Result<Op, Refusal> {
        let first = self.graph().end();
        match &reversal.reopening {
            Reopening::Sentence(marks) => {
                marks.iter().try_for_each(|mark| self.edit(mark).map(drop))?;
                self.unformat(&reversal.formats)?;
                self.carry_out(&reversal.replacements)?;
            }
            Reopening::Lines { at, text, choice } => {
                let named = [vec![*choice], self.unformat(&reversal.formats)?].concat();
                for marks in named.chunks(limits::SIDES) {
                    self.edit(&Edit::Choose { at: *at, marks: marks.into(), text: *text })?;
                }
                self.carry_out(&reversal.replacements)?;
            }
        }
        if let Some((edits, originals)) = &reversal.copied {
            self.note_copies(first, edits.clone(), originals)?;
        }
        for record in &reversal.heads {
            self.sign_formats(self.dossier().root_of(record.first), vec![record.clone()])?;
        }
        if !reversal.claimed.is_empty() {
            self.claim_with_new_text(reversal.claimed.clone(), first)?;
        }
        Ok(first)
    }

    /// Formats some documents, and returns the formats that this took.
    fn unformat(&mut self, documents: &[(Char, Spans)]) -> Result<Vec<Op>, Refusal> {
        let first = self.graph().end();
        documents.iter().try_for_each(|(root, spans)| self.format(*root, &[], spans))?;
        let signed = self.graph().pieces(first..self.graph().end());
        let formats = signed.filter(|it| matches!(it.effect(), Effect::Edit(Edit::Format(_))));
        Ok(formats.map(|it| it.first()).collect())
    }

    fn carry_out(&mut self, replacements: &[Replacement]) -> Result<(), Refusal> {
        for Replacement { splice, text, formatting, lines } in replacements {
            match lines {
                Some(lines) => _ = self.rewrite(lines)?,
                None => _ = self.overwrite(splice, text)?,
            }
            if let Some((left, spans)) = formatting {
                self.format_copy(*left, text.chars().count() as u32, spans)?;
            }
        }
        Ok(())
    }
}
