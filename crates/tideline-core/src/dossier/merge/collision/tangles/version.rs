//! Some strands as each person had them who changed them.
//!
//! 1. A [`Version`] is an edit with all that its author had seen, and all that those edits had seen in turn.
//! 2. It is *clean* unless it has the dropping of a line together with a change that crossed it, or was typed on
//!    top of an open mark. The *sides* are the latest clean versions.

use std::{
    cell::RefCell,
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    rc::Rc,
};

use super::strand::{Kind, Row, Strand};
use crate::{
    Dossier, Edit, Op,
    graph::{BranchId, Effect},
    limits,
};

/// Some seqs on each branch, in order and apart.
pub(super) type Seqs = BTreeMap<BranchId, Vec<Range<u32>>>;

/// The end of what one edit had seen of each branch.
type Horizons = Rc<[(BranchId, u32)]>;

#[derive(Clone)]
pub(super) struct Version {
    pub edit: Op,
    /// For each branch that changed the strands, the end of the counted edits that it has.
    pub(super) ends: BTreeMap<BranchId, u32>,
    /// The later edits that it has been [filled out](super::filling) with.
    pub(super) filling: Seqs,
}

/// Some strands that are judged together.
pub(super) struct Knot<'a> {
    pub(super) dossier: &'a Dossier,
    pub(super) strands: &'a [Rc<Strand>],
    /// The counted changes, claims and choices.
    events: Seqs,
    /// The first excluded change on each branch.
    excluded: BTreeMap<BranchId, u32>,

    pub open_marks: BTreeSet<Op>,
    /// The pairs of edits that no clean version has both of, unless it has a choice which saw them.
    clashes: BTreeSet<[Op; 2]>,
    /// Its choices, and the marks that choices have settled.
    pub(super) settled: BTreeSet<Op>,
    /// Each choice that is in it or settled one of its marks, with the sides of those marks.
    choices: BTreeMap<Op, BTreeSet<Op>>,
    versions: RefCell<BTreeMap<Op, Rc<Version>>>,
    /// What each edit's own records say of each branch.
    horizons: RefCell<BTreeMap<Op, Horizons>>,
}

impl Dossier {
    fn horizon(&self, edit: Op, branch: BranchId) -> u32 {
        self.collision_index.sightings.horizon(&self.graph, edit, branch)
    }
}

impl Version {
    /// The end of what it has of a branch. Excluded edits are in it only if its own author had seen them.
    pub(super) fn end(&self, dossier: &Dossier, branch: BranchId, counts: bool) -> u32 {
        let known = self.ends.get(&branch).copied().filter(|_| counts);
        known.unwrap_or_else(|| dossier.horizon(self.edit, branch))
    }

    pub fn has(&self, dossier: &Dossier, edit: Op) -> bool {
        let (branch, seq) = dossier.graph.position(edit);
        seq < self.end(dossier, branch, true)
            || self.filling.get(&branch).is_some_and(|it| has_any(it, seq..seq + 1))
    }

    /// For each character of a strand, whether it shows.
    pub fn shows(&self, dossier: &Dossier, strand: &Strand) -> Vec<bool> {
        strand.shows(|Row { branch, change, .. }| {
            let (seqs, end) = (change.seqs(), self.end(dossier, *branch, change.counts));
            let filling =
                self.filling.get(branch).filter(|_| change.counts).map_or(&[][..], |it| it);
            let later = &filling[filling.partition_point(|it| it.end <= seqs.start)..];
            std::iter::once(0..end)
                .chain(later.iter().take_while(move |it| it.start < seqs.end).cloned())
        })
    }
}

impl<'a> Knot<'a> {
    pub fn of(dossier: &'a Dossier, strands: &'a [Rc<Strand>]) -> Self {
        let graph = &dossier.graph;
        let (mut open_marks, mut choices) = (BTreeSet::new(), BTreeSet::new());
        for strand in strands {
            let notes = strand.notes.iter().map(|it| it.1).filter(|&it| !dossier.is_doubt(it));
            let is_choice = |&it: &Op| {
                matches!(graph.piece(it).effect(), Effect::Edit(Edit::Choose { .. }))
                    || dossier.is_settled(it)
            };
            let (settled, open): (Vec<_>, Vec<_>) = notes.partition(is_choice);
            let is_forestalled = |&mark: &Op| {
                let sides = dossier.sides_of(mark).unwrap_or_default();
                settled.iter().take(limits::TANGLED_NOTES).any(|&it| {
                    dossier
                        .sides_of(it)
                        .is_some_and(|named| sides.iter().all(|it| named.contains(it)))
                        && dossier.are_concurrent([mark, it])
                })
            };
            open_marks.extend(open.iter().filter(|it| !is_forestalled(it)));
            choices.extend(settled);
        }
        let settled = std::mem::take(&mut choices);
        let mut choices = BTreeMap::<Op, BTreeSet<Op>>::new();
        for &note in &settled {
            match dossier.sides_of(note) {
                Some(sides) => dossier
                    .choices_naming(note)
                    .take(limits::TANGLED_NOTES + 1)
                    .for_each(|it| choices.entry(it).or_default().extend(sides)),
                None => _ = choices.entry(note).or_default(),
            }
        }
        // Whoever chose here after seeing a mark has answered it for these lines, though it may stand for others too.
        let is_ruling = |it: &&Op| matches!(graph.piece(**it).effect(), Effect::Edit(Edit::Choose { marks, .. }) if !marks.is_empty());
        let made = Vec::from_iter(settled.iter().filter(is_ruling).take(limits::TANGLED_NOTES));
        open_marks.retain(|&mark| !made.iter().any(|&&it| dossier.had_seen(it, mark)));
        let rows = || strands.iter().flat_map(|it| &it.rows);
        let counted = rows().filter(|it| it.change.counts).map(|it| (it.branch, it.change.seqs()));
        let chosen =
            choices.keys().map(|&it| graph.position(it)).map(|(id, seq)| (id, seq..seq + 1));
        let events = seqs_of(counted.chain(chosen));
        let mut excluded = BTreeMap::new();
        for Row { branch, change, .. } in rows().filter(|it| !it.change.counts) {
            let first = excluded.entry(*branch).or_insert(change.seq);
            *first = change.seq.min(*first);
        }
        let (clashes, versions, horizons) = Default::default();
        Self {
            dossier,
            strands,
            events,
            excluded,
            open_marks,
            clashes,
            settled,
            choices,
            versions,
            horizons,
        }
    }

    /// The sides, in order of their ids; unless there is too much to compare.
    pub fn sides(&mut self) -> Option<Vec<Rc<Version>>> {
        let graph = &self.dossier.graph;
        let paths = self.ends_of_paths()?;
        let marked = self.marked_sides();
        (marked.len().max(self.open_marks.len()).max(self.choices.len().max(self.settled.len()))
            <= limits::TANGLED_NOTES)
            .then_some(())?;
        self.clashes = self.find_clashes()?;
        let marked = marked.into_iter().map(|it| self.version(it));
        let mut sides = Vec::from_iter(marked.filter(|it| self.is_clean(it) && self.is_own(it)));
        for may_be_tainted in [true, false] {
            let is_fit =
                |it: &Version| self.is_clean(it) && (may_be_tainted || !self.is_tainted(it));
            sides.extend(paths.iter().filter_map(|&end| self.latest_on_path(end, is_fit)));
            if self.excluded.is_empty() {
                break;
            }
        }
        sides.sort_by_cached_key(|it| graph.id(it.edit));
        sides.dedup_by_key(|it| it.edit);
        let is_outdone = |side: &Version| {
            sides.iter().any(|it| {
                it.edit != side.edit
                    && self.includes(it, side)
                    && (!self.includes(side, it) || graph.id(it.edit) < graph.id(side.edit))
            })
        };
        let sides = Vec::from_iter(sides.iter().filter(|it| !is_outdone(it)).cloned());
        (sides.len() <= limits::RIVALS).then_some(sides)
    }

    /// The edits that its open marks name.
    pub fn marked_sides(&self) -> BTreeSet<Op> {
        self.open_marks
            .iter()
            .filter_map(|&it| self.dossier.sides_of(it))
            .flatten()
            .copied()
            .collect()
    }

    /// Whether a version takes in any excluded change.
    pub fn is_tainted(&self, version: &Version) -> bool {
        self.excluded.iter().any(|(&id, &seq)| seq < version.end(self.dossier, id, false))
    }

    /// What all of some versions have.
    pub fn common(&self, versions: &[Rc<Version>]) -> Option<Version> {
        let least = |&id: &BranchId| Some((id, versions.iter().map(|it| it.ends[&id]).min()?));
        Some(Version {
            edit: versions.first()?.edit,
            ends: self.events.keys().filter_map(least).collect(),
            filling: Seqs::new(),
        })
    }

    /// Whether the author of a version had changed these strands. A mark names the sides of a whole sentence.
    fn is_own(&self, version: &Version) -> bool {
        let reached = |id| self.dossier.graph.end_reached(version.edit, id);
        let firsts = self.events.iter().filter_map(|(&id, seqs)| Some((id, seqs.first()?.start)));
        firsts.chain(self.excluded.clone()).any(|(id, seq)| seq < reached(id))
    }

    /// Whether one version has all that another has, and so leaves nothing of that to offer.
    fn includes(&self, one: &Version, other: &Version) -> bool {
        let dossier = self.dossier;
        let has_counted =
            self.events.iter().all(|(id, seqs)| !has_any(seqs, one.ends[id]..other.ends[id]));
        // An excluded edit stays on offer until it has been restored or built on.
        let is_excluded =
            !dossier.verdicts.counts(&dossier.graph, other.edit) && self.is_tainted(other);
        has_counted
            && (self.is_tainted(other) || !self.is_tainted(one))
            && (!is_excluded || dossier.had_seen(one.edit, other.edit))
    }

    /// The last event on each path of each log, the latest arrival first.
    fn ends_of_paths(&self) -> Option<Vec<Op>> {
        let graph = &self.dossier.graph;
        let lasts = self
            .events
            .iter()
            .filter_map(|(&id, seqs)| Some(graph.branch(id).op_at(seqs.last()?.end - 1)));
        let mut lasts = Vec::from_iter(lasts);
        lasts.sort_unstable_by_key(|&it| Reverse(it));
        let mut ends = Vec::<Op>::new();
        for last in lasts {
            if !ends.iter().any(|&it| graph.reaches(it, last)) {
                (ends.len() < limits::SIDES).then_some(())?;
                ends.push(last);
            }
        }
        Some(ends)
    }

    /// The version of the latest event on a path that is fit. An unfit one seldom leads to one that is, so this bisects.
    fn latest_on_path(&self, end: Op, is_fit: impl Fn(&Version) -> bool) -> Option<Rc<Version>> {
        let graph = &self.dossier.graph;
        if is_fit(&self.version(end)) {
            return Some(self.version(end));
        }
        let on_path = self.events.iter().flat_map(|(&id, seqs)| {
            let reached = graph.end_reached(end, id);
            seqs.iter()
                .cloned()
                .flatten()
                .take_while(move |&it| it < reached)
                .map(move |it| (it, id))
        });
        let mut on_path = Vec::from_iter(on_path);
        on_path.sort_unstable();
        let version = |&(seq, id): &(u32, BranchId)| self.version(graph.branch(id).op_at(seq));
        let fit = on_path.partition_point(|it| is_fit(&version(it)));
        Some(version(&on_path[fit.checked_sub(1)?])).filter(|it| is_fit(it))
    }

    pub fn version(&self, edit: Op) -> Rc<Version> {
        if let Some(known) = self.versions.borrow().get(&edit) {
            return known.clone();
        }
        let graph = &self.dossier.graph;
        let mut ends = BTreeMap::from_iter(self.events.keys().map(|&it| (it, 0)));
        let (mut waiting, mut followed) = (vec![edit], BTreeSet::from([edit]));
        while !waiting.is_empty() {
            for op in waiting.drain(..) {
                for &(id, horizon) in self.horizons_of(op).iter() {
                    ends.entry(id).and_modify(|it| *it = horizon.max(*it));
                }
            }
            // Whoever settled a mark was shown its sides.
            for (&choice, sides) in &self.choices {
                let (id, seq) = graph.position(choice);
                let sides = sides.iter().filter(|_| seq < ends[&id]);
                let counted = sides.filter(|&&it| self.dossier.verdicts.counts(graph, it));
                waiting.extend(counted.filter(|&&it| followed.insert(it)));
            }
            for (&id, seqs) in &self.events {
                let seen = seqs[..seqs.partition_point(|it| it.start < ends[&id])].last();
                let last = seen.map(|it| graph.branch(id).op_at(it.end.min(ends[&id]) - 1));
                waiting.extend(last.filter(|&it| followed.insert(it)));
            }
        }
        let version = Rc::new(Version { edit, ends, filling: Seqs::new() });
        self.versions.borrow_mut().insert(edit, version.clone());
        version
    }

    fn horizons_of(&self, edit: Op) -> Horizons {
        let read = || self.events.keys().map(|&id| (id, self.dossier.horizon(edit, id))).collect();
        self.horizons.borrow_mut().entry(edit).or_insert_with(read).clone()
    }

    /// Each dropping, with the first edit on each branch that crossed it.
    fn find_clashes(&self) -> Option<BTreeSet<[Op; 2]>> {
        let (dossier, graph) = (self.dossier, &self.dossier.graph);
        let (mut clashes, mut count) = (BTreeSet::new(), 0);
        for strand in self.strands {
            let counted =
                || strand.rows.iter().filter(|it| it.change.counts && it.kind != Kind::Claim);
            let droppings = strand.droppings();
            count += droppings.len();
            (count <= limits::TANGLED_NOTES).then_some(())?;
            let changes = seqs_of(counted().map(|it| (it.branch, it.change.seqs())));
            for dropping in droppings {
                let version = self.version(dropping);
                for (&id, seqs) in &changes {
                    let unseen = seqs.get(seqs.partition_point(|it| it.end <= version.ends[&id]));
                    let first =
                        unseen.map(|it| graph.branch(id).op_at(it.start.max(version.ends[&id])));
                    let crossing = first.filter(|&it| !self.version(it).has(dossier, dropping));
                    clashes.extend(crossing.map(|it| [dropping, it]));
                }
            }
        }
        Some(clashes)
    }

    fn is_clean(&self, version: &Version) -> bool {
        let dossier = self.dossier;
        let is_on_top = |&mark: &Op| {
            let sides = dossier.sides_of(mark).unwrap_or_default();
            !sides.contains(&version.edit)
                && (version.has(dossier, mark)
                    || sides.len() > 1 && sides.iter().all(|&it| version.has(dossier, it)))
        };
        let is_open = |both: &[Op; 2]| {
            let has_both = |version: &Version| both.iter().all(|&it| version.has(dossier, it));
            has_both(version)
                && !self
                    .choices
                    .keys()
                    .any(|&it| version.has(dossier, it) && has_both(&self.version(it)))
        };
        !self.open_marks.iter().any(is_on_top) && !self.clashes.iter().any(is_open)
    }
}

pub(super) fn seqs_of(all: impl Iterator<Item = (BranchId, Range<u32>)>) -> Seqs {
    let mut found = Seqs::new();
    all.for_each(|(id, seqs)| found.entry(id).or_default().push(seqs));
    found.into_iter().map(|(id, seqs)| (id, crate::ranges::union(seqs.into_iter()))).collect()
}

/// Whether any of some seqs, which are in order, is in a range.
pub(super) fn has_any(seqs: &[Range<u32>], within: Range<u32>) -> bool {
    let next = seqs.get(seqs.partition_point(|it| it.end <= within.start));
    !within.is_empty() && next.is_some_and(|it| it.start < within.end)
}
