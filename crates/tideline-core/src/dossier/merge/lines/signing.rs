//! Signing a rewrite.

use std::ops::Range;

use super::{GONE, LEAD, LinePlace, Part, Place, Rewrite, Stamp, length};
use crate::{Anchor, Attribute, Author, Char, Edit, Format, Growth, Refusal, limits};

/// A rewrite that is partly signed.
struct Signing<'a, 'b> {
    author: &'a mut Author<'b>,
    root: Char,
    /// The characters that it has inserted so far.
    inserted: Vec<Char>,
}

impl Author<'_> {
    /// Signs a rewrite, with no search for moves, and returns the characters that it inserts.
    pub(in crate::dossier) fn rewrite(&mut self, rewrite: &Rewrite) -> Result<Vec<Char>, Refusal> {
        self.claim_before(rewrite)?;
        let mut signing = Signing { author: self, root: rewrite.root, inserted: Vec::new() };
        for part in &rewrite.parts {
            signing.announce(part)?;
            signing.delete(&part.splice.deleted)?;
            // They follow the deletion, so that no revocation can keep them without it.
            signing.stamp(&part.records)?;
            signing.insert(part)?;
        }
        signing.stamp(&rewrite.formats)?;
        signing.author.claim_after(rewrite, &signing.inserted)?;
        Ok(signing.inserted)
    }

    /// The same, so that whoever holds only its start has text too many and never too few.
    pub(in crate::dossier) fn rewrite_deleting_last(
        &mut self,
        rewrite: &Rewrite,
    ) -> Result<(), Refusal> {
        self.claim_before(rewrite)?;
        let mut signing = Signing { author: self, root: rewrite.root, inserted: Vec::new() };
        for part in &rewrite.parts {
            signing.announce(part)?;
            signing.insert(part)?;
        }
        for parts in rewrite.parts.split_inclusive(|it| !it.records.is_empty()) {
            signing
                .delete(&Vec::from_iter(parts.iter().flat_map(|it| it.splice.deleted.clone())))?;
            parts.iter().try_for_each(|part| signing.stamp(&part.records))?;
        }
        signing.stamp(&rewrite.formats)?;
        signing.author.claim_after(rewrite, &signing.inserted)
    }
}

impl Signing<'_, '_> {
    fn announce(&mut self, Part { splice, typed, lines, .. }: &Part) -> Result<(), Refusal> {
        match lines {
            Some(lines) => self.author.announce(splice, &format!("{typed}{}", lines.text)),
            None => self.author.announce(splice, typed),
        }
    }

    fn delete(&mut self, chars: &[Range<Char>]) -> Result<(), Refusal> {
        let mut edits =
            chars.chunks(limits::DELETE_RANGES).map(|it| Edit::Delete { ranges: it.into() });
        edits.try_for_each(|edit| self.author.edit(&edit).map(drop))
    }

    fn insert(&mut self, Part { anchor, typed, lines, .. }: &Part) -> Result<(), Refusal> {
        let typed_offset = self.inserted.len();
        self.hang(*anchor, typed)?;
        let Some(lines) = lines else { return Ok(()) };
        let anchor = match lines.place {
            LinePlace::At(anchor) => anchor,
            LinePlace::AfterNew(head) => Anchor::after(self.inserted[head as usize]),
            LinePlace::Top(_) => Anchor::before(self.inserted[typed_offset]),
        };
        let offset = self.inserted.len();
        self.hang(anchor.for_lines(), &lines.text)?;
        let (LinePlace::Top(old_head), lead) = (lines.place, self.inserted[offset]) else {
            return Ok(());
        };
        self.delete(std::slice::from_ref(&(lead..lead + 1)))?;
        self.stamp(&[
            Stamp::over(Attribute::GONE, GONE, [Place::Old(old_head); 2]),
            Stamp::over(Attribute::SEAM, LEAD, [Place::Old(lead); 2]),
        ])
    }

    fn hang(&mut self, anchor: Anchor, text: &str) -> Result<(), Refusal> {
        if !text.is_empty() {
            self.author.insert(anchor, text)?;
            self.inserted.extend(self.author.last_inserted(length(text)));
        }
        Ok(())
    }

    fn stamp(&mut self, stamps: &[Stamp]) -> Result<(), Refusal> {
        let char = |place| match place {
            Place::Old(char) => char,
            Place::New(offset) => self.inserted[offset as usize],
        };
        let format = |&Stamp { attribute, ref value, first, last, next }: &Stamp| {
            let growth = match attribute {
                Attribute::PARAGRAPH if first != last => Growth::Heads,
                _ if attribute.grows_with(value) => {
                    next.map_or(Growth::Unbounded, |it| Growth::Until(char(it)))
                }
                _ => Growth::None,
            };
            Format {
                first: char(first),
                last: char(last),
                growth,
                attribute,
                value: value.clone(),
                replaces: None,
            }
        };
        self.author.sign_formats(self.root, stamps.iter().map(format).collect())
    }
}
