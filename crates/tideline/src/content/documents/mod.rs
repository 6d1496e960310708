//! Reading and changing text. Positions count Unicode code points.

mod anchors;
pub(crate) mod backlog;
pub(crate) mod basis;
pub(crate) mod folder;
mod folder_plan;
mod merge;
mod pictures;
pub(crate) mod provenance;
mod repeats;
mod round_trips;
mod undone;
pub(crate) mod whole_texts;

use std::{
    collections::{BTreeMap, BTreeSet},
    iter,
    ops::Range,
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tideline_core::{
    ActError, Attribute, Change, Char, Dossier, Op, Revision, Role, Styling, View,
    appearance::{composed, lookalikes},
};
use utoipa::ToSchema;

pub use self::anchors::Character;
use crate::{Kind, Problem, Service, Signed, Viewed, lookup, service::Desk, sharing::Limit};

/// A document that is shown.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Document {
    /// The id of the operation that made it.
    pub id: String,
    /// Its name, which no other has.
    pub name: String,
    /// Its length.
    pub length: u32,
    /// Whether its name looks like that of another document in this list.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_lookalike: bool,
}

/// A document with its text.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct DocumentText {
    /// The document.
    pub document: Document,
    /// Its text.
    pub text: String,
    /// The lines, counted from 1, that have struck words or a number which the text does not show.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub misleading_lines: Vec<usize>,
}

impl DocumentText {
    fn of(view: &View, root: Char, document: Document) -> Self {
        let text = view.text(root);
        let mut lines = BTreeSet::new();
        if view.has_formats(root) {
            // The slot of a newline holds the style of the line that it begins.
            let newlines = (1..).zip(text.chars()).filter(|it| it.1 == '\n').map(|it| it.0);
            let starts = Vec::from_iter(iter::once(0).chain(newlines));
            let lines_before = |slot: u32| starts.partition_point(|&it| it < slot);
            for (attribute, Range { start, end }, value) in view.spans(root).iter() {
                // A link that begins so is a reference, which reads as the number of a clause.
                if attribute == Attribute::STRIKE
                    || attribute == Attribute::LINK && value.starts_with('#')
                {
                    lines.extend(lines_before(start + 1)..=lines_before(end));
                } else if attribute == Attribute::PARAGRAPH && value.starts_with("number ") {
                    lines.extend(lines_before(start) + 1..=lines_before(end));
                }
            }
        }
        Self { document, text, misleading_lines: Vec::from_iter(lines) }
    }
}

impl Document {
    /// Describes some documents that are listed together.
    pub(crate) fn list(dossier: &Dossier, documents: &[tideline_core::Document]) -> Vec<Self> {
        let alike = lookalikes(documents.iter().map(|it| it.name.as_str()));
        documents.iter().zip(alike).map(|(it, is_alike)| Self::of(dossier, it, is_alike)).collect()
    }

    fn of(dossier: &Dossier, document: &tideline_core::Document, has_lookalike: bool) -> Self {
        Self {
            id: document.id.to_string(),
            name: document.name.clone(),
            length: dossier.length(document.root),
            has_lookalike,
        }
    }
}

/// Replaces a stretch of a document, which is made if need be.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Edit {
    /// The document's name.
    pub document: String,
    /// Where the stretch starts.
    pub at: u32,
    /// The character from which `at` counts, if not the first. Others' edits then cannot move the
    /// stretch between reading the text and sending this, unless they come after that character. A deletion
    /// is refused if that character is gone, or if it would take other words in place of its insertion's.
    pub from: Option<Character>,
    /// How long it is.
    #[serde(default)]
    pub delete: u32,
    /// What takes its place.
    #[serde(default)]
    pub insert: String,
}

/// What an import did.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Imported {
    /// The documents that were made or changed.
    pub changed: Vec<String>,
    /// How many already had their text.
    pub unchanged: usize,
    /// Why colleagues will not get the changes soon, if that is known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub caveat: Option<String>,
}

/// The documents, by name.
pub async fn documents(
    service: &Service,
    dossier: &str,
    limit: Limit,
) -> Result<Viewed<Vec<Document>>, Problem> {
    let list = move |dossier: &Dossier| {
        let listed = limit.cut(dossier.graph(), dossier.now().documents(), |it| it.op);
        Ok(Document::list(dossier, &listed))
    };
    service.view(dossier, list).await
}

/// Every document with its text, all as at one instant, whatever their names are.
pub async fn texts(service: &Service, dossier: &str) -> Result<Viewed<Vec<DocumentText>>, Problem> {
    service.view(dossier, |dossier| Ok(all_texts(dossier))).await
}

fn all_texts(dossier: &Dossier) -> Vec<DocumentText> {
    let view = dossier.now();
    let documents = view.documents();
    let both = Document::list(dossier, &documents).into_iter().zip(&documents);
    both.map(|(listed, it)| DocumentText::of(&view, it.root, listed)).collect()
}

/// One document with its text.
pub async fn document_text(
    service: &Service,
    dossier: &str,
    name: String,
) -> Result<Viewed<DocumentText>, Problem> {
    let read = move |dossier: &Dossier| {
        let view = dossier.now();
        let found = lookup::document(&view, &name)?;
        Ok(DocumentText::of(&view, found.root, Document::of(dossier, &found, false)))
    };
    service.view(dossier, read).await
}

/// The bare text of one document.
pub async fn text(
    service: &Service,
    dossier: &str,
    name: String,
) -> Result<Viewed<String>, Problem> {
    let read = move |dossier: &Dossier| {
        let view = dossier.now();
        Ok(view.text(lookup::document(&view, &name)?.root))
    };
    service.view(dossier, read).await
}

/// Signs an edit, and answers once it is durable.
pub async fn edit(service: &Service, dossier: &str, request: Edit) -> Result<Signed, Problem> {
    let request = Arc::new(request);
    if let Some(signed) = backlog::save(service, dossier, request.clone()).await? {
        return Ok(signed);
    }
    let sent = request.clone();
    let plan = move |dossier: &Dossier| Edit::clone(&request).plan(dossier, request.root(dossier));
    service
        .plan_and_sign(dossier, plan, move |desk, plan| sign_edit(desk, plan, &sent.insert))
        .await
}

fn sign_edit(desk: &mut Desk, plan: Option<Revision>, text: &str) -> Result<Signed, Problem> {
    let Some(plan) = plan else {
        let hint = "give some text to insert, or a number of characters to delete";
        return Err(Kind::Invalid.because("the edit would change nothing", hint));
    };
    // A revocation *since* the operation that is returned must take the whole edit, but need
    // not take the making of the document.
    let fills_new_document = matches!(&plan, Revision::Make { text, .. } if !text.is_empty());
    let first = Op(desk.dossier().graph().end().0 + u32::from(fills_new_document));
    desk.sign(|author| author.revise(&[plan]).and_then(|()| author.restyle_moved_lines(first)))?;
    let graph = desk.dossier().graph();
    let op = graph.pieces(first..graph.end()).find(|it| !it.is_note()).map(|it| it.first());
    let mut signed = desk.signed(op.unwrap_or(first));
    signed.name += &anchors::ending_of_name(desk.dossier(), first, text);
    Ok(signed)
}

/// The documents that one import changes or makes, each with the name under which it was given.
#[derive(Default)]
struct Claims {
    changed: BTreeMap<Char, String>,
    made: BTreeMap<String, String>,
}

impl Claims {
    /// Fails if another text is for the same document, as it is if their names differ only in normalization.
    fn add(&mut self, name: &str, root: Option<Char>) -> Result<(), Problem> {
        let other = match root {
            Some(root) => self.changed.insert(root, name.into()),
            None => self.made.insert(composed(name), name.into()),
        };
        other.map_or(Ok(()), |other| {
            let cause = format!("{name:?} and {other:?} would both become one document");
            Err(Kind::Conflict.because(cause, "nothing was saved; rename one of them"))
        })
    }
}

fn new_document(name: String, text: String) -> Result<Revision, Problem> {
    let quoting = |problem| Problem { cause: format!("{name:?} cannot be a name"), ..problem };
    lookup::new_name(&name).map_err(quoting)?;
    Ok(Revision::Make { name, text })
}

impl Edit {
    /// Plans and signs it on the dossier's thread, unless that could be slow.
    fn save_now(&self, desk: &mut Desk) -> Result<Option<Signed>, Problem> {
        desk.require(Role::Editor)?;
        let root = self.root(desk.dossier());
        // A colleague can strike out any number of words, and no save must wait while those are read.
        if !self.insert.is_empty() && root.is_some_and(|it| desk.dossier().has_striking(it)) {
            return Ok(None);
        }
        let plan = self.clone().plan(desk.dossier(), root)?;
        sign_edit(desk, plan, &self.insert).map(Some)
    }

    fn root(&self, dossier: &Dossier) -> Option<Char> {
        dossier.now().document(&self.document).map(|it| it.root)
    }

    /// Checks everything before anything is signed. There is no plan if nothing would change.
    fn plan(self, dossier: &Dossier, root: Option<Char>) -> Result<Option<Revision>, Problem> {
        let Self { document, at, from, delete, insert } = self;
        let Some(root) = root else {
            if from.is_some() {
                let cause = format!("there is no document called {document:?}");
                return Err(Kind::NotFound.because(cause, "it may have been renamed or deleted"));
            }
            if (at, delete) != (0, 0) {
                return Err(ActError::OutOfRange { at, delete, length: 0 }.into());
            }
            return new_document(document, insert).map(Some);
        };
        let at = from.map_or(Ok(at), |from| from.position(dossier, root, [at, delete]))?;
        let slots = at.saturating_add(1)..at.saturating_add(1 + insert.chars().count() as u32);
        let formats = dossier.formats_of_replacement(root, at..at.saturating_add(delete), slots);
        let changes = [Change { at, delete, insert }];
        let rewrite = dossier.plan_rewrite(root, &changes, &formats, Styling::ByLine)?;
        Ok((!rewrite.is_empty()).then_some(Revision::Rewrite(rewrite)))
    }
}

#[cfg(test)]
mod tests;
#[cfg(test)]
mod work_at_random;
