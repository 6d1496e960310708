//! Reading and comparing earlier [versions](super::versions).

use std::collections::BTreeSet;

use serde::Serialize;
use tideline_core::{Document, Dossier, Op, View};
use utoipa::ToSchema;

use super::{
    claimed_times::ClaimedTimes,
    comparison::{Comparison, compare},
    find_document,
    formats::Formats,
};
use crate::{
    Person, Position, Problem, Service, Viewed,
    sharing::{origin_of, share_out},
    timeline::Timeline,
};

/// A page offers no more documents than a person would look through.
const LISTED_DOCUMENTS: usize = 100;
/// Among more last operations than this, nobody looks for which had seen which, since each pair costs a search.
const COMPARED_TIPS: usize = 64;

#[derive(Serialize, ToSchema)]
pub struct Version {
    /// Whether the document had been made by then.
    exists: bool,
    /// Whether it was then among the deleted.
    is_deleted: bool,
    /// What it was then called.
    name: String,
    text: String,
    formats: Formats,
    /// Those of its pictures that were then among the exhibits.
    pictures: Vec<PastPicture>,
    /// Some or all of the documents that this version lists and whose making has been excluded since.
    excluded_since: Vec<PastDocument>,
    /// Who signed one of its last operations: those that no other in it is known to have followed.
    author: Person,
    /// Who signed the others, by key. Nothing that is signed says which of them all was the very last.
    coauthors: Vec<Person>,
    /// A time that they claim it is no later than.
    claimed_at_s: Option<u32>,
}

#[derive(Serialize, ToSchema)]
pub struct PastPicture {
    /// The id of its exhibit.
    id: String,
    /// What to fetch it by, which is not that id if the exhibit has been excluded since.
    handle: String,
    bytes: u64,
}

#[derive(Serialize, ToSchema)]
pub struct PastDocument {
    id: String,
    name: String,
}

/// The position after so many operations, or the present one if there are no more.
pub async fn position(
    service: &Service,
    dossier: &str,
    operations: u32,
) -> Result<Viewed<Position>, Problem> {
    service.view_past(dossier, move |timeline| timeline.position(operations)).await
}

/// One version of a document.
pub async fn version(
    service: &Service,
    dossier: &str,
    document: String,
    version: String,
) -> Result<Viewed<Version>, Problem> {
    let read = move |timeline: &Timeline| {
        let (dossier, version) = (timeline.dossier, timeline.find(&version)?);
        let (graph, times) = (dossier.graph(), ClaimedTimes::in_graph(dossier.graph()));
        let (view, now) = (timeline.view(version), dossier.now());
        let Document { op, id, root, name } = find_in_any(&[&view, &now], &document)?;
        let (exists, last) = (view.document_with_id(id).is_some(), last_of(dossier, &view));
        let mut authors = BTreeSet::from_iter(last.iter().map(|&it| graph.author(it)));
        let spans = view.spans(root);
        Ok(Version {
            exists,
            is_deleted: exists && !view.lists(op),
            name,
            text: view.text(root),
            pictures: pictures(&view, &now, spans.iter().map(|(.., value)| value)),
            excluded_since: excluded_since(&view, &now),
            formats: spans.into(),
            author: Person::of(&now, authors.pop_first().unwrap_or(graph.author(op))),
            coauthors: authors.into_iter().map(|it| Person::of(&now, it)).collect(),
            claimed_at_s: last.iter().filter_map(|&it| times.of(it)).max(),
        })
    };
    service.view_past(dossier, read).await
}

/// The operations of a version that no other is known to have followed. Order of arrival, claimed times
/// and excluded work differ from laptop to laptop, so they have no say.
fn last_of(dossier: &Dossier, version: &View) -> Vec<Op> {
    let mut tips = dossier.graph().latest_of(version.essentials().tips(dossier.graph()));
    let witnesses = if tips.len() <= COMPARED_TIPS { tips.clone() } else { Vec::new() };
    tips.retain(|&tip| !witnesses.iter().any(|&it| it != tip && dossier.had_seen(it, tip)));
    tips
}

/// The pictures that some values of formats show in an earlier version.
fn pictures<'a>(
    then: &View,
    now: &View,
    values: impl Iterator<Item = &'a str>,
) -> Vec<PastPicture> {
    let picture = |value: &str| {
        let exhibit = then.exhibit(super::formats::exhibit_shown_by(value)?)?;
        let handle = match now.exhibit(exhibit.id) {
            Some(_) => exhibit.id.to_string(),
            None => then.graph().id(exhibit.attached).to_string(),
        };
        let (id, bytes) = (exhibit.id.to_string(), exhibit.attachment.size_bytes);
        (!exhibit.is_deleted).then_some(PastPicture { id, handle, bytes })
    };
    values.filter_map(picture).collect()
}

fn excluded_since(then: &View, now: &View) -> Vec<PastDocument> {
    let mut documents = then.documents();
    documents.retain(|it| now.document_with_id(it.id).is_none());
    let origin = |it: &Document| origin_of(then.graph(), it.op);
    let describe = |it: Document| PastDocument { id: it.id.to_string(), name: it.name };
    share_out(documents, LISTED_DOCUMENTS, origin).into_iter().map(describe).collect()
}

/// How a document changed from one version to another.
pub async fn comparison(
    service: &Service,
    dossier: &str,
    document: String,
    from: String,
    to: String,
) -> Result<Viewed<Comparison>, Problem> {
    let read = move |timeline: &Timeline| {
        let (from, to) = (timeline.view(timeline.find(&from)?), timeline.view(timeline.find(&to)?));
        let root = find_in_any(&[&from, &to, &timeline.dossier.now()], &document)?.root;
        Ok(compare(timeline.dossier, &from, &to, root))
    };
    service.view_past(dossier, read).await
}

/// A document as it is in the first of some versions that has it. One that an earlier version had is
/// gone from the present if its making has been excluded since.
pub(super) fn find_in_any(views: &[&View], id: &str) -> Result<Document, Problem> {
    let found = views.iter().find_map(|view| find_document(view, id).ok());
    found.map_or_else(|| find_document(views[0], id), Ok)
}
