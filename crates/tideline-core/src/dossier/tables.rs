//! Edits whose meaning hangs on other sentences: a row is made for its headings, and they for the rows.

use crate::{Char, Dossier};

/// How many characters are read on either side of an edit, to tell whether it is in a table's headings.
const REACH: u32 = 256;

/// Whether typing some text beside a character may make a cell or change a heading.
pub(super) fn may_shape_a_table(dossier: &Dossier, beside: Char, text: &str) -> bool {
    let root = dossier.root_of(beside);
    !text.is_empty()
        && dossier.now().has_formats(root)
        && (text.contains('\t') || is_in_first_row(dossier, root, dossier.position_of(beside)))
}

/// Whether the line at a position has a tab, and the one above it has none.
fn is_in_first_row(dossier: &Dossier, root: Char, at: u32) -> bool {
    let before = dossier.text_at(root, at.saturating_sub(REACH)..at);
    let after = dossier.text_at(root, at..at.saturating_add(REACH));
    let has_tab = |line: Option<&str>| line.is_some_and(|it| it.contains('\t'));
    let mut lines_before = before.rsplit('\n');
    // The character may be the newline that the text is typed after.
    let rest = after.strip_prefix('\n').unwrap_or(&after).split('\n').next();
    (has_tab(lines_before.next()) || has_tab(rest)) && !has_tab(lines_before.next())
}
