//! Whether an act would still do what its signer was shown.
//!
//! Its subjects, who are those that it removes or demotes, must not be able to put it off. So its
//! effect is worked out without what they have signed beside it, and without regard to how much they
//! have typed. Whomever they have appointed since then has no seat, and so changes nothing either.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    Digest, Dossier, Key, Log, OpId,
    codec::Put,
    dossier::coverage::{Coverage, Windows},
    rule::{Entry, Ledger, Removal, Roster, Standing},
};

impl Dossier {
    /// Stands for the effect of the operations `act`, which are in this copy: on people, on grants and
    /// revocations, on the trustees' decisions and on edits, both at once and when a quorum has voted
    /// likewise. It also changes if their signer signs any other permission operation.
    pub fn effect_of(&self, act: &[OpId], subjects: &BTreeSet<Key>) -> Digest {
        let mut effect = Vec::new();
        let access = Stages::of(self.permissions().ledger, act, subjects);
        let applied = Stages::of(self.graph().ledger(), act, subjects);
        access.put_own_log(&mut effect);
        for outcome in [&access.at_once, &access.with_quorum] {
            access.put_people(outcome, subjects, &mut effect);
            access.put_motions(outcome, &mut effect);
        }
        for outcome in [&applied.at_once, &applied.with_quorum] {
            self.put_flipped_edits(&applied.before, outcome, subjects, &mut effect);
        }
        Digest(blake3::hash(&effect).into())
    }

    /// How many edits of each person would be excluded, and how many would count again.
    fn put_flipped_edits(
        &self,
        before: &Roster,
        after: &Roster,
        subjects: &BTreeSet<Key>,
        out: &mut Vec<u8>,
    ) {
        let (graph, mut walks) = (self.graph(), self.verdicts.walks.clone());
        let mut flipped = BTreeMap::<_, u32>::new();
        for &who in after.differences(graph.ledger(), before).difference(subjects) {
            for &branch in graph.branches_of(who, Log::Edits) {
                let [old, new] =
                    [before, after].map(|it| Coverage::new(graph, it, &mut walks).windows(branch));
                for (seqs, counts) in Windows::changes(&old, &new, graph.branch(branch).seqs.end) {
                    *flipped.entry((who, counts)).or_default() += seqs.len() as u32;
                }
            }
        }
        out.put_list(&Vec::from_iter(flipped), |&((who, counts), edits), out| {
            out.put(&who.0);
            out.put_byte(counts.into());
            out.put_number(edits);
        });
    }
}

/// The rosters of one ledger around an act.
struct Stages<'a> {
    ledger: &'a Ledger,
    act: BTreeSet<Entry>,
    before: Roster,
    at_once: Roster,
    with_quorum: Roster,
}

impl<'a> Stages<'a> {
    fn of(ledger: &'a Ledger, act: &[OpId], subjects: &BTreeSet<Key>) -> Self {
        let act = BTreeSet::from_iter(act.iter().filter_map(|&id| ledger.find(id)));
        let seen = ledger.history(act.iter().copied());
        let is_heeded =
            |it: Entry| seen.contains(it.0) || !subjects.contains(&ledger.get(it).author);
        let voted_for = |&it: &Entry| ledger.motion(it).or(ledger.follows(it).map(|_| it));
        let motions = Vec::from_iter(act.iter().filter_map(voted_for));
        Self {
            before: Roster::decide_among(ledger, &|it| is_heeded(it) && !act.contains(&it)),
            at_once: Roster::decide_among(ledger, &is_heeded),
            with_quorum: Roster::decide_assuming(ledger, &is_heeded, &motions),
            ledger,
            act,
        }
    }

    /// The act follows the signer's last permission operation, and the rules of voting go by it.
    fn put_own_log(&self, out: &mut Vec<u8>) {
        let signer = self.act.first().map(|&entry| self.ledger.get(entry).author);
        out.put_count(signer.map_or(0, |signer| self.ledger.authored_by(signer).len()));
    }

    /// The standing of everyone whom the act names or changes.
    fn put_people(&self, outcome: &Roster, subjects: &BTreeSet<Key>, out: &mut Vec<u8>) {
        let everyone = self.before.people().chain(outcome.people()).map(|(who, _)| who);
        let changed = everyone.filter(|&who| self.before.standing(who) != outcome.standing(who));
        let named = self.act.iter().filter_map(|&entry| self.ledger.get(entry).who());
        let people = BTreeSet::from_iter(changed.chain(named).chain(subjects.iter().copied()));
        out.put_list(&Vec::from_iter(people), |&who, out| {
            out.put(&who.0);
            out.put_byte(match outcome.standing(who) {
                None => 0,
                Some(Standing::Removed(Removal::Final)) => 1,
                Some(Standing::Removed(Removal::Contestable)) => 2,
                Some(Standing::Member(role)) => 3 + role as u8,
            });
        });
    }

    /// The charter in force, and each motion that would stand or fall, or be carried or cease to be.
    fn put_motions(&self, outcome: &Roster, out: &mut Vec<u8>) {
        let ledger = self.ledger;
        out.put_option(outcome.charter(), |charter, out| out.put(&ledger.id(charter).0));
        let verdict = |roster: &Roster, it| [roster.stands(it), roster.is_carried(it)];
        let motions = ledger.entries().filter(|&it| ledger.is_motion(it));
        let changed = motions.filter(|&it| verdict(&self.before, it) != verdict(outcome, it));
        let changed = BTreeSet::from_iter(changed.map(|it| (ledger.id(it), verdict(outcome, it))));
        out.put_list(&Vec::from_iter(changed), |(id, verdict), out| {
            out.put(&id.0);
            out.put(&verdict.map(u8::from));
        });
    }
}
