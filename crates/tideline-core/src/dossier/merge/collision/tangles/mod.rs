//! One card for all the lines that some clashing changes reach, whose wordings are what somebody had.
//!
//! The merged text of lines that several people moved, dropped and changed cannot be mended a sentence at a time: a
//! figure outlives its line, and a clause stands in two places. So the marks there are taken together.
//!
//! 1. Each mark names some [strands](strand): lines, with their hidden text.
//! 2. A strand whose [sides](version) differ takes in those that it is [tied](ties) to by a move or a claim which some
//!    side had not seen, and those that any side had in one line with it. No text is compared to find them.
//! 3. Each side's own version of those strands is a wording of the [card].
//! 4. [One choice](settling) makes them all read so, and claims them.
//!
//! A tangle only describes marks that the survey has found. Whatever is too much to read keeps those as they are, and so
//! does excluded work that has just been restored.

mod card;
mod filling;
mod settling;
mod strand;
mod ties;
mod version;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    rc::Rc,
};

pub(super) use card::Tangle;
use filling::Filling;
pub(super) use settling::Untangling;
use strand::{Kind, Strand, Strands};
use version::{Knot, Version};

use super::{
    Collision, excerpt::Excerpt, inquiry::Inquiry, list::is_item, reader::Reader,
    sentence::runs_into,
};
use crate::{
    Attribute, Char, Dossier, Edit, Op, dossier::formatting::Layer, graph::Effect, limits,
};

/// A mark that has been found, which a tangle may stand for.
struct Seed {
    cause: Cause,
    /// A character of each of its strands, in reading order.
    chars: Vec<Char>,
    /// A character of each text that it may be a rewording of.
    sources: Vec<Char>,
    /// Whether anything there has been moved or claimed, or is in another line since a recorded change of lines.
    is_lively: bool,
    /// Whether it has an open mark for restored work. Whoever restores has seen the merged text, so no version is its author's.
    is_restored: bool,
    /// Whether a line beside it has been dropped, which a wording of the sentence alone might bring back.
    is_beside_gap: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    Sentence(Char),
    /// By its index among the moves.
    Move(usize),
}

/// Some strands that are in dispute as one.
struct Dispute {
    /// By the id of their document, and then in reading order.
    strands: Vec<Rc<Strand>>,
    /// Each filled out.
    sides: Vec<Version>,
    open_marks: BTreeSet<Op>,
    /// The notes of the moves that some side had not seen.
    notes: BTreeSet<Op>,
    follows_exclusion: bool,
    /// Whether a line is there for one side and not for another, or has been claimed.
    is_of_lines: bool,
    /// Whether all that is wrong is that a line which had become the first has run into one that was put above it.
    is_run_in: bool,
    /// Whether lines were moved, but every side has left them as they read.
    is_agreed: bool,
    /// Whether it has two sides, only one of whom dropped any of its lines, and each of those has its own head.
    is_one_move: bool,
    /// Whether any of it may have been reworded elsewhere.
    has_guesses: bool,
    /// A character of each other line that its card shows, such as one that may be a rewording of one of its own.
    context: Vec<Char>,
    /// The copies of its stray letters that were made in moving the line which they had been left in.
    moved_strays: BTreeSet<Char>,
}

impl Dossier {
    /// The collisions that are whole lines, given the [places](crate::Survey::places) that a survey of this version
    /// found. It removes the places that those stand for.
    pub fn collisions_of_lines(&self, places: &mut Vec<Char>) -> Vec<Collision> {
        let moves = self.stale_moves(places);
        if places.is_empty() && moves.is_empty() || !self.may_have_tangles() {
            return moves;
        }
        let strands = &mut Strands::new(self);
        let mut sorted = places.clone();
        sorted.sort_by_cached_key(|&it| self.place_of(it));
        let mut seeds = Vec::from_iter(sorted.into_iter().filter_map(|it| strands.seed_at(it)));
        for (index, moved) in moves.iter().enumerate() {
            let sources = moved.lines.iter().flat_map(|it| &it.sources).map(|it| it[1]);
            let cause = Cause::Move(index);
            seeds.extend(sources.map(|it| Seed {
                cause,
                chars: vec![it],
                sources: Vec::new(),
                is_lively: true,
                is_restored: false,
                is_beside_gap: false,
            }));
            let covered = moved.lines.iter().flat_map(|it| &it.covered).flat_map(|it| &it.firsts);
            seeds.extend(covered.filter_map(|&it| Some(Seed { cause, ..strands.seed_at(it)? })));
        }
        let mut disputes = strands.disputes(&seeds);
        let owners = BTreeMap::from_iter(disputes.iter().enumerate().flat_map(|(index, it)| {
            it.strands.iter().map(move |it| (self.text.address(it.head), (index, it.clone())))
        }));
        let owner = |char: &Char| {
            let (index, strand) = owners.range(..=self.text.address(*char)).next_back()?.1;
            (self.text.address(*char) <= self.text.address(strand.last())).then_some(*index)
        };
        let mut parts = BTreeMap::<Cause, BTreeSet<usize>>::new();
        for Seed { cause, chars, sources, .. } in &seeds {
            parts.entry(*cause).or_default().extend(chars.iter().chain(sources).filter_map(owner));
        }
        let mut causes = vec![Vec::new(); disputes.len()];
        for (&cause, indexes) in &parts {
            indexes.iter().for_each(|&it| causes[it].push(cause));
        }

        // One move has a card of its own, which keeps what its mover has written since, if that accounts for everything.
        let moves_from = |cause: &Cause, dispute: usize| {
            let &Cause::Move(index) = cause else { return false };
            moves[index]
                .lines
                .iter()
                .flat_map(|it| &it.sources)
                .any(|it| owner(&it[1]) == Some(dispute))
        };
        let beside_gaps =
            BTreeSet::from_iter(seeds.iter().filter(|it| it.is_beside_gap).map(|it| it.cause));
        let remains = BTreeSet::from_iter(moves.iter().flat_map(Collision::remains));
        // A sentence of another line, in which a move has left stray letters, is no part of that move if only its words are in dispute.
        let homes = BTreeMap::from_iter(seeds.iter().map(|it| {
            (it.cause, Vec::from_iter(it.chars[..1].iter().chain(&it.sources).filter_map(owner)))
        }));
        let sole_move = |index: usize| {
            let is_other = |&it: &usize| it != index && !disputes[it].is_of_lines;
            let (causes, is_elsewhere) =
                (&causes[index], |it: &Cause| homes[it].iter().map(is_other).min() == Some(true));
            let is_alone = causes.iter().all(|it| matches!(it, Cause::Move(_)) || is_elsewhere(it));
            match Vec::from_iter(causes.iter().filter(|it| moves_from(it, index)))[..] {
                [&Cause::Move(own)] if disputes[index].is_one_move && is_alone => Some(own),
                _ => None,
            }
        };
        let is_due = |&index: &usize| {
            let (dispute, causes, is_move) =
                (&disputes[index], &causes[index], |it: &Cause| matches!(it, Cause::Move(_)));
            let head = dispute.strands[0].head;
            let above = self
                .position_of(head)
                .checked_sub(1)
                .and_then(|it| self.char_at(self.root_of(head), it));
            let is_one_sentence =
                matches!(&dispute.strands[..], [it] if it.zones.len() <= it.first_letter() + 1);
            match sole_move(index) {
                _ if dispute.is_agreed
                    || dispute.is_run_in && above.is_some_and(|it| remains.contains(&it)) =>
                {
                    false
                }
                Some(own) => {
                    let Collision { root, wordings, .. } = &moves[own];
                    dispute.is_of_lines
                        && (wordings.len() > 1
                            || moves[own].remains().iter().any(|&it| self.root_of(it) != *root))
                }
                None => causes.iter().any(|it| {
                    dispute.is_of_lines
                        || beside_gaps.contains(it) && (is_move(it) || is_one_sentence)
                }),
            }
        };
        // Each of some disputes brings in the rest of those that share a mark with it.
        let with_neighbours = |mut waiting: Vec<usize>| {
            let (mut all, mut marks) = (BTreeSet::from_iter(waiting.clone()), BTreeSet::new());
            while let Some(index) = waiting.pop() {
                for cause in causes[index].iter().filter(|&&it| marks.insert(it)) {
                    let stays_out = |it: usize| {
                        disputes[it].is_agreed
                            || matches!(cause, Cause::Sentence(_)) && sole_move(it).is_some()
                    };
                    waiting.extend(
                        parts[cause].iter().filter(|&&it| !stays_out(it) && all.insert(it)),
                    );
                }
            }
            (all, marks)
        };
        let restored =
            seeds.iter().filter(|it| it.is_restored).flat_map(|it| &parts[&it.cause]).copied();
        let has_restored =
            |&it: &usize| disputes[it].open_marks.iter().any(|&it| self.is_restorers_mark(it));
        let (restored, _) =
            with_neighbours(restored.chain((0..disputes.len()).filter(has_restored)).collect());
        let (due, mut covered) = with_neighbours(
            (0..disputes.len()).filter(|it| !restored.contains(it)).filter(is_due).collect(),
        );
        // Where every side has left the same, a mark that has no other cause is needless.
        for (&cause, indexes) in &parts {
            let is_agreed = |char: &Char| owner(char).is_some_and(|it| disputes[it].is_agreed);
            let is_needless = |it: Collision| {
                !it.is_merged
                    && !it.causes.is_empty()
                    && it.causes.iter().all(is_agreed)
                    && it.open_marks.iter().all(|&it| self.is_doubt(it))
            };
            if let Cause::Sentence(first) = cause
                && indexes.iter().map(|&it| disputes[it].is_agreed).min() == Some(true)
                && self
                    .collisions_at([first].into_iter())
                    .next()
                    .is_some_and(|it| is_needless(it.1))
            {
                covered.insert(cause);
            }
        }
        covered.retain(|cause| {
            matches!(cause, Cause::Sentence(_))
                || parts[cause].iter().any(|&it| due.contains(&it) && moves_from(cause, it))
        });
        let mut found = Vec::new();
        for &index in &due {
            let neighbours = causes[index]
                .iter()
                .flat_map(|it| &parts[it])
                .filter(|&&it| it != index && due.contains(&it));
            let neighbours =
                BTreeSet::from_iter(neighbours).into_iter().take(limits::TANGLED_NOTES);
            let (run_in, neighbours): (Vec<_>, Vec<_>) =
                neighbours.map(|&it| &disputes[it]).partition(|it| it.is_run_in);
            let mut tangle = Tangle {
                neighbours: neighbours.iter().map(|it| it.mark(self)).collect(),
                ..Tangle::default()
            };
            // Any wording parts such lines.
            let run_in = Vec::from_iter(run_in.iter().map(|it| it.landmark(self)));
            disputes[index].context.extend(run_in);
            for &cause in &causes[index] {
                match cause {
                    Cause::Sentence(first) => tangle.sentences.push(first),
                    // A move that only shares a sentence with these lines is not theirs to settle.
                    Cause::Move(it) => {
                        if let Some(stale) =
                            moves[it].lines.as_ref().filter(|_| moves_from(&cause, index))
                        {
                            tangle.covered.extend(stale.covered.iter().cloned());
                            disputes[index].notes.extend(stale.notes());
                        }
                    }
                }
            }
            let cards = strands.cards(&disputes[index], tangle);
            // What has no card here must keep its own.
            let is_alone = |it: &&Cause| !disputes[index].is_run_in || parts[it].len() == 1;
            for cause in causes[index].iter().filter(|_| cards.is_empty()).filter(is_alone) {
                covered.remove(cause);
            }
            found.extend(cards);
        }
        // A sentence that reads as nobody wrote it keeps its own card, unless another shows it.
        let mut passages = BTreeMap::new();
        for card in &found {
            let all = card.elsewhere.iter().cloned().chain([(card.root, card.positions.clone())]);
            passages.extend(all.map(|(root, it)| ((root, it.start), it.end)));
        }
        let is_shown = |root: Char, positions: &Range<u32>| {
            passages
                .range((root, 0)..=(root, positions.end))
                .next_back()
                .is_some_and(|it| positions.start <= *it.1)
        };
        let reader = &mut Reader::unlimited();
        places.retain(|&first| {
            let (root, at) = (self.root_of(first), self.position_of(first));
            !covered.contains(&Cause::Sentence(first))
                || !is_shown(root, &(at..at))
                    && self.describe(root, at..at + 1, reader).is_some_and(|it| {
                        !is_shown(root, &it.positions) && strands.is_garbled(&it)
                            || self.marked_letters(&it).any(|it| !is_shown(root, &(it.1..it.1)))
                    })
        });
        let moves =
            moves.into_iter().enumerate().filter(|it| !covered.contains(&Cause::Move(it.0)));
        found.extend(moves.map(|it| it.1));
        found
    }

    /// Whether any text has been claimed, or any line is recorded to have lost its head.
    fn may_have_tangles(&self) -> bool {
        let view = self.now();
        let has_records = |root| {
            [Attribute::GONE, Attribute::SEAM]
                .into_iter()
                .any(|it| !Layer::new(&view, root, it).is_unused())
        };
        !self.collision_index.claimed.is_empty()
            || self.catalogue.documents.iter().any(|&it| has_records(self.graph.chars_of(it).start))
    }

    /// The open marks of a sentence that are at letters which show, each with the position of that.
    fn marked_letters(&self, sentence: &Collision) -> impl Iterator<Item = (Op, u32)> {
        sentence.open_marks.iter().filter_map(|&mark| {
            let Effect::Edit(Edit::Mark { at, sides }) = self.graph.piece(mark).effect() else {
                return None;
            };
            let is_at_letter = self.text.shown().contains(*at) && !self.is_blank(*at);
            (is_at_letter && !sides.is_empty() && !self.is_settled(mark))
                .then(|| (mark, self.position_of(*at)))
        })
    }

    fn is_restorers_mark(&self, mark: Op) -> bool {
        self.sides_of(mark).into_iter().flatten().any(|&it| !self.verdicts.counts(&self.graph, it))
    }

    /// What sorts characters alike on every replica.
    fn place_of(&self, char: Char) -> (crate::OpId, u64) {
        (self.graph.id(self.graph.origin(self.root_of(char)).0), self.text.address(char))
    }
}

impl Strands<'_> {
    fn seed_at(&mut self, first: Char) -> Option<Seed> {
        let (dossier, reader) = (self.dossier, &mut Reader::unlimited());
        let (root, at) = (dossier.root_of(first), dossier.position_of(first));
        let excerpt = Excerpt::around(dossier, root, &(at..at), 0, reader)?;
        let sentence =
            excerpt.at(&(at..at)).find(|&it| first == root || excerpt.positions(it).start == at)?;
        let stretch = excerpt.narrow(dossier, sentence, reader)?;
        let inquiry = Inquiry::new(&stretch, &excerpt, sentence);
        let heads = inquiry
            .own
            .clone()
            .filter(|&it| stretch.letter(it) == '\n' && self.is_known(stretch.chars[it]));
        let heads = Vec::from_iter(heads);
        let crosses_lines =
            heads.iter().any(|it| !stretch.is_shown(*it) || inquiry.cells.contains(it));
        let is_moved_or_claimed = !stretch.claims.is_empty()
            || stretch.notes.iter().any(|it| dossier.move_of(it.1).is_some());
        let is_beside_gap =
            heads.iter().any(|&it| !stretch.is_shown(it) && self.is_gone(stretch.chars[it]));
        let is_restored =
            inquiry.unsettled_marks().into_iter().any(|it| dossier.is_restorers_mark(it.1));
        let start = if inquiry.own.start == 0 && !stretch.has_more[0] {
            root
        } else {
            stretch.chars[inquiry.own.start]
        };
        let heads = heads.into_iter().map(|it| stretch.chars[it]);
        let chars = Vec::from_iter([start].into_iter().chain(heads));
        // Sides are dear to find, and lines that were only typed in would keep their sentences' cards anyway.
        let is_lively = is_moved_or_claimed
            || crosses_lines && (is_beside_gap || chars.iter().any(|&it| self.has_line_record(it)));
        let arrivals = stretch.notes.iter().filter(|it| inquiry.cells.contains(&it.0));
        let arrivals = arrivals.filter_map(|it| {
            dossier.move_of(it.1).filter(|moved| moved.copy.start == stretch.chars[it.0])
        });
        let sources = arrivals.map(|it| it.first).collect();
        Some(Seed {
            cause: Cause::Sentence(first),
            chars,
            sources,
            is_lively,
            is_restored,
            is_beside_gap,
        })
    }

    /// Whether a marked sentence reads as nobody wrote it. Letters that have outlived their line do not make it a merge, if
    /// the line was dropped by the import of a file that was older than they are.
    fn is_garbled(&mut self, sentence: &Collision) -> bool {
        let dossier = self.dossier;
        let mut chars = dossier.text.chars_at(sentence.root, sentence.positions.clone());
        let is_stray = |run: Range<Char>| {
            let typing = self.dossier.graph.origin(run.end - 1).0;
            self.at(run.end - 1).is_some_and(|strand| {
                let mut droppings = strand.droppings().into_iter();
                !self.stands(&strand) && droppings.any(|it| self.dossier.graph.reaches(it, typing))
            })
        };
        sentence.is_merged
            || dossier.marked_letters(sentence).next().is_some()
            || chars.any(is_stray)
    }

    /// Whether the strand of a character is recorded to have been dropped, claimed or made the first line.
    fn has_line_record(&mut self, char: Char) -> bool {
        self.at(char).is_some_and(|strand| {
            strand.was_dropped() && (strand.was_pushed_down || self.is_gone(strand.head))
                || !strand.is_root() && self.is_lead(strand.head)
                || strand.rows.iter().any(|it| it.kind == Kind::Claim)
        })
    }

    /// The disputes in the strands of some marks, and in those that their text was moved from.
    fn disputes(&mut self, seeds: &[Seed]) -> Vec<Dispute> {
        let (mut found, mut tried) = (Vec::<Option<Dispute>>::new(), BTreeSet::new());
        let mut owners = BTreeMap::<Char, usize>::new();
        for seed in seeds.iter().filter(|it| it.is_lively) {
            let mut own = Vec::from_iter(seed.chars.iter().filter_map(|&it| self.at(it)));
            own.dedup_by_key(|it| it.head);
            let mut groups = Vec::from_iter(
                own.chunk_by(|one, next| self.wraps(one, next)).map(|it| (it.to_vec(), 0)),
            );
            groups.reverse();
            while let Some((mut group, moves)) = groups.pop() {
                if !tried.insert(Vec::from_iter(group.iter().map(|it| it.head))) {
                    continue;
                }
                for strand in group.iter().filter(|_| moves < limits::MOVES_FOLLOWED) {
                    let arrivals =
                        self.ties_of(strand).into_iter().flatten().filter(|it| it.is_arrival);
                    let sources = Vec::from_iter(arrivals.flat_map(|it| it.chars));
                    groups.extend(
                        sources.into_iter().filter_map(|it| Some((vec![self.at(it)?], moves + 1))),
                    );
                }
                if group.iter().all(|it| owners.contains_key(&it.head)) {
                    continue;
                }
                // A dispute that reaches another takes in all of that.
                let mut met = BTreeSet::new();
                let dispute = loop {
                    let Some(dispute) = self.grow(group) else { break None };
                    let others =
                        dispute.strands.iter().filter_map(|it| owners.get(&it.head).copied());
                    let others = Vec::from_iter(others.filter(|&it| met.insert(it)));
                    if others.is_empty() {
                        break Some(dispute);
                    }
                    let theirs =
                        others.iter().flat_map(|&it| &found[it]).flat_map(|it| it.strands.clone());
                    group = dispute.strands.into_iter().chain(theirs).collect();
                };
                if let Some(dispute) = dispute {
                    met.into_iter().for_each(|it| found[it] = None);
                    owners.extend(dispute.strands.iter().map(|it| (it.head, found.len())));
                    found.push(Some(dispute));
                }
            }
        }
        found.into_iter().flatten().collect()
    }

    /// Whether two lines that show are one sentence, which was wrapped by hand.
    fn wraps(&self, one: &Strand, next: &Strand) -> bool {
        let (dossier, shown) = (self.dossier, self.dossier.text.shown());
        let [upper, lower] = [one, next].map(|strand| {
            let letters =
                strand.chars[strand.first_letter()..].iter().filter(|&&it| shown.contains(it));
            Vec::from_iter(letters.map(|&it| dossier.letter(it)))
        });
        (one.is_root() || shown.contains(one.head))
            && shown.contains(next.head)
            && !dossier.is_clause(one.head)
            && !dossier.is_clause(next.head)
            && !(is_item(&upper) && is_item(&lower))
            && lower
                .iter()
                .find(|it| !it.is_whitespace())
                .is_some_and(|&it| runs_into(&upper, &['\n'], it))
    }

    /// The dispute that some strands are in; unless every side had them as they read, or it is too much to read.
    fn grow(&mut self, mut strands: Vec<Rc<Strand>>) -> Option<Dispute> {
        let dossier = self.dossier;
        for _ in 0..limits::MOVES_FOLLOWED {
            strands.sort_by_cached_key(|it| dossier.place_of(it.head));
            strands.dedup_by_key(|it| it.head);
            let weight = strands.iter().map(|it| it.weight).sum::<usize>();
            (strands.len() <= limits::TANGLED_LINES && weight <= limits::TANGLED_CHARS)
                .then_some(())?;
            let mut knot = Knot::of(dossier, &strands);
            let sides = knot.sides()?;
            let is_as_it_reads =
                |side: &Version| strands.iter().all(|it| side.shows(dossier, it) == it.merged());
            let runs_in = strands.iter().any(|it| self.runs_in(it));
            if !runs_in
                && knot.open_marks.is_empty()
                && sides.len() < 2
                && sides.iter().all(|it| is_as_it_reads(it))
            {
                return None;
            }
            let marked = knot.marked_sides().into_iter().map(|it| knot.version(it));
            let parties = Vec::from_iter(marked.chain(sides.iter().cloned()));
            let is_disputed = |edit: Op| {
                !dossier.verdicts.counts(&dossier.graph, edit)
                    || parties.iter().any(|it| !it.has(dossier, edit))
            };
            let ties = Option::<Vec<_>>::from_iter(strands.iter().map(|it| self.ties_of(it)))?;
            let ties =
                ties.into_iter().flatten().filter(|it| it.edits.into_iter().any(is_disputed));
            let (guesses, ties): (Vec<_>, Vec<_>) = ties.partition(|it| it.is_guess);
            let filling = Filling::of(&knot, &ties);
            let completed = Vec::from_iter(sides.iter().map(|it| filling.completed(it)));
            let whole = completed.iter().zip(&sides).map(|(it, side)| it.as_ref().unwrap_or(side));
            let filled = Vec::from_iter(whole.map(|it| filling.filled(it)));
            let mut more = Option::<Vec<_>>::from_iter(
                ties.iter().flat_map(|it| &it.chars).map(|&it| self.at(it)),
            )?;
            for version in filled.iter().chain(&knot.common(&sides)) {
                for strand in &strands {
                    more.extend(self.continued_by(version, strand));
                    more.extend(self.continuation_of(version, strand));
                }
            }
            more.retain(|new| strands.iter().all(|it| it.head != new.head));
            if !more.is_empty() {
                drop(knot);
                strands.extend(more);
                continue;
            }
            let is_settled = filled.iter().all(is_as_it_reads);
            let is_run_in = is_settled && runs_in;
            let is_recorded = strands
                .iter()
                .any(|it| it.was_dropped() && (it.was_pushed_down || self.is_gone(it.head)));
            let is_agreed = is_recorded
                && is_settled
                && !runs_in
                && guesses.is_empty()
                && completed.iter().all(Option::is_none)
                && strands.iter().any(|it| it.droppings().len() > 1);
            (!is_settled || is_run_in || is_agreed).then_some(())?;
            let is_claimed = |it: &Rc<Strand>| {
                it.rows.iter().any(|it| it.kind == Kind::Claim && is_disputed(it.change.op))
            };
            let comes_or_goes = |strand: &Rc<Strand>| {
                let has_letters = |shows: Vec<bool>| shows[strand.first_letter()..].contains(&true);
                let shows_now = has_letters(strand.merged());
                filled.iter().any(|it| has_letters(it.shows(dossier, strand)) != shows_now)
            };
            let is_of_lines = runs_in
                || strands.iter().any(is_claimed)
                || is_recorded && strands.iter().any(comes_or_goes);
            let is_one_move = sides.len() < 3
                && strands.iter().all(|it| {
                    !it.was_pushed_down
                        && it.droppings().len() < 2
                        && !self.has_spare_line_below(it)
                });
            return Some(Dispute {
                moved_strays: self.moved_strays(&strands),
                is_one_move,

                follows_exclusion: sides.iter().any(|it| knot.is_tainted(it)),
                open_marks: knot.open_marks,
                notes: ties.iter().filter_map(|it| it.note).collect(),
                strands,
                sides: filled,
                is_of_lines,
                is_run_in,
                is_agreed,
                has_guesses: !guesses.is_empty(),
                context: guesses
                    .iter()
                    .filter(|it| !it.is_arrival)
                    .filter_map(|it| dossier.destination(dossier.move_of(it.note?)?))
                    .collect(),
            });
        }
        None
    }

    /// Whether a strand had become the first line, and now shows at the end of another that is whole.
    fn runs_in(&mut self, strand: &Strand) -> bool {
        let dossier = self.dossier;
        if strand.is_root() || !strand.merged()[0] || !self.is_lead(strand.head) {
            return false;
        }
        let before = dossier.position_of(strand.head).checked_sub(1);
        let before = before.and_then(|it| dossier.char_at(dossier.root_of(strand.head), it));
        let above = before.filter(|&it| dossier.letter(it) != '\n').and_then(|it| self.at(it));
        above.is_some_and(|it| !it.was_dropped() && !self.is_gone(it.head))
    }

    fn moved_strays(&mut self, strands: &[Rc<Strand>]) -> BTreeSet<Char> {
        let (dossier, mut strays) = (self.dossier, BTreeSet::new());
        for strand in strands.iter().filter(|it| it.was_dropped()) {
            let deletions =
                strand.rows.iter().filter(|it| it.kind == Kind::Deletion && it.change.counts);
            let deletions =
                deletions.filter(|it| dossier.notes_of_cut(it.change.op).next().is_some());
            let later = deletions.filter(|it| strand.was_dropped_before(dossier, it.change.op));
            let copies = later
                .flat_map(|it| it.change.cells.clone())
                .filter_map(|it| self.trail.follow(strand.chars[it]));
            strays.extend(copies.filter(|&it| {
                dossier.text.shown().contains(it) && dossier.note_of_lines_at(it).is_some()
            }));
        }
        strays.retain(|&char| {
            self.at(char).is_some_and(|own| strands.iter().all(|it| it.head != own.head))
        });
        strays
    }

    fn has_spare_line_below(&mut self, strand: &Strand) -> bool {
        let (root, end) =
            (self.dossier.root_of(strand.head), self.dossier.position_of(strand.last()));
        self.is_spare_line(
            root,
            end + 1 + u32::from(self.dossier.text.shown().contains(strand.last())),
        )
    }

    /// Whether the head in a slot is all that is left of a line which was dropped.
    fn is_spare_line(&mut self, root: Char, slot: u32) -> bool {
        let dossier = self.dossier;
        let is_blank = dossier.letter_in(root, slot) == Some('\n')
            && dossier.letter_in(root, slot + 1).is_none_or(|it| it == '\n');
        let head = slot
            .checked_sub(1)
            .map_or(Some(root), |it| dossier.char_at(root, it))
            .filter(|_| is_blank);
        head.and_then(|it| self.at(it))
            .is_some_and(|it| it.was_dropped() && !it.merged().contains(&true))
    }

    /// The strand in whose line a version has the letters of this one, if they have no line of their own.
    fn continued_by(&mut self, version: &Version, strand: &Strand) -> Option<Rc<Strand>> {
        let (dossier, shows) = (self.dossier, version.shows(self.dossier, strand));
        let first = shows.iter().position(|&it| it).filter(|&it| it > 0 && !strand.is_root())?;
        // A record names only what it must, so a version may lack the head under which a letter was typed.
        let [head, letter] =
            [strand.head, strand.chars[first]].map(|it| dossier.graph.origin(it).0);
        let is_unrecorded = !version.has(dossier, head)
            && dossier.had_seen(letter, head)
            && dossier.counts_char(strand.head);
        if is_unrecorded {
            return None;
        }
        self.nearest(version, strand, Self::before)
    }

    /// The strand whose letters a version has next in the line of this one.
    fn continuation_of(&mut self, version: &Version, strand: &Strand) -> Option<Rc<Strand>> {
        version.shows(self.dossier, strand).contains(&true).then_some(())?;
        let next = self.nearest(version, strand, Self::after)?;
        self.continued_by(version, &next).map(|_| next)
    }

    /// The nearest strand on one side of which a version has anything.
    fn nearest(
        &mut self,
        version: &Version,
        strand: &Strand,
        step: fn(&Self, &Strand) -> Option<Char>,
    ) -> Option<Rc<Strand>> {
        let mut next = step(self, strand);
        for _ in 0..limits::TANGLED_LINES {
            let strand = self.at(next?)?;
            if version.shows(self.dossier, &strand).contains(&true) {
                return Some(strand);
            }
            next = step(self, &strand);
        }
        None
    }
}
