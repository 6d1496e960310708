//! Who is removed, and whose removal is contestable, as a circuit.

use tideline_model::graph::{CREATE, Index};

use crate::{
    circuit::Bit,
    history::{Operations, People},
    line::World,
    sweeps::Decision,
};

/// When a removal is called final: as the rule says, or sooner, to see that the check notices.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Finality {
    /// As the rule says.
    #[default]
    Version3,
    /// As version 2 said, in which every carried motion passed for firm.
    Version2,
    /// As version 1 said, which had no charters: a trustee is finally removed by a carried revocation.
    Version1,
    /// Even though their seat is not outranked.
    DespiteSeat,
    /// Even though they are a trustee of the charter in force.
    DespiteTrusteeship,
    /// Even though the loose trustees of their earlier charter are a quorum.
    DespiteLooseQuorum,
    /// Even though the loose trustees of their earlier charter could complete a later rival.
    DespiteLaterRival,
    /// As if no member were ever loose, whatever they had seen.
    DespiteLooseMembers,
}

/// How safe from replacement each step of a line is, and so which motions are firm.
pub(crate) struct Firmness {
    /// The charters on the line that the loose trustees of the one before could not replace.
    pub(crate) is_settled: Operations,
    /// The charters on the line that the removed trustees of the one before could replace alone.
    pub(crate) has_removed_quorum: Operations,
    pub(crate) is_secure: Operations,
    pub(crate) is_firm: Operations,
}

impl Firmness {
    pub(crate) fn of(decision: &Decision, finality: Finality) -> Self {
        let (world @ World { circuit, history, .. }, line) = (decision.world, &decision.line);
        let [members, ..] = decision.roles();
        let outsiders = Vec::from_iter(members.iter().map(|&member| !member));
        let [mut is_settled, mut has_removed_quorum, mut follows_a_secure_one] =
            [(); 3].map(|()| vec![circuit.constant(false)]);
        let mut is_secure = vec![circuit.constant(true)];
        for x in history.after_create() {
            let on_line_and = |condition| circuit.all([line.is_on_line[x], condition]);
            is_settled.push(on_line_and(!decision.could_be_replaced(x, &members, finality)));
            has_removed_quorum
                .push(on_line_and(world.electors(x).have_quorum(circuit, &outsiders)));
            follows_a_secure_one
                .push(on_line_and(circuit.overlap(&history.operations[x].follows, &is_secure)));
            let is_unchecked = circuit.constant(finality == Finality::Version2);
            let is_safe = circuit.any([is_settled[x], has_removed_quorum[x], is_unchecked]);
            is_secure.push(circuit.all([follows_a_secure_one[x], is_safe]));
        }
        let secure_is_in_force = circuit.overlap(&is_secure, &line.is_in_force);
        let is_firm = Vec::from_iter(history.all().map(|x| {
            circuit.any([
                circuit.all([secure_is_in_force, line.is_carried_by_votes[x]]),
                history.is_upheld_by(circuit, &follows_a_secure_one, x),
            ])
        }));
        Firmness { is_settled, has_removed_quorum, is_secure, is_firm }
    }
}

impl Decision<'_> {
    /// Those who are no members, but have a seat whose grant passed or are trustees on the line.
    #[cfg(test)]
    pub(crate) fn removed(&self) -> People {
        let World { circuit, history, .. } = self.world;
        let [members, ..] = self.roles();
        let seated = self.holders(|_, seat| self.passed()[seat.grant]);
        let trustees = history.trustees_of(circuit, &self.line.is_on_line).people;
        let is_removed =
            |it: usize| circuit.all([!members[it], circuit.any([seated[it], trustees[it]])]);
        history.people().map(is_removed).collect()
    }

    /// Those who are no members, and whose removal is contestable.
    pub(crate) fn contestable(&self, finality: Finality) -> People {
        let World { circuit, history, .. } = self.world;
        let [members, ..] = self.roles();
        let mut grounds = Vec::new();
        if finality != Finality::DespiteSeat {
            let is_firm = Firmness::of(self, finality).is_firm;
            let motions = self.line.is_carried.iter().zip(is_firm);
            let infirm = motions.map(|(&is_carried, is_firm)| circuit.all([is_carried, !is_firm]));
            grounds.push(self.can_still_revoke(&Vec::from_iter(infirm)));
        }
        if finality == Finality::Version1 {
            grounds.push(self.trustees_not_voted_out(&members));
        } else {
            if finality != Finality::DespiteTrusteeship {
                grounds.push(self.line.trustees_in_force.people.clone());
            }
            grounds.push(self.trustees_of_unsettled_charters(&members, finality));
        }
        let has_ground = |person: usize| circuit.any(grounds.iter().map(|ground| ground[person]));
        history.people().map(|person| circuit.all([!members[person], has_ground(person)])).collect()
    }

    /// Those who are finally removed, or who never had a seat that passed, like any puppet.
    pub(crate) fn powerless(&self, finality: Finality) -> People {
        let [members, ..] = self.roles();
        let people = members.into_iter().zip(self.contestable(finality));
        people
            .map(|(member, contestable)| self.world.circuit.all([!member, !contestable]))
            .collect()
    }

    /// Those who would be loose, if they were trustees of the charter that `successor` follows.
    pub(crate) fn loose(&self, successor: Index, members: &[Bit], finality: Finality) -> People {
        let people = members.iter().zip(self.world.witnesses(successor));
        let is_loose = |(&is_member, is_witness): (&Bit, Bit)| match finality {
            Finality::DespiteLooseMembers => !is_member,
            _ => !self.world.circuit.all([is_member, is_witness]),
        };
        people.map(is_loose).collect()
    }

    /// Whether the loose trustees of the charter that `successor` follows could give it another.
    pub(crate) fn could_be_replaced(
        &self,
        successor: Index,
        members: &[Bit],
        finality: Finality,
    ) -> Bit {
        let (world, loose) = (self.world, self.loose(successor, members, finality));
        let are_a_quorum = world.electors(successor).have_quorum(world.circuit, &loose);
        let could_complete = world.could_complete_a_rival(successor, &loose);
        match finality {
            Finality::DespiteLooseQuorum => could_complete,
            Finality::DespiteLaterRival => are_a_quorum,
            _ => world.circuit.any([are_a_quorum, could_complete]),
        }
    }

    fn trustees_of_unsettled_charters(&self, members: &[Bit], finality: Finality) -> People {
        let World { circuit, history, .. } = self.world;
        let mut unsettled = vec![circuit.constant(false); history.people().len()];
        for successor in history.after_create() {
            let could_be_replaced = self.could_be_replaced(successor, members, finality);
            let is_unsettled = circuit.all([self.line.is_on_line[successor], could_be_replaced]);
            for (bit, is_elector) in unsettled.iter_mut().zip(self.world.electors(successor).people)
            {
                *bit = circuit.any([*bit, circuit.all([is_unsettled, is_elector])]);
            }
        }
        unsettled
    }

    /// Version 1's ground: a trustee has a passed seat that no carried revocation closes, or the
    /// trustees who are no members are a quorum.
    fn trustees_not_voted_out(&self, members: &[Bit]) -> People {
        let World { circuit, history, .. } = self.world;
        let trustees = &history.operations[CREATE].trustees;
        let outsiders = Vec::from_iter(members.iter().map(|&member| !member));
        let outsiders_are_a_quorum = trustees.have_quorum(circuit, &outsiders);
        let seated = self.holders(|_, seat| {
            circuit.all([self.passed()[seat.grant], !self.is_closed(seat, &self.line.is_carried)])
        });
        let has_ground = |it: usize| circuit.any([seated[it], outsiders_are_a_quorum]);
        history.people().map(|it| circuit.all([trustees.people[it], has_ground(it)])).collect()
    }
}
