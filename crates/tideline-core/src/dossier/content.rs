//! What a version shows: documents, comments and names.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use super::{View, catalogue::Subject};
use crate::{Char, Edit, Key, Op, OpId, Setting, bits::stretches, graph::Effect};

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
    /// What it says.
    pub text: &'a str,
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
    /// The last.
    pub last: Char,
    /// Whether it is resolved.
    pub resolved: bool,
    /// What counts of the comment and its replies, in order. Never empty.
    pub remarks: Vec<Remark<'a>>,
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
        let graph = self.graph();
        let mut documents = Vec::new();
        for &op in self.dossier.catalogue.documents.iter().filter(|&&op| self.holds(op)) {
            let root = graph.chars_of(op).start;
            let is_wanted = self.counts(op) || self.shown_chars(root).next().is_some();
            if is_wanted && self.flag(Subject::DocumentDeleted(op)) == deleted {
                let name = self.document_name(root).to_owned();
                documents.push(Document { op, id: graph.id(op), root, name });
            }
        }
        documents.sort_unstable_by(|one, other| (&one.name, one.id).cmp(&(&other.name, other.id)));
        number_namesakes(&mut documents);
        documents
    }

    /// The name of the document with this root, shown or not, before any numbering.
    pub fn document_name(&self, root: Char) -> &'a str {
        let op = self.graph().origin(root).0;
        let Effect::NewDocument { name, .. } = self.graph().piece(op).effect() else { return "" };
        self.name(Subject::DocumentName(op)).unwrap_or(name)
    }

    /// The document with this name.
    pub fn document(&self, name: &str) -> Option<Document> {
        self.documents().into_iter().find(|document| document.name == name)
    }

    /// The text of the document with this root.
    pub fn text(&self, root: Char) -> String {
        self.shown_chars(root).flat_map(|chars| self.graph().chars(chars)).collect()
    }

    /// The shown characters after `from` in its document, in reading order.
    /// [`Graph::origin`](crate::graph::Graph::origin) gives each one's operation, and so its author.
    pub fn shown_chars(&self, from: Char) -> impl Iterator<Item = Range<Char>> {
        let shown = self.shown();
        self.all_chars(from)
            .flat_map(|chars| stretches(shown.window(chars.start, chars.len() as u32), chars.start))
    }

    /// As [`View::shown_chars`], with those that are deleted, excluded, or from a later version.
    pub fn all_chars(&self, from: Char) -> impl Iterator<Item = Range<Char>> + use<'a> {
        self.dossier.text.following(from)
    }

    /// Whether a character is shown.
    pub fn shows(&self, char: Char) -> bool {
        self.shown().contains(char)
    }

    /// The comments of which anything counts, by id.
    pub fn threads(&self) -> Vec<Thread<'a>> {
        let graph = self.graph();
        let mut threads = Vec::new();
        for (&op, replies) in &self.dossier.catalogue.threads {
            let Effect::Edit(&Edit::Comment { first, last, .. }) = graph.piece(op).effect() else {
                continue;
            };
            let ops = [op].into_iter().chain(replies.iter().map(|&(_, _, reply)| reply));
            let remarks = Vec::from_iter(ops.filter_map(|op| self.remark(op)));
            if !remarks.is_empty() {
                let document = graph.origin(self.dossier.text.root_of(first)).0;
                threads.push(Thread {
                    op,
                    document,
                    first,
                    last,
                    resolved: self.flag(Subject::Resolved(op)),
                    remarks,
                });
            }
        }
        threads.sort_unstable_by_key(|thread| graph.id(thread.op));
        threads
    }

    fn remark(&self, op: Op) -> Option<Remark<'a>> {
        let Effect::Edit(edit) = self.graph().piece(op).effect() else { return None };
        self.counts(op).then_some(Remark {
            op,
            author: self.graph().author(op),
            text: edit.text()?,
        })
    }

    /// The dossier's name.
    pub fn title(&self) -> Option<&'a str> {
        self.name(Subject::Title)
    }

    /// The edit that gives a setting a new value in place of the one in force.
    pub fn set(&self, setting: Setting) -> Edit {
        Edit::Set { replaces: self.in_force(Subject::of(&setting)).map(|(op, _)| op), setting }
    }

    fn in_force(&self, subject: Subject) -> Option<(Op, &'a Edit)> {
        let candidates = self.dossier.catalogue.settings.get(&subject)?;
        let &(_, _, op) = candidates.iter().rfind(|&&(_, _, op)| self.takes_effect(op))?;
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

/// Renames the second `notes` to `notes (2)`, and so on, passing over names that are taken.
fn number_namesakes(documents: &mut [Document]) {
    let mut taken = BTreeSet::from_iter(documents.iter().map(|document| document.name.clone()));
    let mut last_numbers = BTreeMap::<String, usize>::new();
    for document in documents {
        let number = last_numbers.entry(document.name.clone()).or_insert(0);
        *number += 1;
        while *number > 1 {
            let numbered = format!("{} ({number})", document.name);
            if taken.insert(numbered.clone()) {
                document.name = numbered;
                break;
            }
            *number += 1;
        }
    }
}
