//! How a document is filed when it comes back with its excluded text.

use std::collections::{BTreeMap, BTreeSet};

use tideline_core::{Dossier, Edit, Passage, Setting, graph::Effect};

use crate::list;

/// The edits that give each document which some passages bring back the name that their authors last gave it.
/// If `heeds_deletions`, one that they deleted is deleted again, and the sentence that follows says so.
/// A name, deletion or recovery that counts is left as it is.
pub(super) fn plan(
    dossier: &Dossier,
    passages: &[Passage],
    heeds_deletions: bool,
) -> (Vec<Edit>, Option<String>) {
    let (view, graph) = (dossier.now(), dossier.graph());
    let mut returning = BTreeSet::from_iter(passages.iter().map(|it| graph.origin(it.root).0));
    returning.retain(|&op| view.document_with_id(graph.id(op)).is_none());
    let authors = passages.iter().filter(|it| returning.contains(&graph.origin(it.root).0));
    let (mut names, mut deleted) = (BTreeMap::new(), BTreeMap::new());
    let authors = BTreeSet::from_iter(authors.map(|it| it.author));
    for piece in authors.into_iter().flat_map(|author| view.excluded_edits(author)) {
        match piece.effect() {
            Effect::Edit(Edit::Set { setting: Setting::DocumentName(op, name), .. }) => {
                names.insert(*op, name.clone());
            }
            Effect::Edit(&Edit::Set { setting: Setting::DocumentDeleted(op, is), .. }) => {
                deleted.insert(op, is);
            }
            _ => {}
        }
    }
    let (mut settings, mut gone) = (Vec::new(), Vec::new());
    let is_unset = |it: Setting| matches!(view.set(it), Edit::Set { replaces: None, .. });
    for op in returning {
        let name = names.remove(&op).filter(|it| is_unset(Setting::DocumentName(op, it.clone())));
        let was_deleted = deleted.get(&op) == Some(&true);
        if heeds_deletions && was_deleted && is_unset(Setting::DocumentDeleted(op, true)) {
            let first_name = view.document_name(graph.chars_of(op).start);
            gone.push(format!("{:?}", name.as_deref().unwrap_or(first_name)));
            settings.push(Setting::DocumentDeleted(op, true));
        }
        settings.extend(name.map(|name| Setting::DocumentName(op, name)));
    }
    let note = (!gone.is_empty()).then(|| {
        format!(
            "What its author had deleted is among the deleted documents: {}.",
            list(&gone, "and")
        )
    });
    (settings.into_iter().map(|it| view.set(it)).collect(), note)
}
