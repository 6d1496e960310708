//! What an honest author signs before changing a sentence, so that others can tell what they saw.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use super::{
    excerpt::Excerpt,
    inquiry::{Inquiry, reads_as_someone_left_it},
    reader::Reader,
    stretch::{Contribution, Stretch},
};
use crate::{
    Char, Dossier, Edit, Key, Log, Op,
    graph::{BranchId, Cut, Effect},
    limits,
};

/// The [steps](Reader) that each change may spend on reading sentences, since the user waits for
/// that. Where they run out, the author records what they have seen of everyone, and signs a
/// [doubt](super::doubt).
const BUDGET_STEPS: usize = 18_000;
/// The same for someone who is watching colleagues type. Only a reading can tell a crossing of
/// keystrokes from a collision, and a sentence that several people type in grows long.
pub(super) const WATCHED_STEPS: usize = 16 * BUDGET_STEPS;
/// What each character that a change deletes adds.
const STEPS_PER_CHAR: usize = 16;
/// A record is made again once so many later ones follow it, well before it would lapse.
const RENEWED_AFTER: u32 = limits::RECORDS_IN_FORCE / 2;

/// Plans the records and marks for some edits that one author signs together.
#[derive(Clone, Debug)]
pub struct Recorder {
    /// The edit that they follow.
    prev: Option<Op>,
    /// The author has seen the counted edits in here, and no others.
    version: Cut,
    /// Whether the dossier may hold text that is not in that version.
    pub(super) is_limited: bool,
    /// See [`Recorder::watched_since`].
    watched_since: Option<Op>,
    /// See [`Recorder::planned_on`].
    is_planned: bool,
    /// See [`Recorder::planned_with`].
    also_planned: Vec<[Op; 2]>,
    /// See [`Recorder::planned_before_excluding`].
    excluded_since: Cut,
    /// The tips that have been recorded since `prev`, by colleague.
    recorded: BTreeMap<Key, Vec<Op>>,
    /// The first character of each sentence that has been marked since `prev`.
    pub(super) marked: BTreeSet<Char>,
    /// Whether all that the author has seen has been recorded since `prev`.
    has_recorded_all: bool,
}

impl Recorder {
    /// For edits that follow `prev`, by someone who sees `version`.
    pub fn new(prev: Option<Op>, version: Cut) -> Self {
        let (recorded, marked) = Default::default();
        Self {
            prev,
            version,
            is_limited: false,
            watched_since: None,
            is_planned: false,
            also_planned: Vec::new(),
            excluded_since: Cut::default(),
            recorded,
            marked,
            has_recorded_all: false,
        }
    }

    /// Says that the author has seen nothing beyond this version, as when their page lags.
    pub fn limit_to(&mut self, version: &Cut) {
        self.is_limited |= !version.covers(&self.version);
        self.version.intersect(version);
    }

    /// Whether an edit is a colleague's that had yet to reach the author's page.
    pub(in crate::dossier) fn lags_behind(&self, dossier: &Dossier, edit: Op) -> bool {
        let graph = &dossier.graph;
        let is_own = self.prev.is_some_and(|it| graph.author(it) == graph.author(edit));
        !self.is_planned && !is_own && !self.version.contains(graph, edit)
    }

    /// Says that the edits were planned on this version, and so are made without even what their own
    /// author has signed since.
    pub fn planned_on(&mut self, version: &Cut) {
        self.limit_to(version);
        self.is_planned = true;
    }

    /// Says that the plan also took in these stretches of a log, each from its first edit to its last,
    /// though not what lies between them and its version.
    pub fn planned_with(&mut self, stretches: Vec<[Op; 2]>) {
        self.also_planned = stretches;
    }

    /// Says that the excluded edits in this cut still counted in the text on which the plan was made.
    pub fn planned_before_excluding(&mut self, edits: Cut) {
        self.excluded_since = edits;
    }

    /// The end of what the author has seen of a branch, in a sentence which it last changed at `seq`.
    fn end_seen(&self, dossier: &Dossier, branch: BranchId, seq: u32) -> u32 {
        let graph = &dossier.graph;
        let holds = |&[first, last]: &[Op; 2]| {
            (graph.position(first).1..graph.end_reached(last, branch)).contains(&seq)
        };
        let end = self.version.end(branch);
        let was_counted = || {
            seq < self.excluded_since.end(branch)
                && !dossier.verdicts.counts(graph, graph.branch(branch).op_at(seq))
        };
        if seq >= end && (self.also_planned.iter().any(holds) || was_counted()) {
            seq + 1
        } else {
            end
        }
    }

    /// Says that the author has just watched everything from `op` on arrive. Keystrokes that merely
    /// crossed in that time are then no reason to mark a sentence.
    pub fn watched_since(&mut self, op: Op) {
        self.watched_since = Some(op);
    }

    /// The edits to sign before a change that reaches from the first of some characters to the last.
    pub fn before_changing(
        &mut self,
        dossier: &Dossier,
        chars: impl IntoIterator<Item = Char>,
    ) -> Vec<Edit> {
        let chars = chars.into_iter().map(|char| (dossier.text.address(char), char));
        let ends = chars.fold(None, |ends, it| match ends {
            Some((first, last)) => Some((it.min(first), it.max(last))),
            None => Some((it, it)),
        });
        let Some(((_, first), (_, last))) = ends else { return Vec::new() };
        let root = dossier.root_of(first);
        let end = dossier.position_of(last) + u32::from(dossier.text.shown().contains(last));
        let positions = dossier.position_of(first)..end;

        let mut edits = Vec::new();
        let is_one_document = root == dossier.root_of(last);
        let budget = if self.watched_since.is_some() { WATCHED_STEPS } else { BUDGET_STEPS };
        let steps = budget + STEPS_PER_CHAR * positions.len();
        let reader = &mut Reader::within(steps);
        let examined = is_one_document
            .then(|| self.examine(dossier, root, (&positions, true), reader, &mut edits));
        let Some(mut contributions) = examined.flatten() else {
            return [self.doubts(dossier, [first, last], &positions), edits].concat();
        };
        for at in self.neighbours_beyond_unseen(dossier, root, &positions) {
            let beyond = self.examine(dossier, root, (&(at..at + 1), false), reader, &mut edits);
            contributions.extend(beyond.into_iter().flatten());
        }
        // A doubt is judged by what it sees, so the records come first.
        let mut records = self.records(dossier, contributions);
        records.append(&mut edits);
        records
    }

    /// Adds the marks that are due, and returns who has done what to the sentences there, unless
    /// that could not all be read. Unless the positions `are_changed`, they are only next to a change.
    fn examine(
        &mut self,
        dossier: &Dossier,
        root: Char,
        (positions, are_changed): (&Range<u32>, bool),
        reader: &mut Reader,
        marks: &mut Vec<Edit>,
    ) -> Option<Vec<(BranchId, Contribution)>> {
        let (mut contributions, mut has_everyone) = (Vec::new(), false);
        let mut excerpt = Excerpt::around(dossier, root, positions, 0, reader)?;
        let mut sentences = excerpt.at(positions);
        // A word anywhere in a line with no stop can make it run on into the next.
        if excerpt.may_run_on(sentences.end - 1) {
            excerpt = Excerpt::around(dossier, root, positions, 1, reader)?;
            sentences = excerpt.at(positions);
            sentences.end = excerpt.sentences.len().min(sentences.end + 1);
        }
        for sentence in sentences {
            let stretch = excerpt.narrow(dossier, sentence, reader).filter(|it| !it.is_crowded)?;
            let cells = stretch.surroundings_of(&excerpt, sentence..sentence + 1);
            let changed = stretch.contributions(&cells);
            let mut changed = Vec::from_iter(stretch.branches.iter().copied().zip(changed));
            let is_aware = changed.iter().all(|&(branch, Contribution { last_counted, .. })| {
                last_counted.is_none_or(|(seq, _)| self.has_shown(dossier, branch, seq))
            });
            let is_overtaken = are_changed && self.is_overtaken(dossier, &changed);
            self.count_as_planned(&stretch, &cells, &mut changed);
            contributions.extend(changed);
            let claims = stretch.claims.iter().map(|it| Contribution::of(dossier, it.1));
            contributions.extend(claims);
            // Whoever deletes a moved sentence must say whether they knew of another copy, wherever that is.
            let mut moves = stretch.notes.iter().filter_map(|it| dossier.move_of(it.1));
            if moves.any(|it| {
                dossier.text.shown().contains(it.copy.start)
                    && dossier.root_of(it.copy.start) == root
                    && positions.contains(&dossier.position_of(it.copy.start))
            }) && !std::mem::replace(&mut has_everyone, true)
            {
                contributions.extend(everyone(dossier));
            }
            if excerpt.text(sentence).is_empty() {
                continue;
            }

            let inquiry = Inquiry::new(&stretch, &excerpt, sentence);
            if self.marked.contains(&inquiry.first()) {
                continue;
            }
            let due = if is_overtaken {
                self.marks_of_overtaken(&inquiry)
            } else if is_aware {
                self.marks_due(&inquiry, root, &excerpt.positions(sentence), reader)?
            } else {
                Vec::from_iter(self.doubt_of_the_unaware(&inquiry))
            };
            self.marked.extend((!due.is_empty()).then(|| inquiry.first()));
            marks.extend(due);
        }
        Some(contributions)
    }

    /// Counts the changes to some cells that were [excluded only after the plan](Self::planned_before_excluding),
    /// so that the author's wording is read with them.
    fn count_as_planned(
        &self,
        stretch: &Stretch,
        cells: &Range<usize>,
        changed: &mut [(BranchId, Contribution)],
    ) {
        if !changed.iter().any(|it| self.was_excluded_since(it)) {
            return;
        }
        for row in stretch.rows_in(cells).filter(|it| !it.counts) {
            let (branch, contribution) = &mut changed[row.slot];
            if let Some(seen) = row.during(0..self.excluded_since.end(*branch)) {
                let last_counted = contribution.last_counted.max(Some(seen.last()));
                *contribution = Contribution { last_counted, first_excluded: None };
            }
        }
    }

    fn was_excluded_since(&self, &(branch, it): &(BranchId, Contribution)) -> bool {
        it.first_excluded.is_some_and(|seq| seq < self.excluded_since.end(branch))
    }

    /// The marks that keep a sentence marked whatever is typed in it, unless that takes more steps to
    /// tell than the reader has left.
    fn marks_due(
        &self,
        inquiry: &Inquiry,
        root: Char,
        positions: &Range<u32>,
        reader: &mut Reader,
    ) -> Option<Vec<Edit>> {
        let (dossier, is_plain) = (inquiry.stretch.dossier, inquiry.is_plain());
        let open_marks = inquiry.open_marks_within(reader)?;
        let sides = if is_plain { None } else { self.sides_unless_crossing(inquiry) };
        if is_plain || !open_marks.is_empty() {
            let marked = open_marks.iter().filter_map(|&mark| dossier.sides_of(mark)).flatten();
            let sides = BTreeSet::from_iter(marked.chain(sides.iter().flatten()).copied());
            let sides = Vec::from_iter(sides.into_iter().rev().take(limits::SIDES));
            let mut marks = inquiry.marks_for_disputed_words(&sides, &open_marks, reader)?;
            marks.extend(self.doubt_of_colleagues_note(inquiry));
            return Some(marks);
        }
        let Some(sides) = sides else { return Some(Vec::new()) };
        if reads_as_someone_left_it(dossier, root, positions, reader)? {
            return Some(Vec::new());
        }
        let marks = inquiry.marks_for_disputed_words(&sides, &[], reader)?;
        Some(if marks.is_empty() { vec![dossier.firm_mark(inquiry.first(), sides)] } else { marks })
    }

    /// Whether the author's log already sees one of these changes, though their plan was made without
    /// it, or the other way round. No record can mend that, so only a mark can say that the result is a merge.
    fn is_overtaken(&self, dossier: &Dossier, changed: &[(BranchId, Contribution)]) -> bool {
        let is_unplanned = |&(branch, it): &(BranchId, Contribution)| {
            let planned = self.version.end(branch);
            it.last_counted.is_some_and(|(seq, _)| seq >= self.end_seen(dossier, branch, seq))
                && self.horizon(dossier, branch) > planned
        };
        self.is_planned && changed.iter().any(|it| is_unplanned(it) || self.was_excluded_since(it))
    }

    /// A mark at the start of an overtaken sentence, and in each insertion there that the plan lacks. Those may be
    /// all that the plan leaves of it.
    fn marks_of_overtaken(&self, inquiry: &Inquiry) -> Vec<Edit> {
        let (stretch, dossier) = (inquiry.stretch, inquiry.stretch.dossier);
        let unplanned = stretch.rows_in(&inquiry.cells).filter(|it| {
            it.counts
                && !it.deletes
                && it.seq >= self.end_seen(dossier, stretch.branches[it.slot], it.seq)
        });
        let shown = unplanned.filter_map(|it| it.cells.clone().find(|&it| stretch.is_shown(it)));
        let places = shown.map(|it| stretch.chars[it]).take(limits::SIDES).chain([inquiry.first()]);
        let sides = inquiry.sides();
        BTreeSet::from_iter(places)
            .into_iter()
            .map(|at| dossier.firm_mark(at, sides.clone()))
            .collect()
    }

    /// A colleague's mark or choice may yet be excluded, and would then leave the author as a witness
    /// to whatever it covered. So the author signs a doubt beside it, unless they have done so already.
    pub(super) fn doubt_of_colleagues_note(&self, inquiry: &Inquiry) -> Option<Edit> {
        let Stretch { dossier, chars, notes, .. } = inquiry.stretch;
        let me = self.prev.map(|prev| dossier.graph.author(prev));
        let is_mine = |op| Some(dossier.graph.author(op)) == me;
        let notes = notes.iter().filter(|&&(cell, op)| {
            let is_doubt = dossier.sides_of(op).is_some_and(<[Op]>::is_empty);
            inquiry.with_gaps.contains(&cell)
                && !matches!(dossier.graph.piece(op).effect(), Effect::Edit(Edit::Moved(_)))
                && (is_mine(op) || !is_doubt)
        });
        let &(cell, latest) = notes.max_by_key(|it| it.1)?;
        (!is_mine(latest)).then(|| Edit::Mark { at: chars[cell], sides: Vec::new() })
    }

    /// The sides of a sentence, unless the author has just watched keystrokes cross in it.
    pub(super) fn sides_unless_crossing(&self, inquiry: &Inquiry) -> Option<Vec<Op>> {
        let (stretch, dossier) = (inquiry.stretch, inquiry.stretch.dossier);
        let sides = inquiry.sides();
        let sights = Vec::from_iter(sides.iter().map(|&side| stretch.sight(side)));
        let crossing = self.watched_since.and_then(|since| inquiry.crossing(&sights, since));
        let me = self.prev.map(|prev| dossier.graph.author(prev));
        let is_watched = crossing
            .is_some_and(|it| it.is_mutual || me.is_some_and(|me| it.typists.contains(&me)));
        (!is_watched).then_some(sides)
    }

    /// The records of all that the author has seen, in whatever sentence.
    pub(crate) fn record_all(&mut self, dossier: &Dossier) -> Vec<Edit> {
        if self.has_recorded_all {
            return Vec::new();
        }
        let records = self.records(dossier, everyone(dossier));
        self.has_recorded_all = true;
        records
    }

    /// The records of all that the author has seen, and a doubt at and beside each end of their change.
    /// Only the sentences at its ends outlast it. If a plan may have been overtaken there, they are firm marks.
    fn doubts(&mut self, dossier: &Dossier, ends: [Char; 2], positions: &Range<u32>) -> Vec<Edit> {
        let (first, mut edits) = (ends[0], self.record_all(dossier));
        let mut logs = dossier.graph.branches().filter(|it| it.1.log == Log::Edits);
        let has_colleagues = logs.nth(1).is_some();
        // Whoever types on, having seen nothing new, can hide nothing that their last keystroke did not.
        let is_typing_on = self.recorded.is_empty() && self.continues(dossier, first, positions);
        let is_overtaken = self.is_planned && self.is_overtaken(dossier, &everyone(dossier));
        let sides = Vec::from_iter(self.prev.filter(|_| is_overtaken));
        if has_colleagues && !is_typing_on || is_overtaken {
            let is_known = |&char: &Char| {
                let (branch, seq) = dossier.graph.position(dossier.graph.origin(char).0);
                self.has_shown(dossier, branch, seq)
            };
            let in_text = |&it: &Char| match dossier.root_of(it) == it {
                true => dossier.char_at(it, 0).filter(is_known),
                false => Some(it),
            };
            let ends = ends.iter().take(positions.len().max(1)).filter_map(in_text);
            // What is written here may part the text on either side from those ends.
            let root = dossier.root_of(first);
            let beside =
                [positions.start.checked_sub(1), Some(positions.end)].into_iter().flatten();
            let beside = beside.filter_map(|it| dossier.char_at(root, it)).filter(is_known);
            edits.extend(ends.chain(beside).map(|at| Edit::Mark { at, sides: sides.clone() }));
        }
        edits
    }

    /// Whether a change at a character types or erases just where the author's last edit did.
    fn continues(&self, dossier: &Dossier, char: Char, positions: &Range<u32>) -> bool {
        let last = self.prev.and_then(|prev| dossier.graph.piece(prev).chars().last());
        let is_beside = |last: Char| {
            dossier.root_of(last) == dossier.root_of(char)
                && dossier.position_of(last).abs_diff(positions.start) <= 1
        };
        positions.len() <= 1 && last.is_some_and(|chars| is_beside(chars.end - 1))
    }

    /// The records that make the author's log say that they see these contributions as they are.
    pub(super) fn records(
        &mut self,
        dossier: &Dossier,
        contributions: Vec<(BranchId, Contribution)>,
    ) -> Vec<Edit> {
        if self.has_recorded_all {
            return Vec::new();
        }
        let graph = &dossier.graph;
        let mut needed = Vec::with_capacity(contributions.len());
        let mut due = BTreeSet::new();
        for (branch, Contribution { last_counted, first_excluded }) in contributions {
            let colleague = graph.branch(branch).author;
            let end = last_counted
                .map_or(0, |(seq, _)| (seq + 1).min(self.end_seen(dossier, branch, seq)));
            if !due.contains(&colleague) {
                let horizon = self.horizon(dossier, branch);
                if horizon < end || first_excluded.is_some_and(|it| (end..horizon).contains(&it)) {
                    due.insert(colleague);
                }
            }
            needed.extend(
                (end > graph.branch(branch).seqs.start).then_some((colleague, branch, end)),
            );
        }
        needed.retain(|(colleague, ..)| due.contains(colleague));
        needed
            .sort_unstable_by_key(|&(colleague, branch, end)| (colleague, Reverse((branch, end))));
        needed.dedup_by_key(|&mut (_, branch, _)| branch);

        let mut records = Vec::new();
        for colleague in due {
            let theirs = needed[needed.partition_point(|it| it.0 < colleague)..].iter();
            let theirs = theirs.take_while(|it| it.0 == colleague).take(limits::SEEN_LINKS);
            let tips = Vec::from_iter(theirs.map(|&(_, id, end)| graph.branch(id).op_at(end - 1)));
            if BTreeSet::from_iter(self.tips(dossier, colleague)) == tips.iter().copied().collect()
            {
                continue;
            }
            let has_room = |record: &mut (Vec<Op>, Vec<Key>)| {
                record.0.len() + record.1.len() + tips.len().max(1) <= limits::SEEN_LINKS
            };
            let mut record = records.pop_if(has_room).unwrap_or_default();
            record.0.extend(&tips);
            record.1.extend(tips.is_empty().then_some(colleague));
            records.push(record);
            self.recorded.insert(colleague, tips);
        }
        records.into_iter().map(|(tips, forgotten)| Edit::Seen { tips, forgotten }).collect()
    }

    /// The records that make the author's log see these edits, besides all that it sees already.
    pub(in crate::dossier) fn records_of(
        &mut self,
        dossier: &Dossier,
        edits: impl Iterator<Item = Op>,
    ) -> Vec<Edit> {
        let mut edits = Vec::from_iter(edits);
        let colleagues = BTreeSet::from_iter(edits.iter().map(|&it| dossier.graph.author(it)));
        edits.extend(colleagues.into_iter().flat_map(|it| self.tips(dossier, it)));
        self.records(dossier, edits.into_iter().map(|it| Contribution::of(dossier, it)).collect())
    }

    /// See [`Recorder::planned_on`].
    pub(super) fn is_planned(&self) -> bool {
        self.is_planned
    }

    /// Whether the edits were planned on a text that lacked this one, as those of an import can be.
    pub(super) fn was_planned_without(&self, dossier: &Dossier, edit: Op) -> bool {
        let (branch, seq) = dossier.graph.position(edit);
        self.is_planned && seq >= self.end_seen(dossier, branch, seq)
    }

    /// Whether the author has been shown the edit at a seq of a branch.
    pub(super) fn has_shown(&self, dossier: &Dossier, branch: BranchId, seq: u32) -> bool {
        seq < self.end_seen(dossier, branch, seq)
            || self.prev.is_some_and(|prev| seq < dossier.graph.end_reached(prev, branch))
    }

    fn tips(&self, dossier: &Dossier, colleague: Key) -> impl Iterator<Item = Op> {
        let (graph, sightings) = (&dossier.graph, &dossier.collision_index.sightings);
        let recorded = self.recorded.get(&colleague);
        let prev = self.prev.filter(|_| recorded.is_none());
        let earlier = prev.map(|prev| sightings.tips(graph, prev, colleague, RENEWED_AFTER));
        recorded.into_iter().flatten().copied().chain(earlier.into_iter().flatten())
    }

    fn horizon(&self, dossier: &Dossier, branch: BranchId) -> u32 {
        let graph = &dossier.graph;
        let tips = self.tips(dossier, graph.branch(branch).author).chain(self.prev);
        tips.map(|tip| graph.end_reached(tip, branch)).max().unwrap_or(0)
    }
}

/// What every branch has done, as if all of it were in one sentence.
fn everyone(dossier: &Dossier) -> Vec<(BranchId, Contribution)> {
    let mut contributions = Vec::with_capacity(dossier.graph.branches().len());
    for ((id, branch), windows) in dossier.graph.branches().zip(&dossier.verdicts.windows) {
        if branch.log == Log::Edits {
            let end = windows.within(branch.seqs.clone()).next_back().map(|seqs| seqs.end);
            let last_counted = end.map(|end| (end - 1, branch.op_at(end - 1)));
            let first_excluded = end.or(Some(branch.seqs.start));
            contributions.push((id, Contribution { last_counted, first_excluded }));
        }
    }
    contributions
}
