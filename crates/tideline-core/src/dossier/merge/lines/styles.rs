//! Which style each line is to have after a rewrite, and the formats that bring that about.

use std::{borrow::Cow, collections::BTreeMap, ops::Range};

use super::{Place, Stamp, Styling, base::Base, page::Page};
use crate::{Attribute, Char, Op, dossier::formatting::Layer};

/// What a rewrite does to styles, which is gathered while its text is planned.
pub(super) struct Styles<'a> {
    base: &'a Base<'a>,
    styling: Styling,
    present: Layer<'a>,
    /// The style of each line whose style may change, by its slot in the new text.
    wanted: BTreeMap<u32, Cow<'a, str>>,
    /// The slots of the lines that were dropped in each place, and the new slot of the line below them.
    dropped: Vec<(Range<u32>, u32)>,
    /// The slots that the changes insert, and the one before each.
    changed: Vec<Range<u32>>,
    /// The slot of the line that was first, if it is given a new head, and the format that styled its old one.
    handed_on: Option<(u32, Op)>,
}

/// A numbered item's style.
#[derive(Clone, Copy)]
pub(super) struct Numbered<'a> {
    depth: u8,
    /// The number at which it starts, or `+` if it carries on from the list before.
    pub start: Option<&'a str>,
}

impl<'a> Styles<'a> {
    pub fn new(base: &'a Base<'a>, styling: Styling) -> Self {
        let (wanted, dropped, changed) = Default::default();
        let present = base.layer(Attribute::PARAGRAPH);
        Self { base, styling, present, wanted, dropped, changed, handed_on: None }
    }

    /// Notes a change that inserts some text after a slot of the new text. If it adds or deletes newlines
    /// at the start of a line, `line` is that line's old slot.
    pub fn note_change(&mut self, line: Option<u32>, slot: u32, inserted: &str) {
        let heads = (slot + 1..).zip(inserted.chars()).filter(|it| it.1 == '\n').map(|it| it.0);
        if self.styling == Styling::ByLine {
            self.changed.extend(heads.last().map(|last| slot..last + 1));
            return;
        }
        let style = line.map(|it| self.present.value_at(self.base.char_in(it)));
        self.wanted.extend(style.map(|it| (slot, it.into())));
        self.wanted.extend(heads.map(|it| (it, "".into())));
    }

    /// Notes that the line which had one head is given another, in this slot.
    pub fn note_handed_on(&mut self, head: Char, slot: u32) {
        self.wanted.entry(slot).or_insert(self.present.value_at(head).into());
        self.handed_on = self.present.format_at(head).map(|it| (slot, it));
    }

    /// Notes that the lines in some old slots are dropped from above the line in a new one.
    pub fn note_dropped(&mut self, slots: Range<u32>, below: u32) {
        self.dropped.push((slots, below));
    }

    /// Takes back the last such note, since other lines take the place of those.
    pub fn forget_last_dropped(&mut self) {
        self.dropped.pop();
    }

    /// The formats to sign, given the spans of styles that were asked for.
    pub fn stamps(
        mut self,
        page: &Page,
        asked: &[(Attribute, Range<u32>, &str)],
        is_deliberate: bool,
    ) -> Vec<Stamp> {
        if self.present.is_unused() && asked.is_empty() {
            return Vec::new();
        }
        for (_, slots, style) in asked {
            self.wanted
                .extend(page.heads(slots.clone()).map(|slot| (slot, style.to_string().into())));
        }
        for slots in std::mem::take(&mut self.changed) {
            self.follow_neighbours(page, slots);
        }
        if self.styling != Styling::Exact {
            std::mem::take(&mut self.dropped)
                .into_iter()
                .for_each(|it| self.pass_start_down(page, it.0, it.1));
            self.pass_starts_up(page);
        }
        let is_due = |&(&slot, style): &(&u32, &Cow<str>)| match page.place(slot) {
            Some(Place::Old(head)) => is_deliberate || self.present.value_at(head) != style,
            // A new line never leans on a colleague's format, which might be excluded. The line that was
            // first goes on leaning on its own, so that it loses the style if that is.
            Some(Place::New(head)) => match self.present.format_around(page.insertion_of(head).1) {
                Some(format) => {
                    self.handed_on != Some((slot, format))
                        || self.base.dossier.value_of(format) != style
                }
                None => !style.is_empty(),
            },
            None => false,
        };
        let due = Vec::from_iter(
            self.wanted.iter().filter(is_due).map(|(&slot, style)| (slot, &**style)),
        );
        let insertion = |slot: u32| match page.place(slot) {
            Some(Place::New(head)) => Some(page.insertion_of(head).0),
            _ => None,
        };
        let runs = due.chunk_by(|one, next| {
            one.1 == next.1
                && page.next_head(one.0) == Some(next.0)
                && insertion(one.0) == insertion(next.0)
        });
        runs.flat_map(|run| stamps_of_run(page, run)).flatten().collect()
    }

    fn style_at(&self, page: &Page, slot: u32) -> Cow<'a, str> {
        self.wanted.get(&slot).cloned().unwrap_or_else(|| match page.place(slot) {
            Some(Place::Old(head)) => self.present.value_at(head).into(),
            _ => "".into(),
        })
    }

    /// Styles the new lines among some slots that have been given no style.
    fn follow_neighbours(&mut self, page: &Page, slots: Range<u32>) {
        let is_open = |slot: &u32| {
            !self.wanted.contains_key(slot) && matches!(page.place(*slot), Some(Place::New(_)))
        };
        let new = Vec::from_iter(page.heads(slots).filter(is_open));
        let (Some(&first), Some(&last)) = (new.first(), new.last()) else { return };
        let neighbours = [page.previous_head(first), page.next_head(last)];
        let [mut above, mut below] =
            neighbours.map(|it| it.map_or("".into(), |it| self.style_at(page, it)));
        // Old words after the last of them are the rest of the line above, which has been split.
        let mut rest = (last + 1..).zip(page.letters_from(last)).take_while(|it| it.1 != '\n');
        if rest.any(|(slot, _)| matches!(page.place(slot), Some(Place::Old(_)))) {
            below.clone_from(&above);
        }
        for slot in new {
            let line = Vec::from_iter(page.letters_from(slot).take_while(|&it| it != '\n'));
            above = style_between(&above, &line, &below).to_owned().into();
            self.wanted.insert(slot, above.clone());
        }
    }

    /// Has a list start where it did, although the item that said so is among some dropped lines.
    fn pass_start_down(&mut self, page: &Page, dropped: Range<u32>, below: u32) {
        let chars = self.base.chars(dropped.start..dropped.end - 1).flatten();
        let newlines = chars.filter(|&it| self.base.dossier.is_newline(it));
        let heads = [self.base.char_in(dropped.start)].into_iter().chain(newlines);
        // The last start at each depth of the list that the dropped lines end in.
        let mut starts = BTreeMap::new();
        for style in heads.map(|it| self.present.value_at(it)) {
            starts.split_off(&depth_of(style).map_or(0, |it| it + 1));
            starts.extend(Numbered::parse(style).and_then(|it| Some((it.depth, it.start?))));
        }
        let mut line = Some(below).filter(|&it| it <= page.length);
        while let Some(slot) = line.filter(|_| !starts.is_empty()) {
            let style = self.style_at(page, slot);
            let Some(depth) = depth_of(&style) else { return };
            let start = starts.split_off(&depth).remove(&depth);
            if let Some(start) = start
                && Numbered::parse(&style).is_some_and(|it| it.start.is_none())
            {
                self.wanted.insert(slot, format!("{style} {start}").into());
            }
            line = page.next_head(slot);
        }
    }

    /// Has new items that begin a list take over the start of the item that began it before.
    fn pass_starts_up(&mut self, page: &Page) {
        let is_new = |&slot: &u32| matches!(page.place(slot), Some(Place::New(_)));
        for slot in Vec::from_iter(self.wanted.keys().copied().filter(is_new)) {
            let style = self.style_at(page, slot);
            let Some(Numbered { depth, start: None }) = Numbered::parse(&style) else { continue };
            let above = page.previous_head(slot).map(|it| self.style_at(page, it));
            if above.as_deref().and_then(depth_of) >= Some(depth) {
                continue;
            }
            let later = std::iter::successors(page.next_head(slot), |&it| page.next_head(it));
            let mut later = later.map(|it| (it, self.style_at(page, it)));
            let is_added = |(slot, other): &(u32, Cow<str>)| {
                is_new(slot) && (*other == style || depth_of(other) > Some(depth))
            };
            // Any other start may be meant, since it doubles no number.
            if let Some((old, pinned)) =
                later.find(|it| !is_added(it)).filter(|it| it.1 == format!("{style} 1"))
            {
                self.wanted.extend([(slot, pinned), (old, style.clone())]);
            }
        }
    }
}

/// The formats for adjacent lines that are to have one style.
fn stamps_of_run(page: &Page, run: &[(u32, &str)]) -> Option<Vec<Stamp>> {
    let ((first, style), (last, _)) = (run[0], run[run.len() - 1]);
    let stamp = |style, [first, last]: [u32; 2]| {
        Some(Stamp::over(Attribute::PARAGRAPH, style, [page.place(first)?, page.place(last)?]))
    };
    // The range takes in the words, so that it also styles a line which a colleague begins among them.
    let end = match page.place(first)? {
        Place::Old(_) => page.next_head(last).map_or(page.length, |it| it - 1),
        Place::New(_) => last,
    };
    let shared = if end == first { style } else { continuation_of(style) };
    let own = run.iter().filter(|_| shared != style).map(|it| stamp(style, [it.0; 2]));
    [stamp(shared, [first, end])].into_iter().chain(own).collect()
}

/// The style of a line that is begun within one of this style.
pub(in crate::dossier) fn continuation_of(style: &str) -> &str {
    match Numbered::parse(style) {
        Some(Numbered { start: Some(start), .. }) => &style[..style.len() - start.len() - 1],
        _ if style.starts_with("picture ") => "",
        _ => style,
    }
}

/// The style of a line that comes as plain text between lines of two styles. It is plain, unless it has
/// cells and adjoins a table, or is within a list, a quotation or a footnote.
pub fn style_between<'a>(above: &'a str, line: &[char], below: &'a str) -> &'a str {
    let kind = |style: &'a str| style.split(' ').next().unwrap_or_default();
    match kind(above) {
        _ if line.contains(&'\t') && [above, below].contains(&"row") => "row",
        "note" if above == below => above,
        "number" | "bullet" | "quote" | "indent"
            if kind(below) == kind(above) && !line.is_empty() =>
        {
            continuation_of(above)
        }
        _ => "",
    }
}

/// How deep a line is in its list, if it is in one.
pub(super) fn depth_of(style: &str) -> Option<u8> {
    let mut words = style.split(' ');
    words.next().filter(|it| ["number", "bullet", "indent"].contains(it))?;
    words.next()?.trim_end_matches('.').parse().ok().filter(|&it| it < 10)
}

impl<'a> Numbered<'a> {
    pub fn parse(style: &'a str) -> Option<Self> {
        let start = style.strip_prefix("number ")?.split_once(' ').map(|it| it.1);
        Some(Self { depth: depth_of(style)?, start })
    }
}
