//! How quickly each holder of an exhibit has sent it, and whether another would do better.
//!
//! Only a trial tells a slow holder from a thin line of our own. A trial of a slower one wastes a
//! [stint](limits::HOLDER_STINT), so trials are kept to a small share of the time that is left.

use std::{collections::HashMap, time::Duration};

use tideline_core::Key;

use crate::limits;

/// The time that each holder took for a segment, in their latest stint.
#[derive(Default)]
pub(super) struct Paces(HashMap<Key, Duration>);

impl Paces {
    pub fn note(&mut self, holder: Key, each_segment: Duration) {
        self.0.insert(holder, each_segment);
    }

    /// Whether so many segments would take `holder` long enough for one more holder to be tried.
    pub fn is_worth_a_trial(&self, holder: Key, segments: u32) -> bool {
        let trials = limits::HOLDER_STINT * self.0.len() as u32;
        self.0.get(&holder).is_some_and(|&pace| pace * segments >= trials * limits::TRIAL_SHARE)
    }

    /// The quickest of `others`, if they were at least twice as quick as `holder` is.
    pub fn quicker(&self, holder: Key, others: impl Iterator<Item = Key>) -> Option<Key> {
        let (pace, quickest) = others.filter_map(|key| Some((*self.0.get(&key)?, key))).min()?;
        (pace * 2 <= *self.0.get(&holder)?).then_some(quickest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOLDERS: [Key; 3] = [Key([1; 32]), Key([2; 32]), Key([3; 32])];

    #[test]
    fn a_fetch_goes_back_only_to_a_holder_who_was_much_quicker() {
        let (mut paces, [quick, middling, slow]) = (Paces::default(), HOLDERS);
        for (holder, seconds) in [(quick, 2), (middling, 3), (slow, 6)] {
            paces.note(holder, Duration::from_secs(seconds));
        }
        let choices = HOLDERS.map(|holder| paces.quicker(holder, HOLDERS.into_iter()));
        assert_eq!(choices, [None, None, Some(quick)]);
    }

    #[test]
    fn each_trial_needs_more_to_be_left_than_the_last() {
        let mut paces = Paces::default();
        let trials = HOLDERS.map(|holder| {
            paces.note(holder, Duration::from_secs(1));
            paces.is_worth_a_trial(holder, 200)
        });
        assert_eq!(trials, [true, true, false]);
    }
}
