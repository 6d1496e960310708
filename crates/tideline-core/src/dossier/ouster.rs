//! A dossier as it was before an admin lost her seat, from which she can still make a move.
//!
//! Otherwise whoever took a dossier over could prevent the escape by removing her first. She gains no
//! power by it, since she could have made the same move while she had not yet heard.

use std::collections::BTreeSet;

use super::Dossier;
use crate::{Key, Log, Op, OpId, Pack, Permissions, Refusal, Role, graph::Cut, rule::Entry};

/// The revocations that have ended someone's time as an admin.
#[derive(Clone, Debug)]
pub struct Ouster {
    /// Who signed them.
    pub authors: BTreeSet<Key>,
    /// Those who closed an earlier seat of hers as an admin, and did not give it back.
    pub earlier_authors: BTreeSet<Key>,
    subject: Key,
    revocations: Vec<OpId>,
}

impl Dossier {
    /// How others have ended the time of `who` as an admin, if they have. Word of that is enough.
    pub fn ouster_of(&self, who: Key) -> Option<Ouster> {
        let Permissions { ledger, roster, .. } = self.permissions();
        let seats = ledger.seats_of(who).iter().filter(|it| it.role == Role::Admin);
        let author = |&it: &Entry| ledger.get(it).author;
        let mut seats = Vec::from_iter(seats);
        seats.sort_by_key(|it| (roster.stands(it.grant), it.rank));
        let mut closers = BTreeSet::from_iter(roster.behind_closure(ledger, seats.last()?));
        let is_by_others = !closers.is_empty() && closers.iter().all(|it| author(it) != who);
        if roster.role(who) == Some(Role::Admin) || !is_by_others {
            return None;
        }
        let mut earlier_authors = BTreeSet::new();
        for pair in seats.windows(2).rev() {
            let (mut earlier, regrant) = (roster.behind_closure(ledger, pair[0]), pair[1].grant);
            earlier.retain(|it| ledger.in_past(*it, regrant) && author(it) != who);
            let removers = closers.iter().chain(&earlier).map(author).collect();
            if earlier.iter().any(|&it| self.is_worth_undoing(who, it, &removers)) {
                closers.extend(earlier);
            } else {
                earlier_authors
                    .extend(earlier.iter().map(author).filter(|&it| it != author(&regrant)));
            }
        }
        Some(Ouster {
            authors: closers.iter().map(author).collect(),
            earlier_authors,
            subject: who,
            revocations: closers.into_iter().map(|it| ledger.id(it)).collect(),
        })
    }

    /// Whether to go back to before an earlier `revocation` of `who`, who was then seated again. That must
    /// have some work of hers to bring back, and leave behind nobody's but that of her `removers`.
    fn is_worth_undoing(&self, who: Key, revocation: Entry, removers: &BTreeSet<Key>) -> bool {
        let (graph, view) = (self.graph(), self.now());
        let Some(revocation) = self.permissions().op_of(revocation) else { return false };
        let tips_of =
            |author| graph.branches_of(author, Log::Edits).iter().map(|&it| graph.branch(it).tip());
        let others = graph.ledger().named().filter(|it| !removers.contains(it));
        tips_of(who).any(|tip| !view.counts(tip))
            && !graph.history(others.flat_map(tips_of)).contains(graph, revocation)
    }

    /// A copy without the `ouster` and all that follows it, so that what it excluded counts again. But
    /// the subject's own edits stay, with their past, since her pointer cannot help following them.
    pub fn before(&self, ouster: &Ouster) -> Result<Self, Refusal> {
        let (graph, ledger) = (self.graph(), self.graph().ledger());
        let held = ouster.revocations.iter().filter_map(|&id| ledger.find(id));
        let revocations = BTreeSet::from_iter(held.map(|it| graph.op_of(it)));
        let mut earlier = Cut::default();
        for piece in graph.pieces_between(&Cut::default(), &graph.whole()) {
            let is_earlier = |&op: &Op| op >= piece.first() || earlier.contains(graph, op);
            if !revocations.contains(&piece.first()) && piece.links().iter().all(is_earlier) {
                earlier.insert(graph, piece.last());
            }
        }
        let own = graph.branches_of(ouster.subject, Log::Edits).iter();
        graph.add_history(&mut earlier, own.map(|&it| graph.branch(it).tip()));
        self.only(&earlier)
    }

    /// A copy of one version, to be read and never sent. An edit in it may have been proven only by a
    /// later one, so it goes without signatures where there are none.
    pub fn only(&self, version: &Cut) -> Result<Self, Refusal> {
        let (graph, mut copy) = (self.graph(), Self::new(self.id()));
        let mut draft = copy.draft();
        for piece in graph.pieces_between(&Cut::default(), version) {
            let mut ops = piece.first()..Op(piece.last().0 + 1);
            while !ops.is_empty() {
                let end = graph.block_end(ops.clone()).max(Op(ops.start.0 + 1));
                draft
                    .add_unproven(&Pack::decode(&graph.encode_block(ops.start..end, &[]).pack)?)?;
                ops.start = end;
            }
        }
        for (op, &proof) in graph.proofs().filter(|&(op, _)| version.contains(graph, op)) {
            if let Some(op) = draft.graph().locate(&graph.name(op)) {
                draft.keep_proof(op, proof);
            }
        }
        draft.defer_proofs().commit();
        Ok(copy)
    }
}
