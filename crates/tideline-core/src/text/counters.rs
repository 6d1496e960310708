//! Sixty-four counters that go up and down together, in a few operations on whole words.

use crate::storable::store_fields;

/// One counter for each bit of a word. Bit `i` of `planes[k]` is bit `k` of counter `i`.
#[derive(Clone, Debug, Default)]
pub(super) struct Counters {
    /// The last is never zero.
    planes: Vec<u64>,
}

store_fields!(Counters { planes });

impl Counters {
    /// The counters that are above zero.
    pub fn positive(&self) -> u64 {
        self.planes.iter().fold(0, |positive, plane| positive | plane)
    }

    /// Adds one to each counter in `mask`.
    pub fn raise(&mut self, mask: u64) {
        let mut carry = mask;
        for plane in &mut self.planes {
            (*plane, carry) = (*plane ^ carry, *plane & carry);
        }
        self.planes.extend((carry != 0).then_some(carry));
    }

    /// Takes one from each counter in `mask`, all of which must be above zero.
    pub fn lower(&mut self, mask: u64) {
        let mut borrow = mask;
        for plane in &mut self.planes {
            (*plane, borrow) = (*plane ^ borrow, !*plane & borrow);
        }
        self.planes.pop_if(|&mut plane| plane == 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_counter_reaches_zero_after_as_many_steps_down_as_up() {
        let mut counters = Counters::default();
        // Counter `i` is raised `i` times.
        (1..64).for_each(|first| counters.raise(u64::MAX << first));
        for first in 1..64 {
            assert_eq!(counters.positive(), u64::MAX << first);
            counters.lower(counters.positive());
        }
        assert!(counters.planes.is_empty());
    }
}
