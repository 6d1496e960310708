//! Importing texts that do not say which version they began as. Each replaces that of the document with its name.

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
};

use serde::{Deserialize, Serialize};
use tideline_core::{Change, Dossier, Key, Revision, View};
use utoipa::ToSchema;

use super::{
    Claims, Imported,
    merge::{Merge, as_meant},
    new_document, pictures,
    undone::Colleagues,
};
use crate::{
    Kind, Problem, Service,
    content::{concerns::Revised, diff},
    list,
    service::Desk,
};

/// Gives documents these texts, all or none, making those that are missing.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Import {
    /// The texts, by document name.
    pub documents: BTreeMap<String, String>,
    /// Whether to go ahead where a text would undo a colleague's edit, or seems to be another document's.
    #[serde(default)]
    pub replace: bool,
}

/// Brings in whole texts.
pub async fn import(
    service: &Service,
    dossier: &str,
    request: Import,
) -> Result<Imported, Problem> {
    let sign = |desk: &mut Desk, (revisions, imported): (Vec<Revision>, Imported)| {
        desk.sign(|author| author.revise(&revisions))?;
        Ok(Imported { caveat: desk.caveat(), ..imported })
    };
    let former = match service.with(dossier, |desk| Ok(desk.dossier().now().moved_from())).await? {
        Some(former) => service.copy(&former.to_string()).await.ok(),
        None => None,
    };
    let me = service.peer.key();
    service.plan_and_sign(dossier, move |it| request.plan(it, former.as_ref(), me), sign).await
}

impl Import {
    /// The `former` dossier is that from which this one was moved, if it is here.
    pub(super) fn plan(
        self,
        dossier: &Dossier,
        former: Option<&Dossier>,
        me: Key,
    ) -> Result<(Vec<Revision>, Imported), Problem> {
        let (view, total) = (dossier.now(), self.documents.len());
        let colleagues = LazyCell::new(|| Colleagues::of(dossier, me));
        let former = LazyCell::new(|| former.map(|it| (it.now(), Colleagues::of(it, me))));
        let mut claims = Claims::default();
        let (mut revisions, mut changed, mut undone) = (Vec::new(), Vec::new(), Vec::new());
        let ambiguous = self.ambiguous_names(&view);
        let listed = LazyCell::new(|| view.documents());
        for (name, text) in self.documents {
            let root = view.document(&name).map(|it| it.root);
            claims.add(&name, root)?;
            let Some(root) = root else {
                revisions.push(new_document(name.clone(), text)?);
                changed.push(name);
                continue;
            };
            let old = view.text(root);
            let text = as_meant(&old, text);
            let shown = Vec::from_iter(view.shown_chars(root).flatten());
            let changes = diff::changes_between(&old, &text);
            if changes.is_empty() {
                continue;
            }
            if let Some(other) = ambiguous.get(&name) {
                return Err(namesakes(&name, other));
            }
            if !self.replace {
                if let Some(other) = likelier_document(&view, &listed, &name, &text, &changes) {
                    return Err(of_another_document(&name, other));
                }
                let mut edits = colleagues.undone_by(root, &changes);
                edits.extend(
                    former.iter().flat_map(|it| undone_before_move(it, &name, [&old, &text])),
                );
                undone.extend(edits.into_iter().map(|edit| format!("{edit} in {name:?}")));
            }
            let rewrite = if pictures::without_unseen(dossier, root, &shown, &text) == shown {
                let (spans, texts) = (&view.spans(root), [old.as_str(), &text]);
                Some(Revised { chars: &shown, spans, texts, changes: &changes }.plan(&view, root)?)
            } else {
                Merge::plan(dossier, root, &shown, text, |_| false)?.rewrite
            };
            changed.extend(rewrite.is_some().then_some(name));
            revisions.extend(rewrite.map(Revision::Rewrite));
        }
        if !undone.is_empty() {
            return Err(would_undo(&undone));
        }
        Ok((revisions, Imported { unchanged: total - changed.len(), changed, caveat: None }))
    }

    /// The names of the documents that have a namesake which this leaves out, each with the name of that.
    /// The text may have been written for it, before a colleague's document arrived and took its name.
    fn ambiguous_names(&self, view: &View) -> BTreeMap<String, String> {
        let mut names = BTreeMap::new();
        for group in view.namesakes() {
            if let Some(other) = group.iter().find(|it| !self.documents.contains_key(&it.name)) {
                names.extend(group.iter().map(|it| (it.name.clone(), other.name.clone())));
            }
        }
        names
    }
}

/// A move makes every text the mover's, so who wrote what is known only to the former dossier.
fn undone_before_move(
    (view, colleagues): &(View, Colleagues),
    name: &str,
    present_and_new: [&str; 2],
) -> BTreeSet<String> {
    let Some(document) = view.document(name) else { return BTreeSet::new() };
    let moved = view.text(document.root);
    let [already, then] = present_and_new
        .map(|text| colleagues.undone_by(document.root, &diff::changes_between(&moved, text)));
    &then - &already
}

/// A document such as "Smith/notes" that a text called "notes" is nearer to than it is, by `changes`, to "notes".
fn likelier_document<'a>(
    view: &View,
    listed: &'a [tideline_core::Document],
    name: &str,
    text: &str,
    changes: &[Change],
) -> Option<&'a str> {
    let (ending, distance) = (format!("/{name}"), diff::size(changes).min(text.chars().count()));
    let mut in_folders = listed.iter().filter(|it| it.name.ends_with(&ending));
    let nearer = in_folders
        .find(|it| diff::size(&diff::changes_between(&view.text(it.root), text)) < distance);
    nearer.map(|it| it.name.as_str())
}

fn namesakes(name: &str, other: &str) -> Problem {
    let cause =
        format!("{name:?} and {other:?} were given the same name, so the file may be for either");
    let hint =
        "nothing was saved; rename one of them, or import a file for each, as `export` writes them";
    Kind::Conflict.because(cause, hint)
}

fn of_another_document(name: &str, other: &str) -> Problem {
    let cause = format!("nothing was saved, since the file for {name:?} reads more like {other:?}");
    let hint =
        format!("put it at {other}.md within the folder, or add --replace if it is for {name:?}");
    Kind::Conflict.because(cause, hint)
}

fn would_undo(edits: &[String]) -> Problem {
    let cause = format!(
        "nothing was saved, since the files may be older than edits that they would undo: {}",
        list(edits, "and")
    );
    let hint = "put them back in the folder that they were exported to, and import that, which merges your \
                changes; or add --replace if you mean to undo those edits";
    Kind::Conflict.because(cause, hint)
}
