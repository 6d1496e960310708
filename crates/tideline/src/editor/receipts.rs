//! Who is known to hold an edit. This decides nothing, and errs toward saying too few.
//!
//! Someone holds an edit if their peer said so, directly or at a hub, or if they signed something that has it in its past.
//! The second is worked out for each admin, since it is their having seen it that an ordinary removal
//! keeps, and for the other members only together. An admin's own edits reach only the text that they touch, so most receipts are of the first
//! kind, and the peer seeks out the admins after its user has typed.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use serde::Serialize;
use tideline_core::{
    Dossier, Key, Log, Op, Role,
    codec::{Put, Reader},
    graph::{BranchId, Cut, Graph, Name},
};
use tideline_node::Spread;
use tideline_store::{Records, record};
use utoipa::ToSchema;

const SAVE_PAUSE: Duration = Duration::from_secs(1);
/// A first walk can be of the whole history, and the marks wait for it. The rest can come later.
const WALK_TIME: Duration = Duration::from_millis(5);

/// How far an edit has spread.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, ToSchema)]
pub struct Reach {
    /// How many other members are known to hold it.
    holders: usize,
    /// How many admins are not. It is provisional until there are none.
    awaited: usize,
    /// Whether it is at a hub for every other member to collect. That is not yet delivery.
    left_at_hub: bool,
    /// Whether it was at a hub for some member when that was last visited.
    sent_to_hub: bool,
}

pub(super) struct Receipts {
    me: Key,
    said: BTreeMap<Key, Cut>,
    built_on: BTreeMap<Key, Cut>,
    /// All that any other member has built on.
    built_on_by_any: Cut,
    /// What has been left at any hub for everyone, and what has been sent to one for anyone.
    left: Cut,
    sent: Cut,
    records: Records,
    /// It is read at the first update.
    record: Option<Vec<u8>>,
    /// Since when the record has differed from the one on disk.
    unsaved_since: Option<Instant>,
}

impl Receipts {
    pub fn new(me: Key, records: Records) -> Self {
        let (said, built_on) = Default::default();
        Self {
            me,
            said,
            built_on,
            built_on_by_any: Cut::default(),
            left: Cut::default(),
            sent: Cut::default(),
            records,
            record: None,
            unsaved_since: None,
        }
    }

    fn load(&mut self, graph: &Graph) {
        let bytes = self
            .record
            .insert(self.records.get(record::RECEIPTS).ok().flatten().unwrap_or_default());
        let from = &mut Reader::new(bytes);
        while let (Ok(key), Ok(name)) = (Key::decode(from), Name::decode(from)) {
            if let Some(op) = graph.locate(&name) {
                self.said.entry(key).or_default().insert(graph, op);
            }
        }
    }

    pub fn update(
        &mut self,
        dossier: &Dossier,
        holdings: &[(Key, Cut)],
        at_hubs: &[Cut],
        spread: &Spread,
    ) {
        self.left = Cut::default();
        at_hubs.iter().for_each(|left| self.left.merge(left));
        if self.record.is_none() {
            self.load(dossier.graph());
        }
        for (key, held) in holdings {
            self.said.entry(*key).or_default().merge(held);
        }
        let started = Instant::now();
        let graph = dossier.graph();
        for &(key, op) in &spread.reported {
            self.said.entry(key).or_default().insert(graph, op);
        }
        self.sent = graph.cut_of(spread.sent.iter().copied());
        let members = dossier.roster().members();
        for (admin, _) in members.filter(|&(key, role)| role == Role::Admin && key != self.me) {
            let logs = [Log::Edits, Log::Permissions].map(|log| graph.branches_of(admin, log));
            let tips = logs.into_iter().flatten().map(|&branch| graph.branch(branch).tip());
            graph.add_history(self.built_on.entry(admin).or_default(), tips);
            if started.elapsed() > WALK_TIME {
                break;
            }
        }
        if started.elapsed() <= WALK_TIME {
            self.built_on.values().for_each(|it| self.built_on_by_any.merge(it));
            let others = dossier.roster().members().filter(|&(key, _)| key != self.me);
            let branches = others.flat_map(|(key, _)| graph.branches_of(key, Log::Edits));
            graph
                .add_history(&mut self.built_on_by_any, branches.map(|&it| graph.branch(it).tip()));
        }
        self.update_record(graph);
        if self.unsaved_since.is_some_and(|since| since.elapsed() >= SAVE_PAUSE) {
            self.save();
        }
    }

    fn update_record(&mut self, graph: &Graph) {
        let mut bytes = Vec::new();
        for (key, held) in &self.said {
            let own = graph.branches_of(self.me, Log::Edits).iter();
            for last in own.filter_map(|&branch| held.last(graph, branch)) {
                bytes.put(&key.0);
                graph.name(last).encode(&mut bytes);
            }
        }
        if self.record.as_ref() != Some(&bytes) {
            self.record = Some(bytes);
            self.unsaved_since.get_or_insert_with(Instant::now);
        }
    }

    fn save(&mut self) {
        if let Some((_, record)) = self.unsaved_since.take().zip(self.record.as_ref()) {
            // Without it, edits merely look provisional for longer.
            _ = self.records.put(record::RECEIPTS, record);
        }
    }

    pub fn reckoner<'a>(&'a self, dossier: &'a Dossier) -> Reckoner<'a> {
        let others = dossier.roster().members().filter(|&(key, _)| key != self.me);
        let others = others.map(|(key, role)| Colleague {
            key,
            is_admin: role == Role::Admin,
            holds: [self.said.get(&key), self.built_on.get(&key)],
        });
        Reckoner {
            graph: dossier.graph(),
            left: &self.left,
            sent: &self.sent,
            built_on_by_any: &self.built_on_by_any,
            others: others.collect(),
            ends: BTreeMap::new(),
        }
    }
}

impl Drop for Receipts {
    fn drop(&mut self) {
        self.save();
    }
}

struct Colleague<'a> {
    key: Key,
    is_admin: bool,
    holds: [Option<&'a Cut>; 2],
}

/// Works out the reach of many edits at one moment.
pub(super) struct Reckoner<'a> {
    graph: &'a Graph,
    left: &'a Cut,
    sent: &'a Cut,
    built_on_by_any: &'a Cut,
    others: Vec<Colleague<'a>>,
    /// By branch: how much of it each member holds, and each admin, in ascending order.
    ends: BTreeMap<BranchId, [Vec<u32>; 2]>,
}

impl Reckoner<'_> {
    pub fn reach(&mut self, op: Op) -> Reach {
        let (branch, seq) = self.graph.position(op);
        let [members, admins] = self.ends.entry(branch).or_insert_with(|| {
            let author = self.graph.branch(branch).author;
            let end = |other: &Colleague| {
                let known = other.holds.iter().flatten().map(|held| held.end(branch)).max();
                if other.key == author { u32::MAX } else { known.unwrap_or(0) }
            };
            [false, true].map(|only_admins| {
                let people = self.others.iter().filter(|other| other.is_admin || !only_admins);
                let mut ends = Vec::from_iter(people.map(end));
                ends.sort_unstable();
                ends
            })
        });
        let lacking = |ends: &[u32]| ends.partition_point(|&end| end <= seq);
        Reach {
            holders: (members.len() - lacking(members))
                .max(usize::from(!members.is_empty() && seq < self.built_on_by_any.end(branch))),
            awaited: lacking(admins),
            left_at_hub: seq < self.left.end(branch),
            sent_to_hub: seq < self.sent.end(branch),
        }
    }
}
