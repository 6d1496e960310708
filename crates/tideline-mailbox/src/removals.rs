//! Keeping a pack from anyone who does not know of the removals that its poster knew of.
//!
//! What someone writes on notice of a removal does not build on that removal. A hub could hand such
//! a pack to a colleague and hide the removal. The colleague would see that the removed person had
//! been left out, and would seal the text for them. So a pack's label names the latest removals that
//! its poster knows of, and lacking one is like lacking an ancestor, even in a first copy. By
//! induction, whoever holds an edit knows of every removal that its author did.

use tideline_core::{Notice, OpId, Permissions, graph::Cut};

/// Those of the `latest` removals that the pack which leads from `before` to `after` does not bring.
pub(crate) fn not_brought(
    permissions: Permissions,
    latest: &[OpId],
    (before, after): (&Cut, &Cut),
) -> Vec<OpId> {
    let Permissions { graph, ledger, .. } = permissions;
    let is_brought = |id| {
        let op = ledger.find(id).and_then(|entry| permissions.op_of(entry));
        op.is_some_and(|op| after.contains(graph, op) && !before.contains(graph, op))
    };
    latest.iter().copied().filter(|&id| !is_brought(id)).collect()
}

/// Those of `notices` that are in the past of none of the others.
pub(crate) fn latest_among(permissions: Permissions, notices: &[Notice]) -> Vec<OpId> {
    let ledger = permissions.ledger;
    let entries = notices.iter().filter_map(|it| ledger.find(it.permission.id(ledger.dossier())));
    ledger.heads(entries).into_iter().map(|entry| ledger.id(entry)).collect()
}

/// Whether all of `removals` are held, as operations or as notices.
pub(crate) fn are_known(permissions: Permissions, removals: &[OpId]) -> bool {
    removals.iter().all(|&id| permissions.ledger.find(id).is_some())
}
