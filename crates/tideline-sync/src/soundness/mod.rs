//! The one place that says whether a copy is whole and sound.
//!
//! Whatever is worked out from a copy with a [`Flaw`] may be wrong for want of what it lacks: the
//! work that a revocation keeps, the text that is exported, the people who are carried into a move.
//! So all of those ask here first. Typing and reading never do, since the owner must be able to work.
//!
//! It also says what the copy may send. One that knows of a missing removal cannot pass that on, so
//! a colleague would hand its new text to the person removed. It therefore sends only what cannot have
//! been written after the removal, which is enough for two damaged copies to mend each other.

mod bars;
mod damage;
mod inventory;
mod listening;
mod lost_notices;
mod proofs;
mod rollback;

use std::collections::BTreeSet;

use tideline_core::{
    Key,
    graph::{Cut, Graph, Name},
};

pub(crate) use self::{bars::Bars, listening::Listening};
pub use self::{
    damage::Damage, inventory::Inventory, lost_notices::Stub, proofs::Proofs,
    rollback::EarlierCopies,
};
use self::{damage::Loss, lost_notices::is_held, rollback::Rollback};
use crate::{CopyState, Disk, Position, Replica, blocks::Stranded};

/// What a replica's disk has lost or may have forgotten, and whom it keeps out for that.
#[derive(Debug, Default)]
pub(crate) struct Soundness {
    loss: Loss,
    rollback: Rollback,
    /// See [`Replica::rely_on`].
    relied_on: BTreeSet<Key>,
    /// See [`Replica::mind`].
    earlier_copies: Option<EarlierCopies>,
    /// See [`Replica::sendable`].
    sendable: Option<Cut>,
    /// The people whom the host bars, for a removal in another dossier.
    barred_by_host: BTreeSet<Key>,
}

impl Soundness {
    /// That of a disk which had `inventory`, and has lost no block from `intact_from` on.
    pub fn new(inventory: Inventory, intact_from: Position) -> Self {
        let mut loss = Loss::new(inventory, intact_from);
        Self { rollback: std::mem::take(&mut loss.lacking.rollback), loss, ..Self::default() }
    }

    /// The tips that the disk has lost.
    pub fn lost_tips(&self) -> &BTreeSet<Name> {
        self.loss.tips()
    }

    /// Whether any of them is this author's. Even excluded work of theirs is then needed.
    pub fn has_lost_work_of(&self, author: Key) -> bool {
        self.loss.has_work_of(author)
    }

    /// Adds tips that were lost from somewhere other than the log.
    pub fn note_lost(&mut self, tips: impl Iterator<Item = Name>) {
        self.loss.lacking.tips.extend(tips);
    }

    /// Strikes off the lost tips that `graph` holds.
    pub fn note_held(&mut self, graph: &Graph) {
        self.loss.lacking.tips.retain(|tip| graph.locate(tip).is_none());
    }

    /// Holds the blocks that were found `stranded` to the inventory's list of them.
    pub fn note_stranded(&mut self, stranded: &[Stranded]) {
        self.loss.note_stranded(stranded);
    }

    /// Who is barred because the disk has lost a removal.
    pub fn bars(&self) -> &Bars {
        &self.loss.lacking.bars
    }

    /// Lifts any bar on `who` that has outlasted an accepted loss, since the user has decided afresh.
    pub fn note_decided(&mut self, who: Key) {
        self.loss.lacking.bars.given_up.remove(&who);
    }

    /// How far a restored copy has got with listening, while it is.
    pub fn listening(&self) -> Option<&Listening> {
        self.rollback.listening.as_ref()
    }

    /// The people whom the host bars, for a removal in another dossier.
    pub fn barred_by_host(&self) -> &BTreeSet<Key> {
        &self.barred_by_host
    }

    /// Replaces those, and says whether that is a change.
    pub fn set_barred_by_host(&mut self, people: BTreeSet<Key>) -> bool {
        std::mem::replace(&mut self.barred_by_host, people) != self.barred_by_host
    }
}

/// Why a copy lacks something that it ought to hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The disk has lost something that was saved. [`Replica::damage`] says what.
    Damaged,
    /// The first copy is only half received.
    Incomplete,
}

impl<D: Disk> Replica<D> {
    /// What keeps this copy from being whole and sound, if anything does.
    pub fn flaw(&self) -> Option<Flaw> {
        if self.is_damaged() {
            Some(Flaw::Damaged)
        } else {
            (!self.is_complete).then_some(Flaw::Incomplete)
        }
    }

    /// Whether someone who is given all of this copy may take their own for complete, by a session or
    /// a mailbox. A copy that has merely lost some work is no worse than one that has yet to get it.
    pub fn can_vouch(&self) -> bool {
        self.copy_state() == CopyState::Complete
    }

    /// All that members may be sent, by any route, unless they may be sent everything.
    pub fn sendable(&self) -> Option<&Cut> {
        self.soundness.sendable.as_ref()
    }

    /// All that may go in a bundle, unless everything may. Unlike [`Replica::sendable`], this does not
    /// wait for a restored copy to have listened, since the user chooses who gets a bundle.
    pub fn shareable(&self) -> Option<Cut> {
        self.lacks_removal().then(|| self.survivors().unwrap_or_default())
    }

    /// Whether a removal is missing, or every record that would show that is.
    pub fn lacks_removal(&self) -> bool {
        let lacking = &self.soundness.loss.lacking;
        lacking.lacks_unnamed_removal()
            || lacking.bars.missing(self.dossier.permissions(), self.owner()).next().is_some()
    }

    /// The people who are barred because the disk has lost their removal, members or not.
    pub fn lost_removals(&self) -> BTreeSet<Key> {
        let bars = &self.soundness.loss.lacking.bars;
        let missing = bars.missing(self.dossier.permissions(), self.owner());
        missing.chain(bars.given_up.keys().copied()).collect()
    }

    /// Brings the bars up to date, and with them what may be sent and what a removal may let its
    /// subject read. Says whether more may be sent than before, or the listening has ended.
    pub(crate) fn review_soundness(&mut self) -> bool {
        let (graph, lacks_permissions) =
            (self.dossier.graph(), self.soundness.loss.has_permissions());
        let (me, survivors) = (self.signer.key(), self.survivors().unwrap_or_default());
        let lacking = &mut self.soundness.loss.lacking;
        let permissions = self.dossier.permissions();
        lacking.bars.review(permissions, me, lacks_permissions, &lacking.tips, &survivors);
        lacking.has_unlisted_removals &= lacks_permissions;
        lacking.unsaved_notices.retain(|&id| !is_held(self.dossier.permissions(), id));
        if lacking.bars.is_empty() && !lacking.lacks_unnamed_removal() {
            lacking.survivors = None;
        } else if lacking.survivors.is_none() {
            // What followed a lost operation is stranded with it, but what followed a notice is not.
            let tips = if lacks_permissions { graph.whole().tips(graph) } else { Vec::new() };
            lacking.survivors = Some(tips.into_iter().map(|tip| graph.name(tip)).collect());
        }
        let survivors = self.survivors();
        // Nobody knows what was written before a removal that missed a move, so its repetition links nothing.
        let roster = self.dossier.permissions().roster;
        let bars_member =
            self.soundness.barred_by_host.iter().any(|&who| roster.role(who).is_some());
        let nothing = bars_member.then(Cut::default);
        self.dossier.set_horizon(nothing.or(survivors.clone()));
        let has_listened = self.review_listening();
        let sendable = if self.must_listen() {
            Some(Cut::default())
        } else if self.lacks_removal() {
            // Joining blocks would leave an old edit with no signature but that of a new one.
            self.index.tail.clear();
            survivors
        } else {
            None
        };
        let before = std::mem::replace(&mut self.soundness.sendable, sendable);
        has_listened
            || before.is_some_and(|it| {
                self.soundness.sendable.as_ref().is_none_or(|now| !it.covers(now))
            })
    }

    /// While a removal may be missing: what cannot have been written after it.
    fn survivors(&self) -> Option<Cut> {
        let (graph, tips) = (self.dossier.graph(), self.soundness.loss.lacking.survivors.as_ref()?);
        Some(graph.cut_of(tips.iter().filter_map(|tip| graph.locate(tip))))
    }
}
