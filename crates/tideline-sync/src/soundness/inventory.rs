//! What a disk should hold, and what its replica must remember of past losses. A host keeps this
//! apart from the blocks, since it is needed just when some of those are gone.

use std::{collections::BTreeSet, ops::Range};

use tideline_core::{
    Digest, Key, Malformed, OpId,
    codec::{Put, Reader},
    graph::{Graph, Name},
};

use super::{
    bars::{Bars, Removals},
    listening::Listening,
    rollback::Rollback,
};
use crate::Position;

const WHAT: &str = "an inventory";

/// What a disk should hold. The default says nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Inventory {
    /// It covers every block before this position.
    pub(super) end: Position,
    pub(super) tips: BTreeSet<Name>,
    pub(super) bars: Bars,
    /// The digest of each unapplied block that the user has given up waiting for.
    pub(super) given_up: Vec<Digest>,
    /// Whether `bars` covers the removals that are only notices, as that of format 3 did not.
    pub(super) covers_notices: bool,
    /// Whether word of removals may be lost, and nothing says whom they removed.
    pub(super) has_lost_notices: bool,
    /// The stubs of notices that removed nobody knows whom, and are waited for.
    pub(super) unsaved_notices: BTreeSet<OpId>,
    /// Whether `bars` was lost, so that any permission operation which is missing may be a removal.
    pub(super) has_unlisted_removals: bool,
    /// While a removal may be missing: the tips of what cannot have been written after it.
    pub(super) survivors: Option<Vec<Name>>,
    pub(super) rollback: Rollback,
    pub(super) is_incomplete: bool,
    /// Whether blocks were lost that no inventory covers.
    pub(super) has_unlisted_blocks: bool,
}

impl Inventory {
    /// What is known of a disk on which none is found. It can still be [extended](Inventory::extend).
    pub fn lost() -> Self {
        Self { has_unlisted_removals: true, ..Self::default() }
    }

    /// The position before which it covers every block.
    pub fn end(&self) -> Position {
        self.end
    }

    /// Adds the `ends` of the blocks at `positions`, some of which were stored after it was saved. The
    /// disk has lost no block from `intact_from` on.
    pub fn extend(&mut self, positions: Range<Position>, ends: Vec<Name>, intact_from: Position) {
        // Names do not say whom a lost block may have removed.
        self.rollback.must_listen |= intact_from > self.end;
        self.tips.extend(ends);
        if positions.contains(&self.end) {
            self.end = positions.end;
        }
    }

    /// Whether it is of a first copy that was still arriving.
    pub fn is_incomplete(&self) -> bool {
        self.is_incomplete
    }

    /// Whether a removal may be missing of which nothing says whom it removed.
    pub(super) fn lacks_unnamed_removal(&self) -> bool {
        self.has_lost_notices || self.has_unlisted_removals || !self.unsaved_notices.is_empty()
    }

    /// Whether it shows that the disk holds no removal of any of these `people`.
    pub fn clears(&self, mut people: impl Iterator<Item = Key>) -> bool {
        let knows_all =
            self.covers_notices && !self.has_unlisted_blocks && !self.lacks_unnamed_removal();
        knows_all && !people.any(|who| self.bars.bars(who))
    }

    /// Whether it lists no operation, removal or block, so that there is nothing to keep.
    pub fn is_empty(&self) -> bool {
        self.tips.is_empty() && self.bars.is_empty() && self.given_up.is_empty()
    }

    /// Whether it lists some operations, and `graph` holds them all.
    pub fn is_held_by(&self, graph: &Graph) -> bool {
        !self.tips.is_empty() && self.tips.iter().all(|tip| graph.locate(tip).is_some())
    }

    /// Its bytes. They begin with all that an inventory of format 3 held.
    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::from(self.end.to_le_bytes());
        out.put_list(&Vec::from_iter(&self.tips), |tip, out| tip.encode(out));
        put_keys(self.bars.awaited.keys(), &mut out);
        put_keys(&self.bars.members, &mut out);
        out.put_list(&self.given_up, |digest, out| out.put(&digest.0));

        put_revocations(&self.bars.awaited, &mut out);
        put_keys(self.bars.given_up.keys(), &mut out);
        put_revocations(&self.bars.given_up, &mut out);
        out.put_byte(self.has_lost_notices.into());
        out.put_option(self.survivors.as_ref(), |tips, out| out.put_list(tips, Name::encode));
        out.put_byte(self.rollback.must_listen.into());
        out.put_option(self.rollback.heard_trustees.as_ref(), put_keys);
        let has_stubs = !self.unsaved_notices.is_empty();
        let denied = &self.bars.denied_text;
        let flags = [
            self.is_incomplete,
            self.has_unlisted_blocks,
            has_stubs,
            self.has_unlisted_removals,
            !denied.is_empty(),
            self.rollback.listening.is_some(),
        ];
        out.put_byte(flags.into_iter().rev().fold(0, |byte, flag| byte << 1 | u8::from(flag)));
        if has_stubs {
            put_ids(&self.unsaved_notices, &mut out);
        }
        if !denied.is_empty() {
            put_keys(denied.keys(), &mut out);
            put_revocations(denied, &mut out);
        }
        if let Some(Listening { known, excused, heard, hubs }) = &self.rollback.listening {
            put_keys(known, &mut out);
            put_keys(excused, &mut out);
            put_keys(heard, &mut out);
            out.put(hubs);
        }
        out
    }

    /// Reads what [`Inventory::encode`] wrote.
    pub fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        let nothing_known = |who| (who, BTreeSet::new());
        let mut inventory = Self {
            end: Position::from_le_bytes(from.array()?),
            tips: BTreeSet::from_iter(from.list(usize::MAX, WHAT, Name::decode)?),
            bars: Bars {
                awaited: keys(from)?.into_iter().map(nothing_known).collect(),
                members: keys(from)?,
                ..Bars::default()
            },
            given_up: from.list(usize::MAX, WHAT, Digest::decode)?,
            covers_notices: !from.rest().is_empty(),
            ..Self::default()
        };
        if inventory.covers_notices {
            read_revocations(&mut inventory.bars.awaited, from)?;
            inventory.bars.given_up = keys(from)?.into_iter().map(nothing_known).collect();
            read_revocations(&mut inventory.bars.given_up, from)?;
            inventory.has_lost_notices = from.flag()?;
            inventory.survivors = from.option(|from| from.list(usize::MAX, WHAT, Name::decode))?;
            inventory.rollback = Rollback {
                must_listen: from.flag()?,
                heard_trustees: from.option(keys)?,
                listening: None,
            };
            let flags = from.byte()?;
            (inventory.is_incomplete, inventory.has_unlisted_blocks) =
                (flags & 1 != 0, flags & 2 != 0);
            inventory.has_unlisted_removals = flags & 8 != 0;
            if flags & 4 != 0 {
                inventory.unsaved_notices.extend(from.list(usize::MAX, WHAT, OpId::decode)?);
            }
            if flags & 16 != 0 {
                inventory.bars.denied_text = keys(from)?.into_iter().map(nothing_known).collect();
                read_revocations(&mut inventory.bars.denied_text, from)?;
            }
            if flags & 32 != 0 {
                inventory.rollback.listening = Some(Listening {
                    known: keys(from)?,
                    excused: keys(from)?,
                    heard: keys(from)?,
                    hubs: from.array()?,
                });
            }
        }
        Ok(inventory)
    }
}

fn put_keys<'a>(keys: impl IntoIterator<Item = &'a Key>, out: &mut Vec<u8>) {
    out.put_list(&Vec::from_iter(keys), |key, out| out.put(&key.0));
}

fn keys(from: &mut Reader) -> Result<BTreeSet<Key>, Malformed> {
    from.list(usize::MAX, WHAT, Key::decode).map(BTreeSet::from_iter)
}

fn put_revocations(removals: &Removals, out: &mut Vec<u8>) {
    removals.values().for_each(|ids| put_ids(ids, out));
}

fn put_ids(ids: &BTreeSet<OpId>, out: &mut Vec<u8>) {
    out.put_list(&Vec::from_iter(ids), |id, out| out.put(&id.0));
}

fn read_revocations(removals: &mut Removals, from: &mut Reader) -> Result<(), Malformed> {
    for ids in removals.values_mut() {
        ids.extend(from.list(usize::MAX, WHAT, OpId::decode)?);
    }
    Ok(())
}
