//! A picture is the style of its caption's line, so to a file one with no caption is only a blank line.

use std::collections::BTreeSet;

use tideline_core::{Attribute, Change, Char, Dossier, Rewrite};

use crate::content::diff;

/// The characters that a file began as, but for the pictures among blank lines that its `new` text has merely closed
/// up. Its user never saw those, so they stay, as whatever else the file lacks does.
pub(super) fn without_unseen(
    dossier: &Dossier,
    root: Char,
    basis: &[Char],
    new: &str,
) -> Vec<Char> {
    let heads = heads_among(dossier, root, basis);
    if heads.is_empty() {
        return basis.into();
    }
    let old = dossier.spell(basis);
    let (letters, mut unseen) = (Vec::from_iter(old.chars()), BTreeSet::new());
    let is_space = |at: &usize| letters[*at].is_whitespace();
    for Change { at, delete, insert } in diff::changes_between(&old, new) {
        let (start, end) = (at as usize, (at + delete) as usize);
        let lines = Vec::from_iter(letters[start..end].split(|&it| it == '\n'));
        // Words may have been changed on either side of the gap, but no line of them has gone.
        let before = letters[..start].rsplit(|&it| it == '\n').next().unwrap_or_default();
        let after = letters[end..].split(|&it| it == '\n').next().unwrap_or_default();
        let lines_of_words = |middle: &str| {
            let text = String::from_iter(before) + middle + &String::from_iter(after);
            text.lines().filter(|it| !it.trim().is_empty()).count()
        };
        let keeps_lines =
            || lines_of_words(&insert) >= lines_of_words(&String::from_iter(&letters[start..end]));
        let gap = (start..end).find(|&it| letters[it] == '\n');
        let Some(gap) = gap.filter(|_| keeps_lines()) else { continue };
        let around =
            (0..gap).rev().take_while(is_space).chain((gap..letters.len()).take_while(is_space));
        let bare = around
            .filter(|it| heads.contains(it) && letters.get(it + 1).is_none_or(|&it| it == '\n'));
        unseen.extend(bare.take((lines.len() - 1).saturating_sub(insert.matches('\n').count())));
    }
    (0..basis.len()).filter(|it| !unseen.contains(it)).map(|it| basis[it]).collect()
}

/// Whether a rewrite deletes a picture that shows.
pub(super) fn any_deleted_by(dossier: &Dossier, rewrite: &Rewrite) -> bool {
    let (view, deleted) = (dossier.now(), BTreeSet::from_iter(rewrite.deleted_chars()));
    let shown = view.shown_chars(rewrite.root()).flatten();
    !heads_among(dossier, rewrite.root(), &Vec::from_iter(shown.filter(|it| deleted.contains(it))))
        .is_empty()
}

/// The indexes of the newlines that begin the captions of pictures.
fn heads_among(dossier: &Dossier, root: Char, chars: &[Char]) -> BTreeSet<usize> {
    let spans = dossier.now().spans_of(root, chars);
    let pictures =
        spans.iter().filter(|it| it.0 == Attribute::PARAGRAPH && it.2.starts_with("picture "));
    let indexes = pictures.flat_map(|it| it.1).filter_map(|slot| (slot as usize).checked_sub(1));
    indexes.filter(|&it| chars.get(it).is_some_and(|&it| dossier.spell(&[it]) == "\n")).collect()
}
