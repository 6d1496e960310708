//! Finding the whole lines in changes that are given by position.

use std::{collections::BTreeMap, ops::Range};

use super::{
    Change, GONE, JOINED, LEAD, LinePlace, Lines, Part, Place, Rewrite, Stamp, Styling, base::Base,
    displacing::MovedLines, length, page::Page, styles::Styles,
};
use crate::{
    ActError, Anchor, Attribute, Char, Dossier, Spans, View, dossier::formatting::Layer,
    graph::Effect,
};

/// How many lines that hang from one another are followed in search of the last, and how many stretches of
/// hidden text are read in search of a dropped line. A colleague can make either as many as they like.
const STEPS: usize = 1024;

/// A change, with what it deletes and what is on either side of it.
#[derive(Clone, Copy)]
struct Stroke<'a> {
    at: u32,
    old: &'a str,
    new: &'a str,
    /// Whether nothing of its line comes before it.
    starts_line: bool,
    /// Whether nothing of its line comes after it.
    ends_line: bool,
    /// Whether the line that it leaves is asked to have the style of its last line, and not of its first.
    keeps_last: bool,
}

struct Planner<'a> {
    base: &'a Base<'a>,
    page: Page<'a>,
    layers: BTreeMap<Attribute, Layer<'a>>,
    styles: Styles<'a>,
    parts: Vec<Part>,
    /// Where text of the change in hand would have been hung, if lines were given no thought.
    plain_anchor: Anchor,
    /// The values that inserted text would have had there, in the slots where it would now have others.
    inherited: Vec<(Attribute, Range<u32>, &'a str)>,
    /// The position before which lines were last added, and the offset of their first head.
    last_added: Option<(u32, u32)>,
}

impl Dossier {
    /// What to sign for some changes to the document with this root, which must be in reading order and not
    /// overlap. `formats` are in slots of the text that results, and later ones prevail.
    ///
    /// Whole lines are added and dropped with their own heads, whichever newline a change names. Of the
    /// styles that go with changes, only those that differ are signed. With no changes, all of them are.
    ///
    /// ```
    /// # use tideline_core::{Attribute, Change, Dossier, Founding, Revision, Signer, Span, Spans, Styling};
    /// # let ann = Signer::from_seed([1; 32]);
    /// # let mut dossier = Dossier::create(Founding::sole(ann.key(), [7; 32]), &ann, 0)?;
    /// # let mut author = dossier.author(&ann, 0);
    /// let notes = author.new_document("notes")?;
    /// author.insert(tideline_core::Anchor::after(notes), "Draft\nLease")?;
    /// let second_line = Span { attribute: Attribute::PARAGRAPH, slots: 6..7, value: 0 };
    /// author.format_new(notes, 11, &Spans { values: vec!["heading 1".into()], spans: vec![second_line] })?;
    /// author.seal()?.commit();
    ///
    /// let first_line = Change { at: 0, delete: 6, insert: String::new() };
    /// let rewrite = dossier.plan_rewrite(notes, &[first_line], &Spans::default(), Styling::ByLine)?;
    /// let mut author = dossier.author(&ann, 0);
    /// author.revise(&[Revision::Rewrite(rewrite)])?;
    /// author.seal()?.commit();
    /// assert!(dossier.now().spans(notes).iter().eq([(Attribute::PARAGRAPH, 0..1, "heading 1")]));
    /// # Ok::<(), Box<dyn std::error::Error>>(())
    /// ```
    pub fn plan_rewrite(
        &self,
        root: Char,
        changes: &[Change],
        formats: &Spans,
        styling: Styling,
    ) -> Result<Rewrite, ActError> {
        self.now().plan_rewrite(root, changes, formats, styling)
    }
}

impl View<'_> {
    /// As [`Dossier::plan_rewrite`], for changes that were made to this version of the text.
    pub fn plan_rewrite(
        &self,
        root: Char,
        changes: &[Change],
        formats: &Spans,
        styling: Styling,
    ) -> Result<Rewrite, ActError> {
        Base::new(self, root, None).plan(changes, formats, styling)
    }

    /// The same, for a text that was no version's, such as a file that someone has worked on. It is given by
    /// its characters in reading order, and has this version's formatting.
    pub fn plan_rewrite_of(
        &self,
        (root, chars): (Char, Vec<Char>),
        changes: &[Change],
        formats: &Spans,
        styling: Styling,
    ) -> Result<Rewrite, ActError> {
        Base::new(self, root, Some(chars)).plan(changes, formats, styling)
    }
}

impl Base<'_> {
    fn plan(
        &self,
        changes: &[Change],
        formats: &Spans,
        styling: Styling,
    ) -> Result<Rewrite, ActError> {
        let (base, root) = (self, self.root);
        let mut planner = Planner {
            base,
            page: Page::new(base),
            layers: Attribute::all().map(|it| (it, base.layer(it))).collect(),
            styles: Styles::new(base, styling),
            parts: Vec::new(),
            plain_anchor: Anchor::after(root),
            inherited: Vec::new(),
            last_added: None,
        };
        let (mut added, mut removed) = (0, 0);
        let changes = joined(changes, base.length)?;
        let moved = MovedLines::among(base, &changes, styling);
        for Change { at, delete, insert } in changes {
            let (old, end) = (String::from_iter(base.letters(at..at + delete)), at + delete);
            let is_newline =
                |at: u32| base.char_at(at).is_none_or(|it| self.dossier.is_newline(it));
            let has_lines = old.contains('\n') || insert.contains('\n');
            let starts_line = has_lines && at.checked_sub(1).is_none_or(is_newline);
            let ends_line = has_lines && is_newline(end);
            let displacing = moved.displacing(base, at, [&old, &insert]);
            let line =
                (starts_line || displacing.as_ref().is_some_and(|it| it.0 < at)).then_some(at);
            planner.styles.note_change(line, at + added - removed, &insert);
            planner.plain_anchor = base.anchor_at(at);
            let keeps_last = starts_line && ends_line && old.starts_with('\n') && {
                let styles = &planner.layers[&Attribute::PARAGRAPH];
                let [first, last] = [at, end].map(|it| styles.value_at(base.char_in(it)));
                let slot = at + added - removed;
                let asked = formats
                    .iter()
                    .filter(|it| it.0 == Attribute::PARAGRAPH && it.1.contains(&slot));
                first != last && asked.last().is_some_and(|it| it.2 == last)
            };
            let stroke = Stroke { at, old: &old, new: &insert, starts_line, ends_line, keeps_last };
            match &displacing {
                Some((at, [old, new])) => planner.displace(Stroke { at: *at, old, new, ..stroke }),
                None => stroke.halves().for_each(|it| planner.plan(it)),
            }
            (added, removed) = (added + length(&insert), removed + delete);
        }
        Ok(planner.finish(formats))
    }
}

/// The changes that change anything, with those that touch as one. Each must lie within so many characters.
fn joined(changes: &[Change], length: u32) -> Result<Vec<Change>, ActError> {
    let (mut joined, mut done) = (Vec::<Change>::new(), 0);
    for &Change { at, delete, ref insert } in changes {
        let end = at.checked_add(delete).filter(|&end| done <= at && end <= length);
        done = end.ok_or(ActError::OutOfRange { at, delete, length })?;
        match joined.last_mut() {
            Some(last) if last.at + last.delete == at => {
                last.delete += delete;
                last.insert += insert;
            }
            _ if delete == 0 && insert.is_empty() => {}
            _ => joined.push(Change { at, delete, insert: insert.clone() }),
        }
    }
    Ok(joined)
}

impl Stroke<'_> {
    fn end(self) -> u32 {
        self.at + length(self.old)
    }

    /// The changes on either side of a newline that it would delete and insert again, or else itself. A line
    /// that is only reworded then keeps its head.
    fn halves(self) -> impl Iterator<Item = Self> {
        let both = [self.old, self.new];
        let halves = match !self.ends_line || both.iter().all(|it| it.ends_with('\n')) {
            true => self.old.rsplit_once('\n').zip(self.new.rsplit_once('\n')),
            false if both.iter().all(|it| it.starts_with('\n')) => {
                self.old.split_once('\n').zip(self.new.split_once('\n'))
            }
            false => None,
        };
        let strokes = halves.map_or([Some(self), None], |(old, new)| {
            let upper = Self { old: old.0, new: new.0, ends_line: true, ..self };
            let lower =
                Self { at: upper.end() + 1, old: old.1, new: new.1, starts_line: true, ..self };
            [Some(upper), Some(lower)]
        });
        strokes.into_iter().flatten().filter(|it| !it.old.is_empty() || !it.new.is_empty())
    }

    /// Whether one of its texts is whole lines with their endings, and the other is empty. Where it could as
    /// well be lines with their heads, it is taken for that, unless the styles say otherwise.
    fn is_ended_lines(self, lines: &str, other: &str) -> bool {
        other.is_empty()
            && lines.ends_with('\n')
            && (self.keeps_last || !lines.starts_with('\n'))
            && self.starts_line
    }
}

impl Planner<'_> {
    fn plan(&mut self, stroke: Stroke) {
        let Stroke { old, new, starts_line, ends_line, .. } = stroke;
        let spares_line =
            |lines, other| starts_line && !ends_line || stroke.is_ended_lines(lines, other);
        let part = match (old.rsplit_once('\n'), new.rsplit_once('\n')) {
            (Some((dropped, _)), _) if spares_line(old, new) => {
                self.drop_above(stroke, length(dropped))
            }
            (_, Some((lines, typed))) if spares_line(new, old) && !self.is_blank() => {
                self.add_above(stroke, lines, typed)
            }
            _ => self.change_below(stroke),
        };
        self.parts.push(Part { retyped: self.base.retyped(stroke.at..stroke.end(), new), ..part });
    }

    /// Drops some lines and adds others in their place, each with its own head. A list goes on starting where it did.
    fn displace(&mut self, stroke: Stroke) {
        let part = self.change_below(Stroke { ends_line: true, ..stroke });
        self.styles.forget_last_dropped();
        self.parts.push(part);
    }

    /// Another anchor for the same place, if it is on the head of an added line. Text that hung there would follow
    /// any line that a colleague added in that place, and so join it. As a sibling of such lines, it precedes them all.
    fn beside_lines(&self, anchor: Anchor) -> Anchor {
        let graph = &self.base.dossier.graph;
        if anchor == Anchor::before(anchor.char)
            && graph.begins_lines(anchor.char)
            && let Effect::Pasted { anchor, .. } = graph.piece(graph.origin(anchor.char).0).effect()
        {
            return Anchor { is_line: false, ..anchor };
        }
        anchor
    }

    /// Drops the lines in a stroke's first so many characters. The rest of it is within the line that follows.
    fn drop_above(&mut self, stroke: Stroke, dropped: u32) -> Part {
        let at = stroke.at;
        let survivor = at + dropped + 1;
        let mut records = vec![self.record(Attribute::GONE, GONE, [at, at + dropped])];
        let mut splice = self.base.splice(survivor..stroke.end());
        let lines = if at == 0 { 0..survivor } else { at - 1..survivor - 1 };
        splice.deleted.splice(..0, self.base.splice(lines.clone()).deleted);
        self.page.delete(lines);
        if at == 0 {
            records.extend(self.seam(LEAD, [survivor; 2]));
            self.page.new_lead = Some(Place::Old(self.base.char_in(survivor)));
        }
        self.page.delete(survivor..stroke.end());
        self.styles.note_dropped(at..survivor, self.page.length);
        self.type_text(stroke.new, splice.anchor);
        let anchor = self.beside_lines(splice.anchor);
        Part { splice, anchor, typed: stroke.new.into(), records, lines: None, retyped: Vec::new() }
    }

    /// Adds lines above the one that a stroke starts, in which it then types.
    fn add_above(&mut self, stroke: Stroke, lines: &str, typed: &str) -> Part {
        let (at, text) = (stroke.at, format!("\n{lines}"));
        let (splice, head) = (self.base.splice(at..stroke.end()), self.base.char_in(at));
        // The root cannot be moved down, so the line that was first is given a head like any other's.
        let typed = if at == 0 { format!("\n{typed}") } else { typed.into() };
        let typed_offsets = self.page.insert(&typed, splice.anchor);
        let place = if at == 0 {
            let offsets = self.page.insert(&text, splice.anchor);
            self.page.new_lead = Some(Place::New(offsets.start));
            self.page.show(offsets.start + 1..offsets.end);
            self.styles.note_handed_on(head, self.page.length + 1);
            LinePlace::Top(head)
        } else {
            self.page.keep_until(at - 1);
            self.add_lines(&text, at - 1, Some(head))
        };
        self.page.delete(at..stroke.end());
        let slots = self.page.show(typed_offsets);
        self.inherit(slots, splice.anchor);
        let anchor = self.beside_lines(splice.anchor);
        let (records, retyped) = Default::default();
        Part { splice, anchor, typed, records, lines: Some(Lines { text, place }), retyped }
    }

    /// Changes the line that a stroke starts in, and drops, joins, splits off or adds those below it.
    fn change_below(&mut self, stroke: Stroke) -> Part {
        let Stroke { at, old, new, ends_line, .. } = stroke;
        let splice = self.base.splice(at..stroke.end());
        let slot_of = |byte: usize| at + length(&old[..byte]) + 1;
        let (mut records, mut line_end) = (Vec::new(), stroke.end());
        self.page.delete(at..stroke.end());
        let mut dropped = None;
        if let Some((first, last)) = old.find('\n').map(slot_of).zip(old.rfind('\n').map(slot_of)) {
            let end = if ends_line { stroke.end() + 1 } else { last };
            if first < end {
                records.push(self.record(Attribute::GONE, GONE, [first, end - 1]));
                dropped = Some(first..end);
            }
            if !ends_line {
                records.extend(self.seam(JOINED, [at, last]));
            }
            line_end = first - 1;
        }
        let lines = new.find('\n').filter(|_| ends_line && !self.is_blank());
        let (typed, text) = new.split_at(lines.unwrap_or(new.len()));
        self.type_text(typed, splice.anchor);
        let lines = match text {
            "" => None,
            _ => {
                let place = self.add_lines(text, line_end, self.next_head(line_end));
                self.last_added = self.last_added.map(|(_, head)| (stroke.end(), head));
                Some(Lines { text: text.into(), place })
            }
        };
        dropped.into_iter().for_each(|slots| self.styles.note_dropped(slots, self.page.length + 1));
        let anchor = self.beside_lines(splice.anchor);
        Part { splice, anchor, typed: typed.into(), records, lines, retyped: Vec::new() }
    }

    fn type_text(&mut self, text: &str, anchor: Anchor) {
        let offsets = self.page.insert(text, anchor);
        let slots = self.page.show(offsets);
        self.inherit(slots, anchor);
    }

    /// Lays out lines that are added at the end of a line, which is at a position, and before a head.
    fn add_lines(&mut self, text: &str, at: u32, next_head: Option<Char>) -> LinePlace {
        let earlier = self.last_added.filter(|it| it.0 == at).map(|it| it.1);
        let anchor = match earlier {
            Some(head) => self.page.insertion_of(head).1,
            None => self.line_anchor(at, next_head).unwrap_or_else(|| self.base.anchor_at(at)),
        };
        let offsets = self.page.insert(text, anchor);
        self.last_added = Some((at, offsets.start));
        let slots = self.page.show(offsets);
        self.inherit(slots, anchor);
        earlier.map_or(LinePlace::At(anchor.for_lines()), LinePlace::AfterNew)
    }

    /// The head that follows the line which ends at a position. It may be that of a dropped line, so that
    /// whatever a colleague has added to that line does not come out above the new one.
    fn next_head(&self, at: u32) -> Option<Char> {
        let (dossier, text) = (self.base.dossier, &self.base.dossier.text);
        let shown = self.base.char_at(at);
        let first = text.follower(self.base.anchor_at(at))?;
        let later = [first].into_iter().chain(text.following(first).take(STEPS).flatten());
        let is_gone = |&char: &Char| {
            dossier.is_newline(char)
                && self.base.counts(char)
                && self.layers[&Attribute::GONE].value_at(char) == GONE
        };
        later.take_while(|&it| Some(it) != shown).find(is_gone).or(shown)
    }

    /// Where to hang lines so that they come last of all that is before a head, or in the document. There is
    /// no such place if it would be on excluded text, which every peer would then have to fetch.
    fn line_anchor(&self, at: u32, next_head: Option<Char>) -> Option<Anchor> {
        let (graph, text) = (&self.base.dossier.graph, &self.base.dossier.text);
        let mut anchor = next_head.map_or(Anchor::after(self.base.root), Anchor::before);
        // Lines that are written one after another each hang from the last, so the walk starts near its end.
        let earlier = (1..=at).rev().take(STEPS).map(|slot| self.base.char_in(slot));
        let above = earlier
            .filter(|&it| self.base.dossier.is_newline(it))
            .map(|it| graph.origin(it).1.start)
            .next();
        if let Some(above) = above
            .filter(|&it| graph.begins_lines(it) && text.follower(Anchor::after(it)) == next_head)
        {
            anchor = Anchor::after(above);
        }
        for _ in 0..STEPS {
            match text.last_child(anchor).filter(|&it| graph.begins_lines(it)) {
                None => return Some(anchor),
                Some(last) if text.visibility.is_inserted(last) => anchor = Anchor::after(last),
                Some(_) => break,
            }
        }
        None
    }

    /// Has text that is hung at an anchor look as it would have where it was asked for.
    fn inherit(&mut self, slots: Range<u32>, anchor: Anchor) {
        if slots.is_empty() || anchor == self.plain_anchor {
            return;
        }
        for (&attribute, layer) in self.layers.range(Attribute::BOLD..Attribute::NOTE) {
            let value = layer.value_around(self.plain_anchor);
            if value != layer.value_around(anchor) {
                self.inherited.push((attribute, slots.clone(), value));
            }
        }
    }

    /// The records that give a reason for hiding the head in the second of two slots.
    fn seam(&self, value: &str, slots: [u32; 2]) -> Vec<Stamp> {
        // A line that was split off from one which a colleague dropped is within their record.
        let is_gone = self.layers[&Attribute::GONE].value_at(self.base.char_in(slots[1])) == GONE;
        let clearing = is_gone.then(|| self.record(Attribute::GONE, "", [slots[1]; 2]));
        clearing.into_iter().chain([self.record(Attribute::SEAM, value, slots)]).collect()
    }

    fn record(&self, attribute: Attribute, value: &str, slots: [u32; 2]) -> Stamp {
        Stamp::over(attribute, value, slots.map(|it| Place::Old(self.base.char_in(it))))
    }

    /// An empty document has no line that new ones could be above or below.
    fn is_blank(&self) -> bool {
        self.base.length == 0
    }

    fn finish(mut self, formats: &Spans) -> Rewrite {
        self.page.keep_until(self.base.length);
        let page = &self.page;
        let stamp = |(attribute, slots, value): (Attribute, Range<u32>, &str)| {
            // A span that has strayed beyond the text must not keep the rest from being saved.
            let end = slots.end.min(page.length + 1);
            let place =
                |slot| if slot == 0 { Some(Place::Old(self.base.root)) } else { page.place(slot) };
            let ends = [place(slots.start).filter(|_| slots.start < end)?, place(end - 1)?];
            Some(Stamp { next: page.place(end), ..Stamp::over(attribute, value, ends) })
        };
        let (styles, others): (Vec<_>, Vec<_>) =
            formats.iter().partition(|it| it.0 == Attribute::PARAGRAPH);
        let mut stamps = self.styles.stamps(page, &styles, self.parts.is_empty());
        stamps.extend(self.inherited.into_iter().chain(others).filter_map(stamp));
        Rewrite {
            root: self.base.root,
            parts: self.parts,
            formats: stamps,
            insertions: page.shown_insertions(),
            concerns: Default::default(),
        }
    }
}
