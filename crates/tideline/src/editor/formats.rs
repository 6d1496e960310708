//! Formatting as the editor reads and writes it, and keeping an editor's copy of it right.
//!
//! The editor guesses the formatting of new text from the character before it. The peer follows
//! every change of text with the truth about the slots that changed, so a wrong guess is brief.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tideline_core::{self as core, Char, Digest, Dossier, Formatting, View};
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
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Formats {
    values: Vec<String>,
    spans: Vec<FormatSpan>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FormatSpan {
    attribute: Attribute,
    from: u32,
    to: u32,
    /// An index into `values`. An empty value removes the attribute.
    value: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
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
    Direction,
    Anchor,
}

/// In the order of [`Attribute`]'s variants.
const ATTRIBUTES: [(Attribute, core::Attribute); 10] = [
    (Attribute::Paragraph, core::Attribute::PARAGRAPH),
    (Attribute::Bold, core::Attribute::BOLD),
    (Attribute::Italic, core::Attribute::ITALIC),
    (Attribute::Underline, core::Attribute::UNDERLINE),
    (Attribute::Strike, core::Attribute::STRIKE),
    (Attribute::Code, core::Attribute::CODE),
    (Attribute::Link, core::Attribute::LINK),
    (Attribute::Note, core::Attribute::NOTE),
    (Attribute::Direction, core::Attribute::DIRECTION),
    (Attribute::Anchor, core::Attribute::ANCHOR),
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

/// Words that the second of two versions formats differently.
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
    let in_force = new.formats_in_force(root);
    let author_of = &|attribute, slot: usize| {
        let char = slot.checked_sub(1).map_or_else(|| new.first_head(root), |at| chars[at]);
        let format = in_force(attribute, char).filter(|&format| !old.counts(format))?;
        Some(dossier.graph().author(format))
    };
    let describe = |(attribute, slots, value): (core::Attribute, Range<u32>, &str)| {
        let Range { start, end } = slots.start as usize..slots.end as usize;
        let quotations = if attribute == core::Attribute::PARAGRAPH {
            let starts = (start..end).filter(|&it| it == 0 || text[it - 1] == '\n');
            let line = |at: usize| Some((at, quote(text[at..].split(|&it| it == '\n').next()?)));
            Vec::from_iter(starts.filter_map(line).take(LISTED_REFORMATTINGS + 1))
        } else {
            let authors =
                Vec::from_iter((start.max(1)..end).map(|it| (it, author_of(attribute, it))));
            let by_one = |slots: &[(usize, _)]| {
                let words = &text[slots[0].0 - 1..][..slots.len()];
                words.iter().any(|it| !it.is_whitespace()).then(|| (slots[0].0, quote(words)))
            };
            authors.chunk_by(|one, next| one.1 == next.1).filter_map(by_one).collect()
        };
        let value = value.to_owned();
        let describe = move |(slot, text)| {
            Some(Reformatted {
                text,
                attribute: Attribute::named(attribute)?,
                value: value.clone(),
                author: author_of(attribute, slot).map(|it| it.to_string()),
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

/// The exhibit that a paragraph's style shows, if it is a picture's. A width may follow the id.
pub(super) fn exhibit_shown_by(style: &str) -> Option<Digest> {
    style.strip_prefix("picture ")?.split(' ').next()?.parse().ok()
}

/// The exhibit of each picture in a document, and the position at which its caption starts.
pub(crate) fn pictures_of(view: &View, root: Char) -> Vec<(Digest, usize)> {
    let (spans, mut pictures) = (view.spans(root), Vec::new());
    let text = std::cell::LazyCell::new(|| super::chars_of(view, root));
    for (attribute, slots, value) in spans.iter() {
        if attribute == core::Attribute::PARAGRAPH
            && let Some(exhibit) = exhibit_shown_by(value)
        {
            let starts = (slots.start as usize..slots.end as usize)
                .filter(|&at| at == 0 || text.get(at - 1) == Some(&'\n'));
            pictures.extend(starts.map(|at| (exhibit, at)));
        }
    }
    pictures
}

#[cfg(test)]
mod tests {
    use tideline_core::{Anchor, Founding, Signer, graph::Cut};

    use super::*;

    #[test]
    fn both_laptops_credit_one_author_with_a_style_that_two_people_gave() {
        let signers = [1, 2].map(|seed| Signer::from_seed([seed; 32]));
        let mut founding = Founding::sole(signers[0].key(), [7; 32]);
        founding.admins.push(signers[1].key());
        let mut plain = Dossier::create(founding, &signers[0], 0).unwrap();
        let mut author = plain.author(&signers[0], 0);
        let root = author.new_document("lease").unwrap();
        author.insert(Anchor::after(root), "Notice").unwrap();
        author.seal().unwrap().commit();

        let mut heading = core::Spans::default();
        heading.set(core::Attribute::PARAGRAPH, 0..1, "heading 1");
        let [hers, his] = signers.map(|signer| {
            let mut copy = plain.clone();
            let mut author = copy.author(&signer, 0);
            author.format(root, &[], &heading).unwrap();
            author.seal().unwrap().commit();
            copy
        });
        let text = Vec::from_iter("Notice".chars());
        let chars = Vec::from_iter(plain.now().shown_chars(root).flatten());
        let credited = |mut ours: Dossier, theirs: &Dossier| {
            for pack in theirs.graph().packs(&mut Cut::default(), &theirs.graph().whole()).unwrap()
            {
                ours.receive(&pack).unwrap();
            }
            let views = [&ours.at(plain.graph().whole()), &ours.now()];
            reformatted(&ours, views, root, &[], (&text, &chars))[0].author.clone().unwrap()
        };
        assert_eq!(credited(hers.clone(), &his), credited(his.clone(), &hers));
    }
}
