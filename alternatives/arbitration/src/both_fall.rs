//! Both fall: there is no rank. A revocation excludes whatever it does not keep, revocations too,
//! except that revocations which would exclude each other in a ring all stand.

use std::collections::{BTreeMap, BTreeSet};

use tideline_model::{
    graph::{CREATE, Graph, Index, Seat},
    rule::highest_roles,
    scenario::Outcome,
};

/// The outcome has no `removed`, as this rule has no notion of a final removal.
pub(crate) fn judge(graph: &Graph) -> Outcome {
    let mut court = Court { graph, seats: graph.seats(), verdicts: [(CREATE, true)].into() };
    while court.open_cases().next().is_some() {
        if !court.settle_clear_cases() {
            court.break_ring();
        }
    }
    let fallen = court.verdicts.iter().filter(|&(_, &stands)| !stands);
    let is_open = |seat: &Seat| {
        court.verdicts[&seat.grant]
            && !graph.all().any(|x| graph.closes(x, *seat) && court.verdicts[&x])
    };
    Outcome {
        excluded: fallen.map(|(&x, _)| graph.operation(x).id.clone()).collect(),
        members: highest_roles(court.seats.iter().copied().filter(is_open)),
        ..Outcome::default()
    }
}

struct Court<'a> {
    graph: &'a Graph<'a>,
    seats: Vec<Seat<'a>>,
    verdicts: BTreeMap<Index, bool>,
}

impl<'a> Court<'a> {
    fn open_cases(&self) -> impl Iterator<Item = Index> {
        self.graph.all().filter(|&x| self.verdict(x).is_none())
    }

    fn verdict(&self, x: Index) -> Option<bool> {
        self.verdicts.get(&x).copied()
    }

    /// The revocations that would stop a seat from covering `x`, and have not fallen.
    fn threats(&self, seat: Seat, x: Index) -> impl Iterator<Item = Index> {
        self.graph.all().filter(move |&revocation| {
            revocation != x
                && self.graph.closes(revocation, seat)
                && !self.graph.keep_reaches(revocation, x)
                && self.verdict(revocation) != Some(false)
        })
    }

    /// The seats that may yet turn out to cover `x`.
    fn hopes(&self, x: Index) -> impl Iterator<Item = Seat<'a>> {
        let least = self.graph.operation(x).act.least_role();
        self.seats.iter().copied().filter(move |&seat| {
            seat.role >= least
                && self.graph.held(x, seat)
                && self.verdict(seat.grant) != Some(false)
                && self.threats(seat, x).all(|threat| self.verdict(threat).is_none())
        })
    }

    /// Decides whatever waits on nothing undecided, and says whether there was any.
    fn settle_clear_cases(&mut self) -> bool {
        let decided = self.verdicts.len();
        for x in self.open_cases().collect::<Vec<_>>() {
            let is_sure = |seat: Seat| {
                self.verdict(seat.grant) == Some(true) && self.threats(seat, x).next().is_none()
            };
            if self.hopes(x).any(is_sure) {
                self.verdicts.insert(x, true);
            } else if self.hopes(x).next().is_none() {
                self.verdicts.insert(x, false);
            }
        }
        self.verdicts.len() > decided
    }

    /// Decides the revocations of a ring that waits on nothing outside itself. They stand, unless
    /// their authors had seen their own removal: that is no duel.
    fn break_ring(&mut self) {
        let awaited = self.open_cases().map(|x| self.awaited(x));
        let ring = awaited.min_by_key(BTreeSet::len).unwrap_or_default();
        let revocations: Vec<_> =
            ring.into_iter().filter(|&x| self.graph.is_revocation(x)).collect();
        let knew = |&x: &Index| {
            self.hopes(x).all(|seat| self.threats(seat, x).any(|r| self.graph.past(x).contains(&r)))
        };
        let (latecomers, duellists): (Vec<_>, Vec<_>) = revocations.into_iter().partition(knew);
        if latecomers.is_empty() {
            self.verdicts.extend(duellists.into_iter().map(|x| (x, true)));
        } else {
            self.verdicts.extend(latecomers.into_iter().map(|x| (x, false)));
        }
    }

    /// `x`, and every undecided operation on which its verdict waits, however indirectly.
    fn awaited(&self, x: Index) -> BTreeSet<Index> {
        let mut awaited = BTreeSet::new();
        let mut pending = vec![x];
        while let Some(next) = pending.pop() {
            if self.verdict(next).is_none() && awaited.insert(next) {
                for seat in self.hopes(next) {
                    pending.push(seat.grant);
                    pending.extend(self.threats(seat, next));
                }
            }
        }
        awaited
    }
}
