//! Which of the overlapping formats of one attribute is in force at each place.

use std::collections::BTreeSet;

use super::boundary::Boundary;
use crate::{Char, Dossier, Op};

/// A stretch in which one format is in force.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Segment {
    pub start: Boundary,
    pub end: Boundary,
    pub format: Op,
}

/// The segments that have a value.
pub(super) fn sweep(
    dossier: &Dossier,
    root: Char,
    formats: impl Iterator<Item = Op>,
) -> Vec<Segment> {
    let mut segments = sweep_with_removals(dossier, root, formats);
    segments.retain(|it| !dossier.value_of(it.format).is_empty());
    segments
}

/// The segments of some formats, which come in ascending order of rank. There are at most twice as
/// many segments as formats, and the length of the text plays no part.
pub(super) fn sweep_with_removals(
    dossier: &Dossier,
    root: Char,
    formats: impl Iterator<Item = Op>,
) -> Vec<Segment> {
    let mut boundaries = Vec::new();
    for (rank, op) in formats.enumerate() {
        let Some(format) = dossier.format_of(op) else { continue };
        let Some(end) = Boundary::end_of(format, dossier, root) else { continue };
        let ranked = (rank, op);
        boundaries.extend([Boundary::Before(format.first), end].map(|it| (it, ranked)));
    }
    boundaries.sort_by_cached_key(|(boundary, _)| boundary.order(dossier));

    let (mut segments, mut open) = (Vec::new(), BTreeSet::new());
    let mut current: Option<(Boundary, Op)> = None;
    for together in boundaries.chunk_by(|one, next| one.0 == next.0) {
        for &(_, ranked) in together {
            if !open.remove(&ranked) {
                open.insert(ranked);
            }
        }
        let (here, winner) = (together[0].0, open.last().map(|&(_, op)| op));
        if winner != current.map(|(_, format)| format) {
            segments.extend(current.map(|(start, format)| Segment { start, end: here, format }));
            current = winner.map(|format| (here, format));
        }
    }
    segments
}
