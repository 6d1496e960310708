//! A value that an edit passes on to every edit that follows it by `prev`.

/// The values that one branch has had, each with the seq from which it holds, in order. A fork starts
/// with only the value that it inherits, so its cost does not grow with its past.
#[derive(Clone, Debug)]
pub(super) struct Inherited<T>(Vec<(u32, T)>);

impl<T> Default for Inherited<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T: Clone> Inherited<T> {
    /// The value at the tip.
    pub fn latest(&self) -> Option<&T> {
        self.0.last().map(|(_, value)| value)
    }

    /// The value at a seq of the branch.
    pub fn at(&self, seq: u32) -> Option<&T> {
        let count = self.0.partition_point(|&(from, _)| from <= seq);
        self.0[..count].last().map(|(_, value)| value)
    }

    /// The changes from a seq on.
    pub fn since(&self, seq: u32) -> &[(u32, T)] {
        &self.0[self.0.partition_point(|&(from, _)| from < seq)..]
    }

    /// What a fork that leaves from `seq` starts with.
    pub fn fork(&self, seq: u32) -> Self {
        Self(Vec::from_iter(self.at(seq).map(|value| (seq, value.clone()))))
    }

    /// Changes the value from a seq beyond all earlier changes.
    pub fn set_from(&mut self, seq: u32, value: T) {
        self.0.push((seq, value));
    }

    /// Forgets the changes from `end` on.
    pub fn truncate(&mut self, end: u32) {
        self.0.truncate(self.0.partition_point(|&(from, _)| from < end));
    }
}
