//! Signing operations with the links that an honest author supplies.

use super::{Act, Batch, Deed, Dossier, Draft, Links, View};
use crate::{
    Anchor, Edit, Key, Log, Op, Refusal, Role, Signer,
    graph::{Cut, Graph},
    limits,
};

/// What someone's next operation links.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Footing {
    /// The `prev` of an edit.
    pub last_edit: Option<Op>,
    /// The `prev` of a permission operation.
    pub last_permission: Option<Op>,
    /// The heads of the [essentials](View::essentials), though not always the fewest.
    pub heads: Vec<Op>,
    /// The heads of the permission operations among those.
    pub basis: Vec<Op>,
    /// The grants to them that their edits have not yet named.
    pub claims: Vec<Op>,
}

impl View<'_> {
    /// What an operation that `who` signs on this version links.
    pub fn footing(&self, who: Key) -> Footing {
        let (graph, ledger) = (self.graph(), self.ledger());
        let mut heads = self.essentials().tips(graph);
        heads.retain(|&tip| !self.is_linked(tip));
        let basis = ledger.heads(self.essential_entries()).into_iter();
        let basis = basis.map(|entry| graph.op_of(entry)).collect();
        let last_edit = self.longest_tip(who, Log::Edits);
        Footing {
            last_edit,
            last_permission: self.longest_tip(who, Log::Permissions),
            heads: latest(heads, limits::LINKS),
            basis: latest(basis, limits::LINKS),
            claims: self.unclaimed(who, last_edit),
        }
    }

    /// Someone whose backup was restored has two branches. Always continuing the longer lets the
    /// other lie.
    fn longest_tip(&self, who: Key, log: Log) -> Option<Op> {
        let graph = self.graph();
        let tips = graph.branches_of(who, log).iter().filter_map(|&branch| {
            let seq = self.seqs(branch).last()?;
            Some((seq, graph.branch(branch).op_at(seq)))
        });
        tips.max().map(|(_, tip)| tip)
    }

    fn unclaimed(&self, who: Key, last_edit: Option<Op>) -> Vec<Op> {
        let graph = self.graph();
        let is_claimed = |grant| graph.has_claimed(last_edit, grant);
        let seats =
            self.ledger().seats_of(who).iter().filter(|seat| self.roster().passed(seat.grant));
        let grants =
            seats.filter(|seat| seat.role >= Role::Editor).map(|seat| graph.op_of(seat.grant));
        let mut claims =
            latest(grants.filter(|&grant| !is_claimed(grant)).collect(), limits::CLAIMS);
        claims.sort_unstable_by_key(|&grant| graph.id(grant));
        claims
    }
}

/// The last `limit` of `ops` to have arrived. A flood must not stop anyone from signing.
fn latest(mut ops: Vec<Op>, limit: usize) -> Vec<Op> {
    ops.sort_unstable();
    ops.split_off(ops.len().saturating_sub(limit))
}

/// A draft by one person, in which each operation follows the last.
///
/// It signs whatever it is given, as anyone can. Whether that will count is for
/// [`View::require`] and the other planning methods of [`View`] to say beforehand.
pub struct Author<'a> {
    draft: Draft<'a>,
    signer: &'a Signer,
    claimed_at_s: u32,
    footing: Footing,
    /// The lapsed grants to the signer that nothing signed so far reaches.
    lapsed: Vec<Op>,
}

impl Dossier {
    /// Begins signing on the present version. The time is for display only.
    pub fn author<'a>(&'a mut self, signer: &'a Signer, claimed_at_s: u32) -> Author<'a> {
        let footing = self.now().footing(signer.key());
        self.author_on(footing, signer, claimed_at_s)
    }

    /// Begins signing on any footing.
    pub fn author_on<'a>(
        &'a mut self,
        mut footing: Footing,
        signer: &'a Signer,
        claimed_at_s: u32,
    ) -> Author<'a> {
        let mut lapsed = self.unclaimed_lapsed(signer.key(), footing.last_edit);
        let links = Vec::from_iter(footing.heads.iter().copied().chain(footing.last_edit));
        self.claim_lapsed(&links, &mut lapsed, &mut footing.claims);
        Author { draft: self.draft(), signer, claimed_at_s, footing, lapsed }
    }
}

impl<'a> Author<'a> {
    /// The graph, with what has been signed so far at its end.
    pub fn graph(&self) -> &Graph {
        self.draft.graph()
    }

    /// Signs an edit.
    pub fn edit(&mut self, edit: &Edit) -> Result<Op, Refusal> {
        if !self.lapsed.is_empty() {
            // An anchor may be in excluded text, whose past no head reaches.
            let mut links = self.graph().references(edit);
            links.retain(|&link| link < self.draft.added().start);
            self.draft.dossier.claim_lapsed(&links, &mut self.lapsed, &mut self.footing.claims);
        }
        let Footing { last_edit: prev, heads, claims, .. } = &self.footing;
        let is_news = heads.iter().any(|&head| Some(head) != *prev);
        let after = self.draft.link_set(if is_news { heads.clone() } else { Vec::new() })?;
        let op = self
            .draft
            .edit(Links { author: self.signer.key(), prev: *prev, after, claims }, edit)?;
        self.footing.claims.clear();
        self.footing.last_edit = Some(op);
        self.footing.heads = vec![op];
        Ok(op)
    }

    /// Inserts text of any length, in as few operations as the limit allows, and returns the last.
    pub fn insert(&mut self, mut anchor: Anchor, mut text: &str) -> Result<Op, Refusal> {
        loop {
            let (part, rest) = text.split_at(text.floor_char_boundary(limits::INSERT_BYTES));
            let op = self.edit(&Edit::Insert { anchor, text: part.into() })?;
            if rest.is_empty() {
                return Ok(op);
            }
            anchor = Anchor::after(self.graph().chars_of(op).end - 1);
            text = rest;
        }
    }

    /// Signs a grant, revocation, charter or endorsement.
    pub fn deed(&mut self, deed: &Deed) -> Result<Op, Refusal> {
        let after = match deed {
            Deed::Revoke(_, keep) => self.whole_past(keep),
            Deed::Grant(..) | Deed::Charter { .. } | Deed::Endorse(_) => self.footing.heads.clone(),
        };
        let Footing { last_permission: prev, basis, .. } = &self.footing;
        let basis = self.graph().complete_basis(basis, &after);
        let op = self.draft.deed(self.signer.key(), *prev, &basis, &after, deed)?;
        self.footing.last_permission = Some(op);
        self.footing.basis = vec![op];
        self.footing.heads = vec![op];
        Ok(op)
    }

    /// Signs the operations of an act. Returns its charter if it has one, and otherwise the first.
    pub fn act(&mut self, act: &Act) -> Result<Option<Op>, Refusal> {
        act.perform(|deed| self.deed(deed))
    }

    /// Ends the draft.
    pub fn seal(self) -> Result<Batch<'a>, Refusal> {
        self.draft.seal_as(self.signer, self.claimed_at_s)
    }

    /// A revocation links the end of every branch in its past rather than just the heads, so that
    /// their signatures travel with it.
    fn whole_past(&mut self, keep: &[Op]) -> Vec<Op> {
        if let Some(edit) = self.footing.last_edit.filter(|edit| self.draft.added().contains(edit))
        {
            self.draft
                .keep_proof(edit, self.signer.prove(self.graph().id(edit), self.claimed_at_s));
        }
        let Footing { heads, basis, last_permission, .. } = &self.footing;
        let graph = self.graph();
        let mut past = Cut::default();
        graph.add_provable_history(
            &mut past,
            heads.iter().chain(basis).chain(last_permission).chain(keep).copied(),
        );
        latest(
            past.branches().filter_map(|branch| past.last(graph, branch)).collect(),
            limits::LINKS / 2,
        )
    }
}
