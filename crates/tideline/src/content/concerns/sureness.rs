//! Which of the cells that an import keeps may be others that only read the same.
//!
//! A sentence that each text has once is itself, wherever it stands. But "Yes" is only the answer to the line
//! above it, and a comparison cannot tell whether that line moved or the answer did.

use super::cells::{Cell, Cells, NEW, OLD};

impl Cell<'_> {
    /// Whether it may say what the cells below it are about.
    fn is_label(&self) -> bool {
        self.asks || self.is_short
    }
}

impl Cells<'_> {
    /// For each old cell, whether it stays and may not be the cell that it is taken for.
    pub fn unsure(&self) -> Vec<bool> {
        let [olds, news] = &self.sides;
        let has_moves = olds.iter().any(|it| it.may_have_moved);
        let labels = self.sides.each_ref().map(|cells| {
            let mut label = None;
            let above = |(index, cell): (usize, &Cell)| {
                let next = if cell.is_label() { Some(index) } else { label };
                std::mem::replace(&mut label, next)
            };
            Vec::from_iter(cells.iter().enumerate().map(above))
        });
        let mut unsure = vec![false; olds.len()];
        for (old, cell) in olds.iter().enumerate() {
            let Some(&new) = cell.counterparts.first() else { continue };
            let above = [old, new].map(|it| it.checked_sub(1));
            let label = [labels[OLD][old], labels[NEW][new]];
            let is_unsure = |pair: [Option<usize>; 2]| pair[OLD].is_some_and(|it| unsure[it]);
            let is_joined = above[OLD].is_some_and(|it| olds[it].counterparts.contains(&new));
            let is_in_place = is_joined || self.are_same(above);
            let follows_label = self.any(above, Cell::is_label);
            unsure[old] = if !cell.is_unique || !news[new].is_unique {
                !is_in_place || is_unsure(above)
            } else if cell.is_short && follows_label {
                // One that is left first, with nothing moved, is the answer to no other label.
                let is_left_first = new == 0 && !has_moves;
                !is_in_place && !is_left_first || has_moves && is_unsure(above)
            } else if cell.is_label() && !follows_label {
                false
            } else if self.are_same(label) {
                has_moves && is_unsure(label)
            } else {
                self.any(label, |it| it.may_have_moved) || self.any(above, |it| it.asks)
            };
        }
        unsure
    }

    /// Whether an old cell and a new one are the same, or there is neither.
    fn are_same(&self, pair: [Option<usize>; 2]) -> bool {
        match pair {
            [Some(old), Some(new)] => {
                self.sides[OLD][old].counterparts.contains(&new)
                    && !self.any(pair, |it| it.may_have_moved)
            }
            _ => pair == [None; 2],
        }
    }

    fn any<'b>(&'b self, pair: [Option<usize>; 2], test: impl Fn(&'b Cell<'b>) -> bool) -> bool {
        [OLD, NEW].into_iter().any(|side| pair[side].is_some_and(|it| test(&self.sides[side][it])))
    }
}
