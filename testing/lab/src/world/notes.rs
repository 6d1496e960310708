//! The records and marks that real peers sign before changing a sentence, for generated typing.

use std::{collections::BTreeMap, num::NonZeroUsize, sync::Mutex, thread};

use tideline_core::{Char, Dossier, Edit, Op, Recorder, graph::Cut};

/// Fewer runs than this are not worth a thread.
const RUNS_PER_THREAD: usize = 12;

/// One author's runs of typing since the last pooling.
#[derive(Default)]
pub(super) struct Runs {
    /// The author's last edit before them.
    pub prev: Option<Op>,
    /// For each, the index of its first stroke, and the pooled characters that it touches.
    pub touched: Vec<(usize, Vec<Char>)>,
}

/// The notes to put before each stroke, by its index, for authors who all see `version`. Reading
/// the sentences is most of the cost of making a history, so the authors share the cores.
pub(super) fn plan(
    dossier: &Dossier,
    version: &Cut,
    mut authors: Vec<Runs>,
) -> BTreeMap<usize, Vec<Edit>> {
    let wanted = authors.iter().map(|it| it.touched.len()).sum::<usize>() / RUNS_PER_THREAD;
    authors.sort_by_key(|it| it.touched.len());
    let (waiting, notes) = (Mutex::new(authors), Mutex::new(BTreeMap::new()));
    let next = || waiting.lock().ok()?.pop();
    let work = || {
        while let Some(Runs { prev, touched }) = next() {
            let mut recorder = Recorder::new(prev, version.clone());
            let plan = |(stroke, chars)| (stroke, recorder.before_changing(dossier, chars));
            let planned = Vec::from_iter(touched.into_iter().map(plan));
            notes.lock().into_iter().for_each(|mut notes| notes.extend(planned.iter().cloned()));
        }
    };
    thread::scope(|scope| {
        let cores = || thread::available_parallelism().map_or(1, NonZeroUsize::get);
        for _ in 1..if wanted > 1 { wanted.min(cores()) } else { 1 } {
            scope.spawn(work);
        }
        work();
    });
    notes.into_inner().unwrap_or_default()
}
