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

/// The first and last version of each stage, from what has been `read` up to `until`, and whether more
/// stages were needed. The last then runs from one version that somebody had to another, so it shows the
/// reader's own changes too, and lacks any word that both came and went.
pub(super) fn stages(
    dossier: &Dossier,
    reader: Key,
    root: Char,
    mut read: Cut,
    until: &Cut,
) -> (Vec<[Cut; 2]>, bool) {
    let graph = dossier.graph();
    read.intersect(until);
    let mut crossings = crossings(dossier, reader, root, &read, until);
    let needs_more = crossings.len() == MOST_STAGES;
    crossings.truncate(MOST_STAGES - 1);
    let ends = crossings.into_iter().map(|op| graph.before(op)).chain([until.clone()]);
    let stage = |(index, mut end): (usize, Cut)| {
        end.intersect(until);
        end.merge(&read);
        let start = std::mem::replace(&mut read, end.clone());
        let has_crossings = needs_more && index + 1 == MOST_STAGES;
        [if has_crossings { start } else { with_own_edits(start, reader, graph, &end) }, end]
    };
    (ends.enumerate().map(stage).collect(), needs_more)
}

/// The reader's edits that begin a stage: each is beside a colleague's from the stage before.
fn crossings(dossier: &Dossier, reader: Key, root: Char, read: &Cut, until: &Cut) -> Vec<Op> {
    let [read, until] = [read, until].map(|it| dossier.at(it.clone()));
    let graph = dossier.graph();
    let mut unread = read.seqs_that_differ(&until);
    unread.iter_mut().for_each(|(id, seqs)| seqs.start = seqs.start.max(read.seqs(*id).end));
    unread.retain(|it| !it.1.is_empty());
    if unread.iter().all(|it| graph.branch(it.0).author != reader) {
        return Vec::new();
    }
    let mut pieces =
        Vec::from_iter(unread.into_iter().flat_map(|(id, it)| graph.pieces_on(id, it)));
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
        if found.len() == MOST_STAGES {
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

#[cfg(test)]
mod tests {
    use tideline_core::{Founding, Revision, Signer};

    use super::*;

    #[test]
    fn no_stage_begins_or_ends_with_a_figure_that_never_was_however_many_turns_are_unread() {
        let signers = [1, 2].map(|seed| Signer::from_seed([seed; 32]));
        let mut founding = Founding::sole(signers[0].key(), [7; 32]);
        founding.admins.push(signers[1].key());
        let mut dossier = Dossier::create(founding, &signers[0], 0).unwrap();
        let mut author = dossier.author(&signers[0], 0);
        author.revise(&[Revision::Make { name: "offer".into(), text: "Pay 400.".into() }]).unwrap();
        author.seal().unwrap().commit();
        let (root, read) = (dossier.now().document("offer").unwrap().root, dossier.graph().whole());
        for turn in 1..=2 * MOST_STAGES + 6 {
            let splice = dossier.splice(root, 4, 3).unwrap();
            let mut author = dossier.author(&signers[1 - turn % 2], 0);
            author.replace(&splice, &(400 + turn).to_string()).unwrap();
            author.seal().unwrap().commit();
            if turn + 6 < 2 * MOST_STAGES {
                continue;
            }
            let (whole, reader) = (dossier.graph().whole(), signers[1].key());
            let (stages, needs_more) = stages(&dossier, reader, root, read.clone(), &whole);
            for version in stages.into_iter().flatten() {
                let text = dossier.at(version).text(root);
                assert_eq!(text.len(), "Pay 400.".len(), "{text} after {turn} turns");
            }
            assert_eq!(needs_more, turn >= 2 * MOST_STAGES);
        }
    }
}
