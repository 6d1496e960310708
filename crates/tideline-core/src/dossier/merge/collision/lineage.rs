//! The places at which one line has stood, by the notes of its moves.
//!
//! A card is built from the text around it, and a line may have gone on, or been chosen away, far from there. So each
//! wording is held to two rules at the end, whatever built it. One that breaks either is not offered, and the mark stays.
//!
//! 1. It has no line twice, and brings back none that stands elsewhere.
//! 2. It removes no line from its last place, unless somebody has deleted that line and not just moved it.
//!
//! Where a line stands elsewhere in other words, the card shows that place too.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use super::{Collision, twice_moved::are_alike};
use crate::{Char, Dossier, Move, Op, limits};

/// So many notes of one line are read.
const NOTES: usize = 4 * limits::MOVES_FOLLOWED;
/// A copy that has no note is sought so far on either side of a card.
const SEARCHED_CHARS: u32 = 16 << 10;

/// The moves of one line, from where it was first written.
struct Lineage<'a> {
    dossier: &'a Dossier,
    origin: Char,
    moves: Vec<&'a Move>,
}

/// The root of a document, and some positions in it.
type Passage = (Char, Range<u32>);

/// What a collision shows.
struct Card<'a> {
    dossier: &'a Dossier,
    passages: Vec<Passage>,
    present: Vec<Line>,
}

/// A line of a card or of a wording.
struct Line {
    text: String,
    first: Char,
}

impl<'a> Lineage<'a> {
    /// That of the line which begins with a character.
    fn of(dossier: &'a Dossier, first: Char) -> Self {
        let origin = dossier.origin_of(first);
        let mut moves = Vec::from_iter(dossier.sure_moves_out_of(origin..origin + 1).take(NOTES));
        let mut next = 0;
        while let Some(moved) = moves.get(next) {
            let further = dossier.sure_moves_out_of(moved.copy.clone());
            let further =
                Vec::from_iter(further.filter(|it| !moves.contains(it)).take(NOTES - moves.len()));
            moves.extend(further);
            next += 1;
        }
        Self { dossier, origin, moves }
    }

    /// The first letter of each place at which it shows.
    fn places(&self) -> impl Iterator<Item = Char> {
        let copies = self.moves.iter().filter_map(|it| self.dossier.start_of_copy(&it.copy));
        copies.chain(self.dossier.first_letter(&(self.origin..self.origin + 1)))
    }

    /// Whether it has been there all along for everyone: wherever it was deleted, that was to move it or by a choice.
    fn was_only_moved(&self) -> bool {
        let (dossier, mut deletions_of) = (self.dossier, self.dossier.counted_deletions_of());
        let cuts = BTreeSet::from_iter(self.moves.iter().map(|it| it.cut));
        let mut firsts = self.moves.iter().flat_map(|it| [it.first, it.copy.start]);
        !self.moves.is_empty()
            && dossier.counts_char(self.origin)
            && firsts.all(|first| {
                let Some(all) = deletions_of(first) else { return false };
                let is_repeated =
                    |it: Op| all.iter().any(|&other| other != it && dossier.had_seen(it, other));
                all.iter().all(|&it| {
                    cuts.contains(&it) || is_repeated(it) || dossier.is_part_of_choice(it)
                })
            })
    }
}

impl Dossier {
    /// Where the text at a character began, before any move that is sure.
    pub(super) fn origin_of(&self, char: Char) -> Char {
        let source = |&char: &Char| {
            let moves = self.moves_into(char..char + 1).map(|it| it.1);
            let sources = moves.filter(|it| self.begins_alike(it)).map(|it| it.first);
            sources.min_by_key(|&it| !self.counts_char(it))
        };
        std::iter::successors(Some(char), source)
            .take(limits::MOVES_FOLLOWED)
            .last()
            .unwrap_or(char)
    }

    fn sure_moves_out_of(&self, chars: Range<Char>) -> impl Iterator<Item = &Move> {
        let moves = self.moves_out_of(chars).take(limits::MOVES_FOLLOWED);
        moves.map(|it| it.1).filter(|it| self.begins_alike(it))
    }

    /// Whether an edit lies between a choice and the mark with which that began.
    pub(super) fn is_part_of_choice(&self, edit: Op) -> bool {
        let earlier = std::iter::successors(Some(edit), |&it| self.graph.prev(it));
        let mut marks = earlier.take(NOTES).filter(|&it| self.sides_of(it).is_some());
        marks.any(|mark| {
            let choices = Vec::from_iter(self.choices_naming(mark).take(limits::RIVALS + 1));
            choices.len() <= limits::RIVALS
                && choices.iter().any(|&it| self.graph.reaches(it, edit))
        })
    }

    /// A collision without the wordings that would double a line, lose one or garble one. It takes in any other place at
    /// which a line of it stands in other words, if a choice would leave only those.
    pub(super) fn without_unsound_wordings(&self, mut collision: Collision) -> Collision {
        if collision.wordings.is_empty() || !self.has_moves() {
            return collision;
        }
        let own = (collision.root, collision.positions.clone());
        let passages = Vec::from_iter([own].into_iter().chain(collision.elsewhere.clone()));
        let shown =
            passages.iter().map(|(root, it)| Vec::from_iter(self.chars_at(*root, it.clone())));
        let shown = Vec::from_iter(shown);
        let present = Vec::from_iter(shown.iter().flat_map(|it| self.lines_of_card(it)));
        let card = Card { dossier: self, passages, present };
        let (mut unoffered, mut left) = (Vec::new(), Vec::new());
        let is_sound = Vec::from_iter(collision.wordings.iter().map(|wording| {
            let parts = || [&wording.chars].into_iter().chain(&wording.elsewhere);
            // Moved lines are offered word by word, so all that can be wrong with those is that one has gone.
            let lines = match collision.lines {
                Some(_)
                    if wording.text.lines().filter(|it| !it.is_empty()).count()
                        >= card.present.len() =>
                {
                    return true;
                }
                Some(_) => wording
                    .text
                    .lines()
                    .filter(|it| !it.is_empty())
                    .map(|it| Line { text: it.into(), first: collision.root })
                    .collect(),
                None if shown.iter().zip(parts()).any(|it| self.garbles(it.0, it.1)) => {
                    return false;
                }
                None => Vec::from_iter(parts().flat_map(|it| self.lines_of_card(it))),
            };
            let is_of_lines = wording.text.contains('\n') || !wording.elsewhere.is_empty();
            if collision.lines.is_none() {
                let doubles = Vec::from_iter(
                    lines
                        .iter()
                        .filter_map(|it| card.double_of(it, is_of_lines.then_some(lines.len()))),
                );
                unoffered.extend(doubles.iter().filter(|it| !it.1).map(|it| it.0.clone()));
                if !doubles.is_empty() || self.has_twice(&lines) {
                    return false;
                }
            }
            let dropped = Vec::from_iter(card.present.iter().filter(|it| !it.is_among(&lines)));
            let is_lost =
                dropped.iter().any(|it| self.is_last_of_its_lineage(it, |it| card.is_outside(it)));
            left.extend(
                dropped.iter().filter(|_| !is_lost).filter_map(|it| card.other_wording_of(it)),
            );
            !is_lost
        }));
        collision.retain_wordings(&is_sound);
        for (root, positions) in unoffered.into_iter().chain(left).take(limits::SIDES) {
            if !collision.elsewhere.contains(&(root, positions.clone())) {
                let chars = Vec::from_iter(self.chars_at(root, positions.clone()));
                collision.wordings.iter_mut().for_each(|it| it.elsewhere.push(chars.clone()));
                collision.elsewhere.push((root, positions));
            }
        }
        collision
    }

    /// The starts of the passages that show, and that whoever deleted a character claimed with it afterwards.
    /// A file that moves a line and rewords it may leave no note.
    fn claimed_with(&self, char: Char) -> impl Iterator<Item = Char> {
        let (graph, deletions) =
            (&self.graph, self.counted_deletions_of()(char).unwrap_or_default());
        let claims = self.claims_at(char..char + 1).map(|it| it.1);
        let claims = claims.filter(|&claim| {
            self.verdicts.counts(graph, claim)
                && deletions.iter().any(|&it| graph.reaches(claim, it))
        });
        let claims = Vec::from_iter(claims.take(limits::RIVALS + 1));
        let claims = if claims.len() > limits::RIVALS { Vec::new() } else { claims };
        let ranges = claims
            .into_iter()
            .filter_map(|it| self.claim_of(it))
            .flat_map(|it| it.ranges.iter().take(NOTES));
        ranges.map(|it| it.start).filter(|&it| self.text.shown().contains(it))
    }

    /// Whether two of some lines are copies of one; or read the same, and one is a copy of something.
    fn has_twice(&self, lines: &[Line]) -> bool {
        let (mut by_origin, mut by_text) = (BTreeMap::new(), BTreeMap::new());
        let mut by_choice = BTreeMap::<Op, Vec<(&Line, bool)>>::new();
        lines.len() > 1
            && lines.iter().any(|line| {
                let origin = self.origin_of(line.first);
                let is_copy = origin != line.first;
                // A choice that brings a line back claims it with its original, and notes no move.
                let mut choices = self.claims_at(origin..origin + 1).map(|it| it.1).filter(|&it| {
                    self.verdicts.counts(&self.graph, it) && self.is_part_of_choice(it)
                });
                let is_retyped = choices.any(|claim| {
                    let is_new = self.graph.reaches(claim, self.graph.origin(origin).0)
                        && self.is_part_of_choice(self.graph.origin(origin).0);
                    let others = by_choice.entry(claim).or_default();
                    others.push((line, is_new));
                    others.iter().any(|it| it.1 != is_new && it.0.is_like(&line.text))
                });
                is_retyped
                    || by_origin.insert(origin, line).is_some_and(|it| it.is_like(&line.text))
                    || by_text.insert(&line.text, is_copy).is_some_and(|it| it || is_copy)
            })
    }

    /// Whether a line that shows is owed to everyone, and stands nowhere outside its card.
    fn is_last_of_its_lineage(&self, line: &Line, is_outside: impl Fn(Char) -> bool) -> bool {
        let (root, at) = (self.root_of(line.first), self.position_of(line.first));
        let lineage = Lineage::of(self, line.first);
        if !lineage.was_only_moved()
            || !self.begins_line(line.first)
            || lineage.places().any(&is_outside)
        {
            return false;
        }
        let near = at.saturating_sub(SEARCHED_CHARS)..at + SEARCHED_CHARS;
        let near = Vec::from_iter(self.chars_at(root, near));
        let mut others = near.split(|&it| self.letter(it) == '\n').filter(|it| !it.is_empty());
        !others.any(|it| line.is_like(&self.spell(it)) && is_outside(it[0]))
    }

    fn begins_line(&self, char: Char) -> bool {
        self.letter_in(self.root_of(char), self.position_of(char)) == Some('\n')
    }

    /// The first lines among some characters, if they have enough letters to be known again.
    fn lines_of_card(&self, chars: &[Char]) -> Vec<Line> {
        let lines = chars.split(|&it| self.letter(it) == '\n').take(limits::TANGLED_LINES);
        let line = |it: &[Char]| Line { text: self.spell(it), first: it[0] };
        lines.filter(|it| it.len() >= limits::MOVED_CHARS).map(line).collect()
    }
}

impl Card<'_> {
    fn is_outside(&self, char: Char) -> bool {
        let (root, at) = (self.dossier.root_of(char), self.dossier.position_of(char));
        !self.passages.iter().any(|it| it.0 == root && it.1.contains(&at))
    }

    /// Where a line of a wording stands beyond the card, and whether it reads the same there. If the wording is of so many
    /// whole `lines`, it is sought by its words too.
    fn double_of(&self, line: &Line, lines: Option<usize>) -> Option<(Passage, bool)> {
        let dossier = self.dossier;
        let is_there = |it: Char| dossier.text.shown().contains(it) && self.is_outside(it);
        if lines.is_some() && is_there(line.first) {
            let place = (dossier.root_of(line.first), dossier.line_around(line.first));
            if dossier.text_at(place.0, place.1.clone()) == line.text {
                return Some((place, true));
            }
        }
        let is_new = !line.is_among(&self.present);
        let is_added = lines.is_some_and(|lines| match is_new {
            true => lines > self.present.len(),
            false => lines >= self.present.len() && !dossier.text.shown().contains(line.first),
        });
        let kin = is_new.then(|| self.kin_of(line, dossier.claimed_with(line.first))).flatten();
        let may_differ = || {
            is_new
                && (!dossier.counts_char(line.first) || dossier.origin_of(line.first) != line.first)
        };
        let found = kin.or_else(|| is_added.then(|| self.like_near(line, may_differ()))?)?;
        let is_same = dossier.text_at(found.0, found.1.clone()) == line.text;
        Some((found, is_same))
    }

    /// Where a line that shows also stands in other words. The note of a restored line may have only a part of it.
    fn other_wording_of(&self, line: &Line) -> Option<Passage> {
        let dossier = self.dossier;
        dossier.begins_line(line.first).then_some(())?;
        let is_restored = || {
            dossier
                .moves_into(line.first..line.first + 1)
                .any(|it| !dossier.counts_char(it.1.first))
        };
        let found = self
            .kin_of(line, std::iter::empty())
            .or_else(|| is_restored().then(|| self.like_near(line, true))?)?;
        Some(found).filter(|it| dossier.text_at(it.0, it.1.clone()) != line.text)
    }

    /// The first place beyond the card, of a line's lineage or among some `others`, at which a like line begins.
    fn kin_of(&self, line: &Line, others: impl Iterator<Item = Char>) -> Option<Passage> {
        let dossier = self.dossier;
        let stands = |it: Char| {
            (self.is_outside(it) && dossier.begins_line(it)).then_some(())?;
            let (root, other) = (dossier.root_of(it), dossier.line_around(it));
            line.is_like(&dossier.text_at(root, other.clone())).then_some((root, other))
        };
        let lineage = Lineage::of(dossier, line.first);
        let found = lineage.places().chain(others).filter_map(stands);
        found.min_by_key(|it| (dossier.graph.id(dossier.graph.origin(it.0).0), it.1.start))
    }

    /// The first line near the card that reads the same as one, or else alike if it `may_differ`.
    fn like_near(&self, line: &Line, may_differ: bool) -> Option<Passage> {
        let (dossier, (root, Range { start, end })) = (self.dossier, self.passages[0].clone());
        let mut next = start.saturating_sub(SEARCHED_CHARS);
        let near = dossier.text_at(root, next..dossier.length(root).min(end + SEARCHED_CHARS));
        near.split('\n').find_map(|text| {
            let own = next..next + text.chars().count() as u32;
            next = own.end + 1;
            let is_within =
                |it: &Passage| it.0 == root && it.1.start < own.end && own.start < it.1.end;
            let is_like = text == line.text || may_differ && are_alike([&line.text, text]);
            (is_like && !self.passages.iter().any(is_within)).then_some((root, own))
        })
    }
}

impl Line {
    fn is_among(&self, lines: &[Self]) -> bool {
        lines.iter().any(|it| it.first == self.first || it.is_like(&self.text))
    }

    /// Whether a text may be this line, reworded or with another run into it.
    fn is_like(&self, text: &str) -> bool {
        text.contains(&self.text)
            || self.text.contains(text) && text.len() >= limits::MOVED_CHARS
            || are_alike([&self.text, text])
    }
}
