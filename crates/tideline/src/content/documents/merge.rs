//! The changes that someone has made to a file, as edits of a document which may have moved on.
//!
//! The file is compared only with the characters that it began as. Those are still in the document's
//! order, shown or not, so each change has an exact place, and whatever colleagues have written stays.
//! A change that the document has already is not made again, as when a copy of a folder is imported.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use tideline_core::{ActError, Change, Char, Dossier, Rewrite};

use super::pictures;
use crate::content::{concerns::Revised, diff};

/// A passage of this many bytes does not turn up elsewhere by chance.
const TELLING_BYTES: usize = 16;

/// What a file's changes come to in the present text.
#[derive(Default)]
pub(super) struct Merge {
    /// What to sign, if anything.
    pub rewrite: Option<Rewrite>,
    /// The characters that the file holds, besides those that will be inserted.
    pub held: Vec<Char>,
    /// Those of them that are others' insertions, which spell what the user wrote too.
    pub adopted: Vec<Char>,
    /// Those again that are of changes of which nothing is left in the present text.
    pub deleted_since: Vec<Char>,
    /// For each change that was made already, the characters that it deleted and inserted.
    pub made_already: Vec<Vec<Char>>,
}

/// A character that is in the file's basis or the present text, or may be from an earlier import.
#[derive(Clone, Copy)]
struct Cell {
    char: Char,
    is_in_basis: bool,
    is_shown: bool,
}

impl Cell {
    fn is_changed(&self) -> bool {
        self.is_in_basis != self.is_shown
    }
}

/// One document, with a file's basis and the present text laid side by side.
struct Alignment<'a> {
    dossier: &'a Dossier,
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
    /// asks whether it `may_be_imported`: without the folder's knowing, and deleted since.
    pub fn plan(
        dossier: &Dossier,
        root: Char,
        basis: &[Char],
        text: String,
        may_be_imported: impl Fn(Char) -> bool,
    ) -> Result<Self, ActError> {
        let (view, new) = (dossier.now(), as_meant(&dossier.spell(basis), text));
        let basis = &pictures::without_unseen(dossier, root, basis, &new);
        let old = dossier.spell(basis);
        let present = view.text(root);
        let alignment = Alignment::of(dossier, root, basis, &new, may_be_imported);
        let mut merge = Self::default();
        if new == present && new != old {
            merge.held = view.shown_chars(root).flatten().collect();
            merge.adopted = alignment.newcomers(0..alignment.cells.len());
            let changed =
                alignment.cells.chunk_by(|one, next| one.is_changed() == next.is_changed());
            let changed = changed.filter(|run| run[0].is_changed());
            merge.made_already =
                changed.map(|run| run.iter().map(|it| it.char).collect()).collect();
            return Ok(merge);
        }
        // The text that is changed is the basis, with those of the file's changes that were made already.
        let (mut chars, mut changes, mut done) = (Vec::new(), Vec::new(), 0);
        let all = with_heads(&old, diff::changes_between(&old, &new));
        let made = alignment.find_made(&all);
        for (Change { at, delete, insert }, made) in all.into_iter().zip(made) {
            let stretch = at as usize..(at + delete) as usize;
            chars.extend(&basis[done..stretch.start]);
            done = stretch.end;
            match made {
                None => {
                    changes.push(Change { at: chars.len() as u32, delete, insert });
                    chars.extend(&basis[stretch]);
                }
                Some(inserted) => {
                    let spared = BTreeSet::from_iter(&inserted);
                    let rest = Vec::from_iter(
                        basis[stretch.clone()]
                            .iter()
                            .filter(|&it| view.shows(*it) && !spared.contains(it)),
                    );
                    changes.push(Change {
                        at: chars.len() as u32,
                        delete: rest.len() as u32,
                        insert: String::new(),
                    });
                    chars.extend(rest.into_iter().chain(&inserted));
                    if !inserted.iter().any(|&it| view.shows(it)) {
                        merge.deleted_since.extend(&inserted);
                    }
                    let gone = basis[stretch.clone()].iter().filter(|&&it| !view.shows(it));
                    let written = inserted.iter().filter(|&&it| view.shows(it));
                    merge.made_already.push(gone.chain(written).copied().collect());
                    let replaced = BTreeSet::from_iter(&basis[stretch]);
                    merge.adopted.extend(inserted.iter().filter(|it| !replaced.contains(it)));
                }
            }
        }
        chars.extend(&basis[done..]);
        changes.retain(|it| it.delete > 0 || !it.insert.is_empty());
        merge.held.clone_from(&chars);
        if !changes.is_empty() {
            let (spans, old) = (&view.spans_of(root, &chars), dossier.spell(&chars));
            let revised = Revised { chars: &chars, spans, texts: [&old, &new], changes: &changes };
            let rewrite = revised.plan(&view, root)?;
            let deleted = BTreeSet::from_iter(rewrite.deleted_chars());
            merge.held.retain(|it| !deleted.contains(it));
            merge.rewrite = Some(rewrite);
        }
        Ok(merge)
    }
}

/// A file's text without the differences from `old` that its user did not make.
pub(super) fn as_meant(old: &str, text: String) -> String {
    diff::with_marks_of(old, with_line_endings_of(old, text))
}

/// Gives `new` the line endings that `old` has throughout. Those are chosen by whatever program saves a file.
fn with_line_endings_of(old: &str, new: String) -> String {
    let has_bare_returns = old.contains('\n') && !new.contains('\n');
    let new = if has_bare_returns { new.replace('\r', "\n") } else { new };
    match old.matches("\r\n").count() {
        0 => new.replace("\r\n", "\n"),
        all if all == old.matches('\n').count() => new.replace("\r\n", "\n").replace('\n', "\r\n"),
        _ => new,
    }
}

/// Some changes to a text, with those that touch as one, and with whole lines taking the newline before them.
/// That is how they are signed, and so how they are found if they have been made already.
fn with_heads(old: &str, changes: Vec<Change>) -> Vec<Change> {
    let (letters, mut done) = (Vec::from_iter(old.chars()), 0);
    let as_signed = |touching: &[Change]| {
        let (mut at, mut delete) = (touching[0].at, touching.iter().map(|it| it.delete).sum());
        let mut insert = String::from_iter(touching.iter().map(|it| it.insert.as_str()));
        let follows_newline = |at: u32| letters[at as usize - 1] == '\n';
        if at > done
            && follows_newline(at)
            && follows_newline(at + delete)
            && (insert.is_empty() || insert.ends_with('\n'))
        {
            at -= 1;
            insert = insert.strip_suffix('\n').map_or(String::new(), |lines| format!("\n{lines}"));
        } else if delete > 0 && follows_newline(at + delete) && insert.ends_with('\n') {
            // A newline that would only be typed again is kept.
            delete -= 1;
            insert.pop();
        }
        done = at + delete;
        Change { at, delete, insert }
    };
    changes.chunk_by(|one, next| one.at + one.delete == next.at).map(as_signed).collect()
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
        let mut cells = Vec::new();
        for char in view.all_chars(root).flatten() {
            let (is_in_basis, is_shown) = (rest.next_if_eq(&&char).is_some(), view.shows(char));
            if is_in_basis || is_shown || may_be_imported(char) {
                cells.push(Cell { char, is_in_basis, is_shown });
            }
        }
        let basis = (0..cells.len()).filter(|&index| cells[index].is_in_basis).collect();
        let mut alignment = Self { dossier, cells, basis, written_since: String::new(), new };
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

    /// For each change that has been made already, the characters that spell its new text.
    fn find_made(&self, changes: &[Change]) -> Vec<Option<Vec<Char>>> {
        let stretch = |it: &Change| it.at as usize..(it.at + it.delete) as usize;
        let mut made =
            Vec::from_iter(changes.iter().map(|it| self.made_already(stretch(it), &it.insert)));
        // Words that were moved have not been deleted, unless the file moves them to the same place.
        let adopted = BTreeSet::from_iter(made.iter().flatten().flatten().copied());
        let (now, mut copies_of) = (self.dossier.now(), self.dossier.moved_copies());
        let mut lives_on = |&cell: &usize| {
            let copies = copies_of(self.cells[cell].char);
            copies.last().is_some_and(|&it| now.shows(it))
                && !copies.iter().any(|it| adopted.contains(it))
        };
        // Nor does the file delete a line that it moves. If that has been deleted since, it must not just be written anew.
        let unmade = changes.iter().zip(&made).filter(|it| it.1.is_none());
        let written =
            unmade.flat_map(|it| it.0.insert.lines()).filter(|it| it.len() >= TELLING_BYTES);
        let written = BTreeSet::from_iter(written);
        for (change, made) in changes.iter().zip(&mut made).filter(|it| it.0.insert.is_empty()) {
            let cells = &self.basis[stretch(change)];
            let is_moved = || {
                let chars = Vec::from_iter(cells.iter().map(|&it| self.cells[it].char));
                self.dossier.spell(&chars).lines().any(|it| written.contains(it))
            };
            made.take_if(|_| cells.iter().any(&mut lives_on) || is_moved());
        }
        made
    }

    /// If a stretch of the basis has been replaced by this text already, the characters that spell it.
    fn made_already(&self, stretch: Range<usize>, text: &str) -> Option<Vec<Char>> {
        let start = stretch.start.checked_sub(1).map_or(0, |left| self.basis[left] + 1);
        let gap = &(start..self.basis.get(stretch.end).copied().unwrap_or(self.cells.len()));
        let deleted = &Vec::from_iter(self.basis[stretch].iter().map(|&it| self.cells[it]));
        if deleted.iter().all(|it| !it.is_shown) {
            return self.inserted_already(gap, deleted, text);
        }
        // Whoever wrote here kept some of what the file replaces. That may have been only to spare keystrokes.
        let shown = self.cells[gap.clone()].iter().filter(|it| it.is_shown);
        let shown = Vec::from_iter(shown.map(|it| it.char));
        if self.dossier.spell(&shown) == text {
            return Some(shown);
        }
        // Otherwise theirs is another change, and only a passage that is still there can be the file's.
        let now = self.dossier.now();
        let inserted = self.inserted_already(gap, deleted, text)?;
        (text.len() >= TELLING_BYTES && inserted.iter().any(|&it| now.shows(it)))
            .then_some(inserted)
    }

    /// The characters that were inserted in a gap and spell a text, where the file has `deleted` some cells for it.
    fn inserted_already(
        &self,
        gap: &Range<usize>,
        deleted: &[Cell],
        text: &str,
    ) -> Option<Vec<Char>> {
        let (graph, newcomers) = (self.dossier.graph(), self.newcomers(gap.clone()));
        if self.dossier.spell(&newcomers) == text {
            return (!text.is_empty() || self.is_gone(gap, deleted)).then_some(newcomers);
        }
        // Others may have written in it or beside it. It is then one insertion, or all that one author
        // wrote there. A keystroke among more could be the same by chance.
        let others = self.cells[gap.clone()].iter().filter(|it| !it.is_in_basis);
        let (length, others) =
            (text.chars().count(), BTreeSet::from_iter(others.map(|it| it.char)));
        let is_same = |chars: &Range<Char>| {
            chars.len() == length
                && graph.chars(chars.clone()).eq(text.chars())
                && chars.clone().all(|it| others.contains(&it))
        };
        let insertions =
            others.iter().filter_map(|&it| Some(graph.origin(it).1).filter(|all| all.start == it));
        // Each author's writing is tried both with and without what has been deleted of it.
        let mut by_author = BTreeMap::<_, [Vec<Char>; 2]>::new();
        for cell in self.cells[gap.clone()].iter().filter(|it| !it.is_in_basis) {
            let [shown, all] =
                by_author.entry(graph.author(graph.origin(cell.char).0)).or_default();
            shown.extend(cell.is_shown.then_some(cell.char));
            all.push(cell.char);
        }
        // A copy of a folder may have been taken when only some of a passage's lines were written.
        let as_lines_of = |chars: Range<Char>| {
            let whole = String::from_iter(graph.chars(chars.clone())) + "\n";
            let before = whole[..whole.find(&format!("{text}\n"))?].chars().count();
            let part = Vec::from_iter(chars.skip(before).take(length));
            part.iter().all(|it| others.contains(it)).then_some(part)
        };
        let are_telling_lines = text.starts_with('\n') && text.len() >= TELLING_BYTES;
        let stroke = insertions.clone().find(|it| length > 1 && is_same(it)).map(Vec::from_iter);
        let is_text = |chars: &Vec<Char>| length > 0 && self.dossier.spell(chars) == text;
        stroke
            .or_else(|| by_author.into_values().flatten().find(is_text))
            .or_else(|| insertions.filter(|_| are_telling_lines).find_map(as_lines_of))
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
}
