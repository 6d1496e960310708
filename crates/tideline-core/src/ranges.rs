//! Sets of numbers, as sorted ranges.

use std::ops::Range;

use crate::bits::low_bits;

/// The same numbers as `ranges` hold, in order and with no range touching another.
pub fn union(ranges: impl Iterator<Item = Range<u32>>) -> Vec<Range<u32>> {
    let mut ranges = Vec::from_iter(ranges.filter(|range| !range.is_empty()));
    ranges.sort_unstable_by_key(|range| range.start);
    ranges.dedup_by(|next, last| {
        let touches = next.start <= last.end;
        if touches {
            last.end = last.end.max(next.end);
        }
        touches
    });
    ranges
}

/// Whether a [`union`] holds a number.
pub fn covers(union: &[Range<u32>], number: u32) -> bool {
    let next = union.partition_point(|range| range.end <= number);
    union.get(next).is_some_and(|range| range.contains(&number))
}

/// Which of the 64 numbers from `word · 64` a [`union`] holds.
pub(crate) fn word_of(union: &[Range<u32>], word: u32) -> u64 {
    let first = word * 64;
    let rest = &union[union.partition_point(|range| range.end <= first)..];
    let below = |number: u32| low_bits(number.saturating_sub(first));
    let inside = rest.iter().take_while(|range| range.start / 64 <= word);
    inside.fold(0, |bits, range| bits | below(range.end) & !below(range.start))
}
