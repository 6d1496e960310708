//! What has happened to a dossier since an editor was last told.

use std::sync::Arc;

use tideline_core::{Document, Dossier, Op, Update, View};

use super::{
    protocol::{Step, steps_between},
    view_after,
};

/// Turning this many operations, changes and bytes into steps takes a few milliseconds.
const BRIEF: usize = 50_000;

pub(super) struct News {
    /// The first operation of which the editor has not been told.
    pub since: Op,
    /// All the updates from then on, unless some were missed.
    updates: Option<Vec<Arc<Update>>>,
    volume: usize,
}

impl News {
    /// There is none yet.
    pub fn after(dossier: &Dossier) -> Self {
        Self { since: dossier.graph().end(), updates: Some(Vec::new()), volume: 0 }
    }

    pub fn add(&mut self, update: Arc<Update>) {
        let text = update.text.iter().take(BRIEF).map(|change| 1 + change.insert.len());
        self.volume += (update.added.end.0 - update.added.start.0) as usize + text.sum::<usize>();
        self.updates.iter_mut().for_each(|updates| updates.push(update.clone()));
    }

    pub fn note_missed_updates(&mut self) {
        self.updates = None;
    }

    /// Whether it can be told on the dossier's thread without holding up a save.
    pub fn is_brief(&self) -> bool {
        self.updates.is_some() && self.volume < BRIEF
    }

    pub fn may_change_permissions(&self) -> bool {
        self.updates.as_ref().is_none_or(|updates| updates.iter().any(|it| it.permissions))
    }

    /// Whether it excludes or restores any edit.
    pub fn changes_verdicts(&self, dossier: &Dossier) -> bool {
        let Some(updates) = &self.updates else {
            return verdicts_differ(dossier, &view_after(dossier, self.since.0));
        };
        updates.iter().any(|it| !it.excluded.is_empty() || !it.restored.is_empty())
    }

    /// What it did to one document. `dossier` must be as it was after the last update.
    pub fn steps(&self, dossier: &Dossier, document: &Document) -> Vec<Step> {
        let Some(updates) = &self.updates else {
            return steps_between(
                &view_after(dossier, self.since.0),
                &dossier.now(),
                document.root,
            );
        };
        let changes = updates.iter().flat_map(|update| &update.text);
        let changes = changes.filter(|change| change.document == document.id);
        changes.map(|it| Step { at: it.at, delete: it.delete, insert: it.insert.clone() }).collect()
    }
}

/// Whether some edit that an earlier version held counts in it or now, but not in both.
pub(super) fn verdicts_differ(dossier: &Dossier, then: &View) -> bool {
    then.seqs_that_differ(&dossier.now()).iter().any(|(id, seqs)| seqs.start < then.seqs(*id).end)
}
