//! What an honest author signs before changing a sentence, so that others can tell what they saw.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use super::{excerpt::Excerpt, inquiry::Inquiry, stretch::Contribution};
use crate::{
    Char, Dossier, Edit, Key, Log, Op,
    graph::{BranchId, Cut},
    limits,
};

/// The most characters and deletions to read for one save, which waits for that. Beyond it, the
/// author records what they have seen of everyone, and signs no marks.
pub(super) const BUDGET: usize = 100_000;
/// What each change in a save adds to its budget. An ordinary one needs a tenth of this.
const BUDGET_PER_CHANGE: usize = 5000;
/// A record names an edit up to this [size](crate::graph::Piece::size) later than it must, which
/// spares records in other sentences. To name a colleague's very last edit would oblige every peer to
/// fetch whatever flood that colleague has added since.
const LOOKAHEAD_BYTES: u64 = 128 << 10;
/// A record is made again once so many later ones follow it, well before it would lapse.
const RENEWED_AFTER: u32 = limits::RECORDS_IN_FORCE / 2;

/// Plans the records and marks for some edits that one author signs together.
#[derive(Clone, Debug)]
pub struct Recorder {
    /// The edit that they follow.
    prev: Option<Op>,
    /// The author has seen the counted edits in here, and no others.
    version: Cut,
    /// See [`Recorder::watched_since`].
    watched_since: Option<Op>,
    /// The tips that have been recorded since `prev`, by colleague.
    recorded: BTreeMap<Key, Vec<Op>>,
    /// The first character of each sentence that has been marked since `prev`.
    pub(super) marked: BTreeSet<Char>,
    /// None once it has run out, and all that the author has seen has been recorded.
    budget: Option<usize>,
}

impl Recorder {
    /// For edits that follow `prev`, by someone who sees `version`.
    pub fn new(prev: Option<Op>, version: Cut) -> Self {
        let (recorded, marked) = Default::default();
        Self { prev, version, watched_since: None, recorded, marked, budget: Some(BUDGET) }
    }

    /// Says that the author has seen nothing beyond this version, as when their page lags.
    pub fn limit_to(&mut self, version: &Cut) {
        self.version.intersect(version);
    }

    /// Says that the author has just watched everything from `op` on arrive. Keystrokes that merely
    /// [crossed](super::crossing) in that time are then no reason to mark a sentence.
    pub fn watched_since(&mut self, op: Op) {
        self.watched_since = Some(op);
    }

    /// The edits to sign before a change that reaches from the first of some characters to the last.
    pub fn before_changing(
        &mut self,
        dossier: &Dossier,
        chars: impl IntoIterator<Item = Char>,
    ) -> Vec<Edit> {
        let Some(budget) = self.budget else { return Vec::new() };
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
        let budget = &mut (budget + BUDGET_PER_CHANGE);
        let examined =
            is_one_document.then(|| self.examine(dossier, root, &positions, budget, &mut edits));
        let examined = examined.flatten();
        self.budget = examined.is_some().then_some(*budget);
        edits.extend(self.records(dossier, examined.unwrap_or_else(|| everyone(dossier))));
        edits
    }

    /// Adds the marks that are due, and returns who has done what to the sentences there.
    fn examine(
        &mut self,
        dossier: &Dossier,
        root: Char,
        positions: &Range<u32>,
        budget: &mut usize,
        marks: &mut Vec<Edit>,
    ) -> Option<Vec<(BranchId, Contribution)>> {
        let mut contributions = Vec::new();
        let excerpt = Excerpt::around(dossier, root, positions, 0, budget)?;
        for sentence in excerpt.at(positions) {
            let stretch = excerpt.narrow(dossier, sentence, budget)?;
            if stretch.is_crowded {
                return None;
            }
            let changed = stretch.contributions(&(0..stretch.chars.len()));
            let changed = Vec::from_iter(stretch.branches.iter().copied().zip(changed));
            let is_aware = changed.iter().all(|&(branch, Contribution { last_counted, .. })| {
                last_counted.is_none_or(|(seq, _)| seq < self.end_shown(dossier, branch))
            });
            contributions.extend(changed);

            // An edit that is made unaware of some change cannot hide a collision with it.
            if is_aware && !excerpt.text(sentence).is_empty() {
                let inquiry = Inquiry::new(&stretch, &excerpt, sentence);
                if inquiry.open_marks().is_empty() && !inquiry.is_plain() {
                    marks.extend(self.mark(dossier, root, &excerpt.positions(sentence), budget));
                }
            }
        }
        Some(contributions)
    }

    /// The mark for the sentence at these positions, if it is a collision that an edit would hide.
    fn mark(
        &mut self,
        dossier: &Dossier,
        root: Char,
        positions: &Range<u32>,
        budget: &mut usize,
    ) -> Option<Edit> {
        let neighbours = limits::NEIGHBOURING_SENTENCES;
        let excerpt = Excerpt::around(dossier, root, positions, neighbours, budget)?;
        let sentence = excerpt.at(positions).find(|&it| excerpt.positions(it) == *positions)?;
        let stretch = excerpt.wide(dossier, sentence, budget)?;
        let inquiry = Inquiry::new(&stretch, &excerpt, sentence);
        let first = stretch.chars[inquiry.cells.start];
        if self.marked.contains(&first) || inquiry.reads_as_someone_left_it() {
            return None;
        }
        let sides = inquiry.sides();
        let sights = Vec::from_iter(sides.iter().map(|&side| stretch.sight(side)));
        let crossing = self.watched_since.and_then(|since| inquiry.crossing(&sights, since));
        let me = self.prev.map(|prev| dossier.graph.author(prev));
        if crossing.is_some_and(|it| it.is_mutual || me.is_some_and(|me| it.typists.contains(&me)))
        {
            return None;
        }
        self.marked.insert(first);
        Some(Edit::Mark { at: inquiry.landmark(&sights), sides })
    }

    /// The records that make the author's log say that they see these contributions as they are.
    fn records(
        &mut self,
        dossier: &Dossier,
        contributions: Vec<(BranchId, Contribution)>,
    ) -> Vec<Edit> {
        let graph = &dossier.graph;
        let mut needed = Vec::new();
        let mut due = BTreeSet::new();
        for (branch, Contribution { last_counted, first_excluded }) in contributions {
            let colleague = graph.branch(branch).author;
            let end = last_counted.map_or(0, |(seq, _)| seq + 1).min(self.version.end(branch));
            let horizon = self.horizon(dossier, branch);
            if horizon < end || first_excluded.is_some_and(|it| (end..horizon).contains(&it)) {
                due.insert(colleague);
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
            let tips =
                Vec::from_iter(theirs.map(|&(_, id, end)| self.look_ahead(dossier, id, end)));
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

    /// The end of the seqs on a branch that the author has been shown.
    fn end_shown(&self, dossier: &Dossier, branch: BranchId) -> u32 {
        let own = self.prev.map_or(0, |prev| dossier.graph.end_reached(prev, branch));
        self.version.end(branch).max(own)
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

    /// The edit to name for the seqs of a branch up to `end`.
    fn look_ahead(&self, dossier: &Dossier, branch: BranchId, end: u32) -> Op {
        let graph = &dossier.graph;
        let later = end..self.version.end(branch);
        let counted = dossier.verdicts.windows[branch.index()].within(later).next();
        let pieces = graph.pieces_on(branch, counted.filter(|it| it.start == end).unwrap_or(0..0));
        let mut bytes = 0;
        let near = pieces.take_while(|piece| {
            bytes += piece.size();
            bytes <= LOOKAHEAD_BYTES
        });
        near.last().map_or(graph.branch(branch).op_at(end - 1), |piece| piece.last())
    }
}

/// What every branch has done, as if all of it were in one sentence.
fn everyone(dossier: &Dossier) -> Vec<(BranchId, Contribution)> {
    let mut contributions = Vec::new();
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
