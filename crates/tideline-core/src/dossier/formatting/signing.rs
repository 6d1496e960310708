//! From slots to formats, for a document whose latest text may be only in the draft.

use std::ops::Range;

use super::Spans;
use crate::{Attribute, Author, Change, Char, Edit, Format, Growth, Malformed, Op, Refusal};

/// A stretch of a document that has been replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Replaced {
    /// Its position before any of the replacements.
    pub at: u32,
    /// How many characters were deleted.
    pub deleted: u32,
    /// How many took their place.
    pub inserted: u32,
}

impl From<&Change> for Replaced {
    fn from(change: &Change) -> Self {
        Self {
            at: change.at,
            deleted: change.delete,
            inserted: change.insert.chars().count() as u32,
        }
    }
}

/// A [`Replaced`] stretch, in the text that results.
struct Insertion {
    position: u32,
    /// The characters that were inserted are so far into all that were.
    offset: u32,
    length: u32,
    /// The old position of the text that follows.
    resumes_at: u32,
}

impl Author<'_> {
    /// Formats a document, in slots of the text as it is after `replaced`. Those replacements must
    /// be in reading order, and must be the last text that this author signed.
    ///
    /// ```
    /// # use tideline_core::{Anchor, Attribute, Dossier, Founding, Signer, Span, Spans};
    /// # let ann = Signer::from_seed([1; 32]);
    /// # let mut dossier = Dossier::create(Founding::sole(ann.key(), [7; 32]), &ann, 0)?;
    /// let mut author = dossier.author(&ann, 0);
    /// let notes = author.new_document("notes")?;
    /// author.insert(Anchor::after(notes), "High tide")?;
    /// author.seal()?.commit();
    ///
    /// let first_word = Span { attribute: Attribute::BOLD, slots: 1..5, value: 0 };
    /// let bold = Spans { values: vec!["1".into()], spans: vec![first_word] };
    /// let mut author = dossier.author(&ann, 0);
    /// author.format(notes, &[], &bold)?;
    /// author.seal()?.commit();
    /// assert_eq!(dossier.now().spans(notes), bold);
    /// assert_eq!(dossier.now().text(notes), "High tide");
    /// # Ok::<(), Box<dyn std::error::Error>>(())
    /// ```
    pub fn format(
        &mut self,
        root: Char,
        replaced: &[Replaced],
        spans: &Spans,
    ) -> Result<(), Refusal> {
        if spans.spans.is_empty() {
            return Ok(());
        }
        let (mut insertions, mut added, mut removed) = (Vec::new(), 0, 0);
        for &Replaced { at, deleted, inserted } in replaced {
            let position = (at + added).checked_sub(removed).ok_or(BEYOND_THE_TEXT)?;
            let resumes_at = at + deleted;
            insertions.push(Insertion { position, offset: added, length: inserted, resumes_at });
            (added, removed) = (added + inserted, removed + deleted);
        }
        let inserted = self.last_inserted(added);
        self.sign_spans(root, spans, |author, slot| {
            let Some(position) = slot.checked_sub(1) else { return Some(root) };
            let earlier = &insertions[..insertions.partition_point(|it| it.position <= position)];
            let old_position = match earlier.last().map(|it| (it, position - it.position)) {
                Some((it, into)) if into < it.length => {
                    return inserted.get((it.offset + into) as usize).copied();
                }
                Some((it, into)) => it.resumes_at.checked_add(into - it.length)?,
                None => position,
            };
            author.is_placed(root).then(|| author.dossier().char_at(root, old_position))?
        })
    }

    /// Formats a document that this author has just made and given so many characters.
    pub fn format_new(&mut self, root: Char, length: u32, spans: &Spans) -> Result<(), Refusal> {
        self.format(root, &[Replaced { at: 0, deleted: 0, inserted: length }], spans)
    }

    /// Signs a format for each span.
    pub(super) fn sign_spans(
        &mut self,
        root: Char,
        spans: &Spans,
        char_in: impl Fn(&Self, u32) -> Option<Char>,
    ) -> Result<(), Refusal> {
        let format = |(attribute, slots, value): (Attribute, Range<u32>, &str)| {
            // The first line's style is not always on the root.
            let styled = |char| match attribute == Attribute::PARAGRAPH
                && char == root
                && self.is_placed(root)
            {
                true => self.dossier().now().first_head(root),
                false => char,
            };
            Some(Format {
                first: styled(char_in(self, slots.start)?),
                last: styled(char_in(self, slots.end - 1)?),
                growth: match attribute.grows_with(value) {
                    true => char_in(self, slots.end).map_or(Growth::Unbounded, Growth::Until),
                    false => Growth::None,
                },
                attribute,
                value: value.into(),
                replaces: None,
            })
        };
        let formats = spans.iter().filter(|(_, slots, _)| !slots.is_empty()).map(format);
        self.sign_formats(root, formats.collect::<Option<_>>().ok_or(BEYOND_THE_TEXT)?)
    }

    /// Signs some formats, each of which is made to prevail over those before it, and over all that the author has seen.
    /// A record of the formats that the author has seen comes first, or those would be rivals.
    pub fn sign_formats(&mut self, root: Char, formats: Vec<Format>) -> Result<(), Refusal> {
        if formats.is_empty() {
            return Ok(());
        }
        let counted = self.dossier().formats.of(root);
        let (recorder, dossier) = self.recorder_and_dossier();
        let attributes = formats.iter().map(|it| it.attribute).collect();
        let records = recorder.before_formatting(dossier, root, attributes);
        records.iter().try_for_each(|record| self.edit(record).map(drop))?;
        for format in formats {
            let (key, attribute) = ((root, format.attribute), format.attribute);
            let own = self.formats.get(&key).copied();
            let (recorder, dossier) = self.recorder_and_dossier();
            // A record tells of the text as it is now, and so must prevail whatever its author saw.
            let is_seen =
                |&it: &Op| attribute.is_line_record() || !recorder.lags_behind(dossier, it);
            let replaces = own.or_else(|| counted.ascending(attribute).rfind(is_seen));
            let op = self.edit(&Edit::Format(Format { replaces, ..format }))?;
            self.formats.insert(key, op);
        }
        Ok(())
    }
}

const BEYOND_THE_TEXT: Malformed = Malformed::Invalid("a format must lie within its document");
