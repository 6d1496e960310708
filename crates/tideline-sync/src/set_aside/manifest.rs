//! What is known of the work that is set aside without reading it: whose it is, how much there is,
//! and on what grounds it does not count.

use std::collections::BTreeSet;

use std::collections::BTreeMap;

use tideline_core::{
    Batch, Dossier, Key, Log, Malformed, Op, OpId, View,
    codec::{Put, Reader},
    graph::{Graph, Name},
    rule::{Ledger, Roster},
};

use super::Arrivals;

/// A small description of the work that is set aside, which the host keeps beside that work.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Manifest {
    pub(super) parts: Vec<Part>,
    /// The grants to its authors that had passed, each with whether it stood, in order.
    grants: Vec<(OpId, bool)>,
    /// The revocations of its authors that stood, each with the grant that gave it its authority.
    revocations: Vec<(OpId, Option<OpId>)>,
    arrivals: Arrivals,
    /// The sponsors who have offered more than their allowance, though what was taken may fit it.
    pub(super) overdrawn: Vec<Key>,
}

/// The end of one branch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Part {
    pub tip: Name,
    pub author: Key,
    /// Who answers for the author: see [`Account`](crate::admission::Account).
    pub sponsor: Key,
    pub operations: u32,
    /// Their size, or 0 in the manifest of an older build.
    pub bytes: u64,
}

impl Manifest {
    /// The manifest of `parts`, none of which counts in `dossier` or would if it were there.
    pub(super) fn new(parts: Vec<Part>, arrivals: Arrivals, dossier: &Dossier) -> Self {
        let (ledger, roster) = (dossier.graph().ledger(), dossier.roster());
        let revocations = authors(&parts).flat_map(|author| ledger.revocations_of(author));
        let ground = |&entry| (ledger.id(entry), roster.appointment(entry).map(|it| ledger.id(it)));
        let revocations = revocations.filter(|&&entry| roster.stands(entry)).map(ground).collect();
        Self {
            grants: passed_grants(&parts, ledger, roster),
            revocations,
            parts,
            arrivals,
            overdrawn: Vec::new(),
        }
    }

    /// Where this work, and all that was set aside before, came in the order of arrival.
    pub fn arrivals(&self) -> &Arrivals {
        &self.arrivals
    }

    /// Whether it says that of all this work, as a manifest of format 6 or earlier does not.
    pub fn has_places(&self) -> bool {
        self.arrivals.count() >= self.all_operations()
    }

    /// Whether it is certain that none of the work would count or pass in `dossier`.
    ///
    /// An operation's verdict depends only on its author's seats and on the revocations that close
    /// them. So it is enough that no seat has gained, and that no revocation has fallen or been
    /// given another authority, except the quorum's, which keeps less and outranks all.
    pub(super) fn is_still_excluded(&self, dossier: &Dossier) -> bool {
        self.is_excluded_by(dossier.graph().ledger(), dossier.roster())
    }

    /// Whether it is certain that none of the work would count or pass in a version.
    pub fn is_excluded_in(&self, version: &View) -> bool {
        self.is_excluded_by(version.ledger(), version.roster())
    }

    fn is_excluded_by(&self, ledger: &Ledger, roster: &Roster) -> bool {
        let holds = |&(revocation, appointment): &(OpId, Option<OpId>)| {
            ledger.find(revocation).is_some_and(|entry| {
                let now = roster.appointment(entry).map(|grant| ledger.id(grant));
                roster.stands(entry) && (now.is_none() || now == appointment)
            })
        };
        let is_no_gain = |&(grant, stands): &(OpId, bool)| {
            [stands, true].iter().any(|&stood| self.grants.binary_search(&(grant, stood)).is_ok())
        };
        self.revocations.iter().all(holds)
            && passed_grants(&self.parts, ledger, roster).iter().all(is_no_gain)
    }

    /// The parts that `graph` does not hold.
    pub(super) fn absent(&self, graph: &Graph) -> impl Iterator<Item = &Part> {
        self.parts.iter().filter(|part| graph.locate(&part.tip).is_none())
    }

    /// How many operations those have.
    pub fn absent_operations(&self, graph: &Graph) -> usize {
        self.absent(graph).map(|part| part.operations as usize).sum()
    }

    /// How many operations are set aside, whether or not they are loaded too.
    pub fn all_operations(&self) -> usize {
        self.parts.iter().map(|part| part.operations as usize).sum()
    }

    /// The last operation of `graph` that is not among this work.
    pub fn last_kept(&self, graph: &Graph) -> Option<Op> {
        let last = Op(graph.end().0.checked_sub(1)?);
        let tips = self.parts.iter().filter_map(|it| Some((graph.locate(&it.tip)?, it.operations)));
        let tips = BTreeMap::from_iter(tips);
        if !tips.contains_key(&last) {
            return Some(last);
        }
        let ends = graph.branches().filter_map(|(id, branch)| {
            let end = branch.seqs.end.checked_sub(*tips.get(&branch.tip()).unwrap_or(&0))?;
            let seq = (branch.seqs.start..end).next_back()?;
            graph.pieces_on(id, seq..end).next().map(|piece| piece.last())
        });
        ends.max()
    }

    /// Whether an operation is not in `graph`, and may be among this work.
    pub fn may_hold(&self, graph: &Graph, name: &Name) -> bool {
        graph.locate(name).is_none() && self.absent(graph).any(|it| it.is_in_log_of(name))
    }

    /// Whether this work goes as far along an operation's log as that operation. If its author
    /// `may_have_forked`, the work must end in that very one.
    pub fn reaches(&self, name: &Name, may_have_forked: impl Fn(Key) -> bool) -> bool {
        let passes = |it: &Part| it.is_in_log_of(name) && it.tip.seq >= name.seq;
        self.parts
            .iter()
            .any(|it| name.stands_for(&it.tip) || passes(it) && !may_have_forked(it.author))
    }

    /// Forgets what `graph` lacks though all the packs have been added to it, since that is lost.
    pub fn forget_absent(&mut self, graph: &Graph) {
        self.parts.retain(|part| graph.locate(&part.tip).is_some());
        self.arrivals.forget_absent(graph);
    }

    /// Whether it lists anything in this log of `sponsor` or their puppets.
    pub(crate) fn has_work_of(&self, sponsor: Key, log: Log) -> bool {
        self.parts.iter().any(|part| (part.sponsor, part.tip.log) == (sponsor, log))
    }

    /// The size of the work of `sponsor` and their puppets that `graph` does not hold.
    pub(crate) fn absent_bytes_of(&self, sponsor: Key, graph: &Graph) -> u64 {
        self.absent(graph).filter(|part| part.sponsor == sponsor).map(|part| part.bytes).sum()
    }

    /// Whether a batch goes no further along any log than this work does, and so may only repeat it.
    pub(crate) fn reaches_as_far_as(&self, batch: &Batch) -> bool {
        let (graph, mut furthest) = (batch.graph(), BTreeMap::new());
        for Part { author, tip, .. } in &self.parts {
            let seq = furthest.entry((*author, tip.log)).or_insert(tip.seq);
            *seq = tip.seq.max(*seq);
        }
        graph.pieces(batch.added()).all(|piece| {
            let branch = graph.branch(piece.branch());
            furthest.get(&(branch.author, branch.log)) >= Some(&(piece.seqs().end - 1))
        })
    }

    /// The last operation of each part.
    pub(crate) fn tips(&self) -> BTreeSet<Name> {
        self.parts.iter().map(|part| part.tip).collect()
    }

    /// Its bytes.
    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::new();
        out.put_list(&self.parts, |part, out| {
            part.tip.encode(out);
            out.put(&part.author.0);
            out.put_option(Some(part.sponsor).filter(|&it| it != part.author), |it, out| {
                out.put(&it.0)
            });
            out.put_number(part.operations);
        });
        out.put_list(&self.grants, |(grant, stands), out| {
            out.put(&grant.0);
            out.put_byte((*stands).into());
        });
        out.put_list(&self.revocations, |(revocation, appointment), out| {
            out.put(&revocation.0);
            out.put_option(*appointment, |grant, out| out.put(&grant.0));
        });
        self.parts.iter().for_each(|part| out.put(&part.bytes.to_le_bytes()));
        self.arrivals.encode(&mut out);
        out.put_list(&self.overdrawn, |sponsor, out| out.put(&sponsor.0));
        out
    }

    /// Reads what [`Manifest::encode`] wrote.
    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        const WHAT: &str = "a manifest";
        let part = |from: &mut Reader| -> Result<_, Malformed> {
            let (tip, author) = (Name::decode(from)?, Key::decode(from)?);
            let sponsor = from.option(Key::decode)?.unwrap_or(author);
            Ok(Part { tip, author, sponsor, operations: from.number()?, bytes: 0 })
        };
        let grant =
            |from: &mut Reader| -> Result<_, Malformed> { Ok((OpId::decode(from)?, from.flag()?)) };
        let revocation = |from: &mut Reader| -> Result<_, Malformed> {
            Ok((OpId::decode(from)?, from.option(OpId::decode)?))
        };
        let from = &mut Reader::new(bytes);
        let mut manifest = Self {
            parts: from.list(usize::MAX, WHAT, part)?,
            grants: from.list(usize::MAX, WHAT, grant)?,
            revocations: from.list(usize::MAX, WHAT, revocation)?,
            arrivals: Arrivals::default(),
            overdrawn: Vec::new(),
        };
        for part in &mut manifest.parts {
            part.bytes = from.array().map_or(0, u64::from_le_bytes);
        }
        if !from.rest().is_empty() {
            manifest.arrivals = Arrivals::decode(from)?;
            manifest.overdrawn = from.list(usize::MAX, WHAT, Key::decode)?;
        }
        Ok(manifest)
    }
}

fn authors(parts: &[Part]) -> impl Iterator<Item = Key> {
    BTreeSet::from_iter(parts.iter().map(|part| part.author)).into_iter()
}

/// The grants to the authors of `parts` that have passed, each with whether it stands, in order.
fn passed_grants(parts: &[Part], ledger: &Ledger, roster: &Roster) -> Vec<(OpId, bool)> {
    let grants = authors(parts).flat_map(|author| ledger.seats_of(author)).map(|seat| seat.grant);
    let passed = grants.filter(|&grant| roster.passed(grant));
    let mut passed = Vec::from_iter(passed.map(|grant| (ledger.id(grant), roster.stands(grant))));
    passed.sort_unstable();
    passed
}
