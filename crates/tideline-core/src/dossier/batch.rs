//! Operations that are proven but not yet decided.

use std::{borrow::Cow, collections::BTreeMap, ops::Range};

use super::{
    Dossier, Draft,
    coverage::{Coverage, Windows},
    next_links::LastSigned,
};
use crate::{
    Block, Key, Log, Op, TextChange,
    graph::{BranchId, Graph},
    pack::{Body, Witness},
    rule::{Ledger, Roster},
};

/// A sealed [`Draft`]. The host may measure it, preview it and store it before it takes effect.
#[must_use = "dropping a batch takes its operations out again"]
pub struct Batch<'a> {
    draft: Draft<'a>,
    /// The operations of each block, with the signatures that it carries.
    blocks: Vec<(Range<Op>, Vec<Witness>)>,
    /// The records of its one block, if they came in a form that can be stored.
    received: Option<Body>,
    /// Who signed it on this replica, and what they must follow next if it is committed.
    pub(super) signed: Option<(Key, LastSigned)>,
}

/// What a batch changed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Update {
    /// The operations that were new.
    pub added: Range<Op>,
    /// The steps from the old texts to the new, if they were asked for. They include the text of
    /// deleted documents.
    pub text: Vec<TextChange>,
    /// Whether there was a permission operation.
    pub permissions: bool,
    /// Whether the list of documents, a name or a comment may have changed.
    pub catalogue: bool,
    /// By author, how many earlier edits no longer count.
    pub excluded: BTreeMap<Key, u64>,
    /// By author, how many count again.
    pub restored: BTreeMap<Key, u64>,
}

impl Update {
    /// What is known of a batch before it is decided.
    pub(super) fn of(added: Range<Op>, permissions: bool) -> Self {
        let (text, excluded, restored) = Default::default();
        Self { added, text, permissions, catalogue: false, excluded, restored }
    }
}

/// What a batch would do to permissions, and to the edits that were here before it.
#[derive(Clone, Debug)]
pub struct Preview {
    /// The new access roster.
    pub roster: Roster,
    /// The new applied roster.
    pub applied_roster: Roster,
    /// The seqs of the edits that would no longer count.
    pub excluded: Vec<(BranchId, Range<u32>)>,
    /// The seqs of those that would count again.
    pub restored: Vec<(BranchId, Range<u32>)>,
}

impl<'a> Batch<'a> {
    pub(super) fn new(draft: Draft<'a>, blocks: Vec<(Range<Op>, Vec<Witness>)>) -> Self {
        Self { draft, blocks, received: None, signed: None }
    }

    /// Offers the body of the pack that it was read from. That is stored if it is exactly one block.
    pub(crate) fn came_as(mut self, body: Option<Body>) -> Self {
        let added = self.added();
        let is_one_block = matches!(&self.blocks[..], [(ops, _)] if *ops == added);
        self.received =
            body.filter(|it| is_one_block && it.operations == added.end.0 - added.start.0);
        self
    }

    /// The graph, with the batch's operations at its end.
    pub fn graph(&self) -> &Graph {
        self.draft.graph()
    }

    /// The operations that are new.
    pub fn added(&self) -> Range<Op> {
        self.draft.added()
    }

    /// The dossier. Only its graph holds the batch: all that is decided is as it was before.
    pub fn dossier(&self) -> &Dossier {
        self.draft.dossier
    }

    /// Whether it holds a permission operation.
    pub fn has_permissions(&self) -> bool {
        self.graph().ledger().len() > self.draft.start.entries
    }

    /// The permission state as it would be after the batch.
    pub fn roster(&self) -> Cow<'_, Roster> {
        if self.has_permissions() {
            let mut roster = self.draft.dossier.roster().clone();
            roster.catch_up(self.graph().ledger());
            Cow::Owned(roster)
        } else {
            Cow::Borrowed(&self.draft.dossier.roster)
        }
    }

    /// What to store, with the operations in each block.
    pub fn blocks(&self) -> impl Iterator<Item = (Range<Op>, Block)> {
        self.blocks.iter().map(|(ops, signed)| match &self.received {
            Some(body) => (ops.clone(), Block { pack: body.in_rows(signed, &[]) }),
            None => (ops.clone(), self.graph().encode_block(ops.clone(), signed)),
        })
    }

    /// Decides the batch's permission operations, and changes nothing.
    ///
    /// ```
    /// # use tideline_core::{Anchor, Founding, Dossier, Signer};
    /// # let ann = Signer::from_seed([1; 32]);
    /// # let mut dossier = Dossier::create(Founding::sole(ann.key(), [7; 32]), &ann, 0)?;
    /// # use tideline_core::Role;
    /// let dee = Signer::from_seed([2; 32]).key();
    /// let invitation = dossier.now().plan_grant(ann.key(), dee, Role::Editor)?;
    /// let mut author = dossier.author(&ann, 0);
    /// author.act(&invitation)?;
    ///
    /// let batch = author.seal()?;
    /// assert_eq!(batch.preview().roster.role(dee), Some(Role::Editor));
    /// drop(batch);
    /// assert_eq!(dossier.roster().role(dee), None);
    /// # Ok::<(), Box<dyn std::error::Error>>(())
    /// ```
    pub fn preview(&self) -> Preview {
        self.preview_under(&self.roster(), self.access_roster().1.into_owned())
    }

    /// As [`Batch::preview`], but as it will be once the other trustees have joined the batch in
    /// voting for every charter that it writes and every motion that it endorses.
    pub fn preview_with_quorum(&self) -> Preview {
        let ledger = self.graph().ledger();
        let motion = |entry| ledger.motion(entry).or(ledger.follows(entry).map(|_| entry));
        let motions =
            Vec::from_iter(ledger.entries().skip(self.draft.start.entries).filter_map(motion));
        let decide = |ledger: &Ledger| Roster::decide_with_quorum_for(ledger, &motions);
        self.preview_under(&decide(ledger), decide(&self.access_roster().0))
    }

    fn preview_under(&self, roster: &Roster, access_roster: Roster) -> Preview {
        let (dossier, graph) = (&*self.draft.dossier, self.graph());
        let (mut excluded, mut restored) = (Vec::new(), Vec::new());
        let mut walks = dossier.verdicts.walks.clone();
        let mut coverage = Coverage::new(graph, roster, &mut walks);
        let affected = roster.differences(graph.ledger(), &dossier.roster);
        for &branch in affected.into_iter().flat_map(|who| graph.branches_of(who, Log::Edits)) {
            let old = dossier.verdicts.windows.get(branch.index()).cloned().unwrap_or_default();
            let end = graph.branch(branch).end_before(self.added().start);
            for (seqs, counts) in Windows::changes(&old, &coverage.windows(branch), end) {
                let changed = if counts { &mut restored } else { &mut excluded };
                changed.push((branch, seqs));
            }
        }
        Preview { roster: access_roster, applied_roster: roster.clone(), excluded, restored }
    }

    /// Decides and shows the operations.
    pub fn commit(self) -> Update {
        self.finish(false)
    }

    /// As [`Batch::commit`], and lists the changes to text for an editor.
    pub fn commit_with_changes(self) -> Update {
        self.finish(true)
    }

    fn finish(mut self, list_changes: bool) -> Update {
        let draft = &mut self.draft;
        let since = std::mem::replace(&mut draft.start, draft.dossier.graph.mark());
        draft.newly_proven.clear();
        draft.dossier.last_signed.extend(self.signed);
        draft.dossier.decide(since, list_changes)
    }
}
