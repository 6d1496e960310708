//! Filling out a side with every other change that touches none of its own, so that to choose it undoes only what is
//! in dispute.
//!
//! A change is taken whole or not at all: a deletion with what was typed in its place, and a cut with its paste. A
//! record names no more of a colleague's log than it must, so a side may itself have half of one, and is given the rest.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use super::{
    super::change::{Change, overlap},
    strand::{Kind, Row, Strand},
    ties::Tie,
    version::{Knot, Seqs, Version, has_any, seqs_of},
};
use crate::{Op, graph::BranchId, limits};

/// The index of a strand, and that of a zone in it.
type Zone = (usize, usize);

/// An edit, or a row of keystrokes.
#[derive(Default)]
struct Step {
    seqs: Range<u32>,
    zones: BTreeSet<Zone>,
}

/// All that the sides of a knot may be filled out with.
pub(super) struct Filling<'a> {
    knot: &'a Knot<'a>,
    /// The edits that bear on each zone of each strand: those that count, and the others.
    zones: Vec<[Vec<Seqs>; 2]>,
    logs: BTreeMap<BranchId, Vec<Step>>,
    /// The edits of which a version must have both or neither.
    pairs: BTreeSet<[Op; 2]>,
    /// Those of them that are a deletion and then what was written for it, there or elsewhere.
    replacements: BTreeSet<[Op; 2]>,
}

impl<'a> Filling<'a> {
    pub fn of(knot: &'a Knot<'a>, ties: &[Tie]) -> Self {
        let graph = &knot.dossier.graph;
        let mut steps = BTreeMap::<BranchId, BTreeMap<u32, Step>>::new();
        let (mut deletions, mut insertions) = (BTreeSet::new(), Vec::new());
        for (index, strand) in knot.strands.iter().enumerate() {
            for (zone, row, change) in strand.rows_by_zone().filter(|it| it.1.change.counts) {
                let step = steps.entry(row.branch).or_default().entry(change.seq).or_default();
                step.seqs = change.seq..step.seqs.end.max(change.seqs().end);
                step.zones.insert((index, zone));
                match row.kind {
                    Kind::Deletion => _ = deletions.insert((change.last().1, index, zone)),
                    Kind::Insertion => insertions.push((change.op, index, zone)),
                    Kind::Dropping | Kind::Claim => {}
                }
            }
        }
        let in_place = insertions.into_iter().filter_map(|(op, index, zone)| {
            graph.prev(op).filter(|&it| deletions.contains(&(it, index, zone))).map(|it| [it, op])
        });
        let moves = ties.iter().filter(|it| it.note.is_some()).map(|it| it.edits);
        let moves = moves.filter(|&[cut, paste]| graph.reaches(paste, cut));
        let replacements = BTreeSet::from_iter(in_place.chain(moves));
        let zones = knot.strands.iter().map(|it| [true, false].map(|counts| it.by_zone(counts)));
        Self {
            knot,
            zones: zones.collect(),
            logs: steps.into_iter().map(|(id, it)| (id, it.into_values().collect())).collect(),
            pairs: ties.iter().map(|it| it.edits).chain(replacements.iter().copied()).collect(),
            replacements,
        }
    }

    /// A side with the rest of each change that it has the start of; unless it lacks nothing.
    pub fn completed(&self, side: &Version) -> Option<Version> {
        let (dossier, mut whole) = (self.knot.dossier, side.clone());
        for _ in 0..limits::MOVES_FOLLOWED {
            let is_half = |it: &&[Op; 2]| whole.has(dossier, it[0]) && !whole.has(dossier, it[1]);
            let rest = Vec::from_iter(self.replacements.iter().filter(is_half).map(|it| it[1]));
            let before = whole.ends.clone();
            for (&id, end) in &mut whole.ends {
                *end =
                    rest.iter().map(|&it| dossier.graph.end_reached(it, id)).fold(*end, u32::max);
            }
            if whole.ends == before {
                break;
            }
        }
        (whole.ends != side.ends).then_some(whole)
    }

    pub fn filled(&self, side: &Version) -> Version {
        let (dossier, graph) = (self.knot.dossier, &self.knot.dossier.graph);
        let mut bars = BTreeSet::new();
        for _ in 0..limits::MOVES_FOLLOWED {
            let (version, known) = (self.filled_up_to(side, &bars), bars.len());
            let halves = self.pairs.iter().flat_map(|&[one, other]| [[one, other], [other, one]]);
            let halves = halves.filter(|&[one, other]| {
                version.has(dossier, one) && !side.has(dossier, one) && !version.has(dossier, other)
            });
            bars.extend(halves.map(|it| graph.position(it[0])));
            if bars.len() == known {
                return version;
            }
        }
        side.clone()
    }

    /// A side with each edit that was made on just what it has in those sentences, but for the edits at some `bars`.
    fn filled_up_to(&self, side: &Version, bars: &BTreeSet<(BranchId, u32)>) -> Version {
        let (dossier, graph) = (self.knot.dossier, &self.knot.dossier.graph);
        let is_later =
            |&&it: &&Op| !side.has(dossier, it) && self.knot.version(it).has(dossier, side.edit);
        let later_choices = Vec::from_iter(self.knot.settled.iter().filter(is_later).copied());
        let mut logs = Vec::from_iter(self.logs.iter().filter_map(|(&id, steps)| {
            let later = &steps[steps.partition_point(|it| it.seqs.end <= side.ends[&id])..];
            let first = later.first()?.seqs.start.max(side.ends[&id]);
            Some((graph.id(graph.branch(id).op_at(first)), id, Vec::from_iter(later)))
        }));
        logs.sort_unstable_by_key(|it| it.0);
        let (mut taken, mut ends) = (Vec::new(), BTreeMap::<(Zone, BranchId), u32>::new());
        for _ in 0..limits::SIDES {
            let known = taken.len();
            for &mut (_, own, ref mut steps) in &mut logs {
                steps.retain(|Step { seqs, zones }| {
                    let start = seqs.start.max(side.ends[&own]);
                    let bar = bars.range((own, start)..(own, seqs.end)).next();
                    let seqs = start..bar.map_or(seqs.end, |it| it.1);
                    let end = |zone, id| ends.get(&(zone, id)).copied().unwrap_or(side.ends[&id]);
                    let follows = |&zone: &Zone| {
                        let earlier = self.zones[zone.0][0][zone.1].get(&own);
                        earlier.is_none_or(|it| !has_any(it, end(zone, own)..start))
                    };
                    if seqs.is_empty() || !zones.iter().all(follows) {
                        return !seqs.is_empty();
                    }
                    let theirs = self.knot.version(graph.branch(own).op_at(start));
                    let fits = |&zone: &Zone| {
                        let [counted, excluded] =
                            self.zones[zone.0].each_ref().map(|it| &it[zone.1]);
                        let agree = |seqs: &[Range<u32>], [one, other]: [u32; 2]| {
                            !has_any(seqs, one.min(other)..one.max(other))
                        };
                        counted.iter().filter(|it| *it.0 != own).all(|(&id, seqs)| {
                            agree(seqs, [end(zone, id), theirs.end(dossier, id, true)])
                        }) && excluded.iter().all(|(&id, seqs)| {
                            agree(seqs, [side, &theirs].map(|it| it.end(dossier, id, false)))
                        })
                    };
                    // A choice that was made between the sides is all one change, though it may have been undone.
                    let is_marked = |&(index, zone): &Zone| {
                        let Strand { notes, zones, .. } = &*self.knot.strands[index];
                        let mut marks = notes.iter().filter(|it| zones[zone].contains(&it.0));
                        marks.any(|it| {
                            self.knot.open_marks.contains(&it.1) && theirs.has(dossier, it.1)
                        })
                    };
                    if !zones.iter().all(fits)
                        || zones.iter().any(is_marked)
                        || later_choices.iter().any(|&it| theirs.has(dossier, it))
                    {
                        return true;
                    }
                    ends.extend(zones.iter().map(|&zone| ((zone, own), seqs.end)));
                    taken.push((own, seqs));
                    false
                });
            }
            if taken.len() == known {
                break;
            }
        }
        Version { filling: seqs_of(taken.into_iter()), ..side.clone() }
    }
}

impl Strand {
    fn zones_at(&self, cells: &Range<usize>) -> Range<usize> {
        let first = self.zones.partition_point(|it| it.end <= cells.start);
        first..first + self.zones[first..].iter().take_while(|it| overlap(it, cells)).count()
    }

    /// The part of each row that bears on each zone, after the index of that.
    fn rows_by_zone(&self) -> impl Iterator<Item = (usize, &Row, Change)> {
        self.rows.iter().flat_map(move |row| {
            self.zones_at(&self.reach(row)).map(move |zone| {
                (zone, row, row.change.at(&self.zones[zone]).unwrap_or_else(|| row.change.clone()))
            })
        })
    }

    /// The edits that bear on each zone: those that count, or else the others.
    fn by_zone(&self, counts: bool) -> Vec<Seqs> {
        let mut zones = vec![Vec::new(); self.zones.len()];
        for (zone, row, change) in self.rows_by_zone().filter(|it| it.1.change.counts == counts) {
            zones[zone].push((row.branch, change.seqs()));
        }
        zones.into_iter().map(|it| seqs_of(it.into_iter())).collect()
    }
}
