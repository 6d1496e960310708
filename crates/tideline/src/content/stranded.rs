//! Work that is intact on a damaged disk and cannot be applied, because it follows work that is lost.
//!
//! It is restored into documents of its own. Its places in the others cannot be known for certain,
//! and if the lost work ever comes back it is applied there after all. An exhibit is simply listed again.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tideline_core::{Attachment, Char, Dossier, Key, Pack, Revision, StrandedText, limits};
use utoipa::ToSchema;

use crate::{Problem, Service, lookup, service::Desk};

/// The name of the document for what belongs to none that is known.
const HOMELESS: &str = "Stranded work";
/// The room that is left in a name for saying that it is recovered.
const SUFFIX_BYTES: usize = 32;

/// Something that one person did after an edit which the disk has lost.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct StrandedPassage {
    /// The name of its document, if that is known.
    pub document: Option<String>,
    /// What they did with the text.
    pub kind: StrandedKind,
    /// The text, or the name of an exhibit.
    pub text: String,
    /// The exhibit. It holds a key, and so is not sent.
    #[serde(skip)]
    attachment: Option<Attachment>,
}

/// What was done with some stranded text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum StrandedKind {
    /// It was written.
    Wrote,
    /// It was deleted, and so still shows.
    Deleted,
    /// It was said in a comment.
    Commented,
    /// It names a file that was attached.
    Attached,
}

/// The stranded blocks of one copy.
pub(crate) struct Stranded {
    packs: Vec<Pack>,
    owner: Key,
}

impl Stranded {
    pub async fn read(service: &Service, dossier: &str) -> Result<Self, Problem> {
        let read =
            |desk: &mut Desk| Ok(Self { packs: desk.open.stranded_packs(), owner: desk.me() });
        service.with(dossier, read).await
    }

    /// The passages of `by`, or else of the copy's owner. Other people can usually send theirs again.
    pub fn passages(
        &self,
        dossier: &Dossier,
        by: Option<&str>,
    ) -> Result<Vec<StrandedPassage>, Problem> {
        let view = dossier.now();
        let author = by.map_or(Ok(self.owner), |by| lookup::person(&view, by))?;
        let name_at = |char: Char| view.document_name(dossier.root_of(char)).to_owned();
        let describe = |stranded| {
            let mut file = None;
            let (document, kind, text) = match stranded {
                StrandedText::Document { name, text } => (Some(name), StrandedKind::Wrote, text),
                StrandedText::Written { beside, text } => {
                    (beside.map(name_at), StrandedKind::Wrote, text)
                }
                StrandedText::Deleted(chars) => (
                    Some(name_at(chars.start)),
                    StrandedKind::Deleted,
                    dossier.graph().spell([chars]),
                ),
                StrandedText::Remark(text) => (None, StrandedKind::Commented, text),
                StrandedText::Exhibit { attachment, name } => {
                    file = Some(*attachment);
                    (None, StrandedKind::Attached, name)
                }
            };
            StrandedPassage { document, kind, text, attachment: file }
        };
        let is_known = |it: &StrandedPassage| {
            it.attachment.is_some_and(|file| view.exhibit(file.id()).is_some())
        };
        let all = dossier.graph().stranded_text(&self.packs, author).into_iter().map(describe);
        Ok(all.filter(|it| !is_known(it)).collect())
    }
}

impl StrandedPassage {
    fn as_paragraph(&self) -> String {
        match self.kind {
            StrandedKind::Wrote | StrandedKind::Attached => self.text.clone(),
            StrandedKind::Deleted => format!("[Deleted: {}]", self.text),
            StrandedKind::Commented => format!("[Comment: {}]", self.text),
        }
    }
}

/// New documents that hold stranded passages, and the exhibits to list again.
#[derive(Default)]
pub(crate) struct Recovery {
    pub revisions: Vec<Revision>,
    /// Their names.
    pub documents: Vec<String>,
    /// How many passages they hold.
    pub passages: usize,
    /// Each with its name.
    pub exhibits: Vec<(Attachment, String)>,
}

impl Recovery {
    /// Plans one for each document that has passages, unless an earlier recovery has made it.
    pub fn plan(dossier: &Dossier, passages: &[StrandedPassage]) -> Self {
        let mut paragraphs = BTreeMap::<&str, Vec<String>>::new();
        let mut recovery = Self::default();
        for passage in passages {
            if let Some(attachment) = passage.attachment {
                recovery.exhibits.push((attachment, passage.text.clone()));
                continue;
            }
            let name = passage.document.as_deref().unwrap_or(HOMELESS);
            paragraphs.entry(name).or_default().push(passage.as_paragraph());
        }
        let (view, mut taken) = (dossier.now(), BTreeSet::new());
        for (name, paragraphs) in paragraphs {
            let text = paragraphs.join("\n\n");
            let text_of = |name: &str| view.document(name).map(|it| view.text(it.root));
            let fits =
                |name: &String| !taken.contains(name) && text_of(name).is_none_or(|it| it == text);
            if let Some(name) = names_for(name).find(fits).filter(|name| text_of(name).is_none()) {
                taken.insert(name.clone());
                recovery.documents.push(name.clone());
                recovery.passages += paragraphs.len();
                recovery.revisions.push(Revision::Make { name, text });
            }
        }
        recovery
    }

    pub fn is_empty(&self) -> bool {
        self.passages == 0 && self.exhibits.is_empty()
    }
}

/// The names that the recovered part of a document can have, the best first.
fn names_for(name: &str) -> impl Iterator<Item = String> {
    let stem = &name[..name.floor_char_boundary(limits::NAME_BYTES - SUFFIX_BYTES)];
    let numbered = (2..).map(move |nth: u32| format!("{stem} (recovered {nth})"));
    [name.to_owned(), format!("{stem} (recovered)")].into_iter().chain(numbered)
}
