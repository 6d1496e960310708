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
    stretch::Contribution,
};
use crate::{
    Char, Dossier, Edit, Key, Log, Op,
    graph::{BranchId, Cut},
    limits,
};

/// The [steps](Reader) that each change may spend on reading sentences, since the user waits for
/// that. Where they run out, the author records what they have seen of everyone.
pub(super) const BUDGET_STEPS: usize = 18_000;
/// What each character that a change deletes adds.
const STEPS_PER_CHAR: usize = 16;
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
    /// Whether all that the author has seen has been recorded since `prev`.
    has_recorded_all: bool,
}

impl Recorder {
    /// For edits that follow `prev`, by someone who sees `version`.
    pub fn new(prev: Option<Op>, version: Cut) -> Self {
        let (recorded, marked) = Default::default();
        Self { prev, version, watched_since: None, recorded, marked, has_recorded_all: false }
    }

    /// Says that the author has seen nothing beyond this version, as when their page lags.
    pub fn limit_to(&mut self, version: &Cut) {
        self.version.intersect(version);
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
        let steps = BUDGET_STEPS + STEPS_PER_CHAR * positions.len();
        let reader = &mut Reader::within(steps);
        let examined =
            is_one_document.then(|| self.examine(dossier, root, &positions, reader, &mut edits));
        if !self.has_recorded_all {
            let examined = examined.flatten();
            self.has_recorded_all = examined.is_none();
            edits.extend(self.records(dossier, examined.unwrap_or_else(|| everyone(dossier))));
        }
        edits
    }

    /// Adds the marks that are due, and returns who has done what to the sentences there, unless
    /// that could not all be read.
    fn examine(
        &mut self,
        dossier: &Dossier,
        root: Char,
        positions: &Range<u32>,
        reader: &mut Reader,
        marks: &mut Vec<Edit>,
    ) -> Option<Vec<(BranchId, Contribution)>> {
        let (mut contributions, mut is_complete) = (Vec::new(), true);
        let excerpt = Excerpt::around(dossier, root, positions, 0, reader)?;
        // These are all read first, since comparing wordings may use up the budget.
        let read = |sentence| Some((sentence, excerpt.narrow(dossier, sentence, reader)?));
        for (sentence, stretch) in excerpt.at(positions).map(read).collect::<Option<Vec<_>>>()? {
            is_complete &= !stretch.is_crowded && !stretch.is_abridged;
            let changed = stretch.contributions(&(0..stretch.chars.len()));
            let changed = Vec::from_iter(stretch.branches.iter().copied().zip(changed));
            let is_aware = changed.iter().all(|&(branch, Contribution { last_counted, .. })| {
                last_counted.is_none_or(|(seq, _)| self.has_shown(dossier, branch, seq))
            });
            contributions.extend(changed);

            // An edit that is made unaware of some change cannot hide a collision with it.
            if is_aware && !excerpt.text(sentence).is_empty() {
                let inquiry = Inquiry::new(&stretch, &excerpt, sentence);
                if inquiry.open_marks().is_empty() && !inquiry.is_plain() {
                    marks.extend(self.mark(&inquiry, root, &excerpt.positions(sentence), reader));
                }
            }
        }
        is_complete.then_some(contributions)
    }

    /// The mark for the sentence at these positions, if it is a collision that an edit would hide, or
    /// if that would take too long to tell.
    fn mark(
        &mut self,
        inquiry: &Inquiry,
        root: Char,
        positions: &Range<u32>,
        reader: &mut Reader,
    ) -> Option<Edit> {
        let (stretch, dossier) = (inquiry.stretch, inquiry.stretch.dossier);
        let first = stretch.chars[inquiry.cells.start];
        if self.marked.contains(&first) {
            return None;
        }
        let sides = inquiry.sides();
        let sights = Vec::from_iter(sides.iter().map(|&side| stretch.sight(side)));
        let crossing = self.watched_since.and_then(|since| inquiry.crossing(&sights, since));
        let me = self.prev.map(|prev| dossier.graph.author(prev));
        if crossing.is_some_and(|it| it.is_mutual || me.is_some_and(|me| it.typists.contains(&me)))
            || reads_as_someone_left_it(dossier, root, positions, reader) == Some(true)
        {
            return None;
        }
        self.marked.insert(first);
        Some(Edit::Mark { at: inquiry.landmark(&sights), sides })
    }

    /// The records that make the author's log say that they see these contributions as they are.
    pub(super) fn records(
        &mut self,
        dossier: &Dossier,
        contributions: Vec<(BranchId, Contribution)>,
    ) -> Vec<Edit> {
        let graph = &dossier.graph;
        let mut needed = Vec::with_capacity(contributions.len());
        let mut due = BTreeSet::new();
        for (branch, Contribution { last_counted, first_excluded }) in contributions {
            let colleague = graph.branch(branch).author;
            let end = last_counted.map_or(0, |(seq, _)| seq + 1).min(self.version.end(branch));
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

    /// Whether the author has been shown the edit at a seq of a branch.
    fn has_shown(&self, dossier: &Dossier, branch: BranchId, seq: u32) -> bool {
        seq < self.version.end(branch)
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

    /// The edit to name for the seqs of a branch up to `end`.
    fn look_ahead(&self, dossier: &Dossier, branch: BranchId, end: u32) -> Op {
        let near = dossier.collision_index.log_sizes.end_within(branch, end, LOOKAHEAD_BYTES);
        let later = end..near.min(self.version.end(branch)).max(end);
        let counted = dossier.verdicts.windows[branch.index()].within(later).next();
        let end = counted.filter(|it| it.start == end).map_or(end, |it| it.end);
        dossier.graph.branch(branch).op_at(end - 1)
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
