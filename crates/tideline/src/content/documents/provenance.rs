//! Which text a file began as, when that may not be what its folder says.
//!
//! A file that is copied in from an earlier export lacks what was written since, and compared with its
//! folder's version it would undo that. One from a later export, or from a folder that has been imported, has
//! words that would be written twice. So each changed file is also compared with the texts that this home
//! has [exported and imported](super::round_trips), and with its document's history.

use std::{
    cell::OnceCell,
    collections::{BTreeMap, HashMap, HashSet},
    ops::Range,
};

use serde::{Deserialize, Serialize};
use tideline_core::{
    Change, Char, Dossier, Op, View,
    graph::{BranchId, Cut, Effect, Piece},
};
use utoipa::ToSchema;

use super::{
    basis::{Basis, FolderVersion},
    merge::as_meant,
    round_trips::RoundTrips,
};
use crate::{
    Problem,
    content::diff::{changes_place_by_place, size},
};

/// How many runs of a document's latest edits a file is compared with, however many a colleague has made.
const EDITS_TRACED: usize = 2000;
/// For how many people at most it is tried whether a file began without their latest edits alone.
const LOGS_TRACED: usize = 8;
/// Other words in the very place of so few are a correction, since an older file would have them there only by chance.
const WORDS_CORRECTED: usize = 2;

/// What is to become of edits that a file would undo, if it may only be older than they are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum LaterEdits {
    /// The file is older, and only its other changes are meant.
    Keep,
    /// Its user means to undo them.
    Undo,
}

/// Where a file began, if not at its folder's basis. Each basis here has a version of its own.
pub(super) enum Provenance {
    /// It has all the changes that lead to this later text.
    Later(Basis),
    /// Either it began as this text, which edits have overtaken, or its user has changed it back to that.
    Doubtful(Basis),
}

/// What a folder says that a file began as.
#[derive(Clone, Copy)]
pub(super) struct Recorded<'a> {
    pub basis: &'a Basis,
    pub chars: &'a [Char],
    /// The version that was exported.
    pub operations: &'a Cut,
    /// The stretches of later edits that the folder has taken in.
    pub taken_in: &'a [[Op; 2]],
}

/// Finds the provenance of the files of one import.
pub(super) struct Tracer<'a> {
    dossier: &'a Dossier,
    /// The stretches of the user's edits that imports signed.
    imported: Vec<[Op; 2]>,
    /// The exports and then the imports, each oldest first.
    known: Vec<Known<'a>>,
    /// The edits of each document's text, by its root, in order of arrival.
    edits: OnceCell<HashMap<Char, Vec<Piece<'a>>>>,
}

struct Known<'a> {
    version: FolderVersion,
    operations: Cut,
    taken_in: Vec<[Op; 2]>,
    view: OnceCell<View<'a>>,
    /// The files of an import. An export has every document.
    files: Option<&'a [(String, Basis)]>,
}

/// A text that a file may have begun as.
struct Candidate {
    basis: Basis,
    text: String,
    /// Whether its version lacks something of the folder's.
    is_earlier: bool,
    /// Whether an export wrote it, rather than an import.
    is_exported: bool,
    /// How many operations the version that was exported has. A later export has more.
    operation_count: usize,
}

/// A file beside the text that its folder says it began as.
struct Comparison {
    old: String,
    new: String,
    changes: Vec<Change>,
}

/// Which characters show whether a file has an edit. A sign or a space is easily matched with another by
/// chance, so letters are tried alone first.
#[derive(Clone, Copy, PartialEq)]
enum Weighed {
    Letters,
    All,
}

/// The edits that a file takes back.
#[derive(Default)]
struct Undone {
    /// Those that arrived after every insertion of which it has most, latest first.
    latest: Vec<Op>,
    /// The first on each branch of those that arrived earlier, but may have been unknown to the authors of what it has.
    apart: BTreeMap<BranchId, Op>,
}

/// How a file is more like an earlier text than like its folder's.
struct Likeness {
    /// In how many places it reads as the earlier text does.
    undone: usize,
    /// Whether any of those has words that were deleted since.
    restores: bool,
    /// Whether each has words of the file's own in the place of [a few](WORDS_CORRECTED).
    corrects: bool,
    distance: usize,
}

impl<'a> Tracer<'a> {
    pub fn new(dossier: &'a Dossier, trips: &'a RoundTrips) -> Self {
        let mut exports = trips.exports.clone();
        for import in &trips.imports {
            if !exports.iter().any(|it| it.is_of_same_export(&import.version)) {
                exports.insert(0, import.version.clone().with_imported(dossier.graph(), &[]));
            }
        }
        let imports = trips.imports.iter().map(|it| (it.version.clone(), Some(&it.files[..])));
        let all = exports.into_iter().map(|it| (it, None)).chain(imports);
        let known = all.filter_map(|(version, files)| {
            let operations = version.operations(dossier.graph()).ok()?;
            let taken_in = version.imported(dossier.graph()).ok()?;
            let counts = taken_in.iter().all(|&[_, last]| dossier.now().counts(last));
            counts.then(|| Known { version, operations, taken_in, view: OnceCell::new(), files })
        });
        let imported = trips.imported(dossier.graph());
        Self { dossier, imported, known: known.collect(), edits: OnceCell::new() }
    }

    /// Whether an import in this home signed an edit.
    pub fn is_imported(&self, op: Op) -> bool {
        is_within(&self.imported, op)
    }

    /// The basis of a file that is new to its folder, if another copy of the folder has brought it in.
    pub fn of_new_file(&self, version: &FolderVersion, name: &str, text: &str) -> Option<Basis> {
        let now = self.dossier.now();
        let of_same_export = |it: &&Known| it.version.is_of_same_export(version);
        self.known.iter().rev().filter(of_same_export).find_map(|known| {
            let (_, basis) = known.files?.iter().find(|it| it.0 == name)?;
            let candidate = self.candidate(known, basis, &known.operations)?;
            let is_whole = Comparison::of(String::new(), text).passes_through(&candidate.text);
            let counts = now.counts(basis.document(&now, &now).ok()?.op);
            is_whole.filter(|_| counts).map(|_| candidate.basis)
        })
    }

    /// Traces a file that holds `text`.
    pub fn trace(&self, recorded: Recorded, text: &str) -> Option<Provenance> {
        let Recorded { basis, chars, operations, taken_in } = recorded;
        let file = Comparison::of(self.dossier.spell(chars), text);
        if file.changes.is_empty() {
            return None;
        }
        // A text that lacks one of the folder's own imports is not on the way from it to anything. Nor is one
        // that has no edit which the folder lacks, as when the folder has since only followed a deletion.
        let is_passed = |known: &Known| {
            let holds = |op| {
                known.operations.contains(self.dossier.graph(), op)
                    || is_within(&known.taken_in, op)
            };
            let has_more = !operations.covers(&known.operations)
                || known.taken_in.iter().any(|&[_, last]| !is_within(taken_in, last));
            let is_onward = has_more && taken_in.iter().all(|&[_, last]| holds(last));
            known.operations.covers(operations) && !is_onward
        };
        let known = self.known.iter().filter(|it| !is_passed(it));
        let known = known.filter_map(|it| self.candidate(it, basis, operations));
        let (earlier, later): (Vec<_>, Vec<_>) = known.partition(|it| it.is_earlier);
        if let Some(basis) = self.doubt(&file, &earlier, recorded) {
            return Some(Provenance::Doubtful(basis));
        }
        let on_the_way =
            later.into_iter().rev().filter_map(|it| Some((file.passes_through(&it.text)?, it)));
        let (_, nearest) = on_the_way.min_by_key(|it| it.0)?;
        // The user may have written the same words afresh, and they would never be saved.
        if nearest.is_exported && !self.shows_additions(&nearest.basis, chars).ok()? {
            return Some(Provenance::Doubtful(nearest.basis));
        }
        Some(Provenance::Later(nearest.basis))
    }

    /// Whether the dossier still shows all that a `later` text adds to the characters of an `earlier` one.
    fn shows_additions(&self, later: &Basis, earlier: &[Char]) -> Result<bool, Problem> {
        let (now, earlier) = (self.dossier.now(), HashSet::<&Char>::from_iter(earlier));
        let chars = self.chars_of(later, later.own_version()?.operations(now.graph())?)?;
        Ok(chars.iter().all(|it| earlier.contains(it) || now.shows(*it)))
    }

    /// The earlier text that a file is most like, if it may well have begun as that.
    fn doubt(
        &self,
        file: &Comparison,
        earlier: &[Candidate],
        Recorded { basis, chars, operations, .. }: Recorded,
    ) -> Option<Basis> {
        let was_edited = |&index: &usize| {
            earlier[index + 1..].iter().any(|it| it.basis.is_of_same_export(&earlier[index].basis))
        };
        // Going back to a text that the user herself went on to change in a file is an ordinary change of mind.
        let time = |index: usize| (earlier[index].operation_count, index);
        let was_left = |index: usize| {
            let is_same = |&it: &usize| earlier[it].text == earlier[index].text;
            (0..earlier.len()).filter(was_edited).filter(is_same).any(|it| time(it) >= time(index))
        };
        let likeness = |index: usize| Some((file.likeness_to(&earlier[index].text)?, index));
        let alike = Vec::from_iter((0..earlier.len()).rev().filter_map(likeness));
        if alike.iter().any(|it| !was_left(it.1)) {
            return alike
                .iter()
                .min_by_key(|it| it.0.distance)
                .map(|it| earlier[it.1].basis.clone());
        }
        // The export may have been a colleague's, of which this home has no record.
        let graph = self.dossier.graph();
        let before = |op: Op| {
            let mut before = graph.before(op);
            before.intersect(operations);
            before
        };
        let without = |mut version: Cut, op: Op| {
            version.intersect_on(&[graph.position(op).0], &graph.before(op));
            graph.history(version.tips(graph))
        };
        let compare = |version: Cut| {
            let version = FolderVersion::of(&self.dossier.at(version));
            let past = self.read(basis.as_exported().in_version(version), operations).ok()?;
            Some((file.likeness_to(&past.text)?, past))
        };
        // Lacking a passage is also what deleting it looks like, so there must have been someone
        // else to export the earlier text, and some text to export.
        let is_shared = self.is_shared();
        let lacks_passage = |(likeness, past): &(Likeness, Candidate)| {
            is_shared && !past.text.trim().is_empty() && !likeness.restores && !likeness.corrects
        };
        let is_suspect = |op: Op, version: &Cut| {
            compare(version.clone()).is_some_and(|it| {
                lacks_passage(&it) || !self.is_imported(op) && (it.0.restores || it.0.undone > 1)
            })
        };
        let latest = [Weighed::Letters, Weighed::All].into_iter().find_map(|weighed| {
            let undone = self.undone_edits(file, operations, chars, weighed)?.latest;
            let written = undone.iter().copied().rfind(|&it| !self.is_imported(it));
            let imported = undone.last().copied().filter(|&it| self.is_imported(it));
            let mut firsts = written.into_iter().chain(imported);
            firsts.find_map(|op| Some(before(op)).filter(|it| is_suspect(op, it)))
        });
        // The order of arrival is this laptop's. A colleague may have had later edits, and lacked earlier ones.
        let mut apart = Vec::new();
        if is_shared
            && let Some(undone) = self.undone_edits(file, operations, chars, Weighed::Letters)
        {
            let firsts = undone.apart.into_values().take(LOGS_TRACED);
            apart.extend(firsts.filter(|&it| is_suspect(it, &without(operations.clone(), it))));
        }
        let start = latest.or_else(|| apart.first().map(|_| operations.clone()))?;
        let version = FolderVersion::of(&self.dossier.at(apart.into_iter().fold(start, without)));
        Some(basis.as_exported().in_version(version))
    }

    /// Whether anyone else was ever let in, and so may have made an export.
    fn is_shared(&self) -> bool {
        self.dossier.graph().ledger().named().nth(1).is_some()
    }

    /// The last edits before its export that a file takes back, latest first. Such a file may be a
    /// colleague's older one, even where it looks too much like a correction to be [refused](Self::trace).
    pub fn taken_back(&self, Recorded { chars, operations, .. }: Recorded, text: &str) -> Vec<Op> {
        if !self.is_shared() {
            return Vec::new();
        }
        let file = Comparison::of(self.dossier.spell(chars), text);
        let undone = |weighed| Some(self.undone_edits(&file, operations, chars, weighed)?.latest);
        let mut both = [Weighed::Letters, Weighed::All].into_iter().filter_map(undone);
        both.find(|it| !it.is_empty()).unwrap_or_default()
    }

    fn undone_edits(
        &self,
        file: &Comparison,
        operations: &Cut,
        chars: &[Char],
        weighed: Weighed,
    ) -> Option<Undone> {
        let graph = self.dossier.graph();
        let is_weighed = |letter: char| weighed == Weighed::All || letter.is_alphanumeric();
        // Of two like signs in a row, the comparison cannot tell which has gone.
        let old = Vec::from_iter(file.old.chars());
        let with_twins = |at: usize| {
            let is_twin = |it: &usize| old.get(*it) == Some(&old[at]) && !old[at].is_alphanumeric();
            [at.wrapping_sub(1), at + 1]
                .map(|it| Some(it).filter(is_twin))
                .into_iter()
                .flatten()
                .chain([at])
        };
        let dropped = file.changes.iter().flat_map(extent).flat_map(|it| with_twins(it as usize));
        let dropped: HashSet<Char> = dropped.map(|it| chars[it]).collect();
        let letters: HashSet<Char> = (chars.iter().zip(file.old.chars()))
            .filter_map(|(&char, letter)| is_weighed(letter).then_some(char))
            .collect();
        let weight = |char: Char| match (letters.contains(&char), dropped.contains(&char)) {
            (false, _) => 0_i64,
            (true, false) => 1,
            (true, true) => -1,
        };
        let written = String::from_iter(file.changes.iter().map(|it| it.insert.as_str()));
        let edits = self.edits().get(&self.dossier.root_of(*chars.first()?))?;
        // The last insertion on each branch of which the file has most.
        let (mut undone, mut kept) = (Undone::default(), Vec::<Op>::new());
        for piece in edits.iter().rev().filter(|it| operations.contains(graph, it.first())) {
            let (op, branch, is_latest) = (piece.first(), piece.branch(), kept.is_empty());
            if kept.iter().any(|&it| graph.reaches(it, op) || self.dossier.had_seen(it, op)) {
                continue;
            }
            // Typing that carries on where it stopped is one run, so an export may have come in its midst.
            let first_undone = if let Effect::Typed { chars: run, .. } = piece.effect()
                && let Some(last_kept) = run.clone().rfind(|&it| weight(it) > 0)
                && (run.start..=last_kept).map(weight).sum::<i64>() > 0
            {
                kept.push(op);
                let rest =
                    Some(last_kept..run.end).filter(|it| it.clone().any(|it| weight(it) < 0));
                let first = rest.into_iter().flatten().find(|it| dropped.contains(it));
                first.map(|it| Op(op.0 + (it - run.start)))
            } else if matches!(piece.effect(), Effect::Typed { .. } | Effect::Pasted { .. }) {
                let balance: i64 = piece.chars().flatten().map(weight).sum();
                kept.extend((balance > 0).then_some(op));
                // A pause in typing can leave the space before a passage in a run of its own.
                let leads_in = |&next: &Op| {
                    graph.author(next) == graph.author(op)
                        && piece.chars().flatten().all(|it| dropped.contains(&it))
                };
                let next = if is_latest { undone.latest.last() } else { undone.apart.get(&branch) };
                (balance < 0 || next.is_some_and(leads_in)).then_some(op)
            } else {
                let words = String::from_iter(piece.chars().flat_map(|it| graph.chars(it)));
                let words = words.trim_matches(|it| !is_weighed(it));
                (!words.is_empty() && written.contains(words)).then_some(op)
            };
            if is_latest {
                undone.latest.extend(first_undone);
            } else {
                undone.apart.extend(first_undone.map(|it| (branch, it)));
            }
        }
        Some(undone)
    }

    fn edits(&self) -> &HashMap<Char, Vec<Piece<'a>>> {
        self.edits.get_or_init(|| {
            let (graph, now) = (self.dossier.graph(), self.dossier.now());
            let mut edits = HashMap::<_, Vec<_>>::new();
            for piece in graph.pieces(Op(0)..graph.end()).filter(|it| now.counts(it.first())) {
                let first = piece.chars().next();
                if let Some(chars) = first {
                    edits.entry(self.dossier.root_of(chars.start)).or_default().push(piece);
                }
            }
            for pieces in edits.values_mut() {
                pieces.drain(..pieces.len().saturating_sub(EDITS_TRACED));
            }
            edits
        })
    }

    /// What an export or import left in the file of the document that `like` is of.
    fn candidate(&self, known: &Known<'a>, like: &Basis, folders: &Cut) -> Option<Candidate> {
        let basis = match known.files {
            Some(files) => files.iter().find(|it| it.1.is_of_same_document(like))?.1.clone(),
            None => like.as_exported(),
        };
        let then = known.view.get_or_init(|| self.dossier.at(known.operations.clone()));
        let document = basis.document(&self.dossier.now(), then).ok()?;
        if known.files.is_none() && !known.operations.contains(then.graph(), document.op) {
            return None;
        }
        Some(Candidate {
            text: self.dossier.spell(&basis.chars(then, document.root).ok()?),
            basis: basis.in_version(known.version.clone()),
            is_earlier: !known.operations.covers(folders),
            is_exported: known.files.is_none(),
            operation_count: known.operations.count(then.graph()),
        })
    }

    /// The same for a basis that has a version of its own.
    fn read(&self, basis: Basis, folders: &Cut) -> Result<Candidate, Problem> {
        let operations = basis.own_version()?.operations(self.dossier.graph())?;
        let is_earlier = !operations.covers(folders);
        let operation_count = operations.count(self.dossier.graph());
        let text = self.dossier.spell(&self.chars_of(&basis, operations)?);
        Ok(Candidate { text, basis, is_earlier, is_exported: true, operation_count })
    }

    /// The characters of a basis whose version has these `operations`.
    fn chars_of(&self, basis: &Basis, operations: Cut) -> Result<Vec<Char>, Problem> {
        let then = self.dossier.at(operations);
        basis.chars(&then, basis.document(&self.dossier.now(), &then)?.root)
    }
}

impl Comparison {
    fn of(old: String, text: &str) -> Self {
        let new = as_meant(&old, text.into());
        Self { changes: changes_place_by_place(&old, &new), old, new }
    }

    /// The file's distance from another text, if it has every change that leads there.
    fn passes_through(&self, other: &str) -> Option<usize> {
        if other == self.old {
            return None;
        }
        let (there, onward) =
            (changes_place_by_place(&self.old, other), changes_place_by_place(other, &self.new));
        // A file that moves or replaces a passage lacks whatever was deleted within it, wherever it began.
        let mut growth = 0;
        let hides_deletion = there.iter().any(|edit| {
            let at = edit.at.wrapping_add_signed(growth);
            growth += edit.insert.chars().count() as i32 - edit.delete as i32;
            edit.insert.is_empty() && reaches_into(&onward, at.saturating_sub(1)..at + 1)
        });
        let is_direct = size(&there) + size(&onward) <= size(&self.changes);
        (is_direct && !hides_deletion).then(|| size(&onward))
    }

    fn likeness_to(&self, earlier: &str) -> Option<Likeness> {
        let since = changes_place_by_place(earlier, &self.old);
        let mut growth = 0;
        let (kept, changed): (Vec<_>, Vec<_>) = since.iter().partition(|edit| {
            let (at, length) =
                (edit.at.wrapping_add_signed(growth), edit.insert.chars().count() as u32);
            growth += length as i32 - edit.delete as i32;
            // Words that were deleted come back at the edge of where they were.
            let reach = u32::from(length == 0);
            let is_back_at_top =
                at + length == 0 && self.changes.first().is_some_and(|it| it.at == 0);
            !is_back_at_top
                && !reaches_into(&self.changes, at.saturating_sub(reach)..at + length + reach)
        });
        if changed.len() <= kept.len() {
            return None;
        }
        let own = changes_place_by_place(earlier, &self.new);
        let undone = Vec::from_iter(changed.iter().filter(|it| !reaches_into(&own, extent(it))));
        let is_corrected = |edit: &Change| {
            let near = &own[own.partition_point(|it| extent(it).end < edit.at)..];
            let mut in_place = near.iter().take_while(|it| it.at <= edit.at);
            edit.insert.split_whitespace().count() <= WORDS_CORRECTED
                && !edit.insert.contains('\n')
                && in_place.any(|it| extent(it) == extent(edit) && !it.insert.trim().is_empty())
        };
        (undone.len() > kept.len() && size(&own) < size(&self.changes)).then(|| Likeness {
            undone: undone.len(),
            restores: undone.iter().any(|it| it.delete > 0),
            corrects: undone.iter().all(|it| is_corrected(it)),
            distance: size(&own),
        })
    }
}

/// Whether an edit is in one of some stretches, each given by its first and last.
pub(super) fn is_within(stretches: &[[Op; 2]], op: Op) -> bool {
    stretches.iter().any(|&[first, last]| (first..=last).contains(&op))
}

fn extent(change: &Change) -> Range<u32> {
    change.at..change.at + change.delete
}

/// Whether any of some changes, which are in order, does more than touch an end of a stretch.
fn reaches_into(changes: &[Change], stretch: Range<u32>) -> bool {
    let next = changes.partition_point(|it| extent(it).end <= stretch.start);
    changes.get(next).is_some_and(|it| it.at < stretch.end)
}
