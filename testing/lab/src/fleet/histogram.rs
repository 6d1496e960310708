//! Millions of delays in a few hundred bytes.

use serde::{Deserialize, Serialize};

use super::Time;

/// A delay is rounded up to this many significant bits, so by at most an eighth.
const BITS: u32 = 4;

/// How many delays there were of each length, shortest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Histogram(Vec<(Time, u64)>);

impl Histogram {
    /// Counts one delay, rounded up.
    pub fn count_rounded(&mut self, delay: Time) {
        let step = 1 << (Time::BITS - delay.leading_zeros()).saturating_sub(BITS);
        self.add(delay.next_multiple_of(step), 1);
    }

    /// Counts all of another's.
    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|&(delay, count)| self.add(delay, count));
    }

    /// How many there are.
    pub fn total(&self) -> u64 {
        self.0.iter().map(|(_, count)| count).sum()
    }

    /// The least delay that this share of them do not exceed.
    pub fn quantile(&self, share: f64) -> Option<Time> {
        let wanted = (self.total() as f64 * share).ceil() as u64;
        let mut passed = 0;
        let reached = self.0.iter().find(|(_, count)| {
            passed += count;
            passed >= wanted
        });
        reached.map(|&(delay, _)| delay)
    }

    fn add(&mut self, delay: Time, count: u64) {
        match self.0.binary_search_by_key(&delay, |&(delay, _)| delay) {
            Ok(index) => self.0[index].1 += count,
            Err(index) => self.0.insert(index, (delay, count)),
        }
    }
}

/// Counts delays exactly.
impl FromIterator<Time> for Histogram {
    fn from_iter<Delays: IntoIterator<Item = Time>>(delays: Delays) -> Self {
        let mut histogram = Self::default();
        delays.into_iter().for_each(|delay| histogram.add(delay, 1));
        histogram
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rounding_never_flatters() {
        let mut rounded = Histogram::default();
        (1..=1000).for_each(|delay| rounded.count_rounded(delay));
        assert_eq!(Histogram::from_iter(1..=1000).quantile(0.99), Some(990));
        assert_eq!((rounded.quantile(0.5), rounded.quantile(0.99)), (Some(512), Some(1024)));
    }
}
