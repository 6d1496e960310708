//! How quickly each holder of an exhibit has sent it, and whether another would do better.
//!
//! Only a trial tells a slow holder from a thin line of our own. A trial of a slower one wastes a
//! [stint](limits::HOLDER_STINT), so trials are kept to a small share of the time that is left.

use std::{collections::HashMap, time::Duration};

use tideline_core::Key;

use crate::limits;

/// How each holder did in their latest stint.
#[derive(Default)]
pub(super) struct Paces(HashMap<Key, Stint>);

#[derive(Clone, Copy)]
struct Stint {
    each_segment: Duration,
    /// Whether it was the holder's first.
    is_trial: bool,
}

impl Paces {
    pub fn note(&mut self, holder: Key, each_segment: Duration) {
        let is_trial = !self.0.contains_key(&holder);
        self.0.insert(holder, Stint { each_segment, is_trial });
    }

    /// Whether so many segments would take `holder` long enough for one more holder to be tried.
    pub fn is_worth_a_trial(&self, holder: Key, segments: u32) -> bool {
        let trials = limits::HOLDER_STINT * self.0.len() as u32;
        self.0
            .get(&holder)
            .is_some_and(|it| it.each_segment * segments >= trials * limits::TRIAL_SHARE)
    }

    /// The quickest of `others`, if they should take over from `holder`. After a trial it is enough to have
    /// been quicker. Later it takes twice the pace, or every wobble of our own line would change the holder.
    pub fn quicker(&self, holder: Key, others: impl Iterator<Item = Key>) -> Option<Key> {
        let (pace, quickest) =
            others.filter_map(|key| Some((self.0.get(&key)?.each_segment, key))).min()?;
        let Stint { each_segment, is_trial } = *self.0.get(&holder)?;
        let margin = if is_trial { 1 } else { 2 };
        (pace * margin <= each_segment).then_some(quickest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOLDERS: [Key; 3] = [Key([1; 32]), Key([2; 32]), Key([3; 32])];

    #[test]
    fn a_fetch_goes_back_only_to_a_holder_who_was_much_quicker() {
        let (mut paces, [quick, middling, slow]) = (Paces::default(), HOLDERS);
        for (holder, seconds) in [(quick, 2), (middling, 3), (slow, 6)].repeat(2) {
            paces.note(holder, Duration::from_secs(seconds));
        }
        let choices = HOLDERS.map(|holder| paces.quicker(holder, HOLDERS.into_iter()));
        assert_eq!(choices, [None, None, Some(quick)]);
    }

    #[test]
    fn a_holder_on_trial_keeps_the_fetch_only_by_being_quicker() {
        let (mut paces, [first, slower, quicker]) = (Paces::default(), HOLDERS);
        paces.note(first, Duration::from_secs(4));
        let choices = [(slower, 5), (quicker, 3)].map(|(holder, seconds)| {
            paces.note(holder, Duration::from_secs(seconds));
            paces.quicker(holder, HOLDERS.into_iter().filter(|&it| it != holder))
        });
        assert_eq!(choices, [Some(first), None]);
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
