//! The rule's two sweeps, as a circuit.

use tideline_model::graph::{CREATE, Index};

use crate::{
    circuit::Bit,
    history::{Operations, People},
    line::{Line, World},
};

/// A seat that the history may have: that of a possible founder, or of a possible grant.
pub(crate) struct Seat {
    pub(crate) holder: People,
    pub(crate) grant: Index,
    pub(crate) exists: Bit,
    is_editor: Bit,
    is_admin: Bit,
}

/// What the rule makes of a world.
pub(crate) struct Decision<'a> {
    pub(crate) world: World<'a>,
    pub(crate) line: Line,
    /// From senior to junior.
    pub(crate) seats: Vec<Seat>,
    /// What has passed before the first sweep, and then after each seat has been taken.
    pub(crate) passed_so_far: Vec<Operations>,
    /// At `[r][x]`, whether the revocation `r` keeps `x`.
    pub(crate) keeps: Vec<Operations>,
    /// Whether a grant or revocation stands, or an edit counts.
    pub(crate) takes_effect: Operations,
}

impl<'a> Decision<'a> {
    pub(crate) fn of(world: World<'a>) -> Self {
        let line = world.line();
        let mut passed = line.is_carried.clone();
        passed[CREATE] = world.circuit.constant(true);
        let mut decision = Decision {
            world,
            line,
            seats: seats(world),
            takes_effect: passed.clone(),
            passed_so_far: vec![passed],
            keeps: world.history.operations.iter().map(|x| x.keep.clone()).collect(),
        };
        (0..decision.seats.len()).for_each(|rank| decision.take_seat(rank));
        decision.second_sweep();
        decision
    }

    /// What passed the first sweep.
    pub(crate) fn passed(&self) -> &[Bit] {
        &self.passed_so_far[self.passed_so_far.len() - 1]
    }

    /// The holders of the seats that are `chosen`, which is asked with each seat's rank.
    pub(crate) fn holders(&self, chosen: impl Fn(usize, &Seat) -> Bit) -> People {
        let circuit = self.world.circuit;
        let seats = self.seats.iter().enumerate();
        let chosen =
            Vec::from_iter(seats.map(|(rank, it)| circuit.all([it.exists, chosen(rank, it)])));
        let seats_of =
            |person: usize| Vec::from_iter(self.seats.iter().map(|it| it.holder[person]));
        self.world
            .history
            .people()
            .map(|person| circuit.overlap(&chosen, &seats_of(person)))
            .collect()
    }

    /// The members, then those of them who are at least editors, and then the admins.
    pub(crate) fn roles(&self) -> [People; 3] {
        let circuit = self.world.circuit;
        let is_open = |seat: &Seat| {
            circuit.all([self.takes_effect[seat.grant], !self.is_closed(seat, self.passed())])
        };
        [
            self.holders(|_, seat| is_open(seat)),
            self.holders(|_, seat| circuit.all([is_open(seat), seat.is_editor])),
            self.holders(|_, seat| circuit.all([is_open(seat), seat.is_admin])),
        ]
    }

    /// Those with an admin seat whose grant passed, and that no standing revocation both closes and
    /// outranks, leaving some revocations `aside`. A revocation outranks exactly the seats that are
    /// taken after it has passed.
    pub(crate) fn can_still_revoke(&self, aside: &[Bit]) -> People {
        let circuit = self.world.circuit;
        self.holders(|rank, seat| {
            let passed = self.passed_so_far[rank].iter().zip(aside);
            let heeded = passed.map(|(&passed, &is_aside)| circuit.all([passed, !is_aside]));
            let is_outranked = self.is_closed(seat, &Vec::from_iter(heeded));
            circuit.all([seat.is_admin, self.passed()[seat.grant], !is_outranked])
        })
    }

    /// Whether any revocation among some operations closes a seat.
    pub(crate) fn is_closed(&self, seat: &Seat, among: &[Bit]) -> Bit {
        self.world.circuit.overlap(&self.closers(seat), among)
    }

    /// One step of the first sweep.
    fn take_seat(&mut self, rank: usize) {
        let World { circuit, history, .. } = self.world;
        let (seat, before) = (&self.seats[rank], self.passed().to_vec());
        let is_taken = circuit.all([seat.is_admin, before[seat.grant]]);
        let passes = Vec::from_iter(history.operations.iter().enumerate().map(|(x, operation)| {
            let is_passable = circuit.all([!operation.is_edit, !operation.is_charter]);
            circuit.all([is_taken, is_passable, self.is_held_and_kept(seat, x)])
        }));
        let mut after = Vec::new();
        for (x, operation) in history.operations.iter().enumerate() {
            let endorsements = Vec::from_iter(history.operations.iter().map(|it| it.motion[x]));
            let is_endorsed = circuit.overlap(&endorsements, &passes);
            let is_adopted =
                circuit.all([operation.is_revocation, operation.past[seat.grant], is_endorsed]);
            after.push(circuit.any([before[x], passes[x], is_adopted]));

            let is_its_authority =
                circuit.all([after[x], !before[x], circuit.constant(seat.grant < x)]);
            for (y, kept) in self.keeps[x].iter_mut().enumerate() {
                let is_in_the_past = history.operations[seat.grant].past[y];
                let is_spared = circuit.any([is_in_the_past, circuit.constant(y == seat.grant)]);
                *kept = circuit.any([*kept, circuit.all([is_its_authority, is_spared])]);
            }
        }
        self.passed_so_far.push(after);
    }

    fn second_sweep(&mut self) {
        let World { circuit, history, .. } = self.world;
        for x in history.after_create() {
            let operation = &history.operations[x];
            let is_covered =
                circuit.any(self.seats.iter().filter(|seat| seat.grant < x).map(|seat| {
                    let is_enough = circuit.any([
                        circuit.all([operation.is_grant, seat.is_admin]),
                        circuit.all([operation.is_edit, seat.is_editor]),
                    ]);
                    circuit.all([
                        is_enough,
                        self.takes_effect[seat.grant],
                        self.is_held_and_kept(seat, x),
                    ])
                }));
            let is_covered = circuit.all([is_covered, !self.is_edit_beside_revocation(x)]);
            let is_standing_revocation = circuit.all([operation.is_revocation, self.passed()[x]]);
            self.takes_effect[x] =
                circuit.any([self.line.is_carried[x], is_covered, is_standing_revocation]);
        }
    }

    /// Whether `x` is an edit, and a standing revocation of its author is concurrent with it.
    fn is_edit_beside_revocation(&self, x: Index) -> Bit {
        let World { circuit, history, .. } = self.world;
        let edit = &history.operations[x];
        circuit.any(history.operations.iter().enumerate().map(|(r, revocation)| {
            circuit.all([
                edit.is_edit,
                revocation.is_revocation,
                self.passed()[r],
                circuit.overlap(&revocation.subject, &edit.author),
                !edit.past[r],
                !revocation.past[x],
            ])
        }))
    }

    /// Whether the author of `x` held a seat, and every revocation that has passed so far and
    /// closes the seat keeps `x`.
    fn is_held_and_kept(&self, seat: &Seat, x: Index) -> Bit {
        let World { circuit, history, present, .. } = self.world;
        let operation = &history.operations[x];
        if x <= seat.grant {
            return circuit.constant(false);
        }
        let closers = self.closers(seat);
        let is_kept = history.all().map(|revocation| {
            let applies = circuit.all([closers[revocation], self.passed()[revocation]]);
            circuit.implies(applies, self.keeps[revocation][x])
        });
        let is_holder = circuit.overlap(&operation.author, &seat.holder);
        circuit.all(is_kept.chain([present[x], seat.exists, is_holder, operation.past[seat.grant]]))
    }

    /// The revocations that close a seat, whether or not they stand.
    fn closers(&self, seat: &Seat) -> Operations {
        let World { circuit, history, .. } = self.world;
        let closers = history.operations.iter().enumerate().map(|(x, operation)| {
            let names_the_holder = circuit.overlap(&operation.subject, &seat.holder);
            circuit.all([
                operation.is_revocation,
                names_the_holder,
                !history.operations[seat.grant].past[x],
                !history.operations[seat.grant].waives[x],
            ])
        });
        closers.collect()
    }
}

fn seats(World { circuit, history, .. }: World) -> Vec<Seat> {
    let founders = history.people().map(|founder| Seat {
        holder: history.people().map(|person| circuit.constant(person == founder)).collect(),
        grant: CREATE,
        exists: history.founders[founder],
        is_editor: circuit.constant(true),
        is_admin: circuit.constant(true),
    });
    let appointed = history.after_create().map(|grant| {
        let operation = &history.operations[grant];
        Seat {
            holder: operation.subject.clone(),
            grant,
            exists: operation.is_grant,
            is_editor: operation.grants_editor,
            is_admin: operation.grants_admin,
        }
    });
    founders.chain(appointed).collect()
}
