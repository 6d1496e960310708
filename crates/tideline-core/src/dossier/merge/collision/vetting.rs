//! Checking a wording by what it would leave, before it is offered.
//!
//! A wording is read from what one person had seen, over text in which others have moved, added and dropped lines.
//! However it was arrived at, it must keep three rules, and is mended if it does not:
//!
//! 1. Each line that it leaves is one that somebody [wrote](super::written_lines), with no letters of another.
//! 2. A line goes only if its side deleted or replaced it, or if it stands elsewhere too.
//! 3. A line that has been moved is not left in two places.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    Wording,
    inquiry::Inquiry,
    list::items_in,
    other_lines::is_whole,
    relocation::Rival,
    stretch::Stretch,
    twice_moved::are_alike,
    written_lines::{Draft, LineId, WrittenLines},
};
use crate::{Char, Op, limits};

/// A letter of a wording. One that a rival had at the old place of a move is in the cell of the copy.
#[derive(Clone, Copy, PartialEq)]
struct Letter {
    cell: usize,
    char: Char,
    /// The cell that shows it already.
    kept: Option<usize>,
}

/// The letters that a text has of each line. A blank line has none, and is known by its newline.
type Lines = BTreeMap<LineId, Vec<Letter>>;

/// The whole lines that one collision is in.
pub(super) struct Vetting<'a> {
    inquiry: &'a Inquiry<'a>,
    written: WrittenLines<'a>,
    /// What they have before the collision and after it, which no wording can change.
    margins: [Vec<Letter>; 2],
}

impl<'a> Vetting<'a> {
    pub fn of(inquiry: &'a Inquiry<'a>, sides: &[Op]) -> Option<Self> {
        let (stretch, cells) = (inquiry.stretch, &inquiry.cells);
        let is_affordable = sides.len() * stretch.counted_chars <= limits::VETTED_CHARS;
        let written =
            (is_affordable && !cells.is_empty()).then(|| WrittenLines::of(stretch, sides))??;
        let mut vetting = Self { inquiry, written, margins: Default::default() };
        let margin = |cells: &mut dyn Iterator<Item = usize>| {
            let shown = cells.filter(|&it| stretch.is_shown(it));
            vetting.letters(shown.take_while(|&it| stretch.letter(it) != '\n'))
        };
        vetting.margins =
            [margin(&mut (0..cells.start).rev()), margin(&mut (cells.end..stretch.chars.len()))];
        vetting.margins[0].reverse();
        Some(vetting)
    }

    /// What to offer instead of the wording of a side, who may be a `rival`, if that breaks a rule.
    pub fn mended(&self, wording: &Wording, side: Op, rival: Option<&Rival>) -> Option<Wording> {
        let with_margins =
            |inner| [&self.margins[0], inner, &self.margins[1]].map(Vec::as_slice).concat();
        let (present, own) =
            (self.letters(self.inquiry.shown_cells()), self.letters_of(wording, rival)?);
        let (present, outcome) = (with_margins(&present), with_margins(&own));
        let (standing, mut lines) = (self.lines_of(&present)?, self.lines_of(&outcome)?);
        if standing.keys().any(|&it| self.is_wrapped(it)) && items_in(self.inquiry.text) == 0 {
            return None;
        }
        let is_blank = |line: &LineId| self.inquiry.stretch.letter(*line) == '\n';
        lines.retain(|line, letters| {
            if is_blank(line) {
                return standing.contains_key(line) || self.written.was_blank(*line);
            }
            if !self.is_sound(letters) {
                *letters = self.sound_version(*line, letters, &standing, side);
            }
            !letters.is_empty()
        });
        for (&line, letters) in standing.iter().filter(|it| !is_blank(it.0)) {
            if !lines.contains_key(&line) && !self.may_drop(letters, &lines, side, rival) {
                let letters = self.sound_version(line, letters, &standing, side);
                lines.extend((!letters.is_empty()).then_some((line, letters)));
            }
        }
        self.drop_doubles(&mut lines, &standing);
        let mended = self.joined(lines, &outcome)?;
        let inner =
            mended.strip_prefix(&self.margins[0][..])?.strip_suffix(&self.margins[1][..])?;
        Some(self.wording(inner, wording)).filter(|it| it.text != wording.text)
    }

    fn letters(&self, cells: impl Iterator<Item = usize>) -> Vec<Letter> {
        let stretch = self.inquiry.stretch;
        let letter = |cell| Letter {
            cell,
            char: stretch.chars[cell],
            kept: stretch.is_shown(cell).then_some(cell),
        };
        cells.map(|it| letter(self.written.counted(it))).collect()
    }

    fn cell_of(&self, char: Char) -> Option<usize> {
        self.inquiry.stretch.find_cell(char)
    }

    fn letters_of(&self, wording: &Wording, rival: Option<&Rival>) -> Option<Vec<Letter>> {
        let shown = Vec::from_iter(self.inquiry.shown_cells());
        let replaced = rival.map_or(Some(0..0), |it| self.inquiry.replaced_by(it))?;
        let carried = replaced.start..replaced.start + rival.map_or(0, |it| it.chars.len());
        let letter = |(index, &char): (usize, &Char)| {
            if !carried.contains(&index) {
                return self.letters(self.cell_of(char).into_iter()).pop();
            }
            let offset = wording.offsets[index].map(|it| it as usize);
            let kept = offset.filter(|it| replaced.contains(it)).map(|it| shown[it]);
            Some(Letter { cell: shown[replaced.start], char, kept })
        };
        wording.chars.iter().enumerate().map(letter).collect()
    }

    /// There are none if someone has cut a line in two, since the rules then say nothing.
    fn lines_of(&self, text: &[Letter]) -> Option<Lines> {
        let is_newline =
            |it: &Letter| self.is_local(it) && self.inquiry.stretch.letter(it.cell) == '\n';
        let (mut lines, mut met) = (Lines::new(), BTreeSet::new());
        for line in text.chunk_by(|_, next| !is_newline(next)) {
            let (mut parts, mut last) = (Lines::new(), None);
            let mut letters = line.iter().filter(|it| !is_newline(it)).peekable();
            if letters.peek().is_none() {
                parts.insert(line[0].cell, Vec::new());
            }
            let known = |it: &Letter| {
                Some(self.written.line_of(it.cell))
                    .filter(|&it| !self.written.drafts(it).is_empty())
            };
            // Letters that no draft has any longer go with those beside them.
            last = last.or(letters.clone().find_map(known));
            for letter in letters.filter(|it| met.insert((it.cell, it.char))) {
                last = known(letter).or(last);
                parts.entry(last?).or_default().push(*letter);
            }
            for (id, part) in parts {
                lines.insert(id, part).is_none_or(|it| it.is_empty()).then_some(())?;
            }
        }
        Some(lines)
    }

    /// Whether a line is only a part of a sentence, which is then disputed as a whole.
    fn is_wrapped(&self, line: LineId) -> bool {
        let text =
            |it: &Draft| Vec::from_iter(it.cells.iter().map(|&it| self.inquiry.stretch.letter(it)));
        let Stretch { dossier, chars, .. } = self.inquiry.stretch;
        let is_clause =
            |it: &Draft| it.newlines.iter().flatten().all(|&it| dossier.is_clause(chars[it]));
        let is_whole =
            |it: &Draft| is_whole(&text(it)) || it.newlines != [None; 2] && is_clause(it);
        self.written.drafts(line).iter().map(is_whole).max() == Some(false)
    }

    fn spell(&self, letters: &[Letter]) -> String {
        letters.iter().map(|it| self.inquiry.stretch.dossier.letter(it.char)).collect()
    }

    fn is_local(&self, letter: &Letter) -> bool {
        self.inquiry.stretch.chars[letter.cell] == letter.char
    }

    /// A rival's words are as they had them elsewhere, and a margin may have a collision of its own.
    fn is_sound(&self, letters: &[Letter]) -> bool {
        letters.iter().any(|it| !self.is_local(it) || self.is_in_margin(it.cell))
            || self.written.is_sound(&Vec::from_iter(letters.iter().map(|it| it.cell)))
    }

    fn is_in_margin(&self, cell: usize) -> bool {
        self.inquiry.stretch.is_shown(cell) && !self.inquiry.cells.contains(&cell)
    }

    /// What takes the place of some letters of a line: that line as it stands, or else as the side left it, or
    /// else the draft that has most of them. Nothing does if they are only the remains of a line that is gone.
    fn sound_version(
        &self,
        line: LineId,
        letters: &[Letter],
        standing: &Lines,
        side: Op,
    ) -> Vec<Letter> {
        let (stretch, graph) = (self.inquiry.stretch, &self.inquiry.stretch.dossier.graph);
        if let Some(letters) = standing.get(&line).filter(|it| self.is_sound(it)) {
            return letters.clone();
        }
        let own = BTreeSet::from_iter(letters.iter().map(|it| it.cell));
        let is_left = |cell: &&usize| own.contains(cell) || stretch.is_shown(**cell);
        let drafts = self.written.drafts(line).iter();
        let drafts =
            drafts.filter(|it| 2 * it.cells.iter().filter(is_left).count() > it.cells.len());
        let best = drafts.min_by_key(|it| {
            let gone = it.cells.iter().filter(|it| !is_left(it)).count();
            (gone, graph.author(it.edit) != graph.author(side), graph.id(it.edit))
        });
        self.letters(best.into_iter().flat_map(|it| it.cells.iter().copied()))
    }

    /// The second rule, for a line that stands and is not among the `lines` of a wording.
    fn may_drop(&self, letters: &[Letter], lines: &Lines, side: Op, rival: Option<&Rival>) -> bool {
        let (stretch, dossier) = (self.inquiry.stretch, self.inquiry.stretch.dossier);
        let (graph, first) = (&dossier.graph, letters[0]);
        let (mut kin, writing) = (self.kin_of(letters), self.written.writing_of(first.cell));
        // A line that is only guessed to reword the rival's must not go unnoticed among others.
        let is_alone = !self.inquiry.text.contains(&'\n');
        kin.extend(rival.map(|it| it.source).filter(|&it| is_alone || !dossier.counts_char(it)));
        let is_deleted = |&char: &Char| {
            dossier.deleters_of()(char..char + 1).into_iter().any(|cut| {
                dossier.had_seen(side, cut)
                    && dossier.moves_out_of(char..char + 1).all(|it| it.1.cut != cut)
                    && (char == first.char
                        || graph.author(cut) != graph.author(writing)
                            && !dossier.had_seen(cut, graph.origin(first.char).0))
            })
        };
        // A rewording stays between the newlines of the line that it replaces, which its author has not moved on.
        let is_rewording = || {
            let drafts = self.written.drafts(self.written.line_of(first.cell)).iter();
            let own = drafts.filter(|it| graph.author(it.edit) == graph.author(writing));
            let mut newlines = own.flat_map(|it| it.newlines).flatten();
            let place = newlines.clone().filter(|&it| it < first.cell).max().unwrap_or(0)
                ..newlines.clone().filter(|&it| it > first.cell).min().unwrap_or(usize::MAX);
            let made_way = self.inquiry.moves_away().any(|(source, moved)| {
                place.contains(&source.start)
                    && dossier.counts_char(moved.first)
                    && !moved.copy.contains(&first.char)
                    && graph.author(moved.cut) == graph.author(graph.origin(first.char).0)
            });
            !made_way
                && !dossier.had_seen(side, writing)
                && newlines.all(|it| dossier.had_seen(side, graph.origin(stretch.chars[it]).0))
        };
        // An undo types a line again with no note.
        let is_original = |other: &Vec<Letter>| {
            other.first().is_some_and(|it| it.kept.is_none())
                && are_alike([&self.spell(other), &self.spell(letters)])
        };
        kin.iter().any(|&it| self.stays(it, lines))
            || lines.values().any(is_original)
            || kin.iter().chain([&first.char]).any(is_deleted)
            || kin.iter().all(|&it| !dossier.counts_char(it)) && is_rewording()
    }

    /// Whether a character shows beyond the collision, or its line is among some `lines`.
    fn stays(&self, char: Char, lines: &Lines) -> bool {
        let cell = self.cell_of(char);
        cell.is_some_and(|it| lines.contains_key(&self.written.line_of(it)))
            || self.inquiry.stretch.dossier.text.shown().contains(char)
                && cell.is_none_or(|it| self.is_in_margin(it))
    }

    /// The first letters of the other places that a line has been moved from and to, by anyone.
    fn kin_of(&self, letters: &[Letter]) -> Vec<Char> {
        let dossier = self.inquiry.stretch.dossier;
        let line = self.written.line_of(letters[0].cell);
        let mut kin = vec![self.inquiry.stretch.chars[line]];
        let copy = letters.iter().take(limits::SIDES).find_map(|it| {
            let char = self.inquiry.stretch.chars[it.cell];
            dossier.moves_into(char..char + 1).next()
        });
        kin.extend(copy.map(|it| it.1.copy.start).filter(|&it| it != kin[0]));
        for index in 0..limits::SIDES {
            let Some(&char) = kin.get(index) else { break };
            let sources =
                dossier.moves_into(char..char + 1).filter(|it| dossier.begins_alike(it.1));
            let sources = sources.map(|it| it.1.first);
            let copies = dossier.moves_out_of(char..char + 1).take(limits::SIDES);
            let copies = copies.filter(|it| dossier.begins_alike(it.1));
            let copies =
                copies.map(|it| dossier.start_of_copy(&it.1.copy).unwrap_or(it.1.copy.start));
            for other in sources.chain(copies).take(limits::SIDES) {
                kin.extend((!kin.contains(&other)).then_some(other));
            }
        }
        kin.retain(|&it| self.cell_of(it).is_none_or(|it| self.written.line_of(it) != line));
        kin
    }

    /// The third rule. Only a copy that reads the same is dropped, so that nobody's change goes with it.
    fn drop_doubles(&self, lines: &mut Lines, standing: &Lines) {
        let dossier = self.inquiry.stretch.dossier;
        let mut order = Vec::from_iter(lines.iter().filter(|it| !it.1.is_empty()).map(|it| *it.0));
        order.sort_by_key(|it| standing.contains_key(it));
        for line in order {
            let own = self.spell(&lines[&line]);
            let is_same = |&char: &Char| {
                let other = self.cell_of(char).and_then(|it| lines.get(&self.written.line_of(it)));
                other.is_some_and(|it| self.spell(it) == own)
                    || !standing.contains_key(&line)
                        && other.is_none()
                        && self.stays(char, lines)
                        && dossier.text_at(dossier.root_of(char), dossier.line_around(char)) == own
            };
            if self.kin_of(&lines[&line]).iter().any(is_same) {
                lines.remove(&line);
            }
        }
    }

    /// Some lines in reading order, with the newlines that the `outcome` had between them where it can.
    fn joined(&self, lines: Lines, outcome: &[Letter]) -> Option<Vec<Letter>> {
        let (stretch, had) =
            (self.inquiry.stretch, BTreeSet::from_iter(outcome.iter().map(|it| it.cell)));
        let is_newline = |&it: &usize| {
            stretch.letter(it) == '\n'
                && (had.contains(&it) || stretch.dossier.counts_char(stretch.chars[it]))
        };
        let lines = lines.into_iter().map(|(id, it)| (it.first().map_or(id + 1, |it| it.cell), it));
        let mut lines = Vec::from_iter(lines);
        lines.sort_by_key(|it| it.0);
        // The text may begin with the end of a blank line.
        let (mut text, mut done) =
            (Vec::new(), outcome.first().map(|it| it.cell).filter(is_newline));
        done = done.filter(|&it| stretch.is_shown(it));
        for (start, letters) in lines {
            if let Some(done) = done {
                let between = (done..start).filter(is_newline);
                let head = between.max_by_key(|&it| (had.contains(&it), stretch.is_shown(it)));
                let other = || (0..start).rev().chain(start..stretch.chars.len()).find(is_newline);
                let mut letter = self.letters(head.or_else(other).into_iter()).pop()?;
                letter.kept = letter.kept.and(head);
                text.push(letter);
            }
            done = Some(letters.iter().map(|it| it.kept.unwrap_or(it.cell)).max().unwrap_or(start));
            text.extend(letters);
        }
        Some(text)
    }

    fn wording(&self, letters: &[Letter], old: &Wording) -> Wording {
        let chars = Vec::from_iter(letters.iter().map(|it| it.char));
        Wording {
            authors: old.authors.clone(),
            text: self.inquiry.stretch.dossier.spell(&chars),
            offsets: self.inquiry.offsets_in_order(letters.iter().map(|it| it.kept)),
            chars,
            elsewhere: Vec::new(),
        }
    }
}
