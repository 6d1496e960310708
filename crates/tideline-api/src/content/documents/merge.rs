//! The changes that someone has made to a file, as edits of a document which may have moved on.
//!
//! The file is compared only with the characters that it began as. Those are still in the document's
//! order, shown or not, so each change has an exact place, and whatever colleagues have written stays.
//! A change that the document has already is not made again, as when a copy of a folder is imported.

use std::{collections::BTreeSet, ops::Range};

use tideline_core::{Char, Dossier, Replaced, Splice};

use crate::content::{carried_formats, diff};

/// A deleted passage of this many bytes does not turn up elsewhere by chance.
const TELLING_BYTES: usize = 16;

/// What a file's changes come to in the present text.
#[derive(Default)]
pub(super) struct Merge {
    /// What to sign, in reading order.
    pub replacements: Vec<(Splice, String)>,
    /// The same, by present position.
    pub replaced: Vec<Replaced>,
    /// The text that results.
    pub text: String,
    /// The characters that the file holds, besides those that will be inserted.
    pub held: Vec<Char>,
    /// Those of them that are others' insertions, which spell what the user wrote too.
    pub adopted: Vec<Char>,
}

/// A character that is in the file's basis or the present text, or may be from an earlier import.
#[derive(Clone, Copy)]
struct Cell {
    char: Char,
    is_in_basis: bool,
    is_shown: bool,
    /// How many shown characters come before it.
    position: u32,
}

/// One document, with a file's basis and the present text laid side by side.
struct Alignment<'a> {
    dossier: &'a Dossier,
    root: Char,
    cells: Vec<Cell>,
    /// The indexes of the cells that are in the basis.
    basis: Vec<usize>,
    /// All that has been written since the basis.
    written_since: String,
    /// The file's text.
    new: &'a str,
}

impl Merge {
    /// Plans the changes from `basis`, which is in reading order, to `text`. Of each hidden character it
    /// asks whether it `may_be_imported`: by this user, without the folder's knowing, and deleted by another.
    pub fn plan(
        dossier: &Dossier,
        root: Char,
        basis: &[Char],
        text: String,
        may_be_imported: impl Fn(Char) -> bool,
    ) -> Self {
        let (view, old) = (dossier.now(), dossier.spell(basis));
        let (new, present) = (diff::with_marks_of(&old, text), view.text(root));
        let alignment = Alignment::of(dossier, root, basis, &new, may_be_imported);
        let mut merge = Self::default();
        if new == present && new != old {
            merge.held = view.shown_chars(root).flatten().collect();
            merge.adopted = alignment.newcomers(0..alignment.cells.len());
            return merge;
        }
        let mut hunks = diff::hunks(&old, &new);
        if view.has_formats(root) {
            carried_formats::delete_lines_with_their_styles(&old, &mut hunks);
        }
        let (mut byte, mut done, mut inserted) = (0, 0, String::new());
        for touching in hunks.chunk_by(|one, next| one.old.end == next.old.start) {
            let (first, last) = (&touching[0], &touching[touching.len() - 1]);
            let hunk = diff::Hunk {
                old: first.old.start..last.old.end,
                new: first.new.start..last.new.end,
            };
            let start = done + old[byte..hunk.old.start].chars().count();
            merge.held.extend(&basis[done..start]);
            (byte, done) = (hunk.old.end, start + old[hunk.old].chars().count());
            inserted += alignment.replace(start..done, &new[hunk.new], &mut merge);
        }
        merge.held.extend(&basis[done..]);
        merge.held.extend(&merge.adopted);
        merge.text = apply(&present, &merge.replaced, &inserted);
        merge
    }
}

impl<'a> Alignment<'a> {
    fn of(
        dossier: &'a Dossier,
        root: Char,
        basis: &[Char],
        new: &'a str,
        may_be_imported: impl Fn(Char) -> bool,
    ) -> Self {
        let (view, mut rest) = (dossier.now(), basis.iter().peekable());
        let (mut cells, mut position) = (Vec::new(), 0);
        for char in view.all_chars(root).flatten() {
            let (is_in_basis, is_shown) = (rest.next_if_eq(&&char).is_some(), view.shows(char));
            if is_in_basis || is_shown || may_be_imported(char) {
                cells.push(Cell { char, is_in_basis, is_shown, position });
                position += u32::from(is_shown);
            }
        }
        let basis = (0..cells.len()).filter(|&index| cells[index].is_in_basis).collect();
        let mut alignment = Self { dossier, root, cells, basis, written_since: String::new(), new };
        alignment.written_since = dossier.spell(&alignment.newcomers(0..alignment.cells.len()));
        alignment
    }

    /// The characters among some cells that are shown, and not in the basis.
    fn newcomers(&self, cells: Range<usize>) -> Vec<Char> {
        self.cells[cells]
            .iter()
            .filter(|it| it.is_shown && !it.is_in_basis)
            .map(|it| it.char)
            .collect()
    }

    /// If the `gap` between two characters of the basis has had this change already, its inserted characters.
    fn made_already(&self, gap: &Range<usize>, deleted: &[Cell], text: &str) -> Option<Vec<Char>> {
        let (graph, newcomers) = (self.dossier.graph(), self.newcomers(gap.clone()));
        if self.dossier.spell(&newcomers) == text {
            return (!text.is_empty() || self.is_gone(gap, deleted)).then_some(newcomers);
        }
        // An import inserts its text at one stroke, and others may have written in it or beside it since.
        // A single keystroke could be the same by chance.
        let others = self.cells[gap.clone()].iter().filter(|it| !it.is_in_basis);
        let (length, others) =
            (text.chars().count(), BTreeSet::from_iter(others.map(|it| it.char)));
        let is_same = |chars: &Range<Char>| {
            chars.len() == length
                && graph.chars(chars.clone()).eq(text.chars())
                && chars.clone().all(|it| others.contains(&it))
        };
        let mut insertions =
            others.iter().filter_map(|&it| Some(graph.origin(it).1).filter(|all| all.start == it));
        insertions.find(|it| length > 1 && is_same(it)).map(Vec::from_iter)
    }

    /// Adds the replacement of a stretch of the basis by `text`, and returns what it will insert.
    fn replace<'t>(&self, stretch: Range<usize>, text: &'t str, merge: &mut Merge) -> &'t str {
        let start = stretch.start.checked_sub(1).map_or(0, |left| self.basis[left] + 1);
        let gap = start..self.basis.get(stretch.end).copied().unwrap_or(self.cells.len());
        let mut deleted =
            Vec::from_iter(self.basis[stretch.clone()].iter().map(|&it| self.cells[it]));
        let mut text = text;
        if let Some(inserted) = self.made_already(&gap, &deleted, text) {
            merge.adopted.extend(inserted);
            deleted.retain(|it| it.is_shown);
            text = "";
        }
        if deleted.is_empty() && text.is_empty() {
            return text;
        }
        let place = match stretch.is_empty() {
            true if self.goes_last(gap.start, text) => gap.end,
            true => gap.start,
            false => self.basis[stretch.start],
        };
        let (left, right) = (place.checked_sub(1).map(|it| self.cells[it]), self.cells.get(place));
        let at = left.map_or(0, |it| it.position + u32::from(it.is_shown));
        let is_intact = left.iter().chain(right).all(|it| it.is_shown);
        let anchor = match self.dossier.splice(self.root, at, 0) {
            Ok(usual) if is_intact => usual.anchor,
            _ => {
                let left = left.map_or(self.root, |it| it.char);
                self.dossier.anchor_between(left, right.map(|it| it.char))
            }
        };
        let splice =
            Splice { deleted: self.dossier.deletable(deleted.iter().map(|it| it.char)), anchor };
        merge.replacements.push((splice, text.into()));
        merge.note_replaced(at, 0, text.chars().count() as u32);
        deleted
            .iter()
            .filter(|it| it.is_shown)
            .for_each(|it| merge.note_replaced(it.position, 1, 0));
        text
    }

    /// Whether some cells were simply deleted, and not moved, by themselves or with what is around them.
    fn is_gone(&self, gap: &Range<usize>, deleted: &[Cell]) -> bool {
        let beside = gap.start.checked_sub(1).into_iter().chain([gap.end]);
        let is_moved = || {
            let words = self.dossier.spell(&Vec::from_iter(deleted.iter().map(|it| it.char)));
            let words = words.trim();
            words.len() >= TELLING_BYTES
                && self.written_since.contains(words)
                && !self.new.contains(words)
        };
        deleted.iter().all(|it| !it.is_shown)
            && beside.filter_map(|it| self.cells.get(it)).all(|it| it.is_shown)
            && !is_moved()
    }

    /// Whether an insertion goes after what others have put at the same place, so that words stay in the
    /// line to which they were added: a new line below, or words that begin a line.
    fn goes_last(&self, place: usize, text: &str) -> bool {
        let left = place.checked_sub(1).map(|it| self.dossier.spell(&[self.cells[it].char]));
        let begins_line = left.is_none_or(|it| it == "\n");
        if begins_line { !text.ends_with('\n') } else { text.starts_with('\n') }
    }
}

impl Merge {
    /// Adds to the last stretch that is replaced, if this touches it.
    fn note_replaced(&mut self, at: u32, deleted: u32, inserted: u32) {
        match self.replaced.last_mut() {
            _ if deleted + inserted == 0 => {}
            Some(last) if last.at + last.deleted == at => {
                last.deleted += deleted;
                last.inserted += inserted;
            }
            _ => self.replaced.push(Replaced { at, deleted, inserted }),
        }
    }
}

/// A text once some stretches have been replaced, each by the next part of `inserted`.
fn apply(text: &str, replaced: &[Replaced], inserted: &str) -> String {
    let (mut old, mut new, mut result, mut done) =
        (text.chars(), inserted.chars(), String::new(), 0);
    for &Replaced { at, deleted, inserted } in replaced {
        result.extend(old.by_ref().take((at - done) as usize));
        old.by_ref().take(deleted as usize).for_each(drop);
        result.extend(new.by_ref().take(inserted as usize));
        done = at + deleted;
    }
    result + old.as_str()
}
