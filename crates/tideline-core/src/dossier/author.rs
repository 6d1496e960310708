//! Signing operations with the links that an honest author supplies.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use super::{
    Act, Batch, Deed, Dossier, Draft, NextLinks, Recorder, Splice,
    merge::tables::may_shape_a_table, next_links::LastSigned, suggestions::Reliance,
};
use crate::{
    After, Anchor, Attribute, Char, Edit, Key, Links, Log, Op, Permission, Proof, Refusal, Signer,
    error::require,
    graph::{Cut, Graph},
    limits,
    rule::Entry,
};

/// A draft by one person, in which each operation follows the last.
///
/// It signs whatever it is given, as anyone can. Whether that will count is for
/// [`View::require`](super::View::require) and the other planning methods to say beforehand.
pub struct Author<'a> {
    draft: Draft<'a>,
    signer: &'a Signer,
    pub(super) claimed_at_s: u32,
    links: NextLinks,
    /// The lapsed grants to the signer that nothing signed so far reaches.
    lapsed: Vec<Op>,
    /// What the replica will remember having signed, unless the links were chosen by the caller.
    signed: Option<LastSigned>,
    /// Whether the next edit must have a salt, even if it has nothing new to link.
    needs_salt: bool,
    /// What some colleague is known to hold.
    shared: Cut,
    pub(super) recorder: Recorder,
    /// The characters that [`Author::insert`] has signed, in order.
    inserted: Vec<Range<Char>>,
    /// The last format of each attribute that has been signed, by the root of its document.
    pub(super) formats: BTreeMap<(Char, Attribute), Op>,
    pub(super) reliance: Reliance,
}

impl Dossier {
    /// Begins signing on the present version. The time is for display only.
    pub fn author<'a>(&'a mut self, signer: &'a Signer, claimed_at_s: u32) -> Author<'a> {
        let signed = self.last_signed.get(&signer.key()).cloned().unwrap_or_default();
        let links = self.now().next_links_after(signer.key(), &signed);
        // Whatever this replica has not just signed may have been followed already, by an edit that is forgotten.
        let needs_salt = links.last_edit != signed.edit;
        Author { signed: Some(signed), needs_salt, ..self.author_on(links, signer, claimed_at_s) }
    }

    /// Keeps the edits beyond `horizon` out of the past of the permission operations that are signed
    /// from now on, but for those that a revocation keeps. Someone who is removed may read the past
    /// of their removal, so one that replaces a lost removal must not reach what was written since.
    pub fn set_horizon(&mut self, horizon: Option<Cut>) {
        self.horizon = horizon;
    }

    /// Whether a [horizon](Dossier::set_horizon) is set.
    pub fn has_horizon(&self) -> bool {
        self.horizon.is_some()
    }

    /// Signs the last of the signer's own edits on each branch of `version`, so that it can be proved
    /// without their later ones. Each claims the time of the next signature that is kept.
    pub fn prove_own_ends(&mut self, signer: &Signer, version: &Cut) {
        let graph = &mut self.graph;
        let branches = graph.branches_of(signer.key(), Log::Edits).iter();
        for end in Vec::from_iter(branches.filter_map(|&branch| version.last(graph, branch))) {
            let next = graph.next_proven(end).and_then(|next| graph.proof(next));
            let proof = signer.prove(graph.id(end), next.map_or(0, |it| it.claimed_at_s));
            graph.keep_proof(end, proof, &mut Default::default());
        }
    }

    /// Begins signing with any links.
    pub fn author_on<'a>(
        &'a mut self,
        links: NextLinks,
        signer: &'a Signer,
        claimed_at_s: u32,
    ) -> Author<'a> {
        let lapsed = self.unclaimed_lapsed(signer.key(), links.last_edit);
        let linked =
            Vec::from_iter(links.after.iter().chain(&links.waived).copied().chain(links.last_edit));
        let recorder = Recorder::new(links.last_edit, links.seen.clone());
        let draft = self.draft();
        let mut author = Author {
            draft,
            signer,
            claimed_at_s,
            links,
            lapsed,
            signed: None,
            needs_salt: true,
            shared: Cut::default(),
            recorder,
            inserted: Vec::new(),
            formats: BTreeMap::new(),
            reliance: Reliance::default(),
        };
        author.claim_lapsed(linked);
        author
    }
}

impl<'a> Author<'a> {
    /// The graph, with what has been signed so far at its end.
    pub fn graph(&self) -> &Graph {
        self.draft.graph()
    }

    /// Who is signing.
    pub fn key(&self) -> Key {
        self.signer.key()
    }

    /// The dossier, which shows nothing of this draft.
    pub(super) fn dossier(&self) -> &Dossier {
        self.draft.dossier
    }

    /// The same, for what it remembers of the signer's earlier work.
    pub(super) fn dossier_mut(&mut self) -> &mut Dossier {
        self.draft.dossier
    }

    /// The first operation of this draft.
    pub(super) fn start(&self) -> Op {
        self.draft.added().start
    }

    /// What plans the records that go with each [replacement](Author::replace).
    pub fn recorder(&mut self) -> &mut Recorder {
        &mut self.recorder
    }

    pub(super) fn recorder_and_dossier(&mut self) -> (&mut Recorder, &Dossier) {
        (&mut self.recorder, self.draft.dossier)
    }

    /// Signs the records and marks that are due before replacing a stretch with some text.
    pub(super) fn announce(&mut self, splice: &Splice, text: &str) -> Result<(), Refusal> {
        self.rely_for_replacement(
            &splice.deleted,
            (!text.is_empty()).then_some(splice.anchor.char),
        )?;
        let (dossier, drafted) = (&*self.draft.dossier, self.draft.added());
        let deleted = splice.deleted.iter().flat_map(|chars| [chars.start, chars.end - 1]);
        let touched = deleted.chain((!text.is_empty()).then_some(splice.anchor.char));
        // Text that was signed in this draft is not placed yet, and nobody else has changed it.
        let is_placed = |&char: &Char| !drafted.contains(&dossier.graph.origin(char).0);
        let touched = Vec::from_iter(touched.filter(is_placed));
        let change = (!splice.deleted.is_empty(), text);
        let mut edits = touched.first().map_or(Vec::new(), |&char| {
            self.recorder.before_editing_formatted(dossier, dossier.root_of(char), change)
        });
        edits.extend(self.recorder.before_changing(dossier, touched.iter().copied()));
        edits.extend(self.recorder.records_of_moves(dossier, &touched));
        let mut ends = touched.first().into_iter().chain(touched.iter().skip(1).next_back());
        if ends.any(|&it| may_shape_a_table(dossier, it, text)) {
            edits.extend(self.recorder.record_all(dossier));
        }
        edits.iter().try_for_each(|edit| self.edit(edit).map(drop))
    }

    /// Comments on the text from one character to another.
    pub fn comment(&mut self, [first, last]: [Char; 2], text: String) -> Result<Op, Refusal> {
        let records = self.recorder.records_of_moves(self.draft.dossier, &[first, last]);
        records.iter().try_for_each(|record| self.edit(record).map(drop))?;
        self.edit(&Edit::Comment { first, last, text, claimed_at_s: Some(self.claimed_at_s) })
    }

    /// Replies to a comment, or to the last reply to one.
    pub fn reply(&mut self, to: Op, text: String) -> Result<Op, Refusal> {
        self.edit(&Edit::Reply { to, text, claimed_at_s: Some(self.claimed_at_s) })
    }

    /// Signs an edit.
    pub fn edit(&mut self, edit: &Edit) -> Result<Op, Refusal> {
        self.graph().check_references(edit)?;
        self.rely_for(edit)?;
        if !self.lapsed.is_empty() {
            // What an edit refers to has a past of its own, which the permission heads need not reach.
            self.claim_lapsed(self.graph().references(edit));
        }
        self.name_waived();
        if self.needs_salt && self.links.after.is_empty() && self.signer.has_entropy() {
            // Only an `after` brings a salt, and this one adds nothing to the edit's past.
            self.links.after.extend(self.links.last_edit);
        }
        let NextLinks { last_edit: prev, after, claims, .. } = &self.links;
        let mut links =
            Links { author: self.signer.key(), prev: *prev, after: After::unsalted(after), claims };
        links.after.salt = self.draft.salt(self.signer, links, edit);
        let op = self.draft.edit(links, edit)?;

        self.needs_salt = false;
        self.links.last_edit = Some(op);
        self.links.after.clear();
        self.links.claims.clear();
        self.links.seen.insert(self.draft.graph(), op);
        if let Some(signed) = &mut self.signed {
            signed.edit = Some(op);
            signed.heads.clone_from(&self.links.basis);
        }
        Ok(op)
    }

    /// Gives the next edit a salt, as the first that a replica signs has. A host calls this whenever its
    /// memory may have been put back to an earlier state.
    pub fn salt_next_edit(&mut self) {
        self.needs_salt = true;
    }

    /// Gives the next edit these edits in its past. Otherwise it has only those that it refers to.
    pub fn put_after(&mut self, edits: Vec<Op>) {
        self.claim_lapsed(edits.clone());
        let after = BTreeSet::from_iter(self.links.after.iter().copied().chain(edits));
        self.links.after = self.graph().fair_share(Vec::from_iter(after));
    }

    /// Gives the next edit the history of these operations as its past, and nothing that has come
    /// since but the signer's own edits.
    pub fn put_only_after(&mut self, ops: Vec<Op>) {
        let graph = self.draft.graph();
        let past = graph.history(ops.iter().copied());
        self.links.claims.retain(|&grant| past.contains(graph, grant));
        self.links.basis.retain(|&head| past.contains(graph, head));
        self.links.after.clear();
        self.put_after(ops);
    }

    /// Inserts text of any length, in as few operations as the limit allows, and returns the last.
    pub fn insert(&mut self, mut anchor: Anchor, mut text: &str) -> Result<Op, Refusal> {
        loop {
            let (part, rest) = text.split_at(text.floor_char_boundary(limits::INSERT_BYTES));
            let op = self.edit(&Edit::Insert { anchor, text: part.into() })?;
            self.inserted.push(self.graph().chars_of(op));
            if rest.is_empty() {
                return Ok(op);
            }
            // With its own signature, each part can travel in a small pack.
            self.keep_proof(op);
            anchor = Anchor::after(self.graph().chars_of(op).end - 1);
            text = rest;
        }
    }

    /// The last so many characters that were [inserted](Author::insert).
    pub(super) fn last_inserted(&self, count: u32) -> Vec<Char> {
        let backward = self.inserted.iter().rev().flat_map(|chars| chars.clone().rev());
        let mut chars = Vec::from_iter(backward.take(count as usize));
        chars.reverse();
        chars
    }

    /// Whether a character has its place in the text, as those of this draft do not.
    pub(super) fn is_placed(&self, char: Char) -> bool {
        !self.draft.added().contains(&self.graph().origin(char).0)
    }

    /// Notes that a colleague holds these operations, so they are no part of a backlog.
    pub fn note_shared(&mut self, held: &Cut) {
        self.shared.merge(held);
    }

    /// Signs a grant, revocation, charter or endorsement.
    pub fn deed(&mut self, deed: &Deed) -> Result<Op, Refusal> {
        let (me, last) = (self.key(), self.links.last_permission);
        let mut linked = Vec::new();
        if let Deed::Revoke(who, keep) = deed {
            self.forget_unkept(*who, keep);
            linked.extend(keep);
        }
        let (roster, usual) = (self.dossier().roster(), (last, self.links.basis.as_slice()));
        let held = (&self.links.seen, &self.shared);
        let beside = self.graph().links_beside_appointments(me, deed, usual, held);
        let is_beside = beside.is_some();
        let (last, heads) = beside.unwrap_or_else(|| (last, self.links.basis.clone()));
        if let Some(links) = self.graph().discreet_links(roster, me, deed, last, &heads) {
            let op = self.deed_after(deed, links.prev, &links.basis, linked)?;
            self.add_head(op, &links.basis);
            return Ok(op);
        }
        let lightened = match self.graph().may_restore_a_trustee(roster, me, deed) {
            true => Some(Cut::default()),
            false if deed.is_appointment(me) => None,
            false => self.without_own_backlog(&heads),
        };
        linked.extend(self.tips_within_horizon(lightened.as_ref().unwrap_or(&self.links.seen)));
        if lightened.is_some() {
            self.prove_own_ends(&heads, &linked);
        }
        let op = self.deed_after(deed, last, &heads, linked)?;
        if is_beside {
            self.add_head(op, &heads);
            return Ok(op);
        }

        self.links.last_permission = Some(op);
        self.links.basis = vec![op];
        self.links.after = vec![op];
        if let Some(signed) = &mut self.signed {
            signed.permission = Some(op);
        }
        Ok(op)
    }

    /// Signs a deed that has these permission `heads` and `linked` operations in its past.
    fn deed_after(
        &mut self,
        deed: &Deed,
        prev: Option<Op>,
        heads: &[Op],
        linked: Vec<Op>,
    ) -> Result<Op, Refusal> {
        let basis = self.graph().complete_basis(heads, &linked);
        let after = match deed {
            Deed::Revoke(..) => self.unpinned_ends(prev, &basis, linked),
            _ => self.unreached(&basis, linked),
        };
        let after = self.graph().fair_share(after);
        self.claim_lapsed([basis.as_slice(), &after].concat());
        let (mut permission, kept) = self.draft.spell_out(self.key(), prev, &basis, &after, deed);
        if self.signer.has_entropy() {
            permission.salt = Some(self.signer.salt(permission.id(self.dossier().id())));
        }
        self.draft.permission(permission, &after, &kept)
    }

    /// Signs a permission operation that was made on an earlier version, with the links that it has.
    pub(super) fn permission(
        &mut self,
        permission: Permission,
        after: &[Op],
        kept_edits: &[Op],
    ) -> Result<(), Refusal> {
        require(permission.author == self.key(), "a rehearsal must be the signer's own")?;
        let graph = self.graph();
        let basis = permission.basis.iter().filter_map(|&id| graph.ledger().find(id));
        let basis = Vec::from_iter(basis.map(|entry| graph.op_of(entry)));
        self.claim_lapsed([basis.as_slice(), after].concat());
        let op = self.draft.permission(permission, after, kept_edits)?;
        self.add_head(op, &basis);
        Ok(())
    }

    /// Has a permission operation take the place of the heads in its `basis`, and stand beside the rest.
    fn add_head(&mut self, op: Op, basis: &[Op]) {
        for heads in [&mut self.links.basis, &mut self.links.after] {
            heads.retain(|head| !basis.contains(head));
            heads.push(op);
            *heads = self.draft.graph().fair_share(std::mem::take(heads));
            heads.sort_unstable();
        }
        self.links.last_permission = Some(op);
        if let Some(signed) = &mut self.signed {
            signed.permission = Some(op);
        }
    }

    /// Keeps a signature by someone else. The caller answers for its being good.
    pub(super) fn keep_others_proof(&mut self, op: Op, proof: Proof) {
        self.draft.keep_proof(op, proof);
    }

    /// Signs the operations of an act. Returns its charter if it has one, and otherwise the first.
    pub fn act(&mut self, act: &Act) -> Result<Option<Op>, Refusal> {
        act.perform(|deed| self.deed(deed))
    }

    /// Ends the draft.
    pub fn seal(self) -> Result<Batch<'a>, Refusal> {
        let mut batch = self.draft.seal_as(self.signer, self.claimed_at_s)?;
        batch.signed = self.signed.map(|signed| (self.signer.key(), signed));
        Ok(batch)
    }

    /// Puts the waived revocations in the next edit's `after`, at the expense of other links if need be.
    fn name_waived(&mut self) {
        let waived = BTreeSet::from_iter(std::mem::take(&mut self.links.waived));
        self.links.after.retain(|link| !waived.contains(link));
        self.links.after.truncate(limits::LINKS.saturating_sub(waived.len()));
        self.links.after.extend(waived);
    }

    /// Has the next edit claim the lapsed grants that it will reach through these operations.
    fn claim_lapsed(&mut self, mut linked: Vec<Op>) {
        // What was signed in this draft has been seen to already, and may yet be dropped.
        linked.retain(|&op| op < self.draft.added().start);
        self.draft.dossier.claim_lapsed(&linked, &mut self.lapsed, &mut self.links.claims);
    }

    fn keep_proof(&mut self, op: Op) {
        self.draft.keep_proof(op, self.signer.prove(self.graph().id(op), self.claimed_at_s));
    }

    /// The tips of those of some edits that a permission operation may have in its past.
    fn tips_within_horizon(&self, seen: &Cut) -> Vec<Op> {
        let graph = self.graph();
        let Some(horizon) = &self.dossier().horizon else { return seen.tips(graph) };
        let mut seen = seen.clone();
        seen.intersect(horizon);
        // An edit that has lost its own signature would bring along the later one that proves it.
        seen.tips(graph).into_iter().filter(|&tip| graph.proof(tip).is_some()).collect()
    }

    /// Leaves out of a revocation's past the edits that it excludes, so that nobody need fetch them.
    fn forget_unkept(&mut self, who: Key, keep: &[Op]) {
        let graph = self.draft.graph();
        let kept = graph.cut_of(keep.iter().copied());
        self.links.seen.intersect_on(graph.branches_of(who, Log::Edits), &kept);
    }

    /// What has been seen, less the author's own edits that are not known to be shared, or linked behind
    /// `basis`, if those are a [heavy backlog](super::own_backlog). Someone who is still alone has
    /// none, since nobody will have a complete copy without it.
    fn without_own_backlog(&self, basis: &[Op]) -> Option<Cut> {
        let (graph, me) = (self.graph(), self.key());
        let mut linked = graph.cut_of(self.afters_behind(basis, |_| true));
        linked.merge(&self.shared);
        let has_company = graph.ledger().named().any(|who| who != me);
        (has_company && graph.is_heavy_backlog(me, &linked, &self.links.seen)).then(|| {
            let mut seen = self.links.seen.clone();
            seen.intersect_on(graph.branches_of(me, Log::Edits), &linked);
            seen
        })
    }

    /// Signs the author's last edits in the history of `basis` and `linked`. A deed's past otherwise runs
    /// on to the next signature that is kept, which may be at the far end of the backlog.
    fn prove_own_ends(&mut self, basis: &[Op], linked: &[Op]) {
        let graph = self.graph();
        let (links, mut past) = ([linked, basis].concat(), Cut::default());
        graph.add_history_without_walking(&mut past, &links);
        graph.add_history(&mut past, links);
        let branches = graph.branches_of(self.key(), Log::Edits).iter();
        for end in Vec::from_iter(branches.filter_map(|&branch| past.last(graph, branch))) {
            self.keep_proof(end);
        }
    }

    /// Those of `edits` that no permission operation in the history of `basis` links already.
    fn unreached(&self, basis: &[Op], mut edits: Vec<Op>) -> Vec<Op> {
        let graph = self.graph();
        let reached = graph.cut_of(self.afters_behind(basis, |_| true));
        edits.retain(|&edit| !reached.contains(graph, edit));
        edits
    }

    /// A revocation links the last edit of every branch in its past rather than just the heads, so
    /// that their signatures travel with it. Those that an earlier revocation carries are left out.
    fn unpinned_ends(&mut self, prev: Option<Op>, basis: &[Op], linked: Vec<Op>) -> Vec<Op> {
        if let Some(edit) = self.links.last_edit.filter(|edit| self.draft.added().contains(edit)) {
            self.keep_proof(edit);
        }
        let graph = self.graph();
        let mut past = Cut::default();
        let permissions = basis.iter().copied().chain(prev);
        graph.add_provable_history(&mut past, permissions.chain(linked));
        let is_revocation = |entry| graph.ledger().is_revocation(entry);
        let pinned = BTreeSet::from_iter(self.afters_behind(basis, is_revocation));
        let edits = past.branches().filter(|&branch| graph.branch(branch).log == Log::Edits);
        let ends = edits.filter_map(|branch| past.last(graph, branch));
        ends.filter(|end| !pinned.contains(end)).collect()
    }

    /// The `after` links of the chosen permission operations in the history of `basis`.
    fn afters_behind(
        &self,
        basis: &[Op],
        is_chosen: impl Fn(Entry) -> bool,
    ) -> impl Iterator<Item = Op> {
        let graph = self.graph();
        let history = graph.ledger().history(basis.iter().filter_map(|&op| graph.entry_of(op)));
        let entries = graph.ledger().entries();
        let chosen = entries.filter(move |&entry| history.contains(entry.0) && is_chosen(entry));
        chosen.flat_map(|entry| graph.piece(graph.op_of(entry)).after()).copied()
    }
}
