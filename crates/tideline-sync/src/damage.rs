//! Knowing what a damaged disk has lost, and when all of it is back.
//!
//! A lost block cannot say what it held, and if it was the last, no other block misses it. So the
//! host keeps an [`Inventory`] apart from the blocks. It names the tips of the graph, and holding a
//! tip means holding its whole past. A replica is damaged until it holds every tip of its inventory
//! again and can apply every block that it has, or until the user accepts the loss.

use std::collections::BTreeSet;

use tideline_core::{
    Digest, Key, Log, Malformed,
    codec::{Put, Reader},
    graph::{Graph, Name},
    rule::Standing,
};

use crate::{Disk, Millis, Position, Replica, replica::Origin};

/// What a disk should hold. The default says nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Inventory {
    /// It covers every block before this position.
    end: Position,
    tips: BTreeSet<Name>,
    /// Everyone who is removed, in order.
    removed: Vec<Key>,
    /// Every member, in order.
    members: Vec<Key>,
    /// The digest of each unapplied block that the user has given up waiting for.
    given_up: Vec<Digest>,
}

impl Inventory {
    /// Its bytes.
    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::from(self.end.to_le_bytes());
        out.put_list(&Vec::from_iter(&self.tips), |tip, out| tip.encode(out));
        for people in [&self.removed, &self.members] {
            out.put_list(people, |key, out| out.put(&key.0));
        }
        out.put_list(&self.given_up, |digest, out| out.put(&digest.0));
        out
    }

    /// Reads what [`Inventory::encode`] wrote.
    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        const WHAT: &str = "an inventory";
        let from = &mut Reader::new(bytes);
        Ok(Self {
            end: Position::from_le_bytes(from.array()?),
            tips: BTreeSet::from_iter(from.list(usize::MAX, WHAT, Name::decode)?),
            removed: from.list(usize::MAX, WHAT, Key::decode)?,
            members: from.list(usize::MAX, WHAT, Key::decode)?,
            given_up: from.list(usize::MAX, WHAT, Digest::decode)?,
        })
    }

    /// Everyone whom it lists as removed, in order.
    pub fn removed(&self) -> &[Key] {
        &self.removed
    }
}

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
    /// Who looks like a member only because a removal is missing: theirs, or their sponsor's.
    pub barred: Vec<Key>,
}

/// The part of an inventory that a replica still lacks.
#[derive(Debug, Default)]
pub(crate) struct Loss {
    lacking: Inventory,
    has_unlisted_blocks: bool,
}

impl Loss {
    /// The loss of a disk that had `inventory`, and has lost no block from `intact_from` on.
    pub fn new(inventory: Inventory, intact_from: Position) -> Self {
        Self { has_unlisted_blocks: intact_from > inventory.end, lacking: inventory }
    }

    /// Adds tips that were lost from somewhere other than the log.
    pub fn add(&mut self, tips: impl Iterator<Item = Name>) {
        self.lacking.tips.extend(tips);
    }

    /// Strikes off what `graph` holds.
    pub fn review(&mut self, graph: &Graph) {
        self.lacking.tips.retain(|tip| graph.locate(tip).is_none());
        if !self.has_permissions() {
            self.lacking.removed.clear();
        }
    }

    /// Whether the user has given up waiting for the block with this digest.
    pub fn is_given_up(&self, digest: Digest) -> bool {
        self.lacking.given_up.binary_search(&digest).is_ok()
    }

    fn has_permissions(&self) -> bool {
        self.lacking.tips.iter().any(|tip| tip.log == Log::Permissions)
    }
}

impl<D: Disk> Replica<D> {
    /// Whether something that was saved here is missing, or cannot be applied.
    pub fn is_damaged(&self) -> bool {
        self.loss.has_unlisted_blocks || !self.loss.lacking.tips.is_empty() || self.stranded() > 0
    }

    /// What that is.
    pub fn damage(&self) -> Option<Damage> {
        let (graph, tips) = (self.dossier.graph(), &self.loss.lacking.tips);
        let gap = |tip: &Name| tip.seq.saturating_sub(graph.longest_log_like(tip)) as usize + 1;
        let members = self.dossier.roster().members().map(|(member, _)| member);
        self.is_damaged().then(|| Damage {
            missing: tips.iter().map(gap).sum::<usize>().max(self.stranded()),
            stranded: self.stranded(),
            has_own_work: tips.iter().any(|tip| self.signer.key().0.starts_with(&tip.author)),
            has_permissions: self.loss.has_permissions(),
            has_unlisted_blocks: self.loss.has_unlisted_blocks,
            barred: members.filter(|&member| self.is_barred(member)).collect(),
        })
    }

    /// Whether `peer` had been removed before permission operations were lost, or is a newcomer whom
    /// no member of that time let in. Until those are back it is sent nothing new, whatever the
    /// roster says.
    pub fn is_barred(&self, peer: Key) -> bool {
        let Inventory { removed, members, .. } = &self.loss.lacking;
        let (ledger, roster) = (self.dossier.graph().ledger(), self.dossier.roster());
        let was_member = |who| members.binary_search(&who).is_ok();
        let is_vouched_for = || {
            let mut grants = ledger.seats_of(peer).iter().map(|seat| seat.grant);
            grants.any(|grant| roster.stands(grant) && was_member(ledger.get(grant).author))
        };
        removed.binary_search(&peer).is_ok()
            || !(removed.is_empty() || was_member(peer) || is_vouched_for())
    }

    /// Everyone who is removed or barred, in order. When this changes, the host should save the
    /// inventory at once.
    pub fn removed(&self) -> Vec<Key> {
        let people = self.dossier.roster().people();
        let removed = people.filter(|(_, standing)| matches!(standing, Standing::Removed(_)));
        let mut removed = Vec::from_iter(removed.map(|(who, _)| who));
        removed.extend(&self.loss.lacking.removed);
        removed.sort_unstable();
        removed.dedup();
        removed
    }

    /// What the disk should hold, whose next block will be at `end`. It includes what is missing.
    pub fn inventory(&self, end: Position) -> Inventory {
        let (graph, set_aside) = (self.dossier.graph(), self.manifest().tips());
        let Loss { lacking, has_unlisted_blocks } = &self.loss;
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
            end: if *has_unlisted_blocks { lacking.end } else { end },
            tips: held.chain(lacking.tips.iter().copied()).collect(),
            removed: self.removed(),
            members: if lacking.removed.is_empty() {
                self.dossier.roster().members().map(|(member, _)| member).collect()
            } else {
                lacking.members.clone()
            },
            given_up: lacking.given_up.clone(),
        }
    }

    /// Notes that the host has lost something of which it cannot say what it was.
    pub fn note_unlisted_loss(&mut self) {
        self.loss.has_unlisted_blocks = true;
    }

    /// Stops waiting for what is missing, and so lifts every bar. Stranded blocks stay on the disk,
    /// and are still applied if their ancestors ever come.
    pub fn accept_loss(&mut self, now: Millis) {
        let mut given_up = Vec::from_iter(self.index.stranded.iter().map(|it| it.digest));
        given_up.sort_unstable();
        self.loss = Loss::new(Inventory { given_up, ..Inventory::default() }, 0);
        self.give_up_set_aside();
        self.review_access(now);
    }

    /// How many operations are in blocks that cannot be applied, and are still waited for.
    pub fn stranded(&self) -> usize {
        self.count_stranded(false)
    }

    /// How many are in such blocks that the user has given up.
    pub fn given_up(&self) -> usize {
        self.count_stranded(true)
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

    fn count_stranded(&self, is_given_up: bool) -> usize {
        let blocks = self.index.stranded.iter();
        let wanted = blocks.filter(|block| self.loss.is_given_up(block.digest) == is_given_up);
        wanted.map(|block| block.operations).sum()
    }
}
