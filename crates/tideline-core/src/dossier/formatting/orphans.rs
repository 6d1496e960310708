//! Words that outlive the footnote, item or other paragraph that they were typed in.
//!
//! A paragraph's style is on a newline. If one person deletes a whole paragraph while another adds a
//! sentence to it, that sentence is left in the neighbouring paragraph, and reads as part of it.
//!
//! Where the deletion [recorded](crate::dossier::merge::lines) what became of the newline, that says so. This file works it
//! out for the deletions that have no record, such as all of those in formats 3 to 5.

use std::ops::Range;

use super::{Formatting, Layer};
use crate::{Attribute, Char, Dossier, Op, limits};

/// Words that are all that is left of a paragraph, and now stand in another.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Orphans<'a> {
    /// Where they are.
    pub positions: Range<u32>,
    /// The style of the paragraph that they were typed in, unless its newline now serves the next.
    pub style: Option<&'a str>,
    /// The style of the words that follow them in the line, if those began a paragraph.
    pub style_of_rest: Option<&'a str>,
    /// Whether they came as a line of their own, which nobody has deleted. Only their place is then in doubt.
    pub are_owed: bool,
    /// Whether they are a whole line, perhaps a blank one, that nobody meant to leave.
    pub is_line: bool,
    /// If that is a blank first line, and new lines follow it: the position at which the last of those runs
    /// into the line that was to be first, and the style of that line.
    pub run_in: Option<(u32, &'a str)>,
    /// If no words are out of place, but a blank line may be missing or left over: the newlines there.
    pub newlines_in_doubt: Option<Range<u32>>,
}

impl Orphans<'_> {
    /// The value of [`Attribute::GONE`] that keeps them where they are: over the words, or on such a line's head.
    pub const KEPT: &'static str = "kept";
    /// Its value on a head that is inserted to give them a line of their own.
    pub const HOUSED: &'static str = "housed";
}

/// The counted characters from one newline, shown or not, up to the next.
struct Line {
    newline: Char,
    /// The position of its first shown character.
    start: u32,
    shown: Vec<Char>,
    deleted: Vec<Char>,
}

/// The deletions of a newline.
struct Joining {
    newline: Char,
    deletions: Vec<Op>,
}

struct Search<'a, Deletions> {
    dossier: &'a Dossier,
    formatting: Formatting,
    /// The layers of [`Attribute::GONE`] and [`Attribute::SEAM`].
    records: [Layer<'a>; 2],
    deletions_of: Deletions,
    /// How many more may be passed over for being in a collision, which is costly to ask.
    inquiries: usize,
}

impl Dossier {
    /// The first orphans of each paragraph in the document with this root, in reading order.
    pub fn orphans(&self, root: Char) -> Vec<Orphans<'_>> {
        let mut found = self.homeless(root);
        found.extend(self.unrecorded_orphans(root));
        found.extend(self.doubtful_spacing(root));
        if !found.is_empty() {
            // Words that a move left behind are offered where their line went.
            let remains = self.remains_of_moves();
            let is_offered = |it: &Orphans| {
                let mut chars = self.text.chars_at(root, it.positions.clone()).flatten();
                let head =
                    self.char_in_slot(root, it.positions.start).filter(|_| it.positions.is_empty());
                head.is_none_or(|it| remains.contains(&it)) && chars.all(|it| remains.contains(&it))
            };
            found.retain(|it| !is_offered(it));
        }
        found.sort_by_key(|it| (it.positions.start, it.newlines_in_doubt.is_some()));
        found
    }

    /// Words that pass from one plain paragraph to another are none, since they mean there what they meant before.
    fn unrecorded_orphans(&self, root: Char) -> Vec<Orphans<'_>> {
        let formats = self.formats.of(root);
        if formats.ascending(Attribute::PARAGRAPH).next().is_none() {
            return Vec::new();
        }
        let mut search = Search {
            dossier: self,
            formatting: Formatting::from_formats(self, root, formats),
            records: [Attribute::GONE, Attribute::SEAM].map(|it| Layer::new(&self.now(), root, it)),
            deletions_of: self.counted_deletions_of(),
            inquiries: limits::SIDES,
        };
        let (view, mut found) = (self.now(), Vec::new());
        let (mut lines, mut line, mut position) = (Vec::new(), Line::after(root, 0), 0);
        let all = view.all_chars(root).flat_map(|it| it.clone().zip(self.graph.chars(it)));
        for (char, letter) in all {
            let is_shown = view.shows(char);
            position += u32::from(is_shown);
            if !is_shown && !view.counts(self.graph.origin(char).0) {
                continue;
            }
            match letter {
                '\n' => lines.push(std::mem::replace(&mut line, Line::after(char, position))),
                _ if is_shown => line.shown.push(char),
                _ => line.deleted.push(char),
            }
            if letter == '\n' && is_shown {
                found.extend(search.paragraph(&lines));
                lines.clear();
            }
        }
        lines.push(line);
        found.extend(search.paragraph(&lines));
        found
    }
}

impl Line {
    fn after(newline: Char, start: u32) -> Self {
        Self { newline, start, shown: Vec::new(), deleted: Vec::new() }
    }

    fn end(&self) -> u32 {
        self.start + self.shown.len() as u32
    }
}

impl<'a, Deletions: FnMut(Char) -> Option<Vec<Op>>> Search<'a, Deletions> {
    /// The first orphans among the lines of one paragraph, of whose newlines only the first is shown.
    fn paragraph(&mut self, lines: &[Line]) -> Option<Orphans<'a>> {
        let (own, end) = (lines.first()?.newline, lines.last()?.end());
        let mut gap_start = 1;
        for (index, line) in lines.iter().enumerate().filter(|it| !it.1.shown.is_empty()) {
            let gap = &lines[gap_start..=index];
            gap_start = index + 1;
            let found = match index {
                // Whoever deletes a paragraph with the newline after it joins the first line to the next.
                0 if line.end() < end => {
                    self.joining(lines[1].newline, line, &line.deleted).map(|it| (it, &lines[..1]))
                }
                _ => self.last_joining(gap, line),
            };
            let Some((joining, home)) = found else { continue };
            let styles = [own, joining.newline].map(|it| self.style_of(it));
            if styles == [""; 2] || !self.is_orphaned(own, &joining, home) {
                continue;
            }
            // The words may go on past a newline that their own author typed and deleted.
            let is_theirs = |it: &&Line| {
                index > 0
                    && it.shown.iter().all(|&char| !self.had_seen(&joining, char))
                    && !self.had_seen(&joining, it.newline)
            };
            let last = lines[index + 1..].iter().take_while(is_theirs).last().unwrap_or(line);
            let style = (index > 0).then_some(styles[1]);
            return Some(Orphans {
                positions: line.start..last.end(),
                style,
                ..Orphans::default()
            });
        }
        None
    }

    /// The last of some lines whose newline was deleted behind the back of whoever wrote in the last of
    /// them, with the lines from that one on.
    fn last_joining<'b>(&mut self, gap: &'b [Line], line: &Line) -> Option<(Joining, &'b [Line])> {
        (0..gap.len()).rev().find_map(|index| {
            let joining = self.joining(gap[index].newline, line, &gap[index].deleted)?;
            Some((joining, &gap[index..]))
        })
    }

    /// The deletions of a newline, if the first or the last words of a line were written apart from them
    /// all, by someone who knew the newline or some of the text that went with it.
    fn joining(&mut self, newline: Char, line: &Line, deleted: &[Char]) -> Option<Joining> {
        let dossier = self.dossier;
        if self.records.iter().any(|it| it.format_at(newline).is_some()) {
            return None;
        }
        let joining = Joining { newline, deletions: (self.deletions_of)(newline)? };
        let is_orphan = |&char: &Char| {
            let typing = dossier.graph.origin(char).0;
            let knew = |&other: &Char| dossier.had_seen(typing, dossier.graph.origin(other).0);
            joining.deletions.iter().all(|&it| dossier.are_concurrent([it, typing]))
                && (knew(&newline) || deleted.iter().any(knew))
        };
        let mut ends = line.shown.first().into_iter().chain(line.shown.last());
        ends.any(is_orphan).then_some(joining)
    }

    /// Whether the words of the last of some lines have lost their paragraph, and nobody has yet decided
    /// that they should stand in the one whose newline is `own`.
    fn is_orphaned(&mut self, own: Char, joining: &Joining, home: &[Line]) -> bool {
        let (dossier, Some(Line { shown, .. })) = (self.dossier, home.last()) else { return false };
        let is_letter =
            |&char: &Char| !dossier.graph.chars(char..char + 1).all(char::is_whitespace);
        let Some(first) = shown.iter().copied().find(is_letter) else { return false };
        // Whoever keeps some of a paragraph means to join it to its neighbour, with whatever is added to it.
        let is_kept = |char| self.records[0].value_at(char) == Orphans::KEPT;
        if shown.iter().any(|&char| self.had_seen(joining, char) || is_kept(char)) {
            return false;
        }
        let saw_both = |op: Op| {
            dossier.had_seen(op, dossier.graph.origin(first).0)
                && joining.deletions.iter().any(|&it| dossier.had_seen(op, it))
        };
        // A record tells only of what is near an edit. So words that were added after a joining seem to
        // be orphans once the rest is deleted, but whoever deleted that has recorded both.
        let old = home.iter().flat_map(|it| &it.deleted).filter(|&&it| self.had_seen(joining, it));
        let old = Vec::from_iter(old.copied());
        let mut tidyings = old.into_iter().filter_map(&mut self.deletions_of).flatten();
        if saw_both(dossier.graph.origin(own).0) || tidyings.any(saw_both) {
            return false;
        }
        let Some(left) = self.inquiries.checked_sub(1) else { return true };
        self.inquiries = left;
        !dossier.is_or_was_a_collision(first, saw_both)
    }

    fn had_seen(&self, joining: &Joining, char: Char) -> bool {
        let typing = self.dossier.graph.origin(char).0;
        joining.deletions.iter().any(|&it| self.dossier.had_seen(it, typing))
    }

    fn style_of(&self, newline: Char) -> &'a str {
        let format = self.formatting.in_force(self.dossier, Attribute::PARAGRAPH, newline);
        format.map_or("", |it| self.dossier.value_of(it))
    }
}
