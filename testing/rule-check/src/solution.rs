//! Reads the solver's solution as a history in the scenario form.

use tideline_model::{
    graph::{CREATE, Index},
    scenario::{Act, Charter, Founding, History, Label, Name, Operation, Role},
};

use crate::{circuit::Bit, line::World};

const NAMES: [&str; 8] = ["ann", "bob", "cy", "dee", "eve", "flo", "gus", "hal"];

/// What stands for a person's key.
fn name(person: usize) -> Name {
    NAMES.get(person).map_or_else(|| format!("person {person}"), |&name| name.to_owned())
}

/// Labels ascend as listed, and so break ties as the real orders were told to.
pub(crate) fn label(x: Index) -> Label {
    format!("o{x:03}")
}

impl World<'_> {
    /// The operations of this world in the solution that was just found.
    pub(crate) fn solution(self) -> History {
        let operations = self.chosen(self.present).map(|x| self.operation(x));
        History { name: String::new(), operations: operations.collect() }
    }

    /// The places of the bits that are set in that solution.
    pub(crate) fn chosen(self, bits: &[Bit]) -> impl Iterator<Item = usize> {
        (0..bits.len()).filter(move |&index| self.circuit.value(bits[index]))
    }

    fn operation(self, x: Index) -> Operation {
        let World { circuit, history, present, .. } = self;
        let unknown = &history.operations[x];
        let linked =
            |bits| Vec::from_iter(self.chosen(bits).filter(|&y| circuit.value(present[y])));
        let labels = |bits| Vec::from_iter(linked(bits).into_iter().map(label));
        let names = |bits| Vec::from_iter(self.chosen(bits).map(name));
        let trustees = names(&unknown.trustees.people);
        let quorum = self.chosen(&unknown.trustees.quorum).count();
        let act = if x == CREATE {
            Act::Create(Founding { admins: names(&history.founders), trustees, quorum })
        } else if circuit.value(unknown.is_grant) {
            let role = self.chosen(&[unknown.grants_editor, unknown.grants_admin]).count();
            let role = [Role::Reader, Role::Editor, Role::Admin][role];
            let waives = labels(&unknown.waives);
            Act::Grant { who: names(&unknown.subject).remove(0), role, waives }
        } else if circuit.value(unknown.is_revocation) {
            Act::Revoke { who: names(&unknown.subject).remove(0), keep: labels(&unknown.keep) }
        } else if circuit.value(unknown.is_charter) {
            let follows = labels(&unknown.follows).remove(0);
            Act::Charter(Charter {
                follows,
                trustees,
                quorum,
                upholds: labels(&unknown.upholds),
                drops: labels(&unknown.drops),
            })
        } else if circuit.value(unknown.is_endorsement) {
            Act::Endorse { motion: labels(&unknown.motion).remove(0) }
        } else {
            Act::Edit
        };
        let past = linked(&unknown.past);
        let is_head =
            |&y: &Index| !past.iter().any(|&z| circuit.value(history.operations[z].past[y]));
        let after = past.iter().copied().filter(is_head).map(label).collect();
        Operation { id: label(x), by: names(&unknown.author).remove(0), prev: None, after, act }
    }
}
