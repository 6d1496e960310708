//! The note from which a dossier is searched. It has only what counts in the version that it describes.

use minicbor::{Decode, Encode, bytes::ByteSlice};
use tideline_core::{Attachment, Digest, Document, View};
use tideline_node::Loan;
use tideline_store::record;

use super::{
    folding::folded,
    prepared::{Source, prepare},
};
use crate::{
    Person, Problem, Service,
    dossiers::natural_order,
    editor::excerpts::Striking,
    notes::{Note, encode},
};

/// A [`Texts`].
pub(crate) static TEXTS: Note = Note { record: record::TEXTS, inputs: &[], make };

#[derive(Encode, Decode)]
pub(super) struct Texts<'a> {
    /// The deleted ones come last.
    #[b(0)]
    pub documents: Vec<(Heading, &'a ByteSlice)>,
    #[b(1)]
    pub remarks: Vec<(Remark, &'a ByteSlice)>,
    #[n(2)]
    pub exhibits: Vec<Listed>,
    #[n(3)]
    pub has_excluded_work: bool,
}

/// What is known of a document besides its text.
#[derive(Encode, Decode)]
pub(super) struct Heading {
    #[n(0)]
    pub id: String,
    #[n(1)]
    pub name: String,
    #[n(2)]
    pub is_deleted: bool,
    #[n(3)]
    pub struck: Striking,
}

#[derive(Encode, Decode)]
pub(super) struct Remark {
    #[n(0)]
    pub id: String,
    /// Which of the documents it is on.
    #[n(1)]
    pub document: usize,
    /// Where its thread is in that.
    #[n(2)]
    pub at: usize,
    #[n(3)]
    pub author: String,
}

/// An exhibit.
#[derive(Clone, Encode, Decode)]
pub(super) struct Listed {
    #[cbor(n(0), with = "minicbor::bytes")]
    pub id: [u8; 32],
    #[n(1)]
    pub name: String,
    #[n(2)]
    pub folded_name: String,
    #[n(3)]
    pub is_deleted: bool,
    #[cbor(n(4), with = "minicbor::bytes")]
    hash: [u8; 32],
    #[cbor(n(5), with = "minicbor::bytes")]
    key: [u8; 32],
    #[n(6)]
    size_bytes: u64,
}

impl Listed {
    pub fn of(exhibit: tideline_core::Exhibit) -> Self {
        let Attachment { hash, key, size_bytes } = exhibit.attachment;
        let (folded_name, is_deleted) = (folded(&exhibit.name), exhibit.is_deleted);
        Self {
            id: exhibit.id.0,
            name: exhibit.name,
            folded_name,
            is_deleted,
            hash: hash.0,
            key,
            size_bytes,
        }
    }

    pub fn attachment(&self) -> Attachment {
        Attachment { hash: Digest(self.hash), key: self.key, size_bytes: self.size_bytes }
    }
}

/// Each document that is listed or deleted, with its prepared text.
pub(super) fn documents(view: &View) -> impl Iterator<Item = Result<(Heading, Vec<u8>), Problem>> {
    let listed = view.documents().into_iter().map(|it| (it, false));
    let describe = |(Document { id, root, name, .. }, is_deleted)| {
        let heading =
            Heading { id: id.to_string(), name, is_deleted, struck: Striking::of(view, root) };
        Ok((heading, prepare(Source::Typed, view.text(root).split('\n'), &[])?))
    };
    listed.chain(view.deleted_documents().into_iter().map(|it| (it, true))).map(describe)
}

fn make(_: &Service, Loan { dossier, manifest, .. }: &Loan) -> Result<Vec<u8>, Problem> {
    let (view, graph) = (dossier.now(), dossier.graph());
    let (headings, texts): (Vec<_>, Vec<_>) = documents(&view).collect::<Result<_, _>>()?;
    let numbers = std::collections::BTreeMap::from_iter(headings.iter().map(|it| &it.id).zip(0..));
    let (mut remarks, mut said) = (Vec::new(), Vec::new());
    for thread in view.threads() {
        let Some(&document) = numbers.get(&graph.id(thread.document).to_string()) else { continue };
        for remark in thread.remarks {
            let (id, signer) =
                (graph.id(remark.op).to_string(), Person::of(&view, remark.author).plain());
            let author = match remark.claimed_author {
                Some(name) => format!("“{name}”, says a file that {signer} brought in"),
                None => signer,
            };
            remarks.push(Remark {
                id,
                document,
                at: dossier.position_of(thread.first) as usize,
                author,
            });
            said.push(prepare(Source::Typed, [remark.text], &[])?);
        }
    }
    let mut exhibits = Vec::from_iter(view.exhibits().into_iter().map(Listed::of));
    exhibits.sort_by_cached_key(|it| (it.is_deleted, natural_order(&it.name)));
    encode(&Texts {
        documents: headings.into_iter().zip(texts.iter().map(|it| it.as_slice().into())).collect(),
        remarks: remarks.into_iter().zip(said.iter().map(|it| it.as_slice().into())).collect(),
        exhibits,
        has_excluded_work: view.excluded_count() + manifest.absent_operations(graph) > 0,
    })
}
