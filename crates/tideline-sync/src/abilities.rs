//! What a program can do beyond its protocol, so that a release can add something without stranding the last.

/// A set of optional abilities, which each side lists in its [tips](crate::Tips).
///
/// One is used only if both have it, and a bit that is unknown here is ignored. A peer can list what it
/// likes, so none may decide who is served, what counts, or whether a removal is passed on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Abilities(pub u32);

impl Abilities {
    /// It takes word of where colleagues' cursors are.
    pub const CURSORS: Self = Self(1);
    /// All that this program has.
    pub const OURS: Self = Self::CURSORS;

    /// Whether all of `wanted` are among these.
    pub fn has(self, wanted: Self) -> bool {
        self.0 & wanted.0 == wanted.0
    }
}
