//! The ids of operations, most of which are not kept but hashed again when they are needed.
//!
//! An id is 32 bytes, and the keystroke that it names takes about two. A keystroke within a run links
//! only the keystroke before it and, if it erases, the operation that typed the character. So the
//! graph keeps *checkpoints*: the id of the first operation of each run, and of every few after that.
//! Recomputing starts from the nearest checkpoint, and never follows a link out of a run of typing,
//! so no history can make one id cost more than [`MOST_HASHES_FOR_AN_ID`].

use std::ops::Range;

use arrayvec::ArrayVec;

use super::{Body, Effect, Graph};
use crate::{
    Key, Log, Op, OpId, Side,
    codec::Put,
    limits::{ERASING_STRIDE, TYPING_STRIDE},
    memo::Memo,
    operation::short_hash,
};

/// The worst case is an erasure just before a checkpoint. Each erasure since the last checkpoint is
/// hashed. The first of them erases a keystroke just before a checkpoint, the second that checkpoint,
/// and each of the others one more keystroke.
pub const MOST_HASHES_FOR_AN_ID: usize =
    (ERASING_STRIDE - 1) + (TYPING_STRIDE - 1) + (ERASING_STRIDE - 3);

/// The ids that were last recomputed, so that asking for neighbours in either direction takes about one
/// hash each. It must not outlive a roll-back of the graph.
#[derive(Default)]
pub(crate) struct IdCache {
    typing: Stretch<TYPING_STRIDE>,
    erasing: Stretch<ERASING_STRIDE>,
    /// The ids that have been asked for. Colleagues' records and marks link the same few again and again.
    pub asked: Memo<OpId>,
}

/// The ids of a checkpoint and of some operations after it.
#[derive(Default)]
struct Stretch<const STRIDE: usize> {
    checkpoint: u32,
    ids: ArrayVec<OpId, STRIDE>,
}

impl<const STRIDE: usize> Stretch<STRIDE> {
    /// The id of `op`, in the run that begins at `first`. `hash` is given an operation's place in that
    /// run and the id of the operation before.
    fn id(
        &mut self,
        graph: &Graph,
        first: Op,
        op: Op,
        mut hash: impl FnMut(u32, OpId) -> OpId,
    ) -> OpId {
        let distance = (op.0 - first.0) as usize % STRIDE;
        let checkpoint = op.0 - distance as u32;
        if self.ids.is_empty() || self.checkpoint != checkpoint {
            self.checkpoint = checkpoint;
            self.ids.clear();
            self.ids.push(graph.checkpoints.at_or_before(op));
        }
        for next in self.ids.len()..=distance {
            self.ids.push(hash(checkpoint - first.0 + next as u32, self.ids[next - 1]));
        }
        self.ids[distance]
    }
}

impl Graph {
    /// The id of an operation.
    pub fn id(&self, op: Op) -> OpId {
        self.cached_id(op, &mut IdCache::default())
    }

    /// The ids of all operations, in order. This hashes nearly the whole history.
    pub fn ids(&self) -> impl ExactSizeIterator<Item = OpId> + DoubleEndedIterator {
        self.ids_of(Op(0)..self.end())
    }

    /// The ids of consecutive operations, at about one hash each.
    pub fn ids_of(
        &self,
        ops: Range<Op>,
    ) -> impl ExactSizeIterator<Item = OpId> + DoubleEndedIterator {
        let mut cache = IdCache::default();
        (ops.start.0..ops.end.0).map(move |op| self.cached_id(Op(op), &mut cache))
    }

    pub(crate) fn cached_id(&self, op: Op, cache: &mut IdCache) -> OpId {
        if let Some(id) = cache.asked.get(op.0) {
            return id;
        }
        let id = self.checkpoints.get(op).unwrap_or_else(|| {
            let (branch, seq) = self.position(op);
            self.branch(branch).id_if_tip(seq).unwrap_or_else(|| self.recompute_id(op, cache))
        });
        cache.asked.put(op.0, id);
        id
    }

    /// The id of an operation, without relying on the id that any branch has for its tip.
    pub(super) fn recompute_id(&self, op: Op, cache: &mut IdCache) -> OpId {
        let run = &self.runs[self.run_of_op.of(op.0)];
        if !matches!(run.body, Body::Erasing { .. }) || self.checkpoints.get(op).is_some() {
            return self.id_of_insertion(op, &mut cache.typing);
        }
        let hasher = self.keystroke_hasher(self.branch(run.branch).author);
        cache.erasing.id(self, run.first, op, |place, prev| {
            let Effect::Erased { chars, .. } = self.piece(Op(run.first.0 + place)).effect() else {
                unreachable!("every operation of a run does the same")
            };
            let (typed_by, typed) = self.origin(chars.start);
            let insertion = self.id_of_insertion(typed_by, &mut cache.typing);
            hasher.erasing(prev, insertion, chars.start - typed.start)
        })
    }

    /// The id of a keystroke of typing, or of any checkpoint.
    fn id_of_insertion(&self, op: Op, stretch: &mut Stretch<TYPING_STRIDE>) -> OpId {
        let run = &self.runs[self.run_of_op.of(op.0)];
        match (self.checkpoints.get(op), run.body) {
            (None, Body::Typing { first, .. }) => {
                let hasher = self.keystroke_hasher(self.branch(run.branch).author);
                let hash = |place, prev| hasher.typing(prev, self.char(first + place));
                stretch.id(self, run.first, op, hash)
            }
            _ => self.checkpoints.at_or_before(op),
        }
    }

    pub(crate) fn keystroke_hasher(&self, author: Key) -> KeystrokeHasher {
        KeystrokeHasher { dossier: self.ledger.dossier(), author }
    }
}

/// Hashes one author's keystrokes that continue a run, which is most of the hashing that a peer ever
/// does. It writes the same bytes as [`Graph::encoding`], with no allocation.
pub(crate) struct KeystrokeHasher {
    dossier: OpId,
    author: Key,
}

/// The encoding of a keystroke, which takes two blocks of the hash: from 104 to 110 bytes.
struct Encoding {
    blocks: [u8; 128],
    length: usize,
}

impl Put for Encoding {
    #[inline]
    fn put(&mut self, bytes: &[u8]) {
        self.blocks[self.length..][..bytes.len()].copy_from_slice(bytes);
        self.length += bytes.len();
    }
}

impl KeystrokeHasher {
    /// The id of typing `char` after the character that `prev` typed.
    pub fn typing(&self, prev: OpId, char: char) -> OpId {
        self.hash(prev, |out| {
            out.put_byte(0);
            out.put(&prev.0);
            out.put_number(0);
            out.put_byte(Side::After as u8);
            out.put_bytes(char.encode_utf8(&mut [0; 4]).as_bytes());
        })
    }

    /// The id of erasing the character at `offset` in an insertion.
    fn erasing(&self, prev: OpId, insertion: OpId, offset: u32) -> OpId {
        self.hash(prev, |out| {
            out.put_byte(1);
            out.put_count(1);
            out.put(&insertion.0);
            out.put_number(offset);
            out.put_count(1);
        })
    }

    fn hash(&self, prev: OpId, content: impl FnOnce(&mut Encoding)) -> OpId {
        crate::reads::record_hash();
        let mut out = Encoding { blocks: [0; 128], length: 0 };
        out.put_byte(Log::Edits as u8);
        out.put(&self.author.0);
        out.put_option(Some(prev), |prev, out| out.put(&prev.0));
        // It has no claims and no `after`.
        out.put(&[0, 0]);
        content(&mut out);
        OpId(short_hash::keyed_hash_of_two(&self.dossier.0, &out.blocks, out.length))
    }
}
