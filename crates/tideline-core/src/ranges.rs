//! Sets of numbers, as sorted ranges.

use std::ops::Range;

/// The same numbers as `ranges` hold, in order and with no range touching another.
pub(crate) fn union(ranges: impl Iterator<Item = Range<u32>>) -> Vec<Range<u32>> {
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
pub(crate) fn covers(union: &[Range<u32>], number: u32) -> bool {
    let next = union.partition_point(|range| range.end <= number);
    union.get(next).is_some_and(|range| range.contains(&number))
}
