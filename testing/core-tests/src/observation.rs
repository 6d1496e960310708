//! Everything that a user can observe of a dossier, in terms that mean the same on every replica.
//!
//! Whatever the engine comes to show belongs in [`observe`]. [`paths`](crate::paths) then checks that
//! it depends on the operations alone.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Debug,
};

use anyhow::{Result, bail};
use tideline_core::{Char, Document, Dossier, Op, OpId, RivalFormats, RowEdit, View, graph::Graph};

/// How widely a fact is the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Scope {
    /// In every view of one version, be it the present or the past.
    Version,
    /// In the present of all replicas that have one digest.
    Digest,
    /// Only on replicas with the same operations, excluded ones too.
    Operations,
}

/// Facts, by their scope, their topic, and the operation that they are about, if any.
#[derive(Clone, Debug, Default)]
pub struct Observation(BTreeMap<(Scope, &'static str, Option<OpId>), String>);

/// All that a replica shows.
pub fn observe(dossier: &Dossier) -> Observation {
    let (view, graph) = (dossier.now(), dossier.graph());
    let mut seen = observe_version(&view);
    for document in all_documents(&view) {
        seen.add_marks_of_lines(dossier, &document);
    }
    let collisions = dossier.collisions().into_iter().map(|it| {
        let wordings = Vec::from_iter(it.wordings.into_iter().map(|it| (it.authors, it.text)));
        (place(graph, it.root), it.positions, it.follows_exclusion, it.follows_move, wordings)
    });
    seen.add(Scope::Digest, "collisions", None, Vec::from_iter(collisions));
    let left_behind = dossier.formats_left_behind().into_iter();
    let left_behind = left_behind.map(|(root, it)| (place(graph, root), format!("{it:?}")));
    seen.add(Scope::Digest, "formats left behind", None, BTreeSet::from_iter(left_behind));
    for thread in view.threads() {
        let ends = [thread.first, thread.last].map(|it| place(graph, it));
        seen.add(Scope::Digest, "place of a comment", Some(graph.id(thread.op)), ends);
    }
    let suggestions = dossier.suggestions().into_iter();
    let suggestions = suggestions.map(|it| (graph.id(it.op), it.positions, it.is_outdated));
    seen.add(Scope::Digest, "places of suggestions", None, Vec::from_iter(suggestions));
    for it in dossier.opposite_answers() {
        let answers = it.acceptances.iter().chain(&it.rejections).map(|&op| graph.id(op));
        let fact = (Vec::from_iter(answers), dossier.text_before_acceptance(&it), &it.positions);
        seen.add(Scope::Digest, "opposite answers", Some(graph.id(it.op)), fact);
    }
    seen.add_uncounted_work(dossier);
    seen
}

/// The part of that which a past version shows too.
pub fn observe_version(view: &View) -> Observation {
    let (graph, mut seen) = (view.graph(), Observation::default());
    let id = |op: Op| graph.id(op);
    let mut add = |topic, about: Option<Op>, fact: &dyn Debug| {
        seen.add(Scope::Version, topic, about.map(id), fact);
    };
    let waiting = view.waiting_suggestions().into_iter();
    let mut waiting = Vec::from_iter(waiting.map(|it| (place(graph, it.1.first), &it.1.text)));
    waiting.sort();
    add("suggestions", None, &waiting);
    for Document { op, root, name, .. } in all_documents(view) {
        let found = view.document(&name).map(|it| it.id);
        add("document", Some(op), &(name, view.lists(op), found));
        add("text", Some(op), &view.text(root));
        let authors = view.shown_chars(root).flatten().map(|it| graph.author(graph.origin(it).0));
        let authors = Vec::from_iter(authors);
        let stretches = authors.chunk_by(PartialEq::eq).map(|it| (it[0], it.len()));
        add("authors", Some(op), &Vec::from_iter(stretches));
        add("formatting", Some(op), &view.spans(root));
        add("head of the first line", Some(op), &place(graph, view.first_head(root)));
    }
    for thread in view.threads() {
        let remarks = thread.remarks.iter().map(|it| (id(it.op), it.text, it.rewording.map(id)));
        add("comment", Some(thread.op), &(thread.resolved, Vec::from_iter(remarks)));
    }
    let exhibits = view.exhibits().into_iter();
    let exhibits = exhibits.map(|it| (it.id, it.name, it.is_deleted, id(it.attached)));
    add("exhibits", None, &Vec::from_iter(exhibits));
    add("versions", None, &Vec::from_iter(view.named_versions().map(|(op, name)| (id(op), name))));
    let people = view.roster().people();
    let people = people.map(|(who, it)| (who, it, view.person_name(who), view.name_warning(who)));
    add("people", None, &Vec::from_iter(people));
    add("charter", None, &view.roster().charter().map(|it| view.ledger().id(it)));
    add("title", None, &view.title());
    add("hubs", None, &Vec::from_iter(view.hubs()));
    add("move", None, &view.moved_to().map(|(op, to)| (id(op), to)));
    let unfinished = view.unfinished_changes().into_iter();
    add(
        "unfinished",
        None,
        &Vec::from_iter(unfinished.map(|it| (it.author, place(graph, it.root)))),
    );
    add("whole digest", None, &view.digest().to_string());
    seen
}

impl Observation {
    /// Fails with the first fact that differs, of those in `scope` and the scopes before it.
    pub fn require_same(&self, other: &Self, scope: Scope) -> Result<()> {
        for key in self.0.keys().chain(other.0.keys()).filter(|key| key.0 <= scope) {
            let [ours, theirs] = [self, other].map(|it| it.0.get(key).map_or("nothing", |it| it));
            if ours != theirs {
                bail!("{} of {:?} differs:\n  {ours}\n  {theirs}", key.1, key.2);
            }
        }
        Ok(())
    }

    fn add(&mut self, scope: Scope, topic: &'static str, about: Option<OpId>, fact: impl Debug) {
        self.0.insert((scope, topic, about), format!("{fact:?}"));
    }

    /// Adds what the marks on a document's lines, formats and tables are made from.
    fn add_marks_of_lines(&mut self, dossier: &Dossier, &Document { id, root, .. }: &Document) {
        let rivals: Vec<RivalFormats> = dossier.rival_formats(root);
        self.add(Scope::Digest, "rival formats", Some(id), rivals);
        self.add(Scope::Digest, "orphans", Some(id), dossier.orphans(root));
        self.add(Scope::Digest, "repeated text", Some(id), dossier.repeated_text(root));
        let (mut edits_of, mut rows, mut start) = (dossier.row_edits(root), Vec::new(), 0);
        let view = dossier.now();
        for line in view.text(root).split('\n') {
            let end = start + line.chars().count() as u32;
            if line.contains('\t') {
                let edits = edits_of(start..end).into_iter().filter(|it| view.counts(it.op));
                let by_id = |RowEdit { op, column, .. }| (dossier.graph().id(op), column);
                rows.push(BTreeSet::from_iter(edits.map(by_id)));
            }
            start = end + 1;
        }
        self.add(Scope::Digest, "edits of rows", Some(id), rows);
    }

    /// Adds what is shown of the operations that have no effect, or none yet.
    fn add_uncounted_work(&mut self, dossier: &Dossier) {
        let (view, graph) = (dossier.now(), dossier.graph());
        let mut add = |topic, fact: &dyn Debug| self.add(Scope::Operations, topic, None, fact);
        add("number excluded", &view.excluded_count());
        let authors = BTreeSet::from_iter(graph.branches().map(|(_, branch)| branch.author));
        let passages = authors.into_iter().flat_map(|it| dossier.excluded_passages(it)).map(|it| {
            let texts = [it.inserted, it.deleted].map(|chars| dossier.spell(&chars));
            let format = it.reformatting.map(|it| (it.attribute, it.value));
            (graph.id(it.op), [it.first, it.last].map(|it| place(graph, it)), texts, format)
        });
        add("excluded passages", &BTreeSet::from_iter(passages));
        let names = view.name_changes().map(|it| (graph.id(it.op), it.name, it.former));
        add("changes of names", &BTreeSet::from_iter(names));
        let pointers = view.pointers().into_iter().map(|it| (graph.id(it.op), it.doubt));
        add("pointers", &BTreeMap::from_iter(pointers));
        add("proposals", &Vec::from_iter(view.proposals().iter().map(|it| graph.id(it.op))));
    }
}

fn all_documents(view: &View) -> Vec<Document> {
    [view.documents(), view.deleted_documents()].concat()
}

/// A character, by the id of its insertion and its offset in that.
fn place(graph: &Graph, char: Char) -> (OpId, u32) {
    let (insertion, chars) = graph.origin(char);
    (graph.id(insertion), char - chars.start)
}
