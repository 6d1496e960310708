//! What a version shows: documents, comments and names, and one digest of it all.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use super::{View, catalogue::Subject};
use crate::{
    Char, Digest, Edit, Key, Op, OpId, Setting, bits::stretches, codec::Put, graph::Effect,
    rule::Standing,
};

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
        let graph = self.graph();
        let mut documents = Vec::new();
        for &op in self.dossier.catalogue.documents.iter().filter(|&&op| self.holds(op)) {
            let root = graph.chars_of(op).start;
            let is_wanted = self.counts(op) || self.shown_chars(root).next().is_some();
            if is_wanted && !self.flag(Subject::DocumentDeleted(op)) {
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
            text: edit.text()?.0,
        })
    }

    /// The dossier's name.
    pub fn title(&self) -> Option<&'a str> {
        self.name(Subject::Title)
    }

    /// What someone is called in this dossier.
    pub fn person_name(&self, who: Key) -> Option<&'a str> {
        self.name(Subject::PersonName(who))
    }

    /// The edit that gives a setting a new value in place of the one in force.
    pub fn set(&self, setting: Setting) -> Edit {
        Edit::Set { replaces: self.in_force(Subject::of(&setting)).map(|(op, _)| op), setting }
    }

    fn in_force(&self, subject: Subject) -> Option<(Op, &'a Edit)> {
        let candidates = self.dossier.catalogue.settings.get(&subject)?;
        let &(_, _, op) = candidates.iter().rfind(|&&(_, _, op)| self.counts(op))?;
        let Effect::Edit(edit) = self.graph().piece(op).effect() else { return None };
        Some((op, edit))
    }

    fn name(&self, subject: Subject) -> Option<&'a str> {
        Some(self.in_force(subject)?.1.text()?.0)
    }

    fn flag(&self, subject: Subject) -> bool {
        matches!(
            self.in_force(subject),
            Some((
                _,
                Edit::Set {
                    setting: Setting::DocumentDeleted(_, true) | Setting::Resolved(_, true),
                    ..
                }
            ))
        )
    }

    /// One digest of every document's bytes, the comments, the names and the permission state.
    pub fn digest(&self) -> Digest {
        let graph = self.graph();
        let mut state = graph.ledger().dossier().0.to_vec();
        let put_name = |name: Option<&str>, out: &mut Vec<u8>| {
            out.put_option(name, |name, out| out.put_bytes(name.as_bytes()))
        };
        put_name(self.title(), &mut state);
        state.put_list(&Vec::from_iter(self.roster().people()), |&(who, standing), out| {
            out.put(&who.0);
            out.put_bytes(match standing {
                Standing::Member(role) => role.as_str().as_bytes(),
                Standing::Removed(removal) => removal.as_str().as_bytes(),
            });
            put_name(self.person_name(who), out);
        });
        state.put_list(&self.documents(), |document, out| {
            out.put(&document.id.0);
            out.put_bytes(document.name.as_bytes());
            out.put(blake3::hash(self.text(document.root).as_bytes()).as_bytes());
        });
        state.put_list(&self.threads(), |thread, out| {
            out.put(&graph.id(thread.op).0);
            out.put_byte(thread.resolved.into());
            out.put_list(&thread.remarks, |remark, out| out.put(&graph.id(remark.op).0));
        });
        Digest(blake3::derive_key("tideline 1: the state of a dossier", &state))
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
