//! Whether a sync is coming nearer to its end.
//!
//! While colleagues type, a session's figures keep changing, though the sync may be stuck. So only a
//! difference between the two sides that is smaller than any before counts as progress.

use tideline_sync::Progress;

/// The least that each side has been seen to lack during one sync, in operations.
pub(super) struct Approach {
    theirs: usize,
    ours: u64,
}

impl Approach {
    pub fn new() -> Self {
        Self { theirs: usize::MAX, ours: u64::MAX }
    }

    /// Takes a session's latest figures, and says whether they are the best so far.
    pub fn comes_nearer(&mut self, &Progress { lacks, expected, .. }: &Progress) -> bool {
        let before = (self.theirs, self.ours);
        self.theirs = self.theirs.min(lacks);
        // Nothing is expected until the peer's tips have come.
        if expected > 0 {
            self.ours = self.ours.min(expected);
        }
        (self.theirs, self.ours) != before
    }
}

#[cfg(test)]
mod tests {
    use tideline_core::Key;
    use tideline_sync::{Access, LeftBehind, Outcome};

    use super::*;

    /// Whether each pair of `lacks` and `expected` is progress, while operations keep arriving.
    fn steps<const N: usize>(figures: [(usize, u64); N]) -> [bool; N] {
        let (mut approach, mut received) = (Approach::new(), 0);
        figures.map(|(lacks, expected)| {
            received += 1;
            approach.comes_nearer(&Progress {
                peer: Key([1; 32]),
                access: Access::Member,
                is_welcome: Some(true),
                outcome: Outcome::Underway,
                is_caught_up: false,
                is_in_sync: false,
                lacks,
                received,
                duplicates: 0,
                expected,
                rounds: 1,
                left_behind: LeftBehind::default(),
            })
        })
    }

    #[test]
    fn a_difference_that_shrinks_on_either_side_is_progress() {
        assert_eq!(steps([(900, 0), (900, 700), (900, 300), (400, 300)]), [true; 4]);
    }

    #[test]
    fn keystrokes_that_come_and_go_beside_a_lasting_difference_are_not() {
        let typing = [(900, 700), (901, 700), (900, 700), (900, 701), (900, 700)];
        assert_eq!(steps(typing), [true, false, false, false, false]);
    }
}
