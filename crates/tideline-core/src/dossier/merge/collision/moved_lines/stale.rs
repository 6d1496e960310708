//! The one collision that stands for all that colleagues did to some lines while they were being moved.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use super::{
    Inquest, Note,
    merging::{Hunk, Line, Word},
    source::Letter,
};
use crate::{
    Char, Collision, Dossier, Key, Op, Ruling, Wording,
    dossier::merge::collision::{seams::repeats, sentences},
    limits,
};

/// What makes each wording, by its text.
type Recipes = BTreeMap<String, Vec<Hunk>>;

/// What a choice needs to know of moved lines whose copy lacks some changes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(in crate::dossier::merge::collision) struct Stale {
    pub(super) note: Note,
    /// The notes of lines that an earlier choice carried along, whose changes are offered here too.
    pub(super) inner_notes: Vec<Op>,
    pub(super) hunks: Recipes,
    /// What colleagues typed that still shows at the old place, or has been moved on with the line there, in reading order.
    pub(super) remains: Vec<Char>,
    /// Each character of the source that has a copy, after the slot of that.
    pub(super) originals: Vec<(u32, Char)>,
    /// Those of the remains that only a wording removes: whole lines, and any that are in the marked text.
    pub(super) staying: BTreeSet<Char>,
    /// The first and last characters of each line of the source that has been found in the copy.
    pub sources: Vec<[Char; 2]>,
    /// The marked sentences, here and at the old place, that have nothing else wrong with them.
    pub covered: Vec<Collision>,
}

impl Stale {
    /// The notes that a choice must name to settle it.
    pub(in crate::dossier::merge::collision) fn notes(&self) -> Vec<Op> {
        [&[self.note.op], &self.inner_notes[..]].concat()
    }
}

/// The old places of some moved lines, taken together. One sentence may hold the remains of several moves.
struct OldPlaces {
    /// For the address at which each source starts, the furthest that it or any earlier one reaches.
    reaches: BTreeMap<u64, u64>,
    remains: BTreeSet<Char>,
}

impl OldPlaces {
    fn of<'a>(dossier: &Dossier, moves: impl Iterator<Item = &'a Stale> + Clone) -> Self {
        let sources = moves.clone().flat_map(|it| &it.sources);
        let sources = BTreeSet::from_iter(sources.map(|it| it.map(|it| dossier.text.address(it))));
        let reaches = sources.into_iter().scan(0, |reach, [first, last]| {
            *reach = last.max(*reach);
            Some((first, *reach))
        });
        let remains = moves.flat_map(|it| &it.remains).copied().collect();
        Self { reaches: reaches.collect(), remains }
    }

    fn include(&self, address: u64) -> bool {
        self.reaches.range(..=address).next_back().is_some_and(|it| address <= *it.1)
    }
}

/// The cuts and pastes of some moves of lines, and the changes that those crossed.
struct Parties {
    moves: BTreeSet<Op>,
    changes: BTreeSet<Op>,
}

impl Parties {
    fn of(dossier: &Dossier, moves: &[Collision]) -> Self {
        let notes = moves.iter().filter_map(|it| Some(&it.lines.as_ref()?.note.moved));
        Self {
            moves: notes.flat_map(|it| [it.cut, dossier.graph.origin(it.copy.start).0]).collect(),
            changes: moves.iter().flat_map(|it| &it.sides).copied().collect(),
        }
    }

    /// Whether a mark is about nothing but those moves. Whoever edits beside their stray letters signs such a one.
    fn are_sides_of(&self, dossier: &Dossier, mark: Op) -> bool {
        let sides = dossier.sides_of(mark).unwrap_or_default();
        sides.iter().any(|it| self.moves.contains(it))
            && sides.iter().all(|it| self.moves.contains(it) || self.changes.contains(it))
    }
}

impl Dossier {
    /// The moved lines that lack a colleague's changes. It removes the `places` that those lines stand for.
    pub(in crate::dossier::merge::collision) fn stale_moves(
        &self,
        places: &mut Vec<Char>,
    ) -> Vec<Collision> {
        let moves = self.outermost(self.read_moved_lines(|it| it.collision())).into_iter();
        let mut moves = Vec::from_iter(moves.map(|it| self.without_unsound_wordings(it)));
        if moves.is_empty() {
            return moves;
        }
        let all = BTreeMap::from_iter(
            places.iter().map(|&it| ((self.root_of(it), self.position_of(it)), it)),
        );
        let old_places = OldPlaces::of(self, moves.iter().filter_map(|it| it.lines.as_deref()));
        let parties = Parties::of(self, &moves);
        let (mut left, mut covered) = (all.clone(), BTreeMap::new());
        for Collision { root, positions, lines, .. } in &mut moves {
            let Some(stale) = lines else { continue };
            let [first, last] = [stale.sources[0][0], stale.sources[stale.sources.len() - 1][1]];
            let (old_root, old) =
                (self.root_of(first), self.position_of(first)..self.position_of(last) + 1);
            let [from, to] = [old.start, old.end].map(|it| (old_root, it));
            let within = all
                .range((*root, positions.start)..=(*root, positions.end))
                .chain(all.range(from..to));
            let beside = all.range(..from).next_back().into_iter().chain(all.range(to..).next());
            let beside = beside.filter(|it| it.0.0 == old_root);
            let (own, mut done) = (OldPlaces::of(self, std::iter::once(&**stale)), None);
            let moved_on = own.remains.iter().filter(|&&it| !own.include(self.text.address(it)));
            let around = moved_on.filter_map(|&it| {
                all.range((old_root, 0)..=(old_root, self.position_of(it))).next_back()
            });
            for (&place, &first) in BTreeMap::from_iter(within.chain(beside).chain(around)) {
                if done.is_some_and(|end| place < end) {
                    continue;
                }
                let describe = || {
                    let (_, it) = self.collisions_at([first].into_iter()).next()?;
                    let chars = self.text.chars_at(it.root, it.positions.clone());
                    let chars = Vec::from_iter(chars.flatten());
                    self.is_covered(&it, &chars, &old_places, &parties).then_some((it, chars))
                };
                let Some((it, chars)) = covered.entry(first).or_insert_with(describe) else {
                    continue;
                };
                if it.causes.iter().any(|&it| own.include(self.text.address(it)))
                    || chars.iter().any(|it| own.remains.contains(it))
                {
                    let end = (it.root, it.positions.end.max(place.1 + 1));
                    for (settled, _) in all.range((it.root, it.positions.start)..end) {
                        left.remove(settled);
                    }
                    stale.covered.push(it.clone());
                    done = Some(end);
                }
            }
        }
        let left = BTreeSet::from_iter(left.into_values());
        places.retain(|it| left.contains(it));
        moves
    }

    /// Leaves out the moves of new lines that a choice carried along, where the move of the whole offers the same.
    fn outermost(&self, mut moves: Vec<Collision>) -> Vec<Collision> {
        moves.sort_by_key(|it| (it.root, it.positions.start, Reverse(it.positions.end)));
        moves.dedup_by(|inner, outer| {
            let Some((part, whole)) = inner.lines.as_ref().zip(outer.lines.as_mut()) else {
                return false;
            };
            let head = part.note.moved.first;
            let is_part = inner.root == outer.root
                && inner.positions.end <= outer.positions.end
                && whole.sources.iter().any(|it| it[0] == head)
                && whole.note.is_crossed_by(self, self.graph.origin(head).0);
            whole.inner_notes.extend(is_part.then_some(part.note.op));
            is_part
        });
        moves
    }

    /// What colleagues typed in lines that were moved meanwhile, and which is offered where those went.
    pub(in crate::dossier) fn remains_of_moves(&self) -> BTreeSet<Char> {
        let moves = self.read_moved_lines(|it| it.collision()).into_iter();
        moves.flat_map(|it| it.lines).flat_map(|it| it.remains).collect()
    }

    /// Whether a sentence, which has these characters, is marked only for what was done to lines that were moved.
    fn is_covered(
        &self,
        sentence: &Collision,
        chars: &[Char],
        old: &OldPlaces,
        parties: &Parties,
    ) -> bool {
        let rest = Vec::from_iter(chars.iter().copied().filter(|it| !old.remains.contains(it)));
        if !sentence.causes.iter().all(|&it| old.include(self.text.address(it))) {
            return false;
        }
        if rest.len() == chars.len() {
            return !sentence.causes.is_empty()
                && !sentence.is_merged
                && sentence
                    .open_marks
                    .iter()
                    .all(|&it| self.is_doubt(it) || parties.are_sides_of(self, it));
        }
        let has_moved_on =
            |it: &Char| old.remains.contains(it) && !old.include(self.text.address(*it));
        // A choice for other lines keeps this one's own dispute open by a mark at its start.
        let is_hosts = |&mark: &Op| {
            self.counted_notes_at(chars[0]).any(|it| it == mark)
                && rest.first() == chars.first()
                && !self.is_doubt(mark)
                && !parties.are_sides_of(self, mark)
                && self.moves_into(chars[0]..chars[0] + 1).next().is_some()
        };
        if sentence.is_merged && chars.iter().any(has_moved_on)
            || sentence.open_marks.iter().any(is_hosts)
        {
            return false;
        }
        // The merge has run the remains into their neighbours, each of which must read as someone had it.
        let written =
            BTreeSet::from_iter(sentence.wordings.iter().flat_map(|it| parts_of(&it.text)));
        parts_of(&self.spell(&rest)).iter().all(|it| written.contains(it))
    }
}

impl Collision {
    /// Whether it is whole lines, and not a sentence.
    pub fn is_of_lines(&self) -> bool {
        self.lines.is_some() || self.tangle.is_some()
    }

    /// What colleagues typed in those lines that still shows at their old place, in reading order.
    pub fn remains(&self) -> &[Char] {
        let of_tangle = || self.tangle.as_ref().map(|it| &it.remains[..]);
        self.lines.as_ref().map(|it| &it.remains[..]).or_else(of_tangle).unwrap_or_default()
    }

    /// Those of them that a ruling removes. Whole lines go only if a wording takes them along.
    pub fn cleared_by(&self, ruling: Ruling) -> Vec<Char> {
        let stays = |char| {
            matches!(ruling, Ruling::Changed(_))
                && (self.lines.as_ref().is_some_and(|it| it.staying.contains(char))
                    || self.tangle.as_ref().is_some_and(|it| !it.strays.contains(char)))
        };
        self.remains().iter().filter(|it| !stays(it)).copied().collect()
    }
}

/// The sentences of each line of a text.
fn parts_of(text: &str) -> Vec<Vec<char>> {
    let lines = text.split('\n').map(|line| Vec::from_iter(line.chars()));
    lines.flat_map(|line| sentences(&line).into_iter().map(move |it| line[it].to_vec())).collect()
}

impl Inquest<'_, '_> {
    pub(super) fn collision(&mut self) -> Option<Collision> {
        let (dossier, source) = (self.dossier, self.source()?);
        let changes = source.iter().flatten().flat_map(|it| it.changes());
        self.trail.spend(changes.count() * self.hearings.steps())?;
        source.iter().flatten().find(|it| !self.unheard(it).is_empty())?;
        let (root, lines) = self.find_copies(source)?;
        let read = lines.iter().filter_map(|line| Some((line, self.changed_words(root, line)?)));
        let read = Vec::from_iter(read);
        let changed = Vec::from_iter(read.iter().filter(|it| !it.1.is_empty()));
        let (first, last) = (&changed.first()?.0.slots, &changed.last()?.0.slots);
        // A new line is shown with the one that it follows.
        let is_shown = |it: &&Line| {
            !it.slots.is_empty()
                && it.slots.start < first.end.max(first.start + 1)
                && it.slots.end >= first.start + u32::from(!first.is_empty())
        };
        let positions = lines.iter().find(is_shown)?.slots.start..last.end - 1;

        let words = Vec::from_iter(changed.iter().flat_map(|it| &it.1));
        let typed = changed
            .iter()
            .flat_map(|it| &it.0.letters)
            .filter(|it| it.typing.is_some() && it.is_kept());
        let mut remains = Vec::new();
        for letter in typed {
            remains.extend(self.where_left(letter)?);
        }
        remains.sort_by_cached_key(|&it| dossier.text.address(it));
        // If the lines were put back where they had been, the remains stand in them.
        let slot_of =
            |&char: &Char| (dossier.root_of(char) == root).then(|| dossier.position_of(char) + 1);
        let is_within = |char: &Char| {
            slot_of(char).is_some_and(|it| (positions.start + 1..=positions.end).contains(&it))
        };
        let within =
            BTreeSet::from_iter(remains.iter().filter(|it| is_within(it)).filter_map(slot_of));
        let (wordings, hunks) = self.wordings(root, &positions, &words, &within)?;
        let present = dossier.text_at(root, positions.clone());
        if within.len() == remains.len()
            && wordings.iter().all(|it| it.text == present && !present.is_empty())
        {
            return None;
        }
        let mut sources = Vec::from_iter(
            read.iter().map(|(it, _)| [it.letters[0].char, it.letters[it.letters.len() - 1].char]),
        );
        sources.sort_by_cached_key(|it| dossier.text.address(it[0]));
        let originals = read.iter().flat_map(|it| it.0.originals()).collect();
        let mut sides = Vec::from_iter(words.iter().flat_map(|it| it.sides.values().copied()));
        sides.sort_by_cached_key(|&it| {
            (dossier.graph.author(it), Reverse(dossier.graph.position(it).1), dossier.graph.id(it))
        });
        sides.dedup_by_key(|it| dossier.graph.author(*it));
        sides.truncate(limits::SIDES);
        let new_lines = changed.iter().map(|it| it.0).filter(|it| it.slots.is_empty());
        let new_lines = new_lines.flat_map(|it| &it.letters).map(|it| it.char);
        let staying = new_lines.chain(remains.iter().copied().filter(is_within)).collect();
        let (note, inner_notes, covered) = (self.note.clone(), Vec::new(), Vec::new());
        let stale =
            Stale { note, inner_notes, hunks, remains, staying, originals, sources, covered };
        Some(Collision {
            root,
            positions,
            wordings,
            follows_move: true,
            follows_exclusion: self.note.is_excluded,
            sides,
            landmark: if self.note.is_excluded {
                self.note.moved.last
            } else {
                self.note.moved.copy.start
            },
            lines: Some(stale.into()),
            ..Collision::default()
        })
    }

    /// Where a colleague's letter shows, if it does: where they typed it, or in a copy of the line that it was left in.
    fn where_left(&mut self, letter: &Letter) -> Option<Option<Char>> {
        let (dossier, Letter { char, typing, .. }) = (self.dossier, letter);
        if dossier.text.shown().contains(*char) {
            return Some(Some(*char));
        }
        if typing.is_some_and(|it| self.hearings.have_heard(it)) {
            return Some(None);
        }
        let copies = self.trail.copies_of(*char)?;
        let (&copy, is_of_line) =
            (copies.last()?, |&it: &Char| dossier.note_of_lines_at(it).is_some());
        // Whoever takes a choice back types again what it cleared.
        let is_retyped = || !self.hearings.undoers.is_empty() && copies[1..].iter().any(is_of_line);
        let is_left = dossier.text.shown().contains(copy)
            && dossier.root_of(copy) == dossier.root_of(*char)
            && (is_of_line(&copy) || is_retyped());
        Some(is_left.then_some(copy))
    }

    /// The copy with everyone's changes; or if several changed one word, once for each of them. With those
    /// comes what makes each. The `remains` in some slots are left out.
    fn wordings(
        &mut self,
        root: Char,
        positions: &Range<u32>,
        words: &[&Word],
        remains: &BTreeSet<u32>,
    ) -> Option<(Vec<Wording>, Recipes)> {
        let authors = |is_contested: bool| {
            let words = words.iter().filter(move |it| it.is_contested() == is_contested);
            BTreeSet::<Key>::from_iter(words.flat_map(|it| it.sides.keys().copied()))
        };
        let (rivals, others) = (authors(true), authors(false));
        let sides = rivals
            .iter()
            .copied()
            .map(Some)
            .take(limits::RIVALS)
            .chain(rivals.is_empty().then_some(None));
        let now = self.dossier.text_at(root, positions.clone());
        let present = Vec::from_iter(now.chars());
        let (mut wordings, mut all) = (Vec::<Wording>::new(), BTreeMap::new());
        for side in sides {
            let hunks =
                Vec::from_iter(words.iter().flat_map(|it| self.hunks(root, it, side, remains)));
            self.trail
                .spend(present.len() + hunks.iter().map(|it| it.letters.len()).sum::<usize>())?;
            let kept = |slots: Range<u32>| {
                let offsets = slots
                    .filter(|it| !remains.contains(it))
                    .map(|it| (it - positions.start) as usize);
                offsets.map(|it| it.checked_sub(1).map_or('\n', |it| present[it]))
            };
            let (mut letters, mut done) = (Vec::new(), positions.start);
            for Hunk { slots, letters: typed } in &hunks {
                letters.extend(kept(done..slots.start).chain(typed.iter().map(|it| it.0)));
                done = slots.end;
            }
            letters.extend(kept(done..positions.end + 1));
            letters.first().is_none_or(|&it| it == '\n').then_some(())?;
            let text = String::from_iter(letters.iter().skip(1));
            // If both have typed the same word, the marks of the sentences have it as each did.
            if repeats(&now, &text) {
                return None;
            }
            let authors = side.map_or(Vec::from_iter(others.iter().copied()), |it| vec![it]);
            match wordings.iter_mut().find(|it| it.text == text) {
                Some(same) => same.authors.extend(authors),
                None if hunks.is_empty() && remains.is_empty() => {}
                None => {
                    // To type the same words again would undo a colleague's deletion of them.
                    let mut typed = hunks.iter().flat_map(|it| &it.letters);
                    let is_same = remains.is_empty()
                        && !text.is_empty()
                        && text == now
                        && typed.all(|it| it.0 != '\n');
                    all.insert(text.clone(), if is_same { Vec::new() } else { hunks });
                    wordings.push(Wording { authors, text, ..Wording::default() });
                }
            }
        }
        Some((wordings, all))
    }
}

impl Line {
    /// Each of its characters that would stay and that has a copy, after the slot of that.
    pub(super) fn originals(&self) -> impl Iterator<Item = (u32, Char)> {
        let kept = self.letters.iter().zip(&self.copies).filter(|it| it.0.is_kept());
        kept.filter_map(|(letter, slot)| Some(((*slot)?, letter.char)))
    }
}
