//! Formatting as the editor reads and writes it, and keeping an editor's copy of it right.
//!
//! The editor guesses the formatting of new text from the character before it. The peer follows
//! every change of text with the truth about the slots that changed, so a wrong guess is brief.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tideline_core::{self as core, Char, Dossier, Formatting, View};
use utoipa::ToSchema;

use super::protocol::{Reply, Step};

/// With more ranges than this to keep track of, it is cheaper to send all the formatting again.
const TRACKED_RANGES: usize = 256;
/// A comparison lists no more changes of formatting than this, and quotes no more of each.
pub(super) const LISTED_REFORMATTINGS: usize = 200;
const QUOTED_CHARS: usize = 200;
const EVERY_SLOT: Range<u32> = 0..u32::MAX;

/// Values of attributes over ranges of slots. Slot 0 is the start of the document, and slot `n + 1`
/// is the character at position `n`. The format's documentation lists the values.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Formats {
    values: Vec<String>,
    spans: Vec<FormatSpan>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct FormatSpan {
    attribute: Attribute,
    from: u32,
    to: u32,
    /// An index into `values`. An empty value removes the attribute.
    value: usize,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Attribute {
    Paragraph,
    Bold,
    Italic,
    Underline,
    Strike,
    Code,
    Link,
    Note,
}

/// In the order of [`Attribute`]'s variants.
const ATTRIBUTES: [(Attribute, core::Attribute); 8] = [
    (Attribute::Paragraph, core::Attribute::PARAGRAPH),
    (Attribute::Bold, core::Attribute::BOLD),
    (Attribute::Italic, core::Attribute::ITALIC),
    (Attribute::Underline, core::Attribute::UNDERLINE),
    (Attribute::Strike, core::Attribute::STRIKE),
    (Attribute::Code, core::Attribute::CODE),
    (Attribute::Link, core::Attribute::LINK),
    (Attribute::Note, core::Attribute::NOTE),
];

impl Attribute {
    fn named(attribute: core::Attribute) -> Option<Self> {
        ATTRIBUTES.iter().find(|it| it.1 == attribute).map(|it| it.0)
    }
}

impl From<core::Spans> for Formats {
    /// Leaves out the attributes that have no meaning yet.
    fn from(core::Spans { values, spans }: core::Spans) -> Self {
        let named = spans.into_iter().filter_map(|core::Span { attribute, slots, value }| {
            let attribute = Attribute::named(attribute)?;
            Some(FormatSpan { attribute, from: slots.start, to: slots.end, value })
        });
        Self { values, spans: named.collect() }
    }
}

impl From<Formats> for core::Spans {
    fn from(Formats { values, spans }: Formats) -> Self {
        let numbered = spans.into_iter().map(|FormatSpan { attribute, from, to, value }| {
            core::Span { attribute: ATTRIBUTES[attribute as usize].1, slots: from..to, value }
        });
        Self { values, spans: numbered.collect() }
    }
}

/// Words that two versions both have, and format differently.
#[derive(Serialize, ToSchema)]
pub struct Reformatted {
    /// The words, or their two ends if they are many. For a paragraph's style they are the paragraph.
    text: String,
    attribute: Attribute,
    /// The value in the second version, which is empty if the attribute has gone.
    value: String,
    /// The key of whoever gave it that value, unless that is what an exclusion has uncovered.
    author: Option<String>,
}

/// How the formatting changed from one version to another, which has `replaced` some stretches and
/// so shows these `chars`, spelling `text`.
pub(super) fn reformatted(
    dossier: &core::Dossier,
    [old, new]: [&View; 2],
    root: Char,
    replaced: &[core::Replaced],
    (text, chars): (&[char], &[Char]),
) -> Vec<Reformatted> {
    let formats = std::cell::LazyCell::new(|| new_formats(dossier, [old, new], root));
    // Places are compared in the present text, since a format can begin or end on a hidden character.
    let author_of = |attribute, value: &str, slot: usize| {
        let char = slot.checked_sub(1).and_then(|at| chars.get(at)).unwrap_or(&root);
        let at = dossier.position_of(*char);
        let covering = formats.iter().filter(|(format, reach, _)| {
            format.attribute == attribute && format.value == value && reach.contains(&at)
        });
        covering.map(|it| it.2).max().map(|op| dossier.graph().author(op).to_string())
    };
    let describe = |(attribute, slots, value): (core::Attribute, Range<u32>, &str)| {
        let Range { start, end } = slots.start as usize..slots.end as usize;
        let quotations = if attribute == core::Attribute::PARAGRAPH {
            let starts = (start..end).filter(|&it| it == 0 || text[it - 1] == '\n');
            let lines = starts.filter_map(|it| text[it..].split(|&char| char == '\n').next());
            Vec::from_iter(lines.take(LISTED_REFORMATTINGS + 1).map(quote))
        } else {
            let words = &text[start.saturating_sub(1)..end - 1];
            Vec::from_iter(words.iter().any(|it| !it.is_whitespace()).then(|| quote(words)))
        };
        let author = quotations.first().and_then(|_| author_of(attribute, value, start));
        let (attribute, value) = (Attribute::named(attribute), value.to_owned());
        let describe = move |text| {
            Some(Reformatted {
                text,
                attribute: attribute?,
                value: value.clone(),
                author: author.clone(),
            })
        };
        quotations.into_iter().filter_map(describe)
    };
    old.reformatted(new, root, replaced)
        .iter()
        .flat_map(describe)
        .take(LISTED_REFORMATTINGS + 1)
        .collect()
}

/// The formats of one document that count only in the second version, each with the positions that it
/// spans now.
fn new_formats<'a>(
    dossier: &core::Dossier,
    [old, new]: [&'a View; 2],
    root: Char,
) -> Vec<(&'a core::Format, Range<u32>, core::Op)> {
    let described = |piece: core::graph::Piece<'a>| match piece.effect() {
        core::graph::Effect::Edit(core::Edit::Format(format))
            if new.counts(piece.first()) && dossier.root_of(format.first) == root =>
        {
            let [first, last] = [format.first, format.last].map(|it| dossier.position_of(it));
            Some((format, first.saturating_sub(1)..last + 1, piece.first()))
        }
        _ => None,
    };
    old.edits_that_differ(new).into_iter().filter_map(described).collect()
}

/// A long stretch is given by both of its ends, or its start would pass for the whole.
fn quote(words: &[char]) -> String {
    if words.len() <= QUOTED_CHARS {
        return words.iter().collect();
    }
    let (start, end) = (&words[..QUOTED_CHARS / 2], &words[words.len() - QUOTED_CHARS / 2..]);
    [start, &[' ', '…', ' '], end].concat().into_iter().collect()
}

/// What an editor has been told of its document's formatting.
pub(super) struct Told {
    root: Char,
    formatting: Formatting,
    /// The slots whose formatting the editor has only guessed.
    guessed: Vec<Range<u32>>,
    /// Whether the editor has set any formatting of its own in those.
    has_formatted: bool,
}

impl Told {
    /// All the formatting of a document, and the record that it has been told.
    pub fn everything(dossier: &Dossier, root: Char) -> (Self, Formats) {
        let formatting = dossier.now().formatting(root);
        let formats = formatting.spans(&dossier.now(), &[EVERY_SLOT]).into();
        (Self { root, formatting, guessed: Vec::new(), has_formatted: false }, formats)
    }

    /// Notes changes to the editor's text, each of which applies to the result of the one before.
    pub fn note_steps<'a>(&mut self, steps: impl Iterator<Item = &'a Step>) {
        for step in steps {
            let (start, inserted) = (step.at + 1, step.insert.chars().count() as u32);
            let carry = |slot: u32| match slot.checked_sub(start) {
                Some(beyond) => beyond.saturating_sub(step.delete).saturating_add(start + inserted),
                None => slot,
            };
            self.guessed.iter_mut().for_each(|it| *it = carry(it.start)..carry(it.end));
            self.guess(start..start + inserted);
            // The line may now have another head: the first line's is hidden, and lines move with theirs.
            if step.at == 0 || step.delete > 0 || step.insert.contains('\n') {
                self.guess(step.at..start);
            }
        }
    }

    /// Notes formatting that the editor has set.
    pub fn note_formats(&mut self, formats: &core::Spans) {
        self.has_formatted |= !formats.spans.is_empty();
        formats.spans.iter().for_each(|span| self.guess(span.slots.clone()));
    }

    /// Whether there may be something for [`Told::correct`] to say. This is quick.
    pub fn may_be_wrong(&mut self, dossier: &Dossier) -> bool {
        if !self.formatting.is_current(dossier) {
            return true;
        }
        if !self.has_formatted && !dossier.now().has_formats(self.root) {
            self.guessed.clear();
        }
        !self.guessed.is_empty()
    }

    /// The truth about whatever the editor may have wrong. `dossier` must show the editor's text.
    pub fn correct(&mut self, dossier: &Dossier) -> Option<Reply> {
        let mut ranges = std::mem::take(&mut self.guessed);
        self.has_formatted = false;
        ranges.extend(self.formatting.refresh(dossier));
        ranges.iter_mut().for_each(|it| it.end = it.end.min(dossier.length(self.root) + 1));
        ranges.retain(|range| !range.is_empty());
        ranges.sort_unstable_by_key(|range| range.start);
        ranges.dedup_by(|later, earlier| {
            let touches = later.start <= earlier.end;
            if touches {
                earlier.end = earlier.end.max(later.end);
            }
            touches
        });
        (!ranges.is_empty()).then(|| Reply::Formats {
            formats: self.formatting.spans(&dossier.now(), &ranges).into(),
            ranges: ranges.into_iter().map(|range| [range.start, range.end]).collect(),
        })
    }

    fn guess(&mut self, slots: Range<u32>) {
        if self.guessed.len() >= TRACKED_RANGES {
            self.guessed = Vec::from([EVERY_SLOT]);
        } else if !slots.is_empty() {
            self.guessed.push(slots);
        }
    }
}
