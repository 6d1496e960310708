//! An index of the edits that are not text. It records no verdicts, so none can go stale.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    Edit, Key, Op, OpId, Role, Setting,
    graph::{Effect, Graph},
};

/// Something that has one value at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Subject {
    Title,
    PersonName(Key),
    DocumentName(Op),
    DocumentDeleted(Op),
    Resolved(Op),
}

impl Subject {
    pub fn of(setting: &Setting) -> Self {
        match *setting {
            Setting::Title(_) => Self::Title,
            Setting::PersonName(who, _) => Self::PersonName(who),
            Setting::DocumentName(document, _) => Self::DocumentName(document),
            Setting::DocumentDeleted(document, _) => Self::DocumentDeleted(document),
            Setting::Resolved(comment, _) => Self::Resolved(comment),
        }
    }
}

/// Operations by how long a chain of their kind leads to them, then by id: an order that respects
/// what each author had seen, and is the same on every replica.
pub(super) type Succession = BTreeSet<(u32, OpId, Op)>;

#[derive(Clone, Debug, Default)]
pub(super) struct Catalogue {
    pub documents: Vec<Op>,
    /// Each comment with its replies.
    pub threads: BTreeMap<Op, Succession>,
    pub settings: BTreeMap<Subject, Succession>,
    /// Those of the settings that [need an admin](Setting::needs_admin), in order of arrival.
    pub admin_settings: Vec<Op>,
    /// For each setting and reply: the first operation of its chain, and its distance from that.
    chains: BTreeMap<Op, (Op, u32)>,
}

impl Catalogue {
    /// Indexes an operation, and says whether it belongs here.
    pub fn take_in(&mut self, graph: &Graph, op: Op, effect: &Effect) -> bool {
        match effect {
            Effect::NewDocument { .. } => self.documents.push(op),
            Effect::Edit(Edit::Comment { .. }) => _ = self.threads.insert(op, Succession::new()),
            Effect::Edit(Edit::Reply { to, .. }) => {
                let (comment, distance) = self.chain(op, Some(*to));
                self.threads.entry(comment).or_default().insert((distance, graph.id(op), op));
            }
            Effect::Edit(Edit::Set { setting, replaces }) => {
                let (_, distance) = self.chain(op, *replaces);
                if setting.needs_admin() {
                    // A seat that covers an edit has arrived before it, so this one never will be.
                    let seats = graph.ledger().seats_of(graph.author(op));
                    if seats.iter().all(|seat| seat.role != Role::Admin) {
                        return false;
                    }
                    self.admin_settings.push(op);
                }
                let succession = self.settings.entry(Subject::of(setting)).or_default();
                succession.insert((distance, graph.id(op), op));
            }
            _ => return false,
        }
        true
    }

    /// Records that `op` follows another, and returns the first of their chain and how far back it is.
    fn chain(&mut self, op: Op, follows: Option<Op>) -> (Op, u32) {
        let Some(earlier) = follows else { return (op, 0) };
        let (first, distance) = self.chains.get(&earlier).copied().unwrap_or((earlier, 0));
        *self.chains.entry(op).or_insert((first, distance + 1))
    }
}
