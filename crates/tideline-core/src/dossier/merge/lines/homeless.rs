//! Words that show under a head which is not theirs, and lines that are only what is left of others.
//!
//! One pass in reading order finds them, from the records on the hidden heads. A hidden newline that has no
//! record is passed over, and is left to [`orphans`](crate::dossier::formatting).

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use super::{GONE, JOINED, LEAD, styles::continuation_of};
use crate::{
    Anchor, Attribute, Char, Dossier, Op, Orphans, dossier::formatting::Layer, graph::Effect,
    limits,
};

/// Why the words that follow a hidden head have no place in the line that they show in.
#[derive(Clone, Copy)]
struct Cause {
    head: Char,
    /// The deletion that hid it, unless it is hidden because it is excluded.
    deletion: Option<Op>,
    /// The join that has passed this cause on from the line above. Whoever has not seen it has decided nothing.
    joining: Option<Op>,
}

impl Cause {
    fn of(head: Char, deletion: Option<Op>) -> Self {
        Self { head, deletion, joining: None }
    }
}

/// The line that is being read.
struct Line {
    head: Char,
    start: u32,
    /// Whether it would not be there at all, had its authors worked in turn.
    is_left_over: bool,
    /// If it was split from a line that was dropped meanwhile, that deletion.
    dropping: Option<Op>,
    /// Whether it is left over if it is blank, since only an excluded edit gave its head a purpose.
    is_spare: bool,
    orphans: Option<(Range<u32>, Char)>,
    /// The head of the words that follow those.
    head_of_rest: Option<Char>,
}

struct Search<'a> {
    dossier: &'a Dossier,
    root: Char,
    styles: Layer<'a>,
    gone: Layer<'a>,
    seams: Layer<'a>,
    position: u32,
    line: Line,
    cause: Option<Cause>,
    /// The shown characters that have been passed for that cause.
    words: Vec<Char>,
    /// For each character from which a join was made: the cause there, and the head of its line.
    joins: BTreeMap<Char, Option<(Option<Cause>, Char)>>,
    /// For each character from which excluded lines hang, the same before them.
    before_excluded: BTreeMap<Char, (Option<Cause>, Char)>,
    /// The heads that were made for excluded first lines, by those who added lines above them.
    stand_ins: BTreeSet<Char>,
    /// How many more may be passed over for being in a collision, which is costly to ask.
    inquiries: usize,
    found: Vec<Orphans<'a>>,
}

impl Dossier {
    /// The first such words of each line in the document with this root, in reading order.
    pub(in crate::dossier) fn homeless(&self, root: Char) -> Vec<Orphans<'_>> {
        let view = self.now();
        let [styles, gone, seams] = [Attribute::PARAGRAPH, Attribute::GONE, Attribute::SEAM]
            .map(|it| Layer::new(&view, root, it));
        if gone.is_unused() && seams.is_unused() && view.excluded_count() == 0 {
            return Vec::new();
        }
        let joins =
            seams.formats().filter_map(|it| Some((self.format_of(it)?.first, None))).collect();
        let (before_excluded, stand_ins, words, found) = Default::default();
        let (line, inquiries) = (Line::at(root, 0), limits::SIDES);
        let mut search = Search {
            dossier: self,
            root,
            styles,
            gone,
            seams,
            position: 0,
            line,
            cause: None,
            words,
            joins,
            before_excluded,
            stand_ins,
            inquiries,
            found,
        };
        search.cause = search.dropping_of(root).map(|it| Cause::of(root, Some(it)));
        for chars in view.all_chars(root) {
            let has_join = search.joins.range(chars.clone()).next().is_some();
            for (char, letter) in chars.clone().zip(self.graph.chars(chars)) {
                match (letter, view.shows(char)) {
                    ('\n', true) => search.pass_shown_head(char),
                    ('\n', false) => search.pass_hidden_head(char),
                    (_, true) => search.pass_letter(char),
                    (_, false) => {}
                }
                if has_join && let Some(join) = search.joins.get_mut(&char) {
                    *join = Some((search.cause, search.line.head));
                }
            }
        }
        search.end_line();
        search.found
    }
}

impl Line {
    fn at(head: Char, start: u32) -> Self {
        Self {
            head,
            start,
            is_left_over: false,
            dropping: None,
            is_spare: false,
            orphans: None,
            head_of_rest: None,
        }
    }
}

impl Search<'_> {
    fn pass_letter(&mut self, char: Char) {
        if self.cause.is_some() && self.gone.value_at(char) == Orphans::KEPT {
            self.set_cause(None);
        }
        // Whoever writes in such a line knowing of that deletion, as a choice does, means it to be there. So did
        // whoever added it whole, and it has this head only for having been pushed down from the top.
        let is_meant = |deletion| {
            self.dossier.had_seen(self.typing_of(char), deletion) || self.is_of_whole_line(char)
        };
        if self.line.dropping.is_some_and(is_meant) {
            (self.line.is_left_over, self.line.dropping) = (false, None);
        }
        self.words.extend(self.cause.map(|_| char));
        self.position += 1;
    }

    fn pass_shown_head(&mut self, head: Char) {
        let (above, is_blank) = (self.line.head, self.line.start == self.position);
        // Two people have each dropped one of the first two lines, and so both deleted the same newline.
        let is_headless = self.position == 0 && self.dropping_of(above).is_some();
        // Two people have each given the same words a line of their own.
        let is_doubled = is_blank
            && [above, head].iter().all(|&it| self.gone.value_at(it) == Orphans::HOUSED)
            && self.dossier.are_concurrent([above, head].map(|it| self.typing_of(it)));
        self.line.is_left_over |= is_headless || is_doubled;
        let dropping = self.dropping_of(head).filter(|&deletion| {
            !self.dossier.graph.is_in_lines(head)
                && self.dossier.are_concurrent([deletion, self.typing_of(head)])
        });
        // Whoever drops a first line need not delete its head, which shows again if its hiding is excluded.
        let is_dropped = self.gone.format_at(head).is_some_and(|record| {
            self.dossier.value_of(record) == GONE
                && self.dossier.format_of(record).is_some_and(|it| it.first == head)
        });
        let is_spare = is_dropped || self.stand_ins.contains(&head);
        self.end_line();
        self.position += 1;
        let is_left_over = dropping.is_some();
        self.line = Line { is_left_over, dropping, is_spare, ..Line::at(head, self.position) };
    }

    fn pass_hidden_head(&mut self, head: Char) {
        let dossier = self.dossier;
        if !dossier.text.visibility.is_inserted(head) {
            return self.pass_excluded_head(head);
        }
        if dossier.review.is_spare_char(&dossier.graph, head) {
            return;
        }
        let seam = self.seams.format_at(head).map(|it| (it, dossier.value_of(it)));
        match (self.dropping_of(head), seam) {
            (Some(deletion), _) => self.set_cause(Some(Cause::of(head, Some(deletion)))),
            (None, Some((record, LEAD))) => self.pass_lead(head, dossier.deletion_before(record)),
            (None, Some((record, JOINED))) => self.pass_join(head, record),
            (None, _) => {}
        }
    }

    fn pass_lead(&mut self, head: Char, deletion: Op) {
        if self.position == 0 {
            self.line.head = head;
        }
        // Under a colleague's new first line, its words are a line of their own as before.
        let is_alike = self.styles.value_at(head) == self.styles.value_at(self.line.head);
        let is_at_home = self.line.start == self.position && is_alike;
        self.set_cause((!is_at_home).then_some(Cause::of(head, Some(deletion))));
        if self.line.start < self.position
            && self.dossier.graph.is_in_lines(self.line.head)
            && let Some(top) =
                self.found.first_mut().filter(|it| it.is_line && it.positions.end == 0)
        {
            top.run_in.get_or_insert((self.position, self.styles.value_at(head)));
        }
        if self.line.is_left_over && self.line.start < self.position {
            self.line.orphans.get_or_insert((self.line.start..self.position, self.line.head));
        }
        self.line.head_of_rest = Some(head);
        (self.line.is_left_over, self.line.is_spare) = (false, false);
    }

    fn pass_join(&mut self, head: Char, record: Op) {
        let (dossier, deletion) = (self.dossier, self.dossier.deletion_before(record));
        let upper = dossier.format_of(record).and_then(|it| *self.joins.get(&it.first)?);
        let Some((cause, upper_head)) = upper else { return };
        let cause = if upper_head == self.line.head {
            let is_unseen =
                |it: &Cause| it.deletion.is_none_or(|it| dossier.are_concurrent([it, deletion]));
            cause.filter(is_unseen).map(|it| Cause { head, joining: Some(deletion), ..it })
        } else {
            // The line between them was added meanwhile, or is back because its dropping is excluded.
            let is_parted = !dossier.had_seen(self.typing_of(self.line.head), deletion);
            is_parted.then_some(Cause::of(head, Some(deletion)))
        };
        self.set_cause(cause);
    }

    fn pass_excluded_head(&mut self, head: Char) {
        let (dossier, graph) = (self.dossier, &self.dossier.graph);
        let is_deleted =
            dossier.text.visibility.word_with(head / 64, u64::MAX) >> (head % 64) & 1 == 0;
        let is_dropped = self.dropping_of(head).is_some();
        self.stand_ins.extend(self.dropping_of(head).and_then(|it| dossier.head_handed_on_by(it)));
        if let Effect::Pasted { anchor, .. } = graph.piece(self.typing_of(head)).effect()
            && anchor.is_line
        {
            self.before_excluded.entry(anchor.char).or_insert((self.cause, self.line.head));
            // Whoever restores a line deletes the original, and whoever joins it means its words to move up.
            if is_dropped || !is_deleted {
                self.set_cause(Some(Cause::of(head, None)));
            }
        } else if is_dropped || !is_deleted && self.was_built_on(head) {
            self.set_cause(Some(Cause::of(head, None)));
            if is_dropped && self.position == 0 {
                self.line.head = head;
            }
        } else if let Some(&(cause, home)) = self.before_excluded.get(&head) {
            // If it was restored, its words have a head again.
            let cause = cause.filter(|_| !is_deleted || self.position > self.line.start);
            // The split is undone, but a line that was added among the excluded ones now comes before its words.
            let is_restyled = self.styles.value_at(home) != self.styles.value_at(self.line.head);
            self.set_cause(cause.or((is_restyled && !is_deleted).then_some(Cause::of(home, None))));
        }
    }

    /// Whether someone has given the line after an excluded split a style of its own, or added one above it.
    fn was_built_on(&self, split: Char) -> bool {
        let (dossier, own) = (self.dossier, self.line.head);
        let is_restyled = self.styles.format_at(split).is_some_and(|it| {
            dossier.is_for_heads(it)
                && dossier.had_seen(it, self.typing_of(split))
                && dossier.value_of(it) != self.styles.value_at(own)
        });
        let first_added = dossier.graph.origin(own).1.start;
        is_restyled
            || dossier.graph.is_in_lines(own)
                && dossier.text.follower(Anchor::after(first_added)) == Some(split)
    }

    /// Judges the words that have been passed, and goes on with another cause.
    fn set_cause(&mut self, cause: Option<Cause>) {
        let words = std::mem::take(&mut self.words);
        let positions = self.position - words.len() as u32..self.position;
        if let Some(old) = std::mem::replace(&mut self.cause, cause)
            && self.line.orphans.is_none()
            && self.are_homeless(&words, old, positions.start)
        {
            (self.line.orphans, self.line.head_of_rest) = (Some((positions, old.head)), None);
        }
    }

    /// Whether nobody has yet decided that some words, which start at a position, should stand there.
    fn are_homeless(&mut self, words: &[Char], cause: Cause, start: u32) -> bool {
        let dossier = self.dossier;
        let saw_cause = |op: Op| {
            let saw = |it| dossier.had_seen(op, it);
            cause.deletion.is_some_and(saw) && cause.joining.is_none_or(saw)
        };
        let is_letter = |char: Char| !dossier.graph.chars(char..char + 1).all(char::is_whitespace);
        let Some(&first) =
            words.iter().find(|&&it| is_letter(it) && !saw_cause(self.typing_of(it)))
        else {
            return false;
        };
        let typing = self.typing_of(first);
        let saw_both =
            |op: Op| dossier.had_seen(op, typing) && (cause.deletion.is_none() || saw_cause(op));
        let is_excluded =
            !dossier.text.visibility.is_inserted(cause.head) && cause.head != self.root;
        // Neither a line that was added above them, nor a break that missed their style, was meant to house them.
        let is_missed = |it: Op| dossier.are_concurrent([it, self.typing_of(self.line.head)]);
        let is_housed = start == self.line.start
            && !dossier.graph.is_in_lines(self.line.head)
            && !self.styles.format_at(cause.head).is_some_and(is_missed);
        let is_beside = cause.deletion.is_some() || is_excluded && is_housed;
        if self.line.head != self.root && is_beside && saw_both(self.typing_of(self.line.head)) {
            return false;
        }
        let Some(left) = self.inquiries.checked_sub(1) else { return true };
        self.inquiries = left;
        !dossier.is_or_was_a_collision(first, saw_both)
    }

    fn end_line(&mut self) {
        self.set_cause(None);
        let Line { head, start, is_left_over, is_spare, ref orphans, head_of_rest, .. } = self.line;
        let is_left_over = is_left_over || is_spare && start == self.position;
        let style_of = |home: Char| match self.styles.value_at(home) {
            // An excluded line's style is excluded with it.
            "" if home != self.root && !self.dossier.text.visibility.is_inserted(home) => {
                continuation_of(self.styles.value_at(head))
            }
            style => style,
        };
        self.found.extend(match orphans.clone() {
            _ if is_left_over => Some(Orphans {
                positions: start..self.position,
                is_line: true,
                ..Orphans::default()
            }),
            Some((positions, home)) => {
                let style_of_rest = head_of_rest.map(|it| self.styles.value_at(it));
                let first = self.dossier.char_at(self.root, positions.start);
                Some(Orphans {
                    are_owed: first.is_some_and(|it| self.is_of_whole_line(it)),
                    positions,
                    style: Some(style_of(home)),
                    style_of_rest,
                    ..Orphans::default()
                })
            }
            None => None,
        });
    }

    /// Whether a letter came with a line of its own: one that was added whole, or excluded and then restored.
    fn is_of_whole_line(&self, char: Char) -> bool {
        let dossier = self.dossier;
        let is_restored =
            |it: &crate::Move| it.copy.start == char && !dossier.counts_char(it.first);
        dossier.graph.is_in_lines(char)
            || dossier.moves_into(char..char + 1).any(|it| is_restored(it.1))
    }

    fn dropping_of(&self, head: Char) -> Option<Op> {
        self.dossier.dropping_of(&self.gone, head)
    }

    fn typing_of(&self, char: Char) -> Op {
        self.dossier.graph.origin(char).0
    }
}

impl Dossier {
    /// The deletion that dropped the line of a head, if it is recorded.
    pub(super) fn dropping_of(&self, gone: &Layer, head: Char) -> Option<Op> {
        Some(self.deletion_before(gone.format_at(head).filter(|&it| self.drops(it, head))?))
    }

    /// If a deletion hid the head of lines that had just been added above the first, the head that that line got.
    pub(super) fn head_handed_on_by(&self, deletion: Op) -> Option<Char> {
        let adding = self.graph.piece(self.graph.prev(deletion)?);
        let Effect::Pasted { anchor, .. } = adding.effect() else { return None };
        let [added, deleted] =
            [adding, self.graph.piece(deletion)].map(|it| it.chars().flatten().next());
        (anchor.is_line && added == deleted).then_some(anchor.char)
    }

    /// The edit that a record is about, which is the last before it that is no note. Colleagues' logs say
    /// whether they had seen that edit, and not whether they had seen the record.
    pub(in crate::dossier) fn deletion_before(&self, record: Op) -> Op {
        let earlier = std::iter::successors(Some(record), |&it| self.graph.prev(it));
        earlier.take(limits::SIDES).find(|&it| !self.graph.piece(it).is_note()).unwrap_or(record)
    }

    /// Whether a format that covers a head records that its line was dropped. A line that a colleague was
    /// adding among the dropped ones is covered too, and is not dropped.
    pub(in crate::dossier) fn drops(&self, format: Op, head: Char) -> bool {
        let is_named = self.format_of(format).is_some_and(|it| it.first == head);
        self.value_of(format) == GONE
            && (is_named
                || !self.graph.is_in_lines(head)
                || self.had_seen(format, self.graph.origin(head).0))
    }
}
