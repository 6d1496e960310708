//! Signing [stranded](super::stranded) work again.
//!
//! It is restored into documents of its own. Its places in the others cannot be known for certain,
//! and if the lost work ever comes back it is applied there after all. An exhibit is simply listed again,
//! and [formats and settings](super::stranded_changes) are given again in place.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use tideline_core::{
    Attachment, Author, Char, Dossier, Edit, Format, OpId, Refusal, Revision, Setting, Spans, View,
    graph::Graph, limits,
};
use tideline_store::{Records, record};

use super::{
    stranded::{Stranded, StrandedKind, StrandedPassage},
    stranded_changes::{Deed, plan_settings},
};
use crate::{
    Problem, Service,
    dossiers::{self, NewDossier},
    service::Desk,
};

/// The name of the document for what belongs to none that is known.
const HOMELESS: &str = "Stranded work";
/// The room that is left in a name for saying that it is recovered.
const SUFFIX_BYTES: usize = 32;

/// The hash of each stranded document's name and text, and then the id of a document that restored it.
/// Likewise the hash of each change that was made again, and then the id of its document.
type Copies = Vec<[[u8; 32]; 2]>;

/// New documents that hold stranded passages, and the exhibits to list again.
#[derive(Default)]
pub(super) struct Recovery {
    /// By their new names.
    documents: BTreeMap<String, Recovered>,
    /// Each with its name.
    pub exhibits: Vec<(Attachment, String)>,
    /// The formats for the document with each root, in order.
    formats: BTreeMap<Char, Vec<Format>>,
    settings: Vec<Edit>,
    /// What is to be recorded of those formats and settings.
    changes: Copies,
}

/// The stranded passages of one document.
#[derive(Default)]
struct Recovered {
    text: String,
    /// How many characters the text has.
    length: u32,
    spans: Spans,
    /// The indexes of its passages.
    passages: Vec<usize>,
    /// Whether the stranded work had deleted it, as restoring then does again.
    is_deleted: bool,
    hash: [u8; 32],
}

impl Recovery {
    /// Plans one for each document that has passages, unless the one that an earlier recovery made is
    /// still there. `records` are those of `dossier`.
    pub fn plan(dossier: &Dossier, records: &Records, passages: &[StrandedPassage]) -> Self {
        let (mut recovery, mut found) = (Self::default(), BTreeMap::<_, Recovered>::new());
        recovery.plan_changes(&dossier.now(), passages);
        for (index, passage) in passages.iter().enumerate() {
            let name = passage.document.as_deref().unwrap_or(HOMELESS);
            match passage.attachment {
                Some(attachment) => recovery.exhibits.push((attachment, passage.text.clone())),
                None if !passage.is_text() => {}
                // Of several documents with one name, the latest keeps it.
                None => found.entry((name, Reverse(passage.made))).or_default().add(index, passage),
            }
        }
        let view = dossier.now();
        let listed =
            BTreeSet::from_iter(view.documents().iter().map(|it| dossier.graph().id(it.op).0));
        let copies = copies(records);
        let renamed = passages
            .iter()
            .filter(|it| it.kind == StrandedKind::Renamed && it.change_to_make().is_some());
        let new_names = BTreeMap::from_iter(
            renamed.filter_map(|it| Some((it.document.as_deref()?, it.text.as_str()))),
        );
        for ((name, _), mut document) in found {
            let hash_under = |name: &str| -> [u8; 32] {
                let key = blake3::hash(name.as_bytes());
                blake3::keyed_hash(key.as_bytes(), document.text.as_bytes()).into()
            };
            let hash = hash_under(name);
            let is_restored = copies
                .iter()
                .any(|[of, copy]| *of == hash && (document.is_deleted || listed.contains(copy)));
            // From now on its passages will be listed under any new name.
            let name = new_names.get(name).copied().unwrap_or(name);
            document.hash = hash_under(name);
            // Equal text shows an earlier recovery too, should there be no record of it.
            let is_copy = |root| {
                view.text(root) == document.text || began_as(dossier.graph(), root, &document)
            };
            let fits = |name: &String| match view.document(name) {
                Some(it) => is_copy(it.root),
                None => {
                    !recovery.documents.contains_key(name)
                        && !new_names.values().any(|it| it == name)
                }
            };
            if !is_restored
                && let Some(name) =
                    names_for(name).find(fits).filter(|it| view.document(it).is_none())
            {
                recovery.documents.insert(name, document);
            }
        }
        recovery
    }

    /// Those of `passages` that have yet to be restored in `dossier`, or cannot be.
    pub fn unrestored(
        dossier: &Dossier,
        records: &Records,
        passages: Vec<StrandedPassage>,
    ) -> Vec<StrandedPassage> {
        let documents = Self::plan(dossier, records, &passages).documents;
        let planned = BTreeSet::from_iter(documents.into_values().flat_map(|it| it.passages));
        let all = passages.into_iter().enumerate();
        all.filter(|(index, it)| !it.is_text() || planned.contains(index)).map(|it| it.1).collect()
    }

    fn plan_changes(&mut self, view: &View, passages: &[StrandedPassage]) {
        let mut settings = Vec::new();
        for change in passages.iter().filter_map(StrandedPassage::change_to_make) {
            self.changes.push(change.record);
            match &change.deed {
                Deed::Formats(root, parts) => {
                    self.formats.entry(*root).or_default().extend_from_slice(parts)
                }
                Deed::Setting(setting) => settings.push(setting),
                Deed::Nothing => {}
            }
        }
        self.settings = plan_settings(view, &settings);
    }

    pub fn is_empty(&self) -> bool {
        self.documents.is_empty() && self.exhibits.is_empty() && self.changes.is_empty()
    }

    /// The names of its documents, but for those that it leaves deleted.
    pub fn names(&self) -> Vec<String> {
        self.documents.iter().filter(|it| !it.1.is_deleted).map(|it| it.0.clone()).collect()
    }

    /// How many passages it restores.
    pub fn passages(&self) -> usize {
        self.documents.values().map(|it| it.passages.len()).sum::<usize>() + self.changes.len()
    }

    /// Signs its documents. Once they are saved, the result is for [`note_copies`].
    pub fn write(self, author: &mut Author) -> Result<Copies, Refusal> {
        self.formats
            .into_iter()
            .try_for_each(|(root, formats)| author.sign_formats(root, formats))?;
        self.settings.iter().try_for_each(|edit| author.edit(edit).map(drop))?;
        let write = |(name, Recovered { text, length, spans, hash, is_deleted, .. })| {
            let root = author.graph().char_count();
            author.revise(&[Revision::Make { name, text }])?;
            author.format_new(root, length, &spans)?;
            let document = author.graph().origin(root).0;
            if is_deleted {
                let setting = Setting::DocumentDeleted(document, true);
                author.edit(&Edit::Set { setting, replaces: None })?;
            }
            Ok([hash, author.graph().id(document).0])
        };
        self.documents.into_iter().map(write).chain(self.changes.into_iter().map(Ok)).collect()
    }
}

impl Recovered {
    /// Adds a passage as a paragraph of its own.
    fn add(&mut self, index: usize, passage: &StrandedPassage) {
        let StrandedPassage { kind, text, spans, made, .. } = passage;
        self.is_deleted = made.is_some_and(|it| it.is_deleted);
        if !self.passages.is_empty() {
            self.push("\n\n");
        }
        for (attribute, slots, value) in spans.iter() {
            self.spans.set(attribute, slots.start + self.length..slots.end + self.length, value);
        }
        self.passages.push(index);
        let label = match kind {
            StrandedKind::Wrote
            | StrandedKind::Attached
            | StrandedKind::Formatted
            | StrandedKind::Renamed
            | StrandedKind::Set => return self.push(text),
            StrandedKind::Deleted => "Deleted",
            StrandedKind::Struck => "Struck out",
            StrandedKind::Unstruck => "No longer struck out",
            StrandedKind::Commented => "Comment",
        };
        self.push(&format!("[{label}: {text}]"));
    }

    fn push(&mut self, text: &str) {
        self.text += text;
        self.length += text.chars().count() as u32;
    }
}

/// Whether the document with this root was made with just that text, whatever it says now.
fn began_as(graph: &Graph, root: Char, Recovered { text, length, .. }: &Recovered) -> bool {
    let chars = root + 1..root + 1 + length;
    chars.end <= graph.char_count()
        && graph.origin(chars.start).1 == chars
        && graph.spell([chars]) == *text
}

/// Remembers what has been restored. A failure means only that it could be restored again.
pub(super) fn note_copies(records: &Records, new: Copies) {
    if !new.is_empty() {
        let all = Vec::from_iter(copies(records).into_iter().chain(new));
        _ = records.put(record::RECOVERED_DOCUMENTS, all.as_flattened().as_flattened());
    }
}

/// What has been restored.
pub(super) fn copies(records: &Records) -> BTreeSet<[[u8; 32]; 2]> {
    let bytes = records.get(record::RECOVERED_DOCUMENTS).ok().flatten().unwrap_or_default();
    bytes.as_chunks::<32>().0.as_chunks().0.iter().copied().collect()
}

/// The names that the recovered part of a document can have, the best first.
fn names_for(name: &str) -> impl Iterator<Item = String> {
    let numbered = (2..).map(move |nth: u32| format!("{} (recovered {nth})", stem(name)));
    [name.to_owned(), format!("{} (recovered)", stem(name))].into_iter().chain(numbered)
}

/// As much of a name as leaves room for saying what became of its document.
pub(super) fn stem(name: &str) -> &str {
    &name[..name.floor_char_boundary(limits::NAME_BYTES - SUFFIX_BYTES)]
}

impl Service {
    /// Nothing can be signed in a dossier whose founding is lost. Once that loss is accepted, this gives
    /// its stranded work, and a dossier of the user's alone that has its files and is to take it.
    pub(super) async fn refuge(
        &self,
        dossier: &str,
        by: Option<String>,
    ) -> Result<Option<(OpId, Vec<StrandedPassage>)>, Problem> {
        let unfounded = |desk: &mut Desk| {
            let is_lost =
                desk.dossier().graph().ledger().is_empty() && desk.open.damage().is_none();
            Ok(is_lost.then(|| (desk.dossier().clone(), desk.open.records())))
        };
        let Some((copy, records)) = self.with(dossier, unfounded).await? else { return Ok(None) };
        let (old, stranded) = (copy.id(), Stranded::read(self, dossier).await?);
        let passages = self.aside(move || stranded.passages(&copy, by.as_deref())).await??;
        if passages.is_empty() {
            return Ok(None);
        }
        let recorded =
            records.get(record::RECOVERED_INTO)?.and_then(|it| it.try_into().ok()).map(OpId);
        let new = match recorded.filter(|it| self.peer.dossiers().contains(it)) {
            Some(new) => new,
            None => self.make_refuge(old).await?,
        };
        records.put(record::RECOVERED_INTO, &new.0)?;
        let files = passages.iter().filter_map(|it| it.attachment).collect();
        self.peer.share_attachments(old, new, files).await?;
        Ok(Some((new, passages)))
    }

    async fn make_refuge(&self, old: OpId) -> Result<OpId, Problem> {
        let summary = self.summaries().await?.into_iter().find(|it| it.id == old.to_string());
        let title = summary.and_then(|it| it.name).unwrap_or_else(|| HOMELESS.into());
        let (admins, trustees, quorum, hubs) = Default::default();
        let name = format!("{} (recovered)", stem(&title));
        let made =
            dossiers::create(self, NewDossier { name, admins, trustees, quorum, hubs }).await?;
        self.find(&made.dossier).await
    }
}
