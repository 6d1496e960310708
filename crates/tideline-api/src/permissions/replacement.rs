//! The charter that replaces a trustee's key, and telling it from one that does more.

use std::collections::BTreeSet;

use tideline_core::{Action, Key, Proposal, View, rule::Entry};

use crate::{Kind, Person, Problem, lookup};

/// The key that a proposal puts in the place of the trustee `old`, provided that it does nothing else.
pub(crate) fn replacement_in(view: &View, proposal: &Proposal, old: Key) -> Option<Key> {
    let (ledger, roster) = (view.ledger(), view.roster());
    let new = *proposal.trustees.iter().find(|it| !roster.trustees().contains(it))?;
    let (trustees, quorum) = with_replacement(view, old, new);
    let is_part_of_it = |&entry: &Entry| match ledger.get(entry).action {
        Action::Grant { who, .. } => who == new,
        Action::Revoke { who, .. } => who == old,
        _ => false,
    };
    let charter = view.graph().entry_of(proposal.op)?;
    let asked = ledger.upholds(charter).iter().copied().filter(is_part_of_it).collect();
    let does_nothing_else = !proposal.is_repair
        && roster.role(new).is_some()
        && BTreeSet::from_iter(&proposal.trustees) == BTreeSet::from_iter(&trustees)
        && proposal.quorum == quorum
        && view.does_no_more(charter, &asked, &BTreeSet::new());
    does_nothing_else.then_some(new)
}

/// The trustee who gave up their name to `new`, and whose key has yet to be replaced in the charter.
pub(crate) fn key_replaced_by(view: &View, new: Key) -> Result<Key, Problem> {
    let name = former_name(view, new).filter(|_| !view.roster().trustees().contains(&new));
    let was_renamed = |&old: &Key| name.is_some() && view.person_name(old) == name.as_deref();
    let renamed = Vec::from_iter(view.roster().trustees().iter().copied().filter(was_renamed));
    let replaced = renamed.first().copied().filter(|_| renamed.len() == 1);
    replaced.ok_or_else(|| {
        let cause = format!("{} has that key already", Person::of(view, new));
        Kind::Conflict.because(cause, "`tideline status` says whether any step is missing")
    })
}

/// What an old key is called, once the name that `who` has is given to its replacement.
pub(crate) fn former_name(view: &View, who: Key) -> Option<String> {
    Some(format!("{} (old key)", view.person_name(who)?)).filter(|it| lookup::new_name(it).is_ok())
}

/// The trustees and the quorum once `new` has taken the place of `old`. Other trustees who are no
/// longer members go too, and a quorum that was more than a majority stays so.
pub(crate) fn with_replacement(view: &View, old: Key, new: Key) -> (Vec<Key>, u32) {
    let roster = view.roster();
    let staying = roster
        .trustees()
        .iter()
        .copied()
        .filter(|&it| it != old && it != new && roster.role(it).is_some());
    let trustees = Vec::from_iter(staying.chain([new]));
    let lost = roster.trustees().len().saturating_sub(trustees.len()) as u32;
    let quorum = roster.quorum().saturating_sub(lost).max(trustees.len() as u32 / 2 + 1);
    (trustees, quorum)
}
