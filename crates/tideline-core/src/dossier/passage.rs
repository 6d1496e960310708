//! Excluded work as a reader meets it: what each author's edits would change if they counted.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use super::{
    Dossier, Reformatting, View,
    merge::collision::{ExcludedMoves, MissedChange},
};
use crate::{
    Anchor, Char, Edit, Key, Log, Op,
    bits::{masks, stretches},
    graph::{Effect, Graph, Piece},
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
    pub(super) parts: Vec<(Char, Range<usize>)>,
    pub(super) kinship: Kinship,
}

/// What a passage has to do with moves and earlier restorations.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kinship {
    Own,
    /// It has its author's restoration of the text that it withdraws.
    Copy,
    /// It is one end of its author's move of counted text.
    Move,
    /// It is a change to a sentence that a colleague has moved, and is only offered at the copy, which begins at
    /// its first character. What it deletes is listed as withdrawn.
    Missed,
    /// It is a change to a [spare copy](super::spare_copies), whose sentence may have been changed in the other
    /// copy too. If it deletes nothing, its first and last character are the one that it follows.
    Carried {
        is_overtaken: bool,
    },
}

/// Characters that some edits insert or delete, with no other shown text between them.
pub(super) struct Place {
    /// In reading order. Never empty.
    pub chars: Vec<Range<Char>>,
}

/// What one author's excluded edits do to the text.
pub(super) struct Work {
    pub author: Key,
    pub typed: Vec<Range<Char>>,
    pub deleted: Vec<Range<Char>>,
    /// From [`deleters`].
    deleters: BTreeMap<Char, Op>,
    /// The originals of what they restored.
    restored: Vec<Range<Char>>,
}

impl Work {
    pub fn deleter_of(&self, char: Char) -> Option<Op> {
        let nearest = self.deleters.range(..=char).next_back();
        nearest.filter(|_| covers(&self.deleted, char)).map(|it| *it.1)
    }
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
        let restorations = self.restorations_among(&pieces);
        // The deletion that ends a restoration is no change to the text.
        let changes = deletions.iter().filter(|it| !restorations.contains_key(&it.1));
        let changes = Vec::from_iter(changes.cloned());
        deletions.extend(self.deletions_of_restored_copies(&changes, &typed));
        let deleted = union(deletions.iter().map(|it| it.0.clone()));
        let places =
            self.places(union(pieces.iter().flat_map(Piece::chars).chain(deleted.clone())));
        let restored = union(restorations.values().flatten().map(|it| it.0..it.0 + 1));
        let deleters = deleters(&self.graph, deletions);
        let mut work = Work { author, typed, deleted, deleters, restored };
        let (carried, spare) = self.changes_to_spare_copies(&work, &restorations);
        let moves = ExcludedMoves::among(self, &pieces);
        let changed = union(work.typed.iter().chain(&work.deleted).cloned());
        let missed = self.missed_changes(author, (&pieces, &changed), &moves);
        let left_behind =
            missed.iter().flat_map(|it| &it.source).filter(|&&it| covers(&work.typed, it));
        let left_behind = Vec::from_iter(left_behind.map(|&it| it..it + 1));
        let missed = Vec::from_iter(missed.iter().filter_map(|it| self.missed_passage(&work, it)));
        work.deleted = union(work.deleted.into_iter().chain(spare).chain(left_behind));
        let continues = self.continuations(&pieces, &places);
        let numbered = Vec::from_iter(places.iter().enumerate());
        let groups = numbered.chunk_by(|_, &(next, _)| covers(&continues, next as u32));
        let passages =
            groups.filter_map(|group| self.passage(&work, group.iter().map(|&(_, place)| place)));
        let sources = pieces.iter().filter_map(|it| self.move_of(it.first())).map(|it| it.first);
        let sources = BTreeSet::from_iter(sources);
        let passages = passages.map(|it| {
            let is_move = it.inserted.iter().any(|&it| moves.origin_of(it).is_some())
                || it.deleted.iter().any(|it| sources.contains(it));
            Passage {
                kinship: if is_move && it.kinship == Kinship::Own {
                    Kinship::Move
                } else {
                    it.kinship
                },
                ..it
            }
        });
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
                kinship: Kinship::Own,
            }
        });
        passages.chain(carried).chain(missed).chain(reformatted).collect()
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

    fn missed_passage(&self, work: &Work, change: &MissedChange) -> Option<Passage> {
        let (first, source) = (change.copy?, change.source.iter().copied());
        let (mut inserted, mut withdrawn): (Vec<_>, Vec<_>) =
            source.partition(|&it| covers(&work.typed, it));
        inserted.retain(|&it| self.is_restorable(it) && !covers(&work.deleted, it));
        withdrawn.retain(|&it| covers(&work.deleted, it));
        Some(Passage {
            author: work.author,
            op: change.op,
            root: self.root_of(first),
            first,
            last: first,
            inserted,
            deleted: Vec::new(),
            withdrawn,
            reformatting: None,
            parts: Vec::new(),
            kinship: Kinship::Missed,
        })
    }

    /// The passage that neighbouring places make, unless nothing there would change.
    fn passage<'a>(
        &self,
        &Work { author, ref typed, deleted: ref erased, ref deleters, ref restored }: &Work,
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
        let is_copy = withdrawn.iter().any(|&it| covers(restored, it));
        Some(Passage {
            kinship: if is_copy { Kinship::Copy } else { Kinship::Own },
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

    /// Which characters of a word are hidden only because their insertion is excluded.
    pub(super) fn restorable(&self, word: u32) -> u64 {
        let visibility = &self.text.visibility;
        visibility.word_with(word, u64::MAX) & !visibility.inserted_word(word)
    }

    /// The same for one character.
    pub(super) fn is_restorable(&self, char: Char) -> bool {
        self.restorable(char / 64) >> (char % 64) & 1 == 1
    }

    /// The positions in the present text that a passage would replace or format.
    pub fn positions_of(&self, passage: &Passage) -> Range<u32> {
        let end = self.position_after(passage.last);
        match passage.kinship {
            Kinship::Carried { .. } if passage.deleted.is_empty() => end..end,
            Kinship::Missed => self.position_of(passage.first)..self.position_of(passage.first),
            _ => self.position_of(passage.first).min(end)..end,
        }
    }

    pub(super) fn position_after(&self, char: Char) -> u32 {
        self.position_of(char) + u32::from(self.text.shown().contains(char))
    }

    /// What the author of a passage deleted, in reading order, whether it shows or is excluded too.
    pub fn deleted_text(&self, passage: &Passage) -> String {
        self.spell(&self.deleted_chars(passage))
    }

    /// The characters of that, in reading order.
    pub fn deleted_chars(&self, passage: &Passage) -> Vec<Char> {
        let mut chars = [&passage.deleted[..], &passage.withdrawn].concat();
        if !passage.withdrawn.is_empty() {
            chars.sort_by_cached_key(|&it| self.text.address(it));
        }
        chars
    }

    /// Groups characters into places, in reading order.
    pub(super) fn places(&self, mentioned: Vec<Range<Char>>) -> Vec<Place> {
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
