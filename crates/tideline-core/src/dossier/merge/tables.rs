//! Edits whose meaning hangs on other sentences: a row is made for its headings, and they for the rows.

use std::ops::Range;

use crate::{Char, Dossier, Op};

/// How many characters are read on either side of an edit, to tell whether it is in a table.
const REACH: u32 = 256;

/// An operation that typed or deleted some of a row, whether it counts or not.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowEdit {
    /// The operation.
    pub op: Op,
    /// The cell that it changed, unless it changed a tab.
    pub column: Option<usize>,
}

/// Whether an edit of a character, or typing some text beside it, may make a cell or change one.
pub(in crate::dossier) fn may_shape_a_table(dossier: &Dossier, beside: Char, text: &str) -> bool {
    let root = dossier.root_of(beside);
    dossier.now().has_formats(root)
        && (text.contains('\t') || is_in_row(dossier, root, dossier.position_of(beside)))
}

/// Whether the line at a position has a tab.
fn is_in_row(dossier: &Dossier, root: Char, at: u32) -> bool {
    let before = dossier.text_at(root, at.saturating_sub(REACH)..at);
    let after = dossier.text_at(root, at..at.saturating_add(REACH));
    // The character may be the newline that the text is typed after.
    let rest = after.strip_prefix('\n').unwrap_or(&after).split('\n').next();
    [before.rsplit('\n').next(), rest].into_iter().flatten().any(|it| it.contains('\t'))
}

impl Dossier {
    /// A function that finds the edits of the row at some positions. What it reads for one row it does
    /// not read again for the next.
    pub fn row_edits(&self, root: Char) -> impl FnMut(Range<u32>) -> Vec<RowEdit> {
        let mut deleters = self.deleters_of();
        move |positions| {
            let mut edits = Vec::new();
            for (chars, column) in self.runs_of_row(root, positions) {
                let ops = chars.clone().map(|it| self.graph.origin(it).0).chain(deleters(chars));
                edits.extend(ops.map(|op| RowEdit { op, column }));
            }
            edits.dedup();
            edits
        }
    }

    /// A function that finds the edits which made and deleted the tabs of a table's former headings.
    /// Those are hidden rows that some of its rows once stood under, at the top of it or of a table that
    /// has been joined to it.
    pub fn former_headings(&self, root: Char) -> impl FnMut(Range<u32>) -> Vec<RowEdit> {
        let mut deleters = self.deleters_of();
        move |positions| {
            let mut edits = Vec::new();
            for tab in self.tabs_of_former_headings(root, positions) {
                let ops = [self.graph.origin(tab).0].into_iter().chain(deleters(tab..tab + 1));
                edits.extend(ops.map(|op| RowEdit { op, column: None }));
            }
            edits
        }
    }

    fn tabs_of_former_headings(&self, root: Char, table: Range<u32>) -> Vec<Char> {
        let view = self.now();
        // A row may be deleted with the newline before it, and is then hidden before the one that shows.
        let start = table.start.saturating_sub(1);
        let before = start.checked_sub(1).and_then(|at| self.char_at(root, at));
        let following = view.all_chars(before.unwrap_or(root));
        let (mut found, mut above, mut in_line) = (Vec::new(), Vec::new(), Vec::new());
        let (mut is_at_top, mut is_row, mut at) = (true, false, start);
        for (char, letter) in following.flat_map(|it| it.clone().zip(self.graph.chars(it))) {
            match letter {
                _ if at >= table.end => break,
                '\n' if is_row => above.append(&mut in_line),
                '\n' => (is_at_top, above) = (true, Vec::new()),
                '\t' if view.shows(char) => {
                    found.append(&mut above);
                    (is_at_top, in_line) = (false, Vec::new());
                }
                '\t' if is_at_top => in_line.push(char),
                _ => {}
            }
            is_row = letter == '\t' || is_row && letter != '\n';
            at += u32::from(view.shows(char));
        }
        found
    }

    /// The characters of a row, shown or not, in runs that are each of tabs or within one cell. Whole
    /// lines that are hidden before or after it are no part of it.
    fn runs_of_row(&self, root: Char, positions: Range<u32>) -> Vec<(Range<Char>, Option<usize>)> {
        let view = self.now();
        let before = positions.start.checked_sub(1).and_then(|at| self.char_at(root, at));
        let (mut runs, mut shown, mut column) = (Vec::<(Range<Char>, _)>::new(), 0, 0);
        let following = view.all_chars(before.unwrap_or(root));
        for (char, letter) in following.flat_map(|it| it.clone().zip(self.graph.chars(it))) {
            if letter == '\n' && shown == positions.len() {
                break;
            } else if letter == '\n' && shown == 0 {
                runs.clear();
                continue;
            }
            let cell = (letter != '\t').then_some(column);
            match runs.last_mut() {
                Some((run, its)) if run.end == char && *its == cell => run.end += 1,
                _ => runs.push((char..char + 1, cell)),
            }
            shown += usize::from(view.shows(char));
            column += usize::from(view.shows(char) && letter == '\t');
        }
        runs
    }
}
