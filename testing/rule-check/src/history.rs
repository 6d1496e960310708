//! An unknown history: bits that can spell every well-formed history of one size, and nothing else.
//!
//! Four choices keep it small, and none leaves a history out.
//!
//! - There are no `prev` links. The rule reads them only to expand a `keep`, so here a revocation
//!   keeps any set of its subject's operations in its past.
//! - Grants are listed from senior to junior. Every history can be listed so, as rank agrees with
//!   the order of the graph.
//! - People are numbered, and the founders come first, in their order.
//! - No charter drops what it also upholds, since it is upheld all the same.

use std::ops::Range;

use tideline_model::graph::{CREATE, Index};

use crate::circuit::{Bit, Circuit};

/// How many operations and keys a history has. A shorter one is covered too, as edits can pad it.
#[derive(Clone, Copy, Debug)]
pub struct Size {
    /// The number of operations, including the `create`.
    pub operations: usize,
    /// The number of keys, including puppets.
    pub people: usize,
}

/// A bit for each person.
pub(crate) type People = Vec<Bit>;

/// A bit for each operation.
pub(crate) type Operations = Vec<Bit>;

/// Some trustees and their quorum, which is in the unary form of [`Circuit::count`].
#[derive(Clone)]
pub(crate) struct Trustees {
    pub(crate) people: People,
    pub(crate) quorum: Vec<Bit>,
}

impl Trustees {
    /// Whether the trustees among some people are a quorum.
    pub(crate) fn have_quorum(&self, circuit: &Circuit, people: &[Bit]) -> Bit {
        let trustees =
            people.iter().zip(&self.people).map(|(&one, &other)| circuit.all([one, other]));
        circuit.at_least(&circuit.count(&Vec::from_iter(trustees)), &self.quorum)
    }
}

/// One unknown operation. The `create` is of none of the five kinds.
pub(crate) struct Operation {
    pub(crate) author: People,
    pub(crate) past: Operations,
    pub(crate) is_grant: Bit,
    pub(crate) is_revocation: Bit,
    pub(crate) is_charter: Bit,
    pub(crate) is_endorsement: Bit,
    pub(crate) is_edit: Bit,
    /// Whom a grant or revocation names.
    pub(crate) subject: People,
    /// Whether a grant is of the role of editor or a higher one.
    pub(crate) grants_editor: Bit,
    pub(crate) grants_admin: Bit,
    /// The revocations that a grant waives. They are not links, so they may be listed later.
    pub(crate) waives: Operations,
    pub(crate) keep: Operations,
    pub(crate) motion: Operations,
    pub(crate) follows: Operations,
    pub(crate) upholds: Operations,
    pub(crate) drops: Operations,
    pub(crate) trustees: Trustees,
}

/// All the unknown operations.
pub(crate) struct UnknownHistory {
    pub(crate) founders: People,
    pub(crate) operations: Vec<Operation>,
}

impl UnknownHistory {
    pub(crate) fn new(circuit: &Circuit, size: Size) -> Self {
        let founders = circuit.free_bits(size.people);
        circuit.require(founders[0]);
        founders.windows(2).for_each(|pair| circuit.require_if(pair[1], pair[0]));
        let operations = (0..size.operations).map(|x| Operation::new(circuit, size, x)).collect();
        let history = UnknownHistory { founders, operations };

        let create = &history.operations[CREATE];
        circuit.require(create.author[0]);
        for (&trustee, &founder) in create.trustees.people.iter().zip(&history.founders) {
            circuit.require_if(trustee, founder);
        }
        let everything = history.everything(circuit);
        for x in history.after_create() {
            history.require_sound_links(circuit, x);
            history.require_possible_waivers(circuit, x);
            circuit.require(history.is_signed_by_named_key(circuit, x, &everything));
            circuit.require(history.has_named_trustees(circuit, x, &everything));
        }
        history
    }

    pub(crate) fn all(&self) -> Range<Index> {
        0..self.operations.len()
    }

    pub(crate) fn after_create(&self) -> Range<Index> {
        1..self.operations.len()
    }

    pub(crate) fn people(&self) -> Range<usize> {
        0..self.founders.len()
    }

    pub(crate) fn everything(&self, circuit: &Circuit) -> Operations {
        vec![circuit.constant(true); self.operations.len()]
    }

    /// The `create`, and whichever other operations the solver chooses.
    pub(crate) fn some_operations(&self, circuit: &Circuit) -> Operations {
        [vec![circuit.constant(true)], circuit.free_bits(self.operations.len() - 1)].concat()
    }

    /// Whether the author of `x` is named, by the `present` operations, with the role that it needs.
    pub(crate) fn is_signed_by_named_key(
        &self,
        circuit: &Circuit,
        x: Index,
        present: &[Bit],
    ) -> Bit {
        let Operation { author, is_edit, .. } = &self.operations[x];
        let editors = self.named(circuit, x, present, |grant| grant.grants_editor);
        let admins = self.named(circuit, x, present, |grant| grant.grants_admin);
        let edits_as_editor = circuit.all([*is_edit, circuit.overlap(author, &editors)]);
        circuit.any([edits_as_editor, circuit.overlap(author, &admins)])
    }

    /// Whether the `present` operations name each trustee of `x` as an admin.
    pub(crate) fn has_named_trustees(&self, circuit: &Circuit, x: Index, present: &[Bit]) -> Bit {
        let admins = self.named(circuit, x, present, |grant| grant.grants_admin);
        let trustees = &self.operations[x].trustees.people;
        circuit.all(self.people().map(|person| circuit.implies(trustees[person], admins[person])))
    }

    /// The trustees of whichever one charter is `chosen`.
    pub(crate) fn trustees_of(&self, circuit: &Circuit, chosen: &[Bit]) -> Trustees {
        let select = |bit_of: &dyn Fn(&Trustees) -> Bit| {
            let candidates = self.operations.iter().map(|charter| bit_of(&charter.trustees));
            circuit.overlap(chosen, &Vec::from_iter(candidates))
        };
        Trustees {
            people: self.people().map(|person| select(&|it| it.people[person])).collect(),
            quorum: self.people().map(|count| select(&|it| it.quorum[count])).collect(),
        }
    }

    /// The authors of some operations.
    pub(crate) fn authors(&self, circuit: &Circuit, operations: &[Bit]) -> People {
        let work_of =
            |person: usize| Vec::from_iter(self.operations.iter().map(|x| x.author[person]));
        self.people().map(|person| circuit.overlap(operations, &work_of(person))).collect()
    }

    fn named(
        &self,
        circuit: &Circuit,
        x: Index,
        present: &[Bit],
        gives_role: impl Fn(&Operation) -> Bit,
    ) -> People {
        let is_named = |person: usize| {
            let grants = (1..x).map(|y| {
                let grant = &self.operations[y];
                let is_seen = self.operations[x].past[y];
                circuit.all([present[y], is_seen, gives_role(grant), grant.subject[person]])
            });
            circuit.any(grants.chain([self.founders[person]]))
        };
        self.people().map(is_named).collect()
    }

    /// The past is closed, and each link leads into it, to an operation of the right kind.
    fn require_sound_links(&self, circuit: &Circuit, x: Index) {
        let operation = &self.operations[x];
        circuit.require(operation.past[CREATE]);
        for (y, earlier) in self.operations[..x].iter().enumerate() {
            for z in 0..y {
                circuit.require_any([!operation.past[y], !earlier.past[z], operation.past[z]]);
            }
            let is_grant_or_revocation = circuit.any([earlier.is_grant, earlier.is_revocation]);
            let is_by_subject = circuit.overlap(&operation.subject, &earlier.author);
            for (link, is_fit) in [
                (operation.keep[y], circuit.all([operation.is_revocation, is_by_subject])),
                (operation.motion[y], circuit.any([is_grant_or_revocation, earlier.is_charter])),
                (
                    operation.follows[y],
                    circuit.any([earlier.is_charter, circuit.constant(y == CREATE)]),
                ),
                (operation.upholds[y], circuit.all([operation.is_charter, is_grant_or_revocation])),
                (operation.drops[y], circuit.all([operation.is_charter, is_grant_or_revocation])),
            ] {
                circuit.require_if(link, operation.past[y]);
                circuit.require_if(link, is_fit);
            }
            circuit.require_if(operation.drops[y], !operation.upholds[y]);
        }
    }

    /// A grant waives a revocation by its hash, so the revocation cannot have the grant in its past.
    fn require_possible_waivers(&self, circuit: &Circuit, x: Index) {
        let operation = &self.operations[x];
        for (other, &is_waived) in self.operations.iter().zip(&operation.waives) {
            let is_fit = circuit.all([operation.is_grant, other.is_revocation, !other.past[x]]);
            circuit.require_if(is_waived, is_fit);
        }
    }

    /// Whether a charter, or one that it follows at any remove, upholds a motion.
    pub(crate) fn is_upheld_at(&self, circuit: &Circuit, charter: Index, motion: Index) -> Bit {
        let mut is_upheld = Vec::new();
        for operation in &self.operations[..=charter] {
            let is_inherited = circuit.overlap(&operation.follows, &is_upheld);
            is_upheld.push(circuit.any([operation.upholds[motion], is_inherited]));
        }
        is_upheld[charter]
    }

    /// Whether any of some charters upholds a motion.
    pub(crate) fn is_upheld_by(&self, circuit: &Circuit, charters: &[Bit], motion: Index) -> Bit {
        let upholders = Vec::from_iter(self.operations.iter().map(|it| it.upholds[motion]));
        circuit.overlap(&upholders, charters)
    }
}

impl Operation {
    fn new(circuit: &Circuit, size: Size, x: Index) -> Self {
        let only_earlier = |mut bits: Operations| {
            bits.resize(size.operations, circuit.constant(false));
            bits
        };
        let kinds = circuit.choice(5, circuit.constant(x != CREATE));
        let [is_grant, is_revocation, is_charter, is_endorsement, is_edit] =
            std::array::from_fn(|kind| kinds[kind]);
        let (grants_editor, grants_admin) = (circuit.free(), circuit.free());
        circuit.require_if(grants_admin, grants_editor);
        circuit.require_if(grants_editor, is_grant);
        let has_trustees = circuit.any([is_charter, circuit.constant(x == CREATE)]);
        Operation {
            author: circuit.choice(size.people, circuit.constant(true)),
            past: only_earlier(circuit.free_bits(x)),
            is_grant,
            is_revocation,
            is_charter,
            is_endorsement,
            is_edit,
            subject: circuit.choice(size.people, circuit.any([is_grant, is_revocation])),
            grants_editor,
            grants_admin,
            waives: if x == CREATE {
                only_earlier(Vec::new())
            } else {
                circuit.free_bits(size.operations)
            },
            keep: only_earlier(circuit.free_bits(x)),
            motion: only_earlier(circuit.choice(x, is_endorsement)),
            follows: only_earlier(circuit.choice(x, is_charter)),
            upholds: only_earlier(circuit.free_bits(x)),
            drops: only_earlier(circuit.free_bits(x)),
            trustees: unknown_trustees(circuit, size.people, has_trustees),
        }
    }
}

/// If they `exist`, at least one trustee, with a quorum from a majority to all. Otherwise none.
fn unknown_trustees(circuit: &Circuit, people: usize, exist: Bit) -> Trustees {
    let Trustees { people, quorum } =
        Trustees { people: circuit.free_bits(people), quorum: circuit.free_bits(people) };
    people.iter().for_each(|&trustee| circuit.require_if(trustee, exist));
    quorum.windows(2).for_each(|pair| circuit.require_if(pair[1], pair[0]));
    circuit.require_if(exist, quorum[0]);
    let more_than = circuit.count(&people);
    circuit.require(circuit.at_least(&more_than, &quorum));
    for (count, &is_exceeded) in more_than.iter().enumerate() {
        circuit.require_if(is_exceeded, quorum[count.div_ceil(2)]);
    }
    Trustees { people, quorum }
}
