//! Clause numbers and headings that nobody asked for, because lines were changed by two people who were apart.
//!
//! Each is offered as a dispute over one line's style. It ends when someone who has seen both changes styles
//! that line, whichever way.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    JOINED,
    styles::{Numbered, continuation_of, depth_of},
};
use crate::{
    Attribute, Char, Dossier, Op, RivalFormats, dossier::formatting::Layer, graph::Effect, limits,
};

/// A line that shows, or one that is recorded as dropped.
#[derive(Clone, Copy)]
struct Line<'a> {
    head: Char,
    slot: u32,
    format: Option<Op>,
    style: &'a str,
    /// The deletion that dropped it.
    dropping: Option<Op>,
}

impl Dossier {
    /// Those of the document with this root.
    pub(in crate::dossier) fn disputed_numbers(&self, root: Char) -> Vec<RivalFormats<'_>> {
        let view = self.now();
        let [styles, gone] =
            [Attribute::PARAGRAPH, Attribute::GONE].map(|it| Layer::new(&view, root, it));
        if styles.is_unused() {
            return Vec::new();
        }
        let first = view.first_head(root);
        let letters = view.all_chars(root).flat_map(|it| it.clone().zip(self.graph.chars(it)));
        let heads = [root].into_iter().chain(letters.filter(|it| it.1 == '\n').map(|it| it.0));
        let line = |head: Char| {
            let is_shown = head == first || view.shows(head);
            let dropping = if is_shown { None } else { Some(self.dropping_of(&gone, head)?) };
            let slot = if head == first { 0 } else { self.position_of(head) + 1 };
            Some(Line {
                head,
                slot,
                format: styles.format_at(head),
                style: styles.value_at(head),
                dropping,
            })
        };
        let all = Vec::from_iter(heads.filter_map(line));
        let shown = Vec::from_iter(all.iter().copied().filter(|it| it.dropping.is_none()));
        let mut found = self.broken_lists(&shown);
        let marked = BTreeSet::from_iter(found.iter().map(|it| it.slots.start));
        let halves = self.unnumbered_halves(&shown).into_iter();
        found.extend(halves.filter(|it| !marked.contains(&it.slots.start)));
        found.extend(self.misplaced_starts(&shown));
        found.extend(self.spread_headings(&shown));
        found.extend(self.style_left_at_the_top(&all));
        found.extend(self.excluded_styles_handed_on(&all));
        found.extend(self.style_lost_at_the_top(root, &styles, &shown));
        found.extend(self.lost_starts(&all));
        found.extend(self.strayed_sub_clauses(&all));
        found.extend(self.styles_of_joined_lines(root, &shown));
        if !found.is_empty() {
            // A line that a move left behind is offered where its clause went.
            let remains = self.remains_of_moves();
            let head_in = |slot: u32| self.char_at(root, slot.checked_sub(1)?);
            found.retain(|it| head_in(it.slots.start).is_none_or(|it| !remains.contains(&it)));
        }
        found
    }

    /// New lines that a colleague's numbering has missed, so that the list begins again after them.
    fn broken_lists<'a>(&'a self, shown: &[Line<'a>]) -> Vec<RivalFormats<'a>> {
        let items = Vec::from_iter(
            (0..shown.len()).filter(|&it| Numbered::parse(shown[it].style).is_some()),
        );
        let gap = |pair: &[usize]| {
            let (above, below, between) =
                (shown[pair[0]], shown[pair[1]], &shown[pair[0] + 1..pair[1]]);
            let is_missed_by = |numbering: &Op| {
                let is_restyled = |it: Op| !self.are_formats_apart([it, *numbering]);
                between.iter().all(|it| {
                    self.is_apart_from(*numbering, it.head) && !it.format.is_some_and(is_restyled)
                })
            };
            // A style that lies within one format of the numbering is marked as its rival.
            if above.format == below.format || continuation_of(below.style) != below.style {
                return None;
            }
            let numbering =
                [below.format, above.format].into_iter().flatten().find(is_missed_by)?;
            Some(
                between
                    .iter()
                    .map(move |it| self.dispute_over(it, continuation_of(above.style), numbering)),
            )
        };
        items.windows(2).filter_map(gap).flatten().collect()
    }

    /// Lines that were split off from a list's last item while a colleague numbered that on its head alone, as
    /// stored edits did. A numbering that takes in the item's words numbers such lines too.
    fn unnumbered_halves<'a>(&'a self, shown: &[Line<'a>]) -> Vec<RivalFormats<'a>> {
        let (view, mut found) = (self.now(), Vec::new());
        for lines in shown.chunk_by(|_, next| Numbered::parse(next.style).is_none()) {
            let (item, later) = (lines[0], &lines[1..]);
            let is_stored =
                |it: &Op| Numbered::parse(item.style).is_some() && !self.is_for_heads(*it);
            let Some(numbering) = item.format.filter(is_stored) else { continue };
            let is_missed = |it: &&Line| {
                self.is_apart_from(numbering, it.head)
                    && it.format.is_none_or(|own| self.are_formats_apart([own, numbering]))
            };
            let missed = Vec::from_iter(later.iter().take_while(is_missed));
            if missed.is_empty() {
                continue;
            }
            let was_seen = |char: Char| self.had_seen(numbering, self.graph.origin(char).0);
            let (mut passed, mut halves) = (0, 0);
            for char in self.text.following(item.head).flatten() {
                if !self.is_newline(char) {
                    if halves < passed && view.shows(char) && was_seen(char) {
                        halves = passed;
                    }
                } else if missed.get(passed).is_some_and(|it| it.head == char) {
                    passed += 1;
                } else if view.shows(char) || was_seen(char) {
                    // The item still ends where it did, even if that newline has been deleted since.
                    break;
                }
            }
            let style = continuation_of(item.style);
            found.extend(missed[..halves].iter().map(|it| self.dispute_over(it, style, numbering)));
        }
        found
    }

    /// New lines that are within a colleague's heading, although they were not split off from it.
    fn spread_headings<'a>(&'a self, shown: &[Line<'a>]) -> Vec<RivalFormats<'a>> {
        let typing = |line: &Line| self.graph.origin(line.head).0;
        let is_caught = |it: &&Line| {
            it.style.starts_with("heading ")
                && self.graph.is_in_lines(it.head)
                && self.is_styled_apart_from(it, typing(it))
        };
        shown.iter().filter(is_caught).map(|it| self.dispute_over(it, "", typing(it))).collect()
    }

    /// The line that was first, if it was styled on its old head while a colleague gave it a new one.
    fn style_left_at_the_top<'a>(&'a self, all: &[Line<'a>]) -> Option<RivalFormats<'a>> {
        let [old, first] = all.windows(2).find(|it| it[1].slot == 0)? else { return None };
        let (styling, adding) = (old.format?, self.graph.origin(first.head).0);
        let Effect::Pasted { anchor, .. } = self.graph.piece(adding).effect() else { return None };
        let line = all.iter().find(|it| it.head == anchor.char && it.dropping.is_none())?;
        let is_left = old.dropping.is_some_and(|it| self.graph.prev(it) == Some(adding))
            && self.are_concurrent([styling, adding])
            && self.format_of(styling).is_some_and(|it| it.last == old.head)
            && line.format.is_none_or(|it| !self.had_seen(it, styling));
        (is_left && line.style != old.style).then(|| self.dispute_over(line, old.style, styling))
    }

    /// Lines that were once first, and were given new heads while a style that is now excluded was on the old.
    fn excluded_styles_handed_on<'a>(&'a self, all: &[Line<'a>]) -> Vec<RivalFormats<'a>> {
        let view = self.now();
        let stand_in = |old: &Line<'a>| Some((self.head_handed_on_by(old.dropping?)?, *old));
        let old_lines = BTreeMap::from_iter(all.iter().filter_map(stand_in));
        if old_lines.is_empty() || view.excluded_count() == 0 {
            return Vec::new();
        }
        let mut excluded = BTreeMap::<Char, Vec<Op>>::new();
        for &op in self.catalogue.formats.iter().filter(|&&it| !view.counts(it)) {
            if let Some(format) =
                self.format_of(op).filter(|it| it.attribute == Attribute::PARAGRAPH)
            {
                excluded.entry(format.first).or_default().push(op);
            }
        }
        let dispute = |line: &Line<'a>| {
            let old = old_lines.get(&line.head).filter(|it| it.style != line.style)?;
            let adding = old.dropping.filter(|_| line.dropping.is_none())?;
            // Whoever has styled the line since then has decided, unless they too saw the excluded style.
            let last = line.format.filter(|&it| self.had_seen(it, adding));
            let was_copied = |&it: &Op| {
                self.had_seen(adding, it)
                    && last
                        .is_none_or(|own| self.had_seen(own, it) && self.value_of(it) == line.style)
            };
            excluded.get(&old.head)?.iter().any(was_copied).then(|| {
                self.dispute_over(
                    line,
                    old.style,
                    old.format.unwrap_or(self.graph.origin(old.head).0),
                )
            })
        };
        all.iter().filter_map(dispute).collect()
    }

    /// A blank first line that was styled on the head which it had while excluded lines stood above it.
    fn style_lost_at_the_top<'a>(
        &'a self,
        root: Char,
        styles: &Layer<'a>,
        shown: &[Line<'a>],
    ) -> Option<RivalFormats<'a>> {
        let view = self.now();
        let line =
            shown.first().filter(|_| self.char_at(root, 0).is_none_or(|it| self.is_newline(it)))?;
        let hidden = view.all_chars(root).flatten().take_while(|&it| !view.shows(it));
        let mut stand_ins = hidden.filter(|&it| {
            !self.text.visibility.is_inserted(it)
                && self.is_newline(it)
                && !self.graph.is_in_lines(it)
        });
        let styling = stand_ins.find_map(|head| {
            styles.format_at(head).filter(|&it| self.had_seen(it, self.graph.origin(head).0))
        })?;
        let is_open = line.format.is_none_or(|it| !self.had_seen(it, styling));
        (is_open && self.value_of(styling) != line.style)
            .then(|| self.dispute_over(line, self.value_of(styling), styling))
    }

    /// Items that say where their list starts, although a colleague has put another before them.
    fn misplaced_starts<'a>(&'a self, shown: &[Line<'a>]) -> Vec<RivalFormats<'a>> {
        let (mut found, mut latest) = (Vec::new(), Vec::<Option<&Line>>::new());
        for line in shown {
            latest.resize(depth_of(line.style).map_or(0, |it| usize::from(it) + 1), None);
            let (Some(item), Some(last)) = (Numbered::parse(line.style), latest.last_mut()) else {
                continue;
            };
            let rival = last
                .replace(line)
                .and_then(|it| it.format)
                .filter(|_| item.start.is_some_and(|it| it != "+"));
            if let Some(rival) =
                rival.filter(|&it| line.format.is_some_and(|own| self.are_formats_apart([own, it])))
            {
                found.push(self.dispute_over(line, continuation_of(line.style), rival));
            }
        }
        found
    }

    /// Items that now begin their list, because the one that was told where it starts was dropped meanwhile.
    fn lost_starts<'a>(&'a self, all: &[Line<'a>]) -> Vec<RivalFormats<'a>> {
        let (mut found, mut lost) = (Vec::new(), None::<(&Line, Op)>);
        for line in all {
            let is_pinned = Numbered::parse(line.style).is_some_and(|it| it.start.is_some());
            match line.dropping {
                Some(dropping) if is_pinned && self.is_styled_apart_from(line, dropping) => {
                    lost = Some((line, dropping))
                }
                Some(_) => {}
                None if lost.is_some_and(|it| depth_of(line.style) > depth_of(it.0.style)) => {}
                None => found.extend(lost.take().and_then(|(pinned, dropping)| {
                    let (own, pinning) = (line.format?, pinned.format?);
                    let is_settled = self.had_seen(own, pinning) && self.had_seen(own, dropping);
                    (line.style == continuation_of(pinned.style) && !is_settled)
                        .then(|| self.dispute_over(line, pinned.style, pinning))
                })),
            }
        }
        found
    }

    /// Sub-clauses that are under another clause than they were written for, which a colleague has dropped, or
    /// has put a new one after.
    fn strayed_sub_clauses<'a>(&'a self, all: &[Line<'a>]) -> Vec<RivalFormats<'a>> {
        let (mut found, mut parents) = (Vec::new(), Vec::<(&Line, u8)>::new());
        for line in all {
            let depth = depth_of(line.style);
            let Some(depth) = depth.filter(|_| {
                line.dropping.is_none() || parents.last().is_none_or(|it| Some(it.1) >= depth)
            }) else {
                parents.retain(|_| line.dropping.is_some());
                continue;
            };
            let is_numbered = |it: &Line| Numbered::parse(it.style).is_some();
            // Only a clause's first sub-clause is asked about, and only the clause that is nearest to it.
            let parent = std::mem::take(&mut parents)
                .into_iter()
                .rev()
                .filter(|it| it.1 < depth && is_numbered(it.0) && is_numbered(line));
            let change = |it: &Line| {
                it.dropping.or_else(|| {
                    self.graph.is_in_lines(it.head).then(|| self.graph.origin(it.head).0)
                })
            };
            let mut changes =
                parent.filter_map(|(it, _)| Some((change(it)?, continuation_of(it.style))));
            if line.dropping.is_none()
                && let Some((change, style)) =
                    changes.find(|it| self.is_styled_apart_from(line, it.0))
            {
                found.push(self.dispute_over(line, style, change));
            }
            parents.push((line, depth));
        }
        found
    }

    /// New lines that were styled like the line below them, while a colleague joined that to one of another
    /// style. As long as any of its words show, those are marked instead.
    fn styles_of_joined_lines<'a>(
        &'a self,
        root: Char,
        shown: &[Line<'a>],
    ) -> Vec<RivalFormats<'a>> {
        let (view, mut found) = (self.now(), Vec::new());
        let seams = Layer::new(&view, root, Attribute::SEAM);
        // The index of the line in which a character lies.
        let line_of = |char: Char| {
            let slot = self.position_of(char) + u32::from(view.shows(char));
            shown.partition_point(|it| it.slot <= slot).saturating_sub(1)
        };
        for record in seams.formats().filter(|&it| self.value_of(it) == JOINED) {
            let Some(join) = self.format_of(record) else { continue };
            let ([upper, lower], joining) =
                ([join.first, join.last].map(line_of), self.deletion_before(record));
            let (Some(upper_line), Some(line)) = (shown.get(upper), shown.get(lower)) else {
                continue;
            };
            let (style, rest) = (
                continuation_of(upper_line.style),
                self.char_at(root, self.position_of(join.last)),
            );
            if upper < lower
                && rest.is_none_or(|it| self.is_newline(it))
                && self.graph.is_in_lines(line.head)
                && self.are_concurrent([joining, self.graph.origin(line.head).0])
                && line.format.is_none_or(|it| !self.had_seen(it, joining))
                && line.style != style
                && !style.starts_with("heading ")
            {
                found.push(self.dispute_over(line, style, joining));
            }
        }
        found
    }

    /// Earlier versions signed no record before a format, so only what it replaces shows what it had seen.
    fn are_formats_apart(&self, [one, other]: [Op; 2]) -> bool {
        let follows = |later: Op, earlier: Op| {
            let replaced = std::iter::successors(Some(later), |&it| self.format_of(it)?.replaces);
            replaced.take(limits::SIDES).any(|it| it == earlier || self.had_seen(it, earlier))
        };
        !follows(one, other) && !follows(other, one)
    }

    fn is_styled_apart_from(&self, line: &Line, edit: Op) -> bool {
        line.format.is_some_and(|it| self.are_concurrent([it, edit]))
    }

    /// A line's own style against another, which is offered because of an edit.
    fn dispute_over<'a>(&self, line: &Line<'a>, other: &'a str, edit: Op) -> RivalFormats<'a> {
        let own = line.format.unwrap_or_else(|| self.graph.origin(line.head).0);
        let values = [(line.style, own), (other, edit)]
            .map(|(style, op)| (style, vec![self.graph.author(op)]));
        RivalFormats {
            attribute: Attribute::PARAGRAPH,
            slots: line.slot..line.slot + 1,
            values: values.into(),
        }
    }
}
