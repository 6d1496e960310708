//! A document as it leaves for a reviewer, and a redline of two versions.
//!
//! A draft carries a *basis*, by which any member's peer can find that text again when the file comes back. It is
//! the start of the id of each of the version's last operations, and so names nobody and quotes nothing.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tideline_core::{Char, Op, View};
use utoipa::{IntoParams, ToSchema};

use super::{chars_of, find_document, formats::Formats, history::find_in_any, redline};
use crate::{Kind, Person, Problem, Service, Viewed, timeline::Timeline};

/// A basis has so many bytes of each id.
pub(super) const ID_BYTES: usize = 8;

#[derive(Serialize, ToSchema)]
pub struct Draft {
    /// Names its version, alike for every member.
    basis: String,
    text: String,
    formats: Formats,
}

#[derive(Clone, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Based {
    /// The `basis` of an earlier draft. By default, the draft is of the present.
    basis: Option<String>,
}

/// Some words of one version, and those of another that take their place.
#[derive(Serialize, ToSchema)]
pub struct Redlined {
    /// Where they start and end in the first.
    old: [usize; 2],
    /// And in the second.
    new: [usize; 2],
    /// Whoever wrote or deleted what differs. There is nobody if it differs only by an exclusion.
    authors: Vec<Person>,
}

/// A document with its basis.
pub async fn draft(
    service: &Service,
    dossier: &str,
    document: String,
    Based { basis }: Based,
) -> Result<Viewed<Draft>, Problem> {
    let read = move |timeline: &Timeline| {
        let (view, graph) = (version_at(timeline, basis.as_deref())?, timeline.dossier.graph());
        let root = find_document(&view, &document)?.root;
        let tips = view.essentials().tips(graph).into_iter();
        let tips = BTreeSet::from_iter(tips.map(|it| hex::encode(&graph.id(it).0[..ID_BYTES])));
        let (text, formats) = (view.text(root), view.spans(root).into());
        Ok(Draft { basis: tips.into_iter().collect(), text, formats })
    };
    service.view_past(dossier, read).await
}

/// Every change of words from one version of a document to another, in order.
pub async fn redlined(
    service: &Service,
    dossier: &str,
    document: String,
    [from, to]: [String; 2],
) -> Result<Viewed<Vec<Redlined>>, Problem> {
    let read = move |timeline: &Timeline| {
        let (old, new) = (timeline.view(timeline.find(&from)?), timeline.view(timeline.find(&to)?));
        let (now, graph) = (timeline.dossier.now(), timeline.dossier.graph());
        let root = find_in_any(&[&old, &new, &now], &document)?.root;
        let texts = [&old, &new].map(|it| chars_of(it, root));
        let [before, after] = [&old, &new].map(|it| Vec::from_iter(it.shown_chars(root).flatten()));
        let (changes, deleters) =
            (redline::changes(&texts[0], &texts[1], &old.differences(&new, root)), new.deleters());
        let describe = |it: redline::Change| {
            let added = after[it.new.clone()].iter().filter(|&&it| !old.shows(it));
            let insertions = added.map(|&it| graph.origin(it).0).filter(|&op| !old.holds(op));
            let removed = before[it.old.clone()].iter().flat_map(|&it: &Char| deleters.of(it));
            let keys = BTreeSet::from_iter(insertions.map(|op| graph.author(op)).chain(removed));
            let authors = keys.into_iter().map(|key| Person::of(&now, key)).collect();
            Redlined { old: [it.old.start, it.old.end], new: [it.new.start, it.new.end], authors }
        };
        Ok(changes.into_iter().map(describe).collect())
    };
    service.view_past(dossier, read).await
}

/// The version that a basis names, or else the present.
pub(super) fn version_at<'a>(
    timeline: &Timeline<'a>,
    basis: Option<&str>,
) -> Result<View<'a>, Problem> {
    let Some(basis) = basis else { return Ok(timeline.dossier.now()) };
    let (graph, bytes) = (timeline.dossier.graph(), hex::decode(basis).unwrap_or_default());
    let mut sought = BTreeSet::from_iter(bytes.chunks(ID_BYTES));
    let (present, mut tips) = (graph.whole().tips(graph), Vec::new());
    // Most logs have not grown since, and to look among all operations means hashing them.
    tips.extend(present.into_iter().filter(|&it| sought.remove(&graph.id(it).0[..ID_BYTES])));
    for (id, index) in graph.ids_of(Op(0)..graph.end()).zip(0..) {
        if sought.is_empty() {
            break;
        }
        tips.extend(sought.remove(&id.0[..ID_BYTES]).then_some(Op(index)));
    }
    if tips.is_empty() || !sought.is_empty() {
        timeline.require_whole()?;
        let cause = "this computer does not hold the version that the file was exported from";
        return Err(Kind::NotFound.because(cause, "sync with whoever exported it"));
    }
    Ok(timeline.view(graph.history(tips)))
}
