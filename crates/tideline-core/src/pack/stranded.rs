//! The text, formatting and exhibits in stranded blocks: those that are intact, and follow one that a disk has lost.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use super::{
    Pack,
    skim::{Hint, Link, Skimmed, Skimmer, hint},
    stranded_outlook::{Outlook, Outlooks},
    stranded_tree::{Letter, LetterId, Reading},
};
use crate::{
    Anchor, Attribute, Char, Edit, Format, Growth, Key, Op, Setting, Side, Spans, dossier::Subject,
    graph::Graph, limits,
};

/// Something that an author did in stranded blocks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StrandedText {
    /// A document that was made in them, with its text as they leave it.
    Document {
        /// Its last name.
        name: String,
        /// Its text.
        text: String,
        /// Its formatting.
        spans: Spans,
        /// What was done to colleagues' stranded words in it.
        corrections: Vec<StrandedCorrection>,
        /// The start of the key of whoever deleted it, if they leave it deleted.
        deleted_by: Option<[u8; 4]>,
    },
    /// Text that was written at one place, as they leave it.
    Written {
        /// The character beside which it was written, if the graph holds that.
        beside: Option<Char>,
        /// The text.
        text: String,
        /// The formatting that they give it.
        spans: Spans,
        /// What was done to colleagues' stranded words there.
        corrections: Vec<StrandedCorrection>,
    },
    /// Characters of the graph that were struck out, or whose striking was undone.
    Striking {
        /// They begin at this side of this character.
        from: (Char, Side),
        /// They end at this side of this one.
        to: (Char, Side),
        /// Which of the two was done.
        is_struck: bool,
    },
    /// Any other format that was given to characters of the graph.
    Formatting {
        /// They begin at this side of this character.
        from: (Char, Side),
        /// They end at this side of this one.
        to: (Char, Side),
        /// The format, whose own links may be to stranded characters.
        format: Format,
        /// What its author had seen.
        outlook: Outlook,
    },
    /// The last value that was given to a setting of the dossier, or of something that the graph holds.
    Setting {
        /// The value, whose links are the graph's.
        setting: Setting,
        /// What its author had seen.
        outlook: Outlook,
    },
    /// Characters of the graph that were deleted.
    Deleted(Range<Char>),
    /// A comment, a reply, or a new wording of one.
    Remark(String),
}

/// Words that a colleague wrote in stranded blocks, and what an author did to them there.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StrandedCorrection {
    /// They were deleted.
    Deleted(String),
    /// They were struck out.
    Struck(String),
    /// Their striking was undone.
    Unstruck(String),
    /// They were given a value for some other attribute.
    Formatted(String, Attribute, String),
    /// Their document was given this name.
    Renamed(String),
}

impl Graph {
    /// What `author` did in these packs, which are in the order in which `owner`'s disk stored them.
    /// Their text also has the formats and names that the owner gave it there.
    pub fn stranded_text<'a>(
        &self,
        packs: impl IntoIterator<Item = &'a Pack>,
        author: Key,
        owner: Key,
    ) -> Vec<StrandedText> {
        let (first, owner) = (self.char_count(), hint(owner));
        let mut sheet = Sheet { first, author: hint(author), owner, ..Sheet::default() };
        let (mut skimmer, mut outlooks) = (Skimmer::new(self), Outlooks::new(self, author));
        for pack in packs {
            outlooks.begin(pack);
            match skimmer.skim(pack) {
                Some(edits) => edits.into_iter().for_each(|it| sheet.apply(outlooks.of(&it), it)),
                None if pack.signers().any(|it| it == author) => {
                    let written = |text| StrandedText::Written {
                        beside: None,
                        text,
                        spans: Spans::default(),
                        corrections: Vec::new(),
                    };
                    sheet.loose.extend(pack.bare_text().map(written));
                }
                None => {}
            }
        }
        sheet.finish()
    }
}

impl Pack {
    /// Whose signatures it carries. They are not checked.
    pub fn signers(&self) -> impl Iterator<Item = Key> {
        self.witnesses.iter().map(|it| it.author)
    }

    /// What was typed and what looks pasted, without places or corrections. This needs no guess.
    fn bare_text(&self) -> impl Iterator<Item = String> {
        let is_break = |char: char| char.is_control() && char != '\n';
        let runs = self.records.utf8_chunks().flat_map(move |it| it.valid().split(is_break));
        let pasted = runs.filter(|run| run.len() >= limits::SKIM_SHORTEST_TEXT_BYTES);
        std::iter::once(self.typed.as_str()).chain(pasted).map(String::from)
    }
}

/// The stranded characters in passages, each of which hangs from a root of its own.
#[derive(Default)]
struct Sheet {
    /// The handle of the first stranded character.
    first: Char,
    author: Hint,
    owner: Hint,
    letters: Vec<Letter>,
    /// The character of each letter that is a colleague's, unless a colleague has deleted it.
    theirs: Vec<Option<char>>,
    /// Those of them that the author has deleted.
    theirs_deleted: BTreeSet<LetterId>,
    /// The letter of each stranded character, and the root of its passage.
    by_handle: Vec<(LetterId, LetterId)>,
    /// By their roots.
    passages: BTreeMap<LetterId, Passage>,
    /// The author's, each with their outlook, and the owner's.
    formats: Vec<(Format, Option<Outlook>)>,
    deleted: BTreeSet<Char>,
    /// The last of each subject, with how many edits came before it.
    settings: BTreeMap<Subject, (usize, StrandedText)>,
    edits: usize,
    /// What has no place in a passage.
    loose: Vec<StrandedText>,
}

enum Passage {
    Document {
        name: String,
        deleted_by: Option<Hint>,
        /// Whether the author has renamed it, though a colleague made it.
        is_renamed: bool,
        maker: Hint,
    },
    /// Text at one side of a character of the graph, or else of a lost one.
    Beside(Option<(Char, Side)>),
}

impl Sheet {
    /// Only the author's edits have an `outlook`.
    fn apply(
        &mut self,
        outlook: Option<Outlook>,
        Skimmed { place: (by, _), edit, links }: Skimmed,
    ) {
        let is_wanted = by == self.author;
        self.edits += 1;
        match edit {
            Edit::NewDocument { name } => {
                let root = self.begin(Passage::Document {
                    name,
                    deleted_by: None,
                    is_renamed: false,
                    maker: by,
                });
                self.by_handle.push((root, root));
            }
            Edit::Insert { anchor: Anchor { char, side, is_line }, text } => {
                let (mut hook, root) = match self.letter_of(char) {
                    Some((parent, root)) => ((parent, side, is_line), root),
                    None => {
                        let beside = (char < self.first).then_some((char, side));
                        let root = self.begin(Passage::Beside(beside));
                        ((root, Side::After, false), root)
                    }
                };
                for char in text.chars() {
                    let letter = self.letters.len() as LetterId;
                    self.letters.push(Letter { char: is_wanted.then_some(char), hook: Some(hook) });
                    self.theirs.push((!is_wanted).then_some(char));
                    self.by_handle.push((letter, root));
                    hook = (letter, Side::After, false);
                }
            }
            Edit::Format(format) if is_wanted || by == self.owner => {
                self.formats.push((format, outlook));
            }
            Edit::Delete { ranges } => {
                let end = self.first.saturating_add(self.by_handle.len() as u32);
                let start = if is_wanted { 0 } else { self.first };
                for char in ranges.into_iter().flat_map(|it| it.start.max(start)..it.end.min(end)) {
                    match self.letter_of(char) {
                        Some((letter, _)) => self.delete(letter, is_wanted),
                        None => _ = self.deleted.insert(char),
                    }
                }
            }
            Edit::Comment { text, .. }
            | Edit::Reply { text, .. }
            | Edit::Set { setting: Setting::Remark(_, text), .. }
                if is_wanted =>
            {
                self.loose.push(StrandedText::Remark(text));
            }
            Edit::Suggest(suggested) if is_wanted => {
                let crate::Suggested { was, text, .. } = *suggested;
                self.loose.push(StrandedText::Remark(format!("Suggested: “{was}” → “{text}”")));
            }
            Edit::Set { setting, .. } => self.set(by, setting, links.first().copied(), outlook),
            _ => {}
        }
    }

    /// Takes in a setting, whose first link is to its `subject` if it has one.
    fn set(&mut self, by: Hint, setting: Setting, subject: Option<Link>, outlook: Option<Outlook>) {
        use Setting::{DocumentDeleted, DocumentName, Resolved};
        let setting = match (setting, subject) {
            (DocumentName(_, name), Some(Link::Held(op))) => DocumentName(op, name),
            (DocumentDeleted(_, is), Some(Link::Held(op))) => DocumentDeleted(op, is),
            (Resolved(_, is), Some(Link::Held(op))) => Resolved(op, is),
            (DocumentName(Op(root), new), _) => {
                let (author, owner) = (self.author, self.owner);
                if let Some(Passage::Document { name, is_renamed, maker, .. }) = self.at_root(root)
                    && [author, owner, *maker].contains(&by)
                {
                    (*name, *is_renamed) = (new, by == author && by != *maker);
                }
                return;
            }
            (DocumentDeleted(Op(root), is_deleted), _) => {
                if let Some(Passage::Document { deleted_by, .. }) = self.at_root(root) {
                    *deleted_by = is_deleted.then_some(by);
                }
                return;
            }
            (Resolved(..) | Setting::Remark(..) | Setting::Unfinished(..), _) => return,
            (Setting::ClaimedAuthor(..), _) => return,
            (other, _) => other,
        };
        if let Some(outlook) = outlook {
            let subject = Subject::of(&setting);
            self.settings.insert(subject, (self.edits, StrandedText::Setting { setting, outlook }));
        }
    }

    fn at_root(&mut self, root: Char) -> Option<&mut Passage> {
        self.letter_of(root).and_then(|it| self.passages.get_mut(&it.0))
    }

    fn delete(&mut self, letter: LetterId, is_by_author: bool) {
        if is_by_author {
            self.letters[letter as usize].char = None;
            self.theirs_deleted.extend(self.theirs[letter as usize].map(|_| letter));
        } else if !self.theirs_deleted.contains(&letter) {
            self.theirs[letter as usize] = None;
        }
    }

    /// The letter of a stranded character, and the root of its passage.
    fn letter_of(&self, char: Char) -> Option<(LetterId, LetterId)> {
        self.by_handle.get(char.checked_sub(self.first)? as usize).copied()
    }

    fn begin(&mut self, passage: Passage) -> LetterId {
        let root = self.letters.len() as LetterId;
        self.letters.push(Letter { char: None, hook: None });
        self.theirs.push(None);
        self.passages.insert(root, passage);
        root
    }

    /// The roots of the passages in which a format begins and ends, each with the places that it covers there.
    fn reach(&self, reading: &Reading, format: &Format) -> Vec<(LetterId, Range<usize>)> {
        let place_in = |root, char| {
            self.letter_of(char).filter(|it| it.1 == root).map(|it| reading.places(it.0).start)
        };
        let ending = self.letter_of(format.last).map(|(last, root)| {
            let grown = reading.places(last);
            let end = match format.growth {
                Growth::None | Growth::Heads => grown.start + 1,
                Growth::Unbounded => grown.end,
                Growth::Until(limit) => place_in(root, limit)
                    .map_or(grown.end, |it| it.clamp(grown.start + 1, grown.end)),
            };
            (root, place_in(root, format.first).unwrap_or(reading.places(root).start + 1)..end)
        });
        let beginning =
            self.letter_of(format.first).filter(|it| place_in(it.1, format.last).is_none());
        let beginning = beginning
            .map(|(first, root)| (root, reading.places(first).start..reading.places(root).end));
        beginning.into_iter().chain(ending).collect()
    }

    fn their_words(&self, letters: &[LetterId]) -> Option<String> {
        let words = String::from_iter(letters.iter().filter_map(|&it| self.theirs[it as usize]));
        (!words.is_empty()).then_some(words)
    }

    /// Each unbroken run of colleagues' words that the author has deleted among these letters.
    fn deletions(&self, letters: &[LetterId]) -> Vec<StrandedCorrection> {
        let stays = |it: &LetterId| {
            self.theirs[*it as usize].is_some() && !self.theirs_deleted.contains(it)
        };
        let runs = letters.split(stays).filter_map(|run| self.their_words(run));
        runs.map(StrandedCorrection::Deleted).collect()
    }

    /// What a format does to the graph's own characters, if that is known.
    fn formatting(&self, (format, outlook): &(Format, Option<Outlook>)) -> Option<StrandedText> {
        let outlook = outlook.clone()?;
        let edge = |char, side| match self.letter_of(char).map(|it| &self.passages[&it.1]) {
            Some(Passage::Beside(place)) => *place,
            Some(Passage::Document { .. }) => None,
            None => (char < self.first).then_some((char, side)),
        };
        let (from, to) = (edge(format.first, Side::Before)?, edge(format.last, Side::After)?);
        (from != to && !format.attribute.is_line_record()).then(|| match format.attribute {
            Attribute::STRIKE => {
                StrandedText::Striking { from, to, is_struck: !format.value.is_empty() }
            }
            _ => StrandedText::Formatting { from, to, format: format.clone(), outlook },
        })
    }

    fn finish(self) -> Vec<StrandedText> {
        let mut reading = Reading::of(&self.letters);
        let mut formatted = BTreeMap::<LetterId, Vec<StrandedCorrection>>::new();
        for (format, outlook) in &self.formats {
            for (root, places) in self.reach(&reading, format) {
                let is_quoted = outlook.is_some() && !format.attribute.is_line_record();
                let words = is_quoted.then(|| self.their_words(reading.letters_at(places.clone())));
                let quote = |words| match (format.attribute, format.value.as_str()) {
                    (Attribute::STRIKE, "") => StrandedCorrection::Unstruck(words),
                    (Attribute::STRIKE, _) => StrandedCorrection::Struck(words),
                    (its, value) => StrandedCorrection::Formatted(words, its, value.into()),
                };
                formatted.entry(root).or_default().extend(words.flatten().map(quote));
                reading.paint(format, places);
            }
        }
        let mut all = Vec::from_iter(self.passages.iter().map(|(&root, passage)| {
            let (text, spans) = reading.passage(root);
            let mut corrections = self.deletions(reading.letters_at(reading.places(root)));
            corrections.extend(formatted.remove(&root).into_iter().flatten());
            match passage {
                &Passage::Document { ref name, deleted_by, is_renamed, .. } => {
                    corrections
                        .extend(is_renamed.then(|| StrandedCorrection::Renamed(name.clone())));
                    StrandedText::Document {
                        name: name.clone(),
                        text,
                        spans,
                        corrections,
                        deleted_by,
                    }
                }
                Passage::Beside(place) => {
                    StrandedText::Written { beside: place.map(|it| it.0), text, spans, corrections }
                }
            }
        }));
        all.extend(self.formats.iter().filter_map(|format| self.formatting(format)));
        for char in self.deleted {
            match all.last_mut() {
                Some(StrandedText::Deleted(range)) if range.end == char => range.end += 1,
                _ => all.push(StrandedText::Deleted(char..char + 1)),
            }
        }
        all.extend(self.loose);
        let in_order = BTreeMap::from_iter(self.settings.into_values());
        all.extend(in_order.into_values());
        all.retain(|it| !it.is_empty());
        all
    }
}

impl StrandedText {
    fn is_empty(&self) -> bool {
        match self {
            Self::Document { text, corrections, .. } | Self::Written { text, corrections, .. } => {
                text.is_empty() && corrections.is_empty()
            }
            Self::Remark(text) => text.is_empty(),
            Self::Deleted(chars) => chars.is_empty(),
            Self::Striking { .. } | Self::Formatting { .. } | Self::Setting { .. } => false,
        }
    }
}
