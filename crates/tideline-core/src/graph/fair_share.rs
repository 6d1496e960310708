//! Which links to make when a flood of forks has left more than one operation can hold.

use std::{cmp::Reverse, collections::BTreeMap};

use super::{Cut, Graph};
use crate::{Key, Op, limits};

impl Graph {
    /// All of `tips` if one operation can link so many, and otherwise as many as it can.
    ///
    /// Authors take turns, so that one's flood crowds out nothing of another's. Each author's tips go
    /// in order of how much they add. So to crowd out real work signed with the same key, a flood
    /// needs thousands of branches that are each larger than that work.
    pub(crate) fn fair_share(&self, mut tips: Vec<Op>) -> Vec<Op> {
        if tips.len() <= limits::LINKS {
            return tips;
        }
        // The deepest go first, so that each path is credited with as much of its past as it can be.
        tips.sort_by_cached_key(|&tip| (Reverse(self.position(tip).1), tip));
        let mut reached = Cut::default();
        let mut by_author = BTreeMap::<Key, Vec<(Reverse<u64>, Op)>>::new();
        for tip in tips {
            let mut added = 0;
            reached.insert_and(self, tip, |branch, seqs| {
                added += self.pieces_on(branch, seqs).map(|piece| piece.size()).sum::<u64>();
            });
            by_author.entry(self.author(tip)).or_default().push((Reverse(added), tip));
        }
        let mut turns = Vec::new();
        for (author, mut own) in by_author {
            // If there are too many even for one turn each, those who were named first go first.
            let named = self.ledger.seats_of(author).first().map(|seat| seat.rank);
            own.sort_unstable();
            turns.extend(own.into_iter().enumerate().map(|(turn, (_, tip))| (turn, named, tip)));
        }
        turns.sort_unstable();
        turns.into_iter().take(limits::LINKS).map(|(_, _, tip)| tip).collect()
    }
}
