//! Sentences that one person moved while another changed them where they were.
//!
//! To the merge, a move is a deletion and an unrelated insertion, so a change that the mover had not
//! seen stays behind, and the copy reads as if it had never been made. An [`Edit::Moved`] ties the
//! copy to its source. The copy is then a collision until someone has been offered that change.

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    rc::Rc,
};

use super::{
    change::{Cells, Change},
    deletions::Manner,
    excerpt::Excerpt,
    inquiry::Inquiry,
    moves::is_stop,
    reader::Reader,
    sentence::is_space,
    stretch::{Reading, Stretch, summarize},
    wording::Wording,
};
use crate::{Char, Dossier, Edit, Move, Op, graph::Effect, limits};

/// What a sentence has brought with it from where it was.
#[derive(Default)]
pub(super) struct Origins {
    /// How colleagues of the movers had it, whether or not that is still in dispute.
    pub rivals: Vec<Rival>,
    /// The marks that it had when it was cut, and that no choice has settled.
    pub open_marks: BTreeSet<Op>,
}

/// The source of a move, as someone left it.
pub(super) struct Rival {
    pub edit: Op,
    /// Whether they changed it unseen by the mover, and no choice has offered their wording since.
    pub is_unheard: bool,
    /// What their text would replace.
    pub copy: Range<Char>,
    /// The first character of the source.
    pub source: Char,
    /// What they had there, without the space around it.
    pub chars: Vec<Char>,
    /// If the copy has [stray letters](super::strays), a character of the lines that those belong to.
    pub strays_from: Option<Char>,
    /// Whether they only wrote some of what was moved, and that has been excluded since. They have no wording.
    pub is_excluded: bool,
}

impl Origins {
    pub fn are_disputed(&self) -> bool {
        !self.open_marks.is_empty() || self.rivals.iter().any(|it| it.is_unheard)
    }
}

impl Inquiry<'_> {
    /// Follows the moves that brought text here back to their sources, and theirs in turn.
    pub fn origins(&self, reader: &mut Reader) -> Origins {
        let (dossier, mut origins) = (self.stretch.dossier, Origins::default());
        // A paste goes on into its neighbours, whose moves must not crowd out this sentence's own.
        let within = |it: Change| {
            let cells = it.cells.start.max(self.cells.start)..it.cells.end.min(self.cells.end);
            Change { cells, ..it }
        };
        let insertions = self.stretch.rows_in(&self.cells).filter(|it| !it.deletes);
        let mut arrivals = self.stretch.arrivals(insertions.map(within));
        arrivals.extend(self.typed_copies_before());
        // A copy that has been cut in two since is offered back in place of its first part.
        let here = arrivals.into_iter().filter(|it| {
            let first = dossier.start_of_copy(&it.copy);
            first.is_some_and(|first| self.offsets_of(&(first..first + 1)).is_some())
        });
        // The latest moves are all read before any that led to them, which may go round in a circle.
        let mut moves = VecDeque::from_iter(here.map(|it| (it, it.copy.clone(), BTreeSet::new())));
        let mut open = BTreeSet::<Op>::new();
        for _ in 0..limits::MOVES_FOLLOWED {
            let Some((moved, copy, mut offered)) = moves.pop_front() else { break };
            let Some(source) = self.read_elsewhere([moved.first, moved.last], reader) else {
                self.look_further();
                continue;
            };
            // Text that shows within a source can be changed far from the note of its move.
            if (0..source.chars.len()).any(|cell| source.is_shown(cell)) {
                self.look_further();
            }
            offered.extend(dossier.offered_at(moved.copy.start));
            let marks =
                dossier.counted_notes_at(moved.copy.start).filter(|&it| !dossier.is_settled(it));
            open.extend(marks.filter_map(|it| dossier.sides_of(it)).flatten());
            let carried = Vec::from_iter(source.marks_before(moved.cut));
            origins.open_marks.extend(carried.iter().filter(|&&it| !dossier.is_settled(it)));
            let marked = carried.iter().filter_map(|&it| dossier.sides_of(it)).flatten();
            let unseen = source.changers_unseen_by(moved.cut);
            let mut edits = Vec::from_iter(unseen.iter().chain(marked).copied());
            // A restorer's mark names a change that no cut was made unaware of.
            let all = 0..source.chars.len();
            let named = source.rows_in(&all).flat_map(|it| offered.range(it.op..=it.last().1));
            edits.extend(named.filter(|&&it| it != moved.cut && open.contains(&it)));
            edits.sort_by_cached_key(|edit| (offered.contains(edit), dossier.graph.id(*edit)));
            edits.dedup();
            let strays = if edits.is_empty() { None } else { source.strays(moved) };
            for edit in edits.into_iter().take(limits::RIVALS - origins.rivals.len()) {
                let reading = source.sight(edit).reading();
                let mut chars = match &strays {
                    Some(strays) => source.without(strays, &reading),
                    None => source.trimmed(&reading),
                };
                // Whoever moved it too has none of it here, whatever else they saw in its place.
                let mut others = source.notes.iter().filter_map(|it| dossier.move_of(it.1));
                if others.any(|it| (it.cut, it.first) == (edit, moved.first))
                    && !chars.contains(&moved.last)
                {
                    chars.clear();
                }
                let is_unheard = unseen.contains(&edit)
                    && !offered.contains(&edit)
                    && !dossier.spell(&chars).chars().eq(dossier.graph.chars(moved.copy.clone()))
                    && !source.has_withdrawn_move(edit, moved);
                let (copy, source) = (copy.clone(), moved.first);
                let strays_from = strays.as_ref().map(|it| it.origin);
                let is_excluded = false;
                origins.rivals.push(Rival {
                    edit,
                    is_unheard,
                    copy,
                    source,
                    chars,
                    strays_from,
                    is_excluded,
                });
            }
            let excluded = source.excluded_writing_in(moved).filter(|it| !offered.contains(it));
            // If that was a move too, the lines are back where they were, and have a card there.
            let excluded = excluded.filter(|_| {
                self.look_further();
                !dossier.is_back_unchanged(moved)
            });
            origins.rivals.extend(excluded.filter(|_| origins.rivals.len() < limits::RIVALS).map(
                |edit| Rival {
                    edit,
                    is_unheard: true,
                    copy: copy.clone(),
                    source: moved.first,
                    chars: Vec::new(),
                    strays_from: None,
                    is_excluded: true,
                },
            ));
            let is_cut = |it: &Change| it.manner == Manner::AtOnce && it.op == moved.cut;
            let earlier = source.arrivals(source.rows_in(&all).filter(is_cut));
            moves.extend(earlier.into_iter().map(|it| (it, copy.clone(), offered.clone())));
        }
        origins.rivals.extend(self.rival_restorers(reader));
        origins
    }

    /// The typed copies whose first keystrokes are hidden just before the sentence, in order of their ids.
    fn typed_copies_before(&self) -> impl Iterator<Item = &Move> {
        let Stretch { dossier, chars, notes, .. } = self.stretch;
        let before =
            notes.iter().filter(|it| (self.with_gaps.start..self.cells.start).contains(&it.0));
        let copies = before.filter_map(|&(cell, op)| {
            let moved =
                dossier.move_of(op).filter(|it| it.copy == (chars[cell]..chars[cell] + 1))?;
            Some((dossier.graph.id(op), moved))
        });
        BTreeMap::from_iter(copies).into_values()
    }

    /// Those who also restored a sentence of a [run](super::runs) that begins here.
    fn rival_restorers(&self, reader: &mut Reader) -> Vec<Rival> {
        let (dossier, mut rivals) = (self.stretch.dossier, Vec::new());
        for (_, part) in self.restored_in(&self.cells, reader) {
            let first = dossier.first_letter(&part.copy);
            if first.is_none_or(|it| !self.cells.contains(&self.stretch.cell_from(it))) {
                continue;
            }
            rivals.extend(dossier.restored_twins(&part).into_iter().map(|(_, twin)| Rival {
                edit: twin.cut,
                is_unheard: !dossier.has_vanished(&twin)
                    && dossier.offered_at(part.copy.start).all(|it| it != twin.cut),
                copy: part.copy.clone(),
                source: part.first,
                chars: Vec::new(),
                strays_from: None,
                is_excluded: false,
            }));
        }
        rivals
    }

    /// The offsets of what a rival's text would replace.
    pub fn replaced_by(&self, rival: &Rival) -> Option<Range<usize>> {
        let (dossier, rest) = (self.stretch.dossier, |first| self.offsets_of(&(first..first + 1)));
        let mut replaced =
            self.offsets_of(&rival.copy).or_else(|| rest(dossier.start_of_copy(&rival.copy)?))?;
        let chars = Vec::from_iter(self.shown_cells().map(|cell| self.stretch.chars[cell]));
        // A copy that was typed is named by its first keystroke, and goes on as far as later text does.
        if rival.copy.len() == 1 {
            let keystroke = dossier.graph.origin(rival.copy.start).0;
            let is_later = |&it: &Char| dossier.had_seen(dossier.graph.origin(it).0, keystroke);
            replaced.end =
                chars.iter().rposition(is_later).map_or(0, |it| it + 1).max(replaced.end);
        }
        // A rival's text has no space at its ends, though a note may.
        let is_spaced = |at: usize| !rival.chars.is_empty() && is_space(self.text[at]);
        while replaced.len() > 1 && is_spaced(replaced.end - 1) {
            replaced.end -= 1;
        }
        while replaced.len() > 1 && is_spaced(replaced.start) {
            replaced.start += 1;
        }
        // One of several lines goes with its newline.
        let [before, after] =
            [replaced.start.checked_sub(1), Some(replaced.end)].map(|it| self.text.get(it?));
        match (before, after) {
            (Some('\n'), None | Some('\n')) if rival.chars.is_empty() => replaced.start -= 1,
            (None, Some('\n')) if rival.chars.is_empty() => replaced.end += 1,
            _ => {}
        }
        Some(replaced)
    }

    /// The sentence with a rival's text in place of the copy.
    pub fn wording_of(&self, rival: &Rival) -> Option<Wording> {
        let mut chars = Vec::from_iter(self.shown_cells().map(|cell| self.stretch.chars[cell]));
        let (dossier, Range { start, end }) = (self.stretch.dossier, self.replaced_by(rival)?);
        // An earlier choice may have carried some of their words to either end of the copy.
        let is_theirs = |&char: &Char| {
            let mut moves = dossier.moves_into(char..char + 1).map(|it| it.1);
            moves.any(|it| it.first != rival.source && rival.chars.contains(&it.first))
        };
        let runs =
            [&chars[..start], &chars[end..]].into_iter().flat_map(|it| dossier.by_insertion(it));
        if rival.is_excluded || runs.map(|it| &it[0]).any(is_theirs) {
            return None;
        }
        chars.splice(start..end, rival.chars.iter().copied());
        let inner =
            common_ends(&String::from_iter(&self.text[start..end]), &dossier.spell(&rival.chars));
        let mut offsets = Vec::from_iter((0..self.text.len() as u32).map(Some));
        offsets.splice(start..end, inner.into_iter().map(|it| Some(it? + start as u32)));
        Some(Wording {
            authors: vec![self.stretch.dossier.graph.author(rival.edit)],
            text: dossier.spell(&chars),
            offsets,
            chars,
            elsewhere: Vec::new(),
        })
    }

    /// The moves whose sources begin in its stretch, each after the cells of its source.
    pub fn moves_away(&self) -> impl Iterator<Item = (Cells, &Move)> {
        let Stretch { dossier, chars, notes, .. } = self.stretch;
        notes.iter().filter_map(move |&(cell, op)| {
            let moved = dossier.move_of(op).filter(|it| it.first == chars[cell])?;
            Some((self.stretch.cells_of_source(cell, moved), moved))
        })
    }

    /// The sources here whose text now shows in another sentence, each with its move.
    pub fn departures(&self) -> impl Iterator<Item = (Cells, &Move)> {
        let Stretch { dossier, chars, .. } = self.stretch;
        let shown = LazyCell::new(|| BTreeSet::from_iter(self.shown_cells().map(|it| chars[it])));
        self.moves_away().filter_map(move |(source, moved)| {
            (!shown.contains(&dossier.destination(moved)?)).then_some((source, moved))
        })
    }

    /// Whether the sentence holds some of what was typed in a source after it was cut. A list in which
    /// nothing else is amiss has none of an item that the rival deleted.
    pub fn holds_remains_of(&self, rival: &Rival) -> bool {
        let is_remains = |cell| !rival.copy.contains(&self.stretch.chars[cell]);
        (rival.is_unheard || rival.strays_from.is_none())
            && self.stretch.chars[self.with_gaps.clone()].contains(&rival.source)
            && self.shown_cells().any(is_remains)
            && !(rival.chars.is_empty()
                && self.text.contains(&'\n')
                && (self.is_plain() || self.reads_as_someone_left_it()))
    }

    /// The offsets in the sentence from the first of these characters that it shows to the last.
    fn offsets_of(&self, chars: &Range<Char>) -> Option<Range<usize>> {
        let shown = self.shown_cells().map(|cell| self.stretch.chars[cell]).enumerate();
        let mut offsets = shown.filter(|it| chars.contains(&it.1)).map(|it| it.0);
        let first = offsets.next()?;
        Some(first..offsets.last().unwrap_or(first) + 1)
    }
}

impl<'a> Stretch<'a> {
    /// The cells that it has of the source of a move, given the first.
    pub fn cells_of_source(&self, first: usize, moved: &Move) -> Cells {
        let address = |char| self.dossier.text.address(char);
        // Documents are in order of their arrival, so a source that ends in another is taken to be empty.
        let is_whole = self.dossier.root_of(moved.first) == self.dossier.root_of(moved.last);
        let end = if is_whole { address(moved.last) } else { 0 };
        first..first + self.chars[first..].partition_point(|&it| address(it) <= end)
    }

    /// The characters of a reading, from its first sentence to its last.
    pub fn trimmed(&self, Reading { cells, sentences, .. }: &Reading) -> Vec<Char> {
        let ends = sentences.first().zip(sentences.last());
        let cells = ends.map_or(&[][..], |(first, last)| &cells[first.start..last.end]);
        cells.iter().map(|&cell| self.chars[cell]).collect()
    }

    /// The moves that brought the characters of these changes, in the same order on every replica.
    fn arrivals(&self, rows: impl Iterator<Item = Change>) -> Vec<&'a Move> {
        let dossier = self.dossier;
        // How changes are cut into rows depends on their arrival, so each insertion is asked about once.
        let mut insertions = BTreeMap::<Char, Range<Char>>::new();
        for Change { cells, manner, deletes, .. } in rows {
            if manner != Manner::AtOnce && !deletes {
                let notes = &self.notes[self.notes.partition_point(|it| it.0 < cells.start)..];
                let noted =
                    notes.iter().take_while(|it| it.0 < cells.end).map(|it| self.chars[it.0]);
                insertions.extend(noted.map(|char| (char, char..char + 1)));
            }
            if manner != Manner::AtOnce {
                continue;
            }
            let (mut start, end) = (self.chars[cells.start], self.chars[cells.end - 1] + 1);
            while start < end {
                let insertion = dossier.graph.origin(start).1;
                let part = start..end.min(insertion.end);
                let all = insertions.entry(insertion.start).or_insert(part.clone());
                (*all, start) = (all.start.min(part.start)..all.end.max(part.end), part.end);
            }
        }
        let moves = insertions.into_values().flat_map(|chars| dossier.moves_into(chars));
        let moves = BTreeMap::from_iter(moves);
        moves.into_values().take(limits::MOVES_FOLLOWED).collect()
    }

    /// The insertion of the first letter that a move took from here, of those which counted for the mover and no longer do.
    fn excluded_writing_in(&self, moved: &Move) -> Option<Op> {
        let (dossier, all) = (self.dossier, 0..self.chars.len());
        if self.counted_chars == all.end {
            return None;
        }
        let cut = self.rows_in(&all).filter(|it| it.deletes && it.op == moved.cut);
        let excluded = cut.flat_map(|it| it.cells).filter(|&cell| {
            !dossier.counts_char(self.chars[cell])
                && !is_space(self.letter(cell))
                && dossier.had_seen(moved.cut, dossier.graph.origin(self.chars[cell]).0)
        });
        Some(dossier.graph.origin(self.chars[excluded.min()?]).0)
    }

    /// The marks with sides that the author of an edit had seen.
    fn marks_before(&self, edit: Op) -> impl Iterator<Item = Op> {
        let has_sides = |op| self.dossier.sides_of(op).is_some_and(|it| !it.is_empty());
        let notes = self.notes.iter().map(|&(_, op)| op);
        notes.filter(move |&op| has_sides(op) && self.dossier.had_seen(edit, op))
    }

    /// The last changes that were made with no knowledge of a cut, and that it was made without.
    fn changers_unseen_by(&self, cut: Op) -> Vec<Op> {
        let (dossier, all) = (self.dossier, 0..self.chars.len());
        // Only the last of a row is asked, since the cut may be a keystroke within it.
        let concurrent =
            self.rows_in(&all).filter(|it| it.counts && dossier.are_concurrent([cut, it.last().1]));
        self.sides(&summarize(concurrent, self.branches.len()))
    }

    /// Whether this edit was the cut of a move from here, whose copy has been deleted in favour of that of a `rival`
    /// move. Of two people who move one sentence, each is the other's rival only while both copies show. But one who
    /// deletes their own copy, unaware of the other, has simply deleted the sentence.
    fn has_withdrawn_move(&self, edit: Op, rival: &Move) -> bool {
        let (dossier, graph) = (self.dossier, &self.dossier.graph);
        // Only whoever claims what they delete has recorded all that they had seen, and so whether that included the paste.
        let is_unaware = |deletion: Op, copy: Char| {
            let is_claimed = |(_, claim): (_, Op)| {
                graph.reaches(claim, deletion) && dossier.verdicts.counts(graph, claim)
            };
            graph.author(deletion) == graph.author(edit)
                && (!dossier.had_seen(deletion, rival.cut)
                    || !dossier.had_seen(deletion, graph.origin(rival.copy.start).0)
                        && dossier.claims_at(copy..copy + 1).any(is_claimed))
        };
        let mut moves = self.notes.iter().filter_map(|&(_, op)| dossier.move_of(op));
        moves.any(|it| {
            it.cut == edit
                && dossier.start_of_copy(&it.copy).is_none()
                && (dossier.destination(it).is_some()
                    || !dossier.counts_char(it.first)
                    || !dossier.counted_deletions_of()(it.copy.start)
                        .is_some_and(|all| all.iter().all(|&cut| is_unaware(cut, it.copy.start))))
        })
    }
}

impl Dossier {
    /// The move that an operation notes, unless that leads [nowhere](super::untraced).
    pub(in crate::dossier) fn move_of(&self, op: Op) -> Option<&Move> {
        match self.graph.piece(op).effect() {
            Effect::Edit(Edit::Moved(moved)) if !moved.is_untraced() => Some(moved),
            _ => None,
        }
    }

    /// Whether the source of a move was the copy of an excluded move of lines, which read as they did before that, or have been dealt with.
    fn is_back_unchanged(&self, moved: &Move) -> bool {
        let paste = self.graph.origin(moved.first).1;
        let notes = self
            .collision_index
            .copies
            .of_lines
            .range((paste.start, Op(0))..(moved.first + 1, Op(0)));
        let note =
            notes.rev().take(limits::SIDES).map(|it| it.1).find(|&it| self.had_seen(moved.cut, it));
        note.is_some_and(|note| {
            let Effect::Edit(Edit::MovedLines(Move { first, last, copy, .. })) =
                self.graph.piece(note).effect()
            else {
                return false;
            };
            let (root, end) = (self.root_of(*first), self.position_after(*last));
            let start = end.saturating_sub(copy.len() as u32);
            let is_cut_again = |it: &Op| self.graph.author(*it) == self.graph.author(moved.cut);
            self.is_settled(note)
                || self.counted_deletions_of()(*last).is_some_and(|it| it.iter().any(is_cut_again))
                || root == self.root_of(*last)
                    && self.text_at(root, start..end).chars().eq(self.graph.chars(copy.clone()))
        })
    }

    /// The origins of the sentence that a move has led to. A reader works them out once.
    pub(super) fn origins_at_destination(
        &self,
        moved: &Move,
        reader: &mut Reader,
    ) -> Option<Rc<Origins>> {
        let char = self.destination(moved)?;
        let (root, position) = (self.root_of(char), self.position_of(char));
        let nearest = reader.origins.range((root, 0)..=(root, position)).next_back();
        if let Some((_, (_, origins))) = nearest.filter(|(_, (end, _))| position < *end) {
            return Some(origins.clone());
        }
        let excerpt = Excerpt::around(self, root, &(position..position + 1), 0, reader)?;
        let mut sentences = 0..excerpt.sentences.len();
        let sentence = sentences.find(|&it| excerpt.positions(it).contains(&position))?;
        let stretch = excerpt.narrow(self, sentence, reader)?;
        let origins = Rc::new(Inquiry::new(&stretch, &excerpt, sentence).origins(reader));
        let Range { start, end } = excerpt.positions(sentence);
        reader.origins.insert((root, start), (end, origins.clone()));
        Some(origins)
    }

    /// The sides of the marks that count at the first character of a copy.
    pub(super) fn offered_at(&self, start: Char) -> impl Iterator<Item = Op> {
        self.counted_notes_at(start).filter_map(|op| self.sides_of(op)).flatten().copied()
    }

    pub(super) fn counted_notes_at(&self, char: Char) -> impl Iterator<Item = Op> {
        let notes = self.collision_index.marks.at(char..char + 1).map(|(_, op)| op);
        notes.filter(|&op| self.verdicts.counts(&self.graph, op))
    }

    /// The first shown character of a move's copy, or of where that has been moved on to.
    pub(in crate::dossier) fn destination(&self, moved: &Move) -> Option<Char> {
        let onward = |it: &&Move| Some(self.moves_out_of(it.copy.clone()).next()?.1);
        let mut moves = std::iter::successors(Some(moved), onward).take(limits::MOVES_FOLLOWED);
        moves.find_map(|it| self.start_of_copy(&it.copy))
    }

    /// The first letter of a copy that shows. A typed copy is named by its first keystroke, so if that has
    /// been deleted, this looks on through what its author typed next, as far as a stop.
    pub(in crate::dossier) fn start_of_copy(&self, copy: &Range<Char>) -> Option<Char> {
        let first = self.first_letter(copy);
        if first.is_some() || copy.len() > 1 {
            return first;
        }
        let (graph, keystroke) = (&self.graph, self.graph.origin(copy.start).0);
        let (branch, seq) = graph.position(keystroke);
        let later = self.text.following(copy.start).flatten().map(|it| (it, graph.origin(it).0));
        let counted =
            later.filter(|it| self.verdicts.counts(graph, it.1)).take(limits::TYPED_COPY_CHARS);
        let own = counted.filter(|it| seq < graph.end_reached(it.1, branch)).map(|it| it.0);
        let ends = |char: Char| graph.chars(char..char + 1).any(|it| is_stop(it) || it == '\n');
        own.take_while(|&it| !ends(it)).find_map(|it| self.first_letter(&(it..it + 1)))
    }

    /// The first of some characters that is shown and is not a space, and so is within a sentence.
    pub(in crate::dossier) fn first_letter(&self, chars: &Range<Char>) -> Option<Char> {
        let next = |&char: &Char| self.first_shown(&(char + 1..chars.end));
        let mut shown = std::iter::successors(self.first_shown(chars), next);
        shown.find(|&char| !self.graph.chars(char..char + 1).all(is_space))
    }

    /// The first of some characters that is shown.
    pub(in crate::dossier) fn first_shown(&self, chars: &Range<Char>) -> Option<Char> {
        chars.clone().step_by(64).find_map(|start| {
            let shown = self.text.shown().window(start, (chars.end - start).min(64));
            (shown != 0).then(|| start + shown.trailing_zeros())
        })
    }
}

/// For each letter of `new`, its offset in `old` if it is in the start or the end that they share.
fn common_ends(old: &str, new: &str) -> Vec<Option<u32>> {
    let shared = |(one, other): &(char, char)| one == other;
    let [old_length, length] = [old, new].map(|text| text.chars().count());
    let start = old.chars().zip(new.chars()).take_while(shared).count();
    let backward = old.chars().rev().zip(new.chars().rev());
    let end = backward.take(length.min(old_length) - start).take_while(shared).count();
    let offset = |index: usize| match index {
        _ if index < start => Some(index as u32),
        _ if index >= length - end => Some((old_length - (length - index)) as u32),
        _ => None,
    };
    (0..length).map(offset).collect()
}
