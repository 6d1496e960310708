//! Keeping a pack from anyone who does not know of the removals that its poster knew of.
//!
//! What someone writes on notice of a removal does not build on that removal. A hub could hand such
//! a pack to a colleague and hide the removal. The colleague would see that the removed person had
//! been left out, and would seal the text for them. So a pack's label names those removals, and
//! lacking one is like lacking an ancestor.

use tideline_core::{Action, OpId, Permissions, graph::Cut};

use crate::limits;

/// The latest revocations, votes and charters that a pack which follows `base` does not bring itself:
/// those in `base`, and those that are held only as notices.
pub(crate) fn heeded(permissions: Permissions, base: &Cut) -> Vec<OpId> {
    let Permissions { graph, ledger, roster, .. } = permissions;
    let deciding = ledger.entries().rev().filter(|&entry| {
        !matches!(ledger.get(entry).action, Action::Create(_) | Action::Grant { .. })
            && permissions.op_of(entry).is_none_or(|op| base.contains(graph, op))
            && roster.is_essential(ledger, entry)
    });
    let heads = ledger.heads(deciding.take(limits::HEEDED_REMOVALS));
    heads.into_iter().map(|entry| ledger.id(entry)).collect()
}
