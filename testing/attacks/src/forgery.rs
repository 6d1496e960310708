//! Making items. They are drafted, packed and dropped, so a million cost the attacker no memory.

use std::{collections::BTreeMap, ops::Range};

use anyhow::Result;
use rand::{Rng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tideline_core::{
    After, Anchor, Deed, Draft, Edit, Key, Links, Log, NextLinks, Op, Proof, Role, Signer,
    graph::{Cut, Graph},
    limits,
};

use super::{
    Attack, Base,
    armoury::{Armoury, forge_grant, marks},
};

impl Armoury {
    /// The packs of some items, for a target that holds the base.
    pub fn packs(&mut self, items: Range<u64>, target: Key) -> Result<Vec<Vec<u8>>> {
        let is_personal = matches!(self.plan.attack, Attack::Equivocate { .. });
        let purpose =
            [&items.start.to_le_bytes()[..], if is_personal { &target.0[..] } else { &[] }];
        let mut forge = Forge {
            dice: self.dice(&purpose.concat()),
            others: self.dossier.roster().members().map(|(who, _)| who).collect(),
            draft: self.dossier.draft(),
            signers: BTreeMap::from([(self.signer.key(), self.signer.clone())]),
            me: self.signer.key(),
            base: &self.base,
            links: &self.links,
            anchor: self.anchor,
            have: self.base.clone(),
        };
        for _ in items {
            forge.item(&self.plan.attack)?;
        }
        forge.finish()
    }
}

struct Forge<'a> {
    draft: Draft<'a>,
    dice: ChaCha8Rng,
    me: Key,
    others: Vec<Key>,
    signers: BTreeMap<Key, Signer>,
    base: &'a Cut,
    links: &'a NextLinks,
    anchor: Anchor,
    /// What the packs will pretend that their receiver holds.
    have: Cut,
}

impl Forge<'_> {
    fn item(&mut self, attack: &Attack) -> Result<()> {
        let (me, next) = (self.me, self.links);
        match *attack {
            Attack::Orphans { chain, parents } => {
                let after = self.phantoms(parents)?;
                self.branch(me, &NextLinks { after, ..next.clone() }, chain, 1)
            }
            Attack::Forge { claim } => {
                let last_edit = self.some_edit_by(claim, |seqs| seqs.end - 1);
                self.branch(me, next, 1, 8)?;
                let claims = match last_edit {
                    Some(_) => Vec::new(),
                    None => vec![self.grant_to(claim)?],
                };
                self.branch(claim, &NextLinks { last_edit, claims, ..next.clone() }, 1, 8)
            }
            Attack::Fork { depth, chars, base: Base::Anywhere } => {
                let next = self.anywhere();
                self.branch(me, &next, depth, chars)
            }
            Attack::Fork { depth, chars, .. } | Attack::Equivocate { depth, chars } => {
                self.branch(me, next, depth, chars)
            }
            Attack::Puppets { .. } => self.puppet(),
            Attack::Withhold { .. }
            | Attack::Demand
            | Attack::BackdateRevoke { .. }
            | Attack::Bombs => Ok(()),
        }
    }

    fn branch(&mut self, author: Key, next: &NextLinks, depth: u32, chars: u32) -> Result<()> {
        let after = After::unsalted(&next.after);
        let mut links = Links { author, prev: next.last_edit, after, claims: &next.claims };
        let mut anchor = self.anchor;
        for _ in 0..depth {
            let text = marks(&mut self.dice, chars.clamp(1, limits::INSERT_BYTES as u32 / 4));
            let op = self.draft.edit(links, &Edit::Insert { anchor, text })?;
            anchor = Anchor::after(self.draft.graph().chars_of(op).end - 1);
            links = Links::following(author, op);
        }
        Ok(())
    }

    /// A grant that lets `who` edit: a true one if the base holds any, or else a forged one.
    fn grant_to(&mut self, who: Key) -> Result<Op> {
        let graph = self.draft.graph();
        let seats = graph.ledger().seats_of(who).iter().filter(|seat| seat.role >= Role::Editor);
        let grant = seats.map(|it| graph.op_of(it.grant)).find(|&it| self.base.contains(graph, it));
        grant.map_or_else(|| forge_grant(&mut self.draft, who), Ok)
    }

    /// Edits by a key of no account, which are left out of the packs with the grant that names it.
    fn phantoms(&mut self, count: u32) -> Result<Vec<Op>> {
        let author = Signer::from_seed(self.me.0).key();
        let grant = forge_grant(&mut self.draft, author)?;
        self.have.insert(self.draft.graph(), grant);
        let mut phantoms = Vec::new();
        let mut prev = self
            .draft
            .graph()
            .branches_of(author, Log::Edits)
            .first()
            .map(|&id| self.draft.graph().branch(id).tip());
        for _ in 0..count.clamp(1, limits::LINKS as u32) {
            let edit = Edit::Insert { anchor: self.anchor, text: marks(&mut self.dice, 1) };
            let op = self
                .draft
                .edit(Links { author, prev, after: After::NONE, claims: &[grant] }, &edit)?;
            self.have.insert(self.draft.graph(), op);
            phantoms.push(op);
            prev = Some(op);
        }
        Ok(phantoms)
    }

    fn some_edit_by(&self, who: Key, choose: impl FnOnce(Range<u32>) -> u32) -> Option<Op> {
        let graph = self.draft.graph();
        let &branch = graph.branches_of(who, Log::Edits).first()?;
        let seqs = Some(self.base.seqs(graph, branch)).filter(|seqs| !seqs.is_empty())?;
        Some(graph.branch(branch).op_at(choose(seqs)))
    }

    /// After any edit of the attacker's own, having seen anything at all.
    fn anywhere(&mut self) -> NextLinks {
        let (roll, graph) = (self.dice.random::<u32>(), self.draft.graph());
        let last_edit = self.some_edit_by(self.me, |seqs| roll % seqs.end).or(self.links.last_edit);
        let seen = Op(self.dice.random_range(0..self.draft.added().start.0));
        let after = Vec::from_iter(Some(seen).filter(|&op| self.base.contains(graph, op)));
        NextLinks { last_edit, after, ..self.links.clone() }
    }

    fn puppet(&mut self) -> Result<()> {
        let signer = Signer::from_seed(self.dice.random());
        let puppet = signer.key();
        self.signers.insert(puppet, signer);
        let NextLinks { last_permission, basis, seen, .. } = self.links;
        let tips = seen.tips(self.draft.graph());
        let grant = self.draft.deed(
            self.me,
            *last_permission,
            basis,
            &tips,
            &Deed::Grant(puppet, Role::Admin),
        )?;
        if let Some(&victim) = self.others.choose(&mut self.dice).filter(|&&who| who != self.me) {
            self.draft.deed(puppet, None, &[grant], &[grant], &Deed::Revoke(victim, Vec::new()))?;
        }
        self.branch(
            puppet,
            &NextLinks { after: vec![grant], claims: vec![grant], ..NextLinks::default() },
            4,
            1,
        )
    }

    fn finish(mut self) -> Result<Vec<Vec<u8>>> {
        let batch = self.draft.seal(prover(&self.signers, self.me, self.dice.random()))?;
        let graph = batch.graph();
        let mut want = self.have.clone();
        graph.pieces(batch.added()).for_each(|piece| want.insert(graph, piece.last()));
        Ok(graph.packs(&mut self.have, &want)?)
    }
}

/// Signs with the right key if there is one. Otherwise it signs with `me`, or if it `steals`, reuses
/// a signature that the author made for something else.
fn prover(
    signers: &BTreeMap<Key, Signer>,
    me: Key,
    steals: bool,
) -> impl Fn(&Graph, Op) -> Option<Proof> {
    move |graph, op| {
        let signer = signers.get(&graph.author(op));
        let stolen = graph
            .prev(op)
            .and_then(|prev| graph.proof(prev))
            .filter(|_| steals && signer.is_none());
        stolen.copied().or_else(|| Some(signer.or(signers.get(&me))?.prove(graph.id(op), 0)))
    }
}
