//! The edits that the changed files of an exported [folder](super::folder) come to.

use std::{cell::OnceCell, collections::HashSet, mem, ops::Range};

use tideline_core::{
    Author, Char, ClaimKind, Deleters, Document, Dossier, Key, Op, Refusal, Revision, View,
    appearance::composed,
    graph::{Cut, Effect, Graph},
};

use super::{
    Claims, Imported,
    basis::{Basis, FolderVersion, unknown},
    folder::{FolderFile, FolderHasher, FolderImport, FolderImported, FolderOwner},
    merge::Merge,
    new_document, pictures,
    provenance::{LaterEdits, Provenance, Recorded, Tracer, is_within},
    repeats::{self, Attempt},
    round_trips::{NamedStretch, PastImport, RoundTrips},
};
use crate::{
    Kind, Person, Problem,
    content::{Decoded, as_exported},
    excerpt, list, spell,
};

const EXCLUDED_IMPORT: &str = "an earlier import of this folder has been excluded, and importing does not bring that back; \
                               `tideline excluded` shows it";

const LACKED_WORK: &str = "the folder was exported with work that this computer lacks; importing brings only the \
                           changes that have been made to its files since";

const LOST_WORK: &str = "the folder was exported with work of yours that this computer has lost, and importing brings that \
                         back; if a colleague's copy has it after all, it will stand twice, with a mark";

/// What an import is to sign and say.
#[derive(Default)]
pub(super) struct FolderPlan {
    /// The first is of the folder's own version.
    parts: Vec<Part>,
    /// The folder's version, if only some of it is here. The first part is then of that much.
    lacked: Option<FolderVersion>,
    /// The files that were sent in case they hold lost work, and do not, by their places in the request.
    passed_over: Vec<(usize, Basis)>,
    changed: Vec<String>,
    notes: Vec<String>,
    taken_back: Vec<String>,
}

/// The files that began in one version.
struct Part {
    version: FolderVersion,
    operations: Cut,
    /// The stretches of later edits that the files have taken in.
    taken_in: Vec<[Op; 2]>,
    /// It holds the edits of those two which counted then, and have been excluded since.
    excluded_since: Cut,
    edits: Vec<Revision>,
    /// The files' changes that only colleagues have signed, and that their exclusion would undo unmarked.
    adopted: Vec<Vec<Char>>,
    files: Vec<PlannedFile>,
    /// The operations that the edits became.
    signed: Range<Op>,
}

struct PlannedFile {
    /// Its place in the request.
    index: usize,
    name: String,
    /// Its [hash as it was sent](repeats::hash_of), unless it was saved earlier.
    hash: Option<String>,
    /// Its document's root and the characters that it keeps, unless it makes a document.
    kept: Option<(Char, Vec<Char>)>,
}

struct Planner<'a> {
    dossier: &'a Dossier,
    me: Key,
    trips: &'a RoundTrips,
    tracer: Tracer<'a>,
    deleters: OnceCell<Deleters<'a>>,
    plan: FolderPlan,
    /// The version of each of the plan's parts.
    views: Vec<View<'a>>,
    claims: Claims,
    /// The files of which only their user knows whether they are meant to undo later edits.
    doubtful: Vec<String>,
}

/// The characters that a file began as, and the part of the plan that is of their version.
struct Start {
    part: usize,
    document: Document,
    chars: Vec<Char>,
}

impl FolderPlan {
    pub fn of(
        dossier: &Dossier,
        me: Key,
        trips: &RoundTrips,
        FolderImport { version, files, .. }: FolderImport,
    ) -> Result<Self, Problem> {
        let (tracer, (deleters, plan, views, claims, doubtful)) =
            (Tracer::new(dossier, trips), Default::default());
        let mut planner =
            Planner { dossier, me, trips, tracer, deleters, plan, views, claims, doubtful };
        let mut files = Vec::from_iter(files.into_iter().enumerate());
        let hashes = files.iter().map(|(_, file)| repeats::hash_of(&version, file));
        let hashes: Vec<String> = hashes.collect::<Result<_, _>>()?;
        let own_loss = version.without_lost_work(dossier.graph(), me);
        let held = own_loss.clone().unwrap_or_else(|| version.held_part(dossier.graph()));
        let own = planner.part_for(&held)?;
        if held != version {
            files = planner.begin_in_held_part(files, own_loss.is_some())?;
            planner.plan.lacked = Some(version);
        } else {
            files.retain(|(index, file)| !planner.passes_over(*index, file));
        }
        if planner.plan.parts[own].taken_in.iter().any(|&[_, last]| !dossier.now().counts(last)) {
            planner.plan.notes.push(EXCLUDED_IMPORT.into());
        }
        for (index, file) in files {
            planner.add(index, file, &hashes[index])?;
        }
        if planner.doubtful.is_empty() {
            Ok(planner.plan)
        } else {
            Err(may_be_older(&planner.doubtful))
        }
    }

    /// The earliest version goes first, since an edit has seen whatever its author's earlier ones have.
    pub fn sign(&mut self, author: &mut Author) -> Result<(), Refusal> {
        let (count, mut parts) = (self.parts.len(), Vec::from_iter(&mut self.parts));
        parts.sort_by_key(|it| it.operations.count(author.graph()));
        for (index, part) in parts.into_iter().enumerate() {
            let first = author.graph().end();
            let unlimited = author.recorder().clone();
            author.recorder().planned_on(&part.operations);
            author.recorder().planned_with(part.taken_in.clone());
            author.recorder().planned_before_excluding(part.excluded_since.clone());
            author.revise(&part.edits)?;
            *author.recorder() = unlimited;
            // These say that the colleagues' changes have been seen, so no planned edit may follow them.
            for change in part.adopted.chunks(1).filter(|_| index + 1 == count) {
                author.claim(change, ClaimKind::Adoption)?;
            }
            part.signed = first..author.graph().end();
        }
        Ok(())
    }

    /// What to record once it is signed, and before it is saved.
    pub fn attempts(&self, graph: &Graph) -> Vec<Attempt> {
        let attempt = |Part { files, signed, .. }: &Part| Attempt {
            files: files.iter().filter_map(|it| it.hash.clone()).collect(),
            signed: [signed.start, Op(signed.end.0 - 1)].map(|op| spell(&graph.name(op))),
        };
        self.parts.iter().filter(|it| !it.signed.is_empty()).map(attempt).collect()
    }

    /// What is to be said once it is signed, and what the home is to remember of each part and its edits.
    pub fn outcome(
        self,
        dossier: &Dossier,
        caveat: Option<String>,
    ) -> (FolderImported, Vec<(PastImport, Option<NamedStretch>)>) {
        let (graph, mut bases, mut imports) = (dossier.graph(), self.passed_over, Vec::new());
        for mut part in self.parts {
            let Range { start, end } = part.signed;
            let signed = (start < end).then(|| [start, Op(end.0 - 1)]);
            part.taken_in.extend(signed);
            let version = part.version.clone().with_imported(graph, &part.taken_in);
            let mut files = Vec::new();
            for (file, basis) in part.files.iter().zip(part.bases(dossier)) {
                files.push((file.name.clone(), basis.clone()));
                let is_the_folders = imports.is_empty() && self.lacked.is_none();
                bases.push((
                    file.index,
                    if is_the_folders { basis } else { basis.in_version(version.clone()) },
                ));
            }
            let names = signed.map(|ends| ends.map(|op| spell(&graph.name(op))));
            imports.push((PastImport { version, files }, names));
        }
        bases.sort_by_key(|it| it.0);
        let unchanged = bases.len() - self.changed.len();
        let imported = FolderImported {
            bases: bases.into_iter().map(|it| it.1).collect(),
            imported: Imported { unchanged, changed: self.changed, caveat },
            notes: self.notes,
            taken_back: self.taken_back,
            version: self.lacked.unwrap_or_else(|| imports[0].0.version.clone()),
        };
        (imported, imports)
    }
}

impl Part {
    /// What each file holds now that its changes are signed.
    fn bases(&self, dossier: &Dossier) -> Vec<Basis> {
        let (graph, now, then) =
            (dossier.graph(), dossier.now(), dossier.at(self.operations.clone()));
        let makings = graph.pieces(self.signed.clone());
        let mut made = makings
            .filter(|it| matches!(it.effect(), Effect::NewDocument { .. }))
            .map(|it| (graph.chars_of(it.first()).start, Vec::new()));
        let basis = |(root, kept): (Char, Vec<Char>)| {
            let kept = HashSet::<Char>::from_iter(kept);
            let chars = then.all_chars(root).flatten().filter(|it| {
                kept.contains(it) || self.signed.contains(&graph.origin(*it).0) && now.shows(*it)
            });
            Basis::of(&then, root, &Vec::from_iter(chars))
        };
        self.files
            .iter()
            .filter_map(|it| it.kept.clone().or_else(|| made.next()))
            .map(basis)
            .collect()
    }
}

impl Planner<'_> {
    fn part_for(&mut self, version: &FolderVersion) -> Result<usize, Problem> {
        if let Some(index) = self.plan.parts.iter().position(|it| it.version == *version) {
            return Ok(index);
        }
        let graph = self.dossier.graph();
        let (operations, taken_in) = (version.operations(graph)?, version.imported(graph)?);
        let (then, now) = (self.dossier.at(operations.clone()), self.dossier.now());
        let last_counted = |id| Some(graph.branch(id).op_at(then.counted(id).next_back()?.end - 1));
        let lasts =
            operations.branches().filter_map(last_counted).chain(taken_in.iter().map(|it| it[1]));
        let excluded_since = graph.cut_of(lasts.filter(|&it| !now.counts(it)));
        self.views.push(then);
        let (version, edits, files) = (version.clone(), Vec::new(), Vec::new());
        self.plan.parts.push(Part {
            version,
            operations,
            taken_in,
            excluded_since,
            edits,
            adopted: Vec::new(),
            files,
            signed: Op(0)..Op(0),
        });
        Ok(self.views.len() - 1)
    }

    /// The files to import from a folder whose version is not all here. One in which the lacking work made a
    /// difference is refused, unless that was the user's own: the file then has the only copy of it.
    fn begin_in_held_part(
        &mut self,
        files: Vec<(usize, FolderFile)>,
        is_own_loss: bool,
    ) -> Result<Vec<(usize, FolderFile)>, Problem> {
        let (mut wanted, mut has_lost_work) = (Vec::new(), false);
        for (index, mut file) in files {
            match file.basis.clone().filter(|it| !self.holds_start(it, &file)) {
                Some(basis) if is_own_loss => {
                    let is_known = basis.document(&self.dossier.now(), &self.views[0]).is_ok();
                    (file.basis, has_lost_work) = (is_known.then(|| basis.as_exported()), true);
                }
                _ if self.passes_over(index, &file) => continue,
                Some(_) => return Err(unknown()),
                None => {}
            }
            wanted.push((index, file));
        }
        if wanted.is_empty() && !is_own_loss {
            return Err(unknown());
        }
        self.plan.notes.extend(
            has_lost_work
                .then_some(LOST_WORK)
                .or((!is_own_loss).then_some(LACKED_WORK))
                .map(String::from),
        );
        Ok(wanted)
    }

    /// Whether the text that a file began as is here.
    fn holds_start(&mut self, basis: &Basis, file: &FolderFile) -> bool {
        let Ok(start) = self.start_at(basis) else { return false };
        let text = as_exported(&self.dossier.spell(&start.chars));
        basis.own_version().is_ok() || self.was_before(file, &text)
    }

    fn was_before(&self, file: &FolderFile, text: &str) -> bool {
        let hasher = FolderOwner::of(self.dossier).and_then(|it| FolderHasher::of(&it));
        hasher.is_ok_and(|it| file.hash_before == Some(it.hash(text)))
    }

    /// Leaves a file its basis, if it has not changed.
    fn passes_over(&mut self, index: usize, file: &FolderFile) -> bool {
        let basis = file.basis.clone().filter(|_| self.was_before(file, &file.text));
        basis.map(|it| self.plan.passed_over.push((index, it))).is_some()
    }

    fn start_at(&mut self, basis: &Basis) -> Result<Start, Problem> {
        let part = basis.own_version().map_or(Ok(0), |it| self.part_for(it))?;
        let document = basis.document(&self.dossier.now(), &self.views[part])?;
        Ok(Start { part, chars: basis.chars(&self.views[part], document.root)?, document })
    }

    /// Where a file really began, given the `basis` that its folder has for it.
    fn trace(&mut self, basis: &Basis, file: &mut FolderFile) -> Result<Start, Problem> {
        let start = self.start_at(basis)?;
        let (old, text) = (self.dossier.spell(&start.chars), mem::take(&mut file.text));
        file.text = Decoded::of_exported(&file_name(&file.name), &old, text)?;
        if file.later_edits == Some(LaterEdits::Undo) {
            return Ok(start);
        }
        let Part { operations, taken_in, .. } = &self.plan.parts[start.part];
        let recorded = Recorded { basis, chars: &start.chars, operations, taken_in };
        match self.tracer.trace(recorded, &file.text) {
            None => {
                let edits = self.tracer.taken_back(recorded, &file.text);
                self.plan.taken_back.extend(taking_back(self.dossier, &file.name, &edits));
                Ok(start)
            }
            Some(Provenance::Doubtful(_)) if file.later_edits.is_none() => {
                self.doubtful.push(file.name.clone());
                Ok(start)
            }
            Some(Provenance::Later(basis) | Provenance::Doubtful(basis)) => self.start_at(&basis),
        }
    }

    /// A name that has been free both in the folder and in the dossier no longer leads to its former document.
    fn drop_basis_of_reused_name(&mut self, file: &mut FolderFile) -> Result<(), Problem> {
        let Some(basis) = file.basis.as_ref().filter(|_| file.was_missing) else { return Ok(()) };
        let (Start { part, document, .. }, now) = (self.start_at(basis)?, self.dossier.now());
        if !now.lists(document.op) || is_renamed(&document, &file.name, &self.views[part]) {
            file.basis = None;
            self.plan.notes.push(format!(
                "{} is taken for a new file, since the one that was for {:?} had been deleted",
                file_name(&file.name),
                document.name
            ));
        }
        Ok(())
    }

    fn add(&mut self, index: usize, mut file: FolderFile, hash: &String) -> Result<(), Problem> {
        let graph = self.dossier.graph();
        let saved = repeats::saved_as(graph, &self.trips.attempts, hash);
        let hash = saved.is_none().then(|| hash.clone());
        self.drop_basis_of_reused_name(&mut file)?;
        let traced = file.basis.take().map(|it| self.trace(&it, &mut file)).transpose()?;
        let (now, FolderFile { name, text, .. }) = (self.dossier.now(), &file);
        let namesake = now.document(name);
        let made = saved.and_then(|it| repeats::making_of(graph, it, name));
        let mut start = if let Some(start) = traced {
            start
        } else if let Some(document) = made.and_then(|it| now.document_with_id(graph.id(it))) {
            Start { part: 0, document, chars: Vec::new() }
        } else if let Some(document) = namesake.clone().filter(|it| now.text(it.root) == *text) {
            Start { part: 0, document, chars: Vec::new() }
        } else if let Some(basis) = self.tracer.of_new_file(&self.plan.parts[0].version, name, text)
        {
            self.start_at(&basis)?
        } else {
            self.claims.add(name, None)?;
            self.plan.notes.extend(namesake.map(|_| {
                format!("another document has been called {name:?} since the export, so there are now two")
            }));
            self.plan.changed.push(name.clone());
            self.plan.parts[0].files.push(PlannedFile {
                index,
                name: name.clone(),
                hash,
                kept: None,
            });
            self.plan.parts[0].edits.push(new_document(file.name, file.text)?);
            return Ok(());
        };
        let root = start.document.root;
        self.claims.add(name, Some(root))?;
        if let Some(edits) = saved {
            start.chars = repeats::after(self.dossier, edits, root, &start.chars);
            let taken_in = &mut self.plan.parts[start.part].taken_in;
            taken_in.extend(Some(edits).filter(|it| !taken_in.contains(it)));
        }
        let Merge { rewrite, held, adopted, made_already, .. } = self.merge(&start, &file)?;
        let part = &mut self.plan.parts[start.part];
        part.taken_in.extend(insertions_of(self.dossier, &adopted));
        part.files.push(PlannedFile {
            index,
            name: file.name.clone(),
            hash,
            kept: Some((root, held)),
        });
        for mut chars in made_already {
            let is_colleagues = |&char: &Char| match now.shows(char) {
                true => graph.author(graph.origin(char).0) != self.me,
                false => {
                    let deleters = self.deleters.get_or_init(|| self.dossier.now().deleters());
                    deleters.of(char).map(|key| key != self.me).min() == Some(true)
                }
            };
            chars.retain(is_colleagues);
            part.adopted.extend((!chars.is_empty()).then_some(chars));
        }
        if let Some(rewrite) = rewrite {
            if pictures::any_deleted_by(self.dossier, &rewrite) {
                self.plan.notes.push(format!(
                    "a picture has gone with the lines that {} deletes; it is still among the exhibits",
                    file_name(&file.name)
                ));
            }
            if rewrite.marks_text() {
                self.plan.notes.push(format!(
                    "{} changes text with struck words, footnotes or comments, which a file does not show; \
                     where those may now be on the wrong words, the text is marked",
                    file_name(&file.name)
                ));
            }
            part.edits.push(Revision::Rewrite(rewrite));
            self.plan.notes.extend(fate_of(
                &start.document,
                &file.name,
                &self.views[start.part],
                &now,
            ));
            self.plan.changed.push(start.document.name);
        }
        Ok(())
    }

    /// Words that the file adds may have been added by a copy of it, and deleted since. They stay deleted if
    /// this home imported them, and are written again if its user typed them. Of anyone else's that is unknown.
    fn merge(&mut self, start: &Start, file: &FolderFile) -> Result<Merge, Problem> {
        let (graph, now, part) =
            (self.dossier.graph(), self.dossier.now(), &self.plan.parts[start.part]);
        let knows_own_typing = self.trips.is_complete_since(&part.version);
        let may_be_imported = |char: Char| {
            let op = graph.origin(char).0;
            let is_typed =
                || knows_own_typing && graph.author(op) == self.me && !self.tracer.is_imported(op);
            file.later_edits != Some(LaterEdits::Undo)
                && !part.operations.contains(graph, op)
                && !is_within(&part.taken_in, op)
                && now.counts(op)
                && !is_typed()
        };
        let merge = Merge::plan(
            self.dossier,
            start.document.root,
            &start.chars,
            file.text.clone(),
            may_be_imported,
        )?;
        let is_known =
            merge.deleted_since.iter().all(|&it| self.tracer.is_imported(graph.origin(it).0));
        if !is_known && file.later_edits.is_none() && !self.doubtful.contains(&file.name) {
            self.doubtful.push(file.name.clone());
        }
        Ok(merge)
    }
}

/// Whether a document has neither the name of its `file` nor the one that it was exported under.
fn is_renamed(document: &Document, file: &str, then: &View) -> bool {
    composed(&document.name) != composed(file)
        && then.document_with_id(document.id).is_none_or(|it| it.name != document.name)
}

/// What to say of a `file`'s changes to a document that has gone or been renamed since it was exported.
fn fate_of(document: &Document, file: &str, then: &View, now: &View) -> Option<String> {
    let Document { op, name, .. } = document;
    if now.lists(*op) && is_renamed(document, file, then) {
        return Some(format!("{file:?} has been renamed {name:?}, and your changes are in that"));
    }
    if !now.counts(*op) && then.counts(*op) {
        return Some(format!(
            "the making of {name:?} has been excluded since the export, so your changes are without the text \
             around them; `tideline excluded` shows that"
        ));
    }
    (!now.lists(*op)).then(|| {
        format!("{name:?} has been deleted since the export; your changes are in it, and the editor can bring it back")
    })
}

/// What to say of a file that takes back its document's last edits, which come latest first.
fn taking_back(dossier: &Dossier, name: &str, edits: &[Op]) -> Option<String> {
    let (graph, now) = (dossier.graph(), dossier.now());
    let describe = |&op: &Op| {
        let piece = graph.pieces(op..graph.end()).next()?;
        let verb = match piece.effect() {
            Effect::Typed { .. } | Effect::Pasted { .. } => "wrote",
            _ => "deleted",
        };
        let words = excerpt(piece.chars().flat_map(|it| graph.chars(it)));
        Some(format!("{} {verb} {words}", Person::of(&now, graph.author(op))))
    };
    let edits = Vec::from_iter(edits.iter().filter_map(describe));
    (!edits.is_empty()).then(|| {
        let (file, edits) = (file_name(name), list(&edits, "and"));
        format!("{file} has replaced or undone the last edits before its export, in which {edits}")
    })
}

fn file_name(name: &str) -> String {
    format!("{:?}", format!("{name}.md"))
}

fn may_be_older(names: &[String]) -> Problem {
    let files = Vec::from_iter(names.iter().map(|it| file_name(it)));
    let cause = format!(
        "nothing was saved, since {} would undo edits in the dossier, and may be from a copy that is older than they are",
        files.join(" and ")
    );
    let each = |flag: &str| Vec::from_iter(files.iter().map(|it| format!("{flag} {it}"))).join(" ");
    let hint = format!(
        "add `{}` to keep those edits and bring in only your other changes, or `{}` if you mean to undo them",
        each("--keep-later"),
        each("--undo-later")
    );
    Kind::Conflict.because(cause, hint)
}

/// The stretches of edits that inserted these characters.
fn insertions_of(dossier: &Dossier, chars: &[Char]) -> Vec<[Op; 2]> {
    let graph = dossier.graph();
    let mut ops = Vec::from_iter(chars.iter().map(|&char| graph.origin(char).0));
    ops.sort_unstable();
    ops.dedup();
    let follows = |&one: &Op, &next: &Op| {
        let (branch, seq) = graph.position(one);
        graph.position(next) == (branch, seq + 1)
    };
    ops.chunk_by(follows).map(|run| [run[0], run[run.len() - 1]]).collect()
}
