//! Operations that are well formed but not yet proven.

use std::{collections::BTreeSet, ops::Range};

use super::{Batch, Dossier};
use crate::{
    Action, Anchor, Charter, Edit, Key, Malformed, Op, OpId, Permission, Proof, Refusal, Role,
    Signer,
    error::require,
    graph::{After, Edition, Graph, IdCache, Links, Mark, Salt},
    limits,
    memo::Memo,
    pack::Witness,
};

/// A grant, revocation, charter or endorsement, in local handles.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Deed {
    /// An [`Action::Grant`] that waives nothing.
    Grant(Key, Role),
    /// An [`Action::Grant`] that waives these revocations. They have no local handles, since they
    /// need not be here.
    WaivingGrant(Key, Role, BTreeSet<OpId>),
    /// See [`Action::Revoke`]. The operations to keep may be from both logs.
    Revoke(Key, Vec<Op>),
    /// See [`Action::Charter`].
    Charter {
        /// The create, or another charter.
        follows: Op,
        /// The new trustees.
        trustees: Vec<Key>,
        /// How many of their votes carry a motion.
        quorum: u32,
        /// The grants and revocations that stay carried.
        upholds: Vec<Op>,
        /// The grants and revocations that it lets go on purpose.
        drops: Vec<Op>,
    },
    /// See [`Action::Endorse`].
    Endorse(Op),
}

/// Operations added to the end of the graph for the time being. Nothing decides or shows them, and
/// they are gone when the draft is dropped. An operation that is already here is simply found.
pub struct Draft<'a> {
    pub(super) dossier: &'a mut Dossier,
    pub(super) start: Mark,
    /// Older operations that were given a proof.
    pub(super) newly_proven: Vec<Op>,
    id_cache: IdCache,
    scratch: Vec<u8>,
}

impl<'a> Draft<'a> {
    pub(super) fn new(dossier: &'a mut Dossier) -> Self {
        let start = dossier.graph.mark();
        dossier.graph.edition = Edition::fresh();
        Self {
            dossier,
            start,
            newly_proven: Vec::new(),
            id_cache: IdCache::default(),
            scratch: Vec::new(),
        }
    }

    /// The graph, with the draft's operations at its end.
    pub fn graph(&self) -> &Graph {
        &self.dossier.graph
    }

    /// The same, with the ids that have been worked out for this draft.
    pub(crate) fn graph_and_ids(&mut self) -> (&Graph, &mut IdCache) {
        (&self.dossier.graph, &mut self.id_cache)
    }

    /// Prepares to remember the ids of about so many links.
    pub(crate) fn expect(&mut self, links: usize) {
        let room = links.min(limits::REMEMBERED_IDS);
        if room > self.id_cache.asked.room() {
            self.id_cache.asked = Memo::with_room(room);
        }
    }

    /// The draft's operations.
    pub fn added(&self) -> Range<Op> {
        self.start.end..self.graph().end()
    }

    /// The salt that an honest author gives an edit with an `after`. It is secret, and differs for
    /// every edit, so a removed person who knows all that came before still cannot guess the edit's
    /// id, nor the id of any edit that follows it.
    pub fn salt(&mut self, signer: &Signer, links: Links, edit: &Edit) -> Salt {
        if links.after.ops.is_empty() {
            return Salt::default();
        }
        let unsalted = Links { after: After::unsalted(links.after.ops), ..links };
        signer.salt(self.dossier.graph.edit_id(
            &unsalted,
            edit,
            &mut self.id_cache,
            &mut self.scratch,
        ))
    }

    /// Adds an edit.
    pub fn edit(&mut self, links: Links, edit: &Edit) -> Result<Op, Refusal> {
        let graph = &mut self.dossier.graph;
        if graph.ledger().is_empty() {
            return Err(Refusal::MissingAncestor);
        }
        check_set(&mut links.after.ops.to_vec())?;
        graph.check_links(&links)?;
        graph.check_edit(edit)?;
        graph.check_ownership(links.author, edit)?;
        let successor = links.prev.and_then(|prev| graph.successor(prev));
        if let Some(op) = successor.filter(|&it| graph.is_repeat(it, &links, edit)) {
            return Ok(op);
        }
        let id = graph.edit_id(&links, edit, &mut self.id_cache, &mut self.scratch);
        let existing = graph.existing(&links, successor, id, &mut self.id_cache);
        Ok(existing.unwrap_or_else(|| graph.push_edit(id, &links, edit)))
    }

    /// Adds one insertion for each character of `text`, as typing it would, and returns the last.
    pub fn type_text(
        &mut self,
        mut links: Links,
        mut anchor: Anchor,
        text: &str,
    ) -> Result<Op, Refusal> {
        let mut rest = text.chars();
        loop {
            let edit = Edit::Insert { anchor, text: rest.next().into_iter().collect() };
            let end = self.graph().end();
            let op = self.edit(links, &edit)?;
            let graph = &mut self.dossier.graph;
            if op == end {
                // What follows a new keystroke is new too, and as well formed.
                graph.continue_typing(links.author, rest.as_str());
                return Ok(Op(graph.end().0 - 1));
            }
            // The keystrokes that follow an old one are here too, for as long as the text agrees.
            let char = graph.chars_of(op).start;
            let held = graph.chars(char + 1..graph.run_around(char).end).zip(rest.clone());
            let same = held.take_while(|(held, typed)| held == typed).count();
            rest.by_ref().take(same).for_each(drop);
            let last = Op(op.0 + same as u32);
            if rest.as_str().is_empty() {
                return Ok(last);
            }
            (links, anchor) =
                (Links::following(links.author, last), Anchor::after(char + same as u32));
        }
    }

    /// Adds a grant, revocation, charter or endorsement. `prev` and `basis` must be permission operations.
    pub fn deed(
        &mut self,
        author: Key,
        prev: Option<Op>,
        basis: &[Op],
        after: &[Op],
        deed: &Deed,
    ) -> Result<Op, Refusal> {
        let (permission, kept_edits) = self.spell_out(author, prev, basis, after, deed);
        self.permission(permission, after, &kept_edits)
    }

    /// A deed as an operation with no salt, and the edits that it keeps.
    pub(super) fn spell_out(
        &self,
        author: Key,
        prev: Option<Op>,
        basis: &[Op],
        after: &[Op],
        deed: &Deed,
    ) -> (Permission, Vec<Op>) {
        let graph = self.graph();
        let sorted_ids = |ops: &[Op]| {
            let mut ids = Vec::from_iter(ops.iter().map(|&op| graph.id(op)));
            ids.sort_unstable();
            ids
        };
        let mut kept_edits = Vec::new();
        let action = match deed {
            &Deed::Grant(who, role) => Action::Grant { who, role, waives: Vec::new() },
            &Deed::WaivingGrant(who, role, ref waives) => {
                Action::Grant { who, role, waives: waives.iter().copied().collect() }
            }
            &Deed::Endorse(motion) => Action::Endorse { motion: graph.id(motion) },
            Deed::Charter { follows, trustees, quorum, upholds, drops } => {
                Action::Charter(Charter {
                    follows: graph.id(*follows),
                    trustees: trustees.clone(),
                    quorum: *quorum,
                    upholds: sorted_ids(upholds),
                    drops: sorted_ids(drops),
                })
            }
            Deed::Revoke(who, keep) => {
                let kept: Vec<Op>;
                (kept, kept_edits) = keep.iter().partition(|&&op| graph.entry_of(op).is_some());
                Action::Revoke {
                    who: *who,
                    keep: sorted_ids(&kept),
                    keep_edits: graph.digest_of(&kept_edits),
                }
            }
        };
        let prev = prev.map(|prev| graph.id(prev));
        let permission = Permission {
            author,
            prev,
            basis: sorted_ids(basis),
            after: graph.digest_of(after),
            salt: None,
            action,
        };
        (permission, kept_edits)
    }

    /// Adds a permission operation, given the operations that its two digests stand for.
    pub fn permission(
        &mut self,
        permission: Permission,
        after: &[Op],
        kept_edits: &[Op],
    ) -> Result<Op, Refusal> {
        let graph = &mut self.dossier.graph;
        let (mut after, mut kept_edits) = (after.to_vec(), kept_edits.to_vec());
        check_set(&mut after)?;
        check_set(&mut kept_edits)?;
        let mut keep_digest = None;
        if let Action::Revoke { who, keep_edits, .. } = permission.action {
            let theirs = kept_edits.iter().all(|&op| graph.is_edit_by(op, who));
            require(theirs, "`keep` must be by the person revoked")?;
            keep_digest = keep_edits;
        }
        let agree = permission.after == graph.digest_of(&after)
            && keep_digest == graph.digest_of(&kept_edits);
        require(agree, "a permission operation came with links other than its own")?;
        graph.push_permission(permission, &after, &kept_edits)
    }

    /// Keeps a signature that no pack requires yet. The caller answers for its being good.
    pub fn keep_proof(&mut self, op: Op, proof: Proof) {
        if self.dossier.graph.keep_proof(op, proof, &mut self.id_cache) && op < self.start.end {
            self.newly_proven.push(op);
        }
    }

    /// Ends the draft, and cuts it into blocks. `prove` is asked for each signature that those need
    /// and lack, and the caller answers for their being good.
    pub fn seal(
        mut self,
        mut prove: impl FnMut(&Graph, Op) -> Option<Proof>,
    ) -> Result<Batch<'a>, Refusal> {
        let mut blocks = Vec::new();
        let mut start = self.graph().seams.last().copied().unwrap_or(Op(0));
        while start < self.graph().end() {
            let end = self.graph().block_end(start..self.graph().end());
            if end == start {
                return Err(Malformed::TooLarge("an operation").into());
            }
            blocks.push((start..end, self.witnesses(start..end, &mut prove)?));
            self.dossier.graph.seams.push(end);
            start = end;
        }
        Ok(Batch::new(self, blocks))
    }

    /// Keeps and returns the signatures that a block of these operations needs.
    fn witnesses(
        &mut self,
        ops: Range<Op>,
        prove: &mut impl FnMut(&Graph, Op) -> Option<Proof>,
    ) -> Result<Vec<Witness>, Refusal> {
        let needed = self.graph().proofs_needed(&Vec::from_iter(self.graph().pieces(ops)));
        let witness = |op| {
            // A sender leaves out old signatures that we had, and we may have let one go since.
            let is_old = op < self.start.end;
            let refusal = if is_old { Refusal::MissingAncestor } else { Refusal::Unproven };
            let kept = self.graph().proof(op).copied();
            let proof = kept.or_else(|| prove(self.graph(), op)).ok_or(refusal)?;
            self.keep_proof(op, proof);
            Ok(self.graph().witness(op, proof))
        };
        needed.into_iter().map(witness).collect()
    }

    /// Ends the draft with no signatures and no blocks, for a host that made these operations up and
    /// holds their authors' keys. The next draft to be sealed is asked for what they need.
    pub fn defer_proofs(self) -> Batch<'a> {
        Batch::new(self, Vec::new())
    }

    /// Ends a draft that has one author.
    pub fn seal_as(self, signer: &Signer, claimed_at_s: u32) -> Result<Batch<'a>, Refusal> {
        self.seal(|graph, op| {
            (graph.author(op) == signer.key()).then(|| signer.prove(graph.id(op), claimed_at_s))
        })
    }
}

impl Drop for Draft<'_> {
    fn drop(&mut self) {
        // A page of the snapshot has been lost, or the graph is broken otherwise. Nobody will use it again.
        if std::thread::panicking() {
            return;
        }
        let graph = &mut self.dossier.graph;
        for &op in &self.newly_proven {
            graph.proofs.forget(op);
        }
        if graph.end() != self.start.end || graph.seams.len() != self.start.seams {
            graph.roll_back(self.start);
        }
        graph.edition = self.start.edition;
    }
}

fn check_set(ops: &mut [Op]) -> Result<(), Malformed> {
    if ops.len() > limits::LINKS {
        return Err(Malformed::TooLarge("a set of links"));
    }
    ops.sort_unstable();
    let distinct = ops.is_sorted_by(|earlier, later| earlier < later);
    if distinct { Ok(()) } else { Err(Malformed::NotCanonical("a set of links")) }
}
