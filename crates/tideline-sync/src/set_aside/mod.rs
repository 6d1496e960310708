//! Setting excluded work aside, so that a removal ends its cost.
//!
//! When one person has more excluded work than any honest absence explains, and nothing that counts
//! has it in its past, the log is rewritten without it and it is stored elsewhere, as packs. The
//! replica in memory is left alone, so no session or editor notices. From the next load on, the work
//! is as if it had never come, except that admission does not take it in again.
//!
//! It is brought back as soon as a change of permissions could make any of it count, the log turns out
//! to need it, a member's disk has lost it, it is to be shared or added to, or a member's parcel may
//! build on it. The log is then rewritten again.
//!
//! A host takes these steps in this order. After a crash between any two, every operation is in the
//! log or among the packs, and perhaps in both.
//!
//! 1. [`Replica::begin_division`], and on any thread [`Division::run`] if it
//!    [is worthwhile](Division::is_worthwhile).
//! 2. Add [`Divided::packs`] to those that are set aside.
//! 3. [`Replica::adopt_manifest`]; save the [inventory](Replica::inventory), and then the manifest.
//! 4. [`Replica::replace_log`].
//! 5. Remove the earlier packs.

mod arrivals;
mod burden;
mod division;
mod manifest;
mod sharing;

use std::{collections::BTreeMap, ops::Range};

pub use arrivals::Arrivals;
use burden::{Burden, heavy_burdens};
pub use division::{Divided, Division, add_to_copy};
use division::{take_all, verified};
pub use manifest::Manifest;
use tideline_core::{
    Block, Key, Op, VerifiedPack,
    graph::{Cut, Name},
    rule::{Removal, Standing},
};

use crate::{Access, Disk, Event, Millis, Position, Replica, SaveError, limits, session::Source};

/// What a replica knows of the work that is set aside.
#[derive(Debug, Default)]
pub(crate) struct SetAside {
    pub manifest: Manifest,
    /// Packs that were to be brought back, and build on something that the disk has lost. No partner
    /// who has set the same work aside would send it, so they wait for that.
    waiting: Vec<VerifiedPack>,
    /// Whether the graph holds operations that the log does not.
    is_graph_ahead: bool,
    /// Where those end, if a division took them out of it.
    unstored: Cut,
    /// Whether some of those belong in the log.
    is_rewrite_due: bool,
    /// The heavy burdens when a division was last begun. The same ones would divide the same way.
    examined: BTreeMap<Key, Burden>,
}

impl SetAside {
    pub fn new(manifest: Manifest) -> Self {
        Self { manifest, ..Self::default() }
    }
}

impl<D: Disk> Replica<D> {
    /// The manifest of what is set aside.
    pub fn manifest(&self) -> &Manifest {
        &self.set_aside.manifest
    }

    /// How many operations are set aside and not in the graph. All of them are excluded.
    pub fn operations_set_aside(&self) -> usize {
        self.manifest().absent_operations(self.dossier.graph())
    }

    /// Whether the graph holds operations that the log does not, so that no snapshot of it would fit.
    pub fn is_ahead_of_log(&self) -> bool {
        self.set_aside.is_graph_ahead
    }

    /// Whether the host must [bring back](Replica::bring_back) what is set aside, because some of it
    /// could count. Ask after loading, and after each change of permissions.
    pub fn needs_set_aside_work(&self) -> bool {
        !self.manifest().is_still_excluded(&self.dossier) && self.operations_set_aside() > 0
    }

    /// Applies the packs that were set aside. Whatever they should have held and do not is damage.
    pub fn bring_back(&mut self, packs: &[Vec<u8>], now: Millis) {
        self.set_aside.waiting = verified(packs);
        self.release_set_aside(now);
        let graph = self.dossier.graph();
        self.soundness.note_lost(self.set_aside.manifest.absent(graph).map(|part| part.tip));
        self.set_aside.manifest.forget_absent(graph);
        self.review_allowances();
        self.set_aside.is_graph_ahead = true;
        self.set_aside.is_rewrite_due = true;
        self.release_held(now);
    }

    /// As [`Replica::bring_back`], for a partner's sake. If the packs hold just what the manifest says,
    /// and it records their places, they are stored as they should be and need no rewrite.
    pub fn bring_back_to_serve(&mut self, packs: &[Vec<u8>], now: Millis) {
        let (graph, absent) = (self.dossier.graph(), self.operations_set_aside());
        let is_placed = self.manifest().arrivals().absent_among_first(graph, u32::MAX) == absent;
        let (whole, was_due) = (graph.end().0 as usize + absent, self.set_aside.is_rewrite_due);
        self.bring_back(packs, now);
        let (graph, aside) = (self.dossier.graph(), &mut self.set_aside);
        if is_placed && !was_due && graph.end().0 as usize == whole {
            let tips = aside.manifest.parts.iter().filter_map(|part| graph.locate(&part.tip));
            aside.unstored = graph.cut_of(tips);
            aside.is_rewrite_due = false;
        }
    }

    /// Takes a partner's word of the tips that its disk has lost. Nobody else can send what all have
    /// set aside, so a member who may have lost some of that is worth the cost of loading it.
    pub fn handle_lost_tips(&mut self, peer: Key, lost: &[Name]) {
        let is_set_aside = |lost: &Name| {
            let mut parts = self.manifest().absent(self.dossier.graph());
            parts.any(|part| part.is_in_log_of(lost))
        };
        if self.access(peer) == Access::Member && lost.iter().any(is_set_aside) {
            self.events.push_back(Event::SetAsideWanted(peer));
        }
    }

    /// Takes word that a needed pack of `poster`'s lacks an ancestor. They may have left that out
    /// because it was here before it was set aside, and a member is worth the cost of finding out.
    pub fn seek_ancestor_aside(&mut self, poster: Key) {
        if self.access(poster) == Access::Member && self.operations_set_aside() > 0 {
            self.events.push_back(Event::SetAsideWanted(poster));
        }
    }

    /// Applies those of the packs being brought back that have their ancestors, and says whether
    /// there were any.
    pub(crate) fn release_set_aside(&mut self, now: Millis) -> bool {
        let mut waiting = std::mem::take(&mut self.set_aside.waiting);
        let count = waiting.len();
        take_all(&mut waiting, |pack| {
            let Ok(batch) = self.dossier.stage(pack) else { return false };
            // Blocks on either side of these operations are not neighbours in the graph.
            self.index.tail.clear();
            self.set_aside.is_graph_ahead = true;
            self.set_aside.is_rewrite_due = true;
            let update = crate::replica::commit(batch, self.lists_changes);
            self.updated(update, Source::Elsewhere, now);
            true
        });
        self.set_aside.waiting = waiting;
        self.set_aside.waiting.len() < count
    }

    /// Stops trying the packs that were brought back and lack an ancestor.
    pub(crate) fn give_up_set_aside(&mut self) {
        self.set_aside.waiting.clear();
    }

    /// Whether a division is better left until the dossier is closed or next opened. It copies the
    /// whole log, so in a large dossier a removed person must not be able to cause one at will.
    /// And in no dossier should it overtake work that they are still
    /// handing over, which is the only other cause than a change of permissions.
    pub fn can_division_wait(&self, have_permissions_changed: bool) -> bool {
        let (dossier, SetAside { manifest, is_rewrite_due, .. }) = (&self.dossier, &self.set_aside);
        let counted = dossier.graph().branches().map(|(id, _)| dossier.load_of(id).counted);
        (!have_permissions_changed || counted.sum::<u64>() >= limits::LARGE_DOSSIER_BYTES)
            && !is_rewrite_due
            && manifest.is_still_excluded(dossier)
            && heavy_burdens(dossier, &self.essentials.cut, self.signer.key(), manifest)
                .values()
                .all(Burden::is_within_allowance)
    }

    /// The work of dividing the dossier afresh, if that may be worth doing. A damaged log is left as
    /// it is, since what it lacks could change what is needed.
    pub fn begin_division(&mut self) -> Option<Division> {
        if self.flaw().is_some() || self.needs_set_aside_work() {
            return None;
        }
        let roster = self.dossier.permissions().roster;
        let is_gone = |who| roster.standing(who) == Some(Standing::Removed(Removal::Final));
        let keeps_all = !self.soundness.barred_by_host().iter().copied().all(is_gone);
        let SetAside { manifest, is_rewrite_due, examined, unstored, .. } = &mut self.set_aside;
        let is_required =
            std::mem::take(is_rewrite_due) || !manifest.is_still_excluded(&self.dossier);
        let heavy = heavy_burdens(&self.dossier, &self.essentials.cut, self.signer.key(), manifest);
        let is_new =
            !keeps_all && !heavy.is_empty() && std::mem::replace(examined, heavy) != *examined;
        (is_required || is_new).then(|| Division {
            copy: self.dossier.clone(),
            me: self.signer.key(),
            earlier: manifest.clone(),
            unstored: unstored.clone(),
            is_required,
            keeps_all,
        })
    }

    /// Takes up the manifest of a division, so that the inventory no longer expects its work of the log.
    pub fn adopt_manifest(&mut self, manifest: Manifest) {
        let mut overdrawn = std::mem::take(&mut self.set_aside.manifest.overdrawn);
        overdrawn.retain(|&sponsor| manifest.parts.iter().any(|part| part.sponsor == sponsor));
        self.set_aside.manifest = manifest;
        self.set_aside.manifest.overdrawn = overdrawn;
        self.review_allowances();
    }

    /// Replaces the log, given the `end` of a [`Divided`]. `install` must put that one's blocks in the
    /// place of the log's, followed by the blocks that it is given, and return the latter's positions.
    pub fn replace_log(
        &mut self,
        end: Op,
        install: impl FnOnce(&mut D, &[Block]) -> Result<Range<Position>, D::Error>,
    ) -> Result<(), SaveError<D::Error>> {
        // Even an installation that fails may have taken effect.
        self.set_aside.is_graph_ahead = true;
        let disk = &mut self.disk;
        self.index.store_from(self.dossier.graph(), end, |blocks| install(disk, blocks))?;
        let (graph, parts) = (self.dossier.graph(), &self.set_aside.manifest.parts);
        self.set_aside.unstored = graph.cut_of(parts.iter().filter_map(|it| graph.locate(&it.tip)));
        // Whatever came during the division has just been stored again.
        self.set_aside.unstored.intersect(&graph.before(end));
        self.set_aside.is_graph_ahead = !parts.is_empty();
        Ok(())
    }
}
