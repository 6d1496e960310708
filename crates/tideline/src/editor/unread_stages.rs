//! Between which versions a document's unread changes are shown.
//!
//! A reader's own edits count as known to them. But one that they made on top of a colleague's unread
//! change would, without that change, spell a word that nobody ever had. So the changes are shown in
//! stages: up to the version that the reader then had, and onwards from there.

use std::ops::RangeInclusive;

use tideline_core::{
    Char, Dossier, Key, Op,
    graph::{Cut, Piece},
};

use super::bookmarks::with_own_edits;

/// Edits that are no further apart may be in one word or figure.
const NEAR_CHARS: usize = 20;
/// Each stage compares the whole document. The last takes all that is left.
const MOST_STAGES: usize = 64;

/// The first and last version of each stage, from what has been `read` up to `until`.
pub(super) fn stages(
    dossier: &Dossier,
    reader: Key,
    root: Char,
    mut read: Cut,
    until: &Cut,
) -> Vec<[Cut; 2]> {
    let graph = dossier.graph();
    read.intersect(until);
    let crossings = crossings(dossier, reader, root, &read, until);
    let ends = crossings.into_iter().map(|op| graph.before(op)).chain([until.clone()]);
    let stage = |mut end: Cut| {
        end.intersect(until);
        end.merge(&read);
        let start = std::mem::replace(&mut read, end.clone());
        [with_own_edits(start, reader, graph, &end), end]
    };
    ends.map(stage).collect()
}

/// The reader's edits that begin a stage: each is beside a colleague's from the stage before.
fn crossings(dossier: &Dossier, reader: Key, root: Char, read: &Cut, until: &Cut) -> Vec<Op> {
    let [read, until] = [read, until].map(|it| dossier.at(it.clone()));
    let mut pieces = read.edits_that_differ(&until);
    pieces.retain(|it| !read.holds(it.first()));
    pieces.sort_unstable_by_key(Piece::first);
    let mut is_near = vec![false; dossier.length(root) as usize + NEAR_CHARS + 1];
    let mut found = Vec::new();
    for piece in &pieces {
        let mut places = places(dossier, root, piece);
        if dossier.graph().author(piece.first()) != reader {
            for place in places {
                is_near[place.start().saturating_sub(NEAR_CHARS)..=place.end() + NEAR_CHARS]
                    .fill(true);
            }
        } else if places.any(|place| is_near[place].contains(&true)) {
            found.push(piece.first());
            is_near.fill(false);
        }
        if found.len() + 1 == MOST_STAGES {
            break;
        }
    }
    found
}

/// Where in a document's present text a piece has inserted or deleted.
fn places(
    dossier: &Dossier,
    root: Char,
    piece: &Piece,
) -> impl Iterator<Item = RangeInclusive<usize>> {
    let within = piece.chars().filter(move |it| {
        !it.is_empty() && [it.start, it.end - 1].map(|it| dossier.root_of(it)) == [root; 2]
    });
    within.map(|chars| {
        let [one, other] = [chars.start, chars.end - 1].map(|it| dossier.position_of(it) as usize);
        one.min(other)..=one.max(other)
    })
}
