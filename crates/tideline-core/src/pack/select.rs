//! Choosing the operations of the next pack: as many as fit, ending where signatures allow.

use std::collections::BTreeMap;

use super::{
    work,
    write::{Naming, Writer},
};
use crate::{
    Key, Op, Unprovable,
    graph::{BranchId, Cut, Graph, Piece},
    limits,
};

/// What a sender may ask of a pack besides its operations.
#[derive(Clone, Copy, Debug)]
pub struct PackOptions<'a> {
    /// The receiver has the signature of the last operation of each branch in this, so the pack may
    /// be *lean* and leave those out. They are most of the signatures that a revocation needs.
    /// A lean pack also has short names and witnesses, so the sender must be ready to send it again in full.
    pub signed: Option<&'a Cut>,
    /// The pack takes no more work than this, unless it cannot end sooner for want of signatures.
    /// Ordinary typing comes to about one byte for every forty units, and pasted text one for seven.
    pub work: u64,
    /// It has no more than so many new forks by this author, unless it cannot end sooner either.
    pub most_forks: Option<(Key, usize)>,
    /// A lean pack has short witnesses if it needs at least so many signatures.
    pub short_witnesses_from: usize,
    /// So has one that is not lean. Its lanes have full names, along which no witness can find a wrong fork.
    pub has_short_witnesses: bool,
    /// It is written in columns if it has so many runs. That suits a pack which will be compressed,
    /// from [`limits::COLUMNS_FROM_RUNS`] on.
    pub columns_from: Option<usize>,
}

impl Default for PackOptions<'_> {
    fn default() -> Self {
        Self {
            signed: None,
            work: limits::PACK_WORK,
            most_forks: None,
            short_witnesses_from: limits::SHORT_WITNESSES_FROM,
            has_short_witnesses: false,
            columns_from: None,
        }
    }
}

impl Graph {
    /// The next pack for a peer that holds `have` and should hold `want`, whose past must lie within
    /// the two. `have` grows by what the pack holds, and there is no pack once it covers `want`.
    ///
    /// This cannot fail if `want` is [everything](Graph::whole) or a
    /// [provable history](Graph::add_provable_history), whatever `have` is.
    pub fn next_pack(&self, have: &mut Cut, want: &Cut) -> Result<Option<Vec<u8>>, Unprovable> {
        self.next_pack_with(have, want, PackOptions::default())
    }

    /// As [`Graph::next_pack`], for a pack that is lean or small.
    pub fn next_pack_with(
        &self,
        have: &mut Cut,
        want: &Cut,
        options: PackOptions,
    ) -> Result<Option<Vec<u8>>, Unprovable> {
        if have.covers(want) {
            return Ok(None);
        }
        let pieces = self.provable_beginning(have, want, options).ok_or(Unprovable)?;
        let mut needed = self.proofs_needed(&pieces);
        if let Some(signed) = options.signed {
            needed.retain(|&op| signed.last(self, self.position(op).0) != Some(op));
        }
        let knows_tips = options.signed.is_some_and(|signed| signed.branches().next().is_some());
        let naming = if knows_tips { Naming::Short } else { Naming::Full };
        let mut short = Vec::new();
        if (knows_tips || options.has_short_witnesses)
            && needed.len() >= options.short_witnesses_from
        {
            needed.retain(|&op| {
                let has_room = short.len() < limits::SHORT_WITNESSES;
                self.short_witness(op).filter(|_| has_room).map(|it| short.push((op, it))).is_none()
            });
        }
        let witnesses = self.witnesses(needed)?;
        let held = |branch| have.seqs(self, branch).end;
        let writer = Writer::of(self, &pieces, &held, naming);
        let pack = if options.columns_from.is_some_and(|runs| pieces.len() >= runs) {
            writer.in_columns(&witnesses, &short)
        } else {
            writer.body().in_rows(&witnesses, &Vec::from_iter(short.into_iter().map(|it| it.1)))
        };
        pieces.iter().for_each(|piece| have.raise(piece.branch(), piece.seqs().end));
        Ok(Some(pack))
    }

    /// Whether what is in `want` and not in `have` could go in one pack. Nothing is encoded to find out.
    pub fn may_fit_one_pack(&self, have: &Cut, want: &Cut) -> bool {
        let mut work = 0;
        self.pieces_between(have, want).all(|piece| {
            work += piece.work();
            work <= limits::PACK_WORK
        })
    }

    /// All the packs that bring a peer from `have` to `want`. See [`Graph::next_pack`].
    pub fn packs(&self, have: &mut Cut, want: &Cut) -> Result<Vec<Vec<u8>>, Unprovable> {
        std::iter::from_fn(|| self.next_pack(have, want).transpose()).collect()
    }

    /// Of the operations that the peer lacks, in order of arrival: the longest beginning within
    /// the `options` in which every branch ends in a kept signature, or else the shortest.
    fn provable_beginning(
        &self,
        have: &Cut,
        want: &Cut,
        options: PackOptions,
    ) -> Option<Vec<Piece<'_>>> {
        let mut lacking = self.pieces_between(have, want).peekable();
        let first = lacking.peek()?.first();
        let mut signed = self.proofs.ops_from(first).peekable();
        // The last operation so far of each branch that does not end in a signature.
        let mut unproven = BTreeMap::<BranchId, Op>::new();
        let (mut pieces, mut work) = (Vec::new(), 0);
        // The best place to end so far: after so many whole pieces, and this part of the next.
        let mut end = None;
        let limit = |has_end: bool| {
            if has_end { options.work.min(limits::PACK_WORK) } else { limits::PACK_WORK }
        };

        let (forker, mut forks_left) = options.most_forks.unzip();

        for piece in lacking {
            let branch = self.branch(piece.branch());
            if piece.seqs().start == branch.seqs.start && Some(branch.author) == forker {
                forks_left = forks_left.and_then(|left| left.checked_sub(1));
            }
            if forker.is_some() && forks_left.is_none() && end.is_some() {
                break;
            }
            if piece.seqs().start == have.seqs(self, piece.branch()).end {
                work += work::BRANCH;
                // A fork proves the operation that it leaves from.
                if let Some((parent, root)) = self.fork_root(&piece)
                    && unproven.get(&parent) == Some(&root)
                {
                    unproven.remove(&parent);
                }
            }
            unproven.insert(piece.branch(), piece.last());
            while let Some(op) = signed.next_if(|&op| op <= piece.last()) {
                if op >= piece.first() && unproven.len() == 1 {
                    let part = piece.up_to(op);
                    if work + part.work() > limit(end.is_some()) {
                        break;
                    }
                    end = Some((pieces.len(), part));
                }
                if op == piece.last() {
                    unproven.remove(&piece.branch());
                }
            }
            work += piece.work();
            pieces.push(piece);
            if work > limit(end.is_some()) {
                break;
            }
        }
        let (whole, part) = end?;
        pieces.truncate(whole);
        pieces.push(part);
        Some(pieces)
    }
}
