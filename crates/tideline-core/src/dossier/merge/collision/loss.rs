//! Wordings that the merge has left no trace of.
//!
//! Ben deletes "not" from a clause while Ann deletes or retypes all of it. What is left reads just as
//! Ann saw it, so the [inquiry](super::inquiry) would pass it. So it does if Ben deletes the whole clause
//! while Ann [writes another](super::replacement) in its place, and when two
//! [choices](super::contrary) each delete what the other kept. Such a loss is found from hidden text
//! alone, so no typing can clear it. It marks the sentence that the hidden text lies in or beside,
//! until it is [answered](Answers).

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use super::{
    answers::Answers,
    budget::COMPARISON_STEPS,
    change::{Cells, Change, hull, overlap},
    deletions::Manner,
    elsewhere::{Elsewhere, Fate},
    excerpt::Excerpt,
    inquiry::Inquiry,
    reader::Reader,
    replacement::{NewSentences, parts_of},
    sentence::{ends_before_anything, is_space},
    stretch::{Reading, Sight, Stretch},
    untraced::UntracedCuts,
};
use crate::{Op, limits, ranges::union};

/// Some text as the author of an edit left it.
pub(super) struct Loss {
    pub edit: Op,
    pub cells: Cells,
    /// Whether its one cell only says where a [claim](super::claims) was crossed, and is no wording to offer.
    pub is_crossing: bool,
}

/// What has been lost in one sentence, or beside it.
#[derive(Default)]
pub(super) struct Losses {
    pub wordings: Vec<Loss>,
    /// The cells at which a choice must sign a mark to answer them. There are some, though no
    /// wordings, if there was too much to compare.
    pub places: BTreeSet<usize>,
    /// Whether a sentence with a clash may have gone on beyond the stretch.
    may_be_cut_short: bool,
    /// The first clash in such a sentence that does not begin and end as a whole one would.
    in_fragment: Option<usize>,
}

/// Two deletions of the same cells, neither of which had seen the other.
#[derive(Clone)]
struct Clash {
    deletions: [Op; 2],
    cells: Cells,
}

impl Losses {
    pub fn add(&mut self, edit: Op, cells: Cells, place: usize) {
        self.wordings.push(Loss { edit, cells, is_crossing: false });
        self.places.insert(place);
    }

    pub fn add_crossing(&mut self, edits: [Op; 2], place: usize) {
        let cells = place..place + 1;
        self.wordings.extend(edits.map(|edit| Loss {
            edit,
            cells: cells.clone(),
            is_crossing: true,
        }));
        self.places.insert(place);
    }
}

impl Inquiry<'_> {
    /// Whether there may be any loss here. That is seldom so, and a narrow stretch is enough to tell.
    pub fn may_have_losses(&self, reader: &mut Reader) -> bool {
        let (mut losses, answers) = (Losses::default(), &mut Answers::to(self));
        self.add_contrary_choices(answers, &mut losses);
        self.add_vanished_twins(answers, &mut losses, reader);
        self.add_crossed_claims(answers, &mut losses);
        self.add_lost_adoptions(answers, &mut losses);
        !losses.places.is_empty()
            || !self.clashes(|it| !answers.cover(it.deletions, it.cells.start)).is_empty()
    }

    /// This needs a wide stretch, since what was one sentence may be several by now.
    pub fn losses(&self, reader: &mut Reader) -> Losses {
        // A crowded stretch lacks many of its deletions, and is marked for being crowded.
        if self.stretch.is_crowded {
            return Losses::default();
        }
        let answers = &mut Answers::to(self);
        let mut losses = self.swallowed(answers, reader);
        if losses.may_be_cut_short {
            losses = self.swallowed_further_off(reader).unwrap_or(losses);
            losses.places.extend(losses.in_fragment);
        }
        self.add_contrary_choices(answers, &mut losses);
        self.add_vanished_twins(answers, &mut losses, reader);
        self.add_crossed_claims(answers, &mut losses);
        self.add_lost_adoptions(answers, &mut losses);
        losses
    }

    /// The wordings that have vanished inside a colleague's deletion.
    fn swallowed(&self, answers: &mut Answers, reader: &mut Reader) -> Losses {
        let mut losses = Losses::default();
        let clashes = self.clashes(|it| !answers.cover(it.deletions, it.cells.start));
        if self.add_swallowed(&clashes, &mut losses, reader).is_none() {
            losses.places.extend(clashes.iter().map(|it| it.cells.start).min());
        }
        losses
    }

    /// The same, from a much wider stretch. People may have written any number of sentences into the one
    /// that the sides had, and a mark must not come and go with that number.
    fn swallowed_further_off(&self, reader: &mut Reader) -> Option<Losses> {
        let (dossier, first) = (self.stretch.dossier, self.first());
        let (root, start) = (dossier.root_of(first), dossier.position_of(first));
        let (positions, reach) = (start..start + 1, limits::CUT_SENTENCES);
        let excerpt = Excerpt::around(dossier, root, &positions, reach + 1, reader)?;
        self.look_as_far_as(if excerpt.start == 0 { root } else { excerpt.chars[0] });
        match dossier.char_at(root, excerpt.start + excerpt.chars.len() as u32) {
            Some(next) => self.look_as_far_as(next),
            None => self.look_further(),
        }
        let sentence = excerpt.at(&positions).find(|&it| excerpt.positions(it).start == start)?;
        let ends = excerpt.surroundings(&(sentence.saturating_sub(reach)..sentence + 1 + reach));
        let stretch = Stretch::read(dossier, root, ends, reader).filter(|it| !it.is_crowded)?;
        let wider = self.widen(&stretch, &excerpt, sentence);
        let found = wider.swallowed(&mut Answers::to(&wider), reader);

        let here = |cell: usize| self.stretch.cell_from(stretch.chars[cell]);
        let all = self.stretch.chars.len();
        let clip = |Loss { edit, cells, is_crossing }| Loss {
            is_crossing,
            edit,
            cells: here(cells.start)..all.min(here(cells.end - 1) + 1),
        };
        Some(Losses {
            wordings: found.wordings.into_iter().map(clip).collect(),
            places: found.places.into_iter().map(here).collect(),
            in_fragment: found.in_fragment.map(here),
            ..found
        })
    }

    /// The first cell of each run of clashes here, answered or not. A choice signs a mark at each, since
    /// it may itself turn a clash into a loss, or leave it in another sentence than its answer.
    pub fn places_of_all_clashes(&self) -> Vec<usize> {
        let clashes = self.clashes(|_| true).into_iter();
        let cells = clashes.map(|it| it.cells.start as u32..it.cells.end as u32);
        union(cells).into_iter().map(|run| run.start as usize).collect()
    }

    /// Those of the clashes here that are wanted. It stops once there are too many to compare.
    fn clashes(&self, mut is_wanted: impl FnMut(&Clash) -> bool) -> Vec<Clash> {
        if self.stretch.is_crowded {
            return Vec::new();
        }
        let dossier = self.stretch.dossier;
        let rows = self.stretch.rows_in(&self.own).filter(|it| it.counts && it.deletes);
        let mut rows = Vec::from_iter(rows);
        rows.sort_unstable_by_key(|it| it.cells.start);
        let (mut clashes, mut pairs) = (Vec::new(), BTreeSet::new());
        for (index, one) in rows.iter().enumerate() {
            let others = rows[index + 1..].iter().take_while(|it| it.cells.start < one.cells.end);
            for mut clash in others.flat_map(|other| Clash::between(one, other)) {
                clash.deletions.sort_unstable();
                if dossier.are_concurrent(clash.deletions)
                    && !dossier.review.are_twins(clash.deletions)
                    && is_wanted(&clash)
                {
                    pairs.insert(clash.deletions);
                    clashes.push(clash);
                }
                if pairs.len() * self.clash_steps() > self.steps_left() {
                    return clashes;
                }
            }
        }
        clashes
    }

    /// Adds each sentence from which one person deleted something while another deleted that and more, or
    /// moved it, or wrote another in its place; unless there are too many to compare.
    fn add_swallowed(
        &self,
        clashes: &[Clash],
        losses: &mut Losses,
        reader: &mut Reader,
    ) -> Option<()> {
        let stretch = self.stretch;
        let mut elsewhere = Elsewhere::of(self);
        for (sides, clashes) in self.by_sides(clashes)? {
            let sights = sides.map(|side| stretch.sight(side));
            let before =
                stretch.reading(|slot| sights[0].horizon(slot).min(sights[1].horizon(slot)));
            let after = sights.each_ref().map(Sight::reading);
            let deleted = sights.each_ref().map(|sight| sight.own_changes(true, |_| 0));
            let written = [(0, 1), (1, 0)]
                .map(|(it, other)| NewSentences::of(&sights[it], &after[it], &sights[other]));
            let untraced = sides.map(|it| UntracedCuts::of(self, stretch.dossier.graph.author(it)));
            let clashing =
                clashes.iter().map(|it| it.cells.clone()).reduce(|all, it| hull(&all, &it))?;
            let gaps = [(0, 1), (1, 0)].map(|(it, other)| {
                self.gaps_beside_new_text((&sights[it], &after[it]), &sights[other], &clashing)
            });
            for (index, clashes) in before.clashes_in(&before.sentences, &clashes) {
                let sentence = &before.sentences[index];
                let [may_begin_earlier, may_go_on] = before.open_ends(index, stretch);
                losses.may_be_cut_short |= may_begin_earlier || may_go_on;
                if may_go_on
                    || may_begin_earlier && !before.letters[sentence.start].is_ascii_uppercase()
                {
                    let places = clashes.iter().map(|it| it.cells.start);
                    losses.in_fragment = places.chain(losses.in_fragment).min();
                }
                // What is read as one sentence may be several, of which just one was deleted and replaced.
                let parts = Vec::from_iter(parts_of(&before, sentence));
                let in_parts = (parts.len() > 1).then(|| before.clashes_in(&parts, &clashes));
                let in_parts =
                    in_parts.into_iter().flatten().map(|(it, clashes)| (&parts[it], clashes));
                let mut is_found = [false; 2];
                for (part, clashes) in [(sentence, clashes)].into_iter().chain(in_parts) {
                    let (cells, extent) = (&before.cells[part.clone()], before.extent(part));
                    let points = clashes.iter().flat_map(|it| {
                        elsewhere.turning_points(&it.cells).map(|cell| (cell, it.deletions))
                    });
                    let mut points = Vec::from_iter(points);
                    points.sort_by_cached_key(|it| {
                        (it.0, it.1.map(|op| stretch.dossier.graph.id(op)))
                    });
                    for (loser, taker) in [(0, 1), (1, 0)] {
                        if is_found[loser] {
                            continue;
                        }
                        let is_kept = |&&cell: &&usize| {
                            !is_space(stretch.letter(cell))
                                && after[loser].cells.binary_search(&cell).is_ok()
                        };
                        let kept = Vec::from_iter(cells.iter().filter(is_kept));
                        let replacement =
                            written[taker].in_place_of(&extent).filter(|_| kept.is_empty());
                        let lost =
                            replacement.as_ref().map_or(extent.clone(), |it| hull(&extent, it));
                        let is_replaced = replacement.is_some()
                            || kept.is_empty()
                                && gaps[taker].iter().any(|gap| overlap(gap, &extent));
                        let is_taken = is_replaced
                            || kept.is_empty() && untraced[taker].overlap(&extent)
                            || kept.iter().any(|&&cell| deleted[taker][cell]);
                        let texts = [part, sentence].map(|it| &before.letters[it.clone()]);
                        let unheard = points.iter().filter(|&&(cell, deletions)| {
                            match elsewhere.fate(deletions[loser], cell, reader) {
                                Fate::Unmoved => is_taken,
                                Fate::Undone => true,
                                Fate::Offered => {
                                    is_replaced
                                        && !texts.iter().any(|it| {
                                            elsewhere.is_sure(cell, it, replacement.as_ref())
                                        })
                                }
                            }
                        });
                        if let Some(place) = unheard.map(|it| it.0).min() {
                            losses.add(sides[loser], lost, place);
                            is_found[loser] = part == sentence;
                        }
                    }
                }
            }
        }
        Some(())
    }

    /// Groups clashes by the last changes that their two authors made here before either saw the
    /// other's deletion; unless there are too many.
    fn by_sides(&self, clashes: &[Clash]) -> Option<Vec<([Op; 2], Vec<Clash>)>> {
        let (dossier, graph) = (self.stretch.dossier, &self.stretch.dossier.graph);
        let mut pairs = BTreeMap::from_iter(clashes.iter().map(|it| (it.deletions, it.deletions)));
        if pairs.is_empty() {
            return Some(Vec::new());
        }
        self.spend(pairs.len() * self.clash_steps())?;
        let all = 0..self.stretch.chars.len();
        let rows = self.stretch.rows_in(&all).filter(|it| it.counts);
        let mut latest_first = Vec::from_iter(rows.map(|it| it.last()));
        latest_first.sort_by_cached_key(|&(seq, op)| std::cmp::Reverse((seq, graph.id(op))));
        latest_first.dedup();
        let last_apart = |own: Op, other: Op| {
            let (branch, seq) = graph.position(own);
            let later = latest_first.iter().take_while(|it| it.0 > seq).map(|it| it.1);
            let mut theirs = later.filter(|&op| seq < graph.end_reached(op, branch));
            theirs.find(|&op| !dossier.had_seen(op, other)).unwrap_or(own)
        };
        for (&[one, other], sides) in &mut pairs {
            *sides = [last_apart(one, other), last_apart(other, one)];
        }

        let mut groups = BTreeMap::<_, Vec<Clash>>::new();
        for mut clash in clashes.iter().cloned() {
            let mut sides = pairs[&clash.deletions];
            if graph.id(sides[0]) > graph.id(sides[1]) {
                sides.reverse();
                clash.deletions.reverse();
            }
            groups.entry(sides).or_default().push(clash);
        }
        // Each group is read as it was before, and as each of the two left it.
        self.spend(groups.len() * 3 * self.reading_steps())?;
        let mut groups = Vec::from_iter(groups);
        groups.sort_by_cached_key(|it| it.0.map(|side| graph.id(side)));
        Some(groups)
    }

    /// The steps that it takes to find the sides of one pair of deletions, among the rows of the stretch.
    fn clash_steps(&self) -> usize {
        8 * COMPARISON_STEPS + self.reading_steps() / limits::STEPS_PER_CHAR
    }
}

impl Clash {
    /// One for each pair of operations with which two rows delete the same cells.
    fn between<'a>(one: &'a Change, other: &'a Change) -> impl Iterator<Item = Self> + 'a {
        let shared = one.cells.start.max(other.cells.start)..one.cells.end.min(other.cells.end);
        let is_one_pair = one.manner == Manner::AtOnce && other.manner == Manner::AtOnce;
        let length = if is_one_pair { shared.len().max(1) } else { 1 };
        shared.step_by(length).filter_map(move |start| {
            let cells = start..start + length;
            Some(Self { deletions: [one.at(&cells)?.op, other.at(&cells)?.op], cells })
        })
    }
}

impl Sight<'_> {
    /// For each cell, whether its author had deleted that cell, or else inserted it, by an edit that
    /// counts and is at or beyond some seq of its branch.
    pub fn own_changes(&self, deletes: bool, from: impl Fn(usize) -> u32) -> Vec<bool> {
        let all = 0..self.stretch.chars.len();
        let mut is_changed = vec![false; all.end];
        let reached =
            |slot| self.stretch.dossier.graph.end_reached(self.edit, self.stretch.branches[slot]);
        let rows = self.stretch.rows_in(&all).filter(|it| it.counts && it.deletes == deletes);
        for row in rows.filter_map(|it| it.during(from(it.slot)..reached(it.slot))) {
            is_changed[row.cells].fill(true);
        }
        is_changed
    }
}

impl Reading {
    /// Whether one of its sentences may begin before the stretch that it is of, and whether end after that.
    fn open_ends(&self, index: usize, stretch: &Stretch) -> [bool; 2] {
        let [has_earlier, has_later] = stretch.has_more;
        let (text, rest) = self.letters.split_at(self.sentences[index].end);
        let has_ended = || ends_before_anything(text, &[rest, &[' ']].concat());
        [has_earlier && index == 0, has_later && index + 1 == self.sentences.len() && !has_ended()]
    }

    /// The indexes of those of some sentences that have clashes, each with the parts of them that it has.
    fn clashes_in(
        &self,
        sentences: &[Range<usize>],
        clashes: &[Clash],
    ) -> BTreeMap<usize, Vec<Clash>> {
        let mut found = BTreeMap::<_, Vec<_>>::new();
        for Clash { deletions, cells } in clashes {
            let first = sentences.partition_point(|it| self.extent(it).end <= cells.start);
            let extents = (first..).zip(sentences[first..].iter().map(|it| self.extent(it)));
            for (index, extent) in extents.take_while(|it| overlap(&it.1, cells)) {
                let cells = cells.start.max(extent.start)..cells.end.min(extent.end);
                found.entry(index).or_default().push(Clash { deletions: *deletions, cells });
            }
        }
        found
    }
}
