//! Where packs wait for their ancestors.

use std::collections::VecDeque;

use super::VerifiedPack;

/// What became of a pack that a [`Pen`] offered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// It was applied, so others may now have their ancestors.
    Applied,
    /// It must go on waiting.
    Held,
    /// It is not wanted.
    Dropped,
}

/// Packs that are held, and not applied, because an ancestor is missing.
///
/// A pen is bounded, and turns packs away when it is full. That delays them and decides nothing:
/// their sender still has them.
#[derive(Clone, Debug)]
pub struct Pen {
    packs: VecDeque<VerifiedPack>,
    limit_packs: usize,
    limit_bytes: usize,
}

impl Pen {
    /// An empty pen with room for so many packs, of so many bytes in all.
    pub fn new(limit_packs: usize, limit_bytes: usize) -> Self {
        Self { packs: VecDeque::new(), limit_packs, limit_bytes }
    }

    /// Holds a pack if there is room, and says whether there was.
    pub fn hold(&mut self, pack: VerifiedPack) -> bool {
        let fits = self.packs.len() < self.limit_packs
            && self.size_bytes() + pack.size_bytes() <= self.limit_bytes;
        if fits {
            self.packs.push_back(pack);
        }
        fits
    }

    /// Moves the packs to a pen of their own, and leaves this one empty.
    pub fn take(&mut self) -> Self {
        Self { packs: std::mem::take(&mut self.packs), ..*self }
    }

    /// Offers the packs to `accept` over and over, until all that are left must go on waiting.
    pub fn release(&mut self, mut accept: impl FnMut(&VerifiedPack) -> Fate) {
        let mut untried = self.packs.len();
        while untried > 0
            && let Some(pack) = self.packs.pop_front()
        {
            untried -= 1;
            match accept(&pack) {
                Fate::Applied => untried = self.packs.len(),
                Fate::Held => self.packs.push_back(pack),
                Fate::Dropped => {}
            }
        }
    }

    /// How many operations the packs say that they hold.
    pub fn operations(&self) -> usize {
        self.packs.iter().map(|pack| pack.operations()).sum()
    }

    /// The bytes held.
    pub fn size_bytes(&self) -> usize {
        self.packs.iter().map(|pack| pack.size_bytes()).sum()
    }

    /// Whether nothing is held.
    pub fn is_empty(&self) -> bool {
        self.packs.is_empty()
    }
}
