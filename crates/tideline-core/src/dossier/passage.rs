//! Excluded work as a reader meets it: what each author's edits would change if they counted.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use super::{
    Author, Dossier, Reformatting, Spans, View,
    formatting::CopyFormatting,
    merge::collision::{RestorationNotes, RestoredPart},
    merge::lines::ExcludedRecords,
};
use crate::{
    Anchor, Attribute, Char, Edit, Format, Key, Log, Op, Refusal,
    bits::{masks, stretches},
    graph::{Effect, Graph, Piece},
    limits,
    ranges::{covers, union, word_of},
};

/// A quotation is made from so many characters, in the order in which they were typed.
const QUOTED_CHARS: u32 = 4096;

/// What one author's excluded edits would change at one place: text that they wrote, text that they
/// deleted, both if they replaced one with the other, or else the formatting of text that shows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Passage {
    /// Whose edits they are.
    pub author: Key,
    /// The excluded edit that began the text, or if there is none, one that deleted.
    pub op: Op,
    /// The root of its document.
    pub root: Char,
    /// The first of its characters in reading order, whether inserted or deleted.
    pub first: Char,
    /// The last.
    pub last: Char,
    /// The hidden characters that would appear, in reading order.
    pub inserted: Vec<Char>,
    /// The shown characters that would vanish, in reading order.
    pub deleted: Vec<Char>,
    /// The characters that the author deleted from other people's excluded text, in reading order. Restoring
    /// the passage takes them out of that text, whether that is restored at the same time or later.
    pub withdrawn: Vec<Char>,
    /// How the text from the first character to the last would be formatted. If there is one, nothing
    /// is inserted or deleted.
    pub reformatting: Option<Reformatting>,
    /// The inserted characters again, cut wherever other shown text comes between them: for each
    /// part, the character before it and its indexes in `inserted`.
    parts: Vec<(Char, Range<usize>)>,
}

/// Characters that some edits insert or delete, with no other shown text between them.
struct Place {
    /// In reading order. Never empty.
    chars: Vec<Range<Char>>,
}

/// What one author's excluded edits do to the text.
struct Work {
    author: Key,
    typed: Vec<Range<Char>>,
    deleted: Vec<Range<Char>>,
    /// From [`deleters`].
    deleters: BTreeMap<Char, Op>,
}

impl<'a> View<'a> {
    /// The start of what some edits wrote and did not delete again, as it reads and not as it was typed. An
    /// ellipsis stands for other text in between.
    pub fn quote(&self, edits: &[Piece]) -> String {
        let (insertions, deletions): (Vec<_>, Vec<_>) = edits.iter().partition(|it| inserts(it));
        let [inserted, deleted] =
            [insertions, deletions].map(|pieces| union(pieces.into_iter().flat_map(Piece::chars)));
        let mut room = QUOTED_CHARS;
        let inserted = inserted.into_iter().map_while(|chars| {
            let length = room.min(chars.len() as u32);
            room -= length;
            (length > 0).then_some(chars.start..chars.start + length)
        });
        let texts = self.dossier.places(inserted.collect()).into_iter().map(|place| {
            let kept = place.chars.into_iter().flatten().filter(|&char| !covers(&deleted, char));
            self.dossier.spell(&Vec::from_iter(kept))
        });
        Vec::from_iter(texts.filter(|text| !text.is_empty())).join(" … ")
    }

    /// The edits of one author that do not count.
    pub fn excluded_edits(&self, author: Key) -> Vec<Piece<'a>> {
        let graph = self.graph();
        let mut pieces = Vec::new();
        for &branch in graph.branches_of(author, Log::Edits) {
            let Range { mut start, end } = self.seqs(branch);
            for counted in self.counted(branch).chain(std::iter::once(end..end)) {
                pieces.extend(graph.pieces_on(branch, start..counted.start));
                start = counted.end;
            }
        }
        pieces
    }
}

impl Dossier {
    /// The passages of one author: those of text in reading order, and then those of formatting.
    /// What they deleted themselves, or a counted
    /// edit deleted, would not show even if they counted, and so is left out.
    pub fn excluded_passages(&self, author: Key) -> Vec<Passage> {
        let pieces = self.now().excluded_edits(author);
        if pieces.is_empty() {
            return Vec::new();
        }
        let typed = union(pieces.iter().filter(|it| inserts(it)).flat_map(Piece::chars));
        let mut deletions = deletions(&pieces);
        deletions.extend(self.deletions_of_restored_copies(&deletions, &typed));
        let deleted = union(deletions.iter().map(|it| it.0.clone()));
        let places =
            self.places(union(pieces.iter().flat_map(Piece::chars).chain(deleted.clone())));
        let work = Work { author, typed, deleted, deleters: deleters(&self.graph, deletions) };
        let continues = self.continuations(&pieces, &places);
        let numbered = Vec::from_iter(places.iter().enumerate());
        let groups = numbered.chunk_by(|_, &(next, _)| covers(&continues, next as u32));
        let passages =
            groups.filter_map(|group| self.passage(&work, group.iter().map(|&(_, place)| place)));
        let reformatted = self.reformattings(&pieces).into_iter().map(|(op, change)| {
            let (first, last, _) = change.chars;
            let (inserted, deleted, withdrawn, parts) = Default::default();
            let (root, reformatting) = (self.root_of(first), Some(change));
            Passage {
                author,
                op,
                root,
                first,
                last,
                inserted,
                deleted,
                withdrawn,
                reformatting,
                parts,
            }
        });
        passages.chain(reformatted).collect()
    }

    /// The passages that these edits began, or wrote or deleted part of.
    pub fn excluded_passages_of(&self, ops: &[Op]) -> Vec<Passage> {
        let mut by_author = BTreeMap::<Key, BTreeSet<Op>>::new();
        for &op in ops {
            by_author.entry(self.graph.author(op)).or_default().insert(op);
        }
        let passages = by_author.into_iter().flat_map(|(author, ops)| {
            let named = union(ops.iter().flat_map(|&op| self.graph.piece(op).chars()));
            self.excluded_passages(author).into_iter().filter(move |passage| {
                let mut chars =
                    passage.inserted.iter().chain(&passage.deleted).chain(&passage.withdrawn);
                ops.contains(&passage.op) || chars.any(|&char| covers(&named, char))
            })
        });
        passages.collect()
    }

    /// How many characters one author's excluded edits insert or delete. The cost of their passages
    /// follows this, and one small deletion can make it the whole text.
    pub fn excluded_chars(&self, author: Key) -> usize {
        let pieces = self.now().excluded_edits(author);
        union(pieces.iter().flat_map(Piece::chars)).iter().map(|chars| chars.len()).sum()
    }

    /// The passage that neighbouring places make, unless nothing there would change.
    fn passage<'a>(
        &self,
        &Work { author, ref typed, deleted: ref erased, ref deleters }: &Work,
        places: impl Iterator<Item = &'a Place>,
    ) -> Option<Passage> {
        let (mut inserted, mut deleted, mut withdrawn) = (Vec::new(), Vec::new(), Vec::new());
        let (mut parts, mut ends) = (Vec::new(), None);
        for place in places {
            let start = inserted.len();
            for (word, mask) in place.chars.iter().cloned().flat_map(masks) {
                let shown = self.text.shown().word(word);
                let (typed, erased) = (word_of(typed, word), word_of(erased, word));
                let would_show = self.text.visibility.word_with(word, typed) & !erased;
                let changed = mask & (shown ^ would_show);
                let others = mask & erased & !typed & self.restorable(word);
                let chars = |bits| stretches(bits, word * 64).flatten();
                inserted.extend(chars(changed & !shown));
                deleted.extend(chars(changed & shown));
                withdrawn.extend(chars(others));
                for stretch in stretches(changed | others, word * 64) {
                    ends.get_or_insert((stretch.start, 0)).1 = stretch.end - 1;
                }
            }
            if inserted.len() > start {
                parts.push((self.text.previous(place.chars[0].start), start..inserted.len()));
            }
        }
        let (first, last) = ends?;
        let op = match inserted.first() {
            Some(&char) => self.graph.origin(char).0,
            None => *deleters.range(..=first).next_back()?.1,
        };
        let root = self.root_of(first);
        Some(Passage {
            author,
            op,
            root,
            first,
            last,
            inserted,
            deleted,
            withdrawn,
            reformatting: None,
            parts,
        })
    }

    /// What restores passages, each deletion together with its insertion. Text is inserted afresh and
    /// the original deleted, so that it is not offered for restoring again, nor shown twice if its
    /// author's removal is ever overturned.
    ///
    /// If someone else has changed that sentence meanwhile, the result is a [collision](Dossier::collisions).
    ///
    /// ```
    /// # use tideline_core::{Anchor, Founding, Dossier, Signer};
    /// # let ann = Signer::from_seed([1; 32]);
    /// # let mut dossier = Dossier::create(Founding::sole(ann.key(), [7; 32]), &ann, 0)?;
    /// # let mut author = dossier.author(&ann, 0);
    /// # let notes = author.new_document("notes")?;
    /// # author.seal()?.commit();
    /// # let dee = Signer::from_seed([2; 32]);
    /// # let mut author = dossier.author(&ann, 0);
    /// # author.deed(&tideline_core::Deed::Grant(dee.key(), tideline_core::Role::Editor))?;
    /// # author.deed(&tideline_core::Deed::Revoke(dee.key(), Vec::new()))?;
    /// # author.seal()?.commit();
    /// // Dee has been removed, so what she signs is excluded.
    /// let mut author = dossier.author(&dee, 0);
    /// author.insert(Anchor::after(notes), "The pier is sold")?;
    /// author.seal()?.commit();
    /// assert_eq!(dossier.now().text(notes), "");
    ///
    /// let passages = dossier.excluded_passages(dee.key());
    /// let restoration = dossier.plan_restoration(&passages);
    /// let mut author = dossier.author(&ann, 0);
    /// author.restore(&restoration)?;
    /// author.seal()?.commit();
    /// assert_eq!(dossier.now().text(notes), "The pier is sold");
    /// # Ok::<(), Box<dyn std::error::Error>>(())
    /// ```
    pub fn plan_restoration(&self, passages: &[Passage]) -> Restoration {
        self.plan_restoration_with_formats_of(passages, &[])
    }

    /// The same, where the restored text also gets the excluded formats that some `others` gave it.
    pub fn plan_restoration_with_formats_of(
        &self,
        passages: &[Passage],
        others: &[Key],
    ) -> Restoration {
        let (mut passages, mut replacements) = (passages.to_vec(), BTreeSet::new());
        // Two people who each restored one text have replaced it alike, and that is restored once.
        for it in passages.iter_mut().filter(|it| !it.withdrawn.is_empty()) {
            let is_copy = self.spell(&it.inserted) == self.spell(&it.withdrawn);
            if is_copy && !replacements.insert(it.withdrawn.clone()) {
                it.withdrawn = it.inserted.clone();
            }
        }
        let withdrawn = passages.iter().flat_map(|it| &it.withdrawn);
        let withdrawn = union(withdrawn.map(|&char| char..char + 1));
        let passages = &Vec::from_iter(passages.iter().map(|it| self.as_copied(it, &withdrawn)));
        let authors = BTreeSet::from_iter(passages.iter().map(|it| it.author));
        let mut formatting =
            CopyFormatting::restoring(self, authors.iter().chain(others).copied().collect());
        let records = ExcludedRecords::of(self, authors);
        let plan =
            |&Passage {
                 author, root, ref inserted, ref deleted, ref withdrawn, ref parts, ..
             }: &Passage| {
                let insertions = parts.iter().map(|&(left, ref indexes)| {
                    let chars = &inserted[indexes.clone()];
                    let mut spans = formatting.of(left, chars);
                    // A first line's own head cannot be copied, so its style goes to the one that the copy will have.
                    let head = self.text.previous(chars[0]);
                    let takes_first_head = records.is_lead(head) && self.position_of(head) == 0;
                    if takes_first_head {
                        spans.set(Attribute::PARAGRAPH, 0..1, formatting.style_of(head));
                    }
                    RestoredText {
                        left: if takes_first_head { root } else { left },
                        anchor: self.anchor_between(left, Some(chars[0])),
                        text: self.spell(chars),
                        parts: self.restored_parts(chars),
                        spans,
                    }
                });
                let heads = parts.iter().map(|it| self.text.previous(inserted[it.1.start]));
                let leads = Vec::from_iter(heads.filter(|&it| records.is_lead(it)));
                RestoredPassage {
                    root,
                    deleted: self.deletable(deleted.iter().chain(&leads).chain(inserted).copied()),
                    withdrawn: self.deletable(withdrawn.iter().copied()),
                    records: records.of_deleting(author, deleted),
                    insertions: insertions.collect(),
                }
            };
        let notes = self.notes_for_restoring(passages);
        let reformattings = passages.iter().filter_map(|it| it.reformatting.clone()).collect();
        Restoration { notes, reformattings, passages: passages.iter().map(plan).collect() }
    }

    /// A passage without some `withdrawn` characters, and cut wherever someone else's excluded text stands in it.
    /// Each part is copied to just before its original, so that text has its place whenever it is restored.
    fn as_copied(&self, passage: &Passage, withdrawn: &[Range<Char>]) -> Passage {
        let is_others = |char: Char| {
            self.restorable(char / 64) >> (char % 64) & 1 == 1
                && self.graph.author(self.graph.origin(char).0) != passage.author
        };
        let adjoin = |&one: &Char, &next: &Char| {
            self.text.previous(next) == one
                || !self.text.following(one).flatten().take_while(|&it| it != next).any(is_others)
        };
        let (mut inserted, mut parts) = (Vec::new(), Vec::new());
        for (left, indexes) in &passage.parts {
            let chars = passage.inserted[indexes.clone()].iter().copied();
            let kept = Vec::from_iter(chars.filter(|&it| !covers(withdrawn, it)));
            for (index, part) in kept.chunk_by(adjoin).enumerate() {
                let is_at_start = index == 0 && adjoin(left, &part[0]);
                let left = if is_at_start { *left } else { self.text.previous(part[0]) };
                parts.push((left, inserted.len()..inserted.len() + part.len()));
                inserted.extend(part);
            }
        }
        Passage { inserted, parts, ..passage.clone() }
    }

    /// Which characters of a word are hidden only because their insertion is excluded.
    pub(super) fn restorable(&self, word: u32) -> u64 {
        let visibility = &self.text.visibility;
        visibility.word_with(word, u64::MAX) & !visibility.inserted_word(word)
    }

    /// What the author of a passage deleted, in reading order, whether it shows or is excluded too.
    pub fn deleted_text(&self, passage: &Passage) -> String {
        let mut chars = [&passage.deleted[..], &passage.withdrawn].concat();
        if !passage.withdrawn.is_empty() {
            chars.sort_by_cached_key(|&it| self.text.address(it));
        }
        self.spell(&chars)
    }

    /// Groups characters into places, in reading order.
    fn places(&self, mentioned: Vec<Range<Char>>) -> Vec<Place> {
        let stretches = self.text.sort(mentioned);
        let groups = stretches.chunk_by(|one, next| self.text.touches(one.end - 1, next.start));
        groups.map(|chars| Place { chars: chars.into() }).collect()
    }

    /// The places that carry on the passage of the place before, by index. Other people's text may
    /// have come between a deletion and what replaced it, or into the middle of either, and the
    /// author's change must still be restored whole.
    fn continuations(&self, pieces: &[Piece], places: &[Place]) -> Vec<Range<u32>> {
        let stretches = places.iter().zip(0..).flat_map(|(place, index)| {
            place.chars.iter().map(move |chars| (chars.start, (chars.end, index)))
        });
        let stretches = BTreeMap::<Char, (Char, u32)>::from_iter(stretches);
        let place_of = |char: Char| {
            let (_, &(end, index)) = stretches.range(..=char).next_back()?;
            (char < end).then_some(index)
        };
        let mut spans = Vec::new();
        let mut join = |chars: &[Char]| {
            let indexes = chars.iter().filter_map(|&char| Some((char, place_of(char)?)));
            let indexes = indexes.filter(|it| self.root_of(it.0) == self.root_of(chars[0]));
            let ends =
                indexes.map(|it| (it.1, it.1)).reduce(|all, it| (all.0.min(it.0), all.1.max(it.1)));
            spans.extend(ends.map(|(first, last)| first + 1..last + 1).filter(|it| !it.is_empty()));
        };
        // Replicas cut keystrokes into pieces as they arrive, so one that begins a piece is treated as any other.
        for piece in pieces {
            let before =
                self.graph.prev(piece.first()).filter(|&it| !self.verdicts.counts(&self.graph, it));
            match (before.map(|it| self.graph.piece(it).effect()), piece.effect()) {
                (Some(Effect::Typed { chars: earlier, .. }), Effect::Typed { anchor, chars })
                    if anchor == Anchor::after(earlier.start) =>
                {
                    join(&[earlier.start, chars.end - 1])
                }
                (_, Effect::Typed { anchor, chars } | Effect::Pasted { anchor, chars }) => join(&[
                    chars.start,
                    chars.end - 1,
                    self.text.follower(anchor).unwrap_or(chars.start),
                ]),
                (before, Effect::Erased { chars, backward }) => {
                    let first = if backward { chars.end - 1 } else { chars.start };
                    let with_earlier = match before {
                        Some(Effect::Erased { chars: earlier, .. }) => {
                            Some([first.min(earlier.start), first.max(earlier.start)])
                        }
                        _ => None,
                    };
                    // Only where another stretch begins can two neighbours be in different places.
                    let within =
                        stretches.range(chars.start + 1..chars.end).map(|(&it, _)| [it - 1, it]);
                    let pairs = with_earlier.into_iter().chain(within);
                    pairs.filter(|&it| self.were_written_in_turn(it)).for_each(|it| join(&it));
                }
                _ => join(&Vec::from_iter(piece.chars().flat_map(|it| [it.start, it.end - 1]))),
            }
        }
        union(spans.into_iter())
    }

    /// Whether one character was the next that its author wrote after another, with no other edit between.
    fn were_written_in_turn(&self, [earlier, later]: [Char; 2]) -> bool {
        let [(one, its), (next, theirs)] = [earlier, later].map(|it| self.graph.origin(it));
        if one == next {
            return earlier + 1 == later;
        }
        earlier + 1 == its.end && later == theirs.start && self.graph.prev(next) == Some(one)
    }
}

/// A plan from [`Dossier::plan_restoration`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Restoration {
    notes: RestorationNotes,
    reformattings: Vec<Reformatting>,
    passages: Vec<RestoredPassage>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct RestoredPassage {
    root: Char,
    deleted: Vec<Range<Char>>,
    withdrawn: Vec<Range<Char>>,
    /// What becomes of the lines whose heads are deleted.
    records: Vec<Format>,
    insertions: Vec<RestoredText>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct RestoredText {
    /// The character before the original.
    left: Char,
    anchor: Anchor,
    text: String,
    parts: Vec<RestoredPart>,
    spans: Spans,
}

impl Author<'_> {
    /// Signs excluded passages as one's own work.
    pub fn restore(&mut self, restoration: &Restoration) -> Result<(), Refusal> {
        self.announce_restoring(&restoration.notes)?;
        restoration.reformattings.iter().try_for_each(|it| self.reformat(it))?;
        for RestoredPassage { root, deleted, withdrawn, records, insertions } in
            &restoration.passages
        {
            // The deletion comes last, so that whoever reads the text as of it sees the copy.
            let (mut copies, mut cut) = (Vec::new(), None);
            for RestoredText { left, anchor, text, parts, spans } in insertions {
                copies.push((parts, self.graph().char_count()));
                self.insert(*anchor, text)?;
                self.format_copy(*left, text.chars().count() as u32, spans)?;
            }
            for ranges in deleted.chunks(limits::DELETE_RANGES) {
                cut = Some(self.edit(&Edit::Delete { ranges: ranges.into() })?);
            }
            self.sign_formats(*root, records.clone())?;
            for (parts, start) in copies {
                cut.map_or(Ok(()), |cut| self.note_restored(parts, start, cut))?;
            }
            // These have no copies, so they are kept out of the cut that ties originals to theirs.
            for ranges in withdrawn.chunks(limits::DELETE_RANGES) {
                self.edit(&Edit::Delete { ranges: ranges.into() })?;
            }
        }
        Ok(())
    }
}

fn inserts(piece: &Piece) -> bool {
    matches!(piece.effect(), Effect::Typed { .. } | Effect::Pasted { .. })
}

/// What some edits delete, each range with the piece that does.
fn deletions(pieces: &[Piece]) -> Vec<(Range<Char>, Op)> {
    let mut deletions = Vec::new();
    for piece in pieces {
        match piece.effect() {
            Effect::Erased { chars, backward } => deletions.extend(chars.clone().map(|char| {
                let nth = if backward { chars.end - 1 - char } else { char - chars.start };
                (char..char + 1, Op(piece.first().0 + nth))
            })),
            Effect::Edit(Edit::Delete { ranges }) => {
                deletions.extend(ranges.iter().map(|chars| (chars.clone(), piece.first())));
            }
            _ => {}
        }
    }
    deletions
}

/// For each deleted character, the nearest entry at or before it names an edit that deletes it, which is
/// the same on every replica.
pub(super) fn deleters(graph: &Graph, mut deletions: Vec<(Range<Char>, Op)>) -> BTreeMap<Char, Op> {
    deletions.sort_unstable_by(|&(ref chars, op), &(ref others, other)| {
        (chars.start.cmp(&others.start))
            .then_with(|| graph.position(op).1.cmp(&graph.position(other).1))
            .then_with(|| graph.id(op).cmp(&graph.id(other)))
    });
    let (mut starts, mut done) = (BTreeMap::new(), 0);
    for (chars, op) in deletions {
        if chars.end > done {
            starts.insert(chars.start.max(done), op);
            done = chars.end;
        }
    }
    starts
}
