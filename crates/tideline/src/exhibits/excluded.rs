//! Exhibits whose attaching is excluded. Their files stay wherever they were, and any editor can list
//! them again under their own name.

use serde::{Deserialize, Serialize};
use tideline_core::{Attachment, Dossier, Edit, Exhibit, Key, Op};
use utoipa::ToSchema;

use crate::{
    Person,
    content::dismissed::Dismissed,
    history::why::{self, Ground},
    taken_names::TakenNames,
};

/// A file that no edit which counts has attached.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ExcludedExhibit {
    /// The edit that last named it. By that it can be restored, or fetched from this laptop's disk.
    pub op: String,
    /// Whose edit that is.
    pub author: Person,
    /// Its name.
    pub name: String,
    /// Why it is excluded.
    pub grounds: Vec<Ground>,
    /// Whether this person has dismissed it, or it was deleted. It can still be restored.
    pub is_dismissed: bool,
}

impl ExcludedExhibit {
    pub(crate) fn of(dossier: &Dossier, exhibit: Exhibit, dismissed: &Dismissed) -> Self {
        let (view, op) = (dossier.now(), exhibit.attached);
        Self {
            op: dossier.graph().id(op).to_string(),
            author: Person::of(&view, dossier.graph().author(op)),
            grounds: why::grounds(&view, op),
            is_dismissed: !is_waiting(&exhibit, dismissed),
            name: exhibit.name,
        }
    }
}

pub(crate) fn is_waiting(exhibit: &Exhibit, dismissed: &Dismissed) -> bool {
    !exhibit.is_deleted && !dismissed.contains_exhibit(exhibit)
}

/// The excluded exhibits of one person or of all, as some edits name them, or else as the latest does.
pub(crate) fn select(dossier: &Dossier, by: Option<Key>, ops: &[Op]) -> Vec<Exhibit> {
    let mut exhibits = dossier.excluded_exhibits();
    exhibits.retain(|it| {
        by.is_none_or(|by| by == dossier.graph().author(it.attached))
            && (ops.is_empty() || ops.contains(&it.attached))
    });
    exhibits.dedup_by_key(|it| it.id);
    exhibits
}

/// The edits that list some exhibits again. None takes the name of one that is on the list, which would
/// then be numbered as its namesake.
pub(crate) fn plan_restoration(
    dossier: &Dossier,
    exhibits: Vec<(Attachment, String)>,
) -> Vec<Edit> {
    let view = dossier.now();
    let mut taken = TakenNames::of_exhibits(&view);
    let restore = |(attachment, mut name): (Attachment, String)| {
        if taken.contains(&name) {
            name.insert_str(0, "Restored ");
        }
        let name = taken.take(&name);
        view.plan_exhibit(attachment, &name, false)
    };
    exhibits.into_iter().flat_map(restore).collect()
}
