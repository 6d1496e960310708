//! Making, renaming and deleting documents.

use serde::Deserialize;
use tideline_core::{Anchor, Dossier, Edit, Op, Role, Setting, Spans, View};
use utoipa::ToSchema;

use super::{find_document, formats::Formats};
use crate::{
    Document, Kind, Problem, Service, Signed, Viewed, lookup, service::Desk, sharing::Limit,
    taken_names::TakenNames,
};

/// A change to the list of documents, which are given by id.
#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Filing {
    /// Answers with the new document's id. It never replaces one that exists.
    Make {
        name: String,
        text: String,
        #[serde(default)]
        formats: Formats,
    },
    Rename {
        document: String,
        name: String,
    },
    /// Takes it off the list. Its history stays.
    Delete {
        document: String,
    },
    /// Puts a deleted one back.
    Recover {
        document: String,
    },
}

/// The documents that have been deleted, and can be recovered.
pub async fn deleted(
    service: &Service,
    dossier: &str,
    limit: Limit,
) -> Result<Viewed<Vec<Document>>, Problem> {
    let list = move |dossier: &Dossier| {
        let listed = limit.cut(dossier.graph(), dossier.now().deleted_documents(), |it| it.op);
        Ok(Document::list(dossier, &listed))
    };
    service.view(dossier, list).await
}

/// Changes the list of documents.
pub async fn file(service: &Service, dossier: &str, request: Filing) -> Result<Signed, Problem> {
    let carry_out = move |desk: &mut Desk| {
        desk.require(Role::Editor)?;
        let op = request.sign(desk)?;
        Ok(desk.signed(op))
    };
    service.with_complete(dossier, carry_out).await
}

impl Filing {
    fn sign(self, desk: &mut Desk) -> Result<Op, Problem> {
        let view = desk.dossier().now();
        let setting = match self {
            Self::Make { name, text, formats } => {
                require_free(&view, &name)?;
                return make(desk, &name, &text, &formats.into());
            }
            Self::Rename { document, name } => {
                require_free(&view, &name)?;
                Setting::DocumentName(find_document(&view, &document)?.op, name)
            }
            Self::Delete { document } => {
                Setting::DocumentDeleted(find_document(&view, &document)?.op, true)
            }
            Self::Recover { document } => {
                let op = find_document(&view, &document)?.op;
                return recover(desk, op);
            }
        };
        let edit = view.set(setting);
        desk.sign(|author| author.edit(&edit))
    }
}

fn recover(desk: &mut Desk, document: Op) -> Result<Op, Problem> {
    let edits = plan_recovery(&desk.dossier().now(), document);
    desk.sign(|author| edits.iter().try_fold(document, |_, edit| author.edit(edit)))
}

/// What lists a deleted document again. It is given another name if a listed document has taken its own.
pub(super) fn plan_recovery(view: &View, document: Op) -> Vec<Edit> {
    let name = view.document_name(view.graph().chars_of(document).start);
    let renaming = (!view.lists(document) && view.document(name).is_some()).then(|| {
        view.set(Setting::DocumentName(document, TakenNames::of_documents(view).take(name)))
    });
    renaming.into_iter().chain([view.set(Setting::DocumentDeleted(document, false))]).collect()
}

fn make(desk: &mut Desk, name: &str, text: &str, formats: &Spans) -> Result<Op, Problem> {
    desk.sign(|author| {
        let root = author.new_document(name)?;
        if !text.is_empty() {
            author.insert(Anchor::after(root), text)?;
        }
        author.format_new(root, text.chars().count() as u32, formats)?;
        Ok(author.graph().origin(root).0)
    })
}

fn require_free(view: &View, name: &str) -> Result<(), Problem> {
    lookup::new_name(name)?;
    let cause = format!("there is already a document called {name:?}");
    view.document(name)
        .map_or(Ok(()), |_| Err(Kind::Conflict.because(cause, "choose another name")))
}
