//! Knowing what a damaged disk has lost, and when all of it is back.
//!
//! A lost block cannot say what it held, and if it was the last, no other block misses it. So the
//! host keeps an [`Inventory`] apart from the blocks. It names the tips of the graph, and holding a
//! tip means holding its whole past. A replica is damaged until it holds every tip of its inventory
//! again and can apply every block that it has, or until the user accepts the loss.

use std::collections::{BTreeMap, BTreeSet};

use tideline_core::{Digest, Key, Log, Role, graph::Name};

use super::bars::Bars;
use crate::{
    Disk, Inventory, Millis, Position, Replica, blocks::Stranded, limits, replica::Origin,
};

/// What is wrong with a replica whose disk was damaged.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Damage {
    /// At least this many operations were saved here and are not applied.
    pub missing: usize,
    /// This many operations are still on the disk, in blocks that cannot be applied.
    pub stranded: usize,
    /// Whether the user's own work is known to be missing. Perhaps nobody else has it.
    pub has_own_work: bool,
    /// Whether a permission operation is known to be missing.
    pub has_permissions: bool,
    /// Whether blocks were lost that no inventory covers. Nothing can show that those are back.
    pub has_unlisted_blocks: bool,
    /// Whether word of removals may be lost, and nothing says whom they removed.
    pub has_lost_notices: bool,
    /// Whether a removal is known to be missing, so that nobody is sent anything new.
    pub lacks_removal: bool,
    /// Whose removal is missing, and who looks like a member only because their sponsor's is.
    pub barred: Vec<Key>,
    /// The people who are known to have work among what is missing.
    pub authors: Vec<Key>,
}

/// The part of an inventory that a replica still lacks.
#[derive(Debug, Default)]
pub(super) struct Loss {
    pub lacking: Inventory,
    /// Whether the load found that the disk has lost any block.
    has_lost_blocks: bool,
}

impl Loss {
    /// The loss of a disk that had `inventory`, and has lost no block from `intact_from` on.
    pub fn new(mut inventory: Inventory, intact_from: Position) -> Self {
        let has_unlisted_blocks = intact_from > inventory.end;
        // There may have been a removal among them.
        inventory.rollback.must_listen |= has_unlisted_blocks;
        inventory.has_unlisted_blocks |= has_unlisted_blocks;
        Self { lacking: inventory, has_lost_blocks: intact_from > 0 }
    }

    /// Stranded blocks are saved work, though no tip leads to them. So it is a new loss if one has gone.
    pub fn note_stranded(&mut self, stranded: &[Stranded]) {
        let is_short = self.given_up_among(stranded).len() < self.lacking.given_up.len();
        self.lacking.has_unlisted_blocks |= is_short && self.has_lost_blocks;
    }

    /// The digests of those `blocks` that the user has given up waiting for, in order.
    fn given_up_among(&self, blocks: &[Stranded]) -> Vec<Digest> {
        let found = BTreeSet::from_iter(blocks.iter().map(|it| it.digest));
        self.lacking.given_up.iter().copied().filter(|it| found.contains(it)).collect()
    }

    /// The tips that are missing.
    pub fn tips(&self) -> &BTreeSet<Name> {
        &self.lacking.tips
    }

    /// Whether any of them is this author's.
    pub fn has_work_of(&self, author: Key) -> bool {
        self.lacking.tips.iter().any(|tip| author.0.starts_with(&tip.author))
    }

    /// Whether the user has given up waiting for the block with this digest.
    pub fn is_given_up(&self, digest: Digest) -> bool {
        self.lacking.given_up.binary_search(&digest).is_ok()
    }

    /// Whether a permission operation of the inventory is missing.
    pub fn has_permissions(&self) -> bool {
        self.lacking.tips.iter().any(|tip| tip.log == Log::Permissions)
    }
}

impl<D: Disk> Replica<D> {
    /// Whether something that was saved here is missing, or cannot be applied.
    pub fn is_damaged(&self) -> bool {
        let lacking = &self.soundness.loss.lacking;
        lacking.has_unlisted_blocks
            || lacking.lacks_unnamed_removal()
            || !lacking.tips.is_empty()
            || !lacking.bars.awaited.is_empty()
            || self.stranded() > 0
    }

    /// What that is.
    pub fn damage(&self) -> Option<Damage> {
        self.is_damaged().then_some(())?;
        let (graph, lacking) = (self.dossier.graph(), &self.soundness.loss.lacking);
        let gap = |tip: &Name| tip.seq.saturating_sub(graph.longest_log_like(tip)) as usize + 1;
        let stranded = self.awaited_blocks().flat_map(|block| &block.signed);
        let logs =
            BTreeSet::from_iter(lacking.tips.iter().chain(stranded).map(|it| (it.author, it.log)));
        let has_work = |who: &Key| logs.iter().any(|(author, _)| who.0.starts_with(author));
        let permissions = self.dossier.permissions();
        let barred = BTreeSet::from_iter(
            lacking.bars.missing(permissions, self.owner()).chain(self.barred()),
        );
        Some(Damage {
            missing: lacking.tips.iter().map(gap).sum::<usize>().max(self.stranded()),
            stranded: self.stranded(),
            has_own_work: self.soundness.loss.has_work_of(self.owner()),
            has_permissions: logs.iter().any(|&(_, log)| log == Log::Permissions),
            has_unlisted_blocks: lacking.has_unlisted_blocks
                || self.awaited_blocks().any(|block| block.signed.is_empty()),
            has_lost_notices: lacking.lacks_unnamed_removal(),
            lacks_removal: self.lacks_removal(),
            barred: barred.into_iter().collect(),
            authors: permissions.ledger.named().filter(has_work).collect(),
        })
    }

    /// As many of the tips that the disk has lost as a colleague is told of at once.
    pub fn lost_tips(&self) -> Vec<Name> {
        self.soundness.loss.tips().iter().copied().take(limits::LOST_TIPS).collect()
    }

    /// Whether the disk has lost work by the author of any of `names`, which is then needed even if it is
    /// excluded.
    pub fn has_lost_work_like(&self, names: &[Name]) -> bool {
        names
            .iter()
            .any(|name| self.soundness.loss.tips().iter().any(|tip| tip.author == name.author))
    }

    /// Whether `peer` is sent nothing new whatever the roster says, because the disk has lost their
    /// removal or that of whoever let them in.
    pub fn is_barred(&self, peer: Key) -> bool {
        self.soundness.loss.lacking.bars.bars(peer)
    }

    /// The people whom the roster takes for members, and who are barred.
    pub fn barred(&self) -> Vec<Key> {
        let members = self.dossier.permissions().roster.members().map(|(member, _)| member);
        members.filter(|&member| self.is_barred(member)).collect()
    }

    /// The members whom only the barred have promoted, each with their earlier role.
    pub fn promoted_by_the_barred(&self) -> &BTreeMap<Key, Role> {
        &self.soundness.loss.lacking.bars.promoted
    }

    /// Whether `saved` lists just the removals and bars that there are now. If not, the host should
    /// save the inventory at once.
    pub fn has_removals_of(&self, saved: &Inventory) -> bool {
        let Bars { awaited, given_up, denied_text, .. } = self.bars_to_keep();
        awaited == saved.bars.awaited
            && given_up == saved.bars.given_up
            && denied_text == saved.bars.denied_text
    }

    fn bars_to_keep(&self) -> Bars {
        self.soundness.loss.lacking.bars.to_keep(self.dossier.permissions())
    }

    /// What the disk should hold, whose next block will be at `end`. It includes what is missing.
    pub fn inventory(&self, end: Position) -> Inventory {
        let (graph, set_aside) = (self.dossier.graph(), self.manifest().tips());
        let lacking = &self.soundness.loss.lacking;
        // The part of a branch that counts stays in the log when the rest is set aside.
        let mut tips = graph.whole().tips(graph);
        // A partner may have sent the beginning of such work again, and the next division takes it out.
        tips.retain(|&tip| {
            let name = graph.name(tip);
            let onward = Name::all_at(graph.author(tip), name.log, name.seq..u32::MAX);
            set_aside.range(onward).next().is_none()
        });
        let held = [tips, self.essentials.cut.tips(graph)].concat();
        let held = held.into_iter().map(|tip| graph.name(tip)).filter(|it| !set_aside.contains(it));
        Inventory {
            // A later inventory knows no more of the lost blocks than the one that missed them.
            end: if lacking.has_unlisted_blocks { lacking.end } else { end },
            tips: held.chain(lacking.tips.iter().copied()).collect(),
            bars: self.bars_to_keep(),
            covers_notices: true,
            has_lost_notices: lacking.has_lost_notices,
            unsaved_notices: lacking.unsaved_notices.clone(),
            has_unlisted_removals: lacking.has_unlisted_removals,
            survivors: lacking.survivors.clone(),
            rollback: self.soundness.rollback.clone(),
            is_incomplete: !self.is_complete,
            has_unlisted_blocks: lacking.has_unlisted_blocks,
            given_up: self.soundness.loss.given_up_among(&self.index.stranded),
        }
    }

    /// Notes that the host has lost something of which it cannot say what it was.
    pub fn note_unlisted_loss(&mut self) {
        self.soundness.loss.lacking.has_unlisted_blocks = true;
    }

    /// Stops waiting for what is missing. Whoever is barred stays so. Stranded blocks stay on the
    /// disk, and are still applied if their ancestors ever come.
    pub fn accept_loss(&mut self, now: Millis) {
        if self.damage().is_some_and(|it| it.has_permissions || it.has_unlisted_blocks) {
            self.note_forgotten_votes();
        }
        let mut given_up = Vec::from_iter(self.index.stranded.iter().map(|it| it.digest));
        given_up.sort_unstable();
        let Inventory { mut bars, survivors, .. } =
            std::mem::take(&mut self.soundness.loss.lacking);
        bars.give_up();
        self.soundness.loss =
            Loss::new(Inventory { given_up, bars, survivors, ..Inventory::default() }, 0);
        self.give_up_set_aside();
        self.review_access(now);
    }

    /// Lifts the bars that have outlasted an accepted loss, so that the roster alone decides.
    pub fn lift_bars(&mut self, now: Millis) {
        self.soundness.loss.lacking.bars.given_up.clear();
        self.review_access(now);
    }

    /// How many operations are in blocks that cannot be applied, and are still waited for.
    pub fn stranded(&self) -> usize {
        self.awaited_blocks().map(|block| block.operations).sum()
    }

    /// How many are in such blocks that the user has given up.
    pub fn given_up(&self) -> usize {
        self.index.stranded.iter().map(|block| block.operations).sum::<usize>() - self.stranded()
    }

    /// The packs of all the blocks that cannot be applied, given up or not, in order.
    pub fn stranded_packs(&self) -> impl Iterator<Item = &[u8]> {
        self.index.stranded.iter().filter(|it| it.pack.is_some()).map(|it| it.block.as_bytes())
    }

    /// Applies the stranded blocks that now can be, and removes those that are no longer needed.
    pub(crate) fn release_stranded(&mut self, now: Millis) {
        for stranded in std::mem::take(&mut self.index.stranded) {
            let is_applied = match &stranded.pack {
                Some(pack) => self.take(pack, Origin::Trusted.into(), &|| false, now).is_ok(),
                None => stranded.is_replaced_in(self.dossier.graph()),
            };
            if is_applied {
                // Its operations are in other blocks now. If it stays, they are only met twice.
                _ = self.disk.remove(stranded.position);
            } else {
                self.index.stranded.push(stranded);
            }
        }
    }

    fn awaited_blocks(&self) -> impl Iterator<Item = &Stranded> {
        self.index.stranded.iter().filter(|block| !self.soundness.loss.is_given_up(block.digest))
    }
}
