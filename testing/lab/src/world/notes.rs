//! The records and marks that real peers sign before changing a sentence, for generated typing.

use std::collections::BTreeMap;

use tideline_core::{Char, Dossier, Edit, Op, Recorder, graph::Cut};

/// One author's runs of typing since the last pooling.
#[derive(Default)]
pub(super) struct Runs {
    /// The author's last edit before them.
    pub prev: Option<Op>,
    /// For each, the index of its first stroke, and the pooled characters that it touches.
    pub touched: Vec<(usize, Vec<Char>)>,
}

/// The notes to put before each stroke, by its index, for authors who all see `version`.
pub(super) fn plan(
    dossier: &Dossier,
    version: &Cut,
    authors: Vec<Runs>,
) -> BTreeMap<usize, Vec<Edit>> {
    let mut notes = BTreeMap::new();
    for Runs { prev, touched } in authors {
        let mut recorder = Recorder::new(prev, version.clone());
        let plan = |(stroke, chars)| (stroke, recorder.before_changing(dossier, chars));
        notes.extend(touched.into_iter().map(plan));
    }
    notes
}
