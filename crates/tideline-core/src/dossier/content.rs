//! What a version shows: documents, comments and names.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use super::{
    Dossier, View, catalogue::Subject, directory::number_namesakes, merge::collision::Trail,
};
use crate::{Char, Edit, Key, Op, OpId, Setting, appearance, graph::Effect};

/// A document that is shown.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Document {
    /// The operation that made it.
    pub op: Op,
    /// That operation's id, which is the document's.
    pub id: OpId,
    /// The invisible character from which its text hangs.
    pub root: Char,
    /// Its name, unique in the version: of several with one name, all but the lowest id are numbered.
    pub name: String,
}

/// A comment or reply that counts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Remark<'a> {
    /// The operation.
    pub op: Op,
    /// Who made it.
    pub author: Key,
    /// What it says now.
    pub text: &'a str,
    /// The edit that gave it that text, if its author has reworded it.
    pub rewording: Option<Op>,
    /// The name that a file gave its author, if it was imported from one.
    pub claimed_author: Option<&'a str>,
}

/// A comment with its replies.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Thread<'a> {
    /// The comment. It is among the remarks only if it counts.
    pub op: Op,
    /// The operation that made the document of its first character.
    pub document: Op,
    /// The first character commented on.
    pub first: Char,
    /// The last, which is in the same document.
    pub last: Char,
    /// Whether it is resolved.
    pub resolved: bool,
    /// What counts of the comment and its replies, in order. Never empty.
    pub remarks: Vec<Remark<'a>>,
}

impl Dossier {
    /// [`Dossier::root_of`], for a great many characters.
    pub fn roots(&self) -> impl FnMut(Char) -> Char {
        self.text.roots()
    }

    /// How many characters all its documents show, the deleted ones included.
    pub fn shown_count(&self) -> u32 {
        self.text.total()
    }
}

impl<'a> View<'a> {
    /// The documents, by name. One whose creation is excluded is here as long as it shows text.
    pub fn documents(&self) -> Vec<Document> {
        self.list_documents(false)
    }

    /// Those that would be among the [documents](View::documents) if they had not been deleted.
    pub fn deleted_documents(&self) -> Vec<Document> {
        self.list_documents(true)
    }

    fn list_documents(&self, deleted: bool) -> Vec<Document> {
        let all = self.dossier.catalogue.documents.iter().copied();
        let wanted = all.filter(|&op| self.document_exists(op) && self.is_deleted(op) == deleted);
        let mut documents = Vec::from_iter(wanted.map(|op| self.describe(op)));
        documents.sort_unstable_by(|one, other| (&one.name, one.id).cmp(&(&other.name, other.id)));
        number_namesakes(documents.iter_mut().map(|document| &mut document.name).collect());
        documents
    }

    /// Whether the document that `op` made is among the [documents](View::documents).
    pub fn lists(&self, op: Op) -> bool {
        self.document_exists(op) && !self.is_deleted(op)
    }

    /// Whether the document that `op` made is among the listed or the deleted.
    pub(super) fn document_exists(&self, op: Op) -> bool {
        let root = self.graph().chars_of(op).start;
        let shows_text = || match self.is_present() {
            true => self.dossier.length(root) > 0,
            false => self.shown_chars(root).next().is_some(),
        };
        self.holds(op) && (self.counts(op) || shows_text())
    }

    pub(super) fn is_deleted(&self, document: Op) -> bool {
        self.flag(Subject::DocumentDeleted(document))
    }

    fn describe(&self, op: Op) -> Document {
        let root = self.graph().chars_of(op).start;
        Document { op, id: self.graph().id(op), root, name: self.document_name(root).to_owned() }
    }

    /// The name of the document with this root, shown or not, before any numbering.
    pub fn document_name(&self, root: Char) -> &'a str {
        let op = self.graph().origin(root).0;
        let Effect::NewDocument { name, .. } = self.graph().piece(op).effect() else { return "" };
        self.name(Subject::DocumentName(op)).unwrap_or(name)
    }

    /// The document with this name, or else with its accents composed or decomposed.
    pub fn document(&self, name: &str) -> Option<Document> {
        let other_forms = || [appearance::composed(name), appearance::decomposed(name)];
        self.document_called(name).or_else(|| {
            other_forms().iter().filter(|it| *it != name).find_map(|it| self.document_called(it))
        })
    }

    fn document_called(&self, name: &str) -> Option<Document> {
        if !self.is_present() {
            return self.documents().into_iter().find(|document| document.name == name);
        }
        let op = self.dossier.directory.find(name)?;
        Some(Document { name: name.to_owned(), ..self.describe(op) })
    }

    /// The documents that were given the same name as another, in groups. Which of a group keeps that name,
    /// and which are numbered, can change whenever one more arrives.
    pub fn namesakes(&self) -> Vec<Vec<Document>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for document in self.documents() {
            groups.entry(self.describe(document.op).name).or_default().push(document);
        }
        groups.into_values().filter(|it| it.len() > 1).collect()
    }

    /// The document with this id, deleted or not. Its name is given before any numbering.
    pub fn document_with_id(&self, id: OpId) -> Option<Document> {
        let &op = self.dossier.catalogue.by_id.get(&id)?;
        let is_document = matches!(self.graph().piece(op).effect(), Effect::NewDocument { .. });
        (is_document && self.document_exists(op)).then(|| self.describe(op))
    }

    /// The text of the document with this root.
    pub fn text(&self, root: Char) -> String {
        self.graph().spell(self.shown_chars(root))
    }

    /// The shown characters after `from` in its document, in reading order.
    /// [`Graph::origin`](crate::graph::Graph::origin) gives each one's operation, and so its author.
    pub fn shown_chars(&self, from: Char) -> impl Iterator<Item = Range<Char>> {
        self.dossier.text.shown_following(from, self.version.as_ref().map(|_| self.shown()))
    }

    /// As [`View::shown_chars`], with those that are deleted, excluded, or from a later version.
    pub fn all_chars(&self, from: Char) -> impl Iterator<Item = Range<Char>> + use<'a> {
        self.dossier.text.following(from)
    }

    /// Whether a character is shown.
    pub fn shows(&self, char: Char) -> bool {
        self.shown().contains(char)
    }

    /// The comments of which anything counts, by id. In the present, one whose text has been moved or restored is on the copy.
    pub fn threads(&self) -> Vec<Thread<'a>> {
        let comments = self.dossier.catalogue.comments.iter();
        let mut threads = Vec::from_iter(comments.filter_map(|&op| self.thread(op)));
        threads.sort_by_cached_key(|thread| self.graph().id(thread.op));
        // Each author has a trail of their own, so that nobody's comments can use up another's steps.
        let mut trails = BTreeMap::new();
        let ends = threads.iter().filter(|_| self.is_present()).flat_map(|it| [it.first, it.last]);
        let restored = self.dossier.restored_copies(ends);
        for thread in threads.iter_mut().filter(|_| self.is_present()) {
            let trail = trails.entry(self.graph().author(thread.op));
            let trail = trail.or_insert_with(|| Trail::new(self.dossier));
            let mut ends = trail.follow_comment(thread.op, [thread.first, thread.last]);
            let copies = ends.map(|it| restored.get(&it).copied().unwrap_or(it));
            if copies != ends && copies.map(|it| self.dossier.text.address(it)).is_sorted() {
                ends = trail.follow_comment(thread.op, copies);
            }
            [thread.first, thread.last] = ends;
            thread.document = self.graph().origin(self.dossier.root_of(thread.first)).0;
        }
        threads
    }

    /// The one among the [threads](View::threads) whose comment has this id, on the text that it was made on.
    pub fn thread_with_id(&self, id: OpId) -> Option<Thread<'a>> {
        self.thread(*self.dossier.catalogue.by_id.get(&id)?)
    }

    fn thread(&self, op: Op) -> Option<Thread<'a>> {
        let graph = self.graph();
        let Effect::Edit(&Edit::Comment { first, last, .. }) = graph.piece(op).effect() else {
            return None;
        };
        // Anyone can sign a comment that ends in another document, where its end means nothing.
        let root = self.dossier.text.root_of(first);
        let last = if self.dossier.text.root_of(last) == root { last } else { first };
        let ops = [op].into_iter().chain(self.dossier.catalogue.replies(op));
        let remarks = Vec::from_iter(ops.filter_map(|op| self.remark(op)));
        (!remarks.is_empty()).then(|| Thread {
            op,
            document: graph.origin(root).0,
            first,
            last,
            resolved: self.flag(Subject::Resolved(op)),
            remarks,
        })
    }

    /// The comment or reply that this operation made, if it counts.
    pub fn remark(&self, op: Op) -> Option<Remark<'a>> {
        let Effect::Edit(Edit::Comment { text, .. } | Edit::Reply { text, .. }) =
            self.graph().piece(op).effect()
        else {
            return None;
        };
        let rewording = self.in_force(Subject::Remark(op));
        self.counts(op).then(|| Remark {
            op,
            author: self.graph().author(op),
            text: rewording.and_then(|(_, edit)| edit.text()).unwrap_or(text),
            rewording: rewording.map(|(op, _)| op),
            claimed_author: self.name(Subject::ClaimedAuthor(op)),
        })
    }

    /// The dossier's name.
    pub fn title(&self) -> Option<&'a str> {
        self.name(Subject::Title)
    }

    /// The dossier that an admin says this one has moved to, with the edit that says so.
    pub fn moved_to(&self) -> Option<(Op, OpId)> {
        match self.in_force(Subject::MovedTo)? {
            (op, &Edit::Set { setting: Setting::MovedTo(dossier), .. }) => Some((op, dossier?)),
            _ => None,
        }
    }

    /// The names of versions, each after the edit whose [history](crate::graph::Graph::history) it names.
    /// A name stands until a setting of the same name replaces it, so two versions can share one.
    /// Each comes after those that its version holds, in the same order on every replica.
    pub fn named_versions(&self) -> impl Iterator<Item = (Op, &'a str)> {
        let settings = Vec::from_iter(self.settings().of_versions().filter_map(|op| {
            match self.graph().piece(op).effect() {
                Effect::Edit(Edit::Set { setting: Setting::Version(name, names), replaces }) => {
                    Some((op, &**name, *names, *replaces))
                }
                Effect::Edit(Edit::Set { setting: Setting::ProvenVersion(name), replaces }) => {
                    Some((op, &**name, true, *replaces))
                }
                _ => None,
            }
        }));
        let replaced = BTreeSet::from_iter(
            settings.iter().filter_map(|&(_, name, _, replaces)| Some((replaces?, name))),
        );
        let named =
            settings.into_iter().filter_map(|(op, name, names, _)| names.then_some((op, name)));
        let mut named = Vec::from_iter(named);
        super::version_order::sort(self.graph(), &mut named);
        named.into_iter().filter(move |named| !replaced.contains(named))
    }

    /// The edit that gives a setting a new value in place of the one in force.
    pub fn set(&self, setting: Setting) -> Edit {
        Edit::Set { replaces: self.in_force(Subject::of(&setting)).map(|(op, _)| op), setting }
    }

    /// The edit that gives this setting's subject its value, with that value.
    pub fn setting_in_force(&self, like: &Setting) -> Option<(Op, &'a Setting)> {
        match self.in_force(Subject::of(like))? {
            (op, Edit::Set { setting, .. }) => Some((op, setting)),
            _ => None,
        }
    }

    pub(super) fn in_force(&self, subject: Subject) -> Option<(Op, &'a Edit)> {
        let op = self.settings().in_force(subject)?;
        let Effect::Edit(edit) = self.graph().piece(op).effect() else { return None };
        Some((op, edit))
    }

    pub(super) fn name(&self, subject: Subject) -> Option<&'a str> {
        let (_, edit) = self.in_force(subject)?;
        edit.text()
    }

    fn flag(&self, subject: Subject) -> bool {
        let Some((_, Edit::Set { setting, .. })) = self.in_force(subject) else { return false };
        matches!(setting, Setting::DocumentDeleted(_, true) | Setting::Resolved(_, true))
    }
}
