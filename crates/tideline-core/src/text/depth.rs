//! How far a character is from its document's root: all that is kept of the tree's shape.

use crate::Side;

/// The edges of each kind on the path from the root to a character.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Depth {
    pub left: u32,
    pub right: u32,
}

impl Depth {
    pub const ROOT: Self = Self { left: 0, right: 0 };
    pub const MAX: Self = Self { left: u32::MAX, right: u32::MAX };

    /// The edges that lead to children on this side.
    pub fn on(self, side: Side) -> u32 {
        match side {
            Side::Before => self.left,
            Side::After => self.right,
        }
    }

    /// The depth after so many more edges to one side.
    pub fn down(self, side: Side, edges: u32) -> Self {
        match side {
            Side::Before => Self { left: self.left + edges, ..self },
            Side::After => Self { right: self.right + edges, ..self },
        }
    }

    /// The lesser count on each side, which may come from different characters.
    pub fn least(self, other: Self) -> Self {
        Self { left: self.left.min(other.left), right: self.right.min(other.right) }
    }
}
