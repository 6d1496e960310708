//! Reading and comparing earlier [versions](super::versions).

use axum::{
    Json,
    extract::{Path, State},
    response::Response,
};
use serde::Serialize;
use tideline_core::{Char, Deleters, Difference, Dossier, View};
use utoipa::ToSchema;

use super::{
    chars_of,
    claimed_times::ClaimedTimes,
    find_document,
    formats::{Formats, LISTED_REFORMATTINGS, Reformatted, reformatted},
    slice,
    versions::find_version,
};
use crate::{Person, Problem, Service};

const CONTEXT_CHARS: usize = 120;
/// A comparison lists no more than a person would read.
const LISTED_RUNS: usize = 2000;
const LISTED_CHARS: usize = 200_000;

#[derive(Serialize, ToSchema)]
pub(super) struct Version {
    /// Whether the document had been made by then.
    exists: bool,
    text: String,
    formats: Formats,
    /// Who signed its last operation.
    author: Person,
    /// A time that they claim it is no later than.
    claimed_at_s: Option<u32>,
}

#[derive(Default, Serialize, ToSchema)]
pub(super) struct Comparison {
    /// How many characters only the second version has.
    added: usize,
    /// How many only the first has.
    removed: usize,
    /// The changes, in groups that are near one another, with some text around each.
    hunks: Vec<Vec<Run>>,
    /// The changes of formatting to text that both have.
    reformatted: Vec<Reformatted>,
    /// Whether there are more changes than those.
    is_cut_short: bool,
}

#[derive(Serialize, ToSchema)]
struct Run {
    text: String,
    fate: Fate,
    /// The key of whoever wrote it, unless it is the same in both.
    author: Option<String>,
    /// The keys of those whose deletion hides it in the version that lacks it. There are none if it
    /// is not yet written there, or is excluded.
    deleted_by: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, Serialize, ToSchema)]
#[serde(rename_all = "lowercase")]
enum Fate {
    Same,
    Added,
    Removed,
}

/// One version of a document.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/history/{document}/{version}",
    responses((status = OK, body = Version)))]
pub(super) async fn version(
    State(service): State<Service>,
    Path((dossier, document, version)): Path<(String, String, String)>,
) -> Result<Response, Problem> {
    let read = move |dossier: &Dossier| {
        let graph = dossier.graph();
        let tideline_core::Document { id, root, .. } = find_document(&dossier.now(), &document)?;
        let (view, last) = find_version(dossier, &version)?;
        Ok(Json(Version {
            exists: view.document_with_id(id).is_some(),
            text: view.text(root),
            formats: view.spans(root).into(),
            author: Person::of(&dossier.now(), graph.author(last)),
            claimed_at_s: ClaimedTimes::in_graph(graph).of(last),
        }))
    };
    service.view(&dossier, read).await
}

/// How a document changed from one version to another.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/history/{document}/{from}/{to}",
    responses((status = OK, body = Comparison)))]
pub(super) async fn comparison(
    State(service): State<Service>,
    Path((dossier, document, from, to)): Path<(String, String, String, String)>,
) -> Result<Response, Problem> {
    let read = move |dossier: &Dossier| {
        let root = find_document(&dossier.now(), &document)?.root;
        let ((from, _), (to, _)) = (find_version(dossier, &from)?, find_version(dossier, &to)?);
        Ok(Json(compare(&from, &to, root)))
    };
    service.view(&dossier, read).await
}

pub(super) fn compare(old: &View, new: &View, root: Char) -> Comparison {
    let (differences, text) = (old.differences(new, root), chars_of(new, root));
    let (mut comparison, mut end, mut runs) = (Comparison::default(), None, 0);
    let deleters = [new, old].map(View::deleters);
    for difference in &differences {
        let (at, length) = (difference.at as usize, difference.chars.len());
        comparison.is_cut_short |=
            runs >= LISTED_RUNS || comparison.added + comparison.removed >= LISTED_CHARS;
        if difference.is_added {
            comparison.added += length;
        } else {
            comparison.removed += length;
        }
        if !comparison.is_cut_short {
            comparison.bridge(&text, end, at);
            for run in Run::all_of(new, difference, &deleters[usize::from(difference.is_added)]) {
                runs += usize::from(comparison.push(run));
            }
            end = Some(if difference.is_added { at + length } else { at });
        }
    }
    if let Some(end) = end.filter(|_| !comparison.is_cut_short) {
        comparison.push(Run::same(&text, end..end + CONTEXT_CHARS));
    }
    comparison.reformatted = reformatted([old, new], root, &text);
    comparison.is_cut_short |= comparison.reformatted.len() > LISTED_REFORMATTINGS;
    comparison
}

impl Comparison {
    /// Adds the unchanged text up to `at`, starting a new hunk if there is much of it.
    fn bridge(&mut self, text: &[char], last_end: Option<usize>, at: usize) {
        if let Some(end) = last_end {
            if at - end <= 2 * CONTEXT_CHARS {
                self.push(Run::same(text, end..at));
                return;
            }
            self.push(Run::same(text, end..end + CONTEXT_CHARS));
        }
        self.hunks.push(Vec::new());
        self.push(Run::same(text, at.saturating_sub(CONTEXT_CHARS)..at));
    }

    /// Says whether that made a run of its own.
    fn push(&mut self, run: Run) -> bool {
        let Some(hunk) = self.hunks.last_mut().filter(|_| !run.text.is_empty()) else {
            return false;
        };
        let runs = hunk.len();
        match hunk.last_mut() {
            Some(last)
                if (last.fate, &last.author, &last.deleted_by)
                    == (run.fate, &run.author, &run.deleted_by) =>
            {
                last.text += &run.text
            }
            _ => hunk.push(run),
        }
        hunk.len() > runs
    }
}

impl Run {
    fn same(text: &[char], positions: std::ops::Range<usize>) -> Self {
        Self {
            text: slice(text, positions),
            fate: Fate::Same,
            author: None,
            deleted_by: Vec::new(),
        }
    }

    /// One for each character, since neighbours may differ in who wrote or deleted them.
    fn all_of(
        view: &View,
        difference: &Difference,
        deleters: &Deleters,
    ) -> impl Iterator<Item = Self> {
        let graph = view.graph();
        difference.chars.clone().map(move |char| Self {
            text: graph.chars(char..char + 1).collect(),
            fate: if difference.is_added { Fate::Added } else { Fate::Removed },
            author: Some(graph.author(graph.origin(char).0).to_string()),
            deleted_by: deleters.of(char).map(|key| key.to_string()).collect(),
        })
    }
}
